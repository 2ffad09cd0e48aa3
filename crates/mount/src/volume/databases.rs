//! Makes every save of a SQLite database whole: without the pages of a transaction that has not
//! ended, and with those that are committed only in its write-ahead log. The drive keeps the
//! journals themselves on this workstation.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fuser::Errno;
use parking_lot::Mutex;
use rushes_drive::{DraftId, Locker, NodeId, ProcessId, SnapshotTicket, Stat};
use rushes_staging::Snapshot;

use super::{Handle, Locked, Volume};
use crate::body::{Body, OpenDraft};
use crate::failure::{Failure, Result, disk_errno};
use crate::inodes::Shows;
use crate::sqlite::{Journal, Log, SuperJournal};

/// A commit that SQLite does not sync is saved after this long.
const UNSYNCED_COMMIT_DELAY: Duration = Duration::from_secs(1);

/// A snapshot is taken again if it straddles two transactions.
const MAX_SNAPSHOT_ATTEMPTS: usize = 100;

/// One matters only until its transaction's journals go, a moment later.
const MAX_REMOVED_SUPER_JOURNALS: usize = 4096;

#[derive(Default)]
pub(super) struct Databases {
    open: Mutex<HashMap<NodeId, Arc<Database>>>,
    /// Latest first.
    removed_super_journals: Mutex<VecDeque<SuperJournal>>,
}

/// One draft of a database.
struct Database {
    draft: DraftId,
    progress: tokio::sync::Mutex<Progress>,
    is_save_due: AtomicBool,
    /// Those that have connected, and still have it open.
    processes: Mutex<BTreeSet<ProcessId>>,
    /// Those of them that take no lock, as with `nolock=1`. No unlock tells of their commits.
    unlocked: Mutex<BTreeSet<ProcessId>>,
}

#[derive(Default)]
struct Progress {
    log: Log,
    /// What the journals added to the last save.
    saved: Journalled,
    /// The transaction whose `fsync` was left for its commit to save.
    deferred: Option<u32>,
    /// The transaction that is being saved, though its journal has yet to go.
    committing: Option<u32>,
}

/// What the journals add to the draft's own bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Journalled {
    #[default]
    Nothing,
    /// The undoing of this transaction.
    Rollback(u32),
    /// The commits up to the one with this checksum.
    Commits([u32; 2]),
}

/// The journal that matters, at one instant.
#[derive(Default)]
struct Moment<'a> {
    journal: Option<Journal<'a>>,
    adds: Journalled,
    /// While this stays, the journal only grows, and covers every page written to the database.
    generation: Option<[u32; 2]>,
}

impl Databases {
    fn get(&self, node: NodeId) -> Option<Arc<Database>> {
        self.open.lock().get(&node).cloned()
    }

    /// Call it when a name has been unlinked.
    pub fn note_removal(&self, name: &[u8]) {
        if let Some(super_journal) = SuperJournal::named(name) {
            let mut removed = self.removed_super_journals.lock();
            removed.truncate(MAX_REMOVED_SUPER_JOURNALS - 1);
            removed.push_front(super_journal);
        }
    }

    /// The transaction that SQLite would undo with a rollback journal.
    async fn undone_by(&self, journal: &Journal<'_>) -> Result<Option<u32>> {
        let Some(transaction) = journal.open_transaction().await? else { return Ok(None) };
        let is_removed = |it| self.removed_super_journals.lock().contains(&it);
        Ok((!journal.super_journal().await?.is_some_and(is_removed)).then_some(transaction))
    }

    fn written_by(&self, handle: &Handle) -> Option<Arc<Database>> {
        let writer = handle.writer.as_ref()?;
        self.get(handle.node).filter(|it| it.draft == writer.draft.id)
    }
}

impl Volume {
    /// A connection is about to be given a lock.
    pub(super) fn enter_database(
        &self,
        locked: &mut Locked,
        handle: &Handle,
        seen: Locker,
    ) -> Result<(), Failure> {
        self.connect(locked, handle, seen, true)
    }

    /// A connection that has taken no lock is about to write a journal.
    pub(super) fn enter_database_unlocked(
        &self,
        locked: &mut Locked,
        handle: &Handle,
    ) -> Result<(), Failure> {
        self.connect(locked, handle, Locker::Draft(handle.writer()?.draft.id), false)?;
        if self.locks.on(handle.node).is_empty() {
            self.leave_database(locked, handle.node);
        }
        Ok(())
    }

