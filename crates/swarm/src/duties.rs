//! Work that some machine of the office must do, though only some machines know of it.
//!
//! All put the office in one order for each duty, and the first that knows of it does it. A silent
//! machine is taken not to know, so a fault can only have the work done twice.

use std::collections::HashSet;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rushes_format::{BlockId, MachineId};
use rushes_office::{Member, Slot};
use rushes_wire::Priority;
use tokio::time::{Instant, sleep, timeout};

use crate::Swarm;
use crate::protocol::{Request, Response};

/// This many, from the front of the line, do it without asking. So a loss seldom interrupts it.
const FIRST_IN_LINE: usize = 3;
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
const MACHINES_ASKED_AT_ONCE: usize = 64;
/// A machine that cannot be asked, and is still in the office after this long, has not just been switched off.
const LEAVING_TIME: Duration = Duration::from_secs(30);
/// Longer than the largest office takes over the largest order.
const PART_PATIENCE: Duration = Duration::from_hours(2);

/// Waits until this machine has done what every machine does about a duty, and says whether it could.
pub type OwnPart = Box<dyn Fn(BlockId) -> BoxFuture<'static, bool> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Duties {
    /// Each is named by a hash, which tells others nothing.
    known: Mutex<HashSet<BlockId>>,
    own_part: OnceLock<OwnPart>,
}

impl Duties {
    pub fn contains(&self, duty: BlockId) -> bool {
        self.known.lock().contains(&duty)
    }

    pub async fn do_own_part(&self, duty: BlockId) -> bool {
        if let Some(part) = self.own_part.get() { part(duty).await } else { true }
    }
}

impl Swarm {
    pub fn set_known_duties(&self, duties: HashSet<BlockId>) {
        *self.0.duties.known.lock() = duties;
    }

    pub async fn must_do(&self, duty: BlockId) -> bool {
        let (roster, slot) = (self.0.office.roster(), Slot::of(duty));
        if roster.rank(slot, self.id()).is_some_and(|rank| rank < FIRST_IN_LINE) {
            return true;
        }
        let unranked = roster.members().iter().filter(|it| roster.rank(slot, it.id).is_none());
        let line = Vec::from_iter(roster.ranked(slot).chain(unranked));
        for member in line.into_iter().take_while(|member| member.id != self.id()) {
            if self.knows(member.id, duty).await {
                return false;
            }
        }
        true
    }

    pub async fn knows(&self, machine: MachineId, duty: BlockId) -> bool {
        let Some(peer) = self.0.office.roster().member(machine).map(Into::into) else {
            return false;
        };
        let asking =
            self.0.links.ask(peer, Request::Knows { duty }, Bytes::new(), Priority::Streaming);
        matches!(timeout(ANSWER_PATIENCE, asking).await, Ok(Ok(it)) if matches!(it.head, Response::Yes))
    }

    pub fn set_own_part(&self, part: OwnPart) {
        drop(self.0.duties.own_part.set(part));
    }

    /// Waits until each machine has done its [`OwnPart`] or has left. Returns how many could not.
    pub async fn wait_for_parts(&self, duty: BlockId) -> usize {
        let members = self.0.office.roster().members().to_vec();
        let answers = stream::iter(members).map(|it| self.wait_for_part(it, duty));
        let answers = answers.buffer_unordered(MACHINES_ASKED_AT_ONCE);
        answers.filter(|is_done| std::future::ready(!is_done)).count().await
    }

    async fn wait_for_part(&self, member: Member, duty: BlockId) -> bool {
        if member.id == self.id() {
            return self.0.duties.do_own_part(duty).await;
        }
        let asking = async {
            let mut failing_since = None;
            while let Some(peer) = self.0.office.roster().member(member.id).map(Into::into) {
                let request = Request::DoPart { duty };
                match self.0.links.ask(peer, request, Bytes::new(), Priority::Streaming).await {
                    Ok(reply) => return matches!(reply.head, Response::Yes),
                    Err(_)
                        if failing_since.get_or_insert_with(Instant::now).elapsed()
                            > LEAVING_TIME =>
                    {
                        return false;
                    }
                    Err(_) => self.0.office.suspect(member.id),
                }
                sleep(ANSWER_PATIENCE).await;
            }
            true
        };
        let mut rosters = self.0.office.watch();
        tokio::select! {
            is_done = timeout(PART_PATIENCE, asking) => is_done.unwrap_or(false),
            _ = rosters.wait_for(|it| it.member(member.id).is_none()) => true,
        }
    }
}
