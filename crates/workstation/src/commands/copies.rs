//! `rushes copies`: asks the office, and the store, who really holds a path's blocks.

use std::collections::BTreeSet;

use anyhow::Context as _;
use futures::{StreamExt, TryStreamExt, stream};
use rushes_format::cut::ALWAYS_INLINE_BYTES;
use rushes_wire::Due;

use super::{Context, sync};
use crate::ask;
use crate::control::reports::Copies;
use crate::scopes::walk;

const FILES_AT_ONCE: usize = 32;

pub(super) async fn copies(context: &Context<'_>) -> anyhow::Result<Copies> {
    sync::settle(context).await;
    let parts = context.parts;
    context.report("listing it");
    let (top, _) =
        context.stat(&context.path).await?.context("it does not exist on the shared drive")?;
    let contents = walk(parts, top, drop).await?;
    // Finding a file's blocks brings its root here, so roots are counted before that.
    context.report("asking the office");
    let roots: BTreeSet<_> = contents.files.iter().map(|(_, file)| file.root).collect();
    let mut blocks: Vec<_> = roots.iter().copied().collect();
    let mut counts = parts.swarm.lasting_copies(&blocks).await;

    let larger: Vec<_> = contents
        .files
        .iter()
        .map(|it| it.1)
        .filter(|file| file.size > ALWAYS_INLINE_BYTES)
        .collect();
    let finding = stream::iter(larger).map(|file| parts.readers.blocks(file, Due::Pinning));
    let all: BTreeSet<_> =
        finding.buffered(FILES_AT_ONCE).try_concat().await?.into_iter().collect();
    blocks.extend(all.difference(&roots));
    counts.extend(parts.swarm.lasting_copies(&blocks[roots.len()..]).await);
    let mut blocks_by_copies = [0; 4];
    counts.iter().for_each(|&count| blocks_by_copies[count.min(3)] += 1);

    let archived = match parts.swarm.store().missing(&blocks).await {
        Ok(missing) => missing.is_empty(),
        Err(_) => ask::are_archived(parts, &blocks[..roots.len()]).await.unwrap_or(false),
    };
    Ok(Copies {
        files: contents.files.len() as u64,
        queued_files: contents.staged.len() as u64,
        blocks: blocks.len() as u64,
        min_copies: counts.iter().min().map_or(0, |&count| count as u64),
        blocks_by_copies,
        archived: archived && contents.staged.is_empty(),
    })
}
