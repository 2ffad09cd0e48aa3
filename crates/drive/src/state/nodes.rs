//! Which node shows which of the hub's files.
//!
//! A file's node is normally its id. But when a program renames a temporary file over its target,
//! POSIX says that the temporary file's inode now has the name, while the hub must see a new
//! version of the target. Those exceptions are kept here, and handed to the next process.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::FileId;

use super::tracked::Tracked;
use crate::{HandoverEntry, NodeId};

/// Spare nodes count up from here, where only one file in 2^64 has its id.
const FIRST_SPARE: u128 = u128::MAX << 64;

#[derive(Default)]
pub(crate) struct Nodes {
    file_of: BTreeMap<NodeId, FileId>,
    node_of: Tracked<FileId, NodeId>,
    /// Nodes that stand in for a file's own while another file has that. A replaced temporary file
    /// needs one, because a colleague's edit can bring it back.
    spares: BTreeSet<NodeId>,
    spares_made: u128,
    /// Folders that the hub merged into others.
    merged: BTreeMap<FileId, FileId>,
    /// The nodes of those that merged into each. The last had its name here, and goes on showing it,
    /// since programs stand in that one and watch it.
    adopted: BTreeMap<FileId, Vec<NodeId>>,
    /// The changes of `merged` that have not been taken.
    merges: Vec<(FileId, Option<FileId>)>,
}

impl Nodes {
    pub fn node(&self, file: FileId) -> NodeId {
        let adopted = || self.adopted.get(&file)?.last();
        self.node_of.get(&file).or_else(adopted).copied().unwrap_or(file.into())
    }

    /// Every node under which the kernel may have names of `folder`.
    pub fn all_of(&self, folder: FileId) -> impl Iterator<Item = NodeId> {
        [folder.into()].into_iter().chain(self.adopted.get(&folder).into_iter().flatten().copied())
    }

    /// `None` if another node has taken its file.
    pub fn file(&self, node: NodeId) -> Option<FileId> {
        let merged = self.merged.get(&node.into()).map(|into| self.merged_into(*into));
        let bound = merged.or_else(|| self.file_of.get(&node).copied());
        bound.or_else(|| Some(FileId::from(node)).filter(|file| !self.node_of.contains_key(file)))
    }

    /// From now on `node`, and no other, shows `file`.
    pub fn bind(&mut self, node: NodeId, file: FileId) {
        let released = self.unbind(file);
        self.spares.remove(&node);
        let previous = self.file_of.insert(node, file);
        previous.inspect(|previous| _ = self.node_of.remove(previous));
        self.node_of.insert(file, node);
        [Some(FileId::from(node)), previous, released.map(FileId::from)]
            .into_iter()
            .flatten()
            .for_each(|file| self.settle(file));
    }

    /// A queued change or a draft has brought `node` from the last run, so it must not be made again.
    pub fn note_in_use(&mut self, node: NodeId) {
        if is_spare(node) {
            self.spares_made = self.spares_made.max(node.0 - FIRST_SPARE + 1);
        }
    }

    pub fn merge(&mut self, from: FileId, into: FileId) {
        self.unmerge(into);
        self.unmerge(from);
        self.merged.insert(from, into);
        self.merges.push((from, Some(into)));
        let nodes = Vec::from_iter(self.all_of(from));
        self.adopted.remove(&from);
        self.adopted.entry(into).or_default().extend(nodes);
    }

    /// The hub has a folder of that id. One that has lost history may merge differently this time.
    pub fn unmerge(&mut self, folder: FileId) {
        let former = self.merged_into(folder);
        if self.merged.remove(&folder).is_some() {
            self.merges.push((folder, None));
            for node in self.adopted.remove(&former).into_iter().flatten() {
                if node != folder.into() {
                    self.adopted.entry(self.merged_into(node.into())).or_default().push(node);
                }
            }
        }
    }

    pub fn merged_into(&self, file: FileId) -> FileId {
        // A folder that is merged into has just been unmerged itself, so there is no cycle.
        let next = |file: &FileId| self.merged.get(file).copied();
        std::iter::successors(Some(file), next).last().unwrap_or(file)
    }

