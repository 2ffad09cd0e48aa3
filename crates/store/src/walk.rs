//! Finds which blocks of a file the bucket lacks. A receipt is given only when there are none.
//!
//! Every block is looked for, however little of the file has changed, since a bucket can lose any.
//! A tree is walked a level at a time, so a walk takes a few of the bucket's round trips however
//! wide the file is.
//!
//! Only a few walks at once are wide. The rest creep on meanwhile, which is enough for a small file.
//! Whatever is seen after a walk was asked for counts for it, so saves of one file share lookups.

use std::collections::{BTreeMap, HashSet};
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rushes_format::{BlockId, BlockKind, MAX_HEIGHT};
use rushes_wire::Due;
use tokio::sync::Semaphore;

use crate::Bucket;
use crate::protocol::{MAX_IDS, Rigour};

/// Every walk has these, so that a huge file's never holds up a small one's.
const OWN_REQUESTS_AT_ONCE: usize = 8;
/// For a wide walk.
const REQUESTS_AT_ONCE: usize = 128;
pub(crate) const MAX_WIDE_WALKS: usize = 4;
/// A movie with much sound has an index block for each frame, and this is a day of them.
const MAX_INDEXES_WALKED: usize = 1 << 21;

struct Walk<'a> {
    bucket: &'a Bucket,
    /// Reads and hashes every block, and believes nothing that is remembered.
    is_thorough: bool,
    /// A block that was last seen before then is looked for again.
    since: Option<Instant>,
    room: Semaphore,
    /// Why a thorough walk has passed over a block.
    unread: Mutex<Option<anyhow::Error>>,
}

/// What was found in one index block, before looking into the index blocks that it names.
struct Opened {
    missing: Vec<BlockId>,
    indexes: Vec<BlockId>,
}

/// Up to [`MAX_IDS`] missing blocks. If there are none, the bucket itself has just said so.
pub async fn missing(bucket: &Bucket, root: BlockId, rigour: Rigour) -> Result<Vec<BlockId>> {
    let asked_at = Some(Instant::now());
    let missing = if rigour == Rigour::Sound {
        // It can take hours, so it takes no turn from saves.
        let room = Semaphore::new(REQUESTS_AT_ONCE);
        let walk = Walk { is_thorough: true, room, ..Walk::new(bucket, asked_at) };
        let missing = walk.missing(root).await?;
        // A loss is worth more to know than a block that could not be checked.
        match walk.unread.into_inner() {
            Some(error) if missing.is_empty() => return Err(error),
            _ => missing,
        }
    } else {
        // A file that is being archived is asked about often, and memory can say that it is not in.
        let [by_memory, afresh] = [None, asked_at].map(|since| Walk::new(bucket, since));
        let missing = by_memory.widening(by_memory.missing(root)).await?;
        if !missing.is_empty() {
            return Ok(missing);
        }
        afresh.widening(afresh.missing(root)).await?
    };
    bucket.confirm().await?;
    if !missing.is_empty() {
        bucket.handle_lost(&missing);
    }
    Ok(missing)
}

/// Which of `ids` the bucket lacks, in the order given.
pub async fn lacking(bucket: &Bucket, ids: Vec<BlockId>) -> Result<Vec<BlockId>> {
    let walk = Walk::new(bucket, Some(Instant::now()));
    walk.widening(walk.lacking(ids)).await
}

impl<'a> Walk<'a> {
    fn new(bucket: &'a Bucket, since: Option<Instant>) -> Self {
        Self {
            bucket,
            is_thorough: false,
            since,
            room: Semaphore::new(OWN_REQUESTS_AT_ONCE),
            unread: Mutex::default(),
        }
    }

    /// Makes this a wide walk, once its turn has come, for the rest of `work`.
    async fn widening<T>(&self, work: impl Future<Output = T>) -> T {
        let widen = async {
            let _turn = self.bucket.wide_walks.acquire().await;
            self.room.add_permits(REQUESTS_AT_ONCE - OWN_REQUESTS_AT_ONCE);
            std::future::pending().await
        };
        tokio::select! {
            biased;
            done = work => done,
            never = widen => never,
        }
    }

    /// What lies under a missing index block cannot be seen.
    async fn missing(&self, root: BlockId) -> Result<Vec<BlockId>> {
        // A file may repeat one subtree any number of times.
        let (mut reached, mut next) = (HashSet::from([root]), vec![root]);
        let (mut depth, mut missing) = (0, Vec::new());
        while !next.is_empty() && missing.len() < MAX_IDS {
            ensure!(depth <= MAX_HEIGHT, "the tree under block {root} is too deep");
            let open = |id| self.open(id);
            let mut opening =
                stream::iter(std::mem::take(&mut next)).map(open).buffered(REQUESTS_AT_ONCE);
            while missing.len() < MAX_IDS
                && let Some(opened) = opening.try_next().await?
            {
                next.extend(opened.indexes.iter().filter(|index| reached.insert(**index)));
                ensure!(reached.len() <= MAX_INDEXES_WALKED, "the file has too many blocks");
                missing.extend(&opened.missing);
            }
            depth += 1;
        }
        missing.truncate(MAX_IDS);
        Ok(missing)
    }

    async fn lacking(&self, ids: Vec<BlockId>) -> Result<Vec<BlockId>> {
        let is_unsure =
            |id: &BlockId| self.is_thorough || self.bucket.recall(*id, self.since) != Some(true);
        let check = |(place, id)| async move {
            let _room = self.room.acquire().await?;
            let has = match self.is_thorough {
                true => self.is_sound(id).await? != Some(false),
                false => Box::pin(self.bucket.has(id, self.since)).await?,
            };
            anyhow::Ok((!has).then_some((place, id)))
        };
        let unsure: Vec<_> = ids.into_iter().filter(is_unsure).collect();
        // One that is slow must not hold up those behind it.
        let checked =
            stream::iter(unsure).enumerate().map(check).buffer_unordered(REQUESTS_AT_ONCE);
        let lacking: BTreeMap<_, _> =
            checked.try_filter_map(async |it| Ok(it)).try_collect().await?;
        Ok(lacking.into_values().collect())
    }

    /// `None` if it cannot be read, in a bucket that is otherwise there.
    async fn is_sound(&self, id: BlockId) -> Result<Option<bool>> {
        match Box::pin(self.bucket.get_settled(id, Due::Repair)).await {
            Ok(block) => Ok(Some(block.is_some())),
            Err(error) if self.bucket.is_away() => Err(error),
            Err(error) => {
                self.unread.lock().get_or_insert(error);
                Ok(None)
            }
        }
    }

    async fn open(&self, id: BlockId) -> Result<Opened> {
        let room = self.room.acquire().await?;
        let is_sound = if self.is_thorough { self.is_sound(id).await? } else { Some(true) };
        let children = match is_sound {
            None => return Ok(Opened { missing: Vec::new(), indexes: Vec::new() }),
            Some(false) => None,
            Some(true) => self.bucket.children(id, self.since).await?,
        };
        drop(room);
        let Some(children) = children else {
            return Ok(Opened { missing: vec![id], indexes: Vec::new() });
        };
        let of_kind = |kind| -> Vec<BlockId> {
            let mut seen = HashSet::new();
            let ids = children.iter().filter(|child| child.kind == kind).map(|child| child.id);
            ids.filter(|id| seen.insert(*id)).collect()
        };
        Ok(Opened {
            missing: self.lacking(of_kind(BlockKind::Data)).await?,
            indexes: of_kind(BlockKind::Index),
        })
    }
}
