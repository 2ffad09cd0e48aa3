//! The Raft log and vote, in a redb file of their own.
//!
//! One thread owns every write. It takes all that is waiting into one transaction, so concurrent
//! appends share a sync. New entries are readable from memory at once, which lets the leader send
//! them while it syncs. A crash loses only what was never reported as flushed.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use rushes_format::codec;
use rushes_hub_api::Standing;
use serde::{Deserialize, Serialize};

use super::checksum::{self, REMEDY};
use super::disk_file::DiskFile;
use super::types::{LogEntry, LogId, ReplicaId, Types, Vote, entry_bytes, io_error, on_disk};
use crate::witness::Bookmark;

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const HEADER: TableDefinition<(), &[u8]> = TableDefinition::new("header");

/// Starts a row that ends in a checksum. A row of version 1 is a bare record.
const ROW_VERSION: u8 = 2;

const SLOW_SYNC: Duration = Duration::from_millis(500);
/// A candidate, a voter and then the new leader each sync a vote. The range keeps rivals apart.
const SYNCS_PER_ELECTION: Range<f64> = 4.0..8.0;
const MAX_ELECTION: Duration = Duration::from_secs(30);
const PAGE_CACHE_BYTES: usize = 16 << 20;
/// Flushed entries stay in memory up to this size, for followers and the state machine to read.
const RECENT_BYTES: usize = 16 << 20;
/// One append message ends with the entry that passes this size.
pub const APPEND_BYTES: usize = 1 << 20;
/// Purged entries are deleted a few at a time, so that no commit waits behind a large deletion.
const MAX_DELETIONS_PER_COMMIT: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    /// The replica that this log belongs to.
    pub owner: ReplicaId,
    /// Drawn by `init` and by a restore. Replicas of different generations ignore each other.
    pub generation: Option<u64>,
    /// See [`Standing::rank`].
    #[serde(default)]
    pub rank: u64,
    /// What showed this replica that it was outdated.
    #[serde(default)]
    pub later: Option<Standing>,
    /// Its log is not the hub's, although it is of the hub's generation.
    #[serde(default)]
    pub is_forked: bool,
    /// It has stopped in order to take the bucket's history.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_short_of_bucket: bool,
    /// The address of the store that showed it so, if its own state lacks that store.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unknown_store: Option<String>,
    /// The bucket has at least this much of the log.
    #[serde(default)]
    pub recorded: Bookmark,
    /// Leases may have been granted or renewed that this replica knows nothing of.
    #[serde(default)]
    pub withholds_locks: bool,
    /// The last change of voters that was applied. The state file lacks it for as long as the bucket does.
    #[serde(default)]
    pub membership: Option<LogId>,
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
}

/// The log as readers see it, which is ahead of the disk by the writes in the queue.
#[derive(Default)]
struct Tail {
    header: Header,
    last: Option<LogId>,
    recent: BTreeMap<u64, LogEntry>,
    recent_bytes: usize,
    appended_bytes: u64,
    election_ends: Option<Instant>,
}

enum Write {
    Append(Vec<LogEntry>),
    TruncateFrom(u64),
    Header(Box<Header>),
}

struct Shared {
    database: Database,
    tail: Mutex<Tail>,
    is_only_copy: AtomicBool,
    #[cfg(test)]
    sync_delay: Mutex<Duration>,
}

#[derive(Clone)]
pub struct LogStore {
    shared: Arc<Shared>,
    writer: Arc<Writer>,
}

/// Raft bounds the queue: it holds only uncommitted entries, and one vote or truncation.
struct Writer {
    queue: Option<mpsc::Sender<(Write, IOFlushed<Types>)>>,
    thread: Option<std::thread::JoinHandle<()>>,
}

impl Drop for Writer {
    /// Waits for the thread, so that the file can be opened again as soon as the log is dropped.
    fn drop(&mut self) {
        self.queue = None;
        let _ = self.thread.take().map(|thread| thread.join());
    }
}

impl LogStore {
    pub fn open(path: &Path, owner: ReplicaId) -> Result<Self> {
        let database = DiskFile::open(path)?.into_database(PAGE_CACHE_BYTES)?;
        let tail = Mutex::new(load(&database, owner)?);
        let shared = Arc::new(Shared {
            database,
            tail,
            is_only_copy: true.into(),
            #[cfg(test)]
            sync_delay: Mutex::default(),
        });
        let (queue, writes) = mpsc::channel();
        let thread = std::thread::Builder::new().name("hub-log".into()).spawn({
            let shared = shared.clone();
            move || shared.write_until_closed(writes)
        })?;
        let writer = Arc::new(Writer { queue: Some(queue), thread: Some(thread) });
        Ok(Self { shared, writer })
    }

    /// After a crash, redb takes a damaged last commit for a torn one and drops it, unless it was
    /// synced in two phases. Other voters would bring it back, so only a lone one pays for that.
    pub fn set_only_copy(&self, is_only_copy: bool) {
        self.shared.is_only_copy.store(is_only_copy, Relaxed);
    }

