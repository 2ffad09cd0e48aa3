//! One replica of the hub: the ledger, kept in step with the others by Raft.
//!
//! A command is answered once a majority has synced it to its log, and the bucket has it too.
//! No loss of replicas therefore loses an answered command. Every start is treated as if the disk
//! might be an old copy: see [`restart_rule`].

mod admission;
mod checksum;
mod clock;
mod config;
mod disk_file;
mod files;
mod handler;
mod health;
mod leases;
mod links;
mod log_store;
mod losses;
mod membership;
mod nearness;
mod network;
mod occupancy;
mod pace;
mod proposer;
mod protocol;
mod read_ahead;
mod rebuilding;
mod recording;
mod recovery;
pub mod restart_rule;
mod runtime;
mod standing;
mod state;
mod status;
#[cfg(test)]
mod tests;
mod types;
mod upkeep;
mod view_leases;
mod vouching;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rushes_ledger::{Command, Event, Position, Reply};
use rushes_wire::Identity;
use tokio::sync::{SetOnce, broadcast, mpsc, watch};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

pub use membership::RemoveError;
pub use occupancy::{Claim, Ruling};
pub(crate) use rebuilding::{Rebuilt, Stopped};
pub use recording::Stall;
pub use standing::store_addresses;
pub use state::{Applied, Assembly, History, Kind, View};
pub use status::{ReplicaStatus, Status};
pub use types::Seat;
pub use view_leases::Errand;
pub use vouching::Doubt;

use links::{Links, Target};
use log_store::LogStore;
use protocol::{Floor, Request, Response};
use runtime::OwnRuntime;
pub(crate) use state::State;
pub(crate) use types::LogEntry;
use types::{Decided, Raft, ReplicaId, on_disk};

use crate::witness::Bookmark;

/// A replica that has been away for less than this much of the log needs no snapshot.
const KEPT_LOG_BYTES: u64 = 64 << 20;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const FORWARD_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Options {
    pub dir: PathBuf,
    pub identity: Identity,
    pub seat: Seat,
    /// Where to look for the hub, besides the addresses in this replica's own log.
    pub hubs: Vec<String>,
    /// Seals standings. Every replica of the studio has it, and no other machine.
    pub standing_key: [u8; 32],
}

/// After any of these but `TooLarge`, a proposed command may still be applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// With the leader's address, if it is known.
    #[error("this replica does not lead the hub, or cannot reach its leader")]
    NotLeader(Option<String>),
    #[error("the hub is waiting for {0}")]
    Waiting(String),
    /// The replica serves, but the bucket takes no segment.
    #[error("commits are waiting for {0}")]
    Unrecorded(String),
    #[error("the request is over the limit of {} bytes", proposer::MAX_PROPOSAL_BYTES)]
    TooLarge,
}

pub struct Export {
    pub position: Position,
    /// The number of the segment that ends there.
    pub segment: u64,
    pub chunks: mpsc::Receiver<Result<Bytes>>,
}

impl Export {
    pub(crate) fn of(flushed: View) -> Self {
        Self::reporting(flushed, |_| {})
    }

    fn reporting(flushed: View, on_damage: impl FnOnce(&anyhow::Error) + Send + 'static) -> Self {
        let Bookmark { segment, position } = flushed.bookmark();
        Self {
            position,
            segment,
            chunks: state::export(state::Snapshot::from(flushed).snapshot, on_damage),
        }
    }
}

/// Cheap to clone. Call [`Replica::shutdown`] to stop it.
#[derive(Clone)]
pub struct Replica {
    shared: Arc<Shared>,
    runtime: Arc<OwnRuntime>,
}

