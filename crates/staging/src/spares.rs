//! Emptied spool files, kept to be renamed into the next drafts' spools.
//!
//! ext4 without a journal avoids inodes freed in the last few seconds, and steps over each of them
//! at every create. A stream of small saves would slow itself, and all else on that disk.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{CWD, RenameFlags, renameat_with};

pub(crate) const EXTENSION: &str = "spare";

/// More than a program saves between two of the journal's clear-ups.
const MAX_SPARES: usize = 64;

#[derive(Default)]
pub(crate) struct Spares(Mutex<Vec<PathBuf>>);

impl Spares {
    /// Empties the file and takes it away from its name.
    pub fn keep_or_delete(&self, path: &Path) -> io::Result<()> {
        if self.0.lock().len() >= MAX_SPARES {
            return fs::remove_file(path);
        }
        let spare = path.with_extension(EXTENSION);
        File::options().write(true).truncate(true).open(path)?;
        fs::rename(path, &spare)?;
        self.0.lock().push(spare);
        Ok(())
    }

    /// Returns whether there is now an empty file at `path`, which was free.
    pub fn move_one_to(&self, path: &Path) -> bool {
        let spare = self.0.lock().pop();
        spare.is_some_and(|spare| {
            renameat_with(CWD, &spare, CWD, path, RenameFlags::NOREPLACE).is_ok()
        })
    }
}
