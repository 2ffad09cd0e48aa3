//! Which of a program's changes can be committed before its call returns, and whether they have been.
//!
//! Each operation that these calls return is awaited, until [`Drive::stop_awaiting`] is given it.

use rushes_ledger::limits::bound;
use rushes_ledger::{FileId, OpId, Place, Spot};
use rushes_programs::is_backup_place;

use crate::state::queue::{Action, Op, Turn};
use crate::{DraftId, Drive, NodeId, Now};

/// Only moves to another project are looked up there, and Linux lets a mount make one at a time.
const MAX_LATELY_REFUSED: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// A verdict may still come by itself, if only once the hub is back.
    Undecided,
    Held,
    /// Or set aside here, or nobody knows what has become of it.
    Refused,
    /// Another call has taken it back, and may have queued something in its place.
    Withdrawn,
    /// The hub has it, as a version or as the side of a conflict.
    Recorded,
}

/// What a call vouches for, whichever call queued it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// The last changes to the node and its name.
    Change(NodeId),
    /// Also that no save of it has been set aside.
    Content(NodeId),
    /// Every change of a name directly in the folder, deletions too.
    Names(NodeId),
}

impl Drive {
    /// For [`Self::await_queued_since`].
    pub fn queue_end(&self) -> u64 {
        self.queue.next_turn
    }

    /// The changes that a call has just queued, but for those that it need not wait for.
    pub fn await_queued_since(&mut self, end: u64) -> Vec<OpId> {
        // A deletion may be the first step of a save, and a backup is left out if it is in the way.
        let counts = |op: &Op| {
            let is_backup =
                op.backup_of.is_some() || op.put().is_some_and(|it| it.backup_of.is_some());
            !matches!(op.action, Action::Clear(_)) && !is_backup && self.may_go_at_once(op)
        };
        let turns = self.queue.ops.range(end..).filter(|(_, op)| counts(op)).map(|it| *it.0);
        self.await_turns_of(Vec::from_iter(turns))
    }

    /// Ends the delays of awaited changes. A deletion keeps a moment in which it can still be joined.
    pub fn hasten_awaited(&mut self, ops: &[OpId]) {
        let mut vacating = Vec::new();
        for turn in Vec::from_iter(ops.iter().filter_map(|it| self.queue.turn_of(*it))) {
            let op = &self.queue.ops[&turn];
            let file = op.file;
            if matches!(op.action, Action::Clear(_)) || is_move_to_backup(op) {
                vacating.push(op.id);
            } else if op.progress.delayed_at.is_some() {
                self.queue.hasten(turn);
            }
            self.confirm_stream_removals(file, turn);
        }
        if !vacating.is_empty() {
            vacating.sort();
            self.queue.hurry(|op| vacating.binary_search(&op.id).is_ok());
        }
    }

    /// Sends what the subject stands for without delay, and returns that.
    pub fn send_at_once(&mut self, now: Now, subject: Subject) -> Vec<OpId> {
        let mut turns = Vec::new();
        let (Subject::Change(node) | Subject::Content(node) | Subject::Names(node)) = subject;
        if let (Subject::Names(_), Some(folder)) = (subject, self.nodes.file(node)) {
            turns = self.changes_within(folder);
        }
        turns.extend(self.last_changes_of(now, node));
        if let Subject::Content(_) | Subject::Names(_) = subject {
            turns.extend(self.moves_that_lead_to(node));
        }
        let ops = self.await_turns_of(turns);
        self.hasten_awaited(&ops);
        ops
    }

    /// Those that have given the node its path and may still be queued, as their calls did not wait, or failed.
    fn moves_that_lead_to(&self, node: NodeId) -> Vec<Turn> {
        let Some(shown) = self.shown_as(node).filter(|it| !it.is_local) else { return Vec::new() };
        let (index, op) = (&self.queue.index, |turn: &Turn| &self.queue.ops[turn]);
        let own = index.names.last(&shown.place.spot()).filter(|it| is_move_to_backup(op(it)));
        let above = self.lineage(shown.place.folder).into_iter();
        let above = above.filter_map(|it| index.placements.last(&it));
        above.filter(|it| self.may_go_at_once(op(it))).chain(own).collect()
    }

    fn changes_within(&self, folder: FileId) -> Vec<Turn> {
        let counts = |op: &Op| {
            self.may_go_at_once(op) || (op.taken()).is_some_and(|it| !self.is_scratch(&it.at))
        };
        self.queue.index.within.all(&folder).filter(|it| counts(&self.queue.ops[it])).collect()
    }

