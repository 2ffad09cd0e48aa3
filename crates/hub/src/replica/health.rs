//! A replica whose disk or link is half broken gives way to one whose are not.
//!
//! Raft keeps any leader whose heartbeats are answered, and those need no disk, store or full
//! packet. Giving way is only ever to a fitter replica, so disks that are all slow change nothing.
//! Only calls on the replica's own files are timed: a wait for anything else is no illness.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use rushes_disk::stalls::{self, SAMPLE_INTERVAL, Verdict};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::links::Target;
use super::nearness::Nearness;
use super::protocol::{Request, Response};
use super::types::ReplicaId;
use super::{Replica, Shared, membership};

const PING_INTERVAL: Duration = Duration::from_millis(500);
const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// More than one packet holds, even a jumbo frame.
static PADDING: [u8; 9000] = [0; 9000];
/// A replica's word that it is fit counts for this long.
const FITNESS_LIFE: Duration = Duration::from_millis(1500);
/// Four seconds. Counted, so that a stall of this process is only one.
const MAX_UNREACHED_SAMPLES: u32 = 40;
/// Longer than one replica may take after another to notice that a store has gone, or come back.
const MAX_STORELESS_SAMPLES: u32 = 25;
/// So that an idle replica, which may be asked to lead, knows how its disk is.
const TRIAL_WRITE_INTERVAL: Duration = Duration::from_millis(500);
/// Past this, clients do better offline than waiting, even if no other replica can serve them.
const MAX_STALL: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Health(Mutex<State>);

#[derive(Default)]
struct State {
    disk: Verdict,
    is_stalled: bool,
    /// When each of the other voters last said that it was fit to lead, and whether a store served it.
    fit_at: BTreeMap<ReplicaId, (Instant, bool)>,
    reaches_store: bool,
    /// For how many samples it has led without a store, beside a fit voter that has one.
    storeless_samples: u32,
    /// For how many it has led since a full packet last came from another replica.
    unreached_samples: u32,
    nearness: Nearness,
}

impl State {
    /// Nothing commits without a store, so a sound disk does not make up for the lack of one.
    fn possible_successors(&self) -> impl Iterator<Item = ReplicaId> {
        self.fit_voters(self.reaches_store)
    }

    fn fit_voters(&self, with_a_store: bool) -> impl Iterator<Item = ReplicaId> {
        self.fit_at.iter().filter_map(move |(&id, &(at, reaches_store))| {
            (at.elapsed() < FITNESS_LIFE && (reaches_store || !with_a_store)).then_some(id)
        })
    }

    fn gives_way(&self) -> bool {
        self.disk.is_ill() && self.possible_successors().next().is_some()
    }
}

impl Health {
    pub fn is_fit(&self, id: ReplicaId) -> bool {
        self.0.lock().possible_successors().any(|it| it == id)
    }

    pub fn gives_way(&self) -> bool {
        self.0.lock().gives_way()
    }

    /// Why the replica serves no client, if its disk is why.
    pub fn waiting_for(&self) -> Option<String> {
        let state = self.0.lock();
        (state.gives_way() || state.is_stalled)
            .then(|| "its disk, which has stalled or is very slow".into())
    }
}

impl Replica {
    pub fn set_reaches_store(&self, reaches_store: bool) {
        self.shared.health.0.lock().reaches_store = reaches_store;
    }

    pub fn note_trip_to_bucket(&self, trip: Duration) {
        self.shared.health.0.lock().nearness.note_bucket(trip);
    }

    pub fn has_slow_disk(&self) -> bool {
        self.shared.health.0.lock().disk.is_ill()
    }
}

impl Shared {
    pub(super) fn answer_ping(&self, payload: &[u8]) -> Response {
        let is_serving = self.waiting_for().is_none();
        let voters = Vec::from_iter(self.membership().voter_ids());
        let mut state = self.health.0.lock();
        if !payload.is_empty() {
            state.unreached_samples = 0;
        }
        Response::Pong {
            is_fit: is_serving && state.disk.is_sound(),
            reaches_store: state.reaches_store,
            offer: state.nearness.offer(&voters, Instant::now()),
        }
    }
}

/// Returns only when a write fails.
pub async fn run(shared: Arc<Shared>) -> Result<()> {
    tokio::select! {
        failed = try_disk(&shared) => failed,
        never = sample_disk(&shared) => never,
        never = ping_others(&shared) => never,
        never = hand_over_when_unfit(&shared) => never,
    }
}

