//! Turning a snapshot into blocks, on several cores and in bounded memory.

use std::collections::HashSet;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use rushes_cutter::{Cutter, MAX_SCRAP_BYTES, REACH_BYTES};
use rushes_format::cut::{DATA_BLOCK_BYTES, MAX_INLINE_BYTES};
use rushes_format::{FileRef, IndexEntry, Sealer, TreeBuilder, VerifiedBlock};

use crate::Snapshot;
use crate::cutting::{BLOCKS_IN_FLIGHT, Content};
use crate::extents::{Extents, Source};
use crate::memo::{Cut, Memo};
use crate::plan::{MIN_APPENDED_BLOCK_BYTES, Part, Plan};
use crate::stored::{BlockSource, StoredFiles};

pub trait BlockSink: Send {
    /// Waiting here slows the sealing down.
    fn add(&mut self, block: VerifiedBlock) -> impl Future<Output = io::Result<()>> + Send;
}

/// A piece of the file, ready for its tree.
enum Sealed {
    Head(Bytes),
    Inline(Bytes),
    Entry(Option<VerifiedBlock>, IndexEntry),
}

enum Step {
    Ready(Sealed),
    Seal(Cut),
}

struct Sealing<'a, S> {
    content: Content,
    cutter: Cutter,
    grows_from: Option<u64>,
    sealer: &'a Sealer,
    stored: &'a StoredFiles<'a, S>,
}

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
        let mut plan = Plan::of(&self.extents, self.settled, stored).await?;
        let grows_from = plan.grows_from;
        let start = match plan.parts.first() {
            Some(Part::Fresh(range)) => self.extents.slice(0, range.end.min(MAX_INLINE_BYTES)),
            _ => Extents::default(),
        };
        let content = Content {
            extents: self.extents.clone(),
            head: read(&start, stored).await?,
            memo: self.memo.clone(),
            revision: self.revision,
        };
        let (mut tree, mut head) = (TreeBuilder::new(sealer.clone()), Bytes::new());
        let earlier_indexes = self.memo.as_deref().map(Memo::take_indexes).unwrap_or_default();
        let mut indexes = HashSet::new();
        let mut is_new = |index: &VerifiedBlock| {
            indexes.insert(index.id());
            !earlier_indexes.contains(&index.id())
        };
        let cutter = if content.head.len() as u64 == self.len() && grows_from.is_none() {
            head = content.head;
            Cutter::open(&&head[..], self.len())?
        } else {
            let cutter = content.open_cutter().await?;
            let mut sealing =
                Sealing { content, cutter: cutter.clone(), grows_from, sealer, stored };
            if let Some(progress) = self.resume(&cutter, &mut plan) {
                (sealing.cutter, tree) = (progress.cutter, progress.tree);
            }
            let sealing = &sealing;
            let pieces = sealing.steps(plan.parts).map_ok(|step| {
                let resumption = self.resumption_after(&step);
                sealing.take(step).map_ok(|piece| (piece, resumption))
            });
            let mut pieces = pieces.try_buffered(BLOCKS_IN_FLIGHT).boxed();
            while let Some((piece, resumption)) = pieces.try_next().await? {
                let mut block = None;
                match piece {
                    Sealed::Head(bytes) => head = bytes,
                    Sealed::Inline(bytes) => tree.push_inline(&bytes),
                    Sealed::Entry(sealed, entry) => {
                        block = sealed;
                        tree.push(entry);
                    }
                }
                let mut finished = tree.take_blocks();
                finished.retain(&mut is_new);
                for block in block.into_iter().chain(finished) {
                    sink.add(block).await?;
                }
                resumption.into_iter().for_each(|it| self.note_progress(&cutter, it, &tree));
            }
            cutter
        };
        let hint = cutter.hint(0, &head);
        let (file, blocks) = tree.finish(head, hint).map_err(io::Error::other)?;
        for block in blocks {
            if block.id() == file.root || is_new(&block) {
                sink.add(block).await?;
            }
        }
        self.memo.as_ref().inspect(|memo| memo.set_indexes(indexes));
        Ok(file)
    }

    /// The cutter after one of a checkpoint's last cuts that saw as far as any cut does.
    fn resumption_after(&self, step: &Step) -> Option<Cutter> {
        let (Step::Seal(cut), Some(settled)) = (step, self.settled) else { return None };
        let is_last = (cut.horizon..cut.horizon + REACH_BYTES).contains(&settled);
        (is_last && cut.horizon == cut.range.start + REACH_BYTES).then(|| cut.after.clone())
    }

    /// About how much [`seal`](Self::seal) has to read: the staged bytes, and the blocks that
    /// they share with stored ones.
    pub fn bytes_to_seal(&self) -> u64 {
        let unsealed = self.extents.within(self.bytes_shown()..self.len());
        let staged = unsealed.filter(|e| !matches!(e.source, Source::Stored { .. }));
        staged.map(|extent| extent.len.next_multiple_of(DATA_BLOCK_BYTES)).sum()
    }

    /// Makes the next [`seal`](Self::seal) start afresh, for when a sink has lost blocks.
    pub fn forget_sealed(&self) {
        self.memo.iter().for_each(|memo| memo.forget_sealed());
    }
}

