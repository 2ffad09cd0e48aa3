//! Moves bases from the table that was held in memory to the one that stays on the disk.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::{Base, NameKey, Place, Spot};

use super::rows as old;
use crate::Drive;
use crate::state::bases::{Departure, Memory, Origin, Owner, Record};
use crate::state::queue::Op;

impl Drive {
    /// Call it once the queue and the drafts are converted.
    pub(super) fn convert_bases(&mut self, rows: Vec<(Spot, old::Memory)>, recent: &[Op]) {
        if rows.is_empty() {
            return;
        }
        let respelt = self.respelt_spots(recent);
        for (spot, old) in rows {
            let memory = self.converted(old);
            for spot in respelt.get(&spot).into_iter().flatten().chain([&spot]) {
                self.bases.update(spot, &[], |it| it.clone_from(&memory));
            }
        }
    }

    fn converted(&self, old: old::Memory) -> Memory {
        let mut memory = Memory::default();
        // First, so that a base read since then replaces these.
        if let Some(old::Departure { file, wall_ns, users }) = old.departure {
            users.iter().for_each(|user| memory.set(of_user(user)));
            memory.outlast_file(wall_ns);
            // Only a folder's departure was recorded at a name where nothing had been read.
            let is_folder = self.mirror.listings.contains_key(&file)
                || (users.is_empty() && old.processes.is_empty());
            memory.departure = Some(match is_folder {
                true => Departure::Folder { folder: file, wall_ns: Some(wall_ns) },
                false => Departure::File { wall_ns, version: None, was_render: false },
            });
        }
        old.users.iter().for_each(|user| memory.set(of_user(user)));
        for old::ProcessBase { process, base, origin, is_retired } in old.processes {
            let origin = match origin {
                old::Origin::Copying => Origin::Copying,
                old::Origin::Saving => Origin::Saving,
                old::Origin::Reading => Origin::Reading,
            };
            let record = Record::new(Owner::Process(process), Base::Edited(base.version), origin);
            memory.set(Record { outlasts_file: record.outlasts_file || is_retired, ..record });
        }
        memory
    }

    /// The key of a name that is not UTF-8 used to have its ASCII letters in lower case. That cannot
    /// be undone, so this gives, for each old key, the known names that had it.
    fn respelt_spots(&self, recent: &[Op]) -> BTreeMap<Spot, BTreeSet<Spot>> {
        let ops = self.queue.ops.values().map(Box::as_ref).chain(recent);
        let changed = ops.flat_map(|op| op.places());
        let open = self.drafts.all.values().map(|draft| &draft.place);
        let listed = self.mirror.entries.values().map(|known| known.entry.place());
        let is_legacy = |place: &Place| str::from_utf8(place.name.as_bytes()).is_err();
        let mut respelt = BTreeMap::<_, BTreeSet<_>>::new();
        for place in changed.chain(open).cloned().chain(listed).filter(is_legacy) {
            let key = NameKey(place.name.as_bytes().to_ascii_lowercase());
            respelt.entry(Spot { folder: place.folder, key }).or_default().insert(place.spot());
        }
        respelt
    }
}

fn of_user((uid, base): &(u32, old::Base)) -> Record {
    Record::new(Owner::User(*uid), Base::Edited(base.version), Origin::Reading)
}
