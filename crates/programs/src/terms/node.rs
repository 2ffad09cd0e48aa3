//! Files as programs see them.

use rushes_format::{FileRef, MachineId};
use rushes_ledger::{self as ledger, Attributes, DrivePath, FileId, Name, NameKey, OpId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// A file or folder as POSIX sees it: it follows every rename, even where the hub's [`FileId`]
/// stays with the name because the rename was part of a save. It lasts until the process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u128);

impl NodeId {
    pub const ROOT: Self = Self(0);
    /// It leaves out the bytes that give a folder's letter case.
    const OFFICE: [u64; 2] = [u64::from_be_bytes(*b"\0\0of\0ice"), 0x0000_ffff_00ff_ffff];

    /// For the folder that shows colleagues' desks, and all that is in it.
    pub const fn in_office(number: u64) -> Self {
        Self((Self::OFFICE[0] as u128) << 64 | number as u128)
    }

    /// What it shows is then only a colleague's word: nothing may refer to it, or rely on it for long.
    pub fn is_in_office(self) -> bool {
        let [mark, mask] = Self::OFFICE;
        (self.0 >> 64) as u64 & mask == mark
    }

    /// For `st_ino`. The root's is 1.
    pub fn inode_number(self) -> u64 {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        match self {
            Self::ROOT => 1,
            Self(id) => {
                let mixed = ((id >> 64) as u64).wrapping_mul(GOLDEN_RATIO).wrapping_add(id as u64);
                (mixed & i64::MAX as u64).max(2)
            }
        }
    }
}

/// The file whose own node this is.
impl From<NodeId> for FileId {
    fn from(node: NodeId) -> Self {
        Self(node.0.to_be_bytes())
    }
}

impl From<FileId> for NodeId {
    fn from(file: FileId) -> Self {
        Self(file.as_u128())
    }
}

/// Bytes that programs are still changing. The drive makes the id; the runtime holds the bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DraftId(pub u64);

/// A draft's bytes at one moment, immutable and durable. The runtime makes the id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

/// One open for writing. Opens for reading need no handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HandleId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Folder,
    Empty,
    Blocks(FileRef),
    /// Saved here, and not committed yet.
    Staged {
        snapshot: SnapshotId,
        size: u64,
    },
    Symlink(ByteBuf),
    /// It shows only in the office's folder, and is never queued or recorded.
    Colleagues(Box<ColleaguesSave>),
}

/// A save that is queued on another desk, and read from there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColleaguesSave {
    pub desk: MachineId,
    pub path: DrivePath,
    pub version: OpId,
    pub size: u64,
}

impl Content {
    pub fn size(&self) -> u64 {
        match self {
            Self::Folder | Self::Empty => 0,
            Self::Blocks(file) => file.size,
            Self::Staged { size, .. } => *size,
            Self::Symlink(target) => target.len() as u64,
            Self::Colleagues(save) => save.size,
        }
    }
}

impl From<ledger::Content> for Content {
    fn from(content: ledger::Content) -> Self {
        match content {
            ledger::Content::Folder => Self::Folder,
            ledger::Content::Empty => Self::Empty,
            ledger::Content::Blocks(file) => Self::Blocks(file),
            ledger::Content::Symlink(target) => Self::Symlink(target),
        }
    }
}

/// One whole version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// Equal versions have equal bytes. It stays the same when a queued save commits, although
    /// `content` turns from staged into blocks.
    pub version: OpId,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stat {
    pub node: NodeId,
    pub parent: NodeId,
    /// As first spelled. The root's is meaningless.
    pub name: Name,
    /// The last save. `None` only for a new file, whose draft everyone here sees.
    pub saved: Option<Saved>,
    /// Set while a writer has the file open. `Drive::sees_draft` says who reads it.
    pub draft: Option<DraftId>,
    /// Those of `saved`, or else of the draft.
    pub attributes: Attributes,
    /// For `st_ctime`.
    pub changed_ns: i64,
    pub conflicted: bool,
    /// Set if `saved` is a committed checkpoint.
    pub growing: Option<Growing>,
    /// `saved` is a colleague's and no checkpoint, and its writer still has the file.
    pub is_open: bool,
}

/// A run of one file's recording, along which a reader may move on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Growing {
    pub file: FileId,
    pub run: ledger::Run,
}

impl Stat {
    pub fn is_growing(&self) -> bool {
        self.growing.is_some()
    }

    /// Whether the writer of `saved` has yet to close the file.
    pub fn is_being_written(&self) -> bool {
        self.growing.is_some() || self.is_open
    }

    pub fn content(&self) -> Option<&Content> {
        self.saved.as_ref().map(|saved| &saved.content)
    }

    pub fn is_folder(&self) -> bool {
        self.content() == Some(&Content::Folder)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Pass the last one to go on with the listing.
    pub key: NameKey,
    pub stat: Stat,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OpenFlags {
    pub truncate: bool,
    pub append: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opened {
    pub node: NodeId,
    pub handle: HandleId,
    pub draft: DraftId,
    /// Set if the draft is new: it starts as this content. If it is `None`, the draft is shared,
    /// and the caller empties it if the open truncates.
    pub starts_as: Option<Content>,
}

/// What a handle that wants a lock is reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Locker {
    Version(OpId),
    Draft(DraftId),
}
