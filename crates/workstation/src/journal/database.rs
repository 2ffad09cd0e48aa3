//! The journal's older writes, in SQLite. SQLite has no page checksums, so every row carries its own,
//! and the [`seal`] covers which rows there are.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::ensure;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags, OptionalExtension, ToSql, params};
use serde::{Deserialize, Serialize};

use super::seal;

/// Kept in SQLite's `user_version`. The log of version 1 has no end marks. Up to version 2 the
/// drive's rows go by file id, and the drive converts them; such a release would overlook the new ones.
/// Version 4 adds fields to those rows, the seal, and a mark in unused logs. Version 5 has rows
/// and operations of the sixth edition, parts of which an earlier release would drop. Version 6
/// likewise has those of the seventh, and standbys, version 7 those of the eighth, and version 8
/// those of the ninth.
pub(super) const FORMAT_VERSION: u32 = 8;

/// SQLite takes no row of 1 GB.
pub(crate) const MAX_WRITE_BYTES: u64 = 900_000_000;

const SCHEMA: &str = "
    CREATE TABLE rows (key BLOB PRIMARY KEY, value BLOB NOT NULL, checksum INTEGER NOT NULL)
        WITHOUT ROWID;
    CREATE TABLE snapshots (id INTEGER PRIMARY KEY, spooled INTEGER NOT NULL,
        checksum INTEGER NOT NULL, record BLOB NOT NULL);
    CREATE TABLE log (salt INTEGER NOT NULL, folded INTEGER NOT NULL);
    INSERT INTO log VALUES (random(), 0);";

/// Until every log of a new or older queue has been folded in and marked, it has this version or less.
const UNSEALED_VERSION: u32 = 3;

/// Whose rows these are. The number is the first byte of the stored key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Table {
    Drive = 0,
    Pins = 1,
    Unarchived = 2,
    ShownConflicts = 3,
    Interests = 4,
    Relinks = 5,
    ReadProjects = 6,
    Colleagues = 7,
}

impl Table {
    pub(super) const ALL: [Self; 8] = [
        Self::Drive,
        Self::Pins,
        Self::Unarchived,
        Self::ShownConflicts,
        Self::Interests,
        Self::Relinks,
        Self::ReadProjects,
        Self::Colleagues,
    ];

    fn stored_key(self, key: &[u8]) -> Vec<u8> {
        [&[self as u8], key].concat()
    }
}

pub(crate) type Row = (Vec<u8>, Vec<u8>);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Write {
    /// No value deletes the row.
    Row {
        table: Table,
        #[serde(with = "serde_bytes")]
        key: Vec<u8>,
        #[serde(with = "serde_bytes")]
        value: Option<Vec<u8>>,
    },
    /// `spooled` says that the record refers to files, which start-up must then claim.
    PutSnapshot {
        id: u64,
        spooled: bool,
        #[serde(with = "serde_bytes")]
        record: Vec<u8>,
    },
    DeleteSnapshot(u64),
}

impl Write {
    /// Near enough, in the log or in the database.
    pub fn bytes(&self) -> u64 {
        const FRAMING_BYTES: usize = 40;
        let content = match self {
            Self::Row { key, value, .. } => key.len() + value.as_ref().map_or(0, Vec::len),
            Self::PutSnapshot { record, .. } => record.len(),
            Self::DeleteSnapshot(_) => 0,
        };
        (FRAMING_BYTES + content) as u64
    }

    /// A later write on the same subject makes this one needless.
    fn subject(&self) -> (Option<u8>, &[u8], u64) {
        match self {
            Self::Row { table, key, .. } => (Some(*table as u8), key, 0),
            Self::PutSnapshot { id, .. } | Self::DeleteSnapshot(id) => (None, &[], *id),
        }
    }
}

pub(super) struct Database(pub(super) Connection);

