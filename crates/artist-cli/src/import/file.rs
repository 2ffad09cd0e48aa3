//! One file's way into the drive: copied under a hidden name, then verified and named.

use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt as _, MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use blake3::{Hash, Hasher};
use indicatif::ProgressBar;
use rushes_drive::IMPORT_PREFIX;
use rushes_ledger::OpId;
use rushes_workstation::control::Naming;
use rustix::fs::{Advice, AtFlags, CWD, RenameFlags, Timespec, Timestamps, UTIME_OMIT};
use rustix::fs::{fadvise, renameat_with, utimensat};
use xattr::FileExt as _;

use super::attributes::{Attributes, MODE_BITS};
use super::memory::{Brought, Identity, Stamp};

const CHUNK_BYTES: u64 = 1 << 20;

const OWNER_WRITES: u32 = 0o200;
/// A write may clear these.
const SET_IDS: u32 = 0o6000;

const CHANGED: &str = "it changed while it was being copied";

/// A regular file or a symlink.
pub struct FileImport {
    /// From the top of the source.
    pub path: PathBuf,
    pub source: PathBuf,
    pub destination: PathBuf,
    /// Its copy's, in the destination's folder.
    pub hidden_name: String,
    pub found: Metadata,
    pub is_fresh: bool,
    pub folder: Identity,
    pub way: Way,
}

/// How a copy takes its name.
pub enum Way {
    New,
    Overwriting,
    /// As the next version of what was brought before.
    After(Box<Brought>),
    /// Likewise, though that has been deleted or moved in the drive.
    Back(Box<Brought>),
    /// As a side of a conflict: both the source and the drive have made the name.
    Beside,
}

impl Way {
    pub fn is_new(&self) -> bool {
        matches!(self, Self::New)
    }

    pub fn known(&self) -> Option<&Brought> {
        match self {
            Self::After(known) | Self::Back(known) => Some(known),
            _ => None,
        }
    }
}

pub struct Copied {
    pub file: FileImport,
    /// Of what was read from the source.
    hash: Hash,
    attributes: Attributes,
}

impl FileImport {
    pub fn len(&self) -> u64 {
        if self.found.is_file() { self.found.len() } else { 0 }
    }

    /// By its size and time, or a symlink's target.
    pub fn is_there(&self) -> bool {
        match self.found.is_symlink() {
            true => fs::read_link(&self.destination)
                .is_ok_and(|there| fs::read_link(&self.source).is_ok_and(|it| it == there)),
            false => fs::symlink_metadata(&self.destination)
                .is_ok_and(|there| looks_the_same(&self.found, &there)),
        }
    }

    /// From the top of the source.
    pub fn hidden_path(&self) -> PathBuf {
        self.path.with_file_name(&self.hidden_name)
    }

    pub fn hidden_destination(&self) -> PathBuf {
        self.destination.with_file_name(&self.hidden_name)
    }

    /// Reads both.
    pub fn has_drives_bytes(&self) -> Result<bool> {
        let drives = self.hash_at(&self.destination).context("the drive's cannot be read")?;
        Ok(self.hash_source().context("it cannot be read")? == drives)
    }

    pub fn hash_source(&self) -> io::Result<Hash> {
        self.hash_at(&self.source)
    }

    pub fn hash_at(&self, path: &Path) -> io::Result<Hash> {
        match self.found.is_symlink() {
            true => Ok(blake3::hash(fs::read_link(path)?.as_os_str().as_bytes())),
            false => hash_of(File::open(path)?),
        }
    }

    /// Whether `there` is a file that still has the size and time of `brought`.
    pub fn is_dated(&self, there: &Metadata, brought: &Stamp) -> bool {
        self.found.is_file() && Stamp::of(there).has_size_and_time_of(brought)
    }

