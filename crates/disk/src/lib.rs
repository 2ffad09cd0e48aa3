//! What every crate that keeps files must do about the page cache.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use rustix::fs::{Advice, fadvise};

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
