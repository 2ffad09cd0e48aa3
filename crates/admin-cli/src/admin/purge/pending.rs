//! Purges whose blocks are still in the bucket, and whom each waits for.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use rushes_format::MachineId;
use rushes_hub_api::{HubClient, HubError};
use rushes_ledger::{Answer, Awaited, FileId, Member, PendingPurge, Position, Query};
use serde_json::{Value, json};

pub struct Pending {
    pub id: FileId,
    pub name: String,
    awaited: Vec<(MachineId, Awaited)>,
    machines: BTreeMap<MachineId, String>,
}

pub async fn all(hub: &HubClient, at_least: Position) -> Result<Vec<Pending>> {
    let Answer::PendingPurges(all) = hub.query(Query::PendingPurges, at_least).await?.value else {
        bail!(HubError::wrong_reply())
    };
    if all.is_empty() {
        return Ok(Vec::new());
    }
    let members: Vec<Member> = hub.query_pages(usize::MAX, |from| Query::Members { from }).await?;
    // A revoked machine's name may have gone to another, and `let-go` then needs the id.
    let label = |it: &Member| match it.revoked {
        Some(_) => format!("{} (revoked, id {})", it.name, it.id),
        None => it.name.clone(),
    };
    let mut machines = BTreeMap::from_iter(members.iter().map(|it| (it.id, label(it))));
    machines.extend(crate::admin::let_go::labels_of_strangers(hub, at_least).await);
    let describe = |PendingPurge { project, name, awaited }| Pending {
        id: project,
        name: name.to_string(),
        awaited,
        machines: machines.clone(),
    };
    Ok(all.into_iter().map(describe).collect())
}

pub async fn of(hub: &HubClient, project: FileId, at_least: Position) -> Result<Option<Pending>> {
    Ok(all(hub, at_least).await?.into_iter().find(|it| it.id == project))
}

impl Pending {
    pub fn awaits(&self, why: Awaited) -> impl Iterator<Item = MachineId> {
        self.awaited.iter().filter(move |it| it.1 == why).map(|it| it.0)
    }

    fn names(&self, why: Awaited) -> Vec<String> {
        let name = |id| self.machines.get(&id).cloned().unwrap_or_else(|| id.to_string());
        let mut names = Vec::from_iter(self.awaits(why).map(name));
        names.sort();
        names
    }

    pub fn json(&self) -> Value {
        json!({
            "project": format!("/{}", self.name),
            "id": self.id.to_string(),
            "unheard": self.names(Awaited::Unheard),
            "in_use_on": self.names(Awaited::InUse),
        })
    }
}

impl std::fmt::Display for Pending {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { id, name, .. } = self;
        write!(f, "The purge of /{name} (--id {id}) is pending: its blocks stay in the bucket")?;
        if self.awaited.is_empty() {
            return write!(f, " until the next round, which `rushes admin collect` runs now.");
        }
        write!(f, " for workstations that may have copied them.")?;
        for (why, label) in [
            (Awaited::Unheard, "Not heard from since it began"),
            (Awaited::InUse, "With its files open, unsent or lately listed by `rushes history`"),
        ] {
            let names = self.names(why);
            if !names.is_empty() {
                write!(f, " {label}: {}.", names.join(", "))?;
            }
        }
        write!(f, " To stop waiting for one, run `rushes admin let-go MACHINE --purge {id}`.")
    }
}
