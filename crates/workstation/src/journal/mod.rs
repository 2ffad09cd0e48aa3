//! The one owner of the workstation's durable records: its queue, view, pins and small saves.
//!
//! Writes are committed in the order given, many to a sync. A crash loses a suffix of them, and
//! never one that [`Journal::durable`] has returned for.

mod database;
mod headroom;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::{Condvar, Mutex};
use rushes_staging::Staging;
use tokio::sync::watch;

use database::Database;
pub(crate) use database::{Row, Table, Write};
use headroom::Headroom;

/// Writes that nobody waits for stay in memory this long, in the hope of sharing a sync.
const MAX_LAZY_DELAY: Duration = Duration::from_millis(10);

const FULL_DISK_RETRY: Duration = Duration::from_millis(250);

pub(crate) struct Journal {
    path: PathBuf,
    /// Held for the whole of a commit, which keeps commits in order.
    database: Mutex<Database>,
    pending: Mutex<Pending>,
    wake_committer: Condvar,
    /// The last durable mark.
    committed: watch::Sender<u64>,
    pub headroom: Headroom,
}

#[derive(Default)]
struct Pending {
    writes: Vec<Write>,
    afterwards: Vec<Box<dyn FnOnce() + Send>>,
    /// Counts appends; a value of it is a mark.
    appended: u64,
    /// The last mark that a commit has started on.
    taken: u64,
    due: Option<Instant>,
    is_closed: bool,
}

impl Journal {
    pub fn open(folder: &Path, staging: Arc<Staging>) -> anyhow::Result<Arc<Self>> {
        let path = folder.join("queue.db");
        let journal = Arc::new(Self {
            database: Database::open(&path).with_context(|| unreadable(&path))?.into(),
            path,
            pending: Mutex::default(),
            wake_committer: Condvar::new(),
            committed: watch::Sender::new(0),
            headroom: Headroom::new(folder.join("headroom"), staging),
        });
        let committer = journal.clone();
        std::thread::Builder::new().name("journal".into()).spawn(move || committer.run())?;
        Ok(journal)
    }

    pub fn rows(&self, table: Table) -> anyhow::Result<Vec<Row>> {
        self.database.lock().rows(table).with_context(|| unreadable(&self.path))
    }

    pub fn snapshots(&self) -> anyhow::Result<Vec<(u64, bool)>> {
        self.database.lock().snapshots().with_context(|| unreadable(&self.path))
    }

    pub fn snapshot(&self, id: u64) -> anyhow::Result<Vec<u8>> {
        self.database.lock().snapshot(id)
    }

    /// The writes of one call are committed together. Returns a mark that covers them.
    pub fn append(&self, writes: impl IntoIterator<Item = Write>) -> u64 {
        self.append_to(&mut self.pending.lock(), writes)
    }

    /// Runs `afterwards` once everything appended so far is durable. It must not wait for the journal.
    pub fn afterwards(&self, afterwards: impl FnOnce() + Send + 'static) {
        let mut pending = self.pending.lock();
        if self.is_durable(pending.appended) {
            drop(pending);
            return afterwards();
        }
        pending.afterwards.push(Box::new(afterwards));
        // The writes may already be in a commit that is under way, so this counts as one more.
        pending.appended += 1;
        self.commit_within(&mut pending, MAX_LAZY_DELAY);
    }

    /// Covers every write appended so far.
    pub fn mark(&self) -> u64 {
        self.pending.lock().appended
    }

    pub fn is_durable(&self, mark: u64) -> bool {
        *self.committed.borrow() >= mark
    }

    pub async fn durable(&self, mark: u64) {
        if !self.is_durable(mark) {
            self.hasten(mark);
            let mut committed = self.committed.subscribe();
            committed.wait_for(|&count| count >= mark).await.expect("this holds the sender");
        }
    }

    /// Starts the commit now, without waiting for it.
    pub fn hasten(&self, mark: u64) {
        let mut pending = self.pending.lock();
        if mark > pending.taken {
            self.commit_within(&mut pending, Duration::ZERO);
        }
    }

    /// As [`durable`](Self::durable), but commits on this thread, which saves two wake-ups.
    pub fn durable_blocking(&self, mark: u64) {
        if !self.is_durable(mark) {
            self.commit_through(mark);
        }
    }

    pub fn close(&self) {
        self.pending.lock().is_closed = true;
        self.wake_committer.notify_one();
        self.durable_blocking(self.mark());
    }

    fn append_to(&self, pending: &mut Pending, writes: impl IntoIterator<Item = Write>) -> u64 {
        pending.writes.extend(writes);
        pending.appended += 1;
        self.commit_within(pending, MAX_LAZY_DELAY);
        pending.appended
    }

    fn commit_within(&self, pending: &mut Pending, delay: Duration) {
        let due = Instant::now() + delay;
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
                    self.wake_committer.wait_until(&mut pending, due);
                }
                Some(_) => parking_lot::MutexGuard::unlocked(&mut pending, || {
                    self.commit_through(self.mark())
                }),
            }
        }
    }

    fn commit_through(&self, mark: u64) {
        let mut database = self.database.lock();
        if self.is_durable(mark) {
            return;
        }
        let (writes, afterwards, appended) = {
            let pending = &mut *self.pending.lock();
            (pending.due, pending.taken) = (None, pending.appended);
            let writes = std::mem::take(&mut pending.writes);
            (writes, std::mem::take(&mut pending.afterwards), pending.appended)
        };
        while let Err(error) = database.commit(&writes) {
            // After any other failure, a failed sync above all, the kernel may call lost pages
            // clean. Only a restart, which reads the disk afresh, can tell what was kept.
            if error.sqlite_error_code() != Some(rusqlite::ErrorCode::DiskFull) {
                tracing::error!("cannot write {}: {error}; check the disk", self.path.display());
                std::process::abort();
            }
            if !self.headroom.spend() {
                std::thread::sleep(FULL_DISK_RETRY);
            }
        }
        self.committed.send_replace(appended);
        drop(database);
        afterwards.into_iter().for_each(|run| run());
    }
}

fn unreadable(path: &Path) -> String {
    format!(
        "cannot read the queue {}; keep a copy of its folder, and check the disk",
        path.display()
    )
}
