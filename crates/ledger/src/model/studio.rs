//! The studio's machines, people, invitations and standing orders.

use std::collections::BTreeMap;
use std::time::Duration;

use rushes_format::{BlockId, Holder, MachineId, Role};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Audience, Author, DrivePath, Entry, FileId, Time};

/// Who is acting: the authenticated machine, with its enrolled user's rights.
///
/// A hub has every right. Only a hub may name a `user`, to act with that person's rights instead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actor {
    pub machine: MachineId,
    pub user: Option<String>,
}

impl From<MachineId> for Actor {
    fn from(machine: MachineId) -> Self {
        Self { machine, user: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: MachineId,
    /// Unique among machines that are neither revoked nor departed.
    pub name: String,
    pub role: Role,
    pub office: Option<String>,
    /// Workstations only.
    pub user: Option<String>,
    /// `host:port`, as other machines should dial it.
    pub address: Option<String>,
    pub public_key: ByteBuf,
    pub joined: Time,
    pub revoked: Option<Time>,
    /// The machine whose place this one took. A workstation or a store is revoked by that; a hub
    /// only gives up its name, and is revoked once it is no longer a voter.
    pub replaces: Option<MachineId>,
    /// Set for a workstation whose disk may vanish: the silence after which it expires.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ephemeral: Option<Duration>,
    /// When an ephemeral one left or expired, unless it has come back or been revoked since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub departed: Option<Time>,
}

/// What a machine says of itself when it enrols.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    /// Drawn by the hub's service. A repeat, known by its key, gets the first id.
    pub id: MachineId,
    pub name: String,
    pub address: Option<String>,
    pub public_key: ByteBuf,
}

/// The hash of an invitation's secret. The secret itself is never in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InvitationId(#[serde(with = "serde_bytes")] pub [u8; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    pub id: InvitationId,
    pub role: Role,
    pub office: Option<String>,
    /// If absent, a workstation's user is named after it, and must be new.
    pub user: Option<String>,
    /// Given to the user on joining. An invitation never takes a right away.
    pub all_projects: bool,
    pub admin: bool,
    pub uses_left: u32,
    pub expires: Time,
    /// The name of the machine that the newcomer replaces, and whose name it may take.
    pub replace: Option<String>,
    /// See [`Member::ephemeral`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ephemeral: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    Viewer,
    Editor,
    /// Also grants access, breaks reservations, and renames or deletes the project.
    Admin,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    /// Runs the studio, and is an admin of every project.
    pub admin: bool,
    /// Is an editor of every project, creates them, and renames and deletes their own.
    pub all_projects: bool,
    /// A project is a folder in the root. [`FileId::ROOT`] stands for the files directly in it.
    pub projects: BTreeMap<FileId, Access>,
}

impl User {
    pub fn access(&self, project: FileId) -> Option<Access> {
        let everywhere = match (self.admin, self.all_projects) {
            (true, _) => Some(Access::Admin),
            (false, true) => Some(Access::Editor),
            (false, false) => None,
        };
        everywhere.max(self.projects.get(&project).copied())
    }

    pub fn may_create_projects(&self) -> bool {
        self.admin || self.all_projects
    }

    /// Whether they may rename or delete a project. Its maker stays that if it is restored.
    pub fn controls(&self, project: &Entry) -> bool {
        self.access(project.id) == Some(Access::Admin)
            || (self.may_create_projects() && project.author.user == self.name)
    }

    pub fn admits(&self, audience: &Audience) -> bool {
        match audience {
            Audience::Everyone => true,
            Audience::Project(project) => self.access(*project).is_some(),
            Audience::User(name) => *name == self.name,
            Audience::LeftBehind { from, to } => {
                self.access(*from).is_some() && self.access(*to).is_none()
            }
        }
    }
}

/// A standing order to keep a file or folder tree in an office.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WarmOrder {
    pub office: String,
    pub scope: FileId,
    pub path: DrivePath,
    /// When to start; at once if absent.
    pub at: Option<Time>,
    pub ordered_by: Author,
    pub ordered: Time,
    /// Set if the scope is a timeline, and the frames that it uses are wanted too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut: Option<Handles>,
    /// Only with `cut`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relinks: Option<Box<crate::Relinks>>,
}

/// How much of each clip to keep on either side of what a cut uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handles {
    Time(Duration),
    Frames(u32),
}

impl Handles {
    pub const NONE: Self = Self::Frames(0);

    pub fn seconds(self, frames_per_s: f64) -> f64 {
        match self {
            Self::Time(time) => time.as_secs_f64(),
            Self::Frames(count) => f64::from(count) / frames_per_s,
        }
    }
}

