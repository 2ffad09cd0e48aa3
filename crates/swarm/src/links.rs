//! One connection to each peer, made when first needed, and how promptly each peer answers.
//!
//! Gossip takes seconds to give up on a machine. A read cannot wait for that, so whoever is waiting
//! on a peer probes it here, and every other request to that peer shares the verdict.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_office::{Office, Roster};
use rushes_wire::{Connection, Error, Expect, Identity, Message, Priority};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::protocol::{Contact, Peers, Request, Response};
use crate::rules::lateness::Lateness;
use crate::rules::search::{OVERDUE_SILENCE, SLOW_SILENCE};

/// A connection that is silent for this long is dialled afresh, because after a cut TCP's own
/// retries grow too far apart.
const REDIAL_SILENCE: Duration = Duration::from_secs(3);
const TIMED_PROBE_INTERVAL: Duration = Duration::from_millis(150);
/// How long a peer that was slow or wrong is used only as a last resort.
const SHUN_TIME: Duration = Duration::from_secs(2);
/// A starved machine in a large office must not make more work for everyone each time that it wakes.
const MAX_TOLD_OF_RETURN: usize = 128;

type Dialling = Shared<BoxFuture<'static, Result<Connection<Peers>, Error>>>;

pub struct Links {
    identity: Identity,
    office: Office,
    links: Mutex<HashMap<MachineId, Link>>,
    shunned: Mutex<HashMap<MachineId, Instant>>,
    /// When each last left a request unanswered. Unlike shunning, its return does not undo this.
    late: Mutex<HashMap<MachineId, Instant>>,
    lateness: Arc<Mutex<Lateness>>,
}

struct Link {
    address: SocketAddr,
    dialling: Dialling,
    /// When the oldest probe went out after which nothing at all has been heard.
    probed_at: Option<Instant>,
    /// The probe whose own answer is being timed, or was last.
    timed_probe: Option<(Instant, JoinHandle<()>)>,
    /// A call keeps its connection open, and with no link nobody would notice its silence.
    _close_on_drop: DropGuard,
}

impl Link {
    fn connection(&self) -> Option<&Connection<Peers>> {
        self.dialling.peek()?.as_ref().ok()
    }

    fn is_usable(&self) -> bool {
        self.dialling.peek().is_none() || self.connection().is_some_and(|open| !open.is_closed())
    }
}

impl Links {
    pub fn new(identity: Identity, office: Office) -> Self {
        let (links, shunned, late, lateness) = Default::default();
        Self { identity, office, links, shunned, late, lateness }
    }

    pub fn office_name(&self) -> &str {
        &self.identity.peer().office
    }

    pub async fn connect(&self, peer: Contact) -> Result<Connection<Peers>, Error> {
        self.dial(peer).await
    }

    /// A call with one reply. It has no time limit of its own.
    pub async fn ask(
        &self,
        peer: Contact,
        request: Request,
        payload: Bytes,
        priority: Priority,
    ) -> Result<Message<Response>, Error> {
        let asking = async { self.connect(peer).await?.ask(request, payload, priority).await };
        asking.await.inspect_err(|_| self.handle_late(peer.id))
    }

    /// Sends a hint, if a connection is open.
    pub fn hint(&self, peer: MachineId, request: Request) {
        if let Some(connection) = self.links.lock().get(&peer).and_then(Link::connection) {
            let _ = connection.notify(request, Bytes::new(), Priority::Waiting);
        }
    }

    /// As [`Self::hint`], for one that can wait a few milliseconds.
    pub fn hint_soon(&self, peer: MachineId, request: Request) {
        if let Some(connection) = self.links.lock().get(&peer).and_then(Link::connection) {
            let _ = connection.notify_soon(request, Priority::Waiting);
        }
    }

