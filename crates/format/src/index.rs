//! Index blocks: the tree that says which block holds each byte of a file.
//!
//! An index covers its head, then each entry in turn. Its opened body is
//!
//! ```text
//! head length u32 | head
//! until the end: tag u8 | length u64 | (not for a hole) key [32] | (for an index) height u8
//!            or: tag u8 | length u64 | that many bytes of the file
//! ```
//! The ids are in the block's clear header, one for each entry that has a key.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use rushes_picture::Hint;
use serde::{Deserialize, Serialize};

use crate::{
    BlockError, BlockId, BlockKey, BlockKind, Child, FileRef, MAX_ENTRIES, MAX_PLAIN_BYTES, Sealer,
    VerifiedBlock,
};

/// The largest size that `stat` can report.
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;

/// Bounds the fetches and the recursion that finding one byte can cost.
pub const MAX_HEIGHT: u8 = 16;

const HOLE_TAG: u8 = 0;
const DATA_TAG: u8 = 1;
const INDEX_TAG: u8 = 2;
const INLINE_TAG: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Index {
    /// The first bytes of the file. Only a root has any.
    pub head: Bytes,
    pub entries: Vec<IndexEntry>,
    /// What its [`Target::Inline`] entries point into.
    pub inline: Bytes,
}

/// A run of a file's bytes, never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexEntry {
    pub length: u64,
    pub target: Target,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// Zeros, stored nowhere.
    Hole,
    /// Too few bytes to be worth a block. [`Index::inline_bytes`] has them.
    Inline {
        at: u32,
    },
    Data {
        id: BlockId,
        key: BlockKey,
    },
    /// `height` is the longest chain of index blocks from this one down. It lets a writer reuse
    /// the subtree unread and still keep the new tree balanced.
    Index {
        id: BlockId,
        key: BlockKey,
        height: u8,
    },
}

impl FileRef {
    /// Opens this file's root block, and checks that it covers the file exactly.
    pub fn open_root(&self, block: &VerifiedBlock) -> Result<Index, BlockError> {
        let index = block.open_index(&self.key)?;
        if index.length() != self.size {
            return Err(block.malformed("it is not the length of its file"));
        }
        Ok(index)
    }
}

impl IndexEntry {
    pub fn hole(length: u64) -> Self {
        Self { length, target: Target::Hole }
    }

    /// The block behind this entry, if there is one.
    pub fn child(&self) -> Option<Child> {
        match self.target {
            Target::Hole | Target::Inline { .. } => None,
            Target::Data { id, .. } => Some(Child { id, kind: BlockKind::Data }),
            Target::Index { id, .. } => Some(Child { id, kind: BlockKind::Index }),
        }
    }

    /// Opens the data block that this entry names, and checks that it is as long as promised.
    pub fn open_data(&self, block: &VerifiedBlock) -> Result<Bytes, BlockError> {
        let length = self.length.min(MAX_PLAIN_BYTES as u64) as usize;
        crate::buffers::filled(length, |plain| self.open_data_into(block, plain))
    }

    /// As [`Self::open_data`], into memory of this entry's length. After an error that holds anything.
    pub fn open_data_into(
        &self,
        block: &VerifiedBlock,
        plain: &mut [u8],
    ) -> Result<(), BlockError> {
        let Target::Data { key, .. } = self.target else {
            return Err(block.malformed("its parent does not name it as data"));
        };
        let parts = block.parts_as(BlockKind::Data)?;
        if parts.plain_len as u64 != self.length || parts.plain_len != plain.len() {
            return Err(block.malformed("it is not the length that its parent states"));
        }
        block.open_into(&parts, &key, plain)
    }

    /// Opens the index block that this entry names, and checks that it is the subtree promised.
    pub fn open_index(&self, block: &VerifiedBlock) -> Result<Index, BlockError> {
        let Target::Index { key, height, .. } = self.target else {
            return Err(block.malformed("its parent does not name it as an index"));
        };
        let index = block.open_index(&key)?;
        if !index.head.is_empty() || index.length() != self.length || index.height() != height {
            return Err(block.malformed("it is not the subtree that its parent states"));
        }
        Ok(index)
    }

    /// Zero, unless it is a subtree.
    pub fn height(&self) -> u8 {
        match self.target {
            Target::Index { height, .. } => height,
            Target::Hole | Target::Inline { .. } | Target::Data { .. } => 0,
        }
    }
}

impl VerifiedBlock {
    /// The content of an index block. Readers of a file use [`FileRef::open_root`] and
    /// [`IndexEntry::open_index`], which also check it against its parent.
    pub fn open_index(&self, key: &BlockKey) -> Result<Index, BlockError> {
        let (plain, children) = self.open(BlockKind::Index, key)?;
        Index::parse(plain, children).map_err(|problem| self.malformed(problem))
    }
}

impl Index {
    /// How many bytes of the file this index covers, its head included.
    pub fn length(&self) -> u64 {
        let head = self.head.len() as u64;
        self.entries.iter().fold(head, |sum, entry| sum.saturating_add(entry.length))
    }

