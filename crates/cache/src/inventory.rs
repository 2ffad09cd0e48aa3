//! What the cache holds, and what goes when it is full. No I/O, and time is an argument.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use hashlink::LinkedHashMap;
use rushes_format::BlockId;
use serde::{Deserialize, Serialize};

use crate::eviction::{FullCache, READ_SHARE_DIVISOR, Stamp};
use crate::folder::{Listing, Room};
use crate::label::{Berth, Home, Label, Tick};
use crate::pins::Tally;
use crate::space::{Extent, PAGE_BYTES, Space};
use crate::table::{Entry, Table};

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

/// Gaps between copies may take one part in this many of the cache, so that most new ones fit in one.
const SPARE_SHARE_DIVISOR: u64 = 16;

/// A cache that is only shrinking gives the disk its pages as it goes, since a save may be waiting.
const MAX_SPARE_BYTES_WHILE_SHRINKING: u64 = 1 << 20;

/// Linux has written older copies out by itself, unless it is set to wait longer.
const WRITE_BACK_TIME: Duration = Duration::from_secs(60);

/// The machine's own latest saves may take one part in this many of the cache, for this long. By then
/// their keepers have graded them.
const FRESH_SHARE_DIVISOR: u64 = 2;
const FRESH_TIME: Duration = Duration::from_mins(5);

/// Why a machine has a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// This machine read or wrote it, or it is a spare; the office does not count on it.
    Read,
    /// The office's second or third copy of a block of its working set.
    Kept,
    /// The office's first, which may be its only one. It outlasts every second and third.
    First,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Read, Self::Kept, Self::First];
}

impl From<u8> for Class {
    fn from(number: u8) -> Self {
        Self::ALL.get(usize::from(number)).copied().unwrap_or(Self::Kept)
    }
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
    pub in_slab: bool,
}

pub(crate) enum Admission {
    Reserved(Option<Berth>),
    EvictFirst(BlockId),
    /// A fresh save is next to go, and may be in no other cache yet. Make it a first copy.
    RaiseFirst(BlockId),
    MakeHoleFirst(Extent),
    Refused,
}

/// What the cache may hold in all.
#[derive(Clone, Copy)]
pub(crate) struct Limit {
    bytes: u64,
    files: u64,
}

/// The copies of one class that may be evicted.
#[derive(Default)]
struct Queue {
    bytes: u64,
    /// Those that were evicted and wanted again, with all that is here used in between: they belong to
    /// a loop that is longer than the cache. They go early, so that the rest of the loop can stay.
    passing: BTreeSet<(Tick, BlockId)>,
    passing_bytes: u64,
}

impl Queue {
    fn next_passing(&self) -> Option<BlockId> {
        let share = MAX_PASSING_BYTES.min(self.bytes / PASSING_SHARE_DIVISOR);
        self.passing.first().filter(|_| self.passing_bytes > share).map(|it| it.1)
    }
}

#[derive(Default)]
pub(crate) struct Inventory {
    table: Table,
    pub space: Space,
    usage: Usage,
    /// How many of the copies that may be evicted have a file of their own.
    file_count: u64,
    queues: [Queue; Class::ALL.len()],
    /// In the order that they came, which is the order they are archived.
    protected: BTreeSet<(Tick, BlockId)>,
    pins: Tally,
    /// When evicted copies were last used, by the start of their ids. Oldest eviction first.
    evicted: LinkedHashMap<u64, Tick>,
    lately_written: VecDeque<(Stamp, BlockId)>,
    /// When each was saved, and its footprint. Oldest first.
    fresh_saves: LinkedHashMap<BlockId, (Stamp, u64)>,
    fresh_bytes: u64,
    last_tick: Tick,
    reserved_bytes: u64,
    reserved_protected_bytes: u64,
}

impl Inventory {
    pub fn new(Listing { mut entries, space }: Listing, pins: Tally) -> Self {
        let mut inventory = Self { space, pins, ..Self::default() };
        for entry in &mut entries {
            let label = Label { is_pinned: inventory.pins.contains(entry.id), ..entry.label() };
            *entry = Entry::new(entry.id, label);
            inventory.count(entry.id, label, 1);
        }
        Self { table: Table::new(entries), ..inventory }
    }

    pub fn label(&self, id: BlockId) -> Option<Label> {
        self.table.get(id)
    }

    pub fn held_in(&self, ids: RangeInclusive<BlockId>) -> impl Iterator<Item = (BlockId, Held)> {
        self.table.range(ids).map(|entry| (entry.id, entry.label().held()))
    }

