//! Carries out a [`Search`]: its requests, its probes and its clock.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rushes_format::{BlockId, MachineId, VerifiedBlock};
use rushes_office::Slot;
use rushes_wire::Priority;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::protocol::{Contact, Request, Response};
use crate::rules::search::{
    Attempt, FAILED_SILENCE, MAX_SOURCES_TRIED, SLOW_SILENCE, Search, Step,
};
use crate::rules::spread::lot;
use crate::{Cause, Swarm};

/// Beyond this many silent machines in a row, the fault is more likely this machine's own.
const KEEPERS_ASKED: usize = 4;
/// How often a search probes the peers that it waits on, with a program waiting and without.
const URGENT_TICK: Duration = Duration::from_millis(20);
const PATIENT_TICK: Duration = Duration::from_millis(300);
/// An unanswered `Ask` is put again, at doubling intervals. Giving up on a live keeper instead
/// would have every reader pull a block that is merely slow.
const FIRST_ASK_PATIENCE: Duration = Duration::from_secs(2);
const LONGEST_ASK_PATIENCE: Duration = Duration::from_secs(32);
const CANVASS_TIMEOUT: Duration = Duration::from_millis(400);
/// The slot's own machines are asked this much sooner. They usually have the block, and asking
/// everyone in a large office starts hundreds of handshakes.
const CANVASS_HEAD_START: Duration = Duration::from_millis(40);
/// Enough to fill a port. More would only slow the block that a program needs first.
const PATIENT_GETS_AT_ONCE: usize = 6;

/// How long a keeper that was overdue is not asked. One that can receive but hardly send would go on
/// pulling blocks that somebody else must then pull again.
const PASS_OVER_TIME: Duration = Duration::from_secs(5);

/// What all of a machine's searches share.
pub(crate) struct Transfers {
    patient_turns: Semaphore,
    /// A moving average of how long a `Get` takes.
    usual_micros: AtomicU64,
    overdue_at: Mutex<HashMap<MachineId, Instant>>,
}

impl Default for Transfers {
    fn default() -> Self {
        let usual_micros = AtomicU64::new(0);
        Self {
            patient_turns: Semaphore::new(PATIENT_GETS_AT_ONCE),
            usual_micros,
            overdue_at: Mutex::default(),
        }
    }
}

impl Transfers {
    fn usual(&self) -> Duration {
        Duration::from_micros(self.usual_micros.load(Relaxed))
    }

    fn is_passed_over(&self, peer: MachineId) -> bool {
        let mut overdue_at = self.overdue_at.lock();
        overdue_at.retain(|_, at| at.elapsed() < PASS_OVER_TIME);
        overdue_at.contains_key(&peer)
    }

    fn record(&self, took: Duration) {
        self.usual_micros.store(((self.usual() * 7 + took) / 8).as_micros() as u64, Relaxed);
    }
}

enum Finding {
    Block(VerifiedBlock),
    Source(Contact),
    Unobtainable(Cause),
    Nothing,
}

struct Finder<'a> {
    swarm: &'a Swarm,
    id: BlockId,
    urgency: watch::Receiver<Priority>,
    search: Search,
    contacts: HashMap<MachineId, Contact>,
    running: FuturesUnordered<BoxFuture<'a, (Attempt, Finding)>>,
    keepers_asked: Vec<MachineId>,
    steps: Vec<(Instant, Attempt)>,
}

pub(crate) async fn find(
    swarm: &Swarm,
    id: BlockId,
    urgency: watch::Receiver<Priority>,
) -> Result<VerifiedBlock, Cause> {
    let priority = *urgency.borrow();
    if let Some(block) = swarm.0.shelf.get(id, priority.into()).await {
        return Ok(block);
    }
    let mut isolated = swarm.0.isolated.subscribe();
    tokio::select! {
        biased;
        _ = isolated.wait_for(|isolated| *isolated && !swarm.0.store.is_reachable()) => Err(Cause::Offline),
        found = Finder::new(swarm, id, urgency).run() => found,
    }
}

