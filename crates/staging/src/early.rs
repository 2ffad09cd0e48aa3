//! Sealing a draft's blocks while its program is still writing.

use std::io;

use futures::{StreamExt, TryStreamExt, stream};
use rushes_cutter::{Cutter, MAX_SCRAP_BYTES, REACH_BYTES};
use rushes_format::{Sealer, VerifiedBlock};

use crate::cutting::{BLOCKS_IN_FLIGHT, Content};
use crate::memo::Cut;
use crate::{BlockSink, Draft};

/// Bounds one call of [`Draft::seal_settled`].
const MAX_SETTLED_BYTES: u64 = 64 << 20;

impl Draft {
    /// As [`Snapshot::forget_sealed`](crate::Snapshot::forget_sealed).
    pub fn forget_sealed(&self) {
        self.memo().forget_sealed();
    }

    /// Seals some blocks that were written by `revision` and left alone since, so that they move
    /// while the program is still writing. Returns whether there may be more.
    pub async fn seal_settled(
        &self,
        revision: u64,
        sealer: &Sealer,
        sink: &mut impl BlockSink,
    ) -> io::Result<bool> {
        let (memo, len) = (self.memo(), self.len());
        let Some(mut cutter) = self.early_cutter(revision).await? else { return Ok(false) };
        let rest = cutter.offset().min(len)..len;
        let Some(settled) = memo.settled(rest, revision, MAX_SETTLED_BYTES) else {
            return Ok(false);
        };
        cutter.skip_to(settled.start);
        let (content, hints) = (&self.content(settled.clone(), revision), &cutter.clone());
        // Nearer than this to bytes that may yet change, a cut could move.
        let stop = settled.end - REACH_BYTES;
        let cuts = stream::try_unfold(cutter, |mut cutter| async move {
            let cuts = content.cut(&mut cutter, stop, settled.end).await?;
            io::Result::Ok((!cuts.is_empty()).then(|| (stream::iter(cuts).map(Ok), cutter)))
        });
        let sealing = cuts.try_flatten().map_ok(|cut| seal_early(content, cut, hints, sealer));
        let mut sealing = sealing.try_buffered(BLOCKS_IN_FLIGHT).boxed();
        while let Some((cut, block)) = sealing.try_next().await? {
            let after = cut.after.clone();
            // A write has raced with the read. The next call begins with this piece.
            if content.is_staged(&cut.range) && !content.remember(cut) {
                break;
            }
            memo.set_early(after);
            if let Some(block) = block {
                sink.add(block).await?;
            }
        }
        Ok(settled.end - settled.start >= MAX_SETTLED_BYTES)
    }

    /// None until the header is there: a picture's blocks, sealed without it, would be wasted.
    async fn early_cutter(&self, revision: u64) -> io::Result<Option<Cutter>> {
        if let Some(cutter) = self.memo().early() {
            return Ok(Some(cutter));
        }
        let content = self.content(0..u64::MAX, revision);
        if content.extents.within(0..1).next().is_none() {
            return Ok(None);
        }
        Ok(Some(content.open_cutter().await?).filter(|cutter| !cutter.is_header_awaited()))
    }
}

/// The block is left out if a sink has it already, or the piece needs none yet.
async fn seal_early(
    content: &Content,
    mut cut: Cut,
    cutter: &Cutter,
    sealer: &Sealer,
) -> io::Result<(Cut, Option<VerifiedBlock>)> {
    let is_in_index = cut.range.start == 0 || cut.range.end - cut.range.start <= MAX_SCRAP_BYTES;
    if cut.entry.is_some() || is_in_index || !content.is_staged(&cut.range) {
        return Ok((cut, None));
    }
    let (block, entry) = content.seal(cut.range.clone(), None, cutter, sealer).await?;
    cut.entry = Some(entry);
    Ok((cut, block))
}
