//! An MXF's index: where each edit unit, a frame with its sound, lies in the stream of essence.

use super::{LEAD_BYTES, Partition, field, number, rate};
use crate::big_endian;
use crate::track::Unit;

/// Sound alone has an edit unit for each sample. Those are taken together.
const MAX_UNITS_PER_S: f64 = 200.0;
const MIN_ENTRY_BYTES: usize = 11;
const PREDICTED_FLAGS: u8 = 0x30;
/// An index of equal units that leaves more essence than this unexplained is not believed.
const MAX_PADDING_BYTES: u64 = 1 << 20;

struct Segment<'a> {
    first: u64,
    /// Zero if its units are equal, and go on to the end.
    count: u64,
    /// Zero if they differ, and it has an entry for each.
    unit_bytes: u64,
    set: &'a [u8],
}

impl<'a> Segment<'a> {
    fn of(set: &'a [u8]) -> Option<Self> {
        let unit_bytes = number(set, 0x3f05, 4).unwrap_or(0);
        Some(Self {
            first: number(set, 0x3f0c, 8)?,
            count: number(set, 0x3f0d, 8)?,
            unit_bytes,
            set,
        })
    }

    fn entries(&self) -> Option<impl Iterator<Item = &'a [u8]>> {
        let array = field(self.set, 0x3f0a)?;
        let width = Some(big_endian(array, 4..8)? as usize).filter(|it| *it >= MIN_ENTRY_BYTES)?;
        // Avid adds one for the end.
        (big_endian(array, 0..4)?.checked_sub(self.count)? <= 1).then_some(())?;
        Some(array[8..].get(..self.count as usize * width)?.chunks(width))
    }
}

/// With how long they last.
pub(super) fn units<'a>(
    sets: impl Iterator<Item = &'a [u8]>,
    partitions: &[Partition],
    room: u64,
) -> Option<(Vec<Unit>, f64)> {
    let (mut bodies, mut stream_bytes) = (Vec::<&Partition>::new(), 0);
    for [body, next] in partitions.array_windows() {
        if body.stream != 0 && body.index.end < next.start {
            let follows =
                |it: &&Partition| it.stream == body.stream && it.stream_offset < body.stream_offset;
            bodies.last().is_none_or(follows).then_some(())?;
            stream_bytes = body.stream_offset.checked_add(next.start - body.index.end)?;
            bodies.push(body);
        }
    }
    let in_file = |offset: u64| {
        let body =
            bodies[bodies.partition_point(|it| it.stream_offset <= offset).checked_sub(1)?];
        body.index.end.checked_add(offset - body.stream_offset)
    };
    let (mut units, length_s) = in_stream(sets, stream_bytes, room)?;
    let mut next = stream_bytes;
    for Unit { bytes, .. } in units.iter_mut().rev() {
        let last = std::mem::replace(&mut next, bytes.start).checked_sub(1)?;
        // Where one element holds the whole clip, offsets may leave out its key and length.
        *bytes = in_file(bytes.start)?..in_file(last)?.checked_add(1 + LEAD_BYTES)?;
        (next <= last).then_some(())?;
    }
    Some((units, length_s))
}

/// Each unit's bytes only say where it starts in the stream.
fn in_stream<'a>(
    sets: impl Iterator<Item = &'a [u8]>,
    stream_bytes: u64,
    room: u64,
) -> Option<(Vec<Unit>, f64)> {
    let mut segments: Vec<_> = sets.map(Segment::of).collect::<Option<_>>()?;
    segments.retain(|it| it.count > 0 || it.unit_bytes > 0);
    segments.sort_by_key(|it| (it.first, std::cmp::Reverse(it.count)));
    segments.dedup_by_key(|it| it.first);
    let rate = rate(segments.first()?.set, 0x3f0b)?;
    let unit =
        |at, number: u64, is_key| Unit { bytes: at..at, shown_s: number as f64 / rate, is_key };

    let (mut units, mut reordered, mut next, mut at) = (Vec::new(), Vec::new(), 0, 0);
    for segment in &segments {
        (segment.first <= next).then_some(())?;
        if let Some(fitting) = (stream_bytes - at).checked_div(segment.unit_bytes) {
            let count = if segment.count == 0 { fitting } else { segment.count.min(fitting) };
            let step = (rate / MAX_UNITS_PER_S).ceil() as u64;
            (segment.first == next && count / step <= room.checked_sub(units.len() as u64)?)
                .then_some(())?;
            let numbers = (0..count).step_by(step as usize);
            units.extend(numbers.map(|it| unit(at + it * segment.unit_bytes, next + it, true)));
            (next, at) = (next + count, at + count * segment.unit_bytes);
            continue;
        }
        for entry in segment.entries()?.skip((next - segment.first) as usize) {
            (next < room).then_some(())?;
            // The frame that shows now is stored that far away.
            if entry[0] != 0 {
                let distance = entry[0] as i8;
                reordered.extend(units.len().checked_add_signed(distance.into()).zip(Some(next)));
            }
            units.push(unit(big_endian(entry, 3..11)?, next, entry[2] & PREDICTED_FLAGS == 0));
            next += 1;
        }
    }
    for (stored, shown) in reordered {
        units.get_mut(stored).into_iter().for_each(|it| it.shown_s = shown as f64 / rate);
    }
    (at == 0 || stream_bytes - at <= MAX_PADDING_BYTES).then_some((units, next as f64 / rate))
}
