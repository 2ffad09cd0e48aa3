//! Keeps a save in the project that it was made in.
//!
//! A loss of history can undo a folder's move between projects. What was saved there afterwards was
//! never for the first project's people to read, so it returns to a new folder at the path that it had.
//! Work that was queued or open names its project, and the hub refuses it in any other.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_ledger::{FileId, OpId, Query};

use super::remembered::{Remembered, Way};
use crate::Drive;

impl Drive {
    /// Ask these before [`Self::handle_undecided`], and give their answers to [`Self::handle_strayed`].
    pub fn questions_of_projects(&self, missing: &BTreeSet<OpId>) -> Vec<Query> {
        let saves = (!missing.is_empty()).then(|| self.salvage.saves.all()).into_iter().flatten();
        let lost = saves.filter(|(_, it)| missing.contains(&it.id));
        let folders = BTreeSet::from_iter(lost.flat_map(|(_, it)| self.folders_on(&it.way)));
        Vec::from_iter(folders).chunks(MAX_LISTED_IDS).map(|it| Query::Strayed(it.into())).collect()
    }

    pub fn handle_strayed(&mut self, folders: Vec<(FileId, FileId)>) {
        self.salvage.strayed.extend(folders);
    }

    /// The project that a folder shows in, while that may be the doing of a lost move.
    pub(crate) fn doubted_project(&self, folder: FileId) -> Option<FileId> {
        match self.may_show_lost().then(|| self.lineage(folder))?[..] {
            [.., project, FileId::ROOT] => Some(project),
            _ => None,
        }
    }

    /// Call it before the view goes back.
    pub(super) fn doubt_projects(&mut self) {
        for turn in Vec::from_iter(self.queue.ops.keys().copied()) {
            let op = &self.queue.ops[&turn];
            let shown = op.places().last().and_then(|it| self.doubted_project(it.folder));
            if let Some(project) = shown.filter(|it| op.ancestors.contains(it)) {
                self.queue.rewrite(turn, |op| _ = op.project.get_or_insert(project));
            }
        }
        for id in Vec::from_iter(self.drafts.all.keys().copied()) {
            let shown = self.doubted_project(self.drafts.all[&id].place.folder);
            self.drafts.relink(id, |draft| draft.project = draft.project.or(shown));
        }
    }

    /// From the project down, each with that project.
    fn folders_on(&self, way: &Way) -> Vec<(FileId, FileId)> {
        let ids = Vec::from_iter(way.0.iter().skip(1).map(|it| self.nodes.merged_into(it.folder)));
        ids.iter().map(|it| (*it, ids[0])).collect()
    }

    pub(super) fn keep_in_their_projects(&mut self, saves: &mut [Remembered]) {
        let (strayed, mut stand_ins) = (std::mem::take(&mut self.salvage.strayed), BTreeMap::new());
        for Remembered { way, .. } in saves {
            let folders = self.folders_on(way).into_iter().zip(way.0.iter_mut().skip(1));
            for (folder, place) in folders.skip_while(|(it, _)| !strayed.contains(it)) {
                let new = || self.new_file_id().with_case(folder.0.case());
                place.folder = *stand_ins.entry(folder).or_insert_with(new);
            }
        }
    }
}
