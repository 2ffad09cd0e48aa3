//! The editing scenario: the shipped ledger and drive, with programs that save as real ones do.
//!
//! Simulated here: the hub's log (as one sequence with outages, not Raft), the network, the store,
//! and each workstation's disk, runtime and mount.

mod artist;
mod calls;
mod clerk;
mod faults;
pub mod hub;
mod kernel;
mod link;
mod memory;
pub mod mount;
mod previewer;
pub mod record;
mod recording;
mod renderer;
mod saving;
mod solo;
mod twins;
mod witness;
mod workstation;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Deref;
use std::rc::Rc;
use std::time::Duration;

use rushes_format::MachineId;

use self::faults::Faults;
use self::hub::Hub;
use self::mount::Process;
use self::record::{Bytes, Record, Store};
use self::workstation::Machine;
use crate::checkers::guard::Guard;
use crate::checkers::owners::Owners;
use crate::checkers::recordings::Recordings;
use crate::checkers::twins::Twins;
use crate::checkers::whole_reads::Gap;
use crate::checkers::{never_dropped, one_order, whole_reads};
use crate::executor::{Executor, Life, trace};
use crate::{Bug, Promise, Report, Scenario, Trial};

/// Longer than any reservation, lease or retry here.
const SETTLING_TIME: Duration = Duration::from_secs(120);

pub struct World {
    executor: Executor,
    scenario: Scenario,
    bug: Option<Bug>,
    faults: Faults,
    /// Set for the end of the run: no new fault starts, and programs finish.
    is_calm: Cell<bool>,
    hub: RefCell<Hub>,
    store: RefCell<Store>,
    record: RefCell<Record>,
    guard: RefCell<Guard>,
    owners: RefCell<Owners>,
    gaps: RefCell<Vec<Gap>>,
    recordings: RefCell<Recordings>,
    twins: RefCell<Twins>,
    last_number: Cell<u32>,
    /// For tasks that belong to no workstation.
    life: Life,
}

impl Deref for World {
    type Target = Executor;

    fn deref(&self) -> &Executor {
        &self.executor
    }
}

impl World {
    fn next_number(&self) -> u32 {
        self.last_number.set(self.last_number.get() + 1);
        self.last_number.get()
    }

    /// Like [`Executor::chance`], until the run turns calm.
    fn fault(&self, probability: f64) -> bool {
        !self.is_calm.get() && self.chance(probability)
    }
}

pub fn run(trial: Trial) -> Report {
    let executor = Executor::new(trial.seed, trial.is_tracing);
    let faults = Faults::draw(&executor, trial.scenario);
    let machines: Vec<_> = (1..=executor.between(2..5)).map(MachineId).collect();
    trace!(executor, "{} workstations, {faults:?}", machines.len());
    let world = Rc::new(World {
        executor,
        scenario: trial.scenario,
        bug: trial.bug,
        faults,
        is_calm: Cell::new(false),
        hub: RefCell::new(Hub::found(&machines)),
        store: RefCell::default(),
        record: RefCell::default(),
        guard: RefCell::default(),
        owners: RefCell::default(),
        gaps: RefCell::default(),
        recordings: RefCell::default(),
        twins: RefCell::default(),
        last_number: Cell::new(0),
        life: Life::default(),
    });
    let machines = machines.into_iter().map(|id| Machine::new(&world, id)).collect();
    world.run(story(world.clone(), machines))
}

async fn story(world: Rc<World>, machines: Vec<Rc<Machine>>) {
    world.spawn(&world.life, hub::keep_time(world.clone()));
    world.spawn(&world.life, faults::trouble_the_hub(world.clone()));
    for machine in &machines {
        machine.start();
        world.spawn(&world.life, faults::trouble(machine.clone()));
    }
    world.pause_ms(3_000..25_000).await;

    trace!(world, "calm");
    world.is_calm.set(true);
    world.sleep(link::LONGEST_DELAY).await;
    let deadline = world.now() + SETTLING_TIME;
    let is_settled = || machines.iter().all(|machine| machine.is_settled());
    // The log must stand still for a while, since the last commit takes a moment to be heard of.
    let mut quiet_at = None;
    while world.now() < deadline
        && !(is_settled() && quiet_at == Some(world.hub.borrow().position()))
    {
        machines.iter().for_each(|machine| machine.outwait_lost_work());
        quiet_at = is_settled().then(|| world.hub.borrow().position());
        world.pause_ms(500..1_000).await;
    }
    if let Some(stuck) = machines.iter().find(|machine| !machine.is_settled()) {
        return world.fail(Promise::Progress, stuck.describe_queue());
    }

    let files = world.hub.borrow().files(&world.store.borrow());
    for machine in &machines {
        let shown = Process::new(machine.running().expect("it has settled"), "find").tree().await;
        world.check(Promise::WholeReads, whole_reads::check_view(machine.id, &shown, &files));
    }
    if world.scenario == Scenario::Calls {
        return;
    } else if world.scenario == Scenario::Twins {
        return world.check(Promise::OneOrder, world.twins.borrow().check(&files));
    } else if world.scenario == Scenario::Recording {
        world.check(Promise::NeverDropped, world.recordings.borrow().check_kept(&files));
        return world.check(Promise::Progress, world.recordings.borrow().check_finished(&files));
    }
    let record = world.record.borrow();
    world.check(Promise::NeverDropped, never_dropped::check(&record, &files));
    world.check(Promise::OneOrder, one_order::check(&record, &files));
    let survivors =
        Vec::from_iter(machines.iter().filter(|it| it.disks.get() == 1).map(|it| it.id));
    let decided = &world.hub.borrow().decided;
    world.check(Promise::NeverDropped, record.salvage.check(&survivors, decided, &files));
    if world.faults.is_fair_weather {
        world.check(Promise::OneOrder, one_order::check_locked(&files));
    }
    world.check(Promise::WholeReads, whole_reads::check_gaps(&record, &world.gaps.borrow()));
}

/// Every path that a workstation shows, with a file's content.
pub type Tree = BTreeMap<String, Option<Bytes>>;

/// A file or folder on the hub at the end of a run.
pub struct HubFile {
    pub path: String,
    pub is_live: bool,
    /// `None` for a folder.
    pub content: Option<Bytes>,
    pub sides: usize,
    pub is_growing: bool,
    /// With each item's content; `None` for a deletion.
    pub history: Vec<(rushes_ledger::Version, Option<Bytes>)>,
}
