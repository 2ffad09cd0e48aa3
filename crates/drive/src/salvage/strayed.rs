//! Keeps a recovered save in the project that it was saved in.
//!
//! A loss of history can undo a folder's move between projects. What was saved there afterwards was
//! never for the first project's people to read, so it returns to a new folder at the path that it had.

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
                place.folder = *stand_ins.entry(folder).or_insert_with(|| self.new_file_id());
            }
        }
    }
}
