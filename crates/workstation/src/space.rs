//! Looking after the disk: getting space back after a long queue has been sent and while it is full,
//! and syncing the cache once it is all that this machine has.

use std::sync::Arc;
use std::time::Duration;

use rushes_cache::Cache;
use rushes_format::codec;
use rushes_hub_api::FeedItem;
use serde::Serialize;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Parts;
use crate::journal::Claim;

pub(crate) const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) const NO_ROOM_FOR_NEWS: &str = "this machine's disk is too full to record its news";

/// Fewer saves than this leave too little in the journal to be worth holding commits up for.
const LONG_QUEUE_SAVES: usize = 64;

/// What a row of the view takes beyond its entry: its key and framing.
const ROW_OVERHEAD_BYTES: usize = 128;

/// A tiny save takes more room once it has committed, as an entry of the view, than in the queue.
const COMMITTED_SAVE_BYTES: u64 = 1536;

/// The headroom absorbs what this many add.
const SAVES_IN_HEADROOM: usize = 1024;

/// With less than this free, the cache is asked to give way without waiting to be written to.
const LOW_BELOW_BYTES: u64 = 1 << 30;
const LOW_BELOW_FILES: u64 = 50_000;

/// With less than this free, all but small saves fail, though the journal still has its own room.
const FULL_BELOW_BYTES: u64 = 4 << 20;
const FULL_BELOW_FILES: u64 = 2;

/// Inodes. A file system that makes them as they are needed counts none.
fn free_files(parts: &Parts) -> u64 {
    let disk = rustix::fs::statvfs(&parts.data).ok().filter(|disk| disk.f_files > 0);
    disk.map_or(u64::MAX, |disk| disk.f_favail)
}

/// Whether saves are being refused for want of room.
pub(crate) fn is_full(parts: &Parts) -> bool {
    let headroom = parts.local.journal.headroom();
    headroom.free_bytes() < FULL_BELOW_BYTES
        || free_files(parts) < FULL_BELOW_FILES
        || !can_queue_more(parts)
        || !headroom.allows(Claim::Change)
}

/// Whether the disk will have room left once the whole queue has been sent.
pub(crate) fn can_queue_more(parts: &Parts) -> bool {
    let (saves, headroom) = (parts.local.backlog(), parts.local.journal.headroom());
    !headroom.is_spent()
        && (saves < SAVES_IN_HEADROOM
            || headroom.free_bytes() >= saves as u64 * COMMITTED_SAVE_BYTES)
}

pub(crate) async fn run(parts: Arc<Parts>) {
    tokio::join!(keep_room(parts.clone()), sync_when_offline(&parts));
}

/// An edit refers to its file's cached blocks, and is unreadable offline if a power cut tears them.
async fn sync_when_offline(parts: &Parts) {
    loop {
        parts.hub.online().await;
        parts.hub.offline().await;
        let cache = parts.swarm.cache().clone();
        let _ = spawn_blocking(move || cache.sync_recent()).await;
    }
}

async fn keep_room(parts: Arc<Parts>) {
    // A queue that was recovered may be sent before the first check.
    let mut was_long = parts.local.backlog() >= LONG_QUEUE_SAVES;
    loop {
        sleep(CHECK_INTERVAL).await;
        let saves = parts.local.backlog();
        // Files that stay on this workstation never leave the queue.
        let is_empty = parts.local.staged.snapshot_count() == 0 && saves < LONG_QUEUE_SAVES;
        let has_emptied = was_long && is_empty;
        was_long = saves >= LONG_QUEUE_SAVES || (was_long && !is_empty);
        if has_emptied || parts.local.journal.headroom().is_spent() {
            was_long |= !reclaim(&parts).await && has_emptied;
        } else if parts.local.journal.headroom().free_bytes() < LOW_BELOW_BYTES
            || free_files(&parts) < LOW_BELOW_FILES
        {
            parts.swarm.on_disk(Cache::shrink_to_fit).await;
        }
    }
}

/// Whether the journal can take what the feed has brought. Nothing is shown before it is on disk,
/// so news that did not fit would stop every read.
pub(crate) async fn can_record(parts: &Arc<Parts>, item: &FeedItem) -> bool {
    let bytes = match item {
        FeedItem::Changes { steps, .. } => steps.iter().map(|step| row_bytes(&step.news)).sum(),
        FeedItem::Listing { entries, .. } => row_bytes(entries),
        FeedItem::Stretch { stretch, .. } => row_bytes(&stretch.entries),
        FeedItem::Reset { .. } => 0,
        FeedItem::NotListed { .. } | FeedItem::Offline(_) => return true,
    };
    let claim = Claim::News { bytes };
    let fits = || parts.local.journal.headroom().allows(claim);
    if !fits() {
        reclaim(parts).await;
    }
    fits()
}

fn row_bytes(items: &[impl Serialize]) -> u64 {
    items.iter().map(|item| (codec::encoded_bytes(item) + ROW_OVERHEAD_BYTES) as u64).sum()
}

/// Returns false if a commit was in the way.
async fn reclaim(parts: &Arc<Parts>) -> bool {
    let journal = parts.local.journal.clone();
    let _ = journal.durable_unless_full(journal.mark()).await;
    parts.swarm.on_disk(Cache::shrink_to_fit).await;
    spawn_blocking(move || journal.reclaim()).await.unwrap_or_default()
}
