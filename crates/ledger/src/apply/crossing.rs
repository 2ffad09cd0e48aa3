//! A move to a project with other readers takes only what its mover knew to be there.

use super::folders::Site;
use super::{Op, Step, Stop, invalid};
use crate::tree::{Stored, Tree};
use crate::{
    Base, FileId, NoticeKind, Place, Put, Refusal, Seen, Submission, TablesMut, Verdict, Version,
    VersionKind,
};

impl<T: TablesMut> Step<'_, T> {
    /// Whether `stored` would get a new reader at `site`. A new project has only those who have them all.
    fn is_shared_at(&mut self, stored: &Stored, site: &Site) -> bool {
        let from = self.tables.project_of_stored(stored);
        !(stored.entry.is_folder() && site.ancestors.is_empty())
            && self.would_expose(from, site.file_project())
    }

    /// Nobody shares what a colleague has since taken to another project, or a folder that has been
    /// worked in for who knows how long.
    pub(super) fn require_meant_crossing(
        &mut self,
        sent: &Submission,
        stored: &Stored,
        site: &Site,
    ) -> Result<(), Refusal> {
        let Some(meant) = &sent.meant else { return Ok(()) };
        let folder = stored.entry.parent;
        if !self.is_shared_at(stored, site) {
            Ok(())
        } else if folder != FileId::ROOT && !self.leads_to_known(folder, &[meant.from]) {
            Err(Refusal::Moved)
        } else if meant.is_overdue {
            Err(invalid("it reached the hub too late to know what it would share; move it again"))
        } else {
            Ok(())
        }
    }

    /// `seen` without the extended attributes that a colleague has given it since, if it gets new readers.
    pub(super) fn as_known_to_mover(
        &mut self,
        sent: &Submission,
        stored: &Stored,
        mut seen: Version,
        site: &Site,
    ) -> Version {
        if let Some(meant) = &sent.meant
            && !seen.attributes.xattrs.is_empty()
            && self.is_shared_at(stored, site)
        {
            // Whoever meant to share nothing has not said which they knew.
            let known = |name: &_| meant.shared.as_ref()?.attributes.xattrs.get(name);
            seen.attributes.xattrs.retain(|name, value| known(name) == Some(value));
        }
        seen
    }

    /// Whether moving the whole file would show new readers a colleague's work that its mover never had.
    pub(super) fn would_share_unseen(
        &mut self,
        op: &Op,
        sent: &Submission,
        (stored, seen): (&Stored, &Version),
        site: &Site,
    ) -> bool {
        if !self.is_shared_at(stored, site) {
            return false;
        }
        let entry = &stored.entry;
        // The mover's own save may carry on the history of a file that it never had.
        let known = match sent.meant.as_ref().and_then(|it| it.shared.as_ref()) {
            Some(shared) => shared.heard.filter(|it| it.0 == entry.id).map_or(0, |it| it.1),
            None => seen.number,
        };
        let is_unseen = |it: Version| {
            it.author.machine != op.caller.author.machine
                && it.content.is_some()
                && (it.content != seen.content || it.attributes.xattrs != seen.attributes.xattrs)
        };
        let later = known.min(seen.number) + 1..=stored.history_length;
        // A checkpoint takes the number of the last.
        (entry.made_by != seen.op && entry.author.machine != op.caller.author.machine)
            && Some(&entry.content) != seen.content.as_ref()
            || entry.attributes.xattrs != seen.attributes.xattrs
            || later.rev().filter_map(|it| self.tables.version(entry.id, it)).any(is_unseen)
    }

    /// The version that was seen becomes a new file at `to`, and the rest stays in its project. That is
    /// how it would have ended had the move come first.
    pub(super) fn share_only(
        &mut self,
        op: &Op,
        (from, stored): (&Seen, &Stored),
        seen: &Version,
        (site, to): (&Site, &Place),
    ) -> Result<Verdict, Stop> {
        // A recording has grown past the checkpoint that was seen, and that has gone.
        let content = seen.content.clone().filter(|_| seen.op == from.version);
        let content = content.filter(|_| seen.expired.is_none()).ok_or(Refusal::Stale)?;
        let id = FileId::new(op.id.incarnation, op.id.sequence);
        let put = Put::new(id, Base::Nothing, to.clone(), content, seen.attributes.clone());
        self.require_free(op, site, &put, None)?;
        self.require_clearable(op, from)?;
        let item = self.item_like(op, VersionKind::Saved, seen);
        let item = Version { op: seen.op, purpose: seen.purpose, ..item };
        let verdict = self.put_afresh(op, site, &put, None, item);
        let (by, entry) = (&op.caller.author, &stored.entry);
        self.notify(by, &[&by.user, &entry.author.user], entry, NoticeKind::MovedInPart);
        if entry.made_by == from.version {
            self.clear_unchecked(op, from);
        } else {
            self.note_unmoved(op, entry, Some(from.version));
        }
        Ok(verdict)
    }
}
