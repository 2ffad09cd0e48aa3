//! Notices when this machine is the one that has been away, cut off or not running, and when the
//! store has.
//!
//! A machine that comes back has only stale opinions: everyone seemed silent, and others have pulled
//! in its place. So it forgets them, asks the office before it pulls, and says that it is back.

use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rushes_store::Reach;
use rushes_wire::Priority;
use tokio::sync::watch;
use tokio::time::{sleep, timeout, timeout_at};

use crate::Swarm;
use crate::protocol::{Contact, Request};
use crate::rules::search::OVERDUE_SILENCE;
use crate::stragglers::MAX_STRAGGLER_SILENCE;

const PEERS_PROBED: usize = 12;
const PROBE_SPACING: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_millis(700);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A peer that answers sooner than this was never out of reach.
const MIN_CUT: Duration = Duration::from_millis(100);
const HEARTBEAT: Duration = Duration::from_millis(150);
/// How long a machine that has just arrived waits to hear from the office that it remembers.
const MEETING_TIME: Duration = Duration::from_millis(500);
/// The same when the store cannot stand in. An office that is silent for this long is out of reach.
const LONGEST_MEETING_TIME: Duration = Duration::from_millis(1500);
/// Long enough for a whole office to have noticed that the store has gone, or come back.
const STEADYING_TIME: Duration = Duration::from_millis(1200);
/// A store has been silent for at least this long when it falls into doubt, unless it hung up.
const DOUBTING_TIME: Duration = Duration::from_millis(400);

pub(crate) struct Absence {
    /// Neither the store nor any peer answers, so a search would only waste time.
    pub isolated: watch::Sender<bool>,
    /// When this machine started, or last came back.
    pub arrived_at: watch::Sender<Instant>,
    /// In an outage, when the store or a peer may last have been heard.
    heard_at: Mutex<Instant>,
    last_ran_at: Mutex<Instant>,
    last_stall: Mutex<Range<Instant>>,
    store: Mutex<Spell>,
}

#[derive(Clone, Copy)]
enum Spell {
    Serving { since: Instant },
    Outage { noticed_at: Instant },
}

impl Absence {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            isolated: watch::Sender::new(false),
            arrived_at: watch::Sender::new(now),
            heard_at: Mutex::new(now),
            last_ran_at: Mutex::new(now),
            last_stall: Mutex::new(now..now),
            store: Mutex::new(Spell::Outage { noticed_at: now }),
        }
    }

    fn set_isolated(&self, isolated: bool) {
        self.isolated.send_if_modified(|old| std::mem::replace(old, isolated) != isolated);
    }
}

impl Swarm {
    /// When the store fell into doubt, if it has not served since. Losing the office too counts as
    /// a new outage.
    pub fn outage_noticed_at(&self) -> Option<Instant> {
        match *self.0.absence.store.lock() {
            Spell::Outage { noticed_at } => Some(noticed_at),
            Spell::Serving { .. } => None,
        }
    }

    /// When this process last went without running for long.
    pub fn last_stall(&self) -> Range<Instant> {
        self.0.absence.last_stall.lock().clone()
    }

    /// For how long the store and every peer have been silent, once that is noticed.
    pub fn silence(&self) -> Option<Duration> {
        let is_silent = *self.0.store.reach().borrow() == Reach::Unreachable
            && (*self.0.absence.isolated.borrow() || !self.has_peers());
        is_silent.then(|| self.0.absence.heard_at.lock().elapsed())
    }

    /// Whether it is too soon to blame others for what may be this machine's own cut, or the store's.
    /// The trouble began at `troubled_at`, if that is known.
    pub(crate) fn is_store_unsteady(&self, troubled_at: Option<Instant>) -> bool {
        match *self.0.absence.store.lock() {
            Spell::Serving { since } => {
                troubled_at.map_or(since, |at| at.max(since)).elapsed() < STEADYING_TIME
            }
            // Once it is out, no pull can start, and nothing is gained by waiting.
            Spell::Outage { .. } => self.0.store.is_reachable(),
        }
    }

    /// A machine that has just arrived is alone until gossip has answered.
    pub(crate) async fn meet_office(&self) {
        if !self.has_peers() && self.0.office.knows_of_others() {
            let is_serving = *self.0.store.reach().borrow() == Reach::Reachable;
            let patience = if is_serving { MEETING_TIME } else { LONGEST_MEETING_TIME };
            let deadline = *self.0.absence.arrived_at.borrow() + patience;
            let mut rosters = self.0.office.watch();
            let met = rosters.wait_for(|roster| roster.members().len() > 1);
            let _ = timeout_at(deadline.into(), met).await;
        }
    }

