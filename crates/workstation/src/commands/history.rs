//! `rushes history`, `rushes restore` and `rushes trash`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, bail, ensure};
use futures::{StreamExt, stream};
use rushes_ledger::{
    self as ledger, Change, FileId, Located, Query, RestoreStep, Time, Verdict, VersionKind,
};

use super::{Context, sync};
use crate::control::RestorePoint;
use crate::control::reports::{Restored, Trashed, Version};
use crate::{ask, follow};

const RESTORES_AT_ONCE: usize = 256;

pub(super) async fn history(context: &Context<'_>) -> anyhow::Result<Vec<Version>> {
    sync::settle(context).await;
    let file = context.file_or_deleted().await?;
    let is_queued = context.parts.local.peek(|drive| drive.status(file).queued > 0);
    let name = context.path.0.last().context("the top of the drive has no history; name a file")?;
    let versions = match ask::pages(context.parts, |from| Query::History { file, from }).await {
        Err(rushes_hub_api::HubError::Refused(ledger::Refusal::NotFound)) if is_queued => {
            Vec::new()
        }
        versions => versions?,
    };
    let describe = |version: ledger::Version| {
        ensure!(
            version.content != Some(ledger::Content::Folder),
            "it is a folder; name a file, or see `rushes trash`"
        );
        let kind = match version.kind {
            VersionKind::Saved => "saved",
            VersionKind::Restored(_) => "restored",
            VersionKind::Chosen(_) => "chosen",
            VersionKind::Deleted => "deleted",
            VersionKind::Side(_) => "side",
            VersionKind::Unfinished => "unfinished",
            VersionKind::Yielded => "placeholder",
        };
        Ok(Version {
            version: version.number,
            user: version.author.user,
            workstation: version.author.workstation,
            time: version.committed.timestamp(),
            size: version.content.as_ref().map_or(0, ledger::Content::size),
            kind: kind.into(),
            file: version.content.map(|content| {
                context.openable(name, version.op, content, version.attributes.modified_ns)
            }),
        })
    };
    versions.into_iter().map(describe).collect()
}

pub(super) async fn restore(
    context: &Context<'_>,
    point: RestorePoint,
) -> anyhow::Result<Vec<Restored>> {
    sync::settle(context).await;
    let file = context.file_or_deleted().await?;
    let steps = match point {
        RestorePoint::At(time) => plan(context, file, time.into()).await?,
        RestorePoint::Version(version) => {
            let located = located(context, file).await?;
            ensure!(!located.entry.is_folder(), "it is a folder; restore it with --at TIME");
            vec![step(located, version)]
        }
        RestorePoint::Undeleted => undelete(context, file).await?,
    };
    context.report(format!("restoring {} files", steps.len()));
    let results = stream::iter(steps).map(|RestoreStep { path, change }| async move {
        let version =
            if let Change::Restore { version, .. } = change { Some(version) } else { None };
        match context.request(change).await.with_context(|| format!("{path} was not restored"))? {
            Verdict::Conflict { reason, .. } => {
                bail!("{path} now has a conflict: {reason}; see `rushes conflicts`")
            }
            _ => Ok(Restored { path: context.absolute(&path), version }),
        }
    });
    let results = results.buffered(RESTORES_AT_ONCE).collect().await;
    let _ = follow::catch_up(context.parts).await;
    super::all_or_first_error(results)
}

async fn plan(context: &Context<'_>, under: FileId, at: Time) -> anyhow::Result<Vec<RestoreStep>> {
    let steps: Vec<RestoreStep> =
        ask::pages(context.parts, |from| Query::RestorePlan { under, at, from }).await?;
    // Far more often a mistyped date than a wish to delete the very thing named, or all that it holds.
    let is_deletion = |step: &RestoreStep| matches!(step.change, Change::Clear(_));
    let was_absent = !steps.is_empty()
        && steps.iter().all(is_deletion)
        && (under != FileId::ROOT && !located(context, under).await?.entry.is_folder()
            || beginning(context, under).await? > Some(at));
    ensure!(!was_absent, "it did not exist at {at}; choose a later time");
    Ok(steps)
}

/// When a folder was made. The top of the drive is as old as the studio.
async fn beginning(context: &Context<'_>, folder: FileId) -> anyhow::Result<Option<Time>> {
    Ok(if folder == FileId::ROOT {
        let members = ask::pages(context.parts, |from| Query::Members { from }).await?;
        members.iter().map(|member: &ledger::Member| member.joined).min()
    } else {
        let versions =
            ask::pages(context.parts, |from| Query::History { file: folder, from }).await?;
        versions.first().map(|version: &ledger::Version| version.committed)
    })
}

/// A deleted folder comes back with what was deleted along with it.
async fn undelete(context: &Context<'_>, file: FileId) -> anyhow::Result<Vec<RestoreStep>> {
    let located = located(context, file).await?;
    ensure!(
        located.deleted.is_some(),
        "it is not in the trash; choose what to restore with --version or --at"
    );
    let mut all = match located.entry.is_folder() {
        true => deleted_under(context, file).await?,
        false => Vec::new(),
    };
    // Parents first, so that each file is judged by a folder that is coming back.
    all.sort_by_key(|inside| inside.path.0.len());
    let mut folders = BTreeMap::from([(file, located.deleted.clone())]);
    all.retain(|Located { entry, deleted, .. }| {
        let above = folders.get(&entry.parent).and_then(Option::as_ref);
        let is_back = above.zip(deleted.as_ref()).is_some_and(|(above, it)| above.covers(it));
        if is_back && entry.is_folder() {
            folders.insert(entry.id, deleted.clone());
        }
        is_back
    });
    // Of several deleted at one path, the last.
    all.reverse();
    let mut paths = BTreeSet::new();
    all.retain(|inside| paths.insert(inside.path.clone()));
    all.insert(0, located);
    Ok(all
        .into_iter()
        .map(|located| {
            let version = located.entry.version;
            step(located, version)
        })
        .collect())
}

fn step(Located { entry, path, deleted }: Located, version: u64) -> RestoreStep {
    let base = deleted.is_none().then_some(entry.made_by);
    RestoreStep { path, change: Change::Restore { file: entry.id, version, base } }
}

async fn located(context: &Context<'_>, file: FileId) -> anyhow::Result<Located> {
    ensure!(file != FileId::ROOT, "restore the whole drive with --at TIME");
    Ok(ask::file(context.parts, Query::File(file)).await?)
}

/// Oldest deletion first.
async fn deleted_under(context: &Context<'_>, under: FileId) -> anyhow::Result<Vec<Located>> {
    let mut all: Vec<Located> =
        ask::pages(context.parts, |from| Query::Trash { under, from }).await?;
    all.sort_by_cached_key(|l| {
        (l.deleted.as_ref().map(|deletion| deletion.committed), l.path.clone())
    });
    Ok(all)
}

pub(super) async fn trash(context: &Context<'_>) -> anyhow::Result<Vec<Trashed>> {
    sync::settle(context).await;
    let all = deleted_under(context, context.file_or_deleted().await?).await?;
    let describe = |Located { entry, path, deleted }| {
        let deletion: ledger::Deletion = deleted?;
        Some(Trashed {
            path: context.absolute(&path),
            folder: entry.is_folder(),
            size: entry.content.size(),
            user: deletion.author.user,
            workstation: deletion.author.workstation,
            time: deletion.committed.timestamp(),
            version: entry.version,
            file: (!entry.is_folder()).then(|| context.openable_entry(&entry)),
        })
    };
    Ok(all.into_iter().filter_map(describe).collect())
}
