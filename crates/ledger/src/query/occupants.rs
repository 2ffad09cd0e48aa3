//! Everything that a path stands for, in the trash or not.

use std::cmp::Reverse;

use super::View;
use crate::limits::MAX_PAGE_ITEMS;
use crate::rows::Rows;
use crate::tree::{Stored, Tree};
use crate::{DrivePath, FileId, Located, Name, Tables, keys};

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

    fn named(&self, folder: FileId, name: &Name) -> impl Iterator<Item = Stored> {
        let marked = self.tables.all::<FileId>(&keys::trash_named(folder, name));
        let deleted = marked.into_iter().rev().filter_map(|id| self.tables.stored(id));
        let is_here = move |it: &Stored| {
            it.deleted.is_some() && it.entry.parent == folder && it.entry.name.key() == name.key()
        };
        self.tables.child(folder, name).into_iter().chain(deleted.filter(is_here))
    }
}
