//! `fcntl` and `flock` locks. Within this machine they follow POSIX, in a [`LockTable`]. While
//! the table holds any, the drive holds the whole file against other machines.

mod connections;
mod inheriting;

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, LockOwner, LockType};
use parking_lot::Mutex;
use rushes_drive::{DraftId, Locker, NodeId, ProcessId, Stop};
use rushes_ledger::LockMode;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use super::deadlocks::Waits;
use super::loading::Load;
use super::{Handle, Locked, Volume, Writer};
use crate::failure::{Failure, Result, found};
use crate::inodes::Shows;
use crate::lock_table::{Family, Lock, LockTable, Owner};
use crate::process::{Sender, doomed};
use crate::smb_answers::Outcome;
use crate::sqlite;
use crate::takeover::Entry;

const MAX_LOCKS_PER_FILE: usize = 10_000;

/// A dead machine's lock lapses without any news, so a waiter asks again this often.
const REMOTE_LOCK_RETRY: Duration = Duration::from_millis(500);

/// The hub locks a file only once it has its queued saves. A call that must not block gives them
/// this long to be stored.
const MAX_WAIT_FOR_SAVES: Duration = Duration::from_secs(3);

/// Connections on two machines that both read, and then both ask to write, refuse each other. They
/// let go and try again, in step. So for this long, one that was refused asks to write from the start.
const WRITE_INTENT_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) struct LockRequest {
    pub handle: FileHandle,
    pub owner: Owner,
    pub first: u64,
    pub last: u64,
    pub kind: LockType,
    pub pid: u32,
}

/// The files that have locks or waiters.
#[derive(Default)]
pub(crate) struct Locks {
    files: Mutex<HashMap<NodeId, Weak<FileLocks>>>,
    /// Keeps a file's entry alive while its table is not empty.
    held: Mutex<HashMap<NodeId, Arc<FileLocks>>>,
    pub(super) waits: Waits,
    refusals: connections::Refusals,
}

#[derive(Default)]
struct FileLocks {
    /// It changes only under the drive's lock, so that the two cannot disagree.
    table: Mutex<LockTable>,
    /// One request at a time asks the hub, and gives back what it got if it has no use for it.
    /// Nothing that gives up a lock waits for this.
    asking: tokio::sync::Mutex<()>,
    freed: Notify,
    /// Each unlock that waits for Samba's answer has a receiver.
    put_off: watch::Sender<()>,
}

enum Attempt {
    Granted,
    HeldHere(Lock),
    HeldElsewhere,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unlocking {
    Asked,
    /// By a close, or by a `flock` that changes its kind.
    Implied,
    /// By the end of the open file.
    Released,
    Killed,
}

impl Locks {
    pub fn wake(&self, node: NodeId) {
        if let Some(file) = self.files.lock().get(&node).and_then(Weak::upgrade) {
            file.freed.notify_waiters();
        }
    }

    /// Every lock that is held on a file here.
    pub(super) fn on(&self, node: NodeId) -> Vec<Lock> {
        self.if_held(node).map(|file| file.table.lock().all().to_vec()).unwrap_or_default()
    }

    /// Every `fcntl` lock here, with its file.
    pub(super) fn all_posix(&self) -> Vec<(NodeId, Lock)> {
        let nodes = Vec::from_iter(self.held.lock().keys().copied());
        let all =
            nodes.into_iter().flat_map(|node| self.on(node).into_iter().map(move |it| (node, it)));
        all.filter(|it| it.1.owner.family == Family::Posix).collect()
    }

    pub(super) fn obstacles(&self, node: NodeId, wanted: &Lock) -> Vec<Lock> {
        let obstacles = |file: Arc<FileLocks>| file.table.lock().obstacles(wanted).collect();
        self.if_held(node).map(obstacles).unwrap_or_default()
    }

    /// Samba has been told that those are done, so what it does next must come after them.
    pub(super) async fn follow_unlocks(&self, node: NodeId) {
        if let Some(file) = self.if_held(node) {
            file.put_off.closed().await;
        }
    }

