//! The journal's rows in SQLite. SQLite has no page checksums, so every row carries its own.

use std::path::Path;

use anyhow::{Context, ensure};
use rusqlite::{Connection, OptionalExtension, params};

/// Kept in SQLite's `user_version`.
const FORMAT_VERSION: u32 = 1;

const SCHEMA: &str = "
    CREATE TABLE rows (key BLOB PRIMARY KEY, value BLOB NOT NULL, checksum INTEGER NOT NULL)
        WITHOUT ROWID;
    CREATE TABLE snapshots (id INTEGER PRIMARY KEY, spooled INTEGER NOT NULL,
        checksum INTEGER NOT NULL, record BLOB NOT NULL);";

/// Whose rows these are. The number is the first byte of the stored key.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Table {
    Drive = 0,
    Pins = 1,
    Unarchived = 2,
}

pub(crate) type Row = (Vec<u8>, Vec<u8>);

pub(crate) enum Write {
    /// No value deletes the row.
    Row {
        table: Table,
        key: Vec<u8>,
        value: Option<Vec<u8>>,
    },
    /// `spooled` says that the record refers to files, which start-up must then claim.
    PutSnapshot {
        id: u64,
        spooled: bool,
        record: Vec<u8>,
    },
    DeleteSnapshot(u64),
}

pub(super) struct Database(Connection);

impl Database {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let connection = Connection::open(path)?;
        // Under WAL, anything less than FULL can lose the last commits in a power cut.
        connection.execute_batch(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
             PRAGMA cache_size = -1024; PRAGMA journal_size_limit = 16777216;",
        )?;
        let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        if version == 0 {
            connection.execute_batch(&format!(
                "BEGIN; {SCHEMA} PRAGMA user_version = {FORMAT_VERSION}; COMMIT;"
            ))?;
        }
        ensure!(
            version <= FORMAT_VERSION,
            "it has format version {version}, and this release reads {FORMAT_VERSION}; upgrade Rushes"
        );
        Ok(Self(connection))
    }

    pub fn commit(&mut self, writes: &[Write]) -> rusqlite::Result<()> {
        let transaction = self.0.transaction()?;
        for write in writes {
            let run = |sql, values: &[&dyn rusqlite::ToSql]| {
                transaction.prepare_cached(sql)?.execute(values)
            };
            match write {
                Write::Row { table, key, value } => {
                    let key = [&[*table as u8], &key[..]].concat();
                    match value {
                        Some(value) => run(
                            "INSERT OR REPLACE INTO rows VALUES (?, ?, ?)",
                            params![key, value, checksum(&key, value)],
                        ),
                        None => run("DELETE FROM rows WHERE key = ?", params![key]),
                    }
                }
                Write::PutSnapshot { id, spooled, record } => run(
                    "INSERT INTO snapshots VALUES (?, ?, ?, ?)",
                    params![*id as i64, spooled, checksum(&id.to_be_bytes(), record), record],
                ),
                Write::DeleteSnapshot(id) => {
                    run("DELETE FROM snapshots WHERE id = ?", params![*id as i64])
                }
            }?;
        }
        transaction.commit()
    }

    /// In key order.
    pub fn rows(&self, table: Table) -> anyhow::Result<Vec<Row>> {
        let mut select = self.0.prepare("SELECT * FROM rows WHERE key >= ? AND key < ?")?;
        let rows = select.query_and_then([[table as u8], [table as u8 + 1]], |row| {
            let (mut key, value): Row = (row.get(0)?, row.get(1)?);
            ensure!(checksum(&key, &value) == row.get::<_, i64>(2)?, "a row is damaged");
            key.remove(0);
            Ok((key, value))
        })?;
        rows.collect()
    }

    /// Every snapshot's id, and whether it is spooled.
    pub fn snapshots(&self) -> anyhow::Result<Vec<(u64, bool)>> {
        let mut select = self.0.prepare("SELECT id, spooled FROM snapshots")?;
        let rows = select.query_map([], |row| Ok((row.get::<_, i64>(0)? as u64, row.get(1)?)))?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    pub fn snapshot(&self, id: u64) -> anyhow::Result<Vec<u8>> {
        let mut select =
            self.0.prepare_cached("SELECT record, checksum FROM snapshots WHERE id = ?")?;
        let row = select.query_row([id as i64], |row| Ok((row.get(0)?, row.get(1)?))).optional()?;
        let (record, expected): (Vec<u8>, i64) = row.context("its record is missing")?;
        ensure!(checksum(&id.to_be_bytes(), &record) == expected, "its record is damaged");
        Ok(record)
    }
}

fn checksum(key: &[u8], value: &[u8]) -> i64 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&(key.len() as u64).to_le_bytes()).update(key).update(value);
    i64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_one_of_each() -> (tempfile::TempDir, Database) {
        let folder = tempfile::tempdir().unwrap();
        let mut database = Database::open(&folder.path().join("queue.db")).unwrap();
        let row = Write::Row { table: Table::Pins, key: b"k".into(), value: Some(b"v".into()) };
        let snapshot = Write::PutSnapshot { id: 7, spooled: false, record: b"r".into() };
        database.commit(&[row, snapshot]).unwrap();
        (folder, database)
    }

    #[test]
    fn rows_come_back_in_their_own_table_and_damage_is_an_error() {
        let (_folder, database) = with_one_of_each();
        assert_eq!(database.rows(Table::Pins).unwrap(), [(b"k".to_vec(), b"v".to_vec())]);
        assert_eq!(database.rows(Table::Drive).unwrap(), []);
        assert_eq!(database.snapshot(7).unwrap(), b"r");

        let damage = "UPDATE rows SET value = x'00'; UPDATE snapshots SET record = x'00'";
        database.0.execute_batch(damage).unwrap();
        assert!(database.rows(Table::Pins).is_err() && database.snapshot(7).is_err());
    }

    #[test]
    fn stored_checksums_still_match() {
        assert_eq!(checksum(b"\x01k", b"v"), 6912506753911669836);
    }

    #[test]
    fn a_newer_format_is_refused() {
        let (folder, database) = with_one_of_each();
        database.0.execute_batch("PRAGMA user_version = 2").unwrap();
        drop(database);
        let error = Database::open(&folder.path().join("queue.db")).err().unwrap();
        assert!(error.to_string().contains("upgrade Rushes"));
    }
}
