//! A machine's bounded store of sealed blocks: what it read, and what it keeps for its office.
//!
//! Calls block, and any thread may make them. The [`inventory`] in memory decides what stays, and
//! the [`folder`] on disk is its only record, so a restart is one listing. A large cache opens before
//! that has ended: until then it seems empty to calls that do no I/O, and the others wait.
//!
//! A power cut may lose or tear any ordinary copy; a torn one fails its check when it is next read.
//! It loses no protected or secured copy, and no pin list.

mod at_once;
mod eviction;
mod folder;
pub mod inspection;
mod inventory;
mod label;
mod pins;
mod power_cuts;
mod space;
mod stocktaking;
mod table;
mod writing;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use bytes::Bytes;
use bytesize::ByteSize;
use parking_lot::{Mutex, MutexGuard};
use rushes_format::{BlockId, DiskId, VerifiedBlock};

use eviction::unix_time;
pub use eviction::{FullCache, OFFICE_PERCENT, Stamp, WORKING_SET_AGE, is_crowded_out};
use folder::{Folder, Unchecked};
use inventory::Inventory;
pub use inventory::{Class, Held, Standing, Usage, footprint};
use label::{Home, Label};
pub use pins::PinOwner;
use pins::{PinLists, Tally};
use power_cuts::PowerCuts;

/// How long opening waits for the listing.
const LISTING_PATIENCE: Duration = Duration::from_millis(500);

/// A copy that is used again and again is reported once in each stretch of this many seconds.
const USE_REPORT_SECONDS: u32 = 10 * 60;

/// If the disk never returns, these stay in memory. Any more are found at the next start.
const MAX_MISLAID: usize = 1 << 20;
const MISLAID_FOUND_PER_CALL: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum CacheError {
    #[error(
        "the cache of {} is full of copies that matter more; unpin something, free some disk space or raise --cache",
        ByteSize(*capacity_bytes)
    )]
    Full { capacity_bytes: u64 },
    #[error("cannot use the cache at {}: {source}; check that disk's space and permissions", path.display())]
    Disk { path: PathBuf, source: io::Error },
    #[error("another mount is using the cache at {}; give each its own --cache-folder", path.display())]
    InUse { path: PathBuf },
}

/// What became of this machine's copy of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Added(Standing),
    Regraded(Standing),
    /// It is no longer protected.
    Released,
    /// It was used again. Uses that soon follow are not reported.
    Used,
    Evicted,
    /// It was evicted, and [`is_crowded_out`].
    CrowdedOut,
    Damaged,
}

type Watcher = Box<dyn Fn(BlockId, Change) + Send + Sync>;

/// Cheap to clone.
#[derive(Clone)]
pub struct Cache(Arc<Shared>);

struct Shared {
    folder: Folder,
    capacity_bytes: u64,
    /// Never held across I/O.
    inventory: Mutex<Inventory>,
    /// A block's bytes and label change only under its stripe. No thread holds two stripes.
    stripes: [Mutex<()>; 256],
    /// Held while one is written, so that changes reach the disk and the inventory in one order.
    pin_lists: Mutex<PinLists>,
    listed: OnceLock<()>,
    /// Copies that could not be read while their whole disk was away.
    mislaid: Mutex<BTreeMap<BlockId, Label>>,
    stocktaking: Mutex<stocktaking::Stocktaking>,
    open_slabs: at_once::OpenSlabs,
    power_cuts: PowerCuts,
    watcher: OnceLock<Watcher>,
    _locks: Vec<File>,
}

impl Cache {
    /// Opens or creates the cache in `path`, shrinking it to `capacity_bytes` if it is larger.
    pub fn open(path: &Path, capacity_bytes: u64) -> Result<Self, CacheError> {
        Self::open_with(path, capacity_bytes, Vec::new()).inspect(|cache| *cache.0.listed.wait())
    }

