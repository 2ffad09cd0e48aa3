//! What a workstation remembers. Each part keeps its own indexes right and knows no rule; the
//! rules that join them are in `calls` and `hub`.

pub(crate) mod bases;
pub(crate) mod behind;
pub(crate) mod disk_table;
pub(crate) mod drafts;
pub(crate) mod kept_places;
pub(crate) mod loads;
pub(crate) mod mirror;
pub(crate) mod nodes;
pub(crate) mod queue;
pub(crate) mod read_only;
pub(crate) mod reservations;
pub(crate) mod sweeps;
pub(crate) mod table;
pub(crate) mod works;
pub(crate) mod writers;

use std::collections::BTreeMap;
use std::ops::Bound;

use rushes_ledger::{FileId, Name, NameKey, Spot};

pub(crate) fn spot_of(folder: FileId, name: &Name) -> Spot {
    Spot { folder, key: name.key() }
}

/// Sorts before every name in the folder, as no name is empty.
pub(crate) fn start_of(folder: FileId) -> Spot {
    Spot { folder, key: NameKey(Vec::new()) }
}

/// The next key in the folder of `after`.
pub(crate) fn next_key<'a, V>(spots: &'a BTreeMap<Spot, V>, after: &Spot) -> Option<&'a NameKey> {
    let (next, _) = spots.range((Bound::Excluded(after), Bound::Unbounded)).next()?;
    (next.folder == after.folder).then_some(&next.key)
}
