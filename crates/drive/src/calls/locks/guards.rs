//! Handles that are opened first and locked afterwards, and have seen nothing of their file: a log's
//! appender, or `exec 9>job.lock; flock 9`. What the last holder saved meanwhile does not outdate them.

use rushes_ledger::Base;
use rushes_programs::{Attachment, Cut, Shown};

use crate::{DraftId, Drive, HandleId, Need, NodeId, Now, Saved, Stop};

impl Drive {
    /// After `Stale`, for a draft whose handles have seen none of its bytes. Unless they have emptied
    /// it, `start_over` must give it those of the newest version, and say whether it has. Returns
    /// whether to lock again.
    pub fn move_to_newest(
        &mut self,
        now: Now,
        node: NodeId,
        id: DraftId,
        start_over: impl FnOnce(&Saved) -> bool,
    ) -> Result<bool, Need> {
        let (saved, attributes) = match self.writable(now, None, node) {
            Ok(Shown { saved: Some(saved), attributes, .. }) => (saved, attributes),
            Err(Stop::Need(need)) => return Err(need),
            _ => return Ok(false),
        };
        let Some(draft) = self.drafts.all.edit_volatile(&id) else { return Ok(false) };
        let version = Some(saved.version);
        if draft.attachment != Attachment::Attached
            || draft.live.grown_from == version
            || draft.mark.is_some()
        {
            return Ok(false);
        }
        if draft.dirty {
            // Its base stays. The lock moves that too, unless one of its writers has read the file.
            let mut unsaved = draft.live.handles.iter().map(|it| &self.drafts.handles[it].unsaved);
            let is_emptied = !draft.live.written
                && unsaved.all(|it| it.change.is_none() || it.has_only_emptied());
            draft.live.grown_from = if is_emptied { version } else { draft.live.grown_from };
            return Ok(is_emptied);
        }
        let has_moved = start_over(&saved);
        if has_moved {
            (draft.basis, draft.live.grown_from) = (Base::Edited(saved.version).into(), version);
            draft.attributes = attributes;
        }
        Ok(has_moved)
    }

    /// Call it with each answer of [`Self::lock`]. A handle that has only emptied its file in order
    /// to lock it saves nothing while it is without that lock: the file is another machine's to write.
    pub fn note_lock_answer(&mut self, handle: HandleId, answer: &Result<(), Stop>) {
        let Some(unsaved) = self.drafts.handles.get_mut(&handle).map(|it| &mut it.unsaved) else {
            return;
        };
        if unsaved.has_only_emptied() && unsaved.cut.is_none_or(|it| it == Cut::Launcher) {
            unsaved.cut = answer.is_err().then_some(Cut::Launcher);
        }
    }
}
