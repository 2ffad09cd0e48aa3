//! Whether the hub's hold covers the versions that this data folder shows.
//!
//! A hold moves on, so a folder that was put back from a backup can show versions that have expired.
//! The anchor is a file that names its own inode and birth, which no copy of it has. It is made anew
//! before each renewal, for a backup that is written over the files in place. A crash leaves the old
//! anchor or the new.
//!
//! An image of the whole disk keeps its anchor, and looks like a machine that was only switched off.
//! So the anchor is dated, and holds for only as long as the shortest retention keeps a version.
//! The hub's hold reaches that far back from each renewal. A purge that is ordered to begin at once
//! does not wait that long, so a copy also asks where the anchor has come from.

use std::fs::{self, Metadata};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rushes_hub_api::identity_of_file;
use rushes_ledger::limits::MIN_RETENTION;

use super::sighting::Sighting;

const FILE_NAME: &str = "anchor";

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Origin {
    /// No later one has been made, so the hub has had no later report from this data folder.
    Latest,
    /// The computer has booted since. Its disk may be an image.
    Unknown,
    PutBack,
}

pub(super) struct Anchor {
    path: PathBuf,
    /// When every version that is shown was last known to be current.
    date: Mutex<Option<SystemTime>>,
    origin: Mutex<Origin>,
    sighting: Sighting,
    writing: Mutex<()>,
}

impl Anchor {
    /// A new data folder has none, and nor has one of an earlier release, whose age is unknown.
    pub fn load(data: &Path, sighting: Sighting) -> Self {
        let path = data.join(FILE_NAME);
        let text = fs::read_to_string(&path).ok();
        let is_own = |file: &Metadata| text == Some(identity_of_file(file));
        let date = path.metadata().ok().filter(is_own).and_then(|it| it.modified().ok());
        let origin = match sighting.last() {
            None => Origin::Unknown,
            last if last == text => Origin::Latest,
            Some(_) => Origin::PutBack,
        };
        Self { path, date: date.into(), origin: origin.into(), sighting, writing: Mutex::default() }
    }

    pub fn date(&self) -> Option<SystemTime> {
        *self.date.lock()
    }

    pub fn origin(&self) -> Origin {
        *self.origin.lock()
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
        self.sighting.forget();
        if let Err(error) = self.write(date) {
            tracing::warn!("cannot write {}: {error}", self.path.display());
        }
        *self.date.lock() = Some(date);
        *self.origin.lock() = Origin::Latest;
    }

    fn write(&self, date: SystemTime) -> io::Result<()> {
        let draft = self.path.with_extension("new");
        drop(fs::remove_file(&draft));
        let mut file = fs::File::create_new(&draft)?;
        let text = identity_of_file(&file.metadata()?);
        file.write_all(text.as_bytes())?;
        file.set_modified(date)?;
        file.sync_all()?;
        fs::rename(draft, &self.path)?;
        drop(self.sighting.note(&text));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(data: &Path) -> Anchor {
        Anchor::load(data, Sighting::under(data, data))
    }

    #[test]
    fn e19_an_image_is_told_from_a_restart_until_the_computer_boots() {
        let data = tempfile::tempdir().unwrap();
        let [path, image] = [FILE_NAME, "image"].map(|it| data.path().join(it));
        load(data.path()).set(SystemTime::now());
        assert_eq!(load(data.path()).origin(), Origin::Latest);
        fs::hard_link(&path, &image).unwrap();
        load(data.path()).set(SystemTime::now());
        fs::rename(image, path).unwrap();
        let anchor = load(data.path());
        assert!(anchor.holds() && anchor.origin() == Origin::PutBack);
        anchor.sighting.forget();
        assert_eq!(load(data.path()).origin(), Origin::Unknown);
    }

    #[test]
    fn e19_an_anchor_outlasts_a_restart_and_not_a_backup_written_over_it() {
        let data = tempfile::tempdir().unwrap();
        let (start, path) = (|| load(data.path()), data.path().join(FILE_NAME));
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
            let anchor = load(data.path());
            anchor.set(date);
            assert_eq!([anchor.holds(), load(data.path()).holds()], [holds; 2]);
        }
    }
}