    fn of_file(&self, node: NodeId) -> Arc<FileLocks> {
        let mut files = self.files.lock();
        files.get(&node).and_then(Weak::upgrade).unwrap_or_else(|| {
            if files.len() == files.capacity() {
                files.retain(|_, file| file.strong_count() > 0);
                let kept = files.len();
                files.reserve(kept);
            }
            let file = Arc::default();
            files.insert(node, Arc::downgrade(&file));
            file
        })
    }

    fn if_held(&self, node: NodeId) -> Option<Arc<FileLocks>> {
        self.held.lock().get(&node).cloned()
    }
}

impl FileLocks {
    fn unlock(&self, locked: &mut Locked, node: NodeId, owner: Owner, (first, last): (u64, u64)) {
        self.table.lock().unlock(owner, first, last);
        locked.inodes.record(|| Entry::Unlocked(node, owner, first, last));
    }
}

impl LockRequest {
    fn range(&self) -> (u64, u64) {
        (self.first, self.last)
    }

    fn lock(&self) -> Lock {
        let Self { handle, owner, first, last, kind, pid } = *self;
        Lock { owner, first, last, exclusive: kind == LockType::Write, pid, handle: handle.0 }
    }
}

impl Volume {
    /// A lock that stands in the request's way. Another machine's covers the file, and has no pid.
    pub async fn lock_obstacle(&self, request: LockRequest) -> Result<Option<Lock>> {
        let handle = self.handle_to_lock(&request)?;
        let (node, wanted) = (handle.node, request.lock());
        self.locks.follow_unlocks(node).await;
        let here = self.locks.obstacles(node, &wanted).pop();
        // SQLite asks so whether a journal's writer is alive, and its journals are only here.
        // Samba asks before each write, and would refuse those of a file that it has just emptied.
        if here.is_some() || wanted.is_within(sqlite::LOCK_BYTES) || handle.is_sambas {
            return Ok(here);
        }
        let elsewhere = self.workstation.lock_elsewhere(node).await;
        let exclusive = elsewhere.map(|mode| mode == LockMode::Exclusive);
        let whole = |exclusive| Lock { first: 0, last: i64::MAX as u64, exclusive, ..wanted };
        Ok(exclusive.filter(|exclusive| *exclusive || wanted.exclusive).map(whole))
    }

