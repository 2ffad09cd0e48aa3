//! How many copies each of a keeper's blocks deserves, by how lately it was used.
//!
//! Slots are a fair sample of an office's blocks. So each keeper fills its own share of the office's
//! room, newest first, and all come to nearly the same ages without a word between them.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use rushes_cache::{OFFICE_PERCENT, Stamp, WORKING_SET_AGE, footprint};
use rushes_format::BlockId;
use rushes_format::cut::DATA_BLOCK_BYTES;

use super::OFFICE_COPIES;

/// A tenth of a 10 Gbit/s port.
pub const REPAIR_BYTES_PER_SECOND: u64 = 125_000_000;
/// With 5% of the machines leaving each minute, every copy is made again in this many seconds.
const TURNOVER_SECONDS: u64 = 20 * 60;

/// However much was used today, the newest that fill one part in this many of the room have every
/// copy. Their third may go beyond the room.
const NEWEST_DIVISOR: u64 = 8;

/// How far over its share a keeper may be by chance. An office has hundreds, so some are far over. First
/// copies get less margin, since they already fill the room.
const EVERY_COPY_DEVIATIONS: u64 = 3;
const FIRST_COPY_DEVIATIONS: u64 = 2;

/// A keeper of very few slots has too small a sample, and might find no room for a single block.
const MIN_SHARE_OF_MEAN: f64 = 0.25;

pub(super) const TODAY: Duration = Duration::from_secs(24 * 60 * 60);
/// Today's work may have this many whatever the budget. It is the fewest that can be repaired.
const TODAYS_COPIES: usize = 2;
const SECONDS_PER_HOUR: u32 = 60 * 60;

/// With their records, about 100 MB of memory, for about 300 GB of blocks.
const MAX_BLOCKS: usize = 400_000;

type Key = (Stamp, BlockId);
const BEFORE_ALL: Key = (Stamp(0), BlockId([0; 32]));

/// What an office has for its working set.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Means {
    pub machine_count: usize,
    /// All of them, all but the largest, and all but the two largest: no machine holds a block twice.
    pub caches_bytes: [u64; OFFICE_COPIES],
    /// For each machine.
    pub repair_bytes_per_second: u64,
}

impl Means {
    /// How many bytes of the newest blocks have a first copy, a second and a third, for a keeper of
    /// this `share` of the slots. If today's work does not fit three times, it gets fewer copies.
    fn sizes(self, share: f64, todays_bytes: u64, all_bytes: u64) -> [u64; OFFICE_COPIES] {
        let share = share.max(MIN_SHARE_OF_MEAN / self.machine_count.max(1) as f64);
        let mine = |bytes: u64| (bytes as f64 * share) as u64;
        let copies = self.machine_count.clamp(1, OFFICE_COPIES);
        let budget = self.repair_bytes_per_second * TURNOVER_SECONDS * self.machine_count as u64;
        let rooms = self.caches_bytes.map(|bytes| mine(bytes / 100 * OFFICE_PERCENT));
        let evens = (0..copies).map(|copy| rooms[copy] / (copies - copy) as u64);
        let (even, mut room) = (evens.fold(mine(budget) / copies as u64, u64::min), rooms[0]);
        if all_bytes <= with_chance_excess(even, EVERY_COPY_DEVIATIONS) {
            return [all_bytes; OFFICE_COPIES];
        }
        let least = even.min(room / NEWEST_DIVISOR);
        let mut sizes = [todays_bytes
            .min(with_chance_excess(room - least, FIRST_COPY_DEVIATIONS))
            .max(even); OFFICE_COPIES];
        for copy in 1..copies {
            room = room.saturating_sub(sizes[0]).min(rooms[copy]);
            let wanted = if copy < TODAYS_COPIES { sizes[0] } else { even };
            sizes[copy..].fill(wanted.min(room).max(least));
        }
        sizes
    }
}

/// A keeper's sample of work that just fits its office may be larger than its share, by about the square
/// root of its number of blocks. That is no reason to give up a copy.
fn with_chance_excess(bytes: u64, deviations: u64) -> u64 {
    bytes + deviations * (bytes / DATA_BLOCK_BYTES).isqrt() * DATA_BLOCK_BYTES
}

/// The blocks that deserve a first copy, a second or a third.
#[derive(Clone, Copy)]
struct Reach {
    /// They are those after this.
    edge: Key,
    bytes: u64,
}

pub(super) struct WorkingSet {
    lengths: BTreeMap<Key, u32>,
    reaches: [Reach; OFFICE_COPIES],
    bytes_by_hour: BTreeMap<u32, u64>,
}

impl WorkingSet {
    pub fn new() -> Self {
        let reaches = [Reach { edge: BEFORE_ALL, bytes: 0 }; OFFICE_COPIES];
        Self { lengths: BTreeMap::new(), reaches, bytes_by_hour: BTreeMap::new() }
    }

    pub fn copies_wanted(&self, key: Key) -> usize {
        self.reaches.iter().filter(|reach| key > reach.edge).count()
    }

    /// All that was used within this time deserves every copy.
    pub fn span(&self, now: Stamp) -> Duration {
        now.since(self.reaches[OFFICE_COPIES - 1].edge.0).min(WORKING_SET_AGE)
    }

