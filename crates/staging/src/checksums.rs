//! Checksums of what was written to one spool, so that bytes which the disk alters while a save
//! waits are not sealed as if the program had written them.
//!
//! The spool is cut into cells. Each cell has one run, from its first written byte to its last,
//! with the gaps between them counted as the zeros that they read as. A CRC is linear, so a write
//! into a run updates it from the old and new bytes alone, whatever the order of the writes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use crc32fast::Hasher;
use serde::{Deserialize, Serialize};

/// Cells lengthen with their offset, so that a snapshot's record is small even for a huge file.
const MIN_CELL_BYTES: u64 = 256 << 10;
const MAX_CELL_BYTES: u64 = 128 << 20;
const CELLS_PER_DOUBLING: u64 = 16;

/// Bytes written or checked this lately are taken to be still in memory, and are not read twice.
const TRUST_TIME: Duration = Duration::from_secs(30);

/// Sealing makes any damage a version for good. So it trusts a run only for a time that grows with its
/// length, which is enough to keep one of many blocks from being read again for each.
const SEALING_TRUST_BYTES_PER_S: f64 = 16e6;

#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Reading,
    Sealing,
}

/// Start, end and CRC-32. A tuple, so that a record does not name the fields of each.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run(pub u64, pub u64, pub u32);

#[derive(Default)]
pub(crate) struct Checksums {
    /// Each with the time when it was last known to be sound.
    by_start: BTreeMap<u64, (Run, Option<Instant>)>,
}

impl Run {
    fn of(offset: u64, data: &[u8]) -> Self {
        Self(offset, offset + data.len() as u64, crc32fast::hash(data))
    }

    /// The CRC of all of `span`, if the rest of it were zeros.
    fn crc_within(self, span: &Range<u64>) -> u32 {
        let Self(start, end, crc) = self;
        let leading_zeros = !shift(!0, start - span.start);
        !shift(!(shift(leading_zeros, end - start) ^ crc), span.end - end)
    }
}

impl Checksums {
    /// The parts of `range` that runs cover. A write must read them first, for [`Self::add`].
    pub fn covered(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let runs = self.touching(range.clone());
        runs.map(|&(Run(start, end, _), _)| start.max(range.start)..end.min(range.end)).collect()
    }

    /// The parts of `range` that no run covers, each inside one cell.
    pub fn uncovered(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let (mut gaps, mut end) = (Vec::new(), range.end);
        for covered in self.covered(range.clone()) {
            gaps.extend(cut_at_cells(covered.end..end));
            end = covered.start;
        }
        gaps.extend(cut_at_cells(range.start..end));
        gaps
    }

    /// `data` has replaced `old` at `offset`. An empty `old` stands for zeros.
    pub fn add(&mut self, offset: u64, old: &[u8], data: &[u8]) {
        for part in cut_at_cells(offset..offset + data.len() as u64) {
            let within = (part.start - offset) as usize..(part.end - offset) as usize;
            let old = Run::of(part.start, old.get(within.clone()).unwrap_or_default());
            let new = Run::of(part.start, &data[within]);
            let in_cell = self.by_start.range(cell_of(part.start)).next().map(|(&start, _)| start);
            let (run, sound_at) = (in_cell.and_then(|start| self.by_start.remove(&start)))
                .unwrap_or((Run::of(part.start, &[]), Some(Instant::now())));
            let span = run.0.min(part.start)..run.1.max(part.end);
            let crc = run.crc_within(&span) ^ old.crc_within(&span) ^ new.crc_within(&span);
            self.by_start.insert(span.start, (Run(span.start, span.end, crc), sound_at));
        }
    }

    /// The runs that touch `range` and are due a check.
    pub fn doubted(&self, range: Range<u64>, purpose: Purpose) -> Vec<Run> {
        let is_due = |&&(Run(start, end, _), sound_at): &&(Run, Option<Instant>)| {
            let trust_time = match purpose {
                Purpose::Reading => TRUST_TIME,
                Purpose::Sealing => {
                    Duration::from_secs_f64((end - start) as f64 / SEALING_TRUST_BYTES_PER_S)
                }
            };
            sound_at.is_none_or(|at| at.elapsed() > trust_time)
        };
        self.touching(range).filter(is_due).map(|(run, _)| *run).collect()
    }

    pub fn note_sound(&mut self, run: Run) {
        self.by_start.entry(run.0).and_modify(|(_, sound_at)| *sound_at = Some(Instant::now()));
    }

    pub fn note_unsound(&mut self, run: Run) {
        self.by_start.entry(run.0).and_modify(|(_, sound_at)| *sound_at = None);
    }

    pub fn runs(&self) -> Vec<Run> {
        self.by_start.values().map(|(run, _)| *run).collect()
    }

    /// Two snapshots may have recorded one run at different lengths, and both are true.
    pub fn restore(&mut self, run: Run) {
        if self.by_start.get(&run.0).is_none_or(|(known, _)| known.1 < run.1) {
            self.by_start.insert(run.0, (run, None));
        }
    }

    /// Last first.
    fn touching(&self, range: Range<u64>) -> impl Iterator<Item = &(Run, Option<Instant>)> {
        let before_end = self.by_start.range(..range.end).rev().map(|(_, entry)| entry);
        before_end.take_while(move |(run, _)| run.1 > range.start)
    }
}

fn cell_of(offset: u64) -> Range<u64> {
    let doubling = 1 << offset.max(1).ilog2();
    let len = (doubling / CELLS_PER_DOUBLING).clamp(MIN_CELL_BYTES, MAX_CELL_BYTES);
    let start = offset - offset % len;
    start..start + len
}

fn cut_at_cells(mut range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let part = range.start..range.end.min(cell_of(range.start).end);
        range.start = part.end;
        (!part.is_empty()).then_some(part)
    })
}

/// What the bytes with this CRC add to the CRC of themselves and `later_bytes` more.
fn shift(crc: u32, later_bytes: u64) -> u32 {
    let mut hasher = Hasher::new_with_initial(crc);
    hasher.combine(&Hasher::new_with_initial_len(0, later_bytes));
    hasher.finalize()
}
