//! What a disk full of blocks can suffer under a running node. Each is undone once `wait` returns.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rustix::mount::{self, MountFlags, UnmountFlags};

/// Shows an empty folder in its place, as a bare mount point is.
pub fn unmount(folder: &Path, wait: impl Fn()) -> Result<()> {
    mount::mount("rushes-lab", folder, "tmpfs", MountFlags::empty(), None)?;
    wait();
    Ok(mount::unmount(folder, UnmountFlags::DETACH)?)
}

pub fn make_read_only(folder: &Path, wait: impl Fn()) -> Result<()> {
    // A remount is refused while a file is open to write, so it is done before anyone can see it.
    let aside = tempfile::tempdir()?;
    mount::mount_bind(folder, aside.path())?;
    let covered = mount::mount_remount(aside.path(), MountFlags::BIND | MountFlags::RDONLY, "")
        .and_then(|()| mount::mount_bind(aside.path(), folder));
    mount::unmount(aside.path(), UnmountFlags::DETACH).and(covered)?;
    wait();
    Ok(mount::unmount(folder, UnmountFlags::DETACH)?)
}

/// They are put back, as from a backup, since they may have been the only copies.
pub fn delete(blocks: &[&PathBuf], wait: impl Fn()) -> Result<()> {
    let backup = |path: &Path| path.with_added_extension("backup");
    let gone = Vec::from_iter(blocks.iter().filter(|path| fs::rename(path, backup(path)).is_ok()));
    wait();
    Ok(gone.into_iter().try_for_each(|path| fs::rename(backup(path), path))?)
}
