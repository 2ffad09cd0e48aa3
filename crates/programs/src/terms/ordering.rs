//! How `rushes import` gives a copy its name.

use rushes_ledger::{FileId, OpId};
use serde::{Deserialize, Serialize};

/// The name of each copy starts so, until it has been verified.
pub const IMPORT_PREFIX: &str = ".rushes-import-";

/// What a copy's rename is built on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replacing {
    /// The name should be free.
    Nothing,
    /// Whatever the name holds. That counts as never read, so its author is told.
    Unread,
    /// This version, whatever the renaming program knows.
    Version(OpId),
}

/// It is for one rename of one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub copy: FileId,
    /// The copy's version that has been verified.
    pub verified: OpId,
    pub replacing: Replacing,
}
