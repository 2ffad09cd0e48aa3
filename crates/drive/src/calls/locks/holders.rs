//! Which locked nodes share in which of the hub's locks.
//!
//! A save by renaming gives a file another node, so several may share one lock. And a node keeps the
//! locks of the files that it was before a rename.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::FileId;

use crate::NodeId;
use crate::state::tracked::Tracked;

#[derive(Default)]
pub(super) struct Holders {
    pub(super) by_node: Tracked<NodeId, Files>,
    by_file: BTreeMap<FileId, BTreeSet<NodeId>>,
}

#[derive(Default)]
pub(super) struct Files {
    /// The one that was last asked for on its behalf.
    last: Option<FileId>,
    left: BTreeSet<FileId>,
}

impl Holders {
    pub fn last_of(&self, node: NodeId) -> Option<FileId> {
        self.by_node.get(&node)?.last
    }

    /// The last comes first.
    pub fn files_of(&self, node: NodeId) -> Vec<FileId> {
        let files = self.by_node.get(&node).into_iter();
        files.flat_map(|it| it.last.iter().chain(&it.left)).copied().collect()
    }

    pub fn of(&self, file: FileId) -> impl Iterator<Item = NodeId> {
        self.by_file.get(&file).into_iter().flatten().copied()
    }

    pub fn bind(&mut self, node: NodeId, file: FileId) {
        if self.last_of(node) != Some(file) {
            let files = self.by_node.entry(node).or_default();
            files.left.extend(files.last.replace(file));
            files.left.remove(&file);
            self.by_file.entry(file).or_default().insert(node);
        }
    }

    pub fn unbind(&mut self, node: NodeId, file: FileId) {
        if let Some(files) = self.by_node.get_mut(&node) {
            files.last.take_if(|it| *it == file);
            files.left.remove(&file);
            if files.last.is_none() && files.left.is_empty() {
                self.by_node.remove(&node);
            }
        }
        if let Some(nodes) = self.by_file.get_mut(&file)
            && nodes.remove(&node)
            && nodes.is_empty()
        {
            self.by_file.remove(&file);
        }
    }
}
