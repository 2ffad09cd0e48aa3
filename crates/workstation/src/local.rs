//! The half of a workstation that needs no network: the drive, its journal and its staged bytes.
//!
//! Every call into the drive goes through [`Local::with_drive`], which passes the drive's writes
//! to the journal in order, and its tasks to whoever runs them.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc as blocking};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use parking_lot::Mutex;
use rushes_drive::{
    Content, Drive, Invalidation, Need, Now, Refusal, SnapshotTicket, Source, Stop, Task,
};
use rushes_format::MachineId;
use rushes_ledger::{OpId, Outcome, Spot};
use rushes_staging::{Snapshot, Staging};
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::commands::Listeners;
use crate::first_reads::FirstReads;
use crate::journal::{Journal, Table, Write};
use crate::staged::{Staged, is_damage};

/// What the kernel must forget. Drop it once that is done: `rushes sync` may be waiting.
pub struct Invalidations {
    pub items: Vec<Invalidation>,
    _done: Option<oneshot::Sender<()>>,
}

pub(crate) enum Errand {
    Start(Task),
    /// Dropping it says that every earlier task has been started.
    Barrier {
        _passed: oneshot::Sender<()>,
    },
}

pub(crate) struct Local {
    drive: Mutex<Drive>,
    pub journal: Arc<Journal>,
    pub staged: Staged,
    first_reads: Arc<FirstReads>,
    started: Instant,
    /// The journal's mark of the last news from the hub.
    view_mark: AtomicU64,
    /// The drive's, for those who may hold its lock or must not wait for it.
    queue_len: AtomicUsize,
    /// Bounded by the drive: it has at most a few tasks for each queued change or folder.
    tasks: mpsc::UnboundedSender<Errand>,
    kernel: Mutex<Option<blocking::Sender<Invalidations>>>,
    pub requests: Mutex<HashMap<OpId, oneshot::Sender<Outcome>>>,
    pub listeners: Listeners,
    changed: Notify,
    pub has_batch: Notify,
    pub has_leases: Notify,
    next_timer: watch::Sender<Option<Duration>>,
}

impl Local {
    /// Reads the data folder back. Deletes nothing until [`Self::finish_recovery`].
    pub fn open(
        data: &Path,
        machine: MachineId,
        settings: rushes_drive::Settings,
    ) -> anyhow::Result<(Self, mpsc::UnboundedReceiver<Errand>)> {
        let folder = data.join("staging");
        let staging =
            Staging::open(&folder).with_context(|| format!("cannot open {}", folder.display()))?;
        let staging = Arc::new(staging);
        let journal = Journal::open(data, staging.clone())?;
        let mut drive = Drive::recover(settings, machine, rand::random(), journal.drive_rows())
            .with_context(|| format!("cannot read the queue in {}", data.display()))?;
        // All at once could outgrow the log's own room, and the disk may be full.
        const ROWS_PER_COMMIT: usize = 256;
        for part in drive.take_converted_changes().chunks(ROWS_PER_COMMIT) {
            let write = |(key, value)| Write::Row { table: Table::Drive, key, value };
            journal.durable_blocking(journal.append(part.iter().cloned().map(write)));
        }
        let first_reads = FirstReads::open(data, |it| drive.judge_mut().recover_first_read(it))
            .with_context(|| format!("cannot use `first-reads` in {}; close the programs that had the drive's files open, and delete it", data.display()))?;
        let (tasks, task_receiver) = mpsc::unbounded_channel();
        let local = Self {
            drive: Mutex::new(drive),
            staged: Staged::load(staging, journal.clone())?,
            journal,
            first_reads: first_reads.into(),
            started: Instant::now(),
            view_mark: 0.into(),
            queue_len: 0.into(),
            tasks,
            kernel: Mutex::default(),
            requests: Mutex::default(),
            listeners: Listeners::default(),
            changed: Notify::new(),
            has_batch: Notify::new(),
            has_leases: Notify::new(),
            next_timer: watch::Sender::new(None),
        };
        Ok((local, task_receiver))
    }