    /// A `close` that may not have been its program's last keeps its mark. But an ephemeral
    /// workstation may have no later chance to send that, and a new empty file replaces nothing.
    fn last_changes_of(&mut self, now: Now, node: NodeId) -> Vec<Turn> {
        let Some(shown) = self.shown_as(node) else {
            // It has been replaced or removed while it was open.
            let kept = self.drafts.of(node).filter(|(_, it)| it.has_history());
            let last = kept.filter_map(|(_, it)| self.queue.index.names.last(&it.place.spot()));
            return last.filter(|it| self.may_go_at_once(&self.queue.ops[it])).collect();
        };
        if shown.is_local || self.is_scratch(&shown.place) {
            return Vec::new();
        }
        for id in self.drafts.ids_of(node) {
            let draft = &self.drafts.all[&id];
            let may_go_on = draft.mark.as_ref().is_some_and(|it| {
                it.is_doubtful && !(draft.is_new() && it.saved.content.size() == 0)
            });
            if self.drafts.doubted_until(draft).is_some() {
                self.send_before_sambas_answer(now, id);
            } else if (!may_go_on || self.settings.is_ephemeral)
                && !self.judge().awaits_child(draft)
            {
                self.send_mark(now, id);
            }
        }
        // A folder's attributes are queued by its id alone.
        let by_id = self.queue.index.files.last(&shown.file).filter(|_| shown.is_folder());
        let turns = [self.queue.index.names.last(&shown.place.spot()), by_id].into_iter();
        turns.flatten().filter(|it| self.may_go_at_once(&self.queue.ops[it])).collect()
    }

    /// Only that answer shows whether a client asked for the `close`, so the save may have to be put
    /// back. A bare emptying stays here, as its client may open the file again to fill it.
    fn send_before_sambas_answer(&mut self, now: Now, id: DraftId) {
        let draft = &self.drafts.all[&id];
        if draft.mark.is_some() && self.judge().emptying_client(id).is_none() {
            let saved = self.shown_before(&draft.place.spot(), Turn::MAX).and_then(|it| it.saved);
            self.keep_replaced(id, saved.map(|it| it.content));
            self.send_mark(now, id);
        }
    }

    /// Whatever may be only half of a save keeps its delay: a scratch file, a move to a backup's
    /// name, and the removal of a stream.
    fn may_go_at_once(&self, op: &Op) -> bool {
        let is_scratch = op.places().last().is_some_and(|it| self.is_scratch(it));
        let is_half = is_scratch || op.is_unconfirmed || is_move_to_backup(op);
        !(op.is_local() || op.is_request() || is_half)
    }

    /// An ephemeral workstation may have no later chance to send one.
    fn is_scratch(&self, place: &Place) -> bool {
        self.settings.is_temporary(&place.name) && !self.settings.is_ephemeral
    }

    fn await_turns_of(&mut self, turns: Vec<Turn>) -> Vec<OpId> {
        let ops = Vec::from_iter(turns.iter().map(|it| self.queue.ops[it].id));
        ops.iter().for_each(|it| self.queue.awaited.begin(*it));
        ops
    }

    pub fn stop_awaiting(&mut self, ops: &[OpId]) {
        ops.iter().for_each(|it| self.queue.awaited.end(*it));
    }

    /// Whether the subject is one that colleagues see.
    pub fn is_shared(&self, subject: Subject) -> bool {
        let (Subject::Change(node) | Subject::Content(node) | Subject::Names(node)) = subject;
        self.shown_as(node).is_none_or(|it| !it.is_local)
    }

    /// Whether the hub lacks a save of the subject that is no longer in the queue.
    pub fn is_set_aside(&self, subject: Subject) -> bool {
        let Subject::Content(node) = subject else { return false };
        if !self.unsaved.is_empty() && self.spot_of(node).is_some_and(|it| self.is_unsaved(&it)) {
            return true;
        }
        let mut missing = self.queue.missing.iter();
        missing.any(|(kept, it)| {
            !it.is_contested
                && self.queue.kept_at(*kept).is_some()
                && self.spot_of(node).is_some_and(|spot| spot == it.at)
        })
    }

    /// The draft's file stays at its last save. A shell or an exit does not hear of that, so a later
    /// `fsync` must.
    pub(super) fn note_unsaved(&mut self, id: DraftId) {
        let outdated = self.unsaved.keys().filter(|it| !self.is_unsaved(it)).cloned();
        Vec::from_iter(outdated).iter().for_each(|it| _ = self.unsaved.remove(it));
        let spot = self.place_of_work(id).map(|it| it.spot());
        if let Some(spot) = spot
            && let Some(version) = self.shown_at(&spot).and_then(|it| it.version())
        {
            self.unsaved.insert(spot, version);
        }
    }

    fn is_unsaved(&self, spot: &Spot) -> bool {
        let shown = || self.shown_at(spot)?.version();
        self.unsaved.get(spot).is_some_and(|it| shown() == Some(*it))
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

    /// For an operation that is awaited.
    pub fn delivery_of(&self, op: OpId) -> Delivery {
        match self.queue.turn_of(op) {
            Some(turn) if self.queue.is_stuck(turn) => Delivery::Held,
            Some(_) => Delivery::Undecided,
            None => self.queue.awaited.outcome_of(op),
        }
    }

    pub(crate) fn note_refused(&mut self, op: OpId) {
        self.lately_refused.truncate(bound(MAX_LATELY_REFUSED) - 1);
        self.lately_refused.push_front(op);
    }
}

fn is_move_to_backup(op: &Op) -> bool {
    op.taken().zip(op.filling()).is_some_and(|(from, (to, ..))| is_backup_place(to, &from.at))
}
