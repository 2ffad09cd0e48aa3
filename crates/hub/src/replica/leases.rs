//! When the hub may grant and renew locks, which it does without waiting for the bucket.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use rushes_ledger::limits::LOCK_LEASE;

use super::{Replica, Shared};

/// In a long outage their entries pile up in memory. New locks stop first, and renewals much later.
const MAX_BACKLOG_TO_GRANT_BYTES: usize = 128 << 20;
const MAX_BACKLOG_TO_RENEW_BYTES: usize = 256 << 20;
/// Once a full bucket is down to its room for deletions. Compressed, it is under a third of that.
const MAX_RATIONED_BYTES: usize = 3 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Replica {
    /// Not while a holder may have been kept from renewing its lease.
    pub fn grants_locks(&self) -> bool {
        self.shared.has_room_for_locks() && !self.shared.log.header().withholds_locks
    }

    /// Meanwhile a holder may have its own back.
    pub fn gives_locks_back(&self) -> bool {
        self.shared.has_room_for_locks()
    }

    /// Whether there is room for anything that goes into the log without waiting for the bucket.
    pub fn takes_unrecorded(&self) -> bool {
        self.shared.takes_unrecorded()
    }
}

impl Shared {
    pub(super) fn has_room_for_locks(&self) -> bool {
        self.state.backlog().bytes < MAX_BACKLOG_TO_GRANT_BYTES
    }

    fn takes_unrecorded(&self) -> bool {
        self.state.backlog().bytes < MAX_BACKLOG_TO_RENEW_BYTES
    }
}

/// Once renewals have been lost or refused, holders get a whole lease in which to send another.
pub async fn withhold_when_unsure(shared: Arc<Shared>) -> Result<()> {
    let (mut renewing_since, mut unrationed_bytes) = (Instant::now(), 0);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let (withheld, bytes) = (shared.log.header().withholds_locks, shared.state.lease_bytes());
        let is_short = !shared.rationing.affords_all();
        unrationed_bytes = if is_short { bytes.min(unrationed_bytes) } else { bytes };
        // Neither a restart nor a moment's room brings a new ration.
        let is_spent = is_short && (withheld || bytes - unrationed_bytes > MAX_RATIONED_BYTES);
        shared.rationing.set_leases_spent(is_spent);
        let is_full = !shared.takes_unrecorded() || !shared.rationing.affords_leases();
        if is_full || shared.waiting_for().is_some() {
            renewing_since = Instant::now();
        }
        let withholds = is_full || withheld && renewing_since.elapsed() < LOCK_LEASE;
        if withholds != withheld {
            shared.log.update_header(|header| header.withholds_locks = withholds).await?;
        }
    }
}
