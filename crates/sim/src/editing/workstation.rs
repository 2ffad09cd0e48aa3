//! A workstation's disk, and the runtime that keeps the shipped drive's calling order.
//!
//! A crash loses the drive's memory and any tail of its unsynced transactions. A power cut also
//! loses the tail of each draft. Snapshots are durable once taken.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

use rushes_drive::{
    Content, DraftId, Drive, HandleId, Invalidation, Now, Settings, SnapshotId, SnapshotTicket,
    Task, Writes,
};
use rushes_format::MachineId;
use rushes_ledger::{FileId, OpId, Outcome};

use super::hub::EPOCH;
use super::link::Link;
use super::memory::Memory;
use super::record::{Bytes, Tick};
use super::witness::{Draft, OpenFile};
use super::{World, artist, calls, clerk, previewer, recording, renderer, solo};
use crate::Scenario;
use crate::executor::{Life, trace};

#[derive(Clone, Default)]
pub struct Disk {
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    pub snapshots: BTreeMap<SnapshotId, Bytes>,
    pub drafts: BTreeMap<DraftId, Bytes>,
}

impl Disk {
    fn commit(&mut self, writes: Writes) {
        for (key, value) in writes.rows {
            match value {
                Some(value) => self.rows.insert(key, value),
                None => self.rows.remove(&key),
            };
        }
    }
}

/// A copy of a disk, and when it was made.
pub struct Backup(Disk, Tick);

pub struct Machine {
    pub world: Rc<World>,
    pub id: MachineId,
    pub disk: RefCell<Disk>,
    /// How many it has had.
    pub disks: Cell<usize>,
    pub is_cut: Cell<bool>,
    pub clock_error_ms: Cell<i64>,
    run: RefCell<Weak<Run>>,
}

impl Machine {
    pub fn new(world: &Rc<World>, id: MachineId) -> Rc<Self> {
        let (disk, is_cut, clock_error_ms, run) = Default::default();
        Rc::new(Self {
            world: world.clone(),
            id,
            disk,
            disks: Cell::new(1),
            is_cut,
            clock_error_ms,
            run,
        })
    }

    pub fn running(&self) -> Option<Rc<Run>> {
        self.run.borrow().upgrade().filter(|run| !run.life.has_ended())
    }

    pub fn start(self: &Rc<Self>) {
        let world = &self.world;
        let incarnation = self.id.0 << 16 | u64::from(world.next_number());
        trace!(world, "{} starts as {incarnation:x}", self.id.0);
        let rows = rushes_drive::RowsInMemory::holding(self.disk.borrow().rows.clone());
        let drive = Drive::recover(Settings::default(), self.id, incarnation.into(), rows);
        let run = Rc::new(Run {
            machine: self.clone(),
            world: world.clone(),
            life: Life::default(),
            drive: RefCell::new(drive.expect("a drive reads what it wrote")),
            started: world.now(),
            journal: RefCell::default(),
            timer: Cell::new(None),
            link: Link::default(),
            answers: RefCell::default(),
            open_files: RefCell::default(),
            drafts: RefCell::default(),
            user: RefCell::default(),
            programs: Cell::new(0),
            last_notice: RefCell::default(),
        });
        self.run.replace(Rc::downgrade(&run));
        world.guard.borrow_mut().note_start(self.id);
        run.recover();
        run.spawn(Run::stay_connected);
        if world.scenario == Scenario::Calls {
            return run.launch(calls::work);
        } else if world.scenario == Scenario::Twins {
            return run.launch(super::twins::work);
        } else if world.scenario == Scenario::Recording {
            run.launch(recording::record);
            run.launch(recording::meddle);
            return run.launch(recording::follow);
        }
        run.launch(previewer::look_around);
        run.launch(solo::work);
        if world.faults.is_fair_weather || world.chance(0.3) {
            run.launch(clerk::work);
        }
        if world.chance(0.4) {
            run.launch(renderer::work);
        }
        (0..world.between(1..3)).for_each(|_| run.launch(artist::work));
    }

    pub fn crash(self: &Rc<Self>) {
        let (Some(run), world) = (self.running(), &self.world) else { return };
        run.life.end();
        run.note_crash();
        let is_power_cut = world.chance(0.5);
        let Journal { unsynced, synced, .. } = run.journal.take();
        let surviving = world.between(0..unsynced.len() as u64 + 1) as usize;
        trace!(world, "{} crashes: {surviving} of {} writes survive", self.id.0, unsynced.len());
        world.count(if is_power_cut { "power cuts" } else { "crashes" });
        if surviving < unsynced.len() {
            run.note_lost_records(synced + surviving as u64);
        }
        let mut disk = self.disk.borrow_mut();
        unsynced.into_iter().take(surviving).for_each(|writes| disk.commit(writes));
        for draft in disk.drafts.values_mut().filter(|_| is_power_cut) {
            draft.truncate(draft.len().saturating_sub(world.between(0..2) as usize));
        }
        // Starting offline, it has nothing but its disk to go by.
        self.is_cut.set(self.is_cut.get() || world.fault(0.4));
        let machine = self.clone();
        world.spawn(&world.life, async move {
            machine.world.pause_ms(10..3_000).await;
            machine.start();
        });
    }