    pub fn protected(&self) -> impl Iterator<Item = BlockId> {
        self.protected.iter().map(|&(_, id)| id)
    }

    /// Those that a power cut could still tear, latest first.
    pub fn lately_written(&self) -> Vec<BlockId> {
        self.lately_written.iter().rev().map(|&(_, id)| id).collect()
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    /// Of the copies that are kept for the office, and may be evicted.
    pub fn office_bytes(&self) -> u64 {
        self.queues[Class::Kept as usize].bytes + self.queues[Class::First as usize].bytes
    }

    /// The lowest class in which a new copy has more than the share that is left to reads.
    pub fn class_that_lasts(&self, capacity: u64) -> Class {
        let mut above = self.usage.bytes;
        let has_room = |class: &Class| {
            above -= self.queues[*class as usize].bytes;
            capacity.saturating_sub(above) > 2 * capacity / READ_SHARE_DIVISOR
        };
        Class::ALL.into_iter().find(has_room).unwrap_or(Class::First)
    }

    pub fn note_fresh_save(&mut self, id: BlockId, length: u32, limit: u64, now: Stamp) {
        self.fresh_bytes += footprint(length);
        self.fresh_bytes -=
            self.fresh_saves.insert(id, (now, footprint(length))).map_or(0, |it| it.1);
        while let Some((_, &(saved, size))) = self.fresh_saves.front()
            && (self.fresh_bytes > limit / FRESH_SHARE_DIVISOR || now.since(saved) > FRESH_TIME)
        {
            self.fresh_saves.pop_front();
            self.fresh_bytes -= size;
        }
    }

    fn making_way(&self, victim: BlockId, now: Stamp) -> Admission {
        let is_fresh =
            self.fresh_saves.get(&victim).is_some_and(|it| now.since(it.0) <= FRESH_TIME);
        match is_fresh && self.label(victim).is_some_and(|it| it.standing.class < Class::First) {
            true => Admission::RaiseFirst(victim),
            false => Admission::EvictFirst(victim),
        }
    }

    pub fn room_for_reads_bytes(&self, capacity: u64) -> u64 {
        let fixed = self.usage.pinned_bytes + self.usage.protected_bytes;
        // In a small office every read is one of the office's copies, and displaces an older one.
        let kept = match self.queues[Class::Read as usize].bytes {
            0 => fixed,
            read => self.usage.bytes - read,
        };
        capacity.saturating_sub(kept).max(capacity.saturating_sub(fixed) / READ_SHARE_DIVISOR)
    }

    /// Later than the last, unless the clock has been set back. A burst may run a little ahead of it.
    pub fn tick(&mut self, now: Duration) -> Tick {
        let (now, next) = (Tick::at(now), Tick(self.last_tick.0 + 1));
        self.last_tick = if next.0 < now.0 + Tick::PER_SECOND { next.max(now) } else { now };
        self.last_tick
    }

    fn count(&mut self, id: BlockId, label: Label, sign: i64) {
        let add = |sum: &mut u64, amount: u64| *sum = sum.strict_add_signed(sign * amount as i64);
        let size = footprint(label.length);
        add(&mut self.usage.blocks, 1);
        add(&mut self.usage.bytes, size);
        add(
            &mut self.file_count,
            (matches!(label.home, Home::File { .. }) && label.queue().is_some()).into(),
        );
        match label.queue() {
            Some(class) => add(&mut self.queues[class as usize].bytes, size),
            None if !label.standing.protected => add(&mut self.usage.pinned_bytes, size),
            None => {
                add(&mut self.usage.protected_blocks, 1);
                add(&mut self.usage.protected_bytes, size);
                match sign {
                    1 => self.protected.insert((label.used, id)),
                    _ => self.protected.remove(&(label.used, id)),
                };
            }
        }
    }

    /// Takes a label that has left the table out of the counts. Returns whether it was passing.
    fn discount(&mut self, id: BlockId, label: Label) -> bool {
        self.count(id, label, -1);
        let queue = &mut self.queues[label.standing.class as usize];
        let was_passing = queue.passing.remove(&(label.used, id));
        queue.passing_bytes -= if was_passing { footprint(label.length) } else { 0 };
        was_passing
    }

    /// Adds a copy, or replaces its label. A passing one stays so until it is used.
    pub fn insert(&mut self, id: BlockId, label: Label) {
        let label = Label { is_pinned: self.pins.contains(id), ..label };
        let is_from_last_lap = self.evicted.remove(&short(id)).is_some_and(|last| {
            label.used < last.after(MAX_LAP_TIME)
                && self.table.oldest(label.standing.class).is_some_and(|first| last <= first.0)
        });
        let old = self.table.set(id, Some(label));
        let is_still_passing =
            old.is_some_and(|old| self.discount(id, old) && old.used == label.used);
        self.count(id, label, 1);
        if let Some(class) = label.queue().filter(|_| is_from_last_lap || is_still_passing) {
            let queue = &mut self.queues[class as usize];
            queue.passing.insert((label.used, id));
            queue.passing_bytes += footprint(label.length);
        }
    }

    /// Its room in a slab stays taken until it is given to [`Space::free`].
    pub fn remove(&mut self, id: BlockId) -> Option<Label> {
        self.table.set(id, None).inspect(|&label| _ = self.discount(id, label))
    }

    /// Removes a copy, unless it was pinned or protected since it was chosen.
    pub fn evict(&mut self, id: BlockId) -> Option<Label> {
        let label = self.label(id).filter(|label| label.queue().is_some())?;
        self.evicted.insert(short(id), label.used);
        if self.evicted.len() > MAX_EVICTIONS_REMEMBERED {
            self.evicted.pop_front();
        }
        self.remove(id)
    }

    /// The office counts on this copy, so it is not just passing.
    pub fn settle(&mut self, id: BlockId) {
        self.remove(id).inspect(|&label| self.insert(id, label));
    }

    /// Returns the label that it had.
    pub fn touch(&mut self, id: BlockId, now: Duration) -> Option<Label> {
        let (label, used) = (self.label(id)?, self.tick(now));
        // A passing copy keeps its place when it is first read, or it would outlast its read-ahead.
        let is_first_read = used < label.used.after(PASSING_TIME)
            && self.queues[label.standing.class as usize].passing.contains(&(label.used, id));
        if !label.standing.protected && !is_first_read {
            self.insert(id, Label { used, ..label });
        }
        Some(label)
    }

    pub fn is_pinned(&self, id: BlockId) -> bool {
        self.pins.contains(id)
    }

    pub fn change_pins(&mut self, added: &[BlockId], removed: &[BlockId]) {
        self.pins.change(added, removed);
        for &id in added.iter().chain(removed) {
            if let Some(label) = self.label(id).filter(|it| it.is_pinned != self.pins.contains(id))
            {
                self.insert(id, label);
            }
        }
    }

    pub fn limit(&self, room: Room, capacity_bytes: u64) -> Limit {
        Limit {
            bytes: self.usage.bytes.saturating_add_signed(room.bytes).min(capacity_bytes),
            files: self.file_count.saturating_add_signed(room.files),
        }
    }

    /// `limit` in bytes alone, for a new copy of `length`: with too many files, it only just does not fit.
    pub fn limit_bytes(&self, limit: Limit, length: u32, for_file: bool) -> u64 {
        let needed_bytes = self.usage.bytes + self.reserved_bytes + footprint(length);
        match self.file_count + u64::from(for_file && length > 0) > limit.files {
            // No eviction would help.
            true if self.file_count == 0 => 0,
            true => limit.bytes.min(needed_bytes.saturating_sub(1)),
            false => limit.bytes,
        }
    }

    /// The next step towards room for a new copy, with `limit` bytes of the disk allowed in all.
    pub fn admit(&mut self, incoming: Incoming, limit: u64, now: Stamp) -> Admission {
        let Incoming { id, length, standing, copied, in_slab } = incoming;
        let size = footprint(length);
        if standing.protected && !self.may_protect(size, limit) {
            return Admission::Refused;
        }
        let (needed, spare) =
            (self.usage.bytes + self.reserved_bytes + size, self.space.spare_bytes());
        let may_reuse = in_slab && needed + spare.saturating_sub(size) <= limit;
        let reused = may_reuse.then(|| self.space.take_spare(length)).flatten();
        if reused.is_some() || needed + spare <= limit {
            self.reserved_bytes += size;
            self.reserved_protected_bytes += if standing.protected { size } else { 0 };
            let is_written_back =
                |it: &mut (Stamp, _)| it.0 > now || now.since(it.0) > WRITE_BACK_TIME;
            while self.lately_written.pop_front_if(is_written_back).is_some() {}
            self.lately_written.push_back((now, id));
            let hole = || in_slab.then(|| self.space.take_hole(length))?;
            return Admission::Reserved(reused.or_else(hole));
        }
        // A background copy is in no hurry, so it pays for new pages and evicts no more than it must.
        let may_widen_gaps = in_slab && copied.is_none() && spare < limit / SPARE_SHARE_DIVISOR;
        let owes_pages = size == 0 && spare > MAX_SPARE_BYTES_WHILE_SHRINKING;
        let must_evict = needed > limit && !owes_pages || may_widen_gaps;
        let victim = match standing.protected || self.pins.contains(id) {
            _ if !must_evict => None,
            true => self.victim(Class::Kept, size, None, limit, now),
            false => self.victim(standing.class, size, copied, limit, now),
        };
        let step = victim.map(|it| self.making_way(it, now));
        let hole = || self.space.take_longest_spare().map(Admission::MakeHoleFirst);
        step.or_else(hole).unwrap_or(Admission::Refused)
    }

    pub fn may_copy(&self, class: Class, size: u64, used: Stamp, limit: u64, now: Stamp) -> bool {
        self.usage.bytes + size <= limit
            || self.victim(class, size, Some(used), limit, now).is_some()
    }

    pub fn may_protect(&self, size: u64, limit: u64) -> bool {
        self.usage.protected_bytes + self.reserved_protected_bytes + size
            <= limit / 100 * PROTECTED_PERCENT
    }

    pub fn end_reservation(&mut self, of: Incoming, berth: Option<Berth>, written: Option<Label>) {
        let size = footprint(of.length);
        self.reserved_bytes -= size;
        self.reserved_protected_bytes -= if of.standing.protected { size } else { 0 };
        match (written, berth) {
            (Some(label), _) => self.insert(of.id, label),
            (None, Some(berth)) => self.space.free_berth(berth, of.length),
            (None, None) => {}
        }
    }

    fn victim(
        &self,
        class: Class,
        size: u64,
        copied: Option<Stamp>,
        limit_bytes: u64,
        now: Stamp,
    ) -> Option<BlockId> {
        let oldest = Class::ALL.map(|class| self.table.oldest(class));
        let ages = oldest.map(|it| it.map(|(used, _)| used.stamp()));
        let read_bytes =
            self.queues[Class::Read as usize].bytes + if class == Class::Read { size } else { 0 };
        let full = FullCache { oldest: ages, read_bytes, limit_bytes, now };
        let passing = self.queues[class as usize].next_passing().filter(|_| copied.is_none());
        let victim = full.victim(copied.map(|used| (class, used)));
        // A first copy that is passing may still be the only one.
        let passing = passing.filter(|_| class != Class::First || victim != Some(Class::Kept));
        passing.or_else(|| Some(oldest[victim? as usize]?.1))
    }
}

fn short(id: BlockId) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("an id is longer"))
}

