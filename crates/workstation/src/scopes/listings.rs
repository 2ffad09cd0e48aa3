//! What every desk of an office does about a warm order: it keeps the scope's listings, which hold
//! the files' keys. Without them, the office's copies are of no use once the uplink is down.
//!
//! Hundreds of desks hear of an order at once, so they take turns, and each keeps a bounded number
//! of entries.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use rushes_format::BlockId;
use rushes_ledger::FileId;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::orders::duty;
use super::walk::Manner;
use super::{Owner, Standing};
use crate::{Parts, follow};

/// For all of an office's orders together. It is a quarter of what a workstation's view may hold.
pub(super) const MAX_ENTRIES: usize = 250_000;

/// The feed keeps listed folders current, so only the bound needs a recount as files arrive.
pub(super) const FILE_CHANGES_PER_REVIEW: usize = 10_000;

/// An office's desks start this far apart, on average.
const START_GAP: Duration = Duration::from_millis(50);

/// A whole office then asks the hub for about 50,000 entries a second, for each folder at once.
const REST_PER_ENTRY_AND_DESK: Duration = Duration::from_micros(20);
const FOLDERS_AT_ONCE: usize = 2;
const RECHECK_DELAY: Duration = Duration::from_secs(30);

fn other_desks(parts: &Parts) -> u32 {
    parts.swarm.office().roster().members().len().saturating_sub(1) as u32
}

pub(super) fn rest_per_entry(parts: &Parts) -> Duration {
    REST_PER_ENTRY_AND_DESK * other_desks(parts)
}

pub(super) fn start_delay(parts: &Parts) -> Duration {
    (START_GAP * other_desks(parts)).mul_f64(rand::random())
}

/// Whether each desk that is online, and whose user can see an order, has its listings. Checks are counted.
#[derive(Clone, Copy, Default)]
pub(crate) struct Desks {
    pub(super) requested: u64,
    checked: u64,
    unlisted_count: usize,
}

impl Desks {
    pub const DOING: &str = "giving this office's workstations its listings";

    pub fn hindrance(self) -> Option<String> {
        match self.unlisted_count {
            0 => (self.checked < self.requested).then(|| Self::DOING.into()),
            count => Some(unlisted(count)),
        }
    }
}

fn unlisted(count: usize) -> String {
    format!(
        "it is in this office, but {count} of its workstations could not list all of it, and will not open that offline; see `rushes status` there, or warm it again"
    )
}

/// It runs beside the order's reviews, so that a slow desk holds up no block.
pub(super) async fn check_desks(parts: &Parts, scope: FileId, standing: &watch::Sender<Standing>) {
    let mut changes = standing.subscribe();
    loop {
        let has_failed = standing.borrow().desks.unlisted_count > 0;
        let patience = if has_failed { RECHECK_DELAY } else { Duration::MAX };
        let request = changes.wait_for(|it| it.desks.checked < it.desks.requested);
        // With the uplink down, every desk would be excused.
        if timeout(patience, request).await.is_err() && parts.hub.offline_reason().is_some() {
            continue;
        }
        let checked = standing.borrow().desks.requested;
        let unlisted_count = parts.swarm.wait_for_parts(duty(scope)).await;
        standing.send_modify(|it| it.desks = Desks { checked, unlisted_count, ..it.desks });
        // Each desk has asked the hub a question.
        sleep(START_GAP * other_desks(parts)).await;
    }
}

/// Waits for the check that follows the order's last review.
pub(crate) async fn wait_for_desks(parts: &Parts, scope: FileId) -> anyhow::Result<()> {
    const ENDED: &str = "it was cancelled before it was ready";
    let standing =
        parts.scopes.followed.lock().get(&Owner::Warm(scope)).map(|it| it.standing.subscribe());
    let mut standing = standing.context(ENDED)?;
    let check = standing.borrow().desks.requested;
    let desks = standing.wait_for(|it| it.desks.checked >= check).await.ok().context(ENDED)?.desks;
    ensure!(desks.unlisted_count == 0, unlisted(desks.unlisted_count));
    Ok(())
}

pub(super) fn answer_givers(parts: &Arc<Parts>) {
    let weak = Arc::downgrade(parts);
    parts.swarm.set_own_part(Box::new(move |duty| {
        let parts = weak.upgrade();
        Box::pin(async move { has_listed(&*parts?, duty).await }.map(|it| it.unwrap_or(true)))
    }));
}

/// Waits for a listing of the order as it is now. `None` if this desk is offline, or has no such order.
async fn has_listed(parts: &Parts, asked: BlockId) -> Option<bool> {
    follow::catch_up_drive(parts).await.ok()?;
    super::check_queue(parts);
    let is_asked = |owner: &Owner| matches!(owner, Owner::Listings(it) if duty(*it) == asked);
    let (mut standing, mut review) = (None, 0);
    if let Some((_, followed)) = parts.scopes.followed.lock().iter().find(|it| is_asked(it.0)) {
        followed.standing.send_modify(|it| {
            it.requested += u64::from(matches!(it.result, Some(Err(_))));
            review = it.requested;
        });
        standing = Some(followed.standing.subscribe());
    }
    let is_listed =
        matches!(standing?.wait_for(|it| it.reviewed >= review).await.ok()?.result, Some(Ok(_)));
    parts.local.journal.durable(parts.local.view_mark()).await;
    Some(is_listed)
}

pub(super) fn manner(parts: &Parts, owner: Owner) -> Manner {
    let rest_per_fetched_entry = rest_per_entry(parts);
    let followed = parts.scopes.followed.lock();
    let others =
        followed.iter().filter(|(it, _)| matches!(it, Owner::Listings(_)) && **it != owner);
    Manner {
        folders_at_once: FOLDERS_AT_ONCE,
        max_entries: MAX_ENTRIES.saturating_sub(others.map(|(_, it)| it.entries).sum()),
        rest_per_fetched_entry,
    }
}
