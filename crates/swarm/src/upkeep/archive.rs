//! Uploads what this machine protects, whether or not its save ever committed.
//!
//! The best-ranked holder of a block uploads it, and lets go when the store has it. That makes the
//! next holder the best: its offer is answered "already stored", and it lets go too. So a block
//! crosses the uplink once, and each holder lets go only on the store's own word. A holder that
//! is not getting on with it is passed over: see `deferring`.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rushes_format::{BlockId, VerifiedBlock};
use rushes_office::Slot;
use rushes_store::{Reach, StoreError};
use rushes_wire::Due;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::deferring::Deferring;
use super::messages::Questions;
use super::placement::archivers_before;
use crate::Swarm;
use crate::recent::Recent;

/// Lets a new block reach its other holders before this one asks who is best.
const PASS_INTERVAL: Duration = Duration::from_millis(250);
/// Who is best changes as machines come and go, so no pass starts uploads for longer than this.
const MAX_PASS_TIME: Duration = Duration::from_secs(5);
pub(crate) const MAX_BLOCKS_PER_PASS: usize = if cfg!(test) { 16 } else { 16_384 };
/// A pass that finds nothing to do rests in proportion to the questions that it asked.
const REST_PER_BLOCK: Duration = Duration::from_micros(300);
/// With a reader waiting, a silent better-ranked holder is passed over before gossip convicts it.
const WANTED_PATIENCE: Duration = Duration::from_millis(250);
/// Every holder gets the store's whole list of wanted blocks, so a large office asks less often.
const WANTED_REST_PER_MACHINE: Duration = Duration::from_millis(1);

/// Across the office: enough to fill the uplink, and few enough to leave the store's queue short.
const OFFICE_UPLOADS_AT_ONCE: usize = 48;
const MIN_UPLOADS_AT_ONCE: usize = 2;
const MAX_UPLOADS_AT_ONCE: usize = 16;
const MAX_UPLOADS_WITH_WANTED: usize = 48;

/// Behind saves that somebody is waiting to commit.
const ARCHIVING: Due = Due::Repair;
/// A reader in another office is waiting.
const WANTED: Due = Due::NEXT;

/// Under an upload limit, a small save does not queue behind a large one.
const SMALL_BLOCK_BYTES: usize = 160 << 10;

/// Room for more blocks than a port takes in while the store believes a hash.
const PROTECTION_TIMES_BYTES: usize = 16 << 20;

pub(super) struct Archive {
    has_protected: Notify,
    /// Any block that is not here has been protected for long, or since before this process started.
    protected_at: Mutex<Recent<BlockId, Instant>>,
    started_at: Instant,
    uploads: Mutex<HashMap<BlockId, watch::Sender<Due>>>,
    deferring: Mutex<Deferring>,
    /// Each upload that is waiting for the upload limit holds a clone.
    paced: Arc<()>,
    /// Since this process started.
    pub archived_count: AtomicU64,
}

impl Default for Archive {
    fn default() -> Self {
        let (has_protected, uploads, deferring, paced, archived_count) = Default::default();
        let (protected_at, started_at) =
            (Recent::new(PROTECTION_TIMES_BYTES).into(), Instant::now());
        Self { has_protected, protected_at, started_at, uploads, deferring, paced, archived_count }
    }
}

impl Archive {
    pub fn is_paced(&self) -> bool {
        Arc::strong_count(&self.paced) > 1
    }

    pub fn handle_protected(&self) {
        self.has_protected.notify_one();
    }

    /// For a block that is about to be protected, with bytes that its author has had since
    /// `staged_since`, or else only from now. The store's copy must have been sound since the latest such time.
    pub fn note_held(&self, id: BlockId, staged_since: Option<Instant>) {
        let (mut times, since) =
            (self.protected_at.lock(), staged_since.unwrap_or_else(Instant::now));
        let latest = times.get(&id).map_or(since, |earlier| since.max(*earlier));
        times.insert(id, latest, 0);
    }

    fn protected_since(&self, id: BlockId) -> Instant {
        self.protected_at.lock().get(&id).copied().unwrap_or(self.started_at)
    }
}

