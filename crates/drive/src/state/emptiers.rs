//! Which process last emptied each name, until this workstation fills it. That process may be half
//! way through a save, which a conflict that has opened since must not refuse.

use std::collections::BTreeMap;

use rushes_ledger::{FileId, OpId, Spot};

use super::start_of;
use crate::ProcessId;

/// A save outlasts at least this many other removals between its two steps.
const MAX_EMPTIED: usize = 65_536;

#[derive(Default)]
pub(crate) struct Emptiers {
    current: BTreeMap<Spot, (ProcessId, [Option<OpId>; 2])>,
    /// Kept until `current` is full again.
    older: BTreeMap<Spot, (ProcessId, [Option<OpId>; 2])>,
}

impl Emptiers {
    /// `had` is the version that the process removed, and its base there until then.
    pub fn note_emptied(&mut self, spot: Spot, process: ProcessId, had: [Option<OpId>; 2]) {
        if self.current.len() >= MAX_EMPTIED {
            self.older = std::mem::take(&mut self.current);
        }
        self.current.insert(spot, (process, had));
    }

    pub fn note_filled(&mut self, spot: &Spot) {
        self.current.remove(spot);
        self.older.remove(spot);
    }

    /// Removing a folder ends every save in it, as on a local disk.
    pub fn note_folder_removed(&mut self, folder: FileId) {
        for emptied in [&mut self.current, &mut self.older] {
            let inside = emptied.range(start_of(folder)..).map(|(spot, _)| spot);
            let inside = Vec::from_iter(inside.take_while(|it| it.folder == folder).cloned());
            inside.iter().for_each(|spot| _ = emptied.remove(spot));
        }
    }

    /// `known` is the version now at the name, if the process has read that. Unless it had that one
    /// before, it has seen the name filled again, and its next save is a new one.
    pub fn is_half_way(&self, spot: &Spot, process: ProcessId, known: Option<OpId>) -> bool {
        let last = self.current.get(spot).or_else(|| self.older.get(spot));
        last.is_some_and(|(by, had)| *by == process && (known.is_none() || had.contains(&known)))
    }
}

#[cfg(test)]
mod tests {
    use rushes_ledger::Name;

    use super::*;
    use crate::state::spot_of;

    #[test]
    fn o26_a_base_that_a_conflict_shows_again_does_not_end_a_save_that_has_begun() {
        let (mut emptiers, process) = (Emptiers::default(), ProcessId { pid: 1, started: 1 });
        let spot = spot_of(FileId::ROOT, &Name::new("f").unwrap());
        let [base, removed, later] = [1, 2, 3].map(|it| Some(OpId::from((1, it))));
        emptiers.note_emptied(spot.clone(), process, [removed, base]);
        let is_half_way = |known| emptiers.is_half_way(&spot, process, known);
        assert_eq!([base, removed, later].map(is_half_way), [true, true, false]);
    }
}
