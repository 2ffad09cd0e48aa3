//! `rushes history` and `rushes trash`.

use anyhow::{Context as _, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rushes_hub_api::HubError;
use rushes_ledger::{self as ledger, FileId, Located, Query, Refusal, VersionKind};

use super::{Context, sync};
use crate::control::reports::{Trashed, Version};
use crate::{ask, holds};

const HISTORIES_AT_ONCE: usize = 64;

/// One line of a path's history.
pub(super) struct Item {
    /// A file's own numbers are for the one that has the path, or had it last. The items of those
    /// that were deleted from it earlier count back from -1.
    pub number: i64,
    pub file: FileId,
    pub version: ledger::Version,
}

/// Those of the files that were deleted from the path before `latest` had it, oldest first.
pub(super) async fn earlier_items(
    context: &Context<'_>,
    latest: FileId,
) -> anyhow::Result<Vec<Item>> {
    let occupants = ask::pages(context.parts, |_| Query::Occupants(context.path.clone())).await;
    let earlier = or_none_yet(occupants)?.into_iter().rev().filter(|it: &Located| {
        it.deleted.is_some() && it.entry.id != latest && !it.entry.is_folder()
    });
    let files = Vec::from_iter(earlier.map(|it| it.entry.id));
    let histories = stream::iter(files).map(|file| items_of(context, file));
    let mut items = histories.buffered(HISTORIES_AT_ONCE).try_concat().await?;
    items.iter_mut().rev().zip(1..).for_each(|(item, back): (_, i64)| item.number = -back);
    Ok(items)
}

async fn items_of(context: &Context<'_>, file: FileId) -> Result<Vec<Item>, HubError> {
    let versions = ask::pages(context.parts, |from| Query::History { file, from }).await?;
    let item = |version: ledger::Version| Item { number: version.number as i64, file, version };
    Ok(versions.into_iter().map(item).collect())
}

/// For what may be so new that it is only in this machine's queue.
pub(super) fn or_none_yet<T>(answer: Result<Vec<T>, HubError>) -> Result<Vec<T>, HubError> {
    match answer {
        Err(HubError::Refused(Refusal::NotFound)) => Ok(Vec::new()),
        answer => answer,
    }
}

pub(super) async fn history(context: &Context<'_>) -> anyhow::Result<Vec<Version>> {
    sync::settle(context).await;
    let file = context.file_or_deleted().await?;
    let is_queued = context.parts.local.peek(|drive| drive.status(file).queued > 0);
    let name = context.path.0.last().context("the top of the drive has no history; name a file")?;
    let (earlier, own) = tokio::join!(earlier_items(context, file), items_of(context, file));
    let (mut own, earlier) = (if is_queued { or_none_yet(own) } else { own }?, earlier?);
    let is_folder = own.iter().any(|it| it.version.content == Some(ledger::Content::Folder));
    ensure!(
        !is_folder || !earlier.is_empty(),
        "it is a folder; name a file, or see `rushes trash`"
    );
    own.retain(|_| !is_folder);
    let contents = earlier.iter().chain(&own).filter(|it| it.version.expired.is_none());
    let roots = contents.filter_map(|it| Some(it.version.content.as_ref()?.blocks()?.root));
    holds::hold_shown(context.parts, roots.collect()).await;
    let describe = |Item { number, file, version }| {
        let id = (ledger::VersionId(file, version.number), version.op);
        let kind = match version.kind {
            _ if version.expired.is_some() => "expired",
            VersionKind::Saved | VersionKind::Checkpoint | VersionKind::Superseded => "saved",
            VersionKind::Restored(_) => "restored",
            VersionKind::Chosen(_) => "chosen",
            VersionKind::Deleted => "deleted",
            VersionKind::Side(_) => "side",
            VersionKind::Unfinished => "unfinished",
            VersionKind::Yielded if version.purpose == ledger::Purpose::Placeholder => {
                "placeholder"
            }
            VersionKind::Yielded => "duplicate",
        };
        Version {
            version: number,
            saved: version.saved_at().timestamp(),
            user: version.author.user,
            workstation: version.author.workstation,
            time: version.committed.timestamp(),
            size: version.content.as_ref().map_or(0, ledger::Content::size),
            kind: kind.into(),
            file: version.content.filter(|_| version.expired.is_none()).map(|content| {
                match version.kind {
                    // A path of its own would outlast its blocks, and so would a copy from there.
                    VersionKind::Checkpoint => context.absolute(&context.path),
                    _ => context.openable(name, id, content, version.attributes.modified_ns),
                }
            }),
            earlier: Vec::new(),
        }
    };
    let [mut own, earlier] = [own, earlier].map(|it| Vec::from_iter(it.into_iter().map(describe)));
    let Some(first) = own.first_mut() else { return Ok(earlier) };
    first.earlier = earlier;
    Ok(own)
}

/// Oldest deletion first.
pub(super) async fn deleted_under(
    context: &Context<'_>,
    under: FileId,
) -> anyhow::Result<Vec<Located>> {
    Ok(oldest_first(ask::pages(context.parts, |from| Query::Trash { under, from }).await?))
}

fn oldest_first(mut all: Vec<Located>) -> Vec<Located> {
    all.sort_by_cached_key(|l| {
        (l.deleted.as_ref().map(|deletion| deletion.committed), l.path.clone())
    });
    all
}

pub(super) async fn trash(context: &Context<'_>) -> anyhow::Result<Vec<Trashed>> {
    sync::settle(context).await;
    let (folders, mut all) = match context.path.0.is_empty() {
        true => (vec![FileId::ROOT], Vec::new()),
        false => {
            let (folders, files): (Vec<_>, _) =
                context.occupants().await?.into_iter().partition(|it| it.entry.is_folder());
            (folders.into_iter().map(|it| it.entry.id).collect(), files)
        }
    };
    all.retain(|it| !it.entry.content.has_expired());
    for folder in folders {
        all.extend(deleted_under(context, folder).await?);
    }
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
    let all = oldest_first(all);
    let roots = all.iter().filter_map(|it| Some(it.entry.content.blocks()?.root));
    holds::hold_shown(context.parts, roots.collect()).await;
    Ok(all.into_iter().filter_map(describe).collect())
}
