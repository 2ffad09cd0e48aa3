//! Files that programs have open for writing.
//!
//! A draft that has been changed has a row, so a crash loses neither its last `close` nor the
//! knowledge of whose its bytes are. Handles die with the process.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_ledger::{Attributes, Base, FileId, OpId, Place, Purpose, ReservationId, Spot};
use serde::{Deserialize, Serialize};

use super::behind::Guarded;
use super::table::Table;
use crate::{Caller, DraftId, HandleId, NodeId, ProcessId, Saved, Settings};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub node: NodeId,
    /// As in [`super::queue::Op::file`].
    pub file: FileId,
    /// Where it will be saved. Only a rename made on this workstation changes that.
    pub place: Place,
    pub attachment: Attachment,
    /// That of its next save.
    pub basis: Basis,
    /// It stays on this workstation.
    pub is_local: bool,
    /// The id of its next save.
    pub next_save: OpId,
    pub attributes: Attributes,
    pub uid: u32,
    pub reservation: Option<ReservationId>,
    /// A save that `close` made durable, which goes out when the last writer has gone.
    pub mark: Option<Mark>,
    /// It differs from its last save.
    pub dirty: bool,
    #[serde(skip)]
    pub live: Live,
}

/// What the hub is told of how a save came about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Basis {
    pub base: Base,
    /// The folder that `base` was read in, if another has taken its path.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced: Option<FileId>,
    pub purpose: Purpose,
}

impl Basis {
    pub fn knows_no_file(&self) -> bool {
        self.base == Base::Nothing || self.base.is_unread()
    }
}

