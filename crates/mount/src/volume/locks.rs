//! `fcntl` and `flock` locks. Within this machine they follow POSIX, in a [`LockTable`]. While
//! the table holds any, the drive holds the whole file against other machines.

use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::{Errno, FileHandle, LockOwner, LockType};
use parking_lot::Mutex;
use rushes_drive::{DraftId, Locker, NodeId};
use rushes_ledger::LockMode;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::{Handle, Locked, Volume};
use crate::failure::{Result, found};
use crate::inodes::Shows;
use crate::lock_table::{Family, Lock, LockTable, Owner};
use crate::process::doomed;

const MAX_LOCKS_PER_FILE: usize = 10_000;

/// A dead machine's lock lapses without any news, so a waiter asks again this often.
const REMOTE_LOCK_RETRY: Duration = Duration::from_millis(500);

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
}

#[derive(Default)]
struct FileLocks {
    /// Held while the hub is asked, so that the table and the drive change together.
    table: tokio::sync::Mutex<LockTable>,
    freed: Notify,
}

enum Attempt {
    Granted,
    HeldHere(Lock),
    HeldElsewhere,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Unlocking {
    Asked,
    /// By a close, or by a `flock` that changes its kind.
    Implied,
    Killed,
}

impl Locks {
    pub fn wake(&self, node: NodeId) {
        if let Some(file) = self.files.lock().get(&node).and_then(Weak::upgrade) {
            file.freed.notify_waiters();
        }
    }

    fn of_file(&self, node: NodeId) -> Arc<FileLocks> {
        let mut files = self.files.lock();
        files.get(&node).and_then(Weak::upgrade).unwrap_or_else(|| {
            files.retain(|_, file| file.strong_count() > 0);
            let file = Arc::default();
            files.insert(node, Arc::downgrade(&file));
            file
        })
    }

