//! This machine's own blocks that the store may lack, and who else protects them. Holders leave,
//! and their disks fail, so they are counted again before the author is told that it may go.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use rushes_format::{BlockId, MachineId, VerifiedBlock};
use tokio::time::{Instant, sleep};

use super::placement::RECEIPT_HOLDERS;
use crate::Swarm;

const MIN_REST: Duration = Duration::from_secs(2);
const REST_PER_COUNTING_TIME: u32 = 10;
const MAX_REST: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Placed(Mutex<HashMap<BlockId, Copies>>);

struct Copies {
    bytes: u64,
    /// With the generation in which each said so: one that has restarted may have another disk.
    holders: Vec<(MachineId, u64)>,
    is_stored: bool,
}

impl Placed {
    pub fn handle_archived(&self, id: BlockId) {
        self.0.lock().remove(&id);
    }
}

impl Swarm {
    /// Unarchived bytes that count on this machine. Its own saves do not while three others hold them.
    pub fn bytes_protected_for_others(&self) -> u64 {
        let protected_bytes = self.cache().usage().protected_bytes;
        protected_bytes.saturating_sub(self.placed_bytes(true, true))
    }

    /// Bytes of this machine's saves that too few others hold, and that its own cache had no room for.
    pub fn unkept_bytes_short_of_holders(&self) -> u64 {
        self.placed_bytes(false, false)
    }

    fn placed_bytes(&self, is_protected: bool, is_safe: bool) -> u64 {
        let roster = self.0.office.roster();
        let is_there = |&&(machine, generation): &&(MachineId, u64)| {
            roster.member(machine).is_some_and(|member| member.generation == generation)
                && !roster.suspects().contains(&machine)
        };
        let is_counted = |(id, copies): &(&BlockId, &Copies)| {
            let holder_count = copies.holders.iter().filter(is_there).count();
            (copies.is_stored || holder_count >= RECEIPT_HOLDERS) == is_safe
                && self.protects(**id) == is_protected
        };
        self.0.upkeep.placed.0.lock().iter().filter(is_counted).map(|(_, it)| it.bytes).sum()
    }

    /// With no `holders`, it went to the store.
    pub(super) fn handle_placed(&self, block: &VerifiedBlock, holders: &[MachineId]) {
        let bytes = rushes_cache::footprint(block.bytes().len() as u32);
        let is_stored = holders.is_empty();
        let holders = self.with_generations(holders.iter().copied());
        let copies = Copies { bytes, holders, is_stored };
        self.0.upkeep.placed.0.lock().insert(block.id(), copies);
    }

    fn with_generations(&self, machines: impl Iterator<Item = MachineId>) -> Vec<(MachineId, u64)> {
        let roster = self.0.office.roster();
        machines.filter_map(|machine| Some((machine, roster.member(machine)?.generation))).collect()
    }

    pub(super) async fn recount_placed(self) {
        let (placed, mut rest) = (&self.0.upkeep.placed.0, MIN_REST);
        loop {
            sleep(rest).await;
            let (ids, began): (BTreeSet<_>, _) =
                (placed.lock().keys().copied().collect(), Instant::now());
            let vouchers = self.collect_vouchers(&ids, &Default::default()).await;
            // Holders let go of a block as soon as it is archived.
            let short = vouchers.short();
            let lacking = match short.is_empty() {
                true => None,
                false => self.0.store.missing(&short).await.ok().map(BTreeSet::from_iter),
            };
            let is_stored = |id| {
                lacking
                    .as_ref()
                    .is_some_and(|it| !it.contains(&id) && short.binary_search(&id).is_ok())
            };
            for id in ids {
                let holders = self.with_generations(vouchers.holders(id));
                let mut placed = placed.lock();
                if is_stored(id) && !self.protects(id) {
                    placed.remove(&id);
                } else if let Some(copies) = placed.get_mut(&id) {
                    copies.holders = holders;
                    copies.is_stored = is_stored(id) || copies.is_stored && lacking.is_none();
                }
            }
            rest = (began.elapsed() * REST_PER_COUNTING_TIME).clamp(MIN_REST, MAX_REST);
        }
    }
}
