//! This machine's saves that rest on an office receipt or a quick one, until the store has
//! been seen to have all their blocks, and its copies and edits, until it has read what they inherit.
//!
//! Their holders upload them. The author keeps its staged bytes until the store's own word, tells
//! the hub, and uploads whatever the holders stop making progress on.

pub(super) mod reading;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rushes_drive::{SnapshotId, Source};
use rushes_format::{BlockId, FileRef, Receipt, VerifiedBlock, codec};
use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_ledger::{Change, FileId, Submission};
use rushes_staging::{BlockSink, BlockSource};
use rushes_store::{StoreClient, SurveyId, Walked, archiving_delay};
use rushes_wire::Due;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify, watch};
use tokio::time::timeout;

use self::reading::{Reader, Reading};
use super::Published;
use super::blocks::Fetcher;
use crate::Parts;
use crate::journal::{Journal, Table, Write};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Asking makes the store walk the whole tree, so a slow walk is repeated seldom.
const REST_PER_CHECK_TIME: u32 = 4;
const MAX_REST: Duration = Duration::from_secs(20);
const WALKS_AT_ONCE: usize = 32;
const UPLOADS_AT_ONCE: usize = 32;

/// With nothing arriving for this long at a store that is in reach, the holders are taken for gone.
const HOLDERS_PATIENCE: Duration = Duration::from_secs(60);

pub(crate) struct Archive {
    saves: watch::Sender<BTreeMap<BlockId, Unarchived>>,
    /// A copy of a long sequence has a save here for each frame, so no commit may go through them all.
    index: parking_lot::Mutex<Index>,
    is_awaited: Notify,
    reader: Reader,
}

#[derive(Default)]
struct Index {
    snapshots: BTreeSet<(SnapshotId, BlockId)>,
    checkpoints: BTreeSet<BlockId>,
}

impl Index {
    fn add(&mut self, root: BlockId, save: &Unarchived) {
        self.snapshots.extend(save.snapshots.iter().map(|it| (*it, root)));
        self.checkpoints.extend(save.is_checkpoint.then_some(root));
    }

