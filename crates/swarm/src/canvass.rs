//! The last step before a pull that is not plainly this machine's to make: asking who has the block,
//! or is about to pull it.
//!
//! Machines that disagree on who is in reach would each pull. Here they find each other, and all but
//! one wait. A machine that hardly anyone answers does not take that for a no.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rushes_format::{BlockId, MachineId};
use rushes_office::{Roster, Slot};
use rushes_wire::{Due, Priority};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Swarm;
use crate::find::Finding;
use crate::protocol::{Contact, Request, Response};
use crate::rules::search::{Intent, SLOW_SILENCE, is_own_fault};

const TIMEOUT: Duration = Duration::from_millis(400);
const LOST_SILENCE: Duration = Duration::from_millis(150);
/// The slot's own machines are asked this much sooner. They usually have the block, and asking
/// everyone in a large office starts hundreds of handshakes.
const HEAD_START: Duration = Duration::from_millis(40);
/// In a large office somebody has always just died. The last few outside the slot's own machines
/// get only as long again as the rest took.
const STRAGGLER_DIVISOR: usize = 8;

/// The blocks that this machine is pulling, or will pull unless its canvass finds them.
#[derive(Default)]
pub(crate) struct Intents(Mutex<HashMap<BlockId, Declared>>);

struct Declared {
    intent: Intent,
    /// A machine that canvassed meanwhile, and was told to go ahead.
    rival: Option<MachineId>,
}

impl Intents {
    pub fn declare(&self, id: BlockId, intent: Option<Intent>) {
        let mut intents = self.0.lock();
        let rival = intents.remove(&id).and_then(|declared| declared.rival);
        intents.extend(intent.map(|intent| (id, Declared { intent, rival })));
    }

    pub fn is_pulling(&self, id: BlockId) -> bool {
        self.0.lock().get(&id).is_some_and(|declared| declared.intent == Intent::Pulling)
    }

    fn take_rival(&self, id: BlockId) -> Option<MachineId> {
        self.0.lock().get_mut(&id)?.rival.take()
    }
}

/// Whom a canvass asks, and whose answers are no use to it.
pub(crate) struct Canvass {
    pub id: BlockId,
    pub urgency: watch::Receiver<Due>,
    /// Otherwise only the slot's own machines: this one's directory knows the holders.
    pub whole_office: bool,
    /// Once half have answered, the rest are not waited out. It is for finding a pull that has just
    /// been made, of which the store knows too.
    pub is_brief: bool,
    pub tried: Vec<MachineId>,
    pub asking: Vec<MachineId>,
}

impl Swarm {
    pub(crate) fn handle_canvass(&self, peer: MachineId, id: BlockId) -> Response {
        if self.0.office.roster().rank(Slot::of(id), self.id()) == Some(0) {
            self.0.tenure.handle_bypassed();
        }
        // Locked first, because an intent ends only after its block has been shelved.
        let mut intents = self.0.intents.0.lock();
        let Some(declared) = intents.get_mut(&id) else {
            drop(intents);
            return if self.has(id) { Response::Yes } else { Response::No };
        };
        match &declared.intent {
            Intent::Pulling => Response::Coming,
            Intent::Canvassing { asking } if asking.contains(&peer) => Response::No,
            _ if self.outranks(peer, id) || self.passed_over().contains(&peer) => Response::Coming,
            _ => {
                declared.rival = Some(peer);
                Response::No
            }
        }
    }

    /// An order on which any two machines agree, so that waiting by it forms no cycle.
    pub(crate) fn outranks(&self, peer: MachineId, id: BlockId) -> bool {
        self.outranks_in(&self.0.office.roster(), peer, id)
    }

    /// Completes once this machine outranks `peer`, which may then be waiting for it.
    pub(crate) async fn overtakes(&self, peer: MachineId, id: BlockId) {
        let mut rosters = self.0.office.watch();
        let _ = rosters.wait_for(|roster| self.outranks_in(roster, peer, id)).await;
    }

    fn outranks_in(&self, roster: &Roster, peer: MachineId, id: BlockId) -> bool {
        let place = |machine| (roster.rank(Slot::of(id), machine).unwrap_or(usize::MAX), machine);
        place(self.id()) < place(peer)
    }
}