    fn connect(
        &self,
        locked: &mut Locked,
        handle: &Handle,
        seen: Locker,
        has_lock: bool,
    ) -> Result<(), Failure> {
        let node = handle.node;
        locked.drive.enter_database(locked.now, node, seen)?;
        let Some(draft) = locked.drive.draft_of_database(node) else {
            self.databases.open.lock().remove(&node);
            return Ok(());
        };
        let database =
            self.databases.get(node).filter(|it| it.draft == draft).unwrap_or_else(|| {
                let (progress, is_save_due, processes, unlocked) = Default::default();
                Database { draft, progress, is_save_due, processes, unlocked }.into()
            });
        self.databases.open.lock().insert(node, database.clone());
        let Some(writer) = &handle.writer else { return Ok(()) };
        if has_lock {
            locked.drive.trust_connection(writer.id);
        }
        if !self.is_connection(handle) {
            let openers = self.writers_of(node).into_iter();
            let openers =
                Vec::from_iter(openers.filter_map(|it| Some(it.writer.as_ref()?.opener.process)));
            let mut processes = database.processes.lock();
            processes.retain(|it| openers.contains(it));
            processes.insert(writer.opener.process);
            let mut unlocked = database.unlocked.lock();
            unlocked.retain(|it| openers.contains(it));
            unlocked.extend((!has_lock).then_some(writer.opener.process));
        }
        Ok(())
    }

    /// The file has no lock here.
    pub(super) fn leave_database(&self, locked: &mut Locked, node: NodeId) {
        if locked.drive.leave_database(locked.now, node) {
            self.databases.open.lock().remove(&node);
        }
    }

    /// Whether it has a draft whose end may be that of its journals.
    pub(super) fn may_be_database(&self, node: NodeId) -> bool {
        self.databases.get(node).is_some()
    }

    /// Whether it can write, and its process has locked the draft as SQLite does. It may hold no
    /// lock now: closing any descriptor of a file ends all of a process's locks on it.
    pub(super) fn is_connection(&self, handle: &Handle) -> bool {
        let opener = handle.writer.as_ref().map(|writer| writer.opener.process);
        let database = self.databases.written_by(handle);
        database.zip(opener).is_some_and(|(it, opener)| it.processes.lock().contains(&opener))
    }

    /// For a connection that has found journals on the hub.
    pub(super) async fn adopt_journals(&self, handle: &Handle) -> Result<()> {
        self.save_database(handle).await?;
        self.locked(|locked| locked.drive.adopt_journals(locked.now, handle.node));
        Ok(())
    }

    /// Returns once all that has been committed is saved. A commit may change only a journal.
    pub(super) async fn save_database(&self, handle: &Handle) -> Result<()> {
        let Some(database) = self.databases.written_by(handle) else { return Ok(()) };
        let (writer, mut progress) = (handle.writer()?, database.progress.lock().await);
        let adds = self.moment(handle.node, &mut progress).await?.adds;
        let is_behind = adds != progress.saved
            && (matches!(adds, Journalled::Commits(_))
                || matches!(progress.saved, Journalled::Rollback(_)));
        drop(progress);
        if is_behind {
            let by = Some(writer.opener.process);
            self.workstation.with_drive(|drive, now| drive.wrote(now, writer.id, by));
        }
        self.publish(handle).await?;
        self.durable().await
    }

    /// Sees to the database's part in an `fsync`, and returns whether the file is still to be
    /// saved. SQLite syncs a database just before it commits, and that would save nothing new.
    pub(super) async fn sync_database(&self, handle: &Handle) -> Result<bool> {
        if let Some(database) = self.databases.written_by(handle) {
            let Some(transaction) = self.open_transaction(handle.node).await? else {
                return self.save_database(handle).await.map(|()| false);
            };
            if database.unlocked.lock().contains(&handle.opener) {
                // It has written the whole of its transaction, or undone it.
                database.progress.lock().await.committing = Some(transaction);
                let saved = self.publish(handle).await;
                database.progress.lock().await.committing = None;
                return saved.map(|()| false);
            }
            let deferred = &mut database.progress.lock().await.deferred;
            return Ok(*deferred.get_or_insert(transaction) != transaction);
        }
        let of_journal = self.workstation.with_drive(|it, _| it.database_of_journal(handle.node));
        if let Some(node) = of_journal
            && self.open_transaction(node).await?.is_none()
        {
            self.save_commits(node, Some(handle.writer()?.opener.process)).await?;
        }
        Ok(true)
    }

