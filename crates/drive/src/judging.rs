//! The drive as `programs` sees it.

use std::collections::BTreeSet;

use rushes_format::MachineId;
use rushes_ledger::{DrivePath, Entry, FileId, LockMode, OpId, Place, Proof, Spot};
use rushes_programs::{Drafts, Judge, Programs, Queued, Shown, View};

use crate::state::queue::Action;
use crate::{DraftId, Drive, NodeId, ProcessId, Settings, Task};

impl Drive {
    pub fn judge(&self) -> &Judge {
        self
    }

    pub fn judge_mut(&mut self) -> &mut Judge {
        self
    }
}

impl View for Drive {
    fn machine(&self) -> MachineId {
        self.machine
    }

    fn settings(&self) -> &Settings {
        &self.settings
    }

    fn programs(&self) -> &Programs {
        &self.programs
    }

    fn programs_mut(&mut self) -> &mut Programs {
        &mut self.programs
    }

    fn drafts(&self) -> &Drafts {
        &self.drafts
    }

    fn drafts_mut(&mut self) -> &mut Drafts {
        &mut self.drafts
    }

    fn new_draft_id(&mut self) -> DraftId {
        DraftId(self.new_local_id())
    }

    fn drop_bytes(&mut self, id: DraftId) {
        self.tasks.push_back(Task::DropDraft(id));
    }

    fn shown_at(&self, spot: &Spot) -> Option<Shown> {
        self.shown_at(spot)
    }

    fn shown_as(&self, node: NodeId) -> Option<Shown> {
        self.shown_as(node)
    }

    fn file_of(&self, node: NodeId) -> Option<FileId> {
        self.nodes.file(node)
    }

    fn next_name(&self, spot: &mut Spot) -> bool {
        self.next_stat(spot).is_some()
    }

    fn place_of(&self, file: FileId) -> Option<Place> {
        self.place_of(file)
    }

    fn path_of(&self, file: FileId) -> DrivePath {
        self.path_of(file)
    }

    fn lineage(&self, file: FileId) -> Vec<FileId> {
        self.lineage(file)
    }

    fn entry(&self, file: FileId) -> Option<&Entry> {
        self.mirror.entry(file)
    }

    fn file_at(&self, spot: &Spot) -> Option<FileId> {
        self.mirror.at(spot)
    }

    fn entries_in(&self, folder: FileId) -> Box<dyn Iterator<Item = &Entry> + '_> {
        Box::new(self.mirror.entries_in(folder))
    }

    fn is_listed(&self, folder: FileId) -> bool {
        self.mirror.listings.contains_key(&folder)
    }

    fn listed_tree(&self, top: FileId) -> BTreeSet<FileId> {
        self.mirror.listed_tree(top)
    }

    fn queued_at(&self, spot: &Spot) -> Box<dyn DoubleEndedIterator<Item = Queued<'_>> + '_> {
        let ops = self.queue.index.names.all(spot).map(|turn| &self.queue.ops[&turn]);
        Box::new(ops.map(|op| Queued {
            id: op.id,
            base: op.put().map(|it| it.base),
            taken: op.taken(),
            moves_to: if let Action::Move { to, .. } = &op.action { Some(to) } else { None },
            is_deletion: matches!(op.action, Action::Clear(_)),
            is_shown: op.is_shown(),
        }))
    }

    fn queued_proof(&self, op: OpId) -> Option<&Proof> {
        Some(&self.queue.ops[&self.queue.turn_of(op)?].proof)
    }

    fn is_locked_by(&self, file: FileId, family: &[ProcessId]) -> bool {
        self.locks.is_exclusive_for(file, family)
    }

    fn has_any_lock(&self, family: &[ProcessId]) -> bool {
        self.locks.has_taker_among(family)
    }

    fn is_locked(&self, node: NodeId) -> bool {
        self.is_locked_as(node, LockMode::Exclusive)
    }
}
