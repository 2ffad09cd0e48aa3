//! A map that knows which of its rows the journal has not been given yet.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use rushes_format::codec::{self, DecodeError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Row;

/// A row's key is `TAG` and then the encoded map key.
pub(crate) struct Table<const TAG: u8, K, V> {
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
            out.push(([&[TAG], &codec::encode(&key)[..]].concat(), value));
        }
    }

    /// Ignores the rows of other tables.
    pub fn load(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        if let Some(key) = key.strip_prefix(&[TAG]) {
            self.rows.insert(codec::decode(key)?, codec::decode(value)?);
        }
        Ok(())
    }
}
