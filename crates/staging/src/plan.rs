//! Deciding which parts of a snapshot reuse stored entries, and which must be sealed afresh.

use std::io;
use std::ops::Range;

use rushes_format::cut::{self, DATA_BLOCK_BYTES};
use rushes_format::{IndexEntry, Target};

use crate::extents::{Extents, Source};
use crate::stored::{BlockSource, StoredFiles};

/// A shorter block is resealed with its neighbours, or each append would leave a sliver.
const MIN_REUSED_BYTES: u64 = DATA_BLOCK_BYTES / 2;

pub(crate) enum Part {
    Known(IndexEntry),
    /// At most one block.
    Fresh(Range<u64>),
}

/// The parts from the end of the head to the end of the file.
pub(crate) async fn parts<S: BlockSource>(
    extents: &Extents,
    stored: &StoredFiles<'_, S>,
) -> io::Result<impl Iterator<Item = Part> + use<S>> {
    let size = extents.len();
    let body = cut::head_length(size)..size;
    let mut plan = Plan { size, known: Vec::new() };
    let mut position = body.start;
    for extent in extents.within(body.clone()) {
        plan.hole(position..extent.start);
        position = extent.end();
        let Source::Stored { file, offset } = extent.source else { continue };
        let range = offset..offset + extent.len;
        let place = |at: u64| extent.start + (at.clamp(range.start, range.end) - range.start);
        let is_inside = |span: &Range<u64>| range.start <= span.start && span.end <= range.end;
        let stays_last = |span: &Range<u64>| place(span.end) == size;
        let keep_whole =
            |span: Range<u64>| is_inside(&span) && (span.end < file.size || stays_last(&span));
        for (start, entry) in stored.entries(file, &range, keep_whole).await? {
            let span = start..start + entry.length;
            if entry.target == Target::Hole {
                plan.hole(place(span.start)..place(span.end));
            } else if is_inside(&span) && (entry.length >= MIN_REUSED_BYTES || stays_last(&span)) {
                plan.known.push((place(start), entry));
            }
        }
    }
    plan.hole(position..size);
    Ok(plan.fill_gaps(body.start))
}

struct Plan {
    size: u64,
    /// With their offsets, in order.
    known: Vec<(u64, IndexEntry)>,
}

impl Plan {
    /// Only whole blocks become holes; the zeros around them are sealed with their neighbours.
    fn hole(&mut self, range: Range<u64>) {
        let start = range.start.next_multiple_of(DATA_BLOCK_BYTES);
        let end = if range.end == self.size {
            range.end
        } else {
            range.end - range.end % DATA_BLOCK_BYTES
        };
        if start < end {
            self.known.push((start, IndexEntry::hole(end - start)));
        }
    }

    fn fill_gaps(self, mut position: u64) -> impl Iterator<Item = Part> {
        let mut known = self.known.into_iter().peekable();
        std::iter::from_fn(move || {
            let start = position;
            if let Some((_, entry)) = known.next_if(|(offset, _)| *offset == start) {
                position += entry.length;
                return Some(Part::Known(entry));
            }
            let limit = known.peek().map_or(self.size, |(offset, _)| *offset);
            position = limit.min((start + 1).next_multiple_of(DATA_BLOCK_BYTES));
            (start < position).then_some(Part::Fresh(start..position))
        })
    }
}
