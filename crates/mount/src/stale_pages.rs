//! Keeps a page that is written back from undoing a write that it never had.
//!
//! Linux drops a page before a write that bypasses its cache, but does not lock it. A mapping that
//! faults meanwhile is given the old bytes, and later hands the whole page back.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The least that a page can be.
const PAGE_BYTES: u64 = 4096;

#[derive(Default)]
pub(crate) struct StalePages {
    /// By number, those that the kernel may have.
    given: BTreeSet<u64>,
    /// By page, the last write since the kernel was given it. Any earlier one has been written back.
    missed: BTreeMap<u64, Missed>,
    pub has_given_any: bool,
}

struct Missed {
    start: u64,
    /// Each byte before the write, and after it.
    bytes: Vec<(u8, u8)>,
}

impl StalePages {
    /// Call it before the bytes are read.
    pub fn note_fill(&mut self, range: Range<u64>) {
        self.has_given_any = true;
        self.given.extend(pages(&range));
        self.forget(range);
    }

    pub fn may_have(&self, range: Range<u64>) -> bool {
        self.given.range(pages(&range)).next().is_some()
    }

    /// The kernel has dropped these bytes, or zeroed them itself.
    pub fn forget(&mut self, range: Range<u64>) {
        self.missed.extract_if(pages(&range), |_, _| true).for_each(drop);
    }

    /// `old` is what `new` has replaced. It is shorter if the file was.
    pub fn note_write(&mut self, offset: u64, old: &[u8], new: &[u8]) {
        let range = offset..offset + new.len() as u64;
        for page in Vec::from_iter(self.given.range(pages(&range)).copied()) {
            let part = offset.max(page * PAGE_BYTES)..range.end.min((page + 1) * PAGE_BYTES);
            let places = (part.start - offset) as usize..(part.end - offset) as usize;
            let bytes = places.map(|at| (old.get(at).copied().unwrap_or(0), new[at]));
            match self.missed.get_mut(&page) {
                // It may be the next part of one call, for which the page was dropped only once.
                Some(it) if it.start + it.bytes.len() as u64 == part.start => {
                    it.bytes.extend(bytes)
                }
                // This call has dropped the page, and nothing has asked for it since.
                Some(_) => _ = (self.missed.remove(&page), self.given.remove(&page)),
                None => {
                    self.missed.insert(page, Missed { start: part.start, bytes: bytes.collect() });
                }
            }
        }
    }

    /// Pages that are being written back, with the writes that they lack.
    pub fn mend<'a>(&mut self, offset: u64, data: &'a [u8]) -> Cow<'a, [u8]> {
        let (range, mut mended) = (offset..offset + data.len() as u64, Cow::Borrowed(data));
        for (_, missed) in self.missed.range_mut(pages(&range)) {
            let bytes = (missed.start..).zip(&mut missed.bytes);
            for (at, (old, new)) in bytes.filter(|(at, _)| range.contains(at)) {
                match &mut mended.to_mut()[(at - offset) as usize] {
                    byte if byte == old => *byte = *new,
                    // It has been stored to, and is the mapping's from now on.
                    _ => *new = *old,
                }
            }
        }
        mended
    }
}

/// The parts of `bytes` that share a page with other bytes.
pub(crate) fn edges(Range { start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let page = rustix::param::page_size() as u64;
    let first_end = start.checked_next_multiple_of(page).map_or(end, |it| it.min(end));
    [start..first_end, (end - end % page).max(first_end)..end]
        .into_iter()
        .filter(|it| !it.is_empty())
}

fn pages(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / PAGE_BYTES..bytes.end.max(bytes.start).div_ceil(PAGE_BYTES)
}
