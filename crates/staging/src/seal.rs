//! Turning staged bytes into blocks, on several cores and in bounded memory.

use std::io;
use std::ops::Range;
use std::pin::pin;

use futures::{StreamExt, stream};
use rushes_format::cut::{self, DATA_BLOCK_BYTES, HEAD_BYTES};
use rushes_format::{FileRef, IndexEntry, Sealer, TreeBuilder, VerifiedBlock};

use crate::extents::{Extents, Source};
use crate::plan::{self, Part};
use crate::stored::{BlockSource, StoredFiles};
use crate::{Draft, Snapshot};

/// Enough cores to outrun a 10 GbE port and a fast disk together.
const BLOCKS_IN_FLIGHT: usize = 4;

/// Bounds one call of [`Draft::seal_settled`].
const MAX_SETTLED_BLOCKS: usize = 64;

pub trait BlockSink: Send {
    /// Waiting here slows the sealing down.
    fn add(&mut self, block: VerifiedBlock) -> impl Future<Output = io::Result<()>> + Send;
}

type Sealed = (Option<VerifiedBlock>, IndexEntry);

impl Snapshot {
    /// Gives `sink` every block of this content, the root last, apart from those reused from
    /// stored files and those that an earlier call for the same draft gave to a sink.
    ///
    /// `InvalidData` means that the disk has altered its bytes, so that no attempt can succeed.
    pub async fn seal(
        &self,
        sealer: &Sealer,
        source: &impl BlockSource,
        sink: &mut impl BlockSink,
    ) -> io::Result<FileRef> {
        if let Some(file) = self.as_stored() {
            return Ok(file);
        }
        let stored = &StoredFiles::new(source);
        let parts = plan::parts(&self.extents, stored).await?;
        let sealing = stream::iter(parts).map(|part| self.seal_part(part, sealer, stored));
        let mut sealing = pin!(sealing.buffered(BLOCKS_IN_FLIGHT));
        let mut tree = TreeBuilder::new(sealer.clone());
        while let Some(sealed) = sealing.next().await {
            let (block, entry) = sealed?;
            tree.push(entry);
            for block in block.into_iter().chain(tree.take_blocks()) {
                sink.add(block).await?;
            }
        }
        let head = self.extents.slice(0, cut::head_length(self.len()));
        let head = read_staged(&head, read_stored(&head, stored).await?)?;
        let (file, blocks) = tree.finish(head.into()).map_err(io::Error::other)?;
        for block in blocks {
            sink.add(block).await?;
        }
        Ok(file)
    }

    /// About how much [`seal`](Self::seal) has to read: the staged bytes, and the blocks that
    /// they share with stored ones.
    pub fn bytes_to_seal(&self) -> u64 {
        let staged = self.extents.iter().filter(|e| !matches!(e.source, Source::Stored { .. }));
        staged.map(|extent| extent.len.next_multiple_of(DATA_BLOCK_BYTES)).sum()
    }

    /// Makes the next [`seal`](Self::seal) start afresh, for when a sink has lost blocks.
    pub fn forget_sealed(&self) {
        self.memo.iter().for_each(|memo| memo.forget_sealed());
    }

    async fn seal_part(
        &self,
        part: Part,
        sealer: &Sealer,
        stored: &StoredFiles<'_, impl BlockSource>,
    ) -> io::Result<Sealed> {
        let range = match part {
            Part::Known(entry) => return Ok((None, entry)),
            Part::Fresh(range) => range,
        };
        let memo = self.memo.as_deref();
        if let Some(entry) = memo.and_then(|memo| memo.sealed(&range, self.revision)) {
            return Ok((None, entry));
        }
        let slice = self.extents.slice(range.start, range.end - range.start);
        let buffer = read_stored(&slice, stored).await?;
        let (block, entry) = seal_staged(sealer, slice, buffer).await?;
        memo.map(|memo| memo.remember(range.start, entry, self.revision));
        Ok((block, entry))
    }
}

impl Draft {
    /// As [`Snapshot::forget_sealed`].
    pub fn forget_sealed(&self) {
        self.memo().forget_sealed();
    }

    /// Seals some whole blocks that were written by `revision` and left alone since, so that they
    /// move while the program is still writing. Returns whether there may be more.
    pub async fn seal_settled(
        &self,
        revision: u64,
        sealer: &Sealer,
        sink: &mut impl BlockSink,
    ) -> io::Result<bool> {
        let offsets = self.memo().take_settled(revision, MAX_SETTLED_BLOCKS);
        let more = offsets.len() == MAX_SETTLED_BLOCKS;
        let sealing = stream::iter(offsets).map(|offset| {
            self.seal_if_whole(offset.max(HEAD_BYTES)..offset + DATA_BLOCK_BYTES, revision, sealer)
        });
        let mut sealing = pin!(sealing.buffered(BLOCKS_IN_FLIGHT));
        while let Some(block) = sealing.next().await {
            if let Some(block) = block? {
                sink.add(block).await?;
            }
        }
        Ok(more)
    }

    async fn seal_if_whole(
        &self,
        range: Range<u64>,
        revision: u64,
        sealer: &Sealer,
    ) -> io::Result<Option<VerifiedBlock>> {
        let len = range.end - range.start;
        let slice = self.slice(range.start, len);
        let staged = slice.iter().filter(|extent| !matches!(extent.source, Source::Stored { .. }));
        if staged.map(|extent| extent.len).sum::<u64>() < len {
            return Ok(None);
        }
        let (block, entry) = seal_staged(sealer, slice, vec![0; len as usize]).await?;
        // A write that raced with the read has moved the block's revision on.
        let is_intact = self.memo().remember(range.start, entry, revision);
        Ok(block.filter(|_| is_intact))
    }
}

/// A buffer the size of `slice`, with the stored parts filled in.
async fn read_stored(
    slice: &Extents,
    stored: &StoredFiles<'_, impl BlockSource>,
) -> io::Result<Vec<u8>> {
    let mut buffer = vec![0; slice.len() as usize];
    for extent in slice.iter() {
        if let Source::Stored { file, offset } = extent.source {
            stored
                .read(file, offset, &mut buffer[extent.start as usize..extent.end() as usize])
                .await?;
        }
    }
    Ok(buffer)
}

fn read_staged(slice: &Extents, mut buffer: Vec<u8>) -> io::Result<Vec<u8>> {
    for extent in slice.iter() {
        extent.check()?;
        let part = &mut buffer[extent.start as usize..extent.end() as usize];
        match &extent.source {
            Source::Stored { .. } => {}
            Source::Inline(bytes) => part.copy_from_slice(bytes),
            Source::Spooled { spool, offset } => spool.read(*offset, part)?,
        }
    }
    Ok(buffer)
}

async fn seal_staged(sealer: &Sealer, slice: Extents, buffer: Vec<u8>) -> io::Result<Sealed> {
    let sealer = sealer.clone();
    tokio::task::spawn_blocking(move || Ok(sealer.seal_sparse(&read_staged(&slice, buffer)?)))
        .await?
}
