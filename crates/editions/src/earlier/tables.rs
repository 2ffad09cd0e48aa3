//! The tables as earlier editions saw them.

use serde::{Deserialize, Serialize};

use rushes_ledger::rows::Rows;
use rushes_ledger::tree::{Stored, Tree};
use rushes_ledger::{FileId, Name, NameKey, Rules, Tables, TablesMut, Visitor, keys};

/// A key's letter and folder id, which a name then follows.
pub const BEFORE_NAME_BYTES: usize = 17;

/// Folds names as earlier editions did, and leaves out the indexes that an edition lacked.
pub struct ReleasedTables<'a, T> {
    pub rules: Rules,
    pub inner: &'a mut T,
}

impl<T: Tables> Tables for ReleasedTables<'_, T> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.inner.get(&released_key(key))
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visitor) {
        self.inner.scan(&released_key(from), &released_key(to), visit)
    }
}

impl<T: TablesMut> TablesMut for ReleasedTables<'_, T> {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        let first_edition = match key[0] {
            b'e' => Rules::Second,
            b'w' => Rules::Third,
            _ => Rules::First,
        };
        if self.rules >= first_edition {
            self.inner.put(&released_key(key), value)
        }
    }

    fn delete(&mut self, key: &[u8]) {
        self.inner.delete(&released_key(key))
    }
}

/// Bytes that are not UTF-8 were folded as if they were ASCII.
pub fn name_key(name: &Name) -> NameKey {
    NameKey(name.key().0.to_ascii_lowercase())
}

/// `key` with the name in it, if it has one, folded as by [`name_key`].
pub fn released_key(key: &[u8]) -> Vec<u8> {
    let mut key = key.to_vec();
    if b"cdetw".contains(&key[0])
        && let Some(rest) = key.get_mut(BEFORE_NAME_BYTES..)
    {
        rest.split_mut(|byte| *byte == 0).take(1).for_each(<[u8]>::make_ascii_lowercase);
    }
    key
}

/// Leads to the file that took this one's path.
pub fn successor_key(file: FileId) -> keys::Key {
    [b"o", &file.0[..]].concat()
}

/// The file that last left a name.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Departed {
    /// With the version that it had then.
    Showing(FileId, u64),
    /// As [`Rules::Second`] wrote it.
    File(FileId),
}

impl Departed {
    pub fn file(&self) -> FileId {
        let (Self::Showing(file, _) | Self::File(file)) = self;
        *file
    }
}

pub trait ReleasedTree: Tree {
    /// As [`Tree::stored file`], and on to the file that it was merged into, if it was.
    fn target(&self, id: FileId) -> Option<Stored> {
        let mut stored = self.stored(id)?;
        while let Some(next) = stored.merged_into {
            stored = self.stored(next)?;
        }
        Some(stored)
    }

    fn released_departed(&self, folder: FileId, name: &Name) -> Option<Departed> {
        self.row(&keys::departed(folder, name))
    }
}

impl<T: Tables> ReleasedTree for T {}
