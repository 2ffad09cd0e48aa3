//! Where this machine's blocks came from and went, for `status`, the console and Prometheus.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

pub struct Traffic {
    /// Over the uplink.
    pub pulled: Total,
    /// From peers.
    pub received: Total,
    /// To peers.
    pub served: Total,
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
        }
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
