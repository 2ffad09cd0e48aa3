//! Which pages of the slabs are free. No I/O.
//!
//! An evicted copy leaves *spare* pages, which still take room on the disk. Writing over them costs
//! a third of what new ones do, so they are given back, as *holes*, only when the room is needed.

use std::collections::{BTreeMap, BTreeSet};

use crate::footprint;
use crate::label::{BERTH_BITS, Berth, Home, Label};

pub(crate) const PAGE_BYTES: u64 = 4096;
pub(crate) const SLAB_PAGES: u32 = 1 << BERTH_BITS;
pub(crate) const MAX_SLABS: u32 = 1 << BERTH_BITS;
/// A file takes one write at a time, so several are filled in turn.
const SLABS_ADDED_AT_ONCE: usize = 4;
/// A hole this short joins the spare pages beside it, which it would otherwise keep apart for ever.
const MAX_SLIVER_PAGES: u32 = 256;

/// Pages in a row. The shorter sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent {
    pub pages: u32,
    pub slab: u32,
    pub page: u32,
}

impl Extent {
    pub fn of(Berth { slab, page, .. }: Berth, length: u32) -> Self {
        Self { pages: pages_of(length), slab, page }
    }

    pub fn end(self) -> u32 {
        self.page + self.pages
    }
}

fn pages_of(length: u32) -> u32 {
    (footprint(length.max(1)) / PAGE_BYTES) as u32
}

#[derive(Default)]
struct Extents {
    /// How many pages, by slab and first page.
    by_place: BTreeMap<(u32, u32), u32>,
    by_length: BTreeSet<Extent>,
    pages: u64,
}

impl Extents {
    /// Joins it to its neighbours.
    fn add(&mut self, mut new: Extent) {
        if new.pages == 0 {
            return;
        }
        new = self.join_neighbours(new, SLAB_PAGES);
        self.by_place.insert((new.slab, new.page), new.pages);
        self.by_length.insert(new);
        self.pages += u64::from(new.pages);
    }

    /// Takes out those that touch it and have up to `max_pages`, and returns it with them.
    fn join_neighbours(&mut self, mut new: Extent, max_pages: u32) -> Extent {
        let nearby = self.by_place.range((new.slab, 0)..=(new.slab, new.end())).rev();
        let mut nearby = nearby.map(|(&(slab, page), &pages)| Extent { pages, slab, page });
        for other in [nearby.next(), nearby.next()].into_iter().flatten() {
            assert!(other.page == new.end() || other.end() <= new.page, "{new:?} is in {other:?}");
            if other.end() >= new.page && other.pages <= max_pages {
                self.remove(other);
                (new.page, new.pages) = (new.page.min(other.page), new.pages + other.pages);
            }
        }
        new
    }

    fn remove(&mut self, extent: Extent) {
        self.by_place.remove(&(extent.slab, extent.page));
        self.by_length.remove(&extent);
        self.pages -= u64::from(extent.pages);
    }

    fn fitting(&self, pages: u32) -> impl DoubleEndedIterator<Item = Extent> {
        self.by_length.range(Extent { pages, slab: 0, page: 0 }..).copied()
    }
}

/// The rows of one slab's index.
#[derive(Default)]
struct Rows {
    count: u32,
    free: Vec<u32>,
}

#[derive(Default)]
pub(crate) struct Space {
    spare: Extents,
    holes: Extents,
    slabs: BTreeMap<u32, Rows>,
}

impl Space {
    /// `copies`, with their lengths, are in order of page and do not overlap. What is free of the
    /// first `written_pages` is taken to be spare: making a hole twice does no harm.
    pub fn add_slab(&mut self, slab: u32, written_pages: u32, copies: &[(Berth, u32)]) {
        let count = copies.iter().map(|(berth, _)| berth.row + 1).max().unwrap_or(0);
        let (mut is_free, mut page) = (vec![true; count as usize], 0);
        for &(berth, length) in copies {
            self.spare.add(Extent { pages: berth.page - page, slab, page });
            (is_free[berth.row as usize], page) = (false, Extent::of(berth, length).end());
        }
        let end = written_pages.clamp(page, SLAB_PAGES);
        self.spare.add(Extent { pages: end - page, slab, page });
        self.holes.add(Extent { pages: SLAB_PAGES - end, slab, page: end });
        let free = (0..count).filter(|row| is_free[*row as usize]).collect();
        self.slabs.insert(slab, Rows { count, free });
    }

    /// None of it is used, since nobody knows which of it is free.
    pub fn add_unreadable_slab(&mut self, slab: u32) {
        self.slabs.insert(slab, Rows::default());
    }

    pub fn spare_bytes(&self) -> u64 {
        self.spare.pages * PAGE_BYTES
    }

    pub fn take_spare(&mut self, length: u32) -> Option<Berth> {
        let tightest = self.spare.fitting(pages_of(length)).next()?;
        Some(self.take(|space| &mut space.spare, tightest, length))
    }

    /// `None` once there are as many slabs as can be numbered.
    pub fn take_hole(&mut self, length: u32) -> Option<Berth> {
        if self.holes.fitting(pages_of(length)).next().is_none() {
            let unused = (0..MAX_SLABS).filter(|slab| !self.slabs.contains_key(slab));
            for slab in Vec::from_iter(unused.take(SLABS_ADDED_AT_ONCE)) {
                self.add_slab(slab, 0, &[]);
            }
        }
        let longest = self.holes.fitting(pages_of(length)).next_back()?;
        Some(self.take(|space| &mut space.holes, longest, length))
    }

    fn take(&mut self, pool: fn(&mut Self) -> &mut Extents, from: Extent, length: u32) -> Berth {
        let (Extent { slab, page, .. }, pages) = (from, pages_of(length));
        pool(self).remove(from);
        pool(self).add(Extent { pages: from.pages - pages, slab, page: page + pages });
        let rows = self.slabs.entry(slab).or_default();
        let row = rows.free.pop().unwrap_or(rows.count);
        rows.count = rows.count.max(row + 1);
        Berth { slab, page, row }
    }

    pub fn free(&mut self, label: Label) {
        if let Home::Slab(berth) = label.home {
            self.free_berth(berth, label.length);
        }
    }

    pub fn free_berth(&mut self, berth: Berth, length: u32) {
        self.spare.add(self.holes.join_neighbours(Extent::of(berth, length), MAX_SLIVER_PAGES));
        self.slabs.entry(berth.slab).or_default().free.push(berth.row);
    }

    /// Nothing else uses it until it has been passed to [`Self::add_hole`].
    pub fn take_longest_spare(&mut self) -> Option<Extent> {
        self.spare.by_length.last().copied().inspect(|longest| self.spare.remove(*longest))
    }

    pub fn add_hole(&mut self, extent: Extent) {
        self.holes.add(extent);
    }
}
