//! A bucket in a folder. Calls block.
//!
//! A path means whatever is mounted there at the moment. So each call opens the folder, checks the
//! id in it, and works from that descriptor: nothing is read from, or written to, a bare mount point.

pub(super) mod reserve;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use bytes::Bytes;
use rushes_format::bars::{LISTS_PATH, SPARES_PATH};
use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, AtFlags, Dir, FileType, Mode, OFlags, Stat};
use rustix::io::{Errno, retry_on_intr};

use super::objects::{Creation, ID_PATH, Outside, WRONG_ID, max_bytes};
use crate::HindranceKind;

/// The bucket is there, but its disk cannot give this one object. That is how btrfs and ZFS report
/// rot, and any disk a bad sector.
#[derive(Debug, thiserror::Error)]
#[error("an object is unreadable: {0}")]
pub struct Unreadable(pub(super) String);

pub struct Folder(File);

impl Folder {
    pub fn open(path: &Path, id: &str) -> Result<Self> {
        let folder = Self(File::open(path)?);
        let found = absent_as_none(folder.read_file(ID_PATH.as_ref()))?;
        ensure!(found.is_some_and(|found| found == id.as_bytes()), WRONG_ID);
        Ok(folder)
    }

    /// Returns once the disk itself has answered, and not only the page cache.
    pub fn reach_disk(&self) -> Result<()> {
        let id = self.file(ID_PATH.as_ref(), OFlags::RDONLY)?;
        rustix::fs::fadvise(&id, 0, None, Advice::DontNeed)?;
        Ok(self.read_file(ID_PATH.as_ref()).map(drop)?)
    }

    pub fn read(&self, name: &Path) -> Result<Option<Bytes>> {
        self.judge(self.read_file(name))
    }

    /// Makes the next read of an object come from the disk. Any fault is left for that read to find.
    pub fn drop_cached(&self, name: &Path) {
        if let Ok(file) = self.file(name, OFlags::RDONLY) {
            let _ = rustix::fs::fadvise(&file, 0, None, Advice::DontNeed);
        }
    }

    pub fn look_up(&self, name: &Path) -> Result<Option<Outside>> {
        // NFS believes for a minute that a name is there, or is not, unless its folder is opened.
        for folder in Vec::from_iter(name.ancestors().skip(1)).into_iter().rev().skip(1) {
            drop(self.file(folder, OFlags::RDONLY | OFlags::DIRECTORY));
        }
        let stat = rustix::fs::statat(&self.0, name, AtFlags::empty());
        self.judge(stat.map(outside).map_err(Into::into))
    }

    /// Returns once the object is on stable storage.
    pub fn write(&self, name: &Path, bytes: &[u8]) -> Result<Outside> {
        let (draft, file) = self.draft(name, bytes)?;
        rustix::fs::renameat(&self.0, &draft, &self.0, name)
            .inspect_err(|_| self.discard(&draft))?;
        self.settle(name)?;
        Ok(outside(rustix::fs::fstat(&file)?))
    }

    /// As [`Self::write`], unless the name is taken. NFS cannot rename on that condition, but it links.
    pub fn create(&self, name: &Path, bytes: &[u8]) -> io::Result<Creation> {
        let (draft, _) = self.draft(name, bytes)?;
        let linked = rustix::fs::linkat(&self.0, &draft, &self.0, name, AtFlags::empty());
        self.discard(&draft);
        match linked {
            Ok(()) => self.settle(name).map(|()| Creation::Made),
            Err(Errno::EXIST) => Ok(Creation::Taken),
            Err(Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS) => Ok(Creation::Refused),
            Err(error) => Err(error.into()),
        }
    }

    fn fill_draft(&self, name: &Path, bytes: &[u8]) -> io::Result<(String, File)> {
        // Listings leave out names that end in this way.
        let draft = format!("{}#{}", name.display(), rand::random::<u64>());
        let create = || self.file(draft.as_ref(), OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL);
        let mut file = match absent_as_none(create())? {
            Some(file) => file,
            None => self.make_folders_above(name).and_then(|()| create())?,
        };
        file.write_all(bytes)
            .and_then(|()| file.sync_all())
            .inspect_err(|_| self.discard(&draft))?;
        Ok((draft, file))
    }

