//! Between the bytes of a row and the samples of its planes.
//!
//! Every packing takes the same two steps. A batch of units is turned into columns of 16-bit
//! halves, and fields are shifted out of the columns.

use std::ops::Range;

use crate::description::Row;
use crate::layout::{Field, Layout, Segment};
use crate::predict::{SLACK, Source, Window};
use crate::processor::{Aligned, Processor};

/// Units are handled this many at a time, and a batch is as many steps as stay in the nearest cache.
const STEP: usize = SLACK;
const MAX_STEPS: usize = 8;
const BATCH: usize = MAX_STEPS * STEP;
type Column = Aligned<[u16; BATCH]>;

pub(crate) struct Packer<'a> {
    layout: &'a Layout,
    /// With one to spare, for the last field to run over into.
    columns: Vec<Column>,
    /// For a batch that is only partly in the block.
    padded: Vec<u8>,
}

/// A batch of one segment's units.
struct Batch {
    unit: usize,
    /// A whole number of steps.
    count: usize,
    /// What the block has of it, and where in the batch that starts.
    bytes: Range<usize>,
    skipped: usize,
}

impl<'a> Packer<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        let unit_bytes = layout.segments.iter().map(Segment::unit_bytes).max().unwrap_or(0);
        Self {
            layout,
            columns: vec![Aligned([0; BATCH]); unit_bytes / 2 + 1],
            padded: vec![0; unit_bytes * BATCH],
        }
    }

    /// Puts the `wanted` units of a row in the window, the first of them at `to`. It may overwrite
    /// [`SLACK`] values after them.
    #[inline(always)]
    pub fn unpack(
        &mut self,
        block: &[u8],
        row: &Row,
        wanted: Range<usize>,
        window: &mut Window,
        (source, to): (Source, usize),
    ) {
        let (mut plane, mut at) = (0, row.at);
        for (segment, present) in self.layout.split(row.present.clone()) {
            let unit_bytes = segment.unit_bytes();
            let units = segment.units_of(&present);
            let units = units.start.max(wanted.start)..units.end.min(wanted.end);
            for batch in batches(units, unit_bytes, &present, at) {
                let mut bytes = &block[batch.bytes];
                if bytes.len() < batch.count * unit_bytes {
                    self.padded[..batch.count * unit_bytes].fill(0);
                    self.padded[batch.skipped..][..bytes.len()].copy_from_slice(bytes);
                    bytes = &self.padded[..batch.count * unit_bytes];
                }
                let columns = &mut self.columns[..unit_bytes / 2];
                match columns.len() {
                    2 => to_columns(bytes, 2, columns),
                    4 => to_columns(bytes, 4, columns),
                    6 => to_columns(bytes, 6, columns),
                    8 => to_columns(bytes, 8, columns),
                    count => to_columns(bytes, count, columns),
                }
                swap_order(segment, batch.count, columns);
                let mut bit = 0;
                for (index, field) in segment.fields.iter().enumerate() {
                    let samples =
                        window.row_mut(source, plane + index, to + batch.unit - wanted.start);
                    extract(field, bit, &self.columns, &mut samples[..batch.count]);
                    bit += field.bits;
                }
            }
            (plane, at) = (plane + segment.fields.len(), at + present.len());
        }
    }

    /// Writes the window's current row to the block.
    #[inline(never)]
    pub fn pack(&mut self, processor: Processor, window: &Window, row: &Row, block: &mut [u8]) {
        processor.run(
            #[inline(always)]
            move |processor| self.pack_row(processor, window, row, block),
        )
    }

    #[inline(always)]
    fn pack_row(&mut self, processor: Processor, window: &Window, row: &Row, block: &mut [u8]) {
        let (mut plane, mut at) = (0, row.at);
        for (segment, present) in self.layout.split(row.present.clone()) {
            let unit_bytes = segment.unit_bytes();
            for batch in batches(segment.units_of(&present), unit_bytes, &present, at) {
                let bytes = &mut block[batch.bytes];
                let is_whole = bytes.len() == batch.count * unit_bytes;
                let whole = if is_whole {
                    &mut *bytes
                } else {
                    &mut self.padded[..batch.count * unit_bytes]
                };
                let start = (plane, batch.unit);
                match processor {
                    #[cfg(target_arch = "x86_64")]
                    _ if let Some(simd) = processor.avx2()
                        && crate::packing_avx2::suits(segment) =>
                    {
                        crate::packing_avx2::pack(simd, segment, window, start, whole)
                    }
                    _ => pack_batch(segment, window, start, batch.count, &mut self.columns, whole),
                }
                if !is_whole {
                    bytes.copy_from_slice(&self.padded[batch.skipped..][..bytes.len()]);
                }
            }
            (plane, at) = (plane + segment.fields.len(), at + present.len());
        }
    }
}