impl From<Base> for Basis {
    fn from(base: Base) -> Self {
        Self { base, replaced: None, purpose: Purpose::Edit }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Attachment {
    /// It was created at an empty name, and no save of it is queued yet.
    Introduces {
        /// It stands for a file that a colleague has taken from there, so half of it is no save.
        has_lost_file: bool,
    },
    Attached,
    /// It was unlinked or replaced here while it was open.
    Detached {
        /// False for scratch space: a new file that its own program has removed.
        is_kept: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub saved: Saved,
    pub modified_ns: i64,
    pub purpose: Purpose,
    /// As in [`rushes_ledger::Put`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cut_short: bool,
}

impl Mark {
    pub fn edit(saved: Saved, modified_ns: i64) -> Self {
        Self { saved, modified_ns, purpose: Purpose::Edit, is_cut_short: false }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Live {
    /// The version that its bytes grew from. It differs from the base if a program writes without
    /// having read that version.
    pub grown_from: Option<OpId>,
    /// That version is not empty.
    pub grew_from_content: bool,
    pub handles: BTreeSet<HandleId>,
    /// Who has changed it since its last save.
    pub authors: Vec<Caller>,
    /// Those of them that have done more than open it.
    pub writers: BTreeSet<ProcessId>,
    /// The authors of its last save, and their ancestors.
    pub saved_by: Vec<ProcessId>,
    /// So they may not know what its name is.
    pub was_renamed: bool,
    pub changes: u64,
    /// How many changes its last save held.
    pub changes_saved: u64,
    /// Something other than the open itself has changed it since its last save.
    pub written: bool,
    /// Its old content was thrown away, so half of the new is worse than none.
    pub replacing: bool,
    /// It was made to refill a name, so the file that the name shows is not its own.
    pub is_refill: bool,
    /// A renderer created it, so while it is empty it is a placeholder, whatever its base.
    pub claims_frame: bool,
    /// The version whose removal it took back, if its user had another. A placeholder removes that.
    pub removed_unread: Option<OpId>,
    /// A writer that died. After a crash, it is not known which.
    pub killed: Option<ProcessId>,
    pub tickets: u32,
    /// A descriptor was closed and made no save. Until then, readers wait for the release.
    pub closing_until: Option<Duration>,
    pub changed_ns: i64,
}

impl Draft {
    pub fn is_new(&self) -> bool {
        matches!(self.attachment, Attachment::Introduces { .. })
    }

    pub fn is_detached(&self) -> bool {
        matches!(self.attachment, Attachment::Detached { .. })
    }

    /// What it holds can become a version: it has a name, and no writer died while replacing it.
    pub fn can_be_saved(&self) -> bool {
        let is_spoilt = self.live.killed.is_some() && self.live.replacing;
        !self.is_detached() && !is_spoilt
    }

    /// It holds writes that can be no version, and belong in history as unfinished.
    pub fn needs_keeping(&self) -> bool {
        self.dirty && self.live.written && !self.can_be_saved() && self.has_history()
    }

    /// A handle makes its first change. A draft is current only if all its writers are, so if they
    /// know different versions, its base is none: whichever the hub has, one of them has missed it.
    pub fn add_writer(&mut self, Unread { basis, current }: Unread) {
        let (Base::Edited(known) | Base::Refilled(known)) = self.basis.base else {
            self.basis = if current.is_none() { basis } else { self.basis };
            return;
        };
        let disagrees = match current {
            // Unless a save of this draft has superseded what it opened.
            Some(opened) => opened != known && basis.base.version() == self.live.grown_from,
            None => self.dirty && basis.base.version() != Some(known),
        };
        if disagrees {
            self.basis.base = match self.basis.base {
                Base::Edited(_) => Base::Edited(OpId::NONE),
                _ => Base::Refilled(OpId::NONE),
            };
        } else if current.is_none_or(|it| self.basis.base == Base::Edited(it)) {
            self.basis = basis;
        }
    }

    /// Whatever another program has written into a renderer's draft is no render.
    pub fn purpose(&self, settings: &Settings) -> Purpose {
        let is_render = |it: &Caller| settings.is_render(&it.program, &self.place.name);
        if self.live.authors.iter().all(is_render) { self.basis.purpose } else { Purpose::Edit }
    }

    /// Whether `author` is a renderer that has only made this new frame empty, and another program
    /// has written it before that could be saved as a placeholder.
    pub fn is_only_claimed_by(&self, author: &Caller, settings: &Settings) -> bool {
        (self.live.claims_frame || self.is_new())
            && settings.is_render(&author.program, &self.place.name)
            && !self.live.writers.is_empty()
            && !self.live.writers.contains(&author.process)
    }

    pub fn has_history(&self) -> bool {
        !self.is_local && self.attachment != Attachment::Detached { is_kept: false }
    }
}

/// Why a snapshot was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Occasion {
    Mark,
    Send,
    Unfinished,
}

#[derive(Debug)]
pub(crate) struct Handle {
    pub draft: DraftId,
    pub opener: Caller,
    /// Until it reads or first changes the draft.
    pub unread: Option<Unread>,
    pub guarded: Guarded,
    /// The opener has closed a descriptor.
    pub flushed: bool,
    /// Other processes that have written through it; `None` stands for the kernel's writeback.
    pub writers: BTreeSet<Option<ProcessId>>,
}

/// What a handle's changes are built on if it makes them without reading.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Unread {
    pub basis: Basis,
    /// The version that it opened, if the basis agrees with that. Another writer's save supersedes it.
    pub current: Option<OpId>,
}

#[derive(Default)]
pub(crate) struct Drafts {
    pub all: Table<b'D', DraftId, Draft>,
    pub handles: BTreeMap<HandleId, Handle>,
    /// Oldest first, detached ones included.
    pub by_spot: BTreeMap<Spot, Vec<DraftId>>,
    /// Those that are not detached.
    by_node: BTreeSet<(NodeId, DraftId)>,
}

impl Drafts {
    pub fn rebuild(&mut self) {
        for id in self.all.keys().copied().collect::<Vec<_>>() {
            self.index(id);
        }
    }

    pub fn insert(&mut self, id: DraftId, draft: Draft) {
        if draft.dirty {
            self.all.insert(id, draft);
        } else {
            self.all.insert_volatile(id, draft);
        }
        self.index(id);
    }

    pub fn remove(&mut self, id: DraftId) {
        self.unindex(id);
        self.all.remove(&id);
    }

    /// For changes to its node, place or attachment.
    pub fn relink(&mut self, id: DraftId, change: impl FnOnce(&mut Draft)) {
        self.unindex(id);
        if let Some(draft) = self.all.edit(&id) {
            change(draft);
        }
        self.index(id);
    }

    pub fn ids_at(&self, spot: &Spot) -> Vec<DraftId> {
        self.by_spot.get(spot).cloned().unwrap_or_default()
    }

    /// Newest first, and none that is detached.
    pub fn at(&self, spot: &Spot) -> impl Iterator<Item = (DraftId, &Draft)> + use<'_> {
        let ids = self.by_spot.get(spot).into_iter().flatten().rev();
        ids.map(|id| (*id, &self.all[id])).filter(|(_, draft)| !draft.is_detached())
    }

    pub fn ids_of(&self, node: NodeId) -> Vec<DraftId> {
        self.of(node).map(|(id, _)| id).collect()
    }

    /// Newest first, and none that is detached.
    pub fn of(&self, node: NodeId) -> impl Iterator<Item = (DraftId, &Draft)> {
        let pairs = self.by_node.range((node, DraftId(0))..=(node, DraftId(u64::MAX)));
        pairs.rev().map(|(_, id)| (*id, &self.all[id]))
    }

    fn index(&mut self, id: DraftId) {
        let Some(draft) = self.all.get(&id) else { return };
        self.by_spot.entry(draft.place.spot()).or_default().push(id);
        self.by_node.extend((!draft.is_detached()).then_some((draft.node, id)));
    }

    fn unindex(&mut self, id: DraftId) {
        let Some(draft) = self.all.get(&id) else { return };
        self.by_node.remove(&(draft.node, id));
        let spot = draft.place.spot();
        if let Some(ids) = self.by_spot.get_mut(&spot) {
            ids.retain(|other| *other != id);
            if ids.is_empty() {
                self.by_spot.remove(&spot);
            }
        }
    }
}
