//! Caches that are always full, and evict by the shipped rule.

use rushes_cache::{Class, FullCache, Held, Stamp, WORKING_SET_AGE, is_crowded_out};
use rushes_format::BlockId;
use rushes_swarm::placement::{Cause, OFFICE_COPIES};

use super::World;
use super::machine::{Machine, Process};

pub const BLOCK_BYTES: u32 = 1 << 20;
const BLOCKS_PER_WEIGHT: usize = 64;

pub fn capacity(machine: &Machine) -> usize {
    machine.weight.max(1) as usize * BLOCKS_PER_WEIGHT
}

/// Fills every cache with blocks that left the working set long ago.
pub fn fill(world: &World) {
    loop {
        let id = world.new_block();
        let with_room = world.machines.iter().filter(|it| it.disk.borrow().len() < capacity(it));
        let holders = Vec::from_iter(with_room.take(OFFICE_COPIES));
        if holders.is_empty() {
            return;
        }
        world.aged.borrow_mut().insert(id);
        for machine in holders {
            let used = machine.clock(world).before(2 * WORKING_SET_AGE);
            let copy = Held { standing: Class::Kept.into(), length: BLOCK_BYTES, used };
            machine.disk.borrow_mut().insert(id, copy);
        }
    }
}

/// Says whether the block now fits. `copied` is its last use, if it comes as a background copy.
pub fn make_room(process: &Process, id: BlockId, class: Class, copied: Option<Stamp>) -> bool {
    let (disk, capacity) = (process.machine().disk.borrow(), capacity(process.machine()));
    if disk.len() < capacity || disk.contains_key(&id) {
        return true;
    }
    let copies = |class: Class| disk.iter().filter(move |(_, it)| it.standing == class.into());
    let oldest = |class| copies(class).map(|(id, copy)| (copy.used, *id)).min().unzip();
    let bytes = |count: usize| count as u64 * u64::from(BLOCK_BYTES);
    let full = FullCache {
        oldest: Class::ALL.map(|class| oldest(class).0),
        read_bytes: bytes(copies(Class::Read).count() + usize::from(class == Class::Read)),
        limit_bytes: bytes(capacity),
        now: process.clock(),
    };
    let victim = full.victim(copied.map(|used| (class, used))).and_then(|class| oldest(class).1);
    let Some(victim) = victim else { return false };
    let office_bytes = bytes(copies(Class::Kept).chain(copies(Class::First)).count());
    let is_lost = is_crowded_out(disk[&victim], office_bytes, full.limit_bytes, full.now);
    drop(disk);
    process.set_copy(victim, None, if is_lost { Cause::Loss } else { Cause::Routine });
    true
}