    pub fn back_up(&self) -> Backup {
        trace!(self.world, "{} is backed up", self.id.0);
        Backup(self.disk.borrow().clone(), self.world.record.borrow_mut().tick())
    }

    pub fn put_back(self: &Rc<Self>, Backup(disk, copied): Backup) {
        self.crash();
        trace!(self.world, "{} gets its old disk", self.id.0);
        self.world.count("disks put back");
        self.disk.replace(disk);
        self.disks.set(self.disks.get() + 1);
        self.world.record.borrow_mut().put_back(self.id, copied);
    }

    pub fn is_settled(&self) -> bool {
        self.running().is_some_and(|run| {
            let status = run.drive.borrow().status(FileId::ROOT);
            run.programs.get() == 0 && status.queued == 0 && run.has_caught_up()
        })
    }

    /// Nobody here deals with recovered files, so a marker above one waits its full month.
    pub fn outwait_lost_work(&self) {
        const MONTH_MS: i64 = 33 * 24 * 3600 * 1000;
        let Some(run) = self.running() else { return };
        let progress = run.drive.borrow().progress(FileId::ROOT, u64::MAX);
        if run.programs.get() == 0 && progress.is_err_and(|why| why.contains("the hub has lost")) {
            self.clock_error_ms.set(self.clock_error_ms.get() + MONTH_MS);
            self.world.count("markers held for lost work");
        }
    }

    pub fn describe_queue(&self) -> String {
        let state = self.running().map(|run| {
            (run.programs.get(), run.drive.borrow().status(FileId::ROOT).changes.first().cloned())
        });
        format!("workstation {} is stuck; its programs and first change: {state:?}", self.id.0)
    }
}

#[derive(Default)]
struct Journal {
    unsynced: VecDeque<Writes>,
    /// Counts of transactions.
    taken: u64,
    synced: u64,
    last_view_change: u64,
}

/// One life of the workstation's process.
pub struct Run {
    pub machine: Rc<Machine>,
    pub world: Rc<World>,
    life: Life,
    pub drive: RefCell<Drive>,
    started: Duration,
    journal: RefCell<Journal>,
    timer: Cell<Option<Duration>>,
    pub link: Link,
    pub answers: RefCell<BTreeMap<OpId, Outcome>>,
    pub open_files: RefCell<BTreeMap<HandleId, OpenFile>>,
    pub drafts: RefCell<BTreeMap<DraftId, Draft>>,
    /// It starts empty, as a crash may lose the note of a read.
    pub user: RefCell<Memory>,
    programs: Cell<u32>,
    pub last_notice: RefCell<String>,
}

