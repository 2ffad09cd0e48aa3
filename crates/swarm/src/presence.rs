//! Follows this machine's place in its office: which slots it has kept for a while, and whether it
//! can reach anybody at all.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rushes_format::MachineId;
use rushes_office::{Roster, Slot};
use rushes_store::Reach;
use rushes_wire::Priority;
use tokio::time::{sleep, timeout};

use crate::Swarm;
use crate::protocol::{Contact, Request};

/// How long the office takes to learn of a new keeper and tell it what it holds.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// In an office this small, every pair is connected in advance: a room that opens one file at once
/// would otherwise spend its first tenth of a second on thousands of handshakes.
const MAX_PRECONNECTED: usize = 128;
/// A large office is small for a moment as it starts, so the roster must first hold still.
const PRECONNECT_DELAY: Duration = Duration::from_millis(300);
const PRECONNECT_INTERVAL: Duration = Duration::from_millis(5);
const PEERS_PROBED: usize = 12;
const PROBE_SPACING: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_millis(700);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// The rosters of the last [`SETTLING_TIME`], each with the moment that it took effect.
#[derive(Default)]
pub(crate) struct Tenure(Mutex<VecDeque<(Instant, Arc<Roster>)>>);

impl Tenure {
    /// Whether `me` has been the slot's keeper for long enough to know all its holders.
    pub fn is_settled(&self, slot: Slot, me: MachineId) -> bool {
        let rosters = self.current();
        rosters.front().is_some_and(|(since, _)| since.elapsed() >= SETTLING_TIME)
            && rosters.iter().all(|(_, roster)| roster.rank(slot, me) == Some(0))
    }

    fn current(&self) -> parking_lot::MutexGuard<'_, VecDeque<(Instant, Arc<Roster>)>> {
        let mut rosters = self.0.lock();
        while rosters.get(1).is_some_and(|(since, _)| since.elapsed() >= SETTLING_TIME) {
            rosters.pop_front();
        }
        rosters
    }
}

impl Swarm {
    pub(crate) async fn follow_roster(self) {
        let mut rosters = self.0.office.watch();
        let mut me = None;
        loop {
            let roster = rosters.borrow_and_update().clone();
            let was = std::mem::replace(&mut me, roster.member(self.id()).copied());
            // It has been away, and TCP's retries on its old connections may be a minute apart.
            if was.is_some() && was != me {
                self.0.links.keep_only(&Roster::new(Vec::new()));
            }
            self.0.tenure.current().push_back((Instant::now(), roster.clone()));
            self.0.links.keep_only(&roster);
            let preconnect = async {
                if roster.members().len() <= MAX_PRECONNECTED {
                    sleep(PRECONNECT_DELAY).await;
                    for peer in self.peers(&roster) {
                        let _ = timeout(PRECONNECT_INTERVAL, self.0.links.connect(peer)).await;
                    }
                }
                std::future::pending().await
            };
            tokio::select! {
                changed = rosters.changed() => if changed.is_err() { return },
                () = preconnect => {}
            }
        }
    }

    /// Gossip takes many seconds to drop a whole office. A machine whose cable is out must not spend
    /// them trying one silent peer after another, so it checks as soon as the store is in doubt.
    pub(crate) async fn follow_isolation(self) {
        let mut reach = self.0.store.reach();
        let set = |isolated| {
            self.0.isolated.send_if_modified(|old| std::mem::replace(old, isolated) != isolated)
        };
        while reach.wait_for(|reach| *reach != Reach::Reachable).await.is_ok() {
            let checking = async {
                loop {
                    let is_alone = !self.hears_a_peer().await;
                    let _ = self.0.store.reach().wait_for(|reach| *reach != Reach::Doubtful).await;
                    // With no peers to try, a search fails by itself, and sees a newcomer at once.
                    set(is_alone
                        && !self.0.store.is_reachable()
                        && self.0.office.roster().members().len() > 1);
                    sleep(PROBE_INTERVAL).await;
                }
            };
            tokio::select! {
                _ = reach.wait_for(|reach| *reach == Reach::Reachable) => {}
                () = checking => {}
            }
            set(false);
        }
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

    fn peers<'a>(&self, roster: &'a Roster) -> impl Iterator<Item = Contact> + use<'a> {
        let me = self.id();
        roster.members().iter().filter(move |member| member.id != me).map(Contact::from)
    }
}