#[inline(always)]
fn pack_batch(
    segment: &Segment,
    window: &Window,
    (plane, unit): (usize, usize),
    count: usize,
    columns: &mut [Column],
    bytes: &mut [u8],
) {
    let mut bit = 0;
    for (index, field) in segment.fields.iter().enumerate() {
        insert(field, bit, &window.row(Source::Current, plane + index, unit)[..count], columns);
        bit += field.bits;
    }
    let columns = &mut columns[..bit / 16];
    swap_order(segment, count, columns);
    match columns.len() {
        2 => from_columns(columns, 2, bytes),
        4 => from_columns(columns, 4, bytes),
        6 => from_columns(columns, 6, bytes),
        8 => from_columns(columns, 8, bytes),
        count => from_columns(columns, count, bytes),
    }
}

/// `present` is the part of the segment that the block has, starting `at`.
#[inline(always)]
fn batches(
    units: Range<usize>,
    unit_bytes: usize,
    present: &Range<usize>,
    at: usize,
) -> impl Iterator<Item = Batch> {
    let mut next = units.start;
    std::iter::from_fn(move || {
        let unit = Some(next).filter(|&unit| unit < units.end)?;
        let start = present.start.max(unit * unit_bytes);
        // A step that is only partly in the block is a batch by itself, as it has to be copied.
        let whole = (units.end - unit - usize::from(units.end * unit_bytes > present.end)) / STEP;
        let count = STEP * if start > unit * unit_bytes { 1 } else { whole.clamp(1, MAX_STEPS) };
        next += count;
        let end = present.end.min(next * unit_bytes);
        Some(Batch {
            unit,
            count,
            bytes: at + start - present.start..at + end - present.start,
            skipped: start - unit * unit_bytes,
        })
    })
}

/// The compiler makes shuffles of this and of [`from_columns`] wherever `count` is a constant.
#[inline(always)]
fn to_columns(bytes: &[u8], count: usize, columns: &mut [Column]) {
    let columns = &mut columns[..count];
    for (step, halves) in bytes.as_chunks().0.chunks_exact(count * STEP).take(MAX_STEPS).enumerate()
    {
        for unit in 0..STEP {
            for index in 0..count {
                columns[index].0[step % MAX_STEPS * STEP + unit] =
                    u16::from_le_bytes(halves[unit * count + index]);
            }
        }
    }
}

#[inline(always)]
fn from_columns(columns: &[Column], count: usize, bytes: &mut [u8]) {
    let columns = &columns[..count];
    for (step, halves) in
        bytes.as_chunks_mut().0.chunks_exact_mut(count * STEP).take(MAX_STEPS).enumerate()
    {
        for unit in 0..STEP {
            for index in 0..count {
                halves[unit * count + index] =
                    columns[index].0[step % MAX_STEPS * STEP + unit].to_le_bytes();
            }
        }
    }
}

/// Turns big-endian words into little-endian ones, or back.
#[inline(always)]
fn swap_order(segment: &Segment, units: usize, columns: &mut [Column]) {
    match (segment.word.big_endian, segment.word.bytes) {
        (true, 2) => {
            for column in columns {
                for half in &mut column.0[..units] {
                    *half = half.swap_bytes();
                }
            }
        }
        (true, 4) => {
            for [low, high] in columns.as_chunks_mut().0 {
                for (low, high) in low.0[..units].iter_mut().zip(&mut high.0[..units]) {
                    (*low, *high) = (high.swap_bytes(), low.swap_bytes());
                }
            }
        }
        _ => {}
    }
}

/// Makes a field's bits a signed number that rises with its value, or back.
#[inline(always)]
fn flip(field: &Field, bits: u16) -> u16 {
    let always = if field.bits == 16 && !field.is_float { 0x8000 } else { 0 };
    let if_negative = if field.is_float { 0x7fff } else { 0 };
    bits ^ always ^ ((bits as i16 >> 15) as u16 & if_negative)
}

#[inline(always)]
fn extract(field: &Field, bit: usize, columns: &[Column], samples: &mut [i16]) {
    let (low, high, shift) = (&columns[bit / 16].0, &columns[bit / 16 + 1].0, bit % 16);
    let mask = u16::MAX >> (16 - field.bits);
    for ((sample, low), high) in samples.iter_mut().zip(low).zip(high) {
        *sample = flip(field, (low >> shift | high << 1 << (15 - shift)) & mask) as i16;
    }
}

/// Fields must be inserted in order: the first to reach a column clears it.
#[inline(always)]
fn insert(field: &Field, bit: usize, samples: &[i16], columns: &mut [Column]) {
    let [low, high] = columns[bit / 16..].first_chunk_mut().expect("there is a spare column");
    let (shift, mask) = (bit % 16, u16::MAX >> (16 - field.bits));
    let kept = (1 << shift) - 1;
    for (low, sample) in low.0.iter_mut().zip(samples) {
        *low = *low & kept | (flip(field, *sample as u16) & mask) << shift;
    }
    if shift + field.bits > 16 {
        for (high, sample) in high.0.iter_mut().zip(samples) {
            *high = (flip(field, *sample as u16) & mask) >> 1 >> (15 - shift);
        }
    }
}
