//! One stream of a movie, whatever its container: when each piece shows, and what it is decoded from.

use std::ops::Range;

use crate::{Span, merged};

/// A decoder of reordered frames takes in this many more before it gives one out.
const DECODER_DELAY_UNITS: usize = 2;

/// A frame, or a stretch of sound.
pub(crate) struct Unit {
    pub bytes: Range<u64>,
    pub shown_s: f64,
    /// Whether decoding can start here.
    pub is_key: bool,
}

/// During `span` of the movie, the track plays from `from_s` of its own time.
pub(crate) struct Edit {
    pub span: Span,
    pub from_s: f64,
}

pub(crate) struct Track {
    /// As they are decoded. There is at least one.
    units: Vec<Unit>,
    /// Their numbers, as they are shown.
    shown: Vec<u32>,
    length_s: f64,
    edits: Vec<Edit>,
    /// Read after the last that shows. A shot that starts inside a frame may end a frame late.
    spare_units: usize,
}

impl Track {
    pub fn new(units: Vec<Unit>, length_s: f64, edits: Vec<Edit>) -> Option<Self> {
        let mut shown = Vec::from_iter(0..units.len() as u32);
        shown.sort_by(|a, b| units[*a as usize].shown_s.total_cmp(&units[*b as usize].shown_s));
        let spare_units =
            1 + if units.iter().all(|it| it.is_key) { 0 } else { DECODER_DELAY_UNITS };
        (!units.is_empty()).then_some(Self { units, shown, length_s, edits, spare_units })
    }

    pub fn duration_s(&self) -> f64 {
        self.edits.iter().map(|it| it.span.end).fold(0.0, f64::max)
    }

    pub fn unit_count(&self) -> usize {
        self.units.len()
    }

    pub fn units_per_s(&self) -> f64 {
        self.units.len() as f64 / self.length_s
    }

    /// The part of the movie that passes while `span` is decoded.
    pub fn decoding(&self, span: &Span) -> Span {
        let run_up = |own: Span| own.start - self.units[self.decoded_for(&own).start].shown_s;
        let run_up_s = self.own_spans(&(span.start..span.start)).map(run_up).fold(0.0, f64::max);
        let margin_s = (self.spare_units + 1) as f64 / self.units_per_s();
        span.start - run_up_s - margin_s..span.end + margin_s
    }

    /// `spans`, and where a seek to each leaves the track if it has stopped playing by then.
    pub fn sought(&self, spans: &[Span]) -> Vec<Span> {
        let stopped = spans.iter().filter_map(|span| {
            let begun = self.edits.iter().filter(|it| it.span.start <= span.start);
            begun.map(|it| it.span.end).reduce(f64::max).filter(|end| *end < span.start)
        });
        merged(stopped.map(|it| it..it).chain(spans.iter().cloned()).collect())
    }

    pub fn bytes_for(&self, spans: &[Span]) -> Vec<Range<u64>> {
        let own = merged(self.sought(spans).iter().flat_map(|it| self.own_spans(it)).collect());
        let first = std::iter::once(0..1);
        let decoded = merged(own.iter().map(|it| self.decoded_for(it)).chain(first).collect());
        decoded.into_iter().flat_map(|it| &self.units[it]).map(|it| it.bytes.clone()).collect()
    }

    fn own_spans(&self, span: &Span) -> impl Iterator<Item = Span> {
        self.edits.iter().filter_map(|edit| {
            let (start, end) = (span.start.max(edit.span.start), span.end.min(edit.span.end));
            let shift = edit.from_s - edit.span.start;
            (start <= end).then_some(start + shift..end + shift)
        })
    }

    fn decoded_for(&self, own: &Span) -> Range<usize> {
        let showing_at = |time| {
            let begun = self.shown.partition_point(|it| self.units[*it as usize].shown_s <= time);
            begun.saturating_sub(1)
        };
        let shown = self.shown[showing_at(own.start)..=showing_at(own.end)].iter();
        let (first, last) =
            shown.fold((u32::MAX, 0), |(min, max), it| (min.min(*it), max.max(*it)));
        // Frames that follow a key frame and show before it also need the group before.
        let is_start = |it: &Unit| it.is_key && it.shown_s <= own.start;
        let key = self.units[..=first as usize].iter().rposition(is_start).unwrap_or(0);
        key..self.units.len().min(last as usize + 1 + self.spare_units)
    }
}
