//! Keeps copies where they belong: three of the working set, and four of whatever the store lacks.
//!
//! | | |
//! |---|---|
//! | `publish`, `arrivals`, `voucher` | an author's side of a save, store-first or LAN-first |
//! | `keeping` | runs the directory of this machine's slots, and announces its own copies |
//! | `holding` | obeys orders to hold a block, and gives such orders for unarchived ones |
//! | `archive`, `deferring` | uploads what this machine protects, unless another is doing so |
//! | `placed` | whether an author's own blocks are still safe without it |
//! | `survey`, `allowance`, `notes` | `copies` and `warm`, and what automatic warming needs |
//! | `scrub` | the slow check of the disk |
//!
//! The cache is the only state on disk. A crash loses the directory, which holders tell again.

mod allowance;
mod archive;
mod arrivals;
mod deferring;
mod epochs;
mod holding;
mod keeping;
mod messages;
mod notes;
mod pace;
mod placed;
pub mod placement;
mod publish;
mod scrub;
mod survey;
mod voucher;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use rushes_cache::{Cache, Class};
use rushes_format::{BlockId, MachineId};
use rushes_office::{Office, Slot};
use tokio::sync::{Notify, broadcast, oneshot};
use tokio::time::{Instant, timeout};

pub(crate) use messages::{Request, Response};
pub use publish::{Publication, PublishError};
pub use survey::WarmError;
#[cfg(test)]
pub(crate) use {archive::MAX_BLOCKS_PER_PASS, messages::Checked};

use crate::Swarm;
use crate::lane::Lane;
use pace::Pace;
use placement::{Announcer, Census, Directory, Locator};

const CLOSING_PATIENCE: Duration = Duration::from_secs(1);
/// A clean shutdown waits this long for unarchived blocks, and last copies, to reach other machines.
const MAX_HAND_OVER_TIME: Duration = Duration::from_secs(20);

const DISK_CALLS_AT_ONCE: usize = 64;
/// How many of the runtime's blocking threads a cache that hangs can take. Make every call on the
/// cache's disk through [`Swarm::on_disk`], and give the runtime more than these.
pub const MAX_DISK_THREADS: usize = DISK_CALLS_AT_ONCE + crate::shelf::MAX_THREADS;
/// A disk that takes longer over one call, a synced write included, is passed over.
const DISK_PATIENCE: Duration = Duration::from_secs(10);
const LAST_DISK_PATIENCE: Duration = Duration::from_secs(60);
const MAX_UNHEARD_LOSSES: usize = 1024;

#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// The operator chose this machine's weight, so a slow port does not lessen it.
    pub is_weight_fixed: bool,
    /// Whether large saves may commit on the word of three office machines.
    pub lan_first: bool,
    /// For saves and archiving, over the uplink.
    pub upload_bytes_per_second: Option<u64>,
    /// For repair and warming. Copies of unarchived blocks are never held back.
    pub background_bytes_per_second: Option<u64>,
}

/// Totals are since this process started, and the rest is about the slots that it keeps.
#[derive(Clone, Copy, Debug)]
pub struct Status {
    /// Offered to the store, which may have had some already.
    pub uploaded_bytes_total: u64,
    pub census: Census,
}

pub(crate) struct Upkeep {
    office: Office,
    lan_first: bool,
    started: Instant,
    announcer: Mutex<Announcer>,
    has_news: Notify,
    /// Not yet given to the announcer: at most one batch.
    merely_read: Mutex<Vec<BlockId>>,
    has_read: Notify,
    /// Reached through [`Swarm::direct`]. No read waits for it.
    directory: Arc<tokio::sync::Mutex<Directory>>,
    locator: Locator,
    census: Mutex<Census>,
    has_new_timeout: Notify,
    /// Told when the directory has finished with a block that is being warmed.
    warming: Mutex<HashMap<BlockId, Vec<oneshot::Sender<()>>>>,
    allowance: Mutex<allowance::Allowance>,
    answerer: notes::Answerer,
    holding: holding::Holding,
    archive: archive::Archive,
    arrivals: Mutex<arrivals::Arrivals>,
    epochs: epochs::Epochs,
    placed: placed::Placed,
    disk: Lane,
    losses: broadcast::Sender<BlockId>,
    upload_pace: Pace,
    uploaded_bytes: AtomicU64,
    background_pace: Pace,
    is_leaving: AtomicBool,
}

