//! Where a state's files are. Each state has a folder of its own, which never moves, and a small file
//! that names it. So one rename puts a state in another's place, while both are open.
//!
//! A crash can leave a folder that nothing names. [`remove_others`] clears those away.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::replica::checksum;

const PREFIX: &str = "rows-";

/// The folder that `name` leads to, if there is such a file.
pub fn named_by(name: &Path) -> Result<Option<PathBuf>> {
    let Some(bytes) = unless_absent(fs::read(name))?.filter(|it| !it.is_empty()) else {
        return Ok(None);
    };
    let number = str::from_utf8(&bytes).ok().and_then(|it| it.strip_prefix(PREFIX)?.parse().ok());
    let folder = number.map(|it| beside(name, it)).filter(|it| it.is_dir());
    folder.map(Some).with_context(|| checksum::damaged(name))
}

pub fn unused(name: &Path) -> PathBuf {
    beside(name, rand::random())
}

fn beside(name: &Path, number: u64) -> PathBuf {
    name.with_file_name(format!("{PREFIX}{number}"))
}

/// For a folder whose files are synced.
pub fn give_name(folder: &Path, name: &Path) -> Result<()> {
    let draft = name.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(folder.file_name().unwrap_or_default().as_encoded_bytes())?;
    file.sync_all()?;
    sync_folder_of(folder)?;
    replace(&draft, name)
}

/// Renames a state, and deletes the one that had the name. That stays readable while it is open.
pub fn replace(from: &Path, name: &Path) -> Result<()> {
    without_old_folder(name, || fs::rename(from, name))
}

pub fn remove(name: &Path) -> Result<()> {
    if !name.try_exists()? {
        return Ok(());
    }
    without_old_folder(name, || fs::remove_file(name))
}

fn without_old_folder(name: &Path, change: impl FnOnce() -> io::Result<()>) -> Result<()> {
    let old = named_by(name).unwrap_or(None);
    change()?;
    sync_folder_of(name)?;
    old.iter().for_each(|it| discard(it));
    Ok(())
}

/// NFS and FUSE keep a folder for as long as a file that was in it is open. The next start tries again.
fn discard(folder: &Path) {
    if let Err(error) = fs::remove_dir_all(folder) {
        tracing::debug!("cannot delete {} yet: {error}", folder.display());
    }
}

/// Deletes every state's folder beside that of `name`.
pub fn remove_others(name: &Path) -> Result<()> {
    let Some(own) = named_by(name)? else { return Ok(()) };
    for entry in fs::read_dir(own.join(".."))? {
        let other = name.with_file_name(entry?.file_name());
        let is_state = other.file_name().is_some_and(|it| it.to_string_lossy().starts_with(PREFIX));
        if is_state && other != own {
            discard(&other);
        }
    }
    Ok(())
}

/// Of a state that is closed. No file of it is ever changed, so the two share them.
pub fn copy(from: &Path, name: &Path) -> Result<()> {
    let Some(old) = named_by(from)? else { return remove(name) };
    let new = unused(name);
    link_all(&old, &new)?;
    give_name(&new, name)
}

fn link_all(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return fs::hard_link(from, to);
    }
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        link_all(&from.join(&name), &to.join(&name))?;
    }
    File::open(to)?.sync_all()
}

pub fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Makes a file's creation or renaming survive a power cut.
pub fn sync_folder_of(path: &Path) -> Result<()> {
    let folder = path.parent().context("the path has no folder")?;
    Ok(File::open(folder)?.sync_all()?)
}
