//! The writer's choice of predictors, from small patches spread over the block.
//!
//! The block stores them, so all of this may change.

use std::ops::Range;

use crate::description::{Image, Row};
use crate::encode::miss;
use crate::layout::{Field, Layout, Role};
use crate::least_squares::{Candidates, ONE, PATCH, best_taps};
use crate::packing::Packer;
use crate::predict::{Plane, Predictor, SLACK, Source, Tap, Window};
use crate::processor::Processor;
use crate::residuals::fold;
use crate::weigh::WEIGHT_BITS;

const MAX_PATCHES: usize = 32;
const MIN_PATCHES: usize = 8;
/// Candidates from a channel that is coded later, and so known only above.
const MAX_LATER_TAPS: usize = 6;
const MAX_OWN_TAPS: usize = 10;
const MAX_EARLIER_TAPS: usize = 10;
const HALF: i32 = 1 << (WEIGHT_BITS - 1);

/// Across and up from a sample, the most useful first.
#[rustfmt::skip]
const NEIGHBOURS: [(isize, usize); 16] = [
    (0, 0), (-1, 0), (0, 1), (1, 0), (-1, 1), (1, 1), (0, 2), (-2, 0),
    (2, 1), (-2, 1), (2, 0), (-1, 2), (1, 2), (-3, 0), (3, 0), (3, 1),
];

/// Short stretches of rows of one parity, side by side in a window.
struct Patches {
    processor: Processor,
    window: Window,
    count: usize,
    /// The units of each patch that count: its first and last have the wrong neighbours.
    inside: Range<usize>,
    has_rows_above: bool,
    /// Of the whole image.
    units: usize,
    rows: usize,
    scratch: Vec<i16>,
}

