//! The hub's entries in the folders that this workstation has visited.
//!
//! The feed, listings and replies to operations race each other, so every fact carries the log
//! index at which it held, and an older one never replaces a newer. Entries survive a restart;
//! their indexes need not, since nothing from before the recorded position is accepted afterwards.

mod entries;
mod pages;
pub(crate) mod stems;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rushes_ledger::limits::{MAX_FOLDER_DEPTH, bound};
use rushes_ledger::{Entry, FileId, Name, NameKey, Spot};
use rushes_rows::{StoredRows, Table};
use serde::{Deserialize, Serialize};

use self::entries::Entries;
use self::stems::Stems;
use super::kept_places::KeptPlaces;
use super::read_only::ReadOnlyFiles;

/// Past this the oldest are forgotten, and any answer that they had overtaken is asked for again.
const MAX_ABSENCES_REMEMBERED: usize = 65_536;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Mirrored {
    pub entry: Entry,
    pub changed_ns: i64,
    #[serde(skip)]
    as_of: u64,
}

impl Mirrored {
    /// One that came as news is dated by this machine's clock.
    pub fn is_as_first_listed(&self) -> bool {
        self.changed_ns == committed_ns(&self.entry)
    }
}

fn committed_ns(entry: &Entry) -> i64 {
    i64::try_from(entry.committed.0).unwrap_or(0).saturating_mul(1_000_000)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Freshness {
    /// Good enough offline; online, it is listed again before use.
    #[default]
    Stale,
    /// Made here a moment ago, and its first listing is on its way.
    Young,
    /// It is followed, and its `stretches` have been listed.
    InPart,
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
    /// A colleague has moved it, or a folder above, since it was last listed. Its new path may have
    /// shown later work, so it cannot be used as it is.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_outdated: bool,
    /// The log index at which a file last left its name there. An entry's index ends with the process.
    #[serde(default)]
    pub left_at: u64,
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
    #[serde(skip)]
    pub debt: Option<Debt>,
    /// When its first listing ended, if that was since the start.
    #[serde(skip)]
    pub first_listed: Option<Duration>,
    /// Only a scan of a large tree has wanted it.
    #[serde(skip)]
    pub is_scanned: bool,
    /// It is not complete, and yet its entries have been shown.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_partial: bool,
    #[serde(skip)]
    pub stretches: Vec<Listed>,
}

/// Why a stale folder must be listed before any program asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Debt {
    /// A marker has come that vouches for the work in this folder.
    Marker(FileId),
    /// This folder has a new path.
    Move(FileId),
}

/// From a key up to another, or to the end.
pub(crate) type Keys = (NameKey, Option<NameKey>);

#[derive(Debug)]
pub(crate) struct Listed {
    pub all: Keys,
    /// A program that looks outside these is nearing an end.
    pub middle: Keys,
}

