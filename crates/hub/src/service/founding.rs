//! Making a first replica's data folder, as `init` and a restore do.
//!
//! The replica's files come first and the enrolment last. A mark says meanwhile that they hold
//! nothing of value, so after a crash the command starts afresh. Files with no mark are never
//! removed: they may be a hub's last copy, which has lost only its enrolment.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rushes_hub_api::Enrolment;

use super::replica_folder;

const MARK_FILE: &str = "unfinished";

pub struct Founding {
    path: PathBuf,
    /// Locked, so that two commands do not take each other for one that crashed.
    folder: File,
}

impl Founding {
    pub fn begin(path: &Path) -> Result<Self> {
        Enrolment::prepare_folder(path)?;
        let (folder, shown) = (File::open(path)?, path.display());
        folder.try_lock().with_context(|| format!("another command is filling {shown}"))?;
        // That other command may have just finished.
        Enrolment::prepare_folder(path)?;
        let (mark, replica) = (path.join(MARK_FILE), replica_folder(path));
        if fs::read_dir(&replica).is_ok_and(|mut files| files.next().is_some()) {
            ensure!(
                mark.exists(),
                "{shown} holds a hub replica's files, but not its enrolment; name an empty folder \
                 with --data"
            );
            for file in fs::read_dir(&replica)? {
                let path = file?.path();
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
            }
        }
        File::create(mark)?;
        folder.sync_all()?;
        Ok(Self { path: path.to_owned(), folder })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn replica_folder(&self) -> PathBuf {
        replica_folder(&self.path)
    }

    pub fn finish(self, enrolment: &Enrolment) -> Result<()> {
        enrolment.save()?;
        remove_mark(&self.path)?;
        Ok(self.folder.unlock()?)
    }
}

/// Also done at every start, since a crash may have come just after the enrolment was saved.
pub fn remove_mark(folder: &Path) -> std::io::Result<()> {
    match fs::remove_file(folder.join(MARK_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| File::open(folder)?.sync_all()),
    }
}
