//! What one desk asks of another's saved work, and is told.

use rushes_ledger::{self as ledger, Attributes, DrivePath, Name, NameKey, OpId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeskQuestion {
    pub folder: DrivePath,
    pub sought: Sought,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sought {
    /// If it shows a queued save, the desk keeps that for the asker to read.
    Name(NameKey),
    /// The first names after this one.
    Page(Option<NameKey>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeskAnswer {
    /// In key order.
    Entries { entries: Vec<DeskEntry>, has_more: bool },
    /// Or the asker may not read it.
    NoSuchFolder,
    /// The desk has never listed the folder, and cannot now.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeskEntry {
    pub name: Name,
    pub version: OpId,
    pub attributes: Attributes,
    pub content: DeskContent,
    /// Of the names in it, if it is a folder.
    pub case: ledger::Case,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeskContent {
    Stored(ledger::Content),
    /// Its bytes are read from that desk.
    Queued {
        size: u64,
    },
}
