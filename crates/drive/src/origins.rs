//! Where an open file is, for deciding what keeps its blocks while a copy refers to them.

use rushes_ledger::{FileId, FrozenFolder, VersionId};

use crate::{Drive, NodeId};

impl Drive {
    /// What a path from [`Self::show_version`] stands for.
    pub fn version_shown_as(&self, node: NodeId) -> Option<VersionId> {
        self.mirror.read_only.by_node.get(&node)?.version
    }

    /// The root for a file at the top. Only the hub knows that of a version from history.
    pub fn project_of_file(&self, node: NodeId) -> Option<FileId> {
        let files = &self.mirror.read_only;
        let above = |node: NodeId| Some(files.by_node.get(&node)?.place.folder);
        for folder in std::iter::successors(above(node), |it| above((*it).into())) {
            if let Some(FrozenFolder::Project(project)) = files.frozen.hubs_name_for(folder) {
                return Some(project);
            }
        }
        let folder = above(node)
            .or_else(|| Some(self.drafts.of(node).next()?.1.place.folder))
            .or_else(|| Some(self.shown_as(node)?.place.folder))?;
        match self.lineage(folder)[..] {
            [.., project, FileId::ROOT] | [project @ FileId::ROOT] => Some(project),
            _ => None,
        }
    }
}
