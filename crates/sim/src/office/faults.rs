//! One storm: saves, amid every fault that keeps disks, and at most two losses of a disk.

use std::rc::Rc;

use super::{World, author, machine};
use crate::executor::trace;

/// Everyone shuts down within a few seconds, whatever is unarchived. Most return in the morning.
async fn evening(world: &Rc<World>) {
    world.count("evenings when everyone shuts down");
    for process in world.machines.iter().filter_map(machine::Machine::process) {
        world.spawn(&process.life.clone(), machine::shut_down(process));
    }
    world.wait_until(|| world.machines.iter().all(|machine| machine.process().is_none())).await;
    world.check_committed(1);
    (0..world.machines.len())
        .filter(|_| world.chance(0.8))
        .for_each(|at| machine::start(world, at));
}

/// A machine is away for long enough to be replaced, and is back for a few seconds. Meanwhile the
/// copies that its return made spare are evicted.
pub async fn brief_return(world: &Rc<World>, at: usize) {
    world.count("brief returns");
    machine::cut(world, at);
    world.pause_ms(6_000..12_000).await;
    machine::start(world, at);
    world.pause_ms(0..5_000).await;
    (0..world.machines.len()).for_each(|at| machine::evict_spares(world, at));
    world.pause_ms(0..2_000).await;
}

/// Returns with every machine running and reachable. The store may still be down.
pub async fn storm(world: &Rc<World>) {
    let count = world.machines.len();
    let anyone = || world.between(0..count as u64) as usize;
    world.store_is_up.set(world.chance(0.3));
    world.message_loss.set(*world.pick(&[0.0, 0.01, 0.1]));
    let is_ambush = world.chance(0.5);
    world.is_ambushing.set(is_ambush);
    let mut losses_left = if is_ambush { 0 } else { 2 };

    for _ in 0..world.between(10..40) {
        let at = anyone();
        match world.between(0..25) {
            0..7 => author::begin_save(world, at),
            7..11 => machine::start(world, at),
            11 => machine::crash(world, at),
            12 => machine::cut(world, at),
            13 => world.machines[at].is_full.set(world.chance(0.7)),
            14 => world.store_is_up.set(world.chance(0.4)),
            15 => world.hub_is_up.set(world.chance(0.6)),
            16 if world.chance(0.3) => {
                trace!(world, "the whole office loses power");
                world.count("whole-office power cuts");
                (0..count).for_each(|at| machine::crash(world, at));
                world.check_committed(1);
                (0..count).filter(|_| world.chance(0.8)).for_each(|at| machine::start(world, at));
            }
            17 | 18 if losses_left > 0 => {
                losses_left -= 1;
                machine::destroy(world, at);
            }
            19 if losses_left > 0 => {
                losses_left -= 1;
                machine::damage(world, at);
            }
            20 | 21 => machine::suspect(world, at),
            22 if world.chance(0.3) => evening(world).await,
            23 | 24 => machine::change_speed(world, at),
            _ => {}
        }
        world.pause_ms(0..800).await;
    }

    world.is_ambushing.set(false);
    world.hub_is_up.set(true);
    world.message_loss.set(0.0);
    for at in 0..count {
        world.machines[at].is_full.set(false);
        machine::start(world, at);
    }
}
