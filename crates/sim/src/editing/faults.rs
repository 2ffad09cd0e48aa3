//! What goes wrong. Each seed turns on its own few kinds, so that rare ones are not drowned out.

use std::rc::Rc;

use super::World;
use super::workstation::Machine;
use crate::Scenario;
use crate::executor::{Executor, trace};

const DAY_MS: u64 = 24 * 3600 * 1000;

/// Chances: of each message, sync or save, or else of each second or so.
#[derive(Debug)]
pub struct Faults {
    /// Messages are only ever late or repeated, and nothing dies, so locks must exclude.
    pub is_fair_weather: bool,
    /// Everyone works on three names, and saves are often slow.
    pub is_crowded: bool,
    /// The share of programs that a workstation's second Unix user runs.
    pub second_user: f64,
    pub message_lost: f64,
    pub message_repeated: f64,
    pub message_late: f64,
    pub crash_at_sync: f64,
    /// Just after a program has had its answer, when any unsynced write is a broken promise.
    pub crash_at_answer: f64,
    pub slow_sync: f64,
    pub program_killed: f64,
    pub slow_refill: f64,
    crash: f64,
    cut: f64,
    clock_jump: f64,
    old_disk: f64,
    hub_outage: f64,
    hub_restored: f64,
}

impl Faults {
    pub fn draw(dice: &Executor, scenario: Scenario) -> Self {
        let is_crowded = scenario == Scenario::Crowded;
        // Their checkers go by one history.
        let rewinds = if matches!(scenario, Scenario::Calls | Scenario::Recording | Scenario::Twins)
        {
            0.0
        } else {
            0.2
        };
        let sometimes = |share, most: f64| match dice.chance(share) {
            true => most * dice.between(1..11) as f64 / 10.0,
            false => 0.0,
        };
        let is_fair_weather = dice.chance(0.15);
        let harsh = |share, most| if is_fair_weather { 0.0 } else { sometimes(share, most) };
        Self {
            is_fair_weather,
            is_crowded,
            second_user: sometimes(0.4, 0.5),
            crash_at_answer: harsh(0.4, 0.2),
            message_lost: harsh(0.5, 0.2),
            message_repeated: sometimes(0.5, 0.2),
            message_late: sometimes(0.5, 0.2),
            crash_at_sync: harsh(0.4, 0.03),
            slow_sync: sometimes(0.3, 0.2),
            program_killed: sometimes(0.4, 0.2),
            slow_refill: sometimes(if is_crowded { 1.0 } else { 0.4 }, 1.0),
            crash: harsh(0.4, 0.3),
            cut: harsh(0.7, 0.5),
            clock_jump: sometimes(0.3, 0.3),
            old_disk: harsh(0.1, rewinds),
            hub_outage: harsh(0.3, 0.2),
            hub_restored: harsh(if is_crowded { 0.25 } else { 0.1 }, rewinds),
        }
    }
}

pub async fn trouble(machine: Rc<Machine>) {
    let world = &*machine.world;
    let (faults, id) = (&world.faults, machine.id.0);
    let mut backup = None;
    while !world.is_calm.get() {
        world.pause_ms(1..2_000).await;
        if world.fault(faults.crash) {
            machine.crash();
        }
        if machine.is_cut.get() && world.chance(0.3) || world.fault(faults.cut) {
            machine.is_cut.set(!machine.is_cut.get());
            trace!(world, "{id} cut: {}", machine.is_cut.get());
            world.count("cuts and heals");
        }
        if world.fault(faults.clock_jump) {
            machine.clock_error_ms.set(world.between(0..2 * DAY_MS) as i64 - DAY_MS as i64);
            world.record.borrow_mut().note_clock_jump(machine.id);
            world.count("clock jumps");
        }
        if world.fault(faults.old_disk) {
            match backup.take() {
                Some(disk) => machine.put_back(disk),
                None => backup = Some(machine.back_up()),
            }
        }
    }
    machine.is_cut.set(false);
}

pub async fn trouble_the_hub(world: Rc<World>) {
    let mut backup = None;
    let loses_bucket = world.faults.hub_restored > 0.0 && world.chance(0.4);
    while !world.is_calm.get() {
        world.pause_ms(1..2_000).await;
        if world.fault(world.faults.hub_outage) {
            trace!(world, "hub down");
            world.count("hub outages");
            world.hub.borrow_mut().is_down = true;
            world.pause_ms(10..5_000).await;
            world.hub.borrow_mut().is_down = false;
        }
        if !world.fault(world.faults.hub_restored) {
            continue;
        }
        let hub = &mut *world.hub.borrow_mut();
        if !loses_bucket {
            trace!(world, "hub restored");
            world.count("hubs restored");
            hub.restore(world.now());
        } else if let Some((earlier, owners)) = backup.take() {
            trace!(world, "hub and bucket put back");
            world.count("histories lost");
            hub.put_back(earlier, world.now());
            world.owners.borrow_mut().put_back(owners);
            world.record.borrow_mut().note_loss();
        } else {
            trace!(world, "bucket copied");
            backup = Some((hub.clone(), world.owners.borrow().clone()));
        }
    }
}
