//! Seals saves and gets receipts for them. A crash loses only the effort: the drive asks again.
//!
//! Each save has its own task. Tasks share lanes by size, so a small one never waits behind a
//! large one, and memory is bounded however long the queue.

pub(crate) mod archive;
pub(crate) mod blockless;
pub(crate) mod blocks;
pub(crate) mod doubts;
pub(crate) mod early;
pub(crate) mod freeing;
pub(crate) mod setbacks;
pub(crate) mod window;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_drive::{SnapshotId, Source};
use rushes_format::{BlockId, FileRef, Receipt, Sealer};
use rushes_ledger::{Answer, Query};
use rushes_staging::Snapshot;
use rushes_store::{StoreError, Walked};
use rushes_swarm::{Cause, FetchError, Publication, PublishError};
use tokio::sync::{MutexGuard, Notify, Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::staged::is_damage;
use crate::{Parts, ask};
pub(crate) use blocks::Fetcher;
use blocks::Sink;

const SMALL_BYTES: u64 = 256 << 10;
const SMALL_AT_ONCE: usize = 96;
/// Frames. Each takes one place for each MiB that it can have in flight.
const MEDIUM_BYTES: u64 = 64 << 20;
const MEDIUM_PLACES: usize = 32;
const MAX_PLACES_EACH: u64 = 16;
const LARGE_AT_ONCE: usize = 2;
/// A receipt that takes longer is a huge file's, or is waiting for another office's blocks. It gives up
/// its place, and lets its draft's next save be sealed.
const USUAL_RECEIPT_TIME: Duration = Duration::from_millis(500);

/// Frames count as one large save while this many bytes of them are waiting, however small each is.
const MIN_RENDER_BYTES: u64 = 32 << 20;

/// A save that inherits less than this has every block looked for, and is archived as it commits.
const MIN_QUICK_INHERITED_BYTES: u64 = 24 << 20;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

/// How long a read error, or a block that nobody has, is taken for a passing fault.
const FAULT_PATIENCE: Duration = Duration::from_secs(15);

/// The same, for the blocks of a version that another office has yet to archive. That office may be
/// cut off, or switched off overnight. It may also have been destroyed.
const UNARCHIVED_PATIENCE: Duration = Duration::from_secs(24 * 3600);

struct Published {
    file: FileRef,
    receipt: Receipt,
    /// It inherits blocks, and the store has yet to say that it has read them lately.
    is_unread: bool,
}

/// Why a save cannot be published.
enum Failure {
    Damaged(io::Error),
    LostBlocks,
}

/// The publication that a draft's blocks are going into. Whoever seals for that draft holds the
/// lock, so blocks that its memo calls sealed are never still on their way in another one.
pub(crate) type SharedPublication = Arc<tokio::sync::Mutex<Sending>>;

#[derive(Default)]
pub(crate) struct Sending {
    publication: Option<Publication>,
    /// What the draft's latest saves were sealed as, by their revisions and lengths.
    saves: std::collections::BTreeMap<(u64, u64), FileRef>,
}

impl Sending {
    /// Returns the save that it follows. In a backlog each is sealed again at its turn, so that
    /// need not be the one that was sealed last.
    fn note_sealed(&mut self, revision: u64, file: FileRef) -> Option<FileRef> {
        const REMEMBERED_SAVES: usize = 4096;
        let before = self.saves.range(..(revision, file.size)).next_back().map(|it| *it.1);
        self.saves.insert((revision, file.size), file);
        if self.saves.len() > REMEMBERED_SAVES {
            self.saves.pop_first();
        }
        before.filter(|it| *it != file)
    }
}

pub(crate) struct Publisher {
    sealer: Sealer,
    /// Saves that are only references to other files' blocks. Thousands are made in an instant.
    copies: Semaphore,
    small: Semaphore,
    medium: Semaphore,
    large: Semaphore,
    jobs: Mutex<HashMap<Job, AbortOnDropHandle<()>>>,
    /// The medium saves that have no receipt yet.
    waiting_frame_bytes: AtomicU64,
    sent_bytes: AtomicU64,
    problem: Mutex<Option<String>>,
    last_failure: Mutex<Option<Instant>>,
    blocks_lost: Notify,
    pub setbacks: setbacks::Setbacks,
    pub doubts: doubts::Doubts,
    window: window::Window,
    freed: freeing::Freed,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Job {
    Snapshot(SnapshotId),
    Blocks(FileRef),
}

/// Counts a save among the waiting frames, if it is one, until it is dropped.
struct Waiting<'a> {
    total_bytes: &'a AtomicU64,
    own_bytes: u64,
}

impl<'a> Waiting<'a> {
    fn new(total_bytes: &'a AtomicU64, size: u64) -> Self {
        let own_bytes = if (SMALL_BYTES + 1..=MEDIUM_BYTES).contains(&size) { size } else { 0 };
        total_bytes.fetch_add(own_bytes, Relaxed);
        Self { total_bytes, own_bytes }
    }

    /// The size by which to choose between the store and the office, for a save of `bytes`.
    fn weigh(&self, bytes: u64) -> u64 {
        let total = self.total_bytes.load(Relaxed);
        if self.own_bytes > 0 && total >= MIN_RENDER_BYTES { total } else { bytes }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.own_bytes, Relaxed);
    }
}

