//! MOV, MP4 and MXF: which bytes a program reads to open a movie, and to play a part of it.
//!
//! Only headers and indexes are read. A movie that they do not wholly explain has no [`Index`].

mod mov;
pub mod mxf;
mod track;

use std::io;
use std::ops::Range;

use track::Track;

/// In seconds.
pub type Span = Range<f64>;

/// Of headers and indexes, in one movie.
const MAX_INDEX_BYTES: u64 = 128 << 20;
/// In all of a movie's tracks: five hours at 60 frames a second, with compressed sound.
const MAX_UNITS: u64 = 2_000_000;
/// Programs read this far past what they want, and a read that is partly absent fails whole.
const READ_BUFFER_BYTES: u64 = 64 << 10;
/// A program that rounds a time may land on the frame before it.
const ROUNDING_S: f64 = 0.002;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Container {
    /// MP4 too.
    Mov,
    Mxf,
}

impl Container {
    /// Of the file that starts with these bytes.
    pub fn of(start: &[u8]) -> Option<Self> {
        match start.get(4..8) {
            _ if start.starts_with(mxf::KEY) => Some(Self::Mxf),
            Some(b"ftyp" | b"moov" | b"mdat" | b"wide" | b"free" | b"skip") => Some(Self::Mov),
            _ => None,
        }
    }
}

pub trait Source: Sync {
    fn size(&self) -> u64;
    /// Gives fewer bytes only at the end of the file.
    fn read(&self, range: Range<u64>) -> impl Future<Output = io::Result<Vec<u8>>> + Send;
}

pub struct Index {
    /// What is neither picture nor sound.
    structure: Vec<Range<u64>>,
    /// The first is the picture, if there is one.
    tracks: Vec<Track>,
    /// The timecode of its first frame.
    pub start_s: Option<f64>,
}

enum Failure {
    Unexplained,
    /// Some of its media is in other files.
    Reference,
    Read(io::Error),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Read(error)
    }
}

impl Index {
    pub async fn read(source: &impl Source) -> io::Result<Option<Self>> {
        let index = match Container::of(&source.read(0..8).await?) {
            Some(Container::Mov) => mov::index(source).await,
            Some(Container::Mxf) => mxf::index(source).await,
            None => Err(Failure::Unexplained),
        };
        match index {
            Ok(index) => Ok(Some(index).filter(|it| !it.tracks.is_empty())),
            Err(Failure::Unexplained | Failure::Reference) => Ok(None),
            Err(Failure::Read(error)) => Err(error),
        }
    }

    pub fn duration_s(&self) -> f64 {
        self.tracks.iter().map(Track::duration_s).fold(0.0, f64::max)
    }

    pub fn frame_count(&self) -> usize {
        self.tracks[0].unit_count()
    }

    pub fn frames_per_s(&self) -> f64 {
        self.tracks[0].units_per_s()
    }

    /// What it takes to open the movie and play `spans`, which count from its first frame. That
    /// includes all that [`Self::read`] reads. The last range may pass the end of the file.
    pub fn bytes_for(&self, spans: &[Span]) -> Vec<Range<u64>> {
        // Programs decode the first frame to learn what the movie holds.
        let spans = spans.iter().chain([&(0.0..ROUNDING_S)]);
        let spans = merged(spans.map(|it| it.start - ROUNDING_S..it.end - ROUNDING_S).collect());
        let (picture, others) = (&self.tracks[0], &self.tracks[1..]);
        // A seek takes every track to where the picture can be decoded from.
        let beside = merged(picture.sought(&spans).iter().map(|it| picture.decoding(it)).collect());
        let played =
            others.iter().flat_map(|it| it.bytes_for(&beside)).chain(picture.bytes_for(&spans));
        let reaching = self
            .structure
            .iter()
            .cloned()
            .chain(played)
            .map(|it| it.start..it.end + READ_BUFFER_BYTES);
        merged(reaching.collect())
    }
}

/// Whether it is a QuickTime movie whose media is in other files. Such a one has no [`Index`].
pub async fn is_reference(source: &impl Source) -> io::Result<bool> {
    if Container::of(&source.read(0..8).await?) != Some(Container::Mov) {
        return Ok(false);
    }
    match mov::index(source).await {
        Err(Failure::Read(error)) => Err(error),
        index => Ok(matches!(index, Err(Failure::Reference))),
    }
}

/// In order, with those that touch made one.
pub fn merged<T: Copy + PartialOrd>(mut ranges: Vec<Range<T>>) -> Vec<Range<T>> {
    ranges.retain(|it| it.start <= it.end);
    ranges.sort_by(|a, b| a.start.partial_cmp(&b.start).expect("each compares with its end"));
    ranges.dedup_by(|next, kept| {
        let touches = next.start <= kept.end;
        if touches && next.end > kept.end {
            kept.end = next.end;
        }
        touches
    });
    ranges
}

pub fn big_endian(bytes: &[u8], range: Range<usize>) -> Option<u64> {
    Some(bytes.get(range)?.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}

/// A short file cannot claim a long index.
fn max_units(source: &impl Source) -> u64 {
    MAX_UNITS.min(source.size() / 16)
}

#[cfg(test)]
mod tests {
    use super::track::{Edit, Unit};
    use super::*;

    #[test]
    fn a_frame_of_an_open_group_takes_the_group_before_and_the_sound_ahead_of_that() {
        let track = |first_mib: u64, shown: [u8; 16], key_gap| {
            let unit = |(number, shown): (u64, u8)| {
                let start = (first_mib + number) << 20;
                Unit {
                    bytes: start..start + 1,
                    shown_s: shown.into(),
                    is_key: number % key_gap == 0,
                }
            };
            let edits = vec![Edit { span: 0.0..15.0, from_s: 1.0 }];
            Track::new((0..).zip(shown).map(unit).collect(), 16.0, edits).unwrap()
        };
        let picture = track(0, [0, 2, 1, 5, 3, 4, 8, 6, 7, 11, 9, 10, 14, 12, 13, 15], 3);
        let sound = track(100, std::array::from_fn(|it| it as u8), 1);
        let index = Index { structure: Vec::new(), tracks: vec![picture, sound], start_s: None };
        let span = 11.5..11.9;
        let ranges = index.bytes_for(&[span]);
        assert!(ranges.iter().all(|it| it.end - it.start > 32 << 10), "ffmpeg's reads must fit");
        let taken = Vec::from_iter(ranges.iter().map(|it| it.start >> 20));
        assert_eq!(taken, Vec::from_iter((0..6).chain(9..16).chain(100..116)));
    }

    #[test]
    fn d79_a_track_that_ends_before_the_shot_keeps_the_end_at_which_a_seek_leaves_it() {
        let track = |first_mib: u64, count: u32| {
            let unit = |number: u32| {
                let start = (first_mib + u64::from(number)) << 20;
                Unit { bytes: start..start + 1, shown_s: number.into(), is_key: true }
            };
            let edits = vec![Edit { span: 0.0..count.into(), from_s: 0.0 }];
            Track::new((0..count).map(unit).collect(), count.into(), edits).unwrap()
        };
        for (picture, sound, ends) in [(60, 20, [40, 119]), (20, 60, [19, 119])] {
            let tracks = vec![track(0, picture), track(100, sound)];
            let (index, span) =
                (Index { structure: Vec::new(), tracks, start_s: None }, 40.5..41.0);
            let taken = Vec::from_iter(index.bytes_for(&[span]).iter().map(|it| it.start >> 20));
            assert!(ends.iter().all(|it| taken.contains(it)) && !taken.contains(&110), "{taken:?}");
        }
    }
}
