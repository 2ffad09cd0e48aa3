//! An order passes over the machines that cannot do their part.

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn d81_a_keeper_with_no_route_to_the_store_gives_way() {
    let mut rig = Rig::start().await;
    let (blocks, giver) = (rig.stored_blocks(24).await, rig.honest_machine());
    let (identity, office, listen) = rig.join_gossip();
    let cache = Cache::open(&rig.folder.path().join("stranded"), rig.cache_bytes).unwrap();
    let nowhere = SocketAddr::new(listen.ip(), 1).to_string();
    let store = StoreClient::start(identity.clone(), watch::channel(vec![nowhere]).1);
    let parts = Parts { identity, listen, cache, office, store, settings: Settings::default() };
    let _stranded = Swarm::start(parts).unwrap();
    rig.wait_until_all_have_met().await;
    warm_all(&giver, &blocks).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn d82_full_keepers_give_way_to_any_machine_with_room() {
    let mut rig = Rig::start().await;
    let (blocks, _roomy) = (rig.stored_blocks(40).await, rig.honest_machine());
    let (pinned, ordered) = blocks.split_at(blocks.len() / 2);
    rig.cache_bytes = 8 << 20;
    let full = [(); 9].map(|()| rig.honest_machine());
    for cache in full.iter().map(Swarm::cache) {
        cache.set_pins(1, pinned.iter().map(VerifiedBlock::id).collect()).unwrap();
        assert!(pinned.iter().any(|it| cache.put(it, Class::Read).is_err()));
    }
    rig.wait_until_all_have_met().await;
    warm_all(&full[0], ordered).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn d89_copies_that_one_cache_needs_the_room_of_are_made_again_elsewhere() {
    let mut rig = Rig::start().await;
    let blocks = rig.stored_blocks(30).await;
    let (pinned, warmed) = blocks.split_at(blocks.len() * 2 / 3);
    let mut machines = Vec::from([(); 3].map(|()| rig.honest_machine()));
    rig.cache_bytes = 12 << 20;
    machines.push(rig.honest_machine());
    rig.wait_until_all_have_met().await;
    let keeps = |machine: &Swarm, block: &VerifiedBlock| {
        machine.cache().standing(block.id()).is_some_and(|it| it.class > Class::Read)
    };
    let three_of_each = async || {
        while warmed.iter().any(|block| machines.iter().filter(|it| keeps(it, block)).count() < 3) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    warm_all(&machines[0], warmed).await;
    timeout(Duration::from_secs(60), three_of_each()).await.expect("they are warmed");

    let small = &machines[3];
    assert!(warmed.iter().any(|it| keeps(small, it)));
    small.cache().set_pins(1, pinned.iter().map(VerifiedBlock::id).collect()).unwrap();
    assert!(pinned.iter().any(|it| small.cache().put(it, Class::Read).is_err()));
    timeout(Duration::from_secs(60), three_of_each()).await.expect("they are repaired");
}

async fn warm_all(giver: &Swarm, blocks: &[VerifiedBlock]) {
    let ids = Vec::from_iter(blocks.iter().map(VerifiedBlock::id));
    giver.warm(&ids, false).await.unwrap();
    assert!(!giver.copies(&ids).await.contains(&0));
}
