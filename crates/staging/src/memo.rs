//! Which of a draft's blocks are already sealed, so that neither a later snapshot nor the final
//! one seals them again. It lives in memory only.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use parking_lot::Mutex;
use rushes_format::IndexEntry;
use rushes_format::cut::DATA_BLOCK_BYTES;

#[derive(Default)]
pub(crate) struct Memo(Mutex<Blocks>);

#[derive(Default)]
struct Blocks {
    by_number: BTreeMap<u64, Block>,
    /// Candidates for sealing early. A block is one until first sealed, so a file that is
    /// rewritten all day does not upload all day.
    never_sealed: BTreeSet<u64>,
}

#[derive(Default)]
struct Block {
    /// The block has had the same bytes in every revision from this one on.
    changed_at: u64,
    /// With its offset in the file.
    sealed: Option<(u64, IndexEntry)>,
    was_sealed: bool,
}

impl Memo {
    pub fn note_write(&self, range: &Range<u64>, revision: u64) {
        let blocks = &mut *self.0.lock();
        for number in numbers(range) {
            let block = blocks.by_number.entry(number).or_default();
            (block.changed_at, block.sealed) = (revision, None);
            if !block.was_sealed {
                blocks.never_sealed.insert(number);
            }
        }
    }

    /// For changes other than writes, which may cover terabytes.
    pub fn forget(&self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.lock().by_number.extract_if(numbers(&range), |_, _| true).for_each(drop);
        }
    }

    pub fn forget_sealed(&self) {
        self.0.lock().by_number.values_mut().for_each(|block| block.sealed = None);
    }

    pub fn sealed(&self, range: &Range<u64>, revision: u64) -> Option<IndexEntry> {
        let blocks = self.0.lock();
        let block = blocks.by_number.get(&(range.start / DATA_BLOCK_BYTES))?;
        let (start, entry) = block.sealed.filter(|_| block.changed_at <= revision)?;
        (*range == (start..start + entry.length)).then_some(entry)
    }

    /// Returns false, remembering nothing, if the block has changed since `revision`.
    pub fn remember(&self, start: u64, entry: IndexEntry, revision: u64) -> bool {
        let (blocks, number) = (&mut *self.0.lock(), start / DATA_BLOCK_BYTES);
        let Some(block) = blocks.by_number.get_mut(&number).filter(|b| b.changed_at <= revision)
        else {
            return false;
        };
        (block.sealed, block.was_sealed) = (Some((start, entry)), true);
        blocks.never_sealed.remove(&number);
        true
    }

    /// Takes up to `limit` candidates that have not changed since `revision`, as offsets.
    pub fn take_settled(&self, revision: u64, limit: usize) -> Vec<u64> {
        let Blocks { by_number, never_sealed } = &mut *self.0.lock();
        let is_settled =
            |number: &u64| by_number.get(number).is_none_or(|b| b.changed_at <= revision);
        never_sealed.extract_if(.., is_settled).take(limit).map(|n| n * DATA_BLOCK_BYTES).collect()
    }
}

fn numbers(range: &Range<u64>) -> Range<u64> {
    range.start / DATA_BLOCK_BYTES..range.end.div_ceil(DATA_BLOCK_BYTES)
}
