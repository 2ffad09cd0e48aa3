//! Which node shows which of the hub's files.
//!
//! A file's node is normally its id. But when a program renames a temporary file over its target,
//! POSIX says that the temporary file's inode now has the name, while the hub must see a new
//! version of the target. Those exceptions are kept here, until the process ends.

use std::collections::BTreeMap;

use rushes_ledger::FileId;

use crate::NodeId;

/// Set in the node of a file whose own has gone to another.
const SPARE: u128 = 1 << 127;

#[derive(Default)]
pub(crate) struct Nodes {
    file_of: BTreeMap<NodeId, FileId>,
    node_of: BTreeMap<FileId, NodeId>,
    /// Nodes of files that the hub merged into others, which a program may still be standing in.
    merged: BTreeMap<NodeId, FileId>,
}

impl Nodes {
    pub fn node(&self, file: FileId) -> NodeId {
        let own = NodeId::from(file);
        match self.node_of.get(&file) {
            Some(bound) => *bound,
            None if self.file_of.contains_key(&own) => NodeId(own.0 ^ SPARE),
            None => own,
        }
    }

    /// `None` if another node has taken its file.
    pub fn file(&self, node: NodeId) -> Option<FileId> {
        if let Some(file) = self.merged.get(&node).or_else(|| self.file_of.get(&node)) {
            return Some(*file);
        }
        let is_spare = self.file_of.contains_key(&NodeId(node.0 ^ SPARE));
        let file = FileId((if is_spare { node.0 ^ SPARE } else { node.0 }).to_be_bytes());
        (!self.node_of.contains_key(&file)).then_some(file)
    }

    /// From now on `node`, and no other, shows `file`.
    pub fn bind(&mut self, node: NodeId, file: FileId) {
        self.forget(file);
        if let Some(previous) = self.file_of.insert(node, file) {
            self.node_of.remove(&previous);
        }
        self.node_of.insert(file, node);
    }

    pub fn merge(&mut self, from: FileId, into: FileId) {
        self.merged.insert(self.node(from), into);
    }

    /// The hub has lost history, and may merge differently this time.
    pub fn forget_merges(&mut self) {
        self.merged.clear();
    }

    pub fn merged_into(&self, file: FileId) -> FileId {
        self.merged.get(&self.node(file)).copied().unwrap_or(file)
    }

    pub fn forget(&mut self, file: FileId) {
        if let Some(node) = self.node_of.remove(&file) {
            self.file_of.remove(&node);
        }
    }
}
