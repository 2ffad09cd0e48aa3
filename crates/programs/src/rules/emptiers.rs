//! Which process last emptied each name, until this workstation fills it. That process may be half
//! way through a save, which a conflict that has opened since must not refuse.
//!
//! It is kept with the bases, as a program outlives a restart of the mount.

use rushes_ledger::{Base, FileId, OpId, Spot};

use crate::state::bases::{Departure, Emptier, Origin, Owner, Record};
use crate::state::behind::Behind;
use crate::{Judge, ProcessId};

impl Judge {
    pub fn note_emptier(&mut self, spot: &Spot, emptier: Option<Emptier>) {
        if self.emptier_of(spot) != emptier {
            self.bases.update(spot, &[], |memory| memory.emptier = emptier);
        }
    }

    /// Removing a folder ends every save in it, as on a local disk.
    pub fn end_saves_in(&mut self, folder: FileId) {
        for (key, _) in self.bases.names.group(&folder) {
            self.note_emptier(&Spot { folder, key }, None);
        }
    }

    /// `known` is the version now at the name, if the process has read that. Unless it had that one
    /// before, it has seen the name filled again, and its next save is a new one.
    pub fn is_half_way(&self, spot: &Spot, process: ProcessId, known: Option<OpId>) -> bool {
        let last = self.emptier_of(spot);
        last.is_some_and(|it| it.process == process && (known.is_none() || it.had.contains(&known)))
    }

    /// Call it for both names of a rename, and for that of a deletion.
    pub fn note_move(&mut self, spot: &Spot, op: OpId) {
        self.bases.update(spot, &[], |memory| memory.tell_of_move(op));
    }

    /// Whether the process has read what the last rename or deletion left at the name.
    pub fn has_read_since_move(&self, process: ProcessId, spot: &Spot) -> bool {
        let mut records = self.bases.get(spot, &[process]).records.into_iter();
        records.any(|it| {
            it.owner == Owner::Process(process) && it.has_read() && it.first_move.is_none()
        })
    }

    /// The hub has lost a rename or a deletion at the name. Whoever knew anything there must load what
    /// is back before replacing it, unless they have had the file since. A change that is still queued
    /// came after the lost ones.
    pub fn note_move_lost(&mut self, spot: &Spot) {
        let mover = self.emptier_of(spot).map(|it| Owner::Process(it.process));
        let has_record = |mover: &Owner| {
            self.bases.parts(spot).iter().flat_map(|it| &it.records).any(|it| it.owner == *mover)
        };
        let mover = mover.filter(|it| !has_record(it));
        let queued = Vec::from_iter(self.queued_at(spot).map(|it| it.id));
        self.bases.update_all(spot, |memory| {
            let is_later = |it: &Record| it.first_move.is_none_or(|op| queued.contains(&op));
            let earlier = memory.records.iter().filter(|it| !is_later(it)).map(|it| it.owner);
            for owner in Vec::from_iter(earlier.chain(mover)) {
                let behind = Behind::of(&Record::new(owner, Base::Nothing, Origin::Missing));
                // It may have read there, so it cannot pass for one who only publishes.
                memory.put_behind(Behind { is_reader: true, ..behind });
            }
        });
    }

    /// The hub has lost the version `lost`, which was made here from `base`. A running program that
    /// has it loaded is still behind.
    pub fn note_save_lost(&mut self, spot: &Spot, lost: OpId, base: Base) {
        let has_it =
            |it: &Record| matches!(it.owner, Owner::User(_)) && it.base.version() == Some(lost);
        if self.bases.get(spot, &[]).records.iter().any(has_it) {
            self.bases.update(spot, &[], |memory| {
                let records = memory.records.iter_mut().filter(|it| has_it(it));
                records.for_each(|it| it.base = base);
            });
        }
    }

    pub fn emptier_of(&self, spot: &Spot) -> Option<Emptier> {
        self.bases.get(spot, &[]).emptier
    }

    pub fn was_emptied_here(&self, spot: &Spot) -> bool {
        matches!(self.bases.get(spot, &[]).departure, Some(Departure::File { .. }))
    }
}
