//! `rushes snapshot` and `rushes snapshots`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use rushes_drive::SNAPSHOTS_NAME;
use rushes_hub_api::HubError;
use rushes_ledger::limits::MAX_SNAPSHOT_NAMES;
use rushes_ledger::{
    self as ledger, Action, DrivePath, FileId, FrozenBody, FrozenEntry, FrozenFolder, Keeping,
    Name, Query, SnapshotState, SnapshotStep,
};

use super::Context;
use super::settling::settle_or_fail;
use crate::control::{Command, Snapshot};
use crate::{Parts, ask, follow};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(super) async fn take(context: &Context<'_>, name: &OsStr) -> Result<Snapshot> {
    let name = Name::new(name.as_bytes()).context("a snapshot is named as a folder is")?;
    settle_or_fail(context, &context.path).await?;
    let (id, scope) = (rand::random(), context.file().await?);
    tell_hub(context, id, SnapshotStep::Take { scope, name }).await?;
    context.report("recording its files");
    loop {
        let snapshot =
            all(context).await?.into_iter().find(|it| it.id == id).with_context(|| {
                format!(
                    "it has over {MAX_SNAPSHOT_NAMES} files, or the hub was interrupted; try again"
                )
            })?;
        if snapshot.state == SnapshotState::Ready {
            return describe(context, vec![snapshot]).await?.pop().context("it has been dropped");
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

pub(super) async fn drop(context: &Context<'_>, name: &OsStr) -> Result<()> {
    tell_hub(context, named(context, name).await?.id, SnapshotStep::Drop).await
}

pub(super) async fn list(context: &Context<'_>) -> Result<Vec<Snapshot>> {
    describe(context, around(context).await?).await
}

/// Otherwise a command would say that what a program can open does not exist.
pub(super) fn require_outside(context: &Context<'_>, command: &Command) -> Result<()> {
    let is_inside = context.path.0.first().is_some_and(is_snapshots_folder);
    ensure!(
        !is_inside
            || matches!(command, Command::Status | Command::Settings | Command::DropSnapshot(_)),
        "it is in a snapshot, which can only be read, and online; name the project's own folder"
    );
    Ok(())
}

/// A snapshot that covers the whole path.
pub(super) async fn covering(context: &Context<'_>, name: &OsStr) -> Result<ledger::Snapshot> {
    let snapshot = named(context, name).await?;
    let path = &snapshot.path;
    ensure!(context.is_within(&context.path, path), "that snapshot has only {path}; restore that");
    Ok(snapshot)
}

fn is_snapshots_folder(name: &Name) -> bool {
    name.key().0 == SNAPSHOTS_NAME.as_bytes()
}

/// A name is unique only in its project, and several projects may have had the path.
async fn named(context: &Context<'_>, name: &OsStr) -> Result<ledger::Snapshot> {
    const ADVICE: &str = "copy from, or drop, the folder that `rushes snapshots` gives";
    let top = context.path.0.first().context("name the snapshot's project, or a path in it")?;
    let key = Name::new(name.as_bytes()).ok().map(|it| it.key());
    let (mut found, project) = if is_snapshots_folder(top) {
        (shown_at(context).await?, None)
    } else {
        let top = DrivePath(vec![top.clone()]);
        (around(context).await?, context.stat(&top).await?.map(|it| it.1))
    };
    found.retain(|it| Some(it.name.key()) == key);
    ensure!(!found.is_empty(), "it has no snapshot of that name; see `rushes snapshots`");
    found.retain(|it| project.is_none_or(|project| it.project == project));
    ensure!(found.len() < 2, "several deleted projects named {top} have such a snapshot; {ADVICE}");
    found.pop().with_context(|| {
        format!("that snapshot is of a deleted project that was also named {top}; {ADVICE}")
    })
}

/// The one whose folder the path is, or all of a project if it is the folder above.
async fn shown_at(context: &Context<'_>) -> Result<Vec<ledger::Snapshot>> {
    let ([_, project] | [_, project, _]) = &context.path.0[..] else {
        bail!("name the snapshot's own folder; see `rushes snapshots`")
    };
    follow::catch_up(context.parts).await?;
    let projects = entries(context.parts, FrozenFolder::Top).await?;
    let shown = projects.into_iter().find(|it| it.name.key() == project.key()).map(|it| it.body);
    let mut found = all(context).await?;
    found.retain(|it| {
        shown == Some(FrozenBody::Folder(FrozenFolder::Project(it.project)))
            && context.path.0.get(2).is_none_or(|name| name.key() == it.name.key())
    });
    Ok(found)
}

/// Those of folders that are in the path or above it, oldest first.
async fn around(context: &Context<'_>) -> Result<Vec<ledger::Snapshot>> {
    follow::catch_up(context.parts).await?;
    let is_near = |path: &DrivePath| {
        context.is_within(path, &context.path) || context.is_within(&context.path, path)
    };
    let mut found = all(context).await?;
    found.retain(|it| it.state == SnapshotState::Ready && is_near(&it.path));
    found.sort_by_key(|it| it.time);
    Ok(found)
}

async fn all(context: &Context<'_>) -> Result<Vec<ledger::Snapshot>> {
    Ok(ask::pages(context.parts, |from| Query::Snapshots { from }).await?)
}

async fn tell_hub(context: &Context<'_>, id: u64, step: SnapshotStep) -> Result<()> {
    context.parts.hub.manage(Action::Keep(Keeping::Snapshot(id, step))).await?;
    follow::catch_up(context.parts).await?;
    Ok(())
}

async fn describe(context: &Context<'_>, all: Vec<ledger::Snapshot>) -> Result<Vec<Snapshot>> {
    follow::catch_up(context.parts).await?;
    let projects = entries(context.parts, FrozenFolder::Top).await?;
    let describe = |it: ledger::Snapshot| {
        let body = FrozenBody::Folder(FrozenFolder::Project(it.project));
        let project = projects.iter().find(|project| project.body == body)?.name.clone();
        let folder = DrivePath(vec![Name::new(SNAPSHOTS_NAME).ok()?, project, it.name.clone()]);
        Some(Snapshot {
            name: it.name.to_string(),
            time: it.time.timestamp(),
            user: it.by.user,
            path: context.absolute(&it.path),
            folder: context.absolute(&folder),
        })
    };
    Ok(all.into_iter().filter_map(describe).collect())
}

pub(super) async fn entries(
    parts: &Parts,
    folder: FrozenFolder,
) -> Result<Vec<FrozenEntry>, HubError> {
    ask::pages(parts, |from| Query::Frozen { folder, from }).await
}

/// For a program that has entered the folder.
pub(crate) async fn list_for_drive(parts: Arc<Parts>, id: FileId, folder: FrozenFolder) {
    let answer = entries(&parts, folder).await.map_err(|error| match error {
        HubError::Refused(refusal) => Some(refusal),
        _ => None,
    });
    parts.local.with_drive(|drive, _| drive.handle_frozen(id, answer));
}
