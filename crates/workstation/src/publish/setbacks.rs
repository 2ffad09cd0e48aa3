//! Sends this machine's committed saves again, if the bucket has gone back and lacks them.
//!
//! A copy of a bucket can have a commit without its blocks, so the hub's history proves nothing. The
//! drive records only that a whole check has passed. After a restart, one that had not begins again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use rushes_format::{BlockId, Receipt};
use rushes_hub_api::HubError;
use rushes_ledger::{Answer, DrivePath, FileId, OpId, Query};
use rushes_swarm::PublishError;
use tokio::sync::watch;
use tokio::time::sleep;

use super::way_changes;
use crate::Parts;

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Between searches for what is lost. It doubles until the office's machines change.
const FIRST_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL: Duration = Duration::from_secs(600);
const REST_PER_LOST_SAVE: Duration = Duration::from_millis(100);
/// A machine that has just started has not met its whole office yet.
const MISSES_UNTIL_LOST: u32 = 4;
const SAVES_AT_ONCE: usize = 8;
/// The hub reads a history for each.
const SAVES_PER_QUESTION: usize = 256;

#[derive(Default)]
pub(crate) struct Setbacks {
    /// Counts the requests to look.
    asked: watch::Sender<u64>,
    /// The last request that a look has answered, and what the bucket is not known to have.
    found: watch::Sender<(u64, Vec<Save>)>,
}

#[derive(Clone)]
pub(crate) struct Save {
    pub file: FileId,
    pub root: BlockId,
    pub path: DrivePath,
    misses: u32,
}

impl Save {
    pub fn is_lost(&self) -> bool {
        self.misses >= MISSES_UNTIL_LOST
    }
}

impl Setbacks {
    pub fn look_again(&self) {
        self.asked.send_modify(|count| *count += 1);
    }

    pub fn lacking(&self) -> Vec<Save> {
        self.found.borrow().1.clone()
    }

    /// Waits until the bucket has all that can be sent, and returns the rest.
    pub async fn settled(&self) -> Vec<Save> {
        self.look_again();
        let (asked, mut found) = (*self.asked.borrow(), self.found.subscribe());
        let settled = found.wait_for(|it| it.0 >= asked && it.1.iter().all(Save::is_lost)).await;
        settled.expect("the sender is here").1.clone()
    }
}

/// The roots that the bucket has been seen to have, since this setback and this many losses of history.
#[derive(Default)]
struct Stored {
    since: (u64, u64),
    roots: BTreeSet<BlockId>,
}

pub(crate) async fn run(parts: Arc<Parts>) {
    tokio::join!(super::doubts::note_breaks(&parts), keep_looking(parts.clone()));
}

async fn keep_looking(parts: Arc<Parts>) {
    let (mut asked, mut rosters) = (parts.publisher.setbacks.asked.subscribe(), parts.hub.roster());
    let (mut stored, mut interval) = (Stored::default(), FIRST_INTERVAL);
    loop {
        let (request, epoch) = (*asked.borrow_and_update(), rosters.borrow().receipt_epoch);
        let news = way_changes(&parts);
        if !parts.hub.is_online() || look(&parts, &mut stored).await.is_err() {
            let _ = tokio::time::timeout(RETRY_DELAY, asked.changed()).await;
            continue;
        }
        parts.publisher.setbacks.found.send_modify(|found| found.0 = request);
        let lacking = parts.publisher.setbacks.lacking();
        let rest = async {
            if lacking.is_empty() {
                return sleep(MAX_INTERVAL).await;
            }
            let lost = lacking.iter().filter(|it| it.is_lost()).count();
            sleep(RETRY_DELAY + REST_PER_LOST_SAVE * lost as u32).await;
            if lost == lacking.len() {
                interval = match tokio::time::timeout(interval, news).await {
                    Ok(()) => FIRST_INTERVAL,
                    Err(_) => MAX_INTERVAL.min(2 * interval),
                };
            }
        };
        tokio::select! {
            () = rest => {}
            _ = asked.changed() => {}
            true = async { rosters.wait_for(|it| it.receipt_epoch != epoch).await.is_ok() } => {}
        }
    }
}

