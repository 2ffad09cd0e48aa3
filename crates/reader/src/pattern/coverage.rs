//! Which parts of a frame a program has read, and so which it will want of the next.

use std::ops::Range;

use rushes_format::cut::HEAD_BYTES;

/// A header and a few layers. Beyond this, the nearest two are joined.
const MAX_RANGES: usize = 12;
/// A frame that lacks no more than one part in so many has been read whole.
const MISSING_PART: u64 = 8;
/// Layers are compressed, so each frame's may reach this part of their length further.
const SLACK_PART: u64 = 4;

#[derive(Clone, Debug, Default)]
pub struct Coverage {
    /// In order, with more than a header between any two.
    ranges: Vec<Range<u64>>,
    file_bytes: u64,
}

impl Coverage {
    pub fn none_of(file_bytes: u64) -> Self {
        Self { ranges: Vec::new(), file_bytes }
    }

    pub fn start_of(file_bytes: u64, bytes: u64) -> Self {
        Self { ranges: Vec::from_iter((bytes > 0).then_some(0..bytes)), file_bytes }
    }

    pub fn add(&mut self, read: &Range<u64>) {
        let at = self.ranges.partition_point(|range| range.start <= read.start);
        self.ranges.insert(at, read.clone());
        let gaps = self.ranges.windows(2).map(|pair| pair[1].start.saturating_sub(pair[0].end));
        let narrowest = gaps.min().filter(|_| self.ranges.len() > MAX_RANGES);
        let joined_bytes = narrowest.unwrap_or_default().max(HEAD_BYTES);
        self.ranges.dedup_by(|next, last| {
            let is_joined = next.start <= last.end + joined_bytes;
            if is_joined {
                last.end = last.end.max(next.end);
            }
            is_joined
        });
    }

    pub fn bytes(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    /// How far the file has been read from its start, with no gap.
    pub fn prefix_bytes(&self) -> u64 {
        self.ranges.first().filter(|range| range.start <= HEAD_BYTES).map_or(0, |range| range.end)
    }

    pub fn is_whole(&self) -> bool {
        self.bytes() >= (self.file_bytes - self.file_bytes / MISSING_PART).max(1)
    }

    /// The same parts of a frame of another size. Headers do not grow with the picture.
    pub fn in_frame_of(&self, file_bytes: u64) -> Vec<Range<u64>> {
        if self.is_whole() {
            return Self::start_of(file_bytes, file_bytes).ranges;
        }
        let scaled = |offset: u64| match offset <= HEAD_BYTES {
            true => offset.min(file_bytes),
            false => {
                (u128::from(offset) * u128::from(file_bytes) / u128::from(self.file_bytes)) as u64
            }
        };
        let ranges = self.ranges.iter().map(|range| scaled(range.start)..scaled(range.end));
        ranges.filter(|range| !range.is_empty()).collect()
    }

    /// Whether `read`, in a frame of another size, is of one of the same parts.
    pub fn foresees(&self, read: &Range<u64>, file_bytes: u64) -> bool {
        self.in_frame_of(file_bytes).iter().any(|range| {
            let slack = (range.end - range.start) / SLACK_PART;
            range.start <= read.start + slack && read.end <= range.end + slack
        })
    }

    /// What has yet to be read of `wanted`.
    pub fn lacks(&self, wanted: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let starts = [0].into_iter().chain(self.ranges.iter().map(|range| range.end));
        let ends = self.ranges.iter().map(|range| range.start).chain([u64::MAX]);
        let gaps =
            starts.zip(ends).map(move |(start, end)| start.max(wanted.start)..end.min(wanted.end));
        gaps.filter(|gap| !gap.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::MIB;
    use super::*;

    fn after(reads: impl IntoIterator<Item = Range<u64>>) -> Coverage {
        let mut coverage = Coverage::none_of(100 * MIB);
        reads.into_iter().for_each(|read| coverage.add(&read));
        coverage
    }

    #[test]
    fn layers_move_with_the_size_of_their_frame_and_headers_do_not() {
        let layer = after([0..4096, 50 * MIB..60 * MIB, 40 * MIB..50 * MIB]);
        assert_eq!(layer.in_frame_of(110 * MIB), [0..4096, 44 * MIB..66 * MIB]);
        assert!(layer.foresees(&(66 * MIB..67 * MIB), 110 * MIB));
        assert!(!layer.foresees(&(80 * MIB..81 * MIB), 110 * MIB));
        let lacking = Vec::from_iter(layer.lacks(30 * MIB..70 * MIB));
        assert_eq!(lacking, [30 * MIB..40 * MIB, 60 * MIB..70 * MIB]);
    }

    #[test]
    fn scattered_reads_take_bounded_room_and_none_is_forgotten() {
        let reads = (0..100).map(|n| n * 37 % 100 * MIB).map(|start| start..start + 1000);
        let coverage = after(reads.clone());
        assert!(coverage.ranges.len() <= MAX_RANGES);
        assert_eq!(reads.flat_map(|read| coverage.lacks(read)).count(), 0);
    }
}
