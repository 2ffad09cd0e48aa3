//! An author's side of a save: its blocks go to the store, or to three machines of the office.
//!
//! Nothing here is durable by itself. Until the save commits, the author's staged copy is what
//! counts, and a publication that is dropped or lost in a crash is simply made again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rushes_format::{BlockId, MachineId, Receipt, VerifiedBlock};
use rushes_store::{StoreError, Walked};
use rushes_wire::Due;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::placement::{Cause, RECEIPT_HOLDERS};
use crate::Swarm;

/// A smaller save crosses a 1 Gbit/s uplink in about the time that placing and vouching
/// would take.
const MIN_LAN_FIRST_BYTES: u64 = 8 << 20;

/// A save does not wait for its author's cache once that has made no progress for this long.
const OWN_COPY_PATIENCE: Duration = Duration::from_secs(2);

/// Each publication has its own window, so a small save never queues behind a large one.
const BLOCKS_AT_ONCE: u32 = 24;
const SYNCS_AT_ONCE: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PublishError {
    #[error("the store cannot be reached")]
    Offline,
    /// Add them to a publication if they can be made again. Or another office is still archiving
    /// them, and a later attempt will succeed.
    #[error("{} of the file's blocks are neither in the store nor in this office", .0.len())]
    Missing(Vec<BlockId>),
    #[error("the store failed: {0}")]
    Store(String),
}

impl From<StoreError> for PublishError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Unreachable => Self::Offline,
            StoreError::NotFound | StoreError::Hindered(_) => Self::Store(error.to_string()),
            StoreError::Failed(cause) => Self::Store(cause),
        }
    }
}

/// The blocks of one save, on their way. Dropping it stops those still in flight.
pub struct Publication {
    swarm: Swarm,
    size_hint: u64,
    /// From before the store was asked about any of them.
    epoch: u64,
    staged_since: Option<Instant>,
    added_bytes: AtomicU64,
    window: Arc<Semaphore>,
    progress: Arc<Mutex<Progress>>,
    abandoned: CancellationToken,
    _abandon_on_drop: DropGuard,
}

/// Where a block went: the office machines that protect it, or none if the store has it.
pub(super) type Whereabouts = BTreeMap<BlockId, Vec<MachineId>>;

#[derive(Default)]
struct Progress {
    delivered: Whereabouts,
    /// For the last block to arrive, if that is a whole file.
    receipt: Option<(BlockId, Receipt)>,
    failure: Option<PublishError>,
}

impl Swarm {
    /// `size_hint` is how many bytes will be added, to it or to others like it, or a lower bound.
    pub fn publication(&self, size_hint: u64) -> Publication {
        let abandoned = self.0.stopped.child_token();
        Publication {
            swarm: self.clone(),
            size_hint,
            epoch: self.receipt_epoch(),
            staged_since: None,
            added_bytes: AtomicU64::new(0),
            window: Arc::new(Semaphore::new(BLOCKS_AT_ONCE as usize)),
            progress: Arc::default(),
            _abandon_on_drop: abandoned.clone().drop_guard(),
            abandoned,
        }
    }

    /// When a block of a save last reached the store or the office for the first time.
    pub fn last_new_arrival(&self) -> Option<std::time::Instant> {
        self.0.upkeep.arrivals.lock().last_new_at
    }

    pub fn may_commit_lan_first(&self, size: u64) -> bool {
        size >= MIN_LAN_FIRST_BYTES && self.can_stand_in_for_store()
    }

    /// Whether the office is set up for LAN-first commits, and has enough machines now.
    pub(super) fn can_stand_in_for_store(&self) -> bool {
        self.0.upkeep.lan_first && self.other_holder_count() >= RECEIPT_HOLDERS
    }

    /// Returns the machines that protect the block, or none once the store has it. A small file's
    /// receipt may come with that.
    pub(super) async fn deliver(
        &self,
        block: VerifiedBlock,
        to_office: bool,
        staged_since: Option<Instant>,
    ) -> Result<(Vec<MachineId>, Option<Receipt>), PublishError> {
        let (id, upkeep) = (block.id(), &self.0.upkeep);
        let _loan = self.lend(&block);
        let staged_since = staged_since.unwrap_or_else(Instant::now);
        if to_office {
            upkeep.archive.note_held(id, Some(staged_since));
        }
        // Each version of a file has many of the last one's blocks, some too small to be offered.
        let is_seen = !to_office && self.cache().standing(id).is_some();
        // The author's own copy is a bonus: a full or hung cache must not stop a save.
        let keep = async {
            let (block, class) = (block.clone(), upkeep.class_of_read(id));
            let kept = self.on_disk(move |cache| match to_office {
                true => cache.protect(&block, class),
                false => cache.put_save(&block, class),
            });
            if kept.await.is_some_and(|kept| kept.is_ok()) {
                upkeep.announce(id, Cause::Written);
            }
        };
        let send = async {
            if to_office {
                let holders = self.place(id, RECEIPT_HOLDERS, Some(staged_since)).await;
                if holders.len() == RECEIPT_HOLDERS {
                    return Ok((holders, None));
                }
            }
            let held_since = is_seen.then_some(staged_since);
            let urgency = tokio::sync::watch::channel(Due::Save).1;
            Ok((Vec::new(), self.upload(&block, urgency, held_since, true).await?))
        };
        let keep = async {
            tokio::select! {
                () = keep => {}
                () = upkeep.disk.stall_of(OWN_COPY_PATIENCE) => {}
            }
        };
        let ((), holders) = tokio::join!(keep, send);
        if to_office && let Ok((holders, _)) = &holders {
            self.handle_placed(&block, holders);
        }
        holders
    }
}