    fn remove(&mut self, root: BlockId, save: &Unarchived) {
        save.snapshots.iter().for_each(|it| _ = self.snapshots.remove(&(*it, root)));
        self.checkpoints.remove(&root);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Unarchived {
    snapshots: BTreeSet<SnapshotId>,
    /// Set once the hub has it.
    file: Option<FileId>,
    /// Other files with this content: copies of it, and those that it was renamed over.
    #[serde(default)]
    other_files: BTreeSet<FileId>,
    /// Who holds its blocks has been watched since it was published. After a restart, nobody knows.
    #[serde(skip)]
    is_watched: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    quick: Option<Quick>,
    /// It has committed only as a checkpoint. A restart forgets that.
    #[serde(skip)]
    is_checkpoint: bool,
    /// And its file has had a later save.
    #[serde(skip)]
    is_superseded: bool,
    /// It inherits blocks that the store must read.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    inherits: bool,
    #[serde(skip)]
    reading: Reading,
    /// The store has had every block, so only that reading is left.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_whole: bool,
}

impl Unarchived {
    fn is_unread(&self) -> bool {
        self.inherits && self.reading != Reading::Done
    }

    fn awaits_reading(&self) -> bool {
        self.is_stored() && self.is_unread()
    }

    /// The store has every block that it brings.
    fn is_stored(&self) -> bool {
        self.is_whole || self.quick.as_ref().is_some_and(|it| it.is_stored)
    }
}

/// A receipt that passed over the blocks of an earlier version.
#[derive(Clone, Serialize, Deserialize)]
struct Quick {
    base: BlockId,
    /// The store has confirmed all the others.
    is_stored: bool,
    /// When to walk the whole file. After a restart, at once.
    #[serde(skip)]
    due: Option<Instant>,
    /// Drawn when it is due, for all of its file's versions together.
    #[serde(skip)]
    survey: Option<SurveyId>,
}

impl Archive {
    pub fn load(journal: &Journal) -> anyhow::Result<Self> {
        let rows = journal.rows(Table::Unarchived)?;
        let rows = rows.iter().map(|(_, value)| codec::decode(value));
        let (saves, mut index) = (rows.collect::<Result<BTreeMap<_, _>, _>>()?, Index::default());
        saves.iter().for_each(|(root, save)| index.add(*root, save));
        let (saves, index) = (watch::Sender::new(saves), index.into());
        Ok(Self { saves, index, is_awaited: Notify::new(), reader: Reader::new() })
    }

    /// The snapshots that must outlive their place in the queue.
    pub fn snapshots(&self) -> BTreeSet<SnapshotId> {
        self.saves.borrow().values().flat_map(|save| &save.snapshots).copied().collect()
    }

    /// What the snapshot has been published as, and the hub may therefore know it by.
    pub(super) fn roots_of(&self, snapshot: SnapshotId) -> Vec<BlockId> {
        let all = (snapshot, BlockId([0; 32]))..=(snapshot, BlockId([u8::MAX; 32]));
        self.index.lock().snapshots.range(all).map(|(_, root)| *root).collect()
    }

    /// Each committed content, with the files that have it.
    pub fn committed(&self) -> Vec<(BlockId, Vec<FileId>)> {
        self.committed_if(|_| true)
    }

    /// Those of them that the store has been sent, and has yet to read.
    pub fn unread(&self) -> Vec<(BlockId, Vec<FileId>)> {
        self.committed_if(Unarchived::awaits_reading)
    }

    fn committed_if(&self, wanted: impl Fn(&Unarchived) -> bool) -> Vec<(BlockId, Vec<FileId>)> {
        let files = |save: &Unarchived| {
            Some([save.file?].iter().chain(&save.other_files).copied().collect())
        };
        let saves = self.saves.borrow();
        let saves = saves.iter().filter(|(_, save)| wanted(save));
        saves.filter_map(|(root, save)| Some((*root, files(save)?))).collect()
    }

    /// If this content has been published before, the base that its next receipt may name.
    pub(super) fn base_of(&self, root: BlockId) -> Option<Option<BlockId>> {
        self.saves.borrow().get(&root).map(|save| save.quick.as_ref().map(|it| it.base))
    }

    /// Until each is archived, or the store has failed to read what it inherits.
    pub async fn wait_for(&self, roots: &[BlockId]) {
        self.wait_until(roots, |save| matches!(save.reading, Reading::Failed(_))).await;
    }

    /// Until none needs anything more of this machine. The hub has the store read what they inherit.
    pub async fn wait_for_delivery(&self, roots: &[BlockId]) {
        self.wait_until(roots, |save| save.is_whole && save.is_unread()).await;
    }

    async fn wait_until(&self, roots: &[BlockId], is_over: impl Fn(&Unarchived) -> bool) {
        self.set_due(roots.iter().copied(), |quick| quick.due = None);
        self.is_awaited.notify_one();
        let mut saves = self.saves.subscribe();
        let mut left = roots.to_vec();
        let are_over = |saves: &BTreeMap<_, _>| {
            while left.pop_if(|root| saves.get(root).is_none_or(&is_over)).is_some() {}
            left.is_empty()
        };
        drop(saves.wait_for(are_over).await);
    }

    fn set_reading(&self, roots: impl IntoIterator<Item = BlockId>, reading: Reading) {
        self.saves.send_modify(|saves| {
            for root in roots {
                saves.get_mut(&root).into_iter().for_each(|save| save.reading = reading);
            }
        });
    }

    /// What such a save lacks can only be inherited, so nobody may be sending it.
    fn handle_missing<'a>(&self, roots: impl Iterator<Item = &'a BlockId>) {
        let has_failed =
            |root: &BlockId| self.saves.borrow().get(root).is_some_and(Unarchived::awaits_reading);
        let failed = Vec::from_iter(roots.copied().filter(has_failed));
        self.set_reading(failed, Reading::Failed(Instant::now()));
    }

    /// The store has given `receipt` for all of it. Returns whether it must now be read.
    fn handle_whole(&self, journal: &Journal, root: BlockId, receipt: &Receipt) -> bool {
        let is_unread = self.saves.borrow().get(&root).is_some_and(Unarchived::is_unread);
        if is_unread {
            self.change(journal, root, |save| {
                let Some(save) = save.as_mut().filter(|it| it.reading != Reading::Running) else {
                    return;
                };
                (save.is_whole, save.reading) = (true, Reading::Running);
                let _ = self.reader.wanted.send((root, receipt.clone()));
            });
        }
        is_unread
    }

    fn set_due(&self, roots: impl Iterator<Item = BlockId>, set: impl Fn(&mut Quick)) {
        self.saves.send_modify(|saves| {
            for root in roots {
                saves.get_mut(&root).and_then(|save| save.quick.as_mut()).map(&set);
            }
        });
    }

    /// Those to walk now, each with its survey.
    fn due(&self) -> Vec<(BlockId, SurveyId)> {
        let (now, survey, mut due) = (Some(Instant::now()), rand::random(), Vec::new());
        let has_come_due = |save: &Unarchived| {
            save.quick.as_ref().is_some_and(|it| it.survey.is_none() && it.due <= now)
        };
        self.saves.send_if_modified(|saves| {
            let come_due = saves.values().filter(|save| has_come_due(save));
            let files = BTreeSet::from_iter(come_due.filter_map(|save| save.file));
            for (root, save) in saves {
                let is_due = has_come_due(save) || save.file.is_some_and(|it| files.contains(&it));
                let survey = match &mut save.quick {
                    Some(quick) if is_due => Some(*quick.survey.get_or_insert(survey)),
                    Some(quick) => quick.survey,
                    None => Some(survey),
                };
                let is_resting = match save.reading {
                    Reading::Failed(until) => Some(until) > now,
                    reading => reading == Reading::Running,
                };
                due.extend(survey.filter(|_| !is_resting).map(|it| (*root, it)));
            }
            false
        });
        due
    }

    fn change(
        &self,
        journal: &Journal,
        root: BlockId,
        change: impl FnOnce(&mut Option<Unarchived>),
    ) {
        self.saves.send_modify(|saves| {
            let mut save = saves.remove(&root);
            let mut index = self.index.lock();
            save.iter().for_each(|it| index.remove(root, it));
            change(&mut save);
            save.iter().for_each(|it| index.add(root, it));
            let value = save.as_ref().map(|save| codec::encode(&(root, save)));
            journal.append([Write::Row { table: Table::Unarchived, key: root.0.into(), value }]);
            saves.extend(save.map(|save| (root, save)));
        });
    }
}

/// Comes before the drive hears of the receipt, so this row is on disk before the save is sent.
pub(super) fn note_published(parts: &Parts, source: Source, published: &Published) {
    let Published { file, ref receipt, is_unread } = *published;
    let is_whole = matches!(receipt, Receipt::Store { .. });
    if !is_whole || is_unread {
        parts.archive.change(&parts.local.journal, file.root, |save| {
            let save =
                save.get_or_insert_with(|| Unarchived { is_watched: true, ..Default::default() });
            if let Source::Snapshot(id) = source {
                save.snapshots.insert(id);
            }
            let is_stored = matches!(receipt, Receipt::Quick { .. });
            let due = Some(Instant::now() + archiving_delay(file.size));
            save.quick = receipt.base().map(|base| Quick { base, is_stored, due, survey: None });
            save.inherits |= is_unread;
            save.is_whole &= is_whole;
        });
    }
    if is_whole {
        parts.archive.handle_whole(&parts.local.journal, file.root, receipt);
    }
}

/// Tells the hub which of these saves no receipt archives.
pub(crate) fn mark_unread(parts: &Parts, batch: &mut [Submission]) {
    let saves = parts.archive.saves.borrow();
    for submission in batch {
        if let Change::Put(put) = &submission.operation.change
            && let Some(file) = put.content.blocks()
        {
            submission.is_unread = saves.get(&file.root).is_some_and(Unarchived::is_unread);
        }
    }
}

/// Someone else has had the store read these, and has its receipts.
pub(crate) async fn handle_read(parts: &Parts, whole: Vec<(BlockId, Receipt)>) {
    parts.archive.set_reading(whole.iter().map(|it| it.0), Reading::Done);
    finish(parts, whole).await;
}

/// The hub did not take this receipt. If it named a base, the next one covers the whole file.
pub(crate) fn note_refused(parts: &Parts, submission: &Submission) {
    if let Change::Put(put) = &submission.operation.change
        && let Some(file) = put.content.blocks()
        && submission.receipt.as_ref().is_some_and(|it| it.base().is_some())
    {
        let forget_base =
            |save: &mut Option<Unarchived>| save.iter_mut().for_each(|it| it.quick = None);
        parts.archive.change(&parts.local.journal, file.root, forget_base);
    }
}

/// For a disk that is short. A committed save whose own blocks the store has confirmed gives up its
/// staged bytes without waiting for the walk of all that it inherits.
pub(super) async fn free_confirmed(parts: &Parts) {
    let queued: BTreeSet<_> = parts.local.peek(|drive| drive.snapshots().collect());
    let holds_disk = |(root, save): (&BlockId, &Unarchived)| {
        let is_decided = save.file.is_some() && save.snapshots.is_disjoint(&queued);
        let base = save.quick.as_ref().map(|it| it.base);
        let may_go = is_decided && !save.snapshots.is_empty() && (base.is_some() || save.is_whole);
        may_go.then(|| (*root, base, save.is_stored(), save.snapshots.clone()))
    };
    let saves = Vec::from_iter(parts.archive.saves.borrow().iter().filter_map(holds_disk));
    for (root, base, is_stored, snapshots) in saves {
        let walk = parts.swarm.store().receipt_over(root, base);
        if !is_stored && !matches!(walk.await, Ok(Walked::Whole(_))) {
            continue;
        }
        parts.archive.change(&parts.local.journal, root, |save| {
            save.iter_mut().for_each(|it| it.snapshots.retain(|id| !snapshots.contains(id)));
        });
        snapshots.into_iter().for_each(|id| release(parts, id));
    }
}

pub(crate) fn note_committed(parts: &Parts, file: FileId, content: FileRef, is_checkpoint: bool) {
    parts.archive.saves.send_if_modified(|saves| {
        for root in &parts.archive.index.lock().checkpoints {
            let earlier = saves.get_mut(root).filter(|it| it.file == Some(file));
            earlier.into_iter().for_each(|it| it.is_superseded = true);
        }
        false
    });
    if parts.archive.saves.borrow().contains_key(&content.root) {
        metrics::counter!("rushes_lan_first_commits_total").increment(1);
        parts.archive.change(&parts.local.journal, content.root, |save| {
            let Some(save) = save else { return };
            save.is_checkpoint = is_checkpoint && save.file.is_none();
            save.is_superseded = false;
            if *save.file.get_or_insert(file) != file {
                save.other_files.insert(file);
            }
        });
    }
}

/// Whether a committed save may rest on this machine's staged bytes, which no count of its cache shows.
pub(crate) fn rests_on_staging(parts: &Parts) -> bool {
    let saves = parts.archive.saves.borrow().clone();
    let mut committed =
        saves.values().filter(|save| save.file.is_some() && !save.is_stored()).peekable();
    committed.peek().is_some() && parts.swarm.unkept_bytes_short_of_holders() > 0
        || committed.any(|save| !save.is_watched)
}

/// The drive has finished with the snapshot.
pub(crate) fn release(parts: &Parts, id: SnapshotId) {
    if parts.archive.roots_of(id).is_empty() {
        parts.local.staged.drop_snapshot(id);
    }
}

pub(crate) async fn run(parts: Arc<Parts>) {
    tokio::join!(keep_walking(&parts), reading::run(&parts));
}

async fn keep_walking(parts: &Parts) {
    let mut saves = parts.archive.saves.subscribe();
    let (mut last_missing, mut last_progress) = (HashMap::new(), Instant::now());
    loop {
        if saves.borrow().is_empty() {
            drop(saves.wait_for(|saves| !saves.is_empty()).await);
            last_progress = Instant::now();
        }
        let (started, mut whole, mut missing) = (Instant::now(), Vec::new(), HashMap::new());
        let store = parts.swarm.store();
        let walk = |(root, survey)| async move { (root, store.receipt_in(survey, root).await) };
        let walks = stream::iter(parts.archive.due()).map(walk);
        for (root, walked) in walks.buffer_unordered(WALKS_AT_ONCE).collect::<Vec<_>>().await {
            match walked {
                Ok(Walked::Whole(receipt)) => whole.push((root, receipt)),
                Ok(Walked::Missing(ids)) => drop(missing.insert(root, ids)),
                Err(_) => last_progress = Instant::now(),
            }
        }
        let rest = CHECK_INTERVAL.max(started.elapsed() * REST_PER_CHECK_TIME).min(MAX_REST);
        whole.retain(|(root, it)| !parts.archive.handle_whole(&parts.local.journal, *root, it));
        for batch in whole.chunks(MAX_LISTED_IDS) {
            finish(parts, batch.to_vec()).await;
        }
        drop_superseded(parts, &mut missing).await;
        parts.archive.handle_missing(missing.keys());
        if last_missing.iter().any(|(root, ids)| missing.get(root) != Some(ids)) {
            last_progress = Instant::now();
            parts.publisher.window.note_progress();
        } else if missing.is_empty() {
            last_progress = Instant::now();
        } else if last_progress.elapsed() > HOLDERS_PATIENCE {
            upload_all(parts, &missing).await;
            // What they inherit may be lost for good.
            let due = Some(Instant::now() + HOLDERS_PATIENCE);
            parts.archive.set_due(missing.keys().copied(), |it| (it.due, it.survey) = (due, None));
        }
        last_missing = missing;
        let _ = timeout(rest, parts.archive.is_awaited.notified()).await;
    }
}

/// No version has a checkpoint that the hub has stopped awaiting, so a purge may have taken its index.
async fn drop_superseded(parts: &Parts, missing: &mut HashMap<BlockId, Vec<BlockId>>) {
    let queued: BTreeSet<_> = parts.local.peek(|drive| drive.snapshots().collect());
    let may_go = |save: &Unarchived| save.is_superseded && save.snapshots.is_disjoint(&queued);
    let roots =
        missing.keys().filter(|it| parts.archive.saves.borrow().get(it).is_some_and(may_go));
    for root in Vec::from_iter(roots.copied()) {
        let asking = timeout(MAX_REST, async { crate::ask::are_archived(parts, &[root]).await });
        let Ok(Ok(is_unawaited)) = asking.await else { return };
        if is_unawaited {
            forget(parts, root, may_go);
            missing.remove(&root);
        }
    }
}

fn forget(parts: &Parts, root: BlockId, is_finished: impl Fn(&Unarchived) -> bool) {
    let mut finished = None;
    parts.archive.change(&parts.local.journal, root, |save| {
        finished = save.take_if(|save| is_finished(save));
    });
    let snapshots = finished.into_iter().flat_map(|save| save.snapshots);
    snapshots.for_each(|id| parts.local.staged.drop_snapshot(id));
}

async fn finish(parts: &Parts, mut whole: Vec<(BlockId, Receipt)>) {
    // The hub marks a root unarchived when it commits, so telling it sooner would be undone.
    let snapshots_of =
        |root: &BlockId| parts.archive.saves.borrow().get(root).map(|save| save.snapshots.clone());
    let before: HashMap<_, _> =
        whole.iter().filter_map(|(root, _)| Some((*root, snapshots_of(root)?))).collect();
    let (queued, copies): (BTreeSet<_>, BTreeSet<_>) =
        parts.local.peek(|drive| (drive.snapshots().collect(), drive.queued_roots().collect()));
    whole.retain(|(root, _)| {
        before.get(root).is_some_and(|it| it.is_disjoint(&queued)) && !copies.contains(root)
    });
    if whole.is_empty() || parts.hub.archived(whole.clone()).await.is_err() {
        return;
    }
    for (root, _) in whole {
        // The same content may have been saved again meanwhile.
        forget(parts, root, |save| save.snapshots == before[&root]);
    }
}

/// Finding that nobody has a block takes seconds, so a render's frames wait together. Sealing
/// takes memory, so they take turns at that.
async fn upload_all(parts: &Parts, missing: &HashMap<BlockId, Vec<BlockId>>) {
    let sealing = &Mutex::new(());
    let upload = |(root, ids): (BlockId, Vec<BlockId>)| async move {
        if let Err(error) = upload(parts, root, &ids, sealing).await {
            tracing::warn!(%error, "cannot archive a committed save");
        }
    };
    stream::iter(missing.clone()).for_each_concurrent(UPLOADS_AT_ONCE, upload).await;
}

/// From the office if it still has them, and otherwise sealed again from the staged bytes.
async fn upload(
    parts: &Parts,
    root: BlockId,
    missing: &[BlockId],
    sealing: &Mutex<()>,
) -> io::Result<()> {
    let (fetcher, mut store) =
        (Fetcher(&parts.swarm, rushes_wire::Due::Save), StoreSink(parts.swarm.store()));
    for &id in missing {
        match fetcher.fetch(id).await {
            Ok(block) => store.add(block).await?,
            Err(error) => {
                let _turn = sealing.lock().await;
                let staged = parts
                    .archive
                    .saves
                    .borrow()
                    .get(&root)
                    .and_then(|save| save.snapshots.first().copied());
                let snapshot = parts.local.staged.snapshot(staged.ok_or(error)?)?;
                snapshot.forget_sealed();
                let sealer = &parts.publisher.sealer;
                let sealed = snapshot.seal_again(&[root], sealer, &fetcher, &mut store).await?;
                return match sealed.root == root {
                    true => Ok(()),
                    false => Err(io::Error::other("its staged bytes gave other blocks this time")),
                };
            }
        }
    }
    Ok(())
}

struct StoreSink<'a>(&'a StoreClient);

impl BlockSink for StoreSink<'_> {
    async fn add(&mut self, block: VerifiedBlock) -> io::Result<()> {
        self.0.put(&block, Due::Repair).await.map_err(io::Error::other)
    }
}
