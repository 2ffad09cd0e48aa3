//! What has become of the operations that programs' calls are waiting for.
//!
//! Each is kept for as long as a call waits, so no outcome is ever forgotten. One that leaves the
//! queue in any way that is not noted here has not arrived.

use std::collections::BTreeMap;

use rushes_ledger::OpId;

use crate::Delivery;

/// With the number of calls that wait for each.
#[derive(Default)]
pub(crate) struct Awaited(BTreeMap<OpId, (usize, Delivery)>);

impl Awaited {
    pub fn begin(&mut self, op: OpId) {
        self.0.entry(op).or_insert((0, Delivery::Refused)).0 += 1;
    }

    pub fn end(&mut self, op: OpId) {
        if let Some((calls, _)) = self.0.get_mut(&op) {
            *calls -= 1;
            if *calls == 0 {
                self.0.remove(&op);
            }
        }
    }

    pub fn note(&mut self, op: OpId, delivery: Delivery) {
        self.0.entry(op).and_modify(|it| it.1 = delivery);
    }

    /// For one that has left the queue.
    pub fn outcome_of(&self, op: OpId) -> Delivery {
        self.0.get(&op).map_or(Delivery::Refused, |it| it.1)
    }
}
