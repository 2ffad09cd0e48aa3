//! With no store, a block that a machine in reach has can be read, whatever its keeper thinks.

use rushes_store::Reach;

use super::*;

/// Reads blocks whose keeper has yet to hear of their one copy. `prepare` is given the keeper.
async fn read_untold_copies(prepare: impl AsyncFn(&Swarm, Slot)) {
    let mut rig = Rig::start().await;
    let machines = [(); 3].map(|()| rig.honest_machine());
    rig.wait_until_all_have_met().await;
    drop(rig.store);
    for swarm in &machines {
        swarm.store().reach().wait_for(|reach| *reach == Reach::Unreachable).await.unwrap();
    }
    let [reader, keeper, holder] = &machines;
    let (roster, sealer) = (reader.office().roster(), Sealer::new(StudioSecret([1; 32])));
    let blocks = (0u32..).flat_map(|number| sealer.seal_file(&number.to_le_bytes()).1);
    let is_kept = |block: &VerifiedBlock| roster.rank(Slot::of(block.id()), keeper.id()) == Some(0);
    // Several, because a probe or a stall may change the keeper's mind before it is asked.
    for block in blocks.filter(is_kept).take(8) {
        prepare(keeper, Slot::of(block.id())).await;
        // Such a copy is announced a second later.
        holder.cache().put(&block, Class::Read).unwrap();
        let read = reader.fetch(block.id(), Due::NOW).await.map_err(|error| error.cause);
        assert_ne!(read, Err(Cause::Offline), "nobody asked the holder");
        assert_eq!(read, Ok(block));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_new_keeper_finds_a_copy_that_it_has_not_heard_of() {
    read_untold_copies(async |keeper, _| keeper.0.tenure.restart(keeper.office().roster())).await;
}

/// A machine whose cable is back takes itself for isolated until its next round of probes.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn d63_a_keeper_that_is_just_back_fails_no_read() {
    read_untold_copies(async |keeper, _| {
        keeper.0.tenure.restart(keeper.office().roster());
        keeper.0.absence.isolated.send_replace(true);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn d63_a_settled_keeper_that_has_not_heard_of_a_copy_fails_no_read() {
    read_untold_copies(async |keeper, slot| {
        while !keeper.0.tenure.is_settled(slot, keeper.id()) || keeper.0.tenure.is_contested() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}