    /// Whether each new block now turns a first copy of this working day's into a spare.
    pub fn is_overflowing(&self, now: Stamp) -> bool {
        let newest_spare = self.lengths.range(..=self.reaches[0].edge).next_back();
        newest_spare.is_some_and(|(key, _)| now.since(key.0) < TODAY / 2)
    }

    pub fn remembers(&self, key: Key) -> bool {
        self.lengths.contains_key(&key)
    }

    pub fn insert(&mut self, key: Key, length: u32) {
        self.lengths.insert(key, length);
        self.count(key, |bytes| *bytes += footprint(length));
    }

    pub fn remove(&mut self, key: Key) {
        if let Some(length) = self.lengths.remove(&key) {
            self.count(key, |bytes| *bytes -= footprint(length));
        }
    }

    /// Moves each edge to where it now belongs. Returns the blocks that any passed, and those that
    /// are too old to remember.
    pub fn settle(&mut self, means: Means, share: f64, now: Stamp) -> Vec<BlockId> {
        let today = self.bytes_by_hour.range(now.before(TODAY).0 / SECONDS_PER_HOUR..);
        let all_bytes = self.bytes_by_hour.values().sum();
        let sizes = means.sizes(share, today.map(|(_, bytes)| bytes).sum(), all_bytes);
        let mut passed = Vec::new();
        while let Some((&key, _)) = self.lengths.first_key_value()
            && (self.lengths.len() > MAX_BLOCKS || now.since(key.0) > WORKING_SET_AGE)
        {
            self.remove(key);
            self.reaches.iter_mut().for_each(|reach| reach.edge = reach.edge.max(key));
            passed.push(key.1);
        }
        for (reach, size) in self.reaches.iter_mut().zip(sizes) {
            let mut within = self.lengths.range((Excluded(reach.edge), Unbounded));
            while reach.bytes > size
                && let Some((&key, &length)) = within.next()
            {
                *reach = Reach { edge: key, bytes: reach.bytes - footprint(length) };
                passed.push(key.1);
            }
            let mut beyond = self.lengths.range(..=reach.edge).rev().peekable();
            while let Some((key, &length)) = beyond.next()
                && reach.bytes + footprint(length) <= size
            {
                let edge = beyond.peek().map_or(BEFORE_ALL, |next| *next.0);
                *reach = Reach { edge, bytes: reach.bytes + footprint(length) };
                passed.push(key.1);
            }
        }
        passed
    }

    fn count(&mut self, key: Key, change: impl Fn(&mut u64)) {
        self.reaches.iter_mut().filter(|it| key > it.edge).for_each(|it| change(&mut it.bytes));
        let hour = key.0.0 / SECONDS_PER_HOUR;
        let bytes = self.bytes_by_hour.entry(hour).or_default();
        change(bytes);
        if *bytes == 0 {
            self.bytes_by_hour.remove(&hour);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TB: u64 = 1_000_000_000_000;

    fn terabytes(machine_count: usize, todays_bytes: u64) -> [u64; OFFICE_COPIES] {
        let (caches_bytes, repair_bytes_per_second) =
            ([0, 1, 2].map(|but| (machine_count - but) as u64 * TB), REPAIR_BYTES_PER_SECOND);
        let means = Means { machine_count, caches_bytes, repair_bytes_per_second };
        means.sizes(1.0, todays_bytes, 60 * TB).map(|bytes| bytes / TB)
    }

    #[test]
    fn the_budget_bounds_a_large_office_and_a_heavy_day_gets_fewer_copies() {
        assert_eq!(terabytes(333, 5 * TB), [16; 3]);
        assert_eq!(terabytes(33, 5 * TB), [5, 5, 1]);
        assert_eq!(terabytes(33, 12 * TB), [12, 12, 1]);
        assert_eq!(terabytes(33, 15 * TB), [15, 9, 1]);
        assert_eq!(terabytes(33, 50 * TB), [23, 1, 1]);
    }

    #[test]
    fn it_overflows_only_while_todays_work_does_not_fit() {
        let means = Means { machine_count: 1, caches_bytes: [100 << 20, 0, 0], ..Means::default() };
        let (mut set, now) = (WorkingSet::new(), Stamp(1_800_000_000));
        for (numbers, is_overflowing) in [(0..50, false), (50..95, true)] {
            numbers.for_each(|it| set.insert((now, BlockId([it; 32])), 1 << 20));
            set.settle(means, 1.0, now);
            assert_eq!(set.is_overflowing(now), is_overflowing);
        }
        assert!(!set.is_overflowing(Stamp::at(now.unix_time() + TODAY / 2)));
    }

    #[test]
    fn d89_a_keeper_that_has_more_than_its_share_by_chance_keeps_every_third_copy() {
        let caches_bytes = [20, 19, 18].map(|count| count * (64 << 20));
        let means = Means { machine_count: 20, caches_bytes, repair_bytes_per_second: 1 << 20 };
        assert!(
            means.sizes(1.0 / 20.0, 20 << 20, 20 << 20)[2] >= 20 << 20,
            "it gives up third copies"
        );
    }

    #[test]
    fn a_small_keeper_that_has_more_than_its_share_by_chance_keeps_every_first_copy() {
        let caches_bytes = [6, 5, 4].map(|count| count * (48 << 20));
        let means = Means { machine_count: 6, caches_bytes, repair_bytes_per_second: 1 << 20 };
        assert_eq!(means.sizes(1.0 / 6.0, 40 << 20, 40 << 20)[0], 40 << 20);
    }
}
