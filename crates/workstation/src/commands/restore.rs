//! `rushes restore`.

use std::collections::BTreeSet;

use anyhow::{Context as _, bail, ensure};
use futures::{StreamExt, stream};
use jiff::{SignedDuration, Timestamp};
use rushes_ledger::{
    self as ledger, Answer, Change, FileId, Located, OpId, Query, Refusal, RestoreStep, Seen, Time,
    Verdict, deleted_with,
};

use super::conflicts::open_under;
use super::history::{deleted_under, earlier_items};
use super::settling::settle_or_fail;
use super::{Context, snapshots, thawing};
use crate::control::RestorePoint;
use crate::control::reports::Restored;
use crate::{ask, follow};

const RESTORES_AT_ONCE: usize = 256;

/// How many ids a busy workstation may draw between two calls of one program.
const MAX_IDS_WITHIN_A_DELETION: u64 = 64;

/// Clocks that differ by less than this cannot be told from a slow answer.
const CLOCK_TOLERANCE: SignedDuration = SignedDuration::from_secs(1);

const WHOLE_DRIVE: &str = "restore the whole drive with --at TIME";

pub(super) async fn restore(
    context: &Context<'_>,
    point: RestorePoint,
) -> anyhow::Result<Vec<Restored>> {
    settle_or_fail(context, &context.path).await?;
    // No sooner: a restore that is left waiting could undo saves that are made hours later.
    context.see_through();
    let steps = match point {
        RestorePoint::At(time) => plan(context, on_hubs_clock(context, time, false).await?).await?,
        RestorePoint::Ago(time) => plan(context, on_hubs_clock(context, time, true).await?).await?,
        RestorePoint::Snapshot(name) => {
            return thawing::restore(context, snapshots::covering(context, &name).await?).await;
        }
        RestorePoint::Version(number) => numbered(context, number).await?,
        RestorePoint::Undeleted => undelete(context).await?,
    };
    context.report(format!("restoring {} files", steps.len()));
    // Names are freed before they are filled again.
    let (clears, restores): (Vec<_>, _) =
        steps.into_iter().partition(|step| matches!(step.change, Change::Clear(_)));
    let mut decided = Vec::new();
    let clears = without_conflicts(context, clears, &mut decided).await?;
    for steps in [clears, restores] {
        let results = stream::iter(steps).map(|step| request(context, step));
        decided.extend(results.buffered(RESTORES_AT_ONCE).collect::<Vec<_>>().await);
    }
    follow::catch_up(context.parts).await.context("what was restored cannot be checked")?;
    let results = stream::iter(decided).map(|step| async { check(context, step?).await });
    super::all_or_first_error(results.buffered(RESTORES_AT_ONCE).collect().await)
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

async fn request(
    context: &Context<'_>,
    step: RestoreStep,
) -> anyhow::Result<(RestoreStep, Verdict)> {
    let (path, verdict) = (&step.path, context.request(step.change.clone()).await);
    match verdict.with_context(|| format!("{path} was not restored"))? {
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
        return Ok(Restored { path: context.absolute(&step.path), version: None });
    };
    let Located { path, deleted, .. } = located(context, verdict.file().unwrap_or(file)).await?;
    ensure!(deleted.is_none(), "{path} was restored, and has been deleted again");
    Ok(Restored { path: context.absolute(&path), version: Some(version) })
}

async fn on_hubs_clock(
    context: &Context<'_>,
    mut time: Timestamp,
    is_relative: bool,
) -> anyhow::Result<Time> {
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
    Ok(time.into())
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
    let Located { entry, path, deleted } = latest;
    ensure!(!entry.is_conflicted(), Refusal::Conflicted);
    let change = Change::Clear(Seen { at: entry.place(), version: entry.made_by });
    let clear = (deleted.is_none() && !entry.is_folder()).then_some(RestoreStep { path, change });
    let restore = step(located(context, item.file).await?, item.version.number);
    Ok(clear.into_iter().chain([restore]).collect())
}

/// The path stands for everything that has had it: newer files go, and older ones come back.
async fn plan(context: &Context<'_>, at: Time) -> anyhow::Result<Vec<RestoreStep>> {
    let all: Vec<_> = match context.path.0.is_empty() {
        true => vec![FileId::ROOT],
        false => context.occupants().await?.iter().map(|it| it.entry.id).collect(),
    };
    let (mut steps, mut was_there) = (Vec::new(), false);
    for &under in &all {
        was_there = was_there || existed(context, under, at).await?;
    }
    let forks = forks_of(context, &context.path).await?;
    for under in [all, forks.iter().map(|it| it.entry.id).collect()].concat() {
        steps.extend(
            ask::pages(context.parts, |from| Query::RestorePlan { under, at, from }).await?,
        );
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
async fn existed(context: &Context<'_>, file: FileId, at: Time) -> anyhow::Result<bool> {
    if file == FileId::ROOT {
        let members = ask::pages(context.parts, |from| Query::Members { from }).await?;
        return Ok(members.iter().any(|member: &ledger::Member| member.joined <= at));
    }
    let history = ask::pages(context.parts, |from| Query::History { file, from }).await?;
    let is_then = |item: &&ledger::Version| item.committed <= at && item.kind.took_effect();
    Ok(history.iter().rfind(is_then).is_some_and(|item| item.content.is_some()))
}

/// A deleted folder comes back with what was deleted along with it.
async fn undelete(context: &Context<'_>) -> anyhow::Result<Vec<RestoreStep>> {
    ensure!(!context.path.0.is_empty(), WHOLE_DRIVE);
    let mut is_in_trash = false;
    for located in context.occupants().await? {
        if located.deleted.is_none() {
            let steps = left_behind(context, located).await?;
            if !steps.is_empty() {
                return Ok(steps);
            }
            continue;
        }
        let mut steps = Vec::new();
        let fork = fork_deleted_with(context, &located).await?;
        let below = match located.entry.is_folder() {
            true => deleted_under(context, located.entry.id).await?,
            false => Vec::new(),
        };
        let (under, is_folder) = (located.entry.id, located.entry.is_folder());
        let all = deleted_with(located, below);
        if is_folder {
            let lacking =
                ask::pages(context.parts, |from| Query::Incomplete { under, from }).await?;
            ledger::require_whole(&all, &lacking)?;
        }
        for it in all {
            // A folder whose name another has taken stays in the trash, and only gives that one its files.
            let has_twin = it.entry.is_folder()
                && context.stat(&it.path).await?.is_some_and(|(live, _)| live.is_folder());
            let version = it.entry.version;
            steps.extend((!has_twin).then(|| step(it, version)));
        }
        steps.extend(fork);
        if !steps.is_empty() {
            return Ok(steps);
        }
        is_in_trash = true;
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
    Ok(super::history::or_none_yet(forks)?)
}

/// Samba deletes the two together.
async fn fork_deleted_with(
    context: &Context<'_>,
    file: &Located,
) -> anyhow::Result<Option<RestoreStep>> {
    let deletion = |it: &Located| it.deleted.as_ref().map(|it| it.op);
    let is_pair = |(fork, file): (OpId, OpId)| {
        fork.incarnation == file.incarnation
            && fork.sequence.abs_diff(file.sequence) <= MAX_IDS_WITHIN_A_DELETION
    };
    let forks = forks_of(context, &file.path).await?;
    let fork =
        forks.into_iter().next().filter(|it| deletion(it).zip(deletion(file)).is_some_and(is_pair));
    // Otherwise it would become the fork of the file that has the name now.
    let is_free = context.stat(&file.path).await?.is_none();
    Ok(fork.filter(|_| is_free).map(|it| (it.entry.version, it)).map(|(last, it)| step(it, last)))
}

/// What a restore of this folder has yet to bring back, if it was cut short.
async fn left_behind(context: &Context<'_>, folder: Located) -> anyhow::Result<Vec<RestoreStep>> {
    let under = folder.entry.id;
    let Some(folder) = as_last_deleted(context, folder).await? else { return Ok(Vec::new()) };
    let deleted_at = |it: &Located| it.deleted.as_ref().map(|it| it.committed);
    let mut all: Vec<Located> =
        ask::pages(context.parts, |from| Query::LastInTrash { under, from }).await?;
    all.sort_by_key(deleted_at);
    let later = all.split_off(all.partition_point(|it| deleted_at(it) <= deleted_at(&folder)));
    let live: Vec<Located> = ask::pages(context.parts, |from| Query::Tree { under, from }).await?;
    let taken =
        BTreeSet::from_iter(live.iter().chain(&later).chain([&folder]).map(|it| it.path.clone()));
    for inner in live.into_iter().filter(|it| it.entry.is_folder()) {
        all.extend(as_last_deleted(context, inner).await?);
    }
    let left = deleted_with(folder, all).into_iter().filter(|it| !taken.contains(&it.path));
    Ok(left.map(|it| (it.entry.version, it)).map(|(version, it)| step(it, version)).collect())
}

/// A folder as it was in the trash, if it has been restored from there.
async fn as_last_deleted(context: &Context<'_>, live: Located) -> anyhow::Result<Option<Located>> {
    match ask::one(context.parts, Query::UndoneDeletion(live.entry.id)).await? {
        Answer::Deletion(deleted) => Ok(deleted.is_some().then_some(Located { deleted, ..live })),
        _ => bail!(rushes_hub_api::HubError::wrong_reply()),
    }
}

fn step(Located { entry, path, deleted }: Located, version: u64) -> RestoreStep {
    let base = deleted.is_none().then_some(entry.made_by);
    RestoreStep { path, change: Change::Restore { file: entry.id, version, base } }
}

async fn located(context: &Context<'_>, file: FileId) -> anyhow::Result<Located> {
    ensure!(file != FileId::ROOT, WHOLE_DRIVE);
    Ok(ask::file(context.parts, Query::File(file)).await?)
}
