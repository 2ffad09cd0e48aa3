//! `rushes restore`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use futures::{StreamExt, stream};
use jiff::{SignedDuration, Timestamp};
use rushes_hub_api::{HubError, PurgeChange, Undeleting};
use rushes_ledger::{
    self as ledger, Answer, Change, FileId, Located, OpId, Purge, Query, Refusal, RestoreStep,
    Seen, Time, Verdict,
};

use super::conflicts::open_under;
use super::history::{earlier_items, or_none_yet};
use super::settling::settle_or_fail;
use super::{Context, snapshots, thawing};
use crate::control::RestorePoint;
use crate::control::reports::Restored;
use crate::{ask, follow};

const RESTORES_AT_ONCE: usize = 256;

/// Clocks that differ by less than this cannot be told from a slow answer.
const CLOCK_TOLERANCE: SignedDuration = SignedDuration::from_secs(1);

const WHOLE_DRIVE: &str = "restore the whole drive with --at TIME";

type Decided = anyhow::Result<(RestoreStep, Verdict)>;

pub(super) async fn restore(
    context: &Context<'_>,
    point: RestorePoint,
) -> anyhow::Result<Vec<Restored>> {
    settle_or_fail(context, &context.path).await?;
    // No sooner: a restore that is left waiting could undo saves that are made hours later.
    context.see_through();
    let ordered = waiting_purges(context).await?;
    let mut restored = put_back(context, point).await?;
    for before in ordered {
        let after = purge_of(context, before.project).await?;
        if let Some(change) = PurgeChange::between(Some(&before), after.as_ref()) {
            restored.iter_mut().for_each(|it| it.purge = Some(change));
        }
    }
    Ok(restored)
}

/// Those of the deleted projects that have had the path's first name.
async fn waiting_purges(context: &Context<'_>) -> anyhow::Result<Vec<Purge>> {
    let Some(name) = context.path.0.first() else { return Ok(Vec::new()) };
    let top = ledger::DrivePath(vec![name.clone()]);
    let projects = ask::pages(context.parts, |_| Query::Occupants(top.clone())).await;
    let mut purges = Vec::new();
    for project in or_none_yet::<Located>(projects)?.iter().filter(|it| it.deleted.is_some()) {
        purges.extend(purge_of(context, project.entry.id).await?);
    }
    Ok(purges)
}

async fn purge_of(context: &Context<'_>, project: FileId) -> Result<Option<Purge>, HubError> {
    match ask::one(context.parts, Query::Purge(project)).await? {
        Answer::Purge(purge) => Ok(purge),
        _ => Err(HubError::wrong_reply()),
    }
}

async fn put_back(context: &Context<'_>, point: RestorePoint) -> anyhow::Result<Vec<Restored>> {
    let mut steps = match point {
        RestorePoint::At(time) => plan(context, on_hubs_clock(context, time, false).await?).await?,
        RestorePoint::Ago(time) => plan(context, on_hubs_clock(context, time, true).await?).await?,
        RestorePoint::Snapshot(name) => {
            return thawing::restore(context, snapshots::covering(context, &name).await?).await;
        }
        RestorePoint::Version(number) => numbered(context, number).await?,
        RestorePoint::Undeleted => undelete(context).await?,
    };
    context.report(format!("restoring {} files", steps.len()));
    let mut decided = Vec::new();
    steps.retain(|RestoreStep { path, change }| {
        let spared = spare_locks(context, path, change).err();
        spared
            .map(|why| decided.push(Err(why.context(format!("{path} was not removed")))))
            .is_none()
    });
    // Names are freed before they are filled again.
    let (clears, restores): (Vec<_>, _) =
        steps.into_iter().partition(|step| matches!(step.change, Change::Clear(_)));
    let (folders, restores): (Vec<_>, Vec<_>) =
        restores.into_iter().partition(|step| matches!(step.change, Change::DeleteFolder { .. }));
    let began = context.parts.local.with_drive(|drive, _| drive.new_op_id());
    let clears = without_conflicts(context, clears, &mut decided).await?;
    let (unmarkings, clears) = clears.into_iter().partition(|it| is_marker(context, &it.path));
    decided.extend(request_all(context, unmarkings).await);
    decided.extend(request_all(context, clears).await);
    decided.extend(delete_emptied(context, folders, &restores, began).await);
    decided.extend(request_markers_last(context, restores).await);
    follow::catch_up(context.parts).await.context("what was restored cannot be checked")?;
    let results = stream::iter(decided).map(|step| async { check(context, step?).await });
    super::all_or_first_error(results.buffered(RESTORES_AT_ONCE).collect().await)
}

