//! One folder's way into the drive: made at once, and given its last mode when it has been filled.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use xattr::FileExt;

use super::attributes::MODE_BITS;
use super::file::{copy_user_attributes, explained, user_attributes};

/// What filling a folder takes.
const OWNERS_BITS: u32 = 0o700;

/// A folder whose own mode would not let it be filled.
pub struct Unfinished {
    pub source: PathBuf,
    destination: PathBuf,
    mode: u32,
}

/// A folder that is in the drive already keeps what has been set on it there, unless `overwrite`.
pub fn make(source: &Path, destination: &Path, overwrite: bool) -> Result<Option<Unfinished>> {
    let original = File::open(source)?;
    let mode = original.metadata()?.mode() & MODE_BITS;
    let is_new = match fs::symlink_metadata(destination) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            DirBuilder::new().mode(mode | OWNERS_BITS).create(destination).map_err(explained)?;
            true
        }
        existing => {
            ensure!(existing?.is_dir(), "the drive has a file of that name");
            false
        }
    };
    let folder = File::open(destination)?;
    let present = folder.metadata()?.mode() & MODE_BITS;
    // An earlier run may have been stopped before it gave the last mode.
    let takes_mode = is_new || overwrite || present | OWNERS_BITS == mode | OWNERS_BITS;
    if takes_mode && present != mode | OWNERS_BITS {
        folder.set_permissions(Permissions::from_mode(mode | OWNERS_BITS))?;
    }
    // Or before it gave the last attribute.
    let agrees = |name| match (folder.get_xattr(&name), original.get_xattr(&name)) {
        (Ok(present), Ok(wanted)) => present.is_none() || present == wanted,
        _ => false,
    };
    if overwrite || user_attributes(&original).all(agrees) {
        copy_user_attributes(&original, &folder)?;
    }
    let is_unfinished = takes_mode && mode | OWNERS_BITS != mode;
    Ok(is_unfinished.then(|| Unfinished {
        source: source.into(),
        destination: destination.into(),
        mode,
    }))
}

/// For a folder that an earlier import has made, and perhaps closed.
pub fn open_up(source: &Path, destination: &Path) -> Result<Option<Unfinished>> {
    let (mode, present) =
        (source.metadata()?.mode() & MODE_BITS, destination.metadata()?.mode() & MODE_BITS);
    if mode | OWNERS_BITS == mode || present | OWNERS_BITS != mode | OWNERS_BITS {
        return Ok(None);
    }
    fs::set_permissions(destination, Permissions::from_mode(mode | OWNERS_BITS))?;
    Ok(Some(Unfinished { source: source.into(), destination: destination.into(), mode }))
}

impl Unfinished {
    pub fn finish(&self) -> Result<()> {
        Ok(fs::set_permissions(&self.destination, Permissions::from_mode(self.mode))?)
    }
}
