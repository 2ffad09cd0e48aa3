//! How people read, as pure predictions. Nothing here fetches anything.

mod frames;
mod runs;

pub use frames::{FrameName, NamePattern, Opens};
pub use runs::Runs;

/// Read-ahead is at most this many times what the program has read, so a probe wastes little.
pub const RAMP: u64 = 8;

/// The kernel's own read-ahead delivers neighbouring reads out of order, by up to this much.
pub const REORDER_BYTES: u64 = 3 << 20;
