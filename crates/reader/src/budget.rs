//! The room that all of a machine's read-ahead shares.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Decoded just ahead of programs: enough blocks to keep several cores busy.
pub const DECODED_BYTES: u64 = 8 << 20;
/// Held in memory as it came. What is further ahead waits in the disk cache.
pub const MEMORY_BYTES: u64 = 40 << 20;

/// Something scarce, shared in proportion to what each wants when there is too little.
#[derive(Default)]
pub(crate) struct Pool(Arc<AtomicU64>);

/// One claimant's part of a [`Pool`], until it is dropped.
pub(crate) struct Claim {
    all_wanted: Arc<AtomicU64>,
    wanted: u64,
}

#[derive(Default)]
pub(crate) struct Budget {
    pub decoded: Pool,
    pub memory: Pool,
    pub disk: Pool,
}

impl Pool {
    pub fn claim(&self) -> Claim {
        Claim { all_wanted: self.0.clone(), wanted: 0 }
    }
}

impl Claim {
    /// Replaces what it wants of `total`, and returns what it may have.
    pub fn ask(&mut self, wanted: u64, total: u64) -> u64 {
        let wanted = wanted.min(total);
        let change = wanted.wrapping_sub(std::mem::replace(&mut self.wanted, wanted));
        let all_wanted = self.all_wanted.fetch_add(change, Relaxed).wrapping_add(change);
        (u128::from(wanted) * u128::from(total) / u128::from(all_wanted.max(total).max(1))) as u64
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.ask(0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_are_met_in_full_until_the_pool_runs_short() {
        let pool = Pool::default();
        let (mut player, mut stem) = (pool.claim(), pool.claim());
        assert_eq!((stem.ask(25, 100), player.ask(60, 100)), (25, 60));
        assert_eq!((player.ask(900, 100), stem.ask(25, 100)), (80, 20));
        drop(stem);
        assert_eq!(player.ask(900, 100), 100);
    }
}
