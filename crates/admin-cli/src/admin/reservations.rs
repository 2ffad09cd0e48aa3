//! Listing and breaking reservations.

use anyhow::{Context, Result, bail};
use rushes_hub_api::HubError;
use rushes_ledger::{Action, DrivePath, Query, Refusal, Reservation};
use rushes_terminal::say;
use serde_json::json;

use super::output::Output;
use crate::session::Session;

async fn active(session: &Session) -> Result<Vec<Reservation>> {
    Ok(session.hub.query_pages(usize::MAX, |from| Query::Reservations { from }).await?)
}

pub async fn list(session: &Session, output: Output) -> Result<()> {
    let rows = active(session).await?.into_iter().map(|reservation| {
        json!({
            "path": reservation.path.to_string(),
            "user": reservation.holder.user,
            "workstation": reservation.holder.workstation,
            "until": reservation.until.to_string(),
        })
    });
    output.table(&["path", "user", "workstation", "until"], rows)
}

pub async fn end(session: &Session, path: &DrivePath) -> Result<()> {
    // By its path, since its holder may have deleted what it covers.
    let reservation = active(session).await?.into_iter().find(|held| {
        held.path.0.len() == path.0.len() && held.path.is_within(path, held.folder().case())
    });
    let Some(reservation) = reservation else { return free_lock_file(session, path).await };
    let broken = session.hub.manage(Action::BreakReservation(reservation.id)).await;
    broken.with_context(|| format!("cannot break the reservation of {path}"))?;
    say!("Ended the reservation of {path} by {}.", reservation.holder.user)?;
    Ok(())
}

pub async fn allow(session: &Session) -> Result<()> {
    let absent = session.hub.status().await?.unreported.join(", ");
    session.hub.manage(Action::AllowReservations).await.context("cannot allow reservations")?;
    match absent.is_empty() {
        true => say!("Reservations were waiting for nobody."),
        false => say!("Reservations no longer wait for {}.", rushes_terminal::inert(&absent)),
    }
}

async fn free_lock_file(session: &Session, path: &DrivePath) -> Result<()> {
    match session.hub.manage(Action::BreakClaim(path.clone())).await {
        Err(HubError::Refused(Refusal::NotFound)) => {
            bail!("no reservation is of exactly {path}; see `rushes admin reservations`")
        }
        freed => freed.with_context(|| format!("cannot free {path}"))?,
    };
    say!("Freed {path}, a lock file that an absent workstation had not sent.")?;
    Ok(())
}
