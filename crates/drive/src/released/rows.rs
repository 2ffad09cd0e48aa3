//! The rows of queue formats 1 and 2, as far as their conversion needs them. They never change.

use rushes_ledger::{
    AttributePatch, Attributes, FileId, OpId, Place, ReservationId, SaveKind, Time,
};
use serde::{Deserialize, Serialize};

use crate::Saved;

#[derive(Serialize, Deserialize)]
pub(super) struct Op {
    pub id: OpId,
    pub file: FileId,
    pub action: Action,
    pub reservation: Option<ReservationId>,
    pub ancestors: Vec<FileId>,
    /// The file that this one's content was moved onto, which must be saved first.
    pub moved_onto: Option<FileId>,
    pub drains: Option<FileId>,
    #[serde(default)]
    pub goes_first: bool,
    pub queued_ns: i64,
    #[serde(default)]
    pub decided: Time,
}

/// A `base` or a `version` is `None` for a folder.
#[derive(Serialize, Deserialize)]
pub(super) enum Action {
    Save(Save),
    MakeFolder { place: Place, attributes: Attributes },
    SetAttributes { base: Option<OpId>, patch: AttributePatch },
    Rename { from: Place, to: Place, version: Option<OpId> },
    Delete { from: Place, version: Option<OpId> },
    Succeed(Predecessor),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Save {
    /// `None` for a new file.
    pub base: Option<OpId>,
    pub place: Place,
    pub content: crate::Content,
    pub attributes: Attributes,
    pub kind: Option<SaveKind>,
    pub predecessor: Option<Predecessor>,
    /// Where its program opened the file, if a colleague had moved it to `place` since.
    pub opened_at: Option<Place>,
}

/// The file that had a new file's path, and what the program had read of it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Predecessor {
    pub file: FileId,
    pub base: OpId,
    /// Its folder, if another has replaced that.
    pub folder: Option<FileId>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Draft {
    pub file: FileId,
    pub place: Place,
    pub attachment: Attachment,
    pub base: Option<OpId>,
    pub predecessor: Option<Predecessor>,
    pub next_save: OpId,
    pub attributes: Attributes,
    pub uid: u32,
    pub reservation: Option<ReservationId>,
    pub mark: Option<Mark>,
    pub dirty: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Attachment {
    Introduces,
    Attached,
    Detached,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Mark {
    pub saved: Saved,
    pub modified_ns: i64,
}
