//! Lets a farm node go by one catching up for a few of its round trips.
//!
//! The leader notes when each such lease ends. Before a machine tells a program that its work can be
//! seen everywhere, it has the leader wait for the leases of that moment. Later ones have its commit.
//! No holder is asked anything, so one that is dead or cut off delays nobody more than one that is busy.
//!
//! Leases are in memory only. A leader confirms with a majority after noting one, so any successor
//! is elected later, and takes it that a whole lease has just been granted.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use openraft::ReadPolicy;
use rushes_format::MachineId;
use rushes_hub_api::MAX_VIEW_LEASE;
use serde::{Deserialize, Serialize};

use super::Shared;
use super::types::Raft;

/// What the leader does besides, for a machine that is catching up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Errand {
    None,
    Lease(MachineId, Duration),
    Settle(MachineId),
}

#[derive(Default)]
pub(super) struct ViewLeases {
    ends: HashMap<MachineId, Instant>,
    /// The latest term that this process has led, and when its predecessors' leases are over.
    inherited: Option<(u64, Instant)>,
}

impl ViewLeases {
    fn grant(&mut self, now: Instant, holder: MachineId, term: Duration) {
        let end = self.ends.entry(holder).or_insert(now);
        *end = (now + term.min(MAX_VIEW_LEASE)).max(*end);
    }

    fn note_leading(&mut self, now: Instant, term: u64) {
        if self.inherited.is_none_or(|(led, _)| led < term) {
            self.inherited = Some((term, now + MAX_VIEW_LEASE));
        }
    }

    /// A machine shows its own commits at once, so its own lease is no obstacle.
    fn last_end(&mut self, now: Instant, asker: MachineId) -> Option<Instant> {
        self.ends.retain(|_, end| *end > now);
        let others = self.ends.iter().filter(|(holder, _)| **holder != asker).map(|(_, end)| *end);
        others.chain(self.inherited.map(|(_, end)| end)).max().filter(|end| *end > now)
    }
}

impl Shared {
    /// Confirms leadership with a majority, whatever the replicas' clocks do.
    pub(super) async fn read_index(&self, raft: &Raft, errand: Errand) -> Result<u64> {
        if let Errand::Lease(holder, term) = errand {
            self.view_leases.lock().grant(Instant::now(), holder, term);
        }
        let (read, _) = raft.get_read_log_id(ReadPolicy::ReadIndex).await?;
        self.view_leases.lock().note_leading(Instant::now(), read.log_id().leader_id.term);
        if let Errand::Settle(asker) = errand {
            let end = self.view_leases.lock().last_end(Instant::now(), asker);
            if let Some(end) = end {
                tokio::time::sleep_until(end.into()).await;
            }
        }
        Ok(read.index())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const NODES: [MachineId; 3] = [MachineId(1), MachineId(2), MachineId(3)];

    #[test]
    fn a_machine_waits_for_the_last_of_the_others_leases() {
        let (mut leases, now) = (ViewLeases::default(), Instant::now());
        leases.grant(now, NODES[0], 90 * MS);
        leases.grant(now, NODES[1], 30 * MS);
        leases.grant(now + MS, NODES[0], MS);
        assert_eq!(leases.last_end(now, NODES[2]), Some(now + 90 * MS));
        assert_eq!(leases.last_end(now, NODES[0]), Some(now + 30 * MS));
        assert_eq!(leases.last_end(now + 30 * MS, NODES[0]), None);
        leases.grant(now, NODES[1], Duration::MAX);
        assert_eq!(leases.last_end(now, NODES[0]), Some(now + MAX_VIEW_LEASE));
    }

    #[test]
    fn each_new_term_begins_by_sitting_out_the_longest_lease() {
        let (mut leases, mut now) = (ViewLeases::default(), Instant::now());
        for term in [4, 6] {
            leases.note_leading(now, term);
            assert_eq!(leases.last_end(now, NODES[0]), Some(now + MAX_VIEW_LEASE));
            now += MAX_VIEW_LEASE;
            leases.note_leading(now, term);
            assert_eq!(leases.last_end(now, NODES[0]), None);
        }
    }
}
