//! Which process last emptied each name, until this workstation fills it. That process may be half
//! way through a save, which a conflict that has opened since must not refuse.

use std::collections::BTreeMap;

use rushes_ledger::{OpId, Spot};

use crate::ProcessId;

/// A save outlasts at least this many other removals between its two steps.
const MAX_EMPTIED: usize = 65_536;

#[derive(Default)]
pub(crate) struct Emptiers {
    current: BTreeMap<Spot, (ProcessId, Option<OpId>)>,
    /// Kept until `current` is full again.
    older: BTreeMap<Spot, (ProcessId, Option<OpId>)>,
}

impl Emptiers {
    pub fn note_emptied(&mut self, spot: Spot, process: ProcessId, removed: Option<OpId>) {
        if self.current.len() >= MAX_EMPTIED {
            self.older = std::mem::take(&mut self.current);
        }
        self.current.insert(spot, (process, removed));
    }

    pub fn note_filled(&mut self, spot: &Spot) {
        self.current.remove(spot);
        self.older.remove(spot);
    }

    /// `known` is the version now at the name, if the process has read that. Unless it is the one that
    /// the process removed, it has seen the name filled again, and its next save is a new one.
    pub fn is_half_way(&self, spot: &Spot, process: ProcessId, known: Option<OpId>) -> bool {
        let last = self.current.get(spot).or_else(|| self.older.get(spot));
        last.is_some_and(|&(by, removed)| by == process && (known.is_none() || known == removed))
    }
}
