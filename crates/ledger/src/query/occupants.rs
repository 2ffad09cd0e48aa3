//! Everything that a path stands for, in the trash or not.

use std::cmp::Reverse;

use super::View;
use crate::limits::MAX_PAGE_ITEMS;
use crate::rows::Rows;
use crate::tree::{Stored, Tree};
use crate::{DrivePath, FileId, Located, Name, Place, Tables, keys};

/// Renames can lead in a circle.
const MAX_RENAMES_FOLLOWED: usize = 16;

impl<T: Tables> View<'_, T> {
    /// The live one first, and then the last deleted. At each step only the latest are followed.
    pub(super) fn occupants(&self, path: &DrivePath) -> Vec<Located> {
        let (mut folders, mut found) = (vec![FileId::ROOT], Vec::new());
        for name in &path.0 {
            found = Vec::from_iter(folders.iter().flat_map(|folder| self.named(*folder, name)));
            found.sort_by_key(|it| it.deleted.as_ref().map(|deletion| Reverse(deletion.committed)));
            found.truncate(MAX_PAGE_ITEMS);
            folders = found.iter().map(|stored| stored.entry.id).collect();
        }
        found.into_iter().filter_map(|stored| self.locate(stored)).collect()
    }

    pub(super) fn whereabouts(&self, path: &DrivePath) -> DrivePath {
        let trail = std::iter::successors(Some(path.clone()), |path| self.renamed_to(path));
        trail.take(MAX_RENAMES_FOLLOWED).last().expect("it starts at the path")
    }

    /// Follows the first name of `path` that is empty, if a rename emptied it or led to it.
    fn renamed_to(&self, path: &DrivePath) -> Option<DrivePath> {
        let mut folder = FileId::ROOT;
        for (depth, name) in path.0.iter().enumerate() {
            let Some(child) = self.tables.child(folder, name) else {
                let renamed = self.tables.row(&keys::renamed(folder, name)).map(|it| (depth, it));
                let swapped = |last| Some((last, self.swapped_in(&path.0[..=last])?));
                let (last, file) = renamed.or_else(|| (depth..path.0.len()).find_map(swapped))?;
                let mut moved = self.find(file)?.path;
                moved.0.extend_from_slice(&path.0[last + 1..]);
                return self.sees(folder).then_some(moved);
            };
            folder = child.entry.id;
        }
        None
    }

    /// What took the former name of the last to be deleted at `path`, as after `mv d old; mv new d; rm -r old`.
    fn swapped_in(&self, path: &[Name]) -> Option<FileId> {
        let deleted = self.occupants(&DrivePath(path.to_vec())).into_iter().next()?.entry.id;
        let Place { folder, name } = self.tables.row(&keys::last_place(deleted))?;
        let there = self.tables.child(folder, &name).map(|it| it.entry.id);
        there.or_else(|| self.tables.row(&keys::renamed(folder, &name))).filter(|it| *it != deleted)
    }

    fn named(&self, folder: FileId, name: &Name) -> impl Iterator<Item = Stored> {
        let marked = self.tables.all::<FileId>(&keys::trash_named(folder, name));
        let deleted = marked.into_iter().rev().filter_map(|id| self.tables.stored(id));
        let is_here = move |it: &Stored| {
            it.deleted.is_some()
                && it.entry.parent == folder
                && it.entry.key() == name.key_in(folder)
        };
        self.tables.child(folder, name).into_iter().chain(deleted.filter(is_here))
    }
}
