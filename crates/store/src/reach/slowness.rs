//! Whether a store is so slow that its office does better at another. Pure.
//!
//! A slow uplink looks the same as a slow store, until another store has been tried. So one is tried
//! only by a machine that is kept waiting while its pings to that store meet no queue. The rest of the
//! office sees that store in use, and follows. If it proves no faster, they all go back.

use std::time::{Duration, Instant};

use crate::protocol::Delivery;

/// Once an office has moved, it stays for a smaller gain than it moved for.
const MIN_GAIN_TO_STAY: f64 = 1.5;
/// A slow store may go on measuring for this long after the first machine has left it.
const MOVING_TIME: Duration = Duration::from_secs(2);
/// Blocks from a slow bucket come in lumps, so two equal stores can seem to outdo each other by turns.
const CALM_TIME: Duration = Duration::from_secs(30);
/// Less than any that a store keeps on a full uplink.
const MAX_CLEAR_QUEUE: Duration = Duration::from_millis(4);
/// A long path's delay varies by this part of it, even when it is clear.
const ROUND_TRIP_PER_JITTER: u32 = 16;
/// Of the last sixteen. A busy machine delays a few.
const MAX_QUEUED_PINGS: u32 = 3;

/// When a machine last went back to a store because another had proved no faster.
#[derive(Default)]
pub struct Verdicts(Option<Instant>);

impl Verdicts {
    /// Whether a store is outdone by any of the `others` that serve, each with whether it is in use.
    pub fn judge(
        &mut self,
        now: Instant,
        (store, was_outdone): (Report, bool),
        others: &[(Report, bool)],
        is_late: bool,
    ) -> bool {
        let is_outdone =
            others.iter().any(|(it, is_used)| store.is_outdone_by(it, *is_used, is_late));
        let has_limit = |it: &Report| it.delivery.limit.is_some();
        if was_outdone
            && !is_outdone
            && has_limit(&store)
            && others.iter().any(|it| has_limit(&it.0))
        {
            self.0 = Some(now);
        }
        is_outdone && (was_outdone || self.0.is_none_or(|at| now - at >= CALM_TIME))
    }
}

/// What a machine knows of one store that serves.
#[derive(Clone, Copy, Default)]
pub struct Report {
    pub delivery: Delivery,
    asked_at: Option<Instant>,
    /// A bit for each of the last pings, the latest lowest: whether it met a queue.
    queued_pings: u16,
}

impl Report {
    /// An answer that was stuck behind blocks may come after a later one.
    pub fn handle_delivery(&mut self, asked_at: Instant, delivery: Delivery) {
        if Some(asked_at) >= self.asked_at {
            (self.asked_at, self.delivery) = (Some(asked_at), delivery);
        }
    }

    pub fn handle_ping_time(&mut self, time: Duration, least_round_trip: Duration) {
        let slack = MAX_CLEAR_QUEUE.max(least_round_trip / ROUND_TRIP_PER_JITTER);
        self.queued_pings = self.queued_pings << 1 | u16::from(time > least_round_trip + slack);
    }

    /// A full uplink's queue runs empty now and then. So a moment of that counts only for an office that
    /// `has_had_more`.
    fn is_way_clear(&self, has_had_more: bool) -> bool {
        (self.queued_pings & 0b111).count_ones() <= 1
            && (has_had_more || self.queued_pings.count_ones() <= MAX_QUEUED_PINGS)
    }

