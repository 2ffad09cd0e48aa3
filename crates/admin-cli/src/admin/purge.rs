//! `rushes admin purge`.

mod choosing;
pub mod pending;
mod rounds;
pub mod unerased;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rushes_hub_api::{HubClient, HubError};
use rushes_ledger::{
    Action, Answer, DrivePath, FileId, Keeping, Position, PurgeStage, Query, Retention, Snapshot,
    Time,
};
use rushes_store::{Fullness, StoreClient};
use rushes_terminal::{inert, print_json, say};
use serde::{Serialize, Serializer};

use self::pending::Pending;
use super::output::Output;
use super::retention::{Outcome, appraise, spinner};
use crate::session::{Session, parse_drive_path};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const OUT_OF_REACH: [&str; 4] = [
    "workstations' caches and their records of their own saves, until newer ones have pushed them out",
    "names and keys in the hub's log, on its replicas and in the bucket, until later commits have pushed them out",
    "saves that a workstation has not sent, which stay in its queue, and the blocks that they may need, which the first round after that deletes",
    "the bucket's own versioning, and any copy of the bucket or of a file",
];
const UNARCHIVED: &str = "blocks that the full bucket had not taken yet. Offices still send them, with no key, and a round deletes them a week later";

#[derive(clap::Args)]
pub struct Purge {
    /// A deleted folder at the top of the drive
    #[arg(value_parser = parse_drive_path)]
    project: DrivePath,
    /// Which project, if several have had that name. They are listed when that is so
    #[arg(long)]
    id: Option<FileId>,
    /// Do not wait a week, and return when its names have gone. Its blocks go too, unless a
    /// workstation may still need them
    #[arg(long)]
    now: bool,
    /// Confirm --now, which cannot be undone
    #[arg(long)]
    yes: bool,
    /// Call off a purge that has not begun
    #[arg(long, conflicts_with = "now")]
    cancel: bool,
}

#[derive(Serialize)]
struct Report {
    project: String,
    id: String,
    deleted: String,
    /// These go with it.
    snapshots: Vec<String>,
    /// They may still have its names, keys and blocks.
    absent_workstations: Vec<String>,
    due: Option<String>,
    /// When its names and keys went.
    erased: Option<String>,
    /// The same, once its blocks have gone too.
    purged: Option<String>,
    #[serde(serialize_with = "serialize_pending")]
    pending: Option<Pending>,
    /// It covers whatever else had expired too.
    round: Option<Outcome>,
    /// Where its names and keys still are, as of now.
    not_erased: Vec<String>,
    out_of_reach: Vec<&'static str>,
}

fn serialize_pending<S: Serializer>(it: &Option<Pending>, to: S) -> Result<S::Ok, S::Error> {
    it.as_ref().map(Pending::json).serialize(to)
}

impl Purge {
    pub async fn run(self, session: &Session, output: Output) -> Result<()> {
        let path = &self.project;
        ensure!(
            path.0.len() == 1,
            "{path} is not a project; name a folder at the top of the drive"
        );
        if self.cancel {
            let project = choosing::to_cancel(session, path, self.id).await?;
            session.hub.manage(Action::Keep(Keeping::CancelPurge(project))).await?;
            return say!("{path} will not be purged.");
        }
        let (project, deleted) = choosing::to_purge(session, path, self.id).await?;
        let snapshots =
            session.hub.query_pages(usize::MAX, |from| Query::Snapshots { from }).await?;
        let snapshots = snapshots.into_iter().filter(|it: &Snapshot| it.project == project);
        let mut report = Report {
            project: path.to_string(),
            id: project.to_string(),
            deleted: deleted.to_string(),
            snapshots: snapshots.map(|it| it.name.to_string()).collect(),
            absent_workstations: absent_since(session, deleted).await?,
            due: None,
            erased: None,
            purged: None,
            pending: None,
            round: None,
            not_erased: Vec::new(),
            out_of_reach: OUT_OF_REACH.into(),
        };
        if self.now && !self.yes {
            let holders = report.holders().map(|line| line + "\n").collect::<String>();
            bail!("this destroys every version of {path} for good.\n{holders}To go on, add --yes");
        }
        let order = Action::Keep(match self.now && is_stuck_unarchived(session, project).await? {
            true => {
                report.out_of_reach.push(UNARCHIVED);
                Keeping::PurgeUnarchived(project)
            }
            false => Keeping::Purge { project, is_now: self.now },
        });
        let ordered =
            session.hub.manage(order).await.with_context(|| format!("cannot purge {path}"))?;
        let state = async || {
            let (purge, position) = state(session, project, ordered).await?;
            anyhow::Ok((purge.context("it has been called off")?, position))
        };
        let is_done = matches!(state().await?.0.stage, PurgeStage::Done(_));
        if self.now && (!is_done || rounds::has_remains(session, project, ordered).await?) {
            report.round = Some(rounds::run(session, project).await?);
            let _progress = spinner().with_message("erasing its names");
            while matches!(state().await?.0.stage, PurgeStage::Collecting | PurgeStage::Erasing(_))
            {
                tokio::time::sleep(CHECK_INTERVAL).await;
            }
        }
        let (purge, position) = state().await?;
        match purge.stage {
            PurgeStage::Done(time) => {
                report.erased = Some(time.to_string());
                report.pending = pending::of(&session.hub, project, position).await?;
                report.not_erased = unerased::all(session, project, position).await?;
                report.purged = report.erased.clone().filter(|_| report.pending.is_none());
            }
            _ if purge.is_suspended() => bail!("{}", Order(purge)),
            _ if self.now => {
                bail!("{path} is reserved or being archived, and will be purged once it is not")
            }
            _ => report.due = Some(purge.due.to_string()),
        }
        if output.json { print_json(&report) } else { report.show() }
    }
}

