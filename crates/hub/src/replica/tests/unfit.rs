//! Replicas that are damaged, behind, or cut down at a bad moment.

use tokio::time::timeout;

use super::fixture::Hub;
use super::state_files::files_of;
use crate::replica::*;

#[tokio::test(flavor = "multi_thread")]
async fn h121_a_leader_whose_export_meets_damage_stops() {
    let mut hub = Hub::of(3).await;
    hub.work(20).await;
    let leader = hub.leader().await;
    let replica = hub.replica(leader);
    replica.shared.state.add_cold_rows();
    let tables = files_of(&files::state(hub.nodes[leader].dir.path())).into_iter();
    let table = tables.max_by_key(|it| it.metadata().map_or(0, |it| it.len())).unwrap();
    let table = std::fs::File::options().write(true).open(table).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&table, &[7; 64], 500_000).unwrap();
    let mut chunks = replica.export().await.unwrap().chunks;
    assert!(chunks.recv().await.unwrap().is_err());
    assert!(replica.shared.failure.get().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn h126_a_removal_is_on_the_leaders_disk_before_the_replica_can_be_revoked() {
    let hub = Hub::of(5).await;
    let leader = hub.leader().await;
    let replica = hub.replica(leader);
    for removed in (0..5).filter(|it| *it != leader).take(3) {
        replica.remove(hub.nodes[removed].id).await.unwrap();
        let applied = *replica.applied_view().progress.membership.log_id();
        assert_eq!(replica.shared.log.header().membership, applied);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn h111_commits_wait_for_followers_that_are_far_behind_in_applying() {
    let mut hub = Hub::of(3).await;
    let (leader, before) = (hub.leader().await, hub.work(1).await);
    let followers = [1, 2].map(|it| hub.replica((leader + it) % 3).shared.state.clone());
    let blocked = followers.each_ref().map(|it| it.block_applying());
    drop(timeout(Duration::from_secs(8), hub.work(200)).await);
    let lead = hub.replica(leader).applied_view().position().index - before.index;
    drop(blocked);
    assert!(lead < 80, "a successor would first have to apply {lead} entries");
    let last = hub.work(1).await;
    hub.assert_all_have(last).await;
}
