//! Moves writes through the log into the database, and decides what each disk error means.

use std::collections::VecDeque;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;

use anyhow::{Context, ensure};
use parking_lot::{Mutex, MutexGuard};
use rushes_disk::stalls;
use rusqlite::ffi::{SQLITE_FULL, SQLITE_IOERR_WRITE};
use rustix::io::Errno;

use super::database::{self, Database};
use super::headroom::Headroom;
use super::log::{Log, LogFiles};
use super::pages::Pages;
use super::reading::DriveRows;
use super::{Write, in_place, salvage, set_aside};

/// Bounds what a start must replay, and what a fold holds in memory.
const FOLD_AT_BYTES: u64 = 2 << 20;

/// If folding falls this far behind, commits wait for it. The headroom is sized by this: larger
/// generations could fill the disk with no room left to fold them.
const MAX_LOG_BYTES: u64 = FOLD_AT_BYTES + (256 << 10);

/// Rows split pages. Too little only makes a fold go in parts.
const GROWTH_PER_BYTE: u64 = 4;

/// Earlier releases kept their headroom in this file.
const OLD_HEADROOM_FILE: &str = "headroom";

pub(super) struct Disk {
    folder: Arc<Path>,
    logs: LogFiles,
    pages: Mutex<Pages>,
    /// The last generation of the log that the database holds.
    folded: AtomicU64,
    /// The commits since, with their generations. A fold never depends on reading the log back.
    unfolded: Mutex<VecDeque<(u64, Arc<Vec<Write>>)>>,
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
            let _ = fs::remove_file(folder.join(OLD_HEADROOM_FILE));
            for name in ["queue.db", "queue.db-wal", "queue.log0", "queue.log1"] {
                rushes_disk::read_afresh(&folder.join(name))?;
            }
            in_place::ensure(folder, &["queue.db", "queue.db-wal"]);
            let pages = salvage::open_sound(folder)?;
            let database = &pages.database;
            let (salt, folded) = database.log_state()?;
            let has_logs =
                ["queue.log0", "queue.log1"].iter().all(|name| folder.join(name).exists());
            ensure!(has_logs || folded == 0, "queue.log0 or queue.log1 is missing");
            in_place::ensure(folder, &["queue.log0", "queue.log1"]);
            let logs = LogFiles::create(folder, salt)?;
            ensure!(
                logs.newest_generation()? <= folded + 2,
                "queue.db is older than its log; queue.db-wal may be lost or damaged"
            );
            // A new journal or staging folder must keep its name through a power cut.
            File::open(folder)?.sync_all()?;
            let (mut set_aside_folder, mut unfolded) =
                (set_aside::unfinished(folder).next(), VecDeque::new());
            for generation in folded + 1..=folded + 2 {
                let replay = logs.replay(generation, database.version()?)?;
                if let Some(log) = replay.damaged {
                    // A small save's bytes are in the log.
                    let aside = set_aside::begin(folder, &generation.to_string());
                    set_aside::keep(set_aside_folder.insert(aside), "log", &log);
                }
                unfolded.push_back((generation, replay.writes.into()));
            }
            let for_reading = Database::open(&folder.join("queue.db"))?;
            database.keep_log_at_close().and(for_reading.keep_log_at_close())?;
            let disk = Self {
                folder: folder.into(),
                logs,
                pages: pages.into(),
                folded: folded.into(),
                unfolded: unfolded.into(),
                drive_rows: DriveRows::new(for_reading).into(),
                headroom,
                set_aside_folder,
            };
            // Both files may be in use, and a torn frame must never be written after.
            disk.pages.lock().checkpoint()?;
            disk.try_fold_through(folded + 2)?;
            disk.logs.mark_unused()?;
            in_place::pad(folder, &["queue.log0", "queue.log1"])?;
            disk.pages.lock().database.finish_upgrade()?;
            disk.restore_room();
            let log = disk.logs.start(folded + 3)?;
            anyhow::Ok((disk, log))
        };
        open().map_err(|error| match is_full(&error) {
            true => error.context(format!(
                "the disk of {} is full; free some space, and start again",
                folder.display()
            )),
            false => error.context(unreadable(folder)),
        })
    }

    pub fn read<T>(&self, read: impl FnOnce(&Database) -> anyhow::Result<T>) -> anyhow::Result<T> {
        read(&self.pages.lock().database).with_context(|| unreadable(&self.folder))
    }

    /// `InvalidData` if the record is damaged or missing.
    pub fn snapshot(&self, id: u64) -> io::Result<Vec<u8>> {
        // A commit leaves these only once the database has it.
        for write in self.unfolded.lock().iter().flat_map(|(_, writes)| writes.iter()).rev() {
            if let Write::PutSnapshot { id: found, record, .. } = write
                && *found == id
            {
                return Ok(record.clone());
            }
        }
        let found = self.pages.lock().database.snapshot(id);
        found.and_then(|record| record.context("its record is missing")).map_err(
            |error| match error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code) {
                // SQLite calls a page that the disk fails to read corrupt, and that may pass.
                Some(
                    rusqlite::ErrorCode::SystemIoFailure | rusqlite::ErrorCode::DatabaseCorrupt,
                ) => Errno::IO.into(),
                _ => io::Error::new(ErrorKind::InvalidData, error),
            },
        )
    }

    /// Takes the writes. Returns false, having taken and written nothing, if there is no room.
    pub fn commit(self: &Arc<Self>, log: &mut Log, writes: &mut Vec<Write>) -> bool {
        stalls::timed(&self.folder, stalls::USUAL_ACCESS, || self.write_and_sync(log, writes))
    }

    fn write_and_sync(self: &Arc<Self>, log: &mut Log, writes: &mut Vec<Write>) -> bool {
        if log.len > MAX_LOG_BYTES {
            self.unless_short(self.try_fold_through(log.generation - 1));
        }
        if log.len > FOLD_AT_BYTES && self.folded.load(SeqCst) + 1 == log.generation {
            let (disk, full) = (self.clone(), log.generation);
            if let Some(next) = self.unless_short(self.logs.start(full + 1)) {
                *log = next;
                thread::spawn(move || disk.fold_in_background(full));
            }
        }
        let is_written = self.unless_short(log.write(writes)).is_some() || {
            self.empty_log(log);
            self.unless_short(log.write(writes)).is_some()
        };
        if is_written {
            log.sync().unwrap_or_else(|error| self.stop(error));
            self.headroom.note_committed(writes);
            self.unfolded.lock().push_back((log.generation, std::mem::take(writes).into()));
        }
        is_written
    }

    /// Folds the log that is in use too, so that the saves which it says were sent give up their space.
    pub fn empty_log(&self, log: &mut Log) {
        // Folding it ends a generation, so the next must be ready first.
        let is_needed = log.len > 0 || self.folded.load(SeqCst) + 1 < log.generation;
        if is_needed
            && let Some(next) = self.unless_short(self.logs.start(log.generation + 1))
            && self.unless_short(self.try_fold_through(log.generation)).is_some()
        {
            *log = next;
        }
    }

    pub fn erase_deleted(&self, log: &mut Log) -> anyhow::Result<()> {
        for _each_file in 0..2 {
            let next = self.logs.start(log.generation + 1)?;
            self.try_fold_through(log.generation)?;
            *log = next;
            log.blank_all()?;
        }
        self.pages.lock().rewrite()
    }

    /// Makes the headroom whole if it can, and then gives the disk whatever else is free.
    pub fn restore_room(&self) {
        let is_whole = self.restore_headroom();
        let mut pages = self.pages.lock();
        while is_whole && self.unless_short(pages.shrink()) == Some(true) {
            MutexGuard::bump(&mut pages);
        }
        self.note_owned(&pages);
    }

    fn restore_headroom(&self) -> bool {
        let mut pages = self.pages.lock();
        let is_whole = self.unless_short(self.logs.reserve_room()).is_some()
            && self.unless_short(pages.restore_headroom()) == Some(true);
        self.headroom.set_spent(!is_whole);
        self.note_owned(&pages);
        is_whole
    }

    fn fold_in_background(&self, last: u64) {
        self.unless_short(self.try_fold_through(last));
        let is_mostly_free = self.unless_short(self.pages.lock().is_mostly_free());
        match is_mostly_free {
            Some(true) => self.restore_room(),
            _ => drop(self.restore_headroom()),
        }
    }

    /// A fold that stops part way is repeated from its start, to the same effect.
    fn try_fold_through(&self, last: u64) -> anyhow::Result<()> {
        let mut pages = self.pages.lock();
        if self.folded.load(SeqCst) >= last {
            return Ok(());
        }
        let is_due = |(generation, _): &&(u64, _)| *generation <= last;
        let commits = Vec::from_iter(self.unfolded.lock().iter().take_while(is_due).cloned());
        let writes = commits.iter().flat_map(|(_, writes)| writes.iter());
        self.fold_in_parts(&mut pages, &database::net_effect(writes), last)?;
        self.unfolded.lock().drain(..commits.len());
        self.folded.store(last, SeqCst);
        self.unless_short(pages.forget_last_change());
        self.note_owned(&pages);
        for (_, writes) in &commits {
            self.drive_rows.note_folded(writes);
            self.headroom.note_folded(writes);
        }
        Ok(())
    }

    /// In one transaction, unless the disk has room only for smaller ones.
    fn fold_in_parts(
        &self,
        pages: &mut Pages,
        mut writes: &[&Write],
        last: u64,
    ) -> anyhow::Result<()> {
        let mut part_len = writes.len();
        loop {
            let (part, rest) = writes.split_at(part_len.min(writes.len()));
            let bytes: u64 = part.iter().map(|write| write.bytes()).sum();
            let folded = pages.change(GROWTH_PER_BYTE * bytes, |sql| {
                database::apply(sql, part.iter().copied())?;
                if rest.is_empty() { database::mark_folded(sql, last) } else { Ok(()) }
            });
            match folded {
                Ok(()) if rest.is_empty() => return Ok(()),
                Ok(()) => (writes, part_len) = (rest, 2 * part.len()),
                Err(error) if !is_full(&error) => return Err(error),
                Err(_) if part.len() > 1 => part_len = part.len() / 2,
                Err(error) => {
                    self.headroom.set_spent(true);
                    if !pages.spend_headroom()? {
                        return Err(error);
                    }
                }
            }
        }
    }

    fn note_owned(&self, pages: &Pages) {
        self.headroom.note_owned(self.unless_short(pages.owned_bytes()).unwrap_or(0));
    }

    /// `None` for a shortage of room or of descriptors, which may pass.
    fn unless_short<T>(&self, result: Result<T, impl Into<anyhow::Error>>) -> Option<T> {
        match result.map_err(Into::into) {
            Ok(done) => return Some(done),
            Err(error) if is_full(&error) => self.headroom.set_spent(true),
            Err(error) if lacks_descriptors(&error) => {
                tracing::debug!(%error, "the queue must wait")
            }
            Err(error) => self.stop(error),
        }
        None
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
pub(super) fn is_full(error: &anyhow::Error) -> bool {
    let in_database = error.downcast_ref().and_then(rusqlite::Error::sqlite_error);
    let in_log = error.downcast_ref().map(io::Error::kind);
    in_database.is_some_and(|it| matches!(it.extended_code.get(), SQLITE_FULL | SQLITE_IOERR_WRITE))
        || matches!(in_log, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

fn lacks_descriptors(error: &anyhow::Error) -> bool {
    let errno = error.downcast_ref().and_then(Errno::from_io_error);
    matches!(errno, Some(Errno::MFILE | Errno::NFILE))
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
