//! Sends the settled blocks of large drafts while their programs are still writing.
//!
//! It is only a head start. Whatever it misses or loses is sealed with the save.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rushes_drive::DraftId;
use tokio::time::{Instant, sleep};

use super::blocks::Sink;
use super::freeing::is_shared;
use crate::Parts;
use crate::staged::OpenDraft;

/// Anything smaller is written before this would help.
const MIN_DRAFT_BYTES: u64 = 8 << 20;

/// A block left alone for this long is taken to be finished.
const SETTLE_TIME: Duration = Duration::from_millis(20);

/// A file may stay open all day, so looks at unchanged drafts slow down to this.
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// Each has a window of blocks in memory. The oldest go first, as they should finish first.
const DRAFTS_AT_ONCE: usize = 2;

/// Revisions of one draft.
#[derive(Clone, Copy, Default)]
struct Watched {
    /// At the last look.
    seen: u64,
    /// Everything that had settled by this one has been sent.
    sent: u64,
}

pub(crate) async fn run(parts: Arc<Parts>) {
    let staged = &parts.local.staged;
    let (mut watched, mut interval) = (BTreeMap::<u64, Watched>::new(), SETTLE_TIME);
    loop {
        if staged.open_drafts().is_empty() {
            staged.draft_opened.notified().await;
            interval = SETTLE_TIME;
        }
        sleep(interval).await;
        let large =
            || staged.open_drafts().into_iter().filter(|open| open.draft.len() >= MIN_DRAFT_BYTES);
        let mut due: Vec<_> =
            large().filter_map(|open| Some((*watched.get(&open.draft.id())?, open))).collect();
        due.retain(|(revisions, _)| revisions.sent < revisions.seen);
        due.sort_by_key(|(_, open)| open.draft.id());
        due.truncate(DRAFTS_AT_ONCE);

        let mut is_active = !due.is_empty();
        let look = |open: OpenDraft| {
            let (before, seen) =
                (watched.get(&open.draft.id()).copied().unwrap_or_default(), open.draft.revision());
            is_active |= seen != before.seen;
            (open.draft.id(), Watched { seen, ..before })
        };
        watched = large().map(look).collect();

        let (started, parts) = (Instant::now(), &parts);
        let sending = due.into_iter().map(|(revisions, open)| async move {
            while send_settled(parts, &open, revisions.seen).await? {}
            Some((open.draft.id(), revisions.seen))
        });
        for (id, sent) in join_all(sending).await.into_iter().flatten() {
            watched.entry(id).and_modify(|revisions| revisions.sent = sent);
        }
        interval = match is_active {
            true => SETTLE_TIME.saturating_sub(started.elapsed()),
            false => (2 * interval).clamp(SETTLE_TIME, MAX_IDLE_INTERVAL),
        };
    }
}

/// Returns whether there is more to send, or `None` if the draft is busy.
async fn send_settled(parts: &Parts, open: &OpenDraft, revision: u64) -> Option<bool> {
    let (swarm, publisher, len) = (&parts.swarm, &parts.publisher, open.draft.len());
    let is_open = parts.local.staged.draft(DraftId(open.draft.id())).is_ok();
    let has_a_way = swarm.store().is_reachable() || swarm.may_commit_lan_first(len);
    if !is_open || !has_a_way || !is_shared(parts, &open.draft) {
        return Some(false);
    }
    // The lock is taken while a save of this draft is being published, or is waiting to be.
    let mut shared = open.publication.try_lock().ok()?;
    let publication = shared.publication.get_or_insert_with(|| swarm.publication(len));
    let mut sink = Sink { publication, publisher };
    let sent = open.draft.seal_settled(revision, &publisher.sealer, &mut sink).await;
    Some(sent.unwrap_or_else(|error| {
        tracing::debug!(%error, "cannot send a draft's blocks early");
        open.draft.forget_sealed();
        shared.publication = None;
        false
    }))
}