impl Publisher {
    pub fn new(sealer: Sealer) -> Self {
        Self {
            sealer,
            copies: Semaphore::new(SMALL_AT_ONCE),
            small: Semaphore::new(SMALL_AT_ONCE),
            medium: Semaphore::new(MEDIUM_PLACES),
            large: Semaphore::new(LARGE_AT_ONCE),
            jobs: Mutex::default(),
            waiting_frame_bytes: 0.into(),
            sent_bytes: 0.into(),
            problem: Mutex::default(),
            last_failure: Mutex::default(),
            blocks_lost: Notify::new(),
            setbacks: Default::default(),
            doubts: Default::default(),
            window: Default::default(),
            freed: Default::default(),
        }
    }

    /// Since this process started.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    /// Why the latest attempt failed, unless one has succeeded since.
    pub fn problem(&self) -> Option<String> {
        self.problem.lock().clone()
    }

    pub fn cancel(&self, snapshot: SnapshotId) {
        self.jobs.lock().remove(&Job::Snapshot(snapshot));
    }

    pub fn cancel_all(&self) {
        self.jobs.lock().clear();
    }

    async fn enter_lane(&self, bytes: u64) -> SemaphorePermit<'_> {
        let (lane, places) = match bytes {
            0 => (&self.copies, 1),
            1..=SMALL_BYTES => (&self.small, 1),
            bytes if bytes <= MEDIUM_BYTES => {
                (&self.medium, bytes.div_ceil(1 << 20).min(MAX_PLACES_EACH))
            }
            _ => (&self.large, 1),
        };
        lane.acquire_many(places as u32).await.expect("lanes are never closed")
    }

    pub fn last_failure(&self) -> Option<Instant> {
        *self.last_failure.lock()
    }

    fn note_problem(&self, problem: String) {
        *self.last_failure.lock() = Some(Instant::now());
        if self.problem.lock().replace(problem.clone()).as_ref() != Some(&problem) {
            tracing::warn!("cannot upload a save yet: {problem}");
        }
    }
}

pub(crate) fn start(parts: &Arc<Parts>, source: Source, size: u64) {
    let job = match source {
        Source::Snapshot(id) => Job::Snapshot(id),
        Source::Blocks(file) => Job::Blocks(file),
    };
    let owner = parts.clone();
    let work = async move {
        let published = publish(&owner, source, size).await;
        if let Ok(published @ Published { file, receipt, .. }) = &published {
            archive::note_published(&owner, source, published);
            if let (Source::Snapshot(id), Receipt::Store { .. }) = (source, receipt) {
                owner.local.staged.note_stored(id, *file);
            }
        }
        // The drive may ask for the same content again at once, so the job must be gone by then.
        let this_task = owner.publisher.jobs.lock().remove(&job);
        if this_task.is_some() {
            let is_damaged = matches!(published, Err(Failure::Damaged(_)));
            owner.local.with_drive(|drive, now| match published {
                Ok(it) => drive.handle_published(now, source, it.file, it.receipt),
                Err(Failure::Damaged(why)) => drive.handle_damaged(now, source, &why.to_string()),
                Err(Failure::LostBlocks) => {
                    drive.handle_lost_blocks(now, source);
                    owner.publisher.blocks_lost.notify_one();
                }
            });
            if is_damaged && let Source::Snapshot(id) = source {
                owner.local.staged.keep_as_remains(id);
            }
        }
    };
    parts
        .publisher
        .jobs
        .lock()
        .entry(job)
        .or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(work)));
}

