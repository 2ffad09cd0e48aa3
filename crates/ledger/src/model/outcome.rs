//! What the hub says to an operation.

use serde::{Deserialize, Serialize};

use crate::{
    Author, ConflictReason, DrivePath, Fate, FileId, Name, OpId, ReservationId, Time, Update,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Final. `updates` is the state of everything that the operation touched or named, at the
    /// reply's position even for a repeat: apply them in order, and drop the operation's overlay.
    /// The files that a resolve makes of sides come only by the feed, as they may fit no reply.
    Decided { verdict: Verdict, updates: Vec<Update> },
    /// Nothing happened and nothing was recorded. Keep the operation, and send it again later.
    Held(Hold),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// `file` is the file or folder that the change went to.
    Committed {
        file: FileId,
    },
    /// The content is in the open conflict of `file`, and in its history.
    Conflict {
        file: FileId,
        reason: ConflictReason,
    },
    /// An unfinished save, or a placeholder or a duplicate that found its name taken. It is only kept
    /// in the history of `file`, under this number.
    Kept {
        file: FileId,
        version: u64,
    },
    Reserved(Box<Reservation>),
    /// A release, a lock or an unlock; or a change to a name that turned out to be empty.
    Done,
    /// The locks in `lost` have lapsed and been taken.
    Renewed {
        lost: Vec<FileId>,
    },
    /// Nothing changed. An ordinary save within the limits is never refused.
    Refused(Refusal),
    /// Of the fifth edition only.
    Recalled(Vec<Fate>),
}

impl Verdict {
    /// The file or folder in whose history the change is.
    pub fn file(&self) -> Option<FileId> {
        match *self {
            Self::Committed { file } | Self::Conflict { file, .. } | Self::Kept { file, .. } => {
                Some(file)
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Hold {
    #[error("{0}; it will be sent when that ends")]
    Reserved(Box<Reservation>),
    #[error("its blocks are not on stable storage yet")]
    NoReceipt,
    #[error("it follows an earlier change that is waiting")]
    Behind(OpId),
    #[error("you may not write in this project; ask an administrator for access")]
    Forbidden,
    /// The hub was restored from before the folder was made: send a `MakeFolder` with this id.
    #[error("the hub does not know its folder yet")]
    UnknownFolder(FileId),
    #[error("the file's conflict has too many sides; resolve it first")]
    TooManySides,
    #[error("its project has been purged; see `rushes export-queue`, or delete it")]
    Purged,
    /// Of the fifth edition only.
    #[error("it follows a change that the hub has lost, and waits for {0} to send that again")]
    Awaits(String),
    /// Only a workstation holds a marker or a lock's release so, for a save that it has set aside.
    #[error(
        "it would say that the work before it has arrived, but {0} was not sent; save that work again, or delete that file"
    )]
    AfterUnsent(DrivePath),
    /// Likewise, for a change that the hub has lost with its history.
    #[error(
        "it would say that the work before it has arrived, but the hub has lost {0}; save that again, or rename or delete its recovered copy"
    )]
    AfterLost(DrivePath),
    #[error("a colleague made that lock file while the bucket was away")]
    Claimed,
    #[error("the bucket is full, and its last room is kept for freeing it; tell an administrator")]
    BucketFull,
    #[error("it took too long to reach the hub; try again")]
    Late,
}

/// Why an operation, an action or a query was turned down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Also the answer about anything in a project that the asker may not see.
    #[error("it does not exist, or has been deleted")]
    NotFound,
    #[error("that name is taken; choose another")]
    NameTaken,
    #[error("someone else moved or renamed it first")]
    Moved,
    #[error("a folder cannot be moved into itself; someone else moved the destination first")]
    Cycle,
    #[error("someone else has files in the folder, so it was kept")]
    NotEmpty,
    #[error("it has an open conflict; see `rushes conflicts`")]
    Conflicted,
    #[error("it has changed meanwhile; look again, and retry")]
    Stale,
    #[error("{0}")]
    Reserved(Box<Reservation>),
    #[error("it is locked by {} on {}", .0.user, .0.workstation)]
    Locked(Author),
    #[error("you do not have the access for that; ask an administrator")]
    Forbidden,
    #[error("this machine is not enrolled, or was revoked; join again with a new invitation")]
    NotEnrolled,
    #[error("the invitation is unknown, used up or expired; ask for a new one")]
    BadInvitation,
    #[error("{0}")]
    Invalid(String),
    #[error("it arrived after its reservation had ended")]
    ReservationEnded,
    #[error("it reached the hub too late, or after a later command; check, and repeat it")]
    Late,
    #[error("its lock is about to go to a colleague who has waited longer")]
    Promised,
    #[error("its holder is waiting for a lock that this program has")]
    Deadlock,
}

/// The sole right of one workstation to commit in a file or a folder tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    pub id: ReservationId,
    pub scope: FileId,
    /// The folders above the scope, its project first. Nobody else may move them.
    pub ancestors: Vec<FileId>,
    pub path: DrivePath,
    pub holder: Author,
    /// The log index at which it was first granted.
    pub granted_index: u64,
    pub granted: Time,
    pub until: Time,
    /// Of the fifth edition only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<crate::Seal>,
}

impl Reservation {
    /// The folder that the scope is in, or was in when its holder deleted it.
    pub fn folder(&self) -> FileId {
        self.ancestors.last().copied().unwrap_or(FileId::ROOT)
    }

    pub fn name(&self) -> Option<&Name> {
        self.path.0.last()
    }

    /// The folder and name of each of its ancestors.
    pub fn way(&self) -> impl Iterator<Item = (FileId, &Name)> {
        let folders = [FileId::ROOT].into_iter().chain(self.ancestors.iter().copied());
        folders.zip(&self.path.0).take(self.ancestors.len())
    }
}

impl std::fmt::Display for Reservation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { path, holder, until, .. } = self;
        write!(f, "{path} is reserved by {} on {} until {until}", holder.user, holder.workstation)
    }
}
