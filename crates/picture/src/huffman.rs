//! Each class of runs has a Huffman code of its own, which suits any picture. A residual's lowest
//! bits are evenly spread, and are stored as they are.
//!
//! The writer's bytes must not change: an author may have to make the blocks of 01544c6b again.

use std::borrow::Cow;

use crate::residuals::{self, CLASSES, RUN, ZEROS, unfold};
use crate::streams::{Coding, Input, put_number, put_stream};

/// The writer's class for edges between flat areas: mostly zeros, with a few large values.
const SPARSE: usize = CLASSES - 1;
/// The writer's class for small values with a few that are too large for theirs.
const SPIKED: usize = CLASSES - 2;
/// The writer's classes below this hold so many zeros that a bit for each would be too much.
const FIRST_NOISY: usize = 11;

pub(crate) struct Writer {
    /// Those that are not all zeros, in order, and for each its class and its length.
    runs: Vec<[u16; RUN]>,
    labels: Vec<(u8, u8)>,
}

impl Writer {
    pub fn new(runs: usize) -> Self {
        Self { runs: Vec::with_capacity(runs), labels: Vec::with_capacity(runs) }
    }
}

impl residuals::Writer for Writer {
    #[inline(always)]
    fn put(&mut self, classes: &mut [u8], runs: &[[u16; RUN]], last_count: usize) {
        for (index, (class, values)) in classes.iter_mut().zip(runs).enumerate() {
            let count = if index + 1 < runs.len() { RUN } else { last_count };
            *class = classify(values, count, usize::from(*class)) as u8;
            if usize::from(*class) != ZEROS {
                self.runs.push(*values);
                self.labels.push((*class, count as u8));
            }
        }
    }

    #[inline(always)]
    fn finish(self, changes: &[u8], out: &mut Vec<u8>) {
        let mut counts = [0; CLASSES];
        for &(class, length) in &self.labels {
            counts[usize::from(class)] += usize::from(length);
        }
        let is_flat = counts[FIRST_NOISY..SPIKED].iter().sum::<usize>() < changes.len() * RUN / 2;
        put_stream(out, changes, if is_flat { Coding::Repeats } else { Coding::Huffman });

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
    pub fn new(count: usize, input: &mut Input<'a>, allowance: &mut usize) -> Option<Self> {
        let mut classes: [Class; CLASSES] = std::array::from_fn(|_| Class::default());
        let mut last = ZEROS;
        for _ in 0..count {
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
        Some(Self { classes })
    }
}

impl residuals::Reader for Reader<'_> {
    #[inline(always)]
    fn take(&mut self, classes: &[u8], runs: &mut [[i16; RUN]], last_count: usize) -> Option<()> {
        let whole = classes.len() - usize::from(last_count < RUN);
        for (index, (&class, run)) in classes.iter().zip(runs).enumerate() {
            // The same code twice, so that the usual length is a constant.
            *run = match usize::from(class) % CLASSES {
                ZEROS => [0; RUN],
                class if index < whole => self.classes[class].take(RUN)?,
                class => self.classes[class].take(last_count)?,
            };
        }
        Some(())
    }

    fn is_finished(&mut self) -> bool {
        self.classes.iter().all(|class| class.read == class.high.len())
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
