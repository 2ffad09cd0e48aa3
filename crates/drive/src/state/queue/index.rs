//! Finds the queued operations that share a file, a name or a folder.

use std::collections::BTreeSet;
use std::ops::Bound;

use rushes_ledger::{FileId, NameKey, Spot};

use super::{Op, Turn};
use crate::NodeId;
use crate::state::mirror::stems::stem_of;

pub(crate) struct Index<K>(BTreeSet<(K, Turn)>);

impl<K> Default for Index<K> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<K: Ord + Clone> Index<K> {
    pub fn before(
        &self,
        key: &K,
        turn: Turn,
    ) -> impl DoubleEndedIterator<Item = Turn> + use<'_, K> {
        self.0.range((key.clone(), 0)..(key.clone(), turn)).map(|(_, turn)| *turn)
    }

    pub fn all(&self, key: &K) -> impl DoubleEndedIterator<Item = Turn> + use<'_, K> {
        self.before(key, Turn::MAX)
    }

    pub fn last(&self, key: &K) -> Option<Turn> {
        self.all(key).next_back()
    }

    pub fn turns(&self) -> impl Iterator<Item = Turn> + use<'_, K> {
        self.0.iter().map(|(_, turn)| *turn)
    }

    pub fn set(&mut self, key: K, turn: Turn, present: bool) {
        if present {
            self.0.insert((key, turn));
        } else {
            self.0.remove(&(key, turn));
        }
    }
}

impl Index<Spot> {
    /// Those at the folder's longer names that start so.
    pub fn extending(&self, start: &Spot) -> impl Iterator<Item = Turn> + use<'_> {
        let (from, start) = (Bound::Excluded((start.clone(), Turn::MAX)), start.clone());
        let is_alike =
            move |it: &Spot| it.folder == start.folder && it.key.0.starts_with(&start.key.0);
        self.0.range((from, Bound::Unbounded)).take_while(move |it| is_alike(&it.0)).map(|it| it.1)
    }

    pub fn next_key(&self, after: &Spot) -> Option<&NameKey> {
        let from = Bound::Excluded((after.clone(), Turn::MAX));
        let (next, _) = self.0.range((from, Bound::Unbounded)).next()?;
        (next.folder == after.folder).then_some(&next.key)
    }
}

impl Index<(Spot, NameKey)> {
    /// Each once.
    pub fn keys_of(&self, stem: &Spot) -> impl Iterator<Item = NameKey> {
        let next = move |after: &NameKey| {
            let from = Bound::Excluded(((stem.clone(), after.clone()), Turn::MAX));
            let ((found, key), _) = self.0.range((from, Bound::Unbounded)).next()?;
            (found == stem).then(|| key.clone())
        };
        std::iter::successors(next(&NameKey(Vec::new())), next)
    }
}

#[derive(Default)]
pub(crate) struct Indexes {
    pub files: Index<FileId>,
    /// Those that create, move or delete a folder.
    pub placements: Index<FileId>,
    /// Those that leave a file at a name.
    pub nodes: Index<NodeId>,
    pub names: Index<Spot>,
    /// The same, each under its stem.
    pub stems: Index<(Spot, NameKey)>,
    /// Changes bound for the hub that are directly in a folder.
    pub within: Index<FileId>,
    /// Those that are directly in one of its subfolders.
    pub one_below: Index<FileId>,
    /// Changes bound for the hub that are to a file or folder, or anywhere below it.
    pub under: Index<FileId>,
    /// The names that operations or the hub's news have filled or emptied, until the runtime takes them.
    pub changed_names: BTreeSet<Spot>,
    /// The removals of markers, by the folder that they vouched for.
    pub unmarkings: Index<FileId>,
    /// Those of them that may still be waiting for a refill.
    pub waiting_unmarkings: Index<FileId>,
    /// The removals of empty files that may have been no markers.
    pub doubted_unmarkings: Index<FileId>,
    /// The backups of a name.
    pub backups: Index<Spot>,
    /// The files in a folder that stay on this workstation.
    pub local: Index<FileId>,
}

impl Indexes {
    pub fn set(&mut self, turn: Turn, op: &Op, present: bool) {
        let is_shared = !op.is_request() && !op.is_local();
        self.files.set(op.file, turn, present);
        if op.placement().is_some() {
            self.placements.set(op.file, turn, present);
        }
        if let Some((.., filling)) = op.filling() {
            self.nodes.set(filling.node, turn, present);
        }
        match op.unmarks {
            Some(top) if op.may_be_no_marker => self.doubted_unmarkings.set(top, turn, present),
            Some(top) => {
                self.unmarkings.set(top, turn, present);
                self.waiting_unmarkings.set(top, turn, present && op.awaits_refill);
            }
            None => {}
        }
        if let Some(spot) = &op.backup_of {
            self.backups.set(spot.clone(), turn, present);
        }
        for place in op.places() {
            let spot = place.spot();
            self.stems.set((stem_of(&spot), spot.key.clone()), turn, present);
            self.names.set(spot, turn, present);
            if is_shared {
                self.within.set(place.folder, turn, present);
                if op.is_shown() {
                    self.changed_names.insert(place.spot());
                }
            } else {
                self.local.set(place.folder, turn, present);
            }
        }
        if is_shared {
            op.one_above.iter().for_each(|folder| self.one_below.set(*folder, turn, present));
            for scope in op.ancestors.iter().chain([&op.file]) {
                self.under.set(*scope, turn, present);
            }
        }
    }
}
