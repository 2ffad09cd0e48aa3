//! The mirror's entries, by id and by name.
//!
//! Most are in [`Pages`]. One that changes is *loose*: it has a row of its own, and is in memory, so
//! a save rewrites no page. Loose ones are packed again once there are many.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use rushes_ledger::limits::bound;
use rushes_ledger::{Entry, FileId, NameKey, Spot};
use rushes_rows::{Row, StoredRows, Table};

use super::Mirrored;
use super::pages::{MAX_PAGE_ENTRIES, PageNumber, Pages, digest};
use crate::state::{next_key, start_of};

/// Packing holds the drive's lock.
const MAX_PACKED_AT_ONCE: usize = 1024;

pub(crate) struct Entries {
    loose: Table<b'e', FileId, Box<Mirrored>>,
    loose_names: BTreeMap<Spot, FileId>,
    /// Those of them that packing has passed over, as they are conflicted.
    unpackable: BTreeSet<FileId>,
    pages: Pages,
    loose_sum: u64,
    /// Both sums. If it still holds at a start, no file or name is in two places.
    seal: Table<b'i', (), u64>,
    max_loose: usize,
    /// Where packing goes on.
    packed_until: Spot,
}

fn digest_at(spot: &Spot, file: FileId) -> u64 {
    let start = digest(file.as_u128() ^ u128::from(digest(spot.folder.as_u128())));
    spot.key.0.iter().fold(start, |sum, byte| sum.wrapping_mul(31).wrapping_add((*byte).into()))
}

impl Entries {
    /// A damaged disk can lose any row, or bring an old one back. An entry must still be at its name
    /// or else unknown, since a listing passes over those that it finds unchanged.
    pub fn load(disk: &Arc<dyn StoredRows>) -> io::Result<Self> {
        let mut entries = Self {
            loose: Table::default(),
            loose_names: BTreeMap::new(),
            unpackable: BTreeSet::new(),
            pages: Pages::load(disk)?,
            loose_sum: 0,
            seal: Table::default(),
            max_loose: disk.cached_rows(),
            packed_until: start_of(FileId::ROOT),
        };
        entries.loose.load(&**disk)?;
        entries.seal.load(&**disk)?;
        let places = entries.loose().map(|it| (it.place().spot(), it.id));
        for (spot, file) in Vec::from_iter(places) {
            if !entries.name(spot, file) {
                entries.loose.remove(&file);
            }
        }
        if entries.seal.get(&()) != Some(&(entries.loose_sum ^ entries.pages.sum)) {
            entries.unpack_all();
        }
        Ok(entries)
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        if self.loose.len() > self.max_loose + self.unpackable.len() {
            let mut names = self.loose_names.range(&self.packed_until..).chain(&self.loose_names);
            let next = names.next().expect("some are loose").0.clone();
            self.pack_from(&next);
        }
        let sum = self.loose_sum ^ self.pages.sum;
        if self.pages.entry_count > 0 && self.seal.get(&()) != Some(&sum) {
            self.seal.insert((), sum);
        }
        self.loose.take_rows(out);
        self.pages.take_rows(out);
        self.seal.take_rows(out);
    }

    pub fn len(&self) -> usize {
        self.loose.len() + self.pages.entry_count
    }

    pub fn get(&self, file: &FileId) -> Option<&Mirrored> {
        self.loose.get(file).map(Box::as_ref).or_else(|| Some(self.pages.find(*file)?.1))
    }

    pub fn contains_key(&self, file: &FileId) -> bool {
        self.get(file).is_some()
    }

    /// Its id and its place must stay as they are.
    pub fn edit(&mut self, file: &FileId) -> Option<&mut Mirrored> {
        if !self.loose.contains_key(file) {
            let mirrored = self.remove(*file)?;
            self.insert(mirrored.entry.place().spot(), mirrored);
        }
        self.loose.edit(file).map(Box::as_mut)
    }

    /// Every conflicted one is among them.
    pub fn loose(&self) -> impl Iterator<Item = &Entry> {
        self.loose.values().map(|it| &it.entry)
    }

    /// The folders that have any, perhaps more than once.
    pub(super) fn parents(&self) -> impl Iterator<Item = FileId> {
        self.loose().map(|it| it.parent).chain(self.pages.all().map(|(_, folder)| folder))
    }

    pub fn as_of(&self, file: FileId) -> Option<u64> {
        let packed = || Some(self.pages.as_of(self.pages.find(file)?.0));
        self.loose.get(&file).map(|it| it.as_of).or_else(packed)
    }

    pub(super) fn confirm(&mut self, file: FileId, index: u64) {
        if let Some(loose) = self.loose.edit_volatile(&file) {
            loose.as_of = index;
        } else if let Some((seat, _)) = self.pages.find(file) {
            self.pages.confirm(seat, index);
        }
    }

    pub(super) fn forget_indexes(&mut self) {
        self.loose.values_volatile().for_each(|it| it.as_of = 0);
        self.pages.forget_indexes();
    }

    pub(super) fn at(&self, spot: &Spot) -> Option<FileId> {
        self.loose_names.get(spot).copied().or_else(|| Some(self.pages.at(spot)?.entry.id))
    }

    pub(super) fn next_key(&self, after: &Spot) -> Option<&NameKey> {
        next_key(&self.loose_names, after).into_iter().chain(self.pages.next_key(after)).min()
    }

