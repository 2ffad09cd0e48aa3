//! `rushes admin status`. It asks every replica itself, because it matters most with no leader.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use rushes_format::Role;
use rushes_hub_api::protocol::{HubProtocol, Request, Response, unpack};
use rushes_hub_api::{BackupStatus, HubError, HubStatus};
use rushes_terminal::{inert, print_json, say};
use rushes_wire::{Connection, Expect, Identity, Priority};
use serde_json::json;

use super::output::Output;
use crate::session::load_enrolment;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn show(folder: Option<&Path>, output: Output) -> Result<()> {
    let enrolment = load_enrolment(folder)?;
    let identity = enrolment.identity()?;
    let addresses = enrolment.hub_addresses(&enrolment.last_roster());
    let answers = join_all(addresses.iter().map(|address| ask(address, &identity))).await;

    let rows = addresses.iter().zip(&answers).map(|(address, answer)| match answer {
        Ok(status) => json!({
            "replica": status.replica,
            "address": address,
            "term": status.term,
            "position": status.position,
            "state": state_of(status),
        }),
        Err(error) => json!({ "replica": null, "address": address, "state": error.to_string() }),
    });
    let rows: Vec<_> = rows.collect();
    let best_informed = (answers.iter().flatten())
        .max_by_key(|status| (leads(status), status.waiting_for.is_none(), status.position));
    let Some(status) = best_informed else {
        let causes = answers.iter().filter_map(|answer| Some(answer.as_ref().err()?.to_string()));
        bail!(
            "no replica answers; start `rushes hub run`\n{}",
            causes.collect::<Vec<_>>().join("\n")
        );
    };
    let backup = leads(status).then_some(&status.backup);
    if output.json {
        return print_json(&json!({
            "leader": status.leader,
            "voters": status.voters,
            "learners": status.learners,
            "waiting_for": status.waiting_for,
            "awaits_bucket": status.awaits_bucket,
            "position": status.position,
            "last_backup": backup.and_then(|backup| Some(backup.newest?.to_string())),
            "backup_failure": backup.and_then(|backup| backup.failure.as_ref()),
            "replicas": rows,
        }));
    }
    say!("Leader: {}", status.leader.as_deref().unwrap_or("none"))?;
    say!("Voters: {}", status.voters.join(", "))?;
    if !status.learners.is_empty() {
        say!("Not voting yet: {}", status.learners.join(", "))?;
    }
    if status.awaits_bucket {
        say!(
            "No workstation is served until a store and its bucket can say who was revoked in the \
             lost history. If they are gone, run `rushes admin give-up` on a replica."
        )?;
    }
    say!("Backup: {}\n", backup.map_or("only a leader knows".into(), describe_backup))?;
    output.table(&["replica", "address", "term", "position", "state"], rows)
}

async fn ask(address: &str, identity: &Identity) -> Result<HubStatus, HubError> {
    let asking = async {
        let hub = Connection::<HubProtocol>::connect(address, identity, Expect::Role(Role::Hub));
        unpack(hub.await?.ask(Request::Status, Default::default(), Priority::Waiting).await?)
    };
    match tokio::time::timeout(ANSWER_TIMEOUT, asking).await {
        Ok(Ok(Response::Status(status))) => Ok(status),
        Ok(Err(HubError::Offline(cause))) => Err(HubError::Failed(cause)),
        Ok(Err(error)) => Err(error),
        _ => Err(HubError::Failed(format!("{address} does not answer"))),
    }
}

fn describe_backup(backup: &BackupStatus) -> String {
    match (backup.failure.as_deref().map(inert), backup.newest) {
        (None, None) => "under way".into(),
        (None, Some(time)) => time.to_string(),
        (Some(cause), None) => format!("FAILING: {cause}"),
        (Some(cause), Some(time)) => format!("FAILING: {cause}. The last was taken at {time}"),
    }
}

fn leads(status: &HubStatus) -> bool {
    status.leader.as_ref() == Some(&status.replica)
}

fn state_of(status: &HubStatus) -> String {
    match &status.waiting_for {
        Some(what) => format!("waiting for {what}"),
        None if leads(status) => "leading".into(),
        None if status.is_learner => "catching up".into(),
        None => "following".into(),
    }
}
