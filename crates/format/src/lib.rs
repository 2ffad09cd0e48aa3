//! What Rushes stores and names: blocks, file trees, receipts and the record encoding.
//!
//! Nothing here does I/O, reads a clock or draws a random number.

pub mod codec;
mod ids;
mod machine;
mod receipt;

pub use ids::{BlockId, BlockKey, FileRef, StudioSecret};
pub use machine::{DiskId, MachineId, Role};
pub use receipt::{Holder, Receipt, ReceiptKey};