    /// Saves what the last run's open drafts hold, then deletes all that nothing refers to.
    pub fn finish_recovery(
        &self,
        also_kept: &BTreeSet<rushes_drive::SnapshotId>,
    ) -> anyhow::Result<()> {
        let queued = || self.peek(|drive| BTreeSet::from_iter(drive.snapshots()));
        let lost = self.staged.expect(queued().union(also_kept).copied());
        let replayed = self.replay_interrupted_logs();
        for ticket in self.with_drive(|drive, now| drive.recover_drafts(now)) {
            let draft = self.staged.staging.recover(ticket.draft.0);
            let content =
                draft.and_then(|it| it.map(|draft| self.staged.record(&draft.into())).transpose());
            let content = match content {
                // One draft must not keep the whole queue from being sent.
                Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::FileTooLarge => {
                    tracing::error!("a draft cannot be recovered: {error}; keeping its files");
                    self.staged.staging.keep_all_found();
                    None
                }
                content => content?,
            };
            self.with_drive(|drive, now| drive.handle_snapshot(now, ticket, content));
        }
        for id in replayed {
            self.with_drive(|drive, now| drive.settle_prepared(now, id, Some(true)));
        }
        for id in lost {
            let (source, problem) = (Source::Snapshot(id), "the disk has lost its record");
            self.with_drive(|drive, now| drive.handle_damaged(now, source, problem));
        }
        let queued = queued();
        self.staged.drop_all_but(|id| queued.contains(id) || also_kept.contains(id));
        self.journal.durable_blocking(self.journal.mark());
        self.first_reads.forget(0);
        Ok(self.staged.staging.finish_recovery()?)
    }

    pub fn now(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { wall_ns: wall.as_nanos() as i64, steady: self.started.elapsed() }
    }

    pub fn peek<R>(&self, look: impl FnOnce(&Drive) -> R) -> R {
        look(&self.drive.lock())
    }

    pub fn with_drive<R>(&self, call: impl FnOnce(&mut Drive, Now) -> R) -> R {
        let mut drive = self.drive.lock();
        let queue_end = drive.queue_end();
        let result = call(&mut drive, self.now());
        crate::gathering::note_queued(&mut drive, queue_end);

        let writes = drive.take_writes();
        if !writes.rows.is_empty() {
            let rows = writes.rows.into_iter();
            let mark = self.journal.append(rows.map(|(key, value)| Write::Row {
                table: Table::Drive,
                key,
                value,
            }));
            if !writes.first_reads.is_empty() {
                self.first_reads.add(&writes.first_reads, mark);
                let first_reads = self.first_reads.clone();
                self.journal.afterwards(move || first_reads.forget(mark));
            }
            if writes.changes_view {
                self.view_mark.store(mark, SeqCst);
            }
        }
        self.queue_len.store(drive.queue_len(), SeqCst);
        self.route_tasks(&mut drive);
        if drive.has_batch() {
            self.has_batch.notify_one();
        }
        if drive.has_leases() {
            self.has_leases.notify_one();
        }
        let timer = drive.next_timer();
        // A timer that fires early does no harm, so only an earlier one is worth a wake-up.
        self.next_timer.send_if_modified(|armed| {
            let is_earlier = timer.is_some_and(|at| armed.is_none_or(|armed| at < armed));
            if is_earlier {
                *armed = timer;
            }
            is_earlier
        });
        drop(drive);
        self.changed.notify_waiters();
        result
    }

    /// Unlike [`Self::with_drive`], it wakes nobody.
    pub fn take_changed_names(&self) -> BTreeSet<Spot> {
        self.drive.lock().take_changed_names()
    }

    fn route_tasks(&self, drive: &mut Drive) {
        let mut items = Vec::new();
        while let Some(task) = drive.poll_task() {
            match task {
                Task::Invalidate(invalidation) => items.push(invalidation),
                Task::Changed(change) => self.listeners.tell(&change),
                Task::DropDraft(draft) => self.staged.drop_draft(draft),
                Task::Answer { request, outcome } => {
                    self.requests.lock().remove(&request).map(|asker| asker.send(outcome).is_ok());
                }
                // It fails only at shutdown, and the next start asks for the task again.
                task => drop(self.tasks.send(Errand::Start(task))),
            }
        }
        if !items.is_empty() {
            self.tell_kernel(Invalidations { items, _done: None });
        }
    }

    pub async fn run_timers(&self) {
        let mut timers = self.next_timer.subscribe();
        loop {
            let armed = *timers.borrow_and_update();
            let due = tokio::time::sleep_until((self.started + armed.unwrap_or_default()).into());
            tokio::select! {
                _ = timers.changed() => {}
                () = due, if armed.is_some() => self.with_drive(|drive, now| {
                    self.next_timer.send_replace(None);
                    drive.handle_timer(now);
                }),
            }
        }
    }

