//! The cache on disk. Every write to it is here.
//!
//! ```text
//! disk                                  this cache's id
//! in-use                                see `power_cuts`
//! blocks/v2/N.slab, N.index             ordinary copies
//! blocks/X/ID.LENGTH.STANDING.DAY       one copy; X is the id's first hex digit
//! pins/OWNER                            a list of block ids
//! ```

pub(crate) mod files;
mod listing;
pub(crate) mod slabs;

use std::fs::{self, File, TryLockError};
use std::io::{self, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::{BlockId, DiskId, VerifiedBlock, codec};
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use serde::de::DeserializeOwned;

pub(crate) use self::listing::Listing;
use self::slabs::{MAKE_HOLE, Row, Slabs, crc, page_offset};
use crate::label::{Home, Label};
use crate::pins::{PinLists, PinOwner};
use crate::space::{Extent, PAGE_BYTES};

/// The cache leaves this many inodes free, of which a disk that was made for large files has few.
const KEEP_FREE_FILES: u64 = 100_000;
const KEEP_FREE_DIVISOR_ON_SMALL_DISKS: u64 = 10;

const UNFINISHED: &str = "part";

/// A process that has just been killed may take this long to let go of the folder.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

/// A copy's bytes as the disk gave them.
pub(crate) struct Unchecked {
    id: BlockId,
    bytes: Bytes,
    crc: Option<u32>,
}

impl Unchecked {
    pub fn verify(self) -> Option<VerifiedBlock> {
        VerifiedBlock::verify(self.id, self.bytes).ok()
    }

    /// Finds damage, but not forgery, for a tenth of the work.
    pub fn check(self) -> Option<Bytes> {
        match self.crc {
            Some(expected) => (crc(&self.bytes) == expected).then_some(self.bytes),
            None => Some(self.verify()?.bytes().clone()),
        }
    }
}

/// How much more the disk can spare; negative when the cache should give some back.
pub(crate) struct Room {
    pub bytes: i64,
    pub files: i64,
}

pub(crate) struct Folder {
    path: PathBuf,
    disk_id: DiskId,
    slabs: Slabs,
    can_make_holes: bool,
    /// The folder itself, whatever its path leads to now.
    opened: Mutex<File>,
}

/// Keeps other processes out of the folder until the files are closed. `None` if one is in it.
pub(crate) fn lock(path: &Path) -> io::Result<Option<Vec<File>>> {
    fs::create_dir_all(path)?;
    // The folder's own lock goes if it is deleted. If no file can be made beside it, it cannot be.
    let beside = File::options()
        .append(true)
        .create(true)
        .open(path.canonicalize()?.with_added_extension("lock"));
    let files = [File::open(path)?].into_iter().chain(beside);
    Ok(files.map(|file| lock_file(file, path)).collect())
}

fn lock_file(file: File, path: &Path) -> Option<File> {
    let began = Instant::now();
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if began.elapsed() > LOCK_PATIENCE => return None,
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_DELAY),
            Err(TryLockError::Error(error)) => {
                tracing::warn!(path = %path.display(), %error, "this file system cannot lock the cache");
                return Some(file);
            }
            Ok(()) => return Some(file),
        }
    }
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path.join("blocks"))?;
        or_skip(path, make_folders(path));
        let disk_id = match read_record(&path.join("disk"))? {
            Some(disk_id) => disk_id,
            None => {
                sync_folders(path)?;
                let disk_id = DiskId(rand::random());
                write_file(&path.join("disk"), &codec::encode(&disk_id), true)?;
                disk_id
            }
        };
        // Past the end of the file, so it changes nothing.
        let make_hole = |file| rustix::fs::fallocate(file, MAKE_HOLE, PAGE_BYTES, PAGE_BYTES);
        let trial = File::options().write(true).open(path.join("disk")).map(make_hole);
        Ok(Self {
            path: path.to_owned(),
            disk_id,
            slabs: Slabs::of(path),
            can_make_holes: !matches!(trial, Ok(Err(Errno::OPNOTSUPP))),
            opened: File::open(path)?.into(),
        })
    }

    /// If not, as on exFAT, a slab could never give room back.
    pub fn can_make_holes(&self) -> bool {
        self.can_make_holes
    }

    pub fn batch(&self) -> slabs::Batch<'_> {
        self.slabs.batch()
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn disk_id(&self) -> DiskId {
        self.disk_id
    }

    /// Whether the disk that the cache was opened on is there, and answers for itself.
    pub fn is_present(&self) -> bool {
        let path = self.path.join("disk");
        let uncache = |file| Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?);
        let found = File::open(&path).and_then(uncache).and_then(|()| read_record(&path));
        found.is_ok_and(|found| found == Some(self.disk_id))
    }

    pub fn room(&self) -> io::Result<Room> {
        let disk = self.with_folders(|| Ok(rustix::fs::statvfs(&self.path)?))?;
        let spare = |free: u64, kept: u64| i64::try_from(free).unwrap_or(i64::MAX) - kept as i64;
        let [free_bytes, all_bytes] = [disk.f_bavail, disk.f_blocks].map(|it| it * disk.f_frsize);
        Ok(Room {
            bytes: spare(free_bytes, rushes_disk::bytes_kept_free(all_bytes)),
            files: match disk.f_files {
                // It makes inodes as they are needed.
                0 => i64::MAX,
                all => spare(
                    disk.f_favail,
                    KEEP_FREE_FILES.min(all / KEEP_FREE_DIVISOR_ON_SMALL_DISKS),
                ),
            },
        })
    }

    /// Whether a restart would find the copy, at its full length.
    pub fn has(&self, id: BlockId, label: Label) -> bool {
        let (path, offset) = self.locate(id, label);
        fs::metadata(path).is_ok_and(|file| file.len() >= offset + u64::from(label.length))
            && self.listed_crc(id, label).is_ok()
    }

    fn listed_crc(&self, id: BlockId, label: Label) -> io::Result<Option<u32>> {
        let Home::Slab(berth) = label.home else { return Ok(None) };
        Ok(Some(self.slabs.row(id, berth)?.ok_or(io::ErrorKind::NotFound)?.block_crc))
    }

    /// `None` if the copy is missing or unreadable.
    pub fn read(&self, id: BlockId, label: Label) -> io::Result<Option<Unchecked>> {
        let read = || {
            let (path, offset) = self.locate(id, label);
            let bytes = read_at(&File::open(path)?, offset, label.length as usize)?.into();
            Ok(Unchecked { id, bytes, crc: self.listed_crc(id, label)? })
        };
        read().map(Some).or_else(|error| match Errno::from_io_error(&error) {
            Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM) => Err(error),
            _ => Ok(None),
        })
    }

    fn is_sound(&self, id: BlockId, label: Label) -> bool {
        self.read(id, label).ok().is_none_or(|read| read.and_then(Unchecked::check).is_some())
    }

    pub fn write(&self, block: &VerifiedBlock, label: Label) -> io::Result<()> {
        let (id, bytes, Label { length, used, standing, .. }) = (block.id(), block.bytes(), label);
        self.with_folders(|| match label.home {
            Home::Slab(berth) => {
                let (block_crc, class) = (crc(bytes), standing.class);
                self.slabs.write(Row { id, berth, length, block_crc, used, class }, bytes)
            }
            Home::File { .. } => write_file(&self.locate(id, label).0, bytes, standing.protected),
        })
    }

    /// Puts an ordinary copy on stable storage, and with it the rest of its slab.
    pub fn sync(&self, id: BlockId, label: Label) -> io::Result<()> {
        if let Home::Slab(berth) = label.home {
            return self.slabs.sync(berth.slab);
        }
        let (path, _) = self.locate(id, label);
        File::open(&path)?.sync_data()?;
        File::open(path.with_file_name(""))?.sync_all()
    }

    /// Somebody may have deleted the cache to free some space.
    fn with_folders<T>(&self, call: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match call() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.make_again().and_then(|()| call())
            }
            result => result,
        }
    }

    /// Never in a bare mount point, where copies would be vouched for and then be covered up.
    fn make_again(&self) -> io::Result<()> {
        let mut opened = self.opened.lock();
        let own = opened.metadata()?;
        let is_own = |found: fs::Metadata| (found.dev(), found.ino()) == (own.dev(), own.ino());
        if own.nlink() > 0 && !fs::metadata(&self.path).is_ok_and(is_own) {
            return Err(io::Error::other("it has been unmounted or moved"));
        }
        make_folders(&self.path)?;
        *opened = File::open(&self.path)?;
        sync_folders(&self.path)?;
        write_file(&self.path.join("disk"), &codec::encode(&self.disk_id), true)
    }

    /// Records a copy's new standing and last use. Returns where it then is.
    pub fn relabel(&self, id: BlockId, label: Label) -> io::Result<Home> {
        if let Home::Slab(berth) = label.home {
            return self
                .slabs
                .write_use(berth, label.used, label.standing.class)
                .map(|()| label.home);
        }
        let home = files::home(label.standing, label.used);
        if home != label.home {
            fs::rename(self.locate(id, label).0, self.locate(id, Label { home, ..label }).0)?;
        }
        Ok(home)
    }

    /// A copy that will not go is found again, and judged again, at the next start.
    pub fn remove(&self, id: BlockId, label: Label) {
        let _ = match label.home {
            Home::Slab(berth) => self.slabs.erase(berth),
            Home::File { .. } => fs::remove_file(self.locate(id, label).0),
        };
    }

    pub fn make_hole(&self, extent: Extent) -> io::Result<()> {
        self.slabs.make_hole(extent)
    }

    /// Those that can be read. Each pin writes its list again when it is next reviewed.
    pub fn pin_lists(&self) -> PinLists {
        let read = |file: fs::DirEntry| {
            let owner = PinOwner::from_str_radix(file.file_name().to_str()?, 16).ok()?;
            Some((owner, or_skip(&file.path(), read_record(&file.path()))??))
        };
        let pins = self.path.join("pins");
        or_skip(&pins, fs::read_dir(&pins))
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(read)
            .collect()
    }

    pub fn write_pin_list(&self, owner: PinOwner, ids: &[BlockId]) -> io::Result<()> {
        let path = self.path.join(format!("pins/{owner:032x}"));
        if !ids.is_empty() {
            return self.with_folders(|| write_file(&path, &codec::encode(ids), true));
        }
        match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| File::open(self.path.join("pins"))?.sync_all()),
        }
    }

    fn locate(&self, id: BlockId, label: Label) -> (PathBuf, u64) {
        locate(&self.path, &self.slabs, id, label)
    }
}