    /// With `interrupted`, waits for the lock until that is cancelled.
    pub async fn set_lock(
        self: &Arc<Self>,
        sender: Sender,
        request: LockRequest,
        interrupted: Option<CancellationToken>,
    ) -> Result<()> {
        let (lock, thread) = (request.lock(), sender.thread);
        if request.kind == LockType::Unlock {
            return self.ask_to_unlock(sender, self.any_handle(request.handle)?, lock).await;
        }
        let handle = self.handle_to_lock(&request)?;
        self.locks.follow_unlocks(handle.node).await;
        if !lock.exclusive && lock.is_within(sqlite::READ_LOCK_BYTES) {
            self.admit_writer_beside_viewer(thread, handle.node, lock).await?;
            self.refresh_viewer(handle.node, lock.owner).await?;
        }
        if self.is_downgrade(handle.node, &lock) {
            // Whoever is let in finds what was written under the exclusive lock.
            self.end_turn(&handle, Unlocking::Asked).await?;
            self.save_under_lock(&handle).await?;
        }
        let file = self.locks.of_file(handle.node);
        let (mut first_refused, mut waiting) = (None, None);
        loop {
            let freed = file.freed.notified();
            let given_up = async {
                match &interrupted {
                    Some(interrupted) => interrupted.cancelled().await,
                    None => self.patience_ends(thread, handle.node).await,
                }
            };
            // Only a call that has had to wait is worth that search.
            let holds =
                waiting.as_ref().map(|_| self.locks.held_up_by(lock.owner)).unwrap_or_default();
            let waits = interrupted.is_some().then_some(&holds[..]);
            let attempt = self.try_lock(&handle, &file, lock, waits, given_up).await;
            if !matches!(attempt, Ok(Attempt::Granted)) {
                self.locked(|locked| self.leave_if_unlocked(locked, handle.node, &file));
            }
            let attempt = match attempt {
                // A call that does not wait for other holders is not expected to fail with EINTR.
                Err(Errno::EINTR) if interrupted.is_none() => Attempt::HeldElsewhere,
                attempt => attempt?,
            };
            if !matches!(attempt, Attempt::Granted) && request.owner.family == Family::Flock {
                // As on a local disk. Two that kept their shared locks would wait for each other.
                self.unlock(&handle, request.owner, request.range(), Unlocking::Implied).await?;
            }
            match (&attempt, &interrupted) {
                (Attempt::Granted, _) => {
                    if lock.first == 0 && lock.last >= i64::MAX as u64 {
                        self.watch_afresh(&handle).await;
                    }
                    if lock.exclusive && !lock.is_within(sqlite::LOCK_BYTES) {
                        self.with_load(&handle, Load::note_locked);
                    }
                    return Ok(());
                }
                (Attempt::HeldHere(obstacle), None) => {
                    // Other handles' releases wake this too.
                    let waited = first_refused.get_or_insert_with(Instant::now).elapsed();
                    let left = self.time_to_leave(obstacle).checked_sub(waited);
                    let left = left.filter(|it| !it.is_zero()).ok_or(Errno::EAGAIN)?;
                    tokio::time::timeout(left, freed).await.ok();
                }
                (_, None) => return Err(Errno::EAGAIN),
                (_, Some(interrupted)) => {
                    waiting = Some(self.locks.begin_waiting(handle.node, lock)?);
                    let is_remote = matches!(attempt, Attempt::HeldElsewhere);
                    tokio::select! {
                        () = freed => {}
                        () = tokio::time::sleep(REMOTE_LOCK_RETRY), if is_remote => {}
                        () = interrupted.cancelled() => return Err(Errno::EINTR),
                    }
                }
            }
        }
    }

    /// Samba ends a lost client's locks before it closes the file, which must not save half of it. If
    /// there is no sign of that yet, a replacement's save and its unlock wait for Samba's answer. Its
    /// bytes go to the disk first, as a client that is answered relies on them.
    async fn ask_to_unlock(
        self: &Arc<Self>,
        sender: Sender,
        handle: Arc<Handle>,
        lock: Lock,
    ) -> Result<()> {
        if let Some(writer) = handle.writer.as_ref().filter(|_| handle.is_sambas)
            && self.judge(|it, _| it.is_replacing(writer.id))
            && let Some(file) = self.locks.if_held(handle.node)
        {
            if writer.has_lost_client(sender).await
                && self.flush_writer(sender, &handle, writer).await.1
            {
                return self.end_lock(&handle, lock, Unlocking::Killed).await;
            }
            if let Some(answer) = self.answers.expect(handle.opener.pid).await {
                self.prepare_replacement(writer).await?;
                let (volume, put_off) = (self.clone(), file.put_off.subscribe());
                tokio::spawn(async move {
                    // Otherwise the release ends the lock. The drive knows of a failure to save.
                    if answer.outcome().await == Outcome::Given {
                        volume.end_lock(&handle, lock, Unlocking::Asked).await.ok();
                    }
                    drop(put_off);
                });
                return Ok(());
            }
        }
        self.end_lock(&handle, lock, Unlocking::Asked).await
    }

    async fn prepare_replacement(&self, writer: &Writer) -> Result<()> {
        let _saving = writer.draft.saving.lock().await;
        let content = self.stage(&writer.draft).await?;
        self.workstation.with_drive(|drive, _| drive.prepare_replacement(writer.draft.id, content));
        self.durable().await
    }

    async fn end_lock(self: &Arc<Self>, handle: &Handle, lock: Lock, how: Unlocking) -> Result<()> {
        if lock.is_within(sqlite::WRITE_LOCK_BYTES) {
            self.save_database_soon(handle.node);
        }
        self.unlock(handle, lock.owner, (lock.first, lock.last), how).await
    }

