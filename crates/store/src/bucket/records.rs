//! Writes the bucket's stamps in the background, and watches its health.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::objects::Objects;

/// A copy of the bucket that is behind by less than this can pass for it.
const STAMP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Records {
    pub has_stored: Notify,
    pub has_heard_stamp: Notify,
}

impl Records {
    pub async fn keep(&self, objects: &Arc<Objects>) {
        let stamping = repeat(&self.has_stored, || objects.stamp());
        let witnessing = repeat(&self.has_heard_stamp, || objects.witness());
        tokio::join!(objects.watch_health(), stamping, witnessing);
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
