//! A leader that dies during the last step of a replacement, by who has received that step.

use openraft::network::RPCOption;
use openraft::raft::AppendEntriesRequest;
use openraft::{EntryPayload, RaftLogReader, RaftNetworkFactory, RaftNetworkV2};

use super::fixture::{Hub, eventually};
use crate::replica::*;

const AFTER: [&str; 3] = ["hub-2", "hub-3", "hub-4"];

struct Replacement {
    hub: Hub,
    leader: usize,
}

impl Replacement {
    /// Replaces the dead hub-1. Returns once the leader has logged that the old voters no longer count.
    async fn up_to_its_last_step(reaches_follower: bool, reaches_newcomer: bool) -> Self {
        let mut hub = Hub::of(3).await;
        hub.kill(0).await;
        Self::of_hub_1(hub, reaches_follower, reaches_newcomer).await
    }

    async fn of_hub_1(mut hub: Hub, reaches_follower: bool, reaches_newcomer: bool) -> Self {
        let newcomer = hub.enrol(Some(0)).await;
        let (leader, old) = (hub.leader().await, hub.nodes[0].id.0);
        let is_last_step = move |request: &Request| {
            let Request::Append(append) = request else { return false };
            append.entries.iter().any(|entry| {
                matches!(&entry.payload, EntryPayload::Membership(it) if it.voter_ids().all(|id| id != old))
            })
        };
        for (node, reaches) in [(3 - leader, reaches_follower), (newcomer, reaches_newcomer)] {
            if !reaches {
                *hub.nodes[node].loses.lock() = Some(Box::new(is_last_step));
            }
        }
        hub.start(newcomer).await;
        eventually("the last step", async || {
            let logged = hub.replica(leader).shared.membership();
            logged.voter_ids().all(|id| id != old).then_some(())
        })
        .await;
        Self { hub, leader }
    }

    fn looks_finished(&self) -> bool {
        let status = self.hub.replica(self.leader).status();
        status.voters == AFTER && status.learners.is_empty()
    }

    /// Raft logs the last step before it closes its stream to hub-1, which may meanwhile send it.
    async fn let_the_old_stream_run_on(&self) {
        let (leader, old) = (&self.hub.replica(self.leader).shared, &self.hub.replica(0).shared);
        let prev_log_id = old.log.last_log_id();
        let lacking = prev_log_id.unwrap().index + 1..;
        let entries = eventually("the last step to be logged", async || {
            let entries = leader.log.clone().try_get_log_entries(lacking.clone()).await.unwrap();
            (!entries.is_empty()).then_some(entries)
        })
        .await;
        let vote = leader.log.header().vote.unwrap();
        let append = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit: None };
        let mut stream = network::Network(leader.clone()).new_client(old.id, &old.seat).await;
        drop(stream.append_entries(append, RPCOption::new(Duration::MAX)).await);
    }

    async fn kill_leader(&mut self) {
        self.hub.kill(self.leader).await;
        self.hub.nodes.iter().for_each(|node| *node.loses.lock() = None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn h40_a_replacement_does_not_look_finished_while_it_still_needs_the_leader() {
    let mut replacement = Replacement::up_to_its_last_step(false, false).await;
    let looked_finished = replacement.looks_finished();
    replacement.kill_leader().await;
    let Replacement { mut hub, leader } = replacement;
    let why =
        eventually("the newcomer to miss a leader", async || hub.replica(3).shared.leaderless())
            .await;
    assert!(!looked_finished, "it looked finished, and the others now wait for {why}");
    assert!(why.contains("hub-1, hub-2, hub-3, and of hub-2, hub-3, hub-4 "), "{why}");

    hub.start(leader).await;
    hub.wait_for_voters(&[1, 2, 3]).await;
    let committed = hub.work(1).await;
    hub.assert_all_have(committed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn h40_a_replacement_that_looks_finished_outlives_the_leader_whoever_has_its_last_step() {
    for reaches_follower in [false, true] {
        let mut replacement =
            Replacement::up_to_its_last_step(reaches_follower, !reaches_follower).await;
        eventually("it to look finished", async || replacement.looks_finished().then_some(()))
            .await;
        replacement.kill_leader().await;
        let committed = replacement.hub.work(1).await;
        replacement.hub.assert_all_have(committed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn h40_a_replacement_outlives_the_leader_at_any_step_if_that_is_the_only_loss() {
    for (reaches_follower, reaches_newcomer) in [(false, false), (false, true), (true, false)] {
        let mut hub = Hub::of(3).await;
        // So that another leads.
        while hub.leader().await == 0 {
            hub.kill(0).await;
            hub.work(1).await;
            hub.start(0).await;
            hub.replica(0).started().await;
        }
        let mut replacement = Replacement::of_hub_1(hub, reaches_follower, reaches_newcomer).await;
        replacement.let_the_old_stream_run_on().await;
        replacement.kill_leader().await;
        let Replacement { mut hub, leader } = replacement;
        hub.work(1).await;
        hub.start(leader).await;
        hub.wait_for_voters(&[1, 2, 3]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn h85_a_leader_is_elected_though_each_sync_outlasts_an_election() {
    let mut hub = Hub::of(3).await;
    let leader = hub.leader().await;
    (0..3).for_each(|node| hub.replica(node).shared.log.slow_syncs_by(Duration::from_millis(1200)));
    hub.kill(leader).await;
    hub.work(1).await;
}
