//! One file's way into the drive: copied under a hidden name, then verified and named.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt as _, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use blake3::{Hash, Hasher};
use indicatif::ProgressBar;
use rushes_programs::sqlite::{JOURNAL_HEAD_BYTES, JOURNAL_SUFFIXES, is_journal_header};
use rushes_workstation::control::Command;
use rustix::fs::{Advice, CWD, RenameFlags, fadvise, renameat_with};
use xattr::FileExt as _;

use crate::session::Session;

const CHUNK_BYTES: u64 = 1 << 20;

const CHANGED: &str = "it changed while it was being copied";

/// A regular file or a symlink.
pub struct FileImport {
    pub source: PathBuf,
    pub destination: PathBuf,
    pub found: Metadata,
    pub replaces: bool,
}

pub struct Copied {
    pub file: FileImport,
    /// Of what was read from the source. A symlink has none.
    hash: Option<Hash>,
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

    /// Whether it is one of SQLite's, and the drive has other bytes under its database's name.
    pub fn is_journal_of_another_database(&self) -> bool {
        let database_of = |journal: &Path| {
            let path = journal.as_os_str().as_bytes();
            let stem = JOURNAL_SUFFIXES.iter().find_map(|it| path.strip_suffix(*it))?;
            Some(fs::metadata(OsStr::from_bytes(stem)).ok())
        };
        let Some((own, Some(there))) =
            database_of(&self.source).zip(database_of(&self.destination))
        else {
            return false;
        };
        let mut head = [0; JOURNAL_HEAD_BYTES as usize];
        !own.is_some_and(|it| looks_the_same(&it, &there))
            && self.found.is_file()
            && File::open(&self.source).and_then(|mut it| it.read_exact(&mut head)).is_ok()
            && is_journal_header(&head)
    }

    pub fn copy(self, bar: &ProgressBar) -> Result<Copied> {
        let hidden = self.hidden_path();
        let left_over = fs::symlink_metadata(&hidden).ok();
        if self.found.is_symlink() {
            left_over.map(|_| fs::remove_file(&hidden)).transpose()?;
            symlink(fs::read_link(&self.source)?, &hidden)?;
            return Ok(Copied { file: self, hash: None });
        }
        let source = File::open(&self.source)?;
        let hash = match left_over {
            // The time is set last, so the run that was stopped had finished this copy.
            Some(left_over) if looks_the_same(&self.found, &left_over) => {
                hash_of(bar.wrap_read(&source))?
            }
            _ => {
                left_over.map(|_| fs::remove_file(&hidden)).transpose()?;
                let copy = File::create_new(&hidden)?;
                self.write(&source, &copy, bar).inspect_err(|_| drop(fs::remove_file(&hidden)))?
            }
        };
        Ok(Copied { file: self, hash: Some(hash) })
    }

    fn write(&self, source: &File, copy: &File, bar: &ProgressBar) -> Result<Hash> {
        let (mut hasher, mut chunk, mut offset) = (Hasher::new(), Vec::new(), 0);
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
        copy.set_permissions(self.found.permissions())?;
        copy.set_modified(self.found.modified()?)?;
        Ok(hasher.finalize())
    }

    /// The same on every run, and short enough whatever the file's own name.
    fn hidden_path(&self) -> PathBuf {
        let name = blake3::hash(self.destination.file_name().unwrap_or_default().as_bytes());
        self.destination.with_file_name(format!(".rushes-import-{}", &name.to_hex()[..24]))
    }
}

impl Copied {
    /// Call it once the copy is committed, so that the bytes read back come from sealed blocks.
    pub fn verify_and_name(self, session: &Session) -> Result<FileImport> {
        let hidden = self.file.hidden_path();
        let finish = || {
            if let Some(expected) = self.hash {
                let copy = File::open(&hidden)?;
                fadvise(&copy, 0, None, Advice::DontNeed)?;
                ensure!(
                    hash_of(&copy).context("it cannot be read back")? == expected,
                    "it read back differently"
                );
                // Writes through a mapping, for one, leave the source's time as it was.
                let now = File::open(&self.file.source).and_then(hash_of);
                ensure!(now.context("it cannot be read again")? == expected, CHANGED);
            }
            let flags =
                if self.file.replaces { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
            if self.file.replaces {
                session.at(&hidden).call::<()>(Command::Overwrite)?;
            }
            renameat_with(CWD, &hidden, CWD, &self.file.destination, flags)
                .map_err(|errno| explained(errno.into()))
        };
        finish().inspect_err(|_| drop(fs::remove_file(&hidden)))?;
        Ok(self.file)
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

fn looks_the_same(a: &Metadata, b: &Metadata) -> bool {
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
            anyhow!("it is reserved, or has a conflict; see `rushes status`")
        }
        _ => error.into(),
    }
}

fn hash_of(reader: impl Read) -> io::Result<Hash> {
    Ok(Hasher::new().update_reader(reader)?.finalize())
}
