//! TIFF and BigTIFF: the first directory, which says where its strips or tiles are.

use std::sync::Arc;

use super::{Order, Picture, Read, Region, Stop};
use crate::layout::{Layout, Number, Segment, Word};

const MAX_ENTRIES: u64 = 1024;
const MAX_STRIPS: u64 = 1 << 17;
const MAX_CHANNELS: u64 = 32;

const WIDTH: u64 = 256;
const BITS_PER_SAMPLE: u64 = 258;
const COMPRESSION: u64 = 259;
const STRIP_OFFSETS: u64 = 273;
const SAMPLES_PER_PIXEL: u64 = 277;
const STRIP_BYTES: u64 = 279;
const PLANAR: u64 = 284;
const TILE_WIDTH: u64 = 322;
const TILE_OFFSETS: u64 = 324;
const TILE_BYTES: u64 = 325;
const SAMPLE_FORMAT: u64 = 339;

struct Directory<'a> {
    read: Read<'a>,
    order: Order,
    /// Of a count or an offset: 4, or 8 in BigTIFF.
    offset_bytes: usize,
    entries: Vec<u8>,
}

pub(super) fn parse(read: Read, order: Order) -> Result<Picture, Stop> {
    let mut directory = Directory::first(read, order)?;
    let bits = directory.value(BITS_PER_SAMPLE)?.unwrap_or(1);
    let is_planar = directory.value(PLANAR)? == Some(2);
    let channels = if is_planar { 1 } else { directory.value(SAMPLES_PER_PIXEL)?.unwrap_or(1) };
    if directory.value(COMPRESSION)?.unwrap_or(1) != 1
        || !matches!(bits, 8 | 16 | 32)
        || !(1..=MAX_CHANNELS).contains(&channels)
    {
        return Err(Stop::Other);
    }
    let (width, offsets, lengths) = match directory.value(TILE_WIDTH)? {
        Some(width) => (width, TILE_OFFSETS, TILE_BYTES),
        None => (directory.value(WIDTH)?.unwrap_or(0), STRIP_OFFSETS, STRIP_BYTES),
    };
    let number = Number {
        word: Word { bytes: bits as usize / 8, big_endian: order == Order::Big },
        is_float: directory.value(SAMPLE_FORMAT)? == Some(3),
    };
    let row_bytes = width.saturating_mul(channels * bits / 8);
    let channels: Vec<usize> = (0..channels as usize).collect();
    let segment = Segment::of_numbers(number, &channels, row_bytes as usize);
    let layout = Arc::new(Layout::new(vec![segment]).ok_or(Stop::Other)?);

    let mut regions: Vec<Region> = Vec::new();
    for (start, length) in directory.values(offsets)?.into_iter().zip(directory.values(lengths)?) {
        let region = Region::new(start, length / row_bytes, 0, layout.clone());
        match regions.last_mut() {
            Some(last) if last.bytes.end == start => last.bytes.end = region.bytes.end,
            _ => regions.push(region),
        }
    }
    Picture::of_regions(regions)
}

impl<'a> Directory<'a> {
    fn first(read: Read<'a>, order: Order) -> Result<Self, Stop> {
        let mut number = |at, bytes| Ok(order.number(&read(at, bytes).ok_or(Stop::NotYet)?));
        let (offset_bytes, count_bytes) = if number(2, 2)? == 43 { (8, 8) } else { (4, 2) };
        let start = match number(offset_bytes as u64, offset_bytes)? {
            0 => return Err(Stop::NotYet),
            start => file_offset(start)?,
        };
        let count = number(start, count_bytes)?;
        if count > MAX_ENTRIES {
            return Err(Stop::Other);
        }
        let entries = read(start + count_bytes as u64, count as usize * (4 + 2 * offset_bytes));
        Ok(Self { entries: entries.ok_or(Stop::NotYet)?, read, order, offset_bytes })
    }

    fn value(&mut self, tag: u64) -> Result<Option<u64>, Stop> {
        Ok(self.values(tag)?.first().copied())
    }

    /// None if the directory lacks the tag.
    fn values(&mut self, tag: u64) -> Result<Vec<u64>, Stop> {
        let order = self.order;
        let mut entries = self.entries.chunks_exact(4 + 2 * self.offset_bytes);
        let Some(entry) = entries.find(|entry| order.number(&entry[..2]) == tag) else {
            return Ok(Vec::new());
        };
        let (count, inline) = entry[4..].split_at(self.offset_bytes);
        let (count, value_bytes) = match (order.number(count), order.number(&entry[2..4])) {
            (count @ ..=MAX_STRIPS, 3) => (count as usize, 2),
            (count @ ..=MAX_STRIPS, 4) => (count as usize, 4),
            (count @ ..=MAX_STRIPS, 16) => (count as usize, 8),
            _ => return Err(Stop::Other),
        };
        let length = count * value_bytes;
        let bytes = match inline.get(..length) {
            Some(bytes) => bytes.to_vec(),
            None => (self.read)(file_offset(order.number(inline))?, length).ok_or(Stop::NotYet)?,
        };
        Ok(bytes.chunks_exact(value_bytes).map(|value| order.number(value)).collect())
    }
}

/// Refuses what no file reaches, so that adding a length to it cannot overflow.
fn file_offset(offset: u64) -> Result<u64, Stop> {
    if offset < 1 << 62 { Ok(offset) } else { Err(Stop::Other) }
}
