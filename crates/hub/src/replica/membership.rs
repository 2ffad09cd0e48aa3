//! The leader's side of adding, replacing and removing replicas.
//!
//! The goal is always in the log, never only in a leader's memory: a learner is to become a voter,
//! and a seat names whom it replaces. So [`reconcile`] finishes what a dead leader began.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use openraft::{ChangeMembers, LogIdOptionExt};
use rushes_format::MachineId;
use rushes_ledger::{Action, Command};

use super::links::Target;
use super::network::CONTROL_TIMEOUT;
use super::protocol::{Floor, Request};
use super::types::{Membership, Raft, ReplicaId, Seat};
use super::{Replica, Shared, Unavailable, proposer};

/// More voters would slow commits and make restarts wait on more machines. The rest stay learners.
const MAX_VOTERS: usize = 7;
/// A learner within this many entries of the leader is close enough not to hold commits up.
const MAX_PROMOTION_LAG: u64 = 256;

#[derive(Debug, thiserror::Error)]
pub enum RemoveError {
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error("{0} is the hub's only voter; join another replica first")]
    LastVoter(String),
    #[error("without {0}, too few voters are up to commit anything; start the others first")]
    NoMajorityLeft(String),
}

impl Replica {
    /// Takes a replica out of the hub. Revoke it afterwards, or it rejoins when it next starts.
    ///
    /// A leader asked to remove itself hands over and answers `NotLeader`; ask its successor.
    pub async fn remove(&self, machine: MachineId) -> Result<(), RemoveError> {
        let (shared, id) = (&*self.shared, machine.0);
        let raft = shared.serving_raft()?;
        let _changing = shared.changing_membership.lock().await;
        if !raft.is_leader() {
            return Err(shared.not_leader().into());
        }
        let membership = shared.membership();
        let Some(seat) = membership.get_node(&id) else {
            return shared.note_membership().await.map_err(|_| shared.not_leader().into());
        };
        let mut voters = goal_voters(&membership);
        if voters.remove(&id) && voters.is_empty() {
            return Err(RemoveError::LastVoter(seat.name.clone()));
        }
        if !has_majority(shared, &voters).await {
            return Err(RemoveError::NoMajorityLeft(seat.name.clone()));
        }
        let removed = async {
            set_voters(shared, raft, voters).await?;
            raft.change_membership(ChangeMembers::RemoveNodes([id].into()), false).await?;
            shared.note_membership().await
        };
        removed.await.map_err(|_| shared.not_leader().into())
    }
}

/// Commits an entry that `id` cannot have acknowledged, since it is waiting, and returns its floor.
pub async fn admit(shared: &Shared, raft: &Raft, id: ReplicaId, seat: Seat) -> Result<Floor> {
    ensure!(id != shared.id, "two processes are running from copies of one replica's folder");
    ensure!(is_enrolled(shared, id), "that replica was removed; join again into an empty folder");
    let written = match shared.membership().get_node(&id) {
        Some(known) if known.address == seat.address => raft.write_blank().await?,
        _ => {
            let _changing = shared.changing_membership.lock().await;
            tracing::info!("{} is at {}", seat.name, seat.address);
            raft.change_membership(ChangeMembers::SetNodes(BTreeMap::from([(id, seat)])), true)
                .await?
        }
    };
    Ok(Floor { vote: shared.log.header().vote, last_log_id: Some(written.log_id) })
}

/// Takes one step, on the leader, towards the membership that the log asks for.
pub async fn reconcile(shared: &Shared, raft: &Raft) -> Result<()> {
    let _changing = shared.changing_membership.lock().await;
    let membership = shared.membership();
    let voters = goal_voters(&membership);
    if membership.get_joint_config().len() > 1 {
        return set_voters(shared, raft, voters).await;
    }

    let replaced: BTreeSet<_> =
        membership.nodes().flat_map(|(_, seat)| predecessors(shared, seat)).collect();
    for (&id, seat) in membership.nodes() {
        let predecessors = predecessors(shared, seat);
        let mut next = voters.clone();
        next.retain(|voter| !predecessors.contains(voter));
        if next.insert(id) {
            if !replaced.contains(&id)
                && next.len() <= MAX_VOTERS
                && has_caught_up(shared, id)
                && has_majority(shared, &next).await
            {
                tracing::info!("{} has caught up, and becomes a voter", seat.name);
                return set_voters(shared, raft, next).await;
            }
        } else if next != voters {
            if has_majority(shared, &next).await {
                return set_voters(shared, raft, next).await;
            }
        } else {
            for predecessor in predecessors {
                if membership.get_node(&predecessor).is_some() {
                    raft.change_membership(ChangeMembers::RemoveNodes([predecessor].into()), false)
                        .await?;
                    return Ok(());
                } else if is_enrolled(shared, predecessor) {
                    shared.note_membership().await?;
                    let action = Action::Revoke(MachineId(predecessor));
                    proposer::propose(
                        shared,
                        &[Command::Manage { actor: MachineId(shared.id).into(), action }],
                    )
                    .await?;
                }
            }
        }
    }
    Ok(())
}

