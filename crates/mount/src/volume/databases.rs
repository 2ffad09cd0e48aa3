//! Makes every save of a SQLite database whole: without the pages of a transaction that has not
//! ended, and with those that are committed only in its write-ahead log. The drive keeps the
//! journals themselves on this workstation.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fuser::{Errno, FileHandle, LockOwner};
use parking_lot::Mutex;
use rushes_drive::{
    Content, DraftId, Drive, Locker, NodeId, Now, ProcessId, SnapshotTicket, Stat, Subject,
};
use rushes_programs::connections::{Connections, Journalled, Moment, Progress};
use rushes_staging::Snapshot;
use rushes_workstation::Gathered;

use super::joint_commits::SuperJournals;
use super::{Handle, Locked, Volume, Writer};
use crate::body::OpenDraft;
use crate::failure::{Failure, Result, disk_errno};
use crate::inodes::Shows;
use crate::lock_table::Lock;
use crate::process::Closer;
use crate::sqlite::{Journal, JournalFile, LOCK_BYTES, is_commit_header};

/// A commit that SQLite does not sync is saved after this long.
const UNSYNCED_COMMIT_DELAY: Duration = Duration::from_secs(1);

/// A snapshot is taken again if it straddles two transactions.
const MAX_SNAPSHOT_ATTEMPTS: usize = 100;

#[derive(Default)]
pub(super) struct Databases {
    open: Mutex<HashMap<NodeId, Arc<Database>>>,
    pub super_journals: SuperJournals,
}

/// One draft of a database.
struct Database {
    draft: DraftId,
    progress: tokio::sync::Mutex<Progress>,
    is_save_due: AtomicBool,
    /// Where the last write to its log was, if that was the header of a commit.
    commit_header: Mutex<Option<u64>>,
    connections: Mutex<Connections>,
}

/// A whole database, ready for the drive.
struct Staged {
    content: Content,
    adds: Journalled,
    revision: u64,
}

impl Databases {
    fn get(&self, node: NodeId) -> Option<Arc<Database>> {
        self.open.lock().get(&node).cloned()
    }

    pub fn nodes(&self) -> BTreeSet<NodeId> {
        self.open.lock().keys().copied().collect()
    }