pub(super) fn is_marker(context: &Context<'_>, path: &ledger::DrivePath) -> bool {
    let is_it = |name| context.parts.local.peek(|drive| drive.judge().settings().is_marker(name));
    path.0.last().is_some_and(is_it)
}

/// A marker vouches for its folder and all below, or for the folder above its manifests' folder.
pub(super) fn require_marked<'a>(
    marker: &ledger::DrivePath,
    mut failed: impl Iterator<Item = &'a ledger::DrivePath>,
) -> anyhow::Result<()> {
    let folder = match &marker.0[..] {
        [above @ .., folder, _] if rushes_drive::holds_manifests(folder) => above,
        [above @ .., _] => above,
        [] => &[],
    };
    match failed.find(|it| it.0.starts_with(folder)) {
        Some(path) => bail!("it is a marker, and {path} has not come back"),
        None => Ok(()),
    }
}

/// The deepest marker first.
async fn request_markers_last(context: &Context<'_>, steps: Vec<RestoreStep>) -> Vec<Decided> {
    let (mut markers, rest): (Vec<_>, Vec<_>) =
        steps.into_iter().partition(|it| is_marker(context, &it.path));
    let mut failed = Vec::from_iter(rest.iter().map(|it| it.path.clone()));
    let mut decided = request_all(context, rest).await;
    let mut results = decided.iter();
    failed.retain(|_| results.next().is_some_and(Result::is_err));
    markers.sort_by_key(|it| it.path.0.len());
    while let Some(depth) = markers.last().map(|it| it.path.0.len()) {
        let mut level = markers.split_off(markers.partition_point(|it| it.path.0.len() < depth));
        level.retain(|RestoreStep { path, .. }| {
            let refusal = require_marked(path, failed.iter()).err();
            refusal
                .map(|why| decided.push(Err(why.context(format!("{path} was not restored")))))
                .is_none()
        });
        decided.extend(request_all(context, level).await);
    }
    decided
}

/// A restore of a folder breaks no lock inside it, which would then have two holders.
pub(super) fn spare_locks(
    context: &Context<'_>,
    path: &ledger::DrivePath,
    change: &Change,
) -> anyhow::Result<()> {
    let inside = path.0.get(context.path.0.len()..).unwrap_or_default();
    let is_lock = || {
        context
            .parts
            .local
            .peek(|drive| inside.iter().any(|it| drive.judge().settings().is_lock(it)))
    };
    ensure!(
        !(matches!(change, Change::Clear(_) | Change::DeleteFolder { .. }) && is_lock()),
        "it may be a lock that someone holds; delete it if nobody does"
    );
    Ok(())
}

/// The hub would take the deletion of a file in conflict as one more side, in this user's name.
async fn without_conflicts<T>(
    context: &Context<'_>,
    mut clears: Vec<RestoreStep>,
    refused: &mut Vec<anyhow::Result<T>>,
) -> anyhow::Result<Vec<RestoreStep>> {
    if !clears.is_empty() {
        let open = open_under(context, context.file_or_deleted().await?).await?;
        let open = BTreeSet::from_iter(open.into_iter().map(|(path, _)| path));
        for RestoreStep { path, .. } in clears.extract_if(.., |it| open.contains(&it.path)) {
            refused.push(Err(Refusal::Conflicted).context(format!("{path} was not restored")));
        }
    }
    Ok(clears)
}

/// Newer folders go, the deepest first. One stays if anything is in it, or is about to be.
async fn delete_emptied(
    context: &Context<'_>,
    mut folders: Vec<RestoreStep>,
    restores: &[RestoreStep],
    since: OpId,
) -> Vec<Decided> {
    let above = restores.iter().flat_map(|it| (0..it.path.0.len()).map(|end| &it.path.0[..end]));
    let needed = BTreeSet::from_iter(above);
    folders.retain(|it| !needed.contains(&it.path.0[..]));
    folders.sort_by_key(|it| it.path.0.len());
    let mut decided = Vec::new();
    while let Some(depth) = folders.last().map(|it| it.path.0.len()) {
        if let Err(error) = follow::catch_up(context.parts).await {
            decided.push(Err(error).context("newer folders were not removed"));
            break;
        }
        let level = folders.split_off(folders.partition_point(|it| it.path.0.len() < depth));
        let results = stream::iter(level).map(|RestoreStep { path, change }| async move {
            let Change::DeleteFolder { folder, .. } = change else { return Ok(None) };
            let inside = ask::pages(context.parts, |from| Query::List { folder, from }).await;
            if !or_none_yet::<ledger::Entry>(inside)?.is_empty() {
                return Ok(None);
            }
            let change = Change::DeleteFolder { folder, since };
            request(context, RestoreStep { path, change }).await.map(Some)
        });
        let results: Vec<_> = results.buffered(RESTORES_AT_ONCE).collect().await;
        decided.extend(results.into_iter().filter_map(Result::transpose));
    }
    decided
}