/// Whom `seat` replaces, and whom that one was to replace, and so on: a replacement can itself be
/// lost before it has taken over.
fn predecessors(shared: &Shared, seat: &Seat) -> Vec<ReplicaId> {
    let view = shared.state.view();
    let before = |machine: &MachineId| rushes_ledger::member(&view, *machine)?.replaces;
    std::iter::successors(seat.replaces, before).map(|machine| machine.0).collect()
}

/// A leader never writes its own removal: it would then hold the longest log and be unable to
/// stand, which can leave the others without a majority.
async fn set_voters(shared: &Shared, raft: &Raft, voters: BTreeSet<ReplicaId>) -> Result<()> {
    let membership = shared.membership();
    if !voters.contains(&shared.id) {
        if hand_over(shared, raft, voters.iter().copied()).await {
            anyhow::bail!("another replica now leads");
        }
        // No successor votes yet, so one is added before this replica leaves.
        let with_me = voters.into_iter().chain([shared.id]).collect();
        raft.change_membership(ChangeMembers::ReplaceAllVoters(with_me), false).await?;
        anyhow::bail!("this replica must hand over first");
    }
    if *membership.get_joint_config() != [voters.clone()] {
        raft.change_membership(ChangeMembers::ReplaceAllVoters(voters), false).await?;
    }
    Ok(())
}

/// Passes leadership to one of `candidates`, if any is up: a fit voter, and with most of the log.
/// Lots are drawn among equals, so that one which cannot take over is not asked every time.
pub async fn hand_over(
    shared: &Shared,
    raft: &Raft,
    candidates: impl Iterator<Item = ReplicaId>,
) -> bool {
    let voters: BTreeSet<_> = shared.membership().voter_ids().collect();
    let successor = candidates
        .filter(|&id| id != shared.id && voters.contains(&id) && has_caught_up(shared, id))
        .max_by_key(|&id| (shared.health.is_fit(id), shared.matched(id), rand::random::<u32>()));
    let Some(successor) = successor else { return false };
    let _stopped = raft.trigger().transfer_leader(successor).await;
    let moved = raft.wait(Some(CONTROL_TIMEOUT));
    let _timed_out = moved
        .metrics(|now| now.current_leader.is_some_and(|id| id != shared.id), "hand-over")
        .await;
    true
}

fn is_enrolled(shared: &Shared, id: ReplicaId) -> bool {
    rushes_ledger::member(&shared.state.view(), MachineId(id))
        .is_some_and(|member| member.revoked.is_none())
}

fn goal_voters(membership: &Membership) -> BTreeSet<ReplicaId> {
    membership.get_joint_config().last().cloned().unwrap_or_default()
}

fn has_caught_up(shared: &Shared, id: ReplicaId) -> bool {
    let matched = shared.matched(id);
    let lag = shared.log.last_log_id().next_index().saturating_sub(matched.next_index());
    shared.is_up(id) && matched.is_some() && lag <= MAX_PROMOTION_LAG
}

/// By answers to a call made now, since one that has only just died still counts as up.
async fn has_majority(shared: &Shared, voters: &BTreeSet<ReplicaId>) -> bool {
    let membership = shared.membership();
    let answers = async |id: ReplicaId| {
        let Some(seat) = membership.get_node(&id).filter(|_| shared.is_up(id)) else {
            return false;
        };
        let target = Target { id: Some(id), address: seat.address.clone() };
        id == shared.id
            || shared
                .links
                .call(&target, Request::Ping, Bytes::new(), CONTROL_TIMEOUT)
                .await
                .is_ok()
    };
    let answered = join_all(Vec::from_iter(voters.iter().map(|id| answers(*id)))).await;
    answered.into_iter().filter(|it| *it).count() > voters.len() / 2
}
