//! Follows this machine's place in its office: which slots it has kept for a while.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_office::{Roster, Slot};
use tokio::time::{sleep, timeout};

use crate::Swarm;
use crate::protocol::Contact;

/// How long the office takes to learn of a new keeper and tell it what it holds.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// In an office this small, every pair is connected in advance: a room that opens one file at once
/// would otherwise spend its first tenth of a second on thousands of handshakes.
const MAX_PRECONNECTED: usize = 128;
/// A large office is small for a moment as it starts, so the roster must first hold still.
const PRECONNECT_DELAY: Duration = Duration::from_millis(300);
const PRECONNECT_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Tenure {
    /// The rosters of the last [`SETTLING_TIME`], each with the moment that it took effect.
    rosters: Mutex<VecDeque<(Instant, Arc<Roster>)>>,
    bypassed_at: Mutex<Option<Instant>>,
    joined_at: Mutex<Option<Instant>>,
}

impl Tenure {
    /// Whether `me` has been the slot's keeper for long enough to know all its holders.
    pub fn is_settled(&self, slot: Slot, me: MachineId) -> bool {
        let rosters = self.current();
        rosters.front().is_some_and(|(since, _)| since.elapsed() >= SETTLING_TIME)
            && rosters.iter().all(|(_, roster)| roster.rank(slot, me) == Some(0))
    }

    /// Whether asking every machine is worth a handshake with each. A mere successor does without:
    /// the slot's other machines hold most of its copies.
    pub fn may_canvass_all(&self, roster: &Roster) -> bool {
        roster.members().len() <= MAX_PRECONNECTED
            || self.joined_at.lock().is_none_or(|at| at.elapsed() < SETTLING_TIME)
    }

    /// Whether some machine has lately been ready to pull one of this keeper's blocks itself.
    pub fn is_contested(&self) -> bool {
        self.bypassed_at.lock().is_some_and(|at| at.elapsed() < SETTLING_TIME)
    }

    pub fn handle_bypassed(&self) {
        *self.bypassed_at.lock() = Some(Instant::now());
    }

    /// Others have stood in for this machine, and it has yet to hear what they pulled.
    pub fn restart(&self, roster: Arc<Roster>) {
        *self.rosters.lock() = [(Instant::now(), roster)].into();
    }

    fn current(&self) -> parking_lot::MutexGuard<'_, VecDeque<(Instant, Arc<Roster>)>> {
        let mut rosters = self.rosters.lock();
        while rosters.get(1).is_some_and(|(since, _)| since.elapsed() >= SETTLING_TIME) {
            rosters.pop_front();
        }
        rosters
    }
}

impl Swarm {
    pub(crate) async fn follow_roster(self) {
        let mut rosters = self.0.office.watch();
        let (mut me, mut is_alone) = (None, true);
        loop {
            let roster = rosters.borrow_and_update().clone();
            let was = std::mem::replace(&mut me, roster.member(self.id()).copied());
            // The office had given it up for dead, unless it has only changed speed.
            if was.is_some_and(|was| Some(was) != me && was.is_slow == roster.is_slow(was.id)) {
                self.handle_return(Some(Instant::now()));
            }
            if was != me || std::mem::replace(&mut is_alone, roster.members().len() == 1) {
                *self.0.tenure.joined_at.lock() = Some(Instant::now());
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

    pub(crate) fn peers<'a>(&self, roster: &'a Roster) -> impl Iterator<Item = Contact> + use<'a> {
        let me = self.id();
        roster.members().iter().filter(move |member| member.id != me).map(Contact::from)
    }
}
