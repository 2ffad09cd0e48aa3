//! What the drive hands out, to be handed back.

use rushes_ledger::OpId;
use rushes_programs::{Occasion, Part};

use crate::{DraftId, HandleId, NodeId};

/// Asks for a snapshot of `draft`. Hand both to [`crate::Drive::handle_snapshot`].
#[must_use]
#[derive(Debug, PartialEq, Eq)]
pub struct SnapshotTicket {
    /// The draft, or bytes that are kept aside from it.
    pub draft: DraftId,
    /// Take it, and serve it afterwards. Only bytes that are kept aside lead to one.
    pub next: Option<Box<SnapshotTicket>>,
    /// For a recording, set it to the run that the snapshot turns out to be in.
    pub run: Option<u64>,
    /// And set this if it ends before the draft does, whose changes then stay unsaved.
    pub is_only_start: bool,
    pub(crate) of: DraftId,
    pub(crate) part: Part,
    pub(crate) by: Option<HandleId>,
    pub(crate) occasion: Occasion,
    /// How many changes the draft had had.
    pub(crate) changes: u64,
}

impl SnapshotTicket {
    /// Whether it is for a writer's own bytes, and the next is for the draft as all have left it.
    /// If those are equal, hand the next to [`crate::Drive::handle_repeat`].
    pub fn may_be_repeated(&self) -> bool {
        self.part == Part::Own && self.next.as_ref().is_some_and(|it| it.part == Part::Whole)
    }
}

/// A rename that needs the hub's word: to a lock's name, or of a folder to another project.
#[derive(Clone, Debug)]
pub struct RenameClaim {
    pub(crate) step: OpId,
    pub(crate) node: NodeId,
    pub(crate) from: rushes_ledger::Place,
    pub(crate) to: rushes_ledger::Place,
    pub(crate) changes_project: bool,
}
