//! The database's use of the disk: growing, keeping its headroom, and shrinking.
//!
//! SQLite commits to its own log, and only later copies pages into the main file. If that file
//! could not grow then, the log could never be emptied, and not even a deletion would go through.
//! So the database may grow only into blocks that its file has been given first.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, Transaction};

use super::database::Database;
use super::disk::is_full;
use super::headroom;

/// SQLite's own log keeps this much. On a full disk, transactions are halved until they fit.
const WAL_ROOM_BYTES: u64 = 2 << 20;

const HEADROOM_ROW_BYTES: u64 = 1 << 20;

/// For the pages that lead to a transaction's rows.
const OVERHEAD_BYTES: u64 = 64 << 10;

const MIN_FREED_BYTES: u64 = 2 << 20;

/// Moving a page changes two others, and all must fit in SQLite's log.
const PAGES_FREED_AT_ONCE: u32 = 128;

/// A database of an earlier release shrinks only by being copied whole, through memory.
const MAX_COPIED_BYTES: u64 = 32 << 20;

/// The files of the connection that writes.
pub(super) struct Pages {
    pub database: Database,
    main: File,
    wal: File,
}

struct Usage {
    used_bytes: u64,
    headroom_bytes: u64,
    free_bytes: u64,
}

impl Pages {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let database = Database::open(path)?;
        let connection = &database.0;
        connection.pragma_update(None, "journal_size_limit", WAL_ROOM_BYTES as i64)?;
        // Closing would otherwise delete SQLite's log, and give its room away.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        connection.execute_batch("CREATE TABLE IF NOT EXISTS headroom (zeros BLOB)")?;
        let open = |path: &Path| File::options().append(true).open(path);
        Ok(Self { main: open(path)?, wal: open(&path.with_extension("db-wal"))?, database })
    }

    /// A transaction that adds up to about `bytes`. A large figure is a guess, so it leaves about
    /// as much for others.
    pub fn change(
        &mut self,
        bytes: u64,
        change: impl FnOnce(&Transaction) -> rusqlite::Result<()>,
    ) -> anyhow::Result<()> {
        self.allow_growth(bytes, bytes.saturating_sub(HEADROOM_ROW_BYTES))?;
        let transaction = self.database.0.transaction()?;
        change(&transaction)?;
        transaction.commit()?;
        self.checkpoint()
    }

    /// Makes SQLite's log forget the last transaction. Laid over an older copy of the main file,
    /// its pages would pass that off as current.
    pub fn forget_last_change(&self) -> anyhow::Result<()> {
        Ok(self.database.0.pragma_update(None, "application_id", 0)?)
    }

    /// What it could take in without growing.
    pub fn owned_bytes(&self) -> anyhow::Result<u64> {
        self.usage().map(|usage| usage.headroom_bytes + usage.free_bytes)
    }

    /// Returns whether that freed anything.
    pub fn spend_headroom(&mut self) -> anyhow::Result<bool> {
        let had_some = self.usage()?.headroom_bytes > 0;
        self.change(0, |sql| sql.execute_batch("DELETE FROM headroom"))?;
        Ok(had_some)
    }

    /// Returns whether the headroom is whole.
    pub fn restore_headroom(&mut self) -> anyhow::Result<bool> {
        reserve(&self.wal, WAL_ROOM_BYTES, 0)?;
        let usage = self.usage()?;
        let [wanted, held] = [headroom::wanted_bytes(usage.used_bytes), usage.headroom_bytes]
            .map(|bytes| bytes / HEADROOM_ROW_BYTES);
        for _ in wanted + 1..held {
            let last = "DELETE FROM headroom WHERE rowid = (SELECT max(rowid) FROM headroom)";
            self.change(0, |sql| sql.execute_batch(last))?;
        }
        // A part would only be spent again at the next fold.
        let missing_bytes = wanted.saturating_sub(held) * (HEADROOM_ROW_BYTES + OVERHEAD_BYTES);
        if missing_bytes > usage.free_bytes
            && !self.allow_growth(missing_bytes - usage.free_bytes, 0)?
        {
            return Ok(false);
        }
        for _ in held..wanted {
            let insert = format!("INSERT INTO headroom VALUES (zeroblob({HEADROOM_ROW_BYTES}))");
            self.change(HEADROOM_ROW_BYTES, |sql| sql.execute_batch(&insert))?;
        }
        Ok(true)
    }

    /// Whether so much is free that shrinking moves little. While a long queue is being sent, the
    /// pages that it would move are about to be freed too.
    pub fn is_mostly_free(&self) -> anyhow::Result<bool> {
        self.usage().map(|usage| usage.free_bytes > MIN_FREED_BYTES.max(4 * usage.used_bytes))
    }

    /// Gives some free pages back to the disk. Returns whether to call it again.
    pub fn shrink(&mut self) -> anyhow::Result<bool> {
        let (usage, connection) = (self.usage()?, &self.database.0);
        if number(connection, "auto_vacuum")? == 0 {
            if usage.used_bytes < MAX_COPIED_BYTES
                && self.allow_growth(usage.used_bytes, usage.used_bytes)?
            {
                connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL; VACUUM")?;
                self.checkpoint()?;
            }
            return Ok(false);
        }
        if usage.free_bytes > 0 {
            self.change(0, |sql| {
                sql.pragma(None, "incremental_vacuum", PAGES_FREED_AT_ONCE, |_| Ok(()))
            })?;
        }
        Ok(usage.free_bytes > 0)
    }

    /// Writes the database afresh, since a deleted row's bytes stay in its page and in SQLite's log.
    pub fn rewrite(&mut self) -> anyhow::Result<()> {
        self.allow_growth(self.usage()?.used_bytes, 0)?;
        self.database.0.execute_batch("VACUUM")?;
        Ok(self.database.0.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))?)
    }

    /// Returns false, and allows no growth, unless the disk has the room and `spare_bytes` more.
    fn allow_growth(&self, bytes: u64, spare_bytes: u64) -> anyhow::Result<bool> {
        let connection = &self.database.0;
        let (pages, page_bytes) =
            (number(connection, "page_count")?, number(connection, "page_size")?);
        let wanted = pages + (bytes + OVERHEAD_BYTES) / page_bytes;
        let reserved = reserve(&self.main, wanted * page_bytes, spare_bytes);
        let has_room = match reserved.map_err(anyhow::Error::from) {
            Err(error) if is_full(&error) => false,
            reserved => reserved.map(|()| true)?,
        };
        let limit = if has_room { wanted } else { pages };
        connection.pragma_update(None, "max_page_count", limit as i64)?;
        Ok(has_room)
    }

    /// The next transaction then starts SQLite's log again, in the blocks that it has.
    pub fn checkpoint(&self) -> anyhow::Result<()> {
        Ok(self.database.0.query_row("PRAGMA wal_checkpoint(RESTART)", [], |_| Ok(()))?)
    }

    fn usage(&self) -> anyhow::Result<Usage> {
        let connection = &self.database.0;
        let rows: i64 =
            connection.query_row("SELECT count(*) FROM headroom", [], |row| row.get(0))?;
        let page_bytes = number(connection, "page_size")?;
        let headroom_bytes = rows as u64 * HEADROOM_ROW_BYTES;
        let free_bytes = number(connection, "freelist_count")? * page_bytes;
        let all_bytes = number(connection, "page_count")? * page_bytes;
        Ok(Usage {
            used_bytes: all_bytes.saturating_sub(free_bytes + headroom_bytes),
            headroom_bytes,
            free_bytes,
        })
    }
}

