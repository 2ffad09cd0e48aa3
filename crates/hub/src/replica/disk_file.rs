//! A replica's file as redb sees it: what the disk holds, and nothing that has changed since.
//!
//! redb checks its pages only as it opens a file, and a damaged pointer then hides sound rows
//! without an error. So each page's checksum is noted when that check reads it, or when it is
//! written, and every later read must match. The notes take a thousandth of the file, in memory.

use std::fs::File;
use std::io;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use redb::backends::FileBackend;
use redb::{BackendError, Database, DatabaseError, StorageBackend, StorageError};
use rushes_disk::stalls::{USUAL_ACCESS, USUAL_WRITE, timed};

use super::checksum;

const PAGE_BYTES: usize = 4096;
/// Stands for a page that has been neither read nor written. No checksum is noted as this.
const UNKNOWN: u32 = 0;

type Result<T> = std::result::Result<T, BackendError>;

#[derive(Debug)]
pub struct DiskFile {
    path: Arc<Path>,
    backend: FileBackend,
    page_sums: Mutex<Vec<u32>>,
}

impl DiskFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        rushes_disk::read_afresh(path)?;
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Self { path: path.into(), backend: FileBackend::new(file), page_sums: Mutex::default() })
    }

    /// It reads the whole file.
    pub fn into_database(self, cache_bytes: usize) -> anyhow::Result<Database> {
        let damaged = checksum::damaged(&self.path);
        let opened = Database::builder()
            .set_cache_size(cache_bytes)
            .set_check_integrity_on_open(true)
            .create_with_backend(self);
        opened.map_err(|error| match error {
            DatabaseError::Storage(StorageError::Corrupted(_)) => {
                anyhow::Error::from(error).context(damaged)
            }
            _ => error.into(),
        })
    }

    /// Returns whether the pages are as they were. The header is no whole page, and redb keeps it
    /// in memory.
    fn note_pages(&self, offset: u64, bytes: &[u8], overwrites: bool) -> bool {
        if !offset.is_multiple_of(PAGE_BYTES as u64) {
            return true;
        }
        let first = (offset / PAGE_BYTES as u64) as usize;
        let sums: Vec<_> =
            bytes.chunks_exact(PAGE_BYTES).map(|page| crc32fast::hash(page).max(1)).collect();
        let mut noted = self.page_sums.lock();
        if noted.len() < first + sums.len() {
            noted.resize(first + sums.len(), UNKNOWN);
        }
        noted[first..].iter_mut().zip(sums).all(|(noted, sum)| {
            if overwrites || *noted == UNKNOWN {
                *noted = sum;
            }
            *noted == sum
        })
    }
}

impl StorageBackend for DiskFile {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<()> {
        timed(&self.path, USUAL_ACCESS, || self.backend.read(offset, out))?;
        if !self.note_pages(offset, out, false) {
            let damaged = checksum::damaged(&self.path);
            return Err(io::Error::new(io::ErrorKind::InvalidData, damaged).into());
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.note_pages(offset, data, true);
        timed(&self.path, USUAL_WRITE, || self.backend.write(offset, data))
    }

    fn sync_data(&self) -> Result<()> {
        timed(&self.path, USUAL_ACCESS, || self.backend.sync_data())
    }

    fn len(&self) -> Result<u64> {
        timed(&self.path, USUAL_ACCESS, || self.backend.len())
    }

    fn set_len(&self, length: u64) -> Result<()> {
        self.page_sums.lock().truncate((length / PAGE_BYTES as u64) as usize);
        timed(&self.path, USUAL_ACCESS, || self.backend.set_len(length))
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool> {
        self.backend.try_lock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool> {
        self.backend.query_lock_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<()> {
        self.backend.unlock_range(start, end)
    }

    fn close(&self) -> Result<()> {
        self.backend.close()
    }
}
