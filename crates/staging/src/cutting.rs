//! Running a cutter over staged bytes, and sealing its pieces on several cores.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{Either, ready};
use rushes_cutter::{Cutter, REACH_BYTES};
use rushes_format::cut::MAX_INLINE_BYTES;
use rushes_format::{IndexEntry, Sealer, VerifiedBlock};
use tokio::task::spawn_blocking;

use crate::background;
use crate::extents::{Extents, Source};
use crate::memo::{Cut, Memo};
use crate::spool::Spool;

/// One save alone can keep every sealing thread busy.
pub(crate) const BLOCKS_IN_FLIGHT: usize = background::MAX_THREADS;

/// Bounds how long the sealing waits for the cutting.
const CUTS_AT_ONCE: usize = 16;
/// With those that are only recalled, as nearly all of a long recording's are at each sync.
const MAX_CUTS: usize = 1024;

/// One content, as the cutter sees it. Cheap to clone.
///
/// Stored bytes past `head` read as zeros. They lie only beside an edit, where any cut will do.
#[derive(Clone)]
pub(crate) struct Content {
    pub extents: Arc<Extents>,
    pub head: Bytes,
    pub memo: Option<Arc<Memo>>,
    pub revision: u64,
}

impl rushes_cutter::Source for Content {
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        if let Some(bytes) = self.head.get(range.start as usize..range.end as usize) {
            return Ok(bytes.to_vec());
        }
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.slice(&range).read_staged(Spool::read_unchecked, &mut bytes)?;
        crate::stored::copy_overlap(0, &self.head, range.start, &mut bytes);
        Ok(bytes)
    }
}

impl Content {
    pub fn slice(&self, range: &Range<u64>) -> Extents {
        self.extents.slice(range.start, range.end - range.start)
    }

    pub async fn open_cutter(&self) -> io::Result<Cutter> {
        let content = self.clone();
        spawn_blocking(move || Cutter::open(&content, content.extents.len())).await?
    }

    /// The next few cuts that start before `stop`, with a cut that must be made at `end`.
    pub async fn cut(&self, cutter: &mut Cutter, stop: u64, end: u64) -> io::Result<Vec<Cut>> {
        let (content, mut moved) = (self.clone(), cutter.clone());
        let cutting = spawn_blocking(move || {
            let (mut cuts, mut unsealed) = (Vec::new(), 0);
            while unsealed < CUTS_AT_ONCE && cuts.len() < MAX_CUTS && moved.offset() < stop {
                let cut = content.cut_one(&mut moved, end)?;
                unsealed += usize::from(cut.entry.is_none());
                cuts.push(cut);
            }
            io::Result::Ok((cuts, moved))
        });
        let cuts;
        (cuts, *cutter) = cutting.await??;
        Ok(cuts)
    }

    pub fn cut_one(&self, cutter: &mut Cutter, end: u64) -> io::Result<Cut> {
        let (before, horizon) = (cutter.clone(), end.min(cutter.offset() + REACH_BYTES));
        let in_reach = self.extents.within(cutter.offset()..horizon);
        let stored = in_reach.filter(|extent| matches!(extent.source, Source::Stored { .. }));
        let unseen_bytes = stored.map(|extent| extent.len).sum();
        // A cut within reach of `head` may have been made with another.
        if cutter.offset() >= MAX_INLINE_BYTES
            && let Some(cut) =
                self.memo.as_ref().and_then(|it| it.recall(cutter, horizon, self.revision))
            && cut.unseen_bytes == unseen_bytes
        {
            *cutter = cut.after.clone();
            return Ok(cut);
        }
        let range = cutter.cut(self, horizon)?;
        Ok(Cut { range, horizon, unseen_bytes, before, after: cutter.clone(), entry: None })
    }

    /// Whether every byte of `range` was written here.
    pub fn is_staged(&self, range: &Range<u64>) -> bool {
        let within = self.extents.within(range.clone());
        let staged = within.filter(|extent| !matches!(extent.source, Source::Stored { .. }));
        staged.map(|extent| extent.len).sum::<u64>() == range.end - range.start
    }

    /// Returns false if the bytes have changed since this content's revision.
    pub fn remember(&self, cut: Cut) -> bool {
        self.memo.as_ref().is_some_and(|memo| memo.remember(cut, self.revision))
    }

    /// Seals one piece, given its stored bytes if it has any. The block is left out if it is a
    /// hole, or if a sink has it already.
    pub async fn seal(
        &self,
        range: Range<u64>,
        stored_bytes: Option<Vec<u8>>,
        cutter: &Cutter,
        sealer: &Sealer,
    ) -> io::Result<(Option<VerifiedBlock>, IndexEntry)> {
        let (slice, cutter, sealer) = (self.slice(&range), cutter.clone(), sealer.clone());
        let sealing = spawn_blocking(move || {
            let bytes = slice.read_checked(stored_bytes)?;
            io::Result::Ok(match cutter.hint(range.start, &bytes).rows_in(&bytes) {
                None => Either::Left(ready(sealer.seal_sparse(&bytes, &Default::default()))),
                Some(hint) => {
                    Either::Right(background::run(move || sealer.seal_sparse(&bytes, &hint)))
                }
            })
        });
        let (block, entry) = sealing.await??.await;
        let is_known = self.memo.as_ref().is_some_and(|memo| memo.has_sealed(range.start, entry));
        Ok((block.filter(|_| !is_known), entry))
    }
}
