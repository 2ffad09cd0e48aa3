//! The cache on disk. Every write to it is here.
//!
//! ```text
//! disk                                  this cache's id
//! blocks/X/ID.LENGTH.STANDING.DAY       one sealed block; X is the id's first hex digit
//! pins/OWNER                            a list of block ids
//! ```
//! A block's name holds all that the inventory needs, so nothing else has to be kept in step.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_format::{BlockId, DiskId, MAX_BLOCK_BYTES, VerifiedBlock, codec};
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use serde::de::DeserializeOwned;

use crate::{Class, PinOwner, Standing};

const SECONDS_PER_DAY: u64 = 24 * 60 * 60;

/// The cache shrinks to leave this much of its disk free, because saves are staged there too.
const KEEP_FREE_BYTES: u64 = 2 << 30;
/// And this many inodes, of which a disk that was made for large files has few.
const KEEP_FREE_FILES: u64 = 100_000;
const KEEP_FREE_DIVISOR_ON_SMALL_DISKS: u64 = 10;

/// A protected copy's letter is a capital.
const READ_LETTER: u8 = b'r';
/// The first release told an office's last, second and third copies apart.
const KEPT_LETTERS: [u8; 3] = *b"lst";

const UNFINISHED: &str = "part";

/// A process that has just been killed may take this long to let go of the folder.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

/// What a block's file name says about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    pub length: u32,
    pub standing: Standing,
    /// The day of its last use, since 1970. Anything finer would cost a rename for each read.
    pub day: u16,
    /// It has been released, but its file could not be renamed to say so.
    pub is_named_protected: bool,
    pub kept_letter: u8,
}

impl Label {
    pub fn new(length: u32, standing: Standing, now: Duration) -> Self {
        Self { length, standing, day: 0, is_named_protected: false, kept_letter: KEPT_LETTERS[0] }
            .used_at(now)
    }

    pub fn used_at(self, now: Duration) -> Self {
        Self { day: self.day.max((now.as_secs() / SECONDS_PER_DAY) as u16), ..self }
    }

    pub fn with_class(self, class: Class) -> Self {
        Self { standing: Standing { class, ..self.standing }, ..self }
    }

    pub fn day_start(self) -> Duration {
        Duration::from_secs(u64::from(self.day) * SECONDS_PER_DAY)
    }

    pub fn file_name(self, id: BlockId) -> String {
        let mut letter = char::from([READ_LETTER, self.kept_letter][self.standing.class as usize]);
        if self.standing.protected || self.is_named_protected {
            letter.make_ascii_uppercase();
        }
        format!("{id}.{}.{letter}.{}", self.length, self.day)
    }

    fn parse(file_name: &str) -> Option<(BlockId, Self)> {
        let [id, length, letter, day] = *file_name.split('.').collect::<Vec<_>>() else {
            return None;
        };
        let letter: char = letter.parse().ok()?;
        let (class, kept_letter) = match u8::try_from(letter.to_ascii_lowercase()).ok()? {
            READ_LETTER => (Class::Read, KEPT_LETTERS[0]),
            kept => (KEPT_LETTERS.contains(&kept).then_some(Class::Kept)?, kept),
        };
        let standing = Standing { class, protected: letter.is_ascii_uppercase() };
        let length = length.parse().ok().filter(|&bytes| bytes as usize <= MAX_BLOCK_BYTES)?;
        Some((
            id.parse().ok()?,
            Self {
                length,
                standing,
                day: day.parse().ok()?,
                is_named_protected: false,
                kept_letter,
            },
        ))
    }
}

/// An evicted copy's file, which is removed unless it is overwritten. Overwriting spares the kernel
/// from freeing an inode, disk space and pages only to allocate and zero them again.
///
/// A read that had the old copy open fails its hash, and then finds that it was evicted.
pub(crate) struct Spare(Option<PathBuf>);

impl Spare {
    fn overwrite(mut self, bytes: &[u8], path: &Path) -> io::Result<()> {
        let spare = self.0.as_ref().expect("it is taken only below");
        let mut file = File::options().write(true).open(spare)?;
        // Writing part of a page would first read the rest of it from the disk.
        file.set_len((bytes.len() - bytes.len() % rustix::param::page_size()) as u64)?;
        file.write_all(bytes)?;
        fs::rename(spare, path)?;
        self.0 = None;
        Ok(())
    }
}

impl Drop for Spare {
    fn drop(&mut self) {
        // One that will not go is cleared away at the next start.
        let _ = self.0.take().map(fs::remove_file);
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
        Ok(Self { path: path.to_owned(), disk_id, opened: File::open(path)?.into() })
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
        let spare = |free: u64, all: u64, kept: u64| {
            let kept = kept.min(all / KEEP_FREE_DIVISOR_ON_SMALL_DISKS);
            i64::try_from(free).unwrap_or(i64::MAX) - kept as i64
        };
        let [free_bytes, all_bytes] = [disk.f_bavail, disk.f_blocks].map(|it| it * disk.f_frsize);
        Ok(Room {
            bytes: spare(free_bytes, all_bytes, KEEP_FREE_BYTES),
            files: match disk.f_files {
                // It makes inodes as they are needed.
                0 => i64::MAX,
                all => spare(disk.f_favail, all, KEEP_FREE_FILES),
            },
        })
    }