impl Swarm {
    pub(super) fn start_archiving(&self) {
        self.spawn(self.clone().archive());
        self.spawn(self.clone().mend_store());
    }

    pub(crate) fn protects(&self, id: BlockId) -> bool {
        self.cache().standing(id).is_some_and(|own| own.protected)
    }

    /// See [`rushes_store::StoreClient::upload`].
    pub(super) async fn upload(
        &self,
        block: &VerifiedBlock,
        mut urgency: watch::Receiver<Due>,
        held_since: Option<Instant>,
        wants_receipt: bool,
    ) -> Result<Option<rushes_format::Receipt>, StoreError> {
        let (pace, bytes) = (&self.0.upkeep.upload_pace, block.bytes().len());
        if bytes <= SMALL_BLOCK_BYTES && held_since.is_none() {
            pace.admit(bytes, Due::NOW).await;
        } else if pace.is_limited() && !self.0.store.missing(&[block.id()]).await?.is_empty() {
            let _paced = self.0.upkeep.archive.paced.clone();
            // A block that the store has is offered but not sent, so it costs none of the limit.
            loop {
                let due = *urgency.borrow_and_update();
                tokio::select! {
                    () = pace.admit(bytes, due) => break,
                    Ok(()) = urgency.changed() => {}
                }
            }
        }
        let held_since = held_since.map(Into::into);
        let receipt = self.0.store.upload(block, urgency, held_since, wants_receipt).await?;
        self.0.upkeep.uploaded_bytes.fetch_add(bytes as u64, Relaxed);
        Ok(receipt)
    }

    async fn archive(self) {
        self.cache_listed().await;
        loop {
            while self.cache().usage().protected_blocks == 0 {
                self.0.upkeep.archive.has_protected.notified().await;
            }
            *self.0.upkeep.archive.deferring.lock() = Deferring::default();
            tokio::select! {
                () = self.archive_oldest_first() => {}
                () = self.archive_wanted() => {}
            }
        }
    }

    async fn archive_oldest_first(&self) {
        while self.cache().usage().protected_blocks > 0 {
            let _ = self.0.store.reach().wait_for(|reach| *reach == Reach::Reachable).await;
            let ids = self.cache().protected();
            sleep(PASS_INTERVAL).await;
            let machine_count = self.0.office.roster().members().len().max(1);
            let at_once = (OFFICE_UPLOADS_AT_ONCE / machine_count)
                .clamp(MIN_UPLOADS_AT_ONCE, MAX_UPLOADS_AT_ONCE);
            let mine = self.oldest_to_archive(&ids).await;
            if mine.is_empty() {
                sleep(REST_PER_BLOCK * ids.len() as u32).await;
            }
            let started = Instant::now();
            let in_time = mine.into_iter().take_while(|_| started.elapsed() < MAX_PASS_TIME);
            let archive = |id| async move {
                if let Some(upload) = self.begin_upload(id, ARCHIVING) {
                    upload.await;
                }
            };
            stream::iter(in_time).for_each_concurrent(at_once, archive).await;
        }
    }

    async fn archive_wanted(&self) {
        loop {
            let Ok(mut ids) = self.0.store.wanted().await else {
                sleep(PASS_INTERVAL).await;
                continue;
            };
            let uploads = &self.0.upkeep.archive.uploads;
            ids.retain(|&id| {
                let is_begun = uploads.lock().get(&id).is_some_and(|due| *due.borrow() == WANTED);
                !is_begun && self.protects(id)
            });
            self.0.upkeep.archive.deferring.lock().handle_wanted(&ids);
            for id in self.mine_to_archive(ids, WANTED_PATIENCE).await {
                if let Some(upload) = self.begin_upload(id, WANTED) {
                    self.spawn(upload);
                }
            }
            sleep(WANTED_REST_PER_MACHINE * self.0.office.roster().members().len() as u32).await;
        }
    }

    /// Looks past blocks that are all left to others. Holders may disagree on which are oldest, as
    /// after a restart, and would then wait for each other for ever.
    async fn oldest_to_archive(&self, oldest_first: &[BlockId]) -> Vec<BlockId> {
        for ids in oldest_first.chunks(MAX_BLOCKS_PER_PASS) {
            let mine = self.mine_to_archive(ids.to_vec(), MAX_PASS_TIME).await;
            if !mine.is_empty() {
                return mine;
            }
        }
        Vec::new()
    }

