//! The hub's entries in the folders that this workstation has visited.
//!
//! The feed, listings and replies to operations race each other, so every fact carries the log
//! index at which it held, and an older one never replaces a newer. Entries survive a restart;
//! their indexes need not, since nothing from before the recorded position is accepted afterwards.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use rushes_ledger::limits::MAX_FOLDER_DEPTH;
use rushes_ledger::{Entry, FileId, Name, NameKey, Spot};
use rushes_rows::Table;
use serde::{Deserialize, Serialize};

use super::kept_places::KeptPlaces;
use super::read_only::ReadOnlyFiles;

/// Far more removals than can overtake one reply on its way here.
const MAX_ABSENCES_REMEMBERED: usize = 65_536;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Mirrored {
    pub entry: Entry,
    pub changed_ns: i64,
    #[serde(skip)]
    as_of: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Freshness {
    /// Good enough offline; online, it is listed again before use.
    #[default]
    Stale,
    /// Made here a moment ago, and its first listing is on its way.
    Young,
    Followed,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Listing {
    /// False until the last page of its first listing.
    pub complete: bool,
    /// Its folder has left its place, perhaps for one whose listing is stale.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_sought: bool,
    /// The names in it whose files are being sought.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub departed: BTreeMap<NameKey, Name>,
    #[serde(skip)]
    pub freshness: Freshness,
    /// The log index of its latest whole listing's first page.
    #[serde(skip)]
    pub listed_at: u64,
    /// `None` if no program has used it since the start.
    #[serde(skip)]
    pub used: Option<Duration>,
    /// It has been out of sight, where the feed may say nothing of it.
    #[serde(skip)]
    pub was_cut_off: bool,
    /// It was stale when a marker that vouches for it came.
    #[serde(skip)]
    pub is_behind_marker: bool,
    #[serde(skip)]
    names: BTreeMap<NameKey, FileId>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Absence {
    FromFolder { folder: FileId, file: FileId },
    OfAnything(Spot),
}

#[derive(Default)]
pub(crate) struct Mirror {
    pub entries: Table<b'e', FileId, Box<Mirrored>>,
    pub listings: Table<b'f', FileId, Listing>,
    pub kept: KeptPlaces,
    pub read_only: ReadOnlyFiles,
    pub conflicted: BTreeSet<FileId>,
    /// The latest log index at which each was known to hold.
    absences: BTreeMap<Absence, u64>,
    absence_order: VecDeque<Absence>,
}

impl Mirror {
    /// A damaged disk can lose any row, or bring an old one back. An entry must still be at its name
    /// or else unknown, since a listing passes over those that it finds unchanged.
    pub fn rebuild(&mut self) {
        self.kept.rebuild();
        let mut nameless = Vec::new();
        for Mirrored { entry, .. } in self.entries.values().map(Box::as_ref) {
            if !self.listings.contains_key(&entry.parent) {
                self.listings.insert_volatile(entry.parent, Listing::default());
            }
            let listing = self.listings.edit_volatile(&entry.parent).expect("it has one now");
            if *listing.names.entry(entry.name.key()).or_insert(entry.id) != entry.id {
                nameless.push(entry.id);
                continue;
            }
            self.read_only.add_sides(entry);
            self.conflicted.extend(entry.is_conflicted().then_some(entry.id));
        }
        nameless.iter().for_each(|file| drop(self.entries.remove(file)));
    }

    pub fn entry(&self, file: FileId) -> Option<&Entry> {
        self.entries.get(&file).map(|mirrored| &mirrored.entry)
    }

    pub fn is_known_since(&self, file: FileId, index: u64) -> bool {
        self.entries.get(&file).is_some_and(|known| known.as_of > index)
    }

    pub fn at(&self, spot: &Spot) -> Option<FileId> {
        self.listings.get(&spot.folder)?.names.get(&spot.key).copied()
    }

    pub fn next_key(&self, after: &Spot) -> Option<&NameKey> {
        let names = &self.listings.get(&after.folder)?.names;
        names.range((Bound::Excluded(&after.key), Bound::Unbounded)).next().map(|(key, _)| key)
    }

    /// In the order in which programs list them.
    pub fn entries_in(&self, folder: FileId) -> impl Iterator<Item = &Entry> {
        let files = self.listings.get(&folder).into_iter().flat_map(|it| it.names.values());
        files.map(|file| &self.entries[file].entry)
    }

    /// `top` and the folders below it, as far as they have listings.
    pub fn listed_tree(&self, top: FileId) -> BTreeSet<FileId> {
        let (mut found, mut next) = (BTreeSet::new(), vec![top]);
        while let Some(folder) = next.pop() {
            if self.listings.contains_key(&folder) && found.insert(folder) {
                next.extend(self.entries_in(folder).filter(|it| it.is_folder()).map(|it| it.id));
            }
        }
        found
    }

    /// Whether the hub's entries lead from the root to `file`.
    pub fn is_in_sight(&self, file: FileId) -> bool {
        let above = std::iter::successors(Some(file), |it| Some(self.entry(*it)?.parent));
        above.take(MAX_FOLDER_DEPTH + 2).any(|it| it == FileId::ROOT)
    }

    pub fn size(&self) -> usize {
        self.entries.len() + self.listings.len()
    }

    /// Records that `entry` held at log index `index`, unless something later is known.
    pub fn present(&mut self, entry: Entry, index: u64, now_ns: Option<i64>) {
        let known = self.entries.edit_volatile(&entry.id);
        let is_known = known.is_some();
        if let Some(known) = known {
            if known.as_of > index {
                return;
            }
            if known.entry == entry {
                known.as_of = index;
                return;
            }
        }
        let key = entry.name.key();
        let Some(listing) = self.listings.get(&entry.parent) else {
            return self.remove(entry.id, index);
        };
        let occupant = listing.names.get(&key).copied().filter(|other| *other != entry.id);
        let absences = [
            Absence::FromFolder { folder: entry.parent, file: entry.id },
            Absence::OfAnything(Spot { folder: entry.parent, key: key.clone() }),
        ];
        let is_outdated = absences.iter().any(|it| self.absences.get(it) > Some(&index))
            || occupant.is_some_and(|other| self.entries[&other].as_of > index)
            || (!is_known && listing.listed_at > index);
        if is_outdated {
            return;
        }
        if let Some(occupant) = occupant {
            // It has lost this name, but may have another here that a slower answer will bring.
            self.remove(occupant, self.entries[&occupant].as_of);
        }
        if self.entry(entry.id).is_some_and(|old| old.parent != entry.parent) {
            self.remove(entry.id, index);
        } else {
            self.forget(entry.id);
        }
        if let Some(listing) = self.listings.edit_volatile(&entry.parent) {
            listing.names.insert(key, entry.id);
        }
        self.read_only.add_sides(&entry);
        self.conflicted.extend(entry.is_conflicted().then_some(entry.id));
        let committed_ns = i64::try_from(entry.committed.0).unwrap_or(0).saturating_mul(1_000_000);
        let changed_ns = now_ns.unwrap_or(committed_ns);
        self.entries.insert(entry.id, Box::new(Mirrored { entry, changed_ns, as_of: index }));
    }

    /// Records that `file` was not in `folder` at log index `index`.
    pub fn absent(&mut self, folder: FileId, file: FileId, index: u64) {
        let known = self.entries.get(&file);
        if known.is_some_and(|known| known.entry.parent == folder && known.as_of <= index) {
            self.forget(file);
        }
        if self.listings.contains_key(&folder) {
            self.note_absence(Absence::FromFolder { folder, file }, index);
        }
    }

    /// Records that nothing had the name at log index `index`.
    pub fn empty(&mut self, spot: Spot, index: u64) {
        // Its file may have another name here, which a slower answer will bring.
        if let Some(file) = self.at(&spot).filter(|file| !self.is_known_since(*file, index)) {
            self.remove(file, self.entries[&file].as_of);
        }
        self.note_absence(Absence::OfAnything(spot), index);
    }

    /// The entries that a whole listing begun at `index` did not mention.
    pub fn unconfirmed(&self, folder: FileId, index: u64) -> Vec<FileId> {
        let files = self.listings.get(&folder).into_iter().flat_map(|it| it.names.values());
        files.copied().filter(|file| self.entries[file].as_of < index).collect()
    }

    /// A deleted folder is empty; one that only moved out of sight keeps what is known of it.
    pub fn is_deserted(&self, folder: FileId) -> bool {
        !self.entries.contains_key(&folder)
            && self.listings.get(&folder).is_some_and(|listing| listing.names.is_empty())
    }

    pub fn drop_listing(&mut self, folder: FileId) {
        for file in self.listings.remove(&folder).into_iter().flat_map(|it| it.names.into_values())
        {
            self.forget(file);
        }
    }

    /// The log that the indexes referred to is gone.
    pub fn forget_indexes(&mut self) {
        self.entries.values_volatile().for_each(|mirrored| mirrored.as_of = 0);
        self.listings.values_volatile().for_each(|listing| listing.listed_at = 0);
        self.absences.clear();
        self.absence_order.clear();
    }

    fn remove(&mut self, file: FileId, index: u64) {
        if let Some(entry) = self.forget(file) {
            self.note_absence(Absence::FromFolder { folder: entry.parent, file }, index);
        }
    }

    pub fn forget(&mut self, file: FileId) -> Option<Entry> {
        let entry = self.entries.remove(&file)?.entry;
        if let Some(listing) = self.listings.edit_volatile(&entry.parent) {
            listing.names.remove(&entry.name.key());
        }
        self.read_only.remove_sides(&entry);
        self.conflicted.remove(&file);
        Some(entry)
    }

    fn note_absence(&mut self, absence: Absence, index: u64) {
        let latest = self.absences.entry(absence.clone()).or_insert_with(|| {
            self.absence_order.push_back(absence);
            index
        });
        *latest = index.max(*latest);
        if self.absence_order.len() > MAX_ABSENCES_REMEMBERED
            && let Some(oldest) = self.absence_order.pop_front()
        {
            self.absences.remove(&oldest);
        }
    }
}