    pub fn forget(&mut self, file: FileId) {
        if let Some(released) = self.unbind(file) {
            self.settle(file);
            self.settle(FileId::from(released));
        }
    }

    pub fn take_changes(&mut self, entries: &mut Vec<HandoverEntry>) {
        // The others follow from those two, and from the nodes that the kernel holds.
        let Self { node_of, merges, file_of: _, spares: _, spares_made: _, merged: _, adopted: _ } =
            self;
        let bound = node_of.take_changed().into_iter();
        entries.extend(bound.map(|it| HandoverEntry::Bound(it, node_of.get(&it).copied())));
        entries.extend(merges.drain(..).map(|(from, into)| HandoverEntry::Merged(from, into)));
    }

    /// Counts the node's binding as changed, if it has one.
    pub fn touch(&mut self, node: NodeId) {
        self.file_of.get(&node).inspect(|file| _ = self.node_of.get_mut(file));
    }

    pub fn touch_all(&mut self) {
        self.node_of.touch_all();
        let adopted = self.adopted.iter();
        let merges =
            adopted.flat_map(|(into, all)| all.iter().map(|it| ((*it).into(), Some(*into))));
        self.merges.extend(merges);
    }

    fn unbind(&mut self, file: FileId) -> Option<NodeId> {
        let node = self.node_of.remove(&file)?;
        self.file_of.remove(&node);
        self.spares.remove(&node);
        Some(node)
    }

    /// Gives `file` a spare node if its own is taken, and takes the spare back once it is not.
    fn settle(&mut self, file: FileId) {
        let own = NodeId::from(file);
        let is_taken = !is_spare(own) && self.file_of.contains_key(&own);
        match self.node_of.get(&file) {
            Some(node) if *node == own => _ = self.unbind(file),
            None if is_taken => {
                let spare = NodeId(FIRST_SPARE + self.spares_made);
                self.spares_made += 1;
                self.spares.insert(spare);
                self.file_of.insert(spare, file);
                self.node_of.insert(file, spare);
            }
            Some(node) if !is_taken && self.spares.contains(node) => _ = self.unbind(file),
            _ => {}
        }
    }
}

pub(crate) fn is_spare(node: NodeId) -> bool {
    node.0 >= FIRST_SPARE
}

#[cfg(test)]
mod tests {
    use super::*;

    fn files() -> [FileId; 4] {
        [1, 2, 3, 4].map(|byte| FileId([byte; 16]))
    }

    /// Tries every series of renames and deletions, up to this many steps.
    fn explore(steps: &mut Vec<(FileId, FileId)>, steps_left: usize) {
        let mut nodes = Nodes::default();
        for &(from, onto) in steps.iter() {
            match from == onto {
                true => nodes.forget(from),
                false => nodes.bind(nodes.node(from), onto),
            }
        }
        for file in files() {
            assert_eq!(nodes.file(nodes.node(file)), Some(file), "after {steps:?}");
        }
        let pairs = files().into_iter().flat_map(|from| files().map(|onto| (from, onto)));
        for step in pairs.filter(|_| steps_left > 0) {
            steps.push(step);
            explore(steps, steps_left - 1);
            steps.pop();
        }
    }

    #[test]
    fn every_file_keeps_a_node_that_shows_no_other() {
        explore(&mut Vec::new(), 4);
    }

    #[test]
    fn a_spare_from_the_last_run_is_not_made_again() {
        let ([kept, scratch, target, _], old) = (files(), NodeId(FIRST_SPARE));
        let mut nodes = Nodes::default();
        nodes.note_in_use(old);
        nodes.bind(old, kept);
        nodes.bind(scratch.into(), target);
        assert_eq!(nodes.file(nodes.node(kept)), Some(kept));
    }

    #[test]
    fn saving_by_rename_again_and_again_takes_no_more_room() {
        let mut nodes = Nodes::default();
        for save in 0..1000 {
            nodes.bind(nodes.node(FileId::new(7, save)), files()[0]);
        }
        assert_eq!((nodes.file_of.len(), nodes.node_of.len(), nodes.spares.len()), (2, 2, 1));
    }
}
