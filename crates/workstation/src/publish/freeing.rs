//! Frees the disk of drafts that are still being written, once the window is filling.
//!
//! The order is what makes it safe: a committed hold names the blocks, the store then confirms them,
//! the draft syncs their root and key, and only then do its spools go. Offline, none of it happens.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rushes_drive::DraftId;
use rushes_format::BlockId;
use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_ledger::{Action, Keeping, Query};
use rushes_staging::{BlockSource, Draft};
use rushes_swarm::PublishError;
use rushes_wire::Due;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::blocks::{Fetcher, Sink};
use super::window::{LOOK_INTERVAL, Room};
use super::{archive, main_source};
use crate::staged::OpenDraft;
use crate::{Parts, ask, holds};

const DRAFTS_AT_ONCE: usize = 4;
const UPLOADS_AT_ONCE: usize = 24;
const RETRY_DELAY: Duration = Duration::from_millis(500);
const RELEASE_INTERVAL: Duration = Duration::from_secs(30);

/// The drafts that have a hold at the hub.
#[derive(Default)]
pub(super) struct Freed(Mutex<BTreeMap<u64, Hold>>);

#[derive(Clone, Default)]
struct Hold {
    /// The stored files that may rest on it.
    roots: BTreeSet<BlockId>,
    /// The latest of them whose every block it names.
    covered: Option<BlockId>,
}

impl Freed {
    pub fn contains(&self, root: BlockId) -> bool {
        self.0.lock().values().any(|hold| hold.roots.contains(&root))
    }
}

pub(crate) async fn run(parts: Arc<Parts>) {
    tokio::join!(keep_freeing(&parts), keep_releasing(&parts));
}

async fn keep_freeing(parts: &Parts) {
    loop {
        parts.publisher.window.is_filling.notified().await;
        if parts.hub.is_online() && parts.swarm.store().is_reachable() {
            archive::free_confirmed(parts).await;
            let free = |open| async move {
                if let Err(error) = free_some(parts, &open).await {
                    tracing::debug!(%error, "cannot free a draft's disk");
                    sleep(RETRY_DELAY).await;
                }
            };
            parts.publisher.window.is_freeing.store(true, Relaxed);
            stream::iter(drafts_to_free(parts)).for_each_concurrent(DRAFTS_AT_ONCE, free).await;
            parts.publisher.window.is_freeing.store(false, Relaxed);
        } else {
            sleep(RETRY_DELAY).await;
        }
        // Another step may be due, though every writer has paused or been refused.
        if !drafts_to_free(parts).is_empty() {
            Room::now(parts);
        }
        sleep(LOOK_INTERVAL).await;
    }
}

pub(super) fn drafts_to_free(parts: &Parts) -> Vec<OpenDraft> {
    let mut drafts = parts.local.staged.open_drafts();
    drafts.retain(|open| {
        !parts.is_ephemeral() && open.draft.can_free() && is_shared(parts, &open.draft)
    });
    drafts
}

pub(super) fn is_shared(parts: &Parts, draft: &Draft) -> bool {
    parts.local.peek(|drive| !drive.is_local_draft(DraftId(draft.id())))
}

async fn free_some(parts: &Parts, open: &OpenDraft) -> io::Result<()> {
    let (Parts { swarm, publisher, .. }, draft) = (parts, open.draft.clone());
    let mut sending = open.publication.lock().await;
    let Some(part) = spawn_blocking(move || draft.oldest_part()).await? else { return Ok(()) };
    let publication = sending.publication.take().unwrap_or_else(|| swarm.publication(0));
    let mut sink = Sink { publication: &publication, publisher };
    let sealed =
        part.seal(&publisher.sealer, &Fetcher(swarm, rushes_wire::Due::Save), &mut sink).await;
    let sealed = sealed.inspect_err(|_| part.forget_sealed());
    // The link is kept busy with later blocks meanwhile. A save that overtakes these tries again.
    drop(sending);
    // After a failure too, or a block that arrived unheard would pass for progress in a later try.
    publication.drain().await;
    let file = sealed?;

    let (draft, base) = (open.draft.clone(), main_source(&part).map(|(file, _)| file.root));
    let secure = async {
        hold(parts, draft.id(), file.root).await?;
        confirm(parts, &blocks_beyond(parts, file.root, base).await?).await
    };
    secure.await.inspect_err(|_| part.forget_sealed())?;
    spawn_blocking(move || draft.take_from_store(&part, file)).await?
}

