//! Whether a store is so slow that its office does better at another. Pure.
//!
//! A slow uplink looks the same as a slow store, until another store has been tried. So one is tried
//! only by a machine that is kept waiting while its pings to that store meet no queue. The rest of the
//! office sees that store in use, and follows. If it proves no faster, they all go back.

use std::time::Duration;

use crate::protocol::Delivery;

/// Once an office has moved, it stays for a smaller gain than it moved for.
const MIN_GAIN_TO_STAY: f64 = 1.5;
/// A slow store may go on measuring for this long after the first machine has left it.
const MOVING_TIME: Duration = Duration::from_secs(2);
/// Less than any that a store keeps on a full uplink.
const MAX_CLEAR_QUEUE: Duration = Duration::from_millis(4);
/// A long path's delay varies by this part of it, even when it is clear.
const ROUND_TRIP_PER_JITTER: u32 = 16;

/// What a machine knows of one store that serves.
#[derive(Clone, Copy, Default)]
pub struct Report {
    pub delivery: Delivery,
    /// How long the last pings took, latest first.
    ping_times: [Duration; 3],
    least_round_trip: Duration,
}

impl Report {
    pub fn handle_pong(&mut self, delivery: Delivery, time: Duration, least_round_trip: Duration) {
        let [last, before, _] = self.ping_times;
        *self = Self { delivery, ping_times: [time, last, before], least_round_trip };
    }

    fn is_way_clear(&self) -> bool {
        let slack = MAX_CLEAR_QUEUE.max(self.least_round_trip / ROUND_TRIP_PER_JITTER);
        let prompt = self.ping_times.iter().filter(|it| **it <= self.least_round_trip + slack);
        prompt.count() > self.ping_times.len() / 2
    }

    /// `is_late` says that some store keeps this machine waiting.
    pub fn is_outdone_by(&self, other: &Self, is_other_used: bool, is_late: bool) -> bool {
        let Some((bytes_per_s, age)) = self.delivery.limit else { return false };
        if let Some((others, _)) = other.delivery.limit {
            let least_gain = if is_other_used { MIN_GAIN_TO_STAY } else { Delivery::MIN_GAIN };
            return others as f64 > bytes_per_s as f64 * least_gain;
        }
        let has_office_moved =
            other.delivery.unused_for.is_some_and(|time| time < age.saturating_add(MOVING_TIME));
        let best = self.delivery.best_bytes_per_s.max(other.delivery.best_bytes_per_s);
        Delivery::is_far_below(bytes_per_s, best)
            && (is_other_used || has_office_moved || is_late && other.is_way_clear())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(20);

    fn report(limit_mb_per_s: Option<u64>, queue_ms: u64) -> Report {
        let limit = limit_mb_per_s.map(|it| (it * 1_000_000, Duration::ZERO));
        let delivery = Delivery { limit, ..Delivery::default() };
        let ping_times = [ROUND_TRIP + Duration::from_millis(queue_ms); 3];
        Report { delivery, ping_times, least_round_trip: ROUND_TRIP }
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
