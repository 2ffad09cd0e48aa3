//! Replacements that a user has ordered, as by `rushes import --overwrite`.
//!
//! An order is for one rename of one copy. Until that succeeds, the user's base is as it was.

use rushes_ledger::limits::bound;
use rushes_ledger::{FileId, OpId, Place, Seen};

use crate::state::bases::Owner;
use crate::terms::{IMPORT_PREFIX, Order, Replacing};
use crate::{Caller, Judge, Now, Shown};

/// Each is given just before its rename, so the oldest are those whose renames failed.
const MAX_ORDERS: usize = 4096;

impl Judge {
    pub fn take_order(&mut self, order: Order) {
        self.ordered_copies.retain(|it| it.copy != order.copy);
        self.ordered_copies.truncate(bound(MAX_ORDERS) - 1);
        self.ordered_copies.push_front(order);
    }

    pub fn is_ordered(&self, copy: FileId) -> bool {
        self.ordered_copies.iter().any(|it| it.copy == copy)
    }

    /// Whether `source` is a copy that has changed since it was verified, or one that would replace a
    /// file with no order to say on which base. The user's own base would hide that both had changed.
    pub fn lacks_order(&self, source: &Shown, replaces: bool) -> bool {
        match self.ordered_copies.iter().find(|it| it.copy == source.file) {
            Some(order) => source.version() != Some(order.verified),
            None => replaces && source.place.name.as_bytes().starts_with(IMPORT_PREFIX.as_bytes()),
        }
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
        let order = self.ordered_copies.iter().position(|it| it.copy == file)?;
        let base = match self.ordered_copies.remove(order)?.replacing {
            Replacing::Nothing => None,
            Replacing::Unread => Some(None),
            Replacing::Version(base) => Some(Some(base)),
        };
        self.bases.update(&place.spot(), &[], |memory| {
            memory.records.retain(|record| record.owner != Owner::User(caller.uid));
            memory.misses.retain(|(user, _)| *user != caller.uid);
            memory.catch_up(Owner::User(caller.uid));
        });
        base
    }
}
