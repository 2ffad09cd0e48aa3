//! How long a holder leaves the archiving of a block to a better-ranked one: only while that one is
//! getting on with it. Two that offer one block cost little, as the store takes it from one.

use std::collections::HashMap;
use std::time::Duration;

use rushes_format::{BlockId, MachineId};
use tokio::time::Instant;

use super::messages::Checked;

/// A machine that has been left blocks, and has archived none for this long, is passed over.
const MAX_IDLE_TIME: Duration = Duration::from_secs(4);
/// A block that a reader waits for is left for no longer to a machine that is busy with others.
const MAX_WANTED_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Deferring {
    /// How many blocks each machine had archived when last asked, and since when.
    tallies: HashMap<MachineId, (u64, Instant)>,
    wanted_since: HashMap<BlockId, Instant>,
}

impl Deferring {
    /// Whether to leave a block to a machine that protects it.
    pub fn trusts(&mut self, machine: MachineId, checked: &Checked, id: BlockId) -> bool {
        let (count, since) =
            self.tallies.entry(machine).or_insert((checked.archived_count, Instant::now()));
        // Waiting for its upload limit is progress. Taking over would only spend two machines' limits.
        if std::mem::replace(count, checked.archived_count) != *count || checked.is_paced {
            *since = Instant::now();
        }
        let is_overdue =
            self.wanted_since.get(&id).is_some_and(|at| at.elapsed() >= MAX_WANTED_TIME);
        checked.reaches_store
            && (checked.is_paced || since.elapsed() < MAX_IDLE_TIME && !is_overdue)
    }

    /// `wanted` is the whole list.
    pub fn handle_wanted(&mut self, wanted: &[BlockId]) {
        let since = |id: &BlockId| self.wanted_since.get(id).copied().unwrap_or_else(Instant::now);
        self.wanted_since = wanted.iter().map(|id| (*id, since(id))).collect();
    }
}
