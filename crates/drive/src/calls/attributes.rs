//! Modes, times and extended attributes. They make no version, and ride with a save if they can.

use rushes_ledger::{AttributePatch, Attributes, FileId, Spot};
use rushes_programs::Attachment;

use super::reading::not_found;
use crate::state::queue::{Action, Marker, Op, Turn};
use crate::{DraftId, Drive, Errno, NodeId, Now, Stop};

impl Drive {
    /// `draft` is set if the kernel's node is a draft's, whether or not it still has a name.
    pub fn set_attributes(
        &mut self,
        now: Now,
        node: NodeId,
        draft: Option<DraftId>,
        patch: &AttributePatch,
    ) -> Result<(), Stop> {
        self.change_attributes(now, node, draft, patch, false)
    }

    pub(super) fn change_attributes(
        &mut self,
        now: Now,
        node: NodeId,
        draft: Option<DraftId>,
        patch: &AttributePatch,
        is_unconfirmed: bool,
    ) -> Result<(), Stop> {
        self.check_not_read_only(node)?;
        if node == NodeId::ROOT {
            self.standing.root = patched(&self.standing.root, patch)?;
            self.touched_ns
                .retain(|folder, _| *folder != FileId::ROOT || patch.modified_ns.is_none());
            self.record_standing();
            return Ok(());
        }
        // What is set through a draft that is going to be saved is part of that save.
        if let Some((id, draft)) = draft.and_then(|id| Some((id, self.drafts.all.get(&id)?))) {
            let is_time_only = patch.mode.is_none() && patch.xattrs.is_empty();
            let is_outdated =
                draft.basis.base.version() != self.shown_as(node).and_then(|it| it.version());
            let may_not_count =
                self.drafts.is_being_replaced(id) || is_outdated || self.is_conflicted(draft.file);
            if draft.attachment != Attachment::Attached
                || draft.mark.is_some()
                || self.shown_as(node).is_none()
                || (draft.dirty && (is_time_only || may_not_count))
            {
                return self.patch_draft(now, id, patch);
            }
        }
        let shown = self.revalidated(now, node)?;
        let (file, drafts) = (shown.file, self.drafts.ids_of(node));
        let is_marked = self.drafts.of(node).any(|(_, draft)| draft.mark.is_some());
        if let Some(of) = shown.seen().filter(|_| !is_marked)
            && patched(&shown.attributes, patch)? != shown.attributes
        {
            let last = match shown.is_folder() {
                true => self.queue.index.files.last(&file),
                false => self.last_edit_at(&of.at.spot()),
            };
            let is_unconfirmed = is_unconfirmed && !shown.is_local;
            if is_unconfirmed || !last.is_some_and(|turn| self.fold_attributes(now, turn, patch)) {
                self.check(now, &shown.place, Some(&shown))?;
                let action = match shown.is_folder() {
                    true => Action::SetFolderAttributes(patch.clone()),
                    false => Action::SetAttributes { of, patch: patch.clone() },
                };
                let op = self.new_op(now, file, action);
                self.queue.push(Op { is_unconfirmed, ..op });
            }
        } else if let Some(known) = self.mirror.entries.edit(&file) {
            known.changed_ns = now.wall_ns;
        }
        if patch.modified_ns.is_some() {
            self.touched_ns.remove(&file);
        }
        drafts.into_iter().try_for_each(|id| self.patch_draft(now, id, patch))
    }

    pub fn has_temporary_name(&self, node: NodeId) -> bool {
        self.shown_as(node).is_some_and(|it| self.settings.is_temporary(&it.place.name))
    }

    fn patch_draft(&mut self, now: Now, id: DraftId, patch: &AttributePatch) -> Result<(), Stop> {
        let draft = self.drafts.all.edit(&id).ok_or_else(not_found)?;
        draft.attributes = patched(&draft.attributes, patch)?;
        draft.live.changed_ns = now.wall_ns;
        if let Some(mark) = draft.mark.as_mut().filter(|_| !draft.dirty) {
            mark.modified_ns = draft.attributes.modified_ns;
        }
        Ok(())
    }

    fn last_edit_at(&self, spot: &Spot) -> Option<Turn> {
        self.queue.index.names.all(spot).rev().find(|turn| {
            let op = &self.queue.ops[turn];
            op.is_shown() || matches!(op.action, Action::SetAttributes { .. })
        })
    }

    /// Adds the patch to an operation that has attributes to send, if it has not left.
    fn fold_attributes(&mut self, now: Now, turn: Turn, patch: &AttributePatch) -> bool {
        let op = &self.queue.ops[&turn];
        // A marker's new time must also follow the work that has been queued behind it.
        let can_change =
            !op.is_request() && !op.is_unconfirmed && op.marker != Some(Marker::Listed);
        let is_unsent = op.is_local() || (op.progress.never_sent && can_change);
        let Some(op) = is_unsent.then(|| self.queue.ops.edit(&turn)).flatten() else {
            return false;
        };
        match &mut op.action {
            Action::Put(put) => put.filling.attributes.patch(patch),
            Action::MakeFolder { attributes, .. } => attributes.patch(patch),
            Action::SetAttributes { patch: earlier, .. } | Action::SetFolderAttributes(earlier) => {
                earlier.mode = patch.mode.or(earlier.mode);
                earlier.modified_ns = patch.modified_ns.or(earlier.modified_ns);
                earlier.xattrs.extend(patch.xattrs.clone());
            }
            _ => return false,
        }
        op.patched_ns = Some(now.wall_ns);
        true
    }
}

fn patched(attributes: &Attributes, patch: &AttributePatch) -> Result<Attributes, Stop> {
    let mut patched = attributes.clone();
    patched.patch(patch);
    if patched.is_within_limits() {
        Ok(patched)
    } else {
        Err(Errno::NoSpace.because("the file's extended attributes would pass their limit"))
    }
}
