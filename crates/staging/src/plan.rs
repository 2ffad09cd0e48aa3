//! Deciding which parts of a snapshot reuse stored entries, and which must be sealed afresh.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use rushes_cutter::MIN_CONTENT_BYTES;
use rushes_format::cut::{ALWAYS_INLINE_BYTES, DATA_BLOCK_BYTES, HEAD_BYTES, MAX_INLINE_BYTES};
use rushes_format::{IndexEntry, Target};

use crate::extents::{Extents, Source};
use crate::stored::{BlockSource, Found, StoredFiles};

/// The end of a file that is being appended to stays in its root until it is this long.
pub(crate) const MIN_APPENDED_BLOCK_BYTES: u64 = 4 << 10;

pub(crate) enum Part {
    Known(IndexEntry),
    Inline(Bytes),
    /// To be cut, and sealed.
    Fresh(Range<u64>),
}

pub(crate) struct Plan {
    /// The whole file, in order.
    pub parts: Vec<Part>,
    /// Set for a checkpoint, and if a few bytes were added to an earlier save. More such versions are
    /// likely, so each must be small: the root has no head, and the end of the file is in blocks that
    /// double in length. From this offset on, even short ones stay out of the index.
    pub grows_from: Option<u64>,
    position: u64,
    size: u64,
}

impl Plan {
    pub async fn of(
        extents: &Extents,
        settled: Option<u64>,
        stored: &StoredFiles<'_, impl BlockSource>,
    ) -> io::Result<Self> {
        let size = extents.len();
        let mut plan = Self { parts: Vec::new(), grows_from: None, position: 0, size };
        let appended = settled.or_else(|| appended(extents)).filter(|_| size > ALWAYS_INLINE_BYTES);
        if size <= MAX_INLINE_BYTES && appended.is_none() {
            plan.parts.push(Part::Fresh(0..size));
            return Ok(plan);
        }
        let mut covered = 0;
        for extent in extents.iter() {
            plan.hole(covered..extent.start);
            covered = extent.end();
            if let Source::Stored { file, offset } = extent.source {
                let range = offset..offset + extent.len;
                let place =
                    |at: u64| extent.start + (at.clamp(range.start, range.end) - range.start);
                let is_inside =
                    |span: &Range<u64>| range.start <= span.start && span.end <= range.end;
                let keep_whole = |span: Range<u64>| {
                    is_inside(&span)
                        && (span.end < file.size || place(span.end) == size)
                        && (span.start == place(span.start) || place(span.start) >= HEAD_BYTES)
                };
                let mut found = stored.entries(file, &range, keep_whole).await?;
                if range.end == file.size {
                    reopen_tail(&mut found, size - extent.end());
                }
                for Found { offset, entry, inline } in found {
                    let span = offset..offset + entry.length;
                    let placed = place(span.start)..place(span.end);
                    // A scan of headers must not meet a long block.
                    let hides_head = placed.start < HEAD_BYTES && offset != placed.start;
                    if is_inside(&span) && !hides_head {
                        plan.add(placed, inline.map_or(Part::Known(entry), Part::Inline));
                    } else if entry.target == Target::Hole {
                        plan.hole(placed);
                    }
                }
            }
        }
        plan.hole(covered..size);
        if let Some(appended) = appended {
            plan.grows_from = Some(settled.unwrap_or(0));
            plan.cut_appended(appended, extents);
        }
        plan.fresh_until(size);
        Ok(plan)
    }

    /// Cuts that later appends will make too: at the binary digits of the length added.
    fn cut_appended(&mut self, start: u64, extents: &Extents) {
        let follows_stored = extents
            .within(start.saturating_sub(1)..start)
            .any(|it| matches!(it.source, Source::Stored { .. }));
        if !follows_stored || self.position == 0 {
            self.fresh_until(start);
        }
        let added = self.size - start;
        for digit in (MIN_APPENDED_BLOCK_BYTES.ilog2()..=added.max(1).ilog2()).rev() {
            self.fresh_until(start + (added >> digit << digit));
        }
    }

    /// Fewer zeros are sealed with their neighbours.
    fn hole(&mut self, range: Range<u64>) {
        if range.end - range.start >= DATA_BLOCK_BYTES {
            self.add(range.clone(), Part::Known(IndexEntry::hole(range.end - range.start)));
        }
    }

    fn add(&mut self, range: Range<u64>, part: Part) {
        self.fresh_until(range.start);
        self.parts.push(part);
        self.position = range.end;
    }

    fn fresh_until(&mut self, end: u64) {
        if self.position < end {
            self.parts.push(Part::Fresh(self.position..end));
            self.position = end;
        }
    }
}

/// Where the bytes start that a small save has added to the end of an earlier one.
fn appended(extents: &Extents) -> Option<u64> {
    let mut start = extents.len();
    for extent in extents.iter().rev() {
        if extent.end() != start || !matches!(extent.source, Source::Inline(_)) {
            break;
        }
        start = extent.start;
    }
    let is_adjoining = start > 0 && extents.within(start - 1..start).next().is_some();
    (is_adjoining && start < extents.len()).then_some(start)
}

/// Drops the last entries of a stored file while they are shorter than what now follows them, so
/// that they are sealed with it. Appends then leave few slivers, and store each byte few times.
fn reopen_tail(found: &mut Vec<Found>, mut following_bytes: u64) {
    let is_sliver = |entry: &IndexEntry, following_bytes: u64| {
        entry.height() == 0
            && entry.length < MIN_CONTENT_BYTES
            && entry.length <= following_bytes.max(MIN_APPENDED_BLOCK_BYTES - 1)
    };
    // Whatever is dropped must be fetched.
    let limit = following_bytes + MIN_CONTENT_BYTES;
    while (1..limit).contains(&following_bytes)
        && let Some(last) = found.pop_if(|last| is_sliver(&last.entry, following_bytes))
    {
        following_bytes += last.entry.length;
    }
}