async fn try_disk(shared: &Shared) -> Result<()> {
    shared.raft.wait().await;
    loop {
        let is_in_doubt = shared.health.0.lock().disk.was_lately_late();
        sleep(if is_in_doubt { SAMPLE_INTERVAL / 4 } else { TRIAL_WRITE_INTERVAL }).await;
        if shared.membership().voter_ids().count() > 1 {
            shared.log.update_header(|_| {}).await?;
        }
    }
}

async fn sample_disk(shared: &Shared) -> ! {
    loop {
        sleep(SAMPLE_INTERVAL).await;
        let (lateness, mut state) = (stalls::lateness(&shared.dir), shared.health.0.lock());
        state.disk.sample(lateness);
        state.is_stalled = state.disk.is_ill() && lateness > MAX_STALL;
        metrics::gauge!("rushes_hub_disk_is_slow").set(u8::from(state.disk.is_ill()));
    }
}

/// This also keeps the followers' links open. They would otherwise meet only at an election, when
/// their handshakes would queue behind those of every workstation that has just lost its leader.
async fn ping_others(shared: &Arc<Shared>) -> ! {
    // They overlap, so that a dead replica holds up no other's.
    let mut pings = JoinSet::new();
    loop {
        while pings.try_join_next().is_some() {}
        for (&id, seat) in shared.membership().nodes().filter(|(id, _)| **id != shared.id) {
            pings.spawn(ping(shared.clone(), id, seat.address.clone()));
        }
        sleep(PING_INTERVAL).await;
    }
}

async fn ping(shared: Arc<Shared>, id: ReplicaId, address: String) {
    let (target, padding) = (Target { id: Some(id), address }, Bytes::from_static(&PADDING));
    let began = Instant::now();
    let answer = shared.links.call(&target, Request::Ping, padding, PING_TIMEOUT).await;
    let Ok((_, Response::Pong { is_fit, reaches_store, offer })) = answer else {
        return shared.health.0.lock().nearness.forget_voter(id);
    };
    let could_lead = is_fit && shared.membership().voter_ids().any(|voter| voter == id);
    let State { fit_at, nearness, .. } = &mut *shared.health.0.lock();
    nearness.note_voter(id, began.elapsed(), offer);
    match could_lead {
        true => fit_at.insert(id, (Instant::now(), reaches_store)),
        false => fit_at.remove(&id),
    };
}

async fn hand_over_when_unfit(shared: &Shared) -> ! {
    let raft = shared.raft.wait().await;
    loop {
        sleep(SAMPLE_INTERVAL).await;
        // On a stalled disk Raft cannot record its successor, and goes on calling itself the leader.
        let leads = raft.is_leader() && shared.hears_leader();
        // Raft announces no change when its leader loses the majority.
        metrics::gauge!("rushes_hub_is_leader").set(u8::from(leads));
        let Some((cause, successors)) = reason_to_hand_over(shared, leads) else { continue };
        // Only afterwards: the log may be on the same disk.
        if membership::hand_over(shared, raft, successors.into_iter()).await {
            tracing::warn!("this leader has handed over, because {cause}");
        }
    }
}

/// Call it once a sample. It also says who may take over.
fn reason_to_hand_over(shared: &Shared, leads: bool) -> Option<(&'static str, Vec<ReplicaId>)> {
    let voters = Vec::from_iter(shared.membership().voter_ids());
    let mut state = shared.health.0.lock();
    let candidates = Vec::from_iter(state.fit_voters(true).filter(|_| leads));
    let nearer = state.nearness.successor(&voters, &candidates, Instant::now());
    state.unreached_samples = if leads { state.unreached_samples + 1 } else { 0 };
    let is_storeless = leads && !state.reaches_store && state.fit_voters(true).next().is_some();
    state.storeless_samples = if is_storeless { state.storeless_samples + 1 } else { 0 };
    if leads && state.gives_way() {
        Some(("its disk has stalled or is very slow", state.possible_successors().collect()))
    } else if state.unreached_samples >= MAX_UNREACHED_SAMPLES {
        state.unreached_samples = 0;
        Some(("no full packet reaches it; check its MTU", voters))
    } else if state.storeless_samples >= MAX_STORELESS_SAMPLES {
        state.storeless_samples = 0;
        Some(("no store serves it", candidates))
    } else {
        nearer.map(|id| ("another replica is much nearer to the bucket", vec![id]))
    }
}