struct Shared {
    id: ReplicaId,
    seat: Seat,
    dir: PathBuf,
    log: LogStore,
    state: Arc<State>,
    links: Links,
    /// Unset while the replica is waiting after its start.
    raft: SetOnce<Raft>,
    floor: Mutex<Option<Floor>>,
    /// What the replica needs before it first serves clients.
    starting: watch::Sender<Option<String>>,
    stall: watch::Sender<Option<Stall>>,
    rationing: crate::witness::Rationing,
    addresses: Mutex<BTreeSet<String>>,
    declared_lost: Mutex<BTreeSet<ReplicaId>>,
    proposals: mpsc::Sender<proposer::Proposal>,
    incoming: tokio::sync::Mutex<Option<handler::IncomingSnapshot>>,
    changing_membership: tokio::sync::Mutex<()>,
    log_held_until: Mutex<Option<Instant>>,
    health: health::Health,
    time_ahead_since: Mutex<Option<Instant>>,
    heard_time: Mutex<Option<(rushes_ledger::Time, Instant)>>,
    pace: pace::Pace,
    asked: watch::Sender<Option<standing::Round>>,
    occupancy: occupancy::Occupancy,
    background: Mutex<Option<AbortOnDropHandle<()>>>,
    failure: SetOnce<String>,
    standing_key: [u8; 32],
    /// The highest that a revoked replica has shown, so that the log tells of it once.
    ignored_rank: AtomicU64,
    needs_restart: SetOnce<()>,
    view_leases: Mutex<view_leases::ViewLeases>,
    vouching: vouching::Vouching,
}

impl Replica {
    /// Opens the replica's files and returns; the rest happens in the background. An empty folder
    /// never starts a hub: it asks the leader to be a learner, and later becomes a voter.
    pub async fn open(options: Options) -> Result<Self> {
        Self::open_keeping(options, KEPT_LOG_BYTES).await
    }

    async fn open_keeping(options: Options, kept_log_bytes: u64) -> Result<Self> {
        let Options { dir, identity, seat, hubs, standing_key } = options;
        let (id, files_dir) = (identity.id(), dir.clone());
        let (log, state) = on_disk(move || standing::open_unforked(&files_dir, id)).await?;
        recording::refuse_upgrade_in_recovery(&state.view())?;
        state.record(log.header().recorded);
        let runtime = Arc::new(OwnRuntime::start()?);
        let (proposals, waiting) = mpsc::channel(proposer::MAX_WAITING_PROPOSALS);
        let shared = Arc::new(Shared {
            id: id.0,
            links: Links::new(
                identity,
                seat.address.clone(),
                log.clone(),
                runtime.handle().clone(),
            ),
            seat,
            dir,
            log,
            state: Arc::new(state),
            raft: SetOnce::new(),
            floor: Mutex::default(),
            starting: watch::Sender::new(Some("the other replicas to answer".into())),
            stall: watch::Sender::default(),
            rationing: Default::default(),
            view_leases: Mutex::default(),
            addresses: Mutex::new(hubs.into_iter().collect()),
            declared_lost: Mutex::default(),
            proposals,
            incoming: Default::default(),
            changing_membership: Default::default(),
            log_held_until: Mutex::default(),
            health: Default::default(),
            time_ahead_since: Mutex::default(),
            heard_time: Mutex::default(),
            pace: Default::default(),
            asked: watch::Sender::default(),
            occupancy: Default::default(),
            background: Mutex::default(),
            failure: SetOnce::new(),
            standing_key,
            ignored_rank: AtomicU64::default(),
            needs_restart: SetOnce::new(),
            vouching: vouching::Vouching::new(),
        });
        let tasks = [
            admission::run(shared.clone()).boxed(),
            proposer::run(shared.clone(), waiting).boxed(),
            shared.state.clone().flush_continually().boxed(),
            read_ahead::run(shared.clone()).boxed(),
            recording::follow_leader(shared.clone()).boxed(),
            recording::keep_noting(shared.clone()).boxed(),
            leases::withhold_when_unsure(shared.clone()).boxed(),
            standing::keep_asking(shared.clone()).boxed(),
            vouching::watch_for_freezes(shared.clone()).boxed(),
            vouching::ask_others(shared.clone()).boxed(),
            upkeep::tick(shared.clone()).boxed(),
            upkeep::reconcile_membership(shared.clone()).boxed(),
            upkeep::purge_log(shared.clone(), kept_log_bytes).boxed(),
            health::run(shared.clone()).boxed(),
            upkeep::watch_raft(shared.clone()).boxed(),
        ];
        let background = runtime.handle().spawn(supervise(shared.clone(), tasks.into()));
        *shared.background.lock() = Some(AbortOnDropHandle::new(background));
        Ok(Self { shared, runtime })
    }

