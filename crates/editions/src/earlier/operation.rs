//! Commands as earlier editions logged them.

use std::time::Duration;

use rushes_format::Receipt;
use serde::Deserialize;

use rushes_ledger::{
    Actor, AttributePatch, Attributes, Content, FileId, Keep, LockMode, OpId, Place, ReservationId,
    SaveKind,
};

/// Every other command has kept its form.
#[derive(Deserialize)]
pub enum Command {
    Submit { actor: Actor, submissions: Vec<Submission> },
}

/// Once it may have been sent it is never altered: the hub answers a repeat with the first verdict.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Operation {
    pub id: OpId,
    /// The reservation that the work was done under. If it has ended, a save or a delete becomes
    /// a conflict even on a current base.
    pub reservation: Option<ReservationId>,
    pub change: Change,
}

/// One attempt at an operation. Only `operation` is its identity; the rest may differ each time.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Submission {
    pub operation: Operation,
    /// For a save of [`Content::Blocks`], unless that is the content of its base. The hub's service
    /// removes a store receipt whose proof is wrong.
    pub receipt: Option<Receipt>,
    /// Operations, still undecided as far as the sender knows, that must be decided first. Within
    /// one batch it is not needed: whatever shares a file, name or folder with a held one waits.
    pub after: Vec<OpId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub enum Change {
    Save(Box<Save>),
    /// Merges with a folder already at that name. Beside a file, it takes a spare name.
    MakeFolder {
        folder: FileId,
        place: Place,
        attributes: Attributes,
    },
    /// Makes no version; the last writer wins. A time meant for `base` is not put on other content.
    SetAttributes {
        file: FileId,
        base: Option<OpId>,
        patch: AttributePatch,
    },
    /// To a name that the sender saw free; replacing a file is a [`Save`] and a `Delete`.
    /// Refused if the file is no longer at `from`. If another file has taken `to`, this one becomes
    /// a side of it.
    Rename {
        file: FileId,
        from: Place,
        to: Place,
    },
    /// To the trash. An outdated `base` makes a conflict. A folder needs no base, and must be empty.
    Delete {
        file: FileId,
        base: Option<OpId>,
        /// Where its author saw it. Refused if it has been deleted there and is back elsewhere.
        #[serde(default)]
        from: Option<Place>,
    },
    /// `file` takes its predecessor's path by a move, its own or a folder's. It becomes a conflict
    /// if a [`Save`] with this predecessor would have, and is otherwise left as it is.
    Succeed {
        file: FileId,
        predecessor: Predecessor,
    },
    /// Covers only the sides in `seen`, and only while `current` is the file's `made_by`.
    Resolve {
        file: FileId,
        current: OpId,
        seen: Vec<OpId>,
        keep: Keep,
    },
    /// Makes history item `version` current, bringing the file and its folders back from the trash
    /// if need be. Refused unless `base` is current; `None` means that the file is in the trash.
    Restore {
        file: FileId,
        version: u64,
        base: Option<OpId>,
    },
    /// For `term` from now. If the sender holds exactly this scope, extends it, never shortening.
    Reserve {
        scope: FileId,
        term: Duration,
    },
    Release {
        reservation: ReservationId,
    },
    /// An advisory whole-file lock between machines, for [`rushes_ledger::limits::LOCK_LEASE`]. Locking
    /// again changes the mode. Refused as stale if `base` is given and is not current.
    Lock {
        file: FileId,
        mode: LockMode,
        base: Option<OpId>,
    },
    Unlock {
        file: FileId,
    },
    /// Restarts the leases. Its verdict is not recorded, so one id may be sent many times.
    RenewLocks {
        files: Vec<FileId>,
    },
}

/// Every way of putting content at a name, creation and symlinks included.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Save {
    pub file: FileId,
    /// The operation that made the version which the program read, queued or committed; `None` to
    /// create. Naming the file's own deletion brings it back with no conflict.
    pub base: Option<OpId>,
    /// Where its author sees the file, or creates it. A save never moves a live file.
    pub place: Place,
    pub content: Content,
    pub attributes: Attributes,
    pub kind: SaveKind,
    /// Set on the first save at a name that its author's workstation has emptied.
    #[serde(default)]
    pub predecessor: Option<Predecessor>,
    /// Where its program opened the file, if someone else has moved it since.
    #[serde(default)]
    pub opened_at: Option<Place>,
}

/// The file that had a new file's path until its author's workstation deleted or moved it. If
/// another workstation has saved it since `base`, the new file is a conflict with that content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Predecessor {
    pub file: FileId,
    /// What the program last read or saved at that path.
    pub base: OpId,
    /// The folder that it had the path in, if another folder has replaced that one.
    #[serde(default)]
    pub folder: Option<FileId>,
}

impl Save {
    /// The name by which its program knew the file.
    pub fn known_as(&self) -> &Place {
        self.opened_at.as_ref().unwrap_or(&self.place)
    }
}