impl<'a> Finder<'a> {
    fn new(swarm: &'a Swarm, id: BlockId, urgency: watch::Receiver<Priority>) -> Self {
        let (me, roster, slot) = (swarm.id(), swarm.0.office.roster(), Slot::of(id));
        let above = roster.ranked(slot).take(KEEPERS_ASKED).take_while(|member| member.id != me);
        let above = above.filter(|keeper| !swarm.0.transfers.is_passed_over(keeper.id));
        let above: Vec<Contact> = above.map(Contact::from).collect();
        let holders = swarm.0.upkeep.holders(id).into_iter().filter(|holder| *holder != me);
        let mut listed: Vec<Contact> =
            holders.filter_map(|holder| roster.member(holder)).map(Contact::from).collect();
        let shunned = swarm.0.links.shunned();
        listed.sort_by_key(|holder| (shunned.contains(&holder.id), lot(id, holder.id)));

        let ids = |contacts: &[Contact]| contacts.iter().map(|contact| contact.id).collect();
        let search = Search::new(ids(&above), ids(&listed), swarm.0.tenure.is_settled(slot, me));
        let contacts = above.into_iter().chain(listed).map(|peer| (peer.id, peer)).collect();
        let running = FuturesUnordered::new();
        Self {
            swarm,
            id,
            urgency,
            search,
            contacts,
            running,
            keepers_asked: Vec::new(),
            steps: Vec::new(),
        }
    }

    async fn run(mut self) -> Result<VerifiedBlock, Cause> {
        let (links, id) = (&self.swarm.0.links, self.id);
        let mut cause = Cause::Offline;
        loop {
            let priority = *self.urgency.borrow_and_update();
            while let Some(step) = self.search.poll_step(Instant::now()) {
                let Step::Start(attempt) = step else { return Err(cause) };
                self.start(attempt, priority);
                // A peer that is already known to be silent is not waited for again.
                self.tick(None);
            }
            let tick = if priority <= Priority::Streaming { URGENT_TICK } else { PATIENT_TICK };
            tokio::select! {
                biased;
                Some((attempt, finding)) = self.running.next() => match finding {
                    Finding::Block(block) => return Ok(self.arrived(attempt, block)),
                    Finding::Source(source) => {
                        self.contacts.insert(source.id, source);
                        self.search.handle_named(attempt, source.id);
                    }
                    Finding::Unobtainable(reason) => {
                        // A keeper that is cut off from the store says nothing of this machine.
                        if reason == Cause::Offline && self.swarm.0.store.is_reachable() {
                            self.search.handle_failed(attempt);
                        } else {
                            self.search.handle_hopeless(attempt);
                        }
                        cause = reason;
                    }
                    Finding::Nothing => self.search.handle_failed(attempt),
                },
                Ok(()) = self.urgency.changed() => {
                    let priority = *self.urgency.borrow();
                    let raise = |keeper: &MachineId| links.hint(*keeper, Request::Raise { id, priority });
                    self.keepers_asked.iter().for_each(raise);
                }
                () = sleep(tick) => self.tick(Some(tick)),
            }
        }
    }

    fn tick(&mut self, probe_after: Option<Duration>) {
        let (links, usual) = (&self.swarm.0.links, self.swarm.0.transfers.usual());
        // A suspect is hedged at once, but only this machine's own probe can make it overdue.
        let roster = self.swarm.0.office.roster();
        let doubt = |peer| 2 * SLOW_SILENCE * u32::from(roster.suspects().contains(&peer));
        let mut longest_silence = Duration::ZERO;
        let silence = |peer| {
            let silence = links.silence(peer, probe_after).max(doubt(peer));
            // A peer that lags can be overdue, but is not given up: it may have the only copy.
            let silence = silence.max(links.lag(peer, probe_after.is_some()).min(FAILED_SILENCE));
            longest_silence = longest_silence.max(silence);
            silence
        };
        for slow in self.search.handle_tick(Instant::now(), usual, silence) {
            metrics::counter!("rushes_swarm_hedges_total").increment(1);
            tracing::debug!(id = ?self.id, ?slow, "hedging");
            if let Attempt::Get(peer) | Attempt::Ask(peer) = slow {
                links.shun(peer);
            }
        }
        // Machines often go together. Finding out one after another would add up the waits.
        if longest_silence >= URGENT_TICK {
            self.search.next_in_line().for_each(|peer| links.sound_out(self.contacts[&peer]));
        }
        for peer in self.search.overdue() {
            self.swarm.0.transfers.overdue_at.lock().insert(peer, Instant::now());
        }
    }

