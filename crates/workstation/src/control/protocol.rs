//! What a command asks of its workstation.

use std::ffi::OsString;
use std::time::Duration;

use jiff::Timestamp;
use rushes_drive::Replacing;
use rushes_ledger::{FileId, Handles, OpId};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

/// Two paths of the longest that Linux allows, however they are encoded.
pub(super) const MAX_REQUEST_BYTES: usize = 64 << 10;
pub(super) const MAX_REPLY_BYTES: usize = 512 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Absolute, in the mount, with no symlink before its last name. It need not exist.
    pub path: OsString,
    pub command: Command,
}

/// Each is answered by the type in [`super::reports`] that it names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// `Status`.
    Status,
    /// `Vec<String>`: what the wait could not cover, as it has left the queue unsent.
    Sync {
        archived: bool,
    },
    /// `Kept`.
    Pin,
    /// Nothing.
    Unpin,
    /// `Option<Kept>`, which is `None` for a later time.
    Warm {
        at: Option<Timestamp>,
    },
    /// Nothing. For the cuts of this timeline's project: the folder that each path of another machine
    /// means, or none to forget it, and where a person has checked this cut's guesses. Paths are absolute.
    Relink {
        maps: Vec<(String, Option<OsString>)>,
        checked: Vec<OsString>,
    },
    /// As `Pin` and `Warm`, for a timeline and the frames that it uses.
    PinCut(Handles),
    WarmCut {
        at: Option<Timestamp>,
        handles: Handles,
    },
    /// Nothing.
    Unwarm,
    /// `Reserved`.
    Reserve {
        term: Duration,
    },
    /// Nothing.
    Release,
    /// `Vec<Reservation>`.
    Reservations,
    /// `Vec<Conflict>`.
    Conflicts,
    /// `Vec<OsString>`: the absolute paths of the open conflicts, with no side shown to anyone.
    Conflicted,
    /// Nothing. This file has been verified with that [`Holding::content`], and is about to be renamed.
    Order {
        #[serde(with = "serde_bytes")]
        content: [u8; 32],
        replacing: Replacing,
    },
    /// `Vec<Result<bool, String>>`: for each path below this one, whether that version was deleted. If
    /// it was not the last, there is a conflict.
    Delete(Vec<(OsString, OpId)>),
    /// `Vec<bool>`: whether each small copy has read back as it should, and the hub has decided its
    /// move. That user then knows it by its new name, as after their own rename.
    Name {
        uid: u32,
        copies: Vec<Naming>,
    },
    /// `Vec<Option<Holding>>`, for each path below this one.
    Holdings(Vec<OsString>),
    /// `Option<[u8; 32]>`: that of this version's bytes, or its link's target, if history still has it.
    HashOf(FileId, OpId),
    /// `bool`: whether the file has had that version.
    HasHad(FileId, OpId),
    /// `(bool, Position)`: whether the hub has lost this position, and the latest that it has shown here.
    Since(Option<rushes_ledger::Position>),
    /// `Resolved`.
    Resolve(Choice),
    /// `Vec<Version>`.
    History,
    /// `Vec<Restored>`.
    Restore(RestorePoint),
    /// [`Snapshot`].
    Snapshot(OsString),
    /// Nothing.
    DropSnapshot(OsString),
    /// `Vec<Snapshot>`.
    Snapshots,
    /// `Vec<Trashed>`.
    Trash,
    /// The hub's `UsageReport`, and a `FolderUsage` for each folder in it.
    Usage,
    /// `Vec<OsString>`: the absolute paths whose last names match this pattern.
    Find(OsString),
    /// `Vec<Notice>`.
    Notices,
    /// `Vec<Changed>`, in parts and without end.
    Changes,
    /// `Copies`.
    Copies,
    /// [`rushes_drive::Settings`], as this workstation has them.
    Settings,
    /// Nothing. That workstation's refusals of locks no longer count here.
    IgnoreColleague(String),
}

/// A committed file, by its path below the request's, and the free name beside it that it is to take.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Naming {
    pub copy: OsString,
    pub name: OsString,
    /// The BLAKE3 of its bytes.
    #[serde(with = "serde_bytes")]
    pub hash: [u8; 32],
}

impl Naming {
    /// It is read whole, beside hundreds of others.
    pub const MAX_BYTES: u64 = 256 << 10;
}

/// The last save of a file or a symlink, as this workstation knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub file: FileId,
    pub version: OpId,
    /// Versions that have the same have the same bytes. `None` until they are sealed.
    #[serde(with = "serde_bytes")]
    pub content: Option<[u8; 32]>,
    pub is_conflicted: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Choice {
    Current,
    Mine,
    Both,
    /// Absolute. A side or the file itself. For any other file nothing is changed, and the caller
    /// copies it into the drive, and chooses [`Self::Merged`].
    File(OsString),
    /// Any content that is an ordinary file's, which the caller then replaces with its copy.
    Merged,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RestorePoint {
    Snapshot(OsString),
    Version(i64),
    At(Timestamp),
    /// A time that was typed as so long ago. It is on this machine's clock, which may be wrong.
    Ago(Timestamp),
    /// Out of the trash, as it was when it was deleted.
    Undeleted,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub name: String,
    pub time: Timestamp,
    pub user: String,
    /// What it is of.
    pub path: String,
    /// Shows it, read-only.
    pub folder: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Reads on from "still": "sending 3 changes".
    pub doing: String,
    pub done_bytes: u64,
    /// Zero if the work is not measured in bytes.
    pub total_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Message<T> {
    Progress(Progress),
    Part(T),
    Done(T),
    Failed(String),
}

pub(super) fn framed(
    stream: UnixStream,
    max_bytes: usize,
) -> Framed<UnixStream, LengthDelimitedCodec> {
    LengthDelimitedCodec::builder().max_frame_length(max_bytes).new_framed(stream)
}
