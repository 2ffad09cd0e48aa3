//! The paths that deletions and moves carry, so that they do not follow a colleague's move of a folder.

use rushes_ledger::{DrivePath, FileId};

use super::successions::MAX_PATH_BYTES;
use crate::Drive;
use crate::state::queue::{Action, Op};

impl Drive {
    /// For an operation that is about to be queued. `None` if it is meant for its file wherever that
    /// is: it ends a save or a lock, or removes what no colleague can have seen.
    pub(super) fn source_path(&self, op: &Op) -> Option<DrivePath> {
        let (from, is_unseen) = match &op.action {
            Action::MoveFolder { from, .. } | Action::DeleteFolder { from, .. } => {
                let making = self.queue.making(op.file).map(|turn| &self.queue.ops[&turn]);
                (from, making.is_some_and(|it| it.progress.never_sent))
            }
            _ => {
                let from = &op.taken()?.at;
                (from, self.unsent_creation(&from.spot()).is_some())
            }
        };
        let is_save = op.put().is_some_and(|put| put.at.folder == from.folder);
        if is_unseen || is_save || self.queue.claimed_since.contains_key(&from.spot()) {
            return None;
        }
        let is_known = self.lineage(from.folder).last() == Some(&FileId::ROOT);
        Some(self.path_to(from)).filter(|it| is_known && it.to_bytes().len() <= MAX_PATH_BYTES)
    }
}