    fn start(&mut self, attempt: Attempt, priority: Priority) {
        let (swarm, id, urgency) = (self.swarm, self.id, self.urgency.clone());
        let finding = match attempt {
            Attempt::Ask(keeper) => {
                if !self.keepers_asked.contains(&keeper) {
                    self.keepers_asked.push(keeper);
                }
                let shunned = swarm.0.links.shunned().into_iter().filter(|peer| *peer != keeper);
                let tried = self.search.tried().iter().copied().chain(shunned);
                ask(
                    swarm,
                    self.contacts[&keeper],
                    id,
                    urgency,
                    tried.take(MAX_SOURCES_TRIED).collect(),
                )
                .boxed()
            }
            Attempt::Get(source) => get(swarm, self.contacts[&source], id, urgency).boxed(),
            Attempt::Canvass => canvass(swarm, id, self.search.tried().to_vec()).boxed(),
            Attempt::Pull => pull(swarm, id, urgency).boxed(),
        };
        tracing::trace!(?id, ?attempt, ?priority, "searching");
        self.steps.push((Instant::now(), attempt));
        self.running.push(finding.map(move |finding| (attempt, finding)).boxed());
    }

    fn arrived(&self, attempt: Attempt, block: VerifiedBlock) -> VerifiedBlock {
        let (id, block_bytes, swarm) = (self.id, block.bytes().len(), &self.swarm.0);
        swarm.shelf.keep(&block, swarm.upkeep.class_of_read(id));
        for keeper in &self.keepers_asked {
            swarm.links.hint(*keeper, Request::Got { id, block_bytes });
        }
        let total =
            if attempt == Attempt::Pull { &swarm.traffic.pulled } else { &swarm.traffic.received };
        total.add(block_bytes);
        if attempt == Attempt::Pull {
            swarm.traffic.note_pulled(id);
        }
        self.log_if_slow();
        block
    }

    fn log_if_slow(&self) {
        let Some(&(began, _)) = self.steps.first() else { return };
        let describe = |&(at, attempt): &(Instant, Attempt)| {
            let at_ms = (at - began).as_millis();
            match attempt {
                Attempt::Ask(peer) => format!("{at_ms} ask {}", self.contacts[&peer].address),
                Attempt::Get(peer) => format!("{at_ms} get {}", self.contacts[&peer].address),
                _ => format!("{at_ms} {attempt:?}"),
            }
        };
        if began.elapsed() > SLOW_SILENCE {
            let steps = || self.steps.iter().map(describe).collect::<Vec<_>>().join(" ");
            let took_ms = began.elapsed().as_millis();
            tracing::debug!(id = ?self.id, took_ms, steps = %steps(), "slow search");
        }
    }
}

async fn ask(
    swarm: &Swarm,
    keeper: Contact,
    id: BlockId,
    urgency: watch::Receiver<Priority>,
    tried: Vec<MachineId>,
) -> Finding {
    let Ok(connection) = swarm.0.links.connect(keeper).await else { return Finding::Nothing };
    let put = || {
        let request = Request::Ask { id, priority: *urgency.borrow(), tried: tried.clone() };
        connection.call(request, Bytes::new(), Priority::Waiting)
    };
    let (mut call, mut patience) = (put(), FIRST_ASK_PATIENCE);
    let reply = loop {
        match timeout(patience, call.next()).await {
            Ok(reply) => break reply,
            // Two machines that ranked each other differently may be waiting for each other.
            Err(_) if outranks(swarm, keeper.id, id) => return Finding::Nothing,
            // The new ask goes out before the old one is withdrawn, so the keeper's pull goes on.
            Err(_) => (call, patience) = (put(), LONGEST_ASK_PATIENCE.min(2 * patience)),
        }
    };
    match reply.map(|reply| reply.head) {
        Ok(Response::From { id: source, address, was_pulled }) if source != swarm.id() => {
            if was_pulled {
                swarm.0.traffic.note_pulled(id);
            }
            Finding::Source(Contact { id: source, address })
        }
        Ok(Response::Unobtainable(cause)) => Finding::Unobtainable(cause),
        _ => Finding::Nothing,
    }
}

