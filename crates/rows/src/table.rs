//! A map that knows which of its rows the journal has not been given yet.

use std::collections::BTreeMap;
use std::io;
use std::ops::Deref;

use rushes_format::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Row, StoredRows};

/// Bounds the memory that a start needs besides the tables themselves.
const LOADED_AT_ONCE: usize = 4096;

pub struct Table<const TAG: u8, K, V> {
    rows: BTreeMap<K, V>,
    /// Each with whether the disk may have a row for it.
    dirty: BTreeMap<K, bool>,
}

impl<const TAG: u8, K, V> Default for Table<TAG, K, V> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), dirty: BTreeMap::new() }
    }
}

impl<const TAG: u8, K, V> Deref for Table<TAG, K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<const TAG: u8, K, V> Table<TAG, K, V>
where
    K: Ord + Clone + Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    pub fn insert(&mut self, key: K, value: V) {
        let was_there = self.rows.insert(key.clone(), value).is_some();
        self.dirty.entry(key).or_insert(was_there);
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let value = self.rows.remove(key)?;
        self.dirty.entry(key.clone()).or_insert(true);
        Some(value)
    }

    pub fn edit(&mut self, key: &K) -> Option<&mut V> {
        let value = self.rows.get_mut(key)?;
        self.dirty.entry(key.clone()).or_insert(true);
        Some(value)
    }

    /// For changes that a restart may forget.
    pub fn edit_volatile(&mut self, key: &K) -> Option<&mut V> {
        self.rows.get_mut(key)
    }

    /// For changes that a restart may forget.
    pub fn values_volatile(&mut self) -> impl Iterator<Item = &mut V> {
        self.rows.values_mut()
    }

    /// The row is neither written nor deleted until it is next edited.
    pub fn insert_volatile(&mut self, key: K, value: V) {
        self.rows.insert(key, value);
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        // Every call into a drive asks twenty tables, and most change none.
        if self.dirty.is_empty() {
            return;
        }
        for (key, was_there) in std::mem::take(&mut self.dirty) {
            let value = self.rows.get(&key).map(codec::encode);
            out.extend((was_there || value.is_some()).then(|| (row_key(TAG, &key), value)));
        }
    }

    pub fn load(&mut self, disk: &dyn StoredRows) -> io::Result<()> {
        let mut from = vec![TAG];
        while let page = disk.scan(&[TAG], &from, LOADED_AT_ONCE)?
            && let Some((last, _)) = page.last()
        {
            from = [last, &[0][..]].concat();
            for (key, value) in &page {
                let key = codec::decode(&key[1..]).map_err(io::Error::other)?;
                self.rows.insert(key, codec::decode(value).map_err(io::Error::other)?);
            }
        }
        Ok(())
    }
}

pub fn row_key(tag: u8, key: &impl Serialize) -> Vec<u8> {
    [&[tag], &codec::encode(key)[..]].concat()
}
