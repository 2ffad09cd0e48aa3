//! Where this machine's blocks came from and went, for `status`, the console and Prometheus.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_format::BlockId;

use crate::Recent;

/// Longer than read-ahead runs in front of a program.
const JUST_PULLED_TIME: Duration = Duration::from_secs(20);
/// A reader that asks later than this after a pull is not held up by the uplink.
const FRESH_TIME: Duration = Duration::from_secs(2);
const JUST_PULLED_MEMORY_BYTES: usize = 2 << 20;

pub struct Traffic {
    /// Over the uplink.
    pub pulled: Total,
    /// From peers.
    pub received: Total,
    /// To peers.
    pub served: Total,
    pulled_at: Mutex<Recent<BlockId, Instant>>,
}

/// Bytes since this process started.
pub struct Total(AtomicU64, metrics::Counter);

impl Default for Traffic {
    fn default() -> Self {
        let total = |name| Total(AtomicU64::new(0), metrics::counter!(name));
        Self {
            pulled: total("rushes_swarm_pulled_bytes_total"),
            received: total("rushes_swarm_received_bytes_total"),
            served: total("rushes_swarm_served_bytes_total"),
            pulled_at: Mutex::new(Recent::new(JUST_PULLED_MEMORY_BYTES)),
        }
    }
}

impl Traffic {
    /// Whether the block has only just come over the uplink, to this machine or to its keeper.
    pub fn was_just_pulled(&self, id: BlockId) -> bool {
        self.was_pulled_within(id, JUST_PULLED_TIME)
    }

    /// What a keeper tells those who ask.
    pub(crate) fn is_fresh_from_uplink(&self, id: BlockId) -> bool {
        self.was_pulled_within(id, FRESH_TIME)
    }

    fn was_pulled_within(&self, id: BlockId, time: Duration) -> bool {
        self.pulled_at.lock().get(&id).is_some_and(|at| at.elapsed() < time)
    }

    pub(crate) fn note_pulled(&self, id: BlockId) {
        self.pulled_at.lock().insert(id, Instant::now(), 0);
    }
}

impl Total {
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(crate) fn add(&self, bytes: usize) {
        self.0.fetch_add(bytes as u64, Relaxed);
        self.1.increment(bytes as u64);
    }
}
