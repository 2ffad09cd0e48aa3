//! The one owner of the workstation's durable records: its queue, view, pins and small saves.
//!
//! Writes are committed to the `log` in the order given, many to a sync. A crash loses a suffix of
//! them, and never one that [`Journal::durable`] has returned for. Each full log is folded into the
//! `database` in the background; by then most of its saves have been sent, and cancel out.

pub(crate) mod copying;
mod cut_off;
#[cfg(test)]
mod damage_tests;
mod database;
mod disk;
mod headroom;
mod in_place;
mod log;
mod pages;
mod reading;
mod salvage;
mod seal;
pub(crate) mod set_aside;
#[cfg(test)]
mod tests;

use std::io;
use std::mem::take;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rushes_drive::StoredRows;
use rushes_staging::Staging;
use tokio::sync::watch;
use tokio::time::timeout;

pub(crate) use database::{MAX_WRITE_BYTES, Row, Table, Write};
use disk::Disk;
pub(crate) use headroom::Claim;
use headroom::Headroom;
use log::Log;

/// Writes that nobody waits for stay in memory this long, or at most twice that, in the hope of sharing a sync.
const MAX_LAZY_DELAY: Duration = Duration::from_millis(10);

const FULL_DISK_RETRY: Duration = Duration::from_millis(250);

pub(crate) struct Journal {
    disk: Arc<Disk>,
    /// Held for the whole of a commit, which keeps commits in order.
    log: Mutex<Log>,
    /// Held by the one thread outside the runtime that may wait for the log.
    callers_turn: Mutex<()>,
    pending: Mutex<Pending>,
    wake_committer: Condvar,
    /// The last durable mark.
    committed: watch::Sender<u64>,
    /// The last commit found no room, even in the headroom. Its writes are still pending.
    is_stalled: watch::Sender<bool>,
}

#[derive(Default)]
struct Pending {
    writes: Vec<Write>,
    beforehand: Vec<Box<dyn FnOnce() + Send>>,
    /// Each with the mark that it waits for, in order.
    afterwards: Vec<(u64, Box<dyn FnOnce() + Send>)>,
    /// Counts appends; a value of it is a mark.
    appended: u64,
    /// The last mark that a commit has started on.
    taken: u64,
    /// When the committing thread must next commit, and run what is waiting.
    due: Option<Instant>,
    /// The last mark that is due by then. Later writes have their own delay.
    due_mark: u64,
    is_closed: bool,
}

impl Journal {
    pub fn open(folder: &Path, staging: Arc<Staging>) -> anyhow::Result<Arc<Self>> {
        let (disk, log) = Disk::open(folder, Headroom::new(folder, staging))?;
        let journal = Arc::new(Self {
            disk: disk.into(),
            log: log.into(),
            callers_turn: Mutex::default(),
            pending: Mutex::default(),
            wake_committer: Condvar::new(),
            committed: watch::Sender::new(0),
            is_stalled: watch::Sender::new(false),
        });
        let committer = journal.clone();
        std::thread::Builder::new().name("journal".into()).spawn(move || committer.run())?;
        Ok(journal)
    }

    pub fn headroom(&self) -> &Headroom {
        &self.disk.headroom
    }

    /// Set if this start found damage or a broken commit: where the files that nothing claims must go.
    pub fn set_aside_folder(&self) -> Option<&Path> {
        self.disk.set_aside_folder.as_deref()
    }

    /// Whatever the drive shows to these must then be appended.
    pub fn drive_rows(&self) -> Arc<dyn StoredRows> {
        self.disk.drive_rows.clone()
    }

    /// As the last run left them. For start-up only.
    pub fn rows(&self, table: Table) -> anyhow::Result<Vec<Row>> {
        self.disk.read(|database| database.rows(table))
    }

    /// As the last run left them. For start-up only.
    pub fn snapshots(&self) -> anyhow::Result<Vec<(u64, bool)>> {
        self.disk.read(|database| database.snapshots())
    }

    /// The record of a snapshot that is durable. `InvalidData` if it is damaged or missing.
    pub fn snapshot(&self, id: u64) -> io::Result<Vec<u8>> {
        self.disk.snapshot(id)
    }

    /// The writes of one call are committed together. Returns a mark that covers them.
    pub fn append(&self, writes: impl IntoIterator<Item = Write>) -> u64 {
        let mut pending = self.pending.lock();
        let earlier = pending.writes.len();
        pending.writes.extend(writes);
        self.headroom().note_appended(&pending.writes[earlier..]);
        pending.appended += 1;
        self.commit_within(&mut pending, MAX_LAZY_DELAY);
        pending.appended
    }

    /// Runs `beforehand` ahead of the next commit, which will be soon. It holds that commit up.
    pub fn beforehand(&self, beforehand: impl FnOnce() + Send + 'static) {
        self.pending.lock().beforehand.push(Box::new(beforehand));
        self.append([]);
    }

    /// Runs `afterwards` soon after everything appended so far is durable.
    pub fn afterwards(&self, afterwards: impl FnOnce() + Send + 'static) {
        let pending = &mut *self.pending.lock();
        pending.afterwards.push((pending.appended, Box::new(afterwards)));
        self.commit_within(pending, MAX_LAZY_DELAY);
    }

    /// Covers every write appended so far.
    pub fn mark(&self) -> u64 {
        self.pending.lock().appended
    }

