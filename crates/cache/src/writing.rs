//! Adding a copy, and making room for it.

use std::io;

use rushes_format::cut::DATA_BLOCK_BYTES;
use rushes_format::{BlockId, VerifiedBlock};

use crate::eviction::{is_crowded_out, unix_time};
use crate::folder::files;
use crate::inventory::{Admission, Incoming, Limit};
use crate::label::{Berth, Home, Label};
use crate::{Cache, CacheError, Change, Class, Stamp, Standing, footprint};

impl Cache {
    /// Evicts down to the capacity, and further if the disk is nearly full. Pinned and protected
    /// copies stay.
    pub fn shrink_to_fit(&self) {
        self.0.listed.wait();
        self.shrink();
    }

    pub(crate) fn shrink(&self) {
        let (id, standing) = (BlockId([0; 32]), Class::Kept.into());
        let _ = self.make_room(Incoming { id, length: 0, standing, copied: None, in_slab: false });
    }

    /// Whether one more block could be protected, so that none is fetched only to be refused.
    pub fn has_room_to_protect(&self) -> bool {
        self.limit_bytes(true).is_some_and(|it| self.inventory().may_protect(DATA_BLOCK_BYTES, it))
    }

    /// Whether [`Self::put_copy`] would find room, so that no block is fetched only to be refused.
    pub fn has_room_for_copy(&self, length: u32, class: Class, used: Stamp) -> bool {
        self.limit_bytes(false).is_some_and(|it| {
            self.inventory().may_copy(class, footprint(length), used, it, Stamp::now())
        })
    }

    /// Whether blocks that nobody has asked for would displace no first copy of today's work.
    pub fn has_room_for_guesses(&self) -> bool {
        /// One part in this many is for those on their way, and for the gaps between copies.
        const MARGIN_DIVISOR: u64 = 8;
        let now = Stamp::now();
        self.limit_bytes(false).is_some_and(|it| {
            self.inventory().may_copy(Class::First, it / MARGIN_DIVISOR, now, it, now)
        })
    }

    /// As [`Self::put`], for a block that this machine has just saved. As a spare in a cache that is
    /// full of the office's copies, it would be evicted by the next few, before anyone else had it.
    pub fn put_save(&self, block: &VerifiedBlock, class: Class) -> Result<(), CacheError> {
        let limit = self.limit_bytes(false).unwrap_or(self.0.capacity_bytes);
        let mut inventory = self.inventory();
        inventory.note_fresh_save(block.id(), block.bytes().len() as u32, limit, Stamp::now());
        let class = class.max(inventory.class_that_lasts(limit));
        drop(inventory);
        self.put(block, class)
    }

    fn limit_bytes(&self, for_file: bool) -> Option<u64> {
        let limit = self.is_listed().then(|| self.limit())?.ok()?;
        Some(self.inventory().limit_bytes(limit, DATA_BLOCK_BYTES as u32, for_file))
    }

    /// Makes a run of writes cheaper, for as long as the result is held. It holds files open, so drop
    /// it when the run ends.
    pub fn begin_batch(&self) -> impl Sized {
        self.0.folder.batch()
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
    pub fn put_copy(
        &self,
        block: &VerifiedBlock,
        class: Class,
        used: Stamp,
    ) -> Result<(), CacheError> {
        match self.regrade(block.id(), class, used) {
            true => Ok(()),
            false => self.write(block, class.into(), Some(used)),
        }
    }

    /// Keeps a copy that is synced when this returns, and never evicted until it is released.
    pub fn protect(&self, block: &VerifiedBlock, class: Class) -> Result<(), CacheError> {
        self.write(block, Standing { class, protected: true }, None)
    }

    fn write(
        &self,
        block: &VerifiedBlock,
        standing: Standing,
        copied: Option<Stamp>,
    ) -> Result<(), CacheError> {
        let (id, length) = (block.id(), block.bytes().len() as u32);
        if self.label(id).is_some_and(|old| old.standing.protected) {
            return Ok(());
        }
        let in_slab = !standing.protected && self.0.folder.can_make_holes();
        let incoming = Incoming { id, length, standing, copied, in_slab };
        let berth = self.make_room(incoming)?;
        let _stripe = self.stripe(id);
        let old = self.label(id);
        let written = self.write_in_reserved_room(block, incoming, berth, old);
        self.inventory().end_reservation(incoming, berth, *written.as_ref().unwrap_or(&None));
        match (old, written.map_err(|error| self.disk_error(error))?) {
            (_, None) => {}
            (None, Some(new)) => self.report(id, Change::Added(new.standing)),
            (Some(old), Some(new)) => {
                if old.home != new.home {
                    self.clear_away(id, old);
                }
                self.report(id, Change::Regraded(new.standing));
            }
        }
        Ok(())
    }

    /// `None` if another thread has written it meanwhile.
    fn write_in_reserved_room(
        &self,
        block: &VerifiedBlock,
        Incoming { length, standing: wanted, copied, .. }: Incoming,
        berth: Option<Berth>,
        old: Option<Label>,
    ) -> io::Result<Option<Label>> {
        if old.is_some_and(|old| old.standing.protected || !wanted.protected) {
            return Ok(None);
        }
        // An ordinary copy may be torn, so protecting one writes it afresh.
        let class = old.map_or(wanted.class, |old| old.standing.class.max(wanted.class));
        let standing = Standing { class, ..wanted };
        let used = copied.map_or_else(|| self.inventory().tick(unix_time()), Into::into);
        let home = berth.map_or(files::home(standing, used), Home::Slab);
        let label = Label::new(length, standing, used, home);
        self.0.folder.write(block, label).map(|()| Some(label))
    }

    /// The capacity, or less if the disk is nearly full.
    fn limit(&self) -> Result<Limit, CacheError> {
        let room = self.0.folder.room().map_err(|error| self.disk_error(error))?;
        Ok(self.inventory().limit(room, self.0.capacity_bytes))
    }

    /// Evicts until the copy fits, and reserves its room.
    fn make_room(&self, incoming: Incoming) -> Result<Option<Berth>, CacheError> {
        let limit = self.limit()?;
        loop {
            let mut inventory = self.inventory();
            let limit = inventory.limit_bytes(limit, incoming.length, !incoming.in_slab);
            let admission = inventory.admit(incoming, limit, Stamp::now());
            drop(inventory);
            match admission {
                Admission::Reserved(berth) => return Ok(berth),
                Admission::Refused => return Err(CacheError::Full { capacity_bytes: limit }),
                Admission::EvictFirst(victim) => self.evict(victim),
                Admission::RaiseFirst(id) => {
                    self.relabel(id, |it| it.with_class(Class::First));
                }
                Admission::MakeHoleFirst(extent) => {
                    // If this fails, the next start finds the pages spare again.
                    let _ = self.0.folder.make_hole(extent);
                    self.inventory().space.add_hole(extent);
                }
            }
        }
    }

    fn evict(&self, id: BlockId) {
        let _stripe = self.stripe(id);
        let office_bytes = self.inventory().office_bytes();
        let evicted = self.inventory().evict(id);
        if let Some(label) = evicted {
            self.clear_away(id, label);
            tracing::trace!(?id, class = ?label.standing.class, "evicted");
            metrics::counter!("rushes_cache_evictions_total").increment(1);
            let is_lost =
                is_crowded_out(label.held(), office_bytes, self.0.capacity_bytes, Stamp::now());
            self.report(id, if is_lost { Change::CrowdedOut } else { Change::Evicted });
        }
    }
}
