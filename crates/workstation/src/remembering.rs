//! Tells the drive what the hub no longer needs it to remember, and when the hub has forgotten it.

use std::sync::Arc;
use std::time::Duration;

use rushes_hub_api::HubError;
use rushes_ledger::{Answer, Query};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::Parts;

/// As often as the hub is backed up.
const BACKUP_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// A change in why the hub is out of reach is not announced.
const REASON_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn run(parts: Arc<Parts>) {
    let following_backups = async {
        loop {
            sleep(BACKUP_CHECK_INTERVAL).await;
            if let Err(error) = forget_what_is_backed_up(&parts).await {
                tracing::debug!(%error, "cannot ask the hub what is backed up");
            }
        }
    };
    let watching_enrolment = async {
        loop {
            parts.hub.offline().await;
            if parts.hub.offline_reason() == Some(HubError::Forgotten) {
                parts.local.with_drive(|drive, now| drive.handle_forgotten(now));
            }
            sleep(REASON_CHECK_INTERVAL).await;
        }
    };
    tokio::join!(following_backups, watching_enrolment);
}

async fn forget_what_is_backed_up(parts: &Parts) -> Result<(), HubError> {
    let Parts { local, hub, .. } = parts;
    if !local.peek(|drive| drive.remembers_much()) {
        return Ok(());
    }
    let covered = hub.status().await?.backup.covered;
    // Indexes can be compared only within one history.
    let seen = local.peek(|drive| drive.position());
    if hub.query(Query::Knows(covered), seen).await?.value == Answer::Knows(true) {
        while local.with_drive(|drive, _| drive.handle_backed_up(covered)) {
            local.journal.durable(local.journal.mark()).await;
            yield_now().await;
        }
    }
    Ok(())
}
