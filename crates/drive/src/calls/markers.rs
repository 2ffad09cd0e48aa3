//! Which changes are markers, such as a `DONE` file beside a render.

use rushes_ledger::{FileId, Name, SaveKind};

use crate::state::drafts::Draft;
use crate::state::queue::{Action, Marker, Op, Turn};
use crate::{Content, Drive, Now};

impl Drive {
    /// For an operation that is about to be queued. If it is a marker, this first queues the saves
    /// near it that have been closed and not yet released.
    pub(super) fn note_if_marker(&mut self, now: Now, op: &mut Op) {
        self.note_if_lock(op);
        op.marker = self.marker(op);
        let Some(folder) = op.marked_folder() else { return };
        let closed = self.drafts.all.iter().filter(|(_, draft)| draft.mark.is_some());
        let near = closed.filter(|(_, draft)| self.is_near(draft, folder)).map(|(id, _)| *id);
        for id in near.collect::<Vec<_>>() {
            self.send_mark(now, id);
        }
    }

    /// Whether a marker in `folder` follows the draft's saves.
    pub(super) fn is_near(&self, draft: &Draft, folder: FileId) -> bool {
        self.is_marked_from(folder, draft.place.folder)
    }

    /// Whether a marker in `folder` vouches for the work in `other`.
    pub(crate) fn is_marked_from(&self, folder: FileId, other: FileId) -> bool {
        other == folder || self.parent_of(other) == Some(folder)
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
        self.marker_named(&at.name, || {
            is_empty && !self.shown_before(&at.spot(), Turn::MAX).is_some_and(|it| it.has_content())
        })
    }

    /// `is_blank` says whether the file is new and empty.
    pub(super) fn marker_named(&self, name: &Name, is_blank: impl Fn() -> bool) -> Option<Marker> {
        if self.settings.is_lock(name) {
            return None;
        } else if self.settings.is_marker(name) {
            return Some(Marker::Listed);
        }
        // An empty frame claims that frame for a render, and other machines must hear of it at once.
        let is_new =
            is_blank() && !self.settings.is_media(name) && !self.settings.is_temporary(name);
        is_new.then_some(Marker::Empty)
    }
}
