//! Makes a folder again, under its old id, when the hub does not know where a queued change goes.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::limits::MAX_FOLDER_DEPTH;
use rushes_ledger::{Attributes, FileId, Name, Place};

use crate::state::queue::{Action, Op};
use crate::{Drive, Now};

#[derive(Default)]
pub(crate) struct LostFolders {
    /// Where folders were when the hub was found to have lost history.
    former_places: BTreeMap<FileId, Place>,
    /// Folders that the hub would not make again at their places.
    pub too_deep: BTreeSet<FileId>,
}

impl Drive {
    pub(super) fn last_known_place(&self, folder: FileId) -> Option<Place> {
        let on_the_hub = || Some(self.mirror.entry(folder)?.place());
        let former = || self.salvage.folders.former_places.get(&folder).cloned();
        let saved_in = |turn| self.queue.ops[&turn].recovers.as_ref()?.place_of(folder).cloned();
        let remembered = || self.queue.index.under.all(&folder).rev().find_map(saved_in);
        (folder != FileId::ROOT).then_some(())?;
        self.place_of(folder).or_else(on_the_hub).or_else(former).or_else(remembered)
    }

    /// Listing again is about to remove the folders that the hub has forgotten, and their names
    /// are needed to make them again.
    pub(super) fn remember_folder_places(&mut self) {
        let folders = self.mirror.listings.keys().flat_map(|it| self.mirror.folders_in(*it));
        self.salvage.folders.former_places =
            folders.map(|entry| (entry.id, entry.place())).collect();
    }

    /// The root, unless a change that is queued under `folder` was in just one project.
    fn project_of_work_in(&self, folder: FileId) -> FileId {
        let is_project = |it: &&FileId| **it != folder && self.lineage(**it)[1..] == [FileId::ROOT];
        let project = |turn| {
            let projects = self.queue.ops[&turn].ancestors.iter().filter(is_project);
            <[_; 1]>::try_from(Vec::from_iter(projects)).ok().map(|[it]| *it)
        };
        self.queue.index.under.all(&folder).find_map(project).unwrap_or(FileId::ROOT)
    }

    pub(crate) fn remake_folder(&mut self, now: Now, folder: FileId) {
        // The hold may be older than the answer that made it, or merged it with another.
        if self.queue.making(folder).is_some() || self.nodes.merged_into(folder) != folder {
            return;
        }
        // Its parent may have merged since, and a second loss makes the hub forget the old id.
        let place = self.last_known_place(folder);
        let place = place.map(|it| Place { folder: self.nodes.merged_into(it.folder), ..it });
        let recovered_in = |above| Place {
            folder: above,
            name: Name::new(format!("recovered {folder}")).expect("a valid name"),
        };
        let place = place.unwrap_or_else(|| recovered_in(self.project_of_work_in(folder)));
        let is_refused = self.salvage.folders.too_deep.remove(&folder);
        let place = match self.lineage(place.folder)[..] {
            // Places that are remembered from different times can form a loop.
            ref way if way.contains(&folder) => recovered_in(self.project_of_work_in(folder)),
            // A colleague's move has left no room for it, and the hub would refuse it again.
            ref way @ [.., project, _] if is_refused || way.len() > MAX_FOLDER_DEPTH => {
                recovered_in(project)
            }
            _ => place,
        };
        let attributes =
            Attributes { mode: 0o755, modified_ns: now.wall_ns, ..Attributes::default() };
        let op = self.new_op(now, folder, Action::MakeFolder { place: place.clone(), attributes });
        let mut op = Op { goes_first: true, ..op };
        // The folders above may be lost too, and the hub must be told which project this is for.
        let above = |it: &FileId| Some(self.nodes.merged_into(self.last_known_place(*it)?.folder));
        op.ancestors
            .extend(std::iter::successors(Some(place.folder), above).take(MAX_FOLDER_DEPTH));
        op.ancestors.sort_unstable();
        op.ancestors.dedup();
        self.observing(now.wall_ns, vec![place], |drive| drive.queue.push(op));
    }
}
