//! A new file that is locked before its first save. The hub has no file to lock, so it leases the
//! name, until the file's own lock has been granted or the file has left.

use rushes_ledger::{FileId, LockMode, OpId, Place};
use rushes_programs::Shown;

use crate::{Drive, Need, NodeId, Now, Stop};

impl Drive {
    pub(super) fn lock_name(&mut self, now: Now, new: &Shown, mode: LockMode) -> Result<(), Stop> {
        let name = new.place.spot().lock_id();
        self.leave_names(now, new.node, Some(name));
        if self.share_in_lock(now, new.node, name, mode)? {
            return Ok(());
        } else if let Some(turn) = self.queue.making(new.place.folder) {
            return Err(self.wait_to_lock(self.queue.ops[&turn].id));
        }
        // A blank one claims its name next, and so learns of any file there.
        let is_blank = self.drafts.of(new.node).all(|(_, it)| !it.live.written);
        let id = self.ask_for_lock(now, new.node, name, mode, is_blank.then_some(OpId::NONE));
        self.locks.files.entry(name).or_default().name = Some(new.place.clone());
        Err(Need::Decision(id).into())
    }

    /// Gives back the node's names, but for `kept`. No turn is ending, so that waits for no save.
    pub(super) fn leave_names(&mut self, now: Now, node: NodeId, kept: Option<FileId>) {
        for file in self.locks.files_of(node).into_iter().filter(|it| Some(*it) != kept) {
            if self.locks.files.get(&file).is_none_or(|it| it.name.is_none()) {
                continue;
            }
            self.locks.holders.unbind(node, file);
            if self.locks.holders(file).next().is_none() {
                let lock = self.queue_release(now, file, None);
                (lock.held, lock.asking, lock.refusal, lock.given_up) = Default::default();
                lock.is_presumed = false;
            }
        }
    }

    pub(super) fn place_of_lock(&self, id: FileId) -> Option<Place> {
        self.locks.files.get(&id).and_then(|it| it.name.clone()).or_else(|| self.place_of(id))
    }
}