/// Inherited blocks too: the draft is about to forget their version, which may then expire.
async fn hold(parts: &Parts, draft: u64, root: BlockId) -> io::Result<()> {
    let freed = &parts.publisher.freed.0;
    let save = parts.local.peek(|drive| drive.next_save_of(DraftId(draft)));
    let save = save.ok_or_else(|| io::Error::other("the draft has been closed"))?;
    let covered = freed.lock().get(&draft).and_then(|it| it.covered);
    let blocks = blocks_beyond(parts, root, covered).await?;
    freed.lock().entry(draft).or_default().roots.insert(root);
    for blocks in blocks.chunks(MAX_LISTED_IDS) {
        let hold = Keeping::HoldBlocks { draft, save, blocks: blocks.into() };
        parts.hub.manage(Action::Keep(hold)).await.map_err(io::Error::other)?;
    }
    freed.lock().entry(draft).or_default().covered = Some(root);
    Ok(())
}

async fn blocks_beyond(
    parts: &Parts,
    root: BlockId,
    base: Option<BlockId>,
) -> io::Result<Vec<BlockId>> {
    parts.swarm.blocks_brought(root, base, async |_| false).await.map_err(io::Error::other)
}

/// Those that went to the office first may not be in the store yet.
async fn confirm(parts: &Parts, blocks: &[BlockId]) -> io::Result<()> {
    let store = parts.swarm.store();
    let upload = |id| async move {
        let block = Fetcher(&parts.swarm, rushes_wire::Due::Save).fetch(id).await?;
        store.put(&block, Due::Save).await.map_err(io::Error::other)
    };
    let missing = store.missing(blocks).await.map_err(io::Error::other)?;
    stream::iter(missing).map(Ok).try_for_each_concurrent(UPLOADS_AT_ONCE, upload).await
}

/// Whether the bucket has lost a block that the draft has freed, and the office has no copy. A store
/// that fails or takes too long may have. Offline nobody can be asked, and saving must go on.
pub(crate) async fn has_lost_any(parts: &Parts, draft: &Draft) -> bool {
    /// An SMB client waits a little longer for its `close`.
    const PATIENCE: Duration = Duration::from_secs(25);
    let search = async {
        for root in freed_roots(parts, DraftId(draft.id())) {
            let receipt = parts.swarm.publication(0).finish(root, None).await;
            if receipt.is_err_and(|it| it != PublishError::Offline) {
                return true;
            }
        }
        false
    };
    timeout(PATIENCE, search).await.unwrap_or_else(|_| parts.swarm.store().is_reachable())
}

/// The stored files that stand for what the draft has freed, also of the bytes that it keeps aside.
pub(crate) fn freed_roots(parts: &Parts, draft: DraftId) -> Vec<BlockId> {
    let (holds, mut roots) = (parts.publisher.freed.0.lock().clone(), Vec::new());
    for (bytes, hold) in holds {
        if parts.local.peek(|drive| drive.is_kept_by(DraftId(bytes), draft))
            && let Ok(open) = parts.local.staged.draft(DraftId(bytes))
        {
            let stored = open.draft.stored_files().into_iter().map(|it| it.root);
            roots.extend(stored.filter(|it| hold.roots.contains(it)));
        }
    }
    roots
}

/// Ends each hold once its draft has gone, and nothing here refers to what it freed.
async fn keep_releasing(parts: &Arc<Parts>) {
    let (freed, mut knows_earlier_runs) = (&parts.publisher.freed.0, false);
    loop {
        sleep(RELEASE_INTERVAL).await;
        let mut earlier = Vec::new();
        if !knows_earlier_runs
            && let Ok(held) = ask::pages::<u64>(parts, |from| Query::HeldDrafts { from }).await
        {
            (knows_earlier_runs, earlier) = (held.is_empty(), held);
        }
        if earlier.is_empty() && freed.lock().is_empty() {
            continue;
        }
        // In this order, so that a hold which begins or grows meanwhile is not judged by an older look.
        let mut done = freed.lock().clone();
        let open =
            BTreeSet::from_iter(parts.local.staged.open_drafts().iter().map(|it| it.draft.id()));
        let Ok(in_use) = holds::roots_in_use(parts).await else { continue };
        knows_earlier_runs |= !earlier.is_empty();
        // Nothing says which files an earlier run freed, so any that is in use may be one.
        for draft in earlier {
            let hold = || Hold { roots: in_use.clone(), covered: None };
            freed.lock().entry(draft).or_insert_with(hold);
            done.entry(draft).or_insert_with(hold);
        }
        done.retain(|draft, hold| !open.contains(draft) && hold.roots.is_disjoint(&in_use));
        for draft in done.into_keys() {
            if parts.hub.manage(Action::Keep(Keeping::ReleaseBlocks { draft })).await.is_ok() {
                freed.lock().remove(&draft);
            }
        }
    }
}
