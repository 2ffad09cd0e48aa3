//! A file of staged bytes. Its draft writes each byte at the offset that it has in the user's
//! file, so writes that arrive out of order still join into one extent.
//!
//! A spool is deleted when nothing refers to it and no recorded snapshot has retained it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::thread;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::area::Folder;
use crate::checksums::{Checksums, RunRecord};
use crate::draft::MAX_INLINE_BYTES;

/// The disk starts on a large write this early, so that `close` waits only for the tail.
const WRITEBACK_BYTES: u64 = 8 << 20;

/// Deleting more than this takes long enough to stall whoever dropped the last reference.
const INLINE_DELETE_BYTES: u64 = 16 << 20;

const CHECK_BUFFER_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SpoolName {
    pub draft: u64,
    pub layer: u64,
}

impl SpoolName {
    pub fn parse(file_name: &str) -> Option<Self> {
        let (draft, layer) = file_name.strip_suffix(".spool")?.split_once('-')?;
        Some(Self { draft: draft.parse().ok()?, layer: layer.parse().ok()? })
    }
}

pub(crate) struct Spool {
    pub name: SpoolName,
    folder: Arc<Folder>,
    /// Open only while in use: a long offline queue would otherwise run out of descriptors.
    file: Mutex<Weak<File>>,
    len: AtomicU64,
    /// Bytes below this are synced and will never change.
    durable_below: AtomicU64,
    unflushed_bytes: AtomicU64,
    flushing: AtomicBool,
    checksums: Mutex<Checksums>,
    /// Held while runs are checked, so that those who need the same one read it once.
    checking: Mutex<()>,
    pub retained: AtomicUsize,
}

impl Spool {
    pub fn existing(folder: &Arc<Folder>, name: SpoolName, len: u64) -> Arc<Self> {
        Arc::new(Self {
            name,
            folder: folder.clone(),
            file: Mutex::default(),
            len: len.into(),
            durable_below: 0.into(),
            unflushed_bytes: 0.into(),
            flushing: false.into(),
            checksums: Mutex::default(),
            checking: Mutex::default(),
            retained: 0.into(),
        })
    }

    pub fn create(folder: &Arc<Folder>, name: SpoolName) -> io::Result<(Arc<Self>, Arc<File>)> {
        let (path, mut options) = (path_of(folder, name), File::options());
        options.read(true).write(true).create_new(!folder.spares.move_one_to(&path)).mode(0o600);
        let file = Arc::new(options.open(path)?);
        let spool = Self::existing(folder, name, 0);
        *spool.file.lock() = Arc::downgrade(&file);
        folder.register(&spool);
        Ok((spool, file))
    }

    pub fn len(&self) -> u64 {
        self.len.load(SeqCst)
    }

    pub fn write(self: &Arc<Self>, file: &Arc<File>, offset: u64, data: &[u8]) -> io::Result<()> {
        self.checksums.lock().forget(offset..offset + data.len() as u64);
        file.write_all_at(data, offset)?;
        self.checksums.lock().add(offset, data);
        self.len.fetch_max(offset + data.len() as u64, SeqCst);
        let unflushed_bytes = self.unflushed_bytes.fetch_add(data.len() as u64, SeqCst);
        if unflushed_bytes >= WRITEBACK_BYTES && !self.flushing.swap(true, SeqCst) {
            let (spool, file) = (self.clone(), file.clone());
            thread::spawn(move || spool.write_back(&file));
        }
        Ok(())
    }

    fn write_back(&self, file: &File) {
        while self.unflushed_bytes.load(SeqCst) >= WRITEBACK_BYTES {
            self.unflushed_bytes.store(0, SeqCst);
            self.expect_synced(file.sync_data());
        }
        self.flushing.store(false, SeqCst);
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.open()?.read_exact_at(buffer, offset)
    }

