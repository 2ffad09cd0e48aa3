//! Moves writes through the log into the database, and decides what each disk error means.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rusqlite::ffi::{SQLITE_FULL, SQLITE_IOERR_WRITE};

use super::database::Database;
use super::headroom::Headroom;
use super::log::{Log, LogFiles};
use super::reading::DriveRows;
use super::{Write, set_aside};

/// Bounds what a start must replay, and what a fold holds in memory.
const FOLD_AT_BYTES: u64 = 2 << 20;

/// If folding falls this far behind, commits wait for it. The headroom is sized by this: larger
/// generations could fill the disk with no room left to fold them.
const MAX_LOG_BYTES: u64 = FOLD_AT_BYTES + (256 << 10);

const FULL_DISK_RETRY: Duration = Duration::from_millis(250);

pub(super) struct Disk {
    folder: PathBuf,
    logs: LogFiles,
    database: Mutex<Database>,
    /// The last generation of the log that the database holds.
    folded: AtomicU64,
    pub drive_rows: Arc<DriveRows>,
    pub headroom: Headroom,
    pub set_aside_folder: Option<PathBuf>,
}

impl Disk {
    pub fn open(folder: &Path, headroom: Headroom) -> anyhow::Result<(Self, Log)> {
        let open = || {
            // Starting afresh would disown the log and every staged file, and so delete them.
            let has_bytes = |name| fs::metadata(folder.join(name)).is_ok_and(|file| file.len() > 0);
            let was_used = has_bytes("queue.log0") || has_bytes("queue.log1");
            ensure!(has_bytes("queue.db") || !was_used, "queue.db is missing or empty");
            let database = Database::open(&folder.join("queue.db"))?;
            let (salt, folded) = database.log_state()?;
            let has_logs =
                ["queue.log0", "queue.log1"].iter().all(|name| folder.join(name).exists());
            ensure!(has_logs || folded == 0, "queue.log0 or queue.log1 is missing");
            let logs = LogFiles::create(folder, salt)?;
            ensure!(
                logs.newest_generation()? <= folded + 2,
                "queue.db is older than its log; queue.db-wal may be lost or damaged"
            );
            // A new journal or staging folder must keep its name through a power cut.
            File::open(folder)?.sync_all()?;
            let mut set_aside_folder = None;
            for generation in folded + 1..=folded + 2 {
                if let Some(log) = logs.with_broken_end(generation, database.has_end_marks()?)? {
                    set_aside_folder = Some(set_aside::keep_log(folder, generation, &log));
                }
            }
            let disk = Self {
                folder: folder.into(),
                logs,
                database: database.into(),
                folded: folded.into(),
                drive_rows: DriveRows::new(Database::open(&folder.join("queue.db"))?).into(),
                headroom,
                set_aside_folder,
            };
            // Both files may be in use, and a torn frame must never be written after.
            let take_over = || {
                disk.try_fold_through(folded + 2)?;
                anyhow::Ok(disk.database.lock().finish_upgrade()?)
            };
            while let Err(error) = take_over() {
                if !is_full(&error) {
                    return Err(error);
                }
                ensure!(
                    disk.headroom.spend(),
                    "the disk is full: free some space, and start again"
                );
            }
            let log = disk.logs.start(folded + 3)?;
            anyhow::Ok((disk, log))
        };
        open().with_context(|| unreadable(folder))
    }

    pub fn read<T>(&self, read: impl FnOnce(&Database) -> anyhow::Result<T>) -> anyhow::Result<T> {
        read(&self.database.lock()).with_context(|| unreadable(&self.folder))
    }

    /// An id is reused only after a restart, so whichever copy is found has the right bytes.
    pub fn snapshot(&self, id: u64, log: &Mutex<Log>) -> anyhow::Result<Vec<u8>> {
        if let Some(record) = self.database.lock().snapshot(id)? {
            return Ok(record);
        }
        // While this is held, neither file is written or reused.
        let log = log.lock();
        for generation in self.folded.load(SeqCst) + 1..=log.generation {
            for write in self.logs.read(generation)? {
                if let Write::PutSnapshot { id: found, record, .. } = write
                    && found == id
                {
                    return Ok(record);
                }
            }
        }
        self.database.lock().snapshot(id)?.context("its record is missing")
    }