    /// As [`Self::open`], for a process that will keep copies and pins there. Two would evict each
    /// other's, and count one file as two copies. It may return before the cache [`Self::is_listed`].
    pub fn open_alone(path: &Path, capacity_bytes: u64) -> Result<Self, CacheError> {
        match folder::lock(path) {
            Ok(None) => Err(CacheError::InUse { path: path.to_owned() }),
            Ok(Some(locks)) => Self::open_with(path, capacity_bytes, locks),
            Err(source) => Err(CacheError::Disk { path: path.to_owned(), source }),
        }
    }

    fn open_with(path: &Path, capacity_bytes: u64, locks: Vec<File>) -> Result<Self, CacheError> {
        let failed = |source| CacheError::Disk { path: path.to_owned(), source };
        let folder = Folder::open(path).map_err(failed)?;
        let pin_lists = folder.pin_lists();
        let cache = Self(Arc::new(Shared {
            folder,
            capacity_bytes,
            inventory: Mutex::default(),
            stripes: std::array::from_fn(|_| Mutex::new(())),
            pin_lists: Mutex::new(pin_lists),
            listed: OnceLock::new(),
            mislaid: Mutex::default(),
            stocktaking: Mutex::default(),
            open_slabs: Default::default(),
            power_cuts: if locks.is_empty() {
                PowerCuts::default()
            } else {
                PowerCuts::watch(path)
            },
            watcher: OnceLock::new(),
            _locks: locks,
        }));
        let (listed, (done, finished)) = (cache.clone(), mpsc::channel::<()>());
        let list = move || {
            listed.list();
            drop((listed, done));
        };
        std::thread::Builder::new().name("cache-listing".into()).spawn(list).map_err(failed)?;
        let _ = finished.recv_timeout(LISTING_PATIENCE);
        Ok(cache)
    }

    fn list(&self) {
        let (listing, mut pins) = (self.0.folder.list(), Tally::default());
        let pin_lists = self.0.pin_lists.lock();
        pin_lists.values().for_each(|ids| pins.change(ids, &[]));
        let inventory = Inventory::new(listing, pins);
        *self.inventory() = inventory;
        drop(pin_lists);
        self.shrink();
        self.0.listed.get_or_init(|| self.report_usage());
    }

    /// Whether it knows yet what it holds. No [`Change`] reports what the listing finds.
    pub fn is_listed(&self) -> bool {
        self.0.listed.get().is_some()
    }

    pub fn disk_id(&self) -> DiskId {
        self.0.folder.disk_id()
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.0.capacity_bytes
    }

    /// How much this machine can read before the first of it is evicted.
    pub fn room_for_reads_bytes(&self) -> u64 {
        self.inventory().room_for_reads_bytes(self.0.capacity_bytes)
    }

    pub fn usage(&self) -> Usage {
        self.inventory().usage()
    }

    /// Has `watcher` told of every later change, in order for each block. It must be quick, and
    /// must not change the cache. Only the first watcher is kept.
    pub fn watch(&self, watcher: impl Fn(BlockId, Change) + Send + Sync + 'static) {
        self.0.watcher.get_or_init(|| Box::new(watcher));
    }

    /// Does no I/O.
    pub fn contains(&self, id: BlockId) -> bool {
        self.standing(id).is_some()
    }

    /// Does no I/O.
    pub fn standing(&self, id: BlockId) -> Option<Standing> {
        self.inventory().label(id).map(|label| label.standing)
    }

    /// As [`Self::standing`], once the copy is seen to be there, and untorn by any power cut.
    pub fn confirm(&self, id: BlockId) -> Option<Standing> {
        if self.0.power_cuts.may_be_torn(id, self.label(id)?) {
            self.read(id, Unchecked::check)?;
            self.0.power_cuts.handle_sound(id);
        }
        self.find(id)
    }

    /// For a clean stop. The next start then doubts no copy.
    pub fn close(&self) {
        self.0.power_cuts.handle_stop();
    }

    /// Reads nothing of a copy that is there at its full length.
    fn find(&self, id: BlockId) -> Option<Standing> {
        let label = self.label(id)?;
        if !self.0.folder.has(id, label) {
            self.peek(id)?;
        }
        self.standing(id)
    }

