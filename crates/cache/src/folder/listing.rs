//! Finds what a cache holds, as it starts. A part that cannot be read costs only its own copies.

use std::path::Path;
use std::{fs, io};

use parking_lot::Mutex;

use super::slabs::{Row, parse_index};
use super::{Folder, files, or_skip};
use crate::eviction::unix_time;
use crate::label::Tick;
use crate::space::{PAGE_BYTES, Space};
use crate::table::Entry;

/// They mostly wait for the disk.
const THREADS: usize = 4;

#[derive(Default)]
pub(crate) struct Listing {
    /// In order of id, and one for each.
    pub entries: Vec<Entry>,
    pub space: Space,
}

impl Folder {
    pub fn list(&self) -> Listing {
        let listing = Mutex::<Listing>::default();
        let shelves = Vec::from_iter(files::shelves(&self.path));
        let slabs = or_skip(self.slabs.path(), self.slabs.numbers()).unwrap_or_default();
        let list_share = |share| {
            shelves.iter().skip(share).step_by(THREADS).for_each(|it| list_shelf(it, &listing));
            for &slab in slabs.iter().skip(share).step_by(THREADS) {
                if or_skip(&self.slabs.index_path(slab), self.list_slab(slab, &listing)).is_none() {
                    listing.lock().space.add_unreadable_slab(slab);
                }
            }
        };
        std::thread::scope(|scope| {
            (0..THREADS).for_each(|share| drop(scope.spawn(move || list_share(share))));
        });
        let Listing { mut entries, mut space } = listing.into_inner();
        entries.sort_unstable_by_key(|entry| {
            let (halves, _) = entry.id.0.as_chunks();
            (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
        });
        // A crash came between writing one copy and removing another.
        entries.dedup_by(|spare, kept| {
            if spare.id != kept.id {
                return false;
            }
            let worth =
                |it: &Entry| (self.is_sound(it.id, it.label()), it.label().standing.protected);
            if worth(spare) > worth(kept) {
                std::mem::swap(spare, kept);
            }
            self.remove(spare.id, spare.label());
            space.free(spare.label());
            true
        });
        Listing { entries, space }
    }

    fn list_slab(&self, slab: u32, listing: &Mutex<Listing>) -> io::Result<()> {
        let written_pages = fs::metadata(self.slabs.data_path(slab))?.len().div_ceil(PAGE_BYTES);
        let is_sound = |row: &Row| self.is_sound(row.id, row.label());
        let rows =
            parse_index(slab, &self.slabs.read_index(slab)?, Tick::at(unix_time()), is_sound);
        let copies = Vec::from_iter(rows.iter().map(|row| (row.berth, row.length)));
        let entries = Vec::from_iter(rows.iter().map(|row| Entry::new(row.id, row.label())));
        let mut listing = listing.lock();
        listing.space.add_slab(slab, written_pages.try_into().unwrap_or(u32::MAX), &copies);
        listing.entries.extend(entries);
        Ok(())
    }
}

fn list_shelf(shelf: &Path, listing: &Mutex<Listing>) {
    let entries = or_skip(shelf, files::list_shelf(shelf)).unwrap_or_default();
    listing.lock().entries.extend(entries);
}
