//! What a purge leaves in the bucket for workstations that knew a file in another project.
//!
//! A copy within a project is made offline too, on the span's word. If its source is then moved into
//! a project that is purged, the version goes, and its blocks stay until that span has moved on. So
//! it is if the copy's folder is moved out, and the rest is purged.
//! A workstation that has not renewed since its upgrade may have copied anything anywhere.

use std::collections::BTreeSet;

use rushes_format::{BlockId, MachineId};
use serde::{Deserialize, Serialize};

use crate::access::member;
use crate::rows::{Rows, RowsMut};
use crate::tenure::{is_purged, span, spans};
use crate::tree::{Lineage, Tree};
use crate::{Cursor, Entry, FileId, Page, Span, Sparing, Tables, TablesMut, Time, keys};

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

/// Whether its queue is now that of another id, which has said what it needs.
fn is_succeeded(tables: &impl Tables, machine: MachineId) -> bool {
    let heir = tables.row(&keys::heir(machine));
    let heir = heir.and_then(|it| member(tables, it).zip(span(tables, it)));
    heir.is_some_and(|(member, span)| span.since > member.joined)
}

#[derive(Serialize, Deserialize)]
struct Spared {
    root: BlockId,
    made: Time,
    parted: Parting,
    /// The purge gave up waiting for it, and a workstation had borrowed it.
    #[serde(default)]
    is_unarchived: bool,
}

impl Spared {
    fn is_held(&self, tables: &impl Tables, spans: &[Span]) -> bool {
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

struct Holds {
    spans: Vec<Span>,
    borrowed: BTreeSet<BlockId>,
}

impl Holds {
    fn of(tables: &impl Tables) -> Self {
        let pages = tables.all::<Vec<BlockId>>(keys::BORROWED_ROOTS);
        Self { spans: spans(tables), borrowed: pages.into_iter().flatten().collect() }
    }

    fn judge(&self, tables: &impl Tables, spared: &Spared) -> Sparing {
        match spared {
            it if it.is_unarchived && self.borrowed.contains(&it.root) => Sparing::Unarchived,
            it if it.is_held(tables, &self.spans) => Sparing::Held,
            _ => Sparing::Ended,
        }
    }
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
        None => Spared { root, made, parted, is_unarchived: false },
    };
    if spared.is_held(tables, spans) {
        tables.put_row(&keys::spared(root), &spared);
    }
}

pub fn spare_borrowed(tables: &mut impl TablesMut, unarchived: impl Iterator<Item = BlockId>) {
    let holds = Holds::of(tables);
    for root in unarchived.filter(|it| holds.borrowed.contains(it)) {
        let spared =
            Spared { root, made: Time::NEVER, parted: Parting::default(), is_unarchived: true };
        let old = tables.row(&keys::spared(root)).unwrap_or(spared);
        tables.put_row(&keys::spared(root), &Spared { is_unarchived: true, ..old });
    }
}

pub fn spared_roots(tables: &impl Tables, which: Sparing, from: &Cursor) -> Page<BlockId> {
    let (holds, page) = (Holds::of(tables), tables.page::<Spared>(keys::SPARED, from));
    page.filter_map(|it| (holds.judge(tables, &it) == which).then_some(it.root))
}

pub fn forget_unheld(tables: &mut impl TablesMut, roots: &[BlockId]) {
    let holds = Holds::of(tables);
    for key in roots.iter().copied().map(keys::spared) {
        if tables.row(&key).is_some_and(|it| holds.judge(tables, &it) == Sparing::Ended) {
            tables.delete(&key);
        }
    }
}
