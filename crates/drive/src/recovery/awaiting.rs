//! Keeps the view from going back: the hub's word is not taken where it is older than what was seen.

use std::collections::BTreeSet;
use std::time::Duration;

use rushes_ledger::limits::MAX_SUBMISSIONS;
use rushes_ledger::{Entry, FileId, Reservation, ReservationId, Update};

use super::Recovery;
use super::doubts::Sighting;
use crate::state::mirror::Freshness;
use crate::{Drive, Now};

/// A file that one batch changes many times gets a millisecond for each, and so can look later than
/// the file that then took its name.
const MAX_STAMP_LEAD: Duration = Duration::from_millis(MAX_SUBMISSIONS as u64);

impl Drive {
    pub(super) fn doubt_everything(&mut self) {
        let doubts = &mut self.recovery.doubts;
        doubts.explained.clear();
        doubts.at_hub.clear();
        doubts.earlier.clear();
        doubts.left_at_hub.clear();
        doubts.settled_at.clear();
        self.recovery.evicted.doubt_all();
        let listed = self.mirror.listings.iter().filter(|(_, listing)| listing.complete);
        listed.for_each(|(folder, _)| doubts.folders.insert(*folder, ()));
        self.reservations.active.keys().for_each(|id| doubts.reservations.insert(*id, ()));
        // A folder's first listing can have brought one back.
        let departures = doubts.departures.iter().map(|(file, (_, seen))| (*file, seen.clone()));
        for (file, seen) in Vec::from_iter(departures) {
            let last = self.recovery.moves.last_from(&seen.place.spot());
            match self.mirror.entry(file) {
                Some(_) if last.is_some_and(|it| it.left_by >= seen.left_by) => {}
                Some(entry) => self.recovery.moves.note(&seen.place, seen.left_by, entry),
                None => _ = doubts.await_file(file, seen),
            }
        }
    }

    /// The updates that are not from before something that was seen here.
    pub(crate) fn believable(&mut self, now: Now, mut updates: Vec<Update>) -> Vec<Update> {
        if !updates.is_empty() {
            self.recovery.unanswered.note_news();
        }
        if !self.recovery.resending.is_over() {
            updates.retain(|update| !self.ignores_as_passing(update));
        }
        if !self.recovery.doubts.is_empty() {
            updates.retain(|update| {
                let Some((file, seen)) = self.contradiction(update) else { return true };
                self.disbelieve(now, update.folder(), file, seen);
                if let Update::Present(entry) = update
                    && entry.id == file
                {
                    self.recovery.doubts.note_at_hub(entry);
                }
                false
            });
        }
        updates
    }

    /// Whether it fills a name that was seen empty after a change that this machine has yet to send
    /// again. A file that came and went in one batch was never seen here, so it is in no doubt.
    fn ignores_as_passing(&mut self, update: &Update) -> bool {
        let Update::Present(entry) = update else { return false };
        let spot = entry.place().spot();
        let is_passing = self.recovery.resending.has_work_at(&spot)
            && self.mirror.at(&spot).is_none()
            && self.mirror.entry(entry.id).is_none()
            && self.mirror.listings.get(&spot.folder).is_some_and(|it| it.complete);
        self.recovery.doubts.ignored.extend(is_passing.then_some(spot));
        is_passing
    }

    /// Asks again about the names that were ignored, once this machine has no more to send there.
    pub(super) fn list_ignored(&mut self) {
        let Recovery { doubts, resending, .. } = &mut self.recovery;
        let done = doubts.ignored.extract_if(.., |spot| !resending.has_work_at(spot));
        for folder in BTreeSet::from_iter(done.map(|spot| spot.folder)) {
            self.list_anew(folder);
        }
    }

