//! Files that programs have open for writing.
//!
//! A draft that has been changed has a row, so a crash loses neither its last `close` nor the
//! knowledge of whose its bytes are. Handles die with the process.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_ledger::{Attributes, FileId, OpId, Place, Predecessor, ReservationId};
use serde::{Deserialize, Serialize};

use super::Slot;
use super::table::Table;
use crate::{Caller, DraftId, HandleId, ProcessId, Saved};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub file: FileId,
    pub place: Place,
    pub attachment: Attachment,
    /// What its next save names as its base.
    pub base: Option<OpId>,
    /// What its first save names, if its name was emptied here before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<Predecessor>,
    /// The id of its next save, drawn ahead so that an old copy of this disk repeats that save
    /// instead of making another.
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Attachment {
    /// Only the draft gives the file its name: no save of it is queued yet.
    Introduces,
    Attached,
    /// The file was unlinked or replaced here while it was open.
    Detached,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub saved: Saved,
    pub modified_ns: i64,
}

#[derive(Debug, Default)]
pub(crate) struct Live {
    /// The version that its bytes grew from. It differs from the base if a program writes without
    /// having read that version.
    pub grown_from: Option<OpId>,
    pub handles: BTreeSet<HandleId>,
    /// Who has changed it since its last save.
    pub authors: Vec<Caller>,
    pub changes: u64,
    /// How many changes its last save held.
    pub changes_saved: u64,
    /// Something other than the open itself has changed it since its last save.
    pub written: bool,
    /// Its old content was thrown away, so half of the new is worse than none.
    pub replacing: bool,
    /// A writer that died. After a crash, it is not known which.
    pub killed: Option<ProcessId>,
    pub tickets: u32,
    /// A descriptor was closed and made no save. Until then, readers wait for the release.
    pub closing_until: Option<Duration>,
    pub changed_ns: i64,
}

impl Draft {
    /// Its writer died while replacing the file's content.
    pub fn is_abandoned(&self) -> bool {
        self.live.killed.is_some() && self.live.replacing
    }
}

/// Why a snapshot was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Mark,
    Send,
    Unfinished,
}

#[derive(Debug)]
pub(crate) struct Handle {
    pub draft: DraftId,
    pub opener: Caller,
    /// What the opener last read, if that is older than what it opened, until it reads again.
    pub outdated_base: Option<(OpId, Option<Predecessor>)>,
    /// The opener has closed a descriptor.
    pub flushed: bool,
    /// Other processes that have written through it; `None` stands for the kernel's writeback.
    pub writers: BTreeSet<Option<ProcessId>>,
}

#[derive(Default)]
pub(crate) struct Drafts {
    pub all: Table<b'd', DraftId, Draft>,
    pub handles: BTreeMap<HandleId, Handle>,
    /// Oldest first. Detached drafts are in neither index.
    by_file: BTreeMap<FileId, Vec<DraftId>>,
    pub introduced: BTreeMap<Slot, FileId>,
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

    /// For changes to its file, place or attachment.
    pub fn relink(&mut self, id: DraftId, change: impl FnOnce(&mut Draft)) {
        self.unindex(id);
        if let Some(draft) = self.all.edit(&id) {
            change(draft);
        }
        self.index(id);
    }

    /// The hub will never hear of `file`, so what its open handles write has no history to go to.
    pub fn orphan(&mut self, file: FileId) {
        let ids = self.all.iter().filter(|(_, draft)| draft.file == file).map(|(id, _)| *id);
        for id in ids.collect::<Vec<_>>() {
            self.relink(id, |draft| draft.base = None);
        }
    }

    pub fn ids_of(&self, file: FileId) -> Vec<DraftId> {
        self.by_file.get(&file).cloned().unwrap_or_default()
    }

    /// Newest first.
    pub fn of(&self, file: FileId) -> impl Iterator<Item = (DraftId, &Draft)> {
        let ids = self.by_file.get(&file).into_iter().flatten().rev();
        ids.map(|id| (*id, &self.all[id]))
    }

    pub fn introducing(&self, file: FileId) -> Option<&Draft> {
        self.of(file).map(|(_, draft)| draft).find(|it| it.attachment == Attachment::Introduces)
    }

    fn index(&mut self, id: DraftId) {
        let Some(draft) = self.all.get(&id) else { return };
        if draft.attachment != Attachment::Detached {
            self.by_file.entry(draft.file).or_default().push(id);
        }
        if draft.attachment == Attachment::Introduces {
            self.introduced.insert(Slot::of(&draft.place), draft.file);
        }
    }

    fn unindex(&mut self, id: DraftId) {
        let Some(draft) = self.all.get(&id) else { return };
        if let Some(ids) = self.by_file.get_mut(&draft.file) {
            ids.retain(|other| *other != id);
            if ids.is_empty() {
                self.by_file.remove(&draft.file);
            }
        }
        if draft.attachment == Attachment::Introduces {
            self.introduced.remove(&Slot::of(&draft.place));
        }
    }
}
