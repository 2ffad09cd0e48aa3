//! What a workstation remembers. Each part keeps its own indexes right and knows no rule; the
//! rules that join them are in `calls` and `hub`.

pub(crate) mod kept_places;
pub(crate) mod mirror;
pub(crate) mod nodes;
pub(crate) mod queue;
pub(crate) mod read_only;
pub(crate) mod reservations;
pub(crate) mod sweeps;
pub(crate) mod tracked;

use std::collections::BTreeMap;
use std::ops::Bound;

use rushes_ledger::{NameKey, Spot};

pub(crate) use rushes_programs::{spot_of, start_of};

/// The next key in the folder of `after`.
pub(crate) fn next_key<'a, V>(spots: &'a BTreeMap<Spot, V>, after: &Spot) -> Option<&'a NameKey> {
    let (next, _) = spots.range((Bound::Excluded(after), Bound::Unbounded)).next()?;
    (next.folder == after.folder).then_some(&next.key)
}
