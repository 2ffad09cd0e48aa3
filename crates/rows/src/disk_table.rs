//! A map that stays on disk, for rows that may be neither forgotten nor all kept in memory.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::marker::PhantomData;
use std::sync::Arc;

use hashlink::LruCache;
use rushes_format::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::table::row_key;
use crate::{Row, StoredRows};

/// Keys have two parts. The rows that share the first, a *group*, can be read together.
pub struct DiskTable<const TAG: u8, G, K, V> {
    disk: Arc<dyn StoredRows>,
    /// Not yet taken, so this is the only copy. `None` is a removal.
    changed: BTreeMap<Vec<u8>, Option<V>>,
    /// What the disk would answer.
    cached: RefCell<LruCache<Vec<u8>, Option<V>>>,
    misses: RefCell<Misses>,
    key: PhantomData<(G, K)>,
}

/// A folder that is new here is asked about once for each of its names. So after this many misses, and
/// each time that they double, its group's keys are read, unless that would cost more than they did.
const MISSES_BEFORE_ASKING_OF_GROUP: usize = 4;
const KEYS_PER_MISS: usize = 8;
/// Reading the keys takes their rows into memory for a moment.
const MAX_GROUP_KEYS: usize = 1 << 12;

/// The latest reads from the disk that found nothing, all in one group.
#[derive(Default)]
struct Misses {
    prefix: Vec<u8>,
    count: usize,
    /// If they have been read, the group has no others.
    keys: Option<BTreeSet<Vec<u8>>>,
}

impl<const TAG: u8, G, K, V> DiskTable<TAG, G, K, V>
where
    G: Serialize + DeserializeOwned,
    K: Serialize + DeserializeOwned,
    V: Clone + PartialEq + Serialize + DeserializeOwned,
{
    pub fn new(disk: Arc<dyn StoredRows>) -> Self {
        let cached = LruCache::new(disk.cached_rows()).into();
        Self {
            disk,
            changed: BTreeMap::new(),
            cached,
            misses: RefCell::default(),
            key: PhantomData,
        }
    }

    /// For large rows that are seldom read.
    pub fn uncached(disk: Arc<dyn StoredRows>) -> Self {
        Self { cached: LruCache::new(1).into(), ..Self::new(disk) }
    }

    pub fn get(&self, key: &(G, K)) -> Option<V> {
        let (group, key) = (&key.0, row_key(TAG, key));
        let mut cached = self.cached.borrow_mut();
        if let Some(known) = self.changed.get(&key).or_else(|| cached.get(&key)) {
            return known.clone();
        }
        let mut misses = self.misses.borrow_mut();
        if key.starts_with(&misses.prefix)
            && misses.keys.as_ref().is_some_and(|it| !it.contains(&key))
        {
            return None;
        }
        let value = readable(self.disk.get(&key)).map(|value| readable(codec::decode(&value)));
        if value.is_none() {
            let prefix = Self::prefix_of(group);
            let count = if prefix == misses.prefix { misses.count + 1 } else { 1 };
            let limit = count * KEYS_PER_MISS;
            let is_due = count >= MISSES_BEFORE_ASKING_OF_GROUP
                && count.is_power_of_two()
                && limit <= MAX_GROUP_KEYS;
            let rows = is_due.then(|| readable(self.disk.scan(&prefix, &prefix, limit)));
            let all = rows.filter(|it| it.len() < limit);
            let keys = all.map(|it| it.into_iter().map(|(key, _)| key).collect());
            *misses = Misses { prefix, count, keys };
        }
        cached.insert(key, value.clone());
        value
    }

    /// Writes nothing if the row is already so, as when playback reads one version again.
    pub fn insert(&mut self, key: (G, K), value: V) {
        if self.get(&key).as_ref() != Some(&value) {
            self.changed.insert(row_key(TAG, &key), Some(value));
        }
    }

    /// Without reading what is there. `None` removes it.
    pub fn set(&mut self, key: &(G, K), value: Option<V>) {
        self.changed.insert(row_key(TAG, key), value);
    }

    pub fn remove(&mut self, key: &(G, K)) -> Option<V> {
        let value = self.get(key)?;
        self.changed.insert(row_key(TAG, key), None);
        Some(value)
    }

    /// In no useful order.
    pub fn group(&self, group: &G) -> Vec<(K, V)> {
        self.some_of(group, usize::MAX)
    }

    pub fn has_group(&self, group: &G) -> bool {
        !self.some_of(group, 1).is_empty()
    }

    fn prefix_of(group: &G) -> Vec<u8> {
        // A pair is encoded as one part after the other, and `()` as one byte.
        let mut prefix = row_key(TAG, &(group, ()));
        prefix.pop();
        prefix
    }

    fn some_of(&self, group: &G, limit: usize) -> Vec<(K, V)> {
        let prefix = Self::prefix_of(group);
        let rows = self.scan(&prefix, &prefix, limit);
        rows.into_iter().map(|((_, key), value)| (key, value)).collect()
    }

    /// For going through the whole table, `limit` rows at a time. A shorter page is the last.
    pub fn page(&self, after: Option<&(G, K)>, limit: usize) -> Vec<((G, K), V)> {
        let from = after.map_or(vec![TAG], |key| [row_key(TAG, key), vec![0]].concat());
        self.scan(&[TAG], &from, limit)
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        if self.changed.is_empty() {
            return;
        }
        let first = out.len();
        for (key, value) in std::mem::take(&mut self.changed) {
            out.push((key.clone(), value.as_ref().map(codec::encode)));
            let misses = self.misses.get_mut();
            if let Some(keys) = misses.keys.as_mut().filter(|_| key.starts_with(&misses.prefix)) {
                keys.insert(key.clone());
            }
            misses.keys.take_if(|it| it.len() > MAX_GROUP_KEYS);
            self.cached.get_mut().insert(key, value);
        }
        self.disk.show(&out[first..]);
    }

    fn scan(&self, prefix: &[u8], from: &[u8], limit: usize) -> Vec<((G, K), V)> {
        let changed = self.changed.range(from.to_vec()..);
        let changed: Vec<_> = changed.take_while(|(key, _)| key.starts_with(prefix)).collect();
        // Each change can hide one stored row.
        let stored = readable(self.disk.scan(prefix, from, limit.saturating_add(changed.len())));
        let decode = |(key, value): (_, Vec<u8>)| (key, Some(readable(codec::decode(&value))));
        let mut rows: BTreeMap<_, Option<V>> = stored.into_iter().map(decode).collect();
        rows.extend(changed.into_iter().map(|(key, value)| (key.clone(), value.clone())));
        let rows = rows.into_iter().filter_map(|(key, value)| Some((key, value?))).take(limit);
        rows.map(|(key, value)| (readable(codec::decode(&key[1..])), value)).collect()
    }
}

