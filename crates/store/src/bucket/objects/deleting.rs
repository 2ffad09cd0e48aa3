//! Finds out at the start whether the bucket deletes. Saves work without that, so nobody would
//! notice until a purge failed or the bill came.

use std::time::Duration;

use super::Objects;
use crate::{Hindrance, HindranceKind};

/// No object has this name, so the request may be repeated, and may land at any time.
const PROBE_PATH: &str = "v1/never-written";
const RETRY_DELAY: Duration = Duration::from_secs(10);

impl Objects {
    /// Returns once a deletion has worked.
    pub async fn try_deleting(&self) {
        if self.is_folder() {
            return;
        }
        while let Err(error) = self.delete_once(vec![PROBE_PATH.into()]).await {
            let hindrance = Hindrance::of(&error);
            if hindrance.kind == HindranceKind::Refused
                && self.deletion_refusal.lock().replace(hindrance.clone()).is_none()
            {
                tracing::warn!("nothing can be deleted from the bucket: {hindrance}");
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        self.deletion_refusal.lock().take();
    }

    pub(super) fn deletion_complaint(&self) -> Option<String> {
        let refusal = self.deletion_refusal.lock().clone()?;
        Some(format!(
            "nothing can be deleted, as {refusal}. Old backups and expired versions will pile up, \
             and purges will fail; let the store's keys delete objects"
        ))
    }
}
