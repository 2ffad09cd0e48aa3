//! Listing a folder that no program here has asked for, so that it can be opened offline.
//!
//! These are ordinary listings: the hub checks access, and the feed keeps them current.

use rushes_ledger::{DrivePath, FileId, Name, NameKey, Spot};

use crate::{Drive, Now, Stop};

/// How much of a folder this workstation has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub entries: usize,
    pub is_whole: bool,
}

impl Drive {
    /// Brings the folder up to date, which counts as no use of it. With `around`, a very wide one
    /// that is new here brings only the names near that.
    pub fn list_unasked(
        &mut self,
        now: Now,
        folder: FileId,
        around: Option<&NameKey>,
    ) -> Result<Extent, Stop> {
        let used = self.mirror.listings.get(&folder).and_then(|it| it.used);
        let visit = self.visit_at(now, folder, around);
        let listing = self.mirror.listings.edit_volatile(&folder);
        let is_whole = listing.is_some_and(|it| {
            it.used = used;
            it.complete
        });
        visit.map(|()| Extent { entries: self.mirror.entries.count_in(folder), is_whole })
    }

    /// The folder that the hub has at that name, as far as is known here.
    pub fn subfolder(&self, folder: FileId, name: &Name) -> Option<FileId> {
        let found = self.mirror.at(&Spot { folder, key: name.key_in(folder) })?;
        self.mirror.entry(found)?.is_folder().then_some(found)
    }

    /// `None` unless every folder on the way is known here.
    pub fn known_path(&self, folder: FileId) -> Option<DrivePath> {
        self.known_project(folder).map(|_| self.path_of(folder))
    }

    /// The project of what is in `folder`. The root stands for the files directly in it.
    pub fn known_project(&self, folder: FileId) -> Option<FileId> {
        match self.lineage(folder)[..] {
            [.., project, FileId::ROOT] | [project @ FileId::ROOT] => Some(project),
            _ => None,
        }
    }

    /// If no program has used a folder since its first listing, it is soon forgotten, as a scan's are.
    pub fn let_go_if_unused(&mut self, now: Now, folder: FileId) {
        let listing = self.mirror.listings.get(&folder);
        if listing.is_some_and(|it| it.first_listed.is_some() && it.used == it.first_listed) {
            self.note_scanned(now.steady, folder);
        }
    }
}
