//! What the hub has a say in: whether this is the studio's bucket, and not an older copy of it.
//!
//! Until the hub has named its stamp, a store serves reads and vouches for nothing.

use std::sync::Arc;

use anyhow::Result;
use tokio::sync::watch;

use super::objects::Objects;
use super::stamps::Stamp;

#[derive(Clone)]
pub struct Claim(pub(super) Arc<Objects>);

impl Claim {
    /// Changes once blocks have been stored.
    pub fn own_stamp(&self) -> watch::Receiver<Option<Stamp>> {
        self.0.stamps.own.watch()
    }

    /// Changes when the bucket goes away or comes back. It may then be another copy.
    pub fn trouble(&self) -> watch::Receiver<Option<String>> {
        self.0.health.trouble.subscribe()
    }

    /// Whether the operator has accepted the bucket without a stamp that this store had kept.
    pub fn is_waived(&self) -> bool {
        self.0.stamps.is_waived
    }

    /// Leaves a stamp that no copy made so far has, for the hub to keep.
    pub async fn leave_stamp(&self) -> Result<Stamp> {
        self.0.leave_stamp().await
    }

    /// The hub has recorded that this is an older copy.
    pub fn end_waiver(&self) {
        self.0.stamps.end_waiver();
    }

    /// From now on receipts carry `epoch`, and nothing is vouched for unless the bucket has `stamp`.
    pub fn handle_record(&self, stamp: Option<Stamp>, epoch: u64) {
        *self.0.stamps.of_hub.lock() = stamp;
        if self.0.epoch.send_replace(Some(epoch)).is_none() {
            self.0.health.writing.forget_failure();
        }
    }

    /// Fails unless the bucket has its id, and every stamp that is known.
    pub async fn confirm(&self) -> Result<()> {
        self.0.confirm().await
    }
}
