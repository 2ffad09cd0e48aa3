//! How long a holder leaves the archiving of a block to a better-ranked one: only while that one is
//! getting on with it. Two that offer one block cost little, as the store takes it from one.

use std::collections::HashMap;
use std::time::Duration;

use rushes_format::{BlockId, MachineId};
use tokio::time::Instant;

/// A machine that has been left blocks, and has archived none for this long, is passed over.
const MAX_IDLE_TIME: Duration = Duration::from_secs(4);
/// A block that a reader waits for is left to others for no longer, whatever else they are doing.
const MAX_WANTED_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Deferring {
    /// How many blocks each machine had archived when last asked, and since when.
    tallies: HashMap<MachineId, (u64, Instant)>,
    wanted_since: HashMap<BlockId, Instant>,
}

impl Deferring {
    /// Whether to count on a machine that protects a block, and has archived this many so far.
    pub fn trusts(&mut self, machine: MachineId, archived_count: u64) -> bool {
        let (count, since) =
            self.tallies.entry(machine).or_insert((archived_count, Instant::now()));
        if std::mem::replace(count, archived_count) != archived_count {
            *since = Instant::now();
        }
        since.elapsed() < MAX_IDLE_TIME
    }

    /// Takes those that have been wanted for too long out of `wanted`, which is the whole list.
    pub fn take_overdue(&mut self, wanted: &mut Vec<BlockId>) -> Vec<BlockId> {
        let since = |id: &BlockId| self.wanted_since.get(id).copied().unwrap_or_else(Instant::now);
        self.wanted_since = wanted.iter().map(|id| (*id, since(id))).collect();
        wanted.extract_if(.., |id| self.wanted_since[id].elapsed() >= MAX_WANTED_TIME).collect()
    }
}