fn reserve(file: &File, end: u64, spare_bytes: u64) -> io::Result<()> {
    let metadata = file.metadata()?;
    let len = metadata.len();
    let missing_bytes = end.saturating_sub(len.max(metadata.blocks() * 512));
    if missing_bytes > 0 && !rushes_disk::may_have_room(file, missing_bytes + spare_bytes) {
        return Err(io::ErrorKind::StorageFull.into());
    }
    headroom::reserve(file, end).or_else(|error| file.set_len(len).and(Err(error)))
}

pub(super) fn number(connection: &Connection, pragma: &str) -> rusqlite::Result<u64> {
    connection.pragma_query_value(None, pragma, |row| row.get::<_, i64>(0).map(|it| it as u64))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Command;

    use super::*;
    use crate::journal::{Write, database};

    fn apply(pages: &mut Pages, writes: &[Write]) {
        let bytes: u64 = writes.iter().map(Write::bytes).sum();
        pages.change(2 * bytes, |sql| database::apply(sql, writes)).unwrap();
    }

    #[test]
    fn a_guess_at_growth_leaves_room_for_other_writes() {
        let folder = tempfile::tempdir().unwrap();
        let run = |program, arguments: &[&str]| {
            assert!(
                Command::new(program)
                    .args(arguments)
                    .arg(folder.path())
                    .status()
                    .unwrap()
                    .success()
            );
        };
        run("mount", &["-t", "tmpfs", "-o", "size=9m", "none"]);
        let mut written = Vec::new();
        let changed = Pages::open(&folder.path().join("queue.db")).and_then(|mut pages| {
            (1..12).try_for_each(|mebibytes| {
                pages.change(mebibytes << 20, |_| {
                    written.push(fs::write(folder.path().join("other"), vec![1; 3 << 20]));
                    written.push(fs::remove_file(folder.path().join("other")));
                    Ok(())
                })
            })
        });
        run("umount", &["--lazy"]);
        changed.unwrap();
        assert!(written.iter().all(Result::is_ok), "{written:?}");
    }

    #[test]
    fn sending_a_long_queue_needs_little_space_and_then_gives_it_back() {
        for is_of_earlier_release in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("queue.db");
            if is_of_earlier_release {
                let database = Database::open(&path).unwrap();
                database.0.execute_batch("PRAGMA auto_vacuum = NONE; VACUUM").unwrap();
            }
            let mut pages = Pages::open(&path).unwrap();
            pages.database.verify().unwrap().unwrap();
            let bytes = |name| fs::metadata(folder.path().join(name)).unwrap().len();
            for id in 0..400 {
                apply(
                    &mut pages,
                    &[Write::PutSnapshot { id, spooled: false, record: vec![1; 100_000] }],
                );
            }
            for sent in [0..200, 200..390] {
                apply(&mut pages, &sent.map(Write::DeleteSnapshot).collect::<Vec<_>>());
                assert!(bytes("queue.db-wal") < 1 << 20);
            }
            while pages.shrink().unwrap() {}
            assert!(bytes("queue.db") < 2 << 20);
            assert_eq!(pages.database.snapshot(399).unwrap().unwrap().len(), 100_000);
        }
    }
}