    /// Whether it only makes its owner's exclusive lock a shared one. SQLite does that at every commit,
    /// and then lets go.
    fn is_downgrade(&self, node: NodeId, lock: &Lock) -> bool {
        !lock.exclusive
            && !lock.is_within(sqlite::LOCK_BYTES)
            && self.locks.on(node).iter().any(|it| it.exclusive && it.covers(lock))
    }

    /// A database's connections may need the file to themselves under a shared lock.
    fn share_if_unwritten(&self, locked: &mut Locked, node: NodeId, table: &LockTable) {
        let is_plain = |it: &Lock| !it.exclusive && !it.is_within(sqlite::LOCK_BYTES);
        if !table.is_empty() && table.all().iter().all(is_plain) && !self.may_be_database(node) {
            locked.drive.share_lock(locked.now, node);
        }
    }

    /// The handle has locked the whole file. Those who share its draft may have saved since it was
    /// opened, so what it reads from now on is a load of its own, and must not come from the cache.
    async fn watch_afresh(&self, handle: &Handle) {
        let writer = handle.writer.as_ref().filter(|it| it.access == libc::O_RDWR);
        let Some(Writer { draft, .. }) = writer else { return };
        if !draft.is_shared.load(Ordering::SeqCst)
            || self.judge(|it, _| it.reading_of_draft(draft.id)).is_none()
        {
            return;
        }
        self.note_close(handle);
        let is_direct = handle.direct_reads.get().is_some();
        *handle.load.lock() = Some(Load::new(None, draft.bytes.len(), is_direct));
        if !is_direct {
            self.kernel().drop_pages(handle.inode).await;
        }
    }

    /// The connections of a process share one lock on a logged database. If a read-only one took
    /// it, it is asked for again on behalf of one that can write.
    async fn admit_writer_beside_viewer(
        &self,
        thread: u32,
        index: NodeId,
        wanted: Lock,
    ) -> Result<()> {
        let node = self.workstation.with_drive(|drive, _| drive.database_of_index(index));
        let Some((node, file)) = node.and_then(|it| Some((it, self.locks.if_held(it)?))) else {
            return Ok(());
        };
        let held = self.locks.on(node).into_iter().find(|it| it.owner == wanted.owner);
        let is_own =
            |it: &Arc<Handle>| it.writer().is_ok_and(|it| it.opener.process.pid == wanted.pid);
        let writer = self.writers_of(node).into_iter().find(is_own);
        let Some((held, writer)) = held.zip(writer.filter(|it| !self.is_connection(it))) else {
            return Ok(());
        };
        let attempt =
            self.try_lock(&writer, &file, held, None, self.patience_ends(thread, node)).await;
        self.locked(|locked| self.leave_if_unlocked(locked, node, &file));
        if matches!(attempt, Ok(Attempt::Granted)) { Ok(()) } else { Err(Errno::EAGAIN) }
    }

    /// For a call that must not block. The hub's own answer is waited for: it comes, or the
    /// workstation goes offline.
    async fn patience_ends(&self, thread: u32, node: NodeId) {
        let behind_saves = async {
            tokio::time::sleep(MAX_WAIT_FOR_SAVES).await;
            while !self.workstation.with_drive(|drive, _| drive.lock_awaits_saves(node)) {
                tokio::time::sleep(REMOTE_LOCK_RETRY).await;
            }
        };
        tokio::select! {
            () = behind_saves => {}
            () = doomed(thread) => {}
        }
    }

