//! What the desks of an office ask each other about a lock, when the hub may not know of it.

use rushes_ledger::{FileId, Name, NameKey, OpId};
use serde::{Deserialize, Serialize};

/// "May I have this lock?"
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockQuestion {
    /// The folders from the project down. One that was made offline has another id on each desk.
    pub(crate) way: Vec<(FileId, NameKey)>,
    /// Whose editors it is for. It is not sent.
    #[serde(skip)]
    pub(crate) projects: Vec<FileId>,
    pub(crate) name: Name,
    /// The file to be locked. With none, the lock is the name itself.
    pub(crate) file: Option<FileId>,
    /// The asker has deleted this version of the lock file, and so broken that lock.
    pub(crate) broken: Option<OpId>,
    /// The asker had asked the hub for the name, and lost it before its answer.
    pub(crate) is_unconfirmed: bool,
    /// The asker is creating a file, and would as well have opened one that was there.
    pub(crate) may_share: bool,
    /// The asker has a reservation, or held the lock as it restarted.
    pub(crate) ignores_saves: bool,
    /// A program held the lock as the asker restarted, and holds it still.
    #[serde(default)]
    pub(crate) is_inherited: bool,
    /// The guarded names at which it has unsent changes of its own. Two desks that both have would
    /// otherwise refuse each other.
    #[serde(default)]
    pub(crate) unsent: Vec<NameKey>,
    /// The guarded files that it has moved there, which a colleague has under other names.
    #[serde(default)]
    pub(crate) moved: Vec<MovedFile>,
    /// `None` while the asker has the hub, which will see that it is up to date.
    pub(crate) seen: Option<SeenOffline>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MovedFile {
    pub file: FileId,
    /// The asker has an unsent save of it too.
    pub is_saved: bool,
}

impl LockQuestion {
    pub fn is_from_offline(&self) -> bool {
        self.seen.is_some()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SeenOffline {
    /// Of the hub's log.
    pub index: u64,
    /// The committed files that the lock guards, each with its version's number.
    pub versions: Vec<(FileId, u64)>,
    /// Those of them that have content, each with its name.
    pub filled: Vec<(FileId, Name)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockAnswer {
    /// The hub has all of this desk's locks and saves, so an online asker need not ask again.
    NotAdrift,
    Free,
    /// The name is free, but the hub may have given it for these requests, which this desk has given up.
    Abandoned(Vec<OpId>),
    /// This desk is asking too, and goes first.
    GiveWay,
    Refused(LockObjection),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockObjection {
    Held,
    /// It is inside this desk's reservation.
    Reserved,
    /// This guarded file has a save that the hub lacks.
    Unsent(Name),
    /// This guarded file has been renamed, emptied or deleted, which the asker cannot know.
    Removed(Name),
    /// This guarded file has a version that the asker lacks.
    Newer(Name),
    /// It is in reach, and will not say. No desk sends this.
    Unknown,
}
