//! What Huffman codes would save over Rice's, reckoned from a few runs.

use super::MAX_LOW_BITS;
use crate::residuals::RUN;

/// Prime, so that it meets every plane and every place in a row.
const RUNS_PER_SAMPLE: usize = 37;
const SYMBOLS: usize = 32;
/// What Rice codes may take beyond the entropy, in thousandths. Huffman's exceed it too.
const MAX_EXCESS: u64 = 35;
/// Bits are counted in parts of one.
const PARTS: u64 = 1 << 10;

#[derive(Default)]
pub(super) struct Sample {
    until_next: usize,
    rice_bits: u64,
    /// Those that no code would shorten.
    even_bits: u64,
    counts: Box<[[u32; SYMBOLS]; MAX_LOW_BITS + 1]>,
}

impl Sample {
    pub fn offer(&mut self, classes: &[u8], runs: &[[u16; RUN]]) {
        while let Some(run) = runs.get(self.until_next) {
            if let Some(low_bits) = classes[self.until_next].checked_sub(1) {
                self.count(run, low_bits.into());
            }
            self.until_next += RUNS_PER_SAMPLE;
        }
        self.until_next -= runs.len();
    }

    fn count(&mut self, values: &[u16; RUN], low_bits: usize) {
        let even_bits = low_bits.saturating_sub(1);
        for value in values.iter().map(|&value| usize::from(value)) {
            let symbol = (value + (1 << even_bits) - 1) >> even_bits;
            self.counts[low_bits][symbol.min(SYMBOLS - 1)] += 1;
            self.even_bits += if value == 0 { 0 } else { even_bits as u64 };
            self.rice_bits += (low_bits + 1 + (value >> low_bits)) as u64;
        }
    }

    pub fn suits(&self) -> bool {
        let mut entropy = self.even_bits * PARTS;
        for counts in &*self.counts {
            let all = log(counts.iter().sum());
            entropy += counts.iter().map(|&it| u64::from(it) * (all - log(it))).sum::<u64>();
        }
        self.rice_bits * PARTS * 1000 < entropy * (1000 + MAX_EXCESS)
    }
}

/// To base two, in [`PARTS`]. A library's could differ from one machine to the next.
fn log(number: u32) -> u64 {
    let mut log = u64::from(number.max(1).ilog2());
    let mut fraction = u64::from(number) << 31 >> log;
    for _ in 0..PARTS.ilog2() {
        fraction = (fraction * fraction) >> 31;
        let carry = fraction >> 32;
        (log, fraction) = (2 * log + carry, fraction >> carry);
    }
    log
}
