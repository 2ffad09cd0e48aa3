//! Finds which blocks of a file the bucket lacks. A receipt is given only when there are none.
//!
//! A bucket can lose any block, so a file is archived only once every one has been looked for. To
//! commit, it is enough to look for those that a save brings.
//! A tree is walked a level at a time, so a walk takes a few of the bucket's round trips however
//! wide the file is.
//!
//! Only a few walks at once are wide. The rest creep on meanwhile, which is enough for a small file.
//! Whatever is seen after a walk was asked for counts for it, so saves of one file share lookups.

mod brought;
mod reading;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rushes_format::{BlockId, BlockKind, MAX_HEIGHT, VerifiedBlock};
use rushes_wire::Due;
use tokio::sync::Semaphore;

use crate::Bucket;
use crate::protocol::{MAX_IDS, Rigour, SurveyId};
pub use brought::{Brought, brought};
pub(crate) use reading::Readings;

/// Every walk has these, so that a huge file's never holds up a small one's.
const OWN_REQUESTS_AT_ONCE: usize = 8;
/// For a wide walk.
const REQUESTS_AT_ONCE: usize = 128;
pub(crate) const MAX_WIDE_WALKS: usize = 4;
/// A movie with much sound has an index block for each frame, and this is a day of them.
const MAX_INDEXES_WALKED: usize = 1 << 21;
/// About a terabyte of blocks, for all surveys together.
const FINDINGS_REMEMBERED: usize = 1 << 20;

/// How long a version that committed on a quick receipt waits for its walk, unless someone asks. One
/// walk then serves all the versions since, so a file costs some forty lookups a second at most,
/// however often it is saved, and one that grows steadily costs in proportion to its length.
pub fn archiving_delay(size_bytes: u64) -> Duration {
    const BYTES_PER_S: f64 = (32 << 20) as f64;
    const MIN: Duration = Duration::from_secs(5);
    const MAX: Duration = Duration::from_hours(6);
    Duration::from_secs_f64(size_bytes as f64 / BYTES_PER_S).clamp(MIN, MAX)
}

/// What each survey has found so far. Forgetting costs only another look.
pub(crate) struct Surveys(Cache<(SurveyKey, Finding), ()>);

/// With its epoch, the collector's list, and whether it is thorough.
type SurveyKey = (SurveyId, u64, u64, bool);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Finding {
    Block(BlockId),
    Tree(BlockId),
}

#[derive(Clone, Copy)]
pub(crate) struct Survey<'a>(&'a Surveys, SurveyKey);

impl Surveys {
    pub fn new() -> Self {
        Self(Cache::new(FINDINGS_REMEMBERED))
    }

    pub fn get(&self, id: SurveyId, epoch: u64, list: u64, rigour: Rigour) -> Survey<'_> {
        Survey(self, (id, epoch, list, rigour == Rigour::Sound))
    }
}

