//! From residuals to Rice codes.

use super::sample::Sample;
use super::{EACH, MARK, MAX_LOW_BITS, Words};
use crate::residuals::{self, RUN, ZEROS};
use crate::streams::{Coding, put_number, put_stream};

/// The quotients of so many runs are coded together.
const BATCH_RUNS: usize = 64;
/// What fits in a word beside the bits of an unfinished byte.
const MAX_CODE_BITS: u64 = 56;

pub(crate) struct Writer {
    lanes: Vec<Words>,
    lane_bits: usize,
    tails: Bits,
    waiting: [u8; BATCH_RUNS * RUN],
    waiting_count: usize,
    quotients: Bits,
    sample: Sample,
}

#[derive(Default)]
struct Bits {
    /// With at least a word to spare.
    bytes: Vec<u8>,
    count: usize,
}

impl Writer {
    pub fn new(block_bytes: usize) -> Self {
        Self {
            lanes: Vec::with_capacity(block_bytes / size_of::<Words>()),
            lane_bits: 0,
            tails: Bits::default(),
            waiting: [0; _],
            waiting_count: 0,
            quotients: Bits { bytes: Vec::with_capacity(block_bytes / 3), count: 0 },
            sample: Sample::default(),
        }
    }

    /// Whether Huffman codes would be hardly any smaller.
    pub fn suits(&self) -> bool {
        self.sample.suits()
    }

    #[inline(always)]
    fn put_whole(&mut self, classes: &[u8], runs: &[[u16; RUN]]) {
        self.make_room(runs.len() * RUN);
        let mut bit = self.lane_bits;
        let bits: u32 =
            classes[..runs.len()].iter().map(|it| u32::from(it.saturating_sub(1))).sum();
        self.lane_bits += bits as usize;
        self.lanes.resize(self.lane_bits / 16 + 2, [[0; 2]; RUN]);
        let (lanes, mut waiting) = (&mut self.lanes[..], self.waiting_count);
        for (class, run) in classes.iter().zip(runs) {
            let Some(low_bits) = class.checked_sub(1).map(|it| usize::from(it % 16)) else {
                continue;
            };
            let [first, second] = lanes[bit / 16..].first_chunk_mut().expect("there is room");
            let (values, mask, shift) = (*run, !(u16::MAX << low_bits), bit % 16);
            let (mut words, mut quotients) = ([*first; 2], [0; RUN]);
            for at in 0..RUN {
                let low = values[at] & mask;
                words[0][at] = (u16::from_le_bytes(words[0][at]) | low << shift).to_le_bytes();
                words[1][at] = (low >> 1 >> (15 - shift)).to_le_bytes();
                quotients[at] = (values[at] >> low_bits) as u8;
            }
            [*first, *second] = words;
            self.waiting[waiting..][..RUN].copy_from_slice(&quotients);
            (bit, waiting) = (bit + low_bits, waiting + RUN);
        }
        self.waiting_count = waiting;
    }

    #[inline(always)]
    fn put_short(&mut self, class: u8, values: &[u16]) {
        let Some(low_bits) = usize::from(class).checked_sub(1) else { return };
        self.make_room(values.len());
        let mut pen = self.tails.extend(values.len() * low_bits);
        for (value, quotient) in values.iter().zip(&mut self.waiting[self.waiting_count..]) {
            pen.put((value & !(u16::MAX << low_bits)).into(), low_bits);
            *quotient = (value >> low_bits) as u8;
        }
        self.waiting_count += values.len();
    }

    #[inline(always)]
    fn make_room(&mut self, quotients: usize) {
        if self.waiting_count + quotients > self.waiting.len() {
            self.code_waiting();
        }
    }

    /// Eight quotients make one word, whose ones are at their running sums.
    #[inline(always)]
    fn code_waiting(&mut self) {
        let waiting = &self.waiting[..std::mem::take(&mut self.waiting_count)];
        let (groups, rest) = waiting.as_chunks::<8>();
        let [mut codes, mut lengths] = [[0; BATCH_RUNS * RUN / 8]; 2];
        for ((group, code), length) in groups.iter().zip(&mut codes).zip(&mut lengths) {
            let quotients = u64::from_le_bytes(*group);
            let mut ends = (quotients & (0xf * EACH)) + (EACH << 8);
            for bits in [8, 16, 32] {
                ends += ends << bits;
            }
            *code = (0..8).fold(0, |code, index| code | 1 << (ends >> (8 * index) & 63));
            *length = (ends >> 56) + 1 + (quotients & (0xf0 * EACH)).min(1) * MAX_CODE_BITS;
        }
        let zeros: u32 = waiting.iter().map(|&quotient| u32::from(quotient)).sum();
        let mut pen = self.quotients.extend(zeros as usize + waiting.len());
        for ((group, code), length) in groups.iter().zip(&codes).zip(&lengths) {
            match *length <= MAX_CODE_BITS {
                true => pen.put(*code, *length as usize),
                false => pen.put_unary(group),
            }
        }
        pen.put_unary(rest);
    }
}

