//! Looking a name up in a very wide folder that has never been listed.
//!
//! The hub sends a stretch of names around it, and the feed keeps that current. The next is asked for as
//! programs near its end, so read-ahead finds its frames. Listing or changing the folder needs all of it.

use rushes_ledger::limits::bound;
use rushes_ledger::{FileId, NameKey, Position, Spot, Stretch};

use crate::state::mirror::{Freshness, Keys, Listed};
use crate::{Drive, Now, Task};

/// A program that needs more is going through the folder.
const MAX_STRETCHES: usize = 16;

fn covers((from, until): &Keys, key: &NameKey) -> bool {
    from <= key && until.as_ref().is_none_or(|until| key < until)
}

impl Drive {
    /// No stretch is mixed with older entries, which only a whole listing can clear away.
    pub(super) fn may_list_in_part(&self, folder: FileId) -> bool {
        let has_room = self.mirror.listings.get(&folder).is_none_or(|it| match it.freshness {
            Freshness::InPart => it.stretches.len() < bound(MAX_STRETCHES),
            _ if self.listings.is_asked(folder) => !it.was_shown(),
            _ => !it.was_shown() && self.mirror.entries.count_in(folder) == 0,
        });
        has_room && folder != FileId::ROOT && self.queue.index.under.last(&folder).is_none()
    }

    /// How fresh one name is, in a folder whose listing is not complete. `None` if it is unknown.
    pub(super) fn visit_stretch(
        &mut self,
        now: Now,
        folder: FileId,
        key: &NameKey,
    ) -> Option<Freshness> {
        let listing = self.mirror.listings.edit_volatile(&folder).filter(|it| it.is_partial)?;
        listing.used = Some(now.steady);
        let is_listed = listing.stretches.iter().any(|it| covers(&it.all, key));
        if listing.freshness != Freshness::InPart || !is_listed {
            return self.mirror.at(&Spot { folder, key: key.clone() }).map(|_| Freshness::Stale);
        }
        if self.online && !listing.stretches.iter().any(|it| covers(&it.middle, key)) {
            self.ask_around(folder, self.may_list_in_part(folder).then_some(key));
        }
        Some(Freshness::Followed)
    }

    /// May answer [`Task::ListAround`].
    pub fn handle_stretch(&mut self, now: Now, folder: FileId, at: Position, stretch: Stretch) {
        let Some(asked) = self.listings.asked.get_mut(&folder) else { return };
        let key = asked
            .around
            .take()
            .filter(|_| at.index >= asked.at_least.max(self.mirror.trusted_from));
        let Some(key) = key.filter(|_| self.may_list_in_part(folder)) else {
            return self.tasks.push_back(Task::List(folder.into()));
        };
        let Stretch { from, until, entries } = stretch;
        let before = entries.partition_point(|it| it.key() < key);
        let key_at = |index: usize| entries.get(index).map(|it| it.key());
        let start = key_at(before / 2).filter(|_| before > 0).unwrap_or(key);
        let end = until.as_ref().and(key_at((entries.len() * 3 / 4).max(before + 1)));
        let listed = Listed { middle: (start, end.or(until.clone())), all: (from, until) };
        self.take_listed(now, folder, at, entries);
        if let Some(listing) = self.mirror.listings.edit(&folder) {
            (listing.is_partial, listing.freshness) = (true, Freshness::InPart);
            (listing.listed_at, listing.used) = (at.index, Some(now.steady));
            listing.stretches.push(listed);
        }
        self.listings.note_answered(folder);
        self.evict_folders(folder);
    }
}
