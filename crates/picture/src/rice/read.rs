//! From Rice codes to residuals.

use super::{EACH, MAX_LOW_BITS, Words};
use crate::processor::{Aligned, Processor};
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

/// Multiplying by these shifts left, by up to all 16 bits, with no count to move into a vector.
static POWERS: Aligned<[[u16; RUN]; 17]> = {
    let (mut table, mut bits) = ([[0; RUN]; 17], 0);
    while bits < 16 {
        table[bits] = [1 << bits; RUN];
        bits += 1;
    }
    Aligned(table)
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
            let run = &mut runs[whole.len()];
            *run = [0; RUN];
            if usize::from(class) != ZEROS {
                let low_bits = Some(usize::from(class) - 1).filter(|&it| it <= MAX_LOW_BITS)?;
                let quotients = self.quotients.take(last_count)?;
                for (residual, quotient) in run[..last_count].iter_mut().zip(quotients) {
                    *residual = unfold(u16::from(quotient) << low_bits | self.take_tail(low_bits)?);
                }
            }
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
                let mut places = &places[*used..*found];
                let (lanes, mut bit, mut done) = (self.lanes, self.lane_bits_read, 0);
                // Reading past the end is found out when the block is finished.
                let last = [*lanes.last().unwrap_or(&[[0; 2]; RUN]), [[0; 2]; RUN]];
                for (&class, run) in classes.iter().zip(runs) {
                    let low_bits = usize::from(class).wrapping_sub(1);
                    if low_bits > MAX_LOW_BITS {
                        *run = (usize::from(class) == ZEROS).then_some([0; RUN])?;
                    } else if let Some(ones) = places.first_chunk() {
                        let words = lanes.get(bit / 16..bit / 16 + 2).unwrap_or_else(|| {
                            std::hint::cold_path();
                            &last
                        });
                        *run = join(ones, [&words[0], &words[1]], bit % 16, low_bits);
                        (places, bit) = (&places[RUN..], bit + low_bits);
                    } else {
                        break;
                    }
                    done += 1;
                }
                (self.lane_bits_read, *used) = (bit, *found - places.len());
                Some(done)
            },
        )
    }

    #[inline(always)]
    fn take_tail(&mut self, bits: usize) -> Option<u16> {
        let word = u32::from_le_bytes(*self.tails.get(self.tail_bits_read / 8..)?.first_chunk()?);
        let low = (word >> (self.tail_bits_read % 8)) as u16 & !(u16::MAX << bits);
        self.tail_bits_read += bits;
        Some(low)
    }
}

/// A run's residuals, from the places of its ones and from its low bits, which begin at `shift`.
#[inline(always)]
fn join(ones: &[u8; RUN + 1], words: [&Words; 2], shift: usize, low_bits: usize) -> [i16; RUN] {
    let (unit, rest, mut residuals) = (&POWERS.0[low_bits], &POWERS.0[16 - shift], [0; RUN]);
    for at in 0..RUN {
        let quotient = u16::from(ones[at + 1].wrapping_add(!ones[at]));
        let low = u16::from_le_bytes(words[0][at]) >> shift
            | u16::from_le_bytes(words[1][at]).wrapping_mul(rest[at]);
        residuals[at] = unfold(quotient.wrapping_mul(unit[at]) | low & unit[at].wrapping_sub(1));
    }
    residuals
}

impl Quotients<'_> {
    #[inline(always)]
    fn take(&mut self, count: usize) -> Option<[u8; RUN]> {
        while self.used + count >= self.found {
            self.find_more()?;
        }
        let (places, mut quotients) = (&self.places[self.used % MAX_PLACES..][..=RUN], [0; RUN]);
        for at in 0..RUN {
            quotients[at] = places[at + 1].wrapping_add(!places[at]);
        }
        self.used += count;
        Some(quotients)
    }

    #[inline(never)]
    fn find_more(&mut self) -> Option<()> {
        let used = std::mem::take(&mut self.used);
        self.places.copy_within(used..self.found, 0);
        let batch = self.unread.split_off(..self.unread.len().clamp(1, BATCH_BYTES))?;
        let mut padded = [0; BATCH_BYTES];
        padded[..batch.len()].copy_from_slice(batch);
        let (places, kept, padded) = (&mut *self.places, self.found - used, &padded);
        self.found = self.processor.run(
            #[inline(always)]
            move |processor| {
                let mut found = kept;
                for bytes in padded.as_chunks::<32>().0 {
                    for (word, bases) in bytes.as_chunks().0.iter().zip(PLACES.as_chunks().0) {
                        find_ones(processor, word, bases, places, &mut found);
                    }
                }
                found
            },
        );
        Some(())
    }
}

/// `bases` has the place of each bit of the word.
#[inline(always)]
fn find_ones(
    processor: Processor,
    word: &[u8; 8],
    bases: &[u8; 64],
    places: &mut Places,
    found: &mut usize,
) {
    match processor {
        #[cfg(target_arch = "x86_64")]
        Processor::Avx512(simd) => {
            let word = u64::from_le_bytes(*word);
            places[*found % MAX_PLACES..][..64].copy_from_slice(&simd.gather(word, *bases));
            *found += word.count_ones() as usize;
        }
        _ => {
            let (places, mut count) = (&mut places[*found % MAX_PLACES..][..64], 0);
            let mut base = u64::from(bases[0]) * EACH;
            for &byte in word {
                let ones = ONES[usize::from(byte)] + base;
                places[count..][..8].copy_from_slice(&ones.to_le_bytes());
                (count, base) = (count + byte.count_ones() as usize, base.wrapping_add(8 * EACH));
            }
            *found += count;
        }
    }
}
