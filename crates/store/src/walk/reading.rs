//! Reads and hashes the blocks of a file that have not been read lately.
//!
//! A copy or an edit inherits blocks that may have rotted since they were stored, and a lookup does
//! not show that. Having written a block is no evidence either, as a disk can take a write badly.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use rushes_format::{BlockId, BlockKind, MAX_HEIGHT};
use rushes_wire::Due;
use tokio::sync::Semaphore;

use super::MAX_INDEXES_WALKED;
use crate::Bucket;
use crate::protocol::MAX_IDS;

/// A file that is edited all day is read once.
const READ_BELIEVED: Duration = Duration::from_hours(24);
/// About a terabyte of blocks. Forgetting costs only another read.
const READS_REMEMBERED: usize = 1 << 20;
/// For each file, and for all those together that no save is waiting for.
const READS_AT_ONCE: usize = 32;

pub(crate) struct Readings {
    read_at: Cache<BlockId, Instant>,
    room: Semaphore,
}

impl Readings {
    pub fn new() -> Self {
        Self { read_at: Cache::new(READS_REMEMBERED), room: Semaphore::new(READS_AT_ONCE) }
    }

    /// Up to [`MAX_IDS`] blocks that are damaged or absent. Fails at the first that cannot be read.
    pub async fn unsound(&self, bucket: &Bucket, root: BlockId, due: Due) -> Result<Vec<BlockId>> {
        let (mut reached, mut next, mut unsound) = (HashSet::from([root]), vec![(root, 0)], vec![]);
        while let Some((index, depth)) = next.pop().filter(|_| unsound.len() < MAX_IDS) {
            ensure!(depth <= MAX_HEIGHT, "the tree under block {root} is too deep");
            let children = match self.is_sound(bucket, index, due).await? {
                true => bucket.children(index, None).await?,
                false => None,
            };
            let Some(children) = children else {
                unsound.push(index);
                continue;
            };
            let ids = HashSet::<_>::from_iter(children.iter().map(|it| it.id));
            let check = |id| async move {
                anyhow::Ok((!self.is_sound(bucket, id, due).await?).then_some(id))
            };
            let checked = stream::iter(ids).map(check).buffer_unordered(READS_AT_ONCE);
            let faulty: HashSet<_> =
                checked.try_filter_map(async |it| Ok(it)).try_collect().await?;
            let indexes = children.iter().filter(|it| it.kind == BlockKind::Index).map(|it| it.id);
            let indexes = indexes.filter(|id| !faulty.contains(id) && reached.insert(*id));
            next.extend(indexes.map(|id| (id, depth + 1)));
            ensure!(reached.len() <= MAX_INDEXES_WALKED, "the file has too many blocks");
            unsound.extend(faulty);
        }
        unsound.truncate(MAX_IDS);
        Ok(unsound)
    }

    /// Those who ask at once share one read.
    async fn is_sound(&self, bucket: &Bucket, id: BlockId, due: Due) -> Result<bool> {
        if bucket.recall(id, None) == Some(false) {
            return Ok(false);
        }
        self.read_at.remove_if(&id, |at| at.elapsed() > READ_BELIEVED || bucket.is_damaged(id));
        if self.read_at.contains_key(&id) {
            return Ok(true);
        }
        let _room = if due == Due::Repair { Some(self.room.acquire().await?) } else { None };
        let Err(claim) = self.read_at.get_value_or_guard_async(&id).await else { return Ok(true) };
        let began = Instant::now();
        let is_sound = Box::pin(bucket.get_settled(id, due)).await?.is_some();
        if is_sound {
            let _ = claim.insert(began);
        }
        Ok(is_sound)
    }
}
