//! Syncs of the state that leave room on the disk for the log's.
//!
//! A flush rewrites tens of thousands of scattered pages. A plain sync queues them all at once, and
//! every commit then waits behind that queue. Here they are written out a few at a time first.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use rushes_disk::stalls::{USUAL_ACCESS, timed};

/// Enough to keep a disk busy. A sync of the log waits behind these several times over.
const WRITES_AT_ONCE: usize = 16;
/// Neighbouring pages count as one write, up to this size.
const MAX_WRITE_BYTES: u64 = 32 << 10;

#[derive(Debug)]
pub struct Pacer {
    file: File,
    unsynced: Mutex<Vec<Range<u64>>>,
}

impl Pacer {
    pub fn new(file: File) -> Self {
        Self { file, unsynced: Mutex::default() }
    }

    pub fn handle_write(&self, bytes: Range<u64>) {
        self.unsynced.lock().push(bytes);
    }

    /// Leaves the sync that follows little to do.
    pub fn write_all_out(&self, path: &Arc<Path>) -> io::Result<()> {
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
            let bytes = group[0].start..group[group.len() - 1].end;
            timed(path, USUAL_ACCESS, || self.write_out(bytes))?;
        }
        Ok(())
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
