//! The writer's choice of predictors, from small patches spread over the block.
//!
//! The block stores them, so all of this may change. Floating point is used only in a fixed order
//! of basic operations, so that equal blocks get equal bytes on every machine.

use std::ops::Range;

use crate::description::{Image, Row};
use crate::encode::miss;
use crate::layout::{Field, Layout, Role};
use crate::packing::Packer;
use crate::predict::{Plane, Predictor, SLACK, Source, Tap, WEIGHT_BITS, Window};
use crate::processor::Processor;
use crate::residuals::fold;

/// Units in a patch. Its first and last have the wrong neighbours, and do not count.
const PATCH: usize = 32;
const MAX_PATCHES: usize = 96;
const MIN_PATCHES: usize = 8;
const ONE: i16 = 1 << WEIGHT_BITS;
const HALF: i32 = 1 << (WEIGHT_BITS - 1);

/// Across and up from a sample, the most useful first.
const NEIGHBOURS: [(isize, usize); 15] = [
    (-1, 0),
    (0, 1),
    (1, 0),
    (-1, 1),
    (1, 1),
    (0, 2),
    (-2, 0),
    (2, 1),
    (-2, 1),
    (2, 0),
    (-1, 2),
    (1, 2),
    (-3, 0),
    (3, 0),
    (3, 1),
];

