//! A leader that is far from the bucket gives way to a replica that is clearly nearer.
//!
//! A commit waits for a majority and then for the bucket, so each replica times both trips and tells
//! the others their sum. The leader sets its quickest trips against their usual ones. Leading makes
//! a replica busy, which delays its pings, and that must not pass for distance. So the trip to the
//! bucket, which the kernel times, must be clearly shorter by itself too.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::types::ReplicaId;

const TRIPS_KEPT: usize = 10;
/// A hand-over sends every workstation to another replica, so it must save this much of each commit.
const MIN_GAIN: Duration = Duration::from_millis(20);
const MIN_GAIN_SHARE: f64 = 0.25;
/// For this long without a break.
const PATIENCE: Duration = Duration::from_secs(20);
/// One that has given way makes no offer for this long, in case it is slow only while it leads.
const REST: Duration = Duration::from_secs(10 * 60);

/// What a commit would wait for under one leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offer {
    in_all: Duration,
    to_bucket: Duration,
}

impl Offer {
    fn clearly_beats(self, own: Self) -> bool {
        own.in_all.saturating_sub(self.in_all) >= MIN_GAIN.max(own.in_all.mul_f64(MIN_GAIN_SHARE))
            && own.to_bucket.saturating_sub(self.to_bucket) >= MIN_GAIN
    }
}

/// The latest round trips to one place.
#[derive(Default)]
struct Trips(VecDeque<Duration>);

impl Trips {
    fn add(&mut self, trip: Duration) {
        self.0.truncate(TRIPS_KEPT - 1);
        self.0.push_front(trip);
    }

    /// `rank` counts from the quickest.
    fn nth(&self, rank: usize) -> Option<Duration> {
        self.0.iter().copied().sorted().nth(rank).filter(|_| self.0.len() == TRIPS_KEPT)
    }
}

#[derive(Default)]
pub struct Nearness {
    to_bucket: Trips,
    /// To each of the other voters that answers, and the offer in its last answer.
    to_voters: BTreeMap<ReplicaId, (Trips, Option<Offer>)>,
    beaten_since: Option<Instant>,
    gave_way_at: Option<Instant>,
}

impl Nearness {
    pub fn note_bucket(&mut self, trip: Duration) {
        self.to_bucket.add(trip);
    }

    pub fn note_voter(&mut self, id: ReplicaId, trip: Duration, offer: Option<Offer>) {
        let known = self.to_voters.entry(id).or_default();
        known.0.add(trip);
        known.1 = offer;
    }

    pub fn forget_voter(&mut self, id: ReplicaId) {
        self.to_voters.remove(&id);
    }

    /// What a commit would usually wait for if this replica led.
    pub fn offer(&self, voters: &[ReplicaId], now: Instant) -> Option<Offer> {
        let is_rested = self.gave_way_at.is_none_or(|at| now - at >= REST);
        self.commit_time(voters, TRIPS_KEPT / 2).filter(|_| is_rested)
    }

    fn commit_time(&self, voters: &[ReplicaId], rank: usize) -> Option<Offer> {
        let trips = voters.iter().filter_map(|id| self.to_voters.get(id)?.0.nth(rank));
        let to_majority = trips.sorted().nth((voters.len() / 2).checked_sub(1)?)?;
        let to_bucket = self.to_bucket.nth(rank)?;
        Some(Offer { in_all: to_majority + to_bucket, to_bucket })
    }

