//! Keeping moves from nesting folders past the limit.
//!
//! Each folder has a height: no fewer levels of folders than are below it, in the trash or not. It
//! never falls, so it only says where to look. What an earlier release made counts as flat.

use super::{Step, invalid};
use crate::limits::MAX_FOLDER_DEPTH;
use crate::rows::{Rows, RowsMut};
use crate::tree::{Stored, Tree};
use crate::{Entry, FileId, Refusal, TablesMut, keys};

pub(super) fn too_deep() -> Refusal {
    invalid(format!("folders nest {MAX_FOLDER_DEPTH} deep at most"))
}

impl<T: TablesMut> Step<'_, T> {
    /// For a move of `folder` to below `above` others. One that is too deep already may rise.
    pub(super) fn require_depth(&mut self, folder: &Entry, above: usize) -> Result<(), Refusal> {
        if above <= self.lineage(folder.parent).ids.len() {
            return Ok(());
        }
        let mut unchecked = vec![(folder.id, above + 1)];
        while let Some((id, depth)) = unchecked.pop() {
            if depth > MAX_FOLDER_DEPTH {
                return Err(too_deep());
            } else if depth + self.height(id) > MAX_FOLDER_DEPTH {
                unchecked.extend(self.folders_in(id).into_iter().map(|inner| (inner, depth + 1)));
            }
        }
        Ok(())
    }

    /// `folder` has just come to its parent.
    pub(super) fn note_height(&mut self, folder: &Entry) {
        let heights = (self.height(folder.id) + 1..).map(|it| it.min(MAX_FOLDER_DEPTH));
        for (&id, height) in self.lineage(folder.parent).ids.iter().rev().zip(heights) {
            if self.height(id) >= height {
                break;
            }
            self.tables.put_row(&keys::height(id), &height);
        }
    }

    fn height(&self, folder: FileId) -> usize {
        self.tables.row(&keys::height(folder)).unwrap_or(0)
    }

    fn folders_in(&self, folder: FileId) -> Vec<FileId> {
        let marked = self.tables.all::<FileId>(&keys::trash_in(folder)).into_iter();
        let trashed = marked.filter_map(|id| self.tables.stored(id)).filter(|it| !it.is_live());
        let all = trashed.chain(self.tables.all::<Stored>(&keys::children(folder)));
        let folders = all.filter(|it| it.entry.is_folder() && it.entry.parent == folder);
        folders.map(|it| it.entry.id).collect()
    }
}
