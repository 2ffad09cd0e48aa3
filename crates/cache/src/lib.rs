//! A machine's bounded store of sealed blocks: what it read, and what it keeps for its office.
//!
//! Calls block, and any thread may make them. The [`inventory`] in memory decides what stays, and
//! the [`folder`] on disk is its only record, so a restart is one listing.
//!
//! A power cut may lose or tear any ordinary copy; a torn one fails its hash when it is next read.
//! It loses no protected or secured copy, and no pin list.

mod eviction;
mod folder;
mod inventory;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytesize::ByteSize;
use parking_lot::{Mutex, MutexGuard};
use rushes_format::cut::DATA_BLOCK_BYTES;
use rushes_format::{BlockId, DiskId, VerifiedBlock};

use eviction::unix_time;
pub use eviction::{FullCache, Stamp, WORKING_SET_AGE};
use folder::{Folder, Label, Spare};
use inventory::{Admission, Incoming, Inventory, Limit};
pub use inventory::{Class, Held, Standing, Usage, footprint};

/// A smaller file has too few pages to be worth writing over.
const MIN_RECYCLED_BYTES: u32 = 256 << 10;

/// Linux has written older copies out by itself, unless it is set to wait longer.
const WRITE_BACK_TIME: Duration = Duration::from_secs(60);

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
    /// It was used again. Uses that soon follow are not reported.
    Used,
    Evicted,
    Damaged,
}

/// Whose pins a list holds, so that one owner's unpinning leaves another's in place.
pub type PinOwner = u128;

type Watcher = Box<dyn Fn(BlockId, Change) + Send + Sync>;

/// Cheap to clone.
#[derive(Clone)]
pub struct Cache(Arc<Shared>);

struct Shared {
    folder: Folder,
    capacity_bytes: u64,
    /// Never held across I/O.
    inventory: Mutex<Inventory>,
    /// A block's file and label change only under its stripe. No thread holds two stripes.
    stripes: [Mutex<()>; 256],
    /// Keeps the pin lists on disk in the order that they reach the inventory.
    pinning: Mutex<()>,
    /// Copies that could not be read while their whole disk was away.
    mislaid: Mutex<BTreeMap<BlockId, Label>>,
    watcher: OnceLock<Watcher>,
    _locks: Vec<File>,
}

impl Cache {
    /// Opens or creates the cache in `path`, shrinking it to `capacity_bytes` if it is larger.
    pub fn open(path: &Path, capacity_bytes: u64) -> Result<Self, CacheError> {
        Self::open_with(path, capacity_bytes, Vec::new())
    }