    /// Closing any descriptor of a file ends all of that process's POSIX locks on it.
    pub(super) async fn unlock_on_close(
        &self,
        handle: &Handle,
        owner: LockOwner,
        killed: bool,
    ) -> Result<()> {
        let is_in_doubt = handle.writer().is_ok_and(|it| it.answer_to_close.lock().is_some());
        let is_its = |it: &Lock| {
            self.handle(FileHandle(it.handle)).is_ok_and(|it| std::ptr::eq(&*it, handle))
        };
        if is_in_doubt && self.locks.on(handle.node).iter().any(is_its) {
            // Its release will end them, once it is known whether there is a save to pass on.
            return Ok(());
        }
        let how = if killed { Unlocking::Killed } else { Unlocking::Implied };
        self.unlock(handle, Owner { family: Family::Posix, id: owner.0 }, (0, u64::MAX), how).await
    }

    pub(super) fn unlock_on_release(&self, node: NodeId, handle: FileHandle) {
        let file = self.locks.if_held(node);
        if file.is_none() && !self.may_be_database(node) {
            return;
        }
        self.locked(|locked| match self.locks.if_held(node) {
            Some(file) => {
                file.table.lock().release_handle(handle.0);
                self.leave_if_unlocked(locked, node, &file);
                file.freed.notify_waiters();
            }
            None => self.leave_database(locked, node),
        });
    }

    /// Follow any outcome but a grant with [`Self::leave_if_unlocked`]. `waits` is set if the call may block, to
    /// the locks that cannot end meanwhile.
    async fn try_lock(
        &self,
        handle: &Handle,
        file: &Arc<FileLocks>,
        lock: Lock,
        waits: Option<&[(NodeId, LockMode)]>,
        given_up: impl Future<Output = ()>,
    ) -> Result<Attempt> {
        if let Some(obstacle) = file.table.lock().obstacle(&lock) {
            return Ok(Attempt::HeldHere(obstacle));
        }
        let is_connection = lock.is_within(sqlite::LOCK_BYTES);
        let is_new = !handle.is_sqlites.fetch_or(is_connection, Ordering::Relaxed);
        let may_write = is_connection && handle.writer.is_some();
        let has_shared_journal = is_connection
            && self.workstation.with_drive(|drive, _| drive.has_shared_journal(handle.node));
        let refused_at = handle.writer.as_ref().filter(|_| is_connection).map(|it| &it.refused_at);
        let was_refused = refused_at.and_then(|it| *it.lock());
        // A write-ahead log is written under a shared lock, and works through one machine's memory.
        let is_exclusive = lock.exclusive
            || was_refused.is_some_and(|it| it.elapsed() < WRITE_INTENT_TIME)
            || (may_write && has_shared_journal)
            || (may_write && sqlite::is_logged(&handle.reader, self.workstation.readers()).await);
        let mode = if is_exclusive { LockMode::Exclusive } else { LockMode::Shared };

        let mut given_up = std::pin::pin!(given_up);
        let _asking = tokio::select! {
            biased;
            turn = file.asking.lock() => turn,
            () = &mut given_up => return Err(Errno::EINTR),
        };
        if file.table.lock().is_empty() {
            tokio::select! {
                biased;
                () = self.workstation.offer_lock(handle.node, waits.is_some()) => {}
                () = &mut given_up => return Err(Errno::EINTR),
            }
        }
        let decide = |locked: &mut Locked| self.decide(locked, handle, file, (lock, mode), waits);
        let mut decision = self.ask_until(&mut given_up, decide).await;
        let is_waiting = is_connection && (is_new || self.locks.refusals.is_waiting(handle));
        let move_on =
            async || match is_waiting && !has_shared_journal && file.table.lock().is_empty() {
                true => self.move_connection(handle).await,
                false => self.move_to_newest(handle, false).await,
            };
        while matches!(decision, Err(Errno::ESTALE)) && move_on().await {
            decision = self.ask_until(&mut given_up, decide).await;
        }
        if is_connection && matches!(decision, Err(Errno::EAGAIN)) {
            self.locks.refusals.note(handle);
        }
        if let Some(refused_at) = refused_at.filter(|_| lock.exclusive) {
            *refused_at.lock() = matches!(decision, Err(Errno::EAGAIN)).then(Instant::now);
        }
        match decision {
            Ok(Attempt::Granted) if has_shared_journal => {
                let adopted = self.meet_shared_journals(handle).await;
                adopted.map(|()| Attempt::Granted).inspect_err(|_| {
                    self.locked(|it| {
                        file.unlock(it, handle.node, lock.owner, (lock.first, lock.last))
                    })
                })
            }
            Err(Errno::EAGAIN) => Ok(Attempt::HeldElsewhere),
            decision => decision,
        }
    }

