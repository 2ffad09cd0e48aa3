//! Unlinks and renames that were taken back before they were sent.
//!
//! A copy of this disk that was made meanwhile still holds such a step. Put back, it would move or
//! delete what has been saved since. So the next change at the name tells the hub of it.

use rushes_ledger::Place;

use super::{Op, Queue, Turn};

/// Only a name that is never changed again leaves one waiting, and then a repeat does no harm.
const MAX_WAITING: usize = 256;
/// For each operation.
const MAX_NAMED: usize = 8;

impl Queue {
    /// Removes an operation that the hub will never be sent.
    pub fn take_back(&mut self, turn: Turn) -> Option<Box<Op>> {
        let op = self.remove(turn)?;
        let spot = op.places().next().map(Place::spot);
        let own = op.taken().map(|_| op.id);
        for step in op.taken_back.iter().copied().chain(own) {
            spot.clone().into_iter().for_each(|spot| self.taken_back.insert(step, spot));
        }
        while self.taken_back.len() > MAX_WAITING
            && let Some(&first) = self.taken_back.keys().next()
        {
            self.taken_back.remove(&first);
        }
        Some(op)
    }

    pub(super) fn add_taken_back(&mut self, op: &mut Op) {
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
