//! Rice codes, which store a camera's noise in as few bytes as Huffman's, and decode far faster.
//!
//! A run's class says how many low bits of each value are stored as they are. The rest, its quotient,
//! is a count of zero bits before a one. No value waits for the one before it: each of a run's places
//! has its own lane of low bits, and quotients are the distances between ones.

mod read;
mod sample;
mod write;

pub(crate) use read::Reader;
pub(crate) use write::Writer;

use crate::residuals::RUN;

/// In place of the number of Huffman classes.
pub(crate) const MARK: usize = 127;
const MAX_LOW_BITS: usize = 15;
/// One 16-bit word of each lane.
type Words = [[u8; 2]; RUN];
/// A one in each byte.
const EACH: u64 = u64::MAX / 0xff;
