//! The first edition looked only at the topmost reservation on a path.

use super::super::reservations::require_own;
use super::Replay;
use rushes_ledger::access::Caller;
use rushes_ledger::{Entry, FileId, Name, Reservation, Rules, TablesMut};

impl<T: TablesMut> Replay<'_, T> {
    /// Those on any of `ids`, from the first. A live path has one at most.
    pub(super) fn reservations_over(
        &self,
        ids: impl IntoIterator<Item = FileId>,
    ) -> impl Iterator<Item = Reservation> {
        let counted = if self.rules >= Rules::Second { usize::MAX } else { 1 };
        self.step.reservations_over(ids).take(counted)
    }

    fn require_unreserved(
        &self,
        caller: &Caller,
        ancestors: &[FileId],
        file: FileId,
    ) -> Result<(), Box<Reservation>> {
        require_own(caller, self.reservations_over(ancestors.iter().copied().chain([file])))
    }

    /// For a change that may put `file` at `name`, in the last of `ancestors`.
    pub(super) fn require_unreserved_name(
        &self,
        caller: &Caller,
        ancestors: &[FileId],
        file: FileId,
        name: &Name,
    ) -> Result<(), Box<Reservation>> {
        self.require_unreserved(caller, ancestors, file)?;
        let folder = ancestors.last().copied().unwrap_or(FileId::ROOT);
        require_own(caller, self.vacated_reservation(folder, name))
    }

    pub(super) fn require_unreserved_file(
        &mut self,
        caller: &Caller,
        entry: &Entry,
    ) -> Result<(), Box<Reservation>> {
        let lineage = self.lineage(entry.parent);
        self.require_unreserved(caller, &lineage.ids, entry.id)
    }
}