    /// Whether there is a sound copy, which is then on stable storage. A bad copy is discarded.
    pub fn secure(&self, id: BlockId) -> Result<bool, CacheError> {
        // A slab's sync can be long, so no stripe is held, and the copy may move meanwhile.
        while let Some(label) = self.label(id) {
            let synced = self.0.folder.sync(id, label);
            if self.peek(id).is_none() {
                break;
            } else if self.label(id).is_some_and(|now| now.home == label.home) {
                return synced.map(|()| true).map_err(|error| self.disk_error(error));
            }
        }
        Ok(false)
    }

    /// Puts the copies that a power cut could still tear on stable storage, as far as the disk allows.
    pub fn sync_recent(&self) {
        let (recent, mut slabs) = (self.inventory().lately_written(), BTreeSet::new());
        for id in recent {
            let is_unsynced = |label: &Label| match label.home {
                Home::Slab(berth) => slabs.insert(berth.slab),
                Home::File { .. } => !label.standing.protected,
            };
            let _ = self.label(id).filter(is_unsynced).map(|label| self.0.folder.sync(id, label));
        }
    }

    /// Does no I/O.
    pub fn has_mislaid(&self) -> bool {
        !self.0.mislaid.lock().is_empty()
    }

    /// Takes back some of the copies that went with their disk. Returns whether the disk is back.
    pub fn find_mislaid(&self) -> bool {
        for _ in 0..MISLAID_FOUND_PER_CALL {
            if !self.0.folder.is_present() {
                return false;
            }
            let Some((id, label)) = self.0.mislaid.lock().pop_first() else { break };
            let _stripe = self.stripe(id);
            let other = self.read_or_discard(id, Unchecked::check).and_then(|_| self.label(id));
            let is_needed =
                other.is_none_or(|it| label.standing.protected && !it.standing.protected);
            if other.is_some_and(|other| other.home == label.home) {
                continue;
            } else if is_needed && self.0.folder.has(id, label) {
                self.inventory().insert(id, label);
                other.inspect(|&other| self.clear_away(id, other));
                self.report(id, Change::Added(label.standing));
            } else if other.is_some() {
                self.clear_away(id, label);
            }
        }
        self.shrink_to_fit();
        true
    }

    /// Does no I/O.
    pub fn held(&self, id: BlockId) -> Option<Held> {
        self.inventory().label(id).map(Label::held)
    }

    /// The copies with ids in `range`, in order, up to `limit`. Does no I/O.
    pub fn held_in(&self, range: RangeInclusive<BlockId>, limit: usize) -> Vec<(BlockId, Held)> {
        self.inventory().held_in(range).take(limit).collect()
    }

    /// The protected copies, oldest first. Does no I/O.
    pub fn protected(&self) -> Vec<BlockId> {
        self.inventory().protected().collect()
    }

    /// Reads and verifies a copy, and counts it as used. A bad copy is discarded.
    pub fn get(&self, id: BlockId) -> Option<VerifiedBlock> {
        self.peek(id).inspect(|_| self.count_use(id))
    }

    /// As [`Self::get`], for a peer, which verifies what it is given. Only a checksum is checked.
    pub fn get_for_peer(&self, id: BlockId) -> Option<Bytes> {
        self.read(id, Unchecked::check).inspect(|_| self.count_use(id))
    }

    fn count_use(&self, id: BlockId) {
        let now = unix_time();
        let before = self.inventory().touch(id, now);
        let stretch = |used: Stamp| used.0 / USE_REPORT_SECONDS;
        let is_news = |it: Label| stretch(it.used.stamp()) != stretch(Stamp::at(now));
        if before.is_some_and(|it| !it.standing.protected && is_news(it)) {
            self.rewrite_label(id, |label| label);
            self.report(id, Change::Used);
        }
    }

    /// As [`Self::get`], for upkeep: the copy does not count as used.
    pub fn peek(&self, id: BlockId) -> Option<VerifiedBlock> {
        self.read(id, Unchecked::verify)
    }

    fn read<T>(&self, id: BlockId, check: fn(Unchecked) -> Option<T>) -> Option<T> {
        self.0.folder.read(id, self.label(id)?).ok().flatten().and_then(check).or_else(|| {
            // Most likely it was moved or evicted meanwhile. Under the stripe, it cannot be.
            let _stripe = self.stripe(id);
            self.read_or_discard(id, check)
        })
    }

