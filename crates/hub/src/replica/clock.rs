//! Log time: the latest time that a majority of the voters' clocks have reached.
//!
//! Every answer from a replica carries its clock, and the leader advances each reading by its own
//! monotonic clock. So one clock that is a day ahead ends no reservation, even the leader's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rushes_ledger::{Command, Time};

use super::types::ReplicaId;
use super::{Replica, Shared, proposer};

/// Clocks this close agree.
const TOLERANCE: Duration = Duration::from_secs(30);
/// Long enough for the other machines to report their clocks, and for the leader to compare them.
const CORRECTION_TIME: Duration = Duration::from_secs(3);
const CORRECTION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub fn wall_clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

#[derive(Default)]
pub struct Clocks {
    readings: Mutex<BTreeMap<ReplicaId, (u64, Instant)>>,
}

impl Clocks {
    pub fn record(&self, replica: ReplicaId, clock_ms: u64, now: Instant) {
        self.readings.lock().insert(replica, (clock_ms, now));
    }

    pub fn estimate_ms(&self, replica: ReplicaId, now: Instant) -> Option<u64> {
        let (clock_ms, read_at) = *self.readings.lock().get(&replica)?;
        Some(clock_ms.saturating_add(now.duration_since(read_at).as_millis() as u64))
    }

    pub fn last_heard(&self, replica: ReplicaId) -> Option<Instant> {
        self.readings.lock().get(&replica).map(|&(_, read_at)| read_at)
    }

    /// A voter that was never heard counts as having reached no time. During a membership change
    /// both sets of voters must have a majority.
    pub fn majority_ms(&self, voter_sets: &[BTreeSet<ReplicaId>], now: Instant) -> u64 {
        let reached = |voters: &BTreeSet<ReplicaId>| {
            let mut times: Vec<_> =
                voters.iter().map(|&voter| self.estimate_ms(voter, now)).collect();
            times.sort_unstable();
            *times.iter().rev().nth(voters.len() / 2)?
        };
        voter_sets.iter().map(reached).min().flatten().unwrap_or(0)
    }

    /// With a voter away, one clock that is behind decides what a majority has reached.
    fn most_agree_with(
        &self,
        time: Time,
        voter_sets: &[BTreeSet<ReplicaId>],
        now: Instant,
    ) -> bool {
        voter_sets.iter().all(|voters| {
            let clocks = voters.iter().filter_map(|&voter| self.estimate_ms(voter, now));
            clocks.filter(|&clock| agree(Time(clock), time)).count() > voters.len() / 2
        })
    }
}

impl Replica {
    /// On the leader, brings log time back if a wrong clock has sent it ahead: until the clocks
    /// reached it, nothing would end. Replicas cannot tell that from their clocks being behind now,
    /// so most `witnesses`, the clocks of other machines, must say the same time.
    pub async fn correct_time(&self, witnesses: &[Time]) {
        let (logged, now) = (rushes_ledger::time(&self.local_view()), Time(self.now_ms()));
        let (clocks, membership) = (&self.shared.links.clocks, self.shared.membership());
        if self.is_leader()
            && is_ahead(logged, now, witnesses)
            && clocks.most_agree_with(now, membership.get_joint_config(), Instant::now())
            && proposer::propose(&self.shared, &[Command::TurnTimeBack(now)]).await.is_ok()
        {
            self.shared.pace.turn_back(now);
            tracing::warn!("a wrong clock had put the hub's time at {logged}; it is now {now}");
        }
    }
}

impl Shared {
    /// Gives [`Replica::correct_time`] its chance, once, before anything is granted for a wrong time.
    pub(super) async fn wait_for_right_time(&self) {
        while is_far_ahead(rushes_ledger::time(&self.state.view()), self.majority_time()) {
            let noticed = *self.time_ahead_since.lock().get_or_insert_with(Instant::now);
            if noticed.elapsed() >= CORRECTION_TIME {
                return;
            }
            tokio::time::sleep(CORRECTION_CHECK_INTERVAL).await;
        }
        *self.time_ahead_since.lock() = None;
    }
}

fn agree(a: Time, b: Time) -> bool {
    a.since(b).max(b.since(a)) <= TOLERANCE
}

fn is_far_ahead(logged: Time, now: Time) -> bool {
    logged.since(now) > 2 * TOLERANCE
}

fn is_ahead(logged: Time, now: Time, witnesses: &[Time]) -> bool {
    let agrees = |clock: &&Time| agree(**clock, now);
    is_far_ahead(logged, now) && witnesses.iter().filter(agrees).count() > witnesses.len() / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 86_400_000;
    const NOON_MS: u64 = 10 * DAY_MS;

    fn majority_of(voters: u64, readings: &[u64]) -> u64 {
        let (clocks, start) = (Clocks::default(), Instant::now());
        for (replica, &clock_ms) in readings.iter().enumerate() {
            clocks.record(replica as u64, clock_ms, start);
        }
        clocks.majority_ms(&[(0..voters).collect()], start + Duration::from_millis(5))
    }

    #[test]
    fn time_goes_back_only_if_most_other_machines_agree() {
        let (early, late) = (Time(NOON_MS), Time(NOON_MS + DAY_MS));
        assert!(is_ahead(late, early, &[early, early, late]));
        assert!(!is_ahead(late, early, &[early, late]));
        assert!(!is_ahead(late, early, &[]));
        assert!(!is_ahead(early + TOLERANCE, early, &[early]));
    }

    #[test]
    fn l7_one_clock_that_is_behind_turns_no_time_back_while_a_voter_is_away() {
        let (clocks, now, voters) = (Clocks::default(), Instant::now(), [(0..3).collect()]);
        clocks.record(0, NOON_MS, now);
        clocks.record(1, NOON_MS - DAY_MS, now);
        let reached = Time(clocks.majority_ms(&voters, now));
        assert!(!clocks.most_agree_with(reached, &voters, now));
        clocks.record(2, NOON_MS - DAY_MS, now);
        assert!(clocks.most_agree_with(reached, &voters, now));
    }

    #[test]
    fn l7_a_minority_of_wrong_clocks_does_not_move_log_time() {
        assert_eq!(majority_of(3, &[NOON_MS + DAY_MS, NOON_MS, NOON_MS]), NOON_MS + 5);
        assert_eq!(majority_of(3, &[NOON_MS - DAY_MS, NOON_MS, NOON_MS]), NOON_MS + 5);
        assert_eq!(majority_of(2, &[NOON_MS + DAY_MS, NOON_MS]), NOON_MS + 5);
        assert_eq!(majority_of(5, &[u64::MAX, u64::MAX, NOON_MS, NOON_MS, 0]), NOON_MS + 5);
    }

    #[test]
    fn l7_silent_replicas_never_make_time_run_ahead() {
        assert_eq!(majority_of(3, &[NOON_MS + DAY_MS, NOON_MS]), NOON_MS + 5);
        assert_eq!(majority_of(3, &[NOON_MS + DAY_MS]), 0);
    }
}
