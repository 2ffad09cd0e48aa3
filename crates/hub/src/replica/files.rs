//! The files in a replica's folder.

use std::path::{Path, PathBuf};

pub fn log(dir: &Path) -> PathBuf {
    dir.join("log.redb")
}

pub fn state(dir: &Path) -> PathBuf {
    dir.join("state")
}

pub fn released_state(dir: &Path) -> PathBuf {
    dir.join("state.redb")
}

/// A snapshot that is not complete yet. It becomes the state by a rename.
pub fn incoming(dir: &Path) -> PathBuf {
    dir.join("incoming")
}

/// A folder with the log and the state of a replica that has had to start afresh.
pub fn set_aside(dir: &Path) -> PathBuf {
    dir.join("set-aside")
}
