//! Writes the bucket's stamps and its record of losses in the background, and watches its health.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::marks::Marks;
use super::objects::Objects;

/// A copy of the bucket that is behind by less than this can pass for it.
const STAMP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Records {
    pub marks: Marks,
    pub has_stored: Notify,
    pub has_heard_stamp: Notify,
    pub has_lost: Notify,
    pub is_loss_unrecorded: AtomicBool,
    pub recorded_losses: AtomicU64,
}

impl Records {
    pub async fn keep(&self, objects: &Arc<Objects>) {
        let stamping = repeat(&self.has_stored, || objects.stamp());
        let witnessing = repeat(&self.has_heard_stamp, || objects.witness());
        let recording = repeat(&self.has_lost, || async {
            if self.is_loss_unrecorded.swap(false, Relaxed) {
                self.marks.void();
                let recorded = self.marks.record_loss(objects).await;
                recorded.inspect_err(|_| self.is_loss_unrecorded.store(true, Relaxed))?;
                self.recorded_losses.fetch_add(1, Relaxed);
            }
            Ok(())
        });
        let forgetting = async {
            let mut trouble = objects.health.trouble.subscribe();
            while trouble.changed().await.is_ok() {
                self.marks.forget();
            }
        };
        tokio::join!(objects.watch_health(), stamping, witnessing, recording, forgetting);
    }
}

/// Does `write` whenever it is `due`, until it has worked.
async fn repeat<F: Future<Output = Result<()>>>(due: &Notify, write: impl Fn() -> F) {
    loop {
        due.notified().await;
        if let Err(error) = write().await {
            tracing::debug!("cannot keep the bucket's records: {error:#}");
            due.notify_one();
        }
        sleep(STAMP_INTERVAL).await;
    }
}
