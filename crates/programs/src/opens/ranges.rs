//! Which bytes of a file have been read, or written over.

use std::collections::BTreeMap;
use std::ops::Range;

use rushes_ledger::limits::bound;
use serde::{Deserialize, Serialize};

/// Past this, a read that touches no other range is not counted, which can only add a notice or a conflict.
const MAX_RANGES: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ranges {
    /// The end of each, by its start. No two touch.
    ends: BTreeMap<u64, u64>,
    bytes: u64,
}

impl Ranges {
    pub fn add(&mut self, range: Range<u64>) {
        let touches =
            || self.ends.range(..=range.end).next_back().is_some_and(|it| *it.1 >= range.start);
        if self.ends.len() < bound(MAX_RANGES) || touches() {
            self.add_anyway(range);
        }
    }

    /// For a write, each of which its draft remembers too.
    pub fn add_anyway(&mut self, Range { mut start, mut end }: Range<u64>) {
        if start >= end {
            return;
        }
        while let Some((&from, &to)) =
            self.ends.range(..=end).next_back().filter(|it| *it.1 >= start)
        {
            self.ends.remove(&from);
            self.bytes -= to - from;
            (start, end) = (start.min(from), end.max(to));
        }
        self.ends.insert(start, end);
        self.bytes += end - start;
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::Ranges;

    #[test]
    fn each_byte_counts_once() {
        let mut ranges = Ranges::default();
        [0..10, 5..10, 20..30, 7..7, 40..50].into_iter().for_each(|it| ranges.add(it));
        assert_eq!(ranges.bytes(), 30);
        ranges.add(10..45);
        assert_eq!((ranges.bytes(), ranges.ends.len()), (50, 1));
    }
}