impl Database {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        // Connections then share the index of SQLite's log in memory, and not through a mapped
        // file, which a full disk could refuse.
        let connection =
            Connection::open_with_flags_and_vfs(path, OpenFlags::default(), "unix-excl")?;
        if connection.pragma_query_value(None, "page_count", |row| row.get::<_, i64>(0))? == 0 {
            connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL")?;
        }
        // Under WAL, anything less than FULL can lose the last commits in a power cut.
        connection.execute_batch(
            "PRAGMA temp_store = MEMORY;
             PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
             PRAGMA cache_size = -1024; PRAGMA cell_size_check = ON;",
        )?;
        let version = version_of(&connection)?;
        if version == 0 {
            connection.execute_batch(&format!(
                "BEGIN; {SCHEMA} PRAGMA user_version = {UNSEALED_VERSION}; COMMIT;"
            ))?;
        }
        ensure!(
            version <= FORMAT_VERSION,
            "it has format version {version}, and this release reads {FORMAT_VERSION}; upgrade Rushes"
        );
        Ok(Self(connection))
    }

    /// Closing would delete SQLite's log, and with it the room that a start on a full disk needs.
    pub fn keep_log_at_close(&self) -> rusqlite::Result<()> {
        self.0.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).map(drop)
    }

    pub fn version(&self) -> rusqlite::Result<u32> {
        version_of(&self.0)
    }

    /// Reads every row. `Ok(Err(_))` says how it is damaged. One that has no seal yet gets it.
    pub fn verify(&self) -> anyhow::Result<anyhow::Result<()>> {
        let is_sealed = self.version()? > UNSEALED_VERSION;
        Ok(match seal::of_contents(&self.0) {
            Err(damage) => Err(damage),
            Ok(sum) if is_sealed => seal::check(&self.0, sum),
            Ok(sum) => Ok(seal::start(&self.0, sum)?),
        })
    }

    /// Call it once every log of an older version has been folded in.
    pub fn finish_upgrade(&self) -> rusqlite::Result<()> {
        match version_of(&self.0)? {
            FORMAT_VERSION => Ok(()),
            _ => self.0.pragma_update(None, "user_version", FORMAT_VERSION),
        }
    }

    /// The log's salt, and its last generation that has been folded in.
    pub fn log_state(&self) -> rusqlite::Result<(u64, u64)> {
        log_state(&self.0)
    }

    /// In key order.
    pub fn rows(&self, table: Table) -> anyhow::Result<Vec<Row>> {
        let mut rows = Vec::new();
        self.visit(table, &[], &[], |key, value| {
            rows.push((key.into(), value.into()));
            true
        })?;
        Ok(rows)
    }

    pub fn row(&self, table: Table, key: &[u8]) -> anyhow::Result<Option<Vec<u8>>> {
        let mut select = self.0.prepare_cached("SELECT * FROM rows WHERE key = ?")?;
        let mut rows = select.query([table.stored_key(key)])?;
        rows.next()?.map(|row| Ok(checked(row)?.1.into())).transpose()
    }

    /// Gives the rows from `from` whose keys start with `prefix`, in order, until it returns false.
    pub fn visit(
        &self,
        table: Table,
        prefix: &[u8],
        from: &[u8],
        mut wants_more: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> anyhow::Result<()> {
        let mut select =
            self.0.prepare_cached("SELECT * FROM rows WHERE key >= ? AND key < ? ORDER BY key")?;
        let mut rows = select.query([table.stored_key(from), vec![table as u8 + 1]])?;
        while let Some((key, value)) = rows.next()?.map(checked).transpose()?
            && key.starts_with(prefix)
            && wants_more(key, value)
        {}
        Ok(())
    }

    /// Every snapshot's id, and whether it is spooled.
    pub fn snapshots(&self) -> anyhow::Result<Vec<(u64, bool)>> {
        let mut select = self.0.prepare("SELECT id, spooled FROM snapshots")?;
        let rows = select.query_map([], |row| Ok((row.get::<_, i64>(0)? as u64, row.get(1)?)))?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    pub fn snapshot(&self, id: u64) -> anyhow::Result<Option<Vec<u8>>> {
        let mut select =
            self.0.prepare_cached("SELECT record, checksum FROM snapshots WHERE id = ?")?;
        let row = select.query_row([id as i64], |row| Ok((row.get(0)?, row.get(1)?))).optional()?;
        let Some((record, expected)): Option<(Vec<u8>, i64)> = row else { return Ok(None) };
        ensure!(checksum(&id.to_be_bytes(), &record) == expected, "its record is damaged");
        Ok(Some(record))
    }
}

/// The last write on each subject. Deletions come first, to make room for the rest.
pub(super) fn net_effect<'a>(writes: impl Iterator<Item = &'a Write>) -> Vec<&'a Write> {
    let last_of_each: BTreeMap<_, _> = writes.map(|it| (it.subject(), it)).collect();
    let mut writes: Vec<_> = last_of_each.into_values().collect();
    writes
        .sort_by_key(|it| !matches!(it, Write::DeleteSnapshot(_) | Write::Row { value: None, .. }));
    writes
}

