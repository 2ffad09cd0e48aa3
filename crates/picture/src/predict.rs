//! Predicting a plane's row from the rows above it, and from the planes coded before it.
//!
//! No sample waits for its neighbour in the same plane, so a whole row is predicted with vector
//! instructions. Its neighbours in the picture are in other planes.

use std::ops::Range;

use crate::layout::Layout;
use crate::processor::Processor;
use crate::weigh::{LANES, Sum, WEIGHT_BITS};

/// Vector code may run this far past the end of a row.
pub(crate) const SLACK: usize = LANES;
/// Room for the copy of a row's first sample. It also keeps rows on a vector's boundary.
const MARGIN: usize = 32;

#[derive(Clone, Debug)]
pub(crate) struct Plane {
    pub index: usize,
    /// For samples that have none above them.
    pub top: Predictor,
    /// For even rows and for odd ones, which differ in a picture from a camera's colour mosaic.
    pub inner: [Predictor; 2],
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Predictor {
    pub taps: Vec<Tap>,
    pub bias: i32,
    /// Whether each error is coded as its difference from the one before.
    pub is_chained: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Tap {
    pub plane: usize,
    pub source: Source,
    /// In units along the row: -1, 0 or 1.
    pub step: isize,
    pub weight: i16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Current = 0,
    Above = 1,
    TwoAbove = 2,
    /// What the current row's prediction missed by.
    Error = 3,
}

impl Source {
    pub const ALL: [Self; 4] = [Self::Current, Self::Above, Self::TwoAbove, Self::Error];
}

/// Every source of every plane: all that a predictor can see.
pub(crate) struct Window {
    values: Vec<i16>,
    units: usize,
    stride: usize,
    /// Where each source's first plane starts.
    starts: [usize; 4],
    /// The lines of samples change places with each row, and are back after three.
    turn: usize,
}

/// A predictor, made ready for one window.
pub(crate) struct Prepared {
    pub plane: usize,
    /// For each of the window's turns.
    sums: [Sum; 3],
    pub is_chained: bool,
    /// What it always predicts, if it has no taps.
    pub constant: Option<i16>,
}

/// The units of one plane that a row holds.
#[derive(Clone)]
pub(crate) struct Span {
    pub units: Range<usize>,
    /// Those before this have no sample above them.
    top_end: usize,
    parity: usize,
}

impl Span {
    /// For each plane, from the bytes that are present of this row and of the image's first.
    pub fn of_row(
        layout: &Layout,
        index: usize,
        present: &Range<usize>,
        phase: usize,
        spans: &mut Vec<Self>,
    ) {
        spans.clear();
        for ((segment, bytes), (_, first)) in
            layout.split(present.clone()).zip(layout.split(0..phase))
        {
            let units = segment.units_of(&bytes);
            let top_end = match index {
                0 => units.end,
                1 => segment.units_of(&first).end.clamp(units.start, units.end),
                _ => units.start,
            };
            spans.extend(std::iter::repeat_n(
                Self { units, top_end, parity: index % 2 },
                segment.fields.len(),
            ));
        }
    }

    /// The stretches that each have one predictor.
    #[inline(always)]
    pub fn parts<'a>(
        &self,
        [top, inner @ ..]: &'a [Prepared; 3],
    ) -> impl Iterator<Item = (Range<usize>, &'a Prepared)> {
        [(self.units.start..self.top_end, top), (self.top_end..self.units.end, &inner[self.parity])]
            .into_iter()
            .filter(|(units, _)| !units.is_empty())
    }
}

impl Window {
    pub fn new(planes: usize, units: usize) -> Self {
        let stride = (MARGIN + units + SLACK).next_multiple_of(MARGIN);
        let values = vec![0; 4 * planes * stride + 2 * MARGIN];
        let aligned = values.as_ptr().align_offset(2 * MARGIN).min(MARGIN);
        let starts = [0, 1, 2, 3].map(|source| aligned + MARGIN + source * planes * stride);
        Self { values, units, stride, starts, turn: 0 }
    }

    /// The row of a plane, from `unit` on, with at least [`SLACK`] values past its end.
    #[inline(always)]
    pub fn row(&self, source: Source, plane: usize, unit: usize) -> &[i16] {
        &self.values[self.start(source, plane) + unit..]
    }

