//! What is kept when a start finds the queue damaged, which may have cost an acknowledged save.
//!
//! Only the user deletes this folder. Until then `rushes status` points to it, and `rushes sync` fails.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

pub(crate) const FOLDER: &str = "set-aside";

pub(crate) const EXPLANATION: &str = "holds what is left of changes that the disk damaged, so a \
    save may be lost. Check the last files saved before this time, then delete the folder";

/// There until the staged bytes that nothing claims have been moved in beside it.
const UNFINISHED: &str = "unfinished";

/// Returns a folder for one finding.
pub(super) fn begin(data: &Path, name: &str) -> PathBuf {
    let folder = data.join(FOLDER).join(name);
    tracing::warn!("{} {EXPLANATION}", folder.display());
    keep(&folder, UNFINISHED, &[]);
    folder
}

/// A full disk must not stop the start, which is what empties the queue.
pub(crate) fn keep(folder: &Path, name: &str, bytes: &[u8]) {
    let write = || -> io::Result<()> {
        fs::create_dir_all(folder)?;
        fs::write(folder.join(name), bytes)?;
        folder.join(name).ancestors().take(4).try_for_each(|it| File::open(it)?.sync_all())
    };
    if let Err(error) = write() {
        tracing::error!("cannot write {name} into {}: {error}", folder.display());
    }
}

/// Those that this start has begun, or that a crash kept an earlier one from finishing.
pub(super) fn unfinished(data: &Path) -> impl Iterator<Item = PathBuf> {
    let folders = fs::read_dir(data.join(FOLDER)).into_iter().flatten().flatten();
    folders.map(|it| it.path()).filter(|folder| folder.join(UNFINISHED).exists())
}

pub(crate) fn finish(folder: &Path) {
    for folder in folder.ancestors().nth(2).into_iter().flat_map(unfinished) {
        // If it stays, the next start sets more aside than it need.
        let _ = fs::remove_file(folder.join(UNFINISHED));
    }
}
