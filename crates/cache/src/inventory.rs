//! What the cache holds, and what goes when it is full. No I/O, and time is an argument.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::time::Duration;

use hashlink::LinkedHashMap;
use rushes_format::BlockId;
use serde::{Deserialize, Serialize};

use crate::PinOwner;
use crate::eviction::{FullCache, READ_SHARE_DIVISOR, Stamp};
use crate::folder::Label;

/// Protected copies take at most this share, so a store outage does not stop all caching.
const PROTECTED_PERCENT: u64 = 80;

/// Copies that are passing through keep one part in this many of their queue, up to a limit. That
/// is room for read-ahead, which would otherwise be evicted before it was read.
const PASSING_SHARE_DIVISOR: u64 = 4;
const MAX_PASSING_BYTES: u64 = 2 << 30;
/// Longer than read-ahead runs in front of a program.
const PASSING_TIME: Duration = Duration::from_secs(20);
/// A block that is wanted again after longer than this is no part of a loop.
const MAX_LAP_TIME: Duration = Duration::from_secs(6 * 60 * 60);
/// A loop is noticed if it is longer than the cache by fewer blocks than this.
const MAX_EVICTIONS_REMEMBERED: usize = 1 << 16;

/// A file takes whole disk blocks.
const DISK_BLOCK_BYTES: u64 = 4096;

/// Why a machine has a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// This machine read or wrote it, or it is a spare; the office does not count on it.
    Read,
    /// One of the office's copies of its working set.
    Kept,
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

/// What is known of a copy without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Held {
    pub standing: Standing,
    pub length: u32,
    pub used: Stamp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub blocks: u64,
    pub bytes: u64,
    pub pinned_bytes: u64,
    pub protected_blocks: u64,
    pub protected_bytes: u64,
}

/// A copy that wants room.
#[derive(Clone, Copy)]
pub(crate) struct Incoming {
    pub id: BlockId,
    pub length: u32,
    pub standing: Standing,
    /// For a background copy, its block's last use.
    pub copied: Option<Stamp>,
}

pub(crate) enum Admission {
    Reserved,
    EvictFirst(BlockId),
    Refused,
}

/// What the cache may hold in all.
#[derive(Clone, Copy)]
pub(crate) struct Limit {
    pub bytes: u64,
    pub copies: u64,
}

/// Each copy waits in one queue, least lately used first. The first two are the classes.
const PINNED: usize = 2;
const PROTECTED: usize = 3;

#[derive(Default)]
struct Queue {
    by_use: BTreeSet<(u64, BlockId)>,
    bytes: u64,
    /// Those of `by_use` that are passing through.
    passing: BTreeSet<(u64, BlockId)>,
    passing_bytes: u64,
}

impl Queue {
    fn next_passing(&self) -> Option<BlockId> {
        let share = MAX_PASSING_BYTES.min(self.bytes / PASSING_SHARE_DIVISOR);
        self.passing.first().filter(|_| self.passing_bytes > share).map(|it| it.1)
    }

    fn oldest(&self) -> Option<Stamp> {
        self.by_use.first().map(|it| Stamp::at(Duration::from_micros(it.0)))
    }
}

#[derive(Clone, Copy)]
struct Copy {
    label: Label,
    used_micros: u64,
    queue: u8,
    /// It was evicted and wanted again, and all that is here was used in between: it belongs to a loop
    /// that is longer than the cache. It goes early, so that the rest of the loop can stay.
    is_passing: bool,
}

#[derive(Default)]
pub(crate) struct Inventory {
    copies: BTreeMap<BlockId, Copy>,
    queues: [Queue; 4],
    pin_lists: BTreeMap<PinOwner, Vec<BlockId>>,
    pin_counts: HashMap<BlockId, u32>,
    /// When evicted copies were last used, by the start of their ids. Oldest eviction first.
    evicted: LinkedHashMap<u64, u64>,
    reserved_bytes: u64,
    reserved_protected_bytes: u64,
}

impl Inventory {
    pub fn label(&self, id: BlockId) -> Option<Label> {
        self.copies.get(&id).map(|copy| copy.label)
    }

    pub fn held_in(&self, ids: RangeInclusive<BlockId>) -> impl Iterator<Item = (BlockId, Held)> {
        self.copies.range(ids).map(|(&id, &Copy { label, used_micros, .. })| {
            let used = Stamp::at(Duration::from_micros(used_micros));
            (id, Held { standing: label.standing, length: label.length, used })
        })
    }

