//! A map that forgets its oldest entries to stay within a size.

use std::hash::Hash;

use hashlink::LinkedHashMap;

/// Strictly least recently used. Caches that resist scans evict new entries first, and a block that
/// has just arrived is the one that a room is about to ask for.
pub struct Recent<K, V> {
    entries: LinkedHashMap<K, (V, usize)>,
    bytes: usize,
    capacity_bytes: usize,
}

/// What even a tiny entry counts for, which bounds their number.
const ENTRY_OVERHEAD_BYTES: usize = 256;

impl<K: Hash + Eq, V> Recent<K, V> {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { entries: LinkedHashMap::new(), bytes: 0, capacity_bytes }
    }

    /// Takes effect at the next insertion.
    pub fn set_capacity(&mut self, capacity_bytes: usize) {
        self.capacity_bytes = capacity_bytes;
    }

    pub fn get(&mut self, key: &K) -> Option<&V> {
        self.entries.to_back(key).map(|(value, _)| &*value)
    }

    pub fn remove(&mut self, key: &K) {
        self.bytes -= self.entries.remove(key).map_or(0, |(_, bytes)| bytes);
    }

    pub fn insert(&mut self, key: K, value: V, bytes: usize) {
        let bytes = bytes + ENTRY_OVERHEAD_BYTES;
        self.bytes += bytes;
        self.bytes -= self.entries.insert(key, (value, bytes)).map_or(0, |(_, bytes)| bytes);
        while self.bytes > self.capacity_bytes && self.entries.len() > 1 {
            self.bytes -= self.entries.pop_front().map_or(0, |(_, (_, bytes))| bytes);
        }
    }
}
