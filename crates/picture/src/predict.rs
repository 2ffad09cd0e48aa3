//! Predicting a plane's row from the rows above it, and from the planes coded before it.
//!
//! No sample waits for its neighbour in the same plane, so a whole row is predicted with vector
//! instructions. Its neighbours in the picture are in other planes.

use std::ops::Range;

use crate::layout::Layout;
use crate::processor::Processor;
use crate::weigh::{LANES, MAX_TAPS, Sum, weigh};

/// Vector code may run this far past the end of a row.
pub(crate) const SLACK: usize = 64;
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
    pub fn parts<'a>(
        &self,
        plane: &'a Plane,
    ) -> impl Iterator<Item = (Range<usize>, &'a Predictor)> {
        [
            (self.units.start..self.top_end, &plane.top),
            (self.top_end..self.units.end, &plane.inner[self.parity]),
        ]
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
        Self { values, units, stride, starts }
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
    }

    /// Works out these units' samples from their errors, or else their errors from their samples. It
    /// may overwrite [`SLACK`] values after them.
    #[inline(always)]
    pub fn solve(
        &mut self,
        processor: Processor,
        unknown: Source,
        plane: usize,
        predictor: &Predictor,
        units: &Range<usize>,
    ) {
        let (starts, stride, length) =
            (self.starts, self.stride, units.len().next_multiple_of(LANES));
        let start = |source: Source, plane| starts[source as usize] + plane * stride + units.start;
        let (before, rest) = self.values.split_at_mut(start(unknown, plane));
        let (out, after) = rest.split_at_mut(length);
        let line = |start: usize| match start.checked_sub(before.len() + length) {
            Some(start) => after[start..][..length].as_chunks().0,
            None => before[start..][..length].as_chunks().0,
        };
        let subtracts = unknown == Source::Error;
        let known = line(start(if subtracts { Source::Current } else { Source::Error }, plane));
        let mut taps = [(known, 0); MAX_TAPS];
        for (slot, tap) in taps.iter_mut().zip(&predictor.taps) {
            *slot = (line(start(tap.source, tap.plane).wrapping_add_signed(tap.step)), tap.weight);
        }
        let pairs = &taps.as_chunks().0[..predictor.taps.len().div_ceil(2)];
        weigh(
            processor,
            &Sum { known, subtracts, pairs, bias: predictor.bias },
            out.as_chunks_mut().0,
        );
    }
}