    pub fn commit(self: &Arc<Self>, log: &mut Log, writes: &[Write]) {
        if log.len > MAX_LOG_BYTES {
            self.persist(|| self.try_fold_through(log.generation - 1));
        }
        if log.len > FOLD_AT_BYTES && self.folded.load(SeqCst) + 1 == log.generation {
            let (disk, full) = (self.clone(), log.generation);
            *log = self.persist(|| Ok(self.logs.start(full + 1)?));
            thread::spawn(move || disk.persist(|| disk.try_fold_through(full)));
        }
        self.persist(|| Ok(log.write(writes)?));
        log.sync().unwrap_or_else(|error| self.stop(error));
    }

    /// Folds the log that is in use too, so that the saves which it says were sent give up their space.
    pub fn reclaim(&self, log: &mut Log) {
        match self.try_fold_through(log.generation) {
            Ok(()) => *log = self.persist(|| Ok(self.logs.start(log.generation + 1)?)),
            Err(error) if is_full(&error) => _ = self.headroom.spend(),
            Err(error) => self.stop(error),
        }
    }

    fn try_fold_through(&self, last: u64) -> anyhow::Result<()> {
        let mut database = self.database.lock();
        let mut writes = Vec::new();
        let generations = self.folded.load(SeqCst) + 1..=last;
        for generation in generations.clone() {
            writes.append(&mut self.logs.read(generation)?);
        }
        if !generations.is_empty() {
            database.fold(&writes, last)?;
            self.folded.store(last, SeqCst);
            self.drive_rows.note_folded(&writes);
        }
        match database.give_back_space().map_err(anyhow::Error::from) {
            Err(error) if is_full(&error) => Ok(()),
            shrunk => shrunk,
        }
    }

    /// Waits out a full disk.
    fn persist<T>(&self, mut attempt: impl FnMut() -> anyhow::Result<T>) -> T {
        loop {
            match attempt() {
                Ok(done) => return done,
                Err(error) if !is_full(&error) => self.stop(error),
                Err(_) if self.headroom.spend() => {}
                Err(_) => thread::sleep(FULL_DISK_RETRY),
            }
        }
    }

    /// After a failed sync the kernel may call lost pages clean, so a retry proves nothing. Only a
    /// restart, which reads the disk afresh, can tell what was kept.
    fn stop(&self, error: impl Display) -> ! {
        tracing::error!(
            "cannot write the queue in {}: {error:#}; check the disk",
            self.folder.display()
        );
        std::process::abort();
    }
}

/// SQLite reports a spent quota as any other failed write. Unlike a failed sync, that is safe to retry.
fn is_full(error: &anyhow::Error) -> bool {
    let in_database = error.downcast_ref().and_then(rusqlite::Error::sqlite_error);
    let in_log = error.downcast_ref().map(std::io::Error::kind);
    in_database.is_some_and(|it| matches!(it.extended_code.get(), SQLITE_FULL | SQLITE_IOERR_WRITE))
        || matches!(in_log, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

fn unreadable(folder: &Path) -> String {
    format!(
        "cannot read the queue in {}; keep a copy of that folder, and check the disk",
        folder.display()
    )
}

#[cfg(test)]
mod tests {
    use rusqlite::ffi::SQLITE_IOERR_FSYNC;

    use super::*;

    #[test]
    fn a_write_past_a_quota_is_waited_out_and_a_failed_sync_is_not() {
        let failure = |code| rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(code), None);
        assert!(is_full(&failure(SQLITE_IOERR_WRITE).into()));
        assert!(!is_full(&failure(SQLITE_IOERR_FSYNC).into()));
    }
}