    fn decide(
        &self,
        locked: &mut Locked,
        handle: &Handle,
        file: &Arc<FileLocks>,
        (lock, mode): (Lock, LockMode),
        waits: Option<&[(NodeId, LockMode)]>,
    ) -> Result<Attempt, Failure> {
        let is_downgrade = self.is_downgrade(handle.node, &lock);
        let mut table = file.table.lock();
        if let Some(obstacle) = table.obstacle(&lock) {
            return Ok(Attempt::HeldHere(obstacle));
        } else if table.len() >= MAX_LOCKS_PER_FILE {
            return Err(Errno::ENOLCK.into());
        }
        let (shows, is_unlinked) = locked.shown_by(handle)?;
        let seen = match shows {
            Shows::Version(version) => Locker::Version(version),
            Shows::Draft(draft) => self.locker_of_draft(locked, draft),
            Shows::Folder => return Err(Errno::EISDIR.into()),
        };
        let mut takers = self.takers(table.all().iter().filter(|it| !lock.covers(it)));
        takers.extend((mode == LockMode::Exclusive).then_some(handle.opener));
        if is_downgrade {
            // That cannot be refused, though the handle's version may be an old one by now.
            locked.drive.note_takers(handle.node, takers);
        } else if !is_unlinked || found(locked.drive.stat(locked.now, handle.node))?.is_some() {
            // Nobody else can reach a file that was unlinked here.
            locked.drive.name_asker(waits.map(|_| lock.owner.id), waits.unwrap_or_default());
            let answer = locked.drive.lock_for(locked.now, handle.node, seen, mode, takers);
            // A turn that has begun must be able to end: SQLite locks again after its commit point.
            let is_mid_turn = locked.drive.is_locked_as(handle.node, mode)
                && table.all().iter().any(|it| (it.owner, it.handle) == (lock.owner, lock.handle));
            if !(is_mid_turn
                && matches!(&answer, Err(Stop::Refused(it)) if it.errno == rushes_drive::Errno::Stale))
            {
                if let Some(writer) = &handle.writer {
                    locked.drive.note_lock_answer(writer.id, &answer);
                }
                answer?;
                if lock.is_within(sqlite::LOCK_BYTES) {
                    self.enter_database(locked, handle, seen)?;
                }
            }
        }
        table.grant(lock);
        locked.inodes.record(|| Entry::Locked(handle.node, lock));
        self.share_if_unwritten(locked, handle.node, &table);
        drop(table);
        self.locks.held.lock().insert(handle.node, file.clone());
        // The grant may have turned an exclusive lock into a shared one.
        file.freed.notify_waiters();
        Ok(Attempt::Granted)
    }

    /// Who opened the handles through which these locks are held exclusively.
    fn takers<'a>(&self, locks: impl IntoIterator<Item = &'a Lock>) -> Vec<ProcessId> {
        let handles =
            BTreeSet::from_iter(locks.into_iter().filter(|it| it.exclusive).map(|it| it.handle));
        handles
            .into_iter()
            .filter_map(|it| Some(self.any_handle(FileHandle(it)).ok()?.opener))
            .collect()
    }

    /// The drive lets a draft go a moment before its inode turns into that of its version.
    fn locker_of_draft(&self, locked: &Locked, draft: DraftId) -> Locker {
        let has_gone = locked.drive.draft_attributes(draft).is_none();
        let version =
            self.drafts.lock().get(&draft).filter(|_| has_gone).and_then(|it| it.version());
        version.map_or(Locker::Draft(draft), Locker::Version)
    }

