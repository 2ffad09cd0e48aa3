//! The ledger's rows on disk: one redb table, written only in whole, synced steps.

use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use redb::{Cursor, Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};

use crate::replica::checksum;
use crate::replica::disk_file::DiskFile;

const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

/// Enough for the inner pages of a tree of many millions of files. The kernel caches the leaves.
const PAGE_CACHE_BYTES: usize = 512 << 20;
/// Rows that were read ahead, and those that every commit needs: members, users and folders.
const ROW_CACHE_BYTES: u64 = 32 << 20;
const TYPICAL_CACHED_ROW_BYTES: u64 = 256;
/// The rest is for rows that were read only once, as those read ahead are until they are applied.
const OFTEN_READ_SHARE: f64 = 0.5;

pub type Row = (Vec<u8>, Vec<u8>);
type RowCache = Cache<Box<[u8]>, Option<Vec<u8>>, RowBytes>;

/// One synced version of the file. It stays readable while later versions are written, and the
/// file cannot reuse freed pages until it is dropped.
#[derive(Clone)]
pub struct StateFile {
    rows: Arc<ReadOnlyTable<&'static [u8], &'static [u8]>>,
    /// It belongs to this version, so nothing in it ever goes stale.
    lately_read: Arc<RowCache>,
    database: Arc<Database>,
    path: Arc<PathBuf>,
}

impl StateFile {
    /// For a new file. Nothing that it holds is checked until it is read.
    pub fn open(path: &Path) -> Result<Self> {
        Self::open_with(path, PAGE_CACHE_BYTES, false)
    }

    /// Checks every page first.
    pub fn recover(path: &Path) -> Result<Self> {
        Self::open_with(path, PAGE_CACHE_BYTES, true)
    }

    pub fn open_with(path: &Path, cache_bytes: usize, checks: bool) -> Result<Self> {
        let database = DiskFile::open(path, true)?.into_database(cache_bytes, checks)?;
        let (database, path) = (Arc::new(database), Arc::new(path.to_owned()));
        Self::commit(database, path, |_| Ok(()))
    }

    /// Syncs `changes`, where no value means a removal, and returns the version that has them.
    pub fn write<'a>(
        &self,
        changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Result<Self> {
        Self::commit(self.database.clone(), self.path.clone(), |table| {
            let mut stored = Vec::new();
            for (key, value) in changes {
                match value {
                    Some(value) => drop(table.insert(key, with_checksum(key, value, &mut stored))?),
                    None => drop(table.remove(key)?),
                }
            }
            Ok(())
        })
    }

    /// Syncs rows that are in order and come after all that the file has, filling pages densely.
    pub fn append(&self, rows: impl Iterator<Item = Result<Row>>) -> Result<Self> {
        Self::commit(self.database.clone(), self.path.clone(), |table| {
            let mut end = table.upper_bound_mut(Bound::<&[u8]>::Unbounded)?;
            let mut stored = Vec::new();
            for row in rows {
                let (key, value) = row?;
                end.insert_before(&*key, with_checksum(&key, &value, &mut stored))?;
            }
            Ok(end.close()?)
        })
    }

    fn commit(
        database: Arc<Database>,
        path: Arc<PathBuf>,
        change: impl FnOnce(&mut redb::Table<&[u8], &[u8]>) -> Result<()>,
    ) -> Result<Self> {
        let mut transaction = database.begin_write()?;
        // This commits in two phases, so a damaged version is never taken for an unfinished one.
        transaction.set_quick_repair(true);
        change(&mut transaction.open_table(ROWS)?)?;
        transaction.commit()?;
        let rows = Arc::new(database.begin_read()?.open_table(ROWS)?);
        Ok(Self { rows, lately_read: Arc::new(empty_row_cache()?), database, path })
    }

