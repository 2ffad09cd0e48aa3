//! An exclusive lock that its programs have turned into a shared one.

use rushes_ledger::{Change, FileId, LockMode};

use crate::{Drive, NodeId, Now};

impl Drive {
    /// Whether the locks that programs have on the node are at least that strong, if they have any.
    pub fn is_locked_as(&self, node: NodeId, mode: LockMode) -> bool {
        mode == LockMode::Shared || self.locks.exclusive.contains_key(&node)
    }

    /// Only shared locks are left on the node.
    pub fn share_lock(&mut self, now: Now, node: NodeId) {
        if self.locks.exclusive.remove(&node).is_none() {
            return;
        }
        self.locks.owed.share(node);
        for id in self.drafts.ids_of(node) {
            self.send_mark(now, id);
        }
        for file in self.locks.files_of(node) {
            self.share_if_unwanted(now, file);
        }
    }

    /// As with a release, whoever is let in must find everything that was saved under the lock.
    pub(super) fn share_if_unwanted(&mut self, now: Now, file: FileId) {
        let is_wanted = self.locks.holders(file).any(|it| self.locks.exclusive.contains_key(&it));
        if is_wanted || !self.locks.is_exclusive(file) {
            return;
        }
        let drains = self.place_of_lock(file).map(|it| it.folder);
        drains.inspect(|folder| self.drain_for_release(now, *folder));
        let change = Change::Lock { file, mode: LockMode::Shared, base: None };
        let id = self.queue_request(now, file, change, drains);
        let lock = self.locks.files.entry(file).or_default();
        (lock.held, lock.sharing) = (Some(LockMode::Shared), Some(id));
    }

    /// Until that has left, the lock is still exclusive.
    pub(super) fn take_back_sharing(&mut self, now: Now, file: FileId) {
        let Some(lock) = self.locks.files.get_mut(&file) else { return };
        let unsent = lock.sharing.and_then(|id| self.queue.turn_of(id));
        let unsent = unsent.filter(|turn| self.queue.ops[turn].progress.never_sent);
        let is_ours = lock.held.or(lock.given_up).is_some() && now.steady < lock.sure_until;
        if let Some(turn) = unsent.filter(|_| is_ours && lock.asking.is_none()) {
            // A release that follows it relies on its wait.
            if let Some(release) = lock.unlocking.and_then(|id| self.queue.turn_of(id)) {
                if !self.queue.ops[&release].progress.never_sent {
                    return;
                }
                self.queue.remove(release);
            }
            self.queue.remove(turn);
            (lock.held, lock.given_up) = (Some(LockMode::Exclusive), None);
            (lock.sharing, lock.unlocking) = (None, None);
        }
    }
}
