//! Files that programs have open for writing.
//!
//! A draft that has been changed has a row, so a crash loses neither its last `close` nor the
//! knowledge of whose its bytes are. Handles die in a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_ledger::{
    Attributes, Base, FileId, InRun, OpId, Place, Proof, Purpose, ReservationId, Spot,
};
use rushes_rows::Table;
use serde::{Deserialize, Serialize};

use super::writers::{Handle, Unsaved};
use crate::sqlite::LogReach;
use crate::{Caller, Content, DraftId, HandleId, NodeId, ProcessId, Reach, Saved, Settings};

#[derive(Debug, Serialize, Deserialize)]
pub struct Draft {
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
    /// A save that `close` made durable, which goes out when its writer has gone.
    pub mark: Option<Mark>,
    /// It differs from its last save.
    pub dirty: bool,
    /// A renderer and another program have both had it open.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_painted: bool,
    /// A second Unix user who has opened it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other_uid: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prepared: Option<Prepared>,
    /// Its last save was a checkpoint.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_growing: bool,
    /// For a resource fork, as in [`rushes_ledger::Submission`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_seen: Option<OpId>,
    /// Its last queued save said that its writer still had the file.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_open: bool,
    /// It is a database that has been written with no journal since its last save. So nothing shows
    /// whether that was a commit, or half of one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_hold_commits: bool,
    /// As in [`rushes_ledger::Submission`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project: Option<FileId>,
    /// What its replacement took the place of, if that was sent before it was known to be whole.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced: Option<Content>,
    /// For a database with a write-ahead log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log: Option<Box<LogReach>>,
    /// For a database, its last save that the hub has. A colleague's version may take that one's place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committed: Option<Box<Saved>>,
    #[serde(skip)]
    pub live: Live,
}

/// A database as it will be if a transaction on another disk commits, or a file as it will be if
/// Samba answers an unlock.
#[derive(Debug, Serialize, Deserialize)]
pub struct Prepared {
    pub content: Content,
    #[serde(with = "serde_bytes")]
    pub evidence: Vec<u8>,
}

/// What the hub is told of how a save came about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    pub base: Base,
    /// The folder that `base` was read in, if another has taken its path.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced: Option<FileId>,
    pub purpose: Purpose,
    /// It may replace what its writer had missed, and leaves nothing of that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub starts_afresh: bool,
    /// As in [`Proof`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub refills_own_move: bool,
}

impl Basis {
    /// The same, for a save that must not follow a rename.
    pub fn staying(self) -> Self {
        Self { base: self.base.staying(), ..self }
    }

    pub fn knows_no_file(&self) -> bool {
        self.base == Base::Nothing || self.base.is_unread()
    }
}

