//! Keeps the blocks of a prediction on their way, and lets go of those no longer predicted.
//!
//! Holding a `Fetch` keeps its block in memory, and dropping the last one cancels it all the way
//! back to the store. So a scrub stops costing the uplink as soon as the prediction changes.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::stream::{FuturesUnordered, StreamExt};
use rushes_format::{BlockId, FileRef, Index, IndexEntry, Target};
use rushes_swarm::Fetch;
use rushes_wire::Due;
use tokio::sync::watch;
use tokio::time::sleep_until;
use tokio_util::task::AbortOnDropHandle;

use crate::Blocks;
use crate::batch::Batch;
use crate::outage::RETRY_INTERVAL;
use crate::pattern::{Budget, REORDER_BYTES};
use crate::tree::{self, IndexRef, Part};

/// What a machine reads ahead into memory, over all its streams: enough to ride out a dead peer.
const MEMORY_BUDGET_BYTES: u64 = 32 << 20;
/// A long uplink is read further ahead, into the disk cache. Its share is what this rate carries in
/// so many of the shortest round trips: the shortest, so that queueing cannot widen it.
const LONG_LINK_BYTES_PER_S: f64 = 125e6;
/// How long a cold connection takes over a block.
const START_ROUND_TRIPS: f64 = 6.0;
/// How long one takes that has just lost packets, during which the rest of the link must stay full.
const MAX_ROUND_TRIPS: f64 = 32.0;
const MAX_LONG_LINK_BYTES: u64 = 384 << 20;
/// Index blocks are fetched further ahead than data, so that data never waits for them.
const INDEX_LEAD: u64 = 2;
/// Following a plan takes time for each span, and a header scan changes its plan thousands of times
/// a second. Pausing in between also sends its requests in batches.
const PAUSE_PER_SPAN: Duration = Duration::from_micros(50);
const MIN_PAUSE: Duration = Duration::from_millis(2);
/// How long later data is held back for an index block that is on its way, so that it does not take
/// the place of that index's own data. The round trips are those of a cold connection.
const INDEX_PATIENCE: Duration = Duration::from_millis(20);
const INDEX_PATIENCE_ROUND_TRIPS: u32 = 4;
/// A paused program gives its share back. What was fetched stays in the disk cache.
pub const IDLE_TIME: Duration = Duration::from_secs(5);

/// A range that is expected to be read. An empty one asks for the file's root alone.
#[derive(Clone, PartialEq, Eq)]
pub struct Span {
    pub file: FileRef,
    pub range: Range<u64>,
}

pub struct Lookahead {
    blocks: Arc<Blocks>,
    plan: Option<watch::Sender<Vec<Span>>>,
}

impl Lookahead {
    pub fn new(blocks: Arc<Blocks>) -> Self {
        Self { blocks, plan: None }
    }

    pub fn budget(&self) -> Budget {
        let swarm = &self.blocks.swarm;
        let per_round_trip = swarm.store().round_trip().as_secs_f64() * LONG_LINK_BYTES_PER_S;
        let limit = MAX_LONG_LINK_BYTES.min(swarm.cache().capacity_bytes() / 3);
        let share = |round_trips: f64| {
            self.blocks.share_of(limit.min((per_round_trip * round_trips) as u64))
        };
        let max_bytes = self.blocks.share_of(MEMORY_BUDGET_BYTES) + share(MAX_ROUND_TRIPS);
        Budget { start_bytes: share(START_ROUND_TRIPS), max_bytes }
    }

    pub fn foresaw(&self, file: FileRef, offset: u64) -> bool {
        let covers = |span: &Span| {
            let with_stragglers = span.range.start.saturating_sub(REORDER_BYTES)..span.range.end;
            span.file == file && with_stragglers.contains(&offset)
        };
        self.plan.as_ref().is_some_and(|plan| plan.borrow().iter().any(covers))
    }