    /// Unless the program was killed, whoever locks next finds what was written under this lock.
    async fn unlock(
        &self,
        handle: &Handle,
        owner: Owner,
        (first, last): (u64, u64),
        how: Unlocking,
    ) -> Result<()> {
        let file = self.locks.if_held(handle.node).filter(|it| it.table.lock().is_held_by(owner));
        let Some(file) = file else {
            let is_closing = how != Unlocking::Asked && self.is_connection(handle);
            return if is_closing { self.save_database(handle).await } else { Ok(()) };
        };
        let is_ending =
            |it: &Lock| it.owner == owner && it.exclusive && it.first <= last && first <= it.last;
        let ended = match how != Unlocking::Killed && file.table.lock().all().iter().any(is_ending)
        {
            true => self.end_turn(handle, how).await,
            false => Ok(()),
        };
        let published = match how {
            _ if self.is_connection(handle) => self.save_database(handle).await,
            Unlocking::Killed => Ok(()),
            _ => self.save_under_lock(handle).await,
        };
        self.locked(|locked| {
            file.unlock(locked, handle.node, owner, (first, last));
            if self.is_left(locked, handle.node, &file) {
                match how {
                    Unlocking::Asked => locked.drive.unlock_for_now(locked.now, handle.node),
                    _ => locked.drive.unlock(locked.now, handle.node),
                }
            }
        });
        file.freed.notify_waiters();
        ended.and(published)
    }

    /// Before an exclusive lock ends. Its program may have written through a mapping or another open,
    /// also to files beside this one. Nothing says that a replacement through another open is whole.
    pub(super) async fn end_turn(&self, handle: &Handle, how: Unlocking) -> Result<()> {
        let (node, is_closing) = (handle.node, how == Unlocking::Implied);
        self.await_late_saves(|it, now| it.late_saves_beside(now, node, is_closing)).await;
        if self.may_be_database(handle.node) {
            // Another call may have saved its transaction already.
            self.vouch_for(handle.node);
            return Ok(());
        }
        let mut own = self.writers_of(handle.node);
        own.retain(|it| it.opener == handle.opener);
        self.write_back_stores(&own).await;
        for other in own.iter().filter(|it| !std::ptr::eq(&***it, handle)) {
            let writer = other.writer()?;
            if writer.is_still_its_openers() && self.judge(|it, _| it.has_unsaved_edits(writer.id))
            {
                self.save_under_lock(other).await?;
            }
        }
        self.require_no_lost_writes(handle)
    }

    /// As any save, it is on this disk before its call returns.
    async fn save_under_lock(&self, handle: &Handle) -> Result<()> {
        let Some(writer) = &handle.writer else { return Ok(()) };
        let is_unsaved = writer.draft.version().is_none();
        self.publish(handle).await?;
        if is_unsaved { self.durable().await } else { Ok(()) }
    }

    fn leave_if_unlocked(&self, locked: &mut Locked, node: NodeId, file: &FileLocks) {
        if self.is_left(locked, node, file) {
            locked.drive.unlock(locked.now, node);
        }
    }

    /// Forgets a file that has no lock. Returns whether nobody is asking for one either.
    fn is_left(&self, locked: &mut Locked, node: NodeId, file: &FileLocks) -> bool {
        let table = file.table.lock();
        locked.drive.note_takers(node, self.takers(table.all()));
        if !table.is_empty() {
            self.share_if_unwritten(locked, node, &table);
            return false;
        }
        drop(table);
        self.locks.held.lock().remove(&node);
        self.leave_database(locked, node);
        file.asking.try_lock().is_ok()
    }

    /// How long a call that must not block waits for a lock whose handle may be going.
    fn time_to_leave(&self, lock: &Lock) -> Duration {
        match self.any_handle(FileHandle(lock.handle)) {
            // Its release has begun, and ends the lock after its last save.
            Err(_) => MAX_WAIT_FOR_SAVES,
            Ok(handle) if handle.has_been_closed.load(Ordering::Relaxed) => super::MAX_RELEASE_WAIT,
            Ok(_) => Duration::ZERO,
        }
    }
}
