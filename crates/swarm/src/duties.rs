//! Work that some machine of the office must do, though only some machines know of it.
//!
//! All put the office in one order for each duty, and the first that knows of it does it. A silent
//! machine is taken not to know, so a fault can only have the work done twice.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::BlockId;
use rushes_office::Slot;
use rushes_wire::Priority;
use tokio::time::timeout;

use crate::Swarm;
use crate::protocol::{Request, Response};

/// This many, from the front of the line, do it without asking. So a loss seldom interrupts it.
const FIRST_IN_LINE: usize = 3;
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);

/// Those of which this machine knows. Each is named by a hash, which tells others nothing.
#[derive(Default)]
pub(crate) struct Duties(Mutex<HashSet<BlockId>>);

impl Duties {
    pub fn contains(&self, duty: BlockId) -> bool {
        self.0.lock().contains(&duty)
    }
}

impl Swarm {
    pub fn set_known_duties(&self, duties: HashSet<BlockId>) {
        *self.0.duties.0.lock() = duties;
    }

    pub async fn must_do(&self, duty: BlockId) -> bool {
        let (roster, slot) = (self.0.office.roster(), Slot::of(duty));
        if roster.rank(slot, self.id()).is_some_and(|rank| rank < FIRST_IN_LINE) {
            return true;
        }
        let unranked = roster.members().iter().filter(|it| roster.rank(slot, it.id).is_none());
        let line = Vec::from_iter(roster.ranked(slot).chain(unranked));
        for member in line.into_iter().take_while(|member| member.id != self.id()) {
            let request = Request::Knows { duty };
            let asking =
                self.0.links.ask(member.into(), request, Bytes::new(), Priority::Streaming);
            if let Ok(Ok(reply)) = timeout(ANSWER_PATIENCE, asking).await
                && matches!(reply.head, Response::Yes)
            {
                return false;
            }
        }
        true
    }
}
