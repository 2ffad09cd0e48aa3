//! What a purge leaves in the bucket for workstations that knew a file in another project.
//!
//! A copy within a project is made offline too, on the span's word. If its source is then moved into
//! a project that is purged, the version goes, and its blocks stay until that span has moved on.

use rushes_format::BlockId;
use serde::{Deserialize, Serialize};

use crate::rows::{Rows, RowsMut};
use crate::tenure::spans;
use crate::tree::{Lineage, Tree};
use crate::{Cursor, Entry, FileId, Page, Span, Tables, TablesMut, Time, keys};

#[derive(Serialize, Deserialize)]
struct Spared {
    root: BlockId,
    made: Time,
    parted: Time,
}

impl Spared {
    fn is_held(&self, tables: &impl Tables, spans: &[Span]) -> bool {
        let covers = |it: &Span| it.since <= self.parted && self.made <= self.parted.min(it.until);
        spans.iter().any(|it| !it.is_given_up && covers(it))
            || !tables.raw_rows(&keys::holders(self.root), &[], 1).is_empty()
    }
}

/// See [`keys::parting`].
pub fn last_parting(tables: &impl Tables, above: &Lineage, file: FileId) -> Option<Time> {
    above.ids.iter().chain([&file]).filter_map(|it| tables.row(&keys::parting(*it))).max()
}

/// A version of `file` is expiring. Only a purge does that to one which is held.
pub fn spare_if_held(
    tables: &mut impl TablesMut,
    spans: &[Span],
    file: &Entry,
    (root, made): (BlockId, Time),
) {
    let Some(parted) = last_parting(tables, &tables.lineage(file.parent), file.id) else { return };
    let spared = match tables.row::<Spared>(&keys::spared(root)) {
        Some(old) => Spared { root, made: made.min(old.made), parted: parted.max(old.parted) },
        None => Spared { root, made, parted },
    };
    if spared.is_held(tables, spans) {
        tables.put_row(&keys::spared(root), &spared);
    }
}

pub fn spared_roots(tables: &impl Tables, is_held: bool, from: &Cursor) -> Page<BlockId> {
    let (spans, page) = (spans(tables), tables.page::<Spared>(keys::SPARED, from));
    page.filter_map(|it| (it.is_held(tables, &spans) == is_held).then_some(it.root))
}

pub fn forget_unheld(tables: &mut impl TablesMut, roots: &[BlockId]) {
    let spans = spans(tables);
    for key in roots.iter().copied().map(keys::spared) {
        if tables.row::<Spared>(&key).is_some_and(|it| !it.is_held(tables, &spans)) {
            tables.delete(&key);
        }
    }
}
