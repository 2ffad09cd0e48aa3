//! The ledger's state: applied in memory, and written to disk in the background.
//!
//! Applying an entry never waits for a write. Changes gather in a sorted map and reach the file
//! in one synced transaction, in key order, together with the log id that they bring it to. A
//! crash loses the changes since the last flush, and the log brings them back: it is purged only
//! behind the file.

mod changes;
mod file;
mod machine;
mod snapshot;
mod throttle;
mod view;

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use openraft::EntryPayload;
use parking_lot::Mutex;
use rushes_format::codec;
use rushes_ledger::{Command, Event, Position, Rules, Time};
use tokio::sync::{Notify, broadcast, watch};

use changes::Changes;
pub use file::{StateFile, sync_folder_of};
pub use machine::{Snapshot, StateMachine};
pub use snapshot::{Assembly, MAX_CHUNK_BYTES, Unsound, export, import, remove_if_present};
use throttle::Throttle;
#[cfg(test)]
pub use view::Progress;
use view::{Draft, PROGRESS_KEY};
pub use view::{History, View};

use super::types::{Batch, Decided, LogEntry, StoredMembership, on_disk};

/// A flush rewrites every page that it touches, so larger ones cost less for each change.
const FLUSH_BYTES: usize = 64 << 20;
/// Bounds how much of the log a restart replays when few changes arrive.
const FLUSH_INTERVAL: Duration = Duration::from_secs(5);
/// Past this, applying waits for the flush that is under way. The leader's [`Throttle`] keeps to
/// about two thirds of it, so that a follower with slower flushes still has room.
const MAX_UNFLUSHED_BYTES: usize = 384 << 20;
const ROOM_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A subscriber that falls further behind is told that it lagged.
const MAX_UNREAD_ENTRIES: usize = 4096;

/// What one log entry changed. It is sent once [`super::Replica::view`] shows it.
#[derive(Debug)]
pub struct Applied {
    /// If this is not the last position that the subscriber saw, it has missed events.
    pub after: Position,
    pub position: Position,
    pub events: Vec<Event>,
}

pub struct State {
    path: PathBuf,
    current: Mutex<View>,
    /// Held while the next view is drafted. Taken after `flushing`, and before `current`.
    applying: Mutex<()>,
    /// Held during a flush. It keeps what the last flush made needless, so that the next one frees
    /// it, and not whichever busy thread happens to drop the last old view.
    flushing: Mutex<Option<(Arc<Changes>, StateFile)>>,
    flush_wanted: Notify,
    /// Why a flush failed. No later one can be trusted.
    flush_failure: OnceLock<String>,
    throttle: Mutex<Throttle>,
    applied: broadcast::Sender<Arc<Applied>>,
    applied_index: watch::Sender<u64>,
}

impl State {
    pub fn open(path: &Path) -> Result<Self> {
        let view = View::of(StateFile::recover(path)?)?;
        Ok(Self {
            path: path.to_owned(),
            applied_index: watch::Sender::new(view.position.index),
            current: Mutex::new(view),
            applying: Mutex::default(),
            flushing: Mutex::default(),
            flush_wanted: Notify::new(),
            flush_failure: OnceLock::new(),
            throttle: Mutex::default(),
            applied: broadcast::Sender::new(MAX_UNREAD_ENTRIES),
        })
    }

    pub fn view(&self) -> View {
        self.current.lock().clone()
    }

    /// What a restart would find.
    pub fn flushed(&self) -> Result<View> {
        View::of(self.view().file)
    }

    pub fn subscribe(&self) -> broadcast::Receiver<Arc<Applied>> {
        self.applied.subscribe()
    }

    pub async fn wait_until_applied(&self, index: u64) {
        drop(self.applied_index.subscribe().wait_for(|&applied| applied >= index).await);
    }