    /// Replaces the prediction. `spans` are soonest first.
    pub fn follow(&mut self, spans: Vec<Span>) {
        self.plan = match self.plan.take() {
            _ if spans.is_empty() => None,
            Some(plan) if !plan.is_closed() => {
                plan.send_replace(spans);
                Some(plan)
            }
            _ => {
                let (plan, receiver) = watch::channel(spans);
                tokio::spawn(Held::new(self.blocks.clone()).run(receiver));
                Some(plan)
            }
        };
    }
}

impl Blocks {
    fn share_of(&self, bytes: u64) -> u64 {
        bytes / self.streams.load(Relaxed).max(1) as u64
    }
}

/// The blocks of the current plan.
struct Held {
    blocks: Arc<Blocks>,
    /// With each block's length.
    data: HashMap<BlockId, (HeldData, u64)>,
    indexes: HashMap<IndexRef, HeldIndex>,
}

enum HeldData {
    InMemory(Fetch),
    /// Let go of as soon as it arrives, which leaves it in the disk cache.
    OnDisk {
        fetching: AbortOnDropHandle<()>,
        has_failed: Arc<AtomicBool>,
    },
}

impl HeldData {
    fn on_disk(fetch: Fetch) -> Self {
        let has_failed = Arc::<AtomicBool>::default();
        let report = has_failed.clone();
        let fetching = tokio::spawn(async move { report.store(fetch.await.is_err(), Relaxed) });
        Self::OnDisk { fetching: AbortOnDropHandle::new(fetching), has_failed }
    }
}

enum HeldIndex {
    Fetching {
        fetch: Fetch,
        since: Instant,
    },
    Open(Arc<Index>),
    /// The read that needs it will try again, and report the error.
    Failed,
}

impl Held {
    fn new(blocks: Arc<Blocks>) -> Self {
        blocks.streams.fetch_add(1, Relaxed);
        Self { blocks, data: HashMap::new(), indexes: HashMap::new() }
    }

    async fn run(mut self, mut plan: watch::Receiver<Vec<Span>>) {
        let (mut last_pass, mut awaited_bytes) = (None, 0);
        let mut retry_at = Instant::now() + RETRY_INTERVAL;
        loop {
            let (spans, now) = (plan.borrow_and_update().clone(), Instant::now());
            if now >= retry_at && self.blocks.swarm.store().is_reachable() {
                retry_at = now + RETRY_INTERVAL;
                self.forget_failures();
            }
            let elapsed = last_pass.replace(now).map_or(Duration::MAX, |last| now - last);
            let arrived_bytes = awaited_bytes - self.awaited_bytes();
            let resume_at = self.hold(&spans, Batch::new(now, elapsed, arrived_bytes));
            awaited_bytes = self.awaited_bytes();
            let pause = PAUSE_PER_SPAN * spans.len() as u32;
            if pause >= MIN_PAUSE {
                tokio::time::sleep(pause).await;
            }
            tokio::select! {
                biased;
                changed = plan.changed() => if changed.is_err() { return },
                Some(_) = self.next_index() => {}
                () = sleep_until(resume_at.unwrap_or(Instant::now() + IDLE_TIME).into()) => {
                    if resume_at.is_none() { return }
                }
            }
            self.open_arrived_indexes().await;
        }
    }

    /// So that they are asked for again. An outage would otherwise leave the rest of the window to
    /// be fetched one read at a time.
    fn forget_failures(&mut self) {
        self.indexes.retain(|_, held| !matches!(held, HeldIndex::Failed));
        self.data.retain(|_, (held, _)| match held {
            HeldData::InMemory(fetch) => !matches!(fetch.outcome(), Some(Err(_))),
            HeldData::OnDisk { has_failed, .. } => !has_failed.load(Relaxed),
        });
    }