/// A purge that is not done.
pub struct Order(pub rushes_ledger::Purge);

impl Order {
    pub fn json(&self) -> serde_json::Value {
        let Self(it) = self;
        serde_json::json!({
            "project": format!("/{}", it.name),
            "id": it.project.to_string(),
            "deleted": it.deleted.to_string(),
            "due": (!it.is_suspended()).then(|| it.due.to_string()),
            "has_begun": it.has_begun(),
        })
    }
}

impl std::fmt::Display for Order {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let rushes_ledger::Purge { name, project, deleted, due, .. } = &self.0;
        write!(f, "The purge of /{name} (--id {project}, deleted at {deleted}) ")?;
        match &self.0 {
            it if it.has_begun() => write!(f, "has begun"),
            it if it.is_suspended() => write!(
                f,
                "is SUSPENDED, as the project came back or the hub was restored; order it again, or pass --cancel"
            ),
            _ => write!(f, "is due after {due}"),
        }
    }
}

pub async fn orders(hub: &HubClient, at_least: Position) -> Result<Vec<Order>> {
    match hub.query(Query::Purges, at_least).await?.value {
        Answer::Purges(all) => Ok(all.into_iter().map(Order).collect()),
        _ => bail!(HubError::wrong_reply()),
    }
}

/// Whether it has saves that wait for room in the bucket, and no other project has their content.
async fn is_stuck_unarchived(session: &Session, project: FileId) -> Result<bool> {
    if session.hub.totals().await?.unarchived == 0 {
        return Ok(false);
    }
    let (_stores, addresses) =
        tokio::sync::watch::channel(session.hub.roster().borrow().store_addresses());
    let store = StoreClient::start(session.enrolment.identity()?, addresses);
    if store.fullness().await? <= Some(Fullness::Roomy) {
        return Ok(false);
    }
    let (mut own, mut roots, mut is_shared) = (BTreeSet::new(), BTreeSet::new(), false);
    appraise(session, Some((project, Retention::EVERYTHING)), |it| {
        if !it.is_archived {
            own.insert(it.id);
            roots.insert(it.root);
        }
    })
    .await?;
    appraise(session, None, |it| is_shared |= roots.contains(&it.root) && !own.contains(&it.id))
        .await?;
    Ok(!own.is_empty() && !is_shared)
}

async fn state(
    session: &Session,
    project: FileId,
    at: Position,
) -> Result<(Option<rushes_ledger::Purge>, Position)> {
    let answered = session.hub.query(Query::Purge(project), at).await?;
    match answered.value {
        Answer::Purge(purge) => Ok((purge, answered.position)),
        _ => bail!(HubError::wrong_reply()),
    }
}

/// The workstations that are not running, and have not listed their folders since `time`.
async fn absent_since(session: &Session, time: Time) -> Result<Vec<String>> {
    let Answer::Spans(spans) = session.query(Query::Spans).await? else {
        bail!(HubError::wrong_reply())
    };
    let mut names =
        BTreeMap::from_iter(session.all_members().await?.into_iter().map(|it| (it.id, it.name)));
    for machine in session.hub.machines().await?.iter().filter(|it| it.online) {
        names.remove(&machine.member.id);
    }
    Ok(spans
        .iter()
        .filter(|it| it.since <= time)
        .filter_map(|it| names.remove(&it.machine))
        .collect())
}

impl Report {
    fn holders(&self) -> impl Iterator<Item = String> {
        let kinds = [
            ("Snapshots that go with it", &self.snapshots),
            ("Workstations that are away, and may still show it", &self.absent_workstations),
        ];
        let kinds = kinds.into_iter().filter(|(_, names)| !names.is_empty());
        kinds.map(|(kind, names)| format!("{kind}: {}.", names.join(", ")))
    }

    fn show(&self) -> Result<()> {
        let project = &self.project;
        if let Some(due) = &self.due {
            say!("{project} will be purged after {due}. To keep it, restore it or pass --cancel.")?;
        }
        self.purged.iter().try_for_each(|time| say!("{project} was purged at {time}."))?;
        if let Some((time, pending)) = self.erased.as_ref().zip(self.pending.as_ref()) {
            say!("The names and keys of {project} were erased at {time}.")?;
            say!("{}", inert(&pending.to_string()))?;
        }
        say!("That is the one with id {}, deleted at {}.", self.id, self.deleted)?;
        self.round.iter().try_for_each(Outcome::show)?;
        self.holders().try_for_each(|line| say!("{line}"))?;
        if self.round.as_ref().is_some_and(Outcome::has_held_blocks)
            && self.pending.is_none()
            && !self.absent_workstations.is_empty()
        {
            say!(
                "Blocks that stay for those go once they are back, or see `rushes admin let-go --help`."
            )?;
        }
        if !self.not_erased.is_empty() {
            say!("Not erased (run this again to see what is left):")?;
            self.not_erased.iter().try_for_each(|what| say!("- {}", inert(what)))?;
        }
        say!("A purge does not reach:")?;
        self.out_of_reach.iter().try_for_each(|what| say!("- {what}"))
    }
}
