//! Modes, times and extended attributes. They make no version, and ride with a save if they can.

use rushes_ledger::{AttributePatch, Attributes, FileId};

use super::reading::not_found;
use crate::state::drafts::Attachment;
use crate::state::queue::Action;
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
            let is_replacement =
                draft.live.replacing && self.nodes.node(draft.file) != draft.file.into();
            if draft.attachment != Attachment::Attached
                || draft.mark.is_some()
                || (draft.dirty
                    && (is_time_only || is_replacement || self.is_conflicted(draft.file)))
            {
                return self.patch_draft(now, id, patch);
            }
        }
        let file = self.revalidated(now, node)?;
        let place = self.place_of(file).ok_or_else(not_found)?;
        let drafts = self.drafts.ids_of(file);
        let is_marked = self.drafts.of(file).any(|(_, draft)| draft.mark.is_some());
        if let Some(current) = self.current(file).filter(|_| !is_marked)
            && patched(&current.attributes, patch)? != current.attributes
        {
            if !self.fold_attributes(now, file, patch) {
                self.check(now, &place, Some(file))?;
                let base = (!self.is_folder(file)).then_some(current.saved.version);
                let op =
                    self.new_op(now, file, Action::SetAttributes { base, patch: patch.clone() });
                self.queue.push(op);
            }
        } else if let Some(known) = self.mirror.entries.edit_volatile(&file) {
            known.changed_ns = now.wall_ns;
        }
        if patch.modified_ns.is_some() {
            self.touched_ns.remove(&file);
        }
        drafts.into_iter().try_for_each(|id| self.patch_draft(now, id, patch))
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

    /// Adds the patch to the file's last edit, if that has not left.
    fn fold_attributes(&mut self, now: Now, file: FileId, patch: &AttributePatch) -> bool {
        let last = self.queue.index.edits.last(&file);
        let op = last.filter(|turn| {
            let op = &self.queue.ops[turn];
            op.progress.never_sent || op.is_local()
        });
        let Some(op) = op.and_then(|turn| self.queue.ops.edit(&turn)) else { return false };
        op.queued_ns = now.wall_ns;
        match &mut op.action {
            Action::Save(save) => save.attributes.patch(patch),
            Action::MakeFolder { attributes, .. } => attributes.patch(patch),
            Action::SetAttributes { patch: earlier, .. } => {
                earlier.mode = patch.mode.or(earlier.mode);
                earlier.modified_ns = patch.modified_ns.or(earlier.modified_ns);
                earlier.xattrs.extend(patch.xattrs.clone());
            }
            _ => return false,
        }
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
