//! A map that knows which of its keys may have changed, for state that the next process must be told of.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

pub(crate) struct Tracked<K, V> {
    all: BTreeMap<K, V>,
    changed: BTreeSet<K>,
}

impl<K, V> Default for Tracked<K, V> {
    fn default() -> Self {
        Self { all: BTreeMap::new(), changed: BTreeSet::new() }
    }
}

impl<K, V> Deref for Tracked<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl<K: Ord + Copy, V> Tracked<K, V> {
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.changed.insert(key);
        self.all.insert(key, value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.all.remove(key).inspect(|_| _ = self.changed.insert(*key))
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.all.get_mut(key).inspect(|_| _ = self.changed.insert(*key))
    }

    /// For what the next process is not told.
    pub fn get_mut_untracked(&mut self, key: &K) -> Option<&mut V> {
        self.all.get_mut(key)
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        self.changed.insert(key);
        self.all.entry(key)
    }

    /// Counts every key as changed.
    pub fn touch_all(&mut self) {
        self.changed.extend(self.all.keys());
    }

    pub fn take_changed(&mut self) -> BTreeSet<K> {
        std::mem::take(&mut self.changed)
    }
}
