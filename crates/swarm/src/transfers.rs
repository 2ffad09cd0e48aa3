//! What all of a machine's searches have learnt of their peers.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_wire::Gate;

use crate::Swarm;
use crate::rules::search::is_own_fault;

/// Enough to fill a port. More would only slow the block that a program needs first.
const PATIENT_GETS_AT_ONCE: usize = 6;

/// How long a keeper that was overdue is not asked. One that can receive but hardly send would go on
/// pulling blocks that somebody else must then pull again.
const PASS_OVER_TIME: Duration = Duration::from_secs(5);

pub(crate) struct Transfers {
    pub patient_turns: Gate,
    /// A moving average of how long a `Get` takes.
    usual_micros: AtomicU64,
    overdue_at: Mutex<HashMap<MachineId, Instant>>,
    unheard_since: Mutex<Option<Instant>>,
}

impl Default for Transfers {
    fn default() -> Self {
        Self {
            patient_turns: Gate::new(PATIENT_GETS_AT_ONCE),
            usual_micros: AtomicU64::new(0),
            overdue_at: Mutex::default(),
            unheard_since: Mutex::default(),
        }
    }
}

impl Transfers {
    pub fn usual(&self) -> Duration {
        Duration::from_micros(self.usual_micros.load(Relaxed))
    }

    pub fn record(&self, took: Duration) {
        self.usual_micros.store(((self.usual() * 7 + took) / 8).as_micros() as u64, Relaxed);
    }

    pub fn pass_over(&self, peer: MachineId) {
        self.overdue_at.lock().insert(peer, Instant::now());
    }

    pub fn forgive(&self, peer: MachineId) {
        self.overdue_at.lock().remove(&peer);
    }

    pub fn forgive_all(&self) {
        self.overdue_at.lock().clear();
        self.handle_heard();
    }

    /// Hardly anyone has answered a canvass. Returns since when that has been so.
    pub fn handle_unheard(&self) -> Instant {
        *self.unheard_since.lock().get_or_insert_with(Instant::now)
    }

    pub fn handle_heard(&self) {
        *self.unheard_since.lock() = None;
    }
}

impl Swarm {
    /// The keepers that this machine does not count on for now.
    pub(crate) fn passed_over(&self) -> Vec<MachineId> {
        let mut overdue_at = self.0.transfers.overdue_at.lock();
        overdue_at.retain(|_, at| at.elapsed() < PASS_OVER_TIME);
        let peer_count = self.0.office.roster().members().len().saturating_sub(1);
        if is_own_fault(overdue_at.len(), peer_count) {
            return Vec::new();
        }
        overdue_at.keys().copied().collect()
    }
}