    #[cfg(test)]
    pub fn slow_syncs_by(&self, delay: Duration) {
        *self.shared.sync_delay.lock() = delay;
    }

    pub fn header(&self) -> Header {
        self.shared.tail.lock().header.clone()
    }

    /// Whether the election in which it last voted may still be waiting for disks as slow as this.
    pub fn is_election_syncing(&self) -> bool {
        self.shared.tail.lock().election_ends.is_some_and(|it| Instant::now() < it)
    }

    pub fn generation(&self) -> Option<u64> {
        self.shared.tail.lock().header.generation
    }

    pub fn outdated(&self) -> Option<&'static str> {
        self.shared.tail.lock().header.outdated()
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        self.shared.tail.lock().last
    }

    /// Bytes appended since this process started.
    pub fn appended_bytes(&self) -> u64 {
        self.shared.tail.lock().appended_bytes
    }

    pub async fn update_header(&self, update: impl FnOnce(&mut Header)) -> io::Result<()> {
        self.write_and_wait(|tail| {
            update(&mut tail.header);
            Write::Header(Box::new(tail.header.clone()))
        })
        .await
    }

    /// Queues the write under the lock, so that the disk sees changes in the order that readers do.
    async fn write_and_wait(&self, change: impl FnOnce(&mut Tail) -> Write) -> io::Result<()> {
        let (flushed, done) = Types::oneshot();
        {
            let mut tail = self.shared.tail.lock();
            self.enqueue(change(&mut tail), IOFlushed::signal(flushed))?;
        }
        done.await.map_err(io::Error::other)?
    }

    /// The newest index that can be purged while `keep_bytes` of entries remain. It reads them all.
    pub fn index_before_last(&self, keep_bytes: u64) -> Result<Option<u64>> {
        let table = self.shared.database.begin_read()?.open_table(ENTRIES)?;
        let mut kept_bytes = 0;
        for row in table.range(self.header().purged.next_index()..)?.rev() {
            let (index, entry) = row?;
            if kept_bytes >= keep_bytes {
                return Ok(Some(index.value()));
            }
            kept_bytes += entry.value().len() as u64;
        }
        Ok(None)
    }

    fn enqueue(&self, write: Write, flushed: IOFlushed<Types>) -> io::Result<()> {
        let queue = self.writer.queue.as_ref().expect("the queue lives until the log is dropped");
        queue
            .send((write, flushed))
            .map_err(|_| io::Error::other("the log failed an earlier write"))
    }

    /// It ends with the entry that takes it past `max_bytes`.
    pub async fn read(&self, wanted: Range<u64>, max_bytes: usize) -> io::Result<Vec<LogEntry>> {
        let (older, recent) = {
            let tail = self.shared.tail.lock();
            let start = wanted.start.max(tail.header.purged.next_index());
            let end = wanted.end.min(tail.last.next_index()).max(start);
            let first_recent =
                tail.recent.keys().next().map_or(end, |&first| first.clamp(start, end));
            let recent = tail.recent.range(start..end).map(|(_, entry)| Ok(entry.clone()));
            (start..first_recent, take_bytes(recent, max_bytes).map_err(io_error)?)
        };
        if older.is_empty() {
            return Ok(recent);
        }
        let shared = self.shared.clone();
        on_disk(move || {
            let table = shared.database.begin_read()?.open_table(ENTRIES)?;
            let unread = |index| format!("entry {index} of the hub's log is damaged or unreadable");
            let older = older.map(|index| {
                let stored = table.get(index).with_context(|| unread(index))?;
                stored.map(|stored| decode_row(index, stored.value())).transpose()
            });
            // Some may have been purged or cut back since.
            let older = older.filter_map(Result::transpose);
            take_bytes(older.chain(recent.into_iter().map(Ok)), max_bytes)
        })
        .await
    }
}

fn encode_row(entry: &LogEntry) -> Vec<u8> {
    let mut row = codec::encode(entry);
    checksum::append(&entry.log_id.index.to_be_bytes(), &mut row);
    row.insert(0, ROW_VERSION);
    row
}

fn decode_row(index: u64, row: &[u8]) -> Result<LogEntry> {
    let record = match row {
        [ROW_VERSION, rest @ ..] => checksum::verify(&index.to_be_bytes(), rest)
            .with_context(|| format!("entry {index} of the hub's log is damaged; {REMEDY}"))?,
        _ => row,
    };
    Ok(codec::decode(record)?)
}

fn take_bytes(
    entries: impl Iterator<Item = Result<LogEntry>>,
    max_bytes: usize,
) -> Result<Vec<LogEntry>> {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    for entry in entries {
        let entry = entry?;
        bytes += entry_bytes(&entry);
        taken.push(entry);
        if bytes >= max_bytes {
            break;
        }
    }
    Ok(taken)
}

