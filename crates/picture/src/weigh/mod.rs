//! The weighted sum of taps, where most of a reader's arithmetic is.
//!
//! One instruction multiplies two neighbouring values and adds the products. Two taps from different
//! lines must first be shuffled together. Two that lie side by side need no shuffle: the line as it is
//! gives the sums of the even units, and the line from its second value gives the odd ones.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod vectors;

#[cfg(target_arch = "x86_64")]
use vectors::InVectors;

use crate::processor::Processor;

pub(crate) const MAX_TAPS: usize = 16;
/// Weights are in units of two to the minus this.
pub(crate) const WEIGHT_BITS: u32 = 12;
/// So many units are summed together, which hides the cost of going through the taps.
pub(crate) const LANES: usize = 64;

/// Two taps: where their values for the first unit are, and their weights.
#[derive(Clone, Copy, Default)]
struct Pair {
    starts: [u32; 2],
    weights: [i16; 2],
}

/// A predictor, ready to be worked out from one list of values.
#[derive(Clone)]
pub(crate) struct Sum {
    /// First those that are apart, then those that are side by side.
    pairs: [Pair; MAX_TAPS / 2],
    apart_count: usize,
    count: usize,
    bias: i32,
    /// None of the starts is later.
    reach: usize,
}

impl Sum {
    /// Each tap is where its value for the first unit is, and its weight.
    pub fn new(taps: impl Iterator<Item = (usize, i16)>, bias: i32) -> Self {
        let (mut sorted, mut count) = ([(0, 0); MAX_TAPS], 0);
        for (place, (start, weight)) in sorted.iter_mut().zip(taps) {
            (*place, count) = ((start as u32, weight), count + 1);
        }
        sorted[..count].sort_unstable_by_key(|(start, _)| *start);
        let mut rest = &sorted[..count];
        let pair =
            |(first, low), (second, high)| Pair { starts: [first, second], weights: [low, high] };
        let (mut sum, mut lone) =
            (Self { pairs: Default::default(), apart_count: 0, count: 0, bias, reach: 0 }, None);
        while let Some(&tap) = rest.split_off_first() {
            if let Some(&next) = rest.first().filter(|(start, _)| *start == tap.0 + 1) {
                rest = &rest[1..];
                sum.push(pair(tap, next));
            } else if let Some(other) = lone.replace(tap) {
                lone = None;
                sum.push(pair(other, tap));
                sum.pairs.swap(sum.apart_count, sum.count - 1);
                sum.apart_count += 1;
            }
        }
        if let Some(tap) = lone {
            sum.push(pair(tap, (tap.0 + 1, 0)));
        }
        sum
    }

    fn push(&mut self, pair: Pair) {
        (self.pairs[self.count], self.count) = (pair, self.count + 1);
        self.reach = self.reach.max(pair.starts[0].max(pair.starts[1]) as usize);
    }

    /// The same, once whole lines have changed places.
    pub fn moved(&self, place: impl Fn(usize) -> usize) -> Self {
        let mut moved = Self { count: 0, reach: 0, ..*self };
        for pair in &self.pairs[..self.count] {
            moved.push(Pair { starts: pair.starts.map(|it| place(it as usize) as u32), ..*pair });
        }
        moved
    }

    /// Writes `count` values from `to` on, and more up to a whole number of [`LANES`]. Each is the one
    /// from `known` on, plus or minus the prediction.
    #[inline(never)]
    pub fn weigh<const SUBTRACTS: bool>(
        &self,
        processor: Processor,
        values: &mut [i16],
        [known, to]: [usize; 2],
        count: usize,
    ) {
        processor.run(
            #[inline(always)]
            move |processor| {
                let mut work = Work::<SUBTRACTS> { sum: self, values, known, to, done: 0 };
                let count = count.next_multiple_of(LANES);
                match processor {
                    Processor::Plain => work.up_to::<LANES>(count, Plain),
                    #[cfg(target_arch = "x86_64")]
                    Processor::Avx2(simd) => work.up_to::<LANES>(count, InVectors::<_, 4>(simd)),
                    // With fewer than eight sums under way, each waits for its last addition.
                    #[cfg(target_arch = "x86_64")]
                    Processor::Avx512(simd) => {
                        work.up_to::<{ 2 * LANES }>(count, InVectors::<_, 4>(simd));
                        work.up_to::<LANES>(count, InVectors::<_, 2>(simd));
                    }
                }
            },
        )
    }
}

struct Work<'a, const SUBTRACTS: bool> {
    sum: &'a Sum,
    values: &'a mut [i16],
    known: usize,
    to: usize,
    done: usize,
}

impl<const SUBTRACTS: bool> Work<'_, SUBTRACTS> {
    /// As many whole steps of `N` units as there are before `end`. Checking each tap's bounds at each
    /// step would be a tenth of the work.
    #[inline(always)]
    fn up_to<const N: usize>(&mut self, end: usize, method: impl Method<N>) {
        let Self { sum, known, to, .. } = *self;
        assert!(sum.reach.max(known).max(to) + end <= self.values.len());
        while self.done + N <= end {
            let values = self.values.as_mut_ptr().wrapping_add(self.done);
            // SAFETY: it is given only the sum's starts and `known`, which were checked above.
            let line = |start: usize| unsafe { &*values.add(start).cast::<[i16; N]>() };
            let mut lanes = method.predict(sum, line);
            for (lane, known) in lanes.iter_mut().zip(line(known)) {
                *lane =
                    if SUBTRACTS { known.wrapping_sub(*lane) } else { known.wrapping_add(*lane) };
            }
            // SAFETY: so was `to`, and no line is borrowed any longer.
            unsafe { *values.add(to).cast() = lanes };
            self.done += N;
        }
    }
}

/// A way to predict `N` units.
trait Method<const N: usize> {
    fn predict<'a>(&self, sum: &Sum, line: impl Fn(usize) -> &'a [i16; N]) -> [i16; N];
}

struct Plain;

impl<const N: usize> Method<N> for Plain {
    #[inline(always)]
    fn predict<'a>(&self, sum: &Sum, line: impl Fn(usize) -> &'a [i16; N]) -> [i16; N] {
        let mut sums = [sum.bias; N];
        for Pair { starts, weights } in &sum.pairs[..sum.count] {
            for (start, weight) in starts.iter().zip(weights) {
                for (sum, value) in sums.iter_mut().zip(line(*start as usize)) {
                    *sum = sum.wrapping_add(i32::from(*value) * i32::from(*weight));
                }
            }
        }
        sums.map(|sum| (sum >> WEIGHT_BITS) as i16)
    }
}