    pub async fn durable(&self, mark: u64) {
        // A thread outside the runtime is waiting for just this, and committing on it saves two
        // wake-ups. Only one such thread is ever held up.
        if !self.is_durable(mark)
            && tokio::task::try_id().is_none()
            && let Some(_turn) = self.callers_turn.try_lock()
            && let Some(log) = self.log.try_lock_for(MAX_LAZY_DELAY)
        {
            self.commit_through(mark, log);
        }
        if !self.is_durable(mark) {
            self.durable_within(mark, Duration::ZERO).await;
        }
    }

    /// As [`Self::durable`], for a program: it gets ENOSPC rather than wait for room.
    pub async fn durable_unless_full(&self, mark: u64) -> io::Result<()> {
        if self.is_durable(mark) {
            return Ok(());
        }
        let mut is_stalled = self.is_stalled.subscribe();
        tokio::select! {
            biased;
            () = self.durable(mark) => Ok(()),
            _ = is_stalled.wait_for(|&it| it) => Err(rustix::io::Errno::NOSPC.into()),
        }
    }

    /// As [`Self::durable`], but for `patience` it hopes to share the sync of another commit.
    pub async fn durable_within(&self, mark: u64, patience: Duration) {
        let mut committed = self.committed.subscribe();
        let mut is_committed = pin!(async {
            committed
                .wait_for(|&count| count >= mark)
                .await
                .map(drop)
                .expect("this holds the sender")
        });
        if patience.is_zero() || timeout(patience, &mut is_committed).await.is_err() {
            self.hasten(mark);
            is_committed.await;
        }
    }

    /// Gives up only if the disk is full and the journal is closed.
    pub fn durable_blocking(&self, mark: u64) {
        while !self.commit_through(mark, self.log.lock()) && !self.pending.lock().is_closed {
            std::thread::sleep(FULL_DISK_RETRY);
        }
    }

    /// One attempt, on this thread. The journal's own may be busy deleting what has been sent.
    pub fn commit_blocking(&self) {
        self.commit_through(self.mark(), self.log.lock());
    }

    /// Starts the commit now, without waiting for it.
    pub fn hasten(&self, mark: u64) {
        let mut pending = self.pending.lock();
        if mark > pending.taken {
            self.commit_within(&mut pending, Duration::ZERO);
        }
    }

    /// Frees the disk space of what has been deleted. It blocks, and holds commits up for one fold.
    /// Returns false if a commit was in the way.
    pub fn reclaim(&self) -> bool {
        let Some(mut log) = self.log.try_lock_for(MAX_LAZY_DELAY) else { return false };
        self.disk.empty_log(&mut log);
        drop(log);
        self.disk.restore_room();
        true
    }

    /// Leaves nothing of the deleted rows in its files. It blocks, and holds commits up.
    pub fn erase_deleted(&self) -> anyhow::Result<()> {
        self.commit_blocking();
        let erased = self.disk.erase_deleted(&mut self.log.lock());
        self.disk.restore_room();
        erased
    }

    pub fn close(&self) {
        self.pending.lock().is_closed = true;
        self.wake_committer.notify_one();
        self.durable_blocking(self.mark());
    }

    fn is_durable(&self, mark: u64) -> bool {
        *self.committed.borrow() >= mark
    }

    fn commit_within(&self, pending: &mut Pending, delay: Duration) {
        let due = Instant::now() + delay;
        if pending.due.is_none() || delay.is_zero() {
            pending.due_mark = pending.appended;
        }
        if pending.due.is_none_or(|already| due < already) {
            pending.due = Some(due);
            self.wake_committer.notify_one();
        }
    }

    fn run(&self) {
        let mut pending = self.pending.lock();
        while !pending.is_closed {
            match pending.due {
                None => self.wake_committer.wait(&mut pending),
                Some(due) if due > Instant::now() => {
                    _ = self.wake_committer.wait_until(&mut pending, due)
                }
                Some(_) => {
                    pending.due = None;
                    // In a stream of saves the programs' own commits have covered what was due.
                    let committed = *self.committed.borrow();
                    let mark =
                        if committed >= pending.due_mark { committed } else { pending.appended };
                    let ready = pending.afterwards.partition_point(|it| it.0 <= mark);
                    let afterwards = Vec::from_iter(pending.afterwards.drain(..ready));
                    if mark < pending.appended {
                        self.commit_within(&mut pending, MAX_LAZY_DELAY);
                    }
                    MutexGuard::unlocked(&mut pending, || {
                        self.durable_blocking(mark);
                        match self.is_durable(mark) {
                            true => afterwards.into_iter().for_each(|(_, run)| run()),
                            // Even dropping them could delete files that the next start needs.
                            false => std::mem::forget(afterwards),
                        }
                    });
                }
            }
        }
    }

    /// Returns false if there is no room.
    fn commit_through(&self, mark: u64, mut log: MutexGuard<Log>) -> bool {
        if self.is_durable(mark) {
            return true;
        }
        let (beforehand, mut writes, appended) = {
            let pending = &mut *self.pending.lock();
            pending.taken = pending.appended;
            (take(&mut pending.beforehand), take(&mut pending.writes), pending.appended)
        };
        beforehand.into_iter().for_each(|run| run());
        let is_committed = self.disk.commit(&mut log, &mut writes);
        if is_committed {
            self.committed.send_replace(appended);
        } else {
            let pending = &mut *self.pending.lock();
            pending.writes.splice(..0, writes);
            self.commit_within(pending, FULL_DISK_RETRY);
        }
        self.is_stalled
            .send_if_modified(|was| std::mem::replace(was, !is_committed) == is_committed);
        is_committed
    }
}
