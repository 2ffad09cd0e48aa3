//! The last segment of the hub's log that this store wrote, kept on the store's own disk.
//!
//! A log that has lost its end looks like a shorter one. So the store puts this segment back. The log
//! is then whole, or has a hole that the hub and a restore both notice. A crash loses what was written
//! in its last moments, and an earlier segment then serves.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::SystemTime;

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::codec;
use serde::{Deserialize, Serialize};

/// The times decide for a log that has lost more than this.
const MAX_EARLIER: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub struct Written {
    bucket: String,
    pub number: u64,
    pub bytes: Bytes,
    at: SystemTime,
    /// The numbers and digests of those that it wrote before.
    earlier: VecDeque<(u64, u64)>,
}

impl Written {
    /// Whether it is of the same history as the earlier segment with which the log now ends. If not, an
    /// administrator has recovered the hub without it, through another store.
    pub fn follows(&self, number: u64, bytes: &[u8], modified: SystemTime) -> bool {
        match self.earlier.iter().rfind(|it| it.0 == number) {
            Some((_, own)) => *own == digest(bytes),
            None => modified <= self.at,
        }
    }
}

fn digest(bytes: &[u8]) -> u64 {
    // A sealed segment ends with its random nonce.
    bytes.last_chunk().copied().map_or(0, u64::from_le_bytes)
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

    pub fn note(&self, bucket: &str, number: u64, bytes: Bytes) {
        let mut written = self.written.lock();
        let mut earlier = VecDeque::new();
        if let Some(last) = written.0.take() {
            earlier = last.earlier;
            earlier.drain(..earlier.len().saturating_sub(MAX_EARLIER - 1));
            earlier.push_back((last.number, digest(&last.bytes)));
        }
        let (bucket, at) = (bucket.into(), SystemTime::now());
        *written = (Some(Written { bucket, number, bytes, at, earlier }), true);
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