    /// Those of `ids` that no better-ranked machine is able to archive, in the same order.
    async fn mine_to_archive(&self, mut ids: Vec<BlockId>, patience: Duration) -> Vec<BlockId> {
        ids.retain(|&id| self.0.upkeep.holding.lent(id).is_none());
        let (roster, mut questions) = (self.0.office.roster(), Questions::new());
        for &id in &ids {
            for member in archivers_before(&roster, self.id(), id) {
                questions.entry(member.id).or_default().push(id);
            }
        }
        let mut theirs = BTreeSet::new();
        let asking = self.check(questions, |id, standing, machine, checked| {
            let mut deferring = self.0.upkeep.archive.deferring.lock();
            theirs.extend(
                (standing.protected && deferring.trusts(machine, checked, id)).then_some(id),
            );
        });
        let _ = timeout(patience, asking).await;
        ids.retain(|id| !theirs.contains(id));
        ids
    }

    /// `None` if it is under way already, in which case it is hurried, or if too many are.
    fn begin_upload(&self, id: BlockId, due: Due) -> Option<impl Future<Output = ()> + use<>> {
        let mut uploads = self.0.upkeep.archive.uploads.lock();
        if let Some(urgency) = uploads.get(&id) {
            urgency.send_if_modified(|old| std::mem::replace(old, due.min(*old)) != *old);
            return None;
        }
        if uploads.len() >= MAX_UPLOADS_WITH_WANTED {
            return None;
        }
        let (sender, urgency) = watch::channel(due);
        uploads.insert(id, sender);
        let swarm = self.clone();
        Some(async move {
            if let Err(error) = swarm.archive_block(id, urgency).await {
                tracing::debug!(%id, %error, "a block is not archived yet");
            }
            swarm.0.upkeep.archive.uploads.lock().remove(&id);
        })
    }

    async fn archive_block(
        &self,
        id: BlockId,
        urgency: watch::Receiver<Due>,
    ) -> Result<(), StoreError> {
        let protected = move |cache: &rushes_cache::Cache| {
            cache.standing(id).filter(|own| own.protected).and_then(|_| cache.peek(id))
        };
        let Some(block) = self.on_disk(protected).await.flatten() else { return Ok(()) };
        let epoch = self.0.upkeep.epochs.vouched().await;
        self.upload(&block, urgency, Some(self.0.upkeep.archive.protected_since(id)), false)
            .await?;
        let Some(unchanged) = self.0.upkeep.epochs.keep_at(epoch).await else { return Ok(()) };
        let release = move |cache: &rushes_cache::Cache| {
            let _unchanged = unchanged;
            cache.release(id)
        };
        if self.on_disk(release).await.is_some() {
            self.0.upkeep.archive.archived_count.fetch_add(1, Relaxed);
            self.0.upkeep.placed.handle_archived(id);
        }
        Ok(())
    }

    /// Gives the store a sound copy of each block that it has lost, if this office has one.
    async fn mend_store(self) {
        let mut damaged = self.0.store.damaged();
        while damaged.changed().await.is_ok() {
            let ids = damaged.borrow_and_update().clone();
            let roster = self.0.office.roster();
            let is_mine = |&id: &BlockId| {
                roster.keeper(Slot::of(id)).is_none_or(|keeper| keeper.id == self.id())
            };
            for id in ids.into_iter().filter(is_mine) {
                // An unarchived block is listed too while a reader waits for it. Its holders send it.
                if self.direct(false, move |directory, _| directory.is_protected(id)).await {
                    continue;
                }
                let sources = self.0.upkeep.holders(id);
                if let Some(block) = self.copy_over_lan(id, &sources, WANTED).await
                    && let Err(error) =
                        self.upload(&block, watch::channel(WANTED).1, None, false).await
                {
                    tracing::warn!(%id, %error, "cannot give the store a block that it has lost");
                }
            }
        }
    }
}