    /// Concurrent calls share a log entry and its sync.
    pub async fn propose(&self, command: Command) -> Result<(Position, Reply), Unavailable> {
        let (position, mut replies) = self.propose_all(vec![command]).await?;
        Ok((position, replies.pop().expect("one reply for each command")))
    }

    /// Applies `commands` in order, in one log entry, and returns once the bucket has that.
    pub async fn propose_all(
        &self,
        commands: Vec<Command>,
    ) -> Result<(Position, Vec<Reply>), Unavailable> {
        self.shared.serving_raft()?;
        // A new studio must first enrol its store.
        if rushes_ledger::has_bucket(&self.applied_view()) {
            self.shared.wait_for_room().await?;
        }
        let decided = self.decide_all(commands).await?;
        self.shown(decided.0.index).await.map(|()| decided)
    }

    /// On Raft's word alone. The position, and anything else that the loss of every replica must not
    /// take back, is for nobody until it is [`Replica::shown`].
    pub async fn decide(&self, command: Command) -> Result<(Position, Reply), Unavailable> {
        let (position, mut replies) = self.decide_all(vec![command]).await?;
        Ok((position, replies.pop().expect("one reply for each command")))
    }

    /// A follower passes them to the leader.
    async fn decide_all(&self, commands: Vec<Command>) -> Result<Decided, Unavailable> {
        if self.shared.serving_raft()?.is_leader() {
            return self.shared.propose_here(&commands).await;
        }
        self.shared.forward(commands).await.ok_or_else(|| self.shared.not_leader())
    }

    /// What this replica may show, which may be slightly behind the leader. It fails until the
    /// replica has caught up after its start, and while it is cut off from the others.
    pub fn view(&self) -> Result<View, Unavailable> {
        self.shared.serving_raft()?;
        Ok(self.local_view())
    }

    /// Like [`Replica::view`], but it may be arbitrarily old or empty. Not for answering clients.
    pub fn local_view(&self) -> View {
        self.shared.state.visible()
    }

    /// With what the bucket does not have yet. Only for members, leases and the bucket's own record.
    pub fn applied_view(&self) -> View {
        self.shared.state.view()
    }

    /// The bucket has everything up to `end`.
    pub(crate) fn record(&self, end: Bookmark) {
        self.shared.state.record(end);
    }

    /// A view with everything that was answered before the call.
    pub async fn catch_up(&self) -> Result<View, Unavailable> {
        self.catch_up_on(Errand::None).await
    }

    /// The same, and the leader sees to `errand` as it is asked.
    pub async fn catch_up_on(&self, errand: Errand) -> Result<View, Unavailable> {
        let applied = self.catch_up_serving(errand).await?.progress.applied;
        // The leader has said what it has answered. An earlier one may have answered any of its own.
        let (state, term) = (&self.shared.state, applied.map_or(0, |it| it.leader_id.term));
        let index = state.last_waiting(Kind::Change, term);
        let shown = state.wait_for_backlog(|it| it.shows(index));
        self.shared.within(CATCH_UP_TIMEOUT, shown).await.map(|()| self.local_view())
    }

    /// An [`Replica::applied_view`] with everything that Raft had committed before the call.
    pub async fn catch_up_applied(&self) -> Result<View, Unavailable> {
        self.catch_up_serving(Errand::None).await
    }

