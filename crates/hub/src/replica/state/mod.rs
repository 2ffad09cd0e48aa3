//! The ledger's state: applied in memory, and written to disk in the background.
//!
//! Applying an entry never waits for a write. Changes gather in a sorted map and reach the file
//! in one synced step, in key order, together with the log id that they bring it to. A
//! crash loses the changes since the last flush, and the log brings them back: it is purged only
//! behind the file. Only what may be shown is flushed, so the file never has what the bucket lacks.

mod changes;
mod engine;
mod file;
pub mod folders;
mod gate;
mod machine;
pub mod released;
mod rewriting;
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
use rushes_ledger::{Command, Event, News, Position, Rules, Time};
use tokio::sync::{Notify, broadcast, watch};

use changes::Changes;
pub use file::StateFile;
pub use folders::sync_folder_of;
use gate::Gate;
pub use gate::{Backlog, Kind};
pub use machine::{Snapshot, StateMachine};
pub use snapshot::{Assembly, MAX_CHUNK_BYTES, Unsound, export, import};
use throttle::Throttle;
#[cfg(test)]
pub use view::Progress;
use view::{Draft, PROGRESS_KEY};
pub use view::{History, View};

use super::types::{Batch, Decided, LogEntry, StoredMembership, entry_bytes, on_disk};
use crate::witness::Bookmark;

/// Larger flushes leave fewer tables to merge, and more of the log for a restart to replay.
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
    current: Mutex<Gate>,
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
    early: broadcast::Sender<Arc<[Event]>>,
    applied_index: watch::Sender<u64>,
    backlog: watch::Sender<Backlog>,
}

impl State {
    pub fn open(path: &Path) -> Result<Self> {
        let gate = Gate::at(StateFile::open(path)?)?;
        Ok(Self {
            path: path.to_owned(),
            applied_index: watch::Sender::new(gate.latest.position.index),
            backlog: watch::Sender::new(gate.backlog()),
            current: Mutex::new(gate),
            applying: Mutex::default(),
            flushing: Mutex::default(),
            flush_wanted: Notify::new(),
            flush_failure: OnceLock::new(),
            throttle: Mutex::default(),
            applied: broadcast::Sender::new(MAX_UNREAD_ENTRIES),
            early: broadcast::Sender::new(MAX_UNREAD_ENTRIES),
        })
    }

    /// All that has been applied, which the bucket may not have yet.
    pub fn view(&self) -> View {
        self.current.lock().latest.clone()
    }

    /// As much as the bucket is known to have.
    pub fn shown(&self) -> View {
        self.current.lock().shown()
    }

    /// With what clients have proved to be there too.
    pub fn visible(&self) -> View {
        self.current.lock().visible()
    }

    /// Shows everything up to a client's `position`, if an earlier leader may have.
    pub fn hear_seen(&self, position: Position) {
        let mut current = self.current.lock();
        let released = current.hear_seen(position);
        self.announce(&current, released);
    }

    /// Shows everything up to `end`, which the bucket has.
    pub fn record(&self, end: Bookmark) {
        let mut current = self.current.lock();
        let released = current.record(end);
        self.announce(&current, released);
    }

    pub fn lease_bytes(&self) -> usize {
        self.current.lock().lease_bytes
    }

    pub fn backlog(&self) -> Backlog {
        *self.backlog.borrow()
    }

    pub async fn wait_for_backlog(&self, is_right: impl FnMut(&Backlog) -> bool) {
        drop(self.backlog.subscribe().wait_for(is_right).await);
    }

    /// The index of the last entry of `kind` or a more pressing one, from before `term`, that is not
    /// shown yet. Zero if there is none.
    pub fn last_waiting(&self, kind: Kind, term: u64) -> u64 {
        self.current.lock().last_waiting(kind, term).unwrap_or(0)
    }

    /// What a restart would find.
    pub fn flushed(&self) -> Result<View> {
        View::of(self.view().file)
    }

    pub fn subscribe(&self) -> broadcast::Receiver<Arc<Applied>> {
        self.applied.subscribe()
    }

    /// The events that take effect before the bucket has them: those of members, rights and leases.
    pub fn subscribe_early(&self) -> broadcast::Receiver<Arc<[Event]>> {
        self.early.subscribe()
    }

    pub async fn wait_until_applied(&self, index: u64) {
        drop(self.applied_index.subscribe().wait_for(|&applied| applied >= index).await);
    }