pub(super) fn apply<'a>(
    transaction: &Connection,
    writes: impl IntoIterator<Item = &'a Write>,
) -> rusqlite::Result<()> {
    let mut change = 0;
    let insert = |sql, values: &[&dyn ToSql]| transaction.prepare_cached(sql)?.execute(values);
    for write in writes {
        match write {
            Write::Row { table, key, value } => {
                let key = table.stored_key(key);
                let delete = "DELETE FROM rows WHERE key = ? RETURNING checksum";
                let mut delete = transaction.prepare_cached(delete)?;
                change ^= delete.query_row([&key], |row| row.get(0)).optional()?.unwrap_or(0);
                if let Some(value) = value {
                    let checksum = checksum(&key, value);
                    insert("INSERT INTO rows VALUES (?, ?, ?)", params![key, value, checksum])?;
                    change ^= checksum;
                }
            }
            Write::PutSnapshot { id, .. } | Write::DeleteSnapshot(id) => {
                let delete = "DELETE FROM snapshots WHERE id = ? RETURNING id, spooled, checksum";
                let mut delete = transaction.prepare_cached(delete)?;
                change ^= delete.query_row([*id as i64], seal::of_stored).optional()?.unwrap_or(0);
                if let Write::PutSnapshot { spooled, record, .. } = write {
                    let (id, checksum) = (*id as i64, checksum(&id.to_be_bytes(), record));
                    let values = params![id, spooled, checksum, record];
                    insert("INSERT INTO snapshots VALUES (?, ?, ?, ?)", values)?;
                    change ^= seal::of_snapshot(id, *spooled, checksum);
                }
            }
        }
    }
    seal::add(transaction, change)
}

/// The database holds the log up to the end of `generation`.
pub(super) fn mark_folded(transaction: &Connection, generation: u64) -> rusqlite::Result<()> {
    let (salt, folded) = log_state(transaction)?;
    transaction.execute("UPDATE log SET folded = ?", [generation as i64])?;
    seal::add(transaction, seal::of_log(salt, folded) ^ seal::of_log(salt, generation))
}

pub(super) fn log_state(connection: &Connection) -> rusqlite::Result<(u64, u64)> {
    let state =
        |row: &rusqlite::Row| Ok((row.get::<_, i64>(0)? as u64, row.get::<_, i64>(1)? as u64));
    connection.query_row("SELECT salt, folded FROM log", [], state)
}

/// A stored row's key, without its table, and its value.
pub(super) fn checked<'a>(row: &'a rusqlite::Row) -> anyhow::Result<(&'a [u8], &'a [u8])> {
    let (key, value) = (row.get_ref(0)?.as_blob()?, row.get_ref(1)?.as_blob()?);
    ensure!(checksum(key, value) == row.get::<_, i64>(2)?, "a row is damaged");
    Ok((&key[1..], value))
}

fn version_of(connection: &Connection) -> rusqlite::Result<u32> {
    connection.pragma_query_value(None, "user_version", |row| row.get(0))
}

pub(super) fn checksum(key: &[u8], value: &[u8]) -> i64 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&(key.len() as u64).to_le_bytes()).update(key).update(value);
    i64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_one_of_each() -> (tempfile::TempDir, Database) {
        let folder = tempfile::tempdir().unwrap();
        let database = Database::open(&folder.path().join("queue.db")).unwrap();
        database.verify().unwrap().unwrap();
        let row = Write::Row { table: Table::Pins, key: b"k".into(), value: Some(b"v".into()) };
        let snapshot = Write::PutSnapshot { id: 7, spooled: false, record: b"r".into() };
        apply(&database.0, &[row, snapshot]).unwrap();
        (folder, database)
    }

    #[test]
    fn rows_come_back_in_their_own_table_and_damage_is_an_error() {
        let (_folder, database) = with_one_of_each();
        assert_eq!(database.rows(Table::Pins).unwrap(), [(b"k".to_vec(), b"v".to_vec())]);
        assert_eq!(database.rows(Table::Drive).unwrap(), []);
        assert_eq!(database.snapshot(7).unwrap().unwrap(), b"r");

        let damage = "UPDATE rows SET value = x'00'; UPDATE snapshots SET record = x'00'";
        database.0.execute_batch(damage).unwrap();
        assert!(database.rows(Table::Pins).is_err() && database.snapshot(7).is_err());
    }

    #[test]
    fn a_newer_format_is_refused() {
        let (folder, database) = with_one_of_each();
        database.0.pragma_update(None, "user_version", FORMAT_VERSION + 1).unwrap();
        drop(database);
        let error = Database::open(&folder.path().join("queue.db")).err().unwrap();
        assert!(error.to_string().contains("upgrade Rushes"));
    }
}
