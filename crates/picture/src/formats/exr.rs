//! OpenEXR: a header for each part, a table of offsets, then chunks that each start with their
//! place in the picture and their length.

use std::ops::Range;
use std::sync::Arc;

use super::{Order, Picture, Pixels, Read, Region, Stop};
use crate::layout::{Hint, Layout, MAX_PLANES, Number, Segment, Word};

const TILED: u64 = 0x200;
const DEEP: u64 = 0x800;
const MULTI_PART: u64 = 0x1000;

const MAX_PARTS: usize = 256;
const MAX_ATTRIBUTES: usize = 16 << 10;
const MAX_NAME_BYTES: usize = 255;
const MAX_VALUE_BYTES: usize = 256 << 10;
const MAX_SIDE: u64 = 1 << 24;

/// The parts of a file whose chunks need not be in order.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Chunks {
    start: u64,
    is_multi_part: bool,
    parts: Vec<Part>,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Part {
    /// Empty if the samples cannot be read: deep, or subsampled.
    channels: Vec<Number>,
    compression: u8,
    top: i64,
    width: u64,
    height: u64,
    tiles: Option<Tiles>,
    stated_chunks: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Tiles {
    width: u64,
    height: u64,
    mode: u8,
}

/// The rows of one chunk, as offsets in a block.
struct Chunk<'a> {
    rows: Range<usize>,
    part: &'a Part,
    width: u64,
}

struct Header<'a> {
    read: Read<'a>,
    at: u64,
    attributes: usize,
}

pub(super) fn parse(read: Read) -> Result<Picture, Stop> {
    let mut header = Header { read, at: 4, attributes: 0 };
    let flags = Order::Little.number(&header.take(4)?);
    let is_multi_part = flags & MULTI_PART != 0;
    let mut parts = Vec::new();
    while let Some(part) = header.part(flags)? {
        parts.push(part);
        if !is_multi_part {
            break;
        } else if parts.len() > MAX_PARTS {
            return Err(Stop::Other);
        }
    }
    let chunks: Option<u64> = parts.iter().map(Part::chunk_count).sum();
    let start = header.at + 8 * chunks.ok_or(Stop::Other)?;
    let pixels = match &parts[..] {
        parts if !parts.iter().any(Part::is_plain) => Pixels::Regions(Vec::new()),
        [part] if !is_multi_part && part.tiles.is_none() => {
            let region = |layout| Region::new(start, part.height, 8, layout);
            Pixels::Regions(part.layout(part.width).map(region).into_iter().collect())
        }
        _ => Pixels::Chunks(Chunks { start, is_multi_part, parts }),
    };
    Ok(Picture { edges: vec![start], pixels })
}

