//! Locks, their releases and their renewals, which the hub decides without waiting for the bucket.

use std::time::Duration;

use rushes_ledger::Submission;

use crate::state::queue::{Action, Op, Queue, Turn};

impl Queue {
    /// Those that follow no other change. In a batch with one, they would wait as long as it does.
    pub fn take_leases(&mut self, now: Duration) -> Vec<Submission> {
        self.take_chosen(now, |queue| queue.candidates.take(&queue.next_lease()?))
    }

    pub fn next_lease(&self) -> Option<Turn> {
        self.requests.intersection(&self.candidates).copied().find(|it| self.is_free_lease(*it))
    }

    /// Whether it is of a lease, and waits for nothing but others that are.
    pub fn is_free_lease(&self, turn: Turn) -> bool {
        let mut unseen = std::collections::BTreeSet::from([turn]);
        while let Some(turn) = unseen.pop_last() {
            let op = &self.ops[&turn];
            if !op.is_lease() || self.barrier(turn, op, |_| false).is_some() {
                return false;
            }
            unseen.extend(self.predecessors(turn, op));
        }
        true
    }
}

impl Op {
    pub fn is_lease(&self) -> bool {
        matches!(&self.action, Action::Request(change) if change.is_lease())
    }
}