async fn request_all(context: &Context<'_>, steps: Vec<RestoreStep>) -> Vec<Decided> {
    stream::iter(steps)
        .map(|step| request(context, step))
        .buffered(RESTORES_AT_ONCE)
        .collect()
        .await
}

async fn request(context: &Context<'_>, step: RestoreStep) -> Decided {
    let (path, verdict) = (&step.path, context.request(step.change.clone()).await);
    match super::of_file(verdict, path, "restored")? {
        Verdict::Conflict { reason, .. } => {
            bail!("{path} now has a conflict: {reason}; see `rushes conflicts`")
        }
        verdict => Ok((step, verdict)),
    }
}

/// Finds where it went: the hub gives a spare name if its own is taken.
async fn check(
    context: &Context<'_>,
    (step, verdict): (RestoreStep, Verdict),
) -> anyhow::Result<Restored> {
    let Change::Restore { file, version, .. } = step.change else {
        return Ok(Restored { path: context.absolute(&step.path), version: None, purge: None });
    };
    let Located { path, deleted, .. } = located(context, verdict.file().unwrap_or(file)).await?;
    ensure!(deleted.is_none(), "{path} was restored, and has been deleted again");
    Ok(Restored { path: context.absolute(&path), version: Some(version), purge: None })
}

/// Also returns how far this machine's clock is behind.
async fn on_hubs_clock(
    context: &Context<'_>,
    mut time: Timestamp,
    is_relative: bool,
) -> anyhow::Result<(Time, Duration)> {
    let asked = Timestamp::now();
    let now = ask::log_time(context.parts).await?.timestamp();
    let error = now.duration_since(now.clamp(asked, Timestamp::now().max(asked)));
    if is_relative && error.abs() > CLOCK_TOLERANCE {
        time = time.checked_add(error)?;
    }
    ensure!(
        time.duration_since(now) <= CLOCK_TOLERANCE,
        "{} has not come yet: the hub's time is {}. Check the time, and this machine's clock",
        Time::from(time),
        Time::from(now)
    );
    Ok((time.into(), error.try_into().unwrap_or_default()))
}

/// `number` is one that `history` gives. For an earlier file, the present one goes to the trash.
async fn numbered(context: &Context<'_>, number: i64) -> anyhow::Result<Vec<RestoreStep>> {
    let latest = located(context, context.file_or_deleted().await?).await?;
    if let Ok(version) = number.try_into() {
        ensure!(!latest.entry.is_folder(), "it is a folder; restore it with --at TIME");
        return Ok(vec![step(latest, version)]);
    }
    let mut earlier = earlier_items(context, latest.entry.id).await?.into_iter();
    let item = earlier.find(|it| it.number == number && it.version.content.is_some());
    let item = item.with_context(|| {
        format!("it has no version {number} with content; see `rushes history`")
    })?;
    ensure!(item.version.expired.is_none(), "its version {number} has expired");
    let Located { entry, path, deleted } = latest;
    ensure!(!entry.is_conflicted(), Refusal::Conflicted);
    let change = Change::Clear(Seen { at: entry.place(), version: entry.made_by });
    let clear = (deleted.is_none() && !entry.is_folder()).then_some(RestoreStep { path, change });
    let restore = step(located(context, item.file).await?, item.version.number);
    Ok(clear.into_iter().chain([restore]).collect())
}

