//! How people read, as pure predictions. Nothing here fetches anything.

mod frames;
mod runs;

pub use frames::{FrameName, NamePattern, Opens};
pub use runs::Runs;

/// Read-ahead grows by this many times what the program has read, so a probe wastes little.
const RAMP: u64 = 8;

/// A program that has read no more than this wants a header, or is probing.
pub const STREAM_BYTES: u64 = 512 << 10;

/// The kernel's own read-ahead delivers neighbouring reads out of order, by up to this much.
pub const REORDER_BYTES: u64 = 3 << 20;

/// How far one stream may read ahead.
#[derive(Clone, Copy)]
pub struct Budget {
    /// What it gets at once. On a long link, each step of a ramp would cost several round trips.
    pub start_bytes: u64,
    pub max_bytes: u64,
}

impl Budget {
    pub fn after(self, streamed_bytes: u64) -> u64 {
        self.max_bytes.min(streamed_bytes.saturating_mul(RAMP).saturating_add(self.start_bytes))
    }
}
