//! `rushes snapshot` and `rushes snapshots`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use rushes_drive::SNAPSHOTS_NAME;
use rushes_hub_api::HubError;
use rushes_ledger::limits::MAX_SNAPSHOT_NAMES;
use rushes_ledger::{
    self as ledger, Action, DrivePath, FileId, FrozenBody, FrozenEntry, FrozenFolder, Keeping,
    Name, Query, SnapshotState, SnapshotStep,
};

use super::settling::settle_or_fail;
use super::{Context, is_within};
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
    let is_inside =
        context.path.0.first().is_some_and(|it| it.key().0 == SNAPSHOTS_NAME.as_bytes());
    anyhow::ensure!(
        !is_inside || matches!(command, Command::Status | Command::Settings),
        "it is in a snapshot, which can only be read, and online; name the project's own folder"
    );
    Ok(())
}

/// A snapshot that covers the whole path.
pub(super) async fn covering(context: &Context<'_>, name: &OsStr) -> Result<ledger::Snapshot> {
    let snapshot = named(context, name).await?;
    let path = &snapshot.path;
    anyhow::ensure!(is_within(&context.path, path), "that snapshot has only {path}; restore that");
    Ok(snapshot)
}

async fn named(context: &Context<'_>, name: &OsStr) -> Result<ledger::Snapshot> {
    anyhow::ensure!(!context.path.0.is_empty(), "name the snapshot's project, or a path in it");
    let key = Name::new(name.as_bytes()).ok().map(|it| it.key());
    let found = around(context).await?.into_iter().rfind(|it| Some(it.name.key()) == key);
    found.context("it has no snapshot of that name; see `rushes snapshots`")
}

/// Those of folders that are in the path or above it, oldest first.
async fn around(context: &Context<'_>) -> Result<Vec<ledger::Snapshot>> {
    follow::catch_up(context.parts).await?;
    let is_near =
        |path: &DrivePath| is_within(path, &context.path) || is_within(&context.path, path);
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
