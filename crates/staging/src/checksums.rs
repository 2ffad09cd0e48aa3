//! Checksums of what was written to one spool, so that bytes which the disk alters while a save
//! waits are not sealed as if the program had written them.
//!
//! The spool is cut into cells. Each cell has one run, from its first written byte to its last,
//! with the gaps between them counted as the zeros that they read as. A CRC is linear, so a write
//! into a run updates it from the old and new bytes alone, whatever the order of the writes.
//!
//! Records keep only the runs. In memory each also has a sum for every short *strip* of it, so that
//! each read can check the very bytes that it returns.

use std::collections::BTreeMap;
use std::ops::Range;

use crc32fast::Hasher;
use serde::{Deserialize, Serialize};

/// Cells lengthen with their offset, so that a snapshot's record is small even for a huge file.
const MIN_CELL_BYTES: u64 = 256 << 10;
const MAX_CELL_BYTES: u64 = 128 << 20;
const CELLS_PER_DOUBLING: u64 = 16;

/// A read takes whole strips from the disk, and each that is queued takes four bytes of memory.
const STRIP_BYTES: u64 = 32 << 10;

/// Start, end and CRC-32. A tuple, so that a record does not name the fields of each.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run(pub u64, pub u64, pub u32);

#[derive(Default)]
pub(crate) struct Checksums {
    /// One from a record has no strips until it has been read whole.
    by_start: BTreeMap<u64, (Run, Option<Strips>)>,
}

/// The sums of neighbouring strips. Zeros add nothing to one, and adding bytes twice takes them out.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Strips {
    first: u64,
    sums: Vec<u32>,
}

impl Strips {
    pub fn add(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let (strip, room) = (offset / STRIP_BYTES, STRIP_BYTES - offset % STRIP_BYTES);
            let (part, rest) = data.split_at(data.len().min(room as usize));
            let mut hasher = Hasher::new_with_initial(!0);
            hasher.update(part);
            *self.sum_of(strip) ^= shift(!hasher.finalize(), room - part.len() as u64);
            (offset, data) = (offset + room, rest);
        }
    }

    fn sum_of(&mut self, strip: u64) -> &mut u32 {
        if self.sums.is_empty() {
            self.first = strip;
        } else if strip < self.first {
            self.sums.splice(..0, (strip..self.first).map(|_| 0));
            self.first = strip;
        }
        let at = (strip - self.first) as usize;
        self.sums.resize(self.sums.len().max(at + 1), 0);
        &mut self.sums[at]
    }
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
            let both = [old.get(within.clone()).unwrap_or_default(), &data[within]];
            let [old, new] = both.map(|it| Run::of(part.start, it));
            let in_cell = self.by_start.range(cell_of(part.start)).next().map(|(&start, _)| start);
            let (run, mut strips) = (in_cell.and_then(|start| self.by_start.remove(&start)))
                .unwrap_or((Run::of(part.start, &[]), Some(Strips::default())));
            if let Some(strips) = &mut strips {
                both.iter().for_each(|it| strips.add(part.start, it));
            }
            let span = run.0.min(part.start)..run.1.max(part.end);
            let crc = run.crc_within(&span) ^ old.crc_within(&span) ^ new.crc_within(&span);
            self.by_start.insert(span.start, (Run(span.start, span.end, crc), strips));
        }
    }

    pub fn runs_without_strips(&self, range: Range<u64>) -> Vec<Run> {
        self.touching(range).filter(|it| it.1.is_none()).map(|it| it.0).collect()
    }

    pub fn note_strips(&mut self, run: Run, strips: Strips) {
        if let Some(entry) = self.by_start.get_mut(&run.0).filter(|it| it.0 == run) {
            entry.1 = Some(strips);
        }
    }

    /// The strips under `range`, with the bytes that they are the sums of.
    pub fn strips(&self, range: Range<u64>) -> Vec<(Range<u64>, Strips)> {
        let start = range.start - range.start % STRIP_BYTES;
        let end = range.end.next_multiple_of(STRIP_BYTES);
        let within = |(run, all): &(Run, Option<Strips>)| {
            let (all, span) = (all.as_ref()?, run.0.max(start)..run.1.min(end));
            let (first, last) = (span.start / STRIP_BYTES, (span.end - 1) / STRIP_BYTES);
            let sums =
                all.sums[(first - all.first) as usize..=(last - all.first) as usize].to_vec();
            Some((span, Strips { first, sums }))
        };
        self.touching(range).filter_map(within).collect()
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
    fn touching(&self, range: Range<u64>) -> impl Iterator<Item = &(Run, Option<Strips>)> {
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
