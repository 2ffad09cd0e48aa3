//! Sends the settled blocks of large drafts while their programs are still writing.
//!
//! It is only a head start. Whatever it misses or loses is sealed with the save.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::blocks::Sink;
use crate::Parts;
use crate::staged::OpenDraft;

/// Anything smaller is written before this would help.
const MIN_DRAFT_BYTES: u64 = 8 << 20;

/// A block left alone for this long is taken to be finished.
const SETTLE_TIME: Duration = Duration::from_millis(50);

/// A file may stay open all day, so looks at unchanged drafts slow down to this.
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(1);

const DRAFTS_AT_ONCE: usize = 2;

pub(crate) async fn run(parts: Arc<Parts>) {
    let staged = &parts.local.staged;
    let (mut seen, mut interval) = (HashMap::new(), SETTLE_TIME);
    loop {
        if staged.open_drafts().is_empty() {
            staged.draft_opened.notified().await;
            interval = SETTLE_TIME;
        }
        sleep(interval).await;
        let mut drafts = staged.open_drafts();
        drafts.retain(|open| open.draft.len() >= MIN_DRAFT_BYTES);
        let revisions: HashMap<_, _> =
            drafts.iter().map(|open| (open.draft.id(), open.draft.revision())).collect();
        let settled =
            drafts.into_iter().filter_map(|open| Some((*seen.get(&open.draft.id())?, open)));
        let sending = stream::iter(settled.collect::<Vec<_>>())
            .map(|(revision, open)| send_settled(&parts, open, revision));
        let has_more =
            sending.buffer_unordered(DRAFTS_AT_ONCE).collect::<Vec<_>>().await.contains(&true);
        if has_more {
            interval = Duration::ZERO;
        } else {
            interval = if revisions == seen {
                (2 * interval).clamp(SETTLE_TIME, MAX_IDLE_INTERVAL)
            } else {
                SETTLE_TIME
            };
            seen = revisions;
        }
    }
}

/// Returns whether there is more to send.
async fn send_settled(parts: &Parts, open: OpenDraft, revision: u64) -> bool {
    let (swarm, publisher, len) = (&parts.swarm, &parts.publisher, open.draft.len());
    let has_a_way = swarm.store().is_reachable() || swarm.may_commit_lan_first(len);
    let Some(mut shared) = open.publication.try_lock().ok().filter(|_| has_a_way && revision > 0)
    else {
        return false;
    };
    let publication = shared.get_or_insert_with(|| swarm.publication(len));
    let sent = open
        .draft
        .seal_settled(revision, &publisher.sealer, &mut Sink { publication, publisher })
        .await;
    sent.unwrap_or_else(|error| {
        tracing::debug!(%error, "cannot send a draft's blocks early");
        open.draft.forget_sealed();
        *shared = None;
        false
    })
}
