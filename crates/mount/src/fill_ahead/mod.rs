//! Fills the page cache ahead of a program that streams a movie through it.
//!
//! Linux reads only 128 KiB ahead, and the program's own thread gets each page for that, which is most
//! of what a mapping, `sendfile` or a small `read` costs. So a [`helper`] asks for the pages sooner, on
//! other cores. [`lead`] says which. See journal/ways-of-reading.md.

mod helper;
mod lead;

pub use self::helper::{FILL_COMMAND, fill_ahead};
pub(crate) use self::helper::{Helper, name_for};
pub(crate) use self::lead::{Lead, gap_after};
