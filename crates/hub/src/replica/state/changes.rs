//! Changes that are not in the state file yet, in key order.
//!
//! Nothing is overwritten. Each value carries the stamp of the step that wrote it, and a reader
//! ignores stamps later than its own, so a view stays as it was without a copy being made.

use std::collections::{BTreeMap, HashSet};
use std::hash::BuildHasher;
use std::ops::Bound;

use parking_lot::RwLock;
use smallvec::SmallVec;

use super::StateFile;

/// Tree nodes, the hash and the allocator's share, for each change.
const OVERHEAD_BYTES: usize = 192;
/// A scan copies this many rows at most for each time that it takes the lock.
const MAX_SCAN_ROWS: usize = 256;

/// Inline, since searching is otherwise mostly waiting for memory.
type Key = SmallVec<[u8; 48]>;
/// `None` is a removal.
pub type Value = Option<Box<[u8]>>;
/// Oldest first.
type Versions = SmallVec<[(u64, Value); 1]>;

#[derive(Default)]
pub struct Changes(RwLock<Rows>);

#[derive(Default)]
struct Rows {
    ordered: BTreeMap<Key, Versions>,
    /// Most lookups are for keys that are not here, and this says so without a search.
    hashes: HashSet<u64, quick_cache::DefaultHashBuilder>,
    bytes: usize,
    first_stamp: Option<u64>,
}

impl Changes {
    /// A key's `stamp` never decreases.
    pub fn set(&self, key: &[u8], value: Option<&[u8]>, stamp: u64) {
        let mut rows = self.0.write();
        let hash = rows.hashes.hasher().hash_one(key);
        rows.hashes.insert(hash);
        rows.first_stamp = Some(rows.first_stamp.map_or(stamp, |first| first.min(stamp)));
        rows.bytes += OVERHEAD_BYTES + key.len() + value.map_or(0, <[u8]>::len);
        let versions = rows.ordered.entry(Key::from_slice(key)).or_default();
        if versions.last().is_some_and(|(written, _)| *written == stamp) {
            versions.pop();
        }
        versions.push((stamp, value.map(Box::from)));
    }

    pub fn get(&self, key: &[u8], stamp: u64) -> Option<Value> {
        let rows = self.0.read();
        rows.hashes.get(&rows.hashes.hasher().hash_one(key))?;
        at(rows.ordered.get(key)?, stamp).cloned()
    }

    /// Takes the lock only briefly, so that a long listing does not hold up applying.
    pub fn range(&self, from: &[u8], to: &[u8], stamp: u64) -> impl Iterator<Item = (Key, Value)> {
        let (mut start, mut wanted) = (Some(Bound::Included(Key::from_slice(from))), 1);
        let next_rows = move || {
            let bound = start.take()?;
            let rows = self.0.read();
            let range = rows
                .ordered
                .range::<[u8], _>((bound.as_ref().map(|key| &**key), Bound::Excluded(to)));
            let visible = range
                .filter_map(|(key, versions)| Some((key.clone(), at(versions, stamp)?.clone())));
            // Most scans want one row or none.
            wanted = MAX_SCAN_ROWS.min(wanted * 4);
            let copied: Vec<_> = visible.take(wanted).collect();
            start = copied.get(wanted - 1).map(|(last, _)| Bound::Excluded(last.clone()));
            Some(copied)
        };
        std::iter::from_fn(next_rows).flatten()
    }

    /// Syncs every key's value at `stamp`. It holds the lock: call it when nothing more is added.
    pub fn write_to(&self, file: &StateFile, stamp: u64) -> anyhow::Result<StateFile> {
        let rows = self.0.read();
        file.write(
            rows.ordered
                .iter()
                .filter_map(|(key, versions)| Some((&**key, at(versions, stamp)?.as_deref()))),
        )
    }

    pub fn has_any_by(&self, stamp: u64) -> bool {
        self.0.read().first_stamp.is_some_and(|first| first <= stamp)
    }

    /// A copy of those with later stamps.
    pub fn after(&self, stamp: u64) -> Self {
        let later = Self::default();
        for (key, versions) in &self.0.read().ordered {
            for (written, value) in versions.iter().filter(|(written, _)| *written > stamp) {
                later.set(key, value.as_deref(), *written);
            }
        }
        later
    }

    pub fn bytes(&self) -> usize {
        self.0.read().bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes() == 0
    }
}

fn at(versions: &Versions, stamp: u64) -> Option<&Value> {
    versions.iter().rev().find(|(written, _)| *written <= stamp).map(|(_, value)| value)
}
