//! The storage that the rules run on: one ordered map from bytes to bytes.
//!
//! Calls cannot fail. A replica whose disk fails must stop, not answer differently from the others.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

/// Is given each key and its row.
pub type Visitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>;

pub trait Tables {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;

    /// Visits the rows with `from <= key < to` in ascending order, until `visit` breaks.
    /// `from` never exceeds `to`, and `visit` does not call back into the tables.
    fn scan(&self, from: &[u8], to: &[u8], visit: Visitor);
}

/// Reads see earlier writes.
pub trait TablesMut: Tables {
    fn put(&mut self, key: &[u8], value: &[u8]);
    fn delete(&mut self, key: &[u8]);
}

/// Tables for tests and the simulator.
pub type MemoryTables = BTreeMap<Vec<u8>, Vec<u8>>;

impl Tables for MemoryTables {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        BTreeMap::get(self, key).cloned()
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visitor) {
        let _ = self.range(from.to_vec()..to.to_vec()).try_for_each(|(key, row)| visit(key, row));
    }
}

impl TablesMut for MemoryTables {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.insert(key.to_vec(), value.to_vec());
    }

    fn delete(&mut self, key: &[u8]) {
        self.remove(key);
    }
}
