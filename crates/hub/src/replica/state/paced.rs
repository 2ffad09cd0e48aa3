//! A file whose syncs leave room on the disk for the log's.
//!
//! A flush rewrites tens of thousands of scattered pages. A plain sync queues them all at once, and
//! every commit then waits behind that queue. Here they are written out a few at a time first.

use std::fs::File;
use std::io;
use std::ops::{Bound, Range};
use std::os::fd::AsRawFd;
use std::path::Path;

use itertools::Itertools;
use parking_lot::Mutex;
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

/// Enough to keep a disk busy. A sync of the log waits behind these several times over.
const WRITES_AT_ONCE: usize = 16;
/// Neighbouring pages count as one write, up to this size.
const MAX_WRITE_BYTES: u64 = 32 << 10;

type Result<T> = std::result::Result<T, BackendError>;

#[derive(Debug)]
pub struct PacedFile {
    backend: FileBackend,
    file: File,
    unsynced: Mutex<Vec<Range<u64>>>,
}

impl PacedFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Self { backend: FileBackend::new(file.try_clone()?), file, unsynced: Mutex::default() })
    }

    /// Waits until the disk has taken these bytes, which is short of making them durable.
    #[allow(unsafe_code)]
    fn write_out(&self, bytes: Range<u64>) -> io::Result<()> {
        let (start, length) = (bytes.start as _, (bytes.end - bytes.start) as _);
        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: it takes no pointers, and the descriptor is open.
        match unsafe { libc::sync_file_range(self.file.as_raw_fd(), start, length, flags) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl StorageBackend for PacedFile {
    fn write(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.unsynced.lock().push(offset..offset + data.len() as u64);
        self.backend.write(offset, data)
    }

    fn sync_data(&self) -> Result<()> {
        let mut pages = std::mem::take(&mut *self.unsynced.lock());
        pages.sort_unstable_by_key(|page| page.start);
        let writes = pages.into_iter().coalesce(|first, second| {
            match second.start == first.end && second.end - first.start <= MAX_WRITE_BYTES {
                true => Ok(first.start..second.end),
                false => Err((first, second)),
            }
        });
        for group in writes.collect_vec().chunks(WRITES_AT_ONCE) {
            // The kernel reports a failed write only once, so the sync would not repeat this error.
            self.write_out(group[0].start..group[group.len() - 1].end)?;
        }
        self.backend.sync_data()
    }

    fn len(&self) -> Result<u64> {
        self.backend.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<()> {
        self.backend.read(offset, out)
    }

    fn set_len(&self, length: u64) -> Result<()> {
        self.backend.set_len(length)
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
