//! What a replica knows of the hub, and what the hub is waiting for.

use std::time::{Duration, Instant};

use itertools::Itertools;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, RaftMetrics};
use rushes_format::MachineId;
use rushes_ledger::Time;
use serde::{Deserialize, Serialize};

use super::clock::wall_clock_ms;
use super::types::{LogId, Membership, Raft, ReplicaId, Seat, Types};
use super::{Replica, Shared, Unavailable, config};

/// The leader counts a replica as up if it answered this lately.
const UP_WITHIN: Duration = Duration::from_millis(config::ELECTION_TIMEOUT_MAX_MS);
/// Longer than an election takes. Past it a replica may be cut off, and far behind the others.
const MAX_LEADERLESS: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The replica that is speaking.
    pub name: String,
    pub leader: Option<String>,
    pub leader_address: Option<String>,
    /// A change shows only once its last step is committed. Until then the old voters are needed.
    pub voters: Vec<String>,
    pub learners: Vec<String>,
    pub is_learner: bool,
    /// Completes "waiting for …". `None` while the replica serves clients.
    pub waiting_for: Option<String>,
    /// Of the last entry that it shows or, while it waits, that its log holds: an override
    /// keeps them all.
    pub index: u64,
    /// Of the last entry in its log.
    pub term: u64,
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub id: MachineId,
    pub name: String,
    pub address: String,
    pub voter: bool,
    /// Only the leader knows this and what follows.
    pub up: Option<bool>,
    pub entries_behind: Option<u64>,
    /// How far its clock is ahead of the leader's.
    pub clock_offset_ms: Option<i64>,
}

impl Replica {
    pub fn status(&self) -> Status {
        let shared = &*self.shared;
        let membership = shared.membership();
        let leader = shared
            .leader()
            .filter(|_| shared.hears_leader())
            .and_then(|id| membership.get_node(&id));
        let leads = self.is_leader();
        let (waiting_for, progress) = (shared.waiting_for(), shared.state.view().progress);
        let (applied, committed) = (progress.applied, progress.membership.membership());
        let votes = |id| committed.get_joint_config().first().is_some_and(|it| it.contains(&id));
        let last = shared.log.last_log_id().max(applied);
        let last_index = last.map_or(0, |last| last.index);
        let describe = |(&id, seat): (&ReplicaId, &Seat)| ReplicaStatus {
            id: MachineId(id),
            name: seat.name.clone(),
            address: seat.address.clone(),
            voter: votes(id),
            up: leads.then(|| shared.is_up(id)),
            entries_behind: leads.then(|| {
                last_index.saturating_sub(shared.matched(id).map_or(0, |last| last.index))
            }),
            clock_offset_ms: (shared
                .links
                .clocks
                .estimate_ms(id, Instant::now())
                .filter(|_| leads))
            .map(|clock_ms| clock_ms.wrapping_sub(wall_clock_ms()) as i64),
        };
        let seats = membership.nodes().chain(committed.nodes()).unique_by(|(id, _)| **id);
        let replicas = seats.map(describe).sorted_by(|a, b| a.name.cmp(&b.name)).collect_vec();
        let names =
            |voter| replicas.iter().filter(|r| r.voter == voter).map(|r| r.name.clone()).collect();
        Status {
            name: shared.seat.name.clone(),
            leader: leader.map(|seat| seat.name.clone()),
            leader_address: leader.map(|seat| seat.address.clone()),
            voters: names(true),
            learners: names(false),
            is_learner: !votes(shared.id),
            index: match waiting_for {
                Some(_) => last_index,
                None => shared.state.backlog().shown.position.index,
            },
            term: last.map_or(0, |last| last.leader_id.term),
            waiting_for,
            replicas,
        }
    }

    /// Whether this replica leads, and has heard from a majority lately.
    pub fn is_leader(&self) -> bool {
        self.shared.raft.get().is_some_and(Raft::is_leader) && self.shared.hears_leader()
    }

    /// On the leader, the time that a majority of the voters' clocks have reached.
    pub fn now_ms(&self) -> u64 {
        if self.is_leader() { self.shared.majority_time().0 } else { wall_clock_ms() }
    }
}

