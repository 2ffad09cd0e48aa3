//! Where a purged project's names and keys still are.

use anyhow::{Result, bail};
use futures::future::join_all;
use rushes_hub_api::{HubError, HubStatus};
use rushes_ledger::{Answer, FileId, Position, Query, Snapshot};

use crate::admin::status::leads;
use crate::replicas::ask;
use crate::session::Session;

/// `erased` is a position at which the purge was done.
pub async fn all(session: &Session, project: FileId, erased: Position) -> Result<Vec<String>> {
    let Session { hub, enrolment, .. } = session;
    let Answer::Unerased(rows) = hub.query(Query::Unerased(project), erased).await?.value else {
        bail!(HubError::wrong_reply())
    };
    let mut found = Vec::new();
    let snapshots = hub.query_pages(usize::MAX, |from| Query::Snapshots { from }).await?;
    for Snapshot { id, name, path, .. } in snapshots {
        if rows.snapshots.contains(&id) {
            found.push(format!(
                "the snapshot \"{name}\" of {path} has files that were later moved into it, until that is dropped"
            ));
        }
    }
    if rows.audit_lines > 0 {
        found.push(format!(
            "lines of `rushes admin audit` that an earlier release wrote with a path, and that may be of any project: {}",
            rows.audit_lines
        ));
    }
    let (identity, addresses) =
        (enrolment.identity()?, enrolment.hub_addresses(&hub.roster().borrow()));
    let answers = join_all(addresses.iter().map(|address| ask(address, &identity))).await;
    let is_current = |it: &&HubStatus| it.position >= erased.index && it.waiting_for.is_none();
    let current = || answers.iter().map(|it| it.as_ref().ok().filter(is_current));
    for (address, _) in addresses.iter().zip(current()).filter(|it| it.1.is_none()) {
        found.push(format!("the replica at {address}, until it has caught up"));
    }
    found.extend(current().flatten().flat_map(in_replica));
    if !current().flatten().any(leads) {
        found.push("perhaps the hub's older backups; see `rushes admin status`".into());
    }
    Ok(found)
}

/// Of any purge.
pub fn in_replica(status: &HubStatus) -> Vec<String> {
    let HubStatus { replica, backup, .. } = status;
    let tables = format!("the old tables of {replica}, until it has rewritten its state");
    let backups = match backup.erasing_failure.as_ref().or(backup.failure.as_ref()) {
        Some(cause) => format!("the hub's older backups, which it has FAILED to destroy: {cause}"),
        None => "the hub's older backups, until it has taken two new ones".into(),
    };
    let backups = (leads(status) && backup.has_purged_rows).then_some(backups);
    status.has_purged_rows.then_some(tables).into_iter().chain(backups).collect()
}
