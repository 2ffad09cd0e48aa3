//! What `rushes import` needs beyond a program's calls. It remembers versions from its earlier runs,
//! so it names the base of each change itself.

use std::ffi::{OsStr, OsString};

use anyhow::Result;
use futures::{StreamExt, stream};
use rushes_drive::{Content, Stat};
use rushes_ledger::{Change, DrivePath, OpId, Place, Seen, Verdict};

use super::{Context, drive_path};
use crate::control::Holding;

const DELETIONS_AT_ONCE: usize = 256;

pub(super) async fn order(context: &Context<'_>, base: Option<OpId>) -> Result<()> {
    let copy = context.file().await?;
    context.parts.local.with_drive(|drive, _| drive.judge_mut().order_replacement(copy, base));
    Ok(())
}

fn below(context: &Context<'_>, path: &OsStr) -> Result<DrivePath> {
    drive_path(context.parts, context.in_mount(&context.path).join(path).as_os_str())
}

pub(super) async fn holdings(
    context: &Context<'_>,
    paths: &[OsString],
) -> Result<Vec<Option<Holding>>> {
    let mut all = Vec::new();
    for path in paths {
        all.push(context.stat(&below(context, path)?).await?.and_then(|(stat, _)| holding(stat)));
    }
    Ok(all)
}

fn holding(stat: Stat) -> Option<Holding> {
    let saved = stat.saved?;
    let content = match saved.content {
        Content::Folder | Content::Colleagues(_) => return None,
        Content::Staged { .. } => None,
        Content::Empty => Some([0; 32]),
        Content::Blocks(file) => Some(file.root.0),
        Content::Symlink(target) => Some(blake3::hash(&target).into()),
    };
    Some(Holding { version: saved.version, content, is_conflicted: stat.conflicted })
}

pub(super) async fn delete(
    context: &Context<'_>,
    versions: Vec<(OsString, OpId)>,
) -> Vec<Result<bool, String>> {
    stream::iter(versions)
        .map(|(path, version)| delete_one(context, path, version))
        .buffered(DELETIONS_AT_ONCE)
        .map(|outcome| outcome.map_err(|error| format!("{error:#}")))
        .collect()
        .await
}

async fn delete_one(context: &Context<'_>, path: OsString, version: OpId) -> Result<bool> {
    let mut path = below(context, &path)?;
    let name = path.0.pop();
    let Some((name, (_, folder))) = name.zip(context.stat(&path).await?) else { return Ok(true) };
    let verdict =
        context.request(Change::Clear(Seen { at: Place { folder, name }, version })).await?;
    Ok(!matches!(verdict, Verdict::Conflict { .. }))
}
