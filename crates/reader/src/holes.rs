//! Where a file has holes, from its index blocks alone.

use rushes_format::cut::DATA_BLOCK_BYTES;
use rushes_format::{FAN_OUT, FileRef, IndexEntry, Target};
use rushes_wire::Due;

use crate::tree::{IndexRef, Part};
use crate::{ReadError, Readers};

/// A search goes on in pieces, each twice the last, so that a near answer fetches few indexes.
const FIRST_SEARCHED_BYTES: u64 = 64 << 20;
/// After this much data with no hole, the rest is called data too, as `lseek` allows.
const MAX_SEARCHED_BYTES: u64 = 16 << 30;

impl Readers {
    /// The first offset from `start` on that is in a hole or, if not `is_hole`, outside one.
    pub async fn seek(
        &self,
        file: FileRef,
        mut start: u64,
        is_hole: bool,
    ) -> Result<Option<u64>, ReadError> {
        let mut length = FIRST_SEARCHED_BYTES;
        while start < file.size && length <= MAX_SEARCHED_BYTES {
            let range = start..file.size.min(start + length);
            start = range.end;
            length *= if is_hole { 2 } else { 1 };
            for (offset, part) in self.blocks.parts(file, &range, Due::NEXT).await? {
                match part {
                    Part::Entry(IndexEntry { target: Target::Hole, length }) if !is_hole => {
                        start = start.max(offset + length);
                    }
                    Part::Entry(IndexEntry { target: Target::Hole, .. }) => {
                        return Ok(Some(offset.max(range.start)));
                    }
                    _ if is_hole => {}
                    _ => return Ok(Some(offset.max(range.start))),
                }
            }
        }
        Ok(None)
    }

    /// Fetches the root, so that [`Self::hole_bytes`] can answer. Returns whether it shows holes.
    pub async fn look_for_holes(&self, file: FileRef) -> Result<bool, ReadError> {
        let root = self.blocks.index(IndexRef::Root(file), Due::NOW).await?;
        let holes = |entry: &IndexEntry| match entry.target {
            Target::Hole => entry.length,
            // Whatever a full subtree of that height could not hold.
            Target::Index { height, .. } => {
                let blocks = (FAN_OUT as u64).saturating_pow(height.into());
                entry.length.saturating_sub(blocks.saturating_mul(DATA_BLOCK_BYTES))
            }
            _ => 0,
        };
        let bytes = root.entries.iter().map(holes).sum();
        if bytes > 0 {
            self.blocks.hole_bytes.lock().insert(file.root, bytes, 0);
        }
        Ok(bytes > 0)
    }

    /// How much of the file is known to be holes. It answers from memory.
    pub fn hole_bytes(&self, file: FileRef) -> u64 {
        self.blocks.hole_bytes.lock().get(&file.root).copied().unwrap_or(0)
    }
}
