//! A file of staged bytes. Its draft writes each byte at the offset that it has in the user's
//! file, so writes that arrive out of order still join into one extent.
//!
//! A spool is deleted when nothing refers to it and no recorded snapshot has retained it.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Once, Weak};
use std::thread;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::area::Folder;
use crate::checksums::{Checksums, Run, Strips};
use crate::descriptors;
use crate::draft::MAX_INLINE_BYTES;

/// The disk starts on a large write this early, so that `close` waits only for the tail.
const WRITEBACK_BYTES: u64 = 1000 << 10;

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
    /// An earlier run wrote it, and nothing writes to it now.
    is_inherited: bool,
    /// Open only while in use: a long offline queue would otherwise run out of descriptors.
    file: Mutex<Weak<File>>,
    len: AtomicU64,
    /// Its part of the folder's count.
    disk_bytes: AtomicU64,
    /// Bytes below this are synced and will never change.
    durable_below: AtomicU64,
    unflushed_bytes: AtomicU64,
    flushing: AtomicBool,
    flusher: Mutex<Option<thread::JoinHandle<()>>>,
    /// Shared by each sync of the file until its result has been acted on.
    syncing: RwLock<()>,
    name_synced: Once,
    /// Held for the whole of a write, so that whoever holds it finds it true of the file.
    checksums: Mutex<Checksums>,
    /// As they were when the spool was last frozen: true for good of the bytes that they cover.
    frozen_runs: Mutex<Vec<Run>>,
    /// The same, of bytes that are synced too. Only these may go into a record.
    durable_runs: Mutex<Vec<Run>>,
    /// Held while runs are checked, so that those who need the same one read it once.
    checking: Mutex<()>,
    pub retained: AtomicUsize,
}

impl Spool {
    pub fn existing(folder: &Arc<Folder>, name: SpoolName, len: u64) -> Arc<Self> {
        Self::new(folder, name, len, true)
    }

    fn new(folder: &Arc<Folder>, name: SpoolName, len: u64, is_inherited: bool) -> Arc<Self> {
        Arc::new(Self {
            name,
            is_inherited,
            folder: folder.clone(),
            file: Mutex::default(),
            len: len.into(),
            disk_bytes: 0.into(),
            durable_below: 0.into(),
            unflushed_bytes: 0.into(),
            flushing: false.into(),
            flusher: Mutex::default(),
            syncing: RwLock::default(),
            name_synced: Once::new(),
            checksums: Mutex::default(),
            frozen_runs: Mutex::default(),
            durable_runs: Mutex::default(),
            checking: Mutex::default(),
            retained: 0.into(),
        })
    }

    pub fn create(folder: &Arc<Folder>, name: SpoolName) -> io::Result<(Arc<Self>, Arc<File>)> {
        descriptors::check_spare(&folder.handle)?;
        let (path, mut options) = (path_of(folder, name), File::options());
        options.read(true).write(true).create_new(!folder.spares.move_one_to(&path)).mode(0o600);
        let file = Arc::new(options.open(path)?);
        let spool = Self::new(folder, name, 0, false);
        *spool.file.lock() = Arc::downgrade(&file);
        folder.register(&spool);
        Ok((spool, file))
    }

    pub fn len(&self) -> u64 {
        self.len.load(SeqCst)
    }

    pub fn limit_bytes(&self) -> u64 {
        self.folder.spool_limit_bytes.load(SeqCst)
    }

    pub fn count_disk(&self, more_bytes: u64) {
        self.disk_bytes.fetch_add(more_bytes, SeqCst);
        self.folder.spooled_bytes.fetch_add(more_bytes, SeqCst);
    }

    pub fn write(self: &Arc<Self>, file: &Arc<File>, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_with_checksums(file, offset, data)?;
        let unflushed_bytes = self.unflushed_bytes.fetch_add(data.len() as u64, SeqCst);
        if unflushed_bytes + data.len() as u64 >= WRITEBACK_BYTES
            && !self.flushing.swap(true, SeqCst)
        {
            let (spool, file) = (self.clone(), file.clone());
            *self.flusher.lock() = Some(thread::spawn(move || spool.write_back(&file)));
        }
        Ok(())
    }

