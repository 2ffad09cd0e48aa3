//! Reads the drive's rows back while the workstation runs, without waiting for a commit or a fold.

use std::collections::BTreeMap;
use std::io;

use parking_lot::Mutex;
use rushes_drive::StoredRows;

use super::database::Database;
use super::{Row, Table, Write};

/// Enough for three minutes of frames that are played in a loop. Each costs about 3 KB in all.
const CACHED_ROWS: usize = 4096;

pub(super) struct DriveRows {
    /// A connection of its own, since a fold holds the other through its syncs.
    database: Mutex<Database>,
    /// Bounded by the log. It is locked before the database, and until the read is over.
    unfolded: Mutex<BTreeMap<Vec<u8>, Unfolded>>,
}

/// A row that the database may not have yet.
#[derive(Default)]
struct Unfolded {
    newest: Option<Vec<u8>>,
    writes: usize,
}

impl DriveRows {
    pub fn new(database: Database) -> Self {
        Self { database: database.into(), unfolded: Mutex::default() }
    }

    /// The database now holds these writes.
    pub fn note_folded(&self, writes: &[Write]) {
        for write in writes {
            let Write::Row { table: Table::Drive, key, .. } = write else { continue };
            let mut unfolded = self.unfolded.lock();
            let Some(row) = unfolded.get_mut(key) else { continue };
            row.writes -= 1;
            if row.writes == 0 {
                unfolded.remove(key);
            }
        }
    }

    #[cfg(test)]
    pub fn unfolded_rows(&self) -> usize {
        self.unfolded.lock().len()
    }
}

impl StoredRows for DriveRows {
    fn show(&self, rows: &[rushes_drive::Row]) {
        let mut unfolded = self.unfolded.lock();
        for (key, value) in rows {
            let row = unfolded.entry(key.clone()).or_default();
            *row = Unfolded { newest: value.clone(), writes: row.writes + 1 };
        }
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        match self.unfolded.lock().get(key) {
            Some(row) => Ok(row.newest.clone()),
            None => self.database.lock().row(Table::Drive, key).map_err(io::Error::other),
        }
    }

    fn scan(&self, prefix: &[u8], from: &[u8], limit: usize) -> io::Result<Vec<Row>> {
        let unfolded = self.unfolded.lock();
        let newer = unfolded.range(from.to_vec()..).take_while(|(key, _)| key.starts_with(prefix));
        let mut newer = newer.peekable();
        let mut rows = Vec::new();
        let mut add = |key: &[u8], value: Option<&[u8]>| {
            rows.extend(value.filter(|_| rows.len() < limit).map(|it| (key.into(), it.into())));
            rows.len() < limit
        };
        let merged = self.database.lock().visit(Table::Drive, prefix, from, |key, value| {
            while let Some((earlier, row)) = newer.next_if(|(newer, _)| &newer[..] < key) {
                add(earlier, row.newest.as_deref());
            }
            match newer.next_if(|(newer, _)| *newer == key) {
                Some((_, row)) => add(key, row.newest.as_deref()),
                None => add(key, Some(value)),
            }
        });
        merged.map_err(io::Error::other)?;
        newer.all(|(key, row)| add(key, row.newest.as_deref()));
        Ok(rows)
    }

    fn cached_rows(&self) -> usize {
        CACHED_ROWS
    }
}