/// Content that was committed on an office receipt or a quick one, and that the store has yet to
/// confirm whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unarchived {
    pub root: BlockId,
    pub size: u64,
    pub file: FileId,
    pub author: Author,
    pub office: Option<String>,
    pub holders: Vec<Holder>,
    pub committed: Time,
    /// Its receipt passed over what it inherits.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_quick: bool,
    /// The store must read what it inherits, too. Rows are encoded by position, so this needs `is_quick`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unread: bool,
}

/// Something that one person must be told.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Notice {
    /// Rises across the studio.
    pub number: u64,
    pub user: String,
    pub time: Time,
    pub file: FileId,
    pub path: DrivePath,
    /// Whose operation caused it.
    pub by: Author,
    pub kind: NoticeKind,
    #[serde(default)]
    pub part: Option<crate::PartOfWork>,
    /// The one that `path` was in, from the ninth edition on.
    #[serde(default)]
    pub project: Option<FileId>,
}

/// A row's fields go by position, so only the last ones can be left out.
impl Serialize for Notice {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeStruct;
        let has_project = self.project.is_some();
        let has_part = self.part.is_some() || has_project;
        let count = 7 + usize::from(has_part) + usize::from(has_project);
        let mut row = serializer.serialize_struct("Notice", count)?;
        row.serialize_field("number", &self.number)?;
        row.serialize_field("user", &self.user)?;
        row.serialize_field("time", &self.time)?;
        row.serialize_field("file", &self.file)?;
        row.serialize_field("path", &self.path)?;
        row.serialize_field("by", &self.by)?;
        row.serialize_field("kind", &self.kind)?;
        if has_part {
            row.serialize_field("part", &self.part)?;
        }
        if has_project {
            row.serialize_field("project", &self.project)?;
        }
        row.end()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NoticeKind {
    #[error("has a conflict: {0}; see `rushes conflicts`")]
    Conflict(crate::ConflictReason),
    #[error("was left unfinished; what was written is version {version} in `rushes history`")]
    Unfinished { version: u64 },
    #[error("was deleted while someone else was working in it, so it was kept")]
    FolderKept,
    #[error("was given this name because its own was taken")]
    SpareName,
    #[error("was not moved: {0}")]
    NotMoved(crate::Refusal),
    #[error("is no longer reserved: an administrator ended the reservation")]
    ReservationBroken,
    #[error(
        "was replaced by someone who had not read it; yours is version {version} in `rushes history`"
    )]
    ReplacedUnread { version: u64 },
    #[error("was not deleted, because someone else had given it this name")]
    NotDeleted,
    /// About a folder.
    #[error("is being rendered again by someone else; your frames stay in `rushes history`")]
    Rerendered,
    #[error(
        "holds your work, as the original has been moved to a project that has other members, or where you may not write"
    )]
    NotFollowed,
    #[error("was copied here and not moved, as you may no longer change where it came from")]
    SourceKept,
    #[error("was deleted by someone who had not read it; see `rushes trash`")]
    DeletedUnread,
    #[error(
        "was replaced, perhaps by someone who had not read it; yours is \
         version {version} in `rushes history`"
    )]
    ReplacedInDoubt { version: u64 },
    #[error(
        "holds your save, as someone else had moved its folder here and put another in its place"
    )]
    InReplacedFolder,
    #[error(
        "holds a newer version than the one that you moved, as someone else had saved it meanwhile; \
         see `rushes history`"
    )]
    MovedNewer,
    #[error("holds your save as a new file, as someone else had moved the file that it was for")]
    StayedBehind,
    /// Most such changes lose nothing, so workstations show a day's as one line.
    #[error(
        "was changed by a program that may not have had your latest work; that is \
         version {version} in `rushes history`"
    )]
    Superseded { version: u64 },
    /// About the root.
    #[error(
        "has gone back in time: the hub has lost part of its history. Each workstation puts its lost \
         saves beside their files, as `name (recovered, …)`; tell an administrator"
    )]
    HistoryLost,
    #[error("was deleted while it was still being recorded, so it was kept")]
    StillRecorded,
    #[error(
        "had work in it that its mover had not seen, so only the version that they had went to the \
         other project; the rest is here, or in the trash"
    )]
    MovedInPart,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    pub number: u64,
    pub time: Time,
    pub by: Author,
    /// One word, such as `invite`, `revoke`, `reserve`, `save`, `rename` or `delete`.
    pub action: String,
    pub detail: String,
    /// Set for a change to the tree. Its present path is put before `detail` when it is read.
    #[serde(default)]
    pub file: Option<FileId>,
    /// If `detail` has a path: the project that it was in then, and what it led to. For purges only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub about: Option<[FileId; 2]>,
}