    /// Call it often. `candidates` could take over now, and there are none unless this replica leads.
    pub fn successor(
        &mut self,
        voters: &[ReplicaId],
        candidates: &[ReplicaId],
        now: Instant,
    ) -> Option<ReplicaId> {
        let own = self.commit_time(voters, 0).unwrap_or_default();
        let offers = candidates.iter().filter_map(|id| Some((self.to_voters.get(id)?.1?, *id)));
        let best = offers.filter(|(offer, _)| offer.clearly_beats(own)).min();
        self.beaten_since = best.map(|_| self.beaten_since.unwrap_or(now));
        self.beaten_since.take_if(|since| now - *since >= PATIENCE)?;
        self.gave_way_at = Some(now);
        best.map(|(_, id)| id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTERS: [ReplicaId; 3] = [0, 1, 2];
    const MS: Duration = Duration::from_millis(1);

    /// Plays half an hour. `delays_ms` gives, for a second and a leader, the trips between replicas 0
    /// and 1, 0 and 2, and 1 and 2, and each one's to the bucket. Returns when each leader took over.
    fn play(
        mut leader: ReplicaId,
        delays_ms: impl Fn(u32, ReplicaId) -> ([u32; 3], [u32; 3]),
    ) -> Vec<(u32, ReplicaId)> {
        let (mut all, mut moves) = (VOTERS.map(|_| Nearness::default()), Vec::new());
        let began = Instant::now();
        for second in 0..1800 {
            let (now, (between, to_bucket)) =
                (began + MS * 1000 * second, delays_ms(second, leader));
            let offers = all.each_ref().map(|it| it.offer(&VOTERS, now));
            for (me, own) in VOTERS.into_iter().zip(&mut all) {
                own.note_bucket(MS * to_bucket[me as usize]);
                let mut others = Vec::from_iter(VOTERS.into_iter().filter(|it| *it != me));
                for &other in &others {
                    let trip = MS * between[(me + other - 1) as usize];
                    own.note_voter(other, trip, offers[other as usize]);
                }
                others.retain(|_| me == leader);
                if let Some(successor) = own.successor(&VOTERS, &others, now) {
                    leader = successor;
                    moves.push((second, leader));
                }
            }
        }
        moves
    }

    #[test]
    fn the_lead_goes_straight_to_the_nearest_and_stays() {
        let cities = |_, _| ([80, 150, 120], [0, 80, 150]);
        assert_eq!(play(2, cities), [(30, 0)]);
        assert_eq!(play(1, cities), [(30, 0)]);
        assert_eq!(play(0, cities), []);
    }

    #[test]
    fn it_stays_for_a_small_gain_or_one_that_the_trip_to_a_majority_would_undo() {
        assert_eq!(play(2, |_, _| ([1, 1, 1], [1, 1, 19])), []);
        assert_eq!(play(2, |_, _| ([80, 80, 80], [60, 100, 100])), []);
        assert_eq!(play(2, |_, _| ([80, 80, 1], [0, 80, 80])), []);
    }

    #[test]
    fn a_passing_delay_or_a_rivals_lucky_moments_move_nothing() {
        let at_times = |is_slow: bool| if is_slow { 500 } else { 1 };
        assert_eq!(play(2, |second, _| ([1; 3], [1, 1, at_times(second % 60 < 25)])), []);
        assert_eq!(play(2, |second, _| ([1; 3], [1, 1, at_times(second % 8 > 0)])), []);
        assert_eq!(play(2, |second, _| ([1; 3], [at_times(second % 3 > 0), 100, 100])), []);
    }

    #[test]
    fn a_leader_that_is_only_busy_stays() {
        let pairs = [[0, 1], [0, 2], [1, 2]];
        let between = |leader| pairs.map(|it| if it.contains(&leader) { 100 } else { 1 });
        assert_eq!(play(0, |_, leader| (between(leader), [1; 3])), []);
        assert_eq!(play(0, |_, leader| (between(leader), [30; 3])), []);
    }

    #[test]
    fn if_whoever_leads_is_slow_the_lead_goes_round_once_in_ten_minutes_at_most() {
        let moves = play(0, |_, leader| ([1; 3], VOTERS.map(|it| u32::from(it == leader) * 500)));
        let taken = |id| moves.iter().filter(move |it| it.1 == id).map(|it| it.0);
        assert!(!moves.is_empty());
        for id in VOTERS {
            assert!(taken(id).tuple_windows().all(|(last, next)| next - last >= 600), "{moves:?}");
        }
    }
}
