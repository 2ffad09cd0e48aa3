//! Choosing a few taps from many, and their weights, by least squares.
//!
//! Floating point is used only in a fixed order of basic operations, so that equal blocks get equal
//! bytes on every machine.

use crate::predict::{Source, Tap, Window};
use crate::processor::Aligned;
use crate::weigh::{MAX_TAPS, WEIGHT_BITS};

/// Units in a patch.
pub(crate) const PATCH: usize = 32;
pub(crate) const ONE: i16 = 1 << WEIGHT_BITS;
/// The share of the remaining error that a tap must explain to be worth a reader's time.
const MIN_GAIN: f32 = 0.003;
/// And to pay for its own bytes, if it served one sample.
const TAP_COST: f32 = 45.0;
const LANES: usize = 8;
/// Patches whose products are summed at once, while their terms are in the nearest cache.
const BATCH: usize = 4;

/// The taps that a plane may be predicted from.
pub(crate) struct Candidates {
    /// Of its own channel, the nearest first. Their weights add up to one, so flat areas are exact.
    pub own: Vec<Tap>,
    /// Of each other channel. The weights of each add up to zero.
    pub others: Vec<Vec<Tap>>,
    pub errors: Vec<Tap>,
    /// How many samples the predictor will serve.
    pub samples: usize,
}

/// A tap less the first of its channel, which gets the opposite weight.
type Term = (Tap, Option<Tap>);

/// `counts` is 1 for each unit of a patch that counts, and 0 for the others.
#[inline(always)]
pub(crate) fn best_taps(
    window: &Window,
    patches: usize,
    counts: &[f32; PATCH],
    plane: usize,
    candidates: &Candidates,
    is_chained: bool,
) -> Vec<Tap> {
    let groups = || std::iter::once(&candidates.own).chain(&candidates.others);
    let nearest = candidates.own.first().copied();
    let terms: Vec<Term> = groups()
        .flat_map(|group| group.iter().skip(1).map(|&tap| (tap, Some(group[0]))))
        .chain(candidates.errors.iter().map(|&tap| (tap, None)))
        .chain([(Tap { plane, source: Source::Current, step: 0, weight: 0 }, nearest)])
        .collect();
    let mut products = products(window, patches, counts, &terms, is_chained);

    let mut taps: Vec<Tap> = nearest.map(|tap| Tap { weight: ONE, ..tap }).into_iter().collect();
    let mut add = |tap: Tap, weight: i16| match taps
        .iter_mut()
        .find(|other| Tap { weight: tap.weight, ..**other } == tap)
    {
        Some(known) => known.weight = known.weight.wrapping_add(weight),
        None => taps.push(Tap { weight, ..tap }),
    };
    let min_gain = MIN_GAIN + TAP_COST / candidates.samples as f32;
    for (index, weight) in
        select(products.chunks_mut(terms.len()).collect(), MAX_TAPS - groups().count(), min_gain)
    {
        let (weight, (tap, less)) = ((weight * f32::from(ONE)) as i16, terms[index]);
        add(tap, weight);
        less.into_iter().for_each(|less| add(less, weight.wrapping_neg()));
    }
    taps.retain(|tap| tap.weight != 0);
    taps
}

/// The sum over the patches of each term times each other.
#[inline(always)]
fn products(
    window: &Window,
    patches: usize,
    counts: &[f32; PATCH],
    terms: &[Term],
    is_chained: bool,
) -> Vec<f32> {
    let count = terms.len();
    let mut sums = vec![[0f32; LANES]; count * count];
    let mut batch = vec![Aligned([[0f32; PATCH]; BATCH]); count];
    for first in (0..patches).step_by(BATCH) {
        for ((tap, less), Aligned(values)) in terms.iter().zip(&mut batch) {
            for (slot, values) in values.iter_mut().enumerate() {
                let start = (first + slot).min(patches - 1) * PATCH;
                let patch = |tap| *window.tapped(tap, start).first_chunk().expect("there is slack");
                let (own, less) = (patch(tap), less.as_ref().map_or([0; PATCH], patch));
                for at in 0..PATCH {
                    values[at] = (i32::from(own[at]) - i32::from(less[at])) as f32;
                }
            }
        }
        for values in batch.iter_mut().filter(|_| is_chained).flat_map(|it| &mut it.0) {
            let before = *values;
            for at in 1..PATCH {
                values[at] -= before[at - 1];
            }
        }
        let mut scales = [[0f32; PATCH]; BATCH];
        for Aligned(values) in &batch {
            for (energy, value) in scales.as_flattened_mut().iter_mut().zip(values.as_flattened()) {
                *energy += value * value;
            }
        }
        // Bits go with the logarithm of an error, so a quiet place matters as much as a busy one.
        for (scale, targets) in scales.iter_mut().zip(&batch[count - 1].0) {
            for at in 0..PATCH {
                let (energy, target) = (scale[at], targets[at]);
                scale[at] = counts[at] / (count as f32 + energy + 4.0 * target * target).sqrt();
            }
        }
        for Aligned(values) in &mut batch {
            for (value, scale) in values.as_flattened_mut().iter_mut().zip(scales.as_flattened()) {
                *value *= scale;
            }
        }
        for (row, first) in batch.iter().enumerate() {
            for (sum, second) in sums[row * count..].iter_mut().zip(&batch[..row + 1]) {
                let mut part = [0f32; PATCH];
                for (first, second) in first.0.iter().zip(&second.0) {
                    for at in 0..PATCH {
                        part[at] += first[at] * second[at];
                    }
                }
                let [a, b, c, d] = part.as_chunks::<LANES>().0 else { unreachable!() };
                for at in 0..LANES {
                    sum[at] += (a[at] + b[at]) + (c[at] + d[at]);
                }
            }
        }
    }
    let mut products = vec![0.0; count * count];
    for row in 0..count {
        for column in 0..=row {
            let sum = sums[row * count + column].iter().sum();
            (products[row * count + column], products[column * count + row]) = (sum, sum);
        }
    }
    products
}

/// Takes the term that explains most of the last one, again and again while that is enough.
/// Gives those terms and their weights.
#[inline(always)]
fn select(mut rows: Vec<&mut [f32]>, max_terms: usize, min_gain: f32) -> Vec<(usize, f32)> {
    let target = rows.len() - 1;
    for (index, row) in rows.iter_mut().enumerate() {
        // Keeps terms that say the same thing, or nothing, from getting huge weights.
        row[index] = row[index] * 1.0005 + 0.001;
    }
    let mut taken: Vec<usize> = Vec::new();
    while taken.len() < max_terms {
        let gain = |index: usize| rows[index][target] * rows[index][target] / rows[index][index];
        let left = (0..target).filter(|index| !taken.contains(index));
        let best = left.map(|index| (index, gain(index))).max_by(|a, b| a.1.total_cmp(&b.1));
        let Some((pivot, _)) = best.filter(|best| best.1 > rows[target][target] * min_gain) else {
            break;
        };
        let known = rows[pivot].to_vec();
        for (_, row) in rows.iter_mut().enumerate().filter(|(index, _)| *index != pivot) {
            let factor = row[pivot] / known[pivot];
            row.iter_mut().zip(&known).for_each(|(value, known)| *value -= factor * known);
        }
        taken.push(pivot);
    }
    taken.into_iter().map(|index| (index, rows[index][target] / rows[index][index])).collect()
}
