//! What offices are pulling, and how full their uplinks are. Nothing depends on it being right.

use std::ops::Range;
use std::time::Duration;

use rushes_ledger::{DrivePath, FileId, Name};
use serde::{Deserialize, Serialize};

/// Of one machine, in one report.
pub const MAX_JOBS: usize = 8;
/// Likewise.
pub const MAX_UNMET_ORDERS: usize = 1024;

/// Something that one machine is reading, or bringing in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub subject: Subject,
    /// Zero if it stopped before its size was known.
    pub total_bytes: u64,
    pub covered: Coverage,
    /// False for a reader that its office feeds from what it already had.
    pub is_pulling: bool,
    /// False for a reader that has paused, or gets its bytes promptly.
    pub is_waiting: bool,
}

/// Machines that name the same subject are at the same job.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Subject {
    pub purpose: Purpose,
    pub scope: FileId,
    /// A file or a sequence, as `shot.#.exr`, in the folder `scope`. Without it, all of `scope`.
    pub files: Option<Name>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Purpose {
    Reading,
    Pinning,
    Warming,
}

/// Which parts of a job are done, in equal cells. Unlike counts of bytes, the parts that several
/// machines have done can be joined without counting any twice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage(#[serde(with = "serde_bytes")] [u8; Coverage::CELLS / 8]);

impl Default for Coverage {
    fn default() -> Self {
        Self([0; _])
    }
}

impl Coverage {
    /// Of 200 GB, a cell takes a gigabit uplink under a second.
    const CELLS: usize = 2048;

    /// The cells whose middle byte passes `is_done`.
    pub fn of(total_bytes: u64, is_done: impl Fn(u64) -> bool) -> Self {
        let mut coverage = Self::default();
        let done = (0..Self::CELLS).filter(|cell| is_done(Self::middle(*cell, total_bytes)));
        done.for_each(|cell| coverage.set(cell));
        coverage
    }

    pub fn add(&mut self, bytes: Range<u64>, total_bytes: u64) {
        let near = Self::cell_of(bytes.start, total_bytes)..=Self::cell_of(bytes.end, total_bytes);
        let done = near.filter(|cell| bytes.contains(&Self::middle(*cell, total_bytes)));
        done.for_each(|cell| self.set(cell));
    }

    pub fn join(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own |= other);
    }

    pub fn has(&self, byte: u64, total_bytes: u64) -> bool {
        let cell = Self::cell_of(byte, total_bytes);
        self.0[cell / 8] & (1 << (cell % 8)) != 0
    }

    pub fn done_bytes(&self, total_bytes: u64) -> u64 {
        let cells: u32 = self.0.iter().map(|bits| bits.count_ones()).sum();
        (u128::from(total_bytes) * u128::from(cells) / Self::CELLS as u128) as u64
    }

    fn set(&mut self, cell: usize) {
        self.0[cell / 8] |= 1 << (cell % 8);
    }

    fn cell_of(byte: u64, total_bytes: u64) -> usize {
        let cell = u128::from(byte) * Self::CELLS as u128 / u128::from(total_bytes.max(1));
        cell.min(Self::CELLS as u128 - 1) as usize
    }

    fn middle(cell: usize, total_bytes: u64) -> u64 {
        (u128::from(total_bytes) * (2 * cell as u128 + 1) / (2 * Self::CELLS as u128)) as u64
    }
}

/// One office, as one person may see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfficeActivity {
    pub office: String,
    /// If none of its machines answers, what follows says nothing of it.
    pub is_heard: bool,
    /// Unknown while no store answers.
    pub uplink: Option<Uplink>,
    /// Between the office's machines.
    pub served_bytes_per_s: u64,
    /// The fastest first.
    pub pulls: Vec<Pull>,
    #[serde(default)]
    pub unmet_orders: Vec<UnmetOrder>,
    /// Unknown while none of its keepers answers.
    pub working_set: Option<WorkingSet>,
}

/// The reason stays on the machine, since it can name files of other projects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnmetOrder {
    pub scope: FileId,
    pub machine: String,
}

/// What an office used most lately, and keeps three copies of; or one keeper's part of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkingSet {
    /// Of one copy.
    pub bytes: u64,
    /// It has all that was used within this time.
    pub span_s: u64,
}

impl WorkingSet {
    pub fn join(self, other: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_add(other.bytes),
            span_s: self.span_s.min(other.span_s),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uplink {
    /// Into the office.
    pub down: Flow,
    pub up: Flow,
}

/// In bytes on the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    pub bytes_per_s: u64,
    /// Unknown until the link has been full.
    pub capacity_bytes_per_s: Option<u64>,
}

impl Flow {
    pub fn percent_full(self) -> Option<u64> {
        self.capacity_bytes_per_s.map(|capacity| percent(self.bytes_per_s, capacity))
    }
}

/// A job as its whole office stands with it. Sizes are the files' own, not those on the wire.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull {
    pub scope: FileId,
    /// It ends in the file or sequence, if the pull is of one.
    pub path: DrivePath,
    pub purpose: Purpose,
    pub machines: u64,
    pub done_bytes: u64,
    pub total_bytes: u64,
    pub bytes_per_s: u64,
    /// It waits and nothing arrives, or its machines have fallen silent.
    pub is_stalled: bool,
}

impl Pull {
    pub fn percent_done(&self) -> u64 {
        percent(self.done_bytes, self.total_bytes)
    }

    /// At the present pace, if it is moving.
    pub fn time_left(&self) -> Option<Duration> {
        let left_bytes = self.total_bytes.saturating_sub(self.done_bytes);
        (self.bytes_per_s > 0).then(|| Duration::from_secs(left_bytes.div_ceil(self.bytes_per_s)))
    }
}

fn percent(part: u64, whole: u64) -> u64 {
    (u128::from(part) * 100 / u128::from(whole.max(1))).min(100) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_that_overlap_count_once_and_small_steps_leave_no_gap() {
        for total in [4096, 1 << 40, u64::MAX - 4095] {
            let (mut first, step) = (Coverage::default(), total / 4096);
            (0..2048).for_each(|n| first.add(n * step..(n + 1) * step, total));
            assert_eq!(first.done_bytes(total), total / 2);
            first.join(&Coverage::of(total, |byte| (total / 4..total / 4 * 3).contains(&byte)));
            assert_eq!(first.done_bytes(total), total / 4 * 3);
        }
    }
}
