//! The process that stays while a mount's *worker* is replaced, and keeps what the next one needs.
//!
//! It holds the FUSE device, so that programs only wait, and the worker's record of what the kernel
//! holds. It never touches the drive. `policy` says what follows each worker.

mod channel;
mod ending;
mod letting_go;
mod link;
mod policy;
mod rehearsal;
mod running;

pub use crate::ending::{ENDING_COMMAND, end_dead_mount, provide_for_ending};
pub use crate::letting_go::fail_requests;
pub use crate::link::{Kept, Link};
pub use crate::rehearsal::is_rehearsal;
pub use crate::running::{AFTER_RESTART, CRASHED, launch};
