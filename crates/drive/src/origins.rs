//! Which old version an open file is, for deciding what keeps its blocks while a copy refers to them.

use rushes_ledger::VersionId;

use crate::{Drive, NodeId};

impl Drive {
    /// What a path from [`Self::show_version`] stands for.
    pub fn version_shown_as(&self, node: NodeId) -> Option<VersionId> {
        self.mirror.read_only.by_node.get(&node)?.version
    }
}
