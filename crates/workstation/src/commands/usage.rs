//! `rushes usage` and `rushes find`. The hub answers both, so no folder is listed.

use std::ffi::OsString;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use rushes_ledger::{FileId, FolderUsage, Name, Position, Query, UsageReport};

use super::{Context, sync};
use crate::ask::{self, MAX_ITEMS};

const CENSUS_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn usage(context: &Context<'_>) -> Result<(UsageReport, Vec<FolderUsage>)> {
    sync::settle(context).await;
    let folder = context.file_or_deleted().await?;
    let mut report = once_counted(context, folder).await?;
    if context.stat(&context.path).await?.is_some_and(|(it, _)| it.is_folder()) {
        let former = context.parts.hub.usage_of_former(&context.path).await?;
        former.into_iter().for_each(|it| report.usage += it.usage);
    }
    Ok((report, ask::pages(context.parts, |from| Query::Subfolders { folder, from }).await?))
}

pub(super) async fn find(context: &Context<'_>, pattern: &[u8]) -> Result<Vec<OsString>> {
    let pattern = Name::new(pattern).context("the pattern is for a name, and not for a path")?;
    sync::settle(context).await;
    let found = context.stat(&context.path).await?.filter(|(stat, _)| stat.is_folder());
    let (_, under) = found.context("no folder has that path")?;
    once_counted(context, under).await?;
    context.report("searching");
    let matches = context.parts.hub.find((under, &pattern), seen(context), MAX_ITEMS).await?;
    ensure!(matches.len() <= MAX_ITEMS, "over {MAX_ITEMS} names match; search a smaller folder");
    // With the default pattern, it lists what is under the folder.
    let own_name = context.path.0.last().filter(|_| pattern.as_bytes() != b"*");
    let pattern = rushes_ledger::NamePattern::new(&pattern)?;
    let itself = own_name.filter(|it| pattern.matches_name(it)).map(|_| &context.path);
    let paths = itself.into_iter().chain(matches.iter().map(|it| &it.path));
    Ok(paths.map(|it| context.in_mount(it).into()).collect())
}

async fn once_counted(context: &Context<'_>, file: FileId) -> Result<UsageReport> {
    loop {
        let report = context.parts.hub.usage(file, seen(context)).await?;
        if report.is_complete {
            return Ok(report);
        }
        context.report("waiting for the hub to count its files, as it does once after an upgrade");
        tokio::time::sleep(CENSUS_CHECK_INTERVAL).await;
    }
}

fn seen(context: &Context<'_>) -> Position {
    context.parts.local.peek(|drive| drive.position())
}
