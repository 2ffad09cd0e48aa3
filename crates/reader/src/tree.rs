//! Finds what covers a range of a file, using whichever index blocks are at hand. Pure.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rushes_format::{
    BlockError, BlockId, BlockKey, FileRef, Index, IndexEntry, Target, VerifiedBlock,
};

/// An index block, with all that its parent says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IndexRef {
    Root(FileRef),
    Subtree { id: BlockId, key: BlockKey, height: u8, length: u64 },
}

impl IndexRef {
    pub fn subtree(entry: &IndexEntry) -> Option<Self> {
        let Target::Index { id, key, height } = entry.target else { return None };
        Some(Self::Subtree { id, key, height, length: entry.length })
    }

    pub fn id(&self) -> BlockId {
        match self {
            Self::Root(file) => file.root,
            Self::Subtree { id, .. } => *id,
        }
    }

    /// How many bytes of the file it covers.
    pub fn length(&self) -> u64 {
        match self {
            Self::Root(file) => file.size,
            Self::Subtree { length, .. } => *length,
        }
    }

    pub fn open(&self, block: &VerifiedBlock) -> Result<Index, BlockError> {
        match *self {
            Self::Root(file) => file.open_root(block),
            Self::Subtree { id, key, height, length } => {
                IndexEntry { length, target: Target::Index { id, key, height } }.open_index(block)
            }
        }
    }
}

pub enum Part {
    /// Bytes that an index holds itself: the head, or an inline entry.
    Head(Bytes),
    /// A hole or a data block.
    Entry(IndexEntry),
    /// An index block that must be fetched before more can be said.
    Unread(IndexRef),
}

impl Part {
    pub fn unread(&self) -> Option<IndexRef> {
        if let Self::Unread(reference) = self { Some(*reference) } else { None }
    }
}

/// The parts that overlap `range`, in order, each with its offset in the file.
pub fn parts(
    file: FileRef,
    range: &Range<u64>,
    mut lookup: impl FnMut(&IndexRef) -> Option<Arc<Index>>,
) -> Vec<(u64, Part)> {
    let mut found = Vec::new();
    let mut keep = |offset, part| found.push((offset, part));
    walk(IndexRef::Root(file), 0, range, &mut |reference, _| lookup(reference), &mut keep);
    found
}

/// As [`parts`], for the index that starts at `base`, and with no list. `lookup` is told where each
/// index starts.
pub fn walk(
    reference: IndexRef,
    base: u64,
    range: &Range<u64>,
    lookup: &mut impl FnMut(&IndexRef, u64) -> Option<Arc<Index>>,
    visit: &mut impl FnMut(u64, Part),
) {
    let Some(index) = lookup(&reference, base) else {
        return visit(base, Part::Unread(reference));
    };
    if range.start < index.head.len() as u64 {
        visit(base, Part::Head(index.head.clone()));
    }
    for (offset, entry) in index.overlapping(base, range) {
        match IndexRef::subtree(&entry) {
            Some(subtree) => walk(subtree, offset, range, lookup, visit),
            None => {
                visit(offset, index.inline_bytes(&entry).map_or(Part::Entry(entry), Part::Head))
            }
        }
    }
}