    pub fn protected(&self) -> impl Iterator<Item = BlockId> {
        self.queues[PROTECTED].by_use.iter().map(|&(_, id)| id)
    }

    /// Latest first. Protected copies are left out.
    pub fn used_since(&self, since: Duration) -> Vec<BlockId> {
        let from = (since.as_micros() as u64, BlockId([0; 32]));
        let queues = self.queues[..PROTECTED].iter();
        let used = BTreeSet::from_iter(queues.flat_map(|queue| queue.by_use.range(from..)));
        used.into_iter().rev().map(|&(_, id)| id).collect()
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

    pub fn room_for_reads_bytes(&self, capacity: u64) -> u64 {
        let fixed = self.queues[PINNED].bytes + self.queues[PROTECTED].bytes;
        // In a small office every read is one of the office's copies, and displaces an older one.
        let kept = match self.queues[Class::Read as usize].bytes {
            0 => fixed,
            read => self.usage().bytes - read,
        };
        capacity.saturating_sub(kept).max(capacity.saturating_sub(fixed) / READ_SHARE_DIVISOR)
    }

    pub fn insert(&mut self, id: BlockId, label: Label, used: Duration) {
        let was_passing = self.copies.get(&id).is_some_and(|copy| copy.is_passing);
        self.remove(id);
        let queue = match label.standing {
            Standing { protected: true, .. } => PROTECTED,
            _ if self.pin_counts.contains_key(&id) => PINNED,
            Standing { class, .. } => class as usize,
        };
        let used_micros = used.as_micros() as u64;
        let (place, queue) = (queue as u8, &mut self.queues[queue]);
        let is_from_last_lap = |last: u64| {
            used < Duration::from_micros(last) + MAX_LAP_TIME
                && queue.by_use.first().is_some_and(|first| last <= first.0)
        };
        let is_passing =
            was_passing || self.evicted.remove(&short(id)).is_some_and(is_from_last_lap);
        queue.by_use.insert((used_micros, id));
        queue.bytes += footprint(label.length);
        if is_passing {
            queue.passing.insert((used_micros, id));
            queue.passing_bytes += footprint(label.length);
        }
        self.copies.insert(id, Copy { label, used_micros, queue: place, is_passing });
    }

    pub fn remove(&mut self, id: BlockId) -> Option<Label> {
        let copy = self.copies.remove(&id)?;
        let queue = &mut self.queues[usize::from(copy.queue)];
        queue.by_use.remove(&(copy.used_micros, id));
        queue.bytes -= footprint(copy.label.length);
        if queue.passing.remove(&(copy.used_micros, id)) {
            queue.passing_bytes -= footprint(copy.label.length);
        }
        Some(copy.label)
    }

    /// Removes a copy, unless it was pinned or protected since it was chosen.
    pub fn evict(&mut self, id: BlockId) -> Option<Label> {
        let copy = self.copies.get(&id).filter(|copy| usize::from(copy.queue) < PINNED)?;
        self.evicted.insert(short(id), copy.used_micros);
        if self.evicted.len() > MAX_EVICTIONS_REMEMBERED {
            self.evicted.pop_front();
        }
        self.remove(id)
    }

    pub fn relabel(&mut self, id: BlockId, label: Label) {
        if let Some(copy) = self.copies.get(&id) {
            self.insert(id, label, Duration::from_micros(copy.used_micros));
        }
    }

    /// The office has used the block, so this copy is at least that young, and is not just passing.
    pub fn redate(&mut self, id: BlockId, used: Stamp) {
        let copy = self.copies.get(&id).filter(|copy| !copy.label.standing.protected);
        if let Some(&Copy { label, used_micros, .. }) = copy {
            self.remove(id);
            self.insert(id, label, used.unix_time().max(Duration::from_micros(used_micros)));
        }
    }

    pub fn touch(&mut self, id: BlockId, now: Duration) -> Option<Label> {
        let Copy { label, is_passing, used_micros, .. } = *self.copies.get(&id)?;
        // Protected copies stay in the order that they came, which is the order they are archived.
        // A passing copy keeps its place when it is first read, or it would outlast its read-ahead.
        let is_first_read = is_passing && now < Duration::from_micros(used_micros) + PASSING_TIME;
        if !label.standing.protected && !is_first_read {
            // One that has lasted until another use is no longer passing.
            self.remove(id);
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

    /// `limit` in bytes alone, for a new copy of `length`: with too many copies, it only just does not fit.
    pub fn limit_bytes(&self, limit: Limit, length: u32) -> u64 {
        let Usage { blocks, bytes, .. } = self.usage();
        match blocks + u64::from(length > 0) > limit.copies {
            true => {
                limit.bytes.min((bytes + self.reserved_bytes + footprint(length)).saturating_sub(1))
            }
            false => limit.bytes,
        }
    }

    /// The next step towards room for a new copy, with `limit` bytes allowed in all.
    pub fn admit(&mut self, incoming: Incoming, limit: u64, now: Duration) -> Admission {
        let Incoming { id, length, standing, copied } = incoming;
        let size = footprint(length);
        if standing.protected && !self.may_protect(size, limit) {
            return Admission::Refused;
        }
        if self.usage().bytes + self.reserved_bytes + size <= limit {
            self.reserved_bytes += size;
            self.reserved_protected_bytes += if standing.protected { size } else { 0 };
            return Admission::Reserved;
        }
        let victim = match standing.protected || self.pin_counts.contains_key(&id) {
            true => self.victim(Class::Kept, size, None, limit, now),
            false => self.victim(standing.class, size, copied, limit, now),
        };
        victim.map_or(Admission::Refused, Admission::EvictFirst)
    }

    pub fn may_copy(&self, size: u64, used: Stamp, limit: u64, now: Duration) -> bool {
        self.usage().bytes + size <= limit
            || self.victim(Class::Kept, size, Some(used), limit, now).is_some()
    }

    pub fn may_protect(&self, size: u64, limit: u64) -> bool {
        self.queues[PROTECTED].bytes + self.reserved_protected_bytes + size
            <= limit / 100 * PROTECTED_PERCENT
    }

    pub fn end_reservation(&mut self, length: u32, standing: Standing) {
        self.reserved_bytes -= footprint(length);
        self.reserved_protected_bytes -= if standing.protected { footprint(length) } else { 0 };
    }

    fn victim(
        &self,
        class: Class,
        size: u64,
        copied: Option<Stamp>,
        limit_bytes: u64,
        now: Duration,
    ) -> Option<BlockId> {
        let [read, kept, ..] = &self.queues;
        let full = FullCache {
            oldest_read: read.oldest(),
            oldest_kept: kept.oldest(),
            read_bytes: read.bytes + if class == Class::Read { size } else { 0 },
            limit_bytes,
            now: Stamp::at(now),
        };
        let passing = self.queues[class as usize].next_passing().filter(|_| copied.is_none());
        passing.or_else(|| Some(self.queues[full.victim(copied)? as usize].by_use.first()?.1))
    }
}

fn short(id: BlockId) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("an id is longer"))
}

/// What a block of this length counts for in [`Usage`].
pub fn footprint(length: u32) -> u64 {
    u64::from(length).next_multiple_of(DISK_BLOCK_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads the blocks through a cache of 256, and returns how many were not there.
    fn misses(
        inventory: &mut Inventory,
        now: &mut Duration,
        blocks: std::ops::Range<u32>,
    ) -> usize {
        let is_miss = |number: &u32| {
            *now += Duration::from_millis(10);
            let (id, standing) = (BlockId::of(&number.to_le_bytes()), Class::Kept.into());
            if inventory.touch(id, *now).is_some() {
                return false;
            }
            while let Admission::EvictFirst(out) = inventory.admit(
                Incoming { id, length: 4096, standing, copied: None },
                256 * 4096,
                *now,
            ) {
                inventory.evict(out);
            }
            inventory.end_reservation(4096, standing);
            inventory.insert(id, Label::new(4096, standing, *now), *now);
            true
        };
        blocks.filter(is_miss).count()
    }

    #[test]
    fn a_loop_just_over_the_cache_mostly_hits_and_gives_way_to_the_next() {
        let (mut inventory, mut now) = (Inventory::default(), Duration::ZERO);
        let mut laps = |blocks: std::ops::Range<u32>| {
            [(); 5].map(|()| misses(&mut inventory, &mut now, blocks.clone()))
        };
        let long = laps(0..290);
        assert!(long[1..].iter().all(|misses| *misses < 110), "{long:?}");
        assert_eq!(laps(1000..1250)[2..], [0; 3]);
        assert_eq!(laps(0..200)[3..], [0; 2], "it was evicted once, but now it fits");
    }
}
