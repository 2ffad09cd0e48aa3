//! DPX (SMPTE 268M): a fixed header, then up to eight image elements.

use super::{Order, Picture, Read, Region, Stop};
use crate::layout::{Field, Layout, Number, Segment, Word, filled_words, samples};

const FIRST_ELEMENT: usize = 780;
const ELEMENT_BYTES: usize = 72;
const MAX_ELEMENTS: usize = 8;
const UNDEFINED: u64 = u32::MAX as u64;

pub(super) fn parse(read: Read, order: Order) -> Result<Picture, Stop> {
    let header = read(0, FIRST_ELEMENT + MAX_ELEMENTS * ELEMENT_BYTES).ok_or(Stop::NotYet)?;
    let number = |at: usize, bytes: usize| order.number(&header[at..][..bytes]);
    let (file_bytes, width, height) = (number(16, 4), number(772, 4), number(776, 4));
    let elements = (number(770, 2) as usize).clamp(1, MAX_ELEMENTS);
    let regions = (0..elements).filter_map(|index| {
        let field = |at, bytes| number(FIRST_ELEMENT + index * ELEMENT_BYTES + at, bytes);
        let is_run_length_coded = field(26, 2) == 1;
        let start = match field(28, 4) {
            0 | UNDEFINED => number(4, 4),
            start => start,
        };
        let (channels, per_pixel) = channels(field(20, 1))?;
        let count = width as usize * per_pixel;
        let mut segment = segment(order, field(23, 1), field(24, 2), channels, count)?;
        // Rows should end on a 32-bit word, but not every writer sees to it.
        if start + segment.bytes as u64 * height.min(1 << 24) != file_bytes {
            segment.bytes = segment.bytes.next_multiple_of(4);
        }
        let padding = Some(field(32, 4)).filter(|&padding| padding != UNDEFINED).unwrap_or(0);
        segment.bytes += padding as usize;
        let layout = Layout::new(vec![segment]).filter(|_| !is_run_length_coded)?;
        Some(Region::new(start, height, 0, layout.into()))
    });
    Picture::of_regions(regions.collect())
}

/// The order in which channels repeat, and the samples in a pixel.
fn channels(descriptor: u64) -> Option<(&'static [usize], usize)> {
    Some(match descriptor {
        0..=9 => (&[0], 1),
        50 | 102 => (&[0, 1, 2], 3),
        51 | 52 | 103 => (&[0, 1, 2, 3], 4),
        100 => (&[1, 0, 2, 0], 2),
        101 => (&[1, 0, 3, 2, 0, 3], 3),
        _ => return None,
    })
}

fn segment(
    order: Order,
    bits: u64,
    packing: u64,
    channels: &[usize],
    count: usize,
) -> Option<Segment> {
    let bits = bits as usize;
    let word = |bytes| Word { bytes, big_endian: order == Order::Big };
    let spare_is_low = packing != 2;
    Some(match (bits, packing) {
        (8 | 16 | 32, _) => {
            let number = Number { word: word(bits / 8), is_float: bits == 32 };
            Segment::of_numbers(number, channels, count * bits / 8)
        }
        (10 | 12, 0) => {
            let roles = samples(channels, if bits == 10 { 16 } else { 8 });
            let fields = roles.map(|role| Field::integer(bits, role)).collect();
            Segment { word: word(4), fields, bytes: (count * bits).div_ceil(32) * 4 }
        }
        (10, _) => {
            // Writers start a word of one channel from its low end.
            let fields = filled_words(channels, spare_is_low, channels.len() > 1);
            Segment { word: word(4), fields, bytes: count.div_ceil(3) * 4 }
        }
        (12, _) => {
            let fields = samples(channels, 1).flat_map(|role| {
                let (sample, spare) = (Field::integer(12, role), Field::filler(4));
                if spare_is_low { [spare, sample] } else { [sample, spare] }
            });
            Segment { word: word(2), fields: fields.collect(), bytes: count * 2 }
        }
        _ => return None,
    })
}
