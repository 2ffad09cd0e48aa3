//! Copies that have a file each, whose name says all about them. Protected copies are written so,
//! because damage to any other file must not cost one. A cache of version 1 has no other kind.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rushes_format::{BlockId, MAX_BLOCK_BYTES};

use super::UNFINISHED;
use crate::label::{Home, Label, Tick};
use crate::table::Entry;
use crate::{Class, Stamp, Standing};

/// A name has only the day of its copy's last use. Anything finer would cost a rename for each read.
const SECONDS_PER_DAY: u32 = 24 * 60 * 60;

pub(crate) fn home(standing: Standing, used: Tick) -> Home {
    let letter = [b"rsl", b"RSL"][usize::from(standing.protected)][standing.class as usize];
    Home::File { letter, day: (used.stamp().0 / SECONDS_PER_DAY) as u16 }
}

pub(super) fn path(cache: &Path, id: BlockId, length: u32, letter: u8, day: u16) -> PathBuf {
    cache.join(format!("blocks/{:x}/{id}.{length}.{}.{day}", id.0[0] >> 4, char::from(letter)))
}

pub(crate) fn parse_name(name: &str) -> Option<Entry> {
    let mut parts = name.splitn(4, '.');
    let id = parts.next()?.parse().ok()?;
    let length = parts.next()?.parse().ok().filter(|&bytes| bytes as usize <= MAX_BLOCK_BYTES)?;
    let &[letter] = parts.next()?.as_bytes() else { return None };
    let day: u16 = parts.next()?.parse().ok()?;
    let class = match letter.to_ascii_lowercase() {
        b'r' => Class::Read,
        // Version 1 told an office's second and third copies apart.
        b's' | b't' => Class::Kept,
        b'l' => Class::First,
        _ => return None,
    };
    let standing = Standing { class, protected: letter.is_ascii_uppercase() };
    let used = Stamp(u32::from(day).saturating_mul(SECONDS_PER_DAY)).into();
    Some(Entry::new(id, Label::new(length, standing, used, Home::File { letter, day })))
}

pub(crate) fn shelves(cache: &Path) -> impl Iterator<Item = PathBuf> {
    (0..16).map(move |digit| cache.join(format!("blocks/{digit:x}")))
}

/// Clears away the writes that a crash interrupted, if the disk lets it.
pub(super) fn list_shelf(shelf: &Path) -> io::Result<Vec<Entry>> {
    let mut copies = Vec::new();
    for file in fs::read_dir(shelf)? {
        let name = file?.file_name();
        match name.to_str().and_then(parse_name) {
            Some(copy) => copies.push(copy),
            None if name.to_string_lossy().ends_with(UNFINISHED) => {
                let _ = fs::remove_file(shelf.join(name));
            }
            None => {}
        }
    }
    // A protected copy may have been named, but not synced, when the last process died.
    if copies.iter().any(|copy| copy.label().standing.protected) {
        File::open(shelf)?.sync_all()?;
    }
    Ok(copies)
}
