//! What seeded footage and real files have in common: they can be written, and checked when read.

use std::ffi::OsString;
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use memmap2::MmapMut;

use super::save::close;
use crate::units::MIB;

/// What a decoder reads before it asks for the picture.
pub const HEADER_BYTES: u64 = 4096;
/// Checking can begin at any multiple of this.
pub const PART_BYTES: u64 = MIB;
const WRITE_BYTES: u64 = MIB;

/// One movie or a run of frames.
pub trait Source: Send + Sync {
    fn total_bytes(&self) -> u64;

    fn file_count(&self) -> u64;

    /// Where a file lies under `folder`, and its size.
    fn file(&self, folder: &Path, index: u64) -> (PathBuf, u64);

    /// Fills buffers with a file's bytes, from its start onwards.
    fn filler(&self, index: u64) -> Result<Filler>;

    /// Checks a file's bytes, from the start of a part onwards.
    fn checker(&self, index: u64) -> Checker<'_>;

    /// The flags that describe this footage to `rushes lab read` and `rushes lab write`.
    fn flags(&self) -> Vec<OsString>;

    /// Writes every file into `folder`, and returns when the last `close` has.
    fn copy_to(&self, folder: &Path) -> Result<()> {
        // Page-aligned, like a viewer's.
        let mut buffer = MmapMut::map_anon(WRITE_BYTES as usize)?;
        let mut made_folder = PathBuf::new();
        for index in 0..self.file_count() {
            let (path, size_bytes) = self.file(folder, index);
            let parent = path.parent().unwrap_or(folder);
            if parent != made_folder {
                fs::create_dir_all(parent)
                    .with_context(|| format!("cannot create {}", parent.display()))?;
                made_folder = parent.to_owned();
            }
            write_file(&path, size_bytes, self.filler(index)?, &mut buffer)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }
}

/// Each is given an offset, and the bytes there.
pub type Filler = Box<dyn FnMut(u64, &mut [u8]) -> Result<()>>;
pub type Checker<'a> = Box<dyn FnMut(u64, &[u8]) -> Result<()> + 'a>;

/// Cuts a length into runs of about `bytes`, each of which can be checked by itself.
pub fn parts(length: u64, bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let step = bytes.max(1).next_multiple_of(PART_BYTES);
    (0..length.max(1)).step_by(step as usize).map(move |start| start..length.min(start + step))
}

fn write_file(path: &Path, size_bytes: u64, mut fill: Filler, buffer: &mut [u8]) -> Result<()> {
    let mut file = File::create(path)?;
    for offset in (0..size_bytes).step_by(buffer.len()) {
        let length = (size_bytes - offset).min(buffer.len() as u64) as usize;
        fill(offset, &mut buffer[..length])?;
        std::io::Write::write_all(&mut file, &buffer[..length])?;
    }
    Ok(close(file)?)
}
