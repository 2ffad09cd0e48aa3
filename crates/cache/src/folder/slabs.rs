//! Ordinary copies, packed into files of up to 1 GiB, each with an index of 64-byte rows:
//!
//! ```text
//! row = id:32  page:4  length:4  block_crc:4  row_crc:4  used:8  class:1  zeros:7
//! ```
//! Numbers are little-endian. `row_crc` covers what is before it; the rest is rewritten as the copy
//! is used, and any value will do there. A row that fails its check is free. Nothing orders a row and
//! its block on their way to the disk, so after a power cut a row may name the wrong bytes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, IoSlice, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Buf;
pub(crate) use crc_fast::crc32_iscsi as crc;
use parking_lot::Mutex;
use rushes_format::{BlockId, MAX_BLOCK_BYTES};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use crate::label::{Berth, Home, Label, Tick};
use crate::space::{Extent, MAX_SLABS, PAGE_BYTES, SLAB_PAGES};
use crate::{Class, footprint};

pub(crate) const ROW_BYTES: usize = 64;
const CHECKED_BYTES: usize = 44;
const USE_OFFSET: usize = CHECKED_BYTES + 4;
pub(super) const MAKE_HOLE: FallocateFlags =
    FallocateFlags::PUNCH_HOLE.union(FallocateFlags::KEEP_SIZE);
/// Opening a slab again is how a writer notices that its cache has been deleted or unmounted.
const MAX_KEPT_TIME: Duration = Duration::from_millis(50);
const MAX_KEPT_SLABS: usize = 16;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Row {
    pub id: BlockId,
    pub berth: Berth,
    pub length: u32,
    pub block_crc: u32,
    pub used: Tick,
    pub class: Class,
}

impl Row {
    pub fn label(&self) -> Label {
        Label::new(self.length, self.class.into(), self.used, Home::Slab(self.berth))
    }

    pub fn encode(&self) -> [u8; ROW_BYTES] {
        let numbers = [self.berth.page, self.length, self.block_crc, 0].map(u32::to_le_bytes);
        let parts = [&self.id.0, numbers.as_flattened(), &encode_use(self.used, self.class)];
        let mut row = parts.concat().try_into().expect("they add up to a row");
        set_row_crc(&mut row);
        row
    }

    pub fn decode(slab: u32, row: u32, bytes: &[u8; ROW_BYTES]) -> Option<Self> {
        let (id, mut rest) = bytes.split_first_chunk()?;
        let [page, length, block_crc, row_crc] = [(); 4].map(|()| rest.get_u32_le());
        let (used, berth) = (Tick(rest.get_u64_le()), Berth { slab, page, row });
        let class = Class::from(rest.get_u8());
        let is_sound = row_crc == crc(&bytes[..CHECKED_BYTES])
            && length as usize <= MAX_BLOCK_BYTES
            && page <= SLAB_PAGES - Extent::of(berth, length).pages;
        is_sound.then_some(Self { id: BlockId(*id), berth, length, block_crc, used, class })
    }
}

pub(crate) fn set_row_crc(row: &mut [u8; ROW_BYTES]) {
    let row_crc = crc(&row[..CHECKED_BYTES]);
    row[CHECKED_BYTES..USE_OFFSET].copy_from_slice(&row_crc.to_le_bytes());
}

fn encode_use(used: Tick, class: Class) -> Vec<u8> {
    [used.0, class as u64].map(u64::to_le_bytes).concat()
}

/// An index's rows, in order of page, none of them used after `now`. Where two overlap, the first
/// stays if it `is_sound`, and otherwise the second.
pub(crate) fn parse_index(
    slab: u32,
    index: &[u8],
    now: Tick,
    is_sound: impl Fn(&Row) -> bool,
) -> Vec<Row> {
    let rows = (0..SLAB_PAGES).zip(index.as_chunks().0);
    let mut rows = Vec::from_iter(rows.filter_map(|(row, bytes)| Row::decode(slab, row, bytes)));
    rows.iter_mut().for_each(|row| row.used = row.used.min(now));
    rows.sort_unstable_by_key(|row| row.berth.page);
    rows.dedup_by(|second, first| {
        let overlap = second.berth.page < Extent::of(first.berth, first.length).end();
        if overlap && !is_sound(first) {
            *first = *second;
        }
        overlap
    });
    rows
}

pub(crate) struct Slabs {
    path: PathBuf,
    making: Mutex<()>,
    /// Counts the times that a file was made, and how many of those a sync of the folder has covered.
    made_count: AtomicU64,
    synced_count: AtomicU64,
    kept: Mutex<Kept>,
}

/// A slab's data and its index, open for writing.
type Files = Arc<[File; 2]>;

#[derive(Default)]
struct Kept {
    batch_count: usize,
    files: BTreeMap<u32, (Instant, Files)>,
}

/// While one is held, slabs stay open from one write to the next.
pub struct Batch<'a>(&'a Slabs);

impl Drop for Batch<'_> {
    fn drop(&mut self) {
        // Declared first, so that they are closed after the lock is released.
        let _files;
        let mut kept = self.0.kept.lock();
        kept.batch_count -= 1;
        _files = std::mem::take(&mut kept.files);
    }
}

impl Slabs {
    pub fn of(cache: &Path) -> Self {
        // The last process may have made one.
        let (made_count, synced_count) = (1.into(), 0.into());
        let (making, kept) = Default::default();
        Self { path: cache.join("blocks/v2"), making, made_count, synced_count, kept }
    }

