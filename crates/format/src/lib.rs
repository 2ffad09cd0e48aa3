//! What Rushes stores and names: blocks, file trees, receipts and the record encoding.
//!
//! Nothing here does I/O, reads a clock or draws a random number.

pub mod bars;
mod block;
mod buffers;
pub mod codec;
mod compression;
pub mod cut;
mod error;
pub mod gcm;
mod ids;
mod index;
mod machine;
mod receipt;
mod released;
mod tree;

pub use block::{
    BLOCK_VERSION, BlockKind, Child, MAX_BLOCK_BYTES, MAX_ENTRIES, MAX_PLAIN_BYTES, VerifiedBlock,
};
pub use buffers::reuse_buffers_on_this_thread;
pub use error::{BlockError, TreeTooLarge};
pub use ids::{BlockId, BlockKey, FileRef, StudioSecret};
pub use index::{Index, IndexEntry, MAX_FILE_BYTES, MAX_HEIGHT, Target};
pub use machine::{DiskId, MachineId, Role};
pub use receipt::{Holder, Receipt, ReceiptKey};
pub use tree::{FAN_OUT, Sealer, TreeBuilder};

#[cfg(test)]
mod tests;
