//! Tells the hub which old versions this workstation may still build on.
//!
//! Its hold covers whatever has been current since its last renewal. To move that on, it lists its
//! stale folders again, and names the older contents that it still uses. It does so after each of
//! the collector's rounds, and every few hours. A renewal that is late, or never comes, only keeps more.

mod anchor;
pub(crate) mod gate;
mod sighting;

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use rushes_format::BlockId;
use rushes_hub_api::HubError;
use rushes_ledger::limits::{MAX_LISTED_IDS, ROUND_INTERVAL};
use rushes_ledger::{Action, Answer, Keeping, Query, Snapshot, Time};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::follow::{CaughtUp, catch_up};
use crate::{Parts, ask};

/// Every workstation hears of a round at the same moment, and they must not all list at once.
const SPREAD_PER_MACHINE: Duration = Duration::from_millis(200);
/// An absent workstation holds whatever has been current since its last renewal.
const RENEWAL_INTERVAL: Duration = Duration::from_hours(4);
const ANCHOR_CHECK_INTERVAL: Duration = Duration::from_mins(1);
const LISTINGS_AT_ONCE: usize = 4;
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_hours(1);

/// The versions from history that commands have lately given paths to. It is locked for as long as
/// the hub is being told of roots, so that a renewal undoes no addition.
#[derive(Default)]
pub(crate) struct ShownVersions(Mutex<VecDeque<(Time, BlockId)>>);

/// Call it before giving a program paths to old versions, with the oldest first.
pub(crate) async fn hold_shown(parts: &Parts, mut roots: Vec<BlockId>) {
    let mut shown = parts.shown_versions.0.lock().await;
    roots.truncate(MAX_LISTED_IDS);
    roots.retain(|root| note_shown(parts, &mut shown, *root));
    // History must open while nothing can be committed. Nothing expires then, either.
    if parts.hub.roster().borrow().receipt_epoch > 0 && !roots.is_empty() {
        let holding = parts.hub.manage(Action::Keep(Keeping::HoldRoots(roots)));
        drop(tokio::time::timeout(FIRST_RETRY_DELAY, holding).await);
    }
}

/// As [`hold_shown`], where the hub's word is needed.
async fn hold_for_certain(parts: &Parts, root: BlockId) -> Result<()> {
    let mut shown = parts.shown_versions.0.lock().await;
    note_shown(parts, &mut shown, root);
    parts.hub.manage(Action::Keep(Keeping::HoldRoots(vec![root]))).await?;
    Ok(())
}

/// Returns whether it is new in this epoch.
fn note_shown(parts: &Parts, shown: &mut VecDeque<(Time, BlockId)>, root: BlockId) -> bool {
    let item = (Time(parts.hub.roster().borrow().receipt_epoch), root);
    let is_new = !shown.contains(&item);
    shown.extend(is_new.then_some(item));
    shown.drain(..shown.len().saturating_sub(MAX_LISTED_IDS));
    is_new
}

pub(crate) async fn run(parts: Arc<Parts>) {
    // This records the present id, so that a later one can take over what it holds.
    parts.local.with_drive(|drive, _| drive.former_ids());
    hear_hub(&parts).await;
    tokio::join!(keep_anchored(&parts), keep_renewing(&parts));
}

/// Afterwards nothing shows that was purged while this disk lay in an image, or under an early release.
async fn hear_hub(parts: &Arc<Parts>) {
    parts.hub.online().await;
    while catch_up(parts).await.is_err() {
        sleep(FIRST_RETRY_DELAY).await;
        parts.hub.online().await;
    }
    if let Some(date) = parts.gate.anchor.date()
        && parts.gate.anchor.origin() != anchor::Origin::Latest
    {
        anchor_view(parts, date).await;
    }
}

/// Renewals set the anchor too, but an idle studio has none, and their timer stops while a laptop sleeps.
async fn keep_anchored(parts: &Arc<Parts>) {
    loop {
        while !parts.gate.anchor.is_within(2 * RENEWAL_INTERVAL) {
            parts.hub.online().await;
            let began = SystemTime::now();
            match refresh_folders(parts).await {
                Ok(_) => anchor_view(parts, began).await,
                Err(_) if parts.gate.anchor.holds() => break,
                Err(_) => sleep(FIRST_RETRY_DELAY).await,
            }
        }
        drop(tokio::time::timeout(ANCHOR_CHECK_INTERVAL, parts.gate.wants_anchor.notified()).await);
    }
}

async fn keep_renewing(parts: &Arc<Parts>) {
    let (mut rosters, mut renewed_at, mut delay) = (parts.hub.roster(), 0, FIRST_RETRY_DELAY);
    let mut operations = None;
    loop {
        let changed = async { rosters.wait_for(|it| it.receipt_epoch != renewed_at).await.is_ok() };
        if tokio::time::timeout(RENEWAL_INTERVAL, changed).await == Ok(false) {
            return;
        }
        let epoch = rosters.borrow().receipt_epoch;
        let machines = parts.swarm.office().roster().members().len() as u32;
        sleep((SPREAD_PER_MACHINE * machines).mul_f64(rand::random())).await;
        parts.hub.online().await;
        match renew(parts, Time(epoch), operations.filter(|_| epoch == renewed_at)).await {
            Ok(count) => (renewed_at, operations, delay) = (epoch, Some(count), FIRST_RETRY_DELAY),
            Err(_) if epoch == renewed_at => {}
            Err(error) => {
                if delay == MAX_RETRY_DELAY {
                    tracing::warn!("this workstation keeps old versions from expiring: {error:#}");
                }
                sleep(delay).await;
                delay = MAX_RETRY_DELAY.min(2 * delay);
            }
        }
    }
}

