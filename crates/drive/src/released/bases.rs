//! Moves bases from the table that was held in memory to the one that stays on the disk.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::{NameKey, Place, Spot};
use rushes_programs::released;

use crate::Drive;
use crate::state::queue::Op;

impl Drive {
    /// Call it once the queue and the drafts are converted.
    pub(super) fn convert_bases(&mut self, rows: Vec<(Spot, released::Memory)>, recent: &[Op]) {
        if rows.is_empty() {
            return;
        }
        let respelt = self.respelt_spots(recent);
        for (spot, old) in rows {
            let spots = respelt.get(&spot).into_iter().flatten().chain([&spot]);
            self.judge_mut().take_released(old, spots);
        }
    }

    /// The key of a name that is not UTF-8 used to have its ASCII letters in lower case. That cannot
    /// be undone, so this gives, for each old key, the known names that had it.
    fn respelt_spots(&self, recent: &[Op]) -> BTreeMap<Spot, BTreeSet<Spot>> {
        let ops = self.queue.ops.values().map(Box::as_ref).chain(recent);
        let changed = ops.flat_map(|op| op.places());
        let open = self.drafts.all.values().map(|draft| &draft.place);
        let listed = self.mirror.entries.loose().map(|it| it.place());
        let is_legacy = |place: &Place| str::from_utf8(place.name.as_bytes()).is_err();
        let mut respelt = BTreeMap::<_, BTreeSet<_>>::new();
        for place in changed.chain(open).cloned().chain(listed).filter(is_legacy) {
            let key = NameKey(place.name.as_bytes().to_ascii_lowercase());
            respelt.entry(Spot { folder: place.folder, key }).or_default().insert(place.spot());
        }
        respelt
    }
}