    /// `is_late` says that some store keeps this machine waiting.
    fn is_outdone_by(&self, other: &Self, is_other_used: bool, is_late: bool) -> bool {
        let Some((bytes_per_s, age)) = self.delivery.limit else { return false };
        if let Some((others, _)) = other.delivery.limit {
            let least_gain = if is_other_used { MIN_GAIN_TO_STAY } else { Delivery::MIN_GAIN };
            return others as f64 > bytes_per_s as f64 * least_gain;
        }
        let has_office_moved =
            other.delivery.unused_for.is_some_and(|time| time < age.saturating_add(MOVING_TIME));
        let best = self.delivery.best_bytes_per_s.max(other.delivery.best_bytes_per_s);
        let has_had_more = best as f64 > bytes_per_s as f64 * Delivery::MIN_GAIN;
        Delivery::is_far_below(bytes_per_s, best)
            && (is_other_used || has_office_moved || is_late && other.is_way_clear(has_had_more))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(20);

    fn report(limit_mb_per_s: Option<u64>, queue_ms: u64) -> Report {
        let limit = limit_mb_per_s.map(|it| (it * 1_000_000, Duration::ZERO));
        let delivery = Delivery { limit, ..Delivery::default() };
        let mut report = Report { delivery, ..Report::default() };
        let time = ROUND_TRIP + Duration::from_millis(queue_ms);
        (0..8).for_each(|_| report.handle_ping_time(time, ROUND_TRIP));
        report
    }

    #[test]
    fn a_queue_that_has_only_just_emptied_counts_only_after_a_fall() {
        let (mut store, mut spare) = (report(Some(12), 15), report(None, 15));
        (0..5).for_each(|_| spare.handle_ping_time(ROUND_TRIP, ROUND_TRIP));
        assert!(!store.is_outdone_by(&spare, false, true));
        store.delivery.best_bytes_per_s = 50_000_000;
        assert!(store.is_outdone_by(&spare, false, true));
    }

    #[test]
    fn a_spare_is_tried_for_a_slow_store_and_not_for_a_full_uplink() {
        let (slow, mut spare) = (report(Some(2), 15), report(None, 15));
        assert!(slow.is_outdone_by(&report(None, 0), false, true));
        assert!(!slow.is_outdone_by(&report(None, 0), false, false));
        assert!(!slow.is_outdone_by(&spare, false, true));
        // Those who have moved fill the uplink, and neither go back for that nor leave the rest behind.
        assert!(slow.is_outdone_by(&spare, true, false));
        spare.delivery.unused_for = Some(Duration::ZERO);
        assert!(slow.is_outdone_by(&spare, false, false));
    }

    #[test]
    fn stores_that_seem_faster_by_turns_move_an_office_once_and_back() {
        let (mut verdicts, began, mut is_outdone) = (Verdicts::default(), Instant::now(), false);
        let outcomes = [(0, 1), (1, 3), (2, 1), (29, 1), (31, 1)].map(|(seconds, mb_per_s)| {
            let (now, store) = (began + Duration::from_secs(seconds), report(Some(mb_per_s), 0));
            is_outdone =
                verdicts.judge(now, (store, is_outdone), &[(report(Some(3), 0), is_outdone)], true);
            is_outdone
        });
        assert_eq!(outcomes, [true, false, false, false, true]);
    }

    #[test]
    fn an_answer_that_was_overtaken_does_not_bring_an_office_back() {
        let (mut store, began) = (Report::default(), Instant::now());
        store.handle_delivery(began + ROUND_TRIP, report(Some(2), 0).delivery);
        store.handle_delivery(began, Delivery::default());
        assert!(store.is_outdone_by(&report(None, 0), true, false));
    }

    #[test]
    fn a_store_is_slow_by_what_its_office_has_had() {
        let (mut store, spare) = (report(Some(120), 0), report(None, 0));
        assert!(!store.is_outdone_by(&spare, false, true));
        store.delivery.best_bytes_per_s = 1_200_000_000;
        assert!(store.is_outdone_by(&spare, false, true));
    }

    #[test]
    fn an_office_goes_back_if_the_spare_is_no_faster_and_does_not_flap_at_the_margin() {
        let outcome = |spare, is_used| {
            report(Some(10), 0).is_outdone_by(&report(Some(spare), 0), is_used, true)
        };
        assert_eq!([11, 20, 30].map(|spare| outcome(spare, true)), [false, true, true]);
        assert_eq!([11, 20, 30].map(|spare| outcome(spare, false)), [false, false, true]);
    }
}
