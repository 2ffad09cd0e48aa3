//! Whether the hub's hold covers the versions that this data folder shows.
//!
//! A hold moves on, so a folder that was put back from a backup can show versions that have expired.
//! The anchor is a file that names its own inode and birth, which no copy of it has. It is made anew
//! before each renewal, for a backup that is written over the files in place. A crash leaves the old
//! anchor or the new. An image of the whole disk keeps its anchor, and is not noticed.

use std::fs::{self, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::UNIX_EPOCH;

const FILE_NAME: &str = "anchor";

pub(super) struct Anchor {
    path: PathBuf,
    holds: AtomicBool,
}

impl Anchor {
    /// A new data folder has none, and nor has one of an earlier release.
    pub fn load(data: &Path) -> Self {
        let anchor = Self { path: data.join(FILE_NAME), holds: false.into() };
        match fs::read(&anchor.path).and_then(|it| Ok(it == identity(&anchor.path.metadata()?))) {
            Err(error) if error.kind() == ErrorKind::NotFound => anchor.set(),
            is_own => anchor.holds.store(is_own.unwrap_or(false), Relaxed),
        }
        anchor
    }

    pub fn holds(&self) -> bool {
        self.holds.load(Relaxed)
    }

    /// Call it once the disk shows only what is held. A full disk must not stop a renewal.
    pub fn set(&self) {
        self.holds.store(true, Relaxed);
        if let Err(error) = self.write() {
            tracing::warn!("cannot write {}: {error}", self.path.display());
        }
    }

    fn write(&self) -> io::Result<()> {
        let draft = self.path.with_extension("new");
        drop(fs::remove_file(&draft));
        let mut file = fs::File::create_new(&draft)?;
        file.write_all(&identity(&file.metadata()?))?;
        file.sync_all()?;
        fs::rename(draft, &self.path)
    }
}

fn identity(file: &Metadata) -> Vec<u8> {
    let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    format!("{} {}\n", file.ino(), born.unwrap_or_default().as_nanos()).into_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn e19_an_anchor_outlasts_a_restart_and_not_a_backup_written_over_it() {
        let data = tempfile::tempdir().unwrap();
        let (start, path) = (|| Anchor::load(data.path()), data.path().join(FILE_NAME));
        assert!(start().holds() && start().holds());
        let backup = fs::read(&path).unwrap();
        start().set();
        assert!(start().holds());
        fs::write(&path, backup).unwrap();
        assert!(!start().holds() && !start().holds());
    }
}
