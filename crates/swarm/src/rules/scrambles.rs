//! How often a machine may stop trying peers one after another, and try them all at once.
//!
//! Each slow peer takes a while to find out, and longer in a busy office, so a program could wait for
//! several in turn. A *scramble* bounds that wait. Where every peer is late it only adds to the load,
//! so those that prove needless are rationed. Pure.

use std::time::{Duration, Instant};

/// How long a program waits for one block before a slow peer is worth a scramble.
pub const WAIT_BEFORE_SCRAMBLE: Duration = Duration::from_millis(40);
/// Enough for the blocks that programs wait for at one time.
const MAX_SAVED: u32 = 4;
const EARNING_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Scrambles {
    /// When all that have been spent will have been earned again.
    repaid_at: Option<Instant>,
}

impl Scrambles {
    /// Returns whether one was left.
    pub fn spend(&mut self, now: Instant) -> bool {
        let repaid_at = self.repaid_at.map_or(now, |at| at.max(now)) + EARNING_TIME;
        let is_left = repaid_at - now <= MAX_SAVED * EARNING_TIME;
        if is_left {
            self.repaid_at = Some(repaid_at);
        }
        is_left
    }

    /// One has brought its block while the peers that had been waited for still had not answered.
    pub fn refund(&mut self) {
        self.repaid_at = self.repaid_at.and_then(|at| at.checked_sub(EARNING_TIME));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_starved_machine_scrambles_a_few_times_and_then_seldom() {
        let (mut scrambles, began) = (Scrambles::default(), Instant::now());
        let mut count_in = |millis: std::ops::Range<u64>| {
            millis.filter(|at| scrambles.spend(began + Duration::from_millis(*at))).count()
        };
        assert_eq!([0..1000, 1000..61_000, 600_000..601_000].map(&mut count_in), [4, 30, 4]);
    }

    #[test]
    fn scrambles_that_were_needed_cost_nothing() {
        let (mut scrambles, now) = (Scrambles::default(), Instant::now());
        for _ in 0..100 {
            assert!(scrambles.spend(now));
            scrambles.refund();
        }
    }
}