async fn look(parts: &Parts, stored: &mut Stored) -> Result<(), HubError> {
    let (Parts { local, hub, swarm, .. }, setbacks) = (parts, &parts.publisher.setbacks);
    let (position, losses) = local.peek(|drive| (drive.position(), drive.losses()));
    let Answer::Setback(setback) = hub.query(Query::Setback, position).await?.value else {
        return Err(HubError::wrong_reply());
    };
    if local.peek(|drive| drive.has_checked_since(setback)) {
        setbacks.found.send_modify(|found| found.1.clear());
        return Ok(());
    }
    if stored.since != (setback, losses) {
        *stored = Stored { since: (setback, losses), ..Stored::default() };
    }
    let saves = unconfirmed(parts, &stored.roots).await?;
    setbacks.found.send_modify(|found| found.1 = saves.clone());
    let send =
        |save: Save| async move { (swarm.publication(0).finish(save.root, None).await, save) };
    let (mut sending, mut lacking) =
        (stream::iter(saves).map(send).buffer_unordered(SAVES_AT_ONCE), Vec::new());
    while let Some((sent, mut save)) = sending.next().await {
        match sent {
            Ok(Receipt::Store { .. }) => {
                stored.roots.insert(save.root);
                continue;
            }
            // The office protects its blocks again, and archives them.
            Ok(_) => save.misses = 0,
            Err(PublishError::Missing(_)) => {
                save.misses += 1;
                if save.misses == MISSES_UNTIL_LOST {
                    let path = save.path.clone();
                    local.with_drive(|drive, now| drive.handle_lost_from_bucket(now, path));
                }
            }
            Err(PublishError::Offline | PublishError::Store(_)) => {}
        }
        lacking.push(save);
    }
    local.with_drive(|drive, _| {
        if lacking.is_empty() && drive.losses() == losses {
            drive.handle_checked(setback);
        }
    });
    setbacks.found.send_modify(|found| found.1 = lacking);
    Ok(())
}

/// The newest first.
async fn unconfirmed(parts: &Parts, stored: &BTreeSet<BlockId>) -> Result<Vec<Save>, HubError> {
    let mut remembered = parts.local.peek(|drive| drive.saves_to_check());
    let archiving = BTreeSet::from_iter(parts.archive.committed().into_iter().map(|it| it.0));
    remembered.retain(|(_, root, _)| !stored.contains(root) && !archiving.contains(root));
    let misses = BTreeMap::from_iter(
        parts.publisher.setbacks.lacking().iter().map(|it| (it.root, it.misses)),
    );
    let asked = Vec::from_iter(remembered.iter().map(|(op, root, _)| (*op, *root)));
    let files = still_kept(parts, &asked).await?;
    let describe = |(op, root, path)| {
        let misses = misses.get(&root).copied().unwrap_or(0);
        Some(Save { file: *files.get(&op)?, root, path, misses })
    };
    Ok(remembered.into_iter().rev().filter_map(describe).collect())
}

/// With their files. What has expired or been purged must not be sent again, or be called lost.
pub(super) async fn still_kept(
    parts: &Parts,
    saves: &[(OpId, BlockId)],
) -> Result<BTreeMap<OpId, FileId>, HubError> {
    let (formerly, position) =
        parts.local.with_drive(|drive, _| (drive.former_ids(), drive.position()));
    let mut files = BTreeMap::new();
    for page in saves.chunks(SAVES_PER_QUESTION) {
        let question = Query::StillKept { saves: page.into(), formerly: formerly.clone() };
        let Answer::Saves(kept) = parts.hub.query(question, position).await?.value else {
            return Err(HubError::wrong_reply());
        };
        files.extend(kept);
    }
    Ok(files)
}