fn outranks(swarm: &Swarm, peer: MachineId, id: BlockId) -> bool {
    let roster = swarm.0.office.roster();
    let mut above_peer = roster.ranked(Slot::of(id)).take_while(|member| member.id != peer);
    above_peer.any(|member| member.id == swarm.id())
}

async fn get(
    swarm: &Swarm,
    source: Contact,
    id: BlockId,
    mut urgency: watch::Receiver<Priority>,
) -> Finding {
    let (links, transfers, started) = (&swarm.0.links, &swarm.0.transfers, Instant::now());
    let _turn = tokio::select! {
        biased;
        _ = urgency.wait_for(|priority| *priority <= Priority::Streaming) => None,
        turn = transfers.patient_turns.acquire() => turn.ok(),
    };
    let request = Request::Get { id, priority: *urgency.borrow() };
    match links.ask(source, request, Bytes::new(), Priority::Waiting).await {
        Ok(reply) if matches!(reply.head, Response::No) => return Finding::Nothing,
        Ok(reply) => match VerifiedBlock::verify(id, reply.payload) {
            Ok(block) => {
                transfers.record(started.elapsed());
                return Finding::Block(block);
            }
            Err(error) => tracing::warn!(peer = %source.id, %error, "a peer sent wrong bytes"),
        },
        Err(error) => tracing::debug!(peer = %source.id, %error, "a peer failed"),
    }
    links.shun(source.id);
    Finding::Nothing
}

/// Asks everyone, for when no keeper's directory can be trusted: it has just died or just arrived.
async fn canvass(swarm: &Swarm, id: BlockId, tried: Vec<MachineId>) -> Finding {
    let (links, roster) = (&swarm.0.links, swarm.0.office.roster());
    let is_worth_asking = |peer: &Contact| {
        peer.id != swarm.id()
            && !tried.contains(&peer.id)
            && links.silence(peer.id, None) <= SLOW_SILENCE
    };
    let peers = roster.members().iter().map(Contact::from).filter(is_worth_asking);
    let likely: &Vec<_> = &roster.ranked(Slot::of(id)).map(|member| member.id).collect();
    let inquire = |peer: Contact| async move {
        if !likely.contains(&peer.id) {
            sleep(CANVASS_HEAD_START).await;
        }
        let asking = links.ask(peer, Request::Has { id }, Bytes::new(), Priority::Waiting);
        let reply = timeout(CANVASS_TIMEOUT, asking).await;
        // Probing a peer that did not answer spares the next canvass the wait.
        let reply = reply.inspect_err(|_| _ = links.silence(peer.id, Some(CANVASS_TIMEOUT)));
        matches!(reply.ok()?.ok()?.head, Response::Yes).then_some(peer)
    };
    let mut answers: FuturesUnordered<_> = peers.map(inquire).collect();
    metrics::counter!("rushes_swarm_canvasses_total").increment(1);
    while let Some(answer) = answers.next().await {
        if let Some(holder) = answer {
            return Finding::Source(holder);
        }
    }
    Finding::Nothing
}

async fn pull(swarm: &Swarm, id: BlockId, urgency: watch::Receiver<Priority>) -> Finding {
    match swarm.0.store.pull(id, urgency).await {
        Ok(block) => Finding::Block(block),
        Err(error) => Finding::Unobtainable(error.into()),
    }
}
