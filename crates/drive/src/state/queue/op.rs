//! One queued operation.

use std::time::Duration;

use rushes_format::FileRef;
use rushes_ledger::{
    self as ledger, AttributePatch, Attributes, Change, FileId, Hold, OpId, Operation, Place,
    Predecessor, ReservationId, SaveKind, Time,
};
use serde::{Deserialize, Serialize};

use crate::Content;
use crate::state::Slot;
use crate::state::bases::Memory;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Op {
    pub id: OpId,
    pub file: FileId,
    pub action: Action,
    pub reservation: Option<ReservationId>,
    /// The folders that it was under when it was queued, at both ends of a move.
    pub ancestors: Vec<FileId>,
    /// The file that this one's content was moved onto, which must be saved first.
    pub moved_onto: Option<FileId>,
    /// The file whose old content this save keeps. It goes out with that file's next save.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup_of: Option<FileId>,
    /// What had been read at the name that it empties, for the program that refills it. It is gone
    /// from the disk before the operation is sent, so a restart can tell which were still waiting.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vacated: Option<Box<Memory>>,
    /// It also waits for everything queued earlier directly in this folder.
    pub drains: Option<FileId>,
    /// It remakes a folder that the hub has lost. Earlier operations wait for it, so it waits for none.
    #[serde(default)]
    pub goes_first: bool,
    /// When a program made the change, which is also its file's ctime.
    pub queued_ns: i64,
    /// Zero until the hub has decided it.
    #[serde(default)]
    pub decided: Time,
    #[serde(skip)]
    pub progress: Progress,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Action {
    Save(Save),
    MakeFolder {
        place: Place,
        attributes: Attributes,
    },
    SetAttributes {
        base: Option<OpId>,
        patch: AttributePatch,
    },
    /// `version` is what the file held, and `None` for a folder.
    Rename {
        from: Place,
        to: Place,
        version: Option<OpId>,
    },
    Delete {
        from: Place,
        version: Option<OpId>,
    },
    /// The file comes to another's path by a move. It changes nothing in the view.
    Succeed(Predecessor),
    /// A lock or a command. It changes nothing in the view, and is never written to the journal.
    Request(Change),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Save {
    pub base: Option<OpId>,
    pub place: Place,
    pub content: Content,
    pub attributes: Attributes,
    /// `None` for a file that stays on this workstation: its save is never sent.
    pub kind: Option<SaveKind>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<Predecessor>,
    /// Where its program opened the file, if that is not `place`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened_at: Option<Place>,
}

impl Save {
    pub fn new(
        base: Option<OpId>,
        place: Place,
        content: Content,
        attributes: Attributes,
        kind: Option<SaveKind>,
    ) -> Self {
        Self { base, place, content, attributes, kind, predecessor: None, opened_at: None }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Progress {
    /// Only while this is set may it be altered or cancelled. It does not survive a restart, since
    /// the disk may be an old copy of one that went on to send it.
    pub never_sent: bool,
    pub in_flight: bool,
    /// It is not sent before this.
    pub not_before: Option<Duration>,
    /// When it was queued, if it then waited to see whether it was part of a larger save.
    pub delayed_at: Option<Duration>,
    /// Why the hub last put it off.
    pub hold: Option<Hold>,
    /// The version that a save by renaming found at its name.
    pub replaced: Option<OpId>,
    /// When a save that is ready stops waiting for its backups' receipts.
    pub backups_due: Option<Duration>,
}

impl Op {
    pub fn save(&self) -> Option<&Save> {
        match &self.action {
            Action::Save(save) => Some(save),
            _ => None,
        }
    }

    pub fn predecessor(&self) -> Option<Predecessor> {
        match &self.action {
            Action::Save(save) => save.predecessor,
            Action::Succeed(predecessor) => Some(*predecessor),
            _ => None,
        }
    }

    pub fn is_request(&self) -> bool {
        matches!(self.action, Action::Request(_))
    }

    /// Whether programs here can see any effect of it.
    pub fn is_visible(&self) -> bool {
        self.edits() || self.placement().is_some()
    }

    pub fn is_local(&self) -> bool {
        self.save().is_some_and(|save| save.kind.is_none())
    }

    pub fn is_kind(&self, kind: SaveKind) -> bool {
        self.save().is_some_and(|save| save.kind == Some(kind))
    }

    /// Whether it says where its file is: `Some(None)` for nowhere.
    pub fn placement(&self) -> Option<Option<&Place>> {
        match &self.action {
            Action::Save(save) if save.base.is_none() && self.edits() => Some(Some(&save.place)),
            Action::MakeFolder { place, .. } | Action::Rename { to: place, .. } => {
                Some(Some(place))
            }
            Action::Delete { .. } => Some(None),
            _ => None,
        }
    }

    pub fn empties(&self, slot: &Slot) -> bool {
        match &self.action {
            Action::Rename { from, .. } | Action::Delete { from, .. } => Slot::of(from) == *slot,
            _ => false,
        }
    }

    /// Whether it changes its file's content or attributes.
    pub fn edits(&self) -> bool {
        match &self.action {
            Action::Save(save) => save.kind != Some(SaveKind::Unfinished),
            Action::MakeFolder { .. } | Action::SetAttributes { .. } => true,
            _ => false,
        }
    }

    /// The names that it fills or empties, the one that it ends at last.
    pub fn places(&self) -> impl Iterator<Item = &Place> {
        let (from, to) = match &self.action {
            Action::Save(save) => (save.opened_at.as_ref(), Some(&save.place)),
            Action::MakeFolder { place, .. } => (None, Some(place)),
            Action::Rename { from, to, .. } => (Some(from), Some(to)),
            Action::Delete { from, .. } => (Some(from), None),
            Action::SetAttributes { .. } | Action::Succeed(_) | Action::Request(_) => (None, None),
        };
        from.into_iter().chain(to)
    }

    /// The hub has said that `from` is another name for `into`.
    pub fn follow_alias(&mut self, from: FileId, into: FileId) {
        let mut ids = vec![&mut self.file];
        ids.extend(self.ancestors.iter_mut().chain(&mut self.moved_onto).chain(&mut self.drains));
        match &mut self.action {
            Action::Save(Save { place, opened_at, .. }) => {
                ids.extend(opened_at.iter_mut().chain([place]).map(|place| &mut place.folder))
            }
            Action::MakeFolder { place, .. } | Action::Delete { from: place, .. } => {
                ids.push(&mut place.folder)
            }
            Action::Rename { from, to, .. } => ids.extend([&mut from.folder, &mut to.folder]),
            Action::SetAttributes { .. } | Action::Succeed(_) | Action::Request(_) => {}
        }
        ids.into_iter().filter(|id| **id == from).for_each(|id| *id = into);
    }

    /// `sealed` is what a staged or borrowed content was published as. `None` if it cannot be sent.
    pub fn operation(&self, sealed: Option<FileRef>) -> Option<Operation> {
        let file = self.file;
        let change = match self.action.clone() {
            Action::Save(Save {
                base,
                place,
                content,
                attributes,
                kind,
                predecessor,
                opened_at,
            }) => {
                let content = match content {
                    Content::Folder => ledger::Content::Folder,
                    Content::Empty => ledger::Content::Empty,
                    Content::Symlink(target) => ledger::Content::Symlink(target),
                    Content::Blocks(_) | Content::Staged { .. } => ledger::Content::Blocks(sealed?),
                };
                let save = ledger::Save::new(file, base, place, content, attributes);
                ledger::Save { kind: kind?, predecessor, opened_at, ..save }.into()
            }
            Action::MakeFolder { place, attributes } => {
                Change::MakeFolder { folder: file, place, attributes }
            }
            Action::SetAttributes { base, patch } => Change::SetAttributes { file, base, patch },
            Action::Rename { from, to, .. } => Change::Rename { file, from, to },
            Action::Delete { version, from } => {
                Change::Delete { file, base: version, from: Some(from) }
            }
            Action::Succeed(predecessor) => Change::Succeed { file, predecessor },
            Action::Request(change) => change,
        };
        Some(Operation { id: self.id, reservation: self.reservation, change })
    }
}
