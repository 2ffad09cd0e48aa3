//! Which of a program's changes can be committed before its call returns.

use rushes_ledger::{OpId, Spot};
use rushes_programs::is_backup_place;

use crate::{Drive, NodeId, Now};

/// A waiting call looks after each of the hub's answers, and this is several answers' worth.
const MAX_LATELY_REFUSED: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// A verdict may still come by itself, if only once the hub is back.
    Undecided,
    Held,
    /// Or set aside here, as it cannot be sent.
    Refused,
    /// The hub has it, as a version or as the side of a conflict.
    Recorded,
}

impl Drive {
    /// Sends the last changes to the node and its name without delay, and returns them.
    ///
    /// Whatever may be only half of a save keeps its delay: a scratch file, a move to a backup's
    /// name, the removal of a stream, and a `close` that may not have been its program's last. But
    /// an ephemeral workstation may have no later chance to send a scratch file, or that `close`.
    pub fn send_at_once(&mut self, now: Now, node: NodeId) -> Vec<OpId> {
        let Some(shown) = self.shown_as(node).filter(|it| !it.is_local) else { return Vec::new() };
        let place = &shown.place;
        if self.settings.is_temporary(&place.name) && !self.settings.is_ephemeral {
            return Vec::new();
        }
        for id in self.drafts.ids_of(node) {
            let draft = &self.drafts.all[&id];
            let may_go_on = draft.mark.as_ref().is_some_and(|it| it.is_doubtful);
            let is_doubtful = (may_go_on && !self.settings.is_ephemeral)
                || self.drafts.doubted_until(draft).is_some();
            if !is_doubtful && !self.judge().awaits_child(draft) {
                self.send_mark(now, id);
            }
        }
        // A folder's attributes are queued by its id alone.
        let by_id = self.queue.index.files.last(&shown.file).filter(|_| shown.is_folder());
        let turns = [self.queue.index.names.last(&place.spot()), by_id];
        let send = |turn| {
            let op = &self.queue.ops[&turn];
            if op.is_unconfirmed || op.taken().is_some_and(|from| is_backup_place(place, &from.at))
            {
                return None;
            }
            let id = op.id;
            if op.progress.delayed_at.is_some() {
                self.queue.hasten(turn);
            }
            self.confirm_stream_removals(shown.file, turn);
            Some(id)
        };
        turns.into_iter().flatten().filter_map(send).collect()
    }

    pub fn spot_of(&self, node: NodeId) -> Option<Spot> {
        Some(self.shown_as(node)?.place.spot())
    }

    /// Tells whether a name has a save, or any other change of its file, that will commit by itself.
    /// Making it can take a pass over the queue.
    pub fn sending(&self) -> impl Fn(&Spot) -> bool {
        let stuck = self.queue.behind_holds();
        move |spot| {
            let mut drafts = self.drafts.ids_at(spot).into_iter().map(|it| &self.drafts.all[&it]);
            let is_on_its_way =
                |turn| !self.queue.ops[&turn].is_local() && !stuck.contains_key(&turn);
            self.can_commit()
                && (drafts.any(|it| it.mark.is_some() && !it.is_local)
                    || self.queue.last_at(spot).is_some_and(is_on_its_way))
        }
    }

    pub fn delivery_of(&self, op: OpId) -> Delivery {
        match self.queue.turn_of(op) {
            Some(turn) if self.queue.is_stuck(turn) => Delivery::Held,
            Some(_) => Delivery::Undecided,
            None if self.lately_refused.contains(&op) => Delivery::Refused,
            None => Delivery::Recorded,
        }
    }

    pub(crate) fn note_refused(&mut self, op: OpId) {
        self.lately_refused.truncate(MAX_LATELY_REFUSED - 1);
        self.lately_refused.push_front(op);
    }
}
