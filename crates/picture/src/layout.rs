//! How samples lie in the bytes of a row, and rows in the bytes of a block.

use std::ops::Range;
use std::sync::Arc;

/// Room for a row of 8K with a hundred float channels.
pub(crate) const MAX_ROW_BYTES: usize = 4 << 20;
const MAX_ROW_SAMPLES: usize = 2 << 20;
pub(crate) const MAX_PLANES: usize = 1024;
/// The different layouts in one block: parts of a file, and the narrow tiles at an edge.
pub(crate) const MAX_LAYOUTS: usize = 16;

/// Where a block is thought to hold rows of samples. The default says nothing.
#[derive(Clone, Debug, Default)]
pub struct Hint {
    pub(crate) pieces: Vec<Piece>,
}

/// Bytes of a block that are consecutive rows. Pieces are in order, and do not overlap.
#[derive(Clone, Debug)]
pub(crate) struct Piece {
    pub bytes: Range<usize>,
    /// How much of the first row comes before the piece.
    pub phase: usize,
    pub layout: Arc<Layout>,
}

/// A row is a list of segments, each with the same number of units.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Layout {
    pub segments: Vec<Segment>,
}

/// A unit is a few words, cut into fields from the lowest bit of the first word. Each field, taken
/// across the units of every row, is a plane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub word: Word,
    pub fields: Vec<Field>,
    /// The last unit may be cut short.
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Word {
    pub bytes: usize,
    pub big_endian: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Field {
    pub bits: usize,
    /// A sign and a magnitude, as in the top of a floating-point number.
    pub is_float: bool,
    pub role: Role,
}

/// What a field means. It guides the writer's choice of predictors, and is not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Role {
    /// The `x`th sample of its channel in the unit.
    Sample { channel: usize, x: usize },
    /// Padding, or the low bits of the next field.
    Filler,
}

/// A kind of sample that fills whole bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Number {
    pub word: Word,
    pub is_float: bool,
}

impl Hint {
    /// The same hint, for the block with `bytes` put in front of it.
    pub fn after(mut self, bytes: usize) -> Self {
        for piece in &mut self.pieces {
            piece.bytes = piece.bytes.start + bytes..piece.bytes.end + bytes;
        }
        self
    }

    /// Adds what `block` holds of the `rows`. Both are offsets in the file.
    pub(crate) fn add(&mut self, block: &Range<u64>, rows: Range<u64>, layout: &Arc<Layout>) {
        let covered = block.start + self.pieces.last().map_or(0, |last| last.bytes.end as u64);
        let (start, end) = (rows.start.max(covered), rows.end.min(block.end));
        if start < end {
            self.pieces.push(Piece {
                bytes: (start - block.start) as usize..(end - block.start) as usize,
                phase: ((start - rows.start) % layout.row_bytes() as u64) as usize,
                layout: layout.clone(),
            });
        }
    }
}

impl Layout {
    /// `None` past a limit, or if the segments differ in their number of units.
    pub fn new(segments: Vec<Segment>) -> Option<Self> {
        let layout = Self { segments };
        let is_sound = layout.segments.iter().all(Segment::is_sound)
            && (1..=MAX_PLANES).contains(&layout.fields().count())
            && layout.row_bytes() <= MAX_ROW_BYTES
            && layout.segments.iter().all(|segment| segment.units() == layout.units())
            && layout.fields().count() * layout.units() <= MAX_ROW_SAMPLES;
        is_sound.then_some(layout)
    }

    pub fn row_bytes(&self) -> usize {
        self.segments.iter().map(|segment| segment.bytes).sum()
    }

    pub fn units(&self) -> usize {
        self.segments[0].units()
    }

    /// Each segment, with those of its bytes that are among these of the row.
    pub fn split(&self, bytes: Range<usize>) -> impl Iterator<Item = (&Segment, Range<usize>)> {
        self.segments.iter().scan(0, move |next, segment| {
            let start = std::mem::replace(next, *next + segment.bytes);
            let within = |at: usize| at.saturating_sub(start).min(segment.bytes);
            Some((segment, within(bytes.start)..within(bytes.end)))
        })
    }

    /// One for each plane.
    pub fn fields(&self) -> impl Iterator<Item = &Field> {
        self.segments.iter().flat_map(|segment| &segment.fields)
    }
}

impl Segment {
    /// Whole-byte samples whose `channels` repeat along the row.
    pub fn of_numbers(number: Number, channels: &[usize], bytes: usize) -> Self {
        let Number { word, is_float } = number;
        let fields = samples(channels, 1).flat_map(|role| {
            let low = (word.bytes == 4).then_some(Field::filler(16));
            low.into_iter().chain([Field { bits: word.bytes.min(2) * 8, is_float, role }])
        });
        Self { word, fields: fields.collect(), bytes }
    }

    pub fn unit_bytes(&self) -> usize {
        self.unit_bits() / 8
    }

    /// The units that these of its bytes touch.
    pub fn units_of(&self, bytes: &Range<usize>) -> Range<usize> {
        let unit_bytes = self.unit_bytes();
        if bytes.is_empty() {
            0..0
        } else {
            bytes.start / unit_bytes..bytes.end.div_ceil(unit_bytes)
        }
    }

    fn unit_bits(&self) -> usize {
        self.fields.iter().map(|field| field.bits).sum()
    }

    fn units(&self) -> usize {
        self.bytes.div_ceil(self.unit_bytes())
    }

    fn is_sound(&self) -> bool {
        let fits =
            |field: &Field| field.bits == 16 || (!field.is_float && (1..16).contains(&field.bits));
        matches!(self.word.bytes, 1 | 2 | 4)
            && (1..=MAX_ROW_BYTES).contains(&self.bytes)
            && !self.fields.is_empty()
            && self.fields.iter().all(fits)
            && self.unit_bits().is_multiple_of(self.word.bytes.max(2) * 8)
    }
}

impl Field {
    pub fn filler(bits: usize) -> Self {
        Self::integer(bits, Role::Filler)
    }

    pub fn integer(bits: usize, role: Role) -> Self {
        Self { bits, is_float: false, role }
    }
}

/// The samples of one unit: `channels` repeated until their count is a multiple of `multiple`, and
/// at least twice, so that half the samples or more are predicted from neighbours in their own row.
pub(crate) fn samples(channels: &[usize], multiple: usize) -> impl Iterator<Item = Role> {
    let repeats = (2..).find(|repeats| (repeats * channels.len()).is_multiple_of(multiple));
    let all = channels.repeat(repeats.expect("some count is a multiple"));
    (0..all.len()).map(move |at| Role::Sample {
        channel: all[at],
        x: all[..at].iter().filter(|&&earlier| earlier == all[at]).count(),
    })
}

/// Three 10-bit samples to a 32-bit word, with two spare bits below or above them.
pub(crate) fn filled_words(
    channels: &[usize],
    spare_is_low: bool,
    first_is_high: bool,
) -> Vec<Field> {
    let samples: Vec<Field> = samples(channels, 3).map(|role| Field::integer(10, role)).collect();
    let words = samples.chunks(3).flat_map(|three| {
        let mut word = three.to_vec();
        if first_is_high {
            word.reverse();
        }
        word.insert(if spare_is_low { 0 } else { 3 }, Field::filler(2));
        word
    });
    words.collect()
}
