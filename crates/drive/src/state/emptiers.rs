//! Which process last emptied each name, until this workstation fills it. That process may be half
//! way through a save, which a conflict that has opened since must not refuse.

use std::collections::BTreeMap;

use rushes_ledger::Spot;

use crate::ProcessId;

/// A save outlasts at least this many other removals between its two steps.
const MAX_EMPTIED: usize = 65_536;

#[derive(Default)]
pub(crate) struct Emptiers {
    current: BTreeMap<Spot, ProcessId>,
    /// Kept until `current` is full again.
    older: BTreeMap<Spot, ProcessId>,
}

impl Emptiers {
    pub fn note_emptied(&mut self, spot: Spot, process: ProcessId) {
        if self.current.len() >= MAX_EMPTIED {
            self.older = std::mem::take(&mut self.current);
        }
        self.current.insert(spot, process);
    }

    pub fn note_filled(&mut self, spot: &Spot) {
        self.current.remove(spot);
        self.older.remove(spot);
    }

    pub fn is_last(&self, spot: &Spot, process: ProcessId) -> bool {
        self.current.get(spot).or_else(|| self.older.get(spot)) == Some(&process)
    }
}