    /// How long `peer` has left a probe unanswered. With `probe_after`, a peer that has been quiet
    /// for that long is probed now.
    pub fn silence(&self, peer: MachineId, probe_after: Option<Duration>) -> Duration {
        let mut links = self.links.lock();
        let Some(link) = links.get_mut(&peer) else { return Duration::ZERO };
        let heard_at = link.connection().map(Connection::last_heard);
        link.probed_at.take_if(|probed_at| heard_at.is_some_and(|heard_at| heard_at > *probed_at));
        let is_quiet = |limit| heard_at.is_none_or(|heard_at| heard_at.elapsed() >= limit);
        if link.probed_at.is_none() && probe_after.is_some_and(is_quiet) {
            link.probed_at = Some(Instant::now());
            let probe = (Instant::now(), self.start_probe(link, peer));
            // A peer whose bytes trickle in is quiet at most looks, and would otherwise never be timed.
            link.timed_probe.take_if(|(_, probing)| probing.is_finished());
            link.timed_probe.get_or_insert(probe);
        }
        link.probed_at.map_or(Duration::ZERO, |probed_at| probed_at.elapsed())
    }

    /// How long an answer from `peer` has been on its way. A very slow peer is never silent, because
    /// the bytes that its answers queue behind keep trickling in.
    pub fn lag(&self, peer: MachineId, may_probe: bool) -> Duration {
        let mut links = self.links.lock();
        let Some(link) = links.get_mut(&peer) else { return Duration::ZERO };
        match &link.timed_probe {
            Some((sent_at, probing)) if !probing.is_finished() => return sent_at.elapsed(),
            Some((sent_at, _)) if sent_at.elapsed() < TIMED_PROBE_INTERVAL => {}
            _ if !may_probe || link.probed_at.is_some() => {}
            _ => {
                link.timed_probe = Some((Instant::now(), self.start_probe(link, peer)));
            }
        }
        Duration::ZERO
    }

    fn start_probe(&self, link: &Link, peer: MachineId) -> JoinHandle<()> {
        let (office, lateness, began) =
            (self.office.clone(), self.lateness.clone(), Instant::now());
        let probing = probe(link.dialling.clone(), office.clone(), peer);
        tokio::spawn(async move {
            if probing.await {
                let peers = office.roster().members().len().saturating_sub(1);
                lateness.lock().handle_answer(Instant::now(), peer, began.elapsed(), peers);
            }
        })
    }

    /// The silence after which a peer is worth hedging.
    pub fn slow_silence(&self) -> Duration {
        self.lateness.lock().slow_silence(Instant::now())
    }

    /// Whether any bytes have come from a peer since `moment`.
    pub fn has_heard_since(&self, moment: Instant) -> bool {
        let links = self.links.lock();
        links.values().filter_map(Link::connection).any(|open| open.last_heard() > moment)
    }

    /// Probes a peer that may soon be needed, dialling it if need be.
    pub fn sound_out(&self, peer: Contact) {
        drop(self.dial(peer));
        self.silence(peer.id, Some(SLOW_SILENCE));
    }

    pub fn shun(&self, peer: MachineId) {
        self.shunned.lock().insert(peer, Instant::now());
        self.handle_late(peer);
    }

    pub fn handle_late(&self, peer: MachineId) {
        self.late.lock().insert(peer, Instant::now());
    }

    /// Peers whose silence in a search just now must not be taken for a no.
    pub fn stragglers(&self) -> Vec<MachineId> {
        let (shunned, mut late) = (self.shunned(), self.late.lock());
        late.retain(|_, at| at.elapsed() < SHUN_TIME);
        late.keys().copied().chain(shunned).collect()
    }

    /// Peers that have lately been slow, silent or wrong, here or by the office's gossip.
    pub fn shunned(&self) -> Vec<MachineId> {
        let mut shunned = self.shunned.lock();
        shunned.retain(|peer, since| {
            since.elapsed() < SHUN_TIME || self.silence(*peer, None) > SLOW_SILENCE
        });
        shunned.keys().chain(self.office.roster().suspects()).copied().collect()
    }

    /// Whether a peer that lately seemed slow has answered after all, as they do on busy processors.
    pub fn has_had_a_false_alarm(&self) -> bool {
        self.shunned.lock().iter().any(|(peer, since)| {
            since.elapsed() < SHUN_TIME
                && self
                    .links
                    .lock()
                    .get(peer)
                    .and_then(Link::connection)
                    .is_some_and(|open| open.last_heard() > *since)
        })
    }

