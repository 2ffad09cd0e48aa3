//! Replaces a draft's references to stored files with their bytes.

use std::io;

use rushes_format::FileRef;

use super::{Draft, State};
use crate::extents::Source;

/// The `len` bytes at `start` in a draft, which are those at `offset` in `file`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredPart {
    pub start: u64,
    pub len: u64,
    pub file: FileRef,
    pub offset: u64,
}

fn next_stored(state: &State, from: u64, max_len: u64) -> Option<StoredPart> {
    state.extents.within(from..state.extents.len().max(from)).find_map(|it| match it.source {
        Source::Stored { file, offset } => {
            Some(StoredPart { start: it.start, len: it.len.min(max_len), file, offset })
        }
        _ => None,
    })
}

impl Draft {
    pub fn next_stored(&self, from: u64, max_len: u64) -> Option<StoredPart> {
        next_stored(&self.0.state.lock(), from, max_len)
    }

    /// Does nothing if any of the part has been changed since it was found.
    pub fn take_in(&self, part: StoredPart, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() as u64 != part.len {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.0.folder.check_room()?;
        let (_turn, state) = &mut self.lock_to_change()?;
        match next_stored(state, part.start, part.len) == Some(part) {
            true => self.write_locked(state, part.start, bytes),
            false => Ok(()),
        }
    }
}