    pub fn give_time(&self) -> io::Result<()> {
        let times = Timestamps {
            last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
            last_modification: Timespec {
                tv_sec: self.found.mtime(),
                tv_nsec: self.found.mtime_nsec(),
            },
        };
        Ok(utimensat(CWD, &self.destination, &times, AtFlags::SYMLINK_NOFOLLOW)?)
    }

    /// Until the hub has taken it, the last version from the source is the earlier one.
    pub fn brought(
        &self,
        attributes: Attributes,
        hash: Option<Hash>,
        content: Option<[u8; 32]>,
    ) -> Brought {
        let version = self.way.known().map_or(OpId::NONE, |it| it.version);
        let (stamp, hash) = (Stamp::of(&self.found), hash.map(Into::into));
        let (was_fresh, file) = (self.is_fresh, self.way.known().and_then(|it| it.file));
        Brought { stamp, was_fresh, folder: self.folder, attributes, hash, content, version, file }
    }

    pub fn copy(self, bar: &ProgressBar) -> Result<Copied> {
        let hidden = self.hidden_destination();
        let attributes = Attributes::of(&self.source, &self.found)?;
        let left_over = || fs::symlink_metadata(&hidden).ok();
        if self.found.is_symlink() {
            left_over().map(|_| fs::remove_file(&hidden)).transpose()?;
            let target = fs::read_link(&self.source)?;
            symlink(&target, &hidden)?;
            return Ok(Copied {
                file: self,
                hash: blake3::hash(target.as_os_str().as_bytes()),
                attributes,
            });
        }
        let source = File::open(&self.source)?;
        let mode = self.found.mode() & MODE_BITS | OWNER_WRITES;
        let create = || File::options().write(true).create_new(true).mode(mode).open(&hidden);
        let copy = match create() {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                // The time is set last, so the run that was stopped had finished this copy.
                if let Some(whole) = left_over().filter(|it| looks_the_same(&self.found, it)) {
                    attributes.give_to(&hidden, &Attributes::of(&hidden, &whole)?)?;
                    return Ok(Copied {
                        hash: hash_of(bar.wrap_read(&source))?,
                        file: self,
                        attributes,
                    });
                }
                fs::remove_file(&hidden).and_then(|()| create())?
            }
            created => created?,
        };
        let hash =
            self.write(&source, &copy, bar).inspect_err(|_| drop(fs::remove_file(&hidden)))?;
        Ok(Copied { file: self, hash, attributes })
    }

    fn write(&self, source: &File, copy: &File, bar: &ProgressBar) -> Result<Hash> {
        let (mut hasher, mut chunk, mut offset) = (Hasher::new(), Vec::new(), 0);
        // Before the first write, the kernel knows that without asking.
        let has_mode =
            copy.metadata()?.mode() == self.found.mode() && self.found.mode() & SET_IDS == 0;
        let mut written_to = 0;
        while source.take(CHUNK_BYTES).read_to_end(&mut chunk).context("it cannot be read")? > 0 {
            hasher.update(&chunk);
            // Leaving zeros out keeps a sparse file from filling this disk.
            if chunk.iter().any(|&byte| byte != 0) {
                copy.write_all_at(&chunk, offset)?;
                written_to = offset + chunk.len() as u64;
            }
            offset += chunk.len() as u64;
            bar.inc(chunk.len() as u64);
            chunk.clear();
        }
        if written_to < offset {
            copy.set_len(offset)?;
        }
        ensure!(looks_the_same(&self.found, &source.metadata()?), CHANGED);
        copy_user_attributes(source, copy)?;
        if !has_mode {
            copy.set_permissions(self.found.permissions())?;
        }
        copy.set_modified(self.found.modified()?)?;
        Ok(hasher.finalize())
    }

    pub fn name(&self) -> Result<()> {
        let flags = if self.way.is_new() { RenameFlags::NOREPLACE } else { RenameFlags::empty() };
        renameat_with(CWD, self.hidden_destination(), CWD, &self.destination, flags)
            .map_err(|errno| explained(errno.into()))
    }
}