pub fn knob(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

struct Patches {
    processor: Processor,
    window: Window,
    count: usize,
    /// The units of each patch that count.
    inside: Range<usize>,
    has_rows_above: bool,
    scratch: Vec<i16>,
}

/// The image with its predictors, unless they would not shrink it.
pub(crate) fn fit(processor: Processor, block: &[u8], mut image: Image) -> Option<Image> {
    let rows: Vec<Row> = image.rows().collect();
    processor.run(
        #[inline(always)]
        || {
            let mut patches = Patches::take(processor, block, &image.layout, &rows);
            if patches.are_noise(&image.layout) {
                return None;
            }
            if let Some(layout) = patches.without_unused_bits(&image.layout) {
                patches = Patches::take(processor, block, &layout, &rows);
                image.layout = layout;
            }
            let fields: Vec<Field> = image.layout.fields().copied().collect();
            let order = coding_order(&fields);
            let mut predictors = [Vec::new(), Vec::new()];
            for (rows_above, predictors) in [0, 2].into_iter().zip(&mut predictors) {
                let rows_above = if patches.has_rows_above { rows_above } else { 0 };
                for (position, &plane) in order.iter().enumerate() {
                    predictors.push(patches.choose(&fields, plane, &order[..position], rows_above));
                }
            }
            let [top, inner] = predictors;
            let planes = order.into_iter().zip(top).zip(inner);
            image.planes =
                planes.map(|((index, top), inner)| Plane { index, top, inner }).collect();
            Some(image)
        },
    )
}

/// Channel by channel, each from left to right; then the fillers, which may follow their samples.
fn coding_order(fields: &[Field]) -> Vec<usize> {
    let mut order: Vec<usize> = (0..fields.len()).collect();
    order.sort_by_key(|&plane| match fields[plane].role {
        Role::Sample { channel, x } => (channel, x),
        Role::Filler => (usize::MAX, 0),
    });
    order
}

/// The planes of a channel, from left to right.
fn planes_of(fields: &[Field], wanted: usize) -> Vec<usize> {
    let is_wanted = |&plane: &usize| matches!(fields[plane].role, Role::Sample { channel, .. } if channel == wanted);
    let mut planes: Vec<usize> = (0..fields.len()).filter(is_wanted).collect();
    planes.sort_by_key(|&plane| fields[plane].role);
    planes
}

/// What the `x`th sample of a channel may be predicted from, its nearest neighbour first.
fn candidates(
    fields: &[Field],
    channel: usize,
    x: usize,
    coded: &[usize],
    rows_above: usize,
) -> Vec<Tap> {
    let own = planes_of(fields, channel);
    let width = own.len() as isize;
    let neighbours = NEIGHBOURS.iter().filter_map(|&(across, up)| {
        let place = x as isize + across;
        let (plane, step) = (own[place.rem_euclid(width) as usize], place.div_euclid(width));
        let is_known = if up == 0 { coded.contains(&plane) } else { up <= rows_above };
        (is_known && step.abs() <= 1).then_some(Tap {
            plane,
            source: Source::ALL[up],
            step,
            weight: 0,
        })
    });
    // An error sums up all that another channel knows and this one's neighbours do not.
    let earlier = (channel.saturating_sub(2)..channel).map(|channel| planes_of(fields, channel));
    let errors: Vec<Tap> = earlier
        .filter(|planes| planes.len() == own.len())
        .map(|planes| Tap { plane: planes[x], source: Source::Error, step: 0, weight: 0 })
        .collect();
    neighbours.take(knob("TAPS", 8) - errors.len()).chain(errors).collect()
}

impl Patches {
    #[inline(always)]
    fn take(processor: Processor, block: &[u8], layout: &Layout, rows: &[Row]) -> Self {
        let whole: Vec<&Row> =
            rows.iter().filter(|row| row.present.len() == layout.row_bytes()).collect();
        let has_rows_above = whole.len() > 1;
        let rows = if has_rows_above { whole } else { rows.iter().collect() };
        let (units, width) = (layout.units(), layout.units().min(PATCH));
        let count =
            (rows.len() * units / (32 * PATCH)).clamp(MIN_PATCHES, knob("PATCHES", MAX_PATCHES));
        let mut window = Window::new(layout.fields().count(), count * PATCH);
        let mut packer = Packer::new(layout);
        for patch in 0..count {
            let first = usize::from(has_rows_above);
            let row = first + patch * (rows.len() - first) / count;
            // Steps of the golden ratio spread any number of patches evenly.
            let start = (patch * 633 + 300) % 1024 * (units - width + 1) / 1024;
            for (up, source) in Source::ALL[..3].iter().enumerate() {
                let row = rows[row.saturating_sub(up)];
                packer.unpack(
                    block,
                    row,
                    start..start + width,
                    &mut window,
                    (*source, patch * PATCH),
                );
            }
        }
        let scratch = vec![0; count * PATCH + SLACK];
        Self { processor, window, count, inside: 1..(width - 1).max(1), has_rows_above, scratch }
    }

    fn samples(&self, plane: usize) -> impl Iterator<Item = i16> {
        let patches = self.window.row(Source::Current, plane, 0).chunks(PATCH).take(self.count);
        patches.flat_map(|patch| patch[self.inside.clone()].iter().copied())
    }

    /// Whether every sample is as far from the one before as a random number would be.
    #[inline(always)]
    fn are_noise(&mut self, layout: &Layout) -> bool {
        let chained = Predictor { is_chained: true, ..Predictor::default() };
        for (plane, field) in
            layout.fields().enumerate().filter(|(_, field)| field.role != Role::Filler)
        {
            let random = (self.count * self.inside.len()) as u32 * (field.bits as u32 * 4 - 6) / 4;
            if self.cost(plane, &chained) < random {
                return false;
            }
        }
        true
    }

    /// Sets apart the low bits of 16-bit fields that were widened from fewer, if there are any.
    fn without_unused_bits(&self, layout: &Layout) -> Option<Layout> {
        let mut narrowed = layout.clone();
        let mut plane = 0;
        for segment in &mut narrowed.segments {
            let fields = std::mem::take(&mut segment.fields);
            for field in fields {
                let bits = || self.samples(plane).map(|sample| sample as u16 ^ 0x8000);
                let is_flat = bits().all(|value| Some(value) == bits().next());
                let unused = if field.bits < 16 || field.is_float || is_flat {
                    0
                } else {
                    // Widening repeats the top bits below, or scales, which differs by one at most.
                    let repeats = |low: &u32| {
                        bits().all(|value| (value % (1 << low)).abs_diff(value >> (16 - low)) <= 1)
                    };
                    let zeros = bits().fold(0x8000, |all, value| all | value).trailing_zeros();
                    [8, 6, 4].into_iter().find(repeats).unwrap_or(zeros) as usize
                };
                segment.fields.extend((unused > 0).then_some(Field::filler(unused)));
                segment.fields.push(Field { bits: field.bits - unused, ..field });
                plane += 1;
            }
        }
        Layout::new(narrowed.segments).filter(|narrowed| narrowed != layout)
    }

    /// The best predictor for a plane, whose errors it leaves in the window for later planes.
    #[inline(always)]
    fn choose(
        &mut self,
        fields: &[Field],
        plane: usize,
        coded: &[usize],
        rows_above: usize,
    ) -> Predictor {
        let first = self.window.row(Source::Current, plane, 1)[0];
        let constant = Predictor { bias: i32::from(first) << WEIGHT_BITS, ..Predictor::default() };
        let tap = |plane, source, weight| vec![Tap { plane, source, step: 0, weight }];
        let mut choices = Vec::new();
        match fields[plane].role {
            Role::Sample { channel, x } => {
                let taps = candidates(fields, channel, x, coded, rows_above);
                let has_neighbour = taps.first().is_some_and(|tap| tap.source != Source::Error);
                if knob("QUICK", 0) == 1 {
                    let mut taps = taps;
                    let error = taps.last().copied().filter(|tap| tap.source == Source::Error);
                    taps.truncate(has_neighbour.into());
                    taps.extend(error);
                    taps.iter_mut().for_each(|tap| tap.weight = ONE);
                    choices.push(Predictor { taps, bias: 0, is_chained: !has_neighbour });
                } else {
                    if has_neighbour {
                        choices.push(Predictor {
                            taps: vec![Tap { weight: ONE, ..taps[0] }],
                            ..Predictor::default()
                        });
                    }
                    if x == 0 && has_neighbour && knob("CHAIN", 0) == 1 {
                        choices.push(self.least_squares(plane, taps.clone(), true));
                    }
                    choices.push(self.least_squares(plane, taps, !has_neighbour));
                }
            }
            Role::Filler => {
                choices.push(constant);
                choices.push(match rows_above {
                    0 => Predictor { is_chained: true, ..Predictor::default() },
                    _ => Predictor { taps: tap(plane, Source::Above, ONE), ..Predictor::default() },
                });
                let (low, high) = (fields[plane].bits, fields.get(plane + 1));
                if let Some(high) = high.filter(|high| {
                    high.bits >= low && high.bits + low == 16 && high.role != Role::Filler
                }) {
                    let repeated = ONE >> (high.bits - low);
                    for (weight, bias) in [(repeated, 0), (repeated - (repeated >> low), HALF)] {
                        choices.push(Predictor {
                            taps: tap(plane + 1, Source::Current, weight),
                            bias,
                            is_chained: false,
                        });
                    }
                }
            }
        }
        let mut best = (u32::MAX, 0);
        for (index, choice) in choices.iter().enumerate() {
            if best.0 > 0 {
                best = best.min((self.cost(plane, choice), index));
            }
        }
        // Leaves the errors of the best in the window.
        miss(
            self.processor,
            &mut self.window,
            plane,
            &choices[best.1],
            &(0..self.count * PATCH),
            &mut self.scratch,
        );
        choices.swap_remove(best.1)
    }

    /// About how many bits the patches would take.
    #[inline(always)]
    fn cost(&mut self, plane: usize, predictor: &Predictor) -> u32 {
        let units = 0..self.count * PATCH;
        let mut counts = [0; PATCH];
        counts[self.inside.clone()].fill(u32::MAX);
        let residuals =
            miss(self.processor, &mut self.window, plane, predictor, &units, &mut self.scratch);
        let mut sums = [0; PATCH];
        for patch in residuals.as_chunks::<PATCH>().0 {
            for at in 0..PATCH {
                // A float's bits rise as its logarithm does.
                let size = f32::from(fold(patch[at])) + 1.0;
                sums[at] += (size.to_bits() - 1f32.to_bits()) >> 15 & counts[at];
            }
        }
        sums.iter().sum::<u32>().div_ceil(256)
    }

    /// Weights for the taps. Those of samples add up to one, so that flat areas are exact.
    #[inline(always)]
    fn least_squares(&self, plane: usize, mut taps: Vec<Tap>, is_chained: bool) -> Predictor {
        const LANES: usize = 8;
        let base = taps.first().copied().filter(|tap| tap.source != Source::Error);
        let target = Tap { plane, source: Source::Current, step: 0, weight: 0 };
        let terms: Vec<Tap> =
            taps[usize::from(base.is_some())..].iter().copied().chain([target]).collect();
        let count = terms.len();
        let mut counts = [0.0; PATCH];
        counts[self.inside.clone()].fill(1.0);

        let mut sums = vec![[0f32; LANES]; count * count];
        let mut values = vec![[0f32; PATCH]; count];
        for start in (0..self.count).map(|patch| patch * PATCH) {
            let read = |tap: &Tap| -> &[i16; PATCH] {
                self.window.tapped(tap, start).first_chunk().expect("there is slack")
            };
            let mut energy = [0f32; PATCH];
            for (term, values) in terms.iter().zip(&mut values) {
                let own = read(term);
                let less = base
                    .as_ref()
                    .filter(|_| term.source != Source::Error)
                    .map_or(&[0; PATCH], read);
                let mut term = [0f32; PATCH + 1];
                for at in 0..PATCH {
                    term[at + 1] = f32::from(own[at]) - f32::from(less[at]);
                }
                let chain = f32::from(u8::from(is_chained));
                for at in 0..PATCH {
                    values[at] = (term[at + 1] - chain * term[at]) * counts[at];
                    energy[at] += values[at] * values[at];
                }
            }
            // Bits go with the logarithm of an error, so a quiet place matters as much as a busy one.
            let floor = count as f32 + energy.iter().sum::<f32>() / (2 * PATCH) as f32;
            for energy in &mut energy {
                *energy = 1.0 / (floor + *energy).sqrt();
            }
            for values in &mut values {
                (0..PATCH).for_each(|at| values[at] *= energy[at]);
            }
            for (row, first) in values.iter().enumerate() {
                for (sum, second) in sums[row * count..].iter_mut().zip(&values[..=row]) {
                    let mut lanes = *sum;
                    for at in 0..PATCH {
                        lanes[at % LANES] += first[at] * second[at];
                    }
                    *sum = lanes;
                }
            }
        }
        let sum = |row: usize, column: usize| {
            sums[row.max(column) * count + row.min(column)]
                .iter()
                .map(|&lane| f64::from(lane))
                .sum()
        };
        let equations =
            (0..count - 1).map(|row| (0..count).map(|column| sum(row, column)).collect());
        for (tap, weight) in taps.iter_mut().rev().zip(solve(equations.collect()).into_iter().rev())
        {
            // A weight too small to matter is not worth a reader's time.
            tap.weight = if weight.abs() < 0.004 { 0 } else { (weight * f64::from(ONE)) as i16 };
        }
        if base.is_some() {
            let samples = taps[1..].iter().filter(|tap| tap.source != Source::Error);
            taps[0].weight = samples.fold(ONE, |left, tap| left.wrapping_sub(tap.weight));
        }
        taps.retain(|tap| tap.weight != 0);
        Predictor { taps, bias: HALF, is_chained }
    }
}

/// Solves normal equations, each of which ends with its right-hand side.
fn solve(mut equations: Vec<Vec<f64>>) -> Vec<f64> {
    let count = equations.len();
    for (index, equation) in equations.iter_mut().enumerate() {
        // Keeps taps that say the same thing, or nothing, from getting huge weights.
        equation[index] = equation[index] * 1.0001 + 0.01;
    }
    for pivot in 0..count {
        let known = equations[pivot].clone();
        for (_, equation) in equations.iter_mut().enumerate().filter(|(index, _)| *index != pivot) {
            let factor = equation[pivot] / known[pivot];
            equation.iter_mut().zip(&known).for_each(|(value, known)| *value -= factor * known);
        }
    }
    equations
        .iter()
        .enumerate()
        .map(|(index, equation)| equation[count] / equation[index])
        .collect()
}
