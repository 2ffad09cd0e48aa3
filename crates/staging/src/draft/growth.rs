//! A draft whose start is shown to others while its program is still adding to it.
//!
//! Its snapshots are numbered by *run*, and within one each is a prefix of the next. That is kept
//! here, under the lock that every change takes. A change to bytes that a snapshot has had ends the
//! run, after one last snapshot of all that was written until then.

use std::io;

use rushes_cutter::{Cutter, REACH_BYTES};

use super::{Draft, State, sync_spools};
use crate::snapshot::Snapshot;

/// Recorders go back a few KiB to fill in a length, straight after writing what it measures.
const PATCHED_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct Growth {
    /// `None` unless the draft is growing.
    run: Option<u64>,
    /// The length of the run's latest snapshot.
    shown: u64,
    /// That of any run's. A file that is being rewritten makes no checkpoint until it grows again.
    longest: u64,
    /// How far it had been filled at the last look.
    aged: u64,
    /// It stands at the last cut that no further bytes can move.
    settled: Option<Cutter>,
    /// The last snapshots of runs that have ended, not yet synced.
    ended: Vec<Snapshot>,
}

impl Growth {
    /// A snapshot of this length is being taken. Returns its run.
    pub fn note_shown(&mut self, len: u64) -> Option<u64> {
        self.run.inspect(|_| (self.shown, self.longest) = (len, len))
    }

    pub fn has_shown(&self, offset: u64) -> bool {
        offset < self.shown
    }
}

impl State {
    /// The end of all that has been written or shown, if the draft is growing.
    pub(super) fn end_of_growth(&self) -> Option<u64> {
        let written = self.extents.iter().next_back().map_or(0, |it| it.end());
        self.growth.run.map(|_| written.max(self.growth.longest))
    }

    /// Where the first gap is that no snapshot has. A program may size its file before it fills it.
    fn filled(&self) -> u64 {
        let rest = self.extents.within(self.growth.shown..self.extents.len());
        rest.fold(self.growth.shown, |end, it| if it.start == end { it.end() } else { end })
    }
}

impl Draft {
    /// Call it while the draft is empty.
    pub fn begin_growing(&self) {
        self.0.state.lock().growth.run = Some(0);
    }

    /// No later snapshot belongs to a run.
    pub fn stop_growing(&self) {
        self.0.state.lock().growth = Growth::default();
    }

    pub fn is_growing(&self) -> bool {
        self.0.state.lock().growth.run.is_some()
    }

    /// Its program is being kept waiting, perhaps just before it patches what it last wrote.
    pub fn note_held_up(&self) {
        let state = &mut *self.0.state.lock();
        state.growth.aged =
            state.growth.aged.min(state.extents.len().saturating_sub(PATCHED_BYTES));
    }

    /// The start of the draft, if more of it can be shown: all that was there at the last call, and
    /// as much more as comes to whole blocks. It survives a power cut once its record does.
    pub fn checkpoint(&self) -> io::Result<Option<Snapshot>> {
        let (run, filled, cutter) = {
            let state = &mut *self.0.state.lock();
            (state.growth.run, state.filled(), state.growth.settled.take())
        };
        let cutter = self.settle(cutter, filled.saturating_sub(PATCHED_BYTES))?;
        let settled = cutter.as_ref().map_or(0, Cutter::offset);

        let (turn, mut state) = self.lock_to_change()?;
        let end = std::mem::replace(&mut state.growth.aged, filled).max(settled);
        let is_intact = run.is_some() && run == state.growth.run && end <= state.filled();
        state.growth.settled = cutter.filter(|_| is_intact);
        if !is_intact || end <= state.growth.longest {
            return Ok(None);
        }
        let snapshot = Snapshot { settled: Some(settled), ..self.show(&mut state, end) };
        drop((turn, state));
        sync_spools(&snapshot.extents).map(|()| Some(snapshot))
    }

    /// The last snapshots of the runs before that of `next`, or of all that have ended.
    pub fn take_ended_runs(&self, next: Option<&Snapshot>) -> io::Result<Vec<Snapshot>> {
        let next = next.and_then(Snapshot::run);
        let is_due = |it: &mut Snapshot| next.is_none() || it.run < next;
        let ended = Vec::from_iter(self.0.state.lock().growth.ended.extract_if(.., is_due));
        ended.iter().try_for_each(|it| sync_spools(&it.extents)).map(|()| ended)
    }

    /// Call it with the turn, before any byte from `offset` on changes.
    pub(super) fn note_change(&self, state: &mut State, offset: u64) {
        if state.growth.has_shown(offset) {
            let filled = state.filled();
            let last = (filled > state.growth.shown).then(|| self.show(state, filled));
            let growth = &mut state.growth;
            growth.ended.extend(last);
            (growth.run, growth.shown) = (growth.run.map(|it| it + 1), 0);
        }
    }

    /// The same, before the draft is cut to `len`. One that loses what it has shown grows no more.
    pub(super) fn note_cut(&self, state: &mut State, len: u64) {
        self.note_change(state, len);
        let growth = &mut state.growth;
        growth.run.take_if(|_| len < growth.longest);
    }

    fn show(&self, state: &mut State, len: u64) -> Snapshot {
        state.freeze();
        let run = state.growth.note_shown(len);
        Snapshot { run, ..self.snapshot_of(state.extents.slice(0, len), state.revision) }
    }

    /// Makes every cut that depends on nothing past `end`.
    fn settle(&self, cutter: Option<Cutter>, end: u64) -> io::Result<Option<Cutter>> {
        let known = [cutter, self.0.memo.early()].into_iter().flatten();
        let mut cutter = match known.filter(|it| it.offset() <= end).max_by_key(Cutter::offset) {
            Some(cutter) => cutter,
            None if end < REACH_BYTES => return Ok(None),
            None => Cutter::open(&self.content(0..end, self.revision()), end)?,
        };
        let content = self.content(cutter.offset()..end, self.revision());
        while cutter.offset() + REACH_BYTES <= end {
            content.cut_one(&mut cutter, end)?;
        }
        Ok(Some(cutter))
    }
}