    async fn catch_up_serving(&self, errand: Errand) -> Result<View, Unavailable> {
        self.shared.serving_raft()?;
        self.shared.require_current().await?;
        self.shared.catch_up_on(errand).await
    }

    /// The same, even while the replica serves nobody.
    pub(crate) async fn catch_up_with_raft(&self) -> Result<View, Unavailable> {
        self.shared.catch_up().await
    }

    /// A view that includes `seen`, or `None` if the hub has lost that part of its history.
    pub async fn reach(&self, seen: Position) -> Result<Option<View>, Unavailable> {
        self.shared.require_current().await?;
        let view = self.view()?;
        if view.includes(seen) == History::Included {
            return Ok(Some(view));
        }
        drop(view);
        // Usually the commit is already on its way here, and asking the leader would be slower.
        tokio::select! {
            biased;
            () = self.shared.state.wait_until_applied(seen.index) => {}
            caught_up = self.shared.catch_up() => drop(caught_up?),
        }
        if self.applied_view().includes(seen) == History::Included {
            tokio::select! {
                shown = self.shown(seen.index) => shown?,
                // The last leader may have told nobody else how far the bucket had got.
                () = self.stalled() => self.shared.state.hear_seen(seen),
            }
            return self.shown(seen.index).await.map(|()| Some(self.local_view()));
        }
        // It may be this hub that is outdated.
        self.prove_current().await.map(|()| None)
    }

    pub fn subscribe(&self) -> broadcast::Receiver<Arc<Applied>> {
        self.shared.state.subscribe()
    }

    /// Changes of members and ends of leases, as soon as Raft has committed them.
    pub fn subscribe_early(&self) -> broadcast::Receiver<Arc<[Event]>> {
        self.shared.state.subscribe_early()
    }

    /// Everything shown before the call.
    pub async fn export(&self) -> Result<Export> {
        Ok(Export::reporting(self.shared.state.flushed_now().await?, self.shared.on_damage()))
    }

    /// Returns once the replica has caught up with the others, though the bucket may be away.
    pub async fn started(&self) {
        drop(self.shared.starting.subscribe().wait_for(Option::is_none).await);
    }

    /// Returns when the replica can do no more, as after a failed write. End the process then.
    pub async fn failed(&self) -> anyhow::Error {
        anyhow::anyhow!("this hub replica has stopped: {}", self.shared.failure.wait().await)
    }

    /// Hands leadership over and syncs the state, so that nobody waits for an election or a replay.
    pub async fn shutdown(&self) {
        let shared = &*self.shared;
        if let Some(raft) = shared.raft.get().filter(|raft| raft.is_leader()) {
            membership::hand_over(shared, raft, shared.membership().voter_ids()).await;
        }
        self.halt().await;
        if let Err(error) = shared.state.close().await {
            tracing::warn!("the next start will replay the log: {error}");
        }
    }

    async fn halt(&self) {
        let shared = &*self.shared;
        let background = shared.background.lock().take();
        if let Some(background) = background {
            background.abort();
            drop(background.await);
        }
        shared.starting.send_replace(Some("this replica to be started again".into()));
        if let Some(raft) = shared.raft.get() {
            drop(raft.shutdown().await);
        }
        shared.incoming.lock().await.take();
    }
}

/// The first task to fail stops them all.
async fn supervise(shared: Arc<Shared>, tasks: Vec<BoxFuture<'static, Result<()>>>) {
    let mut tasks: JoinSet<_> = tasks.into_iter().collect();
    while let Some(ended) = tasks.join_next().await {
        if let Err(error) = ended.map_err(anyhow::Error::from).flatten() {
            return shared.fail(&error);
        }
    }
}

impl Shared {
    fn fail(&self, error: &anyhow::Error) {
        self.set_starting(Some(format!("this replica to be repaired: {error:#}")));
        drop(self.failure.set(format!("{error:#}")));
    }

