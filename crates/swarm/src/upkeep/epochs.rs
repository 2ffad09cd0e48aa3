//! The receipts' epoch, which the hub raises before the collector deletes anything.
//!
//! The store's word that it has a block is good for any epoch that had begun when it was asked. So
//! a holder that has since vouched at a later one asks again before it lets go.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tokio::sync::{OwnedRwLockReadGuard, RwLock};

use crate::Swarm;

#[derive(Default)]
pub(super) struct Epochs {
    of_hub: AtomicU64,
    /// It need not outlive the process, as no question to the store does.
    vouched: Arc<RwLock<u64>>,
}

impl Epochs {
    /// The latest at which this machine has been asked for its copies.
    pub async fn vouched(&self) -> u64 {
        *self.vouched.read().await
    }

    /// Waits for blocks that are being let go of on an earlier word.
    pub async fn vouch_at(&self, epoch: u64) {
        if self.vouched().await < epoch {
            let mut vouched = self.vouched.write().await;
            *vouched = epoch.max(*vouched);
        }
    }

    /// `None` if it has vouched at a later one. Otherwise it does not, until this is dropped.
    pub async fn keep_at(&self, epoch: u64) -> Option<OwnedRwLockReadGuard<u64>> {
        Some(self.vouched.clone().read_owned().await).filter(|vouched| **vouched == epoch)
    }
}

impl Swarm {
    pub fn set_receipt_epoch(&self, epoch: u64) {
        self.0.upkeep.epochs.of_hub.store(epoch, SeqCst);
    }

    pub(super) fn receipt_epoch(&self) -> u64 {
        self.0.upkeep.epochs.of_hub.load(SeqCst)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn g2_a_holder_never_both_vouches_at_a_new_epoch_and_lets_go_on_an_older_word() {
        let epochs = Epochs::default();
        let asked_at = epochs.vouched().await;
        let letting_go = epochs.keep_at(asked_at).await.unwrap();
        assert!(epochs.vouch_at(asked_at).now_or_never().is_some());
        assert!(epochs.vouch_at(7).now_or_never().is_none());
        drop(letting_go);
        epochs.vouch_at(7).await;
        assert!(epochs.keep_at(asked_at).await.is_none());
        epochs.vouch_at(3).await;
        assert!(epochs.keep_at(7).await.is_some());
    }
}