/// The image with its predictors, unless they would not shrink it.
pub(crate) fn fit(processor: Processor, block: &[u8], mut image: Image) -> Option<Image> {
    let rows: Vec<Row> = image.rows().collect();
    processor.run(
        #[inline(always)]
        |processor| {
            let mut even = Patches::take(processor, block, &image.layout, &rows, 0);
            if even.are_noise(&image.layout) {
                return None;
            }
            if let Some(layout) = even.without_unused_bits(&image.layout) {
                even = Patches::take(processor, block, &layout, &rows, 0);
                image.layout = layout;
            }
            let mut odd = Patches::take(processor, block, &image.layout, &rows, 1);
            let fields: Vec<Field> = image.layout.fields().copied().collect();
            let order = coding_order(&fields);
            for &index in &order {
                let top = even.choose(&fields, index, false);
                image.planes.push(Plane { index, top, inner: Default::default() });
            }
            for (parity, patches) in [&mut even, &mut odd].into_iter().enumerate() {
                for plane in &mut image.planes {
                    plane.inner[parity] = match patches.has_rows_above {
                        true => patches.choose(&fields, plane.index, true),
                        false => plane.top.clone(),
                    };
                }
            }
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

/// The taps for a channel around its `x`th sample, when those before `known` are coded in this row.
fn around(own: &[usize], x: usize, known: usize, looks_up: bool) -> impl Iterator<Item = Tap> {
    let width = own.len() as isize;
    NEIGHBOURS.iter().filter_map(move |&(across, up)| {
        let place = x as isize + across;
        let (index, step) = (place.rem_euclid(width) as usize, place.div_euclid(width));
        let is_known = if up == 0 { index < known } else { looks_up };
        let tap = Tap { plane: own[index], source: Source::ALL[up], step, weight: 0 };
        (is_known && step.abs() <= 1).then_some(tap)
    })
}

/// What the `x`th sample of a channel may be predicted from.
fn candidates(
    fields: &[Field],
    channel: usize,
    x: usize,
    looks_up: bool,
    samples: usize,
) -> Candidates {
    let own = planes_of(fields, channel);
    let (mut others, mut errors) = (Vec::new(), Vec::new());
    let near = [-1, -2, 1, 2].into_iter().filter_map(|step| channel.checked_add_signed(step));
    let alike = near
        .map(|other| (other, planes_of(fields, other)))
        .filter(|(_, planes)| planes.len() == own.len());
    for (other, planes) in alike.take(2) {
        if other < channel {
            // An error sums up what another channel knows and this one's neighbours do not.
            errors.push(Tap { plane: planes[x], source: Source::Error, step: 0, weight: 0 });
            others.push(around(&planes, x, own.len(), looks_up).take(MAX_EARLIER_TAPS).collect());
        } else {
            others.push(around(&planes, x, 0, looks_up).take(MAX_LATER_TAPS).collect());
        }
    }
    Candidates {
        own: around(&own, x, x, looks_up).take(MAX_OWN_TAPS).collect(),
        others,
        errors,
        samples,
    }
}

impl Patches {
    #[inline(always)]
    fn take(
        processor: Processor,
        block: &[u8],
        layout: &Layout,
        rows: &[Row],
        parity: usize,
    ) -> Self {
        let is_whole = |row: &Row| row.present.len() == layout.row_bytes();
        let has_above = |&row: &usize| row > 0 && rows[row - 1..=row].iter().all(is_whole);
        let mut chosen: Vec<usize> = (parity..rows.len()).step_by(2).filter(has_above).collect();
        let has_rows_above = !chosen.is_empty();
        if !has_rows_above {
            chosen.extend(0..rows.len());
        }
        let (units, width) = (layout.units(), layout.units().min(PATCH));
        let count = (rows.len() * units / (32 * PATCH)).clamp(MIN_PATCHES, MAX_PATCHES);
        let mut window = Window::new(layout.fields().count(), count * PATCH);
        let mut packer = Packer::new(layout);
        for patch in 0..count {
            let row = chosen[patch * chosen.len() / count];
            // Steps of the golden ratio spread any number of patches evenly.
            let start = (patch * 633 + 300) % 1024 * (units - width + 1) / 1024;
            for (up, source) in Source::ALL[..3].iter().enumerate() {
                let above = rows[row.saturating_sub(up)..row].iter().find(|row| is_whole(row));
                let row = above.unwrap_or(&rows[row]);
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
        Self {
            processor,
            window,
            count,
            inside: 1..(width - 1).max(1),
            has_rows_above,
            units,
            rows: rows.len(),
            scratch,
        }
    }

    fn samples(&self, plane: usize) -> impl Iterator<Item = i16> {
        let patches = self.window.row(Source::Current, plane, 0).chunks(PATCH).take(self.count);
        patches.flat_map(|patch| patch[self.inside.clone()].iter().copied())
    }

    /// Whether every sample is about as far from the one before as a random number would be.
    #[inline(always)]
    fn are_noise(&mut self, layout: &Layout) -> bool {
        let chained = Predictor { is_chained: true, ..Predictor::default() };
        for (plane, field) in
            layout.fields().enumerate().filter(|(_, field)| field.role != Role::Filler)
        {
            let random = (self.count * self.inside.len()) as u32 * (field.bits as u32 - 2);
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
    fn choose(&mut self, fields: &[Field], plane: usize, looks_up: bool) -> Predictor {
        let first = self.window.row(Source::Current, plane, 1)[0];
        let constant = Predictor { bias: i32::from(first) << WEIGHT_BITS, ..Predictor::default() };
        let tap = |plane, source, weight| vec![Tap { plane, source, step: 0, weight }];
        let mut choices = Vec::new();
        match fields[plane].role {
            Role::Sample { channel, x } => {
                let samples = self.units * if looks_up { self.rows.div_ceil(2) } else { 1 };
                let taps = candidates(fields, channel, x, looks_up, samples);
                let nearest = taps.own.first().map(|&tap| vec![Tap { weight: ONE, ..tap }]);
                let fitted = self.fitted(plane, &taps, nearest.is_none());
                if let Some(taps) = nearest {
                    choices.push(Predictor { taps, ..Predictor::default() });
                    // The first of a unit sees nothing of its own row, which matters in clean pictures.
                    choices
                        .extend((x == 0).then(|| Predictor { is_chained: true, ..fitted.clone() }));
                }
                choices.push(fitted);
            }
            Role::Filler => {
                choices.push(constant);
                choices.push(match looks_up {
                    false => Predictor { is_chained: true, ..Predictor::default() },
                    true => {
                        Predictor { taps: tap(plane, Source::Above, ONE), ..Predictor::default() }
                    }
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
        let (units, predictor) =
            (0..self.count * PATCH, self.window.prepare(plane, &choices[best.1]));
        miss(self.processor, &mut self.window, &predictor, &units, &mut self.scratch);
        choices.swap_remove(best.1)
    }

    /// About how many bits the patches would take.
    #[inline(always)]
    fn cost(&mut self, plane: usize, predictor: &Predictor) -> u32 {
        let (units, predictor) = (0..self.count * PATCH, self.window.prepare(plane, predictor));
        let mut counts = [0; PATCH];
        counts[self.inside.clone()].fill(u32::MAX);
        let residuals =
            miss(self.processor, &mut self.window, &predictor, &units, &mut self.scratch);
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

    #[inline(always)]
    fn fitted(&self, plane: usize, candidates: &Candidates, is_chained: bool) -> Predictor {
        let mut counts = [0.0; PATCH];
        counts[self.inside.clone()].fill(1.0);
        let taps = best_taps(&self.window, self.count, &counts, plane, candidates, is_chained);
        Predictor { taps, bias: HALF, is_chained }
    }
}