impl Upkeep {
    pub fn new(office: &Office, settings: Settings) -> Self {
        let limit = settings.background_bytes_per_second;
        let directory = Directory::new(office.id(), office.roster(), limit, Duration::ZERO);
        Self {
            office: office.clone(),
            lan_first: settings.lan_first,
            started: Instant::now(),
            announcer: Mutex::new(Announcer::new(office.id(), office.roster())),
            has_news: Notify::new(),
            arrivals: Mutex::default(),
            merely_read: Mutex::default(),
            has_read: Notify::new(),
            locator: directory.locator(),
            directory: Arc::new(directory.into()),
            census: Mutex::default(),
            has_new_timeout: Notify::new(),
            warming: Mutex::default(),
            allowance: Mutex::default(),
            answerer: Default::default(),
            holding: holding::Holding::default(),
            archive: archive::Archive::default(),
            epochs: epochs::Epochs::default(),
            placed: placed::Placed::default(),
            disk: Lane::new(DISK_CALLS_AT_ONCE, DISK_PATIENCE),
            losses: broadcast::Sender::new(MAX_UNHEARD_LOSSES),
            upload_pace: Pace::new(settings.upload_bytes_per_second),
            background_pace: Pace::new(settings.background_bytes_per_second),
            uploaded_bytes: AtomicU64::new(0),
            is_leaving: AtomicBool::new(false),
        }
    }

    /// The machines that have told this keeper that they hold the block.
    pub fn holders(&self, id: BlockId) -> Vec<MachineId> {
        let (mut holders, roster) = (self.locator.holders(id), self.office.roster());
        holders.retain(|&holder| roster.member(holder).is_some());
        holders
    }

    /// Only the keeper's copy of a block counts from its arrival. The keeper grades the others.
    pub fn class_of_read(&self, id: BlockId) -> Class {
        let (roster, slot) = (self.office.roster(), Slot::of(id));
        match roster.stand_in(slot).or(roster.keeper(slot)) {
            Some(keeper) if keeper.id == self.office.id() => Class::First,
            _ => Class::Read,
        }
    }
}

impl Swarm {
    pub fn status(&self) -> Status {
        let upkeep = &self.0.upkeep;
        Status {
            uploaded_bytes_total: upkeep.uploaded_bytes.load(Relaxed),
            census: *upkeep.census.lock(),
        }
    }

    /// Hands blocks over, says goodbye to the office, and stops. Returns how many unarchived blocks
    /// are left with too few copies. They stay protected on this disk, and go up at the next start.
    pub async fn shut_down(&self) -> usize {
        self.0.upkeep.is_leaving.store(true, Relaxed);
        let _ = timeout(MAX_HAND_OVER_TIME, self.cache_listed()).await;
        let mut left = self.cache().protected().into_iter().collect();
        let handing_over = async {
            self.hand_over(&mut left).await;
            self.stay_while_needed().await;
        };
        let _ = timeout(MAX_HAND_OVER_TIME, handing_over).await;
        if !left.is_empty() {
            tracing::warn!(
                blocks = left.len(),
                "shutting down with blocks that the store lacks and too few machines hold; start this machine again soon"
            );
        }
        self.0.office.leave().await;
        let _ = timeout(CLOSING_PATIENCE, self.on_disk(rushes_cache::Cache::close)).await;
        self.stop();
        left.len()
    }

    pub(crate) fn start_upkeep(&self) {
        self.start_keeping();
        self.start_archiving();
        self.spawn(self.clone().scrub());
        self.spawn(self.clone().keep_stock());
        self.spawn(self.clone().recount_placed());
    }

    /// Until this returns, the cache seems empty.
    async fn cache_listed(&self) {
        const CHECK_INTERVAL: Duration = Duration::from_millis(50);
        while !self.cache().is_listed() {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// The copies that this machine finds damaged or missing from now on.
    pub fn losses(&self) -> broadcast::Receiver<BlockId> {
        self.0.upkeep.losses.subscribe()
    }

    /// Runs a blocking call on the cache. `None` if the disk does not answer in time.
    pub async fn on_disk<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Cache) -> T + Send + 'static,
    ) -> Option<T> {
        let cache = self.cache().clone();
        self.0.upkeep.disk.call(move || call(&cache)).await.ok()
    }

    /// As [`Self::on_disk`], for work that no other disk can do, so a slow one is given longer.
    pub async fn on_disk_patiently<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Cache) -> T + Send + 'static,
    ) -> Option<T> {
        let cache = self.cache().clone();
        match self.0.upkeep.disk.call(move || call(&cache)).await {
            Ok(answer) => Some(answer),
            Err(late) => timeout(LAST_DISK_PATIENCE, late).await.ok(),
        }
    }

    /// Whether this machine's copies should not be counted on, whatever their names say.
    fn is_disk_stuck(&self) -> bool {
        self.0.shelf.is_stuck_for(DISK_PATIENCE) || self.0.upkeep.disk.is_stuck_for(DISK_PATIENCE)
    }
}
