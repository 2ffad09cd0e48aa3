//! `rushes admin retain` and `collect`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use rushes_hub_api::HubError;
use rushes_ledger::{
    Action, Answer, Appraisal, Collection, Cursor, DrivePath, FileId, Keeping, Policy, Position,
    Query, Retention, Round, Tenure, VersionId, is_same_label,
};
use rushes_terminal::{print_json, say, typed};
use serde::Serialize;
use serde_json::json;

use super::output::Output;
use super::purge::{Order, orders};
use crate::collecting::MAX_SILENCE;
use crate::session::{Session, parse_drive_path, unless_gone};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Retain {
    /// A folder at the top of the drive. With no other flag, its retention is shown
    #[arg(value_parser = parse_drive_path)]
    project: DrivePath,
    /// How long a version stays once it is replaced, such as 30d, or `forever`
    #[arg(long, value_parser = term, value_name = "TIME")]
    versions: Option<Duration>,
    /// The same, for each day's last version, if that is to be longer
    #[arg(long, value_parser = term, value_name = "TIME")]
    daily: Option<Duration>,
    /// How long a deleted file stays in the trash
    #[arg(long, value_parser = term, value_name = "TIME")]
    trash: Option<Duration>,
    /// Only show what would expire
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub struct Collect {
    /// Only show what would expire, and which workstations hold what would otherwise
    #[arg(long)]
    dry_run: bool,
    /// Expire the versions that the last round could not read, if a new round cannot either
    #[arg(long, conflicts_with = "dry_run")]
    abandon_unreadable: bool,
}

fn term(text: &str) -> Result<Duration, String> {
    match text.replace(' ', "").eq_ignore_ascii_case("forever") {
        true => Ok(Duration::MAX),
        false => typed::duration(text),
    }
}

impl Retain {
    pub async fn run(self, session: &Session, output: Output) -> Result<()> {
        let (project, path) = (session.project(&self.project).await?, &self.project);
        let mut policy = policy_of(session, project, session.position).await?;
        let old = policy.map_or(Retention::EVERYTHING, |it| it.rule);
        let versions = self.versions.unwrap_or(old.versions);
        let daily = self.daily.or(old.chosen_daily());
        let rule = Retention::new(versions, daily, self.trash.unwrap_or(old.trash));
        rule.check()?;
        let preview = Preview::of(session, Some((project, rule))).await?;
        if rule != old && !self.dry_run {
            let setting = session.hub.manage(Action::Keep(Keeping::Retain { project, rule })).await;
            policy = policy_of(session, project, setting.context("cannot set it")?).await?;
        }
        let now = session.hub.totals().await?.time;
        let starts = policy.filter(|it| it.rule == rule && it.in_force(now) != rule);
        let starts = starts.map(|it| it.starts.to_string());
        if output.json {
            let seconds = |term: Duration| (term != Duration::MAX).then_some(term.as_secs());
            return print_json(&json!({
                "project": path.to_string(),
                "versions_seconds": seconds(rule.versions),
                "daily_seconds": seconds(rule.daily.max(rule.versions)),
                "trash_seconds": seconds(rule.trash),
                "starts": starts,
                "expiring": preview.expiring,
                "held": preview.held,
            }));
        }
        let verb = if self.dry_run { "would keep" } else { "keeps" };
        say!("{path} {verb} {rule}.")?;
        if let Some(starts) = starts {
            say!("That starts at {starts}. Until then it can be changed with nothing lost.")?;
        }
        preview.show()
    }
}

async fn policy_of(session: &Session, project: FileId, at: Position) -> Result<Option<Policy>> {
    match session.hub.query(Query::Policy(project), at).await?.value {
        Answer::Policy(policy) => Ok(policy),
        _ => bail!(HubError::wrong_reply()),
    }
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct Tally {
    pub versions: u64,
    /// Versions share blocks, so less may be freed.
    pub bytes: u64,
}

impl std::fmt::Display for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let plural = if self.versions == 1 { "" } else { "s" };
        write!(f, "{} version{plural}, of {}", self.versions, ByteSize(self.bytes))
    }
}

#[derive(Default, Serialize)]
struct Preview {
    expiring: Tally,
    /// By the workstation that has held each for longest.
    held: BTreeMap<String, Tally>,
    /// The projects that the next round destroys.
    purging: Vec<String>,
}

