//! The active reservations, as last heard. They survive a restart, because work done offline must
//! carry the number of the reservation that it was done under.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rushes_ledger::limits::bound;
use rushes_ledger::{FileId, Reservation, ReservationId, Spot};
use rushes_programs::spot_of;
use rushes_rows::Table;

/// Far more than can end while one reply is on its way here.
const MAX_ENDED_REMEMBERED: usize = 4096;

#[derive(Default)]
pub(crate) struct Reservations {
    pub active: Table<b'r', ReservationId, Reservation>,
    by_scope: BTreeMap<FileId, ReservationId>,
    /// By the name that the scope has, or had when its holder deleted it.
    by_name: BTreeMap<Spot, ReservationId>,
    /// The log index at which each active one was last heard of.
    as_of: BTreeMap<ReservationId, u64>,
    /// The log index at which each ended. One that only left this user's sight can come back.
    ended: BTreeMap<ReservationId, u64>,
    /// Those, in the order in which they were heard of.
    ending_order: VecDeque<ReservationId>,
    /// The latest index of those that have been dropped. An earlier grant may be of one of them.
    dropped_at: u64,
    /// Being given back by this workstation: new work no longer carries their numbers.
    pub releasing: BTreeSet<ReservationId>,
    pub warned: BTreeSet<ReservationId>,
}

impl Reservations {
    pub fn rebuild(&mut self) {
        self.by_scope = self.active.values().map(|it| (it.scope, it.id)).collect();
        self.by_name = self.active.values().filter_map(|it| Some((name_of(it)?, it.id))).collect();
    }

    pub fn named(&self, spot: &Spot) -> Option<&Reservation> {
        self.active.get(self.by_name.get(spot)?)
    }

    /// `lineage` is a file and the folders above it.
    pub fn covering<'a>(&'a self, lineage: &'a [FileId]) -> impl Iterator<Item = &'a Reservation> {
        lineage.iter().filter_map(|file| self.active.get(self.by_scope.get(file)?))
    }

    pub fn grant(&mut self, reservation: Reservation, index: u64) {
        let id = reservation.id;
        if self.ended.get(&id).max(self.as_of.get(&id)) > Some(&index)
            || (index < self.dropped_at && !self.active.contains_key(&id))
        {
            return;
        }
        if self.active.get(&id).is_some_and(|old| old.until < reservation.until) {
            self.warned.remove(&id);
        }
        self.as_of.insert(id, index);
        self.unindex(id);
        let newest = self.by_scope.entry(reservation.scope).or_insert(id);
        *newest = id.max(*newest);
        self.by_name.extend(name_of(&reservation).map(|spot| (spot, id)));
        self.active.insert(id, reservation);
    }

    pub fn has_ended(&self, id: ReservationId) -> bool {
        self.ended.contains_key(&id)
    }

    /// Returns it if it was thought active.
    pub fn end(&mut self, id: ReservationId, index: u64) -> Option<Reservation> {
        self.ending_order.extend((!self.has_ended(id)).then_some(id));
        let ended = self.ended.entry(id).or_default();
        *ended = index.max(*ended);
        if self.ended.len() > bound(MAX_ENDED_REMEMBERED) {
            let oldest = self.ending_order.pop_front().and_then(|it| self.ended.remove(&it));
            self.dropped_at = self.dropped_at.max(oldest.unwrap_or(0));
        }
        self.as_of.remove(&id);
        self.warned.remove(&id);
        self.releasing.remove(&id);
        self.unindex(id);
        self.active.remove(&id)
    }

    fn unindex(&mut self, id: ReservationId) {
        if let Some(Reservation { scope, .. }) = self.active.get(&id)
            && self.by_scope.get(scope) == Some(&id)
        {
            self.by_scope.remove(scope);
        }
        if let Some(spot) = self.active.get(&id).and_then(name_of)
            && self.by_name.get(&spot) == Some(&id)
        {
            self.by_name.remove(&spot);
        }
    }

    /// Those that a whole list taken at `index`, and already granted, did not mention.
    pub fn unconfirmed(&self, index: u64) -> Vec<ReservationId> {
        self.active.keys().copied().filter(|id| self.as_of.get(id) < Some(&index)).collect()
    }

    /// Some were taken to have ended only because this user could no longer see them.
    pub fn forget_ends(&mut self) {
        (self.ended, self.ending_order, self.dropped_at) = Default::default();
    }

    /// The log that the indexes and numbers referred to is gone.
    pub fn forget_indexes(&mut self) {
        self.as_of.clear();
        self.forget_ends();
    }
}

fn name_of(reservation: &Reservation) -> Option<Spot> {
    Some(spot_of(reservation.folder(), reservation.path.0.last()?))
}
