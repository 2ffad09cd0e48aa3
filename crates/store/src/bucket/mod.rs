//! Where the blocks rest, and what this store remembers of them so that it seldom has to ask.
//!
//! ```text
//! v1/id                 a random name for this bucket
//! v1/blocks/ab/abcd…    one sealed block, under its id
//! v1/stamps/ab/abcd…    empty: tells the bucket from an older copy of it
//! v1/objects/NAME       the hub's backups
//! v1/log/…              the hub's log
//! v1/reserve            in a folder: room that is kept for the log
//! v1/probe              empty: shows whether an object can be created only once
//! ```
//!
//! A bucket can lose what it held. So memory may say that a block is lacking, or spare a request
//! while a file is incomplete, but whoever is told that a block is here is told by the bucket.

mod claim;
mod flow;
mod folder;
mod health;
mod log;
mod objects;
mod records;
mod requests;
mod s3;
mod stamps;
mod window;
mod writes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
pub use claim::Claim;
use folder::Unreadable;
use object_store::path::Path;
pub(crate) use objects::Ailing;
pub use objects::Backend;
use objects::{Depth, Objects, Outside};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use records::Records;
use rushes_format::{BlockId, BlockKind, Child, VerifiedBlock};
use rushes_wire::Due;
pub use s3::{S3Keys, S3Settings};
pub use stamps::{OlderCopy, Stamp, StampFile};
use tokio::sync::{Semaphore, broadcast, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use writes::Writes;

use crate::{Hindrance, HindranceKind};

/// A terabyte of blocks.
const BLOCKS_REMEMBERED: usize = 1 << 20;
const MAX_DAMAGED_REMEMBERED: usize = 100_000;
/// Stores tell each other what they store. This covers one that cannot, and a restore by hand.
const ABSENCE_BELIEVED: Duration = Duration::from_secs(60);
/// One upload or read answers for the block's other holders, who offer it within seconds.
const HASH_BELIEVED: Duration = Duration::from_secs(60);
/// An offer waits this long for the bucket's own copy. Then the block is sent, which is always safe.
const READ_BACK_PATIENCE: Duration = Duration::from_secs(3);
const HASHES_REMEMBERED: usize = 1 << 16;
const MAX_UNHEARD_ARRIVALS: usize = 8192;
const MAX_OBJECT_NAME_BYTES: usize = 200;
/// After a write has failed, offers are refused for this long, so that no uplink is filled in vain.
const WRITE_REST: Duration = Duration::from_secs(1);

/// A block has reached the bucket.
#[derive(Clone, Copy)]
pub(crate) enum Arrival {
    Here(BlockId),
    ThroughSibling(BlockId),
    /// Any may have.
    Unknown,
}

pub struct Bucket {
    objects: Arc<Objects>,
    /// When each was last seen to be on stable storage.
    present: Cache<BlockId, Instant>,
    /// How each looked when it was written, read or first found. One that has changed is read again.
    outsides: Cache<BlockId, Outside>,
    /// When each was last written, or read from the bucket's own disk and found sound.
    hashed_at: Cache<BlockId, Instant>,
    absent_since: Cache<BlockId, Instant>,
    /// Those of which a reader found no sound copy.
    damaged: Mutex<BTreeSet<BlockId>>,
    children: Cache<BlockId, Arc<[Child]>, ByChildren>,
    writes: Writes,
    records: Arc<Records>,
    arrivals: broadcast::Sender<Arrival>,
    pub(crate) wide_walks: Semaphore,
    _watching: AbortOnDropHandle<()>,
}

#[derive(Clone)]
struct ByChildren;

impl Weighter<BlockId, Arc<[Child]>> for ByChildren {
    fn weight(&self, _: &BlockId, children: &Arc<[Child]>) -> u64 {
        // The entry itself is as large as a few children.
        children.len() as u64 + 4
    }
}

impl Bucket {
    /// Fails unless the bucket can be read, and written if it is new.
    pub async fn open(backend: &Backend) -> Result<Self> {
        Self::open_stamped(backend, None).await
    }

    /// Also fails if it is a copy that lacks the stamp in `stamp_file`. With one, the bucket vouches
    /// for nothing until its [`Claim`] has been told what the hub has.
    pub async fn open_stamped(backend: &Backend, stamp_file: Option<StampFile>) -> Result<Self> {
        Ok(Self::over(Objects::open(backend, stamp_file, true).await?))
    }

    /// For reading: it makes nothing, and fails if there is no bucket there.
    pub async fn open_existing(backend: &Backend) -> Result<Self> {
        Ok(Self::over(Objects::open(backend, None, false).await?))
    }

    fn over(objects: Objects) -> Self {
        let objects = Arc::new(objects);
        let records = Arc::<Records>::default();
        let (watched, kept) = (objects.clone(), records.clone());
        let watching = tokio::spawn(async move { kept.keep(&watched).await });
        Self {
            objects,
            present: Cache::new(BLOCKS_REMEMBERED),
            outsides: Cache::new(BLOCKS_REMEMBERED),
            hashed_at: Cache::new(HASHES_REMEMBERED),
            absent_since: Cache::new(BLOCKS_REMEMBERED),
            damaged: Mutex::default(),
            children: Cache::with_weighter(4096, BLOCKS_REMEMBERED as u64, ByChildren),
            writes: Writes::default(),
            records,
            arrivals: broadcast::Sender::new(MAX_UNHEARD_ARRIVALS),
            wide_walks: Semaphore::new(crate::walk::MAX_WIDE_WALKS),
            _watching: AbortOnDropHandle::new(watching),
        }
    }

    /// The same for every store over this bucket, and different for any other bucket.
    pub fn id(&self) -> &str {
        self.objects.id()
    }

    pub fn claim(&self) -> Claim {
        Claim(self.objects.clone())
    }

    /// Says what is wrong with the bucket, whenever it is asked.
    pub fn trouble(&self) -> impl Fn() -> Option<String> + use<> {
        let objects = self.objects.clone();
        move || objects.health.trouble.borrow().clone().or_else(|| objects.impairment())
    }

    pub(crate) fn complaint(&self) -> Option<String> {
        self.objects.complaint()
    }

    pub(crate) fn is_away(&self) -> bool {
        self.objects.is_away()
    }

    pub(crate) fn is_impaired(&self) -> bool {
        self.objects.impairment().is_some()
    }

    /// Fails unless what has been found so far was found in the studio's bucket.
    pub(crate) async fn confirm(&self) -> Result<()> {
        self.objects.confirm().await
    }

    /// What a receipt must carry. Ask before vouching for any block, and [`Self::confirm`] afterwards.
    pub(crate) async fn epoch(&self) -> Result<u64> {
        self.objects.epoch().await
    }

    /// Fails if a write has only just done so.
    pub(crate) fn check_writable(&self) -> Result<()> {
        let failure = self.objects.health.writing.failure_within(WRITE_REST);
        failure.map_or(Ok(()), |cause| Err(anyhow::Error::new(cause).context(Ailing)))
    }

    /// Within the last few seconds.
    pub(crate) fn has_failed_to_write(&self) -> bool {
        self.objects.health.writing.failure_within(flow::FAILURE_REMEMBERED).is_some()
    }

    pub(crate) fn stamp(&self) -> Option<Stamp> {
        self.objects.stamps.own.get()
    }

    pub(crate) fn handle_sibling_stamp(&self, address: &str, stamp: Option<Stamp>) {
        if self.objects.stamps.handle_sibling(address, stamp) {
            self.records.has_heard_stamp.notify_one();
        }
    }

    pub(crate) fn lead_time(&self) -> Duration {
        self.objects.lead_time()
    }

    /// Returns once the block is on stable storage. Replaces a damaged copy.
    /// If it becomes `unwanted` before its turn has come, it is not sent.
    pub(crate) async fn put(
        &self,
        block: &VerifiedBlock,
        urgency: watch::Receiver<Due>,
        unwanted: impl Future<Output = ()>,
    ) -> Result<()> {
        self.writes.share(block.id(), self.write(block, urgency, unwanted)).await
    }

    /// Waits for a write of this block that is under way, and returns whether there was one that worked.
    pub(crate) async fn is_being_stored(&self, id: BlockId) -> bool {
        self.writes.outcome(id).await
    }

    async fn write(
        &self,
        block: &VerifiedBlock,
        urgency: watch::Receiver<Due>,
        unwanted: impl Future<Output = ()>,
    ) -> Result<()> {
        self.epoch().await?;
        let id = block.id();
        let written = self.objects.write_by(urgency, &path(id), block.bytes(), unwanted).await;
        self.outsides.insert(id, written.with_context(|| format!("cannot store block {id}"))?);
        self.hashed_at.insert(id, Instant::now());
        if let (Ok(BlockKind::Index), Ok(children)) = (block.kind(), block.children()) {
            self.children.insert(id, children.into());
        }
        self.handle_arrival(Arrival::Here(id));
        self.records.has_stored.notify_one();
        Ok(())
    }

    pub(crate) fn handle_arrival(&self, arrival: Arrival) {
        match arrival {
            Arrival::Here(id) | Arrival::ThroughSibling(id) => {
                self.record_found(id);
                self.present.insert(id, Instant::now());
            }
            Arrival::Unknown => self.absent_since.clear(),
        }
        let _ = self.arrivals.send(arrival);
    }

    pub(crate) fn arrivals(&self) -> broadcast::Receiver<Arrival> {
        self.arrivals.subscribe()
    }

    /// `None` if there is no sound copy.
    pub(crate) async fn get(
        &self,
        id: BlockId,
        urgency: watch::Receiver<Due>,
    ) -> Result<Option<VerifiedBlock>> {
        self.read(id, Depth::PageCache, urgency).await
    }

    async fn read(
        &self,
        id: BlockId,
        depth: Depth,
        urgency: watch::Receiver<Due>,
    ) -> Result<Option<VerifiedBlock>> {
        let began = Instant::now();
        let block = match self.objects.read(&path(id), depth, Some(urgency)).await {
            Ok(None) => {
                self.record_missing(id, began);
                return Ok(None);
            }
            Ok(Some(bytes)) => VerifiedBlock::verify(id, bytes).ok(),
            Err(error) if error.is::<Unreadable>() => None,
            Err(error) => {
                // Nobody knows what is wrong with it, and writing it again may well be the cure.
                if Hindrance::of(&error).kind == HindranceKind::Unknown
                    && !self.objects.is_folder()
                    && !self.is_away()
                {
                    self.ask_offices_for(id);
                }
                return Err(error);
            }
        };
        if block.is_some() {
            self.record_found(id);
        } else {
            tracing::error!(%id, "a stored block is damaged; asking the offices for a copy");
            metrics::counter!("rushes_store_damaged_blocks_total").increment(1);
            self.handle_lost(&[id]);
        }
        Ok(block)
    }

    /// What [`Self::has`] would say, if that takes no request.
    pub(crate) fn recall(&self, id: BlockId, since: Option<Instant>) -> Option<bool> {
        match self.present.get(&id) {
            Some(seen_at) => (Some(seen_at) >= since).then_some(true),
            None => self
                .absent_since
                .get(&id)
                .filter(|at| at.elapsed() < ABSENCE_BELIEVED)
                .map(|_| false),
        }
    }

    /// Whether the block is on stable storage and not known to be damaged. If it was last seen
    /// before `since`, it is looked for again.
    pub(crate) async fn has(&self, id: BlockId, since: Option<Instant>) -> Result<bool> {
        match self.recall(id, since) {
            Some(known) => Ok(known),
            None if self.is_damaged(id) => Ok(self.get_settled(id, Due::Save).await?.is_some()),
            None => self.look_up(id, |bytes| bytes > 0).await,
        }
    }

    /// Whether a machine that offers this block, perhaps its last other copy, need not send it.
    /// The bucket's copy may have rotted unnoticed, so it must have matched its hash since the
    /// machine got its own.
    pub(crate) async fn has_sound(
        &self,
        id: BlockId,
        bytes: u64,
        held_for: Duration,
    ) -> Result<bool> {
        let is_fresh = |at: Instant| at.elapsed() < held_for.min(HASH_BELIEVED);
        self.epoch().await?;
        let is_sound = match self.recall(id, None) {
            _ if self.is_damaged(id) => false,
            Some(false) => false,
            _ if !self.look_up(id, |found| found == bytes).await? => false,
            _ if self.hashed_at.get(&id).is_some_and(is_fresh) => {
                // S3 charges for reads.
                !self.objects.is_folder()
                    || self.get(id, watch::channel(Due::Save).1).await?.is_some()
            }
            // One that cannot be read is best written again.
            _ => matches!(
                timeout(READ_BACK_PATIENCE, self.get_settled(id, Due::Save)).await,
                Ok(Ok(Some(_)))
            ),
        };
        if is_sound {
            self.confirm().await?;
        }
        Ok(is_sound)
    }

    /// Like [`Self::get`], and the block is on stable storage.
    pub(crate) async fn get_settled(&self, id: BlockId, due: Due) -> Result<Option<VerifiedBlock>> {
        let (began, block) =
            (Instant::now(), self.read(id, Depth::Disk, watch::channel(due).1).await?);
        if self.record_lookup(id, block.is_some()).await? {
            self.hashed_at.insert(id, began);
        }
        Ok(block)
    }

    /// What an index block names, or `None` unless the bucket [`Self::has`] it.
    pub(crate) async fn children(
        &self,
        id: BlockId,
        since: Option<Instant>,
    ) -> Result<Option<Arc<[Child]>>> {
        match (self.recall(id, since), self.children.get(&id)) {
            (Some(false), _) => Ok(None),
            (_, Some(children)) => Ok(self.has(id, since).await?.then_some(children)),
            _ => {
                let Some(block) = self.get_settled(id, Due::Save).await? else { return Ok(None) };
                let children: Arc<[Child]> = block.children()?.into();
                self.children.insert(id, children.clone());
                Ok(Some(children))
            }
        }
    }

    async fn look_up(&self, id: BlockId, is_right: impl Fn(u64) -> bool) -> Result<bool> {
        let began = Instant::now();
        let found = match self.objects.look_up(&path(id)).await {
            Err(error) if error.is::<Unreadable>() => None,
            found => found?,
        };
        let Some(outside) = found.filter(|it| is_right(it.bytes)) else {
            self.record_missing(id, began);
            return self.record_lookup(id, false).await;
        };
        let has_changed = self.outsides.get(&id).is_some_and(|known| known != outside);
        if has_changed && Box::pin(self.get_settled(id, Due::Save)).await?.is_none() {
            return Ok(false);
        }
        self.outsides.insert(id, outside);
        self.record_lookup(id, true).await
    }

    async fn record_lookup(&self, id: BlockId, is_found: bool) -> Result<bool> {
        if !is_found {
            self.absent_since.insert(id, Instant::now());
            return Ok(false);
        } else if !self.present.contains_key(&id) {
            self.objects.settle(&path(id)).await?;
        }
        self.present.insert(id, Instant::now());
        Ok(true)
    }

    /// A write that ended after the search `began` is newer news than the search's.
    fn record_missing(&self, id: BlockId, began: Instant) {
        if self.present.get(&id).is_some_and(|seen_at| seen_at < began) {
            tracing::error!(%id, "a stored block is gone; asking the offices for a copy");
            self.handle_lost(&[id]);
        }
    }

    /// The bucket lacks blocks that it had, or may have had. Offices are asked for them.
    pub(crate) fn handle_lost(&self, ids: &[BlockId]) {
        for &id in ids {
            self.present.remove(&id);
            self.ask_offices_for(id);
        }
    }

    fn record_found(&self, id: BlockId) {
        self.damaged.lock().remove(&id);
        self.absent_since.remove(&id);
    }

    pub(crate) fn ask_offices_for(&self, id: BlockId) {
        let mut damaged = self.damaged.lock();
        if damaged.len() < MAX_DAMAGED_REMEMBERED {
            damaged.insert(id);
        }
    }

    pub(crate) fn is_damaged(&self, id: BlockId) -> bool {
        self.damaged.lock().contains(&id)
    }

    /// Up to `limit` blocks that need a sound copy, from a random place so that each gets a turn.
    pub(crate) fn damaged(&self, limit: usize) -> Vec<BlockId> {
        let (damaged, from) = (self.damaged.lock(), BlockId(rand::random()));
        damaged.range(from..).chain(damaged.range(..from)).take(limit).copied().collect()
    }

    pub async fn put_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        ensure!(bytes.len() <= crate::MAX_OBJECT_BYTES, "{name} is too large");
        self.objects.write(&object_path(name)?, &bytes).await.map(drop)
    }

    /// What an object gives that twice cannot be read. No seal will pass it.
    pub const UNREADABLE: &[u8] = b"unreadable";

    pub async fn get_object(&self, name: &str) -> Result<Option<Bytes>> {
        let bytes = self.read_or_pass_over(&object_path(name)?).await?;
        self.confirm().await.map(|()| bytes)
    }

    /// One object that a healthy bucket will not give must not stop the hub from using the others.
    async fn read_or_pass_over(&self, path: &Path) -> Result<Option<Bytes>> {
        match self.read_twice(path).await {
            Err(error) if Hindrance::of(&error).kind != HindranceKind::Slow && !self.is_away() => {
                tracing::error!("the bucket will not give its {path}: {error:#}");
                self.confirm().await.map(|()| Some(Bytes::from_static(Self::UNREADABLE)))
            }
            read => read,
        }
    }

    async fn read_twice(&self, path: &Path) -> Result<Option<Bytes>> {
        let read = |depth| self.objects.read(path, depth, None);
        let read = match read(Depth::PageCache).await {
            Err(error) if error.is::<Unreadable>() => read(Depth::Disk).await,
            read => read,
        };
        match read {
            Err(error) if error.is::<Unreadable>() => {
                tracing::error!("the bucket's {path} cannot be read: {error:#}");
                Ok(Some(Bytes::from_static(Self::UNREADABLE)))
            }
            read => read,
        }
    }

    /// The names that start with `prefix`, sorted.
    pub async fn list_objects(&self, prefix: &str) -> Result<Vec<String>> {
        // A listing starts after its offset, and the prefix may be a name itself.
        let offset = prefix.char_indices().last().map_or("", |(last, _)| &prefix[..last]);
        let offset = format!("v1/objects/{offset}").into();
        let objects = self.objects.list(&"v1/objects".into(), &offset).await?;
        let names = objects.iter().filter_map(|object| object.location.filename());
        let names = names.filter(|name| name.starts_with(prefix));
        Ok(names.map(str::to_owned).collect::<BTreeSet<_>>().into_iter().collect())
    }
}

fn path(id: BlockId) -> Path {
    format!("v1/blocks/{:02x}/{id}", id.0[0]).into()
}

fn object_path(name: &str) -> Result<Path> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    let fits = (1..=MAX_OBJECT_NAME_BYTES).contains(&name.len()) && !name.starts_with('.');
    ensure!(is_plain && fits, "{name:?} is not an object name; use letters, digits, - _ and .");
    Ok(format!("v1/objects/{name}").into())
}
