//! Storing files, with the row that earlier editions left at an emptied name.

use super::tables::{Departed, ReleasedTree};
use super::{Op, Replay};
use rushes_ledger::access::Caller;
use rushes_ledger::rows::RowsMut;
use rushes_ledger::tree::Stored;
use rushes_ledger::{
    Access, Attributes, FileId, NoticeKind, Refusal, Rules, TablesMut, VersionKind, keys,
};

impl<T: TablesMut> Replay<'_, T> {
    /// The live file that `id` leads to, if the caller has `access` to it.
    pub(super) fn live(
        &mut self,
        caller: &Caller,
        id: FileId,
        access: Access,
    ) -> Result<Stored, Refusal> {
        let stored = self.tables.target(id).filter(Stored::is_live).ok_or(Refusal::NotFound)?;
        caller.require(access, self.project(&stored.entry))?;
        Ok(stored)
    }

    pub(super) fn trash(&mut self, op: &Op, old: &Stored, merged_into: Option<FileId>) {
        let mut stored = Stored { merged_into, ..old.clone() };
        let item = self.item(op, VersionKind::Deleted, None, &Attributes::default());
        self.add_version(&mut stored, item);
        self.store(Some(old), &stored);
    }

    pub(super) fn store(&mut self, old: Option<&Stored>, new: &Stored) {
        let left = old.filter(|old| old.is_live());
        let has_moved = left.is_none_or(|old| old.entry.place() != new.entry.place());
        if has_moved {
            self.arrived.insert(new.entry.id);
        }
        if let Some(Stored { entry, .. }) = left.filter(|_| has_moved || !new.is_live())
            && entry.has_version()
            && !entry.is_folder()
            && self.rules >= Rules::Second
        {
            let row = match self.rules {
                Rules::Second => Departed::File(entry.id),
                _ => Departed::Showing(entry.id, entry.version),
            };
            self.step.tables.put_row(&keys::departed(entry.parent, &entry.name), &row);
        }
        self.step.store(old, new);
        if self.rules >= Rules::Third && new.is_live() && old.is_some_and(|old| !old.is_live()) {
            self.follow_return(&new.entry);
        }
    }

    /// Stores a stored file that is new to `folder`, under a spare name if its own is taken.
    pub(super) fn settle(
        &mut self,
        op: &Op,
        old: Option<&Stored>,
        stored: &mut Stored,
        folder: FileId,
    ) {
        let (user, wanted) = (&op.caller.author.user, stored.entry.name.clone());
        stored.entry.parent = folder;
        stored.entry.name = self.free_name(op, folder, &wanted);
        self.store(old, stored);
        if stored.entry.name != wanted {
            self.notify(&op.caller.author, &[user], &stored.entry, NoticeKind::SpareName);
        }
    }
}
