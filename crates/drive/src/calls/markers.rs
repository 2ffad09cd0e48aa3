//! Which changes are markers, such as a `DONE` file beside a render.

use rushes_ledger::{FileId, Name, Place, Purpose, SaveKind};
use rushes_programs::{Emptied, Shown, spot_of};

use super::joining::delay;
use crate::state::queue::{Action, Marked, Marker, Op, Turn};
use crate::{Caller, Content, DraftId, Drive, Now};

/// ASC MHL keeps a folder's manifests in a subfolder of this name.
pub fn holds_manifests(folder: &Name) -> bool {
    folder.as_bytes().eq_ignore_ascii_case(b"ascmhl")
}

impl Drive {
    /// For an operation that is about to be queued. If it is a marker, this first queues the saves
    /// near it that have been closed and not yet released.
    pub(super) fn note_if_marker(&mut self, now: Now, op: &mut Op) {
        self.note_if_lock(op);
        self.note_unmarking(op);
        op.marker = self.marker(op);
        let Some(marked) = op.marked() else { return };
        self.review_missing_saves();
        let closed = self.drafts.all.iter().filter(|(_, draft)| draft.mark.is_some());
        let near = closed
            .filter(|(_, draft)| self.is_marked(marked, draft.place.folder))
            .map(|(id, _)| *id);
        for id in near.collect::<Vec<_>>() {
            // A copy of several files may make all their names before it fills any.
            if op.marker == Some(Marker::Empty)
                && let Some(emptied) = self.clients_emptying(id).filter(|it| !it.is_overdue)
            {
                emptied.delays_marker = true;
                delay(op, now);
            } else {
                self.send_mark(now, id);
            }
        }
        // The branch's lock is not free until then, so git's tidying must not delay it.
        if let Some(Marker::Branch(repository)) = op.marker {
            self.queue.hurry(|it| it.ancestors.contains(&repository));
        }
    }

    /// Whether a rename is git's way of moving a branch, which also ends its lock on that.
    pub(super) fn moves_branch(&self, from: &Place, to: &Place) -> bool {
        self.settings.is_lock(&from.name) && self.repository_of_branch(to).is_some()
    }

    /// Queues such a rename in two steps. The branch can be held for weeks, and its lock would keep
    /// everyone out of the repository.
    pub(super) fn move_branch(&mut self, now: Now, caller: &Caller, save: Op, lock: &Shown) {
        let branch = save.id;
        self.queue.push_save(save);
        self.clear(now, caller, lock);
        if let Some(turn) = self.queue.last_at(&lock.place.spot()) {
            self.queue.rewrite(turn, |it| (it.drains, it.follows) = (None, Some(branch)));
        }
    }

    /// The client that emptied the draft has had its time to fill it.
    pub fn stop_awaiting_filling(&mut self, now: Now, id: DraftId) {
        let Some(emptied) = self.clients_emptying(id) else { return };
        emptied.is_overdue = true;
        if emptied.delays_marker {
            self.send_mark(now, id);
        }
    }

    fn clients_emptying(&mut self, id: DraftId) -> Option<&mut Emptied> {
        self.judge().emptying_client(id)?;
        self.drafts.all.edit_volatile(&id)?.live.emptied.as_mut()
    }

    fn note_unmarking(&mut self, op: &mut Op) {
        // A temporary file may be on its way to that very name. Its rename counts if it goes elsewhere.
        if op.filling().is_some_and(|(at, ..)| !self.settings.is_temporary(&at.name)) {
            self.queue.confirm_unmarkings(op);
        }
        self.queue.hasten_unmarkings(op);
        let marked = op.taken().and_then(|it| {
            let shown = self.shown_at(&it.at.spot());
            self.marked_from(&it.at, shown.is_some_and(|it| !it.has_content() && !it.is_local))
        });
        if let Some(it @ (Marked::Under(top) | Marked::Near(top))) = marked {
            (op.unmarks, op.may_be_no_marker) = (Some(top), it == Marked::Near(top));
        }
    }

    /// Whether the step at `turn` takes an empty marker from `place`.
    pub(super) fn takes_empty_marker(&self, turn: Turn, place: &Place) -> bool {
        self.shown_before(&place.spot(), turn).is_some_and(|it| it.purpose == Purpose::Placeholder)
            && self.marked_from(place, true).is_some()
    }

    /// Whether the work in `folder` is part of what is `marked`.
    pub(crate) fn is_marked(&self, marked: Marked, folder: FileId) -> bool {
        match marked {
            Marked::Near(top) => folder == top || self.parent_of(folder) == Some(top),
            Marked::Under(top) => self.is_under(folder, top),
        }
    }

    /// What a file at `place` would vouch for. `is_blank` says whether it is new and empty.
    pub(crate) fn marked_from(&self, place: &Place, is_blank: bool) -> Option<Marked> {
        Some(self.marker_at(place, || is_blank)?.of(place.folder, self.parent_of(place.folder)))
    }

    pub(super) fn parent_of(&self, folder: FileId) -> Option<FileId> {
        self.position_of(folder).map(|(parent, _)| parent)
    }

    fn marker(&self, op: &Op) -> Option<Marker> {
        let (at, is_empty) = match &op.action {
            Action::Put(put) if put.kind == Some(SaveKind::Ordinary) => {
                (&put.at, put.filling.content == Content::Empty)
            }
            Action::Move { to, .. } => (to, false),
            // A second `touch` changes only the time.
            Action::SetAttributes { of, patch } if patch.modified_ns.is_some() => (&of.at, false),
            _ => return None,
        };
        if let Some(repository) = self.repository_of_branch(at) {
            return Some(Marker::Branch(repository));
        }
        self.marker_at(at, || {
            is_empty && !self.shown_before(&at.spot(), Turn::MAX).is_some_and(|it| it.has_content())
        })
    }

    /// git keeps its branches below `refs`, which has `HEAD` and `objects` beside it.
    fn repository_of_branch(&self, at: &Place) -> Option<FileId> {
        let beside = ["HEAD", "objects"].map(|it| Name::new(it).expect("it is a name"));
        let mut above = self.lineage(at.folder).into_iter().filter_map(|it| self.position_of(it));
        let (repository, _) = above.find(|(parent, name)| {
            name.as_bytes() == b"refs"
                && beside.iter().all(|it| self.shown_at(&spot_of(*parent, it)).is_some())
        })?;
        (!self.settings.is_lock(&at.name)).then_some(repository)
    }

    fn marker_at(
        &self,
        Place { folder, name }: &Place,
        is_blank: impl Fn() -> bool,
    ) -> Option<Marker> {
        if self.settings.is_lock(name) {
            return None;
        } else if self.settings.is_marker(name) {
            let is_manifest =
                (self.position_of(*folder)).is_some_and(|(_, it)| holds_manifests(it));
            return Some(if is_manifest { Marker::Manifest } else { Marker::Listed });
        }
        // An empty frame claims that frame for a render, and other machines must hear of it at once.
        let is_new =
            is_blank() && !self.settings.is_media(name) && !self.settings.is_temporary(name);
        is_new.then_some(Marker::Empty)
    }
}
