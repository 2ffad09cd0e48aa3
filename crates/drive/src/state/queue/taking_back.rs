//! Unlinks and renames that were taken back before they were sent, and requests that were given up.
//!
//! A copy of this disk that was made meanwhile still holds such a step. Put back, it would move or
//! delete what has been saved since. So the next change at the name tells the hub of it.

use rushes_ledger::{Change, OpId, Place, SaveKind, Spot};
use rushes_rows::Table;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Action, Op, Queue, Turn};
use crate::Delivery;

/// Only a name that is never changed again leaves one waiting, and then a repeat does no harm.
const MAX_WAITING: usize = 256;
/// For each operation.
const MAX_NAMED: usize = 8;

impl Queue {
    /// Removes an operation that the hub will never be sent.
    pub fn take_back(&mut self, turn: Turn) -> Option<Box<Op>> {
        let op = self.remove(turn)?;
        self.awaited.note(op.id, Delivery::Withdrawn);
        let spot = op.places().next().map(Place::spot);
        let own = op.taken().map(|_| op.id);
        for step in op.taken_back.iter().copied().chain(own) {
            spot.clone().into_iter().for_each(|spot| self.taken_back.insert(step, spot));
        }
        trim(&mut self.taken_back);
        Some(op)
    }

    /// The hub will not hear that the step at `turn` emptied its name.
    pub fn note_removers(&mut self, turn: Turn) {
        let step = &self.ops[&turn];
        if let Some(left) = step.taken().filter(|it| !step.proof.loaded.contains(&it.version)) {
            let earlier = self.removers.remove(&left.version).into_iter().flat_map(|it| it.1);
            let others = earlier.filter(|it| !step.proof.uids.contains(it));
            let uids = others.chain(step.proof.uids.clone()).collect();
            self.removers.insert(left.version, (left.at.spot(), uids));
            trim(&mut self.removers);
        }
    }

    /// If one user empties a name and another fills it, they have replaced its version together.
    fn add_removers(&mut self, op: &mut Op) -> Option<()> {
        let (at, replaced) = match &op.action {
            Action::Clear(seen) => (&seen.at, seen.version),
            _ if op.is_kind(SaveKind::Unfinished) || op.is_kind(SaveKind::Journalled) => {
                return None;
            }
            _ => op.put().and_then(|it| Some((&it.at, it.base.version()?)))?,
        };
        // Another version may have come to the name while it seemed empty.
        let is_here = |it: &(&OpId, &(Spot, _))| *it.0 == replaced || it.1.0 == at.spot();
        let removed = Vec::from_iter(self.removers.iter().filter(is_here).map(|it| *it.0));
        for uid in removed.iter().filter_map(|it| self.removers.remove(it)).flat_map(|it| it.1) {
            if !op.proof.uids.contains(&uid) {
                op.proof.uids.push(uid);
                op.proof.loaded.retain(|it| *it != replaced);
            }
        }
        Some(())
    }

    /// Nobody waits for this request any longer, but it may still be on its way.
    pub fn note_unanswered(&mut self, request: &Op) {
        if !matches!(request.action, Action::Request(Change::RenewLocks { .. })) {
            self.unanswered.insert(request.id, request.file);
            trim(&mut self.unanswered);
        }
    }

    /// The hub now has a verdict on it, and on those that it named.
    pub fn note_answered(&mut self, request: &Op) {
        request
            .taken_back
            .iter()
            .chain([&request.id])
            .for_each(|it| _ = self.unanswered.remove(it));
    }

    /// Names the requests that were given up, those of its own file first, so that none can follow it.
    pub(super) fn overtake_unanswered(&mut self, request: &mut Op) {
        let given_up = self.unanswered.iter().filter(|(id, _)| self.turn_of(**id).is_none());
        let (own, others): (Vec<_>, Vec<_>) = given_up.partition(|it| *it.1 == request.file);
        request.taken_back.extend(own.iter().chain(&others).take(MAX_NAMED).map(|it| *it.0));
        // A crash would give it up unseen. A lease then lapses by itself.
        if !request.is_lease() {
            self.note_unanswered(request);
        }
    }

    pub(super) fn add_taken_back(&mut self, op: &mut Op) {
        self.add_removers(op);
        if self.taken_back.is_empty() || op.is_local() {
            return;
        }
        let spots = Vec::from_iter(op.places().map(Place::spot));
        let steps = self.taken_back.iter().filter(|(_, spot)| spots.contains(spot));
        let room = MAX_NAMED.saturating_sub(op.taken_back.len());
        for step in Vec::from_iter(steps.take(room).map(|(step, _)| *step)) {
            self.taken_back.remove(&step);
            op.taken_back.push(step);
        }
    }
}

fn trim<const TAG: u8>(table: &mut Table<TAG, OpId, impl Serialize + DeserializeOwned>) {
    while table.len() > MAX_WAITING
        && let Some(&first) = table.keys().next()
    {
        table.remove(&first);
    }
}