    /// Atomically takes the place of the file at `path`, whose open versions stay readable.
    pub fn move_to(self, path: &Path) -> Result<Self> {
        std::fs::rename(&*self.path, path)?;
        sync_folder_of(path)?;
        Ok(Self { path: Arc::new(path.to_owned()), ..self })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        if let Some(known) = self.lately_read.get(key) {
            return Ok(known);
        }
        let mut cursor = self.rows.lower_bound(Bound::Included(key))?;
        let value = match cursor.peek_next()? {
            Some((found, stored)) if found.value() == key => {
                Some(self.checked(key, stored.value())?.to_vec())
            }
            _ => self.check_gap(&mut cursor, key).map(|()| None)?,
        };
        self.lately_read.insert(key.into(), value.clone());
        Ok(value)
    }

    /// The rows from `start` on, in order.
    pub fn rows_from(&self, start: &[u8]) -> Result<impl Iterator<Item = Result<Row>> + use<'_>> {
        let mut cursor = self.rows.lower_bound(Bound::Included(start))?;
        self.check_gap(&mut cursor, start)?;
        Ok(std::iter::from_fn(move || cursor.next().transpose()).map(|row| {
            let (key, stored) = row?;
            Ok((key.value().to_vec(), self.checked(key.value(), stored.value())?.to_vec()))
        }))
    }

    /// A damaged key sends a search astray, and a row then seems absent. Sound rows on both sides
    /// show that the search for `key` ended in the right place.
    fn check_gap(&self, cursor: &mut Cursor<&[u8], &[u8]>, key: &[u8]) -> Result<()> {
        for (row, is_before) in [(cursor.peek_prev()?, true), (cursor.peek_next()?, false)] {
            if let Some((found, stored)) = row {
                self.checked(found.value(), stored.value())?;
                ensure!((found.value() < key) == is_before, self.damaged());
            }
        }
        Ok(())
    }

    fn checked<'a>(&self, key: &[u8], stored: &'a [u8]) -> Result<&'a [u8]> {
        checksum::verify(key, stored).with_context(|| self.damaged())
    }

    fn damaged(&self) -> String {
        checksum::damaged(&self.path)
    }
}

fn empty_row_cache() -> Result<RowCache> {
    let options = OptionsBuilder::new()
        .estimated_items_capacity((ROW_CACHE_BYTES / TYPICAL_CACHED_ROW_BYTES) as usize)
        .weight_capacity(ROW_CACHE_BYTES)
        .hot_allocation(OFTEN_READ_SHARE)
        .build()?;
    Ok(Cache::with_options(options, RowBytes, Default::default(), Default::default()))
}

#[derive(Clone)]
struct RowBytes;

impl Weighter<Box<[u8]>, Option<Vec<u8>>> for RowBytes {
    fn weight(&self, key: &Box<[u8]>, value: &Option<Vec<u8>>) -> u64 {
        const OVERHEAD_BYTES: usize = 96;
        (OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Vec::len)) as u64
    }
}

/// Makes a file's creation or renaming survive a power cut.
pub fn sync_folder_of(path: &Path) -> Result<()> {
    let folder = path.parent().context("the path has no folder")?;
    Ok(std::fs::File::open(folder)?.sync_all()?)
}

fn with_checksum<'a>(key: &[u8], value: &[u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    buffer.extend_from_slice(value);
    checksum::append(key, buffer);
    buffer
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_were_read_ahead_stay_in_a_full_cache_until_they_are_needed() {
        const ROWS_AHEAD: usize = 10_000;
        let dir = tempfile::tempdir().unwrap();
        let file = StateFile::open(&dir.path().join("state")).unwrap();
        let keys: Vec<_> = (0..200_000u64).map(|row| [row.to_be_bytes(); 20].concat()).collect();
        let mut lost = 0;
        for (ahead, needed) in keys[ROWS_AHEAD..].iter().zip(&keys) {
            file.get(ahead).unwrap();
            lost += usize::from(!file.lately_read.contains_key(&**needed));
            file.get(needed).unwrap();
        }
        // The first were never read ahead.
        assert_eq!(lost, ROWS_AHEAD);
    }
}
