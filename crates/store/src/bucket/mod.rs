//! Where the blocks rest, and what this store remembers of them so that it seldom has to ask.
//!
//! ```text
//! v1/id                 a random name for this bucket
//! v1/blocks/ab/abcd…    one sealed block, under its id
//! v1/spare/abcd…/N      the same, stored again while list N barred that name
//! v1/barred/N/…         the collector's list of names that it may delete
//! v1/ended/N            empty: a later list has replaced that one
//! v1/doomed/N-M         names whose DELETE may be on its way
//! v1/stamps/ab/abcd…    empty: tells the bucket from an older copy of it
//! v1/objects/NAME       the hub's backups
//! v1/log/…              the hub's log
//! v1/reserve            in a folder: room that is kept for the log
//! v1/probe              empty: shows whether an object can be created only once
//! ```
//!
//! A bucket can lose what it held. So memory may say that a block is lacking, or spare a request
//! while a file is incomplete, but whoever is told that a block is here is told by the bucket.

mod barring;
mod claim;
mod flow;
mod folder;
mod health;
mod last_segment;
mod latest;
mod log;
mod objects;
mod records;
mod requests;
mod s3;
mod stamps;
mod sweeping;
mod window;
mod writes;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
pub use claim::Claim;
use folder::Unreadable;
use futures::{FutureExt, TryStreamExt};
use object_store::path::Path;
pub(crate) use objects::Ailing;
pub use objects::Backend;
use objects::{Check, Depth, Objects, Outside};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use records::Records;
use rushes_format::bars::ObjectName;
use rushes_format::{BlockId, BlockKind, Child, VerifiedBlock};
use rushes_wire::Due;
pub use s3::{S3Keys, S3Settings};
pub use stamps::{OlderCopy, Stamp, StampFile};
pub use sweeping::{Listed, Sweeping};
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
/// A colleague who is waiting for a small save reads it within this time. A later read finds out if it is lost.
const JUST_SAVED_TIME: Duration = Duration::from_secs(5);
const JUST_SAVED_FILES: usize = 256;
const MAX_UNHEARD_ARRIVALS: usize = 8192;
const MAX_OBJECT_NAME_BYTES: usize = 200;
/// After a write has failed, offers are refused for this long, so that no uplink is filled in vain.
const WRITE_REST: Duration = Duration::from_secs(1);
/// A refused record of the hub's is asked for again for this long.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(15);
const REFUSAL_RETRY_DELAY: Duration = Duration::from_millis(250);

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
    /// When each was last seen to be on stable storage, and the list that did not bar it.
    present: Cache<BlockId, (Instant, u64)>,
    /// How each looked when it was written, read or first found. One that has changed is read again.
    outsides: Cache<BlockId, Outside>,
    /// When each was last written, or read from the bucket's own disk and found sound.
    hashed_at: Cache<BlockId, Instant>,
    absent_since: Cache<BlockId, Instant>,
    /// Small files that have gone to S3, oldest first.
    just_saved: Mutex<VecDeque<(Instant, VerifiedBlock)>>,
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
            just_saved: Mutex::default(),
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

    pub async fn has_blocks(&self) -> Result<bool> {
        Ok(self.objects.pages_under("v1/blocks").try_next().await?.is_some())
    }

    pub fn claim(&self) -> Claim {
        Claim(self.objects.clone())
    }

    /// Says what is wrong with the bucket, whenever it is asked.
    pub fn trouble(&self) -> impl Fn() -> Option<String> + use<> {
        let objects = self.objects.clone();
        move || objects.health.trouble.borrow().clone().or_else(|| objects.impairment())
    }

    /// Returns once the bucket is seen to delete. Meanwhile its refusal is among the complaints.
    pub async fn try_deleting(&self) {
        self.objects.try_deleting().await;
    }

    pub(crate) fn complaint(&self) -> Option<String> {
        self.objects.complaint()
    }

    pub(crate) fn is_remote(&self) -> bool {
        !self.objects.is_folder()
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
    ///
    /// If the caller `wants_receipt`, and this write has stored a whole file, it returns that receipt's epoch.
    pub(crate) async fn put(
        &self,
        block: &VerifiedBlock,
        urgency: watch::Receiver<Due>,
        unwanted: impl Future<Output = ()>,
        wants_receipt: bool,
    ) -> Result<Option<u64>> {
        let is_whole_file = wants_receipt
            && matches!(block.kind(), Ok(BlockKind::Index))
            && block.children().is_ok_and(|it| it.is_empty());
        // It is from before the check for a new list, so a round that has begun since will bar the receipt.
        let epoch = self.epoch().await?;
        let (unwanted, check) =
            (unwanted.shared(), if is_whole_file { Check::Beside } else { Check::After });
        let writing = self.vouching(|| self.write(block, urgency.clone(), unwanted.clone(), check));
        if !self.writes.share(block.id(), writing).await? {
            return Box::pin(self.confirm_stored(block.id())).await.map(|()| None);
        }
        if is_whole_file && self.is_remote() {
            let mut just_saved = self.just_saved.lock();
            just_saved.push_back((Instant::now(), block.clone()));
            if just_saved.len() > JUST_SAVED_FILES {
                just_saved.pop_front();
            }
        }
        Ok(is_whole_file.then_some(epoch))
    }

    /// For a reader only: it says nothing of what the bucket holds now.
    pub(crate) fn just_saved(&self, id: BlockId) -> Option<VerifiedBlock> {
        let all = self.just_saved.lock();
        let mut recent = all.iter().rev().take_while(|(at, _)| at.elapsed() < JUST_SAVED_TIME);
        recent.find(|(_, block)| block.id() == id).map(|(_, block)| block.clone())
    }

    /// Waits for a write of this block that is under way, and returns whether there was one that worked.
    pub(crate) async fn is_being_stored(&self, id: BlockId) -> bool {
        self.writes.outcome(id).await && Box::pin(self.confirm_stored(id)).await.is_ok()
    }

    async fn write(
        &self,
        block: &VerifiedBlock,
        urgency: watch::Receiver<Due>,
        unwanted: impl Future<Output = ()>,
        check: Check,
    ) -> Result<()> {
        self.epoch().await?;
        let (id, bars) = (block.id(), self.objects.barring.known());
        let name = ObjectName { id, spare: if bars.bars(id.into()) { bars.number } else { 0 } };
        let written =
            self.objects.write_by(urgency, &path(name), block.bytes(), unwanted, check).await;
        self.outsides.insert(id, written.with_context(|| format!("cannot store block {id}"))?);
        self.hashed_at.insert(id, Instant::now());
        if let (Ok(BlockKind::Index), Ok(children)) = (block.kind(), block.children()) {
            self.children.insert(id, children.into());
        }
        self.present.insert(id, (Instant::now(), bars.number));
        self.handle_arrival(Arrival::Here(id));
        self.objects.stamps.latest.note(id, bars.number);
        self.records.has_stored.notify_one();
        Ok(())
    }

    pub(crate) fn handle_arrival(&self, arrival: Arrival) {
        match arrival {
            Arrival::Here(id) => self.record_found(id),
            Arrival::ThroughSibling(id) => {
                self.record_found(id);
                // The news may be of any age, so it is good only until anything can be deleted.
                if self.objects.barring.number() == 0 {
                    self.present.insert(id, (Instant::now(), 0));
                }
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
        Ok(self.read_any(id.into(), Depth::PageCache, urgency).await?.map(|(_, block)| block))
    }

    /// The block under the name `first`, or else under any other, barred or not.
    async fn read_any(
        &self,
        first: ObjectName,
        depth: Depth,
        urgency: watch::Receiver<Due>,
    ) -> Result<Option<(ObjectName, VerifiedBlock)>> {
        let (id, began) = (first.id, Instant::now());
        if let Some(block) = self.read(first, depth, urgency.clone()).await? {
            return Ok(Some((first, block)));
        }
        let mut others = self.spares(id).await?;
        others.push(id.into());
        others.retain(|name| *name != first);
        for name in others {
            if let Some(block) = Box::pin(self.read(name, depth, urgency.clone())).await? {
                return Ok(Some((name, block)));
            }
        }
        self.record_missing(id, began);
        Ok(None)
    }

    async fn read(
        &self,
        name: ObjectName,
        depth: Depth,
        urgency: watch::Receiver<Due>,
    ) -> Result<Option<VerifiedBlock>> {
        let id = name.id;
        let verify = move |bytes| VerifiedBlock::verify(id, bytes).ok();
        let block = match self.objects.read(&path(name), depth, Some(urgency), verify).await {
            Ok(None) => return Ok(None),
            Ok(Some(block)) => block,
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
            self.record_damaged(id);
        }
        Ok(block)
    }

    fn seen_at(&self, id: BlockId) -> Option<Instant> {
        let (seen_at, list) = self.present.get(&id)?;
        (list == self.objects.barring.number()).then_some(seen_at)
    }

    /// What [`Self::has`] would say, if that takes no request.
    pub(crate) fn recall(&self, id: BlockId, since: Option<Instant>) -> Option<bool> {
        match self.seen_at(id) {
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
            None => self.look_up(id, None).await,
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
            _ if !self.look_up(id, Some(bytes)).await? => false,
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

    /// Like [`Self::get`], and the block is on stable storage, by a spare copy if it was barred.
    pub(crate) async fn get_settled(&self, id: BlockId, due: Due) -> Result<Option<VerifiedBlock>> {
        let (began, bars) = (Instant::now(), self.objects.barring.known());
        let spares = if bars.bars(id.into()) { self.spares(id).await? } else { Vec::new() };
        let (first, urgency) = (*spares.first().unwrap_or(&id.into()), watch::channel(due).1);
        let Some((name, block)) = self.read_any(first, Depth::Disk, urgency.clone()).await? else {
            self.absent_since.insert(id, Instant::now());
            return Ok(None);
        };
        if bars.bars(name) {
            Box::pin(self.write(&block, urgency, std::future::pending(), Check::After)).await?;
        } else {
            self.record_present(name, bars.number).await?;
            self.hashed_at.insert(id, began);
        }
        Ok(Some(block))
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

    /// A block that is on offer is nearly always new, and sending it is always safe. So that costs
    /// no search for spares.
    async fn look_up(&self, id: BlockId, offered_bytes: Option<u64>) -> Result<bool> {
        let (began, bars) = (Instant::now(), self.objects.barring.known());
        let is_right = |it: &Outside| offered_bytes.map_or(it.bytes > 0, |bytes| it.bytes == bytes);
        let (mut name, is_barred) = (id.into(), bars.bars(id.into()));
        let mut found = if is_barred { None } else { self.look_up_name(name).await? };
        if found.is_none() && (is_barred || offered_bytes.is_none()) {
            name = *self.spares(id).await?.first().unwrap_or(&name);
            if bars.bars(name) {
                return Ok(Box::pin(self.get_settled(id, Due::Save)).await?.is_some());
            } else if name.spare > 0 {
                found = self.look_up_name(name).await?;
            }
        }
        let Some(outside) = found.filter(is_right) else {
            self.record_missing(id, began);
            self.absent_since.insert(id, Instant::now());
            return Ok(false);
        };
        let has_changed = self.outsides.get(&id).is_some_and(|known| known != outside);
        if has_changed && Box::pin(self.get_settled(id, Due::Save)).await?.is_none() {
            return Ok(false);
        }
        self.outsides.insert(id, outside);
        self.record_present(name, bars.number).await.map(|()| true)
    }

    async fn look_up_name(&self, name: ObjectName) -> Result<Option<Outside>> {
        match self.objects.look_up(&path(name)).await {
            Err(error) if error.is::<Unreadable>() => Ok(None),
            found => found,
        }
    }

    async fn record_present(&self, name: ObjectName, list: u64) -> Result<()> {
        if self.seen_at(name.id).is_none() {
            self.objects.settle(&path(name)).await?;
        }
        self.present.insert(name.id, (Instant::now(), list));
        Ok(())
    }

    /// A write that ended after the search `began` is newer news than the search's.
    fn record_missing(&self, id: BlockId, began: Instant) {
        if self.seen_at(id).is_some_and(|seen_at| seen_at < began) {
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

    /// Unless it has been collected, or is about to be: their copies would only bring it back.
    pub(crate) fn ask_offices_for(&self, id: BlockId) {
        if !self.objects.barring.known().bars(id.into()) {
            self.want_sound_copy(id);
        }
    }

    fn record_damaged(&self, id: BlockId) {
        self.present.remove(&id);
        self.want_sound_copy(id);
    }

    fn want_sound_copy(&self, id: BlockId) {
        let mut damaged = self.damaged.lock();
        // Those that are beyond mending must not keep out the rest for ever.
        if damaged.insert(id) && damaged.len() > MAX_DAMAGED_REMEMBERED {
            let next = damaged.range(id..).nth(1).or(damaged.first()).copied();
            damaged.remove(&next.expect("it is full"));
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

    /// It may land late, so those names must never be written again.
    pub async fn delete_objects(&self, names: &[String]) -> Result<()> {
        let paths = names.iter().map(|name| object_path(name)).collect::<Result<_>>()?;
        self.objects.delete_for_good(paths).await
    }

    /// What an object gives that twice cannot be read. No seal will pass it.
    pub const UNREADABLE: &[u8] = b"unreadable";
    /// What one gives that is in cold storage, and may well be sound.
    pub const COLD: &[u8] = b"in cold storage";

    pub async fn get_object(&self, name: &str) -> Result<Option<Bytes>> {
        let bytes = self.read_or_pass_over(&object_path(name)?).await?;
        let unreadable = Bytes::from_static(Self::UNREADABLE);
        self.confirm()
            .await
            .map(|()| bytes.map(|it| if it == Self::COLD { unreadable } else { it }))
    }

    /// An object in cold storage must not stop the hub from using the others. Any other refusal is a
    /// failure, as it says nothing of what the bucket holds.
    async fn read_or_pass_over(&self, path: &Path) -> Result<Option<Bytes>> {
        let began = Instant::now();
        loop {
            let read = self.read_twice(path).await;
            let Some(cause) = read.as_ref().err().map(Hindrance::of) else { return read };
            if cause.kind != HindranceKind::Refused
                || self.is_away()
                || began.elapsed() > REFUSAL_PATIENCE
            {
                return read;
            } else if !cause.is_refusal_that_may_pass() {
                return self.confirm().await.map(|()| Some(Bytes::from_static(Self::COLD)));
            }
            tokio::time::sleep(REFUSAL_RETRY_DELAY).await;
        }
    }

    async fn read_twice(&self, path: &Path) -> Result<Option<Bytes>> {
        let read = |depth| self.objects.read(path, depth, None, |bytes| bytes);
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

fn path(name: ObjectName) -> Path {
    name.to_string().into()
}

fn object_path(name: &str) -> Result<Path> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    let fits = (1..=MAX_OBJECT_NAME_BYTES).contains(&name.len()) && !name.starts_with('.');
    ensure!(is_plain && fits, "{name:?} is not an object name; use letters, digits, - _ and .");
    Ok(format!("v1/objects/{name}").into())
}
