//! What the cache holds, and what goes when it is full. No I/O, and time is an argument.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::time::Duration;

use rushes_format::BlockId;
use serde::{Deserialize, Serialize};

use crate::PinOwner;
use crate::folder::Label;

/// A copy unused for this long has left the working set, whatever its class. It spans a long
/// weekend, so Friday's work is still there on Tuesday.
const WORKING_SET_AGE: Duration = Duration::from_secs(5 * 24 * 60 * 60);

/// One part in this many stays for what the machine itself read last, or an office's copies would
/// leave its own user with no cache.
const READ_SHARE_DIVISOR: u64 = 8;

/// Protected copies take at most this share, so a store outage does not stop all caching.
const PROTECTED_PERCENT: u64 = 80;

/// A file takes whole disk blocks.
const DISK_BLOCK_BYTES: u64 = 4096;

/// Why a machine has a copy. Lower classes are evicted first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// This machine read or wrote it, or it is a spare; the office does not count on it.
    Read,
    Third,
    Second,
    /// The one that the office gives up last.
    Last,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub class: Class,
    /// Synced and never evicted, because the store may not have the block.
    pub protected: bool,
}

impl From<Class> for Standing {
    fn from(class: Class) -> Self {
        Self { class, protected: false }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub blocks: u64,
    pub bytes: u64,
    pub pinned_bytes: u64,
    pub protected_blocks: u64,
    pub protected_bytes: u64,
}

pub(crate) enum Admission {
    Reserved,
    EvictFirst(BlockId),
    Refused,
}

/// Each copy waits in one queue, least lately used first. The first four are the classes.
const PINNED: usize = 4;
const PROTECTED: usize = 5;

#[derive(Default)]
struct Queue {
    by_use: BTreeSet<(u64, BlockId)>,
    bytes: u64,
}

#[derive(Clone, Copy)]
struct Copy {
    label: Label,
    used_micros: u64,
    queue: u8,
}

#[derive(Default)]
pub(crate) struct Inventory {
    copies: BTreeMap<BlockId, Copy>,
    queues: [Queue; 6],
    pin_lists: BTreeMap<PinOwner, Vec<BlockId>>,
    pin_counts: HashMap<BlockId, u32>,
    reserved_bytes: u64,
    reserved_protected_bytes: u64,
}

impl Inventory {
    pub fn label(&self, id: BlockId) -> Option<Label> {
        self.copies.get(&id).map(|copy| copy.label)
    }

    pub fn held_in(
        &self,
        ids: RangeInclusive<BlockId>,
    ) -> impl Iterator<Item = (BlockId, Standing)> {
        self.copies.range(ids).map(|(id, copy)| (*id, copy.label.standing))
    }

    pub fn protected(&self) -> impl Iterator<Item = BlockId> {
        self.queues[PROTECTED].by_use.iter().map(|&(_, id)| id)
    }

    pub fn pin_owners(&self) -> impl Iterator<Item = PinOwner> {
        self.pin_lists.keys().copied()
    }

    pub fn usage(&self) -> Usage {
        Usage {
            blocks: self.copies.len() as u64,
            bytes: self.queues.iter().map(|queue| queue.bytes).sum(),
            pinned_bytes: self.queues[PINNED].bytes,
            protected_blocks: self.queues[PROTECTED].by_use.len() as u64,
            protected_bytes: self.queues[PROTECTED].bytes,
        }
    }

    pub fn insert(&mut self, id: BlockId, label: Label, used: Duration) {
        self.remove(id);
        let queue = match label.standing {
            Standing { protected: true, .. } => PROTECTED,
            _ if self.pin_counts.contains_key(&id) => PINNED,
            Standing { class, .. } => class as usize,
        };
        let used_micros = used.as_micros() as u64;
        self.queues[queue].by_use.insert((used_micros, id));
        self.queues[queue].bytes += footprint(label.length);
        self.copies.insert(id, Copy { label, used_micros, queue: queue as u8 });
    }

    pub fn remove(&mut self, id: BlockId) -> Option<Label> {
        let copy = self.copies.remove(&id)?;
        let queue = &mut self.queues[usize::from(copy.queue)];
        queue.by_use.remove(&(copy.used_micros, id));
        queue.bytes -= footprint(copy.label.length);
        Some(copy.label)
    }

    /// Removes a copy, unless it was pinned or protected since it was chosen.
    pub fn evict(&mut self, id: BlockId) -> Option<Label> {
        if usize::from(self.copies.get(&id)?.queue) < PINNED { self.remove(id) } else { None }
    }