    /// Returns the entry's replies, once readers can see its changes.
    pub fn apply(&self, entry: LogEntry) -> Result<Decided> {
        // The next flush may take the lock first. It makes room as it begins, so look again.
        while self.view().recent.bytes() > MAX_UNFLUSHED_BYTES
            && self.flushing.try_lock_for(ROOM_CHECK_INTERVAL).is_none()
        {}
        let _applying = self.applying.lock();
        let started = Instant::now();
        let mut draft = Draft::after(self.view());
        let changes_membership = matches!(entry.payload, EntryPayload::Membership(_));
        let (replies, applied) = apply_entry(&mut draft, entry)?;

        let Draft(mut next) = draft;
        // After a restart, a removed voter is waited for until its removal is known to be committed.
        if changes_membership || next.recent.bytes() >= FLUSH_BYTES {
            self.flush_wanted.notify_one();
        }
        let mut current = self.current.lock();
        // A flush may have ended meanwhile.
        (next.flushing, next.file) = (current.flushing.clone(), current.file.clone());
        let _previous = std::mem::replace(&mut *current, next);
        drop(current);
        self.announce(applied);
        metrics::histogram!("rushes_hub_apply_seconds").record(started.elapsed());
        Ok(replies)
    }

    /// Applies an entry that this replica proposed, and then pauses if flushes are falling behind.
    /// No other entry is slowed: a follower's backlog would only lengthen a failover.
    pub fn apply_throttled(&self, entry: LogEntry, answer: impl FnOnce(Decided)) -> Result<()> {
        let (started, before) = (Instant::now(), self.view().recent.bytes());
        answer(self.apply(entry)?);
        let after = self.view().recent.bytes();
        let least = self.throttle.lock().time_for(before, after, started);
        std::thread::sleep(least.saturating_sub(started.elapsed()));
        Ok(())
    }

    fn announce(&self, applied: Applied) {
        self.applied_index.send_replace(applied.position.index);
        let _no_subscribers = self.applied.send(Arc::new(applied));
    }

    /// Syncs everything that was applied before the call.
    pub fn flush(&self) -> Result<()> {
        let mut retired = self.flushing.lock();
        *retired = None;
        if let Some(cause) = self.flush_failure.get() {
            anyhow::bail!("{cause}");
        }
        let view = {
            let _applying = self.applying.lock();
            let mut current = self.current.lock();
            anyhow::ensure!(
                current.flushing.is_empty(),
                "an earlier write to the hub's state failed"
            );
            if current.recent.is_empty() {
                return Ok(());
            }
            current.recent.set(PROGRESS_KEY, Some(&codec::encode(&current.progress)), u64::MAX);
            current.flushing = std::mem::take(&mut current.recent);
            current.clone()
        };
        let started = Instant::now();
        self.throttle.lock().flush_began(started);
        let file = (view.flushing)
            .write_to(&view.file)
            .with_context(|| format!("cannot write {}", self.path.display()))
            .inspect_err(|error| self.stop_flushing(error))?;
        let mut current = self.current.lock();
        (current.flushing, current.file) = (Arc::default(), file);
        drop(current);
        self.throttle.lock().flush_took(started.elapsed());
        *retired = Some((view.flushing, view.file));
        metrics::histogram!("rushes_hub_flush_seconds").record(started.elapsed());
        Ok(())
    }

    /// Whoever asked for the flush that failed, [`Self::flush_continually`] returns with its cause.
    fn stop_flushing(&self, error: &anyhow::Error) {
        self.flush_failure.get_or_init(|| format!("{error:#}"));
        self.flush_wanted.notify_one();
    }

    /// As if a flush were under way, until the result is dropped.
    #[cfg(test)]
    pub fn block_flushes(&self) -> impl Sized {
        self.flushing.lock()
    }

    pub async fn flushed_now(self: &Arc<Self>) -> std::io::Result<View> {
        let state = self.clone();
        on_disk(move || state.flush().and_then(|()| state.flushed())).await
    }

    /// Returns only when a flush fails.
    pub async fn flush_continually(self: Arc<Self>) -> Result<()> {
        loop {
            let _ = tokio::time::timeout(FLUSH_INTERVAL, self.flush_wanted.notified()).await;
            self.flushed_now().await?;
        }
    }

