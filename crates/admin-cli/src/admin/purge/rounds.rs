//! The rounds of the collector that `purge --now` waits for.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rushes_hub_api::HubError;
use rushes_ledger::{Answer, Position, Query, Time};

use super::CHECK_INTERVAL;
use crate::admin::retention::{Outcome, collection, run_round, spinner};
use crate::session::Session;

/// A workstation that takes longer is left to a later round.
const RENEWAL_PATIENCE: Duration = Duration::from_secs(60);

pub async fn has_remains(session: &Session, at: Position) -> Result<bool> {
    Ok(collection(session, at).await?.is_some_and(|it| it.has_remains_of_purge()))
}

/// A round has workstations say what they still need, so a second may take what the first spared.
pub async fn run(session: &Session) -> Result<Outcome> {
    let round = run_round(session).await?;
    let (opened, has_spared) = (round.opened, round.report.held_blocks > 0);
    let mut outcome = Outcome::of(session, round).await?;
    outcome.check()?;
    if has_spared {
        let (progress, began) = (spinner().with_message("asking workstations"), Instant::now());
        while began.elapsed() < RENEWAL_PATIENCE && !have_renewed(session, opened).await? {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        drop(progress);
        outcome = Outcome::of(session, run_round(session).await?).await?.after(outcome);
        outcome.check()?;
    }
    Ok(outcome)
}

/// Those that are running.
async fn have_renewed(session: &Session, since: Time) -> Result<bool> {
    let Answer::Spans(spans) = session.query(Query::Spans).await? else {
        bail!(HubError::wrong_reply())
    };
    let machines = session.hub.machines().await?;
    let is_running = |id| machines.iter().any(|it| it.online && it.member.id == id);
    Ok(spans.iter().all(|it| it.since >= since || !is_running(it.machine)))
}
