//! Which of a draft's pieces are already cut and sealed, so that neither a later snapshot nor the
//! final one reads them again. It lives in memory only.
//!
//! It must change no result: a committed save whose blocks are lost is sealed again without it.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use parking_lot::Mutex;
use rushes_cutter::{Cutter, REACH_BYTES};
use rushes_format::{BlockId, IndexEntry};

use crate::resuming::Progress;

/// Changes are tracked this coarsely.
const CELL_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct Memo(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// For each cell that has been written: it has had the same bytes from this revision on.
    changed_at: BTreeMap<u64, u64>,
    /// By their offsets, each with the revision that it was read from.
    pieces: BTreeMap<u64, (Cut, u64)>,
    /// The index blocks of the latest sealing, which a sink has had.
    indexes: HashSet<BlockId>,
    /// How far sealing early has come. It only goes forwards, so a file that is rewritten all day
    /// does not upload all day.
    early: Option<Cutter>,
    progress: Option<Progress>,
}

/// One step of a cutter.
#[derive(Clone)]
pub(crate) struct Cut {
    pub range: Range<u64>,
    /// The end of the bytes that could have had a say in it.
    pub horizon: u64,
    /// How many of those were stored, and so read as zeros.
    pub unseen_bytes: u64,
    pub before: Cutter,
    pub after: Cutter,
    /// Set once a sink has its block. A piece that goes in the index has none.
    pub entry: Option<IndexEntry>,
}

impl Memo {
    pub fn note_write(&self, range: &Range<u64>, revision: u64) {
        self.0.lock().changed_at.extend(cells(range).map(|cell| (cell, revision)));
    }

    /// For changes other than writes, which may cover terabytes.
    pub fn forget(&self, range: Range<u64>) {
        if !range.is_empty() {
            let known = &mut *self.0.lock();
            known.changed_at.extract_if(cells(&range), |_, _| true).for_each(drop);
            known.early.take_if(|early| range.start == 0 && early.offset() <= range.end);
        }
    }

    pub fn forget_sealed(&self) {
        let known = &mut *self.0.lock();
        known.pieces.clear();
        known.indexes.clear();
        known.progress = None;
    }

    /// The draft now takes `range` from the store. A save that is queued may yet be sealed from its
    /// spools, so only what lies before it is forgotten.
    pub fn note_freed(&self, range: Range<u64>) {
        let known = &mut *self.0.lock();
        known.pieces = known.pieces.split_off(&range.start);
        known.changed_at = known.changed_at.split_off(&(range.start / CELL_BYTES));
        if known.early.as_ref().is_none_or(|early| early.offset() < range.end) {
            let last = known.pieces.range(..range.end).next_back();
            known.early = last.map(|(_, (cut, _))| cut.after.clone()).or(known.early.take());
            known.early.iter_mut().for_each(|early| early.skip_to(range.end));
        }
    }

    /// The end of the piece that `offset` falls within, or else `offset`.
    pub fn end_of_piece_at(&self, offset: u64) -> u64 {
        let known = self.0.lock();
        let last = known.pieces.range(..offset).next_back();
        last.map_or(offset, |(_, (cut, _))| cut.range.end.max(offset))
    }

    pub fn take_indexes(&self) -> HashSet<BlockId> {
        std::mem::take(&mut self.0.lock().indexes)
    }

    pub fn set_indexes(&self, indexes: HashSet<BlockId>) {
        self.0.lock().indexes = indexes;
    }

    /// The step that `cutter` is about to take at `revision`, if it has been taken before.
    pub fn recall(&self, cutter: &Cutter, horizon: u64, revision: u64) -> Option<Cut> {
        let known = self.0.lock();
        let (cut, read_at) = known.pieces.get(&cutter.offset())?;
        let is_same = cut.before == *cutter && cut.horizon == horizon;
        (is_same && known.is_unchanged(cut, revision.min(*read_at))).then(|| cut.clone())
    }

    /// Whether a sink has been given this block, for this offset.
    pub fn has_sealed(&self, offset: u64, entry: IndexEntry) -> bool {
        self.0.lock().pieces.get(&offset).is_some_and(|(cut, _)| cut.entry == Some(entry))
    }

    /// Returns false, remembering nothing, if its bytes have changed since `revision`.
    pub fn remember(&self, cut: Cut, revision: u64) -> bool {
        let known = &mut *self.0.lock();
        let is_intact = known.is_unchanged(&cut, revision);
        if is_intact {
            known.pieces.extract_if(cut.range.clone(), |_, _| true).for_each(drop);
            known.pieces.insert(cut.range.start, (cut, revision));
        }
        is_intact
    }

    pub fn progress(&self) -> Option<Progress> {
        self.0.lock().progress.clone()
    }

    pub fn set_progress(&self, progress: Progress) {
        self.0.lock().progress = Some(progress);
    }

    pub fn early(&self) -> Option<Cutter> {
        self.0.lock().early.clone()
    }

    pub fn set_early(&self, cutter: Cutter) {
        self.0.lock().early = Some(cutter);
    }

    /// The first stretch of `range` that was written by `revision`, has been left alone since, and
    /// is long enough to cut. It stops growing at `max_bytes`.
    pub fn settled(&self, range: Range<u64>, revision: u64, max_bytes: u64) -> Option<Range<u64>> {
        let known = self.0.lock();
        let settled = known.changed_at.range(cells(&range)).filter(|(_, at)| **at <= revision);
        let is_enough = |stretch: &Range<u64>| stretch.start + REACH_BYTES < stretch.end;
        let mut stretch = 0..0;
        for (&cell, _) in settled {
            if cell * CELL_BYTES != stretch.end || stretch.is_empty() {
                if is_enough(&stretch) {
                    break;
                }
                stretch.start = range.start.max(cell * CELL_BYTES);
            }
            stretch.end = range.end.min((cell + 1) * CELL_BYTES);
            if stretch.start + max_bytes <= stretch.end {
                break;
            }
        }
        Some(stretch).filter(is_enough)
    }
}

impl Known {
    fn is_unchanged(&self, cut: &Cut, revision: u64) -> bool {
        let is_old = |cell| self.changed_at.get(&cell).is_some_and(|at| *at <= revision);
        cells(&(cut.range.start..cut.horizon)).all(is_old)
    }
}

fn cells(range: &Range<u64>) -> Range<u64> {
    range.start / CELL_BYTES..range.end.div_ceil(CELL_BYTES)
}