/// The file that holds a copy, and how far in.
pub(crate) fn locate(cache: &Path, slabs: &Slabs, id: BlockId, label: Label) -> (PathBuf, u64) {
    match label.home {
        Home::Slab(berth) => (slabs.data_path(berth.slab), page_offset(berth.page)),
        Home::File { letter, day } => (files::path(cache, id, label.length, letter, day), 0),
    }
}

fn make_folders(path: &Path) -> io::Result<()> {
    let others = [Slabs::of(path).path().to_owned(), path.join("pins")];
    // One that fails must not keep the others from being made.
    let made = Vec::from_iter(files::shelves(path).chain(others).map(fs::create_dir_all));
    made.into_iter().collect()
}

fn or_skip<T>(path: &Path, result: io::Result<T>) -> Option<T> {
    let warn =
        |error: &_| tracing::warn!(path = %path.display(), %error, "ignoring a part of the cache");
    result.inspect_err(warn).ok()
}

/// Protected copies are only as durable as the folders above them.
fn sync_folders(path: &Path) -> io::Result<()> {
    let blocks = path.canonicalize()?.join("blocks");
    blocks.ancestors().take(3).try_for_each(|folder| File::open(folder)?.sync_all())
}

/// One read, with no zeroing first. `read_to_end` would creep up to the size in many small ones.
fn read_at(mut file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    if offset > 0 {
        file.seek(SeekFrom::Start(offset))?;
    }
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length && rustix::io::read(file, spare_capacity(&mut bytes))? > 0 {}
    Ok(bytes)
}

/// The file appears whole or not at all, unless the power fails and it is not `synced`.
pub(crate) fn write_file(path: &Path, bytes: &[u8], synced: bool) -> io::Result<()> {
    let unfinished = path.with_added_extension(UNFINISHED);
    let write = || {
        let mut file = File::create(&unfinished)?;
        file.write_all(bytes)?;
        if synced {
            file.sync_data()?;
        }
        fs::rename(&unfinished, path)?;
        match path.parent() {
            Some(folder) if synced => File::open(folder)?.sync_all(),
            _ => Ok(()),
        }
    };
    write().inspect_err(|_| drop(fs::remove_file(&unfinished)))
}

/// A damaged record counts as missing: a cache must start, whatever became of its disk.
fn read_record<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match fs::read(path) {
        Ok(bytes) => Ok(codec::decode(&bytes)
            .inspect_err(
                |error| tracing::warn!(path = %path.display(), %error, "ignoring a damaged record"),
            )
            .ok()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}