impl<S: BlockSource> Sealing<'_, S> {
    /// The plan, with its fresh parts cut.
    fn steps(&self, parts: Vec<Part>) -> impl Stream<Item = io::Result<Step>> {
        let start = (parts.into_iter(), self.cutter.clone(), 0);
        let batches =
            stream::try_unfold(start, move |(mut parts, mut cutter, mut end)| async move {
                let mut steps = Vec::new();
                while cutter.offset() >= end {
                    match parts.next() {
                        Some(Part::Known(entry)) => {
                            steps.push(Step::Ready(Sealed::Entry(None, entry)))
                        }
                        Some(Part::Inline(bytes)) => steps.push(Step::Ready(Sealed::Inline(bytes))),
                        Some(Part::Fresh(Range { start, end: next_end })) => {
                            cutter.skip_to(start);
                            end = next_end;
                        }
                        None => break,
                    }
                }
                if cutter.offset() < end {
                    steps.extend(
                        self.content.cut(&mut cutter, end, end).await?.into_iter().map(Step::Seal),
                    );
                }
                let batch = (!steps.is_empty()).then(|| stream::iter(steps).map(Ok));
                io::Result::Ok(batch.map(|batch| (batch, (parts, cutter, end))))
            });
        batches.try_flatten()
    }

    async fn take(&self, step: Step) -> io::Result<Sealed> {
        let mut cut = match step {
            Step::Ready(sealed) => return Ok(sealed),
            Step::Seal(cut) => cut,
        };
        let range = cut.range.clone();
        if range.start == 0 && self.grows_from.is_none() {
            return Ok(Sealed::Head(self.content.head.slice(..range.end as usize)));
        }
        let slice = self.content.slice(&range);
        let scrap_bytes = if self.grows_from.is_some_and(|it| it <= range.start) {
            MIN_APPENDED_BLOCK_BYTES - 1
        } else {
            MAX_SCRAP_BYTES
        };
        if slice.len() <= scrap_bytes {
            return Ok(Sealed::Inline(read(&slice, self.stored).await?));
        }
        if let Some(entry) = cut.entry {
            return Ok(Sealed::Entry(None, entry));
        }
        let stored_bytes = read_stored(&slice, self.stored).await?;
        let (block, entry) =
            self.content.seal(range, stored_bytes, &self.cutter, self.sealer).await?;
        cut.entry = Some(entry);
        self.content.remember(cut);
        Ok(Sealed::Entry(block, entry))
    }
}

/// For a few bytes, as it blocks.
pub(crate) async fn read(
    slice: &Extents,
    stored: &StoredFiles<'_, impl BlockSource>,
) -> io::Result<Bytes> {
    Ok(slice.read_checked(read_stored(slice, stored).await?)?.into())
}

/// A buffer the size of `slice` with the stored parts filled in, if there are any.
pub(crate) async fn read_stored(
    slice: &Extents,
    stored: &StoredFiles<'_, impl BlockSource>,
) -> io::Result<Option<Vec<u8>>> {
    let mut buffer = None;
    for extent in slice.iter() {
        if let Source::Stored { file, offset } = extent.source {
            let buffer = buffer.get_or_insert_with(|| vec![0; slice.len() as usize]);
            let part = &mut buffer[extent.start as usize..extent.end() as usize];
            stored.read(file, offset, part).await?;
        }
    }
    Ok(buffer)
}
