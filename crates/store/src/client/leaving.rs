//! When a request gives up on a store that its machine has left.
//!
//! An upload shows no progress until it ends, so a store on a slow link looks like one that has
//! stalled. Giving up calls no bytes back, and the next store may be behind the same link. So one
//! large upload, the scout, moves first. The rest follow only if it ends before they do.

use std::sync::Arc;

use rushes_wire::Due;
use tokio::sync::{MutexGuard, watch};

use super::StoreClient;
use crate::line::Line;
use crate::reach::{Choice, Reach};

/// One request's.
pub(super) struct Leaving<'a> {
    client: &'a StoreClient,
    /// How soon it is due, if it is a large upload.
    bulk: Option<watch::Receiver<Due>>,
    scouting: Option<MutexGuard<'a, ()>>,
}

impl<'a> Leaving<'a> {
    pub fn new(client: &'a StoreClient, bulk: Option<watch::Receiver<Due>>) -> Self {
        Self { client, bulk, scouting: None }
    }

    /// Returns once another store is used because this one ails. One that is left in good health
    /// finishes what it was asked. So does one that still answers, unless this `is_first_store`:
    /// the request may itself be what makes each store look unwell.
    pub async fn abandonment_of(&mut self, line: &Arc<Line>, is_first_store: bool) {
        let is_abandoned = |choice: &Choice| {
            let is_used = choice.used.as_ref().is_some_and(|used| Arc::ptr_eq(used, line));
            !is_used && !line.is_well() && (is_first_store || line.standing().0 != Reach::Reachable)
        };
        let mut choices = self.client.stores.choice.subscribe();
        loop {
            let _ = choices.wait_for(is_abandoned).await;
            self.turn_to_leave(line).await;
            if is_abandoned(&choices.borrow()) {
                return;
            }
            self.scouting = None;
        }
    }

    async fn turn_to_leave(&mut self, line: &Line) {
        let Some(urgency) = self.bulk.as_mut().filter(|_| self.scouting.is_none()) else { return };
        self.scouting = self.client.scout.try_lock().ok();
        if self.scouting.is_some() {
            return;
        }
        let mut state = line.state.subscribe();
        tokio::select! {
            _ = self.client.scout.lock() => {}
            _ = state.wait_for(|it| it.reach == Reach::Unreachable) => {}
            Ok(_) = urgency.wait_for(|due| due.is_pressing()) => {}
        }
    }
}