    pub fn relabel(&mut self, id: BlockId, label: Label) {
        if let Some(copy) = self.copies.get(&id) {
            self.insert(id, label, Duration::from_micros(copy.used_micros));
        }
    }

    pub fn touch(&mut self, id: BlockId, now: Duration) -> Option<Label> {
        let label = self.label(id)?;
        // Protected copies stay in the order that they came, which is the order they are archived.
        if !label.standing.protected {
            self.insert(id, label, now);
        }
        Some(label)
    }

    pub fn set_pins(&mut self, owner: PinOwner, ids: Vec<BlockId>) {
        let old = self.pin_lists.remove(&owner).unwrap_or_default();
        for id in &ids {
            *self.pin_counts.entry(*id).or_default() += 1;
        }
        for id in &old {
            match self.pin_counts.get_mut(id) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(self.pin_counts.remove(id)),
            }
        }
        for &id in old.iter().chain(&ids) {
            if let Some(label) = self.label(id) {
                self.relabel(id, label);
            }
        }
        if !ids.is_empty() {
            self.pin_lists.insert(owner, ids);
        }
    }

    /// The next step towards room for a new copy, with `limit` bytes allowed in all.
    pub fn admit(
        &mut self,
        id: BlockId,
        length: u32,
        standing: Standing,
        limit: u64,
        now: Duration,
    ) -> Admission {
        let size = footprint(length);
        if standing.protected && !self.may_protect(size, limit) {
            return Admission::Refused;
        }
        if self.usage().bytes + self.reserved_bytes + size <= limit {
            self.reserved_bytes += size;
            self.reserved_protected_bytes += if standing.protected { size } else { 0 };
            return Admission::Reserved;
        }
        let outranks_all = standing.protected || self.pin_counts.contains_key(&id);
        let class = if outranks_all { Class::Last } else { standing.class };
        self.victim(class, size, limit, now).map_or(Admission::Refused, Admission::EvictFirst)
    }

    pub fn may_protect(&self, size: u64, limit: u64) -> bool {
        self.queues[PROTECTED].bytes + self.reserved_protected_bytes + size
            <= limit / 100 * PROTECTED_PERCENT
    }

    pub fn end_reservation(&mut self, length: u32, standing: Standing) {
        self.reserved_bytes -= footprint(length);
        self.reserved_protected_bytes -= if standing.protected { footprint(length) } else { 0 };
    }

    /// Read copies beyond their share go first, then whatever has left the working set, then
    /// third, second and last copies. An office's copy never displaces one of a higher class.
    fn victim(&self, incoming: Class, size: u64, limit: u64, now: Duration) -> Option<BlockId> {
        const KEPT: [Class; 3] = [Class::Third, Class::Second, Class::Last];
        let oldest = |class: Class| self.queues[class as usize].by_use.first().copied();
        let incoming_read_bytes = if incoming == Class::Read { size } else { 0 };
        let read_bytes = self.queues[Class::Read as usize].bytes + incoming_read_bytes;
        let reads_have_their_share = read_bytes > limit / READ_SHARE_DIVISOR;
        let stale_before = now.saturating_sub(WORKING_SET_AGE).as_micros() as u64;
        let may_displace = |class: &Class| match incoming {
            Class::Read => !reads_have_their_share,
            _ => *class <= incoming,
        };

        let read = oldest(Class::Read);
        read.filter(|_| reads_have_their_share)
            .or_else(|| KEPT.into_iter().filter_map(oldest).min().filter(|c| c.0 < stale_before))
            .or_else(|| KEPT.into_iter().filter(may_displace).find_map(oldest))
            .or(read.filter(|_| matches!(incoming, Class::Read | Class::Last)))
            .map(|(_, id)| id)
    }
}

/// What a block of this length counts for in [`Usage`].
pub fn footprint(length: u32) -> u64 {
    u64::from(length).next_multiple_of(DISK_BLOCK_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_last_copy_that_left_the_working_set_goes_before_a_fresh_third() {
        let (old, fresh, new) = (BlockId([1; 32]), BlockId([2; 32]), BlockId([3; 32]));
        let mut inventory = Inventory::default();
        let later = WORKING_SET_AGE * 2;
        for (id, class, at) in [(old, Class::Last, Duration::ZERO), (fresh, Class::Third, later)] {
            inventory.insert(id, Label::new(4096, class.into(), at), at);
        }
        let mut victim_at = |now| match inventory.admit(new, 4096, Class::Third.into(), 8192, now) {
            Admission::EvictFirst(id) => id,
            _ => panic!("the cache is full"),
        };
        assert_eq!(victim_at(WORKING_SET_AGE / 2), fresh);
        assert_eq!(victim_at(later), old);
    }
}