impl residuals::Writer for Writer {
    #[inline(always)]
    fn put(&mut self, classes: &mut [u8], runs: &[[u16; RUN]], last_count: usize) {
        let (whole, short) = runs.split_at(runs.len() - usize::from(last_count < RUN));
        for (class, run) in classes.iter_mut().zip(whole) {
            *class = classify(run, RUN, *class);
        }
        self.sample.offer(classes, whole);
        for (classes, runs) in classes.chunks(BATCH_RUNS).zip(whole.chunks(BATCH_RUNS)) {
            self.put_whole(classes, runs);
        }
        for (class, run) in classes.iter_mut().rev().zip(short) {
            *class = classify(run, last_count, *class);
            self.put_short(*class, &run[..last_count]);
        }
    }

    #[inline(always)]
    fn finish(mut self, changes: &[u8], out: &mut Vec<u8>) {
        self.code_waiting();
        put_stream(out, changes, Coding::Huffman);
        put_number(out, MARK);
        self.lanes.truncate(self.lane_bits.div_ceil(16));
        put_number(out, self.lanes.len());
        out.extend_from_slice(self.lanes.as_flattened().as_flattened());
        self.tails.bytes.resize(self.tails.count / 8 + 4, 0);
        self.quotients.bytes.truncate(self.quotients.count.div_ceil(8));
        for Bits { bytes, .. } in [self.tails, self.quotients] {
            put_number(out, bytes.len());
            out.extend(bytes);
        }
    }
}

#[inline(always)]
fn classify(values: &[u16; RUN], count: usize, last_class: u8) -> u8 {
    let last_class = usize::from(last_class);
    let sum: u32 = values.iter().map(|&value| u32::from(value)).sum();
    if sum == 0 {
        return ZEROS as u8;
    }
    // In sixteenths of a bit: a float's bits rise as its logarithm does.
    let scaled = (sum * RUN as u32 / count as u32 + 16) as f32;
    let size = ((scaled.to_bits() >> 19) + 1).saturating_sub(32f32.to_bits() >> 19) as usize;
    // A change costs bits, so the last class stays while it is nearly the best.
    let is_near = last_class != ZEROS && (size + 8).abs_diff(last_class * 16) < 10;
    let mut low_bits =
        std::hint::select_unpredictable(is_near, last_class.wrapping_sub(1), size / 16)
            .min(MAX_LOW_BITS);
    if sum >> low_bits > u8::MAX.into() {
        let widest = values.iter().fold(1, |bits, value| bits | value).ilog2() as usize + 1;
        low_bits = low_bits.max(widest.saturating_sub(8));
    }
    low_bits as u8 + 1
}

/// Writes the bits that [`Bits::extend`] made room for.
struct Pen<'a> {
    bytes: &'a mut [u8],
    at: usize,
    unfinished: u64,
}

impl Bits {
    #[inline(always)]
    fn extend(&mut self, count: usize) -> Pen<'_> {
        let at = self.count;
        self.count += count;
        self.bytes.resize(self.count / 8 + 8, 0);
        Pen { unfinished: self.bytes[at / 8].into(), bytes: &mut self.bytes, at }
    }
}

impl Pen<'_> {
    #[inline(always)]
    fn put(&mut self, code: u64, length: usize) {
        let word = self.unfinished | code << (self.at % 8);
        self.bytes[self.at / 8..][..8].copy_from_slice(&word.to_le_bytes());
        self.unfinished = word >> ((self.at % 8 + length) & 56);
        self.at += length;
    }

    #[inline(always)]
    fn put_unary(&mut self, quotients: &[u8]) {
        for quotient in quotients {
            for _ in 0..quotient / 32 {
                self.put(0, 32);
            }
            self.put(1 << (quotient % 32), usize::from(quotient % 32) + 1);
        }
    }
}
