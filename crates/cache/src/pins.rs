//! Each owner's list of blocks that are never evicted.

use std::collections::{BTreeMap, HashMap};

use rushes_format::BlockId;

use crate::{Cache, CacheError};

/// Reads wait while the inventory takes these in.
const PINS_CHANGED_AT_ONCE: usize = 512;

/// Whose pins a list holds, so that one owner's unpinning leaves another's in place.
pub type PinOwner = u128;

pub(crate) type PinLists = BTreeMap<PinOwner, Vec<BlockId>>;

/// How many times each block is listed.
#[derive(Default)]
pub(crate) struct Tally(HashMap<BlockId, u32>);

impl Tally {
    pub fn contains(&self, id: BlockId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn change(&mut self, added: &[BlockId], removed: &[BlockId]) {
        added.iter().for_each(|id| *self.0.entry(*id).or_default() += 1);
        for id in removed {
            match self.0.get_mut(id) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(self.0.remove(id)),
            }
        }
    }
}

impl Cache {
    /// Replaces `owner`'s pins, durably; an empty list ends them. Pinned blocks are never evicted.
    /// They need not be here yet: a later `put` of one displaces any copy that is not pinned.
    pub fn set_pins(&self, owner: PinOwner, ids: Vec<BlockId>) -> Result<(), CacheError> {
        let mut lists = self.0.pin_lists.lock();
        self.0.folder.write_pin_list(owner, &ids).map_err(|error| self.disk_error(error))?;
        let old = lists.remove(&owner).unwrap_or_default();
        ids.chunks(PINS_CHANGED_AT_ONCE).for_each(|ids| self.inventory().change_pins(ids, &[]));
        old.chunks(PINS_CHANGED_AT_ONCE).for_each(|ids| self.inventory().change_pins(&[], ids));
        lists.extend((!ids.is_empty()).then_some((owner, ids)));
        Ok(())
    }

    pub fn pins_of(&self, owner: PinOwner) -> Vec<BlockId> {
        self.0.pin_lists.lock().get(&owner).cloned().unwrap_or_default()
    }

    /// It waits for no disk, so it is true of any block until the cache is listed.
    pub fn may_be_pinned(&self, id: BlockId) -> bool {
        !self.is_listed() || self.inventory().is_pinned(id)
    }

    pub fn pin_owners(&self) -> Vec<PinOwner> {
        self.0.pin_lists.lock().keys().copied().collect()
    }
}