impl Canvass {
    pub async fn run(self, swarm: &Swarm) -> Finding {
        loop {
            match self.ask_round(swarm).await {
                Some(finding) => return finding,
                None if swarm.is_store_unsteady(Some(swarm.0.transfers.handle_unheard())) => {
                    sleep(SLOW_SILENCE).await;
                }
                // The store has answered all the while, so it is the others that have gone.
                None => return Finding::Nothing,
            }
        }
    }

    /// `None` if so few answered that this machine may be the one that is cut off.
    async fn ask_round(&self, swarm: &Swarm) -> Option<Finding> {
        let (id, roster) = (self.id, swarm.0.office.roster());
        let is_likely = |peer| roster.rank(Slot::of(id), peer).is_some();
        let inquire = |peer: Contact| {
            let is_likely = is_likely(peer.id);
            let is_asked = (is_likely || self.whole_office) && !self.tried.contains(&peer.id);
            let wait = if is_likely { Duration::ZERO } else { HEAD_START };
            is_asked.then_some(async move { (peer, self.inquire(swarm, peer, wait).await) })
        };
        let mut answers: FuturesUnordered<_> = swarm.peers(&roster).filter_map(inquire).collect();
        let (asked_count, mut silent_count) = (answers.len(), 0);
        metrics::counter!("rushes_swarm_canvasses_total").increment(1);
        let is_awaited =
            |peer: &MachineId| !self.asking.contains(peer) && !swarm.passed_over().contains(peer);
        let is_asked = |peer: &Contact| is_likely(peer.id) && !self.tried.contains(&peer.id);
        let mut likely_left = swarm.peers(&roster).filter(is_asked).count();
        let (began, mut deadline) = (Instant::now(), None);
        while let Some((peer, answer)) = match deadline {
            Some(deadline) => timeout_at(deadline, answers.next()).await.ok().flatten(),
            None => answers.next().await,
        } {
            likely_left -= usize::from(is_likely(peer.id));
            if likely_left == 0 && answers.len() <= asked_count / STRAGGLER_DIVISOR {
                deadline.get_or_insert(began + 2 * began.elapsed());
            }
            let heard_count =
                asked_count - answers.len() - silent_count - usize::from(answer.is_none());
            if self.is_brief && 2 * heard_count >= asked_count {
                deadline.get_or_insert(began + SLOW_SILENCE + 2 * began.elapsed());
            }
            match answer {
                Some(Response::Yes) => return Some(Finding::Source(peer)),
                Some(Response::Coming) if is_awaited(&peer.id) => {
                    return Some(Finding::Puller(peer));
                }
                Some(_) => {}
                None => {
                    silent_count += 1;
                    if !swarm.0.store.is_reachable() {
                        // So that it is among the stragglers.
                        swarm.0.links.shun(peer.id);
                    }
                }
            }
        }
        if is_own_fault(silent_count, asked_count) {
            return None;
        }
        swarm.0.transfers.handle_heard();
        let rival = swarm.0.intents.take_rival(id).and_then(|rival| roster.member(rival));
        Some(rival.map_or(Finding::Nothing, |rival| Finding::Puller(rival.into())))
    }

    /// `None` if the peer is silent. A refused connection is an answer: the network works.
    async fn inquire(&self, swarm: &Swarm, peer: Contact, wait: Duration) -> Option<Response> {
        let links = &swarm.0.links;
        if links.silence(peer.id, None) > SLOW_SILENCE {
            return None;
        } else if !wait.is_zero() {
            sleep(wait).await;
        }
        let asking = links.ask(peer, Request::Has { id: self.id }, Bytes::new(), Priority::Waiting);
        // A program does not wait for a peer that a later canvass would not even ask.
        let is_lost = || {
            self.urgency.borrow().is_pressing()
                && swarm.0.store.is_reachable()
                && links.silence(peer.id, None) > LOST_SILENCE.max(links.slow_silence())
        };
        let found_lost = async {
            while !is_lost() {
                sleep(SLOW_SILENCE).await;
                // Silence is counted from a probe, and nobody else here may be waiting for this peer.
                links.silence(peer.id, self.urgency.borrow().is_pressing().then_some(SLOW_SILENCE));
            }
        };
        let reply = tokio::select! {
            biased;
            reply = timeout(TIMEOUT, asking) => reply,
            () = found_lost => return None,
        };
        // Probing a peer that did not answer spares the next canvass the wait.
        let reply = reply.inspect_err(|_| _ = links.silence(peer.id, Some(TIMEOUT))).ok()?;
        Some(reply.map_or(Response::No, |reply| reply.head))
    }
}
