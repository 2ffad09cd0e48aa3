//! Space set aside so that a full disk fails `write`, and never the `close` after it.
//!
//! When the journal meets a full disk it deletes this file and uses the room. New writes are then
//! refused until the file can be made again.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use rushes_staging::Staging;
use rustix::fs::{FallocateFlags, fallocate};

/// When the disk fills, three generations of the log may not have reached the database's main file:
/// one in SQLite's own log, one being folded, and one being written. This is room for all three,
/// for one more in SQLite's log, and for the saves that are being closed.
const HEADROOM_BYTES: u64 = 10 << 20;

pub(crate) struct Headroom {
    path: PathBuf,
    staging: Arc<Staging>,
    is_set_aside: Mutex<bool>,
}

impl Headroom {
    pub(super) fn new(path: PathBuf, staging: Arc<Staging>) -> Self {
        Self { path, staging, is_set_aside: false.into() }
    }

    /// Call this before accepting a new draft.
    pub fn ensure(&self) -> io::Result<()> {
        let mut is_set_aside = self.is_set_aside.lock();
        if !*is_set_aside {
            let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
            if let Err(error) = fallocate(&file, FallocateFlags::empty(), 0, HEADROOM_BYTES) {
                // A part of it would only take room from the journal.
                fs::remove_file(&self.path)?;
                return Err(error.into());
            }
            *is_set_aside = true;
            self.staging.set_full(false);
        }
        Ok(())
    }

    /// Whether the journal has had to use it, and it has not been replaced.
    pub fn is_spent(&self) -> bool {
        self.staging.is_full()
    }

    /// Returns whether that freed anything.
    pub(super) fn spend(&self) -> bool {
        let mut is_set_aside = self.is_set_aside.lock();
        if !self.is_spent() {
            tracing::error!(
                "the disk of {} is full; free some space",
                self.path.with_file_name("").display()
            );
        }
        self.staging.set_full(true);
        *is_set_aside = false;
        fs::remove_file(&self.path).is_ok()
    }
}
