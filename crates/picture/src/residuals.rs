//! Coding what the predictors missed by.
//!
//! Noise differs from one part of a picture to the next, so each short run of residuals is put in a
//! class by its size, and each class has a Huffman code of its own. A residual's lowest bits are
//! evenly spread, and are stored as they are.

use std::borrow::Cow;
use std::ops::Range;

use crate::streams::{Coding, Input, put_number, put_stream};

pub(crate) const RUN: usize = 32;
const CLASSES: usize = 64;
/// The class of a run of zeros, which has no streams.
const ZEROS: usize = 0;
/// In place of a class: this run and the rest of its stretch are zeros.
const ALL_ZEROS: u8 = CLASSES as u8;

/// The writer's class for edges between flat areas: mostly zeros, with a few large values.
const SPARSE: usize = CLASSES - 1;
/// The writer's class for small values with a few that are too large for theirs.
const SPIKED: usize = CLASSES - 2;
/// The writer's classes below this hold so many zeros that a bit for each would be too much.
const FIRST_NOISY: usize = 11;

/// The class last given to each run of each plane, in even rows and in odd ones. A class is coded
/// as its change from that.
pub(crate) struct History {
    classes: Vec<u8>,
    runs: usize,
}

impl History {
    pub fn new(planes: usize, units: usize) -> Self {
        let runs = units.div_ceil(RUN);
        Self { classes: vec![0; 2 * planes * runs], runs }
    }

    pub fn of(&mut self, plane: usize, row: usize, units: &Range<usize>) -> &mut [u8] {
        &mut self.classes[(2 * plane + row % 2) * self.runs + units.start / RUN..]
            [..units.len().div_ceil(RUN)]
    }
}

pub(crate) struct Writer {
    changes: Vec<u8>,
    /// Those that are not all zeros, in order, and for each its class and its length.
    runs: Vec<[u16; RUN]>,
    labels: Vec<(u8, u8)>,
}

impl Writer {
    pub fn new(runs: usize) -> Self {
        Self {
            changes: Vec::with_capacity(runs),
            runs: Vec::with_capacity(runs),
            labels: Vec::with_capacity(runs),
        }
    }

    #[inline(always)]
    pub fn put(&mut self, residuals: &[i16], history: &mut [u8]) {
        let mut zeros_from = self.changes.len();
        if residuals.iter().fold(0, |bits, residual| bits | residual) == 0 {
            history.fill(ZEROS as u8);
            return self.changes.push(ALL_ZEROS);
        }
        for (run, last) in residuals.chunks(RUN).zip(history) {
            let mut values = [0; RUN];
            match <&[i16; RUN]>::try_from(run) {
                Ok(run) => (0..RUN).for_each(|at| values[at] = fold(run[at])),
                Err(_) => (0..run.len()).for_each(|at| values[at] = fold(run[at])),
            }
            let class = classify(&values, run.len(), usize::from(*last));
            self.changes.push((class as u8).wrapping_sub(*last) % CLASSES as u8);
            *last = class as u8;
            if class != ZEROS {
                self.runs.push(values);
                self.labels.push((class as u8, run.len() as u8));
                zeros_from = self.changes.len();
            }
        }
        if self.changes.len() > zeros_from + 1 {
            self.changes.truncate(zeros_from);
            self.changes.push(ALL_ZEROS);
        }
    }

    #[inline(always)]
    pub fn finish(self, out: &mut Vec<u8>) {
        let mut counts = [0; CLASSES];
        for &(class, length) in &self.labels {
            counts[usize::from(class)] += usize::from(length);
        }
        let is_flat =
            counts[FIRST_NOISY..SPIKED].iter().sum::<usize>() < self.changes.len() * RUN / 2;
        put_stream(out, &self.changes, if is_flat { Coding::Repeats } else { Coding::Huffman });

        // Each class has room for a whole run after its last, so that every copy is of one length.
        let mut total = 0;
        let mut ends = counts.map(|count| {
            total += count + RUN;
            total - count - RUN
        });
        let (mut high, mut low) = (vec![0; total], vec![0; total]);
        for (values, &(class, length)) in self.runs.iter().zip(&self.labels) {
            let (end, shift) = (&mut ends[usize::from(class)], shift_of(class.into()));
            let (high, low) = (&mut high[*end..][..RUN], &mut low[*end..][..RUN]);
            let (mut highs, mut lows) = ([0; RUN], [0; RUN]);
            for at in 0..RUN {
                (highs[at], lows[at]) = ((values[at] >> shift) as u8, values[at] as u8);
            }
            high.copy_from_slice(&highs);
            low.copy_from_slice(&lows);
            *end += usize::from(length);
        }

        let used = || (0..CLASSES).filter(|&class| counts[class] > 0);
        put_number(out, used().count());
        for class in used() {
            let (range, shift) = (ends[class] - counts[class]..ends[class], shift_of(class));
            let coding = if (FIRST_NOISY..SPARSE).contains(&class) {
                Coding::Huffman
            } else {
                Coding::Repeats
            };
            out.extend([class as u8, shift as u8]);
            put_stream(out, &high[range.clone()], coding);
            for (bit, width) in slices(shift) {
                let packed = &mut high[range.clone()][..(range.len() * width).div_ceil(8)];
                packed.fill(0);
                for (index, part) in low[range.clone()].chunks(packed.len()).enumerate() {
                    let (mask, place) = (0xff >> (8 - width), index * width % 8);
                    for (byte, low) in packed.iter_mut().zip(part) {
                        *byte |= (low >> (bit % 8) & mask) << place;
                    }
                }
                put_stream(out, packed, if width == 8 { coding } else { Coding::None });
            }
        }
    }
}

