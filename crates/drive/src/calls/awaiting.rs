//! Which of a program's changes can be committed before its call returns.

use rushes_ledger::OpId;
use rushes_programs::is_backup_place;

use crate::{Drive, NodeId, Now};

impl Drive {
    /// Sends the last change to the node's name without delay, and returns it.
    ///
    /// Whatever may be only half of a save keeps its delay: a scratch file, a move to a backup's
    /// name, and a `close` that may not have been its program's last.
    pub fn send_at_once(&mut self, now: Now, node: NodeId) -> Option<OpId> {
        let place = self.shown_as(node).filter(|it| !it.is_local)?.place;
        if self.settings.is_temporary(&place.name) {
            return None;
        }
        for id in self.drafts.ids_of(node) {
            let draft = &self.drafts.all[&id];
            let is_doubtful = draft.mark.as_ref().is_some_and(|it| it.is_doubtful)
                || self.drafts.doubted_until(draft).is_some();
            if !is_doubtful && !self.judge().awaits_child(draft) {
                self.send_mark(now, id);
            }
        }
        let turn = self.queue.index.names.last(&place.spot())?;
        let op = &self.queue.ops[&turn];
        if op.taken().is_some_and(|from| is_backup_place(&place, &from.at)) {
            return None;
        }
        let id = op.id;
        if op.progress.delayed_at.is_some() {
            self.queue.hasten(turn);
        }
        Some(id)
    }

    /// Whether a verdict may still come by itself, if only once the hub is back.
    pub fn is_undecided(&self, op: OpId) -> bool {
        self.queue.turn_of(op).is_some_and(|turn| !self.queue.is_stuck(turn))
    }
}
