//! From Rice codes to residuals.

use std::hint::black_box;

use super::{EACH, MAX_LOW_BITS, Words};
use crate::processor::Processor;
use crate::residuals::{self, RUN, ZEROS, unfold};
use crate::streams::Input;

/// So many bytes of quotients are looked at together.
const BATCH_BYTES: usize = 480;
/// More than a batch's ones and a run's, and a power of two, so that a mask spares a check.
const MAX_PLACES: usize = 4096;

type Places = [u8; MAX_PLACES + 64];

/// For each byte, where its ones are.
static ONES: [u64; 256] = {
    let (mut table, mut byte) = ([0; 256], 1_usize);
    while byte < 256 {
        table[byte] = table[byte & (byte - 1)] << 8 | byte.trailing_zeros() as u64;
        byte += 1;
    }
    table
};

/// Multiplying by these shifts, with no count to move into a vector. Each is there twice, since a
/// vector is filled from 32 bits in memory at no cost.
static POWERS: [[u16; 2]; 16] = {
    let (mut table, mut bits) = ([[0; 2]; 16], 0);
    while bits < 16 {
        table[bits] = [1 << bits; 2];
        bits += 1;
    }
    table
};

const PLACES: [u8; 256] = {
    let (mut places, mut place) = ([0; 256], 0);
    while place < 256 {
        places[place] = place as u8;
        place += 1;
    }
    places
};

pub(crate) struct Reader<'a> {
    lanes: &'a [Words],
    lane_bits_read: usize,
    /// The low bits of short runs.
    tails: &'a [u8],
    tail_bits_read: usize,
    quotients: Quotients<'a>,
}

struct Quotients<'a> {
    processor: Processor,
    unread: &'a [u8],
    /// Where in the stream each one is, modulo 256, from the last that was used.
    places: Box<Places>,
    used: usize,
    found: usize,
}

impl<'a> Reader<'a> {
    pub fn new(processor: Processor, input: &mut Input<'a>) -> Option<Self> {
        let mut part = |unit| input.number(input.0.len()).and_then(|it| input.bytes(it * unit));
        let lanes = part(size_of::<Words>())?.as_chunks().0.as_chunks().0;
        let (tails, unread) = (part(1)?, part(1)?);
        let places = Box::new([u8::MAX; _]);
        let quotients = Quotients { processor, unread, places, used: 0, found: 1 };
        Some(Self { lanes, lane_bits_read: 0, tails, tail_bits_read: 0, quotients })
    }
}

impl residuals::Reader for Reader<'_> {
    #[inline(always)]
    fn take(&mut self, classes: &[u8], runs: &mut [[i16; RUN]], last_count: usize) -> Option<()> {
        let (whole, short) = classes.split_at(classes.len() - usize::from(last_count < RUN));
        let mut done = self.take_found(whole, runs)?;
        while done < whole.len() {
            self.quotients.find_more()?;
            done += self.take_found(&whole[done..], &mut runs[done..])?;
        }
        if let Some(&class) = short.first() {
            runs[whole.len()] = match usize::from(class).wrapping_sub(1) {
                low_bits @ ..=MAX_LOW_BITS => self.take_short(last_count, low_bits)?,
                _ => (usize::from(class) == ZEROS).then_some([0; RUN])?,
            };
        }
        Some(())
    }

    fn is_finished(&mut self) -> bool {
        self.lane_bits_read.div_ceil(16) == self.lanes.len()
            && self.tail_bits_read / 8 + 4 == self.tails.len()
            && self.quotients.unread.is_empty()
            && self.quotients.used + 1 == self.quotients.found
    }
}

impl Reader<'_> {
    /// Whole runs, as far as their quotients have been found. Returns how many. It is a function by
    /// itself, and calls none, so that all its state stays in registers.
    #[inline(never)]
    fn take_found(&mut self, classes: &[u8], runs: &mut [[i16; RUN]]) -> Option<usize> {
        self.quotients.processor.run(
            #[inline(always)]
            move |_| {
                let Quotients { places, used, found, .. } = &mut self.quotients;
                // If the compiler knew how these two overlap, it would shuffle in place of a load.
                let (before, after) =
                    (&places[..MAX_PLACES], &black_box(&places[1..])[..MAX_PLACES]);
                let (mut at, end) = (*used, (*found).min(MAX_PLACES).saturating_sub(RUN));
                let (lanes, mut last_bit) = (self.lanes, self.lane_bits_read.wrapping_sub(1));
                let (count, mut done) = (classes.len().min(runs.len()), 0);
                let mut edge;
                while done < count {
                    let low_bits = usize::from(classes[done]).wrapping_sub(1);
                    if low_bits > MAX_LOW_BITS {
                        runs[done] = (usize::from(classes[done]) == ZEROS).then_some([0; RUN])?;
                    } else if at < end {
                        let words = lanes.get(last_bit / 16..).and_then(<[_]>::first_chunk);
                        let words = if let Some(words) = words {
                            words
                        } else {
                            // Reading past the end is found out when the block is finished.
                            std::hint::cold_path();
                            let only =
                                if last_bit == usize::MAX { lanes.first() } else { lanes.last() };
                            edge = [*only.unwrap_or(&[[0; 2]; RUN]); 2];
                            &edge
                        };
                        let ones = [before[at..].first_chunk()?, after[at..].first_chunk()?];
                        runs[done] = join(ones, low_bits_in(words, last_bit % 16), low_bits);
                        (at, last_bit) = (at + RUN, last_bit.wrapping_add(low_bits));
                    } else {
                        break;
                    }
                    done += 1;
                }
                (self.lane_bits_read, *used) = (last_bit.wrapping_add(1), at);
                Some(done)
            },
        )
    }

    /// What follows the first `count` residuals is of no use.
    #[inline(always)]
    fn take_short(&mut self, count: usize, low_bits: usize) -> Option<[i16; RUN]> {
        let (mut low, mut bit) = ([0; RUN], self.tail_bits_read);
        for low in &mut low[..count] {
            *low = (u32::from_le_bytes(*self.tails.get(bit / 8..)?.first_chunk()?) >> (bit % 8))
                as u16;
            bit += low_bits;
        }
        self.tail_bits_read = bit;
        while self.quotients.used + count >= self.quotients.found {
            self.quotients.find_more()?;
        }
        let Quotients { places, used, .. } = &mut self.quotients;
        let ones = [places[*used..].first_chunk()?, places[*used + 1..].first_chunk()?];
        *used += count;
        Some(join(ones, low, low_bits))
    }
}

