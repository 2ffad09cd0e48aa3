//! How much of a file a program has read, and how much of it a change takes away.

use rushes_ledger::{OpId, Place};
use serde::{Deserialize, Serialize};

use crate::{DraftId, NodeId};

/// What a read-only open finds.
#[derive(Clone, Copy, Debug)]
pub enum Readable {
    Version(NodeId, OpId),
    Draft(DraftId),
}

/// A version that a program has opened to read.
#[derive(Clone, Debug)]
pub struct Reading {
    pub(crate) node: NodeId,
    /// Where it was opened, in case it has no name by the time it is read.
    pub(crate) place: Place,
    pub version: OpId,
    /// A colleague wrote it, and is told if it is replaced after a peek.
    pub is_colleagues: bool,
    /// Unsaved writes have replaced some of it, so no read is a load.
    pub(crate) is_rewritten: bool,
    /// A copier has read the file through an earlier open.
    pub(crate) is_reopened: bool,
    /// This look is the open itself, and any read will be another.
    pub(crate) is_bare: bool,
}

/// How closely the reads of an open must be followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Watch {
    /// They decide whether a base moves. Each must be seen, and the open counts for nothing.
    Exact,
    /// They decide only whether an author is told, so it is enough that the page cache starts empty.
    Uncached,
    /// Count those that come.
    Casual,
    /// It has loaded the version, or that is its user's own, so the page cache may answer them all.
    Trusting,
}

/// What has been read through one open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BytesRead {
    /// Different ones, however often each was read.
    pub bytes: u64,
    pub file_bytes: u64,
    /// None can have come from the page cache.
    pub is_exact: bool,
    /// They went to another file, and not into the program's memory.
    pub is_copied: bool,
}

impl BytesRead {
    pub const ALL: Self = Self { bytes: 1, file_bytes: 1, is_exact: true, is_copied: false };

    pub fn is_most(self) -> bool {
        self.bytes >= self.file_bytes.div_ceil(2)
    }
}

/// How much of the version that it opened a writer has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    /// At most, it has appended.
    Nothing,
    Part,
    /// It has emptied the file, or replaced most of it unread.
    Whole,
}
