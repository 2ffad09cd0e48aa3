//! The office scenario: the shipped placement, repair and receipt rules, while machines are lost.
//!
//! Simulated here: gossip (as one history that each machine hears late), disks, the network, the
//! store, the hub, and the tasks that carry the rules' messages. An author's staged copy is left
//! out, so the holders alone must keep each save.

mod author;
mod caches;
mod day;
mod faults;
mod machine;
mod other_office;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rushes_cache::Stamp;
use rushes_format::BlockId;
use rushes_office::{Member, Roster};

use self::machine::Machine;
use crate::checkers::two_losses::{self, Disk};
use crate::executor::{Executor, Life, trace};
use crate::{Bug, Promise, Report, Trial};

/// Longer than finding a machine dead, retelling its successor, and a few retries.
const MENDING_MS: u64 = 15_000;
const HOUR_MS: u64 = 3_600_000;
const CLOCK_ERRORS_S: [u32; 5] = [0, 0, 1, 3_600, 400 * 86_400];

pub struct World {
    executor: Executor,
    bug: Option<Bug>,
    machines: Vec<Machine>,
    /// Every roster so far. Each machine takes them in order, at its own pace.
    rosters: RefCell<Vec<Arc<Roster>>>,
    store: RefCell<BTreeSet<BlockId>>,
    /// The blocks that the caches were full of at first.
    aged: RefCell<BTreeSet<BlockId>>,
    store_is_up: Cell<bool>,
    hub_is_up: Cell<bool>,
    /// The blocks of each version, and of each side of a conflict.
    committed: RefCell<Vec<Vec<BlockId>>>,
    /// What the store lacks and a reader in another office is waiting for.
    wanted: RefCell<BTreeSet<BlockId>>,
    /// The next author is to be destroyed, with one more machine, the moment that it commits.
    is_ambushing: Cell<bool>,
    message_loss: Cell<f64>,
    last_number: Cell<u64>,
    /// The time of day as the story began, and the hours that have been skipped since.
    calendar: Cell<Duration>,
    /// How many copies orders have made, and when an order last changed any.
    copy_count: Cell<usize>,
    last_upkeep: Cell<Duration>,
    life: Life,
}

impl Deref for World {
    type Target = Executor;

    fn deref(&self) -> &Executor {
        &self.executor
    }
}

impl World {
    fn next_number(&self) -> u64 {
        self.last_number.replace(self.last_number.get() + 1) + 1
    }

    fn clock(&self) -> Stamp {
        Stamp::at(self.calendar.get() + self.now())
    }

    fn new_block(&self) -> BlockId {
        BlockId::of(&self.next_number().to_le_bytes())
    }

    fn roster(&self) -> Arc<Roster> {
        self.rosters.borrow().last().expect("there is always one").clone()
    }

    fn change_members(&self, change: impl FnOnce(&mut Vec<Member>)) {
        let roster = self.roster();
        let mut members = roster.members().to_vec();
        change(&mut members);
        let mut suspects = roster.suspects().clone();
        suspects.retain(|&id| members.iter().any(|member| roster.member(id) == Some(member)));
        let roster = roster.with_members(members).with_suspects(suspects);
        self.rosters.borrow_mut().push(Arc::new(roster));
    }

    fn set_suspected(&self, member: Member, is_suspected: bool) {
        let roster = Roster::clone(&self.roster());
        if roster.member(member.id) == Some(&member) {
            trace!(self, "{:?} is suspected: {is_suspected}", member.id);
            let mut suspects = roster.suspects().clone();
            suspects.remove(&member.id);
            suspects.extend(is_suspected.then_some(member.id));
            self.rosters.borrow_mut().push(Arc::new(roster.with_suspects(suspects)));
        }
    }

    fn disks(&self) -> Vec<Disk> {
        self.machines.iter().map(|machine| machine.disk.borrow().clone()).collect()
    }

    /// Every committed block is in the store, or protected on this many disks.
    fn check_committed(&self, disk_count: usize) {
        let verdict = two_losses::check(
            &self.committed.borrow(),
            &self.store.borrow(),
            &self.disks(),
            disk_count,
        );
        self.check(Promise::TwoLosses, verdict);
    }
}

pub fn run(trial: Trial) -> Report {
    let executor = Executor::new(trial.seed, trial.is_tracing);
    let world = Rc::new(World {
        bug: trial.bug,
        machines: (0..executor.between(6..12))
            .map(|number| {
                let weight = u32::from(number > 0) * executor.between(1..4) as u32;
                Machine::new(weight, *executor.pick(&CLOCK_ERRORS_S))
            })
            .collect(),
        rosters: RefCell::new(vec![Arc::new(Roster::new(Vec::new()))]),
        store: RefCell::default(),
        aged: RefCell::default(),
        store_is_up: Cell::new(true),
        hub_is_up: Cell::new(true),
        committed: RefCell::default(),
        wanted: RefCell::default(),
        is_ambushing: Cell::new(false),
        message_loss: Cell::new(0.0),
        last_number: Cell::new(0),
        calendar: Cell::new(Duration::from_secs(1_800_000_000)),
        copy_count: Cell::default(),
        last_upkeep: Cell::default(),
        life: Life::default(),
        executor,
    });
    let report = world.run(story(world.clone()));
    // Each process refers to the world, which would otherwise never be freed.
    world.machines.iter().for_each(|machine| drop(machine.process.take()));
    report
}

async fn story(world: Rc<World>) {
    let everyone = 0..world.machines.len();
    caches::fill(&world);
    everyone.clone().for_each(|at| machine::start(&world, at));
    for _ in 0..world.between(2..5) {
        faults::storm(&world).await;
        trace!(world, "calm");
        world.pause_ms(MENDING_MS..MENDING_MS + 1).await;
        world.check_committed(4);
    }

    // Rare, because the hour costs as much as ten whole stories.
    if !world.store_is_up.get() && world.chance(0.03) {
        world.count("hours with the store down");
        world.pause_ms(HOUR_MS..HOUR_MS + 1).await;
        world.check_committed(4);
    }

    trace!(world, "the store is back");
    world.store_is_up.set(true);
    other_office::read_latest_save(&world).await;
    world.pause_ms(2 * MENDING_MS..2 * MENDING_MS + 1).await;
    world.check_committed(usize::MAX);
    world.check(Promise::Progress, two_losses::check_nothing_protected(&world.disks()));

    trace!(world, "a store-first save, then the uplink is cut and two machines go, twice");
    let working_set = author::save_store_first(&world, 1);
    world.store_is_up.set(false);
    for _ in 0..3 {
        world.pause_ms(MENDING_MS..MENDING_MS + 1).await;
        world.check(
            Promise::TwoLosses,
            two_losses::check_office_copies(&working_set, &world.disks()),
        );
        let victims = [(); 2].map(|()| world.between(0..everyone.end as u64) as usize);
        if world.chance(0.5) {
            faults::brief_return(&world, victims[0]).await;
        }
        victims.into_iter().for_each(|at| machine::destroy(&world, at));
        world.pause_ms(0..5_000).await;
        victims.into_iter().for_each(|at| machine::start(&world, at));
    }

    // One in several, because it costs as much as all the rest.
    if world.chance(0.25) {
        world.store_is_up.set(true);
        day::run(&world).await;
    }
}
