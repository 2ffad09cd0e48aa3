//! What a workstation remembers. Each part keeps its own indexes right and knows no rule; the
//! rules that join them are in `calls` and `hub`.

pub(crate) mod bases;
#[cfg_attr(not(test), expect(dead_code))]
pub(crate) mod disk_table;
pub(crate) mod drafts;
pub(crate) mod mirror;
pub(crate) mod nodes;
pub(crate) mod queue;
pub(crate) mod read_only;
pub(crate) mod reservations;
pub(crate) mod table;

use std::collections::BTreeMap;
use std::ops::Bound;

use rushes_ledger::{FileId, Name, NameKey, Place};
use serde::{Deserialize, Serialize};

/// A name in a folder, in any spelling.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Slot {
    pub folder: FileId,
    pub key: NameKey,
}

impl Slot {
    pub fn new(folder: FileId, name: &Name) -> Self {
        Self { folder, key: name.key() }
    }

    pub fn of(place: &Place) -> Self {
        Self::new(place.folder, &place.name)
    }

    /// Sorts before every name in the folder, as no name is empty.
    pub fn start_of(folder: FileId) -> Self {
        Self { folder, key: NameKey(Vec::new()) }
    }

    /// The next key in this slot's folder.
    pub fn next_in<'a, V>(&self, slots: &'a BTreeMap<Self, V>) -> Option<&'a NameKey> {
        let (next, _) = slots.range((Bound::Excluded(self), Bound::Unbounded)).next()?;
        (next.folder == self.folder).then_some(&next.key)
    }
}