impl Header<'_> {
    /// `None` at the empty header that ends a list of parts.
    fn part(&mut self, flags: u64) -> Result<Option<Part>, Stop> {
        let (mut part, start) = (Part::default(), self.at);
        let (mut is_tiled, mut is_deep) = (flags & TILED != 0, flags & DEEP != 0);
        while let name @ [_, ..] = &self.name()?[..] {
            self.attributes += 1;
            if self.attributes > MAX_ATTRIBUTES {
                return Err(Stop::Other);
            }
            self.name()?;
            let length = Order::Little.number(&self.take(4)?) as usize;
            match (name, length) {
                (b"channels", ..=MAX_VALUE_BYTES) => {
                    part.channels = channels(&self.take(length)?).unwrap_or_default();
                }
                (b"compression", 1) => part.compression = self.take(1)?[0],
                (b"chunkCount", 4) => {
                    part.stated_chunks = Some(Order::Little.number(&self.take(4)?))
                }
                (b"dataWindow", 16) => {
                    let window = self.take(16)?;
                    let at = |index| integer(&window, index);
                    part.top = at(1);
                    (part.width, part.height) =
                        (side(at(2) - at(0) + 1)?, side(at(3) - at(1) + 1)?);
                }
                (b"tiles", 9) => {
                    let tiles = self.take(9)?;
                    let (width, height) = (side(integer(&tiles, 0))?, side(integer(&tiles, 1))?);
                    part.tiles = Some(Tiles { width, height, mode: tiles[8] });
                }
                (b"type", ..=MAX_NAME_BYTES) => {
                    let kind = self.take(length)?;
                    is_tiled = kind.starts_with(b"tiledimage") || kind.starts_with(b"deeptile");
                    is_deep = kind.starts_with(b"deep");
                }
                _ => self.at += length as u64,
            }
        }
        part.tiles = part.tiles.filter(|_| is_tiled);
        if is_deep {
            part.channels.clear();
        }
        Ok((self.at > start + 1).then_some(part))
    }

    fn take(&mut self, length: usize) -> Result<Vec<u8>, Stop> {
        let bytes = (self.read)(self.at, length).ok_or(Stop::NotYet)?;
        self.at += length as u64;
        Ok(bytes)
    }

    fn name(&mut self) -> Result<Vec<u8>, Stop> {
        // No file ends this soon after a name: an offset and a chunk's header follow.
        const STEP: usize = 16;
        let mut name = Vec::new();
        while name.len() <= MAX_NAME_BYTES {
            let more = self.take(STEP)?;
            if let Some(end) = more.iter().position(|&byte| byte == 0) {
                name.extend(&more[..end]);
                self.at -= (STEP - end - 1) as u64;
                return Ok(name);
            }
            name.extend(more);
        }
        Err(Stop::Other)
    }
}

fn channels(mut list: &[u8]) -> Option<Vec<Number>> {
    let mut channels = Vec::new();
    while let name_bytes @ 1.. = list.iter().position(|&byte| byte == 0)? {
        let (channel, rest) = list[name_bytes + 1..].split_at_checked(16)?;
        if (integer(channel, 2), integer(channel, 3)) != (1, 1) || channels.len() == MAX_PLANES {
            return None;
        }
        let (bytes, is_float) = *[(4, false), (2, true), (4, true)].get(usize::from(channel[0]))?;
        channels.push(Number { word: Word { bytes, big_endian: false }, is_float });
        list = rest;
    }
    Some(channels)
}

/// The signed 32-bit number at that index.
fn integer(bytes: &[u8], index: usize) -> i64 {
    i32::from_le_bytes(bytes.as_chunks().0[index]).into()
}

fn side(pixels: i64) -> Result<u64, Stop> {
    u64::try_from(pixels).ok().filter(|side| (1..=MAX_SIDE).contains(side)).ok_or(Stop::Other)
}

impl Part {
    fn is_plain(&self) -> bool {
        self.compression == 0 && !self.channels.is_empty()
    }

    fn pixel_bytes(&self) -> u64 {
        self.channels.iter().map(|channel| channel.word.bytes as u64).sum()
    }

    fn layout(&self, width: u64) -> Option<Arc<Layout>> {
        let segments = self.channels.iter().enumerate().map(|(index, &number)| {
            // Names are sorted, so this codes blue, the noisiest, last and with most help.
            let channel = self.channels.len() - 1 - index;
            Segment::of_numbers(number, &[channel], width as usize * number.word.bytes)
        });
        Layout::new(segments.collect()).map(Arc::new)
    }

    fn chunk_count(&self) -> Option<u64> {
        const ROWS_BY_COMPRESSION: [u64; 12] = [1, 1, 1, 16, 32, 16, 32, 32, 32, 256, 256, 32];
        let Some(tiles) = self.tiles.filter(|_| self.stated_chunks.is_none()) else {
            let rows = ROWS_BY_COMPRESSION.get(usize::from(self.compression));
            return self.stated_chunks.or(rows.map(|&rows| self.height.div_ceil(rows)));
        };
        let across = |level| tiles.side_at(self.width, level).div_ceil(tiles.width);
        let down = |level| tiles.side_at(self.height, level).div_ceil(tiles.height);
        let levels = |side| 0..=(0..).find(|&level| tiles.side_at(side, level) == 1).unwrap_or(0);
        Some(match tiles.mode & 0xf {
            0 => across(0) * down(0),
            1 => levels(self.width.max(self.height)).map(|level| across(level) * down(level)).sum(),
            _ => {
                levels(self.width).map(across).sum::<u64>()
                    * levels(self.height).map(down).sum::<u64>()
            }
        })
    }
}

