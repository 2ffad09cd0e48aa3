//! A release that waits for saves is taken back by the next lock here, so a busy workstation would
//! never let go. Once in a turn, it lets the release through if a colleague is waiting.

use std::time::Duration;

use rushes_ledger::FileId;

use crate::{Drive, NodeId, Now};

const TURN: Duration = Duration::from_secs(1);

impl Drive {
    /// Call it before a node's first lock. If it gives a file, ask the hub whether its lock is wanted,
    /// wait a while for [`Self::is_releasing`] to end if so, and then call [`Self::begin_turn`].
    pub fn lock_to_offer(&self, now: Now, node: NodeId) -> Option<FileId> {
        let file = self.lockable(node)?;
        let lock = self.locks.files.get(&file).filter(|it| it.held.is_none())?;
        let release = self.queue.turn_of(lock.unlocking?)?;
        let is_over = now.steady >= lock.granted_at.max(lock.turn_began) + TURN;
        (is_over && !self.queue.is_stuck(release)).then_some(file)
    }

    pub fn is_releasing(&self, file: FileId) -> bool {
        self.locks.files.get(&file).is_some_and(|it| it.unlocking.is_some())
    }

    pub fn begin_turn(&mut self, now: Now, file: FileId) {
        self.locks.files.entry(file).and_modify(|it| it.turn_began = now.steady);
    }
}
