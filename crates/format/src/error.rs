//! Why bytes are not the block, or the part of a file, that they were taken for.

use crate::BlockId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// This copy is bad. Another source may have a good one.
    #[error("a copy of block {0} is damaged: its bytes do not match its id")]
    Damaged(BlockId),
    #[error(
        "block {id} has format version {version}, which this release cannot read; upgrade Rushes"
    )]
    UnknownVersion { id: BlockId, version: u8 },
    #[error("block {0} does not open with the key that names it")]
    WrongKey(BlockId),
    /// The block was written wrongly, so every copy is the same.
    #[error("block {id} is malformed: {problem}")]
    Malformed { id: BlockId, problem: &'static str },
}

/// A file's tree would pass a limit that readers enforce.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the file is too long, or its index too deep, to be stored")]
pub struct TreeTooLarge;
