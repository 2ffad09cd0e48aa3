//! Named snapshots: a folder's names and versions as they were in one view of the hub.

use serde::{Deserialize, Serialize};

use crate::{Attributes, Author, Content, DrivePath, FileId, Name, OpId, Time, VersionId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: u64,
    /// Unique in its project.
    pub name: Name,
    pub project: FileId,
    pub scope: FileId,
    /// The scope's: now if the asker can see it, and otherwise when it was taken.
    pub path: DrivePath,
    pub by: Author,
    /// That of its view, once it has one.
    pub time: Time,
    pub state: SnapshotState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotState {
    Ordered,
    /// From the view at this log index.
    Filling(u64),
    Ready,
    /// Its rows are being cleared.
    Dropped,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotStep {
    /// For the project's editors, under a random id.
    Take { scope: FileId, name: Name },
    /// For the hub's leader: adds rows from the view at an index and a time.
    Fill { view: (u64, Time), rows: Vec<FrozenRow>, is_last: bool },
    /// For whoever took it, and the project's admins.
    Drop,
    /// For the hub's leader: drops one that it cannot finish, if it is still in this state.
    Abandon(SnapshotState),
    /// For the hub's leader: removes some of a dropped one's rows.
    Clear,
}

/// One name in a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrozenRow {
    pub folder: FileId,
    pub name: Name,
    pub version: VersionId,
    pub is_folder: bool,
    pub mode: u32,
    pub modified_ns: i64,
}

/// A folder of the tree in which snapshots show: their projects, then their names, then their files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrozenFolder {
    Top,
    Project(FileId),
    Inside {
        snapshot: u64,
        folder: FileId,
    },
    /// It shows nowhere and is empty. Listing it is refused if any of that snapshot is withheld from the asker.
    Whole(u64),
}

impl FrozenFolder {
    pub fn case(self) -> crate::Case {
        match self {
            Self::Inside { folder, .. } => folder.case(),
            _ => crate::Case::Insensitive,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrozenEntry {
    pub name: Name,
    pub attributes: Attributes,
    pub body: FrozenBody,
    /// `None` for the folders that lead to a snapshot.
    pub version: Option<VersionId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrozenBody {
    Folder(FrozenFolder),
    File(OpId, Content),
    /// A file whose version was unreadable, and has been given up.
    Abandoned,
}
