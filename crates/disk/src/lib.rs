//! What every crate that keeps files must do about the page cache, free space and stalls.

pub mod stalls;

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use rustix::fs::{Advice, fadvise, fstatvfs};

/// Makes later reads of a file, if there is one, show what the disk really holds.
///
/// After a failed sync the kernel keeps the pages that it could not write, and calls them clean. A
/// restarted process would read them, sync them with success, and build on bytes that the next
/// reboot takes away. So call this before recovering from a file, and before locking it: closing a
/// descriptor ends the process's POSIX locks.
pub fn read_afresh(path: &Path) -> io::Result<()> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        opened => opened?,
    };
    // The first may only report a failure of the last run, which nobody had collected.
    file.sync_data().or_else(|_| file.sync_data())?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}

/// Whether `file`'s disk may have `bytes` free.
///
/// Ask before setting room aside. A `fallocate` that is too large takes all that is left before it
/// fails, and every other write fails meanwhile.
pub fn may_have_room(file: &File, bytes: u64) -> bool {
    let Ok(disk) = fstatvfs(file) else { return true };
    // Root may use the blocks that are kept from others.
    let free_blocks =
        if rustix::process::geteuid().is_root() { disk.f_bfree } else { disk.f_bavail };
    // Some network file systems give no figures.
    disk.f_blocks == 0 || bytes <= free_blocks.saturating_mul(disk.f_frsize)
}

/// How much of a disk of this size the cache leaves free, for saves and for other programs.
pub fn bytes_kept_free(disk_bytes: u64) -> u64 {
    (disk_bytes / 10).min(2 << 30)
}