    /// Gossip's first answer may name only its sender. Returns whether a machine that has just
    /// arrived comes to know more than `member_count`, and should look again before it gives up.
    pub(crate) async fn meets_more_than(&self, member_count: usize) -> bool {
        let arrived_at = *self.0.absence.arrived_at.borrow();
        let deadline = (arrived_at + LONGEST_MEETING_TIME).min(Instant::now() + MEETING_TIME);
        let mut rosters = self.0.office.watch();
        let met = rosters.wait_for(|roster| roster.members().len() > member_count);
        member_count > 1 && matches!(timeout_at(deadline.into(), met).await, Ok(Ok(_)))
    }

    pub(crate) async fn follow_stalls(self) {
        loop {
            sleep(HEARTBEAT).await;
            self.check_for_stall();
        }
    }

    /// Call it before judging anyone's silence: after a stall, every timer fires at once.
    pub(crate) fn check_for_stall(&self) {
        let mut last_ran_at = self.0.absence.last_ran_at.lock();
        let unseen = std::mem::replace(&mut *last_ran_at, Instant::now())..*last_ran_at;
        if unseen.end - unseen.start > OVERDUE_SILENCE {
            *self.0.absence.last_stall.lock() = unseen;
            self.handle_return(None);
        }
    }

    /// `cut_at` is when the network went, if that is why this machine was away.
    pub(crate) fn handle_return(&self, cut_at: Option<Instant>) {
        tracing::debug!(was_cut = cut_at.is_some(), "this machine has been away");
        self.0.transfers.forgive_all();
        self.0.tenure.restart(self.0.office.roster());
        self.0.links.handle_return(cut_at);
        self.0.office.call_roll();
        self.0.absence.arrived_at.send_replace(Instant::now());
    }

    /// Gossip takes many seconds to drop a whole office. A machine whose cable is out must not spend
    /// them trying one silent peer after another, so it checks as soon as the store is in doubt.
    pub(crate) async fn follow_outages(self) {
        let (absence, mut reach) = (&self.0.absence, self.0.store.reach());
        // A machine that is starting has not been cut off, and has nothing to forget.
        let mut unheard_since = None;
        loop {
            tokio::select! {
                _ = reach.wait_for(|reach| *reach == Reach::Reachable) => {}
                () = self.listen_for_peers(&mut unheard_since) => {}
            }
            self.handle_heard(&mut unheard_since);
            *absence.store.lock() = Spell::Serving { since: Instant::now() };
            let _ = reach.wait_for(|reach| *reach != Reach::Reachable).await;
            let noticed_at = *unheard_since.insert(Instant::now());
            *absence.heard_at.lock() = noticed_at - DOUBTING_TIME;
            *absence.store.lock() = Spell::Outage { noticed_at };
        }
    }

    async fn listen_for_peers(&self, unheard_since: &mut Option<Instant>) {
        let (mut has_heard, mut peer_heard_at) = (false, None);
        loop {
            let (had_peers, probed_at) = (self.has_peers(), Instant::now());
            // Behind a full switch, answers are late while the bytes before them trickle in.
            if self.hears_a_peer().await || self.0.links.has_heard_since(probed_at + MIN_CUT) {
                (has_heard, peer_heard_at) = (true, Some(Instant::now()));
                *self.0.absence.heard_at.lock() = Instant::now();
                self.handle_heard(unheard_since);
            } else {
                if std::mem::take(&mut has_heard) {
                    *unheard_since = Some(probed_at);
                    *self.0.absence.store.lock() = Spell::Outage { noticed_at: probed_at };
                }
                let _ = self.0.store.reach().wait_for(|reach| *reach != Reach::Doubtful).await;
                // With no peers to try, a search fails by itself, and sees a newcomer at once.
                // One that has answered since the store went may only be busy.
                let are_gone = peer_heard_at.is_none_or(|at| at.elapsed() >= MAX_STRAGGLER_SILENCE);
                self.0.absence.set_isolated(had_peers && are_gone && !self.0.store.is_reachable());
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    fn handle_heard(&self, unheard_since: &mut Option<Instant>) {
        if let Some(cut_at) = unheard_since.take().filter(|since| since.elapsed() > MIN_CUT) {
            self.handle_return(Some(cut_at));
        }
        self.0.absence.set_isolated(false);
    }

    fn has_peers(&self) -> bool {
        self.0.office.roster().members().len() > 1
    }

    async fn hears_a_peer(&self) -> bool {
        let peers =
            self.peers(&self.0.office.roster()).choose_multiple(&mut rand::rng(), PEERS_PROBED);
        let probe = |(turn, peer): (u32, Contact)| async move {
            sleep(PROBE_SPACING * turn).await;
            self.0.links.silence(peer.id, Some(PROBE_INTERVAL));
            self.0.links.ask(peer, Request::Ping, Bytes::new(), Priority::Waiting).await.is_ok()
        };
        let probes: FuturesUnordered<_> = (0..).zip(peers).map(probe).collect();
        timeout(PROBE_TIMEOUT, probes.any(async |answered| answered)).await.unwrap_or(false)
    }
}
