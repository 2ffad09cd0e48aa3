//! `rushes copies`: asks the office, and the store, who really holds a path's blocks.

use std::collections::BTreeSet;

use anyhow::Context as _;
use futures::{StreamExt, TryStreamExt, stream};
use rushes_wire::Priority;

use super::{Context, sync};
use crate::ask;
use crate::control::reports::Copies;
use crate::scopes::walk;

const FILES_AT_ONCE: usize = 32;

pub(super) async fn copies(context: &Context<'_>) -> anyhow::Result<Copies> {
    sync::settle(context).await;
    let parts = context.parts;
    context.report("finding its blocks");
    let (top, _) =
        context.stat(&context.path).await?.context("it does not exist on the shared drive")?;
    let contents = walk(parts, top, drop).await?;
    let finding = stream::iter(contents.files.clone())
        .map(|file| parts.readers.blocks(file, Priority::ReadAhead));
    let blocks: BTreeSet<_> =
        finding.buffered(FILES_AT_ONCE).try_concat().await?.into_iter().collect();
    let blocks: Vec<_> = blocks.into_iter().collect();

    context.report("asking the office");
    let counts = parts.swarm.copies(&blocks).await;
    let mut blocks_by_copies = [0; 4];
    counts.iter().for_each(|&count| blocks_by_copies[count.min(3)] += 1);

    let roots: Vec<_> = contents.files.iter().map(|file| file.root).collect();
    let archived = match parts.swarm.store().missing(&blocks).await {
        Ok(missing) => missing.is_empty(),
        Err(_) => ask::are_archived(parts, &roots).await.unwrap_or(false),
    };
    Ok(Copies {
        files: contents.files.len() as u64,
        queued_files: contents.staged_files,
        blocks: blocks.len() as u64,
        min_copies: counts.iter().min().map_or(0, |&count| count as u64),
        blocks_by_copies,
        archived: archived && contents.staged_files == 0,
    })
}
