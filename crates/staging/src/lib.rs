//! The bytes of files that this workstation is writing, or has saved and not yet archived.
//!
//! A [`Draft`] is a map of extents over its base: references into stored files, holes, and bytes
//! in spool files on this disk. Writing never fetches anything. A [`Snapshot`] is that map at one
//! moment, and later writes cannot alter it.
//!
//! This crate knows no names, versions or network. Its caller keeps each snapshot's record.

mod area;
mod background;
mod change_log;
mod checksums;
mod cutting;
mod descriptors;
mod draft;
mod early;
mod extents;
mod held;
mod memo;
mod plan;
mod released;
mod resuming;
mod seal;
mod snapshot;
mod spares;
mod spool;
mod stored;

pub use area::{MAX_SPOOL_BYTES, Staging};
pub use draft::{Draft, MAX_FILE_BYTES, MAX_INLINE_BYTES, Spooling, StoredPart};
pub use extents::Piece;
pub use seal::BlockSink;
pub use snapshot::{Retained, Snapshot};
pub use stored::{BlockSource, StoredFiles};

#[cfg(test)]
mod tests;
