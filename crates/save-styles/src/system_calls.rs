//! Saves in each style, with real system calls.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::{SaveStyle, Step};

impl SaveStyle {
    /// Saves from the calling process, creating the file if need be. Stops at the first error, and
    /// leaves any temporary file behind.
    pub fn save(self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let temporary = beside(path, self.temporary_affixes());
        self.steps().iter().try_for_each(|&step| match step {
            Step::Write { truncate } => write(path, bytes, truncate),
            Step::WriteTemporary => write(&temporary, bytes, true),
            Step::RenameOnto => fs::rename(&temporary, path),
            Step::RenameAway(suffix) => if_present(fs::rename(path, beside(path, ("", suffix)))),
            Step::RemoveBackup(suffix) => if_present(fs::remove_file(beside(path, ("", suffix)))),
            Step::Unlink => if_present(fs::remove_file(path)),
        })
    }
}

/// Closes a file and reports the outcome, which dropping it would hide.
pub fn close(file: File) -> io::Result<()> {
    Ok(nix::unistd::close(file)?)
}

fn write(path: &Path, bytes: &[u8], truncate: bool) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(truncate).open(path)?;
    file.write_all(bytes)?;
    if !truncate {
        file.set_len(bytes.len() as u64)?;
    }
    close(file)
}

pub fn beside(path: &Path, (prefix, suffix): (&str, &str)) -> PathBuf {
    let mut name = std::ffi::OsString::from(prefix);
    name.push(path.file_name().unwrap_or_default());
    name.push(suffix);
    path.with_file_name(name)
}

pub fn if_present(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}
