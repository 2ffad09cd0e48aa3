//! All that the rules may see of a drive. They can change nothing there but drafts.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

use rushes_format::MachineId;
use rushes_ledger::{
    Attributes, Base, DrivePath, Entry, FileId, Name, NameKey, OpId, Place, Proof, Purpose, Seen,
    Spot,
};

use crate::{
    Attachment, Content, Draft, DraftId, Drafts, NodeId, ProcessId, Programs, Saved, Settings,
};

/// The rules are methods of this.
pub type Judge = dyn View;

pub trait View {
    fn machine(&self) -> MachineId;
    fn settings(&self) -> &Settings;
    fn programs(&self) -> &Programs;
    fn programs_mut(&mut self) -> &mut Programs;
    fn drafts(&self) -> &Drafts;
    fn drafts_mut(&mut self) -> &mut Drafts;
    fn new_draft_id(&mut self) -> DraftId;
    fn drop_bytes(&mut self, id: DraftId);

    // The tree as programs see it.
    fn shown_at(&self, spot: &Spot) -> Option<Shown>;
    fn shown_as(&self, node: NodeId) -> Option<Shown>;
    fn file_of(&self, node: NodeId) -> Option<FileId>;
    /// Moves `spot` to the next name in its folder, if there is one.
    fn next_name(&self, spot: &mut Spot) -> bool;
    fn place_of(&self, file: FileId) -> Option<Place>;
    fn path_of(&self, file: FileId) -> DrivePath;
    /// The file, and then each folder above it.
    fn lineage(&self, file: FileId) -> Vec<FileId>;

    // What the hub has said.
    fn entry(&self, file: FileId) -> Option<&Entry>;
    fn file_at(&self, spot: &Spot) -> Option<FileId>;
    fn entries_in(&self, folder: FileId) -> Box<dyn Iterator<Item = &Entry> + '_>;
    fn is_listed(&self, folder: FileId) -> bool;
    fn listed_tree(&self, top: FileId) -> BTreeSet<FileId>;

    /// Oldest first.
    fn queued_at(&self, spot: &Spot) -> Box<dyn DoubleEndedIterator<Item = Queued<'_>> + '_>;
    fn queued_proof(&self, op: OpId) -> Option<&Proof>;
    /// Exclusively, by one of these.
    fn is_locked_by(&self, file: FileId, family: &[ProcessId]) -> bool;
    /// Likewise, of any file.
    fn has_any_lock(&self, family: &[ProcessId]) -> bool;
    /// Exclusively, by anyone here.
    fn is_locked(&self, node: NodeId) -> bool;
}

impl Judge {
    /// The last change to fill or empty a name.
    pub(crate) fn last_queued_at(&self, spot: &Spot) -> Option<Queued<'_>> {
        self.queued_at(spot).rfind(|it| it.is_shown)
    }
}

impl Deref for Judge {
    type Target = Programs;

    fn deref(&self) -> &Programs {
        self.programs()
    }
}

impl DerefMut for Judge {
    fn deref_mut(&mut self) -> &mut Programs {
        self.programs_mut()
    }
}

/// A change made here, which the hub has yet to decide.
pub struct Queued<'a> {
    pub id: OpId,
    /// Set if it is a save.
    pub base: Option<Base>,
    /// What it takes from a name.
    pub taken: Option<&'a Seen>,
    pub moves_to: Option<&'a Place>,
    pub is_deletion: bool,
    /// It changes what a name shows.
    pub is_shown: bool,
}

/// The file or folder that a name shows.
#[derive(Clone)]
pub struct Shown {
    pub node: NodeId,
    /// As in [`crate::state::queue::Op::file`].
    pub file: FileId,
    pub place: Place,
    /// `None` for a new file that has only a draft.
    pub saved: Option<Saved>,
    pub attributes: Attributes,
    pub purpose: Purpose,
    pub changed_ns: i64,
    pub is_local: bool,
}

impl Shown {
    pub fn version(&self) -> Option<OpId> {
        self.saved.as_ref().map(|saved| saved.version)
    }

    pub fn seen(&self) -> Option<Seen> {
        Some(Seen { at: self.place.clone(), version: self.version()? })
    }

    pub fn is_folder(&self) -> bool {
        self.saved.as_ref().is_some_and(|saved| saved.content == Content::Folder)
    }

    pub fn has_content(&self) -> bool {
        self.saved.as_ref().is_some_and(|saved| saved.content.size() > 0)
    }

    /// Makes a new draft the next version of this file, which others read until it is saved.
    pub fn attach(&self, draft: &mut Draft) {
        draft.attachment = Attachment::Attached;
        (draft.live.grown_from, draft.live.reach) = (self.version(), Some(crate::Reach::Whole));
        draft.live.is_refill = true;
    }
}

pub fn spot_of(folder: FileId, name: &Name) -> Spot {
    Spot { folder, key: name.key_in(folder) }
}

/// Sorts before every name in the folder, as no name is empty.
pub fn start_of(folder: FileId) -> Spot {
    Spot { folder, key: NameKey(Vec::new()) }
}
