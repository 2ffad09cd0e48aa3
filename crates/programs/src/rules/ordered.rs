//! Replacements that a user has ordered, as by `rushes import --overwrite`.
//!
//! An order is for one rename of one copy. Until that succeeds, the user's base is as it was.

use rushes_ledger::{FileId, OpId, Place, Seen};

use crate::state::bases::Owner;
use crate::{Caller, Judge, Now};

/// Each is given just before its rename, so the oldest are those whose renames failed.
const MAX_ORDERS: usize = 4096;

impl Judge {
    /// The user means `copy` to replace a file, whatever that holds. Renamed there by a program with
    /// no base of its own, it is a save of a file that was never read, so the author is told.
    /// With a `base`, it is a save on that version instead, whatever its program knows.
    pub fn order_replacement(&mut self, copy: FileId, base: Option<OpId>) {
        self.ordered_copies.retain(|it| it.0 != copy);
        self.ordered_copies.truncate(MAX_ORDERS - 1);
        self.ordered_copies.push_front((copy, base));
    }

    /// A command has had the hub move a copy to a free name.
    pub fn note_ordered_move(&mut self, now: Now, user: &Caller, left: &Seen, arrived: &Seen) {
        self.note_placed(now, user, &arrived.at, Some(arrived.version));
        self.carry_bases(now, user, left, arrived, false);
    }

    /// `file` is being renamed to `place`, and nothing can stop that any more. Returns the order's base,
    /// if there is an order.
    pub fn follow_order(
        &mut self,
        caller: &Caller,
        file: FileId,
        place: &Place,
    ) -> Option<Option<OpId>> {
        let order = self.ordered_copies.iter().position(|it| it.0 == file)?;
        let (_, base) = self.ordered_copies.remove(order)?;
        self.bases.update(&place.spot(), &[], |memory| {
            memory.records.retain(|record| record.owner != Owner::User(caller.uid));
            memory.misses.retain(|(user, _)| *user != caller.uid);
            memory.catch_up(Owner::User(caller.uid));
        });
        Some(base)
    }
}