    pub fn batch(&self) -> Batch<'_> {
        self.kept.lock().batch_count += 1;
        Batch(self)
    }

    fn kept(&self, slab: u32) -> Option<Files> {
        let (opened_at, files) = self.kept.lock().files.get(&slab)?.clone();
        (opened_at.elapsed() < MAX_KEPT_TIME).then_some(files)
    }

    fn open_and_keep(&self, slab: u32) -> io::Result<Files> {
        let files = Arc::new(match self.open(slab, false) {
            Err(error) if error.kind() == ErrorKind::NotFound => self.make(slab)?,
            files => files?,
        });
        let _displaced;
        let mut kept = self.kept.lock();
        if kept.batch_count > 0 {
            let surplus = (kept.files.len() >= MAX_KEPT_SLABS).then(|| kept.files.pop_first());
            _displaced = (surplus, kept.files.insert(slab, (Instant::now(), files.clone())));
        }
        Ok(files)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn data_path(&self, slab: u32) -> PathBuf {
        self.path.join(format!("{slab}.slab"))
    }

    pub fn index_path(&self, slab: u32) -> PathBuf {
        self.path.join(format!("{slab}.index"))
    }

    pub fn numbers(&self) -> io::Result<Vec<u32>> {
        let number = |path: PathBuf| {
            let slab = path.file_stem()?.to_str()?.parse().ok()?;
            (slab < MAX_SLABS && path == self.data_path(slab)).then_some(slab)
        };
        let files = fs::read_dir(&self.path)?;
        files.filter_map(|file| file.map(|file| number(file.path())).transpose()).collect()
    }

    /// Empty if it is missing.
    pub fn read_index(&self, slab: u32) -> io::Result<Vec<u8>> {
        let file = match File::open(self.index_path(slab)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            file => file?,
        };
        let length = file.metadata()?.len().min(row_offset(SLAB_PAGES));
        let mut index = Vec::with_capacity(length as usize);
        file.take(length).read_to_end(&mut index).map(|_| index)
    }

    /// `None` unless the row is still this block's.
    pub fn row(&self, id: BlockId, berth: Berth) -> io::Result<Option<Row>> {
        let mut bytes = [0; ROW_BYTES];
        File::open(self.index_path(berth.slab))?
            .read_exact_at(&mut bytes, row_offset(berth.row))?;
        let row = Row::decode(berth.slab, berth.row, &bytes);
        Ok(row.filter(|row| (row.id, row.berth) == (id, berth)))
    }

    pub fn write(&self, row: Row, bytes: &[u8]) -> io::Result<()> {
        static ZEROS: [u8; PAGE_BYTES as usize] = [0; PAGE_BYTES as usize];
        let slab = row.berth.slab;
        let files = self.kept(slab).map_or_else(|| self.open_and_keep(slab), Ok)?;
        let [data, index] = &*files;
        // Writing part of a page would first read the rest of it from the disk.
        let padding = &ZEROS[..footprint(row.length) as usize - bytes.len()];
        let mut unwritten = &mut [bytes, padding].map(IoSlice::new)[..];
        let mut offset = page_offset(row.berth.page);
        while !unwritten.is_empty() {
            let written = rustix::io::pwritev(data, unwritten, offset)?;
            IoSlice::advance_slices(&mut unwritten, written);
            offset += written as u64;
        }
        index.write_all_at(&row.encode(), row_offset(row.berth.row))
    }

    fn open(&self, slab: u32, create: bool) -> io::Result<[File; 2]> {
        let open = |path| File::options().write(true).create(create).truncate(false).open(path);
        Ok([open(self.data_path(slab))?, open(self.index_path(slab))?])
    }

    fn make(&self, slab: u32) -> io::Result<[File; 2]> {
        let _making = self.making.lock();
        // An index that has outlived its slab would vouch for holes.
        if !self.data_path(slab).try_exists()? && self.index_path(slab).try_exists()? {
            fs::remove_file(self.index_path(slab))?;
        }
        let files = self.open(slab, true);
        self.made_count.fetch_add(1, SeqCst);
        files
    }

    pub fn write_use(&self, berth: Berth, used: Tick, class: Class) -> io::Result<()> {
        self.write_in_row(berth, USE_OFFSET, &encode_use(used, class))
    }

    pub fn erase(&self, berth: Berth) -> io::Result<()> {
        self.write_in_row(berth, 0, &[0; ROW_BYTES])
    }

    fn write_in_row(&self, berth: Berth, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let write = |index: &File| index.write_all_at(bytes, row_offset(berth.row) + offset as u64);
        match self.kept(berth.slab) {
            Some(files) => write(&files[1]),
            None => write(&File::options().write(true).open(self.index_path(berth.slab))?),
        }
    }

    pub fn make_hole(&self, Extent { pages, slab, page }: Extent) -> io::Result<()> {
        let data = File::options().write(true).open(self.data_path(slab))?;
        Ok(fallocate(data, MAKE_HOLE, page_offset(page), page_offset(pages))?)
    }

    pub fn sync(&self, slab: u32) -> io::Result<()> {
        for path in [self.data_path(slab), self.index_path(slab)] {
            let file = File::open(path)?;
            // The kernel tells only one caller of a failure, and goes on showing the pages that it
            // could not write. Without them, the slab's other copies are judged by what the disk has.
            file.sync_data().inspect_err(|_| _ = fadvise(&file, 0, None, Advice::DontNeed))?;
        }
        drop(self.making.lock());
        let made_count = self.made_count.load(SeqCst);
        if self.synced_count.load(SeqCst) < made_count {
            File::open(&self.path)?.sync_all()?;
            File::open(self.path.with_file_name(""))?.sync_all()?;
            self.synced_count.fetch_max(made_count, SeqCst);
        }
        Ok(())
    }
}

pub(crate) fn page_offset(page: u32) -> u64 {
    u64::from(page) * PAGE_BYTES
}

pub(crate) fn row_offset(row: u32) -> u64 {
    u64::from(row) * ROW_BYTES as u64
}
