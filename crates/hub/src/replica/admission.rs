//! Takes a replica from its start to serving clients, by [`super::restart_rule`].
//!
//! 1. Waiting: Raft is not running, and the replica only testifies from its disk.
//! 2. With a floor: it follows a leader, and votes for candidates that have reached the floor.
//! 3. At the floor: it may campaign.
//! 4. Having applied all that was committed when it asked a leader: it serves stores.
//! 5. Once the bucket has [vouched](super::vouching) for it: it serves clients.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use rushes_hub_api::Standing;

use super::links::Target;
use super::network::{CONTROL_TIMEOUT, Network};
use super::protocol::{Floor, Request, Response, Testimony, Witness};
use super::restart_rule::{Electorate, SURVEY_ROUNDS, Survey};
use super::state::{Kind, StateMachine};
use super::types::{LogId, Raft, ReplicaId, StoredMembership, Vote};
use super::{Shared, config};

const CATCHING_UP: &str = "this replica to catch up with the log";
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const ADMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// The disk may date from when this was the only voter. If so, the leader calls within this time.
const LONE_VOTER_PAUSE: Duration = Duration::from_millis(300);
/// Bounds what other replicas' answers can make this one remember and call.
const MAX_KNOWN_ADDRESSES: usize = 64;

/// Returns once the replica serves clients.
pub async fn run(shared: Arc<Shared>) -> Result<()> {
    let own = testify(&shared).await?.testimony;
    shared
        .log
        .header()
        .later
        .into_iter()
        .flat_map(|later| later.voters)
        .for_each(|voter| shared.learn_address(voter.address));
    if own.electorates.iter().all(|e| e.voters.len() == 1) {
        let has_led = own.vote.is_some_and(|vote| vote.is_committed());
        let pause = if has_led { LONE_VOTER_PAUSE } else { Duration::ZERO };
        tokio::join!(tokio::time::sleep(pause), shared.ask_around());
    }
    let (floor, is_surveyed) = loop {
        match seek_floor(&shared).await? {
            Found::FromLeader(floor) => break (floor, false),
            Found::Surveyed(floor) => break (floor, true),
            Found::Nothing { waiting_for } => shared.set_starting(Some(waiting_for)),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    };
    let raft = start_raft(&shared, floor).await?;

    shared.set_starting(Some(CATCHING_UP.into()));
    while !shared.has_reached_floor() {
        tokio::time::sleep(RETRY_INTERVAL / 10).await;
        // A surveyed floor can be an entry that its only holder has since lost, unsynced. Asking
        // afresh is as safe as a restart, and the vote that was saved stays in force.
        if is_surveyed
            && !shared.hears_leader()
            && let Found::Surveyed(floor) = seek_floor(&shared).await?
        {
            *shared.floor.lock() = Some(floor);
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
    // Its own log speaks for it now, and may be cut back by a later leader as any follower's is.
    *shared.floor.lock() = Some(Floor { last_log_id: None, ..floor });
    raft.runtime_config().elect(true);

    let mut committed = None;
    while committed.is_none_or(|index| shared.state.view().position().index < index) {
        tokio::time::sleep(RETRY_INTERVAL / 10).await;
        if committed.is_none() {
            committed = shared.committed_index(super::Errand::None).await.map(|(index, _)| index);
        }
        shared.set_starting(Some(shared.leaderless().unwrap_or(CATCHING_UP.into())));
    }
    wait_for_bucket(&shared).await;
    shared.declared_lost.lock().clear();
    shared.set_starting(None);
    if shared.vouching.doubt().is_some() {
        tracing::info!("this replica has caught up, and is waiting for {}", shared.unvouched());
        shared.vouching.settled().await;
    }
    tracing::info!("this replica has caught up, and serves clients");
    Ok(())
}

/// With the bucket in reach, the replica is ready for everyone at once.
async fn wait_for_bucket(shared: &Shared) {
    // A new studio must first enrol its store.
    if !rushes_ledger::has_bucket(&shared.state.view()) {
        return;
    }
    let (index, mut stall) =
        (shared.state.last_waiting(Kind::Bare, u64::MAX), shared.stall.subscribe());
    let recorded = shared.state.wait_for_backlog(|it| it.shown.position.index >= index);
    tokio::select! {
        _ = async { tokio::join!(recorded, shared.vouching.settled()) } => {}
        _ = stall.wait_for(Option::is_some) => {}
    }
}

async fn start_raft(shared: &Arc<Shared>, mut floor: Floor) -> Result<&Raft> {
    floor.raise(shared.log.header().vote, None);
    shared.log.update_header(|header| header.vote = floor.vote).await?;
    *shared.floor.lock() = Some(floor);
    let machine = StateMachine(shared.state.clone());
    let raft =
        Raft::new(shared.id, config::raft()?, Network(shared.clone()), shared.log.clone(), machine)
            .await
            .context("cannot start from this replica's files")?;
    shared.raft.set(raft).ok().context("Raft was started twice")?;
    Ok(shared.raft.wait().await)
}

enum Found {
    FromLeader(Floor),
    Surveyed(Floor),
    Nothing { waiting_for: String },
}

async fn seek_floor(shared: &Shared) -> Result<Found> {
    let nothing = |waiting_for| Ok(Found::Nothing { waiting_for });
    if let Some(what) = shared.outdated() {
        return nothing(what.into());
    }
    let own = testify(shared).await?;
    let mut survey = Survey::new(shared.id, &own.testimony, SURVEY_ROUNDS);
    let mut names = BTreeMap::new();
    shared.learn_seats(&own, &mut names);
    for _ in 0..SURVEY_ROUNDS {
        let refusals = match ask_everyone(shared, &mut survey, &mut names).await? {
            Round::Admitted(floor) => return Ok(Found::FromLeader(floor)),
            Round::Over { refusals } => refusals,
        };
        let because = refusals.iter().map(|refusal| format!("; {refusal}")).join("");
        // An empty disk has promised nothing, but only a leader can make it a member. One that
        // has set its files aside is a voter still, and the others may need it for a majority.
        let is_named = |later: Standing| later.voters.iter().any(|it| it.id.0 == shared.id);
        if own.testimony.last_log_id.is_none() && !shared.log.header().later.is_some_and(is_named) {
            return nothing(format!("a leader to take this new replica in{because}"));
        }
        let missing = survey.missing();
        if !missing.is_empty() {
            let missing = missing
                .iter()
                .map(|id| names.get(id).map_or("a replica", String::as_str))
                .join(" and ");
            return nothing(format!(
                "{missing} to answer, or a leader: until then this replica cannot tell whether its \
                 disk is up to date. Start what is down; if it is gone for good, see \
                 `rushes hub override --help`{because}"
            ));
        }
        if let Some(floor) = survey.end_round() {
            return Ok(Found::Surveyed(floor));
        }
    }
    nothing("a replica that knows the hub's members".into())
}

enum Round {
    Admitted(Floor),
    Over { refusals: BTreeSet<String> },
}

/// Asks every known address, and those that the answers name. A leader's word ends it early.
async fn ask_everyone(
    shared: &Shared,
    survey: &mut Survey<Vote, LogId>,
    names: &mut BTreeMap<ReplicaId, String>,
) -> Result<Round> {
    let mut asked = BTreeSet::from([shared.seat.address.clone()]);
    let mut refusals = BTreeSet::new();
    let mut calls = FuturesUnordered::new();
    loop {
        let addresses = shared.addresses.lock().clone();
        for address in addresses.into_iter().filter(|address| asked.insert(address.clone())) {
            calls.push(async move {
                let target = Target { id: None, address };
                let answer = shared
                    .links
                    .call(
                        &target,
                        Request::Testify(shared.standing()),
                        Bytes::new(),
                        CONTROL_TIMEOUT,
                    )
                    .await;
                (target, answer)
            });
        }
        match calls.next().await {
            None => return Ok(Round::Over { refusals }),
            Some((target, Ok((id, Response::Witness(witness))))) => {
                if shared.hear(witness.standing.clone()).await.is_err() {
                    return Ok(Round::Over { refusals });
                }
                survey.hear(id, &witness.testimony);
                shared.learn_seats(&witness, names);
                if witness.is_leader && shared.raft.get().is_none() {
                    let admit = Request::Admit(shared.seat.clone());
                    match shared.links.call(&target, admit, Bytes::new(), ADMIT_TIMEOUT).await {
                        Ok((_, Response::Admitted { generation, rank, floor })) => {
                            shared
                                .log
                                .update_header(|header| {
                                    (header.generation, header.rank) = (Some(generation), rank)
                                })
                                .await?;
                            return Ok(Round::Admitted(floor));
                        }
                        Ok(_) => {}
                        Err(error) => drop(refusals.insert(format!("{error:#}"))),
                    }
                }
            }
            Some((_, Ok(_))) => {}
            Some((_, Err(error))) => drop(refusals.insert(format!("{error:#}"))),
        }
    }
}

/// What this replica's disk and unsynced writes say, whether or not Raft is running.
pub async fn testify(shared: &Shared) -> Result<Witness> {
    let progress = shared.state.view().progress;
    let mut memberships = vec![((*progress.membership).clone(), true)];
    let unapplied = shared.log.clone().try_get_log_entries(progress.applied.next_index()..).await?;
    for entry in unapplied {
        if let EntryPayload::Membership(membership) = entry.payload {
            let id = Some(entry.log_id);
            let is_committed = id == shared.log.header().membership;
            memberships.push((StoredMembership::new(id, membership), is_committed));
        }
    }
    let electorates = memberships.iter().filter_map(|(membership, is_committed)| {
        let voters = membership.voter_ids().collect();
        Some(Electorate { log_id: (*membership.log_id())?, voters, is_committed: *is_committed })
    });
    let seats: BTreeMap<_, _> =
        memberships.iter().flat_map(|(membership, _)| membership.nodes()).collect();

    let mut lost = shared.declared_lost.lock().clone();
    lost.extend(shared.seat.replaces.map(|machine| machine.0));
    let testimony = Testimony {
        vote: shared.log.header().vote,
        last_log_id: shared.log.last_log_id().max(progress.applied),
        electorates: electorates.collect(),
        lost,
    };
    let seats = seats.into_iter().map(|(id, seat)| (*id, seat.clone())).collect();
    let is_leader = shared.raft.get().is_some_and(Raft::is_leader);
    Ok(Witness { testimony, seats, is_leader, standing: shared.standing() })
}

pub async fn declare_lost(shared: &Shared, names: &[String]) -> Result<()> {
    ensure!(
        shared.starting.borrow().is_some(),
        "this replica is not waiting after a start, so there is nothing to override"
    );
    let Witness { seats, testimony, .. } = testify(shared).await?;
    let others = seats.iter().filter(|(id, _)| *id != shared.id).collect_vec();
    let mut lost = BTreeSet::new();
    for name in names {
        let named = others.iter().filter(|(_, seat)| seat.name.eq_ignore_ascii_case(name.trim()));
        // A replacement may have taken its predecessor's name.
        let oldest = named.min_by_key(|(id, _)| {
            others.iter().all(|(_, seat)| seat.replaces.map(|it| it.0) != Some(*id))
        });
        let known = others.iter().map(|(_, seat)| &seat.name).sorted().join(", ");
        lost.insert(
            oldest.with_context(|| format!("{name:?} is none of the other replicas ({known})"))?.0,
        );
    }
    let voters =
        testimony.electorates.last().map(|latest| latest.voters.clone()).unwrap_or_default();
    ensure!(
        voters.difference(&lost).count() > voters.len() / 2,
        "without {} no majority is left; stop this replica and use `rushes hub override --alone`",
        names.join(" and ")
    );
    tracing::warn!("the operator has declared {} lost", names.join(" and "));
    shared.declared_lost.lock().extend(lost);
    Ok(())
}

impl Shared {
    pub(super) fn learn_address(&self, address: String) {
        let mut addresses = self.addresses.lock();
        if addresses.len() < MAX_KNOWN_ADDRESSES {
            addresses.insert(address);
        }
    }

    fn learn_seats(&self, witness: &Witness, names: &mut BTreeMap<ReplicaId, String>) {
        for (id, seat) in &witness.seats {
            names.insert(*id, seat.name.clone());
            self.learn_address(seat.address.clone());
        }
    }

    pub(super) fn has_reached_floor(&self) -> bool {
        self.floor.lock().is_some_and(|floor| floor.allows_candidate(self.log.last_log_id()))
    }
}