    fn contradiction(&mut self, update: &Update) -> Option<(FileId, Sighting)> {
        let entry = match *update {
            Update::Present(ref entry) => entry,
            Update::Absent { folder, file } => {
                let seen = self.doubted(file, folder).filter(|it| it.place.folder == folder);
                return seen.filter(|it| !it.has_left).map(|seen| (file, seen));
            }
        };
        if let Some(seen) = self.doubted(entry.id, entry.parent).filter(|it| it.is_ahead_of(entry))
        {
            return Some((entry.id, seen));
        }
        if let Some(other) = self.mirror.at(&entry.place().spot()).filter(|it| *it != entry.id)
            && let Some(seen) = self.doubted(other, entry.parent)
        {
            if seen.age.time() + MAX_STAMP_LEAD > entry.age().first_time() {
                return Some((other, seen));
            }
            self.stop_awaiting(other);
        }
        self.stop_awaiting(entry.id);
        None
    }

    /// What was seen of a file that the hub speaks of in `folder`, if the hub may be behind that.
    fn doubted(&self, file: FileId, folder: FileId) -> Option<Sighting> {
        let doubts = &self.recovery.doubts;
        // Otherwise each answer about it would begin its folder's listing, and so the doubt, again.
        let is_settled = self.mirror.is_known_since(file, 0);
        let is_doubted = |it: &&Entry| {
            !is_settled && [it.parent, folder].iter().any(|it| doubts.folders.contains_key(it))
        };
        let known = || self.mirror.entry(file).filter(is_doubted).map(Sighting::of);
        doubts.files.get(&file).cloned().or_else(known)
    }

    fn disbelieve(&mut self, now: Now, folder: FileId, file: FileId, seen: Sighting) {
        // The feed has said nothing of a folder that was not followed, so its files may be back.
        let is_first = self.recovery.doubts.disbelieved.insert(folder);
        match self.recovery.doubts.await_file(file, seen) || is_first {
            true => self.recall_now(),
            false => self.recall_soon(now),
        }
    }

    /// From now on the hub's word on the file is taken.
    pub(crate) fn stop_awaiting(&mut self, file: FileId) {
        if self.recovery.doubts.stop_awaiting(file).is_some() {
            self.reopen_gate();
            if self.recovery.doubts.files.is_empty() {
                // A stale one is listed at its next use.
                self.recovery.doubts.disbelieved.retain(|folder| {
                    let listing = self.mirror.listings.get(folder);
                    self.listings.is_asked(*folder)
                        || listing.is_some_and(|it| it.freshness != Freshness::Stale)
                });
                self.list_disbelieved();
            }
        }
    }

    /// The save that made `file` has been sent again, and has not made it. So it goes without anyone
    /// deleting it, and the next restore must not wait for a deletion.
    pub(super) fn note_unmade(&mut self, file: FileId) {
        self.recovery.doubts.forget_departure(file);
        self.recovery.doubts.let_go.extend(self.mirror.entry(file).map(|it| it.id));
    }

    /// Asks again for what was not believed, if a wait has ended since.
    pub(super) fn list_disbelieved(&mut self) {
        if std::mem::take(&mut self.recovery.doubts.has_settled) {
            for folder in std::mem::take(&mut self.recovery.doubts.disbelieved) {
                self.list_anew(folder);
            }
        }
    }

    /// News that the end of a wait has overtaken may be all that tells where its file has gone.
    fn list_overtaken(&mut self, index: u64, updates: &[Update]) {
        for update in updates {
            let settled_at = &mut self.recovery.doubts.settled_at;
            match (update, settled_at.get(&update.file())) {
                (Update::Present(entry), Some(at)) if index < *at => self.list_anew(entry.parent),
                (Update::Present(entry), Some(_)) => _ = settled_at.remove(&entry.id),
                _ => {}
            }
        }
    }

