//! Moves the token of this workstation's reservations on, so that an image of its disk soon lacks it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use crate::Parts;

const INTERVAL: Duration = Duration::from_mins(10);
/// A stop does not wait long for a hub that cannot commit.
const PATIENCE: Duration = Duration::from_secs(2);

/// At each connection, and now and then.
pub(crate) async fn run(parts: Arc<Parts>) {
    loop {
        parts.hub.online().await;
        raise(&parts).await;
        let _ = timeout(INTERVAL, parts.hub.offline()).await;
    }
}

/// If it fails, the last token still serves.
pub(crate) async fn raise(parts: &Parts) {
    let is_own = |it: &rushes_ledger::Reservation| it.holder.machine == parts.member.id;
    if parts.hub.is_online() && parts.local.peek(|drive| drive.reservations().any(is_own)) {
        let _ = timeout(PATIENCE, parts.hub.raise_token()).await;
    }
}