    fn if_held(&self, node: NodeId) -> Option<Arc<FileLocks>> {
        self.held.lock().get(&node).cloned()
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
    /// A lock on this machine that stands in the request's way.
    pub async fn lock_obstacle(&self, request: LockRequest) -> Result<Option<Lock>> {
        let Some(file) = self.locks.if_held(self.handle(request.handle)?.node) else {
            return Ok(None);
        };
        Ok(file.table.lock().await.obstacle(&request.lock()))
    }

    /// With `interrupted`, waits for the lock until that is cancelled.
    pub async fn set_lock(
        &self,
        thread: u32,
        request: LockRequest,
        interrupted: Option<CancellationToken>,
    ) -> Result<()> {
        let handle = self.handle(request.handle)?;
        if request.kind == LockType::Unlock {
            return self.unlock(&handle, request.owner, request.range(), Unlocking::Asked).await;
        }
        let file = self.locks.of_file(handle.node);
        let mut has_awaited_release = false;
        loop {
            let freed = file.freed.notified();
            // A call that does not wait for other holders is not expected to fail with EINTR.
            let given_up = async {
                match &interrupted {
                    Some(interrupted) => interrupted.cancelled().await,
                    None => doomed(thread).await,
                }
            };
            let attempt = self.try_lock(&handle, &file, request.lock(), given_up).await?;
            if !matches!(attempt, Attempt::Granted) && request.owner.family == Family::Flock {
                // As on a local disk. Two that kept their shared locks would wait for each other.
                self.unlock(&handle, request.owner, request.range(), Unlocking::Implied).await?;
            }
            match (&attempt, &interrupted) {
                (Attempt::Granted, _) => return Ok(()),
                (Attempt::HeldHere(obstacle), None)
                    if !has_awaited_release && self.may_be_leaving(obstacle) =>
                {
                    has_awaited_release = true;
                    tokio::time::timeout(super::MAX_RELEASE_WAIT, freed).await.ok();
                }
                (_, None) => break,
                (_, Some(interrupted)) => tokio::select! {
                    () = freed => {}
                    () = tokio::time::sleep(REMOTE_LOCK_RETRY), if matches!(attempt, Attempt::HeldElsewhere) => {}
                    () = interrupted.cancelled() => break,
                },
            }
        }
        self.leave_if_unlocked(handle.node, &*file.table.lock().await);
        Err(if interrupted.is_some() { Errno::EINTR } else { Errno::EAGAIN })
    }

    /// Closing any descriptor of a file ends all of that process's POSIX locks on it.
    pub(super) async fn unlock_on_close(
        &self,
        handle: &Handle,
        owner: LockOwner,
        killed: bool,
    ) -> Result<()> {
        let how = if killed { Unlocking::Killed } else { Unlocking::Implied };
        self.unlock(handle, Owner { family: Family::Posix, id: owner.0 }, (0, u64::MAX), how).await
    }

    pub(super) async fn unlock_on_release(&self, node: NodeId, handle: FileHandle) {
        if let Some(file) = self.locks.if_held(node) {
            let mut table = file.table.lock().await;
            table.release_handle(handle.0);
            self.leave_if_unlocked(node, &table);
            file.freed.notify_waiters();
        }
    }

    async fn try_lock(
        &self,
        handle: &Handle,
        file: &Arc<FileLocks>,
        lock: Lock,
        given_up: impl Future<Output = ()>,
    ) -> Result<Attempt> {
        let mut given_up = std::pin::pin!(given_up);
        let mut table = tokio::select! {
            biased;
            table = file.table.lock() => table,
            () = &mut given_up => return Err(Errno::EINTR),
        };
        if let Some(obstacle) = table.obstacle(&lock) {
            return Ok(Attempt::HeldHere(obstacle));
        }
        if table.len() >= MAX_LOCKS_PER_FILE {
            return Err(Errno::ENOLCK);
        }
        let mode = if lock.exclusive { LockMode::Exclusive } else { LockMode::Shared };
        let decide = |locked: &mut Locked| {
            // Nobody else can reach a file that was unlinked here.
            if locked.inodes.get(handle.inode)?.is_unlinked
                && found(locked.drive.stat(locked.now, handle.node))?.is_none()
            {
                return Ok(());
            }
            let seen = match locked.inodes.get(handle.inode)?.shows {
                Shows::Version(version) => Locker::Version(version),
                Shows::Draft(draft) => self.locker_of_draft(locked, draft),
                Shows::Folder => return Err(Errno::EISDIR.into()),
            };
            Ok(locked.drive.lock(locked.now, handle.node, seen, mode)?)
        };
        let mut decision = self.ask_until(&mut given_up, decide).await;
        while decision == Err(Errno::ESTALE) && self.move_to_newest(handle).await {
            decision = self.ask_until(&mut given_up, decide).await;
        }
        match decision {
            Ok(()) => {
                table.grant(lock);
                self.locks.held.lock().insert(handle.node, file.clone());
                // The grant may have turned an exclusive lock into a shared one.
                file.freed.notify_waiters();
                Ok(Attempt::Granted)
            }
            Err(Errno::EAGAIN) => Ok(Attempt::HeldElsewhere),
            Err(errno) => {
                self.leave_if_unlocked(handle.node, &table);
                Err(errno)
            }
        }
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
        let Some(file) = self.locks.if_held(handle.node) else { return Ok(()) };
        let mut table = file.table.lock().await;
        if !table.is_held_by(owner) {
            return Ok(());
        }
        let published = if how == Unlocking::Killed { Ok(()) } else { self.publish(handle).await };
        table.unlock(owner, first, last);
        if how == Unlocking::Asked && table.is_empty() {
            self.locks.held.lock().remove(&handle.node);
            self.workstation.with_drive(|drive, now| drive.unlock_for_now(now, handle.node));
        } else {
            self.leave_if_unlocked(handle.node, &table);
        }
        file.freed.notify_waiters();
        published
    }

    fn leave_if_unlocked(&self, node: NodeId, table: &LockTable) {
        if table.is_empty() {
            self.locks.held.lock().remove(&node);
            self.workstation.with_drive(|drive, now| drive.unlock(now, node));
        }
    }

    fn may_be_leaving(&self, lock: &Lock) -> bool {
        self.handle(FileHandle(lock.handle))
            .ok()
            .is_none_or(|handle| handle.has_been_closed.load(Ordering::Relaxed))
    }
}
