//! Keeps the records of a file that is saved again and again from each repeating all the others.
//!
//! A log that gains a line at a time would otherwise take disk by the square of its length, for as
//! long as its saves are queued.

use std::io;
use std::ops::Range;

use super::{Draft, State};
use crate::extents::{Piece, Source};
use crate::spool::Spool;

/// Fewer records than this cost less than a sync.
const MIN_REPEATS: u64 = 16;
const MAX_REPEATED_BYTES: u64 = 64 << 10;
const MAX_RUN_BYTES: u64 = 1 << 20;

impl State {
    pub(super) fn would_repeat_too_much(&self, loose_bytes: u64) -> bool {
        let inline = self.extents.iter().filter(|it| matches!(it.source, Source::Inline(_)));
        // Each earlier draft has left at least one piece.
        let repeats = self.carriers + inline.count().saturating_sub(self.held.len()) as u64;
        // An unwritten draft only stages another's bytes, under that one's id, so it makes no spool.
        self.written_bytes > 0
            && repeats >= MIN_REPEATS
            && repeats.saturating_mul(loose_bytes) > MAX_REPEATED_BYTES
    }
}

impl Draft {
    /// Spools what it has inherited in records. Pieces of earlier drafts' spools just before that go
    /// too, while they are not much longer: the pieces then stay few, and each byte seldom moves.
    pub(super) fn gather(&self, state: &mut State) -> io::Result<()> {
        if !state.held.is_empty() {
            return Ok(());
        }
        let mut runs = Vec::<Range<u64>>::new();
        for extent in state.extents.iter().rev() {
            let next = runs.last_mut().filter(|it| it.start == extent.end());
            let is_short = |run: &Range<u64>| {
                extent.len <= 2 * (run.end - run.start) && run.end - extent.start <= MAX_RUN_BYTES
            };
            match (&extent.source, next) {
                (Source::Inline(_), Some(run)) => run.start = extent.start,
                (Source::Inline(_), None) => runs.push(extent.start..extent.end()),
                (Source::Spooled { .. }, Some(run)) if is_short(run) => run.start = extent.start,
                _ => {}
            }
        }
        // Each is one write, however many pieces it had.
        for run in runs.into_iter().rev() {
            let (slice, mut bytes) =
                (state.extents.slice(run.start, run.end - run.start), Vec::new());
            for piece in slice.read(Spool::read)? {
                let Piece::Bytes(piece) = piece else { return Ok(()) };
                bytes.extend(piece);
            }
            self.spool(state, run.start, &bytes)?;
        }
        state.inherited_bytes = 0;
        Ok(())
    }
}
