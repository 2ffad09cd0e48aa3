//! The latest bytes of streams, kept in memory until they are sealed.
//!
//! They then need no page cache, whose filling costs more than all the rest of a write, and are not
//! read back and checked. Each is a copy of what its spool holds, so any may be dropped at any time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use super::SpoolName;
use crate::stored::copy_overlap;

/// Disks take direct writes in multiples of this, or of less.
pub(super) const SECTOR_BYTES: usize = 4096;

/// More than a fast program writes while its first block settles and is sealed.
const MAX_BYTES: usize = 96 << 20;
/// Bytes that have waited this long give up their room.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// A copy whose whole sectors, as it lies at `offset` in a file, are aligned in memory.
pub(crate) fn aligned_copy(offset: u64, data: &[u8]) -> Bytes {
    let mut buffer = Vec::<u8>::with_capacity(data.len() + SECTOR_BYTES);
    let lead = (offset as usize).wrapping_sub(buffer.as_ptr().addr()) % SECTOR_BYTES;
    buffer.resize(lead, 0);
    buffer.extend_from_slice(data);
    Bytes::from(buffer).slice(lead..)
}

#[derive(Default)]
pub(crate) struct Unsealed(Mutex<Writes>);

#[derive(Default)]
struct Writes {
    /// By where each ends. None overlap.
    by_end: BTreeMap<(SpoolName, u64), Write>,
    memory_bytes: usize,
}

struct Write {
    start: u64,
    bytes: Bytes,
    unsealed_bytes: u64,
    made: Instant,
}

impl Unsealed {
    pub(super) fn has_room(&self) -> bool {
        let mut writes = self.0.lock();
        while writes.memory_bytes >= MAX_BYTES
            && let Some((&key, first)) = writes.by_end.first_key_value()
            && first.made.elapsed() > MAX_WAIT
        {
            writes.remove(key);
        }
        writes.memory_bytes < MAX_BYTES
    }

    /// Whatever was kept of that range has been forgotten.
    pub(super) fn keep(&self, spool: SpoolName, start: u64, bytes: Bytes) {
        let (mut writes, len) = (self.0.lock(), bytes.len() as u64);
        writes.memory_bytes += bytes.len() + SECTOR_BYTES;
        let write = Write { start, bytes, unsealed_bytes: len, made: Instant::now() };
        writes.by_end.insert((spool, start + len), write);
    }

    /// Fills all of `buffer`, or returns false.
    pub(super) fn read(&self, spool: SpoolName, offset: u64, buffer: &mut [u8]) -> bool {
        let (range, mut found_bytes) = (offset..offset + buffer.len() as u64, 0);
        let found =
            Vec::from_iter(self.0.lock().touching(spool, range).map(|(_, write, shared)| {
                found_bytes += shared;
                (write.start, write.bytes.clone())
            }));
        let is_whole = found_bytes == buffer.len() as u64;
        for (start, bytes) in found.iter().filter(|_| is_whole) {
            copy_overlap(*start, bytes, offset, buffer);
        }
        is_whole
    }

    pub(super) fn note_sealed(&self, spool: SpoolName, range: Range<u64>) {
        self.forget_if(spool, range, |write, shared| {
            write.unsealed_bytes = write.unsealed_bytes.saturating_sub(shared);
            write.unsealed_bytes == 0
        });
    }

    pub(super) fn forget(&self, spool: SpoolName, range: Range<u64>) {
        self.forget_if(spool, range, |_, _| true);
    }

    fn forget_if(&self, spool: SpoolName, range: Range<u64>, is_done: fn(&mut Write, u64) -> bool) {
        let mut writes = self.0.lock();
        let touched = writes.touching(spool, range);
        let done = touched.filter_map(|(end, write, shared)| is_done(write, shared).then_some(end));
        Vec::from_iter(done).into_iter().for_each(|end| writes.remove((spool, end)));
    }
}

impl Writes {
    /// Each after its end, and with how many bytes it shares with `range`.
    fn touching(
        &mut self,
        spool: SpoolName,
        range: Range<u64>,
    ) -> impl Iterator<Item = (u64, &mut Write, u64)> {
        let later = self.by_end.range_mut((spool, range.start + 1)..=(spool, u64::MAX));
        later.take_while(move |it| it.1.start < range.end).map(move |(&(_, end), write)| {
            let shared = end.min(range.end) - write.start.max(range.start);
            (end, write, shared)
        })
    }

    fn remove(&mut self, key: (SpoolName, u64)) {
        self.memory_bytes -= self.by_end.remove(&key).map_or(0, |it| it.bytes.len() + SECTOR_BYTES);
    }
}