    /// In key order.
    pub(super) fn within(
        &self,
        folder: FileId,
        only_folders: bool,
    ) -> impl Iterator<Item = &Entry> {
        let packed = self.pages.seats_in(folder, only_folders).filter_map(|it| self.pages.get(it));
        let loose = self.loose_in(folder).filter(|(_, it)| !only_folders || it.entry.is_folder());
        let mut all = Vec::from_iter(packed.map(|(key, it)| (key, it)).chain(loose));
        all.sort_by_key(|(key, _)| *key);
        all.into_iter().map(|(_, it)| &it.entry)
    }

    pub fn count_in(&self, folder: FileId) -> usize {
        self.pages.seats_in(folder, false).count() + self.loose_in(folder).count()
    }

    /// Those that were last known to hold before `index`, in key order.
    pub(super) fn older_than(&self, folder: FileId, index: u64) -> Vec<FileId> {
        let seats = self.pages.seats_in(folder, false).filter(|it| self.pages.as_of(*it) < index);
        let packed = seats.filter_map(|it| self.pages.get(it)).map(|(key, it)| (key, it));
        let loose = self.loose_in(folder).filter(|(_, it)| it.as_of < index);
        BTreeMap::from_iter(packed.chain(loose)).values().map(|it| it.entry.id).collect()
    }

    fn loose_in(&self, folder: FileId) -> impl Iterator<Item = (&NameKey, &Mirrored)> {
        let names = self.loose_names.range(start_of(folder)..);
        let names = names.take_while(move |(spot, _)| spot.folder == folder);
        names.map(|(spot, file)| (&spot.key, &*self.loose[file]))
    }

    /// Neither the file nor its name may be known.
    pub(super) fn insert(&mut self, spot: Spot, mirrored: Mirrored) {
        if !self.loose.contains_key(&mirrored.entry.id) && self.name(spot, mirrored.entry.id) {
            self.loose.insert(mirrored.entry.id, mirrored.into());
        }
    }

    fn name(&mut self, spot: Spot, file: FileId) -> bool {
        let digest = digest_at(&spot, file);
        let is_own = *self.loose_names.entry(spot).or_insert(file) == file;
        self.loose_sum ^= if is_own { digest } else { 0 };
        is_own
    }

    pub(super) fn remove(&mut self, file: FileId) -> Option<Mirrored> {
        if let Some(loose) = self.loose.get(&file) {
            return Some(self.take_loose(&loose.entry.place().spot()));
        }
        let (seat, _) = self.pages.find(file)?;
        let (_, mirrored) = self.pages.copy(seat)?;
        if self.pages.vacate(seat) {
            self.unpack(seat.page);
        }
        Some(mirrored)
    }

    fn take_loose(&mut self, spot: &Spot) -> Mirrored {
        let file = self.loose_names.remove(spot).expect("it is loose");
        self.loose_sum ^= digest_at(spot, file);
        self.unpackable.remove(&file);
        *self.loose.remove(&file).expect("it has a name")
    }

    /// Returns the folder's loose entries, which stay.
    pub(super) fn drop_pages(&mut self, folder: FileId) -> Vec<FileId> {
        let pages = Vec::from_iter(self.pages.from(&start_of(folder)).map(|(_, page)| page));
        pages.into_iter().for_each(|page| self.pages.remove(page));
        self.loose_in(folder).map(|(_, it)| it.entry.id).collect()
    }

    pub fn unpack_all(&mut self) {
        Vec::from_iter(self.pages.all()).into_iter().for_each(|(page, _)| self.unpack(page));
    }

    fn unpack(&mut self, page: PageNumber) {
        for (key, mirrored) in self.pages.take(page) {
            self.insert(Spot { folder: mirrored.entry.parent, key }, mirrored);
        }
    }

    /// Packs the loose entries from `start` up to the next page, together with the page before them.
    pub fn pack_from(&mut self, start: &Spot) {
        let (folder, end) = (start.folder, self.pages.from(start).find(|it| it.0 > start));
        let names = self.loose_names.range(start..).take(bound(MAX_PACKED_AT_ONCE));
        let run =
            names.take_while(|(it, _)| it.folder == folder && end.is_none_or(|end| *it < end.0));
        let mut spots = Vec::new();
        for (spot, file) in run {
            self.packed_until.clone_from(spot);
            match self.loose[file].entry.is_conflicted() {
                true => _ = self.unpackable.insert(*file),
                false => spots.push(spot.clone()),
            }
        }
        self.packed_until.key.0.push(0);
        if spots.is_empty() {
            return;
        }
        let before = self.pages.around(start).map(|(_, page)| page);
        let before = before.filter(|it| !self.pages.is_full_before(*it, &start.key));
        let mut all = before.map(|page| self.pages.take(page)).unwrap_or_default();
        for spot in spots {
            let mirrored = self.take_loose(&spot);
            all.push((spot.key, mirrored));
        }
        all.sort_by(|a, b| a.0.cmp(&b.0));
        let (page_entries, mut all) = (MAX_PAGE_ENTRIES.min(2 * self.max_loose), all.into_iter());
        for pages_left in (1..=all.len().div_ceil(page_entries)).rev() {
            let share = all.len() / pages_left;
            self.pages.add(folder, all.by_ref().take(share).collect());
        }
    }
}