impl From<Base> for Basis {
    fn from(base: Base) -> Self {
        Self {
            base,
            replaced: None,
            purpose: Purpose::Edit,
            starts_afresh: false,
            refills_own_move: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attachment {
    /// It was created at an empty name, and no save of it is queued yet.
    Introduces {
        /// It stands for a file that a colleague or its own program took from there, so half of it is no save.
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
pub struct Mark {
    pub saved: Saved,
    pub modified_ns: i64,
    pub purpose: Purpose,
    /// As in [`rushes_ledger::Put`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cut_short: bool,
    #[serde(default, skip_serializing_if = "Proof::is_blank")]
    pub proof: Proof,
    /// Its `close` may not have been the end of the replacement.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_doubtful: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub growth: Option<InRun>,
}

impl Mark {
    pub fn edit(saved: Saved, modified_ns: i64) -> Self {
        Self {
            saved,
            is_doubtful: false,
            growth: None,
            modified_ns,
            purpose: Purpose::Edit,
            is_cut_short: false,
            proof: Proof::default(),
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Live {
    /// The version that its bytes grew from. It differs from the base if a program writes without
    /// having read that version.
    pub grown_from: Option<OpId>,
    /// How much of that its unsaved changes have taken away.
    pub reach: Option<Reach>,
    /// The open that created the file appends.
    pub is_log: bool,
    pub lost_unread: crate::LostUnread,
    /// It has had two writers at once.
    pub was_shared: bool,
    /// Who has renamed it, unsaved, to the name of its next save.
    pub renamer: Option<Caller>,
    /// That version is not empty.
    pub grew_from_content: bool,
    /// The version that it was opened on, if a colleague wrote that.
    pub colleagues: Option<OpId>,
    /// The last version that a writer has built on, and that was not its own party's work.
    pub anothers: Option<OpId>,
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
    /// The writer whose `close` made its mark.
    pub marked_by: Option<HandleId>,
    /// The writer who still had the file as its mark or its last save was made.
    pub opened_by: Option<HandleId>,
    /// Set if all that the mark did was to empty the file.
    pub emptied: Option<Emptied>,
    pub ground: Option<Ground>,
    /// It holds half of a replacement whose writer has gone.
    pub is_spoilt: bool,
    /// The writer through which stores to a mapping were refused, since its last save.
    pub stores_lost_by: Option<HandleId>,
    /// It was made to refill a name, so the file that the name shows is not its own.
    pub is_refill: bool,
    /// Its program had emptied its name, too long before to take that back.
    pub is_late_refill: bool,
    /// That version, if it was removed here and this is no part of a save, but a new file in its place.
    pub hides: Option<OpId>,
    /// A renderer created it, so while it is empty it is a placeholder, whatever its base.
    pub claims_frame: bool,
    /// The version whose removal it took back, if its user had another. A placeholder removes that.
    pub removed_unread: Option<OpId>,
    /// A writer that was cut short since its last save. After a crash, it is not known which.
    pub killed: Option<ProcessId>,
    /// It is filling a new file in a live folder. See [`rushes_ledger::Run::recording`].
    pub recording: Option<OpId>,
    pub tickets: u32,
    /// A release is due or under way that will make a save. Until then, readers wait for it.
    pub closing_until: Option<Duration>,
    pub changed_ns: i64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Emptied {
    /// What the draft had grown from.
    pub version: Option<OpId>,
    /// A marker has been put off for as long as a client has to fill the file.
    pub delays_marker: bool,
    /// That time is up.
    pub is_overdue: bool,
}

/// The file as it would be if the replacements that are under way had not begun.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ground {
    pub bytes: DraftId,
    /// The number of its latest change, unless that is saved.
    pub change: Option<u64>,
    /// It has unsaved changes that the draft has lost.
    pub is_wiped: bool,
}

impl Draft {
    pub fn is_new(&self) -> bool {
        matches!(self.attachment, Attachment::Introduces { .. })
    }

    pub fn is_detached(&self) -> bool {
        matches!(self.attachment, Attachment::Detached { .. })
    }

    /// A handle makes its first change. A draft is current only if all its writers are, so if they
    /// know different versions, its base is none: whichever the hub has, one of them has missed it.
    pub fn add_writer(&mut self, unread: Unread) {
        let starts_afresh = self.basis.starts_afresh || unread.basis.starts_afresh;
        self.agree_on_base(unread);
        self.basis.starts_afresh = starts_afresh;
    }

    fn agree_on_base(&mut self, Unread { basis, current }: Unread) {
        let (Base::Edited(known) | Base::Refilled(known) | Base::Vacated(known)) = self.basis.base
        else {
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
pub enum Occasion {
    Mark,
    Send,
    Unfinished,
}

/// Which bytes a snapshot is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Whole,
    Ground,
    /// One writer's, which leave the others' changes unsaved.
    Own,
}

/// What a handle's changes are built on if it makes them without reading.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unread {
    pub basis: Basis,
    /// The version that it opened, if the basis agrees with that. Another writer's save supersedes it.
    pub current: Option<OpId>,
}

#[derive(Default)]
pub struct Drafts {
    pub all: Table<b'D', DraftId, Draft>,
    pub handles: BTreeMap<HandleId, Handle>,
    /// Oldest first, detached ones included.
    pub by_spot: BTreeMap<Spot, Vec<DraftId>>,
    /// Those that are not detached.
    by_node: BTreeSet<(NodeId, DraftId)>,
}

impl Drafts {
    /// How long the draft's readers wait for a release.
    pub fn awaited_until(&self, id: DraftId) -> Option<Duration> {
        self.all.get(&id).and_then(|it| it.live.closing_until.max(self.doubted_until(it)))
    }

    /// `None` unless the draft's last save may prove to be a lost client's.
    pub fn doubted_until(&self, draft: &Draft) -> Option<Duration> {
        self.handles.get(&draft.live.marked_by?)?.doubted_until
    }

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

    /// The writers that are replacing its content. One that has been withdrawn is only waiting to go.
    pub fn replacers(&self, id: DraftId) -> impl Iterator<Item = HandleId> {
        let handles = self.all[&id].live.handles.iter().copied();
        let is_replacing = |it: &Unsaved| it.is_replacing && !it.is_withdrawn;
        handles.filter(move |it| is_replacing(&self.handles[it].unsaved))
    }

    pub fn is_being_replaced(&self, id: DraftId) -> bool {
        self.replacers(id).next().is_some()
    }

    /// Whether anything but half of a replacement can still come of it.
    pub fn can_be_joined(&self, id: DraftId) -> bool {
        let live = &self.all[&id].live;
        let is_doomed = |it: &HandleId| self.handles[it].unsaved.is_cut_short();
        !live.is_spoilt && (live.handles.is_empty() || !live.handles.iter().all(is_doomed))
    }

    /// A new file has come to stand for another. If that had content, its writers are replacing it.
    pub fn refill(&mut self, id: DraftId, had_content: bool) {
        let draft = &self.all[&id];
        for handle in &draft.live.handles {
            let Some(Handle { unsaved, .. }) = self.handles.get_mut(handle) else { continue };
            unsaved.is_replacing = had_content && !draft.is_local && unsaved.change.is_some();
            unsaved.is_blank |= !unsaved.is_written;
        }
    }

    /// The draft that has these bytes, as its own or kept aside for one of its writers.
    pub fn keeping(&self, bytes: DraftId) -> Option<(&DraftId, &Draft)> {
        let has_them_aside = |(_, draft): &(&DraftId, &Draft)| {
            draft.live.ground.as_ref().is_some_and(|it| it.bytes == bytes)
                || draft.live.handles.iter().any(|it| self.handles[it].aside == Some(bytes))
        };
        self.all.get_key_value(&bytes).or_else(|| self.all.iter().find(has_them_aside))
    }

    pub fn ground_mut(&mut self, id: DraftId) -> Option<&mut Ground> {
        self.all.edit_volatile(&id)?.live.ground.as_mut()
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
