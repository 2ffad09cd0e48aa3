//! The checksum that ends every row in a replica's files.
//!
//! redb checks its own only when it repairs a file. A replica that read a damaged row and carried
//! on would drift from the others without anyone noticing.

use std::path::Path;

pub const REMEDY: &str = "replace this replica with `rushes invite --role hub --replace NAME`";

pub fn damaged(file: &Path) -> String {
    format!("{} is damaged; {REMEDY}", file.display())
}

pub fn append(key: &[u8], value: &mut Vec<u8>) {
    value.extend_from_slice(&of(key, value));
}

/// The value without its checksum, unless it or its key is damaged.
pub fn verify<'a>(key: &[u8], stored: &'a [u8]) -> Option<&'a [u8]> {
    let (value, sum) = stored.split_last_chunk()?;
    (*sum == of(key, value)).then_some(value)
}

fn of(key: &[u8], value: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}