    /// The bytes of one of its entries, if it holds them itself.
    pub fn inline_bytes(&self, entry: &IndexEntry) -> Option<Bytes> {
        let Target::Inline { at } = entry.target else { return None };
        Some(self.inline.slice(at as usize..at as usize + entry.length as usize))
    }

    /// Each entry with its offset from the start of what this index covers.
    pub fn located(&self) -> impl Iterator<Item = (u64, &IndexEntry)> {
        self.entries.iter().scan(self.head.len() as u64, |next, entry| {
            let offset = *next;
            *next += entry.length;
            Some((offset, entry))
        })
    }

    /// The entries that overlap `range` of a file in which this index starts at `base`, each with
    /// its offset in that file.
    pub fn overlapping(
        &self,
        base: u64,
        range: &Range<u64>,
    ) -> impl Iterator<Item = (u64, IndexEntry)> {
        let located = self.located().map(move |(offset, entry)| (base + offset, *entry));
        let begun = located.take_while(|(at, _)| *at < range.end);
        begun.filter(|(at, entry)| range.start < at + entry.length)
    }

    pub(crate) fn height(&self) -> u8 {
        self.entries.iter().map(IndexEntry::height).max().unwrap_or(0).saturating_add(1)
    }

    pub(crate) fn is_within_limits(&self) -> bool {
        self.length() <= MAX_FILE_BYTES && self.height() <= MAX_HEIGHT
    }

    /// `hint` is for the head.
    pub(crate) fn seal(&self, sealer: &Sealer, hint: Hint) -> (VerifiedBlock, BlockKey) {
        let mut plain = Vec::with_capacity(4 + self.head.len() + 42 * self.entries.len());
        plain.put_u32_le(self.head.len() as u32);
        plain.put_slice(&self.head);
        for entry in &self.entries {
            let (tag, key, height) = match entry.target {
                Target::Hole => (HOLE_TAG, None, None),
                Target::Inline { .. } => (INLINE_TAG, None, None),
                Target::Data { key, .. } => (DATA_TAG, Some(key), None),
                Target::Index { key, height, .. } => (INDEX_TAG, Some(key), Some(height)),
            };
            plain.put_u8(tag);
            plain.put_u64_le(entry.length);
            plain.extend(key.iter().flat_map(|key| key.0).chain(height));
            plain.put(self.inline_bytes(entry).unwrap_or_default());
        }
        let children: Vec<Child> = self.entries.iter().filter_map(IndexEntry::child).collect();
        VerifiedBlock::seal(sealer, BlockKind::Index, &children, &plain, &hint.after(4))
    }

    fn parse(mut plain: Bytes, children: Vec<Child>) -> Result<Self, &'static str> {
        let head_len = plain.try_get_u32_le().map_err(cut_short)? as usize;
        if head_len > plain.len() {
            return Err("its head is longer than its body");
        }
        let head = plain.split_to(head_len);
        let (mut children, inline) = (children.into_iter(), plain.clone());
        let mut entries = Vec::with_capacity(children.len());
        while !plain.is_empty() {
            if entries.len() == MAX_ENTRIES {
                return Err("it has too many entries");
            }
            entries.push(parse_entry(&mut plain, inline.len(), &mut children)?);
        }
        if children.next().is_some() {
            return Err(CHILDREN_DIFFER);
        }
        let index = Self { head, entries, inline };
        index.is_within_limits().then_some(index).ok_or("its tree is too long or too deep")
    }
}

/// The store's receipt covers the clear children, so they must be exactly what a reader needs.
const CHILDREN_DIFFER: &str = "its entries and its clear children differ";

fn parse_entry(
    plain: &mut Bytes,
    all_entries_bytes: usize,
    children: &mut impl Iterator<Item = Child>,
) -> Result<IndexEntry, &'static str> {
    let tag = plain.try_get_u8().map_err(cut_short)?;
    let length = plain.try_get_u64_le().map_err(cut_short)?;
    if length == 0 {
        return Err("it has an empty entry");
    }
    if tag == HOLE_TAG {
        return Ok(IndexEntry::hole(length));
    }
    if tag == INLINE_TAG {
        let at = (all_entries_bytes - plain.len()) as u32;
        if length > plain.len() as u64 {
            return Err("an entry is longer than its body");
        }
        plain.advance(length as usize);
        return Ok(IndexEntry { length, target: Target::Inline { at } });
    }
    let mut key = BlockKey([0; 32]);
    plain.try_copy_to_slice(&mut key.0).map_err(cut_short)?;
    let target = match (tag, children.next()) {
        (DATA_TAG, _) if length > MAX_PLAIN_BYTES as u64 => {
            return Err("an entry is longer than a block may be");
        }
        (DATA_TAG, Some(Child { id, kind: BlockKind::Data })) => Target::Data { id, key },
        (INDEX_TAG, Some(Child { id, kind: BlockKind::Index })) => {
            Target::Index { id, key, height: plain.try_get_u8().map_err(cut_short)? }
        }
        _ => return Err(CHILDREN_DIFFER),
    };
    Ok(IndexEntry { length, target })
}

fn cut_short(_: bytes::TryGetError) -> &'static str {
    "its body is cut short"
}
