//! A save that a writer makes before it goes, as by `fsync`, is *open*: colleagues' watchers hear of a
//! write, and not of a close. The writer's last save ends that. If it makes none, an operation does.

use rushes_ledger::{AttributePatch, Seen};

use crate::state::queue::{Action, Op};
use crate::{DraftId, Drive, Now};

impl Drive {
    /// Call it whenever a writer of the draft has gone, or a snapshot of it has come back.
    pub(super) fn close_version_if_left(&mut self, now: Now, id: DraftId) {
        let Some(draft) = self.drafts.all.get(&id).filter(|it| it.is_open) else { return };
        let has_writer = draft.live.opened_by.is_some_and(|it| draft.live.handles.contains(&it));
        if has_writer || draft.live.tickets > 0 || draft.mark.is_some() {
            return;
        }
        let (file, at, is_detached) = (draft.file, draft.place.clone(), draft.is_detached());
        let version = draft.basis.base.version();
        self.drafts.relink(id, |it| it.is_open = false);
        let is_anothers =
            self.drafts.ids_at(&at.spot()).iter().any(|it| self.drafts.all[it].is_open);
        let Some(version) = version.filter(|_| !is_detached && !is_anothers) else { return };
        let unsent = self.queue.last_at(&at.spot()).filter(|it| {
            let op = &self.queue.ops[it];
            op.is_open && op.progress.never_sent
        });
        if let Some(op) = unsent.and_then(|it| self.queue.ops.edit(&it)) {
            op.is_open = false;
            return;
        }
        // To a program nothing has changed, so the file's ctime stays.
        let queued_ns = self.shown_at(&at.spot()).map_or(now.wall_ns, |it| it.changed_ns);
        let (of, patch) = (Seen { at, version }, AttributePatch::ending());
        let op = self.new_op(now, file, Action::SetAttributes { of, patch });
        self.queue.push(Op { queued_ns, ..op });
    }
}