    /// Completes at the next call into the drive, counting from now and not from its first poll.
    pub fn changed(&self) -> Notified<'_> {
        self.changed.notified()
    }

    pub async fn satisfy(&self, need: Need) {
        let met = async {
            while let changed = self.changed()
                && !self.peek(|drive| drive.is_met(self.now(), need))
            {
                changed.await;
            }
        };
        match need {
            Need::Release { until, .. }
            | Need::Crossing { until, .. }
            | Need::Colleagues { until, .. } => {
                drop(tokio::time::timeout_at((self.started + until).into(), met).await)
            }
            Need::Pause { until } => {
                tokio::task::yield_now().await;
                tokio::time::sleep_until((self.started + until).into()).await
            }
            Need::Listing(_) | Need::Decision(_) | Need::Desk(_) => met.await,
        }
    }

    /// Waits for the saves that releases are about to make, of those that `find` gives now.
    pub async fn await_late_saves(&self, find: impl FnOnce(&Drive, Now) -> Vec<Need>) {
        for release in self.peek(|drive| find(drive, self.now())) {
            self.satisfy(release).await;
            if let Some(snapshot) = self.peek(|drive| drive.snapshot_after(release)) {
                self.satisfy(snapshot).await;
            }
        }
    }

    /// Makes a call again and again until the drive has all that it needs to answer.
    pub async fn patiently<R>(
        &self,
        mut call: impl FnMut(&mut Drive, Now) -> Result<R, Stop>,
    ) -> Result<R, Refusal> {
        loop {
            match self.with_drive(&mut call) {
                Ok(answer) => return Ok(answer),
                Err(Stop::Refused(refusal)) => return Err(refusal),
                Err(Stop::Need(need)) => self.satisfy(need).await,
            }
        }
    }

    /// As [`Self::patiently`], for a look whose answer reaches no program.
    pub async fn privately<R>(
        &self,
        mut look: impl FnMut(&mut Drive, Now) -> Result<R, Stop>,
    ) -> Result<R, Refusal> {
        self.patiently(|drive, now| drive.privately(|drive| look(drive, now))).await
    }

    /// The queued changes, with bytes or without, or the staged saves if they are more.
    pub fn backlog(&self) -> usize {
        self.queue_len.load(SeqCst).max(self.staged.snapshot_count())
    }

    pub fn view_mark(&self) -> u64 {
        self.view_mark.load(SeqCst)
    }

    pub fn bytes_of(&self, content: &Content) -> io::Result<Snapshot> {
        match content {
            Content::Blocks(file) => Ok(Snapshot::stored(*file)),
            Content::Staged { snapshot, .. } => self.staged.snapshot(*snapshot),
            Content::Empty | Content::Folder | Content::Symlink(_) => Ok(Snapshot::default()),
            Content::Colleagues(_) => Err(io::Error::other("its bytes are on a colleague's desk")),
        }
    }

    pub fn save(&self, mut ticket: SnapshotTicket) -> io::Result<Content> {
        let open = self.staged.draft(ticket.draft);
        let saving = open.as_ref().ok().map(|open| open.saving.clone());
        let _in_order = saving.as_ref().map(|saving| saving.lock());
        let content = open.and_then(|open| self.record_in_turn(&open, &mut ticket));
        self.with_drive(|drive, now| {
            drive.handle_snapshot(now, ticket, content.as_ref().ok().cloned())
        });
        content
    }

    pub fn invalidations(&self) -> blocking::Receiver<Invalidations> {
        let (sender, receiver) = blocking::channel();
        *self.kernel.lock() = Some(sender);
        receiver
    }

    /// Returns once the runtime has taken up every task that the drive has given so far.
    pub async fn tasks_started(&self) {
        let (_passed, dropped) = oneshot::channel();
        self.peek(|_| drop(self.tasks.send(Errand::Barrier { _passed })));
        let _ = dropped.await;
    }

    /// Returns once the kernel has forgotten everything that has changed so far.
    pub async fn kernel_caught_up(&self) {
        let (done, dropped) = oneshot::channel();
        // Behind the drive's lock, so that it follows the invalidations of a call under way.
        self.peek(|_| self.tell_kernel(Invalidations { items: Vec::new(), _done: Some(done) }));
        let _ = dropped.await;
    }

    pub fn empty_page_cache(&self) {
        self.tell_kernel(Invalidations { items: vec![Invalidation::AllPages], _done: None });
    }

    fn tell_kernel(&self, invalidations: Invalidations) {
        self.kernel.lock().as_ref().map(|kernel| kernel.send(invalidations));
    }

    pub fn close(&self) {
        self.kernel.lock().take();
        self.staged.staging.close();
        self.journal.close();
    }
}