    /// As [`Self::open`], for a process that will keep copies and pins there. Two would evict each
    /// other's, and count one file as two copies.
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
        let mut inventory = Inventory::default();
        for (owner, ids) in folder.pin_lists() {
            inventory.set_pins(owner, ids);
        }
        for (id, label) in folder.list() {
            match inventory.label(id) {
                // A crash came between writing a protected copy and removing the ordinary one.
                Some(other) if other.standing.protected => folder.remove(id, label),
                other => {
                    other.inspect(|&other| folder.remove(id, other));
                    inventory.insert(id, label, label.day_start());
                }
            }
        }
        let cache = Self(Arc::new(Shared {
            folder,
            capacity_bytes,
            inventory: Mutex::new(inventory),
            stripes: std::array::from_fn(|_| Mutex::new(())),
            pinning: Mutex::new(()),
            mislaid: Mutex::default(),
            watcher: OnceLock::new(),
            _locks: locks,
        }));
        cache.shrink_to_fit();
        Ok(cache)
    }

    /// Evicts down to the capacity, and further if the disk is nearly full. Pinned and protected
    /// copies stay.
    pub fn shrink_to_fit(&self) {
        let (id, standing) = (BlockId([0; 32]), Class::Kept.into());
        let _ = self.make_room(Incoming { id, length: 0, standing, copied: None });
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

    /// As [`Self::standing`], once the copy's file is seen to be there at its full length.
    pub fn confirm(&self, id: BlockId) -> Option<Standing> {
        let label = self.inventory().label(id)?;
        if !self.0.folder.has(id, label) {
            self.peek(id)?;
        }
        self.standing(id)
    }

    /// Whether there is a sound copy, which is then on stable storage. A bad copy is discarded.
    pub fn secure(&self, id: BlockId) -> Result<bool, CacheError> {
        let _stripe = self.stripe(id);
        let label = self.read_or_discard(id).and_then(|_| self.inventory().label(id));
        let Some(label) = label else { return Ok(false) };
        self.0.folder.sync(id, label).map(|()| true).map_err(|error| self.disk_error(error))
    }

    /// Puts the copies that a power cut could still tear on stable storage, as far as the disk allows.
    pub fn sync_recent(&self) {
        let recent = self.inventory().used_since(unix_time().saturating_sub(WRITE_BACK_TIME));
        for id in recent {
            let label = self.inventory().label(id);
            let _ = label.map(|label| self.0.folder.sync(id, label));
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
            let other = self.read_or_discard(id).and_then(|_| self.inventory().label(id));
            let is_needed =
                other.is_none_or(|it| label.standing.protected && !it.standing.protected);
            let is_same_file = other.is_some_and(|it| it.file_name(id) == label.file_name(id));
            if is_needed && !is_same_file && self.0.folder.has(id, label) {
                self.inventory().insert(id, label, unix_time());
                other.inspect(|&other| self.0.folder.remove(id, other));
                self.report(id, Change::Added(label.standing));
            } else if !is_same_file && other.is_some() {
                self.0.folder.remove(id, label);
            }
        }
        self.shrink_to_fit();
        true
    }

    /// Whether one more block could be protected, so that none is fetched only to be refused.
    pub fn has_room_to_protect(&self) -> bool {
        self.limit().is_ok_and(|limit| {
            let inventory = self.inventory();
            inventory.may_protect(
                DATA_BLOCK_BYTES,
                inventory.limit_bytes(limit, DATA_BLOCK_BYTES as u32),
            )
        })
    }

    /// Whether [`Self::put_copy`] would find room, so that no block is fetched only to be refused.
    pub fn has_room_for_copy(&self, length: u32, used: Stamp) -> bool {
        self.limit().is_ok_and(|limit| {
            let inventory = self.inventory();
            let limit = inventory.limit_bytes(limit, length);
            inventory.may_copy(footprint(length), used, limit, unix_time())
        })
    }

    /// Does no I/O.
    pub fn held(&self, id: BlockId) -> Option<Held> {
        self.held_in(id..=id, 1).pop().map(|(_, held)| held)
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

    fn count_use(&self, id: BlockId) {
        let (before, now) = (self.held(id), unix_time());
        self.inventory().touch(id, now);
        let stretch = |used: Stamp| used.0 / USE_REPORT_SECONDS;
        let is_news = |it: Held| stretch(it.used) != stretch(Stamp::at(now));
        if before.is_some_and(|it| !it.standing.protected && is_news(it)) {
            self.relabel(id, |label| label.used_at(now));
            self.report(id, Change::Used);
        }
    }

    /// As [`Self::get`], for upkeep: the copy does not count as used.
    pub fn peek(&self, id: BlockId) -> Option<VerifiedBlock> {
        let label = self.inventory().label(id)?;
        self.0.folder.read(id, label).ok().flatten().or_else(|| {
            // Most likely it was renamed or evicted meanwhile. Under the stripe, it cannot be.
            let _stripe = self.stripe(id);
            self.read_or_discard(id)
        })
    }

    /// Keeps a copy of a block that is being used, unsynced. If one is here already, its class can only rise.
    pub fn put(&self, block: &VerifiedBlock, class: Class) -> Result<(), CacheError> {
        let raise = |label: Label| label.with_class(class.max(label.standing.class));
        if self.relabel(block.id(), raise) {
            self.count_use(block.id());
            return Ok(());
        }
        self.write(block, class.into(), None)
    }

    /// Keeps a background copy for the office, unsynced, of a block that was last `used` then.
    pub fn put_copy(&self, block: &VerifiedBlock, used: Stamp) -> Result<(), CacheError> {
        match self.regrade(block.id(), Class::Kept, used) {
            true => Ok(()),
            false => self.write(block, Class::Kept.into(), Some(used)),
        }
    }

    /// Sets a copy's class, and makes it no older than `used`. Returns whether there is a copy.
    pub fn regrade(&self, id: BlockId, class: Class, used: Stamp) -> bool {
        self.inventory().redate(id, used);
        self.relabel(id, |label| label.with_class(class).used_at(used.unix_time()))
    }

    /// Keeps a copy that is synced when this returns, and never evicted until it is released.
    pub fn protect(&self, block: &VerifiedBlock, class: Class) -> Result<(), CacheError> {
        self.write(block, Standing { class, protected: true }, None)
    }

    /// Makes a protected copy an ordinary one, even on a disk that has turned read-only. A restart
    /// may undo this, which is harmless.
    pub fn release(&self, id: BlockId) {
        let _stripe = self.stripe(id);
        let protected = self.inventory().label(id).filter(|label| label.standing.protected);
        let Some(old) = protected else { return };
        let mut new = Label { standing: old.standing.class.into(), ..old };
        if let Err(error) = self.0.folder.rename(id, old, new) {
            tracing::warn!(%id, %error, "cannot rename a cached block");
            if self.read_or_discard(id).is_none() && !self.contains(id) {
                return;
            }
            new.is_named_protected = true;
        }
        self.inventory().relabel(id, new);
        self.report(id, Change::Regraded(new.standing));
    }

    /// Replaces `owner`'s pins, durably; an empty list ends them. Pinned blocks are never evicted.
    /// They need not be here yet: a later `put` of one displaces any copy that is not pinned.
    pub fn set_pins(&self, owner: PinOwner, ids: Vec<BlockId>) -> Result<(), CacheError> {
        let _pinning = self.0.pinning.lock();
        self.0.folder.write_pin_list(owner, &ids).map_err(|error| self.disk_error(error))?;
        self.inventory().set_pins(owner, ids);
        Ok(())
    }

    pub fn pin_owners(&self) -> Vec<PinOwner> {
        self.inventory().pin_owners().collect()
    }

    fn write(
        &self,
        block: &VerifiedBlock,
        standing: Standing,
        copied: Option<Stamp>,
    ) -> Result<(), CacheError> {
        let id = block.id();
        if self.standing(id).is_some_and(|old| old.protected) {
            return Ok(());
        }
        let length = block.bytes().len() as u32;
        let incoming = Incoming { id, length, standing, copied };
        let spare = self.make_room(incoming)?;
        let written = self.write_in_reserved_room(block, incoming, spare);
        self.inventory().end_reservation(length, standing);
        written.map_err(|error| self.disk_error(error))
    }

    fn write_in_reserved_room(
        &self,
        block: &VerifiedBlock,
        Incoming { id, standing: wanted, copied, .. }: Incoming,
        spare: Option<Spare>,
    ) -> io::Result<()> {
        let used = copied.map_or_else(unix_time, Stamp::unix_time);
        let _stripe = self.stripe(id);
        let old = self.inventory().label(id);
        if old.is_some_and(|old| old.standing.protected || !wanted.protected) {
            return Ok(());
        }
        // An ordinary copy may be torn, so protecting one writes it afresh.
        let class = old.map_or(wanted.class, |old| old.standing.class.max(wanted.class));
        let label = Label::new(block.bytes().len() as u32, Standing { class, ..wanted }, used);
        self.0.folder.write(block, label, spare)?;
        self.inventory().insert(id, label, used);
        match old {
            Some(old) => {
                if old.file_name(id) != label.file_name(id) {
                    self.0.folder.remove(id, old);
                }
                self.report(id, Change::Regraded(label.standing));
            }
            None => self.report(id, Change::Added(label.standing)),
        }
        Ok(())
    }

    /// The capacity, or less if the disk is nearly full.
    fn limit(&self) -> Result<Limit, CacheError> {
        let (room, usage) =
            (self.0.folder.room().map_err(|error| self.disk_error(error))?, self.usage());
        Ok(Limit {
            bytes: usage.bytes.saturating_add_signed(room.bytes).min(self.0.capacity_bytes),
            copies: usage.blocks.saturating_add_signed(room.files),
        })
    }

    /// Evicts until `length` bytes fit, and reserves them. Returns an evicted file to write over.
    fn make_room(&self, incoming: Incoming) -> Result<Option<Spare>, CacheError> {
        let (limit, length) = (self.limit()?, incoming.length);
        let mut spare = None;
        loop {
            let mut inventory = self.inventory();
            let limit = inventory.limit_bytes(limit, length);
            let admission = inventory.admit(incoming, limit, unix_time());
            drop(inventory);
            match admission {
                Admission::Reserved => return Ok(spare),
                Admission::Refused => return Err(CacheError::Full { capacity_bytes: limit }),
                Admission::EvictFirst(victim) => {
                    let _stripe = self.stripe(victim);
                    let evicted = self.inventory().evict(victim);
                    if let Some(label) = evicted {
                        if length >= MIN_RECYCLED_BYTES && label.length >= MIN_RECYCLED_BYTES {
                            spare = self.0.folder.recycle(victim, label);
                        } else {
                            self.0.folder.remove(victim, label);
                        }
                        metrics::counter!("rushes_cache_evictions_total").increment(1);
                        self.report(victim, Change::Evicted);
                    }
                }
            }
        }
    }

    /// Returns whether there is a copy.
    fn relabel(&self, id: BlockId, change: impl Fn(Label) -> Label) -> bool {
        // Checked first so that the common case, no change, waits for nobody's I/O.
        match self.inventory().label(id) {
            None => return false,
            Some(label) if change(label) == label => return true,
            Some(_) => {}
        }
        let _stripe = self.stripe(id);
        let Some(old) = self.inventory().label(id) else { return false };
        let new = change(old);
        if let Err(error) = self.0.folder.rename(id, old, new) {
            tracing::warn!(%id, %error, "cannot rename a cached block");
            return self.read_or_discard(id).is_some();
        }
        self.inventory().relabel(id, new);
        if new.standing != old.standing {
            self.report(id, Change::Regraded(new.standing));
        }
        true
    }

    /// The caller holds the block's stripe.
    fn read_or_discard(&self, id: BlockId) -> Option<VerifiedBlock> {
        let label = self.inventory().label(id)?;
        match self.0.folder.read(id, label) {
            Ok(Some(block)) => return Some(block),
            Ok(None) => {
                self.inventory().remove(id);
                if self.0.folder.is_present() {
                    tracing::warn!(%id, "discarding a damaged copy from the cache");
                    metrics::counter!("rushes_cache_damaged_total").increment(1);
                    self.0.folder.remove(id, label);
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

    fn report(&self, id: BlockId, change: Change) {
        metrics::gauge!("rushes_cache_bytes").set(self.usage().bytes as f64);
        if let Some(watcher) = self.0.watcher.get() {
            watcher(id, change);
        }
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
