//! What is kept when the log ends in a broken commit, which may have been an acknowledged save.
//!
//! Only the user deletes this folder, and `rushes status` points to it for as long as it is there.

use std::fs;
use std::path::{Path, PathBuf};

pub(crate) const FOLDER: &str = "set-aside";

pub(crate) const EXPLANATION: &str = "holds what is left of a change that a crash cut short or \
    the disk damaged. Check the last files saved before this time, then delete the folder";

/// Copies the log, since a small save's bytes are in it. Returns the folder for its staged files.
pub(super) fn keep_log(data: &Path, generation: u64, log: &[u8]) -> PathBuf {
    let folder = data.join(FOLDER).join(generation.to_string());
    tracing::warn!("{} {EXPLANATION}", folder.display());
    // A full disk must not stop the start, which is what empties the queue.
    let copied = fs::create_dir_all(&folder).and_then(|()| fs::write(folder.join("log"), log));
    if let Err(error) = copied {
        tracing::error!("cannot copy the queue's log into {}: {error}", folder.display());
    }
    folder
}
