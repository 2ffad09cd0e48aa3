//! Looking inside the stored files that a snapshot refers to, with no read-ahead: a small edit
//! must move only the blocks that it touches.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::{BlockId, FileRef, Index, IndexEntry, Target, VerifiedBlock};

const MAX_CACHED_INDEXES: usize = 64;

pub trait BlockSource: Sync {
    fn fetch(&self, id: BlockId) -> impl Future<Output = io::Result<VerifiedBlock>> + Send;
}

/// An entry of a stored file.
pub(crate) struct Found {
    pub offset: u64,
    pub entry: IndexEntry,
    /// Its bytes, if its index holds them.
    pub inline: Option<Bytes>,
}

pub struct StoredFiles<'a, S> {
    source: &'a S,
    indexes: Mutex<HashMap<BlockId, Arc<Index>>>,
    /// Scattered writes leave many extents of one block.
    last_data: Mutex<Option<(IndexEntry, Bytes)>>,
}

impl<'a, S: BlockSource> StoredFiles<'a, S> {
    pub fn new(source: &'a S) -> Self {
        Self { source, indexes: Mutex::default(), last_data: Mutex::default() }
    }

    /// The entries that overlap `range`, in order. A subtree is opened
    /// unless `keep_whole` accepts its span.
    pub(crate) async fn entries(
        &self,
        file: FileRef,
        range: &Range<u64>,
        keep_whole: impl Fn(Range<u64>) -> bool,
    ) -> io::Result<Vec<Found>> {
        let (mut found, mut stack) = (Vec::new(), Vec::new());
        push_overlapping(&mut stack, 0, &*self.root(file).await?, range);
        while let Some(next @ Found { offset, entry, .. }) = stack.pop() {
            match entry.target {
                Target::Index { id, .. } if !keep_whole(offset..offset + entry.length) => {
                    let index = self.index(id, |block| entry.open_index(block)).await?;
                    push_overlapping(&mut stack, offset, &index, range);
                }
                _ => found.push(next),
            }
        }
        Ok(found)
    }

    /// Each data block of `file`, with the bytes that it holds.
    pub async fn blocks(&self, file: FileRef) -> io::Result<Vec<(BlockId, Range<u64>)>> {
        let entries = self.entries(file, &(0..file.size), |_| false).await?.into_iter();
        Ok(Vec::from_iter(entries.filter_map(|Found { offset, entry, .. }| match entry.target {
            Target::Data { id, .. } => Some((id, offset..offset + entry.length)),
            _ => None,
        })))
    }

    /// Fills `buffer`, which starts out zeroed, from `offset` in `file`.
    pub async fn read(&self, file: FileRef, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let range = offset..offset + buffer.len() as u64;
        copy_overlap(0, &self.root(file).await?.head, offset, buffer);
        for Found { offset: start, entry, inline } in self.entries(file, &range, |_| false).await? {
            copy_overlap(start, &inline.unwrap_or_default(), offset, buffer);
            if let Target::Data { id, .. } = entry.target {
                copy_overlap(start, &self.data(id, entry).await?, offset, buffer);
            }
        }
        Ok(())
    }

    async fn root(&self, file: FileRef) -> io::Result<Arc<Index>> {
        self.index(file.root, |block| file.open_root(block)).await
    }

    async fn index(
        &self,
        id: BlockId,
        open: impl FnOnce(&VerifiedBlock) -> Result<Index, rushes_format::BlockError>,
    ) -> io::Result<Arc<Index>> {
        if let Some(index) = self.indexes.lock().get(&id) {
            return Ok(index.clone());
        }
        let index = Arc::new(open(&self.source.fetch(id).await?).map_err(io::Error::other)?);
        let mut indexes = self.indexes.lock();
        if indexes.len() == MAX_CACHED_INDEXES {
            indexes.clear();
        }
        indexes.insert(id, index.clone());
        Ok(index)
    }

    async fn data(&self, id: BlockId, entry: IndexEntry) -> io::Result<Bytes> {
        if let Some((_, data)) = self.last_data.lock().as_ref().filter(|(last, _)| *last == entry) {
            return Ok(data.clone());
        }
        let data = entry.open_data(&self.source.fetch(id).await?).map_err(io::Error::other)?;
        *self.last_data.lock() = Some((entry, data.clone()));
        Ok(data)
    }
}

/// Last first, so that popping gives them in order.
fn push_overlapping(stack: &mut Vec<Found>, base: u64, index: &Index, range: &Range<u64>) {
    let bottom = stack.len();
    let found = |(offset, entry)| Found { offset, entry, inline: index.inline_bytes(&entry) };
    stack.extend(index.overlapping(base, range).map(found));
    stack[bottom..].reverse();
}

pub(crate) fn copy_overlap(from_offset: u64, from: &[u8], to_offset: u64, to: &mut [u8]) {
    let from = from.get(to_offset.saturating_sub(from_offset) as usize..).unwrap_or_default();
    let to = to.get_mut(from_offset.saturating_sub(to_offset) as usize..).unwrap_or_default();
    let len = from.len().min(to.len());
    to[..len].copy_from_slice(&from[..len]);
}