impl Preview {
    async fn of(session: &Session, trial: Option<(FileId, Retention)>) -> Result<Self> {
        let (mut preview, mut purged) = (Self::default(), BTreeSet::new());
        if trial.is_none() {
            // The hub's time stands still while nothing commits.
            let now = session.hub.totals().await?.time.max(jiff::Timestamp::now().into());
            let orders = orders(&session.hub, session.position).await?;
            for Order(purge) in orders.iter().filter(|it| it.0.due <= now) {
                preview.purging.push(format!("/{}", purge.name));
                let whole = Some((purge.project, Retention::EVERYTHING));
                appraise(session, whole, |version| _ = purged.insert(version.id)).await?;
            }
        }
        let members = session.all_members().await?;
        let is_unique =
            |name| members.iter().filter(|it| is_same_label(name, &it.name)).count() == 1;
        let mut names = BTreeMap::from_iter(members.iter().map(|it| {
            (
                it.id,
                if is_unique(&it.name) {
                    it.name.clone()
                } else {
                    format!("{} (id {})", it.name, it.id)
                },
            )
        }));
        names.extend(super::let_go::labels_of_strangers(&session.hub, session.position).await);
        appraise(session, trial, |version| {
            let tally = match version.tenure {
                Tenure::Expired => return,
                _ if purged.contains(&version.id) => &mut preview.expiring,
                Tenure::Due => &mut preview.expiring,
                Tenure::Held(by) => {
                    let name = names.get(&by).cloned().unwrap_or_else(|| by.to_string());
                    preview.held.entry(name).or_default()
                }
                Tenure::Kept => return,
            };
            tally.versions += 1;
            tally.bytes = tally.bytes.saturating_add(version.size);
        })
        .await?;
        Ok(preview)
    }

    fn show(&self) -> Result<()> {
        for project in &self.purging {
            say!("{project} is due to be purged, with every version.")?;
        }
        say!("Old enough to expire: {}.", self.expiring)?;
        for (machine, tally) in &self.held {
            say!("Held for {machine}, which may have saves built on them: {tally}.")?;
        }
        if !self.held.is_empty() {
            say!(
                "A running workstation lets go after the next round. For one that is gone, see `rushes admin let-go`."
            )?;
        }
        Ok(())
    }
}

pub async fn appraise(
    session: &Session,
    trial: Option<(FileId, Retention)>,
    mut take: impl FnMut(&Appraisal),
) -> Result<()> {
    let (progress, mut next, mut seen) = (spinner(), Some(Cursor::default()), 0);
    while let Some(from) = next {
        let answer = session.query(Query::Appraisals { trial, from }).await;
        let Answer::Appraisals(page) = answer.context("cannot look through the history")? else {
            bail!(HubError::wrong_reply())
        };
        page.items.iter().for_each(&mut take);
        seen += page.items.len();
        progress.set_message(format!("{seen} versions looked at"));
        next = page.next;
    }
    Ok(())
}

pub fn spinner() -> ProgressBar {
    let progress = ProgressBar::new_spinner();
    progress.enable_steady_tick(Duration::from_millis(200));
    progress
}

impl Collect {
    pub async fn run(self, session: &Session, output: Output) -> Result<()> {
        if self.dry_run {
            let preview = Preview::of(session, None).await?;
            return if output.json { print_json(&preview) } else { preview.show() };
        }
        let Some(all) = collection(session, session.position).await? else {
            return match output.json {
                true => print_json(&Outcome::default()),
                false => say!(
                    "Nothing is deleted until a project has a retention; see `rushes admin retain`."
                ),
            };
        };
        let outcome = match self.abandon_unreadable {
            true => {
                abandon(session, all.last.map(|it| it.report.unreadable).unwrap_or_default())
                    .await?
            }
            false => Outcome::of(session, run_round(session).await?).await?,
        };
        match output.json {
            true => print_json(&outcome)?,
            false => outcome.show()?,
        }
        outcome.check()
    }
}

/// Gives up only what the administrator has been shown, and what cannot be read even now.
async fn abandon(session: &Session, mut versions: Vec<VersionId>) -> Result<Outcome> {
    ensure!(!versions.is_empty(), "the last round could read every version");
    let check = run_round(session).await?;
    versions.retain(|it| check.report.unreadable.contains(it));
    if versions.is_empty() {
        return Outcome::of(session, check).await;
    }
    let abandoned = describe(session, &versions).await?;
    session.hub.manage(Action::Keep(Keeping::Abandon(versions))).await?;
    let told = || format!("{} had been given up", abandoned.join(", "));
    let mut round = run_round(session).await.with_context(told)?;
    round.expired_versions += check.expired_versions + abandoned.len() as u64;
    Ok(Outcome { abandoned, ..Outcome::of(session, round).await? })
}

async fn describe(session: &Session, versions: &[VersionId]) -> Result<Vec<String>> {
    let mut all = Vec::new();
    for VersionId(file, number) in versions {
        all.push(match unless_gone(session.hub.locate(*file).await)? {
            Some(found) => format!("{} version {number}", found.path),
            None => {
                format!("version {number} of a snapshot's file, which `rushes admin verify` names")
            }
        });
    }
    Ok(all)
}

