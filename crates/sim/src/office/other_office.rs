//! A reader in another office, which has no route to this one and gets blocks only from the store.

use rushes_format::BlockId;

use super::World;
use crate::Promise;
use crate::executor::trace;

/// How long the store lets a reader wait for a block that is not archived yet.
const PATIENCE_MS: u64 = 8_000;
const POLL_MS: u64 = 100;

/// The author's uplink may be cut meanwhile. A read then fails, and must work once it is back.
pub async fn read_latest_save(world: &World) {
    let blocks = world.committed.borrow().last().cloned().unwrap_or_default();
    for id in blocks {
        if world.store.borrow().contains(&id) {
            continue;
        }
        if world.chance(0.3) {
            trace!(world, "the uplink is cut while another office waits for {id:?}");
            world.count("uplink cuts under another office's reader");
            world.store_is_up.set(false);
            read(world, id).await;
            world.check_committed(1);
            world.store_is_up.set(true);
        }
        let verdict = read(world, id).await.then_some(());
        let complaint = || format!("another office waited in vain for block {id:?}");
        world.check(Promise::Progress, verdict.ok_or_else(complaint));
    }
}

async fn read(world: &World, id: BlockId) -> bool {
    world.wanted.borrow_mut().insert(id);
    for _ in 0..PATIENCE_MS / POLL_MS {
        if !world.store.borrow().contains(&id) {
            world.pause_ms(POLL_MS..POLL_MS + 1).await;
        }
    }
    world.wanted.borrow_mut().remove(&id);
    world.store.borrow().contains(&id)
}
