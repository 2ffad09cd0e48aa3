//! A Mac's resource fork is a file of its own, `._NAME`, but is saved as one with `NAME`. If that has
//! moved on since its saver had it, the fork conflicts too.

use super::Step;
use crate::{Base, Change, OpId, Submission, TablesMut};
use rushes_format::MachineId;

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn is_stale_fork(&mut self, sender: MachineId, sent: &Submission) -> bool {
        let mut is_stale = || {
            let seen = sent.data_seen?;
            let at = match &sent.operation.change {
                Change::Put(put) => &put.at,
                Change::Clear(seen) => &seen.at,
                _ => return None,
            };
            let site = self.site(at.folder).ok()?;
            let data = self.file_at(&site, &at.name.forked()?)?.entry;
            // The sender has checked its own versions, and its save of the data may have come first.
            let has_missed = data.made_by != seen && data.author.machine != sender;
            Some(has_missed || seen == OpId::NONE || data.sides.iter().any(|it| it.op == seen))
        };
        is_stale() == Some(true)
    }
}

/// A stale fork that arrives by a rename. Only its new name is in conflict, so the old one is cleared.
pub(super) fn as_outdated_rename(sent: &Submission) -> Option<Submission> {
    let mut outdated = sent.clone();
    let Change::Put(put) = &mut outdated.operation.change else { return None };
    put.base = Base::Refilled(OpId::NONE);
    put.from.is_some().then_some(outdated)
}
