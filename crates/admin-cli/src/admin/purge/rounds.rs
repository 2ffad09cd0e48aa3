//! The rounds of the collector that `purge --now` waits for.

use std::time::{Duration, Instant};

use anyhow::Result;
use rushes_ledger::{Awaited, FileId, Position};

use super::{CHECK_INTERVAL, pending};
use crate::admin::retention::{Outcome, collection, run_round, spinner};
use crate::session::Session;

/// A workstation that takes longer is left to a later round.
const RENEWAL_PATIENCE: Duration = Duration::from_secs(60);

pub async fn has_remains(session: &Session, project: FileId, at: Position) -> Result<bool> {
    Ok(pending::of(&session.hub, project, at).await?.is_some()
        || collection(session, at).await?.is_some_and(|it| it.has_remains_of_purge()))
}

/// A round has workstations say what they still need, so a second takes what the first spared.
pub async fn run(session: &Session, project: FileId) -> Result<Outcome> {
    let first = Outcome::of(session, run_round(session).await?).await?;
    first.check()?;
    let (progress, began) = (spinner().with_message("asking workstations"), Instant::now());
    loop {
        let Some(purge) = pending::of(&session.hub, project, session.position).await? else {
            return Ok(first);
        };
        let machines = session.hub.machines().await?;
        let is_running = |id| machines.iter().any(|it| it.online && it.member.id == id);
        if !purge.awaits(Awaited::Unheard).any(is_running) || began.elapsed() > RENEWAL_PATIENCE {
            break;
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
    drop(progress);
    let both = Outcome::of(session, run_round(session).await?).await?.after(first);
    both.check().map(|()| both)
}
