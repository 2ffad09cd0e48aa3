//! The weekly sweep in which the hub forgets.

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use crate::{Cursor, FileId, OpId, Time, VersionId};

/// What the leader found between two keys. Each replica looks again before it forgets any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweepStep {
    pub from: Cursor,
    pub found: Vec<Needless>,
    /// `None` ends the sweep.
    pub next: Option<Cursor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Needless {
    /// Some of this many items of a file's history, or the whole file.
    History(VersionId, u16),
    Audit(u64),
    /// A note that the audit was to forget this.
    Note(FileId, Time),
    /// The group that has this log index.
    Positions(u64),
    /// The group that has this operation.
    Verdicts(MachineId, OpId),
}