impl Run {
    pub fn spawn<F: Future<Output = ()> + 'static>(
        self: &Rc<Self>,
        task: impl FnOnce(Rc<Self>) -> F,
    ) {
        self.world.spawn(&self.life, task(self.clone()));
    }

    fn launch<F: Future<Output = ()> + 'static>(self: &Rc<Self>, program: fn(Rc<Self>) -> F) {
        self.programs.set(self.programs.get() + 1);
        self.spawn(|run| async move {
            program(run.clone()).await;
            run.programs.set(run.programs.get() - 1);
        });
    }

    pub fn now(&self) -> Now {
        let wall_ms = (EPOCH + self.world.now()).0 as i64 + self.machine.clock_error_ms.get();
        Now { wall_ns: wall_ms * 1_000_000, steady: self.world.now() - self.started }
    }

    fn recover(self: &Rc<Self>) {
        let tickets = self.with_drive(|drive, now| drive.recover_drafts(now));
        tickets.into_iter().for_each(|ticket| self.snapshot(Some(ticket)));
        let wanted: BTreeSet<_> = self.drive.borrow().snapshots().collect();
        let mut disk = self.machine.disk.borrow_mut();
        let mut journal = self.journal.borrow_mut();
        journal.unsynced.drain(..).for_each(|writes| disk.commit(writes));
        journal.synced = journal.taken;
        disk.drafts.clear();
        disk.snapshots.retain(|id, _| wanted.contains(id));
    }

    pub fn snapshot(self: &Rc<Self>, ticket: Option<SnapshotTicket>) {
        let Some(mut ticket) = ticket else { return };
        let next = ticket.next.take();
        let bytes = self.machine.disk.borrow().drafts.get(&ticket.draft).cloned();
        let content = bytes.map(|bytes| {
            let (snapshot, size) =
                (SnapshotId(self.world.next_number().into()), bytes.len() as u64);
            if size == 0 {
                return Content::Empty;
            }
            self.machine.disk.borrow_mut().snapshots.insert(snapshot, bytes);
            Content::Staged { snapshot, size }
        });
        self.with_drive(|drive, now| drive.handle_snapshot(now, ticket, content));
        self.snapshot(next.map(|it| *it));
    }

    /// Makes one call, and then does all that the drive asks.
    pub fn with_drive<T>(self: &Rc<Self>, call: impl FnOnce(&mut Drive, Now) -> T) -> T {
        let result = call(&mut self.drive.borrow_mut(), self.now());
        self.obey();
        result
    }

    fn obey(self: &Rc<Self>) {
        let mut drive = self.drive.borrow_mut();
        let tasks: Vec<_> = std::iter::from_fn(|| drive.poll_task()).collect();
        self.take(drive.take_writes());
        tasks.into_iter().for_each(|task| self.perform(task));
        if drive.has_batch() {
            self.send_soon();
        }
        if let Some(due) =
            drive.next_timer().filter(|&due| self.timer.get().is_none_or(|set| due < set))
        {
            self.timer.set(Some(due));
            self.spawn(|run| async move {
                run.world.sleep(due.saturating_sub(run.now().steady)).await;
                if run.timer.get() == Some(due) {
                    run.timer.set(None);
                    run.with_drive(|drive, now| drive.handle_timer(now));
                }
            });
        }
    }

    fn perform(self: &Rc<Self>, task: Task) {
        match task {
            Task::List(wanted) => self.spawn(|run| run.list_wanted(wanted)),
            Task::Locate(file) => self.spawn(|run| run.locate(file)),
            Task::CatchUp(position) => self.spawn(|run| run.catch_up(position)),
            Task::Unwatch(folder) => self.link.unwatch(folder),
            Task::Publish { source, .. } => self.spawn(|run| run.publish(source)),
            Task::DropSnapshot(id) => self.spawn(|run| async move {
                run.all_synced().await;
                run.machine.disk.borrow_mut().snapshots.remove(&id);
            }),
            Task::DropDraft(id) => self.spawn(|run| async move {
                run.all_synced().await;
                run.machine.disk.borrow_mut().drafts.remove(&id);
            }),
            Task::Answer { request, outcome } => {
                // A person who has chosen a version is no longer bound by what they had read.
                if !matches!(
                    outcome,
                    Outcome::Decided { verdict: rushes_ledger::Verdict::Done, .. }
                ) {
                    self.user.take();
                }
                self.answers.borrow_mut().insert(request, outcome);
            }
            Task::Invalidate(Invalidation::Name { folder, name })
                if !matches!(
                    self.world.scenario,
                    Scenario::Calls | Scenario::Recording | Scenario::Twins
                ) && self.world.fault(0.3) =>
            {
                self.spawn(|run| previewer::look_at(run, folder, name));
            }
            Task::Notify(notice) => {
                self.last_notice.replace(notice.text.clone());
                trace!(
                    self.world,
                    "{} is told: {} {}", self.machine.id.0, notice.path, notice.text
                );
            }
            _ => {}
        }
    }

    fn take(self: &Rc<Self>, writes: Writes) {
        if writes.rows.is_empty() {
            return;
        }
        let mut journal = self.journal.borrow_mut();
        if journal.unsynced.is_empty() {
            self.spawn(Self::sync);
        }
        journal.taken += 1;
        if writes.changes_view {
            journal.last_view_change = journal.taken;
        }
        journal.unsynced.push_back(writes);
    }

    /// Commits in groups until nothing is left. A crash may come on either side of each sync.
    async fn sync(self: Rc<Self>) {
        let (world, faults) = (&self.world, &self.world.faults);
        while !self.journal.borrow().unsynced.is_empty() {
            let group = self.journal.borrow().taken;
            world.pause_ms(if world.fault(faults.slow_sync) { 5..300 } else { 0..3 }).await;
            if world.fault(faults.crash_at_sync) {
                return self.machine.crash();
            }
            let mut journal = self.journal.borrow_mut();
            while journal.synced < group
                && let Some(writes) = journal.unsynced.pop_front()
            {
                self.machine.disk.borrow_mut().commit(writes);
                journal.synced += 1;
            }
        }
    }

    /// A program has just been answered.
    pub fn tempt_fate(self: &Rc<Self>) {
        let is_exposed = !self.journal.borrow().unsynced.is_empty();
        if self.world.fault(self.world.faults.crash_at_answer / if is_exposed { 4.0 } else { 40.0 })
        {
            self.spawn(|run| async move { run.machine.crash() });
        }
    }

    pub fn transactions(&self) -> u64 {
        self.journal.borrow().taken
    }

    pub async fn all_synced(&self) {
        let taken = self.journal.borrow().taken;
        self.world.wait_until(|| self.journal.borrow().synced >= taken).await;
    }

    pub async fn view_synced(&self) {
        let changed = self.journal.borrow().last_view_change;
        self.world.wait_until(|| self.journal.borrow().synced >= changed).await;
    }
}
