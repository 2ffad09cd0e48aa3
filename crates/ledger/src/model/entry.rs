//! Files and folders as the hub knows them, with their conflicts and history.

use std::collections::BTreeMap;

use rushes_format::{FileRef, MachineId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::limits::{MAX_XATTR_BYTES, MAX_XATTR_NAME_BYTES};
use crate::{FileId, KeptSide, Name, OpId, Place, Stamp, Time};

/// All that a workstation needs to show and open one file or folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: FileId,
    pub parent: FileId,
    pub name: Name,
    pub content: Content,
    pub attributes: Attributes,
    /// The current content's number in the file's history. It only rises.
    /// See [`Self::has_version`] for 0.
    pub version: u64,
    /// What a save of this version names as its base. A side that a resolve chose keeps its own
    /// operation here, so its author's next save is no conflict.
    pub made_by: OpId,
    pub author: Author,
    pub committed: Time,
    /// The open conflict: what did not become the current version. Empty if there is none.
    #[serde(default)]
    pub sides: Vec<Side>,
    #[serde(default)]
    pub purpose: Purpose,
    /// See [`Version::saved`].
    #[serde(default)]
    pub saved: Time,
    /// Of the fifth edition only.
    #[serde(default)]
    pub changed: Option<Stamp>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recording: Option<Box<crate::Recording>>,
}

/// What a version is for, as its author's workstation judged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    #[default]
    Edit,
    /// A renderer wrote it without reading the name, so another render may replace it.
    Render,
    /// An empty new file, other than a lock file. It only claims its name: it yields to content,
    /// and as a base it counts as nothing.
    Placeholder,
    /// An edit by SQLite's connections on the drive. It is whole, so no journal beside it is its own.
    Database,
    /// A copy of such an edit. Only earlier releases gave this and the next two.
    DatabaseCopy { written_ns: i64 },
    /// An edit that begins as a SQLite journal. Only a time from before it arrived is its own.
    Journal { arrived_ns: i64 },
    /// A copy of a journal that had this time of its own.
    JournalCopy { written_ns: i64 },
}

impl Purpose {
    pub fn is_edit(self) -> bool {
        self == Self::Edit || self.is_of_content()
    }

    /// Whether it is a SQLite database that needs no journal.
    pub fn is_whole_database(self) -> bool {
        matches!(self, Self::Database | Self::DatabaseCopy { .. })
    }

    /// Whether it is true of the bytes wherever they go, as by a rename or a restore.
    pub fn is_of_content(self) -> bool {
        matches!(
            self,
            Self::Database
                | Self::DatabaseCopy { .. }
                | Self::Journal { .. }
                | Self::JournalCopy { .. }
        )
    }
}

impl Entry {
    pub fn is_folder(&self) -> bool {
        self.content == Content::Folder
    }

    /// False while a creation that arrived after its reservation's end awaits a resolve. The entry
    /// then only holds the name for its sides, and programs see no file there.
    pub fn has_version(&self) -> bool {
        self.version > 0
    }

    /// When its author saved it, which offline can be long before it committed.
    pub fn saved_at(&self) -> Time {
        saved_or_committed(self.saved, self.committed)
    }

    /// Whether this item of its history is the current version, or a side.
    pub fn shows(&self, version: u64) -> bool {
        self.version == version || self.sides.iter().any(|side| side.version == version)
    }

    pub fn is_conflicted(&self) -> bool {
        !self.sides.is_empty()
    }

    pub(crate) fn is_same_but_for_sides(&self, other: &Self) -> bool {
        let bare = |it: &Self| Self {
            name: it.name.clone(),
            content: it.content.clone(),
            attributes: it.attributes.clone(),
            author: it.author.clone(),
            recording: it.recording.clone(),
            sides: Vec::new(),
            ..*it
        };
        self.is_conflicted() && other.is_conflicted() && bare(self) == bare(other)
    }

    /// For [`crate::Keep::Both`]: each side that has content, as a new file named for its author.
    pub fn sides_as_files(&self, mut new_id: impl FnMut() -> FileId) -> Vec<KeptSide> {
        let keep = |side: &Side| KeptSide {
            side: side.op,
            file: new_id(),
            name: self.name.with_note(&side.author.user),
        };
        self.sides.iter().filter(|side| side.content.is_some()).map(keep).collect()
    }