/// Names for copies. They are the same on every run of one import, and no other import has them.
pub struct HiddenNames(Hash);

impl HiddenNames {
    pub fn new(workstation: Hash, source: &Path, top: Identity) -> Self {
        let [inode, born] = [top.inode, top.born_ns].map(u64::to_le_bytes);
        let source = [&inode, &born, source.as_os_str().as_bytes()].concat();
        Self(blake3::keyed_hash(workstation.as_bytes(), &source))
    }

    /// Short enough, whatever the file's own name.
    pub fn name_for(&self, path: &Path) -> String {
        let hash =
            blake3::keyed_hash(self.0.as_bytes(), path.file_name().unwrap_or_default().as_bytes());
        format!("{IMPORT_PREFIX}{}", &hash.to_hex()[..24])
    }

    pub fn path_for(&self, path: &Path) -> PathBuf {
        path.with_file_name(self.name_for(path))
    }
}

impl Copied {
    pub fn brought(&self, content: Option<[u8; 32]>) -> Brought {
        self.file.brought(self.attributes.clone(), Some(self.hash), content)
    }

    /// Call it once the copy is committed, so that the bytes read back come from sealed blocks.
    pub fn verify(&self) -> Result<()> {
        if self.file.found.is_file() {
            let copy = File::open(self.file.hidden_destination())?;
            fadvise(&copy, 0, None, Advice::DontNeed)?;
            ensure!(
                hash_of(&copy).context("it cannot be read back")? == self.hash,
                "it read back differently"
            );
        }
        self.verify_source()
    }

    pub fn naming(&self) -> Naming {
        let name = self.file.path.file_name().unwrap_or_default().into();
        Naming { copy: self.file.hidden_path().into(), name, hash: self.hash.into() }
    }

    /// Writes through a mapping, for one, leave the source's time as it was.
    pub fn verify_source(&self) -> Result<()> {
        ensure!(self.file.hash_source().context("it cannot be read again")? == self.hash, CHANGED);
        Ok(())
    }
}

pub fn copy_user_attributes(source: &File, copy: &File) -> io::Result<()> {
    for name in user_attributes(source) {
        let value = source.get_xattr(&name)?;
        if let Some(value) =
            value.filter(|it| copy.get_xattr(&name).ok().flatten().as_ref() != Some(it))
        {
            copy.set_xattr(&name, &value)?;
        }
    }
    Ok(())
}

pub fn user_attributes(file: &File) -> impl Iterator<Item = OsString> {
    file.list_xattr().into_iter().flatten().filter(|name| name.as_bytes().starts_with(b"user."))
}

pub fn looks_the_same(a: &Metadata, b: &Metadata) -> bool {
    a.file_type() == b.file_type() && a.len() == b.len() && time_in_drive(a) == time_in_drive(b)
}

/// The drive counts nanoseconds in 64 bits, so it keeps no time before 1678 or after 2262.
fn time_in_drive(file: &Metadata) -> i128 {
    let ns = i128::from(file.mtime()) * 1_000_000_000 + i128::from(file.mtime_nsec());
    ns.clamp((-i64::MAX).into(), i64::MAX.into())
}

/// For the errors whose usual words would mislead.
pub fn explained(error: io::Error) -> anyhow::Error {
    match error.kind() {
        ErrorKind::AlreadyExists => {
            anyhow!("its name is taken, perhaps by one that differs only in letter case; rename it")
        }
        ErrorKind::ResourceBusy => {
            anyhow!("it is open to write here, is reserved, or has a conflict; see `rushes status`")
        }
        ErrorKind::StaleNetworkFileHandle => {
            anyhow!("its copy was changed, or the mount restarted, before it had its name")
        }
        _ => error.into(),
    }
}

pub fn hash_of(reader: impl Read) -> io::Result<Hash> {
    Ok(Hasher::new().update_reader(reader)?.finalize())
}