    /// A writing transaction has ended, in a database whose `-shm` file this is.
    pub(super) fn save_database_soon(self: &Arc<Self>, index: NodeId) {
        let node = self.workstation.with_drive(|drive, _| drive.database_of_index(index));
        let Some((node, database)) = node.and_then(|it| Some((it, self.databases.get(it)?))) else {
            return;
        };
        if !database.is_save_due.swap(true, Ordering::Relaxed) {
            let volume = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(UNSYNCED_COMMIT_DELAY).await;
                database.is_save_due.store(false, Ordering::Relaxed);
                // The next `fsync` or `close` meets the same failure, and reports it.
                volume.save_commits(node, None).await.ok();
            });
        }
    }

    /// Takes the snapshot that the drive has asked for. It gives the ticket back for any other file.
    pub(super) async fn snapshot_database(
        &self,
        handle: &Handle,
        ticket: SnapshotTicket,
    ) -> Result<Option<SnapshotTicket>> {
        let Some(database) = self.databases.written_by(handle) else { return Ok(Some(ticket)) };
        let writer = handle.writer()?;
        // What another program copies over it has nothing to do with its journals.
        let is_replaced = self.workstation.with_drive(|drive, _| drive.is_replacing(writer.id));
        if is_replaced || ticket.draft != database.draft {
            return Ok(Some(ticket));
        }
        let (draft, mut progress) = (&writer.draft, database.progress.lock().await);
        let (whole, adds) = match self.whole(handle.node, draft, &mut progress).await {
            Ok(whole) => whole,
            Err(errno) => {
                self.workstation.with_drive(|drive, now| drive.handle_snapshot(now, ticket, None));
                return Err(errno);
            }
        };
        let (workstation, revision) = (self.workstation.clone(), whole.revision());
        let content = blocking(move || workstation.save_as(ticket, &whole)).await?;
        (progress.saved, progress.deferred) = (adds, None);
        self.workstation.with_drive(|drive, now| {
            let saved = drive.stat(now, handle.node).ok().and_then(|stat| stat.saved);
            let version = saved.filter(|it| it.content == content).map(|it| it.version);
            drive.note_database_saved(handle.node, version);
            if let (Some(version), Journalled::Nothing) = (version, adds) {
                *draft.equal_to.lock() = Some((version, revision));
            }
        });
        Ok(None)
    }

    /// Through a connection of `committer`'s, as that cannot go meanwhile; or else through any.
    async fn save_commits(&self, node: NodeId, committer: Option<ProcessId>) -> Result<()> {
        let handles = self.writers_of(node).into_iter().filter(|it| self.is_connection(it));
        let is_own = |it: &Arc<Handle>| it.writer.as_ref().map(|it| it.opener.process) == committer;
        match handles.max_by_key(is_own) {
            Some(handle) => self.save_database(&handle).await,
            None => Ok(()),
        }
    }

    async fn open_transaction(&self, node: NodeId) -> Result<Option<u32>> {
        let [journal, _] = self.journals(node);
        let Some(journal) = journal? else { return Ok(None) };
        self.databases.undone_by(&journal).await
    }

    async fn whole(
        &self,
        node: NodeId,
        draft: &OpenDraft,
        progress: &mut Progress,
    ) -> Result<(Snapshot, Journalled)> {
        let mut generation = self.moment(node, progress).await?.generation;
        for _ in 0..MAX_SNAPSHOT_ATTEMPTS {
            let bytes = draft.bytes.clone();
            let database = blocking(move || bytes.snapshot()).await?;
            let moment = self.moment(node, progress).await?;
            let is_covered = generation.is_some() && generation == moment.generation;
            if !is_covered && database.revision() != draft.bytes.revision() {
                generation = moment.generation;
                continue;
            }
            let whole = match (moment.journal, moment.adds) {
                (Some(it), Journalled::Rollback(_)) => {
                    it.rollback().await?.apply(&database, &it.bytes)
                }
                (Some(it), Journalled::Commits(_)) => {
                    progress.log.patch.apply(&database, &it.bytes)
                }
                _ => database,
            };
            return Ok((whole, moment.adds));
        }
        tracing::warn!("a database changes too fast to be saved by a program that has no lock");
        Err(Errno::EIO)
    }

    async fn moment(&self, node: NodeId, progress: &mut Progress) -> Result<Moment<'_>> {
        let Progress { log, committing, .. } = progress;
        let [rollback, ahead] = self.journals(node);
        if let Some(journal) = rollback?
            && let Some(transaction) = self.databases.undone_by(&journal).await?
            && Some(transaction) != *committing
        {
            let (adds, generation) = (Journalled::Rollback(transaction), Some([transaction, 0]));
            return Ok(Moment { journal: Some(journal), adds, generation });
        }
        let Some(journal) = ahead? else { return Ok(Moment::default()) };
        Ok(match log.catch_up(&journal).await? {
            Some(last) => {
                let (adds, generation) = (Journalled::Commits(last), Some(log.salt()));
                Moment { journal: Some(journal), adds, generation }
            }
            None => Moment::default(),
        })
    }

    pub(super) fn journals(&self, node: NodeId) -> [Result<Option<Journal<'_>>>; 2] {
        self.locked(|locked| {
            locked.drive.journals_of(node).map(|it| it.map(|it| self.journal(&it)).transpose())
        })
    }

    /// As it is now, saved or not. Call it under the lock that gave `stat`.
    fn journal(&self, stat: &Stat) -> Result<Journal<'_>> {
        let shows = stat.draft.map(Shows::Draft).or(Shows::last_save(stat));
        let body = shows.map(|shows| self.body(stat, shows)).transpose()?;
        let bytes = match body {
            Some(Body::Draft(draft)) => draft.bytes.excerpt(0, u64::MAX),
            Some(Body::Version(bytes)) => bytes,
            None => Snapshot::default(),
        };
        Ok(Journal::new(bytes, self.workstation.readers()))
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|_| Errno::EIO)?.map_err(disk_errno)
}
