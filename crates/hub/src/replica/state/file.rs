//! The ledger's rows on disk: one redb table, written only in whole, synced steps.
//!
//! redb checks page checksums only when it repairs a file, so every row carries its own. A replica
//! that read a damaged row and carried on would drift from the others without anyone noticing.

use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};

const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

/// Enough for the inner pages of a tree of many millions of files. The kernel caches the leaves.
const PAGE_CACHE_BYTES: usize = 512 << 20;

pub type Row = (Vec<u8>, Vec<u8>);
pub type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// One synced version of the file. It stays readable while later versions are written, and the
/// file cannot reuse freed pages until it is dropped.
#[derive(Clone)]
pub struct StateFile {
    rows: Arc<ReadOnlyTable<&'static [u8], &'static [u8]>>,
    database: Arc<Database>,
    path: Arc<PathBuf>,
}

impl StateFile {
    pub fn open(path: &Path) -> Result<Self> {
        let database = Database::builder().set_cache_size(PAGE_CACHE_BYTES).create(path)?;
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
        // Otherwise a restart after a crash reads the whole file.
        transaction.set_quick_repair(true);
        change(&mut transaction.open_table(ROWS)?)?;
        transaction.commit()?;
        let rows = Arc::new(database.begin_read()?.open_table(ROWS)?);
        Ok(Self { rows, database, path })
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
        self.rows.get(key)?.map(|stored| self.checked(key, stored.value())).transpose()
    }

    pub fn range(
        &self,
        range: KeyRange,
    ) -> Result<impl DoubleEndedIterator<Item = Result<Row>> + use<'_>> {
        Ok(self.rows.range(range)?.map(|row| {
            let (key, stored) = row?;
            Ok((key.value().to_vec(), self.checked(key.value(), stored.value())?))
        }))
    }

    fn checked(&self, key: &[u8], stored: &[u8]) -> Result<Vec<u8>> {
        match stored.split_last_chunk() {
            Some((value, sum)) if *sum == checksum(key, value) => Ok(value.to_vec()),
            _ => bail!(
                "{} is damaged; replace this replica with `rushes invite --role hub --replace NAME`",
                self.path.display()
            ),
        }
    }
}

/// Makes a file's creation or renaming survive a power cut.
pub fn sync_folder_of(path: &Path) -> Result<()> {
    let folder = path.parent().context("the path has no folder")?;
    Ok(std::fs::File::open(folder)?.sync_all()?)
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}

fn with_checksum<'a>(key: &[u8], value: &[u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    buffer.extend_from_slice(value);
    buffer.extend_from_slice(&checksum(key, value));
    buffer
}