impl Listing {
    pub fn was_shown(&self) -> bool {
        self.complete || self.is_partial
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Absence {
    FromFolder { folder: FileId, file: FileId },
    OfAnything(Spot),
}

pub(crate) struct Mirror {
    pub entries: Entries,
    pub listings: Table<b'f', FileId, Listing>,
    pub kept: KeptPlaces,
    pub read_only: ReadOnlyFiles,
    pub conflicted: BTreeSet<FileId>,
    /// The latest log index at which each was known to hold.
    absences: BTreeMap<Absence, u64>,
    absence_order: VecDeque<Absence>,
    /// An answer from before this log index could bring back what has gone.
    pub trusted_from: u64,
    stems: Stems,
}

impl Mirror {
    pub fn load(disk: &Arc<dyn StoredRows>) -> io::Result<Self> {
        let (listings, kept, read_only, conflicted, absences, absence_order) = Default::default();
        let entries = Entries::load(disk)?;
        let (trusted_from, stems) = Default::default();
        let mut mirror = Self {
            entries,
            listings,
            kept,
            read_only,
            conflicted,
            absences,
            absence_order,
            trusted_from,
            stems,
        };
        mirror.listings.load(&**disk)?;
        mirror.kept.all.load(&**disk)?;
        Ok(mirror)
    }

    pub fn rebuild(&mut self) {
        self.kept.rebuild();
        for folder in self.entries.parents() {
            // A damaged disk can lose any row.
            if !self.listings.contains_key(&folder) {
                self.listings.insert_volatile(folder, Listing::default());
            }
        }
        for entry in self.entries.loose() {
            self.read_only.add_sides(entry);
            self.conflicted.extend(entry.is_conflicted().then_some(entry.id));
        }
    }

    pub fn entry(&self, file: FileId) -> Option<&Entry> {
        self.entries.get(&file).map(|mirrored| &mirrored.entry)
    }

    pub fn is_known_since(&self, file: FileId, index: u64) -> bool {
        self.entries.as_of(file) > Some(index)
    }

    pub fn has_left_since(&self, folder: FileId, file: FileId, index: u64) -> bool {
        self.absences.get(&Absence::FromFolder { folder, file }) > Some(&index)
    }

    pub fn at(&self, spot: &Spot) -> Option<FileId> {
        self.entries.at(spot)
    }

    pub fn next_key(&self, after: &Spot) -> Option<&NameKey> {
        self.entries.next_key(after)
    }

    /// In the order in which programs list them.
    pub fn entries_in(&self, folder: FileId) -> impl Iterator<Item = &Entry> {
        self.entries.within(folder, false)
    }

    /// Likewise, without reading the files beside them from the disk.
    pub fn folders_in(&self, folder: FileId) -> impl Iterator<Item = &Entry> {
        self.entries.within(folder, true)
    }

    /// `top` and the folders below it, as far as they have listings.
    pub fn listed_tree(&self, top: FileId) -> BTreeSet<FileId> {
        let (mut found, mut next) = (BTreeSet::new(), vec![top]);
        while let Some(folder) = next.pop() {
            if self.listings.contains_key(&folder) && found.insert(folder) {
                next.extend(self.folders_in(folder).map(|it| it.id));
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
        let known = self.entry(entry.id);
        let is_known = known.is_some();
        if is_known && self.is_known_since(entry.id, index) {
            return;
        } else if known == Some(&entry) {
            return self.entries.confirm(entry.id, index);
        }
        let spot = super::spot_of(entry.parent, &entry.name);
        let Some(listing) = self.listings.get(&entry.parent) else {
            return self.remove(entry.id, index);
        };
        let occupant = self.at(&spot).filter(|other| *other != entry.id);
        let absences = [
            Absence::FromFolder { folder: entry.parent, file: entry.id },
            Absence::OfAnything(spot.clone()),
        ];
        let is_outdated = absences.iter().any(|it| self.absences.get(it) > Some(&index))
            || occupant.is_some_and(|other| self.is_known_since(other, index))
            || (!is_known && listing.listed_at > index);
        if is_outdated {
            return;
        }
        if let Some(occupant) = occupant {
            // It has lost this name, but may have another here that a slower answer will bring.
            self.remove(occupant, self.entries.as_of(occupant).unwrap_or(0));
        }
        let left = self.entry(entry.id).filter(|old| old.place().spot() != spot);
        if let Some(folder) = left.map(|it| it.parent) {
            self.note_left(folder, index);
        }
        if is_known && self.entry(entry.id).is_some_and(|old| old.parent != entry.parent) {
            self.remove(entry.id, index);
        } else if is_known {
            self.forget(entry.id);
        }
        self.read_only.add_sides(&entry);
        self.conflicted.extend(entry.is_conflicted().then_some(entry.id));
        let changed_ns = now_ns.unwrap_or(committed_ns(&entry));
        self.stems.note(&spot);
        self.entries.insert(spot, Mirrored { entry, changed_ns, as_of: index });
    }

    /// Records that `file` was not in `folder` at log index `index`.
    pub fn absent(&mut self, folder: FileId, file: FileId, index: u64) {
        if self.entry(file).is_some_and(|it| it.parent == folder)
            && !self.is_known_since(file, index)
        {
            self.forget(file);
            self.note_left(folder, index);
        }
        if self.listings.contains_key(&folder) {
            self.note_absence(Absence::FromFolder { folder, file }, index);
        }
    }

    /// Records that nothing had the name at log index `index`.
    pub fn empty(&mut self, spot: Spot, index: u64) {
        // Its file may have another name here, which a slower answer will bring.
        if let Some(file) = self.at(&spot).filter(|file| !self.is_known_since(*file, index)) {
            self.remove(file, self.entries.as_of(file).unwrap_or(0));
            self.note_left(spot.folder, index);
        }
        self.note_absence(Absence::OfAnything(spot), index);
    }

    /// The entries that a whole listing begun at `index` did not mention.
    pub fn unconfirmed(&self, folder: FileId, index: u64) -> Vec<FileId> {
        self.entries.older_than(folder, index)
    }

    /// A deleted folder is empty; one that only moved out of sight keeps what is known of it.
    pub fn is_deserted(&self, folder: FileId) -> bool {
        !self.entries.contains_key(&folder)
            && self.listings.contains_key(&folder)
            && self.entries.count_in(folder) == 0
    }

    pub fn drop_listing(&mut self, folder: FileId) {
        self.listings.remove(&folder);
        for file in self.entries.drop_pages(folder) {
            self.forget(file);
        }
    }

    /// The log that the indexes referred to is gone.
    pub fn forget_indexes(&mut self) {
        self.entries.forget_indexes();
        self.listings.values_volatile().for_each(|listing| listing.listed_at = 0);
        let dated = self.listings.iter().filter(|(_, it)| it.left_at > 0).map(|(id, _)| *id);
        for folder in Vec::from_iter(dated) {
            self.listings.edit(&folder).into_iter().for_each(|it| it.left_at = 0);
        }
        self.absences.clear();
        self.absence_order.clear();
        self.trusted_from = 0;
    }

    fn note_left(&mut self, folder: FileId, index: u64) {
        if self.listings.get(&folder).is_some_and(|it| it.left_at < index) {
            self.listings.edit(&folder).into_iter().for_each(|it| it.left_at = index);
        }
    }

    fn remove(&mut self, file: FileId, index: u64) {
        if let Some(entry) = self.forget(file) {
            self.note_absence(Absence::FromFolder { folder: entry.parent, file }, index);
        }
    }

    pub fn forget(&mut self, file: FileId) -> Option<Entry> {
        let entry = self.entries.remove(file)?.entry;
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
    }

    /// The feed cannot be asked again, so it must have passed them.
    pub fn forget_old_absences(&mut self, feed_index: u64) {
        while self.absence_order.len() > bound(MAX_ABSENCES_REMEMBERED)
            && let Some(oldest) =
                self.absence_order.pop_front_if(|it| self.absences[it] <= feed_index)
        {
            self.trusted_from = self.trusted_from.max(self.absences.remove(&oldest).unwrap_or(0));
        }
    }
}