impl Tiles {
    /// A side of the picture, halved `level` times.
    fn side_at(&self, side: u64, level: u32) -> u64 {
        let rounds_up = self.mode >> 4 != 0;
        if rounds_up { side.div_ceil(1 << level) } else { side >> level }.max(1)
    }

    /// The pixels along one side of the tile at `index`, if there is such a tile.
    fn extent(&self, side: u64, tile: u64, index: i64, level: i64) -> Option<u64> {
        let level = u32::try_from(level).ok().filter(|&level| level <= MAX_SIDE.ilog2())?;
        let left = self.side_at(side, level).checked_sub(u64::try_from(index).ok()? * tile)?;
        (left > 0).then_some(left.min(tile))
    }
}

impl Chunks {
    pub fn add_to(&self, hint: &mut Hint, range: &Range<u64>, block: &[u8]) {
        let from = self.start.saturating_sub(range.start).min(block.len() as u64) as usize;
        // If the block does not start within a plain chunk, a longer search would be wasted.
        let reach = self.parts.iter().filter(|part| part.is_plain()).map(|part| {
            let pixels = part.tiles.map_or(part.width, |tiles| tiles.width * tiles.height);
            pixels * part.pixel_bytes() + 24
        });
        let mut places = (from..block.len()).take(reach.max().unwrap_or(0) as usize);
        let Some((at, first)) = places.find_map(|at| Some((at, self.chunk(block, at)?))) else {
            return;
        };
        let mut layouts = Vec::new();
        let mut layout_of = |chunk: &Chunk| {
            let key = (std::ptr::from_ref(chunk.part), chunk.width);
            if let Some((_, known)) = layouts.iter().find(|(other, _)| *other == key) {
                return Option::clone(known);
            }
            let layout = (layouts.len() < crate::layout::MAX_LAYOUTS)
                .then(|| chunk.part.layout(chunk.width))?;
            layouts.push((key, layout.clone()));
            layout
        };
        // The chunk that the block starts in is most likely as wide as the one after it.
        if let Some(layout) = layout_of(&first).filter(|_| at > from) {
            let rows = ((at - from) as u64).next_multiple_of(layout.row_bytes() as u64);
            let end = range.start + at as u64;
            hint.add(range, end.saturating_sub(rows)..end, &layout);
        }
        for chunk in std::iter::successors(Some(first), |last| self.chunk(block, last.rows.end)) {
            if let Some(layout) = layout_of(&chunk) {
                let in_file = |at: usize| range.start + at as u64;
                hint.add(range, in_file(chunk.rows.start)..in_file(chunk.rows.end), &layout);
            }
        }
    }

    /// The plain chunk whose header is at `at`, if the header fits the picture in every field.
    fn chunk(&self, block: &[u8], at: usize) -> Option<Chunk<'_>> {
        let mut header = block.get(at..at + 24)?;
        let mut part = &self.parts[0];
        if self.is_multi_part {
            part = self.parts.get(usize::try_from(integer(header, 0)).ok()?)?;
            header = &header[4..];
        }
        let field = |index| integer(header, index);
        let (width, height, fields) = match part.tiles {
            Some(tiles) => (
                tiles.extent(part.width, tiles.width, field(0), field(2))?,
                tiles.extent(part.height, tiles.height, field(1), field(3))?,
                5,
            ),
            None if (0..part.height as i64).contains(&(field(0) - part.top)) => (part.width, 1, 2),
            None => return None,
        };
        let length = u64::try_from(field(fields - 1)).ok().filter(|&length| length > 0)?;
        let start = at + 24 - header.len() + 4 * fields;
        (part.is_plain() && length == width * height * part.pixel_bytes()).then_some(Chunk {
            rows: start..start + length as usize,
            part,
            width,
        })
    }
}
