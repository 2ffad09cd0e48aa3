//! Deleting a file, which is the same check as saving one. It never follows a rename.

use super::conflicts::{is_last_content, objection};
use super::{Op, Step, Stop};
use rushes_ledger::tree::Stored;
use rushes_ledger::{
    Access, Attributes, ConflictReason, NoticeKind, Seen, TablesMut, Verdict, VersionKind,
};

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn clear(&mut self, op: &Op, seen: &Seen) -> Result<Verdict, Stop> {
        self.require_clearable(op, seen)?;
        Ok(self.clear_unchecked(op, seen))
    }

    /// The file that has the name now, whichever was seen there.
    pub(super) fn source(&mut self, seen: &Seen) -> Option<Stored> {
        let site = self.site(seen.at.folder).ok()?;
        self.file_at(&site, &seen.at.name)
    }

    pub(super) fn require_clearable(&mut self, op: &Op, seen: &Seen) -> Result<(), Stop> {
        let Ok(site) = self.site(seen.at.folder) else { return Ok(()) };
        op.caller.require(Access::Editor, site.file_project())?;
        let Some(stored) = self.file_at(&site, &seen.at.name) else { return Ok(()) };
        Ok(self.require_changeable(op, &stored, Some(seen.version))?)
    }

    pub(super) fn clear_unchecked(&mut self, op: &Op, seen: &Seen) -> Verdict {
        let Some(stored) = self.source(seen) else {
            self.tell_if_moved_away(op, seen);
            return Verdict::Done;
        };
        let (file, base) = (stored.entry.id, Some(seen.version));
        if is_last_content(op, &stored, base) {
            self.discard(op, &stored);
            return Verdict::Committed { file };
        }
        let is_outdated = seen.version != stored.entry.made_by;
        if is_outdated && self.is_placeholder(&stored, seen.version) {
            return Verdict::Done;
        }
        let outdated = is_outdated.then_some(ConflictReason::EditedAndDeleted);
        if let Some(reason) = objection(op, &stored, outdated) {
            let item = self.item(op, VersionKind::Deleted, None, &Attributes::default());
            return self.add_side(op, &stored, base, item, reason);
        }
        self.vacate(op, &stored);
        self.trash(op, &stored, None);
        Verdict::Committed { file }
    }

    fn tell_if_moved_away(&mut self, op: &Op, seen: &Seen) {
        let site = self.site(seen.at.folder).ok();
        let Some(last) = site.and_then(|site| self.last_at(&site, &seen.at)) else { return };
        if last.file.is_live() && last.emptied_by.is_some() && !last.is_emptied_by(op) {
            let author = &op.caller.author;
            self.notify(author, &[&author.user], &last.file.entry, NoticeKind::NotDeleted);
        }
    }
}
