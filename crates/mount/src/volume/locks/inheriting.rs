//! The locks that programs held under an earlier process. The hub's leases outlast the gap.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use rushes_drive::{NodeId, Stop};
use rushes_ledger::LockMode;

use super::{FileLocks, LockRequest};
use crate::failure::{Failure, found};
use crate::inodes::Shows;
use crate::sqlite;
use crate::takeover::{Entry, Held};
use crate::volume::{Handle, Locked, Volume};

/// How many are confirmed at once. Each that waits is woken by every call into the drive.
const CONFIRMED_AT_ONCE: usize = 16;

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
    pub(in crate::volume) fn inherit_locks(
        &self,
        locked: &mut Locked,
        held: &Held,
        has_leases: bool,
    ) {
        let mut all = BTreeMap::new();
        for (node, table) in &held.locks {
            let file = Arc::<FileLocks>::default();
            table.all().iter().for_each(|lock| file.table.lock().grant(*lock));
            self.locks.files.lock().insert(*node, Arc::downgrade(&file));
            self.locks.held.lock().insert(*node, file);
            let is_exclusive = table.all().iter().any(|it| it.exclusive);
            let mode = if is_exclusive { LockMode::Exclusive } else { LockMode::Shared };
            all.insert(*node, (mode, self.takers(table.all())));
        }
        locked.drive.inherit_locks(locked.now, all, has_leases);
    }

    /// Ends those that a colleague has been given between the two processes.
    pub(in crate::volume) fn confirm_inherited_locks(self: &Arc<Self>, held: &Held) {
        let nodes = Arc::new(Mutex::new(Vec::from_iter(held.locks.keys().copied())));
        for _ in 0..CONFIRMED_AT_ONCE {
            let (volume, nodes) = (self.clone(), nodes.clone());
            let next = move || nodes.lock().pop();
            tokio::spawn(async move {
                while let Some(node) = next() {
                    volume.confirm_lock(node).await;
                    tokio::task::consume_budget().await;
                }
            });
        }
    }

    async fn confirm_lock(&self, node: NodeId) {
        let Some(file) = self.locks.if_held(node) else { return };
        let asking = file.asking.lock().await;
        let is_lost = self.ask(|it| match it.drive.confirm_inherited_lock(it.now, node) {
            Err(need @ Stop::Need(_)) => Err(need.into()),
            answer => Ok(answer.is_err()),
        });
        let is_lost = is_lost.await == Ok(true);
        drop(asking);
        self.locked(|locked| {
            if is_lost {
                self.lose_locks(locked, node, &file);
            }
            self.leave_if_unlocked(locked, node, &file);
        });
        file.freed.notify_waiters();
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
