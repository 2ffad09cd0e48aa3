//! Changes that wait to be told. When there are many, those of one name are folded into their sum, so
//! that they take room by the name and none need be dropped.

use std::collections::{BTreeMap, VecDeque};

use super::{Change, Compared, What};
use crate::Content;
use rushes_ledger::limits::bound;

/// Up to this many are told one by one.
const MAX_UNFOLDED: usize = 16_384;

pub struct Backlog<C> {
    changes: VecDeque<C>,
    /// How many the last folding left.
    folded: usize,
}

impl<C> Default for Backlog<C> {
    fn default() -> Self {
        Self { changes: VecDeque::new(), folded: 0 }
    }
}

impl<P: Clone + Ord, F: Compared> Backlog<Change<P, F>> {
    pub fn push(&mut self, change: Change<P, F>) {
        self.changes.push_back(change);
        if self.changes.len() > bound(MAX_UNFOLDED).max(2 * self.folded) {
            self.fold();
        }
    }

    /// They go before all that are waiting.
    pub fn put_first(&mut self, changes: Vec<Change<P, F>>) {
        changes.into_iter().rev().for_each(|it| self.changes.push_front(it));
    }

    pub fn pop(&mut self) -> Option<Change<P, F>> {
        if self.changes.is_empty() {
            *self = Self::default();
        }
        self.changes.pop_front()
    }

    pub fn take(&mut self) -> VecDeque<Change<P, F>> {
        std::mem::take(self).changes
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn has_any_at(&self, place: &P) -> bool {
        self.changes.iter().flat_map(Change::places).any(|it| it == place)
    }

    fn fold(&mut self) {
        let mut kept: Vec<Option<Change<P, F>>> = Vec::new();
        let mut latest: BTreeMap<P, usize> = BTreeMap::new();
        for mut change in self.take().into_iter().flat_map(split) {
            // What follows a folder's rename may mean another file by the same path.
            if change.source().is_some() {
                latest.clear();
                kept.push(Some(change));
                continue;
            }
            if change.what == What::Attributes && latest.contains_key(&change.at) {
                continue;
            }
            if let Some(earlier) = latest.remove(&change.at).and_then(|it| kept[it].take()) {
                change.former = earlier.former;
                match (earlier.what, &change.what) {
                    (What::Created, What::Deleted) => continue,
                    (What::Created, _) => change.what = What::Created,
                    _ => {}
                }
            }
            if change.what != What::Deleted {
                latest.insert(change.at.clone(), kept.len());
            }
            kept.push(Some(change));
        }
        self.changes = kept.into_iter().flatten().collect();
        self.folded = self.changes.len();
    }
}

/// A file's rename becomes a change at each name.
fn split<P, F: Compared>(mut change: Change<P, F>) -> Vec<Change<P, F>> {
    let (node, is_file) =
        (change.file.looks().node, change.file.looks().content != Content::Folder);
    match change.what {
        What::RenamedFrom(at) if is_file => {
            change.what = if change.former.is_some() { What::Saved } else { What::Created };
            let file = change.file.clone();
            vec![Change { what: What::Deleted, at, file, former: Some(node) }, change]
        }
        _ => vec![change],
    }
}