impl Shared {
    pub(super) fn with_metrics<T>(&self, read: impl FnOnce(&RaftMetrics<Types>) -> T) -> Option<T> {
        Some(read(&self.raft.get()?.metrics().borrow_watched()))
    }

    /// The latest membership in the log, or the last one applied while the replica is waiting.
    pub(super) fn membership(&self) -> Membership {
        let latest = self.with_metrics(|now| now.membership_config.clone());
        latest.unwrap_or_else(|| self.state.view().progress.membership).membership().clone()
    }

    pub(super) fn is_voter(&self) -> bool {
        self.membership().voter_ids().contains(&self.id)
    }

    pub(super) fn leader(&self) -> Option<ReplicaId> {
        self.with_metrics(|now| now.current_leader)?
    }

    pub(super) fn matched(&self, id: ReplicaId) -> Option<LogId> {
        self.with_metrics(|now| *now.replication.as_ref()?.get(&id)?)?
    }

    pub(super) fn is_up(&self, id: ReplicaId) -> bool {
        id == self.id
            || self.links.clocks.last_heard(id).is_some_and(|heard| heard.elapsed() < UP_WITHIN)
    }

    pub(super) fn majority_time(&self) -> Time {
        let (clocks, now) = (&self.links.clocks, Instant::now());
        clocks.record(self.id, wall_clock_ms(), now);
        Time(clocks.majority_ms(self.membership().get_joint_config(), now))
    }

    /// Whether a leader has called lately or, on the leader, a majority has answered.
    pub(super) fn hears_leader(&self) -> bool {
        let is_recent = |now: &RaftMetrics<Types>| {
            let is_alone = now.state.is_leader() && now.membership_config.voter_ids().eq([self.id]);
            let contact = now.last_quorum_acked.max(now.last_leader_contact);
            is_alone || contact.is_some_and(|contact| contact.elapsed() < MAX_LEADERLESS)
        };
        self.outdated().is_none() && self.with_metrics(is_recent).unwrap_or(false)
    }

    pub(super) async fn quorum_lost(&self) {
        loop {
            tokio::time::sleep(MAX_LEADERLESS / 4).await;
            if !self.hears_leader() {
                return;
            }
        }
    }

    pub(super) fn leaderless(&self) -> Option<String> {
        if self.hears_leader() {
            return None;
        }
        let membership = self.membership();
        let name = |id: &ReplicaId| {
            let name = &membership.get_node(id)?.name;
            let is_namesake =
                |seat: &Seat| seat.name == *name && seat.replaces == Some(MachineId(*id));
            let has_namesake = membership.nodes().any(|(_, seat)| is_namesake(seat));
            Some(if has_namesake { format!("the old {name}") } else { name.clone() })
        };
        let halves = membership.get_joint_config().iter();
        let voters =
            halves.map(|it| it.iter().filter_map(name).sorted().join(", ")).join(", and of ");
        Some(format!(
            "a leader, which needs a majority of {voters} to be up and to reach each other"
        ))
    }

    pub(super) fn waiting_for(&self) -> Option<String> {
        let outdated = self.outdated().map(String::from).or_else(|| self.fenced());
        outdated
            .or_else(|| self.starting.borrow().clone())
            .or_else(|| self.health.waiting_for())
            .or_else(|| self.leaderless())
    }

    pub(super) fn set_starting(&self, waiting_for: Option<String>) {
        if self.starting.send_replace(waiting_for.clone()) != waiting_for
            && let Some(waiting_for) = waiting_for
        {
            tracing::info!("waiting for {waiting_for}");
        }
    }

    pub(super) fn not_leader(&self) -> Unavailable {
        let leader = self.leader().filter(|&id| id != self.id);
        Unavailable::NotLeader(
            leader.and_then(|id| Some(self.membership().get_node(&id)?.address.clone())),
        )
    }

    pub(super) fn serving_raft(&self) -> Result<&Raft, Unavailable> {
        match self.waiting_for() {
            Some(waiting_for) => Err(Unavailable::Waiting(waiting_for)),
            None => self.raft.get().ok_or(Unavailable::NotLeader(None)),
        }
    }
}