impl<const TAG: u8, G, K, L, V> DiskTable<TAG, G, (K, L), V>
where
    G: Serialize + DeserializeOwned,
    K: Serialize + DeserializeOwned,
    L: Serialize + DeserializeOwned,
    V: Clone + PartialEq + Serialize + DeserializeOwned,
{
    /// The rows of a group whose keys go on with `first`. No others are read.
    pub fn subgroup(&self, group: &G, first: &K) -> Vec<(L, V)> {
        let mut prefix = row_key(TAG, &(group, (first, ())));
        prefix.pop();
        let rows = self.scan(&prefix, &prefix, usize::MAX);
        rows.into_iter().map(|((_, (_, last)), value)| (last, value)).collect()
    }
}

/// Carrying on without a row could overwrite a colleague's work, so the process stops instead.
fn readable<T>(read: Result<T, impl Display>) -> T {
    read.unwrap_or_else(|error| panic!("cannot read this workstation's records: {error:#}"))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::RowsInMemory;

    #[test]
    fn it_answers_as_a_map_does_whatever_is_cached_or_taken() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut table = DiskTable::<b'x', u8, u8, u8>::new(RowsInMemory::holding([]));
        let mut model = BTreeMap::new();
        for _ in 0..20_000 {
            let (key, value) = ((rng.random_range(0..3), rng.random_range(0..6)), rng.random());
            match rng.random_range(0..5) {
                0 => table.take_rows(&mut Vec::new()),
                1 => assert_eq!(table.remove(&key), model.remove(&key)),
                _ => {
                    table.insert(key, value);
                    model.insert(key, value);
                }
            }
            assert_eq!(table.get(&key), model.get(&key).copied());
            let group = model.range((key.0, 0)..(key.0 + 1, 0)).map(|(key, value)| (key.1, *value));
            assert_eq!(table.group(&key.0), Vec::from_iter(group));
            let after = model.range((key.0, key.1 + 1)..).map(|(key, value)| (*key, *value));
            assert_eq!(table.page(Some(&key), 3), Vec::from_iter(after.take(3)));
            assert!(table.cached.borrow().len() <= 2);
        }
    }

    #[test]
    fn a_group_that_was_found_empty_shows_the_rows_that_it_gets_later() {
        let mut table = DiskTable::<b'x', u8, u8, u8>::new(RowsInMemory::holding([]));
        assert!((0..20).all(|it| table.get(&(1, it)).is_none()));
        assert_eq!(table.misses.borrow().keys, Some(BTreeSet::new()));
        (0..20).for_each(|it| table.insert((1, it), it));
        table.take_rows(&mut Vec::new());
        assert!((0..20).all(|it| table.get(&(1, it)) == Some(it)));
    }

    #[test]
    fn a_sparse_group_is_read_once_and_shows_all_its_rows() {
        let mut table = DiskTable::<b'x', u8, u8, u8>::new(RowsInMemory::holding([]));
        (0..250).step_by(5).for_each(|it| table.set(&(1, it), Some(it)));
        table.take_rows(&mut Vec::new());
        assert!((0..250).all(|it| table.get(&(1, it)) == (it % 5 == 0).then_some(it)));
        assert_eq!(table.misses.borrow().count, 8);
    }

    #[test]
    fn an_unchanged_row_is_not_written_again() {
        let mut table = DiskTable::<b'x', u8, u8, u8>::new(RowsInMemory::holding([]));
        let mut rows = Vec::new();
        for _ in 0..2 {
            table.insert((1, 2), 3);
            table.take_rows(&mut rows);
        }
        assert_eq!(rows.len(), 1);
    }
}
