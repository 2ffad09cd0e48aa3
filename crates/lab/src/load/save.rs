//! The ways in which real programs replace a file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SaveStyle {
    /// Overwrites the bytes, then sets the length.
    InPlace,
    /// Opens with `O_TRUNC`, as `cp` and shells do.
    Truncate,
    /// Writes `.NAME.tmp` and renames it over the file, as rsync does.
    RenameOver,
    /// Renames the file to `NAME~`, creates it anew and deletes the backup, as vim does.
    RenameAwayAndCreate,
    /// Writes `NAME@`, renames the file to `NAME1`, then `NAME@` to it, as Blender does.
    RenameAwayAndOnto,
    /// Deletes the file and creates it anew, as tar does.
    UnlinkAndCreate,
}

impl SaveStyle {
    pub const ALL: [SaveStyle; 6] = [
        SaveStyle::InPlace,
        SaveStyle::Truncate,
        SaveStyle::RenameOver,
        SaveStyle::RenameAwayAndCreate,
        SaveStyle::RenameAwayAndOnto,
        SaveStyle::UnlinkAndCreate,
    ];

    /// Saves from the calling process, creating the file if need be. Stops at the first error,
    /// and leaves any temporary file behind.
    pub fn save(self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        match self {
            SaveStyle::InPlace => {
                let mut file =
                    File::options().write(true).create(true).truncate(false).open(path)?;
                file.write_all(bytes)?;
                file.set_len(bytes.len() as u64)?;
                close(file)
            }
            SaveStyle::Truncate => write(path, bytes),
            SaveStyle::RenameOver => {
                let temporary = beside(path, ".", ".tmp");
                write(&temporary, bytes)?;
                fs::rename(&temporary, path)
            }
            SaveStyle::RenameAwayAndCreate => {
                let backup = beside(path, "", "~");
                if_present(fs::rename(path, &backup))?;
                write(path, bytes)?;
                if_present(fs::remove_file(&backup))
            }
            SaveStyle::RenameAwayAndOnto => {
                let temporary = beside(path, "", "@");
                write(&temporary, bytes)?;
                if_present(fs::rename(path, beside(path, "", "1")))?;
                fs::rename(&temporary, path)
            }
            SaveStyle::UnlinkAndCreate => {
                if_present(fs::remove_file(path))?;
                write(path, bytes)
            }
        }
    }
}

/// Closes a file and reports the outcome, which dropping it would hide.
pub fn close(file: File) -> io::Result<()> {
    Ok(nix::unistd::close(file)?)
}

fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    close(file)
}

fn beside(path: &Path, prefix: &str, suffix: &str) -> PathBuf {
    let mut name = std::ffi::OsString::from(prefix);
    name.push(path.file_name().unwrap_or_default());
    name.push(suffix);
    path.with_file_name(name)
}

fn if_present(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}