/// Orders residuals by size: 0, -1, 1, -2 and so on.
#[inline(always)]
pub(crate) fn fold(residual: i16) -> u16 {
    (residual << 1 ^ residual >> 15) as u16
}

#[inline(always)]
fn unfold(value: u16) -> i16 {
    (value >> 1) as i16 ^ -((value & 1) as i16)
}

/// Two classes to each doubling of the run's sum.
#[inline(always)]
fn classify(values: &[u16; RUN], count: usize, last: usize) -> usize {
    let mut sum: u32 = values.iter().map(|&value| u32::from(value)).sum();
    if sum == 0 {
        return ZEROS;
    } else if count < RUN {
        sum = sum * RUN as u32 / count as u32;
    }
    // In sixteenths of a class: a float's bits rise as its logarithm does.
    let size = ((sum as f32).to_bits() - 1f32.to_bits()) as usize / (1 << 18) + 16;
    // A change costs bits, so the last class stays while it is nearly the best.
    let is_near = size.abs_diff(last * 16 + 8) < 16;
    let class = if is_near { last } else { size / 16 }.max(FIRST_NOISY - 4);
    let zeros =
        values.iter().map(|&value| u16::from(value == 0)).sum::<u16>() as usize - (RUN - count);
    let bits = values.iter().fold(0, |bits, value| bits | value);
    if class > FIRST_NOISY + 3 && zeros * 2 > count {
        SPARSE
    } else if bits >> shift_of(class) > 0xff {
        SPIKED
    } else {
        class
    }
}

/// How many low bits the writer sets apart. It keeps the alphabet small, since Zstandard's codes
/// have 11 bits at most and so waste room on each rare symbol.
#[inline(always)]
fn shift_of(class: usize) -> usize {
    (class.saturating_sub(15) / 2).min(8)
}

/// The low bits are stored in slices of 1, 2, 4 or 8: each slice's first bit, and its width.
#[inline(always)]
fn slices(shift: usize) -> impl Iterator<Item = (usize, usize)> {
    [1, 2, 4, 8]
        .into_iter()
        .filter(move |width| shift & width != 0)
        .map(move |width| (shift & (width - 1), width))
}

pub(crate) struct Reader<'a> {
    changes: Cow<'a, [u8]>,
    changes_read: usize,
    classes: [Class<'a>; CLASSES],
}

#[derive(Default)]
struct Class<'a> {
    shift: usize,
    high: Cow<'a, [u8]>,
    /// One byte for each of `high`, unless the shift is 0.
    low: Cow<'a, [u8]>,
    read: usize,
}

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn new(input: &mut Input<'a>, allowance: &mut usize) -> Option<Self> {
        let changes = input.stream(allowance)?;
        let mut classes: [Class; CLASSES] = std::array::from_fn(|_| Class::default());
        let mut last = ZEROS;
        for _ in 0..input.number(CLASSES)? {
            last = input.number(CLASSES - 1).filter(|&class| class > last)?;
            let (shift, high) = (input.number(8)?, input.stream(allowance)?);
            let mut low = Cow::from(vec![0; if shift % 8 == 0 { 0 } else { high.len() }]);
            for (bit, width) in slices(shift) {
                let length = (high.len() * width).div_ceil(8);
                let packed = input.stream(allowance).filter(|packed| packed.len() == length)?;
                if width == 8 {
                    low = packed;
                    break;
                }
                for (index, part) in low.to_mut().chunks_mut(length.max(1)).enumerate() {
                    let (mask, place) = (0xff >> (8 - width), index * width % 8);
                    for (low, byte) in part.iter_mut().zip(&*packed) {
                        *low |= (byte >> place & mask) << (bit % 8);
                    }
                }
            }
            classes[last] = Class { shift, high, low, read: 0 };
        }
        Some(Self { changes, changes_read: 0, classes })
    }

    #[inline(always)]
    pub fn take(&mut self, residuals: &mut [i16], history: &mut [u8]) -> Option<()> {
        for index in 0..history.len() {
            let change = *self.changes.get(self.changes_read)?;
            self.changes_read += 1;
            let rest = &mut residuals[index * RUN..];
            if change >= ALL_ZEROS {
                rest.fill(0);
                history[index..].fill(ZEROS as u8);
                return (change == ALL_ZEROS).then_some(());
            }
            let class = usize::from(history[index] + change) % CLASSES;
            history[index] = class as u8;
            // The same code twice, so that the usual length is a constant.
            match rest.first_chunk_mut::<RUN>() {
                Some(run) if class == ZEROS => *run = [0; RUN],
                Some(run) => *run = self.classes[class].take(RUN)?,
                None if class == ZEROS => rest.fill(0),
                None => rest.copy_from_slice(&self.classes[class].take(rest.len())?[..rest.len()]),
            }
        }
        Some(())
    }

    pub fn is_finished(&self) -> bool {
        self.changes_read == self.changes.len()
            && self.classes.iter().all(|class| class.read == class.high.len())
    }
}

impl Class<'_> {
    #[inline(always)]
    fn take(&mut self, count: usize) -> Option<[i16; RUN]> {
        let range = self.read..self.read + count;
        self.read = range.end;
        let (mut high, mut low, mut run) = ([0; RUN], [0; RUN], [0; RUN]);
        high[..count].copy_from_slice(self.high.get(range.clone())?);
        if self.shift > 0 {
            low[..count].copy_from_slice(self.low.get(range)?);
        }
        for at in 0..RUN {
            run[at] = unfold(u16::from(high[at]) << (self.shift % 16) | u16::from(low[at]));
        }
        Some(run)
    }
}
