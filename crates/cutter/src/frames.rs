//! Finds the frames of a movie by their own first bytes.
//!
//! A MOV's index comes last or is moved, and its sizes are patched at the end, so neither is read.
//! A frame states its length, so only the bytes between frames are searched.

use std::io;
use std::ops::Range;

use memchr::memmem;
use rushes_movie::{big_endian, mxf};

use crate::Source;

/// Enough of a frame's start to recognise it and tell its length, with the MXF key before it.
pub(crate) const SIGNATURE_BYTES: u64 = 128;

/// Shorter frames are left together, as a block each would cost more than sharing them saves.
const MIN_FRAME_BYTES: u64 = 64 << 10;
/// Anything longer is a whole clip or a lie.
const MAX_FRAME_BYTES: u64 = 512 << 20;

/// The next frame is usually this near. Each further search is four times as long.
const FIRST_SEARCH_BYTES: u64 = 16 << 10;

/// How the key of an element of essence starts.
const MXF_ELEMENT_KEY: &[u8] = b"\x06\x0e\x2b\x34\x01\x02\x01";

struct Signature {
    mark: &'static [u8],
    /// How far into the header the mark is.
    offset: usize,
    /// From the bytes that start with the header: where the frame lies in them.
    frame: fn(&[u8]) -> Option<Range<u64>>,
}

/// A codec's own header comes first, so that it wins over an MXF element that holds a whole clip.
const SIGNATURES: [Signature; 3] = [
    Signature { mark: b"icpf", offset: 4, frame: prores },
    Signature { mark: b"\0\0\x04", offset: 0x28, frame: dnx },
    Signature { mark: MXF_ELEMENT_KEY, offset: 0, frame: mxf_picture },
];

/// The first frame whose header starts in `range`, of a file that goes on until `end`.
pub(crate) fn first(
    source: &impl Source,
    range: Range<u64>,
    end: u64,
) -> io::Result<Option<Range<u64>>> {
    let (mut start, mut length) = (range.start, FIRST_SEARCH_BYTES);
    while start < range.end.min(end) {
        let stop = range.end.min(start + length);
        let bytes = source.read(start..end.min(stop + SIGNATURE_BYTES))?;
        let found = SIGNATURES.iter().filter_map(|it| it.first(&bytes, (stop - start) as usize));
        if let Some(frame) = found.min_by_key(|frame| frame.start) {
            return Ok(Some(start + frame.start..start + frame.end));
        }
        (start, length) = (stop, 4 * length);
    }
    Ok(None)
}

impl Signature {
    /// A header just past `limit` counts too, as it may be inside an element that is just before.
    fn first(&self, bytes: &[u8], limit: usize) -> Option<Range<u64>> {
        let mut headers = memmem::find_iter(bytes.get(self.offset..)?, self.mark);
        let frame = headers.find_map(|at| {
            let frame = (self.frame)(&bytes[at..])?;
            let is_sane = (MIN_FRAME_BYTES..=MAX_FRAME_BYTES).contains(&(frame.end - frame.start));
            is_sane.then(|| at as u64 + frame.start..at as u64 + frame.end)
        });
        frame.filter(|frame| frame.start < limit as u64 + SIGNATURE_BYTES / 2)
    }
}

/// SMPTE RDD 36: the frame's length, the mark, the header's length and a version.
fn prores(bytes: &[u8]) -> Option<Range<u64>> {
    let is_header =
        (20..1024).contains(&big_endian(bytes, 8..10)?) && big_endian(bytes, 10..12)? < 4;
    is_header.then_some(0..big_endian(bytes, 0..4)?)
}

/// SMPTE ST 2019-1, DNxHD and DNxHR. The length follows from the compression id.
fn dnx(bytes: &[u8]) -> Option<Range<u64>> {
    if !(0x280..=0x2170).contains(&big_endian(bytes, 0..4)?) || !(1..=3).contains(bytes.get(4)?) {
        return None;
    }
    let (height, width) = (big_endian(bytes, 0x18..0x1a)?, big_endian(bytes, 0x1a..0x1c)?);
    let scaled = |bytes_per_255_macroblocks: u64| {
        let exact = height.div_ceil(16) * width.div_ceil(16) * bytes_per_255_macroblocks / 255;
        (exact + 2048) / 4096 * 4096
    };
    Some(
        0..match big_endian(bytes, 0x28..0x2c)? {
            1235 | 1238 | 1241 | 1243 => 917_504,
            1237 | 1242 | 1244 => 606_208,
            1250 | 1251 => 458_752,
            1252 => 303_104,
            1253 => 188_416,
            1256 => 1_835_008,
            1258 => 212_992,
            1259 | 1260 => 417_792,
            1270 => scaled(57_344),
            1271 | 1272 => scaled(28_672),
            1273 => scaled(18_944),
            1274 => scaled(5_888),
            _ => return None,
        },
    )
}

/// SMPTE ST 379: a picture in any codec, as a key, a BER length and a value.
fn mxf_picture(bytes: &[u8]) -> Option<Range<u64>> {
    let is_picture = matches!(bytes.get(8..13)?, [0x0d, 0x01, 0x03, 0x01, 0x05 | 0x15 | 0x18]);
    mxf::value(bytes).filter(|_| is_picture)
}