/// Tries until it succeeds, or finds that the disk has damaged the save, or that it needs lost blocks
/// and holds later changes up.
async fn publish(parts: &Parts, source: Source, size: u64) -> Result<Published, Failure> {
    let waiting = Waiting::new(&parts.publisher.waiting_frame_bytes, size);
    let (mut delay, mut faulty_since) = (FIRST_RETRY_DELAY, None);
    let began = Instant::now();
    loop {
        // Sealing a long queue over and over, with nowhere to send it, would cost a core.
        while let news = way_changes(parts)
            && !parts.swarm.may_commit_lan_first(waiting.weigh(size))
            && !parts.swarm.store().is_reachable()
        {
            let trouble = parts.swarm.store().bucket_trouble();
            parts.publisher.note_problem(trouble.unwrap_or(StoreError::Unreachable.to_string()));
            news.await;
        }
        let news = way_changes(parts);
        let outcome = match renew_receipt(parts, source).await {
            Some(published) => Ok(published),
            None => attempt(parts, source, size, &waiting).await,
        };
        let error = match outcome {
            Ok(published) => {
                parts.publisher.problem.lock().take();
                return Ok(published);
            }
            Err(error) => error,
        };
        let is_lost = lacks_blocks(&error)
            && (began.elapsed() > UNARCHIVED_PATIENCE || is_built_on_archived(parts, source).await);
        if is_lost && drop_repeats(parts, source).await {
            return Err(Failure::LostBlocks);
        }
        faulty_since =
            (is_damage(&error) || is_lost).then(|| faulty_since.unwrap_or_else(Instant::now));
        let is_lasting = faulty_since.is_some_and(|since| since.elapsed() > FAULT_PATIENCE);
        if error.kind() == io::ErrorKind::InvalidData || (is_lasting && is_damage(&error)) {
            return Err(Failure::Damaged(error));
        }
        if is_lasting && parts.local.peek(|drive| drive.is_in_the_way(source)) {
            return Err(Failure::LostBlocks);
        }
        parts.publisher.note_problem(error.to_string());
        sleep(FIRST_RETRY_DELAY).await;
        let _ = timeout(delay, news).await;
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

/// A reconnection voids every receipt, though the bucket nearly always still has the blocks. Asking
/// costs it one lookup, where a whole studio would otherwise send its small saves again.
async fn renew_receipt(parts: &Parts, source: Source) -> Option<Published> {
    let Source::Snapshot(id) = source else { return None };
    let file = parts.local.staged.take_stored(id)?;
    // A pin needs copies of the blocks here, which sealing makes.
    if crate::scopes::is_queued_in_a_pin(parts) {
        return None;
    }
    let (_lane, store) = (parts.publisher.enter_lane(0).await, parts.swarm.store());
    // The store may be silent only because it is so busy, and a small save has nowhere else to go.
    let walked = match file.size {
        ..=SMALL_BYTES => store.receipt_of_upload(file.root, None).await,
        _ => store.receipt(file.root).await,
    };
    match walked {
        // If it was unread, the archive still says so.
        Ok(Walked::Whole(receipt)) => Some(Published { file, receipt, is_unread: false }),
        Ok(Walked::Missing(_)) | Err(_) => None,
    }
}

/// Whether the store has answered that it lacks a block, which nobody in this office has either.
fn lacks_blocks(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| {
        matches!(cause.downcast_ref(), Some(PublishError::Missing(_)))
            || matches!(cause.downcast_ref(), Some(FetchError { cause: Cause::Missing, .. }))
    })
}

/// A disk that was put back has saves that were decided long ago, and whose blocks have expired since.
/// Returns whether that was all of them.
async fn drop_repeats(parts: &Parts, source: Source) -> bool {
    let (mut ops, seen) = parts.local.peek(|drive| (drive.operations_of(source), drive.position()));
    let question = Query::Undecided { ops: ops.clone(), formerly: Vec::new() };
    let Ok(Ok(answer)) = timeout(MAX_RETRY_DELAY, parts.hub.query(question, seen)).await else {
        return false;
    };
    let Answer::Operations(undecided) = answer.value else { return false };
    ops.retain(|op| !undecided.contains(op));
    parts.local.with_drive(|drive, now| drive.drop_repeats(now, &ops));
    undecided.is_empty() && !ops.is_empty()
}

/// False too if the hub cannot say.
async fn is_built_on_archived(parts: &Parts, source: Source) -> bool {
    let files = load(parts, source).map(|snapshot| snapshot.stored_files()).unwrap_or_default();
    let roots = Vec::from_iter(files.iter().map(|file| file.root));
    matches!(timeout(MAX_RETRY_DELAY, ask::are_archived(parts, &roots)).await, Ok(Ok(true)))
}

fn load(parts: &Parts, source: Source) -> io::Result<Snapshot> {
    match source {
        Source::Snapshot(id) => parts.local.staged.snapshot(id),
        Source::Blocks(file) => Ok(Snapshot::stored(file)),
    }
}

/// Completes when the store's reach or the office's machines differ from what they are now.
fn way_changes(parts: &Parts) -> impl Future<Output = ()> + use<> {
    let (mut reach, mut roster) = (parts.swarm.store().reach(), parts.swarm.office().watch());
    reach.mark_unchanged();
    roster.mark_unchanged();
    async move {
        tokio::select! {
            _ = reach.changed() => {}
            Ok(()) = roster.changed() => {}
        }
    }
}

async fn attempt(
    parts: &Parts,
    source: Source,
    size: u64,
    waiting: &Waiting<'_>,
) -> io::Result<Published> {
    let staged = &parts.local.staged;
    let shared = match source {
        Source::Snapshot(id) => staged.publication_of(id),
        Source::Blocks(_) => SharedPublication::default(),
    };
    let mut shared = shared.lock().await;
    // A small edit of a huge file is small work.
    let is_small = size <= SMALL_BYTES && matches!(source, Source::Snapshot(_));
    let work_bytes = if is_small { size } else { load(parts, source)?.bytes_to_seal().min(size) };
    let lane = parts.publisher.enter_lane(work_bytes).await;

    let snapshot = load(parts, source)?;
    let publication = shared
        .publication
        .take()
        .unwrap_or_else(|| parts.swarm.publication(waiting.weigh(work_bytes)));
    let publication = publication.staged_since(snapshot.staged_since());
    let earlier_roots = match source {
        Source::Snapshot(id) => parts.archive.roots_of(id),
        Source::Blocks(_) => Vec::new(),
    };
    // Boxed, so that a save which is still waiting for its lane takes little memory.
    Box::pin(seal(parts, (source, &snapshot), &earlier_roots, publication, (lane, shared)))
        .await
        .inspect_err(|_| snapshot.forget_sealed())
}

/// The version that the save seems to take most of its blocks from. The hub checks the guess.
fn base_for_receipt(
    parts: &Parts,
    snapshot: &Snapshot,
    last_save: Option<FileRef>,
) -> Option<BlockId> {
    let is_version = |(file, _): &(FileRef, u64)| !parts.publisher.freed.contains(file.root);
    let (base, bytes) = match last_save {
        Some(last) => (last, last.size.min(snapshot.len())),
        None => main_source(snapshot).filter(is_version)?,
    };
    // A copy's source is another file.
    (bytes >= MIN_QUICK_INHERITED_BYTES && snapshot.as_stored().is_none()).then_some(base.root)
}

/// The stored file from which it takes most bytes, and how many.
fn main_source(snapshot: &Snapshot) -> Option<(FileRef, u64)> {
    let taken = snapshot.stored_ranges().into_iter();
    let totals =
        taken.map(|(file, ranges)| (file, ranges.iter().map(|it| it.end - it.start).sum()));
    totals.max_by_key(|(_, bytes)| *bytes)
}

async fn seal(
    parts: &Parts,
    (source, snapshot): (Source, &Snapshot),
    earlier_roots: &[BlockId],
    publication: Publication,
    (mut lane, mut sealing): (SemaphorePermit<'_>, MutexGuard<'_, Sending>),
) -> io::Result<Published> {
    let (publisher, fetcher) = (&parts.publisher, Fetcher(&parts.swarm, rushes_wire::Due::Save));
    let mut sink = Sink { publication: &publication, publisher };
    let file = snapshot.seal_again(earlier_roots, &publisher.sealer, &fetcher, &mut sink).await?;
    let inherits = snapshot.stored_files().iter().any(|it| !publisher.freed.contains(it.root))
        && !parts.local.peek(|drive| drive.only_renames(source));
    let last_save = sealing.note_sealed(snapshot.revision(), file);
    let base = parts.archive.base_of(file.root);
    let base = base.unwrap_or_else(|| base_for_receipt(parts, snapshot, last_save));
    // A receipt takes round trips and little memory, so the next frames move meanwhile.
    publication.drain().await;
    // The commit drops the staged bytes, and a pin's next review may be half a minute away.
    if crate::scopes::is_queued_in_a_pin(parts) {
        publication.secure_own_copies().await;
    }
    drop(lane.split(lane.num_permits() - 1));
    let is_unread = async {
        inherits && (base.is_some() || !archive::reading::is_promptly_read(parts, file).await)
    };
    let finishing = futures::future::join(publication.finish(file.root, base), is_unread);
    let mut finishing = std::pin::pin!(finishing);
    let prompt = timeout(USUAL_RECEIPT_TIME, &mut finishing).await;
    drop((lane, sealing));
    let (receipt, is_unread) = match prompt {
        Ok(finished) => finished,
        Err(_) => finishing.await,
    };
    Ok(Published { file, receipt: receipt.map_err(io::Error::other)?, is_unread })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn w100_a_save_follows_the_one_before_it_whichever_was_sealed_last() {
        let sealer = Sealer::new(rushes_format::StudioSecret([7; 32]));
        let file = |revision| sealer.seal_file(&vec![1; revision as usize]).0;
        let mut sending = Sending::default();
        for revision in [1, 2, 3, 1, 4, 2, 5] {
            let before = (revision > 1).then(|| file(revision - 1));
            assert_eq!(sending.note_sealed(revision, file(revision)), before);
        }
    }
}
