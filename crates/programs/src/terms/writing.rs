//! What the runtime tells of a writer, and what the drive asks it to do with a draft's bytes.

use crate::{Content, DraftId, ProcessId};

/// One `close` of a descriptor, by the process that closed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flush {
    pub process: ProcessId,
    pub ending: Ending,
    pub hold: Hold,
}

/// What is ending a process's work before its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ending {
    #[default]
    None,
    Killed,
    /// By SIGTERM, as a program ends its helpers. A fork has run no program of its own.
    Stopped {
        is_fork: bool,
        /// A script has started it with `&`.
        is_background: bool,
    },
    /// It serves a client, which has gone.
    Disconnected,
}

/// What still holds the open file after a `close`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    Unknown,
    /// Nothing of that process's.
    Nothing,
    /// Nothing of that process's, but a program that it has started has the file.
    Child,
    /// Nothing of that process's, but its client may prove to have gone.
    Provisional,
    /// It may have another descriptor, or none.
    Doubtful,
    Descriptor,
    Mapping,
    /// The process is a command of this script, which is not the opener.
    Parent(ProcessId),
}

/// What a copy starts as.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Start {
    Draft(DraftId),
    Saved(Content),
}

/// What a change does to the bytes that a draft has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Touch {
    Adding,
    /// Or cutting some of them off.
    Overwriting,
    Emptying,
}

impl Touch {
    /// For a change from `offset` on, to a draft of `len` bytes.
    pub fn at(offset: u64, len: u64) -> Self {
        if offset < len { Self::Overwriting } else { Self::Adding }
    }
}

/// What must go with a change to a shared draft.
#[must_use]
#[derive(Debug, Default)]
pub struct Routing {
    /// Make these first. Each is kept like a draft, until `Task::DropDraft`.
    pub copies: Vec<(DraftId, Start)>,
    /// Make the same change to this.
    pub also: Option<DraftId>,
}

/// How a shared draft is rid of a replacement that was cut short.
#[must_use]
#[derive(Debug)]
pub struct Withdrawal {
    /// As in [`Routing`].
    pub copies: Vec<(DraftId, Start)>,
    /// What the draft must hold afterwards.
    pub back_to: Start,
}
