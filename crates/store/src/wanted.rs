//! Blocks that readers are waiting for and the bucket lacks, so that their holders send them first.
//!
//! They belong to a LAN-first save that is still being archived, or the stored copy is damaged.

use std::collections::BTreeMap;
use std::time::Duration;

use rushes_format::BlockId;
use rushes_wire::Priority;
use tokio::sync::{Notify, watch};

const MAX_LISTED: usize = 256;
/// Holders ask again as soon as they are answered. This is what paces them.
const LISTING_DELAY: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Wanted {
    /// By order of arrival.
    waiters: watch::Sender<BTreeMap<u64, (BlockId, Priority)>>,
    pub arrivals: Notify,
}

/// Keeps a block on the list until it is dropped.
pub struct Want<'a> {
    wanted: &'a Wanted,
    place: u64,
}

impl Wanted {
    pub fn add(&self, id: BlockId, priority: Priority) -> Want<'_> {
        let mut place = 0;
        self.waiters.send_modify(|waiters| {
            place = waiters.last_key_value().map_or(0, |(last, _)| last + 1);
            waiters.insert(place, (id, priority));
        });
        Want { wanted: self, place }
    }

    pub fn handle_stored(&self, id: BlockId) {
        if self.waiters.borrow().values().any(|(wanted, _)| *wanted == id) {
            self.arrivals.notify_waiters();
        }
    }

    /// Waits until any block is wanted.
    pub async fn list(&self) -> Vec<BlockId> {
        tokio::time::sleep(LISTING_DELAY).await;
        let mut changes = self.waiters.subscribe();
        let waiters = changes.wait_for(|waiters| !waiters.is_empty()).await;
        let mut list: Vec<_> = waiters.expect("the sender is here").values().copied().collect();
        list.sort_by_key(|(_, priority)| *priority);
        list.into_iter().take(MAX_LISTED).map(|(id, _)| id).collect()
    }
}

impl Want<'_> {
    pub fn raise(&self, priority: Priority) {
        self.wanted.waiters.send_modify(|waiters| {
            waiters.entry(self.place).and_modify(|waiter| waiter.1 = priority);
        });
    }
}

impl Drop for Want<'_> {
    fn drop(&mut self) {
        self.wanted.waiters.send_modify(|waiters| _ = waiters.remove(&self.place));
    }
}
