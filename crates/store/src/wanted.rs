//! Blocks that readers are waiting for and the bucket lacks, so that their holders send them first.
//!
//! They belong to a LAN-first save that is still being archived, or the stored copy is damaged.
//! Holders may be using another store, so each lists its siblings' wants with its own.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rushes_format::BlockId;
use rushes_wire::Due;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::protocol::Needs;

pub const MAX_LISTED: usize = 256;
/// Holders ask again as soon as they are answered. This is what paces them.
const LISTING_DELAY: Duration = Duration::from_millis(25);
/// A pull gives up once no wanted block at all has been offered or stored for this long.
const MAX_SILENCE: Duration = Duration::from_secs(8);
/// Ends the wait for a lost block while other readers' blocks keep arriving.
const MAX_WAIT: Duration = Duration::from_secs(180);

#[derive(Default)]
pub struct Wanted {
    /// By order of arrival.
    waiters: watch::Sender<BTreeMap<u64, (BlockId, Due)>>,
    /// By address.
    siblings: Mutex<BTreeMap<String, Needs>>,
    urgent_offers: AtomicU64,
    progress: Notify,
}

/// Keeps a block on the list until it is dropped.
pub struct Want<'a> {
    wanted: &'a Wanted,
    place: u64,
}

impl Wanted {
    pub fn add(&self, id: BlockId, due: Due) -> Want<'_> {
        let mut place = 0;
        self.waiters.send_modify(|waiters| {
            place = waiters.last_key_value().map_or(0, |(last, _)| last + 1);
            waiters.insert(place, (id, due));
        });
        Want { wanted: self, place }
    }

    /// An urgent offer, when it is made and when it is met, shows a holder working through the list,
    /// even if nobody waits for that block any more: a reader that seeks drops its read-ahead.
    pub fn handle_offered(&self, due: Due) {
        if due.is_pressing() {
            self.urgent_offers.fetch_add(1, Relaxed);
            self.progress.notify_waiters();
        }
    }

    pub fn handle_stored(&self, id: BlockId) {
        if self.waiters.borrow().values().any(|(wanted, _)| *wanted == id) {
            self.progress.notify_waiters();
        }
    }

    pub fn handle_sibling(&self, address: &str, mut needs: Needs) {
        needs.wanted.truncate(MAX_LISTED);
        needs.damaged.truncate(MAX_LISTED);
        let urgent_offers = needs.urgent_offers;
        let before = self.siblings.lock().insert(address.into(), needs);
        if before.is_some_and(|before| before.urgent_offers < urgent_offers) {
            self.progress.notify_waiters();
        }
        self.waiters.send_modify(|_| {});
    }

    /// Returns whether it was being followed.
    pub fn forget_sibling(&self, address: &str) -> bool {
        self.siblings.lock().remove(address).is_some()
    }

    /// The blocks of which other stores need a sound copy.
    pub fn damaged_elsewhere(&self) -> Vec<BlockId> {
        self.siblings.lock().values().flat_map(|needs| &needs.damaged).copied().collect()
    }

    pub fn own_needs(&self) -> Needs {
        let wanted = most_urgent(self.waiters.borrow().values().copied().collect());
        Needs { wanted, damaged: Vec::new(), urgent_offers: self.urgent_offers.load(Relaxed) }
    }

    /// Returns when a pull should stop waiting. Over a slow uplink a block may queue for a long time
    /// behind the rest of a reader's read-ahead, which is no reason to fail the read.
    pub async fn despair(&self) {
        let flowing =
            async { while timeout(MAX_SILENCE, self.progress.notified()).await.is_ok() {} };
        let _ = timeout(MAX_WAIT, flowing).await;
    }

    /// What readers are waiting for, at any store, most urgent first.
    pub fn awaited(&self) -> Vec<BlockId> {
        let mut list: Vec<_> = self.waiters.borrow().values().copied().collect();
        list.extend(self.siblings.lock().values().flat_map(|needs| &needs.wanted));
        most_urgent(list).into_iter().map(|(id, _)| id).collect()
    }

    /// Waits until any block is wanted.
    pub async fn list(&self) -> Vec<BlockId> {
        tokio::time::sleep(LISTING_DELAY).await;
        let mut changes = self.waiters.subscribe();
        loop {
            changes.mark_unchanged();
            let list = self.awaited();
            if !list.is_empty() {
                return list;
            }
            changes.changed().await.expect("the sender is here");
        }
    }
}

fn most_urgent(mut list: Vec<(BlockId, Due)>) -> Vec<(BlockId, Due)> {
    list.sort_by_key(|(_, due)| *due);
    list.truncate(MAX_LISTED);
    list
}

impl Want<'_> {
    pub fn hasten(&self, due: Due) {
        self.wanted.waiters.send_modify(|waiters| {
            waiters.entry(self.place).and_modify(|waiter| waiter.1 = due);
        });
    }
}

impl Drop for Want<'_> {
    fn drop(&mut self) {
        self.wanted.waiters.send_modify(|waiters| _ = waiters.remove(&self.place));
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// How long a pull waits while `arrivals` other wanted blocks come in, five seconds apart.
    async fn seconds_waited(arrivals: u32) -> u64 {
        let (wanted, other, began) = (Wanted::default(), BlockId::of(b"other"), Instant::now());
        let _want = wanted.add(other, Due::NEXT);
        let uploading = async {
            for _ in 0..arrivals {
                sleep(Duration::from_secs(5)).await;
                wanted.handle_stored(other);
            }
        };
        let waiting = async {
            wanted.despair().await;
            began.elapsed().as_secs()
        };
        tokio::join!(waiting, uploading).0
    }

    #[tokio::test(start_paused = true)]
    async fn a_pull_waits_while_holders_are_sending_but_not_for_ever() {
        assert_eq!(seconds_waited(0).await, 8);
        assert_eq!(seconds_waited(6).await, 38);
        assert_eq!(seconds_waited(100).await, 180);
    }
}
