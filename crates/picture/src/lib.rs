//! A lossless codec for blocks of uncompressed pictures, and the header parsers that guide it.
//!
//! Only a writer looks at a file's format, and only for a [`Hint`]: a wrong one costs size, never
//! a byte. Nothing here does I/O.

mod formats;
#[expect(dead_code, reason = "the coder comes next")]
mod layout;

pub use formats::{Picture, Read, Recognised, recognise};
pub use layout::Hint;
