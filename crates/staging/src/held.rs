//! A bound on the bytes of small drafts that are only in memory. The journal's own room must take
//! them all if the disk turns out to be full.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

const MAX_HELD_BYTES: u64 = 1 << 20;

/// One draft's part of the total.
#[derive(Default)]
pub(crate) struct Share {
    total_bytes: Arc<AtomicU64>,
    bytes: u64,
}

impl Share {
    /// Another part of the same total, as yet empty.
    pub fn sibling(&self) -> Self {
        Self { total_bytes: self.total_bytes.clone(), bytes: 0 }
    }

    /// Returns false, and changes nothing, if it would grow past what the others have left.
    pub fn resize(&mut self, bytes: u64) -> bool {
        let resized =
            |total| Some(total - self.bytes + bytes).filter(|&it| it <= MAX_HELD_BYTES.max(total));
        let fits =
            bytes == self.bytes || self.total_bytes.try_update(SeqCst, SeqCst, resized).is_ok();
        if fits {
            self.bytes = bytes;
        }
        fits
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.resize(0);
    }
}
