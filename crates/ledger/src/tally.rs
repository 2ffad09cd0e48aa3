//! The rows that say how much each folder holds, so that nobody need walk it.

use serde::{Deserialize, Serialize};

use crate::rows::Rows;
use crate::tree::Stored;
use crate::{Content, Cursor, FileId, NameSketch, Quota, Tables, Time, Usage, Version, keys};

/// A folder's, live or not. One that has never held anything may have none.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub usage: Usage,
    pub changed: Time,
    /// It applies while the folder is a project.
    pub quota_bytes: Option<u64>,
    /// Of every name that has been directly in it.
    pub names: NameSketch,
}

impl Tally {
    /// The root counts as its own parent.
    pub fn of(tables: &impl Tables, parent: FileId, folder: FileId) -> Self {
        tables.row(&keys::tally(parent, folder)).unwrap_or_default()
    }

    pub fn quota(&self) -> Option<Quota> {
        self.quota_bytes.map(|bytes| Quota { bytes, used_bytes: self.usage.current_bytes })
    }
}

/// Where the count of an earlier release's files goes on, among their ids, unless it has ended.
pub(crate) fn census(tables: &impl Tables) -> Option<Cursor> {
    tables.row(keys::CENSUS).unwrap_or(Some(Cursor::default()))
}

fn bytes_of(content: &Content) -> u64 {
    content.blocks().map_or(0, |it| it.size)
}

impl Version {
    pub(crate) fn kept_bytes(&self) -> u64 {
        let is_kept = self.expired.is_none() && self.kind != crate::VersionKind::Superseded;
        self.content.as_ref().filter(|_| is_kept).map_or(0, bytes_of)
    }
}

impl Stored {
    /// `version` has joined its history.
    pub(crate) fn take_in(&mut self, version: &Version) {
        self.kept_bytes = self.kept_bytes.map(|it| it.wrapping_add(version.kept_bytes()));
    }

    /// `version` is about to expire, or to leave its history.
    pub(crate) fn let_go(&mut self, version: &Version) {
        self.kept_bytes = self.kept_bytes.map(|it| it.wrapping_sub(version.kept_bytes()));
    }

    /// What it adds to the folders above it, without what is inside it.
    pub(crate) fn usage(&self) -> Usage {
        let (entry, nothing) = (&self.entry, Usage::default());
        match self.kept_bytes {
            None => nothing,
            Some(trash_bytes) if !self.is_live() => Usage { trash_bytes, ..nothing },
            Some(_) if entry.is_folder() => Usage { folders: 1, ..nothing },
            Some(kept) => {
                let current_bytes = if entry.has_version() { bytes_of(&entry.content) } else { 0 };
                let history_bytes = kept.wrapping_sub(current_bytes);
                Usage { files: entry.has_version().into(), current_bytes, history_bytes, ..nothing }
            }
        }
    }
}