/// An epoch is the hub's time when it began. Returns the hub's count of operations. If that is still
/// `idle_at` nothing is sent, as a full bucket has no room to spare.
async fn renew(parts: &Arc<Parts>, epoch: Time, idle_at: Option<u64>) -> Result<u64> {
    let Answer::Totals(totals) = ask::one(parts, Query::Totals).await? else {
        bail!(HubError::wrong_reply())
    };
    if idle_at == Some(totals.operations) {
        return Ok(totals.operations);
    }
    let formerly = parts.local.with_drive(|drive, _| drive.former_ids());
    if !formerly.is_empty() {
        parts.hub.manage(Action::Keep(Keeping::TakeOverLoans(formerly))).await?;
    }
    let began = SystemTime::now();
    let standing_by = refresh_folders(parts).await?;
    forget_dropped_snapshots(parts).await?;
    let mut shown = parts.shown_versions.0.lock().await;
    let mut roots = roots_in_use(parts).await?;
    roots.extend(shown.iter().map(|(_, root)| *root).chain(standing_by));
    anchor_view(parts, began).await;
    let renewal = Keeping::Renew { since: totals.time, roots: Vec::from_iter(roots) };
    parts.hub.manage(Action::Keep(renewal)).await?;
    shown.retain(|(shown_in, _)| epoch.since(*shown_in) < ROUND_INTERVAL);
    Ok(totals.operations)
}

/// No crash brings back a listing, or a save, from before this, and a backup that does so is noticed.
async fn anchor_view(parts: &Arc<Parts>, date: SystemTime) {
    parts.local.journal.durable(parts.local.journal.mark()).await;
    let parts = parts.clone();
    drop(tokio::task::spawn_blocking(move || parts.gate.anchor.set(date)).await);
}

/// Afterwards every entry here is as it was at the call, or later. Returns the roots of the earlier
/// versions that pinned files may go back to.
async fn refresh_folders(parts: &Parts) -> Result<Vec<BlockId>> {
    let caught_up = async || {
        ensure!(matches!(catch_up(parts).await?, CaughtUp::Plainly), "the hub has lost history");
        Ok(parts.local.peek(|drive| drive.all_stale_folders()))
    };
    for folders in caught_up().await?.chunks(LISTINGS_AT_ONCE) {
        parts.local.with_drive(|drive, _| drive.refresh(folders.iter().copied()));
        catch_up(parts).await?;
    }
    // One that has gone back before this has left its folder stale.
    let roots = parts.local.peek(|drive| drive.contents_standing_by().map(|it| it.root).collect());
    ensure!(caught_up().await?.is_empty(), "some of its folders cannot be listed");
    Ok(roots)
}

async fn forget_dropped_snapshots(parts: &Parts) -> Result<()> {
    let mut gone = parts.local.peek(|drive| drive.snapshots_shown());
    if !gone.is_empty() {
        for kept in ask::pages::<Snapshot>(parts, |from| Query::Snapshots { from }).await? {
            gone.remove(&kept.id);
        }
        parts.local.with_drive(|drive, _| drive.forget_snapshots(&gone));
    }
    Ok(())
}

pub(crate) async fn roots_in_use(parts: &Arc<Parts>) -> Result<BTreeSet<BlockId>> {
    let parts = parts.clone();
    let find = move || -> Result<_> {
        Ok(&BTreeSet::from_iter(parts.readers.open_roots()) | &unsent_roots(&parts)?)
    };
    // A content can pass between a handle, a draft and the queue while they are looked through.
    tokio::task::spawn_blocking(move || Ok(&find()? | &find()?)).await?
}

/// Those that drafts and saves refer to.
fn unsent_roots(parts: &Parts) -> Result<BTreeSet<BlockId>> {
    let (mut roots, staged) = (BTreeSet::new(), &parts.local.staged);
    for open in staged.open_drafts() {
        roots.extend(open.draft.stored_files().iter().map(|file| file.root));
    }
    for id in staged.snapshot_ids() {
        match staged.snapshot(id) {
            Ok(snapshot) => roots.extend(snapshot.stored_files().iter().map(|file| file.root)),
            // Nothing can be built on a record that is damaged, or has gone meanwhile.
            Err(error)
                if error.kind() == ErrorKind::InvalidData
                    || !staged.snapshot_ids().contains(&id) => {}
            Err(error) => return Err(error.into()),
        }
    }
    roots.extend(parts.local.peek(|drive| Vec::from_iter(drive.queued_roots())));
    Ok(roots)
}