    /// Returns the entry's replies, which must wait until it is shown.
    pub fn apply(&self, entry: LogEntry) -> Result<Decided> {
        // The next flush may take the lock first. It makes room as it begins, so look again.
        while self.view().recent.bytes() > MAX_UNFLUSHED_BYTES
            && self.flushing.try_lock_for(ROOM_CHECK_INTERVAL).is_none()
        {}
        let _applying = self.applying.lock();
        let started = Instant::now();
        let mut draft = Draft::after(self.view());
        let changes_membership = matches!(entry.payload, EntryPayload::Membership(_));
        let recorded = match &entry.payload {
            EntryPayload::Normal(batch) => batch.recorded,
            _ => None,
        };
        let (logged_bytes, bytes_before) = (entry_bytes(&entry), draft.0.recent.bytes());
        let (replies, mut applied, kind) = apply_entry(&mut draft, entry)?;
        let early = take_early(&mut applied.events, kind);

        let Draft(mut next) = draft;
        let bytes = logged_bytes + next.recent.bytes() - bytes_before;
        // After a restart, a removed voter is waited for until its removal is known to be committed.
        if changes_membership || next.recent.bytes() >= FLUSH_BYTES {
            self.flush_wanted.notify_one();
        }
        let mut current = self.current.lock();
        // A flush may have ended meanwhile, or a segment been recorded.
        (next.flushing, next.file) = (current.latest.flushing.clone(), current.latest.file.clone());
        next.progress.segment = current.latest.progress.segment;
        let _previous = std::mem::replace(&mut current.latest, next);
        self.applied_index.send_replace(applied.position.index);
        if !early.is_empty() {
            let _no_subscribers = self.early.send(early);
        }
        if kind <= Kind::Lease {
            current.lease_bytes += logged_bytes;
        }
        let mut released = current.admit(applied, kind, bytes);
        released.extend(recorded.into_iter().flat_map(|end| current.record(end)));
        self.announce(&current, released);
        drop(current);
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

    /// `gate` is held meanwhile, so that the order is kept.
    fn announce(&self, gate: &Gate, released: Vec<Arc<Applied>>) {
        // Every waiting commit wakes, so a mere entry more is no news.
        self.backlog.send_if_modified(|backlog| {
            let old = std::mem::replace(backlog, gate.backlog());
            (old.shown, old.due, old.due_if_full)
                != (backlog.shown, backlog.due, backlog.due_if_full)
                || !released.is_empty()
        });
        for applied in released {
            let _no_subscribers = self.applied.send(applied);
        }
    }

    /// Syncs everything that was shown before the call.
    pub fn flush(&self) -> Result<()> {
        let mut retired = self.flushing.lock();
        *retired = None;
        if let Some(cause) = self.flush_failure.get() {
            anyhow::bail!("{cause}");
        }
        let view = {
            let _applying = self.applying.lock();
            let shown = self.shown();
            anyhow::ensure!(
                shown.flushing.is_empty(),
                "an earlier write to the hub's state failed"
            );
            if !shown.recent.has_any_by(shown.stamp) {
                return Ok(());
            }
            shown.recent.set(PROGRESS_KEY, Some(&codec::encode(&shown.progress)), shown.stamp);
            let unshown = Arc::new(shown.recent.after(shown.stamp));
            let latest = &mut self.current.lock().latest;
            latest.flushing = std::mem::replace(&mut latest.recent, unshown);
            latest.back_at(shown.point())
        };
        let started = Instant::now();
        self.throttle.lock().flush_began(started);
        let file = (view.flushing)
            .write_to(&view.file, view.stamp)
            .and_then(rewriting::after_any_purge)
            .with_context(|| format!("cannot write {}", self.path.display()))
            .inspect_err(|error| self.stop_flushing(error))?;
        let mut current = self.current.lock();
        (current.latest.flushing, current.latest.file) = (Arc::default(), file);
        drop(current);
        self.throttle.lock().flush_took(started.elapsed());
        *retired = Some((view.flushing, view.file));
        metrics::histogram!("rushes_hub_flush_seconds").record(started.elapsed());
        Ok(())
    }

    /// For a stopped replica, where nothing flushes in the background.
    pub fn flush_if_large(&self) -> Result<()> {
        if self.view().recent.bytes() >= FLUSH_BYTES { self.flush() } else { Ok(()) }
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

    #[cfg(test)]
    pub fn block_applying(&self) -> impl Sized {
        self.applying.lock()
    }

    #[cfg(test)]
    pub fn with_one_row(path: &Path) -> Self {
        let state = Self::open(path).unwrap();
        state.view().recent.set(b"row", Some(b"value"), 0);
        state.flush().map(|()| state).unwrap()
    }

    /// Flushes a megabyte of rows that neither the ledger nor a merge will read.
    #[cfg(test)]
    pub fn add_cold_rows(&self) {
        let (applying, view) = (self.applying.lock(), self.view());
        view.file.stop_merging();
        for number in 0..64 {
            view.recent.set(&[0xfe, number], Some(&rand::random::<[u8; 16 << 10]>()), view.stamp);
        }
        drop(applying);
        self.flush().unwrap();
    }

    pub async fn flushed_now(self: &Arc<Self>) -> std::io::Result<View> {
        let state = self.clone();
        on_disk(move || state.flush().and_then(|()| state.flushed())).await
    }

    /// Flushes, and waits for any merge. Afterwards nothing writes to its folder.
    pub async fn close(self: &Arc<Self>) -> std::io::Result<()> {
        let state = self.clone();
        on_disk(move || {
            let flushed = state.flush();
            state.view().file.stop_merging();
            flushed
        })
        .await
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
        let gate = Gate::at(file.replace(&self.view().file)?)?;
        let position = gate.latest.position;
        let mut current = self.current.lock();
        let _previous = std::mem::replace(&mut *current, gate);
        self.applied_index.send_replace(position.index);
        let jump = Applied { after: position, position, events: Vec::new() };
        self.announce(&current, vec![jump.into()]);
        drop(current);
        Ok(())
    }
}

fn apply_entry(draft: &mut Draft, entry: LogEntry) -> Result<(Decided, Applied, Kind)> {
    let (after, index) = (draft.0.position, entry.log_id.index);
    let (applied, kind) = match entry.payload {
        EntryPayload::Blank => (rushes_ledger::apply(draft, index, Time::ZERO, &[]), Kind::Bare),
        EntryPayload::Membership(membership) => {
            draft.0.progress.membership =
                Arc::new(StoredMembership::new(Some(entry.log_id), membership));
            (rushes_ledger::apply(draft, index, Time::ZERO, &[]), Kind::Bare)
        }
        EntryPayload::Normal(batch) => apply_batch(draft, index, &batch)
            .context("cannot read a command in the log; run the leader's release of Rushes here")?,
    };
    let rushes_ledger::Applied { position, replies, events, .. } = applied;
    draft.0.position = position;
    draft.0.progress.applied = Some(entry.log_id);
    // Any entry moves log time on, and so may end a reservation.
    let has_news = events.iter().any(|it| !matches!(it.news, News::Unlocked(_)));
    let kind = if has_news { Kind::Change } else { kind };
    Ok(((position, replies), Applied { after, position, events }, kind))
}

fn apply_batch(
    draft: &mut Draft,
    index: u64,
    batch: &Batch,
) -> Result<(rushes_ledger::Applied, Kind)> {
    let time = Time(batch.time_ms);
    // Earlier releases answered without the bucket, and a new studio must first enrol its store.
    if !draft.0.progress.is_gated && batch.rules >= Rules::Sixth {
        draft.0.progress.is_gated = rushes_ledger::has_bucket(draft);
    }
    if batch.rules < Rules::LATEST {
        let applied = rushes_editions::replay(batch.rules, draft, index, time, &batch.commands)?;
        return Ok((applied, Kind::Change));
    }
    let commands = batch.commands.iter().map(|command| codec::decode::<Command>(command));
    let commands = commands.collect::<Result<Vec<_>, _>>()?;
    rushes_editions::upgrade(draft);
    Ok((rushes_ledger::apply(draft, index, time, &commands), Kind::of(&commands)))
}

/// A member's change is announced again when it is shown. A lease's is not.
fn take_early(events: &mut Vec<Event>, kind: Kind) -> Arc<[Event]> {
    match kind {
        Kind::Renewal | Kind::Lease => std::mem::take(events).into(),
        _ => events
            .iter()
            .filter(|it| matches!(it.news, News::Member(_) | News::Rights(_)))
            .cloned()
            .collect(),
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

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
        state.current.lock().latest.recent = Arc::default();
        assert!(applied.recv_timeout(Duration::from_secs(30)).unwrap());
    }

    #[tokio::test]
    async fn h63_a_flush_that_fails_for_a_backup_stops_the_replica_at_once_with_the_cause() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("state");
        let state = Arc::new(State::open(&path).unwrap());
        state.view().recent.set(b"row", Some(b"value"), 0);
        dir.close().unwrap();
        let cause = state.flushed_now().await.err().unwrap().to_string();
        assert!(cause.contains("os error"), "{cause}");

        assert!(state.flush_wanted.notified().now_or_never().is_some());
        state.flush_wanted.notify_one();
        let stop = format!("{:#}", state.flush_continually().await.unwrap_err());
        assert_eq!(stop, cause);
    }
}