    /// Sets a copy's class, and makes it no older than `used`. Returns whether there is a copy.
    pub fn regrade(&self, id: BlockId, class: Class, used: Stamp) -> bool {
        self.inventory().settle(id);
        self.relabel(id, |it| Label { used: it.used.max(used.into()), ..it.with_class(class) })
    }

    /// Makes a protected copy an ordinary one, even on a disk that has turned read-only. A restart
    /// may undo this, which is harmless.
    pub fn release(&self, id: BlockId) {
        self.relabel(id, |label| Label { standing: label.standing.class.into(), ..label });
    }

    /// Returns whether there is a copy.
    fn relabel(&self, id: BlockId, change: impl Fn(Label) -> Label) -> bool {
        // The common case, no change, waits for nobody's I/O.
        self.label(id).is_some_and(|old| change(old) == old || self.rewrite_label(id, change))
    }

    /// If the disk will not take the change, it lasts until the next start.
    fn rewrite_label(&self, id: BlockId, change: impl Fn(Label) -> Label) -> bool {
        let _stripe = self.stripe(id);
        let Some(old) = self.label(id) else { return false };
        let mut new = change(old);
        match self.0.folder.relabel(id, new) {
            Ok(home) => new.home = home,
            Err(error) => {
                tracing::warn!(%id, %error, "cannot relabel a cached block");
                if self.read_or_discard(id, Unchecked::check).is_none() && !self.contains(id) {
                    return false;
                }
            }
        }
        self.inventory().insert(id, new);
        if old.standing.protected && !new.standing.protected {
            self.report(id, Change::Released);
        } else if new.standing != old.standing {
            self.report(id, Change::Regraded(new.standing));
        }
        true
    }

    /// The caller holds the block's stripe.
    fn read_or_discard<T>(&self, id: BlockId, check: fn(Unchecked) -> Option<T>) -> Option<T> {
        let label = self.label(id)?;
        match self.0.folder.read(id, label).map(|read| read.and_then(check)) {
            Ok(Some(block)) => return Some(block),
            Ok(None) => {
                self.inventory().remove(id);
                if !self.0.folder.has(id, label) {
                    self.0.stocktaking.lock().is_due = true;
                }
                if self.0.folder.is_present() {
                    tracing::warn!(%id, "discarding a damaged copy from the cache");
                    metrics::counter!("rushes_cache_damaged_total").increment(1);
                    self.clear_away(id, label);
                } else {
                    tracing::warn!(%id, "a copy is out of reach, with the cache's disk");
                    let mut mislaid = self.0.mislaid.lock();
                    if mislaid.len() < MAX_MISLAID {
                        mislaid.entry(id).or_insert(label);
                    }
                }
                self.report(id, Change::Damaged);
            }
            // Running out of descriptors or memory says nothing about the copy.
            Err(error) => tracing::warn!(%id, %error, "cannot read a cached block"),
        }
        None
    }

    /// For a copy that has left the inventory. Its row is erased before another can be given it.
    fn clear_away(&self, id: BlockId, label: Label) {
        self.0.folder.remove(id, label);
        self.inventory().space.free(label);
    }

    fn report(&self, id: BlockId, change: Change) {
        self.report_usage();
        if let Some(watcher) = self.0.watcher.get() {
            watcher(id, change);
        }
    }

    fn report_usage(&self) {
        metrics::gauge!("rushes_cache_bytes").set(self.usage().bytes as f64);
    }

    /// Waits for the listing, so it is called before any stripe is first taken.
    fn label(&self, id: BlockId) -> Option<Label> {
        self.0.listed.wait();
        self.inventory().label(id)
    }

    fn inventory(&self) -> MutexGuard<'_, Inventory> {
        self.0.inventory.lock()
    }

    fn stripe(&self, id: BlockId) -> MutexGuard<'_, ()> {
        self.0.stripes[usize::from(id.0[31])].lock()
    }

    fn disk_error(&self, source: io::Error) -> CacheError {
        CacheError::Disk { path: self.0.folder.path().to_owned(), source }
    }
}