impl Publication {
    /// Each save of a draft offers the blocks of its earlier saves again. The store need not read
    /// back those that it has been sent since the draft began.
    pub fn staged_since(self, since: Option<std::time::Instant>) -> Self {
        Self { staged_since: since.map(Into::into), ..self }
    }

    /// Waits only for room in the window. Fails if an earlier block had nowhere to go.
    pub async fn add(&self, block: VerifiedBlock) -> Result<(), PublishError> {
        let turn = self.window.clone().acquire_owned().await.expect("the window is never closed");
        self.check_progress()?;
        if self.progress.lock().delivered.contains_key(&block.id()) {
            return Ok(());
        }
        let bytes = block.bytes().len() as u64;
        let size = self.size_hint.max(self.added_bytes.fetch_add(bytes, Relaxed) + bytes);
        let to_office = self.swarm.may_commit_lan_first(size);
        let (swarm, progress, since) =
            (self.swarm.clone(), self.progress.clone(), self.staged_since);
        tokio::spawn(self.abandoned.clone().run_until_cancelled_owned(async move {
            let id = block.id();
            match swarm.deliver(block, to_office, since).await {
                Ok((holders, receipt)) => {
                    let mut progress = progress.lock();
                    progress.delivered.insert(id, holders);
                    progress.receipt = receipt.map(|it| (id, it));
                    drop(progress);
                    swarm.0.upkeep.arrivals.lock().note(id);
                }
                Err(error) => progress.lock().failure = Some(error),
            }
            drop(turn);
        }));
        Ok(())
    }

    /// Returns once no block is on its way, and so none is in memory.
    pub async fn drain(&self) {
        drop(self.window.acquire_many(BLOCKS_AT_ONCE).await);
    }

    /// Syncs this machine's copies of the blocks that have gone to the store, unless its disk stalls.
    pub async fn secure_own_copies(&self) {
        let delivered = self.progress.lock().delivered.clone();
        let unsynced = delivered.into_iter().filter(|(_, holders)| holders.is_empty());
        let secure = async |(id, _)| drop(self.swarm.on_disk(move |cache| cache.secure(id)).await);
        tokio::select! {
            () = stream::iter(unsynced).for_each_concurrent(SYNCS_AT_ONCE, secure) => {}
            () = self.swarm.0.upkeep.disk.stall_of(OWN_COPY_PATIENCE) => {}
        }
    }

    /// A receipt for every block under `root`, added here or not, apart from those under `base`.
    ///
    /// An office's receipt is only as good as it is fresh, so call this again before each attempt
    /// to commit. A new publication with nothing added will do.
    pub async fn finish(
        &self,
        root: BlockId,
        base: Option<BlockId>,
    ) -> Result<Receipt, PublishError> {
        self.drain().await;
        self.check_progress()?;
        // It serves once: if the hub refuses it, the store must look again.
        if let Some((_, receipt)) = self.progress.lock().receipt.take().filter(|it| it.0 == root) {
            return Ok(receipt);
        }
        let delivered = self.progress.lock().delivered.clone();
        if delivered.values().all(Vec::is_empty) {
            let store = self.swarm.store();
            let walked = if delivered.is_empty() || self.swarm.can_stand_in_for_store() {
                store.receipt_over(root, base).await
            } else {
                store.receipt_of_upload(root, base).await
            };
            match walked {
                Ok(Walked::Whole(receipt)) => return Ok(receipt),
                Ok(Walked::Missing(_)) => {}
                Err(StoreError::Unreachable) if self.swarm.can_stand_in_for_store() => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.swarm.gather_receipt((root, base), delivered, self.epoch).await
    }

    fn check_progress(&self) -> Result<(), PublishError> {
        let stopped = self.abandoned.is_cancelled().then_some(PublishError::Offline);
        self.progress.lock().failure.clone().or(stopped).map_or(Ok(()), Err)
    }
}
