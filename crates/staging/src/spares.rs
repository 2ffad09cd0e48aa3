//! Emptied spool files, kept to be renamed into the next drafts' spools.
//!
//! ext4 without a journal avoids inodes freed in the last few seconds, and steps over each of them
//! at every create. A stream of small saves would slow itself, and all else on that disk.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use rustix::fs::{CWD, RenameFlags, renameat_with};

pub(crate) const EXTENSION: &str = "spare";

/// More than a program saves between two of the journal's clear-ups.
const MAX_SPARES: usize = 64;

#[derive(Default)]
pub(crate) struct Spares(Arc<Mutex<Lists>>);

#[derive(Default)]
struct Lists {
    ready: Vec<PathBuf>,
    /// A power cut could still give one its old bytes back, under the next draft's name. A thread
    /// syncs them for as long as there are any.
    emptied: VecDeque<PathBuf>,
}

impl Spares {
    /// Empties the file and takes it away from its name.
    pub fn keep_or_delete(&self, path: &Path) -> io::Result<()> {
        if self.0.lock().count() >= MAX_SPARES {
            return fs::remove_file(path);
        }
        let spare = path.with_extension(EXTENSION);
        File::options().write(true).truncate(true).open(path)?;
        fs::rename(path, &spare)?;
        let mut lists = self.0.lock();
        lists.emptied.push_back(spare);
        if lists.emptied.len() == 1 {
            let lists = self.0.clone();
            thread::spawn(move || sync_emptied(&lists));
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn wait_until_synced(&self) {
        while !self.0.lock().emptied.is_empty() {
            thread::yield_now();
        }
    }

    /// Returns whether there is now an empty file at `path`, which was free.
    pub fn move_one_to(&self, path: &Path) -> bool {
        let spare = self.0.lock().ready.pop();
        spare.is_some_and(|spare| {
            renameat_with(CWD, &spare, CWD, path, RenameFlags::NOREPLACE).is_ok()
        })
    }
}

impl Lists {
    fn count(&self) -> usize {
        self.ready.len() + self.emptied.len()
    }
}

fn sync_emptied(lists: &Mutex<Lists>) {
    let mut next = lists.lock().emptied.front().cloned();
    while let Some(spare) = next {
        let is_synced = File::open(&spare).and_then(|it| it.sync_all()).is_ok();
        if !is_synced {
            let _ = fs::remove_file(&spare);
        }
        let mut lists = lists.lock();
        lists.emptied.pop_front();
        lists.ready.extend(is_synced.then_some(spare));
        next = lists.emptied.front().cloned();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn z1_a_spare_is_not_used_until_its_emptying_is_on_the_disk() {
        let (folder, spares) = (tempfile::tempdir().unwrap(), Spares::default());
        let [first, second, next] = ["1", "2", "3"].map(|it| folder.path().join(it));
        [&first, &second].iter().for_each(|it| fs::write(it, "secret").unwrap());
        // As if the sync of an earlier one were under way.
        spares.0.lock().emptied.push_back(first);
        spares.keep_or_delete(&second).unwrap();
        assert!(!spares.move_one_to(&next));
        sync_emptied(&spares.0);
        assert!(spares.move_one_to(&next));
        assert_eq!(fs::read(next).unwrap(), b"");
    }
}
