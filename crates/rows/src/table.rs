//! A map that knows which of its rows the journal has not been given yet.

use std::collections::{BTreeMap, BTreeSet};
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
    dirty: BTreeSet<K>,
}

impl<const TAG: u8, K, V> Default for Table<TAG, K, V> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), dirty: BTreeSet::new() }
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
        self.dirty.insert(key.clone());
        self.rows.insert(key, value);
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let value = self.rows.remove(key)?;
        self.dirty.insert(key.clone());
        Some(value)
    }

    pub fn edit(&mut self, key: &K) -> Option<&mut V> {
        let value = self.rows.get_mut(key)?;
        self.dirty.insert(key.clone());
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
        for key in std::mem::take(&mut self.dirty) {
            let value = self.rows.get(&key).map(codec::encode);
            out.push((row_key(TAG, &key), value));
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
