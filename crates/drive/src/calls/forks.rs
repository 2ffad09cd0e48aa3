//! An SMB client saves a Mac's resource fork, `._NAME`, as one with `NAME`. So the fork's operation
//! says which version of that the client had, and the hub judges it by both.

use rushes_ledger::{OpId, Place};

use crate::{Caller, Drive, Now};

impl Drive {
    /// For [`rushes_ledger::Submission::data_seen`]. `None` unless `fork` is the name of one, and the
    /// caller is a client that has had its file.
    pub(super) fn data_seen(&self, now: Now, caller: &Caller, fork: &Place) -> Option<OpId> {
        let data = data_of(fork).filter(|_| caller.process.is_client())?;
        let known = self.judge().known_version(now, caller, &data)?;
        if self.shown_at(&data.spot())?.version()? != known {
            return Some(OpId::NONE);
        }
        // The hub will not have a mark in time, so it is told what that was built on.
        let drafts = self.drafts.ids_at(&data.spot()).into_iter().map(|it| &self.drafts.all[&it]);
        let mut marked =
            drafts.filter(|it| it.mark.as_ref().is_some_and(|it| it.saved.version == known));
        marked.next().map_or(Some(known), |it| it.basis.base.version())
    }

    /// The same for a fork's removal. That is part of a save only while the caller has the file open
    /// to write: otherwise it may be deleting both.
    pub(super) fn data_being_saved(&self, now: Now, caller: &Caller, fork: &Place) -> Option<OpId> {
        let drafts = self.drafts.ids_at(&data_of(fork)?.spot());
        let mut handles = drafts.iter().flat_map(|it| &self.drafts.all[it].live.handles);
        handles.find(|it| self.drafts.handles[it].opener.process == caller.process)?;
        self.data_seen(now, caller, fork)
    }
}

pub(crate) fn data_of(fork: &Place) -> Option<Place> {
    Some(Place { folder: fork.folder, name: fork.name.forked()? })
}
