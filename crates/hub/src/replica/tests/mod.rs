//! Replicas that die, return, join and leave.

mod changing;
mod damage;
mod fixture;
mod state_files;
mod storage;
mod timing;
mod unfit;

use rushes_format::{MachineId, Role};
use rushes_ledger::{Change, FileId, InvitationId};

use self::fixture::{Hub, applicant, copy_files, eventually, make_folder, submit};
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_proposals_share_entries_and_get_their_own_replies() {
    let hub = Hub::of(3).await;
    let leader = hub.leader().await;
    let (replica, actor) = (hub.replica(leader), hub.nodes[leader].id);
    let refused = |_| Command::Join {
        invitation: InvitationId([0; 32]),
        applicant: applicant(&hub.nodes[0]),
    };
    let commands = (1..=2000).map(|n| if n % 7 == 0 { refused(n) } else { make_folder(actor, n) });
    let decided = futures::future::try_join_all(commands.map(|command| replica.propose(command)))
        .await
        .unwrap();
    for (n, (_, reply)) in (1..).zip(&decided) {
        assert_eq!(matches!(reply, Reply::Outcomes(_)), n % 7 != 0, "{n}: {reply:?}");
    }
    let positions: BTreeSet<_> = decided.iter().map(|(position, _)| *position).collect();
    assert!(positions.len() < 1000, "{} entries", positions.len());
    hub.assert_all_have(*positions.last().unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_commits_for_a_caller_that_cannot_reach_the_leader() {
    let hub = Hub::of(3).await;
    let follower = (hub.leader().await + 1) % 3;
    let command = make_folder(hub.nodes[follower].id, 1);
    let propose = async || hub.replica(follower).propose(command.clone()).await.ok();
    let (position, reply) = eventually("the follower's answer", propose).await;
    assert!(matches!(reply, Reply::Outcomes(_)), "{reply:?}");
    hub.assert_all_have(position).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_survivor_that_waits_shows_how_far_its_log_goes() {
    let mut hub = Hub::of(3).await;
    hub.kill(2).await;
    let old = tempfile::tempdir().unwrap();
    fixture::copy_state(hub.nodes[2].dir.path(), old.path());
    hub.start(2).await;
    let committed = hub.work(5).await;
    hub.assert_all_have(committed).await;
    for node in 0..3 {
        hub.kill(node).await;
    }
    // As if no flush had come since.
    fixture::copy_state(old.path(), hub.nodes[2].dir.path());
    hub.start(2).await;
    assert!(hub.replica(2).status().index >= committed.index);
}

#[test]
fn a_learners_longer_log_does_not_bar_every_voter_from_election() {
    use restart_rule::{Electorate, Survey, Testimony};
    let testimony = |last| Testimony::<u8, u8> {
        vote: Some(1),
        last_log_id: Some(last),
        electorates: vec![Electorate { log_id: 1, voters: [1, 2, 3].into(), is_committed: true }],
        lost: [3].into(),
    };
    let mut survey = Survey::new(1, &testimony(4), 1);
    survey.hear(9, &testimony(6));
    survey.hear(2, &testimony(5));
    assert_eq!(survey.end_round().unwrap().last_log_id, Some(5));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_leader_in_turn_dies_and_returns() {
    let mut hub = Hub::of(3).await;
    for _ in 0..3 {
        let before = hub.work(20).await;
        let leader = hub.leader().await;
        hub.kill(leader).await;
        let after = hub.work(20).await;
        hub.start(leader).await;
        hub.assert_all_have(before).await;
        hub.assert_all_have(after).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_waits_for_the_only_replica_that_has_the_commit() {
    let mut hub = Hub::of(3).await;
    let old_disk = tempfile::tempdir().unwrap();
    hub.kill(1).await;
    copy_files(hub.nodes[1].dir.path(), old_disk.path());
    hub.start(1).await;
    hub.replica(1).started().await;
    hub.kill(2).await;
    let committed = hub.work(5).await;
    hub.kill(0).await;
    hub.kill(1).await;
    copy_files(old_disk.path(), hub.nodes[1].dir.path());

    hub.start(1).await;
    hub.start(2).await;
    hub.assert_waits_for(1, "hub-1").await;
    hub.start(0).await;
    hub.assert_all_have(committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_override_on_one_replica_ends_the_wait_on_all() {
    let mut hub = Hub::of(3).await;
    let committed = hub.work(5).await;
    for node in 0..3 {
        hub.kill(node).await;
    }
    hub.start(0).await;
    hub.start(1).await;
    hub.assert_waits_for(0, "hub-3").await;
    let identity = hub.studio.identity(hub.nodes[0].id, Role::Hub, "");
    let declare = |names: &[&str]| {
        let names = names.iter().map(|&name| name.into()).collect();
        Replica::declare_lost(&identity, &hub.nodes[0].seat.address, names)
    };
    let refusal = async |names| declare(names).await.unwrap_err().to_string();
    assert!(refusal(&["hub-9"]).await.contains("hub-2, hub-3"));
    assert!(refusal(&["hub-2", "hub-3"]).await.contains("no majority"));
    declare(&["HUB-3"]).await.unwrap();
    hub.assert_all_have(committed).await;
    assert!(refusal(&["hub-3"]).await.contains("not waiting"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_behind_the_purged_log_gets_a_snapshot() {
    let mut hub = Hub::of(3).await;
    let away_since = hub.work(1).await;
    hub.kill(2).await;
    let committed = hub.work(400).await;
    // The hold that the joins left on the log.
    for node in 0..2 {
        let shared = &hub.replica(node).shared;
        *shared.log_held_until.lock() = None;
        eventually("a purge", async || {
            shared.log.header().purged.filter(|last| last.index > away_since.index + 10)
        })
        .await;
    }
    hub.start(2).await;
    hub.assert_all_have(committed).await;
    for node in 0..3 {
        hub.kill(node).await;
    }
    for node in 0..3 {
        hub.start(node).await;
    }
    hub.assert_all_have(committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_starts_while_a_purge_waits_for_a_flush_still_holds_the_log() {
    let mut hub = Hub::of(1).await;
    hub.replica(0).shared.hold_log();
    hub.work(400).await;
    let shared = &hub.replica(0).shared;
    let purged_before = shared.log.header().purged;
    let slow_flush = shared.state.block_flushes();
    *shared.log_held_until.lock() = None;
    tokio::time::sleep(3 * upkeep::PURGE_INTERVAL).await;
    shared.hold_log();
    drop(slow_flush);
    tokio::time::sleep(2 * upkeep::PURGE_INTERVAL).await;
    assert_eq!(shared.log.header().purged, purged_before);

    *shared.log_held_until.lock() = None;
    eventually("a purge", async || (shared.log.header().purged > purged_before).then_some(()))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_leader_is_replaced_and_revoked() {
    for voters in [1, 3] {
        let mut hub = Hub::of(voters).await;
        let (committed, old) = (hub.work(5).await, hub.leader().await);
        let new = hub.join(Some(old)).await;
        hub.wait_for_voters(&(0..=new).filter(|&node| node != old).collect::<Vec<_>>()).await;
        let revoked = async || {
            rushes_ledger::member(&hub.replica(new).local_view(), hub.nodes[old].id)?.revoked
        };
        eventually("the revocation", revoked).await;
        hub.kill(old).await;
        hub.assert_all_have(committed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_never_costs_the_hub_its_majority() {
    let mut hub = Hub::of(3).await;
    let remove = async |hub: &Hub, node: usize| {
        eventually("a leader to decide", async || {
            let removed = hub.replica(hub.leader().await).remove(hub.nodes[node].id).await;
            (!matches!(removed, Err(RemoveError::Unavailable(_)))).then_some(removed)
        })
        .await
    };
    hub.kill(2).await;
    eventually("hub-3 to be missed", async || {
        (!hub.replica(hub.leader().await).shared.is_up(3)).then_some(())
    })
    .await;
    assert!(matches!(remove(&hub, 1).await, Err(RemoveError::NoMajorityLeft(_))));
    remove(&hub, 2).await.unwrap();
    let leader = hub.leader().await;
    remove(&hub, leader).await.unwrap();
    hub.kill(leader).await;
    assert!(matches!(remove(&hub, 1 - leader).await, Err(RemoveError::LastVoter(_))));
    hub.work(1).await;
}

fn take_over(
    mut rebuilt: Rebuilt,
    stopped: Stopped,
    place: (Seat, Option<rushes_ledger::Applicant>),
) {
    stopped.take_over(&mut rebuilt, place, Vec::new(), 0).unwrap();
    stopped.install(rebuilt).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_hub_knows_which_positions_it_lost() {
    let mut hub = Hub::of(3).await;
    let backed_up = hub.work(5).await;
    let mut export = hub.replica(hub.leader().await).export().await.unwrap();
    let mut chunks = Vec::new();
    while let Some(chunk) = export.chunks.recv().await {
        chunks.push(chunk);
    }
    let lost = hub.work(5).await;
    hub.kill(0).await;

    hub.nodes[0].dir = tempfile::tempdir().unwrap();
    hub.nodes[0].id = MachineId(99);
    let node = &hub.nodes[0];
    let stopped = Stopped::open(node.dir.path(), node.id).unwrap();
    assert!(stopped.import(std::iter::empty()).is_err());
    let applicant = applicant(node);
    let (name, address) = (applicant.name.clone(), applicant.address.clone().unwrap());
    let place = (Seat { name, address, replaces: None }, Some(applicant));
    take_over(stopped.import(chunks.into_iter()).unwrap(), stopped, place);
    // The old replicas still run, and call it as one of theirs.
    hub.start(0).await;
    hub.replica(0).started().await;
    assert!(hub.replica(0).reach(lost).await.unwrap().is_none());
    hub.kill(1).await;
    hub.kill(2).await;
    assert!(hub.work(20).await.index > lost.index);
    assert!(hub.replica(0).reach(lost).await.unwrap().is_none());
    assert!(hub.replica(0).reach(backed_up).await.unwrap().is_some());
    assert_eq!(hub.replica(0).status().voters, ["hub-1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn five_replicas_far_apart_keep_one_leader_and_outlive_two() {
    let mut hub = Hub::with_round_trip(5, Duration::from_millis(80)).await;
    let vote = hub.replica(0).shared.log.header().vote;
    let mut committed = hub.work(30).await;
    assert_eq!(hub.replica(0).shared.log.header().vote, vote, "there was an election");
    for _ in 0..2 {
        hub.kill(hub.leader().await).await;
        let killed = Instant::now();
        committed = hub.work(1).await;
        println!("commits resumed after {:?}", killed.elapsed());
    }
    hub.assert_all_have(committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn l7_an_idle_hub_ends_a_reservation_on_time_across_a_change_of_leader() {
    let mut hub = Hub::of(3).await;
    hub.work(1).await;
    let (term, asked) = (Duration::from_secs(3), Instant::now());
    let change = Change::Reserve { scope: FileId::new(1, 1), term };
    hub.commit(|actor| submit(actor, 100, change.clone())).await;
    let deadline =
        |hub: &Hub, node: usize| rushes_ledger::next_deadline(&hub.replica(node).local_view());
    let leader = hub.leader().await;
    assert!(deadline(&hub, leader).is_some());
    hub.kill(leader).await;
    let leader = hub.leader().await;
    // Until it has applied the grant, the new leader has no deadline either.
    eventually("the grant to be applied", async || hub.replica(leader).catch_up().await.ok()).await;
    eventually("the reservation to end", async || deadline(&hub, leader).is_none().then_some(()))
        .await;
    assert!(asked.elapsed() >= term - Duration::from_millis(50));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_dies_just_after_a_replacement_is_succeeded() {
    let mut hub = Hub::of(3).await;
    hub.kill(0).await;
    hub.leader().await;
    hub.join(Some(0)).await;
    let leader = hub.leader().await;
    eventually("the replacement to vote", async || {
        let status = hub.replica(leader).status();
        (status.voters == ["hub-2", "hub-3", "hub-4"] && status.learners.is_empty()).then_some(())
    })
    .await;
    hub.kill(leader).await;
    hub.leader().await;
}
