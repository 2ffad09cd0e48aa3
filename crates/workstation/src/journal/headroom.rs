//! Room that the journal owns, so that a full disk fails `write`, and never a read, the `close`
//! after a write, a restart, or the sending that empties the queue.
//!
//! Room that went back to the file system would be taken by whatever filled it. So the logs keep
//! their blocks, and the database keeps rows of zeros, which it deletes when it cannot grow. New
//! writes are then refused until those rows are back.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rushes_staging::{MAX_INLINE_BYTES, Staging};
use rustix::fs::{FallocateFlags, fallocate, statvfs};
use rustix::io::Errno;

use super::Write;

/// Room in the database for both logs, and then for the margins below.
const MIN_HEADROOM_BYTES: u64 = 12 << 20;

/// Sending a queue rewrites its rows, and leaves their pages part empty.
const HEADROOM_DIVISOR: u64 = 8;
const MAX_HEADROOM_BYTES: u64 = 256 << 20;

/// More in one commit might not fit in a log's own room.
const MAX_OWNED_COMMIT_BYTES: u64 = 2 << 20;

/// With this much free, a disk does not fill between a save and its commit.
const AMPLE_FREE_BYTES: u64 = 256 << 20;

/// What wants room. As it runs out, they are refused in this order, after new drafts.
#[derive(Clone, Copy)]
pub(crate) enum Claim {
    /// A program's change to a name or to attributes, such as the rename that ends a save.
    Change,
    /// The hub's listings and changes. What they leave is for `close`, outcomes and bases.
    News { bytes: u64 },
}

pub(crate) struct Headroom {
    folder: PathBuf,
    staging: Arc<Staging>,
    /// What the database could take in without growing, as of its last change.
    owned_bytes: AtomicU64,
    unfolded_bytes: AtomicU64,
    /// Those of them that the next commit must take at once.
    uncommitted_bytes: AtomicU64,
}

/// Counts a record that is still being made.
pub(crate) struct Leave<'a>(&'a Headroom);

impl Drop for Leave<'_> {
    fn drop(&mut self) {
        self.0.note_settled(MAX_INLINE_BYTES);
    }
}

impl Headroom {
    pub(super) fn new(folder: &Path, staging: Arc<Staging>) -> Self {
        let (owned_bytes, unfolded_bytes, uncommitted_bytes) = Default::default();
        Self { folder: folder.into(), staging, owned_bytes, unfolded_bytes, uncommitted_bytes }
    }

    /// Whether some has been used and not replaced. No new draft is accepted meanwhile.
    pub fn is_spent(&self) -> bool {
        self.staging.is_full()
    }

    pub fn allows(&self, claim: Claim) -> bool {
        let (bytes, margin_bytes) = match claim {
            Claim::Change => (0, 4 << 20),
            Claim::News { bytes } => (bytes, 2 << 20),
        };
        // Pages are about two thirds full.
        let needed = (self.unfolded_bytes.load(SeqCst) + bytes) * 3 / 2 + margin_bytes;
        (bytes <= MAX_OWNED_COMMIT_BYTES && needed <= self.owned_bytes.load(SeqCst))
            // A write is in the log and in the database at once.
            || 2 * needed <= self.free_bytes()
    }

    /// Whether a small save's record may carry its bytes. Many files can be closed at once, so keep
    /// it until the record has been appended.
    pub fn leave_to_carry(&self) -> Option<Leave<'_>> {
        let earlier_bytes = self.uncommitted_bytes.fetch_add(MAX_INLINE_BYTES, SeqCst);
        let fits =
            earlier_bytes < MAX_OWNED_COMMIT_BYTES / 2 || self.free_bytes() >= AMPLE_FREE_BYTES;
        Some(Leave(self)).filter(|_| fits && !self.is_spent())
    }

    /// On the disk, for anyone to take.
    pub fn free_bytes(&self) -> u64 {
        statvfs(&self.folder).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
    }

    pub(super) fn note_appended(&self, writes: &[Write]) {
        let bytes = writes.iter().map(Write::bytes).sum();
        self.unfolded_bytes.fetch_add(bytes, SeqCst);
        self.uncommitted_bytes.fetch_add(bytes, SeqCst);
    }

    pub(super) fn note_committed(&self, writes: &[Write]) {
        self.note_settled(writes.iter().map(Write::bytes).sum());
    }

    fn note_settled(&self, bytes: u64) {
        self.uncommitted_bytes.update(SeqCst, SeqCst, |it| it.saturating_sub(bytes));
    }

    pub(super) fn note_folded(&self, writes: &[Write]) {
        // The last run's writes were never counted.
        let bytes = writes.iter().map(Write::bytes).sum();
        self.unfolded_bytes.update(SeqCst, SeqCst, |unfolded| unfolded.saturating_sub(bytes));
    }

    pub(super) fn note_owned(&self, bytes: u64) {
        self.owned_bytes.store(bytes, SeqCst);
    }

    pub(super) fn set_spent(&self, is_spent: bool) {
        match (self.is_spent(), is_spent) {
            (false, true) => {
                tracing::error!("the disk of {} is full; free some space", self.folder.display())
            }
            (true, false) => tracing::info!("the disk has room again"),
            _ => {}
        }
        self.staging.set_full(is_spent);
    }
}

/// For a database whose rows take `used_bytes`.
pub(super) fn wanted_bytes(used_bytes: u64) -> u64 {
    (MIN_HEADROOM_BYTES + used_bytes / HEADROOM_DIVISOR).min(MAX_HEADROOM_BYTES)
}

/// Gives a file, which is open to append, blocks up to `end`. Truncating gives them back. After a
/// failure it may keep a part, which is all that the disk had left.
pub(super) fn reserve(mut file: &File, end: u64) -> io::Result<()> {
    let len = file.metadata()?.len();
    if end <= len {
        return Ok(());
    }
    match fallocate(file, FallocateFlags::KEEP_SIZE, len, end - len) {
        // Neither SQLite nor the log minds zeros after what it has written.
        Err(Errno::OPNOTSUPP) => io::copy(&mut io::repeat(0).take(end - len), &mut file).map(drop),
        reserved => Ok(reserved?),
    }
}
