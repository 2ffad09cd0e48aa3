//! Media with a file for each frame: how its names are written, and which of them a cut uses.

use std::ops::Range;

use rushes_movie::merged;

use crate::{Media, Span, Use, WrittenPath};

/// Times that were rounded, or counted at 23.976 for 24000/1001, miss a frame's edge by this much.
const SLIVER_FRAMES: f64 = 0.01;
const MAX_DIGITS: usize = 18;

/// What OpenTimelineIO says of a sequence, beyond its names.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Numbering {
    pub sequence: Sequence,
    pub step: u32,
    pub may_have_gaps: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sequence {
    prefix: String,
    digits: usize,
    suffix: String,
    /// Unless only its folder can tell.
    pub first: Option<i64>,
    /// Only one frame was named, which may as well be a still.
    pub is_guess: bool,
}

/// Frames by their numbers.
#[derive(Debug, PartialEq, Eq)]
pub struct Frames {
    /// With handles, which the media may not have.
    pub wanted: Vec<Range<i64>>,
    pub required: Vec<Range<i64>>,
    pub step: usize,
}

impl Sequence {
    pub(crate) fn new(prefix: &str, digits: usize, suffix: &str, first: Option<i64>) -> Self {
        let (prefix, suffix) = (prefix.into(), suffix.into());
        Self { prefix, digits: digits.min(MAX_DIGITS), suffix, first, is_guess: false }
    }

    /// From `a.[1001-1100].exr`, `a.%04d.exr`, `a.####.exr`, `a.@@@@.exr`, `a.$F4.exr` or `a.1001.exr`.
    pub fn of(media: &Media, path: &WrittenPath) -> Option<Self> {
        if let Some(numbering) = &media.numbering {
            return Some(numbering.sequence.clone());
        }
        let name = path.is_picture().then_some(&path.name)?;
        let is_digit = |it: char| it.is_ascii_digit();
        let range = || {
            let (prefix, rest) = name.rsplit_once('[')?;
            let (range, suffix) = rest.split_once(']')?;
            let first = range.split_once('-')?.0;
            Some(Self::new(prefix, first.len(), suffix, Some(first.parse().ok()?)))
        };
        let format = |opening, closing| {
            let (prefix, rest) = name.rsplit_once(opening)?;
            let (digits, rest) = rest.split_at(rest.find(|it| !is_digit(it))?);
            Some(Self::new(prefix, digits.parse().unwrap_or(1), rest.strip_prefix(closing)?, None))
        };
        let last_run = |is_in: fn(char) -> bool| {
            let (stem, suffix) = name.split_at(name.rsplit_once('.')?.0.rfind(is_in)? + 1);
            let (prefix, run) = stem.split_at(stem.trim_end_matches(is_in).len());
            Some(Self::new(prefix, run.len(), suffix, run.parse().ok()))
        };
        (range().or_else(|| format("%", "d")).or_else(|| format("$F", "")))
            .or_else(|| last_run(|it| matches!(it, '#' | '@')))
            .or_else(|| Some(Self { is_guess: true, ..last_run(is_digit)? }))
    }

    pub fn name(&self, number: i64) -> String {
        let Self { prefix, digits, suffix, .. } = self;
        let sign = if number < 0 { "-" } else { "" };
        format!("{prefix}{sign}{:0digits$}{suffix}", number.unsigned_abs())
    }

    /// Its numbers, if the timeline tells them.
    pub fn stated(&self, media: &Media) -> Option<Range<i64>> {
        Some(self.first?..self.first?.checked_add(media.frame_count()? as i64)?)
    }

    /// Its numbers by the names in its folder. It takes their padding, as one `#` can mean four digits.
    pub fn find_among<'a>(&mut self, names: impl Iterator<Item = &'a str>) -> Option<Range<i64>> {
        let (prefix, suffix) = (self.prefix.to_lowercase(), self.suffix.to_lowercase());
        let numbered = Vec::from_iter(names.filter_map(|name| {
            let name = name.to_lowercase();
            let digits = name.strip_prefix(&prefix)?.strip_suffix(&suffix)?;
            Some((i64::from(digits.parse::<u32>().ok()?), digits.len()))
        }));
        let (&(first, digits), &(last, _)) = (numbered.iter().min()?, numbered.iter().max()?);
        self.digits = digits;
        Some(self.first.unwrap_or(first)..last + 1)
    }
}

impl Use {
    /// Those of `numbers` that play, and their handles. It is all of them if the times are not in it.
    pub fn frames_in(&self, sequence: &Sequence, numbers: &Range<i64>, handles_s: f64) -> Frames {
        let Media { frames_per_s: rate, numbering, .. } = &self.media;
        let step = f64::from(numbering.as_ref().map_or(1, |it| it.step.max(1)));
        let (first, doubt_s) = self.first_of(sequence, numbers);
        let stated = self.media.frame_count().filter(|_| !sequence.is_guess);
        let count = (numbers.end as f64 - first).max(stated.unwrap_or(0.0));
        let numbered = |span: &Span, margin_s: f64| {
            let start = ((span.start - margin_s) * rate + SLIVER_FRAMES).max(0.0).floor();
            let end = ((span.end + margin_s) * rate - SLIVER_FRAMES).ceil().max(start + 1.0);
            (first + start - start % step) as i64..(first + end.min(count)) as i64
        };
        let (mut wanted, mut required) = (Vec::new(), Vec::new());
        for span in &self.spans {
            let placed = self.media.place(span, Some(first / rate), count / rate);
            let widened = |it: &Span| it.start + doubt_s.min(0.0)..it.end + doubt_s.max(0.0);
            wanted.extend(placed.iter().map(|it| numbered(&widened(it), handles_s)));
            match &placed[..] {
                [] if !sequence.is_guess => wanted.push(numbers.clone()),
                _ if sequence.is_guess || numbering.as_ref().is_some_and(|it| it.may_have_gaps) => {
                }
                placed => required.extend(placed.iter().map(|it| numbered(it, 0.0))),
            }
        }
        Frames { wanted: merged(wanted), required: merged(required), step: step as usize }
    }

    /// The number of what the timeline takes for the first frame, and how much later it may be.
    /// A name such as `a.####.exr` does not say, and its folder may have gained or lost frames at either end.
    fn first_of(&self, sequence: &Sequence, numbers: &Range<i64>) -> (f64, f64) {
        let (first, end, rate) =
            (numbers.start as f64, numbers.end as f64, self.media.frames_per_s);
        let differs = |count: &f64| sequence.first.is_none() && *count != end - first;
        let Some(count) = self.media.frame_count().filter(differs) else { return (first, 0.0) };
        match self.media.start_s.map(|it| (it * rate).round()) {
            Some(start) if start > 0.0 && start < end && start + count > first => (start, 0.0),
            _ => (first, (end - first - count) / rate),
        }
    }
}
