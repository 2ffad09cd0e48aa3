//! Locks that were granted without the hub: it was out of reach, or the file was new and unsaved.
//! Those that programs still hold are asked for as soon as they can be.

use std::collections::BTreeMap;
use std::time::Duration;

use rushes_ledger::LockMode;

use crate::{Drive, NodeId, Now, ProcessId};

/// Each waits for its file's own saves, and then for the hub's answer.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Owed {
    /// With who opened the handles that hold each exclusively.
    nodes: BTreeMap<NodeId, (LockMode, Vec<ProcessId>)>,
    pub due: Option<Duration>,
}

impl Owed {
    pub fn add(&mut self, node: NodeId, mode: LockMode, takers: &[ProcessId]) {
        let strongest = self.nodes.get(&node).map_or(mode, |it| it.0.max(mode));
        self.nodes.insert(node, (strongest, takers.to_vec()));
    }

    pub fn remove(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }
}

impl Drive {
    pub(crate) fn ask_for_owed_locks(&mut self, now: Now) {
        let wanted = self.locks.owed.nodes.clone();
        for (node, (mode, takers)) in wanted.into_iter().filter(|_| self.online).collect::<Vec<_>>()
        {
            // Nobody can lock a file that has gone.
            let Some(shown) = self.shown_as(node) else {
                self.locks.owed.remove(node);
                continue;
            };
            if self.take_refusal(node).is_some() {
                self.locks.owed.remove(node);
                let text = "is locked on this workstation only: a colleague had locked or saved it \
                            by the time that the hub could be asked";
                self.tell(now, self.path_to(&shown.place), text);
            } else if self.lock_on_hub(now, &shown, mode).is_ok() && self.locks.is_held(shown.file)
            {
                self.locks.owed.remove(node);
                self.note_takers(node, takers);
            }
        }
        let is_waiting = self.online && !self.locks.owed.nodes.is_empty();
        self.locks.owed.due = is_waiting.then(|| now.steady + RETRY_INTERVAL);
    }
}
