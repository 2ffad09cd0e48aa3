//! A replica that no other can bring up to date takes what the bucket has beyond its own log.
//!
//! No workstation can bring back an administrator's changes, those of one that is gone, or those
//! that it forgot when a backup covered them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rushes_hub_api::Enrolment;
use rushes_hub_api::standing::EXCHANGE_TIMEOUT;
use rushes_ledger::Position;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::restore::{end_of, log_after, read_next};
use super::{Backups, RecoveryKey, Shelf, open_shelf};
use crate::replica::Replica;
use crate::service::replica_folder;

/// A store that takes a request and never answers must not stop a start or a recovery.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);
/// The store tries one object that never reads for a minute.
const PATIENT_LISTING_TIMEOUT: Duration = Duration::from_secs(150);

/// For a stopped replica that is about to be overridden. Returns its new position, if the bucket
/// went further.
pub async fn catch_up_to_override(enrolment: &Enrolment) -> Result<Option<Position>> {
    catch_up(enrolment, false).await
}

/// The only voter's disk may have gone back. Afterwards it is as if it had gone back less far.
pub async fn catch_up_if_alone(enrolment: &Enrolment) {
    if enrolment.last_roster().standing.is_some_and(|it| it.voters.len() > 1) {
        return;
    }
    match catch_up(enrolment, true).await {
        Ok(None) => {}
        Ok(Some(Position { index, .. })) => {
            tracing::warn!("this disk had gone back; the bucket has brought it to position {index}")
        }
        Err(error) => tracing::debug!("this replica takes nothing from the bucket: {error:#}"),
    }
}

impl Backups {
    /// Nothing is written to the bucket before it has been compared with this replica once, since no
    /// store may have answered at the start.
    pub(super) async fn shelf_at(&self, stores: Vec<String>) -> Result<Shelf> {
        let shelf = open_shelf(&self.identity, stores, &self.key).await?;
        if !self.has_compared.load(Relaxed) {
            let newest = shelf.list().await?.into_iter().next();
            if let Some(newest) = newest.as_ref().filter(|it| self.replica.is_alone_in(it.rank)) {
                let end = end_of(log_after(&shelf, newest).await?, newest);
                self.replica.restart_if_short_of(newest.rank, end).await?;
            }
            self.has_compared.store(true, Relaxed);
        }
        Ok(shelf)
    }
}

async fn catch_up(enrolment: &Enrolment, to_run: bool) -> Result<Option<Position>> {
    let (dir, id) = (replica_folder(&enrolment.folder), enrolment.member.id);
    let (surveyed, stores) = (dir.clone(), enrolment.last_roster().store_addresses());
    let own = spawn_blocking(move || Replica::survey(&surveyed, id, to_run)).await??;
    let Some((rank, end, is_short)) = own else { return Ok(None) };
    ensure!(!stores.is_empty(), "this disk knows of no store");
    let (key, identity) = (RecoveryKey(enrolment.secrets.clone()), enrolment.identity()?);
    // The hub must come back promptly with no store, unless it knows that the bucket goes further.
    let is_hurried = to_run && !is_short;
    let looking = async {
        let patience = if is_hurried { EXCHANGE_TIMEOUT } else { Duration::MAX };
        let shelf = timeout(patience, open_shelf(&identity, stores, &key)).await;
        let shelf = shelf.context("no store answers")??;
        let listing = async {
            let newest = shelf.list().await?.into_iter().next();
            let Some(newest) = newest.filter(|it| !to_run || it.rank == rank) else {
                return Ok(None);
            };
            log_after(&shelf, &newest).await.map(|log| Some((newest, log)))
        };
        let patience = if is_hurried { LISTING_TIMEOUT } else { PATIENT_LISTING_TIMEOUT };
        let listed = timeout(patience, listing).await.context("the bucket does not answer")??;
        anyhow::Ok((shelf, listed))
    };
    let looked = looking.await;
    if looked.is_err() && is_short {
        let dir = dir.clone();
        spawn_blocking(move || Replica::postpone_catching_up(&dir, id)).await??;
    }
    let (shelf, listed) = looked?;
    let Some((backup, mut log)) = listed.filter(|(it, log)| end_of(log.clone(), it).index > end)
    else {
        return Ok(None);
    };
    let runtime = tokio::runtime::Handle::current();
    let catching_up = spawn_blocking(move || {
        let parts = (0..backup.parts).map(|index| runtime.block_on(shelf.part(&backup, index)));
        let later = |at| runtime.block_on(read_next(&shelf, &mut log, at, &mut Vec::new()));
        Replica::catch_up_from(&dir, id, to_run, parts, later)
    });
    catching_up.await?.map(Some)
}
