//! Deletions and moves whose folder has left the path that their sender knew.
//!
//! Whoever moved the folder meant to keep what is in it, so nothing is taken out of it by its old path.

use super::{Op, Step};
use crate::tree::{Stored, Tree};
use crate::{FileId, Name, NoticeKind, OpId, PartOfWork, Place, Rules, Submission, TablesMut};

impl<T: TablesMut> Step<'_, T> {
    /// Whether `stored` must stay, though `sent` deletes it or moves it `to` another name. A rename
    /// within what was moved follows as a save does: while nothing else has the old path.
    pub(super) fn has_left_path(
        &mut self,
        sent: &Submission,
        stored: &Stored,
        to: Option<&Place>,
    ) -> bool {
        let path = sent.source_path.as_ref().filter(|_| self.rules >= Rules::Seventh);
        let Some(path) = path.filter(|_| stored.is_live()) else { return false };
        let (entry, above) = (&stored.entry, self.lineage(stored.entry.parent));
        let ids = [&[FileId::ROOT], &above.ids[..], &[entry.id]].concat();
        let names = [&above.names[..], std::slice::from_ref(&entry.name)].concat();
        let is_named = |at: usize, name: &Name| name.key_in(ids[at]) == names[at].key_in(ids[at]);
        if names.len() == path.0.len() && (0..).zip(&path.0).all(|(at, it)| is_named(at, it)) {
            return false;
        }
        let Some(site) = to.and_then(|to| self.site(to.folder).ok()) else { return true };
        // The nearest that has another name, or is in a folder that the sender did not know above it.
        let mut known = path.0.iter().rev();
        let moved = (0..names.len()).rev().find(|&at| {
            known.next().is_none_or(|it| !is_named(at, it)) || !sent.ancestors.contains(&ids[at])
        });
        let child = |folder, name| Some(self.tables.child(folder, name)?.entry.id);
        moved.is_none_or(|at| !site.ancestors.contains(&ids[at + 1]))
            || path.0.iter().try_fold(FileId::ROOT, child).is_some()
    }

    /// As [`Self::has_left_path`] for what would go to the trash, and tells the sender if it stays.
    pub(super) fn spares(
        &mut self,
        op: &Op,
        sent: &Submission,
        stored: &Stored,
        to: Option<&Place>,
    ) -> bool {
        let stays = self.has_left_path(sent, stored, to);
        if stays {
            self.tell_sender_of_part(op, sent, stored, NoticeKind::NotDeleted);
        }
        stays
    }

    /// The notices of one kind about one piece of work are shown as one.
    pub(super) fn tell_sender_of_part(
        &mut self,
        op: &Op,
        sent: &Submission,
        about: &Stored,
        kind: NoticeKind,
    ) {
        let (by, entry) = (&op.caller.author, &about.entry);
        let part = Some(part_of_work(op, sent, &kind));
        self.notify_of_part(by, &[&by.user], entry, kind, part);
    }
}

pub(super) fn part_of_work(op: &Op, sent: &Submission, kind: &NoticeKind) -> PartOfWork {
    let work = sent.proof.work.unwrap_or(OpId { sequence: 0, ..op.id });
    let kinds_bit = match kind {
        NoticeKind::NotDeleted => 1 << 63,
        NoticeKind::MovedNewer => 1 << 61,
        NoticeKind::StayedBehind => 1 << 60,
        _ => 1 << 62,
    };
    let work = OpId { sequence: work.sequence ^ kinds_bit, ..work };
    PartOfWork { work, committed: crate::Time::ZERO }
}
