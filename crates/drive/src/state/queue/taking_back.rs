//! Unlinks and renames that were taken back before they were sent, and requests that were given up.
//!
//! A copy of this disk that was made meanwhile still holds such a step. Put back, it would move or
//! delete what has been saved since. So the next change at the name tells the hub of it.

use std::collections::BTreeSet;

use rushes_ledger::limits::{MAX_LISTED_IDS, bound};
use rushes_ledger::{Change, OpId, Place, SaveKind, Spot};

use super::{Action, Op, Queue, Turn};
use crate::Delivery;

/// Past this, only requests that are no leases are noted.
const MAX_UNANSWERED: usize = 256;
/// How many requests of other files one names.
const MAX_NAMED: usize = 8;
/// The hub allows twice as many ids, with those that the operation follows.
const MAX_NAMED_AT_ITS_NAMES: usize = MAX_LISTED_IDS / 2;

/// Finds the rows of the queue's `taken_back` and `removers` by their names.
#[derive(Default)]
pub(super) struct ByName {
    steps: BTreeSet<(Spot, OpId)>,
    removed: BTreeSet<(Spot, OpId)>,
}

fn at(all: &BTreeSet<(Spot, OpId)>, spot: Spot) -> impl Iterator<Item = OpId> {
    let first = (spot.clone(), OpId { incarnation: 0, sequence: 0 });
    all.range(first..).take_while(move |it| it.0 == spot).map(|it| it.1)
}

impl Queue {
    pub(super) fn index_taken_back(&mut self) {
        let steps = self.taken_back.iter().map(|(step, spot)| (spot.clone(), *step)).collect();
        let removed = self.removers.iter().map(|(version, it)| (it.0.clone(), *version)).collect();
        self.by_name = ByName { steps, removed };
    }

    /// Removes an operation that the hub will never be sent.
    pub fn take_back(&mut self, turn: Turn) -> Option<Box<Op>> {
        let op = self.remove(turn)?;
        self.awaited.note(op.id, Delivery::Withdrawn);
        let spot = op.places().next().map(Place::spot);
        let own = op.taken().map(|_| op.id);
        for (step, spot) in op.taken_back.iter().copied().chain(own).zip(spot.iter().cycle()) {
            self.stop_waiting(step);
            self.taken_back.insert(step, spot.clone());
            self.by_name.steps.insert((spot.clone(), step));
        }
        Some(op)
    }

    /// The hub will not hear that the step at `turn` emptied its name.
    pub fn note_removers(&mut self, turn: Turn) {
        let step = &self.ops[&turn];
        if let Some(left) = step.taken().filter(|it| !step.proof.loaded.contains(&it.version)) {
            let (version, spot, own) = (left.version, left.at.spot(), step.proof.uids.clone());
            let mut uids = self.take_removers(version);
            uids.retain(|it| !own.contains(it));
            self.by_name.removed.insert((spot.clone(), version));
            self.removers.insert(version, (spot, [uids, own].concat()));
        }
    }

    fn take_removers(&mut self, version: OpId) -> Vec<u32> {
        let Some((spot, uids)) = self.removers.remove(&version) else { return Vec::new() };
        self.by_name.removed.remove(&(spot, version));
        uids
    }

    /// If one user empties a name and another fills it, they have replaced its version together.
    fn add_removers(&mut self, op: &mut Op) -> Option<()> {
        let (place, replaced) = match &op.action {
            Action::Clear(seen) => (&seen.at, seen.version),
            _ if op.is_kind(SaveKind::Unfinished) || op.is_kind(SaveKind::Journalled) => {
                return None;
            }
            _ => op.put().and_then(|it| Some((&it.at, it.base.version()?)))?,
        };
        // Another version may have come to the name while it seemed empty.
        let removed = Vec::from_iter(at(&self.by_name.removed, place.spot()).chain([replaced]));
        for uid in removed.into_iter().flat_map(|it| self.take_removers(it)) {
            if !op.proof.uids.contains(&uid) {
                op.proof.uids.push(uid);
                op.proof.loaded.retain(|it| *it != replaced);
            }
        }
        Some(())
    }

    /// Nobody waits for this request any longer, but it may still be on its way.
    pub fn note_unanswered(&mut self, request: &Op) {
        // The hub refuses a lease that comes after a later one, and any other lapses.
        let is_needless = request.is_lease() && self.unanswered.len() >= bound(MAX_UNANSWERED);
        if !is_needless && !matches!(request.action, Action::Request(Change::RenewLocks { .. })) {
            self.unanswered.insert(request.id, request.file);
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
        let named =
            own.iter().chain(others.iter().take(bound(MAX_NAMED).saturating_sub(own.len())));
        request.taken_back.extend(named.take(MAX_NAMED_AT_ITS_NAMES).map(|it| *it.0));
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
        let own = op.places().flat_map(|it| at(&self.by_name.steps, it.spot()));
        let room = MAX_NAMED_AT_ITS_NAMES.saturating_sub(op.taken_back.len());
        for step in Vec::from_iter(own.take(room)) {
            op.taken_back.extend(self.stop_waiting(step));
        }
    }

    fn stop_waiting(&mut self, step: OpId) -> Option<OpId> {
        let spot = self.taken_back.remove(&step)?;
        self.by_name.steps.remove(&(spot, step));
        Some(step)
    }
}