    /// As [`read`](Self::read), but fails if the disk has altered saved bytes in or near the range.
    pub fn read_checked(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let checking = self.checking.lock();
        // First, as only a run that had already stopped changing can be compared with the file.
        let durable_below = self.durable_below.load(SeqCst);
        let doubted = self.checksums.lock().doubted(offset..offset + buffer.len() as u64);
        for run in doubted.into_iter().filter(|&RunRecord(_, end, _)| end <= durable_below) {
            self.check(run)?;
        }
        drop(checking);
        self.read(offset, buffer)
    }

    fn check(&self, RunRecord(start, end, expected): RunRecord) -> io::Result<()> {
        let (file, mut hasher) = (self.open()?, crc32fast::Hasher::new());
        let mut buffer = vec![0; CHECK_BUFFER_BYTES.min(end - start) as usize];
        for offset in (start..end).step_by(CHECK_BUFFER_BYTES as usize) {
            let part = &mut buffer[..CHECK_BUFFER_BYTES.min(end - offset) as usize];
            file.read_exact_at(part, offset)?;
            hasher.update(part);
        }
        if hasher.finalize() != expected {
            let problem = format!(
                "the disk has altered {} between bytes {start} and {end}, so that save will not be \
                 sent; check the disk, and save the work again under another name",
                path_of(&self.folder, self.name).display()
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
        }
        self.checksums.lock().note_sound(start);
        Ok(())
    }

    /// Those of the bytes that will never change.
    pub fn durable_checksums(&self) -> Vec<RunRecord> {
        let durable_below = self.durable_below.load(SeqCst);
        self.checksums.lock().records_below(durable_below)
    }

    pub fn restore_checksums(&self, runs: &[RunRecord]) {
        let mut checksums = self.checksums.lock();
        let fits = |RunRecord(start, end, _): &&RunRecord| start < end && *end <= self.len();
        runs.iter().filter(fits).for_each(|run| checksums.restore(*run));
    }

    pub fn is_durable_below(&self, end: u64) -> bool {
        end <= self.durable_below.load(SeqCst)
    }

    /// Syncs the spool and its name. The caller has made sure that nothing below `end` changes.
    pub fn make_durable_below(&self, end: u64) -> io::Result<()> {
        self.expect_synced(self.open()?.sync_data());
        if self.durable_below.load(SeqCst) == 0 {
            self.expect_synced(self.folder.handle.sync_all());
        }
        self.assume_durable_below(end);
        Ok(())
    }

    pub fn assume_durable_below(&self, end: u64) {
        self.durable_below.fetch_max(end, SeqCst);
    }

    pub fn move_into(&self, folder: &Path) -> io::Result<()> {
        let path = path_of(&self.folder, self.name);
        fs::rename(&path, folder.join(path.file_name().expect("a spool has a name")))
    }

    /// After a failed sync the kernel calls the pages clean, so a retry would report success for
    /// bytes that never reached the disk.
    fn expect_synced(&self, result: io::Result<()>) {
        if let Err(error) = result {
            let path = path_of(&self.folder, self.name);
            tracing::error!("cannot sync {}: {error}; check the disk", path.display());
            std::process::abort();
        }
    }

    fn open(&self) -> io::Result<Arc<File>> {
        let mut shared = self.file.lock();
        if let Some(file) = shared.upgrade() {
            return Ok(file);
        }
        let file = Arc::new(File::open(path_of(&self.folder, self.name))?);
        *shared = Arc::downgrade(&file);
        Ok(file)
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        self.folder.unregister(self.name);
        if *self.retained.get_mut() > 0 || !self.folder.may_delete() {
            return;
        }
        // The next start removes whatever is left, so failing to delete loses only space.
        let path = path_of(&self.folder, self.name);
        if self.len() > INLINE_DELETE_BYTES {
            thread::spawn(|| fs::remove_file(path));
        } else if self.len() > MAX_INLINE_BYTES {
            let _ = fs::remove_file(path);
        } else {
            let _ = self.folder.spares.keep_or_delete(&path);
        }
    }
}

fn path_of(folder: &Folder, name: SpoolName) -> PathBuf {
    folder.path.join(format!("{}-{}.spool", name.draft, name.layer))
}
