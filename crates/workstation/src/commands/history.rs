//! `rushes history` and `rushes trash`.

use anyhow::{Context as _, ensure};
use rushes_ledger::{self as ledger, FileId, Located, Query, VersionKind};

use super::{Context, sync};
use crate::ask;
use crate::control::reports::{Trashed, Version};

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
    Ok(oldest_first(all).into_iter().filter_map(describe).collect())
}