    /// Runs what takes in `updates`, and notes the files that it moves or removes.
    pub(crate) fn noting_departures(
        &mut self,
        index: u64,
        updates: Vec<Update>,
        apply: impl FnOnce(&mut Self, Vec<Update>),
    ) {
        self.list_overtaken(index, &updates);
        self.note_met_before(index, &updates);
        let occupants = updates.iter().filter_map(|update| match update {
            Update::Present(entry) => self.mirror.at(&entry.place().spot()),
            Update::Absent { .. } => None,
        });
        let files = Vec::from_iter(updates.iter().map(Update::file).chain(occupants));
        // A project also leaves the view with its user's access, and comes back unchanged.
        let is_project = |it: &Entry| it.parent == FileId::ROOT && it.is_folder();
        // Those of an unfinished listing are never doubted, so they also go when the hub has lost them.
        let is_listed =
            |it: &Entry| self.mirror.listings.get(&it.parent).is_some_and(|it| it.complete);
        // One that is still to be made again has only lost its name, and no deletion will follow.
        let is_resent = |it: &Entry| self.recovery.resending.has_work_at(&it.place().spot());
        let is_noted = |it: &&Entry| !is_project(it) && is_listed(it) && !is_resent(it);
        let seen = |file| self.mirror.entry(file).filter(is_noted).map(Sighting::of);
        let before = Vec::from_iter(files.into_iter().map(|file| (file, seen(file))));
        apply(self, updates);
        for (file, seen) in before {
            let was_let_go = self.recovery.doubts.let_go.remove(&file);
            match (seen.filter(|_| !was_let_go), self.mirror.entry(file)) {
                (seen, Some(entry)) => {
                    let Recovery { doubts, moves, .. } = &mut self.recovery;
                    let earlier = doubts.departures.get(&file).map(|(_, it)| it);
                    earlier.iter().for_each(|it| moves.note(&it.place, it.left_by, entry));
                    seen.iter().for_each(|it| moves.note(&it.place, index, entry));
                    doubts.forget_departure(file)
                }
                (Some(seen), None) => self.recovery.doubts.note_departure(file, seen, index),
                (None, None) => {}
            }
        }
    }

    /// The hub says that there is no such folder. Returns whether it may only have lost it.
    pub(crate) fn doubts_absence_of(&mut self, now: Now, folder: FileId) -> bool {
        let doubts = &self.recovery.doubts;
        let is_open = doubts.files.contains_key(&folder)
            || (doubts.folders.contains_key(&folder) && !doubts.explained.contains(&folder));
        let Some(seen) = self.mirror.entry(folder).filter(|_| is_open).map(Sighting::of) else {
            // Its files go with it, though they may only be away.
            if doubts.folders.contains_key(&folder) {
                self.recovery.doubts.let_go.extend(self.mirror.entries_in(folder).map(|it| it.id));
            }
            self.stop_doubting(folder);
            return false;
        };
        self.disbelieve(now, folder, folder, seen);
        true
    }

    /// The hub has listed it, or it has left the view.
    pub(crate) fn stop_doubting(&mut self, folder: FileId) {
        self.recovery.doubts.explained.remove(&folder);
        if self.recovery.doubts.folders.remove(&folder).is_some() {
            self.reopen_gate();
        }
    }

    /// Whether the hub's word on a reservation is taken: that it is `active`, or that it has ended.
    pub(crate) fn believes_of_reservation(
        &mut self,
        now: Now,
        id: ReservationId,
        active: Option<&Reservation>,
    ) -> bool {
        if !self.recovery.doubts.reservations.contains_key(&id) {
            return true;
        }
        let seen = self.reservations.active.get(&id);
        // The hub must hear from its holder that a move of its scope is still to come.
        let is_elsewhere = |seen: &Reservation, it: &Reservation| {
            seen.holder.machine == self.machine && seen.ancestors != it.ancestors
        };
        let is_believed = self.reservations.releasing.contains(&id)
            || seen.is_none_or(|seen| {
                active.is_some_and(|it| it.until >= seen.until && !is_elsewhere(seen, it))
            });
        if is_believed {
            self.recovery.doubts.reservations.remove(&id);
            self.reopen_gate();
        } else {
            self.recall_soon(now);
        }
        is_believed
    }

    /// Colleagues' reservations that the hub has lost. It cannot defend them, so this machine does.
    pub(crate) fn lost_reservations(&self) -> impl Iterator<Item = &Reservation> {
        let lost = self.recovery.doubts.reservations.keys();
        let lost = lost.filter_map(|id| self.reservations.active.get(id));
        lost.filter(|it| it.holder.machine != self.machine)
    }
}
