//! The folders that were pushed out of the view, as they were last seen.
//!
//! They stay on the disk until a backup covers them. If the hub loses history first, each returns to
//! the view at its next use, as one that was never forgotten, so that it cannot go back.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use rushes_ledger::{Entry, FileId};
use serde::{Deserialize, Serialize};

use crate::state::disk_table::DiskTable;
use crate::state::table::Table;
use crate::{Drive, Row, StoredRows};

/// Entries kept even when the newest backup has them, as an earlier one may be restored.
const MIN_KEPT: usize = 100_000;
const ENTRIES_PER_ROW: usize = 32;
/// A step holds the drive's lock, so it must be too short for playback to notice.
const ENTRIES_PER_STEP: usize = 4096;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Left {
    /// A log index that includes all that it showed. `None` if the hub may have lost some of that.
    index: Option<u64>,
    entries: usize,
}

pub(super) struct Evicted {
    folders: Table<b'l', FileId, Left>,
    entries: DiskTable<b'E', FileId, usize, Vec<Entry>>,
    by_index: BTreeSet<(u64, FileId)>,
    /// Of the folders in `by_index`, and their entries.
    size: usize,
}

impl Evicted {
    pub fn load(disk: &Arc<dyn StoredRows>) -> io::Result<Self> {
        let mut folders = Table::<b'l', FileId, Left>::default();
        folders.load(&**disk)?;
        let by_index = folders.iter().filter_map(|(id, it)| Some((it.index?, *id))).collect();
        let size = folders.values().filter(|it| it.index.is_some()).map(|it| it.entries + 1).sum();
        Ok(Self { folders, entries: DiskTable::uncached(disk.clone()), by_index, size })
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.folders.take_rows(out);
        self.entries.take_rows(out);
    }

    pub fn is_large(&self) -> bool {
        self.size > MIN_KEPT
    }

    pub fn doubt_all(&mut self) {
        for (_, folder) in std::mem::take(&mut self.by_index) {
            self.folders.edit(&folder).into_iter().for_each(|it| it.index = None);
        }
        self.size = 0;
    }

    /// Returns whether there were any to forget.
    pub fn forget_some(&mut self, covered: u64) -> bool {
        let before = self.size;
        while self.is_large()
            && before - self.size < ENTRIES_PER_STEP
            && let Some(&(_, folder)) = self.by_index.first().filter(|it| it.0 <= covered)
        {
            self.take(folder);
        }
        self.size < before
    }

    fn put(&mut self, folder: FileId, index: Option<u64>, entries: &[Entry]) {
        self.take(folder);
        for (number, row) in entries.chunks(ENTRIES_PER_ROW).enumerate() {
            self.entries.insert((folder, number), row.to_vec());
        }
        self.folders.insert(folder, Left { index, entries: entries.len() });
        if let Some(index) = index {
            self.by_index.insert((index, folder));
            self.size += entries.len() + 1;
        }
    }

    fn take(&mut self, folder: FileId) -> Vec<Entry> {
        let Some(left) = self.folders.remove(&folder) else { return Vec::new() };
        if let Some(index) = left.index {
            self.by_index.remove(&(index, folder));
            self.size -= left.entries + 1;
        }
        let rows = 0..left.entries.div_ceil(ENTRIES_PER_ROW);
        rows.filter_map(|number| self.entries.remove(&(folder, number))).flatten().collect()
    }
}

impl Drive {
    /// Call it before the folder's entries are forgotten.
    pub(crate) fn note_eviction(&mut self, folder: FileId) {
        if !self.mirror.listings.get(&folder).is_some_and(|it| it.complete) {
            return;
        }
        let doubts = &self.recovery.doubts;
        let entries = Vec::from_iter(self.mirror.entries_in(folder).cloned());
        let is_doubted = doubts.folders.contains_key(&folder)
            || entries.iter().any(|it| doubts.files.contains_key(&it.id));
        let index = (!is_doubted).then_some(self.standing.position.index);
        self.recovery.evicted.put(folder, index, &entries);
    }

    /// The folder is wanted again, and the hub may have lost what it last showed here.
    pub(crate) fn bring_back_if_doubted(&mut self, folder: FileId) {
        if self.recovery.evicted.folders.get(&folder).is_none_or(|it| it.index.is_some()) {
            return;
        }
        if !self.mirror.listings.contains_key(&folder) {
            self.mirror.listings.insert(folder, Default::default());
        }
        for entry in self.recovery.evicted.take(folder) {
            let has_left = self.recovery.doubts.departures.contains_key(&entry.id);
            if !has_left && self.mirror.entry(entry.id).is_none() {
                self.learn_entry(entry, 0, None);
            }
        }
        self.mirror.listings.edit(&folder).into_iter().for_each(|it| it.complete = true);
        self.recovery.doubts.folders.insert(folder, ());
    }

    /// The view has all of it again.
    pub(crate) fn forget_eviction(&mut self, folder: FileId) {
        self.recovery.evicted.take(folder);
    }
}
