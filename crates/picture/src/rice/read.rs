//! From Rice codes to residuals.

use super::{EACH, MAX_LOW_BITS, Words};
use crate::processor::Processor;
use crate::residuals::{self, RUN, ZEROS, unfold};
use crate::streams::Input;

/// So many bytes of quotients are looked at together.
const BATCH_BYTES: usize = 480;
/// More than a batch's ones and a run's, and a power of two, so that a mask spares a check.
const MAX_PLACES: usize = 4096;

type Places = [u8; MAX_PLACES + 64];

/// For each byte, where its ones are, and how many.
static ONES: [(u64, usize); 256] = {
    let (mut table, mut byte) = ([(0, 0); 256], 1_usize);
    while byte < 256 {
        let (later, count) = table[byte & (byte - 1)];
        table[byte] = (later << 8 | byte.trailing_zeros() as u64, count + 1);
        byte += 1;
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
        let (lanes, mut bit, mut used) = (self.lanes, self.lane_bits_read, self.quotients.used);
        for (&class, run) in whole.iter().zip(&mut *runs) {
            let low_bits = usize::from(class).wrapping_sub(1);
            if low_bits > MAX_LOW_BITS {
                *run = (usize::from(class) == ZEROS).then_some([0; RUN])?;
                continue;
            }
            let quotients = self.quotients.take(&mut used, RUN)?;
            // Reading past the end is found out when the block is finished.
            let first = *lanes.get(bit / 16).unwrap_or(&[[0; 2]; RUN]);
            let second = *lanes.get(bit / 16 + 1).unwrap_or(&[[0; 2]; RUN]);
            let (shift, mask, mut residuals) = (bit % 16, !(u16::MAX << low_bits), [0; RUN]);
            for at in 0..RUN {
                let low = u16::from_le_bytes(first[at]) >> shift
                    | u16::from_le_bytes(second[at]) << 1 << (15 - shift);
                residuals[at] = unfold(u16::from(quotients[at]) << low_bits | low & mask);
            }
            (*run, bit) = (residuals, bit + low_bits);
        }
        if let Some(&class) = short.first() {
            let run = &mut runs[whole.len()];
            *run = [0; RUN];
            if usize::from(class) != ZEROS {
                let low_bits = Some(usize::from(class) - 1).filter(|&it| it <= MAX_LOW_BITS)?;
                let quotients = self.quotients.take(&mut used, last_count)?;
                for (residual, quotient) in run[..last_count].iter_mut().zip(quotients) {
                    *residual = unfold(u16::from(quotient) << low_bits | self.take_tail(low_bits)?);
                }
            }
        }
        (self.lane_bits_read, self.quotients.used) = (bit, used);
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
    #[inline(always)]
    fn take_tail(&mut self, bits: usize) -> Option<u16> {
        let word = u32::from_le_bytes(*self.tails.get(self.tail_bits_read / 8..)?.first_chunk()?);
        let low = (word >> (self.tail_bits_read % 8)) as u16 & !(u16::MAX << bits);
        self.tail_bits_read += bits;
        Some(low)
    }
}

impl Quotients<'_> {
    /// The caller keeps `used`, so that it stays in a register.
    #[inline(always)]
    fn take(&mut self, used: &mut usize, count: usize) -> Option<[u8; RUN]> {
        while *used + count >= self.found {
            self.find_more(std::mem::take(used))?;
        }
        let (places, mut quotients) = (&self.places[*used % MAX_PLACES..][..=RUN], [0; RUN]);
        for at in 0..RUN {
            quotients[at] = places[at + 1].wrapping_add(!places[at]);
        }
        *used += count;
        Some(quotients)
    }

    #[cold]
    #[inline(never)]
    fn find_more(&mut self, used: usize) -> Option<()> {
        self.places.copy_within(used..self.found, 0);
        let batch = self.unread.split_off(..self.unread.len().clamp(1, BATCH_BYTES))?;
        let mut padded = [0; BATCH_BYTES];
        padded[..batch.len()].copy_from_slice(batch);
        let (places, kept) = (&mut *self.places, self.found - used);
        self.found = self.processor.run(
            #[inline(always)]
            |processor| {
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
            for (&byte, base) in word.iter().zip(bases.iter().step_by(8)) {
                let (ones, count) = ONES[usize::from(byte)];
                let ones = ones + u64::from(*base) * EACH;
                places[*found % MAX_PLACES..][..8].copy_from_slice(&ones.to_le_bytes());
                *found += count;
            }
        }
    }
}