    /// The transaction that SQLite would undo with a database's rollback journal.
    async fn undone_by(&self, node: NodeId, journal: &Journal<'_>) -> Result<Option<u32>> {
        let Some(transaction) = journal.open_transaction().await? else { return Ok(None) };
        let is_committed = match journal.super_journal().await? {
            Some(named) => self.super_journals.is_removed(node, named).await,
            None => false,
        };
        Ok((!is_committed).then_some(transaction))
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
                let (progress, is_save_due, commit_header, connections) = Default::default();
                Database { draft, progress, is_save_due, commit_header, connections }.into()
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
            database.connections.lock().connect(writer.opener.process, has_lock, &openers);
        }
        Ok(())
    }

    /// The file has no lock here.
    pub(super) fn leave_database(&self, locked: &mut Locked, node: NodeId) {
        if locked.drive.leave_database(locked.now, node) {
            self.databases.super_journals.forget(node);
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
        database.zip(opener).is_some_and(|(it, opener)| it.connections.lock().has(opener))
    }

    /// For a connection that has found journals on the hub.
    pub(super) async fn adopt_journals(&self, handle: &Handle, only: Option<NodeId>) -> Result<()> {
        self.save_database(handle).await?;
        self.locked(|locked| locked.drive.adopt_journals(locked.now, handle.node, only));
        Ok(())
    }

    /// Returns once all that has been committed is saved. A commit may change only a journal.
    pub(super) async fn save_database(&self, handle: &Handle) -> Result<()> {
        let Some(database) = self.databases.written_by(handle) else { return Ok(()) };
        let (writer, mut progress) = (handle.writer()?, database.progress.lock().await);
        let adds = self.moment(handle.node, &mut progress).await?.adds;
        let is_behind = progress.is_behind(adds);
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
            if self.follow_super_journal(handle).await? {
                return self.prepare_commit(handle).await.map(|()| false);
            } else if database.connections.lock().takes_no_lock(handle.opener) {
                // It has written the whole of its transaction, or undone it.
                database.progress.lock().await.committing = Some(transaction);
                let saved = self.publish(handle).await;
                database.progress.lock().await.committing = None;
                return saved.map(|()| false);
            }
            return Ok(!database.progress.lock().await.defer(transaction));
        }
        let of_journal = self.workstation.with_drive(|it, _| it.database_of_journal(handle.node));
        if let Some(node) = of_journal
            && self.open_transaction(node).await?.is_none()
        {
            self.save_commits(node, Some(handle.writer()?.opener.process)).await?;
        }
        Ok(true)
    }

    /// A connection has wiped or emptied what may be a rollback journal, and so ended a transaction. With
    /// `locking_mode=EXCLUSIVE` no unlock follows, and with `synchronous=OFF` no `fsync`.
    pub async fn save_ended_transaction(&self, journal: FileHandle) -> Result<()> {
        let journal = self.handle(journal)?;
        match self.database_with_journal(journal.node, 0) {
            Some(node) => self.save_commits(node, Some(journal.opener)).await,
            None => Ok(()),
        }
    }

    /// After an unlink of what may be a rollback journal. A connection that takes no lock commits so.
    pub(super) async fn save_unlocked_commits(&self, remover: ProcessId) -> Result<()> {
        for node in self.databases.nodes() {
            let is_its = |it: Arc<Database>| it.connections.lock().takes_no_lock(remover);
            if self.databases.get(node).is_some_and(is_its)
                && self.rollback_journal(node)?.is_none()
            {
                self.save_commits(node, Some(remover)).await?;
            }
        }
        Ok(())
    }

    /// The open database that has this file as its rollback journal (0) or its log (1).
    fn database_with_journal(&self, journal: NodeId, kind: usize) -> Option<NodeId> {
        self.workstation.with_drive(|drive, _| {
            let has_it = |it: &NodeId| {
                drive.journals_of(*it)[kind].as_ref().is_some_and(|it| it.node == journal)
            };
            drive.database_of_journal(journal).filter(has_it)
        })
    }

    /// After any write, as a connection with `locking_mode=EXCLUSIVE` has no `-shm` file to lock.
    /// Returns the frame to give [`Self::save_logged_commit`], if that must come before the answer.
    pub fn follow_write_to_log(
        self: &Arc<Self>,
        file: FileHandle,
        offset: u64,
        data: &[u8],
    ) -> Option<u64> {
        let file = self.handle(file).ok()?;
        let is_journal = file.writer.as_ref().is_some_and(|it| it.draft.as_journal.lock().has_name);
        let database = is_journal.then(|| self.database_with_journal(file.node, 1)).flatten();
        if !self.waits_for_commits() {
            // The next start applies it, if this process dies before the save.
            database.and(file.writer.as_ref()).inspect(|it| it.draft.bytes.spool_held());
            self.save_soon(database);
            return None;
        }
        let header = is_commit_header(data).then_some(offset);
        let earlier =
            std::mem::replace(&mut *self.databases.get(database?)?.commit_header.lock(), header);
        header.or(earlier)
    }

    /// Before what may be a log is emptied, or gets a header with a new salt. Its commits are then only
    /// in the database's draft, whose unsynced bytes no start could trust.
    pub async fn save_before_log_restarts(&self, log: FileHandle, salt: Option<[u32; 2]>) {
        let Ok(log) = self.handle(log) else { return };
        let is_journal = log.writer.as_ref().is_some_and(|it| it.draft.as_journal.lock().has_name);
        let node = is_journal.then(|| self.database_with_journal(log.node, 1)).flatten();
        let Some(connection) = node.and_then(|it| self.connection(it, Some(log.opener))) else {
            return;
        };
        // The next `fsync` or `close` meets the same failure, and reports it.
        if self.save_database(&connection).await.is_ok()
            && let Some((salt, writer)) = salt.zip(connection.writer.as_ref())
        {
            self.workstation.with_drive(|drive, _| drive.note_new_log(writer.draft.id, salt));
            self.durable().await.ok();
        }
    }

    /// The same before an unlink, with which the last connection follows its last checkpoint.
    pub(super) async fn save_before_log_goes(&self, remover: ProcessId, name: &[u8]) {
        for node in self.databases.nodes() {
            let [_, log] = self.workstation.with_drive(|drive, _| drive.journals_of(node));
            if log.is_some_and(|it| it.name.as_bytes() == name)
                && let Some(connection) = self.connection(node, Some(remover))
                && connection.opener == remover
            {
                // Its unlock or `close` meets the same failure, and reports it.
                self.save_database(&connection).await.ok();
            }
        }
    }

    /// The write may have completed a commit. Unless that is synced, no later call could fail it.
    pub async fn save_logged_commit(&self, log: FileHandle, frame: u64) -> Result<()> {
        let log = self.handle(log)?;
        let Some(node) = self.database_with_journal(log.node, 1) else { return Ok(()) };
        let Some(database) = self.databases.get(node) else { return Ok(()) };
        let mut progress = database.progress.lock().await;
        let adds = self.moment(node, &mut progress).await?.adds;
        // It may have been saved already: a commit that is tried again writes the very same frames.
        let is_complete = progress.log_position(adds).is_some_and(|it| it.offset == frame);
        drop(progress);
        if is_complete { self.save_commits(node, Some(log.opener)).await } else { Ok(()) }
    }

    /// A writing transaction has ended, in a database whose `-shm` file this is.
    pub(super) fn save_database_soon(self: &Arc<Self>, index: NodeId) {
        self.save_soon(self.workstation.with_drive(|drive, _| drive.database_of_index(index)));
    }

    /// The mount is stopping, and will not be there when a save that was put off is due.
    pub async fn save_all_commits(&self) {
        for node in self.databases.nodes() {
            if self.databases.get(node).is_some_and(|it| it.is_save_due.load(Ordering::Relaxed)) {
                // Otherwise the next start finds them in the log.
                self.save_commits(node, None).await.ok();
            }
        }
    }

    fn save_soon(self: &Arc<Self>, node: Option<NodeId>) {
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
        let is_replaced = self.judge(|it, _| it.is_replacing(writer.id));
        if is_replaced || ticket.draft != database.draft {
            return Ok(Some(ticket));
        }
        let mut progress = database.progress.lock().await;
        let staged = self.stage_database(handle, &mut progress).await;
        let outcome = staged.as_ref().map(|_| None).map_err(|errno| *errno);
        self.workstation.with_drive(|drive, now| {
            hand_over(drive, now, handle, ticket, staged.ok(), &mut progress)
        });
        outcome
    }

    /// Saves several databases in one step, so that a crash leaves all of the saves or none. Hold
    /// each draft's `saving`. One that cannot be saved now is tried again when it is unlocked.
    pub(super) async fn save_together(&self, connections: &[Arc<Handle>]) {
        let databases =
            connections.iter().filter_map(|it| Some((it, self.databases.written_by(it)?)));
        let (databases, mut saves) = (Vec::from_iter(databases), Vec::new());
        for (handle, database) in &databases {
            let Some(writer) = &handle.writer else { continue };
            let ticket = self.ask_for_save(writer, |drive, now| {
                // Another program's `close` may have saved it just now, less this transaction.
                drive.wrote(now, writer.id, Some(writer.opener.process));
                drive.sync(now, writer.id)
            });
            match ticket {
                Some(ticket) if ticket.draft == database.draft && ticket.next.is_none() => {
                    let mut progress = database.progress.lock().await;
                    let staged = self.stage_database(handle, &mut progress).await.ok();
                    saves.push((handle, ticket, staged, progress));
                }
                // Another program is copying over it.
                ticket => _ = self.take_snapshots(handle, ticket).await,
            }
        }
        self.workstation.with_drive(|drive, now| {
            for (handle, ticket, staged, mut progress) in saves {
                hand_over(drive, now, handle, ticket, staged, &mut progress);
            }
        });
    }

    async fn stage_database(&self, handle: &Handle, progress: &mut Progress) -> Result<Staged> {
        let draft = &handle.writer()?.draft;
        self.workstation.make_whole(draft.id).await.map_err(disk_errno)?;
        let (whole, adds) = self.whole(handle.node, draft, progress).await?;
        let (workstation, id, revision) = (self.workstation.clone(), draft.id, whole.revision());
        let content = blocking(move || workstation.stage(id, &whole)).await?;
        Ok(Staged { content, adds, revision })
    }

    /// Before a `close` ends a process's locks. If it is exiting in mid-transaction, that is undone
    /// now. The next connection would do the same, unless the mount died first: it would then find
    /// no journal, and read whatever pages the kernel has cached.
    pub(super) async fn undo_abandoned_transaction(
        &self,
        node: NodeId,
        thread: u32,
        owner: LockOwner,
    ) {
        let Some(database) = self.databases.get(node) else { return };
        let is_to_write = |it: &Lock| {
            let is_own = it.owner.id == owner.0 && it.is_within(LOCK_BYTES);
            is_own && it.exclusive && it.last == *LOCK_BYTES.end()
        };
        if !self.locks.on(node).iter().any(is_to_write) || !Closer::inspect(thread, None).is_exiting
        {
            return;
        }
        let Some(handle) = self.connection(node, None) else { return };
        let Some(Writer { draft, .. }) = &handle.writer else { return };
        let (saving, mut progress) = (draft.saving.lock().await, database.progress.lock().await);
        let revision = draft.bytes.revision();
        if let Ok((whole, Journalled::Rollback(_))) = self.whole(node, draft, &mut progress).await {
            let _changing = draft.changing.lock();
            let writers = self.writers_of(node);
            let mut writers = writers.iter().filter_map(|it| it.writer.as_ref());
            if !self
                .workstation
                .with_drive(|drive, _| writers.any(|it| drive.judge().is_replacing(it.id)))
            {
                draft.bytes.start_over(revision, &whole);
            }
        }
        drop((progress, saving));
        self.kernel().drop_pages(handle.inode).await;
    }

    pub(super) async fn save_commits(
        &self,
        node: NodeId,
        committer: Option<ProcessId>,
    ) -> Result<()> {
        // Another call may have saved them already.
        Gathered::add(Subject::Content(node));
        match self.connection(node, committer) {
            Some(handle) => self.save_database(&handle).await,
            None => Ok(()),
        }
    }

    /// One of `committer`'s, as that cannot go meanwhile; or else any.
    pub(super) fn connection(
        &self,
        node: NodeId,
        committer: Option<ProcessId>,
    ) -> Option<Arc<Handle>> {
        let handles = self.writers_of(node).into_iter().filter(|it| self.is_connection(it));
        handles.max_by_key(|it| it.writer.as_ref().map(|it| it.opener.process) == committer)
    }

    async fn open_transaction(&self, node: NodeId) -> Result<Option<u32>> {
        let Some(journal) = self.rollback_journal(node)? else { return Ok(None) };
        self.databases.undone_by(node, &journal).await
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
            let whole = match &moment.journal {
                Some(it) => it.apply(&*progress.patch(it, moment.adds).await?, &database),
                None => database,
            };
            return Ok((whole, moment.adds));
        }
        tracing::warn!("a database changes too fast to be saved by a program that has no lock");
        Err(Errno::EIO)
    }

    async fn moment(&self, node: NodeId, progress: &mut Progress) -> Result<Moment<Journal<'_>>> {
        let [rollback, log] = self.journals(node);
        let undoing = match rollback? {
            Some(journal) => self.databases.undone_by(node, &journal).await?.zip(Some(journal)),
            None => None,
        };
        progress.moment(undoing, log).await
    }

    pub(super) fn rollback_journal(&self, node: NodeId) -> Result<Option<Journal<'_>>> {
        let [journal, _] = self.journals(node);
        journal
    }

    pub(super) fn journals(&self, node: NodeId) -> [Result<Option<Journal<'_>>>; 2] {
        self.locked(|locked| {
            locked.drive.journals_of(node).map(|it| it.map(|it| self.journal(&it)).transpose())
        })
    }

    /// As it is now, saved or not. Call it under the lock that gave `stat`.
    pub(super) fn journal(&self, stat: &Stat) -> Result<Journal<'_>> {
        let shows = stat.draft.map(Shows::Draft).or(Shows::last_save(stat));
        let body = shows.map(|shows| self.body(stat, shows)).transpose()?;
        let bytes = match body {
            Some(body) => body.excerpt(0, u64::MAX).ok_or(Errno::EIO)?.0,
            None => Snapshot::default(),
        };
        Ok(Journal::new(bytes, self.workstation.readers()))
    }
}

fn hand_over(
    drive: &mut Drive,
    now: Now,
    handle: &Handle,
    ticket: SnapshotTicket,
    staged: Option<Staged>,
    progress: &mut Progress,
) {
    drive.handle_snapshot(now, ticket, staged.as_ref().map(|it| it.content.clone()));
    let Some((Staged { content, adds, revision }, writer)) = staged.zip(handle.writer.as_ref())
    else {
        return;
    };
    progress.note_saved(adds);
    let saved = drive.stat(now, handle.node).ok().and_then(|stat| stat.saved);
    let version = saved.filter(|it| it.content == content).map(|it| it.version);
    drive.note_database_saved(handle.node, version);
    if let Some(last) = progress.log_position(adds) {
        drive.note_log_saved(writer.draft.id, last);
    }
    if let (Some(version), Journalled::Nothing) = (version, adds) {
        *writer.draft.equal_to.lock() = Some((version, revision));
    }
}

pub(super) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|_| Errno::EIO)?.map_err(disk_errno)
}