    /// Every copy that can be found. A shelf that cannot be read costs only its own.
    pub fn list(&self) -> Vec<(BlockId, Label)> {
        shelves(&self.path)
            .filter_map(|shelf| or_skip(&shelf, list_shelf(&shelf)))
            .flatten()
            .collect()
    }

    pub fn has(&self, id: BlockId, label: Label) -> bool {
        fs::metadata(self.block_path(id, label))
            .is_ok_and(|file| file.len() == u64::from(label.length))
    }

    /// `None` if the copy is missing, unreadable or wrong.
    pub fn read(&self, id: BlockId, label: Label) -> io::Result<Option<VerifiedBlock>> {
        let mut bytes = Vec::with_capacity(label.length as usize);
        let file = File::open(self.block_path(id, label));
        match file.and_then(|file| read_into_spare_capacity(file, &mut bytes)) {
            Ok(()) => Ok(VerifiedBlock::verify(id, bytes.into()).ok()),
            Err(error) => match Errno::from_io_error(&error) {
                Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM) => Err(error),
                _ => Ok(None),
            },
        }
    }

    pub fn write(
        &self,
        block: &VerifiedBlock,
        label: Label,
        spare: Option<Spare>,
    ) -> io::Result<()> {
        let path = self.block_path(block.id(), label);
        match spare {
            Some(spare) if !label.standing.protected => spare.overwrite(block.bytes(), &path),
            _ => self.with_folders(|| write_file(&path, block.bytes(), label.standing.protected)),
        }
    }

    /// Puts an ordinary copy on stable storage.
    pub fn sync(&self, id: BlockId, label: Label) -> io::Result<()> {
        let path = self.block_path(id, label);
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

    /// Removes a copy, but keeps its file for the next one.
    pub fn recycle(&self, id: BlockId, label: Label) -> Option<Spare> {
        let path = self.block_path(id, label);
        let spare = path.with_file_name(format!("{:x}.{UNFINISHED}", rand::random::<u128>()));
        fs::rename(path, &spare).inspect_err(|_| self.remove(id, label)).ok()?;
        Some(Spare(Some(spare)))
    }

    pub fn rename(&self, id: BlockId, old: Label, new: Label) -> io::Result<()> {
        fs::rename(self.block_path(id, old), self.block_path(id, new))
    }

    /// A file that will not go is found again, and judged again, at the next start.
    pub fn remove(&self, id: BlockId, label: Label) {
        let _ = fs::remove_file(self.block_path(id, label));
    }

    /// Those that can be read. Each pin writes its list again when it is next reviewed.
    pub fn pin_lists(&self) -> Vec<(PinOwner, Vec<BlockId>)> {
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

    fn block_path(&self, id: BlockId, label: Label) -> PathBuf {
        self.path.join(format!("blocks/{:x}/{}", id.0[0] >> 4, label.file_name(id)))
    }
}

fn make_folders(path: &Path) -> io::Result<()> {
    // One that fails must not keep the others from being made.
    let made = Vec::from_iter(shelves(path).chain([path.join("pins")]).map(fs::create_dir_all));
    made.into_iter().collect()
}

/// Clears away the writes that a crash interrupted, if the disk lets it.
fn list_shelf(shelf: &Path) -> io::Result<Vec<(BlockId, Label)>> {
    let mut copies = Vec::new();
    for file in fs::read_dir(shelf)? {
        let name = file?.file_name();
        match name.to_str().and_then(Label::parse) {
            Some(copy) => copies.push(copy),
            None if name.to_string_lossy().ends_with(UNFINISHED) => {
                let _ = fs::remove_file(shelf.join(name));
            }
            None => {}
        }
    }
    // A protected copy may have been named, but not synced, when the last process died.
    File::open(shelf)?.sync_all().map(|()| copies)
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

fn shelves(path: &Path) -> impl Iterator<Item = PathBuf> {
    (0..16).map(move |digit| path.join(format!("blocks/{digit:x}")))
}

/// One read, with no zeroing first. `read_to_end` would creep up to the size in many small ones.
fn read_into_spare_capacity(file: File, bytes: &mut Vec<u8>) -> io::Result<()> {
    while bytes.len() < bytes.capacity() && rustix::io::read(&file, spare_capacity(bytes))? > 0 {}
    Ok(())
}

/// The file appears whole or not at all, unless the power fails and it is not `synced`.
fn write_file(path: &Path, bytes: &[u8], synced: bool) -> io::Result<()> {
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
