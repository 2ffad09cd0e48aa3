//! Runs of one folder's entries, which stay on disk until they are looked at.
//!
//! A page's body is written once. Its header, which is all that memory keeps, says which of its entries
//! still count, and has a fingerprint of each one's id.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use rushes_format::codec;
use rushes_ledger::{FileId, NameKey, Spot};
use rushes_rows::{DiskTable, Row, StoredRows, Table};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use zstd::bulk::{Compressor, Decompressor};

use super::Mirrored;
use crate::state::start_of;

/// One for each bit of a mask.
pub(super) const MAX_PAGE_ENTRIES: usize = 64;
const COMPRESSION_LEVEL: i32 = -1;

pub(super) type PageNumber = u32;
pub(super) type Keyed = (NameKey, Mirrored);

#[derive(Clone, Copy)]
pub(super) struct Seat {
    pub page: PageNumber,
    index: usize,
}

#[derive(Serialize, Deserialize)]
struct Header {
    first: Spot,
    fingerprints: Box<[u32]>,
    /// Masks.
    live: u64,
    folders: u64,
    /// Each entry's log index.
    #[serde(skip)]
    as_of: Box<[u64]>,
    #[serde(skip)]
    body: OnceCell<Vec<Keyed>>,
}

pub(super) struct Pages {
    headers: Table<b'p', PageNumber, Header>,
    bodies: DiskTable<b'a', (), PageNumber, ByteBuf>,
    /// The names of two pages never interleave.
    by_first: BTreeMap<Spot, PageNumber>,
    by_fingerprint: BTreeSet<(u32, PageNumber)>,
    /// Those whose bodies are in memory, oldest first.
    opened: RefCell<VecDeque<PageNumber>>,
    max_opened: usize,
    /// The rules ask about one file many times in a row, and a listing then goes on from it.
    last_found: Cell<Option<(FileId, Option<Seat>)>>,
    /// Setting these up costs more than using them on one page.
    compressor: Compressor<'static>,
    decompressor: RefCell<Decompressor<'static>>,
    next_number: PageNumber,
    pub entry_count: usize,
    /// Changes with which pages and entries there are.
    pub sum: u64,
}

pub(super) fn digest(id: u128) -> u64 {
    const SPREAD: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
    ((id ^ id >> 64).wrapping_mul(SPREAD) >> 64) as u64
}

fn fingerprint(file: FileId) -> u32 {
    (digest(file.as_u128()) >> 32) as u32
}

fn seats(page: PageNumber, mask: u64) -> impl Iterator<Item = Seat> {
    let rests = std::iter::successors(Some(mask), |it| Some(it & it.wrapping_sub(1)));
    rests
        .take_while(|it| *it != 0)
        .map(move |it| Seat { page, index: it.trailing_zeros() as usize })
}

impl Header {
    fn digest(&self, number: PageNumber) -> u64 {
        digest(u128::from(number) << 64 | u128::from(self.live))
    }

    fn index_keys(&self, number: PageNumber) -> impl Iterator<Item = (u32, PageNumber)> {
        self.fingerprints.iter().map(move |it| (*it, number))
    }
}

impl Pages {
    pub fn load(disk: &Arc<dyn StoredRows>) -> io::Result<Self> {
        let mut headers = Table::<_, PageNumber, Header>::default();
        headers.load(&**disk)?;
        let all = || headers.iter().map(|(number, it)| (*number, it));
        let mut pages = Self {
            bodies: DiskTable::uncached(disk.clone()),
            by_first: all().map(|(number, it)| (it.first.clone(), number)).collect(),
            by_fingerprint: all().flat_map(|(number, it)| it.index_keys(number)).collect(),
            opened: RefCell::default(),
            last_found: Cell::default(),
            compressor: Compressor::new(COMPRESSION_LEVEL)?,
            decompressor: Decompressor::new()?.into(),
            max_opened: disk.cached_rows().div_ceil(MAX_PAGE_ENTRIES).max(2),
            next_number: all().next_back().map_or(0, |(last, _)| last),
            entry_count: all().map(|(_, it)| it.live.count_ones() as usize).sum(),
            sum: all().fold(0, |sum, (number, it)| sum ^ it.digest(number)),
            headers,
        };
        pages.forget_indexes();
        Ok(pages)
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.headers.take_rows(out);
        self.bodies.take_rows(out);
        let opened = self.opened.get_mut();
        for number in opened.drain(..opened.len().saturating_sub(self.max_opened)) {
            self.headers.edit_volatile(&number).map(|it| it.body.take());
        }
    }