    #[inline(always)]
    pub fn row_mut(&mut self, source: Source, plane: usize, unit: usize) -> &mut [i16] {
        let start = self.start(source, plane) + unit;
        &mut self.values[start..]
    }

    #[inline(always)]
    pub fn tapped(&self, tap: &Tap, unit: usize) -> &[i16] {
        &self.values[(self.start(tap.source, tap.plane) + unit).wrapping_add_signed(tap.step)..]
    }

    #[inline(always)]
    fn start(&self, source: Source, plane: usize) -> usize {
        self.starts[source as usize] + plane * self.stride
    }

    /// Gives a value to what taps can see of a plane outside its span, once the span is known.
    #[inline(always)]
    pub fn finish_plane(&mut self, plane: usize, span: &Span) {
        let Range { start, end } = span.units;
        for source in [Source::Current, Source::Error] {
            let first = self.start(source, plane) - 1;
            let row = &mut self.values[first..][..self.units + 2];
            if end - start < self.units {
                row[..=start].fill(0);
                row[end + 1..].fill(0);
            }
            if start < end {
                (row[start], row[end + 1]) = (row[start + 1], row[end]);
            }
        }
    }

    /// Moves down a row. A sample that had none above it stands in for that one too.
    pub fn next_row(&mut self, spans: &[Span]) {
        for (plane, span) in
            spans.iter().enumerate().filter(|(_, span)| span.units.start < span.top_end)
        {
            let [from, to] =
                [Source::Current, Source::Above].map(|source| self.start(source, plane) - 1);
            self.values.copy_within(
                from + span.units.start..from + span.top_end + 2,
                to + span.units.start,
            );
        }
        self.starts[..3].rotate_right(1);
        self.turn = (self.turn + 1) % 3;
    }

    pub fn prepare(&self, plane: usize, predictor: &Predictor) -> Prepared {
        let start = |tap: &Tap| self.start(tap.source, tap.plane).wrapping_add_signed(tap.step);
        let now = Sum::new(predictor.taps.iter().map(|it| (start(it), it.weight)), predictor.bias);
        // Each turn moves the lines of samples back by one source, and the first ones to the end.
        let (first, end) = (self.starts.into_iter().min().unwrap_or(0), self.starts[3]);
        let size = (end - first) / 3;
        let turned = |at: usize| match at + 1 {
            next if next >= end => at,
            next if next >= first + size => at - size,
            _ => at + 2 * size,
        };
        let next = now.moved(turned);
        let last = next.moved(turned);
        let mut sums = [now, next, last];
        sums.rotate_right(self.turn);
        let constant = predictor.taps.is_empty().then_some((predictor.bias >> WEIGHT_BITS) as i16);
        Prepared { plane, sums, is_chained: predictor.is_chained, constant }
    }

    /// Each plane's predictors, as [`Span::parts`] takes them.
    pub fn prepare_all(&self, planes: &[Plane]) -> Vec<[Prepared; 3]> {
        let prepare = |Plane { index, top, inner: [even, odd] }: &Plane| {
            [top, even, odd].map(|predictor| self.prepare(*index, predictor))
        };
        planes.iter().map(prepare).collect()
    }

    /// Works out these units' samples from their errors. It may overwrite [`SLACK`] values after them.
    #[inline(always)]
    pub fn find_samples(&mut self, processor: Processor, by: &Prepared, units: &Range<usize>) {
        let lines = [self.start(Source::Error, by.plane), self.start(Source::Current, by.plane)];
        let values = &mut self.values[units.start..];
        by.sums[self.turn].weigh::<false>(processor, values, lines, units.len());
    }

    /// The reverse of [`Self::find_samples`].
    #[inline(always)]
    pub fn find_errors(&mut self, processor: Processor, by: &Prepared, units: &Range<usize>) {
        let lines = [self.start(Source::Current, by.plane), self.start(Source::Error, by.plane)];
        let values = &mut self.values[units.start..];
        by.sums[self.turn].weigh::<true>(processor, values, lines, units.len());
    }
}