/// The path stands for everything that has had it: newer files go, and older ones come back.
async fn plan(
    context: &Context<'_>,
    (at, lag): (Time, Duration),
) -> anyhow::Result<Vec<RestoreStep>> {
    let all: Vec<_> = match context.path.0.is_empty() {
        true => vec![FileId::ROOT],
        false => context.occupants().await?.iter().map(|it| it.entry.id).collect(),
    };
    let (mut steps, mut was_there) = (Vec::new(), false);
    for &under in &all {
        was_there = was_there || existed(context, under, (at, lag)).await?;
    }
    let forks = forks_of(context, &context.path).await?;
    for under in [all.clone(), forks.iter().map(|it| it.entry.id).collect()].concat() {
        steps.extend(
            ask::pages(context.parts, |from| Query::RestorePlan { under, at, lag, from }).await?,
        );
    }
    // History dates a recording by its end, and the plan by its beginning.
    if !was_there
        && let Some((stat, file)) = context.stat(&context.path).await?
        && !stat.is_folder()
    {
        let is_cleared = |it: &RestoreStep| matches!(it.change, Change::Clear(_));
        was_there = all.contains(&file) && !steps.iter().any(is_cleared);
    }
    // Far more often a mistyped date than a wish to delete the very thing named, or all that it holds.
    ensure!(
        was_there,
        "it did not exist at {at}; choose a later time. If what had this path then has since been \
         renamed, restore that under its new name"
    );
    Ok(steps)
}

/// The top of the drive is as old as the studio.
async fn existed(
    context: &Context<'_>,
    file: FileId,
    (at, lag): (Time, Duration),
) -> anyhow::Result<bool> {
    if file == FileId::ROOT {
        let members = ask::pages(context.parts, |from| Query::Members { from }).await?;
        return Ok(members.iter().any(|member: &ledger::Member| member.joined <= at));
    }
    let history = ask::pages(context.parts, |from| Query::History { file, from }).await?;
    let machine = context.parts.member.id;
    let is_then = |item: &&ledger::Version| item.was_shown_at(at, machine, lag);
    Ok(history.iter().rfind(is_then).is_some_and(|item| item.content.is_some()))
}

/// A deleted folder comes back with what was deleted along with it.
async fn undelete(context: &Context<'_>) -> anyhow::Result<Vec<RestoreStep>> {
    ensure!(!context.path.0.is_empty(), WHOLE_DRIVE);
    let mut is_in_trash = false;
    let seen = context.parts.local.peek(|drive| drive.position());
    let undeleting = Undeleting { hub: &context.parts.hub, seen, max_files: ask::MAX_ITEMS };
    for located in context.occupants().await? {
        is_in_trash |= located.deleted.is_some();
        let fork = fork_deleted_with(context, &located).await?;
        let all = undeleting.plan(located).await?.into_iter().map(|it| (it.entry.version, it));
        let steps = Vec::from_iter(all.map(|(version, it)| step(it, version)).chain(fork));
        if !steps.is_empty() {
            return Ok(steps);
        }
    }
    ensure!(
        !is_in_trash,
        "a folder has that name again, and the deleted one has nothing left to give it"
    );
    bail!("it is not in the trash; choose what to restore with --version or --at")
}

/// All that have been the resource fork at this path, newest first. To a Mac that is part of the file.
async fn forks_of(context: &Context<'_>, path: &ledger::DrivePath) -> anyhow::Result<Vec<Located>> {
    let mut path = path.clone();
    let Some(name) = path.0.pop().and_then(|it| it.fork()) else { return Ok(Vec::new()) };
    path.0.push(name);
    let forks = ask::pages(context.parts, |_| Query::Occupants(path.clone())).await;
    Ok(or_none_yet(forks)?)
}

/// Samba deletes the two together.
async fn fork_deleted_with(
    context: &Context<'_>,
    file: &Located,
) -> anyhow::Result<Option<RestoreStep>> {
    let is_pair = |fork: &Located| {
        let both = fork.deleted.as_ref().zip(file.deleted.as_ref());
        both.is_some_and(|(fork, file)| ledger::are_one_deletion(fork, file))
    };
    let fork = forks_of(context, &file.path).await?.into_iter().next().filter(is_pair);
    // Otherwise it would become the fork of the file that has the name now.
    let is_free = context.stat(&file.path).await?.is_none();
    Ok(fork.filter(|_| is_free).map(|it| (it.entry.version, it)).map(|(last, it)| step(it, last)))
}

fn step(Located { entry, path, deleted }: Located, version: u64) -> RestoreStep {
    let base = deleted.is_none().then_some(entry.made_by);
    RestoreStep { path, change: Change::Restore { file: entry.id, version, base } }
}

async fn located(context: &Context<'_>, file: FileId) -> anyhow::Result<Located> {
    ensure!(file != FileId::ROOT, WHOLE_DRIVE);
    Ok(ask::file(context.parts, Query::File(file)).await?)
}
