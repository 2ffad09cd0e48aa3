//! Before a replica goes on alone, it takes what the bucket has beyond its own log. No workstation
//! can bring back an administrator's changes, or those of one that is gone.

use std::time::Duration;

use anyhow::{Context, Result};
use rushes_hub_api::Enrolment;
use rushes_ledger::Position;
use tokio::task::spawn_blocking;

use super::restore::{end_of, log_after, read_next};
use super::{RecoveryKey, open_shelf};
use crate::replica::Replica;
use crate::service::replica_folder;

/// A store that takes a request and never answers must not stop a recovery.
const LISTING_TIMEOUT: Duration = Duration::from_secs(30);

/// For a stopped replica. Returns its new position, if the bucket went further. After an error it is
/// as it was.
pub async fn catch_up_from_bucket(enrolment: &Enrolment) -> Result<Option<Position>> {
    let (dir, id) = (replica_folder(&enrolment.folder), enrolment.member.id);
    let surveyed = dir.clone();
    let (own_end, stores) = spawn_blocking(move || Replica::survey(&surveyed, id)).await??;
    if stores.is_empty() {
        return Ok(None);
    }
    let key = RecoveryKey(enrolment.secrets.clone());
    let shelf = open_shelf(&enrolment.identity()?, stores, &key).await?;
    let listing = async {
        let Some(newest) = shelf.list().await?.into_iter().next() else { return Ok(None) };
        log_after(&shelf, &newest).await.map(|log| Some((newest, log)))
    };
    let listed = tokio::time::timeout(LISTING_TIMEOUT, listing).await;
    let listed = listed.context("the store does not answer")??;
    let Some((backup, mut log)) = listed.filter(|(it, log)| end_of(log.clone(), it) > own_end)
    else {
        return Ok(None);
    };
    let runtime = tokio::runtime::Handle::current();
    let catching_up = spawn_blocking(move || {
        let parts = (0..backup.parts).map(|index| runtime.block_on(shelf.part(&backup, index)));
        let later = |at| runtime.block_on(read_next(&shelf, &mut log, at, &mut Vec::new()));
        Replica::catch_up_from(&dir, id, parts, later)
    });
    catching_up.await?.map(Some)
}