    /// Until then it keeps its disk, though nothing else refers to it.
    pub fn wait_for_write_back(&self) {
        let flusher = self.flusher.lock().take();
        let _ = flusher.map(thread::JoinHandle::join);
    }

    fn write_with_checksums(
        &self,
        file: &File,
        mut offset: u64,
        mut data: &[u8],
    ) -> io::Result<()> {
        let mut checksums = self.checksums.lock();
        // A full disk may take only a part, and that part must be counted.
        while !data.is_empty() {
            let (mut old, mut rewritten_bytes) = (Vec::new(), 0);
            for part in checksums.covered(offset..offset + data.len() as u64) {
                rewritten_bytes += part.end - part.start;
                old.resize(data.len(), 0);
                let within = (part.start - offset) as usize..(part.end - offset) as usize;
                file.read_exact_at(&mut old[within], part.start)?;
            }
            let (written, rest) = data.split_at(file.write_at(data, offset)?);
            checksums.add(offset, &old, written);
            self.count_disk((written.len() as u64).saturating_sub(rewritten_bytes));
            (offset, data) = (offset + written.len() as u64, rest);
            self.len.fetch_max(offset, SeqCst);
        }
        Ok(())
    }

    fn write_back(&self, file: &File) {
        while self.unflushed_bytes.load(SeqCst) >= WRITEBACK_BYTES {
            self.unflushed_bytes.store(0, SeqCst);
            self.sync(file);
            self.make_name_durable();
        }
        self.flushing.store(false, SeqCst);
    }

