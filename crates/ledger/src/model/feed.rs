//! The ordered changes that workstations follow. Those of one position are applied together.

use rushes_format::BlockId;
use serde::{Deserialize, Serialize};

use crate::{Entry, FileId, Member, Notice, Reservation, User, WarmOrder};

/// The state of one id in one folder. A move between folders is an `Absent`, then a `Present`.
///
/// One position's updates give its final state only. A `Present` displaces whatever was shown at
/// its name, and the same id under any other name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Update {
    Present(Box<Entry>),
    /// Deleted, moved away or never there. Ignore it if the id is known to be in another folder.
    Absent {
        folder: FileId,
        file: FileId,
    },
}

impl Update {
    pub fn folder(&self) -> FileId {
        match self {
            Self::Present(entry) => entry.parent,
            Self::Absent { folder, .. } => *folder,
        }
    }

    pub fn file(&self) -> FileId {
        match self {
            Self::Present(entry) => entry.id,
            Self::Absent { file, .. } => *file,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub audience: Audience,
    pub news: News,
}

/// Who may be sent an event: see [`User::admits`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audience {
    Everyone,
    Project(FileId),
    User(String),
    /// Those who lose sight of something that moves between two projects.
    LeftBehind {
        from: FileId,
        to: FileId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// Only for those who watch [`Update::folder`].
    File(Update),
    /// Granted, extended or moved.
    Reserved(Box<Reservation>),
    /// Released, expired, broken, or moved out of the hearer's sight.
    ReservationEnded(Box<Reservation>),
    /// A machine gave up its lock, so waiters may try again. A lapse is not announced.
    Unlocked(FileId),
    Notice(Box<Notice>),
    /// Joined, moved to a new address or revoked.
    Member(Box<Member>),
    /// The user's rights changed: filter by the new ones, and list the root again.
    Rights(User),
    Warm(Box<WarmOrder>),
    Unwarm {
        office: String,
        scope: FileId,
    },
    Archived(BlockId),
    /// One has been taken or dropped.
    Snapshots,
    /// A project's has been set, or its size has moved by a thousandth of it, or across it.
    Quota(FileId, Option<crate::Quota>),
    /// Of the fifth edition only.
    GivenUp,
    /// What the operation with this number in its batch did, for those who watch [`Update::folder`].
    /// There are none if [`Self::File`] says it all.
    Turn(u32, Update),
}