pub async fn collection(
    session: &Session,
    at_least: Position,
) -> Result<Option<Collection>, HubError> {
    match session.hub.query(Query::Collection, at_least).await?.value {
        Answer::Collection(all, _) => Ok(all.map(|all| *all)),
        _ => Err(HubError::wrong_reply()),
    }
}

/// Returns a round that began after the call.
pub async fn run_round(session: &Session) -> Result<Round> {
    let earlier = collection(session, session.position).await?.map_or(0, |it| it.latest_number());
    let asked_at = session.hub.manage(Action::Keep(Keeping::AskForRound)).await?;
    let (progress, mut known, mut known_since) = (spinner(), None, Instant::now());
    while known_since.elapsed() < 3 * MAX_SILENCE {
        let all = match collection(session, asked_at).await {
            Err(error) if error.is_transient() => known.clone(),
            all => all?,
        };
        match &all {
            Some(Collection { is_asked_for: false, running: None, last, .. }) => {
                let own = last.clone().filter(|it| it.id.number > earlier);
                return own.context("the hub has been restored meanwhile, so no round has run");
            }
            Some(Collection { running: Some(round), .. }) => {
                let (versions, bytes) =
                    (round.expired_versions, ByteSize(round.report.deleted_bytes));
                progress.set_message(format!("{versions} versions expired, {bytes} deleted"));
            }
            _ => progress.set_message("waiting for a store"),
        }
        if std::mem::replace(&mut known, all) != known {
            known_since = Instant::now();
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
    bail!(
        "no store is collecting, but one will when it can; see `rushes admin status` and the stores' logs"
    )
}

#[derive(Default, Serialize)]
pub struct Outcome {
    expired_versions: u64,
    deleted_objects: u64,
    deleted_bytes: u64,
    live_blocks: u64,
    shared_blocks: u64,
    held_blocks: u64,
    lost_blocks: u64,
    indexes_read: u64,
    objects_listed: u64,
    unreadable: Vec<String>,
    abandoned: Vec<String>,
    problem: Option<String>,
}

impl Outcome {
    pub async fn of(
        session: &Session,
        Round { expired_versions, report, .. }: Round,
    ) -> Result<Self> {
        Ok(Self {
            expired_versions,
            deleted_objects: report.deleted_objects,
            deleted_bytes: report.deleted_bytes,
            live_blocks: report.live_blocks,
            shared_blocks: report.shared_blocks,
            held_blocks: report.held_blocks,
            lost_blocks: report.lost_blocks,
            indexes_read: report.indexes_read,
            objects_listed: report.objects_listed,
            unreadable: describe(session, &report.unreadable).await?,
            abandoned: Vec::new(),
            problem: report.problem,
        })
    }

    pub fn has_held_blocks(&self) -> bool {
        self.held_blocks > 0
    }

    pub fn after(self, earlier: Self) -> Self {
        Self {
            expired_versions: earlier.expired_versions + self.expired_versions,
            deleted_objects: earlier.deleted_objects + self.deleted_objects,
            deleted_bytes: earlier.deleted_bytes + self.deleted_bytes,
            shared_blocks: earlier.shared_blocks.max(self.shared_blocks),
            ..self
        }
    }

    pub fn show(&self) -> Result<()> {
        let Self { expired_versions, deleted_objects, live_blocks, lost_blocks, .. } = self;
        let bytes = ByteSize(self.deleted_bytes);
        say!(
            "Versions expired: {expired_versions}. Blocks deleted: {deleted_objects}, of {bytes}. Blocks in use: {live_blocks}."
        )?;
        self.abandoned.iter().try_for_each(|version| say!("Given up for good: {version}."))?;
        if self.shared_blocks > 0 {
            say!("Blocks that stay, as other versions have them too: {}.", self.shared_blocks)?;
        }
        if self.held_blocks > 0 {
            say!(
                "Blocks that stay, as a workstation's unsent work has them too, or may have: {}.",
                self.held_blocks
            )?;
        }
        if *lost_blocks > 0 {
            say!(
                "Blocks that the bucket has lost: {lost_blocks}. The offices are asked for copies; see `rushes admin verify`."
            )?;
        }
        Ok(())
    }

    pub fn check(&self) -> Result<()> {
        let Some(problem) = &self.problem else { return Ok(()) };
        ensure!(!self.unreadable.is_empty(), "the round has stopped early: {problem}");
        bail!(
            "{problem}:\n  {}\nStart the machines that have them. If they are gone for good, pass --abandon-unreadable to `rushes admin collect`",
            self.unreadable.join("\n  ")
        )
    }
}