    fn awaited_bytes(&self) -> u64 {
        let awaited = self.data.values().filter(|(held, _)| match held {
            HeldData::InMemory(fetch) => fetch.outcome().is_none(),
            HeldData::OnDisk { fetching, .. } => !fetching.is_finished(),
        });
        awaited.map(|(_, length)| length).sum()
    }

    async fn next_index(&self) -> Option<impl Sized> {
        let fetching = self.indexes.values().filter_map(|held| match held {
            HeldIndex::Fetching { fetch, .. } => Some(fetch.block()),
            _ => None,
        });
        fetching.collect::<FuturesUnordered<_>>().next().await
    }

    async fn open_arrived_indexes(&mut self) {
        for (reference, held) in &mut self.indexes {
            let HeldIndex::Fetching { fetch, .. } = held else { continue };
            *held = match fetch.outcome() {
                None => continue,
                Some(Err(_)) => HeldIndex::Failed,
                Some(Ok(_)) => {
                    let index =
                        self.blocks.index(*reference, Due::Share { behind: 16 << 20 }).await;
                    index.map_or(HeldIndex::Failed, HeldIndex::Open)
                }
            };
        }
    }

    /// Returns when to go on, if any data had to wait for a later batch.
    fn hold(&mut self, spans: &[Span], mut batch: Batch) -> Option<Instant> {
        let mut old_data = std::mem::take(&mut self.data);
        let mut old_indexes = std::mem::take(&mut self.indexes);
        let Self { blocks, data, indexes } = self;
        let mut memory_left = blocks.share_of(MEMORY_BUDGET_BYTES) + 2 * REORDER_BYTES;
        let round_trip = blocks.swarm.store().round_trip();
        let patience = INDEX_PATIENCE + INDEX_PATIENCE_ROUND_TRIPS * round_trip;
        for Span { file, range } in spans {
            let lead = (range.end - range.start).saturating_mul(INDEX_LEAD);
            let reach = range.start.saturating_sub(REORDER_BYTES)..range.end.saturating_add(lead);
            let lookup = |reference: &IndexRef| {
                let held = indexes.entry(*reference).or_insert_with(|| {
                    let cached = || blocks.cached_index(reference).map(HeldIndex::Open);
                    let fetch =
                        || blocks.swarm.fetch(reference.id(), Due::Share { behind: 16 << 20 });
                    old_indexes.remove(reference).or_else(cached).unwrap_or_else(|| {
                        HeldIndex::Fetching { fetch: fetch(), since: Instant::now() }
                    })
                });
                if let HeldIndex::Open(index) = held { Some(index.clone()) } else { None }
            };
            for (offset, part) in tree::parts(*file, &reach, lookup) {
                if let Some(reference) = part.unread().filter(|_| offset < range.end)
                    && let Some(HeldIndex::Fetching { since, .. }) = indexes.get(&reference)
                {
                    batch.handle_unread_index(*since + patience);
                }
                let Part::Entry(IndexEntry { length, target: Target::Data { id, .. } }) = part
                else {
                    continue;
                };
                if offset >= range.end || data.contains_key(&id) {
                    continue;
                }
                let fetch = || blocks.swarm.fetch(id, Due::Share { behind: 16 << 20 });
                let held = match old_data.remove(&id).map(|(held, _)| held) {
                    // Blocks just behind are kept for reads that arrive late, but never fetched.
                    held if offset + length <= range.start => held,
                    held @ Some(HeldData::InMemory(_)) => held,
                    None if !blocks.swarm.cache().contains(id) && !batch.admit(length) => None,
                    _ if memory_left > 0 => Some(HeldData::InMemory(fetch())),
                    None if !blocks.swarm.cache().contains(id) => Some(HeldData::on_disk(fetch())),
                    held => held,
                };
                memory_left = memory_left.saturating_sub(length);
                data.extend(held.map(|held| (id, (held, length))));
            }
        }
        batch.resume_at()
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.blocks.streams.fetch_sub(1, Relaxed);
    }
}
