//! Where a writer cuts a file, so that its next version shares blocks with it.
//!
//! Cuts fall at the edges of headers and frames, and elsewhere by content. Each depends only on the
//! file's header and on the bytes just ahead, so they can be found while a program is writing.
//! Readers accept any cutting: a header that lies costs sharing, never a byte.

mod frames;
#[cfg(test)]
mod tests;
mod whole;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use mincdc::{Cdc, MinCdcHash4};
use rushes_format::cut::{DATA_BLOCK_BYTES, HEAD_BYTES, MAX_INLINE_BYTES};
use rushes_movie::Container;
use rushes_picture::{Hint, Picture, Recognised};

pub use whole::{seal_file, seal_source};

/// A cut by content leaves a block at least this long. Blocks cost CPU by their number, but with
/// less room to choose in, cuts take longer to fall into step again after an edit.
pub const MIN_CONTENT_BYTES: u64 = 512 << 10;

/// One cut looks no further ahead than this.
pub const REACH_BYTES: u64 = DATA_BLOCK_BYTES + frames::SIGNATURE_BYTES;

/// A piece up to this long, such as the sound between two frames, is not worth a block. It goes in
/// the index.
pub const MAX_SCRAP_BYTES: u64 = 16 << 10;

/// The bytes of a file.
pub trait Source {
    /// The cutter never asks for bytes past the end that it was given.
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>>;
}

/// Walks one file from its start, a piece at a time. Equal cutters cut and hint equal bytes alike.
/// Cheap to clone.
#[derive(Clone, Debug, PartialEq)]
pub struct Cutter {
    picture: Option<Arc<Picture>>,
    is_header_awaited: bool,
    offset: u64,
    /// What the next cut by content is measured from: `offset`, unless the head split a frame.
    anchor: u64,
    kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Plain,
    /// With the offset of its first pixel.
    Picture(u64),
    /// With the frame that the cutter is in, or about to enter.
    Movie {
        frame_start: u64,
        frame_end: u64,
    },
}

impl Cutter {
    /// Reads the header of a file of `size` bytes.
    pub fn open(source: &impl Source, size: u64) -> io::Result<Self> {
        let mut failure = None;
        let recognised = rushes_picture::recognise(&mut |offset, length| {
            let end = offset.checked_add(length as u64).filter(|&end| end <= size)?;
            source.read(offset..end).map_err(|error| failure = Some(error)).ok()
        });
        failure.map_or(Ok(()), Err)?;
        let is_header_awaited = matches!(recognised, Recognised::NotYet);
        let (kind, picture) = match recognised {
            Recognised::Picture(picture) => {
                (Kind::Picture(picture.edges()[0]), Some(Arc::new(picture)))
            }
            _ if Container::of(&source.read(0..size.min(frames::SIGNATURE_BYTES))?).is_some() => {
                (Kind::Movie { frame_start: 0, frame_end: 0 }, None)
            }
            _ => (Kind::Plain, None),
        };
        Ok(Self { picture, is_header_awaited, offset: 0, anchor: 0, kind })
    }

    /// Whether this may be a picture whose header has yet to be written.
    pub fn is_header_awaited(&self) -> bool {
        self.is_header_awaited
    }

    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Passes over bytes that need no cutting.
    pub fn skip_to(&mut self, offset: u64) {
        if offset != self.offset {
            (self.offset, self.anchor) = (offset, offset);
        }
    }

    /// How to code the piece that starts at `offset`.
    pub fn hint(&self, offset: u64, piece: &[u8]) -> Hint {
        self.picture.as_ref().map(|picture| picture.hint(offset, piece)).unwrap_or_default()
    }

    /// The next piece, of at most one block. A file's first piece is its head. `end` is a cut that
    /// must be made, past [`Self::offset`]; it changes nothing if it is beyond [`REACH_BYTES`].
    pub fn cut(&mut self, source: &impl Source, end: u64) -> io::Result<Range<u64>> {
        let start = self.offset;
        if start == 0 {
            self.offset = self.end_of_head(source, end)?;
        } else {
            let cut = self.end_of_block(source, end)?;
            self.skip_to(cut);
        }
        Ok(start..self.offset)
    }

    /// The head takes the header and a fixed share of what follows, so that one fetch serves a
    /// scan of headers, and a longer header moves no other cut.
    fn end_of_head(&mut self, source: &impl Source, end: u64) -> io::Result<u64> {
        const MAX_HEADER_BYTES: u64 = MAX_INLINE_BYTES - HEAD_BYTES;
        if end <= MAX_INLINE_BYTES {
            self.anchor = end;
            return Ok(end);
        }
        let header_bytes = match self.kind {
            Kind::Plain => None,
            Kind::Picture(pixels) => Some(pixels),
            Kind::Movie { .. } => self.find_frame(source, MAX_HEADER_BYTES, end)?,
        };
        self.anchor = header_bytes.filter(|&bytes| bytes <= MAX_HEADER_BYTES).unwrap_or(0);
        Ok(self.anchor + HEAD_BYTES)
    }

    fn end_of_block(&mut self, source: &impl Source, end: u64) -> io::Result<u64> {
        let offset = self.offset;
        if matches!(self.kind, Kind::Movie { frame_end, .. } if frame_end <= offset) {
            self.find_frame(source, DATA_BLOCK_BYTES, end)?;
        }
        let next_edge =
            |edges: &[u64]| edges.iter().copied().filter(|&edge| edge > offset).fold(end, u64::min);
        let end = match (self.kind, &self.picture) {
            (Kind::Picture(pixels), Some(picture)) => {
                let lead_end = pixels.saturating_add(HEAD_BYTES);
                let end = next_edge(picture.edges()).min(next_edge(&[lead_end]));
                // Uncompressed pixels never shift, and the codec does best on the longest blocks.
                if !picture.is_compressed() && offset >= lead_end {
                    let into_block = (offset - lead_end) % DATA_BLOCK_BYTES;
                    return Ok(end.min(offset + DATA_BLOCK_BYTES - into_block));
                }
                end
            }
            (Kind::Movie { frame_start, frame_end }, _) => next_edge(&[frame_start, frame_end]),
            _ => end,
        };
        cut_by_content(source, self.anchor..end)
    }

    /// Enters the first frame that starts within `distance`, and returns its start.
    fn find_frame(
        &mut self,
        source: &impl Source,
        distance: u64,
        end: u64,
    ) -> io::Result<Option<u64>> {
        let offset = self.offset;
        let Some(frame) = frames::first(source, offset..offset + distance, end)? else {
            return Ok(None);
        };
        self.kind = Kind::Movie { frame_start: frame.start, frame_end: frame.end };
        Ok(Some(frame.start))
    }
}

/// Where the first block of `range` ends: after the four bytes with the least hash.
fn cut_by_content(source: &impl Source, range: Range<u64>) -> io::Result<u64> {
    if range.end - range.start <= DATA_BLOCK_BYTES {
        return Ok(range.end);
    }
    let earliest = range.start + MIN_CONTENT_BYTES;
    let choices = source.read(earliest..range.start + DATA_BLOCK_BYTES)?;
    Ok(earliest + MinCdcHash4::new().best_splitpoint(&choices) as u64)
}
