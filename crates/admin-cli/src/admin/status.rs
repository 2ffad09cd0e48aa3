//! `rushes admin status`. It asks every replica itself, because it matters most with no leader.

mod losses;

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use futures::future::join_all;
use rushes_hub_api::{BackupStatus, BucketSize, HubClient, HubStatus};
use rushes_store::StoreClient;
use rushes_terminal::{inert, print_json, say};
use rushes_wire::Identity;
use serde_json::json;
use tokio::sync::watch;

use self::losses::Losses;
use super::output::Output;
use super::purge::pending::{self, Pending};
use super::purge::{Order, orders, unerased};
use crate::replicas::ask;
use crate::session::load_enrolment;

const LEADER_PATIENCE: Duration = Duration::from_secs(1);

pub async fn show(folder: Option<&Path>, output: Output) -> Result<()> {
    let enrolment = load_enrolment(folder)?;
    let identity = enrolment.identity()?;
    let addresses = enrolment.hub_addresses(&enrolment.last_roster());
    let (answers, bucket_trouble) = tokio::join!(
        join_all(addresses.iter().map(|address| ask(address, &identity))),
        ask_stores(enrolment.last_roster().store_addresses(), &identity)
    );

    let rows = addresses.iter().zip(&answers).map(|(address, answer)| match answer {
        Ok(status) => json!({
            "replica": status.replica,
            "address": address,
            "term": status.term,
            "position": status.position,
            "state": state_of(status),
            "has_slow_disk": status.has_slow_disk,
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
    let (size, purges, losses) = match HubClient::for_command(&enrolment) {
        Ok(hub) if leads(status) => {
            tokio::join!(ask_bucket_size(&hub), ask_purges(&hub), ask_losses(&hub))
        }
        _ => (None, None, None),
    };
    let unerased = Vec::from_iter(answers.iter().flatten().flat_map(unerased::in_replica));
    if output.json {
        return print_json(&json!({
            "leader": status.leader,
            "voters": status.voters,
            "learners": status.learners,
            "waiting_for": status.waiting_for,
            "awaits_bucket": status.commits_wait_for.is_some(),
            "commits_wait_for": status.commits_wait_for,
            "unrecorded_revocation": status.has_unrecorded_revocation,
            "reservations_wait_for": status.unreported,
            "position": status.position,
            "last_backup": backup.and_then(|backup| Some(backup.newest?.to_string())),
            "backup_failure": backup.and_then(|backup| backup.failure.as_ref()),
            "cannot_fence": backup.map(|backup| backup.cannot_fence),
            "bucket_trouble": bucket_trouble,
            "bucket": size.map(|it| json!({
                "bytes": it.bytes,
                "blocks": it.blocks,
                "measured": it.measured.to_string(),
                "growth_bytes": it.bytes.checked_signed_diff(it.bytes_then),
                "growth_since": it.since.to_string(),
            })),
            "purges": purges.as_ref().map(|it| Vec::from_iter(it.0.iter().map(Order::json))),
            "pending_purges": purges.map(|it| Vec::from_iter(it.1.iter().map(Pending::json))),
            "purged_names_still_in": unerased,
            "lacking": losses.as_ref().map(Losses::json),
            "replicas": rows,
        }));
    }
    say!("Leader: {}", status.leader.as_deref().unwrap_or("none"))?;
    say!("Voters: {}", status.voters.join(", "))?;
    if !status.learners.is_empty() {
        say!("Not voting yet: {}", status.learners.join(", "))?;
    }
    if let Some(what) = &status.commits_wait_for {
        say!("Commits: WAITING for {}", inert(what))?;
    }
    if status.has_unrecorded_revocation {
        say!("A revocation is in force, but no store has recorded it yet.")?;
    }
    if !status.unreported.is_empty() {
        say!(
            "New reservations: WAITING for {} to be online, or for `rushes admin allow-reservations`",
            inert(&status.unreported.join(", "))
        )?;
    }
    if backup.is_some_and(|backup| backup.cannot_fence) {
        say!(
            "Warning: the bucket has no conditional writes, so two hubs could overwrite each \
             other's log. Stop the old replicas before any restore or override."
        )?;
    }
    for slow in answers.iter().flatten().filter(|status| status.has_slow_disk) {
        say!("The disk of {} has stalled, or is very slow", slow.replica)?;
    }
    if let Some(BucketSize { bytes, measured, since, bytes_then, .. }) = size {
        let way = if bytes < bytes_then { "less" } else { "more" };
        let (size, change) = (ByteSize(bytes), ByteSize(bytes.abs_diff(bytes_then)));
        say!("Stored: {size} of blocks at {measured}, {change} {way} than at {since}")?;
    }
    let (orders, pending) = purges.unwrap_or_default();
    for line in orders.iter().map(Order::to_string).chain(pending.iter().map(Pending::to_string)) {
        say!("{}", inert(&line))?;
    }
    for place in &unerased {
        say!("A purged project's names are still in {}", inert(place))?;
    }
    losses.as_ref().map_or(Ok(()), Losses::show)?;
    for trouble in &bucket_trouble {
        say!("Bucket: {}", inert(trouble))?;
    }
    say!("Backup: {}\n", backup.map_or("only a leader knows".into(), describe_backup))?;
    output.table(&["replica", "address", "term", "position", "state"], rows)
}

/// The stores report it to the leader, which tells only studio admins.
async fn ask_bucket_size(hub: &HubClient) -> Option<BucketSize> {
    let machines = tokio::time::timeout(LEADER_PATIENCE, hub.machines()).await;
    BucketSize::latest(&machines.ok()?.ok()?)
}

async fn ask_purges(hub: &HubClient) -> Option<(Vec<Order>, Vec<Pending>)> {
    let any = Default::default();
    let both = async { tokio::try_join!(orders(hub, any), pending::all(hub, any)) };
    tokio::time::timeout(LEADER_PATIENCE, both).await.ok()?.ok()
}

async fn ask_losses(hub: &HubClient) -> Option<Losses> {
    tokio::time::timeout(LEADER_PATIENCE, Losses::ask(hub)).await.ok()?
}

/// What each store that answers has to say against its bucket.
async fn ask_stores(addresses: Vec<String>, identity: &Identity) -> Vec<String> {
    let ask = async |address| {
        let store = StoreClient::start(identity.clone(), watch::channel(vec![address]).1);
        store.first_answers().await;
        store.bucket_trouble()
    };
    join_all(addresses.into_iter().map(ask)).await.into_iter().flatten().collect()
}

fn describe_backup(backup: &BackupStatus) -> String {
    match (backup.failure.as_deref().map(inert), backup.newest) {
        (None, None) => "under way".into(),
        (None, Some(time)) => time.to_string(),
        (Some(cause), None) => format!("FAILING: {cause}"),
        (Some(cause), Some(time)) => format!("FAILING: {cause}. The last was taken at {time}"),
    }
}

pub(super) fn leads(status: &HubStatus) -> bool {
    status.leader.as_ref() == Some(&status.replica)
}

fn state_of(status: &HubStatus) -> String {
    match &status.waiting_for {
        Some(what) => format!("waiting for {what}"),
        None if status.is_unvouched => {
            "waiting for the bucket to show that it is up to date".into()
        }
        None if leads(status) => "leading".into(),
        None if status.is_learner => "catching up".into(),
        None => "following".into(),
    }
}
