//! Has btrfs write the journal's files in place. By default each write there takes new blocks, so a
//! file's own room is no use on a full disk.
//!
//! Only an empty file can be marked, so a copy takes the file's name. A crash leaves one or the
//! other, with the same bytes.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::Path;

use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags, statfs};

const BTRFS_MAGIC: u32 = 0x9123_683e;

/// A tiny file is kept among the metadata, and has no block to write in.
const MIN_FILE_BYTES: u64 = 64 << 10;

fn is_btrfs(folder: &Path) -> bool {
    statfs(folder).is_ok_and(|disk| disk.f_type as u32 == BTRFS_MAGIC)
}

/// Gives blocks to files that may have zeros after their content, if there is room.
pub(super) fn pad(folder: &Path, names: &[&str]) -> io::Result<()> {
    for name in names.iter().filter(|_| is_btrfs(folder)) {
        let mut file = File::options().append(true).open(folder.join(name))?;
        let lacking_bytes = MIN_FILE_BYTES.saturating_sub(file.metadata()?.len());
        if io::copy(&mut io::repeat(0).take(lacking_bytes), &mut file).is_ok() {
            file.sync_data()?;
        }
    }
    Ok(())
}

/// The files must not be open. It makes any that is missing. A failure loses nothing.
pub(super) fn ensure(folder: &Path, names: &[&str]) {
    if !is_btrfs(folder) {
        return;
    }
    for name in names {
        let (path, copy_path) = (folder.join(name), folder.join("queue.copy"));
        let _left_by_a_crash = fs::remove_file(&copy_path);
        if let Err(error) = replace(&path, &copy_path) {
            tracing::warn!("{} will need free space until the next start: {error}", path.display());
            let _ = fs::remove_file(copy_path);
        }
    }
}

fn replace(path: &Path, copy_path: &Path) -> io::Result<()> {
    let original = match File::open(path) {
        Ok(file) if ioctl_getflags(&file)?.contains(IFlags::NOCOW) => return Ok(()),
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        opened => Some(opened?),
    };
    let mut copy = File::create_new(copy_path)?;
    ioctl_setflags(&copy, IFlags::NOCOW)?;
    if let Some(mut original) = original {
        copy.set_permissions(original.metadata()?.permissions())?;
        io::copy(&mut original, &mut copy)?;
    }
    copy.sync_all()?;
    fs::rename(copy_path, path)?;
    File::open(path.with_file_name(""))?.sync_all()
}
