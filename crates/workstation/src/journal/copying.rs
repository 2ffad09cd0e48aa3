//! A copy of an earlier release's queue, since opening one converts it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::database::FORMAT_VERSION;

/// In SQLite's header. Opening the database would write to it.
const VERSION_OFFSET: u64 = 60;

/// It may say so of a current one, whose version is still in SQLite's log.
pub fn may_be_earlier(data: &Path) -> bool {
    let mut version = [0; 4];
    let file = File::open(data.join("queue.db"));
    file.and_then(|it| it.read_exact_at(&mut version, VERSION_OFFSET)).is_ok()
        && u32::from_be_bytes(version) < FORMAT_VERSION
}

pub fn copy(data: &Path, to: &Path) -> io::Result<()> {
    for (folder, prefix) in [("", "queue."), ("staging", "")] {
        fs::create_dir_all(to.join(folder))?;
        for entry in fs::read_dir(data.join(folder))? {
            let (entry, to) = (entry?, to.join(folder));
            if entry.file_name().to_string_lossy().starts_with(prefix)
                && entry.file_type()?.is_file()
            {
                fs::copy(entry.path(), to.join(entry.file_name()))?;
            }
        }
    }
    Ok(())
}