fn load(database: &Database, owner: ReplicaId) -> Result<Tail> {
    let transaction = database.begin_write()?;
    let header = match transaction.open_table(HEADER)?.get(())? {
        Some(stored) => codec::decode(stored.value())?,
        None => Header { owner, ..Header::default() },
    };
    let last = match transaction.open_table(ENTRIES)?.last()? {
        Some((index, stored)) => Some(decode_row(index.value(), stored.value())?.log_id),
        None => None,
    };
    transaction.commit()?;
    let last = last.filter(|last| last.index >= header.purged.next_index()).or(header.purged);
    Ok(Tail { header, last, ..Tail::default() })
}

impl Shared {
    /// After a failed sync nothing is known about the file, so every later write fails likewise.
    fn write_until_closed(&self, queue: mpsc::Receiver<(Write, IOFlushed<Types>)>) {
        let mut first_kept = self.tail.lock().header.purged.next_index();
        let mut result = Ok(());
        while let Ok(first) = queue.recv() {
            let (writes, waiting): (Vec<_>, Vec<_>) =
                [first].into_iter().chain(queue.try_iter()).unzip();
            if result.is_ok() {
                result = self.commit(writes, &mut first_kept).context("cannot write the hub's log");
            }
            for flushed in waiting {
                let outcome =
                    result.as_ref().map_err(|error| io::Error::other(format!("{error:#}")));
                flushed.io_completed(outcome.copied());
            }
        }
    }

    fn commit(&self, writes: Vec<Write>, first_kept: &mut u64) -> Result<()> {
        let started = Instant::now();
        let mut transaction = self.database.begin_write()?;
        transaction.set_two_phase_commit(self.is_only_copy.load(Relaxed));
        let mut entries = transaction.open_table(ENTRIES)?;
        let mut last_flushed = None;
        for write in writes {
            match write {
                Write::Append(appended) => {
                    for entry in appended {
                        entries.insert(entry.log_id.index, &*encode_row(&entry))?;
                        last_flushed = Some(entry.log_id.index);
                    }
                }
                Write::TruncateFrom(index) => entries.retain_in(index.., |_, _| false)?,
                Write::Header(header) => {
                    transaction.open_table(HEADER)?.insert((), &*codec::encode(&header))?;
                    *first_kept = header.purged.next_index();
                }
            }
        }
        for _ in 0..MAX_DELETIONS_PER_COMMIT {
            if entries.first()?.is_none_or(|(index, _)| index.value() >= *first_kept) {
                break;
            }
            entries.pop_first()?;
        }
        drop(entries);
        transaction.commit()?;
        #[cfg(test)]
        std::thread::sleep(*self.sync_delay.lock());
        metrics::histogram!("rushes_hub_log_sync_seconds").record(started.elapsed());
        if started.elapsed() >= SLOW_SYNC {
            tracing::warn!(
                "syncing the log took {:.1?}; commits wait for this disk",
                started.elapsed()
            );
        }
        if let Some(index) = last_flushed {
            self.tail.lock().forget_flushed(index);
        }
        Ok(())
    }
}

impl Tail {
    fn forget_flushed(&mut self, last_flushed: u64) {
        while self.recent_bytes > RECENT_BYTES
            && let Some(oldest) = self.recent.first_entry()
            && *oldest.key() <= last_flushed
        {
            self.recent_bytes -= entry_bytes(&oldest.remove());
        }
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<LogEntry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        self.read(start..end, usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<LogEntry>> {
        self.read(start..end, APPEND_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.header().vote)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let tail = self.shared.tail.lock();
        Ok(LogState { last_purged_log_id: tail.header.purged, last_log_id: tail.last })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let began = Instant::now();
        self.update_header(|header| header.vote = Some(*vote)).await?;
        let election = began.elapsed().mul_f64(rand::random_range(SYNCS_PER_ELECTION));
        self.shared.tail.lock().election_ends = Some(Instant::now() + election.min(MAX_ELECTION));
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = LogEntry> + Send,
    {
        let entries: Vec<LogEntry> = entries.into_iter().collect();
        let mut tail = self.shared.tail.lock();
        for entry in &entries {
            let bytes = entry_bytes(entry);
            tail.recent_bytes += bytes;
            tail.appended_bytes += bytes as u64;
            tail.last = Some(entry.log_id);
            tail.recent.insert(entry.log_id.index, entry.clone());
        }
        self.enqueue(Write::Append(entries), flushed)
    }

    async fn truncate_after(&mut self, last_kept: Option<LogId>) -> io::Result<()> {
        let first_removed = last_kept.next_index();
        self.write_and_wait(|tail| {
            let removed = tail.recent.split_off(&first_removed);
            tail.recent_bytes -= removed.values().map(entry_bytes).sum::<usize>();
            if tail.last.next_index() > first_removed {
                tail.last = last_kept.max(tail.header.purged);
            }
            Write::TruncateFrom(first_removed)
        })
        .await
    }

    async fn purge(&mut self, last_purged: LogId) -> io::Result<()> {
        self.write_and_wait(|tail| {
            if tail.last.next_index() <= last_purged.index + 1 {
                tail.last = Some(last_purged);
            }
            tail.header.purged = Some(last_purged);
            Write::Header(Box::new(tail.header.clone()))
        })
        .await
    }
}