    /// A peer is back. After a cut, a silent connection is only TCP waiting to retry. After a
    /// stall, the answers are just about to come.
    pub fn forgive(&self, peer: MachineId, was_cut: bool) {
        self.shunned.lock().remove(&peer);
        if was_cut && self.silence(peer, None) > SLOW_SILENCE {
            self.links.lock().remove(&peer);
        }
    }

    /// This machine is back, and tells its peers so. After a cut it dials them afresh, as TCP's
    /// retries may be a minute apart.
    pub fn handle_return(&self, cut_at: Option<Instant>) {
        self.shunned.lock().clear();
        let mut peers = Vec::new();
        self.links.lock().retain(|&id, link| {
            (link.probed_at, link.timed_probe) = (None, None);
            peers.push(Contact { id, address: link.address });
            cut_at.is_none_or(|at| link.connection().is_some_and(|open| open.last_heard() > at))
        });
        for peer in peers.into_iter().take(MAX_TOLD_OF_RETURN) {
            let dialling = self.dial(peer);
            tokio::spawn(async move {
                let back = Request::Back { was_cut: cut_at.is_some() };
                dialling.await?.notify(back, Bytes::new(), Priority::Waiting)
            });
        }
    }

    /// Closes the connections to machines that have left.
    pub fn keep_only(&self, roster: &Roster) {
        self.links.lock().retain(|peer, _| roster.member(*peer).is_some());
        self.late.lock().retain(|peer, _| roster.member(*peer).is_some());
    }

    fn dial(&self, peer: Contact) -> Dialling {
        let mut links = self.links.lock();
        let old = links.get(&peer.id);
        if let Some(link) = old.filter(|link| link.address == peer.address && link.is_usable()) {
            return link.dialling.clone();
        }
        let (identity, office) = (self.identity.clone(), self.office.clone());
        let dropped = CancellationToken::new();
        let given_up = dropped.clone();
        let dialling = async move {
            let connecting = Connection::connect(peer.address, &identity, Expect::Machine(peer.id));
            let (address, cause) = (peer.address.to_string(), "no answer".to_owned());
            // With its link gone, nobody would count the silence of those who wait for this.
            let Some(connected) =
                given_up.run_until_cancelled(timeout(REDIAL_SILENCE, connecting)).await
            else {
                return Err(Error::Unreachable { address, cause });
            };
            connected.unwrap_or(Err(Error::Unreachable { address, cause })).inspect_err(|error| {
                tracing::debug!(%error, "cannot reach a peer");
                office.suspect(peer.id);
            })
        };
        let dialling = dialling.boxed().shared();
        tokio::spawn(watch(dialling.clone(), dropped.clone(), self.office.clone(), peer.id));
        let probed_at = old.and_then(|link| link.probed_at);
        links.insert(
            peer.id,
            Link {
                address: peer.address,
                dialling: dialling.clone(),
                probed_at,
                timed_probe: None,
                _close_on_drop: dropped.drop_guard(),
            },
        );
        dialling
    }
}

/// Reports a reset, or closes the connection once its link is `dropped`. Also finishes the dialling
/// if whoever began it has lost interest.
async fn watch(dialling: Dialling, dropped: CancellationToken, office: Office, peer: MachineId) {
    let Ok(connection) = dialling.await else { return };
    tokio::select! {
        biased;
        () = dropped.cancelled() => connection.close(),
        _ = connection.closed() => office.suspect(peer),
    }
}

/// Returns whether it was answered.
async fn probe(dialling: Dialling, office: Office, peer: MachineId) -> bool {
    let Ok(connection) = dialling.await else { return false };
    let sent_at = Instant::now();
    let mut ping = connection.call(Request::Ping, Bytes::new(), Priority::Waiting);
    if matches!(timeout(OVERDUE_SILENCE, ping.next()).await, Ok(Ok(_))) {
        return true;
    }
    office.suspect(peer);
    let answer = timeout(REDIAL_SILENCE, ping.next()).await;
    if answer.is_err() && connection.last_heard() < sent_at {
        connection.close();
    }
    matches!(answer, Ok(Ok(_)))
}
