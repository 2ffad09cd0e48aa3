//! Where writers cut a file into blocks. Readers accept any cutting, so this may change freely.

use std::ops::Range;

/// Data blocks end on multiples of this, so an edit in place disturbs only the blocks it touches.
pub const DATA_BLOCK_BYTES: u64 = 1 << 20;

/// What the root holds of a larger file: enough for a frame's header.
pub const HEAD_BYTES: u64 = 64 << 10;

/// A file up to this size lives wholly in its root, so one fetch reads it.
pub const MAX_INLINE_BYTES: u64 = 120 << 10;

/// How much of a file of this size goes in its root.
pub fn head_length(file_size: u64) -> u64 {
    if file_size <= MAX_INLINE_BYTES { file_size } else { HEAD_BYTES }
}

/// The data block that holds `offset`, which lies past the head and before the end of the file.
pub fn block_range(offset: u64, file_size: u64) -> Range<u64> {
    let aligned = offset - offset % DATA_BLOCK_BYTES;
    aligned.max(head_length(file_size))..file_size.min(aligned + DATA_BLOCK_BYTES)
}

/// Every data block of a file of this size, in order.
pub fn block_ranges(file_size: u64) -> impl Iterator<Item = Range<u64>> {
    let from = move |offset| (offset < file_size).then(|| block_range(offset, file_size));
    std::iter::successors(from(head_length(file_size)), move |block| from(block.end))
}
