//! The daily limit on what an office warms by guessing. Each keeper spends its own share.

use std::collections::VecDeque;
use std::time::Duration;

/// Under five hours of a 1 Gbit/s uplink.
const OFFICE_BYTES_PER_DAY: u64 = 2_000_000_000_000;
/// Nor may a day's guesses fill more than one part in this many of a cache.
const CACHE_DIVISOR: u64 = 2;
const DAY: Duration = Duration::from_hours(24);
const HOUR: Duration = Duration::from_hours(1);

#[derive(Default)]
pub(super) struct Allowance {
    /// By when each hour began, oldest first.
    spent_bytes: VecDeque<(Duration, u64)>,
}

impl Allowance {
    /// `share` is this machine's, of its office's blocks.
    pub fn is_spent(&mut self, share: f64, room_bytes: u64, now: Duration) -> bool {
        while self.spent_bytes.pop_front_if(|(began, _)| *began + DAY <= now).is_some() {}
        let limit = ((OFFICE_BYTES_PER_DAY as f64 * share) as u64).min(room_bytes / CACHE_DIVISOR);
        self.spent_bytes.iter().map(|it| it.1).sum::<u64>() >= limit
    }

    pub fn spend(&mut self, bytes: u64, now: Duration) {
        match self.spent_bytes.back_mut() {
            Some((began, spent)) if now < *began + HOUR => *spent += bytes,
            _ => self.spent_bytes.push_back((now, bytes)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keeper_spends_its_share_or_half_its_cache_and_has_it_again_a_day_later() {
        const GB: u64 = 1_000_000_000;
        for (room_bytes, hours) in [(1000 * GB, 20), (10 * GB, 5)] {
            let mut allowance = Allowance::default();
            for hour in 0..hours {
                assert!(!allowance.is_spent(0.01, room_bytes, HOUR * hour));
                allowance.spend(GB, HOUR * hour);
            }
            assert!(allowance.is_spent(0.01, room_bytes, DAY - HOUR));
            assert!(!allowance.is_spent(0.01, room_bytes, DAY));
        }
    }
}
