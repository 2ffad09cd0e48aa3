//! Finds which blocks of a file the bucket lacks. A receipt is given only when there are none.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rushes_format::{BlockId, BlockKind, Child, MAX_HEIGHT};

use crate::Bucket;
use crate::protocol::MAX_IDS;

/// Hides the latency of S3.
const CHECKS_AT_ONCE: usize = 64;
/// Marking a subtree costs a synced write, which pays only if it saves this many checks.
const MIN_MARKED_CHILDREN: usize = 32;
/// A 64 TB file.
const MAX_INDEXES_WALKED: usize = 1 << 18;

/// Up to [`MAX_IDS`] missing blocks. What lies under a missing index block cannot be seen.
pub async fn missing(bucket: &Bucket, root: BlockId, thorough: bool) -> Result<Vec<BlockId>> {
    let mut walk = Walk { bucket, thorough, whole: HashSet::new(), missing: Vec::new() };
    walk.subtree(root, 0).await?;
    walk.missing.truncate(MAX_IDS);
    Ok(walk.missing)
}

/// Which of `ids` the bucket lacks, in the order given.
pub async fn lacking(bucket: &Bucket, ids: Vec<BlockId>, thorough: bool) -> Result<Vec<BlockId>> {
    let check = |id| async move {
        let has = if thorough { bucket.has_sound(id).await? } else { bucket.has(id).await? };
        Ok((!has).then_some(id))
    };
    let checked = stream::iter(ids).map(check).buffered(CHECKS_AT_ONCE);
    checked.try_filter_map(async |id| Ok(id)).try_collect().await
}

struct Walk<'a> {
    bucket: &'a Bucket,
    thorough: bool,
    /// A file may repeat one subtree any number of times.
    whole: HashSet<BlockId>,
    missing: Vec<BlockId>,
}

impl Walk<'_> {
    async fn subtree(&mut self, id: BlockId, depth: u8) -> Result<()> {
        ensure!(depth <= MAX_HEIGHT, "the tree under block {id} is too deep");
        ensure!(self.whole.len() <= MAX_INDEXES_WALKED, "the file has too many blocks");
        let may_be_marked = depth > 0 && !self.thorough;
        if self.missing.len() >= MAX_IDS
            || self.whole.contains(&id)
            || may_be_marked && self.bucket.is_whole(id).await?
        {
            return Ok(());
        }
        let Some(block) = self.bucket.get(id).await?.filter(|_| self.bucket.is_settled(id)) else {
            self.missing.push(id);
            return Ok(());
        };
        let missing_before = self.missing.len();
        let children = block.children()?;
        let of_kind = |kind| children.iter().filter(move |child: &&Child| child.kind == kind);
        let data = of_kind(BlockKind::Data).map(|child| child.id).collect();
        self.missing.extend(lacking(self.bucket, data, self.thorough).await?);
        for index in of_kind(BlockKind::Index).map(|child| child.id).collect::<Vec<_>>() {
            Box::pin(self.subtree(index, depth + 1)).await?;
        }
        if self.missing.len() == missing_before {
            self.whole.insert(id);
            if may_be_marked && children.len() >= MIN_MARKED_CHILDREN {
                self.bucket.mark_whole(id).await?;
            }
        }
        Ok(())
    }
}
