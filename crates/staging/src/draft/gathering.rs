//! Keeps the records of a file that is saved again and again from each repeating all the others.
//!
//! A log that gains a line at a time would otherwise take disk by the square of its length, for as
//! long as its saves are queued.

use std::io;

use super::{Draft, MAX_INLINE_BYTES, State};
use crate::extents::{Piece, Source};

/// Fewer records than this cost less than a sync.
const MIN_REPEATS: u64 = 16;

impl State {
    pub(super) fn would_repeat_too_much(&self, loose_bytes: u64) -> bool {
        let inline = self.extents.iter().filter(|it| matches!(it.source, Source::Inline(_)));
        // Each earlier draft has left at least one piece.
        let repeats = self.carriers + inline.count().saturating_sub(self.held.len()) as u64;
        repeats >= MIN_REPEATS && repeats.saturating_mul(loose_bytes) > MAX_INLINE_BYTES
    }
}

impl Draft {
    /// Spools what it has inherited in records. Pieces of earlier drafts' spools just before that go
    /// too, while they are not much longer: the pieces then stay few, and each byte seldom moves.
    pub(super) fn gather(&self, state: &mut State) -> io::Result<()> {
        if !state.held.is_empty() {
            return Ok(());
        }
        let (mut moved_bytes, mut moved_from) = (0, 0);
        for extent in state.extents.clone().iter().rev() {
            let is_due = match &extent.source {
                Source::Inline(_) => true,
                Source::Spooled { .. } => {
                    extent.end() == moved_from
                        && extent.len <= MAX_INLINE_BYTES.min(2 * moved_bytes)
                }
                Source::Stored { .. } => false,
            };
            if is_due && moved_bytes < 4 * MAX_INLINE_BYTES {
                extent.check()?;
                if let Piece::Bytes(bytes) = extent.read()? {
                    self.spool(state, extent.start, &bytes)?;
                }
                (moved_bytes, moved_from) = (moved_bytes + extent.len, extent.start);
            }
        }
        state.inherited_bytes = super::inline_bytes(&state.extents);
        Ok(())
    }
}
