//! Media with a file for each frame: how its names are written, and which of them a cut uses.

use std::ops::Range;

use rushes_movie::merged;

use crate::paths::folded;
use crate::{Media, Span, Use, WrittenPath};

/// Times that were rounded, or counted at 23.976 for 24000/1001, miss a frame's edge by this much.
const SLIVER_FRAMES: f64 = 0.01;
const MAX_DIGITS: usize = 18;
/// Times are floats, which count whole frames exactly up to here.
const MAX_NUMBER: u64 = 1 << 50;
/// After anything else a dash only parts words.
const BEFORE_A_SIGN: [char; 2] = ['.', '_'];
const MIN_FRAME_DIGITS: usize = 3;
/// A clip that is further than this outside its frames counts from a timecode that they do not tell.
const MAX_SHORTFALL_S: f64 = 600.0;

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
    /// Some programs count the sign as a digit.
    digits_below_zero: usize,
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
        let digits = digits.min(MAX_DIGITS);
        Self { prefix, digits, digits_below_zero: digits, suffix, first, is_guess: false }
    }

    /// From `a.[1001-1100].exr`, `a.%04d.exr`, `a.####.exr`, `a.@@@@.exr`, `a.$F4.exr` or `a.1001.exr`.
    /// Of several such marks in a name, all but the last are plain text.
    pub fn of(media: &Media, path: &WrittenPath) -> Option<Self> {
        if let Some(numbering) = &media.numbering {
            return Some(numbering.sequence.clone());
        }
        let name = (!path.is_clip()).then_some(&path.name)?;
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
        let run = |mark: char| {
            let (stem, suffix) = name.split_at(name.rsplit_once('.')?.0.rfind(mark)? + 1);
            let prefix = stem.trim_end_matches(mark);
            Some(Self::new(prefix, stem.len() - prefix.len(), suffix, None))
        };
        let marked = [range(), format("%", "d"), format("$F", ""), run('#'), run('@')];
        let marked = marked.into_iter().flatten().filter(|it| !it.suffix.starts_with(is_digit));
        marked.max_by_key(|it| it.prefix.len()).or_else(|| Self::starting_at(media, path).pop())
    }

    /// Those of which a file that exists may be the first frame: one for each number in its name.
    pub fn starting_at(media: &Media, path: &WrittenPath) -> Vec<Self> {
        if path.is_clip() || media.frame_count() == Some(1.0) {
            return Vec::new();
        }
        let (name, mut end) = (&path.name, 0);
        let runs = name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
        let guesses = runs.filter_map(|run| {
            let start = end;
            end += run.len();
            let first = Some(number(&name[start..end])?);
            Some(Self {
                is_guess: true,
                ..Self::new(&name[..start], run.len(), &name[end..], first)
            })
        });
        guesses.flat_map(|it| [it.below_zero(0), it.below_zero(1), Some(it)]).flatten().collect()
    }

    /// The reading of `a.-010.exr` in which the dash is a sign.
    fn below_zero(&self, sign_digits: usize) -> Option<Self> {
        let prefix = self.prefix.strip_suffix('-').filter(|it| it.ends_with(BEFORE_A_SIGN))?.into();
        let (digits, first) = (self.digits + sign_digits, Some(-self.first?));
        Some(Self { prefix, digits, first, ..self.clone() })
    }

    /// Whether a guess is numbered as only frames are, so that those which it lacks are missing.
    /// Photographs are numbered too, but a still's clip has no length, or starts far beyond their `numbers`.
    pub fn is_surely_frames(
        &self,
        used: &Use,
        path: &WrittenPath,
        numbers: &Range<i64>,
        has_second: bool,
    ) -> bool {
        let media = &used.media;
        let reached_s = (numbers.end - numbers.start) as f64 / media.frames_per_s;
        let plays_them = !media.is_still
            && media.frame_count().is_some()
            && used.spans.iter().any(|it| (0.0..reached_s).contains(&it.start));
        let is_usual = self.prefix.ends_with('.') && self.suffix.starts_with('.');
        let is_version = self.prefix.ends_with(['v', 'V']);
        self.digits >= MIN_FRAME_DIGITS
            && match has_second {
                true => is_usual || (path.is_of_frames() || plays_them) && !is_version,
                false => is_usual && path.is_of_frames() && media.frame_count().is_some(),
            }
    }

    pub fn name(&self, number: i64) -> String {
        let Self { prefix, suffix, .. } = self;
        let (sign, digits) =
            if number < 0 { ("-", self.digits_below_zero) } else { ("", self.digits) };
        format!("{prefix}{sign}{:0digits$}{suffix}", number.unsigned_abs())
    }

    /// Its numbers, if the timeline tells them.
    pub fn stated(&self, media: &Media) -> Option<Range<i64>> {
        Some(self.first?..self.first?.checked_add(media.frame_count()? as i64)?)
    }

    /// Its numbers by the names in its folder. It takes their padding, as one `#` can mean four digits.
    pub fn find_among<'a>(&mut self, names: impl Iterator<Item = &'a str>) -> Option<Range<i64>> {
        let numbered = self.numbered(names);
        let (&(first, _), &(last, _)) = (numbered.iter().min()?, numbered.iter().max()?);
        if !self.is_guess {
            let padding = |is_below| {
                let digits = numbered.iter().filter(|it| (it.0 < 0) == is_below).map(|it| it.1);
                digits.min().unwrap_or(self.digits)
            };
            (self.digits, self.digits_below_zero) = (padding(false), padding(true));
        }
        Some(self.first.unwrap_or(first)..last + 1)
    }

    pub fn count_among<'a>(&self, names: impl Iterator<Item = &'a str>) -> usize {
        self.numbered(names).len()
    }

    /// The number of each name that is one of its own, and how many digits that has.
    fn numbered<'a>(&self, names: impl Iterator<Item = &'a str>) -> Vec<(i64, usize)> {
        let (prefix, suffix) = (folded(&self.prefix), folded(&self.suffix));
        Vec::from_iter(names.filter_map(|name| {
            let name = folded(name);
            let digits = name.strip_prefix(&prefix)?.strip_suffix(&suffix)?;
            let number = number(digits).filter(|it| *it >= 0 || prefix.ends_with(BEFORE_A_SIGN))?;
            Some((number, digits.trim_start_matches('-').len()))
        }))
    }
}

