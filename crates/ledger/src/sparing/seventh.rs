//! How the seventh edition spared blocks, for replaying its log and judging the rows that it left.
//!
//! Its purges overrode spans. They spared what a workstation had borrowed, and what had been parted
//! from its project during a span. One that had not renewed since its upgrade held everything.

use std::collections::BTreeSet;

use rushes_format::BlockId;
use serde::{Deserialize, Serialize};

use super::{Spared, is_succeeded};
use crate::rows::{Rows, RowsMut};
use crate::tenure::is_purged;
use crate::tree::{Lineage, Tree};
use crate::{Entry, FileId, Span, Tables, TablesMut, Time, keys};

/// When a file was last parted from others of its project. It concerns every workstation that has
/// been away since, as the rights that one has now say nothing of those that it had.
#[derive(Default, Serialize, Deserialize)]
pub struct Parting {
    pub time: Time,
}

impl Parting {
    fn and(self, other: Self) -> Self {
        Self { time: self.time.max(other.time) }
    }

    /// For `file` and all that is under it.
    pub fn record(self, tables: &mut impl TablesMut, file: FileId) {
        let all = self.and(tables.row(&keys::parting(file)).unwrap_or_default());
        tables.put_row(&keys::parting(file), &all);
    }
}

impl Spared {
    pub(super) fn is_held(&self, tables: &impl Tables, spans: &[Span]) -> bool {
        let has_parted = self.made <= self.parted.time;
        let covers = |it: &Span| {
            let is_unheard = tables.get(&keys::borrower(it.machine)).is_none();
            !it.is_given_up
                && self.made <= it.until
                && (is_unheard || has_parted && it.since <= self.parted.time)
                && !is_succeeded(tables, it.machine)
        };
        // Until it is narrowed, a loan may be for a snapshot of the project that the file has left.
        let borrows = |it: &Span| has_parted && tables.get(&keys::borrowed(it.machine)).is_some();
        spans.iter().any(|it| covers(it) || borrows(it)) || self.is_named(tables)
    }

    /// Roots also name what is only open, which keeps nothing else from a purge.
    fn is_named(&self, tables: &impl Tables) -> bool {
        let may_have_copied =
            |it| self.made <= self.parted.time || tables.row(&keys::borrower(it)) != Some(true);
        tables.all(&keys::holders(self.root)).into_iter().any(may_have_copied)
    }
}

pub(super) fn borrowed_roots(tables: &impl Tables) -> BTreeSet<BlockId> {
    tables.all::<Vec<BlockId>>(keys::BORROWED_ROOTS).into_iter().flatten().collect()
}

pub fn last_parting(tables: &impl Tables, above: &Lineage, file: FileId) -> Option<Parting> {
    above
        .ids
        .iter()
        .chain([&file])
        .filter_map(|it| tables.row(&keys::parting(*it)))
        .reduce(Parting::and)
}

/// A version of `file` is expiring. Only a purge does that to one which is held.
pub fn spare_if_held(
    tables: &mut impl TablesMut,
    spans: &[Span],
    file: &Entry,
    (root, made): (BlockId, Time),
) {
    let above = tables.lineage(file.parent);
    if !is_purged(tables, above.project_of(file)) {
        return;
    }
    let parted = last_parting(tables, &above, file.id).unwrap_or_default();
    let spared = match tables.row::<Spared>(&keys::spared(root)) {
        Some(old) => Spared { made: made.min(old.made), parted: parted.and(old.parted), ..old },
        None => Spared { root, made, parted, is_unarchived: false, project: None },
    };
    if spared.is_held(tables, spans) {
        tables.put_row(&keys::spared(root), &spared);
    }
}

pub fn spare_borrowed(tables: &mut impl TablesMut, unarchived: impl Iterator<Item = BlockId>) {
    let borrowed = borrowed_roots(tables);
    for root in unarchived.filter(|it| borrowed.contains(it)) {
        let spared = Spared {
            root,
            made: Time::NEVER,
            parted: Parting::default(),
            is_unarchived: true,
            project: None,
        };
        let old = tables.row(&keys::spared(root)).unwrap_or(spared);
        tables.put_row(&keys::spared(root), &Spared { is_unarchived: true, ..old });
    }
}