    /// Returns once no power cut can bring them back.
    pub fn delete_all(&self, names: &[PathBuf]) -> io::Result<()> {
        names.iter().try_for_each(|name| self.delete(name))?;
        let folders = BTreeSet::from_iter(names.iter().filter_map(|name| name.parent()));
        for folder in folders {
            // If it has gone with its last object, the one above it says so.
            if absent_as_none(self.settle(&folder.join("name")))?.is_none() {
                absent_as_none(self.settle(folder))?;
            }
        }
        Ok(())
    }

    /// A spare's folder, or a list's, goes with the last object in it.
    pub fn delete(&self, name: &Path) -> io::Result<()> {
        absent_as_none(rustix::fs::unlinkat(&self.0, name, AtFlags::empty()).map_err(Into::into))?;
        let has_own_folder = [SPARES_PATH, LISTS_PATH, super::objects::ballots::BALLOTS_PATH]
            .iter()
            .any(|it| name.starts_with(it));
        if let Some(folder) = name.parent().filter(|_| has_own_folder) {
            let _ = rustix::fs::unlinkat(&self.0, folder, AtFlags::REMOVEDIR);
        }
        Ok(())
    }

    /// Those that stores left as they stopped.
    pub fn discard_drafts(&self, under: PathBuf, before: SystemTime) -> io::Result<()> {
        let look = |path: &Path| {
            absent_as_none(
                self.file(path, OFlags::PATH | OFlags::NOFOLLOW).and_then(|it| it.metadata()),
            )
        };
        let mut folders = vec![under];
        while let Some(folder) = folders.pop() {
            let Some(open) = absent_as_none(self.file(&folder, OFlags::DIRECTORY))? else {
                continue;
            };
            for entry in Dir::new(open)? {
                let entry = entry?;
                let name = entry.file_name().to_string_lossy();
                let is_draft = name.rsplit_once('#').is_some_and(|it| it.1.parse::<u64>().is_ok());
                if name.starts_with('.') || entry.file_type() == FileType::RegularFile && !is_draft
                {
                    continue;
                }
                let path = folder.join(&*name);
                match look(&path)? {
                    Some(it) if it.is_dir() => folders.push(path),
                    Some(it) if is_draft && it.modified()? < before => self.delete(&path)?,
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn discard(&self, name: &str) {
        let _ = rustix::fs::unlinkat(&self.0, name, AtFlags::empty());
    }

    /// Makes a name that shows in its folder as safe as one that was written here.
    pub fn settle(&self, name: &Path) -> io::Result<()> {
        self.file(&name.with_file_name("."), OFlags::RDONLY)?.sync_all()
    }

    fn make_folders_above(&self, name: &Path) -> io::Result<()> {
        let folders = name.ancestors().skip(1).filter(|it| !it.as_os_str().is_empty());
        for folder in Vec::from_iter(folders).into_iter().rev() {
            match rustix::fs::mkdirat(&self.0, folder, Mode::from_raw_mode(0o777)) {
                Ok(()) | Err(Errno::EXIST) => self.settle(folder)?,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn file(&self, name: &Path, flags: OFlags) -> io::Result<File> {
        let (flags, mode) = (flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666));
        Ok(rustix::fs::openat(&self.0, name, flags, mode)?.into())
    }

    /// One byte more than was ever written is enough to fail a hash or a seal.
    fn read_file(&self, name: &Path) -> io::Result<Bytes> {
        let file = self.file(name, OFlags::RDONLY)?;
        let length = file.metadata()?.len().min(max_bytes(name) + 1);
        let mut bytes = Vec::with_capacity(length as usize);
        while bytes.len() < length as usize {
            if retry_on_intr(|| rustix::io::read(&file, spare_capacity(&mut bytes)))? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(bytes.into())
    }

    /// Tells a fault of one object from a fault of the disk, or of this process.
    fn judge<T>(&self, result: io::Result<T>) -> Result<Option<T>> {
        absent_as_none(result).or_else(|error| match HindranceKind::of_call(&error) {
            Some(_) => Err(error.into()),
            None => self.reach_disk().and(Err(Unreadable(error.to_string()).into())),
        })
    }
}

fn outside(stat: Stat) -> Outside {
    Outside::new(stat.st_size as u64, (stat.st_mtime, stat.st_mtime_nsec))
}

fn absent_as_none<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