fn number(digits: &str) -> Option<i64> {
    digits.parse().ok().filter(|it: &i64| it.unsigned_abs() < MAX_NUMBER)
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
        let may_lack = sequence.is_guess || numbering.as_ref().is_some_and(|it| it.may_have_gaps);
        // With no length stated, the folder may not have them all yet. The reading that fits best tells.
        let beyond = |span: &Span| {
            let (start, end) = (span.start * rate + SLIVER_FRAMES, span.end * rate - SLIVER_FRAMES);
            let origins = [first, 0.0].into_iter().chain(self.media.start_s.map(|it| it * rate));
            let readings = origins.map(|it| (start - it).floor()..(end - it).ceil());
            let readings = readings.filter(|it| it.end > 0.0 || sequence.first.is_none());
            let shortfall = |it: &Span| (-it.start).max(it.end - count).max(0.0);
            let best = readings.min_by(|a, b| shortfall(a).total_cmp(&shortfall(b)))?;
            let start = best.start.max(if sequence.first.is_some() { 0.0 } else { -first });
            (1.0..MAX_SHORTFALL_S * rate)
                .contains(&shortfall(&best))
                .then_some((first + start - start % step) as i64..(first + best.end) as i64)
        };
        let (mut wanted, mut required) = (Vec::new(), Vec::new());
        for span in &self.spans {
            if let Some(frames) = beyond(span).filter(|_| stated.is_none() && !may_lack) {
                wanted.push(frames.clone());
                required.push(frames);
            }
            let placed = self.media.place(span, Some(first / rate), count / rate);
            let widened = |it: &Span| it.start + doubt_s.min(0.0)..it.end + doubt_s.max(0.0);
            wanted.extend(placed.iter().map(|it| numbered(&widened(it), handles_s)));
            match &placed[..] {
                [] if !sequence.is_guess || span.start >= MAX_SHORTFALL_S => {
                    wanted.push(numbers.clone())
                }
                _ if may_lack => {}
                placed => required.extend(placed.iter().map(|it| numbered(it, 0.0))),
            }
        }
        Frames { wanted: merged(wanted), required: merged(required), step: step as usize }
    }

    /// Whether it may play more than `numbers`, though no frame is known to be missing.
    pub fn may_outrun(&self, sequence: &Sequence, numbers: &Range<i64>) -> bool {
        let (rate, first) = (self.media.frames_per_s, self.first_of(sequence, numbers).0);
        let count = numbers.end as f64 - first;
        let is_covered = |it: &Span| !sequence.is_guess || it.end * rate - SLIVER_FRAMES <= count;
        let placed = |span| self.media.place(span, Some(first / rate), count / rate);
        !self.media.is_still && !self.spans.iter().all(|it| placed(it).iter().any(is_covered))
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