    /// Only a leader backs up and fills new replicas, so it makes way. It stops unless its vote is needed.
    fn on_damage(self: &Arc<Self>) -> impl FnOnce(&anyhow::Error) + use<> {
        let shared = self.clone();
        move |error| {
            let voters = Vec::from_iter(shared.membership().voter_ids());
            let others = voters.iter().filter(|id| **id != shared.id && shared.is_up(**id));
            if others.count() > voters.len() / 2 {
                shared.fail(error);
            } else if let Some(raft) = shared.raft.get().filter(|it| it.is_leader()).cloned() {
                tokio::spawn(async move {
                    membership::hand_over(&shared, &raft, voters.into_iter()).await
                });
            }
        }
    }

    async fn catch_up(&self) -> Result<View, Unavailable> {
        self.catch_up_on(Errand::None).await
    }

    async fn catch_up_on(&self, errand: Errand) -> Result<View, Unavailable> {
        let caught_up = async {
            let (index, recorded) = self.committed_index(errand).await?;
            self.state.wait_until_applied(index.max(recorded.position.index)).await;
            // Again, as a later bookmark that is not applied yet may have taken its place.
            self.state.record(recorded);
            Some(self.state.view())
        };
        let caught_up = tokio::time::timeout(CATCH_UP_TIMEOUT, caught_up).await;
        caught_up.ok().flatten().ok_or_else(|| self.not_leader())
    }

    async fn propose_here(&self, commands: &[Command]) -> Result<Decided, Unavailable> {
        if !self.serving_raft()?.is_leader() {
            return Err(self.not_leader());
        }
        self.wait_for_right_time().await;
        self.wait_for_witnesses(commands).await;
        self.require_current().await?;
        let decided = proposer::propose(self, commands).await?;
        self.require_current().await.map(|()| decided)
    }

    /// The caller may be in an office that reaches this replica and not the leader.
    async fn forward(&self, commands: Vec<Command>) -> Option<Decided> {
        let answer = self.ask_leader(Request::Propose(commands), FORWARD_TIMEOUT).await?;
        let Response::Decided(decided) = answer else { return None };
        let applied = self.state.wait_until_applied(decided.0.index);
        let _committed_anyway = tokio::time::timeout(CATCH_UP_TIMEOUT, applied).await;
        Some(decided)
    }

    /// Gives up as soon as the leader changes or falls silent.
    async fn ask_leader(&self, request: Request, patience: Duration) -> Option<Response> {
        let (leader, succeeded) = (self.leader_target()?, self.raft.get()?.wait(Some(patience)));
        tokio::select! {
            answer = self.links.call(&leader, request, Bytes::new(), patience) => Some(answer.ok()?.1),
            _ = succeeded.metrics(|now| now.current_leader != leader.id, "another leader") => None,
            () = self.quorum_lost() => None,
        }
    }

    fn leader_target(&self) -> Option<Target> {
        let id = self.leader()?;
        Some(Target { id: Some(id), address: self.membership().get_node(&id)?.address.clone() })
    }

    /// An index that covers everything committed before the call, if a leader answers, and what
    /// that leader had shown, if it is another replica.
    async fn committed_index(&self, errand: Errand) -> Option<(u64, Bookmark)> {
        let (raft, leader) = (self.raft.get()?, self.leader_target()?);
        if leader.id == Some(self.id) {
            return Some((self.read_index(raft, errand).await.ok()?, Bookmark::default()));
        }
        match self
            .links
            .call(&leader, Request::ReadIndex(errand), Bytes::new(), CATCH_UP_TIMEOUT)
            .await
        {
            Ok((_, Response::ReadIndex(index, recorded))) => {
                let end = recorded.end;
                self.hear_recorded(recorded);
                Some((index, end))
            }
            _ => None,
        }
    }
}
