//! A day in an office whose caches are full: work, an evening, a morning, and a read that outruns them.

use std::rc::Rc;
use std::time::Duration;

use rushes_format::BlockId;
use rushes_office::Slot;
use rushes_swarm::placement::{Cause, OFFICE_COPIES, class_at};

use super::machine::{self, Machine};
use super::{HOUR_MS, MENDING_MS, World, caches};
use crate::Promise;
use crate::checkers::copying;
use crate::executor::trace;

const NIGHT_MS: u64 = 15 * HOUR_MS;

pub async fn run(world: &Rc<World>) {
    world.count("days with full caches");
    skip(world, 3 * NIGHT_MS);
    check_copying_ends(world, usize::MAX, async {}).await;

    trace!(world, "a day's work, and an evening");
    let staying = 1..world.between(2..4) as usize;
    let room: usize = world.machines[staying.clone()].iter().map(caches::capacity).sum();
    let mut work = read(world, room / 3).await;
    // One small keeper may have had to pull more in a second than it can hold.
    work.retain(|id| world.machines.iter().any(|machine| machine.disk.borrow().contains_key(id)));
    let leaving = Vec::from_iter((0..world.machines.len()).filter(|at| !staying.contains(at)));
    let evening = async {
        let longest_gap_ms = *world.pick(&[1, 10_000]);
        for process in leaving.iter().filter_map(|&at| world.machines[at].process()) {
            world.spawn(&process.life.clone(), machine::shut_down(process));
            world.pause_ms(0..longest_gap_ms).await;
        }
        world.wait_until(|| leaving.iter().all(|&at| world.machines[at].process().is_none())).await;
    };
    check_copying_ends(world, usize::MAX, evening).await;
    world.check(Promise::Progress, copying::check_work_stays(&work, &world.disks()[staying]));

    trace!(world, "the morning, and a long read");
    skip(world, NIGHT_MS);
    let morning = async {
        for &at in &leaving {
            machine::start(world, at);
            world.pause_ms(0..10_000).await;
        }
    };
    check_copying_ends(world, 0, morning).await;
    read(world, world.machines.iter().map(caches::capacity).sum()).await;
}

fn skip(world: &World, time_ms: u64) {
    world.calendar.update(|time| time + Duration::from_millis(time_ms));
}

/// One machine reads new blocks, each of which its keeper pulls.
async fn read(world: &Rc<World>, count: usize) -> Vec<BlockId> {
    let blocks = Vec::from_iter((0..count).map(|_| world.new_block()));
    let everyone = Vec::from_iter(world.machines.iter().filter_map(Machine::process));
    let (reader, roster) = (world.pick(&everyone).id, world.roster());
    let reading = async {
        for &id in &blocks {
            for process in &everyone {
                let rank = roster.rank(Slot::of(id), process.id).unwrap_or(usize::MAX);
                if rank == 0 || process.id == reader {
                    process.use_block(id, class_at(rank), Cause::Read);
                }
            }
            world.pause_ms(1..40).await;
        }
    };
    check_copying_ends(world, (OFFICE_COPIES - 1) * count, reading).await;
    blocks
}

async fn check_copying_ends(world: &World, max_copies: usize, cause: impl Future<Output = ()>) {
    let count_before = world.copy_count.get();
    cause.await;
    let deadline = world.now() + Duration::from_millis(MENDING_MS);
    world.pause_ms(2 * MENDING_MS..2 * MENDING_MS + 1).await;
    let overrun = world.last_upkeep.get().saturating_sub(deadline);
    let copies = world.copy_count.get() - count_before;
    world.check(Promise::Progress, copying::check_ended(overrun, copies, max_copies));
}
