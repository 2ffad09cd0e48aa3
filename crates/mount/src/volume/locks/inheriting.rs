//! Takes again the locks that programs held under an earlier process. The hub's lease outlasts the gap.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle};
use rushes_drive::{Locker, NodeId};
use rushes_ledger::LockMode;

use super::{FileLocks, LockRequest};
use crate::failure::{Failure, found};
use crate::inodes::Shows;
use crate::lock_table::LockTable;
use crate::sqlite;
use crate::takeover::Entry;
use crate::volume::{Handle, Locked, Volume};

/// Each is for a save by a colleague who ignores the lock, which came while the hub was being asked.
const MAX_STALE_ATTEMPTS: usize = 5;

impl Locked<'_> {
    /// With whether that has no name. A lost handle has no bytes, so it locks whatever is current.
    pub(super) fn shown_by(&mut self, handle: &Handle) -> Result<(Shows, bool), Failure> {
        if !handle.is_lost.load(Ordering::Relaxed) {
            return Ok(self.inodes.get(handle.inode).map(|it| (it.shows, it.is_unlinked))?);
        }
        let stat = found(self.drive.stat(self.now, handle.node))?;
        let shows = stat.and_then(|it| Shows::last_save(&it).or(it.draft.map(Shows::Draft)));
        Ok((shows.ok_or(Errno::EIO)?, false))
    }
}

impl Volume {
    /// One that is lost may lock, but not as a connection to a database.
    pub(super) fn handle_to_lock(&self, request: &LockRequest) -> Result<Arc<Handle>, Errno> {
        match request.lock().is_within(sqlite::LOCK_BYTES) {
            true => self.handle(request.handle),
            false => self.any_handle(request.handle),
        }
    }

    /// They hold on this machine at once.
    pub(in crate::volume) fn inherit_locks(self: &Arc<Self>, node: NodeId, table: &LockTable) {
        let file = self.locks.of_file(node);
        table.all().iter().for_each(|lock| file.table.lock().grant(*lock));
        self.locks.held.lock().insert(node, file.clone());
        if table.all().iter().any(|it| it.exclusive) {
            self.locked(|locked| locked.drive.inherit_lock(node));
        }
        let volume = self.clone();
        tokio::spawn(async move {
            let asking = file.asking.lock().await;
            let mut answer = Err(Errno::ESTALE);
            for _ in 0..MAX_STALE_ATTEMPTS {
                if answer == Err(Errno::ESTALE) {
                    answer = volume.ask(|locked| volume.lock_again(locked, node, &file)).await;
                }
            }
            drop(asking);
            volume.locked(|locked| {
                if answer.is_err() {
                    volume.lose_locks(locked, node, &file);
                }
                volume.leave_if_unlocked(locked, node, &file);
            });
            file.freed.notify_waiters();
        });
    }

    fn lock_again(
        &self,
        locked: &mut Locked,
        node: NodeId,
        file: &FileLocks,
    ) -> Result<(), Failure> {
        let table = file.table.lock();
        let seen = found(locked.drive.stat(locked.now, node))?.and_then(|stat| {
            stat.saved.map(|it| Locker::Version(it.version)).or(stat.draft.map(Locker::Draft))
        });
        // Nobody else can reach a file that has no name.
        let Some(seen) = seen.filter(|_| !table.is_empty()) else { return Ok(()) };
        let is_exclusive = table.all().iter().any(|it| it.exclusive);
        let mode = if is_exclusive { LockMode::Exclusive } else { LockMode::Shared };
        let takers = self.takers(table.all());
        Ok(locked.drive.lock_for(locked.now, node, seen, mode, takers)?)
    }

    /// Their programs must not go on as if they had them.
    fn lose_locks(&self, locked: &mut Locked, node: NodeId, file: &FileLocks) {
        let lost = std::mem::take(&mut *file.table.lock());
        for lock in lost.all() {
            if let Ok(handle) = self.any_handle(FileHandle(lock.handle)) {
                handle.is_lost.store(true, Ordering::Relaxed);
                // All that it has yet to write is refused, so a replacement is cut short.
                handle
                    .writer
                    .iter()
                    .for_each(|it| locked.drive.note_attempt(it.id, 0..u64::MAX, false));
                drop(self.kernel().drop_pages_soon(handle.inode));
            }
            locked.inodes.record(|| Entry::Moved(lock.handle, None));
            locked.inodes.record(|| Entry::Unlocked(node, lock.owner, lock.first, lock.last));
        }
        if !lost.is_empty() {
            locked.drive.tell_of_lost_lock(locked.now, node);
        }
    }
}
