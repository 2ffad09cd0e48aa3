//! Where an open file is, for deciding what keeps its blocks while a copy refers to them.

use std::collections::BTreeSet;

use rushes_ledger::limits::MAX_FOLDER_DEPTH;
use rushes_ledger::{FileId, FrozenFolder, VersionId};

use crate::{Content, DraftId, Drive, NodeId};

/// The unsent work that a rename would take out of a project.
pub struct Leaving {
    pub project: FileId,
    pub saves: Vec<Content>,
    pub drafts: Vec<DraftId>,
}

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
        project_in(&self.lineage(folder))
    }

    /// Where the hub still has a file that has been moved to another project here.
    pub fn project_being_left(&self, node: NodeId) -> Option<FileId> {
        let parent = |file: &FileId| Some(self.mirror.entry(*file)?.parent);
        let above = |folder: &FileId| parent(folder).filter(|_| *folder != FileId::ROOT);
        let folders = std::iter::successors(parent(&self.nodes.file(node)?), above);
        let project = project_in(&Vec::from_iter(folders.take(MAX_FOLDER_DEPTH + 2)))?;
        (project != FileId::ROOT && project != self.project_of_file(node)?).then_some(project)
    }

    /// `None` unless `folder` is in another project than `moved`, or is the top of the drive.
    pub fn leaving_with(&self, moved: &crate::Stat, folder: NodeId) -> Option<Leaving> {
        let project_of = |node| project_in(&self.lineage(self.nodes.file(node)?));
        let project = project_of(moved.parent).filter(|it| *it != FileId::ROOT)?;
        let file = self.file_id(moved.node).filter(|_| project_of(folder) != Some(project))?;
        let under = |file| {
            self.queue.index.under.all(&file).map(|it| &self.queue.ops[&it]).collect::<Vec<_>>()
        };
        // One that has been moved into this folder was saved outside it.
        let files = BTreeSet::from_iter(under(file).into_iter().map(|op| op.file));
        let ops = files.into_iter().flat_map(under);
        let saves = ops.filter_map(|op| Some(op.put()?.filling.content.clone())).collect();
        let drafts = self.drafts.all.iter().filter(|(_, draft)| self.is_draft_under(draft, file));
        Some(Leaving { project, saves, drafts: drafts.map(|(id, _)| *id).collect() })
    }
}

fn project_in(lineage: &[FileId]) -> Option<FileId> {
    match *lineage {
        [.., project, FileId::ROOT] | [project @ FileId::ROOT] => Some(project),
        _ => None,
    }
}
