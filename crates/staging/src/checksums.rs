//! Checksums of what was written to one spool, so that bytes which the disk alters while a save
//! waits are not sealed as if the program had written them.
//!
//! Consecutive writes share a checksum, which keeps a snapshot's record small. A write never reads,
//! so one over part of a run leaves the rest of that run unchecked.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use crc32fast::Hasher;
use serde::{Deserialize, Serialize};

/// Runs lengthen with their offset: few for a huge file, and little lost to a patched header.
const MIN_RUN_BYTES: u64 = 256 << 10;
const MAX_RUN_BYTES: u64 = 128 << 20;
const RUNS_PER_DOUBLING: u64 = 16;

/// Bounds a snapshot's record. Scattered writes past this go unchecked.
const MAX_RUNS: usize = 4096;

/// Bytes written or checked this lately are taken to be still in memory, and are not read twice.
const TRUST_TIME: Duration = Duration::from_secs(30);

/// Start, end and CRC-32. A tuple, so that a record does not name the fields of each.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RunRecord(pub u64, pub u64, pub u32);

#[derive(Default)]
pub(crate) struct Checksums {
    by_start: BTreeMap<u64, Run>,
}

struct Run {
    end: u64,
    crc: u32,
    sound_at: Option<Instant>,
}

impl Checksums {
    /// Call this before the bytes change, since a write that fails may have changed some.
    pub fn forget(&mut self, range: Range<u64>) {
        while let Some((&start, last)) = self.by_start.range(..range.end).next_back()
            && last.end > range.start
        {
            self.by_start.remove(&start);
        }
    }

    pub fn add(&mut self, offset: u64, data: &[u8]) {
        let end = offset + data.len() as u64;
        if let Some((&start, run)) = self.by_start.range_mut(..offset).next_back()
            && run.end == offset
            && offset - start < (start / RUNS_PER_DOUBLING).clamp(MIN_RUN_BYTES, MAX_RUN_BYTES)
        {
            let mut hasher = Hasher::new_with_initial(run.crc);
            hasher.update(data);
            (run.end, run.crc) = (end, hasher.finalize());
        } else if self.by_start.len() < MAX_RUNS {
            let run = Run { end, crc: crc32fast::hash(data), sound_at: Some(Instant::now()) };
            self.by_start.insert(offset, run);
        }
    }

    /// The runs that touch `range` and are due a check.
    pub fn doubted(&self, range: Range<u64>) -> Vec<RunRecord> {
        (self.by_start.range(..range.end).rev())
            .take_while(|(_, run)| run.end > range.start)
            .filter(|(_, run)| run.sound_at.is_none_or(|at| at.elapsed() > TRUST_TIME))
            .map(|(&start, run)| RunRecord(start, run.end, run.crc))
            .collect()
    }

    pub fn note_sound(&mut self, start: u64) {
        self.by_start.entry(start).and_modify(|run| run.sound_at = Some(Instant::now()));
    }

    pub fn records_below(&self, end: u64) -> Vec<RunRecord> {
        let runs = self.by_start.iter().take_while(|(_, run)| run.end <= end);
        runs.map(|(&start, run)| RunRecord(start, run.end, run.crc)).collect()
    }

    /// Two snapshots may have recorded one run at different lengths, and both are true.
    pub fn restore(&mut self, RunRecord(start, end, crc): RunRecord) {
        if self.by_start.get(&start).is_none_or(|known| known.end < end) {
            self.by_start.insert(start, Run { end, crc, sound_at: None });
        }
    }
}
