//! How the drive reads back the rows that it gave to the runtime.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::Row;

/// A workstation's rows. Most tables are read once, at the start. The rest are read when needed,
/// under the drive's lock, so a read must never wait for a write.
pub trait StoredRows: Send + Sync {
    /// These rows are about to leave for the runtime. Reads must show them from now on.
    fn show(&self, rows: &[Row]);

    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    /// In key order, the first `limit` rows from `from` whose keys start with `prefix`.
    fn scan(&self, prefix: &[u8], from: &[u8], limit: usize)
    -> io::Result<Vec<(Vec<u8>, Vec<u8>)>>;

    /// How many rows of each table that is read when needed are worth keeping in memory.
    fn cached_rows(&self) -> usize;
}

/// For tests and the simulator: a copy of a disk's rows, to last for one start.
pub struct RowsInMemory {
    rows: Mutex<BTreeMap<Vec<u8>, Vec<u8>>>,
}

impl RowsInMemory {
    pub fn holding(rows: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) -> Arc<dyn StoredRows> {
        Arc::new(Self { rows: Mutex::new(rows.into_iter().collect()) })
    }

    fn rows(&self) -> MutexGuard<'_, BTreeMap<Vec<u8>, Vec<u8>>> {
        self.rows.lock().expect("nothing panics while it holds the rows")
    }
}

impl StoredRows for RowsInMemory {
    fn show(&self, rows: &[Row]) {
        let mut all = self.rows();
        for (key, value) in rows {
            match value {
                Some(value) => all.insert(key.clone(), value.clone()),
                None => all.remove(key),
            };
        }
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.rows().get(key).cloned())
    }

    fn scan(
        &self,
        prefix: &[u8],
        from: &[u8],
        limit: usize,
    ) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let all = self.rows();
        let rows = all.range(from.to_vec()..).take_while(|(key, _)| key.starts_with(prefix));
        Ok(rows.take(limit).map(|(key, value)| (key.clone(), value.clone())).collect())
    }

    /// So few that every test reads rows back.
    fn cached_rows(&self) -> usize {
        2
    }
}
