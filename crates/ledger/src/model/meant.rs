//! What a change's sender knew of projects. The hub cannot tell that from the folders that it names,
//! as any of them may have moved, become a project or stopped being one.

use serde::{Deserialize, Serialize};

use crate::{Attributes, FileId, VersionId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meant {
    /// The project that it takes something from. Only a rename can have another than `to`.
    pub from: FileId,
    /// The project that it is for.
    pub to: FileId,
    /// For a file's move between the two.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shared: Option<Box<Shared>>,
    /// For a folder's move between the two: its program no longer waits for the verdict.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_overdue: bool,
}

/// As much of a file as its mover knew.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shared {
    /// The last version that it had from the hub.
    pub heard: Option<VersionId>,
    pub attributes: Attributes,
}

impl Meant {
    pub fn new(from: FileId, to: FileId) -> Self {
        Self { from, to, shared: None, is_overdue: false }
    }
}
