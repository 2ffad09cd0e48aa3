//! What the drive asks of the runtime, and what it reports to people.

use std::sync::Arc;

use rushes_format::{FileRef, MachineId};
use rushes_ledger::{DrivePath, FileId, Name, NameKey, OpId, Outcome, Position, Time};
use serde::{Deserialize, Serialize};

use crate::{Content, DraftId, NodeId, Row, SnapshotId};

/// To be committed in one transaction, in the order in which they were taken.
#[derive(Debug, Default)]
pub struct Writes {
    pub rows: Vec<Row>,
    /// The rows hold news from the hub, so no program may be answered until they are synced.
    pub changes_view: bool,
    /// Bases among the rows that a read has just begun. If a crash may lose the rows and spare the
    /// program, keep these, and give them to [`crate::Drive::recover_first_read`].
    pub first_reads: Vec<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Task {
    /// Watch the folder in the feed, and only then list it, at [`crate::Drive::position`] or
    /// later. Give each page to `handle_page`, or the failure to `handle_listing_failed`.
    List(Wanted),
    /// Ask the hub which folder the file is in, at [`crate::Drive::position`] or later. Answer with
    /// `handle_located` or `handle_unlocated`.
    Locate(FileId),
    /// Have the feed reach this position soon, and say so to `handle_news` even with no news.
    CatchUp(Position),
    /// The folder has left the view.
    Unwatch(FileId),
    /// Answer with `handle_frozen`.
    ListFrozen(FileId, rushes_ledger::FrozenFolder),
    /// Seal it if it is staged, and get a receipt. Answer with `handle_published`, trying until
    /// that is possible. Each must run independently of the others, small ones first.
    Publish {
        source: Source,
        size: u64,
    },
    /// Nothing refers to it any more: stop publishing it, and delete it once the writes taken so
    /// far are synced.
    DropSnapshot(SnapshotId),
    /// Its last writer has gone. Delete it once the writes taken so far are synced.
    DropDraft(DraftId),
    Invalidate(Invalidation),
    /// For whoever has asked with [`crate::Drive::watch_tree`].
    Changed(Box<crate::Line>),
    /// Have that colleague's drive [answer](crate::Drive::answer_colleague). Give the answer, or after a
    /// second its silence, to `handle_colleagues_answer`, with `asked`.
    AskColleague {
        asked: (MachineId, u64),
        question: Arc<crate::LockQuestion>,
    },
    /// Have that desk's drive [answer](crate::Drive::show_to_colleague), and tell `handle_desks_answer`.
    AskDesk {
        desk: MachineId,
        number: u64,
        question: crate::DeskQuestion,
    },
    /// Show it on the desktop.
    Notify(Notice),
    /// The outcome of a [`crate::Drive::request`].
    Answer {
        request: OpId,
        outcome: Outcome,
    },
    /// This machine's save of `content` is now on the hub, which says when it is archived.
    Committed {
        file: FileId,
        content: FileRef,
        is_checkpoint: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wanted {
    pub folder: FileId,
    /// Only this name is needed, so `handle_stretch` may answer.
    pub around: Option<NameKey>,
}

impl From<FileId> for Wanted {
    fn from(folder: FileId) -> Self {
        Self { folder, around: None }
    }
}

/// Content that needs a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Snapshot(SnapshotId),
    Blocks(FileRef),
}

/// Something that the kernel may have cached has changed, other than as the call being made asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Invalidation {
    /// The name has appeared, gone, or now leads to another node or version.
    Name {
        folder: NodeId,
        name: Name,
    },
    Attributes(NodeId),
    /// Anything in the folder may have changed.
    Folder(NodeId),
    /// Another machine has let go of its lock, so a waiter may try again.
    Unlocked(NodeId),
    /// What has been read may not be read again, even through a mapping.
    AllPages,
    /// Programs that watch for it are to be told, once the rest of its batch is done.
    Changed(Box<crate::ShownChange>),
}

/// Something that the person at this workstation should know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub time: Time,
    pub path: DrivePath,
    /// Reads on from the path: "was not written: …".
    pub text: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub online: bool,
    /// Changes that the hub has not decided, held ones included.
    pub queued: u64,
    /// Those held by the hub, or waiting behind one that is.
    pub held: u64,
    pub queued_bytes: u64,
    /// Files that a program has changed and not closed.
    pub open_drafts: u64,
    pub oldest_queued: Option<Time>,
    /// The first few queued changes, held ones first.
    pub changes: Vec<QueuedChange>,
    /// Refused writes among them, oldest first.
    pub notices: Vec<Notice>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueuedChange {
    pub id: OpId,
    pub path: DrivePath,
    /// One word: `save`, `mkdir`, `attributes`, `rename`, `replace` or `delete`.
    pub action: &'static str,
    /// A save's.
    pub content: Option<Content>,
    pub queued: Time,
    pub state: QueuedState,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum QueuedState {
    Uploading,
    Waiting,
    /// Why, in words.
    Held(String),
}
