//! A workstation that knows that it is revoked serves no more footage, and forgets every key but
//! those in its unsent changes. Its cache stays, and without the keys is noise.
//!
//! The knowledge is saved first, and each start then forgets again, so a crash only delays this.

use std::sync::Arc;
use std::time::Duration;

use rushes_format::StudioSecret;
use rushes_hub_api::{Enrolment, GossipKey, HubError, fate};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Parts;
use crate::local::Local;

/// The first question can come before the revocation is recorded. An expired machine asks for good.
const MIN_ASKING_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ASKING_INTERVAL: Duration = Duration::from_secs(60);

/// Call it before anything is served.
pub(crate) async fn start(parts: &Arc<Parts>, enrolment: &Enrolment) {
    note_user(&parts.local, enrolment);
    match enrolment.member.revoked {
        Some(_) => forget_keys(parts).await,
        None => parts.spawn(await_revocation(parts.clone(), enrolment.clone())),
    }
}

pub(crate) fn other_user(local: &Local, enrolment: &Enrolment) -> Option<String> {
    local.peek(|drive| drive.other_user(enrolment.member.user.as_ref()?))
}

pub(crate) fn note_user(local: &Local, enrolment: &Enrolment) {
    if let Some(user) = &enrolment.member.user {
        local.with_drive(|drive, now| drive.handle_user(now, user));
    }
}

/// For people. A machine does not say that it is revoked while it still serves footage.
pub(crate) async fn offline_reason(parts: &Parts) -> Option<HubError> {
    let reason = parts.hub.offline_reason();
    if let Some(HubError::ShutOut(_)) = reason {
        parts.knows_its_fate.cancelled().await;
    }
    reason
}

async fn await_revocation(parts: Arc<Parts>, mut enrolment: Enrolment) {
    let mut interval = MIN_ASKING_INTERVAL;
    loop {
        parts.hub.offline_because(|reason| matches!(reason, HubError::ShutOut(_))).await;
        enrolment.member.revoked = fate::revoked_at(&enrolment).await;
        if enrolment.member.revoked.is_some() {
            break;
        }
        parts.knows_its_fate.cancel();
        sleep(interval).await;
        interval = MAX_ASKING_INTERVAL.min(interval * 2);
    }
    parts.readers.refuse_all();
    // The drive must still mount, to say why it is empty. These open nothing.
    enrolment.secrets.studio = Some(StudioSecret(rand::random()));
    enrolment.secrets.gossip = Some(GossipKey(rand::random()));
    let saved = spawn_blocking(move || match Enrolment::load(&enrolment.folder)?.member.id {
        id if id == enrolment.member.id => enrolment.save(),
        _has_joined_again => Ok(()),
    });
    if let Ok(Err(error)) = saved.await {
        tracing::warn!(%error, "cannot record that this machine is revoked");
    }
    forget_keys(&parts).await;
}

async fn forget_keys(parts: &Arc<Parts>) {
    parts.readers.refuse_all();
    parts.local.with_drive(|drive, now| drive.handle_revoked(now));
    parts.local.empty_page_cache();
    parts.scopes.review_all();
    let journal = parts.local.journal.clone();
    match spawn_blocking(move || journal.erase_deleted()).await {
        Ok(Ok(())) => tracing::warn!("this machine is revoked, and has forgotten its keys"),
        failure => tracing::warn!(?failure, "cannot erase this revoked machine's keys"),
    }
    parts.knows_its_fate.cancel();
}