    /// Fails with `InvalidData` if the disk has lost the bytes.
    pub fn read_unchecked(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.open().and_then(|file| file.read_exact_at(buffer, offset)).map_err(|error| {
            if !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) {
                return error;
            }
            let path = path_of(&self.folder, self.name);
            let problem = format!("the disk has lost all or part of {}", path.display());
            io::Error::new(io::ErrorKind::InvalidData, problem)
        })
    }

    /// Fails with `InvalidData` if the disk has lost or altered bytes in or near the range.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (_kept_open, range) = (self.open(), offset..offset + buffer.len() as u64);
        self.find_strips(range.clone())?;
        let strips = self.checksums.lock().strips(range.clone());
        // A write may have raced with the first attempt. None can with the second.
        self.read_against(strips, offset, buffer).or_else(|_| {
            let checksums = self.checksums.lock();
            self.read_against(checksums.strips(range), offset, buffer)
        })
    }

    fn read_against(
        &self,
        expected: Vec<(Range<u64>, Strips)>,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        self.read_unchecked(offset, buffer)?;
        for (span, strips) in expected {
            let (start, end) = (span.start.max(offset), span.end.min(offset + buffer.len() as u64));
            let mut found = Strips::default();
            found.add(start, &buffer[(start - offset) as usize..(end - offset) as usize]);
            for edge in [span.start..start, end..span.end] {
                let mut bytes = vec![0; (edge.end - edge.start) as usize];
                self.read_unchecked(edge.start, &mut bytes)?;
                found.add(edge.start, &bytes);
            }
            if found != strips {
                return Err(self.altered(span));
            }
        }
        Ok(())
    }

    fn find_strips(&self, range: Range<u64>) -> io::Result<()> {
        let _checking = self.checking.lock();
        let runs = self.checksums.lock().runs_without_strips(range);
        for run in runs {
            match self.run_on_disk(run.0..run.1)? {
                (found, strips) if found == run => self.checksums.lock().note_strips(run, strips),
                _ => return Err(self.altered(run.0..run.1)),
            }
        }
        Ok(())
    }

    fn altered(&self, Range { start, end }: Range<u64>) -> io::Error {
        let path = path_of(&self.folder, self.name);
        let problem =
            format!("the disk has altered {} between bytes {start} and {end}", path.display());
        io::Error::new(io::ErrorKind::InvalidData, problem)
    }

    fn run_on_disk(&self, range: Range<u64>) -> io::Result<(Run, Strips)> {
        let mut strips = Strips::default();
        let (_kept_open, mut hasher) = (self.open(), crc32fast::Hasher::new());
        let mut buffer = vec![0; CHECK_BUFFER_BYTES.min(range.end - range.start) as usize];
        for offset in range.clone().step_by(CHECK_BUFFER_BYTES as usize) {
            let part = &mut buffer[..CHECK_BUFFER_BYTES.min(range.end - offset) as usize];
            self.read_unchecked(offset, part)?;
            hasher.update(part);
            strips.add(offset, part);
        }
        Ok((Run(range.start, range.end, hasher.finalize()), strips))
    }

    /// For a spool of an earlier run: takes the bytes in `range` that have no checksum as they are
    /// now, and returns whether there were any.
    pub fn complete_checksums(&self, range: Range<u64>) -> io::Result<bool> {
        let gaps = self.checksums.lock().uncovered(range);
        let runs: Vec<_> =
            gaps.into_iter().map(|gap| Ok(self.run_on_disk(gap)?.0)).collect::<io::Result<_>>()?;
        if !runs.is_empty() {
            self.restore_checksums(&runs);
        }
        Ok(!runs.is_empty())
    }

    pub fn durable_checksums(&self) -> Vec<Run> {
        self.durable_runs.lock().clone()
    }

    /// For a spool of an earlier run. One of this run knows them already, and may know more.
    pub fn restore_checksums(&self, runs: &[Run]) {
        if self.is_inherited {
            let mut checksums = self.checksums.lock();
            let fits = |Run(start, end, _): &&Run| start < end && *end <= self.len();
            runs.iter().filter(fits).for_each(|run| checksums.restore(*run));
            *self.durable_runs.lock() = checksums.runs();
        }
    }

    /// The caller will never again write below the length that this returns.
    pub fn freeze(&self) -> u64 {
        *self.frozen_runs.lock() = self.checksums.lock().runs();
        self.len()
    }

    pub fn durable_below(&self) -> u64 {
        self.durable_below.load(SeqCst)
    }

    pub fn is_durable_below(&self, end: u64) -> bool {
        end <= self.durable_below()
    }

    /// Syncs the spool and its name. The caller has made sure that nothing below `end` changes.
    pub fn make_durable_below(&self, end: u64) -> io::Result<()> {
        let frozen_runs = self.frozen_runs.lock().clone();
        self.sync(&*self.open()?);
        // A failure is reported to only one of the syncs that overlap on a descriptor.
        drop(self.syncing.write());
        let mut durable_runs = self.durable_runs.lock();
        let end_of = |runs: &[Run]| runs.last().map(|run| run.1);
        if end_of(&frozen_runs) > end_of(&durable_runs) {
            *durable_runs = frozen_runs;
        }
        drop(durable_runs);
        self.make_name_durable();
        self.assume_durable_below(end);
        Ok(())
    }

    fn sync(&self, file: &File) {
        let _syncing = self.syncing.read();
        self.expect_synced(file.sync_data());
    }

    fn make_name_durable(&self) {
        self.name_synced.call_once(|| self.expect_synced(self.folder.handle.sync_all()));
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
            self.folder.note_failed_sync();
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

/// One spool's part in [`Folder::leaving`].
struct Leaving(Arc<Folder>);

impl Leaving {
    fn of(folder: &Arc<Folder>) -> Self {
        folder.leaving.fetch_add(1, SeqCst);
        Self(folder.clone())
    }
}

impl Drop for Leaving {
    fn drop(&mut self) {
        self.0.leaving.fetch_sub(1, SeqCst);
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        let leaving = Leaving::of(&self.folder);
        self.folder.unregister(self.name);
        self.folder.spooled_bytes.fetch_sub(*self.disk_bytes.get_mut(), SeqCst);
        if *self.retained.get_mut() > 0 || !self.folder.may_delete() {
            return;
        }
        // The next start removes whatever is left, so failing to delete loses only space.
        let path = path_of(&self.folder, self.name);
        if self.len() > INLINE_DELETE_BYTES {
            thread::spawn(move || {
                let _ = fs::remove_file(path);
                drop(leaving);
            });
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
