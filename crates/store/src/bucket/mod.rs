//! Where the blocks rest, and what this store remembers of them so that it seldom has to ask.
//!
//! ```text
//! v1/id                 a random name for this bucket
//! v1/blocks/ab/abcd…    one sealed block, under its id
//! v1/whole/ab/abcd…     empty: every block under this index block is present
//! v1/objects/NAME       the hub's backups
//! ```

mod health;
mod objects;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::path::Path;
use objects::Objects;
pub use objects::{Backend, S3Settings};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rushes_format::{BlockId, BlockKind, Child, VerifiedBlock};
use tokio::sync::{broadcast, watch};
use tokio_util::task::AbortOnDropHandle;

/// A terabyte of blocks.
const BLOCKS_REMEMBERED: usize = 1 << 20;
const INDEXES_REMEMBERED: usize = 1 << 16;
const MAX_DAMAGED_REMEMBERED: usize = 100_000;
/// Stores tell each other what they store. This covers one that cannot, and a restore by hand.
const ABSENCE_BELIEVED: Duration = Duration::from_secs(60);
const MAX_UNHEARD_ARRIVALS: usize = 8192;
const MAX_OBJECT_NAME_BYTES: usize = 200;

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
    id: String,
    /// Known to be on stable storage.
    present: Cache<BlockId, ()>,
    absent_since: Cache<BlockId, Instant>,
    /// Those of which a reader found no sound copy.
    damaged: Mutex<BTreeSet<BlockId>>,
    children: Cache<BlockId, Arc<[Child]>, ByChildren>,
    whole: Cache<BlockId, ()>,
    arrivals: broadcast::Sender<Arrival>,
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
        let (objects, id) = Objects::open(backend).await?;
        let objects = Arc::new(objects);
        let (watched, expected) = (objects.clone(), id.clone());
        let watching = tokio::spawn(async move { watched.watch_health(&expected).await });
        Ok(Self {
            objects,
            id,
            present: Cache::new(BLOCKS_REMEMBERED),
            absent_since: Cache::new(BLOCKS_REMEMBERED),
            damaged: Mutex::default(),
            children: Cache::with_weighter(4096, BLOCKS_REMEMBERED as u64, ByChildren),
            whole: Cache::new(INDEXES_REMEMBERED),
            arrivals: broadcast::Sender::new(MAX_UNHEARD_ARRIVALS),
            _watching: AbortOnDropHandle::new(watching),
        })
    }

    /// The same for every store over this bucket, and different for any other bucket.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// Why the bucket cannot be used, while it cannot.
    pub fn trouble(&self) -> watch::Receiver<Option<String>> {
        self.objects.health.trouble.subscribe()
    }

    pub(crate) fn lead_time(&self) -> Duration {
        self.objects.lead_time()
    }

    /// Returns once the block is on stable storage. Replaces a damaged copy.
    pub(crate) async fn put(&self, block: &VerifiedBlock) -> Result<()> {
        let id = block.id();
        let written = self.objects.write(&path("blocks", id), block.bytes()).await;
        written.with_context(|| format!("cannot store block {id}"))?;
        if let (Ok(BlockKind::Index), Ok(children)) = (block.kind(), block.children()) {
            self.children.insert(id, children.into());
        }
        self.handle_arrival(Arrival::Here(id));
        Ok(())
    }

    pub(crate) fn handle_arrival(&self, arrival: Arrival) {
        match arrival {
            Arrival::Here(id) | Arrival::ThroughSibling(id) => {
                self.record_found(id);
                self.present.insert(id, ());
            }
            Arrival::Unknown => self.absent_since.clear(),
        }
        let _ = self.arrivals.send(arrival);
    }

    pub(crate) fn arrivals(&self) -> broadcast::Receiver<Arrival> {
        self.arrivals.subscribe()
    }

    /// `None` if there is no sound copy.
    pub(crate) async fn get(&self, id: BlockId) -> Result<Option<VerifiedBlock>> {
        // A write that ends during the read is newer news than the read's.
        let was_present = self.present.contains_key(&id);
        let Some(bytes) = self.objects.read(&path("blocks", id)).await? else {
            if was_present {
                self.present.remove(&id);
            }
            return Ok(None);
        };
        let block = VerifiedBlock::verify(id, bytes).ok();
        if block.is_some() {
            self.record_found(id);
        } else {
            tracing::error!(%id, "a stored block is damaged; asking the offices for a copy");
            metrics::counter!("rushes_store_damaged_blocks_total").increment(1);
            self.present.remove(&id);
            self.ask_offices_for(id);
        }
        Ok(block)
    }

    /// What [`Self::has`] would say, if that takes no request.
    pub(crate) fn recall(&self, id: BlockId) -> Option<bool> {
        if self.present.get(&id).is_some() {
            return Some(true);
        }
        self.absent_since.get(&id).filter(|since| since.elapsed() < ABSENCE_BELIEVED).map(|_| false)
    }

    /// Whether the block is on stable storage and not known to be damaged.
    pub(crate) async fn has(&self, id: BlockId) -> Result<bool> {
        match self.recall(id) {
            Some(known) => Ok(known),
            None if self.is_damaged(id) => Ok(self.get_settled(id).await?.is_some()),
            None => {
                let size = self.objects.size(&path("blocks", id)).await?;
                self.record_lookup(id, size.is_some()).await
            }
        }
    }

    /// Whether a machine that offers this block, perhaps its last other copy, need not send it.
    /// A folder's copy is read, since a disk may rot unnoticed. S3 checks its own, and charges for reads.
    pub(crate) async fn has_sound(&self, id: BlockId, bytes: u64) -> Result<bool> {
        match self.recall(id) {
            _ if self.is_damaged(id) => Ok(false),
            Some(false) => Ok(false),
            _ if self.objects.is_folder() => Ok(self.get_settled(id).await?.is_some()),
            Some(true) => Ok(true),
            None => {
                let size = self.objects.size(&path("blocks", id)).await?;
                self.record_lookup(id, size == Some(bytes)).await
            }
        }
    }

    /// Like [`Self::get`], and the block is on stable storage.
    pub(crate) async fn get_settled(&self, id: BlockId) -> Result<Option<VerifiedBlock>> {
        let block = self.get(id).await?;
        self.record_lookup(id, block.is_some()).await?;
        Ok(block)
    }

    /// What an index block names, or `None` unless the bucket [`Self::has`] it.
    pub(crate) async fn children(&self, id: BlockId) -> Result<Option<Arc<[Child]>>> {
        match (self.recall(id), self.children.get(&id)) {
            (Some(false), _) => Ok(None),
            (Some(true), Some(children)) => Ok(Some(children)),
            _ => {
                let Some(block) = self.get_settled(id).await? else { return Ok(None) };
                let children: Arc<[Child]> = block.children()?.into();
                self.children.insert(id, children.clone());
                Ok(Some(children))
            }
        }
    }

    async fn record_lookup(&self, id: BlockId, is_found: bool) -> Result<bool> {
        if !is_found {
            self.absent_since.insert(id, Instant::now());
        } else if !self.present.contains_key(&id) {
            self.objects.settle(&path("blocks", id)).await?;
            self.present.insert(id, ());
        }
        Ok(is_found)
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

    fn is_damaged(&self, id: BlockId) -> bool {
        self.damaged.lock().contains(&id)
    }

    /// Up to `limit` blocks that need a sound copy, from a random place so that each gets a turn.
    pub(crate) fn damaged(&self, limit: usize) -> Vec<BlockId> {
        let (damaged, from) = (self.damaged.lock(), BlockId(rand::random()));
        damaged.range(from..).chain(damaged.range(..from)).take(limit).copied().collect()
    }

    pub(crate) async fn is_whole(&self, index: BlockId) -> Result<bool> {
        if self.whole.get(&index).is_some() {
            return Ok(true);
        }
        // With its children at hand, the walk will seldom need a request at all.
        if self.recall(index) == Some(false) || self.children.contains_key(&index) {
            return Ok(false);
        }
        let is_marked = self.objects.size(&path("whole", index)).await?.is_some();
        if is_marked {
            self.whole.insert(index, ());
        }
        Ok(is_marked)
    }

    pub(crate) async fn mark_whole(&self, index: BlockId) -> Result<()> {
        self.objects.write(&path("whole", index), &Bytes::new()).await?;
        self.whole.insert(index, ());
        Ok(())
    }

    pub(crate) async fn put_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.objects.write(&object_path(name)?, &bytes).await
    }

    pub(crate) async fn get_object(&self, name: &str) -> Result<Option<Bytes>> {
        self.objects.read(&object_path(name)?).await
    }

    pub(crate) async fn list_objects(&self) -> Result<Vec<String>> {
        let objects = self.objects.list(&"v1/objects".into()).await?;
        let names = objects.iter().filter_map(|object| object.location.filename());
        Ok(names.map(str::to_owned).collect::<BTreeSet<_>>().into_iter().collect())
    }
}

fn path(shelf: &str, id: BlockId) -> Path {
    format!("v1/{shelf}/{:02x}/{id}", id.0[0]).into()
}

fn object_path(name: &str) -> Result<Path> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    let fits = (1..=MAX_OBJECT_NAME_BYTES).contains(&name.len()) && !name.starts_with('.');
    ensure!(is_plain && fits, "{name:?} is not an object name; use letters, digits, - _ and .");
    Ok(format!("v1/objects/{name}").into())
}
