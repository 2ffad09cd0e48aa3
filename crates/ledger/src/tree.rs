//! Reading the tree: files by id and by name, their ancestors and their history.
//!
//! A live file is stored under its folder and name, so a listing is one scan, and its id points
//! there. A trashed file is stored under its id, and remembers its last place.

use rushes_format::MachineId;
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

use crate::limits::{MAX_HISTORY_SEARCH, bound};
use crate::rows::Rows;
use crate::{Deletion, DrivePath, Entry, FileId, Name, OpId, Place, Tables, Version, keys};

#[derive(Clone, Deserialize)]
pub struct Stored {
    pub entry: Entry,
    pub history_length: u64,
    pub deleted: Option<Deletion>,
    /// Only `editions` sets or reads it.
    pub merged_into: Option<FileId>,
    /// Of all its versions that have not expired. `None` until it is in its folder's tally.
    #[serde(default)]
    pub kept_bytes: Option<u64>,
    /// The project in which it was deleted, from the ninth edition on.
    #[serde(default)]
    pub deleted_in: Option<FileId>,
}

/// A row's fields go by position, so only the last ones can be left out.
impl Serialize for Stored {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_project = self.deleted_in.is_some();
        let has_bytes = self.kept_bytes.is_some() || has_project;
        let count = 4 + usize::from(has_bytes) + usize::from(has_project);
        let mut row = serializer.serialize_struct("Stored", count)?;
        row.serialize_field("entry", &self.entry)?;
        row.serialize_field("history_length", &self.history_length)?;
        row.serialize_field("deleted", &self.deleted)?;
        row.serialize_field("merged_into", &self.merged_into)?;
        if has_bytes {
            row.serialize_field("kept_bytes", &self.kept_bytes)?;
        }
        if has_project {
            row.serialize_field("deleted_in", &self.deleted_in)?;
        }
        row.end()
    }
}

impl Stored {
    pub fn is_live(&self) -> bool {
        self.deleted.is_none()
    }
}

#[derive(Serialize, Deserialize)]
pub enum FileRow {
    Live(Place),
    Trashed(Box<Stored>),
    /// A folder that was made offline, and merged with one of the same name.
    Alias(FileId),
}

/// What an empty name last held. The row stays, as history does.
#[derive(Serialize, Deserialize)]
pub struct Departed {
    pub file: FileId,
    /// Its number in that file's history.
    pub version: u64,
    #[serde(default)]
    pub emptied_by: Option<MachineId>,
    /// The file that edits made at the name are for, if that is not `file`.
    #[serde(default)]
    pub leads_to: Option<FileId>,
    /// The operation, if that was a checkpoint. The next one takes its number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<crate::OpId>,
}

impl Departed {
    pub fn of(entry: &Entry) -> Self {
        Self {
            file: entry.id,
            version: entry.version,
            emptied_by: None,
            leads_to: None,
            checkpoint: None,
        }
    }
}

#[derive(Deserialize)]
#[serde(untagged)]
enum DepartedRow {
    Whole(Departed),
    /// As an earlier release wrote it.
    File(FileId),
}

/// The project of `id`, given the folders above it.
pub fn project_of(ancestors: &[FileId], id: FileId, is_folder: bool) -> FileId {
    ancestors.first().copied().unwrap_or(if is_folder { id } else { FileId::ROOT })
}

/// A folder and those above it, from the top. The root is left out.
#[derive(Clone, Default)]
pub struct Lineage {
    pub ids: Vec<FileId>,
    pub names: Vec<Name>,
}

impl Lineage {
    /// The project of an entry in this folder.
    pub fn project_of(&self, entry: &Entry) -> FileId {
        project_of(&self.ids, entry.id, entry.is_folder())
    }

    pub fn path_of(&self, entry: &Entry) -> DrivePath {
        DrivePath(self.names.iter().chain([&entry.name]).cloned().collect())
    }
}

pub trait Tree: Tables + Sized {
    /// Live or trashed, through aliases.
    fn stored(&self, mut id: FileId) -> Option<Stored> {
        loop {
            match self.row(&keys::file(id))? {
                FileRow::Live(place) => return self.child(place.folder, &place.name),
                FileRow::Trashed(stored) => return Some(*stored),
                FileRow::Alias(target) => id = target,
            }
        }
    }

    fn child(&self, folder: FileId, name: &Name) -> Option<Stored> {
        self.row(&keys::child(folder, name))
    }

    fn departed(&self, folder: FileId, name: &Name) -> Option<Departed> {
        match self.row(&keys::departed(folder, name))? {
            DepartedRow::Whole(departed) => Some(departed),
            DepartedRow::File(file) => Some(Departed::of(&self.stored(file)?.entry)),
        }
    }

    /// Empty for the root, and for an unknown id.
    fn lineage(&self, mut folder: FileId) -> Lineage {
        let mut lineage = Lineage::default();
        while folder != FileId::ROOT {
            let place = match self.row(&keys::file(folder)) {
                Some(FileRow::Live(place)) => place,
                Some(FileRow::Trashed(stored)) => stored.entry.place(),
                Some(FileRow::Alias(target)) => {
                    folder = target;
                    continue;
                }
                None => break,
            };
            lineage.ids.push(folder);
            lineage.names.push(place.name);
            folder = place.folder;
        }
        lineage.ids.reverse();
        lineage.names.reverse();
        lineage
    }

    /// What is deleted stays in the project in which that happened, wherever its folder goes.
    fn project_of_stored(&self, stored: &Stored) -> FileId {
        stored.deleted_in.unwrap_or_else(|| {
            let above = self.lineage(stored.entry.parent);
            let first = stored.deleted.as_ref().and_then(|_| self.first_project(&above.ids));
            first.unwrap_or(above.project_of(&stored.entry))
        })
    }

    /// The project whose retention and purge a file goes by. A whole project may have moved into another.
    fn keeper_of(&self, stored: &Stored) -> FileId {
        let own = self.project_of_stored(stored);
        if stored.is_live() || own == FileId::ROOT {
            return own;
        }
        let top = self.lineage(own).ids.first().copied();
        top.unwrap_or_else(|| self.lineage(stored.entry.parent).project_of(&stored.entry))
    }

    /// For the last of the folders `way`, if one of them has been in another project.
    fn first_project(&self, way: &[FileId]) -> Option<FileId> {
        way.iter().rev().find_map(|id| self.row(&keys::first_project(*id)))
    }

    fn version(&self, file: FileId, number: u64) -> Option<Version> {
        self.row(&keys::history(file, number))
    }

    /// From the newest item, as far back as any rule looks.
    fn history_backwards(&self, stored: &Stored) -> impl Iterator<Item = Version> {
        let numbers = (1..=stored.history_length).rev().take(bound(MAX_HISTORY_SEARCH));
        numbers.filter_map(|number| self.version(stored.entry.id, number))
    }

    fn version_made_by(&self, stored: &Stored, op: OpId) -> Option<Version> {
        self.history_backwards(stored).find(|version| version.op == op && version.content.is_some())
    }
}

impl<T: Tables> Tree for T {}