/// What a block of this length counts for in [`Usage`].
pub fn footprint(length: u32) -> u64 {
    u64::from(length).next_multiple_of(PAGE_BYTES)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Returns how many holes it took.
    fn put(inventory: &mut Inventory, number: u32, length: u32, limit: u64, now: Duration) -> u32 {
        let (standing, used) = (Class::Kept.into(), Tick::at(now));
        let incoming = Incoming { id: id(number), length, standing, copied: None, in_slab: true };
        let mut holes = 0;
        loop {
            match inventory.admit(incoming, limit, used.stamp()) {
                Admission::EvictFirst(out) => {
                    _ = inventory.evict(out).map(|it| inventory.space.free(it))
                }
                Admission::MakeHoleFirst(extent) => {
                    inventory.space.add_hole(extent);
                    holes += 1;
                }
                Admission::Refused | Admission::RaiseFirst(_) => {
                    panic!("nothing is pinned or fresh")
                }
                Admission::Reserved(berth) => {
                    let label = Label::new(length, standing, used, Home::Slab(berth.unwrap()));
                    inventory.end_reservation(incoming, berth, Some(label));
                    return holes;
                }
            }
        }
    }

    #[test]
    fn d118_a_fresh_save_is_no_mere_spare_once_the_offices_copies_fill_the_cache() {
        let (mut inventory, limit) = (Inventory::default(), 64 << 20);
        for (numbers, class) in [(0..32, Class::Read), (32..60, Class::Kept)] {
            numbers.for_each(|it| _ = put(&mut inventory, it, 1 << 20, limit, Duration::ZERO));
            assert_eq!(inventory.class_that_lasts(limit), class);
        }
    }

    fn id(number: u32) -> BlockId {
        BlockId::of(&number.to_le_bytes())
    }

    /// Reads the blocks through a cache of 256, and returns how many were not there.
    fn misses(
        inventory: &mut Inventory,
        now: &mut Duration,
        blocks: std::ops::Range<u32>,
    ) -> usize {
        let is_miss = |&number: &u32| {
            *now += Duration::from_millis(10);
            let is_missing = inventory.touch(id(number), *now).is_none();
            is_missing.then(|| put(inventory, number, 4096, 256 * 4096, *now)).is_some()
        };
        blocks.filter(is_miss).count()
    }

    #[test]
    fn blocks_of_changing_sizes_that_leave_in_any_order_keep_the_cache_full_with_few_holes() {
        const LIMIT: u64 = 1 << 30;
        const PUTS: u32 = 10_000;
        let (mut inventory, mut random) = (Inventory::default(), StdRng::seed_from_u64(1));
        let (mut now, mut number) = (Duration::ZERO, 0);
        // Sizes in a narrow range are the worst: none fits what another leaves of a gap.
        let rounds = [(500..1024, 5), (1..200, 1), (300..600, 55), (1..1024, 10), (1024..1025, 1)];
        for (kib, max_holes_percent) in rounds {
            let mut holes = 0;
            for count in 0..PUTS {
                (now, number) = (now + Duration::from_millis(1), number + 1);
                let length = random.random_range(kib.clone()) << 10;
                let new_holes = put(&mut inventory, number, length, LIMIT, now);
                // Until the earlier blocks have gone, each may leave a gap that none of these fits.
                holes += if count > PUTS / 2 { new_holes } else { 0 };
                let lately = number.saturating_sub(2 * inventory.usage.blocks as u32)..=number;
                inventory.touch(id(random.random_range(lately)), now);
                assert!(inventory.usage.bytes + inventory.space.spare_bytes() <= LIMIT);
            }
            let percent = inventory.usage.bytes * 100 / LIMIT;
            assert!(
                holes * 100 < PUTS / 2 * max_holes_percent && percent >= 90,
                "{kib:?}: {holes} holes, {percent}% full"
            );
        }
    }

    #[test]
    fn a_disk_short_of_inodes_is_given_files_until_only_slabs_are_left() {
        let (mut inventory, standing) = (Inventory::default(), Class::Kept.into());
        let file = Label::new(4096, standing, Tick(0), Home::File { letter: b'l', day: 0 });
        (0..3).for_each(|number| inventory.insert(id(number), file));
        put(&mut inventory, 3, 4096, 1 << 20, Duration::from_secs(1));
        for (files, blocks_left) in [(0, 4), (-2, 2), (-50, 1)] {
            let limit = inventory.limit(Room { bytes: 1 << 20, files }, 1 << 20);
            let nothing = Incoming { id: id(9), length: 0, standing, copied: None, in_slab: false };
            while let Admission::EvictFirst(out) =
                inventory.admit(nothing, inventory.limit_bytes(limit, 0, true), Stamp(1))
            {
                inventory.evict(out);
            }
            assert_eq!(inventory.usage.blocks, blocks_left);
        }
    }

    #[test]
    fn a_shrinking_cache_frees_the_disk_as_it_evicts() {
        const MIB: u64 = 1 << 20;
        let (mut inventory, standing) = (Inventory::default(), Class::Kept.into());
        for number in 0..30 {
            put(&mut inventory, number, MIB as u32, 30 * MIB, Duration::from_secs(1));
        }
        let nothing = Incoming { id: id(99), length: 0, standing, copied: None, in_slab: false };
        loop {
            match inventory.admit(nothing, 10 * MIB, Stamp(2)) {
                Admission::EvictFirst(out) => {
                    let label = inventory.evict(out).unwrap();
                    inventory.space.free(label);
                }
                Admission::MakeHoleFirst(extent) => inventory.space.add_hole(extent),
                Admission::Reserved(_) | Admission::Refused | Admission::RaiseFirst(_) => break,
            }
            // Two blocks, and a short hole on each side that counts as spare again.
            assert!(inventory.space.spare_bytes() <= 4 * MIB);
        }
        assert_eq!((inventory.usage.bytes, inventory.space.spare_bytes()), (10 * MIB, 0));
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

    #[test]
    fn a_burst_of_uses_stays_in_order_across_the_end_of_a_second() {
        let (mut inventory, now) = (Inventory::default(), Duration::from_micros(100_999_900));
        assert!((0..100).map(|_| inventory.tick(now)).is_sorted_by(|a, b| a < b));
        let set_back = Duration::from_secs(50);
        assert_eq!(inventory.tick(set_back), Tick::at(set_back));
    }
}
