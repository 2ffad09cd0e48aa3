//! `rushes admin let-go`.

use anyhow::{Result, bail, ensure};
use rushes_format::MachineId;
use rushes_hub_api::{HubClient, HubError};
use rushes_ledger::{Action, Answer, FileId, Keeping, Position, Query, is_same_label};
use rushes_terminal::say;

use super::machines::{ever_enrolled, only_one_named};
use super::purge::pending;
use crate::session::Session;

#[derive(clap::Args)]
pub struct LetGo {
    /// The workstation's name, or its id
    machine: String,
    /// Only stop waiting for it in this project's purge. Its other holds stay
    #[arg(long, value_name = "PROJECT_OR_ID")]
    purge: Option<String>,
}

impl LetGo {
    pub async fn run(self, session: &Session) -> Result<()> {
        let (name, machine) = (&self.machine, absent_workstation(session, &self.machine).await?);
        let Some(typed) = &self.purge else {
            session.hub.manage(Action::Keep(Keeping::GiveUp(machine))).await?;
            return say!(
                "{name} no longer holds any version. If it comes back with a save that was built on one which has expired, that save may be set aside as damaged."
            );
        };
        let project = pending_purge(session, typed).await?;
        session.hub.manage(Action::Keep(Keeping::GiveUpForPurge { machine, project })).await?;
        say!(
            "The purge of {typed} no longer waits for {name}, whose unsent copies from that project may be lost. Blocks go in the next round; `rushes admin collect` runs one now."
        )
    }
}

async fn pending_purge(session: &Session, typed: &str) -> Result<FileId> {
    let mut found = pending::all(&session.hub, session.position).await?;
    let name = typed.trim_matches('/');
    found.retain(|it| is_same_label(name, &it.name) || it.id.to_string() == typed);
    match &found[..] {
        [] => bail!("no purge of {typed} is pending; `rushes admin status` lists those that are"),
        [only] => Ok(only.id),
        _ => bail!(
            "several projects named {typed} have a pending purge; give --purge the id of one:{}",
            String::from_iter(found.iter().map(|it| format!("\n  {it}")))
        ),
    }
}

async fn absent_workstation(session: &Session, name: &str) -> Result<MachineId> {
    let mut members = ever_enrolled(session).await?;
    members.retain(|it| it.user.is_some());
    let is_members = members.iter().any(|it| is_same_label(name, &it.name));
    let is_meant = |(id, own): &(MachineId, String)| {
        id.to_string() == name || !is_members && is_same_label(name, own)
    };
    if let Some((id, _)) =
        strangers(&session.hub, session.position).await?.into_iter().find(is_meant)
    {
        return Ok(id);
    }
    let member = only_one_named(&members, "workstation", name)?;
    let machines = session.hub.machines().await?;
    ensure!(
        !machines.iter().any(|it| it.online && it.member.id == member.id),
        "{name} is running, and lets go by itself after the next round"
    );
    Ok(member.id)
}

/// The workstations that joined in a history which the hub has lost, and that it keeps versions for.
async fn strangers(hub: &HubClient, at_least: Position) -> Result<Vec<(MachineId, String)>> {
    match hub.query(Query::Strangers, at_least).await?.value {
        Answer::Strangers(all) => Ok(all),
        _ => bail!(HubError::wrong_reply()),
    }
}

/// None for a project's own admin, who may not ask.
pub(super) async fn labels_of_strangers(
    hub: &HubClient,
    at_least: Position,
) -> Vec<(MachineId, String)> {
    let all = strangers(hub, at_least).await.unwrap_or_default().into_iter();
    all.map(|(id, name)| (id, format!("{name} (of the lost history, id {id})"))).collect()
}
