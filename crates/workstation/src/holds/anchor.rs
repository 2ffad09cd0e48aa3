//! Whether the hub's hold covers the versions that this data folder shows.
//!
//! A hold moves on, so a folder that was put back from a backup can show versions that have expired.
//! The anchor is a file that names its own inode and birth, which no copy of it has. It is made anew
//! before each renewal, for a backup that is written over the files in place. A crash leaves the old
//! anchor or the new.
//!
//! An image of the whole disk keeps its anchor, and looks like a machine that was only switched off.
//! So the anchor is dated, and holds for only as long as the shortest retention keeps a version.
//! The hub's hold reaches that far back from each renewal.

use std::fs::{self, Metadata};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rushes_hub_api::identity_of_file;
use rushes_ledger::limits::MIN_RETENTION;

const FILE_NAME: &str = "anchor";

pub(super) struct Anchor {
    path: PathBuf,
    /// When every version that is shown was last known to be current.
    date: Mutex<Option<SystemTime>>,
    writing: Mutex<()>,
}

impl Anchor {
    /// A new data folder has none, and nor has one of an earlier release, whose age is unknown.
    pub fn load(data: &Path) -> Self {
        let path = data.join(FILE_NAME);
        let is_own = |file: &Metadata| {
            fs::read_to_string(&path).is_ok_and(|it| it == identity_of_file(file))
        };
        let date = path.metadata().ok().filter(is_own).and_then(|it| it.modified().ok());
        Self { path, date: date.into(), writing: Mutex::default() }
    }

    pub fn holds(&self) -> bool {
        self.is_within(MIN_RETENTION)
    }

    /// A clock that has gone back as far is no more to be trusted.
    pub fn is_within(&self, age: Duration) -> bool {
        let distance = |date: SystemTime| date.elapsed().unwrap_or_else(|ahead| ahead.duration());
        self.date.lock().is_some_and(|date| distance(date) < age)
    }

    /// Call it once the disk shows only what has been current since `date`. A full disk must not
    /// stop a renewal.
    pub fn set(&self, date: SystemTime) {
        let _one_at_a_time = self.writing.lock();
        if let Err(error) = self.write(date) {
            tracing::warn!("cannot write {}: {error}", self.path.display());
        }
        *self.date.lock() = Some(date);
    }

    fn write(&self, date: SystemTime) -> io::Result<()> {
        let draft = self.path.with_extension("new");
        drop(fs::remove_file(&draft));
        let mut file = fs::File::create_new(&draft)?;
        file.write_all(identity_of_file(&file.metadata()?).as_bytes())?;
        file.set_modified(date)?;
        file.sync_all()?;
        fs::rename(draft, &self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn e19_an_anchor_outlasts_a_restart_and_not_a_backup_written_over_it() {
        let data = tempfile::tempdir().unwrap();
        let (start, path) = (|| Anchor::load(data.path()), data.path().join(FILE_NAME));
        assert!(!start().holds() && !start().holds());
        start().set(SystemTime::now());
        assert!(start().holds() && start().holds());
        let backup = fs::read(&path).unwrap();
        start().set(SystemTime::now());
        assert!(start().holds());
        fs::write(&path, backup).unwrap();
        assert!(!start().holds() && !start().holds());
    }

    #[test]
    fn e19_an_anchor_holds_for_a_week_whether_or_not_its_machine_restarts() {
        let data = tempfile::tempdir().unwrap();
        let (now, days) = (SystemTime::now(), |count: u64| Duration::from_hours(24 * count));
        for (date, holds) in [(now - days(6), true), (now - days(7), false), (now + days(8), false)]
        {
            let anchor = Anchor::load(data.path());
            anchor.set(date);
            assert_eq!([anchor.holds(), Anchor::load(data.path()).holds()], [holds; 2]);
        }
    }
}