struct Walk<'a> {
    bucket: &'a Bucket,
    survey: Option<Survey<'a>>,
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
pub(crate) async fn missing(
    bucket: &Bucket,
    root: BlockId,
    rigour: Rigour,
    survey: Option<Survey<'_>>,
) -> Result<Vec<BlockId>> {
    let asked_at = Some(Instant::now());
    let missing = if rigour == Rigour::Sound {
        // It can take hours, so it takes no turn from saves.
        let room = Semaphore::new(REQUESTS_AT_ONCE);
        let walk = Walk { is_thorough: true, room, survey, ..Walk::new(bucket, asked_at) };
        let missing = walk.missing(root).await?;
        // A loss is worth more to know than a block that could not be checked.
        match walk.unread.into_inner() {
            Some(error) if missing.is_empty() => return Err(error),
            _ => missing,
        }
    } else {
        // A file that is being archived is asked about often, and memory can say that it is not in.
        let [by_memory, afresh] =
            [None, asked_at].map(|since| Walk { survey, ..Walk::new(bucket, since) });
        let missing = by_memory.widening(by_memory.missing_with(rigour, root)).await?;
        match missing.is_empty() {
            true => afresh.widening(afresh.missing_with(rigour, root)).await?,
            false if rigour == Rigour::Sought => missing,
            false => return Ok(missing),
        }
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
            survey: None,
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

    async fn missing_with(&self, rigour: Rigour, root: BlockId) -> Result<Vec<BlockId>> {
        let Rigour::BroughtTo(base) = rigour else { return self.missing(root).await };
        let Brought { blocks, unopened } =
            brought(root, Some(base), |id| self.bucket.children(id, None)).await?;
        let missing = BTreeSet::from_iter(self.lacking(blocks).await?.into_iter().chain(unopened));
        Ok(missing.into_iter().take(MAX_IDS).collect())
    }

    /// Runs `look`, unless this walk's survey has found the block, or is about to.
    async fn once(&self, id: BlockId, look: impl Future<Output = Result<bool>>) -> Result<bool> {
        let Some(Survey(all, key)) = self.survey else { return look.await };
        let Err(claim) = all.0.get_value_or_guard_async(&(key, Finding::Block(id))).await else {
            return Ok(true);
        };
        let is_found = look.await?;
        if is_found {
            let _ = claim.insert(());
        }
        Ok(is_found)
    }

    fn has_cleared(&self, tree: BlockId) -> bool {
        self.survey.is_some_and(|Survey(all, key)| all.0.get(&(key, Finding::Tree(tree))).is_some())
    }

    /// What lies under a missing index block cannot be seen.
    async fn missing(&self, root: BlockId) -> Result<Vec<BlockId>> {
        // A file may repeat one subtree any number of times.
        let (mut reached, mut next) = (HashSet::from([root]), vec![root]);
        let (mut depth, mut missing) = (0, Vec::new());
        while !next.is_empty() && missing.len() < MAX_IDS {
            ensure!(depth <= MAX_HEIGHT, "the tree under block {root} is too deep");
            next.retain(|id| !self.has_cleared(*id));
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
        let is_whole = missing.is_empty() && self.since.is_some() && self.unread.lock().is_none();
        if let Some(Survey(all, key)) = self.survey.filter(|_| is_whole) {
            reached.into_iter().for_each(|id| all.0.insert((key, Finding::Tree(id)), ()));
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
                true => self.is_sound(id, &mut None).await? != Some(false),
                false => self.once(id, Box::pin(self.bucket.has(id, self.since))).await?,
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

    /// `None` if it cannot be read, in a bucket that is otherwise there. Leaves what it reads in `read`.
    async fn is_sound(
        &self,
        id: BlockId,
        read: &mut Option<VerifiedBlock>,
    ) -> Result<Option<bool>> {
        let look = async {
            *read = Box::pin(self.bucket.get_settled(id, Due::Repair)).await?;
            Ok(read.is_some())
        };
        match self.once(id, look).await {
            Ok(is_sound) => Ok(Some(is_sound)),
            Err(error) if self.bucket.is_away() => Err(error),
            Err(error) => {
                self.unread.lock().get_or_insert(error);
                Ok(None)
            }
        }
    }

    async fn open(&self, id: BlockId) -> Result<Opened> {
        let room = self.room.acquire().await?;
        let mut read = None;
        let look = async { Ok(self.bucket.children(id, self.since).await?.is_some()) };
        let is_found = match self.is_thorough {
            true => self.is_sound(id, &mut read).await?,
            false => Some(self.once(id, Box::pin(look)).await?),
        };
        let children = match (is_found, read) {
            (None, _) => return Ok(Opened { missing: Vec::new(), indexes: Vec::new() }),
            (Some(false), _) => None,
            (Some(true), Some(block)) => Some(block.children()?.into()),
            (Some(true), None) => self.bucket.children(id, None).await?,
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