    pub fn key(&self) -> crate::NameKey {
        self.name.key_in(self.parent)
    }

    pub fn place(&self) -> Place {
        Place { folder: self.parent, name: self.name.clone() }
    }
}

/// A file may become a symlink and back, as `ln -sf` does. A folder stays a folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Folder,
    /// A file of no bytes. It has no blocks, so it needs no receipt.
    Empty,
    Blocks(FileRef),
    Symlink(ByteBuf),
}

impl Content {
    pub fn size(&self) -> u64 {
        match self {
            Self::Folder | Self::Empty => 0,
            Self::Blocks(file) => file.size,
            Self::Symlink(target) => target.len() as u64,
        }
    }

    /// Whether it is what is left of an expired version, which nobody can read.
    pub fn has_expired(&self) -> bool {
        self.blocks().is_some_and(|it| it.key.0 == [0; 32])
    }

    pub fn blocks(&self) -> Option<FileRef> {
        match self {
            Self::Blocks(file) => Some(*file),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// Permission bits only.
    pub mode: u32,
    /// Since the Unix epoch, as the saving workstation gave it. The hub never sets it.
    pub modified_ns: i64,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub xattrs: BTreeMap<ByteBuf, ByteBuf>,
}

impl Attributes {
    pub fn is_within_limits(&self) -> bool {
        let bytes: usize = self.xattrs.iter().map(|(name, value)| name.len() + value.len()).sum();
        bytes <= MAX_XATTR_BYTES
            && self.xattrs.keys().all(|name| (1..=MAX_XATTR_NAME_BYTES).contains(&name.len()))
    }

    /// These were made from `old`, which someone else has made `new`. Takes over each of their
    /// changes to the mode or an extended attribute that has not been changed here too.
    pub fn take_changes(&mut self, old: &Self, new: &Self) {
        if self.mode == old.mode {
            self.mode = new.mode;
        }
        for name in old.xattrs.keys().chain(new.xattrs.keys()) {
            if self.xattrs.get(name) == old.xattrs.get(name) {
                match new.xattrs.get(name) {
                    Some(value) => self.xattrs.insert(name.clone(), value.clone()),
                    None => self.xattrs.remove(name),
                };
            }
        }
    }

    pub fn patch(&mut self, patch: &AttributePatch) {
        self.mode = patch.mode.unwrap_or(self.mode);
        self.modified_ns = patch.modified_ns.unwrap_or(self.modified_ns);
        for (name, value) in &patch.xattrs {
            match value {
                Some(value) => self.xattrs.insert(name.clone(), value.clone()),
                None => self.xattrs.remove(name),
            };
        }
    }
}

/// Only what is named changes, so two people's changes to different attributes both hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributePatch {
    pub mode: Option<u32>,
    pub modified_ns: Option<i64>,
    /// `None` removes the attribute.
    pub xattrs: BTreeMap<ByteBuf, Option<ByteBuf>>,
    /// The version that it is meant for was a checkpoint or was open, and its writer has gone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ends_growth: bool,
}

impl AttributePatch {
    /// It only says that a version's writer has gone.
    pub fn ending() -> Self {
        Self { ends_growth: true, ..Self::default() }
    }
}

/// Who did something, taken from the enrolment and never from the operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    pub user: String,
    pub workstation: String,
    pub machine: MachineId,
}

/// One line of work that lost. A save based on `op` takes its place; both stay in history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    pub op: OpId,
    /// Its number in the file's history.
    pub version: u64,
    /// `None` if this side is that the file should not exist.
    pub content: Option<Content>,
    pub modified_ns: i64,
    pub author: Author,
    pub committed: Time,
    pub reason: ConflictReason,
    /// See [`Version::saved`].
    #[serde(default)]
    pub saved: Time,
}

/// Earlier releases recorded only the second.
fn saved_or_committed(saved: Time, committed: Time) -> Time {
    if saved == Time::ZERO { committed } else { saved }
}

impl Side {
    /// See [`Entry::saved_at`].
    pub fn saved_at(&self) -> Time {
        saved_or_committed(self.saved, self.committed)
    }