    pub fn forget_indexes(&mut self) {
        self.headers
            .values_volatile()
            .for_each(|it| it.as_of = vec![0; it.fingerprints.len()].into());
    }

    /// Each with its folder.
    pub fn all(&self) -> impl Iterator<Item = (PageNumber, FileId)> {
        self.headers.iter().map(|(number, it)| (*number, it.first.folder))
    }

    /// The one that would have that name.
    pub fn around(&self, spot: &Spot) -> Option<(&Spot, PageNumber)> {
        let (first, number) = self.by_first.range(..=spot).next_back()?;
        (first.folder == spot.folder).then_some((first, *number))
    }

    /// Those of its folder that begin at or after `spot`.
    pub fn from(&self, spot: &Spot) -> impl Iterator<Item = (&Spot, PageNumber)> + use<'_> {
        let (later, folder) = (self.by_first.range(spot..), spot.folder);
        later.take_while(move |(first, _)| first.folder == folder).map(|(first, it)| (first, *it))
    }

    pub fn seats_in(&self, folder: FileId, only_folders: bool) -> impl Iterator<Item = Seat> {
        self.from(&start_of(folder)).flat_map(move |(_, page)| {
            let Header { live, folders, .. } = self.headers[&page];
            seats(page, if only_folders { live & folders } else { live })
        })
    }

    pub fn get(&self, seat: Seat) -> Option<&Keyed> {
        self.open(seat.page).1.get(seat.index)
    }

    pub fn find(&self, file: FileId) -> Option<(Seat, &Mirrored)> {
        let last = self.last_found.get().filter(|(last, _)| *last == file);
        let seat = last.map_or_else(|| self.search(file), |(_, seat)| seat);
        self.last_found.set(Some((file, seat)));
        Some((seat?, &self.get(seat?)?.1))
    }

    fn search(&self, file: FileId) -> Option<Seat> {
        let print = fingerprint(file);
        self.by_fingerprint.range((print, 0)..).take_while(|it| it.0 == print).find_map(|it| {
            let (header, body) = self.open(it.1);
            let mut likely =
                seats(it.1, header.live).filter(|it| header.fingerprints[it.index] == print);
            likely.find(|seat| body.get(seat.index).is_some_and(|(_, it)| it.entry.id == file))
        })
    }

    pub fn at(&self, spot: &Spot) -> Option<&Mirrored> {
        let seat = self.last_found_at(spot).or_else(|| {
            let (_, page) = self.around(spot)?;
            let (header, body) = self.open(page);
            let index = body.binary_search_by(|(key, _)| key.cmp(&spot.key)).ok()?;
            (header.live >> index & 1 == 1).then_some(Seat { page, index })
        });
        Some(&self.note_found(seat?)?.1)
    }

    fn last_found_at(&self, spot: &Spot) -> Option<Seat> {
        let seat = self.last_found.get()?.1?;
        let (key, found) = self.headers[&seat.page].body.get()?.get(seat.index)?;
        (found.entry.parent == spot.folder && *key == spot.key).then_some(seat)
    }

    fn note_found(&self, seat: Seat) -> Option<&Keyed> {
        self.get(seat).inspect(|(_, it)| self.last_found.set(Some((it.entry.id, Some(seat)))))
    }

    pub fn next_key(&self, after: &Spot) -> Option<&NameKey> {
        let first_from = |page, index: usize| {
            let later = self.headers[&page].live & u64::MAX.unbounded_shl(index as u32);
            Some(&self.note_found(seats(page, later).next()?)?.0)
        };
        let next_in = |(_, page)| {
            first_from(page, self.open(page).1.partition_point(|(key, _)| *key <= after.key))
        };
        (self.last_found_at(after).and_then(|it| first_from(it.page, it.index + 1)))
            .or_else(|| self.around(after).into_iter().chain(self.from(after)).find_map(next_in))
    }

    /// Whether it has no room, and no name from `key` on.
    pub fn is_full_before(&self, page: PageNumber, key: &NameKey) -> bool {
        let (header, body) = self.open(page);
        header.live == u64::MAX && body.last().is_some_and(|(last, _)| last < key)
    }

    pub fn as_of(&self, seat: Seat) -> u64 {
        self.headers[&seat.page].as_of[seat.index]
    }

    pub fn confirm(&mut self, seat: Seat, index: u64) {
        self.headers.edit_volatile(&seat.page).expect("it has a seat").as_of[seat.index] = index;
    }

    /// In key order, and between the pages that there are.
    pub fn add(&mut self, folder: FileId, body: Vec<Keyed>) {
        while self.headers.contains_key(&self.next_number) {
            self.next_number = self.next_number.wrapping_add(1);
        }
        let (number, all) = (self.next_number, Vec::from_iter(body.iter().map(|it| &it.1)));
        self.next_number = number.wrapping_add(1);
        let packed = self.compressor.compress(&codec::encode(&all));
        self.bodies.set(&((), number), Some(packed.expect("it is all in memory").into()));
        let header = Header {
            first: Spot { folder, key: body[0].0.clone() },
            fingerprints: all.iter().map(|it| fingerprint(it.entry.id)).collect(),
            live: u64::MAX >> (MAX_PAGE_ENTRIES - all.len()),
            folders: all.iter().rfold(0, |mask, it| mask << 1 | u64::from(it.entry.is_folder())),
            as_of: all.iter().map(|it| it.as_of).collect(),
            body: body.into(),
        };
        self.entry_count += header.fingerprints.len();
        self.sum ^= header.digest(number);
        self.by_first.insert(header.first.clone(), number);
        self.by_fingerprint.extend(header.index_keys(number));
        self.headers.insert(number, header);
        self.last_found.take();
        self.opened.get_mut().push_back(number);
    }

    /// Returns whether the page is now mostly waste.
    pub fn vacate(&mut self, Seat { page, index }: Seat) -> bool {
        let header = self.headers.edit(&page).expect("it has a seat");
        self.sum ^= header.digest(page);
        header.live &= !(1 << index);
        self.sum ^= header.digest(page);
        self.entry_count -= 1;
        self.last_found.take();
        header.live.count_ones() as usize <= header.fingerprints.len() / 4
    }

    /// With its log index, which a body does not keep.
    pub fn copy(&self, seat: Seat) -> Option<Keyed> {
        let (key, mirrored) = self.get(seat)?.clone();
        Some((key, Mirrored { as_of: self.as_of(seat), ..mirrored }))
    }

    pub fn take(&mut self, page: PageNumber) -> Vec<Keyed> {
        let live = seats(page, self.headers[&page].live).filter_map(|it| self.copy(it)).collect();
        self.remove(page);
        live
    }

    pub fn remove(&mut self, page: PageNumber) {
        let Some(header) = self.headers.remove(&page) else { return };
        self.bodies.set(&((), page), None);
        self.last_found.take();
        self.by_first.remove(&header.first);
        header.index_keys(page).for_each(|key| _ = self.by_fingerprint.remove(&key));
        self.entry_count -= header.live.count_ones() as usize;
        self.sum ^= header.digest(page);
    }

    /// A body that a damaged disk has lost is empty, until its folder is listed again.
    fn open(&self, page: PageNumber) -> (&Header, &[Keyed]) {
        let header = &self.headers[&page];
        let read = || {
            self.opened.borrow_mut().push_back(page);
            let packed = self.bodies.get(&((), page))?;
            let size = zstd::zstd_safe::get_frame_content_size(&packed).ok()??;
            let plain = self.decompressor.borrow_mut().decompress(&packed, size as usize).ok()?;
            let all: Vec<Mirrored> = codec::decode(&plain).ok()?;
            let prints = all.iter().map(|it| fingerprint(it.entry.id));
            prints.eq(header.fingerprints.iter().copied()).then_some(())?;
            Some(all.into_iter().map(|it| (it.entry.key(), it)).collect())
        };
        (header, header.body.get_or_init(|| read().unwrap_or_default()))
    }
}
