//! When an office may stand in for the store, and which of its machines archives a block.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::{BlockId, Holder, MachineId, Receipt};
use rushes_office::{Member, Roster, Slot};

/// With this many besides the author, any two machines can be lost at the instant of commit.
pub const RECEIPT_HOLDERS: usize = 3;

/// Who has just said that it protects each block that the store may lack. Made afresh for every
/// attempt to commit, because holders leave and are wiped.
pub struct Vouchers {
    author: MachineId,
    blocks: BTreeMap<BlockId, BTreeSet<Holder>>,
}

impl Vouchers {
    /// `unconfirmed` is every block of the file that the store has not confirmed, inherited or new.
    pub fn new(author: MachineId, unconfirmed: impl IntoIterator<Item = BlockId>) -> Self {
        Self { author, blocks: unconfirmed.into_iter().map(|id| (id, BTreeSet::new())).collect() }
    }

    pub fn handle_protected(&mut self, id: BlockId, holder: Holder) {
        if let Some(holders) = self.blocks.get_mut(&id).filter(|_| holder.machine != self.author) {
            // One machine is one loss, however many disks it has had, and so is one disk.
            holders.retain(|other| other.machine != holder.machine && other.disk != holder.disk);
            holders.insert(holder);
        }
    }

    pub fn handle_stored(&mut self, id: BlockId) {
        self.blocks.remove(&id);
    }

    pub fn holders(&self, id: BlockId) -> impl Iterator<Item = MachineId> {
        self.blocks.get(&id).into_iter().flatten().map(|holder| holder.machine)
    }

    /// The blocks that are not safe yet, in order.
    pub fn short(&self) -> Vec<BlockId> {
        let short = self.blocks.iter().filter(|(_, holders)| holders.len() < RECEIPT_HOLDERS);
        short.map(|(id, _)| *id).collect()
    }

    /// `None` while any block is short, and also if the store has them all: it gives that receipt.
    pub fn receipt(&self, epoch: u64) -> Option<Receipt> {
        let holders: BTreeSet<Holder> = self.blocks.values().flatten().copied().collect();
        (!holders.is_empty() && self.short().is_empty()).then(|| Receipt::Office {
            holders: holders.into_iter().collect(),
            epoch,
            base: None,
        })
    }
}

/// `me` uploads a block that it protects unless one of these machines protects it too, and can.
pub fn archivers_before(
    roster: &Roster,
    me: MachineId,
    id: BlockId,
) -> impl Iterator<Item = &Member> {
    roster.ranked_with_holders(Slot::of(id)).take_while(move |member| member.id != me)
}
