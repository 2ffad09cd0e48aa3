//! Rereads the cache slowly, so that a rotten copy is replaced before it is needed. Notices copies
//! that have left the disk, and takes them back when their disk returns.

use std::time::Duration;

use rand::seq::SliceRandom;
use rushes_cache::Cache;
use rushes_office::Slot;

use crate::Swarm;

/// A pass takes about this long, within the bounds on the pause after each block.
const PASS_TIME: Duration = Duration::from_secs(24 * 60 * 60);
const MIN_PAUSE: Duration = Duration::from_millis(250);
const MAX_PAUSE: Duration = Duration::from_secs(2);
const STOCK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Swarm {
    pub(super) async fn keep_stock(self) {
        self.cache_listed().await;
        loop {
            tokio::time::sleep(STOCK_CHECK_INTERVAL).await;
            while self.on_disk(Cache::take_stock).await == Some(true) {}
            while self.cache().has_mislaid()
                && self.on_disk(Cache::find_mislaid).await == Some(true)
            {}
        }
    }

    pub(super) async fn scrub(self) {
        self.cache_listed().await;
        loop {
            // Shuffled, or a machine that restarts every day would never reach the later slots.
            let mut slots: Vec<Slot> = Slot::all().collect();
            slots.shuffle(&mut rand::rng());
            for slot in slots {
                for (id, _) in self.cache().held_in(slot.ids(), usize::MAX) {
                    let even_pause = PASS_TIME.div_f64(self.cache().usage().blocks.max(1) as f64);
                    tokio::time::sleep(even_pause.clamp(MIN_PAUSE, MAX_PAUSE)).await;
                    // The cache discards a bad copy and reports it, which starts its repair.
                    self.on_disk(move |cache| drop(cache.peek(id))).await;
                    metrics::counter!("rushes_cache_scrubbed_total").increment(1);
                }
            }
            tokio::time::sleep(30 * MAX_PAUSE).await;
        }
    }
}