    /// Replaces the whole state with a synced file, atomically.
    pub fn install(&self, file: StateFile) -> Result<()> {
        let _locks = (self.flushing.lock(), self.applying.lock());
        let view = View::of(file.move_to(&self.path)?)?;
        let position = view.position;
        let _previous = std::mem::replace(&mut *self.current.lock(), view);
        self.announce(Applied { after: position, position, events: Vec::new() });
        Ok(())
    }
}

fn apply_entry(draft: &mut Draft, entry: LogEntry) -> Result<(Decided, Applied)> {
    let (after, index) = (draft.0.position, entry.log_id.index);
    let applied = match entry.payload {
        EntryPayload::Blank => rushes_ledger::apply(draft, index, Time::ZERO, &[]),
        EntryPayload::Membership(membership) => {
            draft.0.progress.membership =
                Arc::new(StoredMembership::new(Some(entry.log_id), membership));
            rushes_ledger::apply(draft, index, Time::ZERO, &[])
        }
        EntryPayload::Normal(batch) => apply_batch(draft, index, &batch)
            .context("cannot read a command in the log; run the leader's release of Rushes here")?,
    };
    let rushes_ledger::Applied { position, replies, events, .. } = applied;
    draft.0.position = position;
    draft.0.progress.applied = Some(entry.log_id);
    Ok(((position, replies), Applied { after, position, events }))
}

fn apply_batch(draft: &mut Draft, index: u64, batch: &Batch) -> Result<rushes_ledger::Applied> {
    let time = Time(batch.time_ms);
    if batch.rules < Rules::LATEST {
        return Ok(rushes_ledger::replay(batch.rules, draft, index, time, &batch.commands)?);
    }
    let commands = batch.commands.iter().map(|command| codec::decode::<Command>(command));
    let commands = commands.collect::<Result<Vec<_>, _>>()?;
    rushes_ledger::upgrade(draft);
    Ok(rushes_ledger::apply(draft, index, time, &commands))
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use futures::FutureExt;
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

    use super::*;
    use crate::replica::types::{LogId, Vote};

    #[test]
    fn applying_waits_for_room_but_not_for_the_flush_that_made_it() {
        let dir = tempfile::tempdir().unwrap();
        let state = Arc::new(State::open(&dir.path().join("state")).unwrap());
        while state.view().recent.bytes() <= MAX_UNFLUSHED_BYTES {
            state.view().recent.set(b"row", Some(&vec![0; 1 << 20]), 0);
        }
        let _one_flush_after_another = state.flushing.lock();
        let (sender, applied) = std::sync::mpsc::channel();
        let log_id = LogId::new(Vote::new(1, 1).leader_id, 1);
        let (applier, entry) = (state.clone(), LogEntry { log_id, payload: EntryPayload::Blank });
        std::thread::spawn(move || sender.send(applier.apply(entry).is_ok()));
        assert!(applied.recv_timeout(Duration::from_millis(200)).is_err());
        state.current.lock().recent = Arc::default();
        assert!(applied.recv_timeout(Duration::from_secs(30)).unwrap());
    }

    #[tokio::test]
    async fn h63_a_flush_that_fails_for_a_backup_stops_the_replica_at_once_with_the_cause() {
        let disk = memfd_create("state", MemfdFlags::ALLOW_SEALING).unwrap();
        let path = PathBuf::from(format!("/proc/self/fd/{}", disk.as_raw_fd()));
        let state = Arc::new(State::open(&path).unwrap());
        state.view().recent.set(b"row", Some(b"value"), 0);
        fcntl_add_seals(&disk, SealFlags::WRITE).unwrap();
        let cause = state.flushed_now().await.err().unwrap().to_string();
        assert!(cause.contains("os error"), "{cause}");

        assert!(state.flush_wanted.notified().now_or_never().is_some());
        state.flush_wanted.notify_one();
        let stop = format!("{:#}", state.flush_continually().await.unwrap_err());
        assert_eq!(stop, cause);
    }
}
