//! The last segment of the hub's log that this store wrote, kept on the store's own disk.
//!
//! A log that has lost its end looks like a shorter one. So the store puts this segment back. The log
//! is then whole, or has a hole that a restore and a starting replica both notice. A crash loses what
//! was written in its last moments, and an earlier segment then serves.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::SystemTime;

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::codec;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Written {
    pub bucket: String,
    pub number: u64,
    pub bytes: Bytes,
    pub at: SystemTime,
}

#[derive(Default)]
pub struct LastSegment {
    path: Option<PathBuf>,
    /// And whether the disk lacks it.
    written: Mutex<(Option<Written>, bool)>,
}

impl LastSegment {
    pub fn load(path: PathBuf, bucket: &str) -> Self {
        let written = fs::read(&path).ok().and_then(|it| codec::decode::<Written>(&it).ok());
        Self { path: Some(path), written: (written.filter(|it| it.bucket == bucket), false).into() }
    }

    pub fn get(&self) -> Option<Written> {
        self.written.lock().0.clone()
    }

    pub fn note(&self, written: Written) {
        *self.written.lock() = (Some(written), true);
    }

    /// If its file will not go, the next start finds out again that the log has gone on without it.
    pub fn forget(&self) {
        *self.written.lock() = (None, false);
        let _ = self.path.as_ref().map(fs::remove_file);
    }

    /// Unless a later one has been written meanwhile.
    pub fn forget_if(&self, number: u64) {
        if self.written.lock().0.as_ref().is_some_and(|it| it.number == number) {
            self.forget();
        }
    }

    /// Blocks.
    pub fn save(&self) -> io::Result<()> {
        let unsaved = {
            let (written, is_unsaved) = &mut *self.written.lock();
            written.clone().filter(|_| std::mem::take(is_unsaved))
        };
        let Some((path, written)) = self.path.as_ref().zip(unsaved) else { return Ok(()) };
        let draft = path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&codec::encode(&written))?;
        file.sync_all()?;
        fs::rename(draft, path)
    }
}