    pub fn of(item: Version, reason: ConflictReason) -> Self {
        let Version { number: version, op, content, author, committed, saved, .. } = item;
        let modified_ns = item.attributes.modified_ns;
        Self { op, version, content, modified_ns, author, committed, reason, saved }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ConflictReason {
    #[error("saved from an outdated version")]
    OutdatedBase,
    #[error("two files were created with one name")]
    BothCreated,
    #[error("edited on one workstation and deleted on another")]
    EditedAndDeleted,
    #[error("the save arrived after its reservation had ended")]
    ReservationEnded,
    #[error("saved while a conflict was open")]
    AlreadyConflicted,
    #[error("its workstation could not tell whether the save was finished")]
    Unconfirmed,
    #[error("a journal was put beside the database, and may not be its own")]
    ForeignJournal,
}

/// One item of a file's history. Every kind takes the next number, from 1, so any can be restored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub number: u64,
    pub kind: VersionKind,
    pub op: OpId,
    /// `None` for a deletion, applied or not.
    pub content: Option<Content>,
    pub attributes: Attributes,
    pub author: Author,
    pub committed: Time,
    #[serde(default)]
    pub purpose: Purpose,
    /// When its author made it, by their clock. Zero if an earlier release recorded it.
    #[serde(default)]
    pub saved: Time,
    /// The collector's round in which it expired. Its key is then blank, and its blocks may be gone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired: Option<u64>,
}

impl Version {
    /// See [`Entry::saved_at`].
    pub fn saved_at(&self) -> Time {
        saved_or_committed(self.saved, self.committed)
    }

    /// Whether `machine`, whose clock is `lag` behind the hub's, had shown it by the hub's time `at`.
    /// A workstation shows its own changes from when they are made, however late they commit.
    pub fn was_shown_at(&self, at: Time, machine: MachineId, lag: std::time::Duration) -> bool {
        let is_own = self.author.machine == machine
            && !matches!(self.kind, VersionKind::Chosen(_) | VersionKind::Restored(_));
        let saved = self.saved_at() + lag;
        let has_waited = is_own && self.committed.since(saved) > PROMPT_COMMIT;
        self.kind.took_effect() && if has_waited { saved } else { self.committed } <= at
    }
}

/// A shorter wait cannot be told from the error of a clock.
const PROMPT_COMMIT: std::time::Duration = std::time::Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionKind {
    Saved,
    /// Brought back from the item of this number, in its own history or that of a file which had
    /// its name.
    Restored(u64),
    /// The side of this number, chosen by a resolve.
    Chosen(u64),
    Deleted,
    Side(ConflictReason),
    /// What a program had written when it, or its machine, died.
    Unfinished,
    /// A placeholder that found its name taken, or a new file that found its bytes there already.
    Yielded,
    /// In a row, one that its recording has gone on from, and that may still be in use. Histories leave
    /// those out, and give this kind to the current one, whose row may yet go.
    Checkpoint,
    /// As such a row, from the seventh edition on, where it adds nothing to any folder's usage.
    Superseded,
}

impl VersionKind {
    /// Whether the item became the file's state, as opposed to being only kept.
    pub fn took_effect(self) -> bool {
        !matches!(self, Self::Side(_) | Self::Unfinished | Self::Yielded)
    }
}

/// How, when and by whom a file or folder went to the trash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    pub op: OpId,
    /// Its number in the file's history.
    pub version: u64,
    pub author: Author,
    pub committed: Time,
    /// For a folder, the first operation that was part of deleting it. Earlier releases left none.
    #[serde(default)]
    pub since: Option<OpId>,
}

impl Deletion {
    pub(crate) fn is_before(&self, other: &Self) -> bool {
        self.committed < other.committed
    }

    /// Whether `inner`, of something in this folder, was part of deleting the folder.
    pub fn covers(&self, inner: &Self) -> bool {
        let is_since = |first: OpId| {
            first.incarnation == inner.op.incarnation && first.sequence <= inner.op.sequence
        };
        self.since.is_none_or(is_since)
            || self.spans_restart() && inner.op.incarnation == self.op.incarnation
    }

    /// Whether its program had begun it under an earlier process of its mount.
    pub(crate) fn spans_restart(&self) -> bool {
        self.since.is_some_and(|it| it != OpId::NONE && it.incarnation != self.op.incarnation)
    }
}
