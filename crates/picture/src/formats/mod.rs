//! What a file's header says about where its samples are.

mod dpx;
mod exr;
mod tiff;
pub(crate) mod v210;

use std::ops::Range;
use std::sync::Arc;

use crate::layout::{Hint, Layout};

/// Gives exactly that many bytes from that offset of a file, or `None` if they are not written.
pub type Read<'a> = &'a mut dyn FnMut(u64, usize) -> Option<Vec<u8>>;

#[derive(Debug)]
pub enum Recognised {
    Picture(Picture),
    /// No kind of picture that is known here.
    Other,
    /// The header is not all there. TIFF writers put theirs last. Of a finished file, this means
    /// the same as `Other`.
    NotYet,
}

/// A DPX, TIFF or EXR file, as its header describes it.
#[derive(Clone, Debug, PartialEq)]
pub struct Picture {
    edges: Vec<u64>,
    pixels: Pixels,
}

#[derive(Clone, Debug, PartialEq)]
enum Pixels {
    /// In order of their place in the file. None if the picture is compressed.
    Regions(Vec<Region>),
    /// In any order, so each is found by its own header.
    Chunks(exr::Chunks),
}

/// Rows at even steps.
#[derive(Clone, Debug, PartialEq)]
struct Region {
    bytes: Range<u64>,
    /// Bytes before each row that are not samples.
    gap: u64,
    layout: Arc<Layout>,
}

/// Why a parser gave no picture.
enum Stop {
    Other,
    NotYet,
}

/// Reads a file's header, in a bounded number of bounded reads. It never reads an EXR's table of
/// offsets, which is written last.
pub fn recognise(read: Read) -> Recognised {
    let parsed = match read(0, 4).as_deref() {
        None => Err(Stop::NotYet),
        Some(b"SDPX") => dpx::parse(read, Order::Big),
        Some(b"XPDS") => dpx::parse(read, Order::Little),
        Some(b"MM\0*" | b"MM\0+") => tiff::parse(read, Order::Big),
        Some(b"II*\0" | b"II+\0") => tiff::parse(read, Order::Little),
        Some(b"v/1\x01") => exr::parse(read),
        Some(_) => Err(Stop::Other),
    };
    match parsed {
        Ok(picture) => Recognised::Picture(picture),
        Err(Stop::Other) => Recognised::Other,
        Err(Stop::NotYet) => Recognised::NotYet,
    }
}

impl Picture {
    /// Where the pixels start and, if known, where they end, in order. A cut there keeps them apart
    /// from a header that may change. A header can lie, so these may be past the file's end.
    pub fn edges(&self) -> &[u64] {
        &self.edges
    }

    /// Whether its pixels take more or fewer bytes as they change.
    pub fn is_compressed(&self) -> bool {
        matches!(&self.pixels, Pixels::Regions(regions) if regions.is_empty())
    }

    /// The hint for the `block` that starts at `offset` of the file.
    pub fn hint(&self, offset: u64, block: &[u8]) -> Hint {
        let mut hint = Hint::default();
        let range = offset..offset + block.len() as u64;
        match &self.pixels {
            Pixels::Regions(regions) => {
                regions.iter().for_each(|region| region.add_to(&mut hint, &range));
            }
            Pixels::Chunks(chunks) => chunks.add_to(&mut hint, &range, block),
        }
        hint
    }

    fn of_regions(mut regions: Vec<Region>) -> Result<Self, Stop> {
        regions.sort_by_key(|region| region.bytes.start);
        let start = regions.first().ok_or(Stop::Other)?.bytes.start;
        let end = regions.iter().map(|region| region.bytes.end).fold(start, u64::max);
        Ok(Self { edges: vec![start, end], pixels: Pixels::Regions(regions) })
    }
}

impl Region {
    fn new(start: u64, rows: u64, gap: u64, layout: Arc<Layout>) -> Self {
        let length = rows.saturating_mul(gap + layout.row_bytes() as u64);
        Self { bytes: start..start.saturating_add(length), gap, layout }
    }

    fn add_to(&self, hint: &mut Hint, block: &Range<u64>) {
        if self.gap == 0 {
            return hint.add(block, self.bytes.clone(), &self.layout);
        }
        let step = self.gap + self.layout.row_bytes() as u64;
        let first = self.bytes.start + block.start.saturating_sub(self.bytes.start) / step * step;
        for start in (first..self.bytes.end.min(block.end)).step_by(step as usize) {
            hint.add(block, start + self.gap..start + step, &self.layout);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Order {
    Big,
    Little,
}

impl Order {
    fn number(self, bytes: &[u8]) -> u64 {
        let push = |number: u64, &byte: &u8| number << 8 | u64::from(byte);
        match self {
            Self::Big => bytes.iter().fold(0, push),
            Self::Little => bytes.iter().rfold(0, push),
        }
    }
}