#[inline(always)]
fn power(bits: usize) -> [u16; RUN] {
    pulp::cast([pulp::cast::<_, u32>(POWERS[bits]); RUN / 2])
}

/// The 16 bits of each lane that follow `last_bit` of its first word.
#[inline(always)]
fn low_bits_in([first, second]: &[Words; 2], last_bit: usize) -> [u16; RUN] {
    let (factor, mut bits) = (power(15 - last_bit), [0; RUN]);
    for at in 0..RUN {
        let early = (u32::from(u16::from_le_bytes(first[at])) * u32::from(factor[at])) >> 16;
        bits[at] = early as u16 | u16::from_le_bytes(second[at]).wrapping_mul(factor[at]);
    }
    bits
}

/// A run's residuals, from the places of the one before each quotient and of the one after it.
#[inline(always)]
fn join([before, after]: [&[u8; RUN]; 2], low: [u16; RUN], low_bits: usize) -> [i16; RUN] {
    let (unit, mut residuals) = (power(low_bits), [0; RUN]);
    for at in 0..RUN {
        let quotient = u16::from(after[at].wrapping_add(!before[at]));
        residuals[at] =
            unfold(quotient.wrapping_mul(unit[at]) | low[at] & unit[at].wrapping_sub(1));
    }
    residuals
}

impl Quotients<'_> {
    #[inline(never)]
    fn find_more(&mut self) -> Option<()> {
        let used = std::mem::take(&mut self.used);
        let kept = *self.places[used..].first_chunk::<RUN>()?;
        self.places[..RUN].copy_from_slice(&kept);
        let batch = self.unread.split_off(..self.unread.len().clamp(1, BATCH_BYTES))?;
        let ((mut batch, rest), mut padded) = (batch.as_chunks(), [[0; 32]; BATCH_BYTES / 32]);
        if !rest.is_empty() {
            let bytes = [batch.as_flattened(), rest].concat();
            padded.as_flattened_mut()[..bytes.len()].copy_from_slice(&bytes);
            batch = &padded;
        }
        let (places, kept) = (&mut *self.places, self.found - used);
        self.found = self.processor.run(
            #[inline(always)]
            move |processor| find_ones(processor, batch, places, kept),
        );
        Some(())
    }
}

/// Lists the places of the ones of `batch` after the `found` that there are, and gives the new count.
#[inline(always)]
#[allow(unsafe_code)]
fn find_ones(
    processor: Processor,
    batch: &[[u8; 32]],
    places: &mut Places,
    mut found: usize,
) -> usize {
    assert!(found + 8 * size_of_val(batch) <= MAX_PLACES);
    match processor {
        #[cfg(target_arch = "x86_64")]
        Processor::Avx512(simd) => {
            for bytes in batch {
                for (word, bases) in bytes.as_chunks().0.iter().zip(PLACES.as_chunks().0) {
                    let word = u64::from_le_bytes(*word);
                    places[found % MAX_PLACES..][..64].copy_from_slice(&simd.gather(word, *bases));
                    found += word.count_ones() as usize;
                }
            }
        }
        _ => {
            // As constants they would each cost one more instruction.
            let bases: [u64; 32] = black_box(std::array::from_fn(|at| 8 * at as u64 * EACH));
            let mut next = places[found..].as_mut_ptr();
            for bytes in batch {
                for (&byte, base) in bytes.iter().zip(&bases) {
                    let ones = ONES[usize::from(byte)] + base;
                    // SAFETY: each byte moves on by eight at most, for which room was checked above.
                    unsafe { next.cast::<[u8; 8]>().write(ones.to_le_bytes()) };
                    next = next.wrapping_add(usize::from(byte).count_ones() as usize);
                }
            }
            found = next.addr() - places.as_ptr().addr();
        }
    }
    found
}
