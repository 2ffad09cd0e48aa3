//! Reading copies for peers on the thread that will send them, which must never wait for a disk.
//!
//! So it reads only what is in the page cache, from slabs that another thread has opened. Those are
//! soon closed again, since an open slab would hide that its cache had been deleted.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rushes_format::BlockId;
use rustix::fs::FsWord;

use crate::Cache;
use crate::folder::slabs::{ROW_BYTES, Row, Slabs, crc, page_offset, row_offset};
use crate::label::{Berth, Home};

const MAX_OPEN_SLABS: usize = 64;
/// The same on every processor. The `libc` crate has it for only a few.
const SYS_CACHESTAT: libc::c_long = 451;
/// Further than the kernel reads ahead: 128 KiB on most disks, and 8 MiB on some virtual ones.
const READ_AHEAD_BYTES: u64 = 9 << 20;
/// Short gaps between copies were never written, so they are in no page cache.
const BYTES_PER_GAP_BYTE: u64 = 32;
/// Counting 9 MiB of small pages costs more than sending a short block, so counts are kept.
const STRETCH_BYTES: u64 = 1 << 20;

struct Opened {
    file: File,
    bytes: u64,
    /// A tmpfs makes no promise not to wait, but has no disk to wait for, and never reads ahead.
    is_in_memory: bool,
    /// Of each stretch that has been looked at since the file was opened, which is only just now.
    missing_bytes: Mutex<HashMap<u64, u64>>,
}

#[derive(Default)]
pub(crate) struct OpenSlabs {
    /// Each one's data and index. Readers hold the lock, so that they are never the ones to close them.
    files: RwLock<HashMap<u32, [Opened; 2]>>,
    /// Counting a use may write to the disk.
    uncounted: Mutex<Vec<BlockId>>,
}

impl Cache {
    /// As [`Self::get_for_peer`], but `None` unless that takes no waiting, and the copy is sound.
    pub fn get_at_once(&self, id: BlockId) -> Option<Bytes> {
        let (berth, files) = (self.berth(id)?, self.0.open_slabs.files.read());
        let [data, index] = files.get(&berth.slab)?;
        let row = read_resident(index, row_offset(berth.row), ROW_BYTES)?;
        let row = Row::decode(berth.slab, berth.row, row.as_array()?).filter(|it| it.id == id)?;
        let bytes = read_resident(data, page_offset(row.berth.page), row.length as usize)?;
        (crc(&bytes) == row.block_crc).then(|| {
            self.0.open_slabs.uncounted.lock().push(id);
            bytes.into()
        })
    }

    /// Lets [`Self::get_at_once`] read from the slab of a copy that has just been read. Returns whether
    /// it is the first that is open. The caller must then soon call [`Self::close_slabs`].
    pub fn open_slab_of(&self, id: BlockId) -> bool {
        let (slabs, all) = (Slabs::of(self.0.folder.path()), &self.0.open_slabs.files);
        let has_room = |berth: &Berth| {
            let all = all.read();
            all.len() < MAX_OPEN_SLABS && !all.contains_key(&berth.slab)
        };
        let Some(Berth { slab, row, .. }) = self.berth(id).filter(has_room) else { return false };
        let (Ok(data), Ok(index)) = (open(&slabs.data_path(slab)), open(&slabs.index_path(slab)))
        else {
            return false;
        };
        if read_resident(&index, row_offset(row), ROW_BYTES).is_none() {
            return false;
        }
        // Declared first, so that it is closed after the lock is released.
        let _displaced;
        let mut all = all.write();
        let is_first = all.is_empty();
        _displaced = all.insert(slab, [data, index]);
        is_first
    }

    pub fn close_slabs(&self) {
        let files = std::mem::take(&mut *self.0.open_slabs.files.write());
        drop(files);
        let uncounted = std::mem::take(&mut *self.0.open_slabs.uncounted.lock());
        uncounted.into_iter().for_each(|id| self.count_use(id));
    }

    fn berth(&self, id: BlockId) -> Option<Berth> {
        let Home::Slab(berth) = self.inventory().label(id)?.home else { return None };
        Some(berth)
    }
}

/// Noting the time of a read could wait for the file system's journal.
fn open(path: &Path) -> io::Result<Opened> {
    let file = File::options().read(true).custom_flags(libc::O_NOATIME).open(path)?;
    let is_in_memory = rustix::fs::fstatfs(&file)?.f_type == libc::TMPFS_MAGIC as FsWord;
    Ok(Opened {
        bytes: file.metadata()?.len(),
        file,
        is_in_memory,
        missing_bytes: Mutex::default(),
    })
}

impl Opened {
    /// Whether what the kernel might read ahead after `end` is in the page cache.
    fn is_followed_by_pages(&self, end: u64) -> bool {
        let (reach, mut counts) =
            (self.bytes.min(end + READ_AHEAD_BYTES), self.missing_bytes.lock());
        let stretches = end / STRETCH_BYTES..reach.div_ceil(STRETCH_BYTES);
        let count = |stretch| {
            let start = stretch * STRETCH_BYTES;
            let bytes = start..self.bytes.min(start + STRETCH_BYTES);
            *counts.entry(stretch).or_insert_with(|| missing_bytes(&self.file, bytes))
        };
        reach <= end || stretches.map(count).sum::<u64>() <= (reach - end) / BYTES_PER_GAP_BYTE
    }
}

/// `RWF_NOWAIT` alone would start reading what is missing, which waits if the disk's queue is full.
/// It may also read ahead from pages that are there, so what follows them must be there too.
/// Before Linux 6.5, and on file systems that cannot promise not to wait, it is always `None`.
#[allow(unsafe_code)]
fn read_resident(opened: &Opened, offset: u64, length: usize) -> Option<Vec<u8>> {
    let (Opened { file, is_in_memory, .. }, end) = (opened, offset + length as u64);
    if missing_bytes(file, offset..end) > 0 || !is_in_memory && !opened.is_followed_by_pages(end) {
        return None;
    }
    let flags = if *is_in_memory { 0 } else { libc::RWF_NOWAIT };
    let mut bytes = Vec::<u8>::with_capacity(length);
    let room = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: length };
    // SAFETY: the kernel writes only within `room`, and says how much of that it has filled.
    unsafe {
        let count = libc::preadv2(file.as_raw_fd(), &room, 1, offset as i64, flags);
        bytes.set_len(count.try_into().ok()?);
    }
    (bytes.len() == length).then_some(bytes)
}

/// Of the pages that `bytes` touches, which must be some.
#[allow(unsafe_code)]
fn missing_bytes(file: &File, bytes: Range<u64>) -> u64 {
    let (range, mut counts) = ([bytes.start, bytes.end - bytes.start], [0_u64; 5]);
    // SAFETY: these are laid out as `cachestat_range` and `cachestat`. A failure leaves the counts zero.
    unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &raw const range, &raw mut counts, 0) };
    let page_bytes = rustix::param::page_size() as u64;
    (bytes.end.div_ceil(page_bytes) - bytes.start / page_bytes).abs_diff(counts[0]) * page_bytes
}
