//! Bringing one scope up to date: list it, find its blocks, and pin or warm those that are new.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rushes_cache::{Cache, CacheError, Class, PinOwner};
use rushes_drive::SnapshotId;
use rushes_format::cut::DATA_BLOCK_BYTES;
use rushes_format::{BlockId, FileRef};
use rushes_ledger::FileId;
use rushes_wire::Due;
use tokio::sync::{broadcast, watch};
use tokio::time::{sleep, timeout};

use super::finding::{Finder, Top};
use super::walk::{Contents, Manner, walk_as};
use super::{Owner, Standing, let_go_of_folders, listings, watching};
use crate::Parts;
use crate::control::Progress;
use crate::control::reports::Kept;

const INDEXES_AT_ONCE: usize = 32;
const PINNED_BLOCKS_AT_ONCE: usize = 24;
/// Enough that the uplink never idles.
const WARMED_BLOCKS_AT_ONCE: usize = 96;
/// If an order lacks only one part in this many, a machine with little room has more likely dropped
/// that than the office is full. So it is fetched again.
const REWARMED_DIVISOR: usize = 8;
const MAX_REWARMINGS: usize = 2;

/// A folder that is being rendered into changes many times a second.
const MIN_REST: Duration = Duration::from_millis(200);
const REST_PER_LISTING_TIME: u32 = 10;
const MAX_LISTINGS: usize = 3;
const RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct DoesNotFit {
    room_bytes: u64,
}

impl std::fmt::Display for DoesNotFit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let room = ByteSize(self.room_bytes);
        write!(
            f,
            "it is larger than this machine's cache of {room}; keep a part of it, or mount with a larger --cache"
        )
    }
}

#[derive(Debug)]
struct TooManyNames;

impl std::fmt::Display for TooManyNames {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "this office's warm orders cover over {} names, so part of this one will not open here offline; unwarm something, or pin it",
            listings::MAX_ENTRIES
        )
    }
}

#[derive(Debug)]
struct NotInOffice {
    block_count: usize,
}

impl std::fmt::Display for NotInOffice {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "{} of its blocks are on no running machine of this office, whose caches may be too small for it; start more machines or unwarm something, and warm it again",
            self.block_count
        )
    }
}

/// A stored file, or only the bytes that a queued save takes from it.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Needed {
    file: FileRef,
    only: Option<Arc<[Range<u64>]>>,
}

impl Needed {
    fn size(&self) -> u64 {
        let sum = |ranges: &[Range<u64>]| ranges.iter().map(|it| it.end - it.start).sum();
        self.only.as_deref().map_or(self.file.size, sum).min(self.file.size)
    }
}

struct Reviewer {
    parts: Arc<Parts>,
    owner: Owner,
    scope: FileId,
    standing: watch::Sender<Standing>,
    /// The files that the last review left in place, with their blocks.
    done: HashMap<Needed, Vec<BlockId>>,
    /// How many blocks of those the office lacked when it was last asked, if they are warmed.
    unwarmed_count: usize,
    /// What each queued save of the last review is built on.
    bases: HashMap<SnapshotId, Vec<Needed>>,
    losses: broadcast::Receiver<BlockId>,
    checks: watching::Checks,
    listing_time: Duration,
}

pub(super) async fn run(
    parts: Arc<Parts>,
    owner: Owner,
    scope: FileId,
    standing: watch::Sender<Standing>,
) {
    let mut changes = standing.subscribe();
    let mut reviewer = Reviewer {
        losses: parts.swarm.losses(),
        checks: Default::default(),
        unwarmed_count: 0,
        parts,
        owner,
        scope: if let Owner::Pin(file) = owner { file } else { scope },
        standing,
        done: HashMap::new(),
        bases: HashMap::new(),
        listing_time: Duration::ZERO,
    };
    loop {
        super::check_queue(&reviewer.parts);
        let (mut review, mut is_thorough) = (0, false);
        reviewer.standing.send_modify(|s| {
            (review, is_thorough) = (s.requested, std::mem::take(&mut s.is_thorough))
        });
        if is_thorough {
            reviewer.done.clear();
            (reviewer.unwarmed_count, reviewer.checks) = Default::default();
        }
        let result = reviewer.review().await;
        let does_not_fit = result.as_ref().is_err_and(|error| {
            error.is::<DoesNotFit>()
                || error.is::<TooManyNames>()
                || error.is::<NotInOffice>()
                || matches!(error.downcast_ref(), Some(CacheError::Full { .. }))
        });
        let will_retry = result.is_err() && !does_not_fit;
        let patience = if will_retry { RETRY_DELAY } else { Duration::MAX };
        let result = Some(result.map_err(|error| format!("{error:#}")));
        reviewer.standing.send_modify(|s| {
            s.stopped_at = will_retry.then(|| s.unfinished().unwrap_or_default());
            s.progress.total_bytes = 0;
            (s.reviewed, s.result, s.does_not_fit) = (review, result, does_not_fit)
        });

        let rest = MIN_REST.max(reviewer.listing_time * REST_PER_LISTING_TIME).min(RETRY_DELAY);
        let standing = reviewer.standing.clone();
        let watching = async {
            reviewer.watch().await;
            standing.send_modify(|s| s.requested += 1);
            std::future::pending().await
        };
        let resting = async {
            drop(timeout(rest, changes.wait_for(|standing| standing.is_thorough)).await);
            drop(timeout(patience, changes.wait_for(|standing| !standing.is_current())).await);
        };
        tokio::select! {
            () = watching => {}
            () = resting => {}
        }
    }
}

impl Reviewer {
    /// Returns when the last review's verdict no longer holds.
    async fn watch(&mut self) {
        let (parts, blocks) = (self.parts.clone(), self.blocks());
        let (swarm, blocks) = (&parts.swarm, &blocks);
        if blocks.is_empty() {
            std::future::pending().await
        } else if self.owner.is_pinning() {
            // The cache reports each copy that it finds gone, whoever was looking.
            let looking = self.checks.until(|| async move {
                Some(watching::not_here(swarm, blocks).await).filter(|gone| !gone.is_empty())
            });
            let hearing = async {
                loop {
                    match self.losses.recv().await {
                        Ok(id) if blocks.binary_search(&id).is_err() => {}
                        // It may have been replaced already, by the last review or by a read.
                        Ok(id) => match swarm.on_disk(move |cache| cache.secure(id)).await {
                            Some(Ok(true)) => {}
                            _ => break HashSet::from([id]),
                        },
                        Err(_) => break blocks.iter().copied().collect(),
                    }
                }
            };
            let gone = tokio::select! {
                gone = looking => gone,
                gone = hearing => gone,
            };
            self.done.retain(|_, blocks| !blocks.iter().any(|id| gone.contains(id)));
        } else {
            // Nothing is pulled again for this: orders that do not fit would evict each other for ever.
            let was_whole = self.unwarmed_count == 0;
            let looking = self.checks.until(|| async move {
                let count = watching::count_not_in_office(swarm, blocks).await;
                ((count == 0) != was_whole).then_some(count)
            });
            self.unwarmed_count = looking.await;
        }
    }

    /// In order.
    fn blocks(&self) -> Vec<BlockId> {
        BTreeSet::from_iter(self.done.values().flatten().copied()).into_iter().collect()
    }

    async fn review(&mut self) -> anyhow::Result<Kept> {
        self.report("listing it", 0, 0);
        if let Owner::Listings(_) = self.owner {
            return self.keep_listings().await;
        }
        let started = Instant::now();
        let (kept, files) = self.needed_files().await?;
        self.listing_time = started.elapsed();

        let current: HashSet<_> = files.iter().cloned().collect();
        let had = self.done.len();
        self.done.retain(|file, _| current.contains(file));
        let new: Vec<_> = files.into_iter().filter(|file| !self.done.contains_key(file)).collect();
        match self.owner.of_pins() {
            Some(_) if new.is_empty() && had == self.done.len() && had > 0 => {}
            Some(pins) => self.pin(pins, new).await?,
            None => self.warm(new).await?,
        }
        Ok(kept)
    }

    /// Those in the scope, and those from which its queued saves take any bytes.
    async fn needed_files(&mut self) -> anyhow::Result<(Kept, Vec<Needed>)> {
        let mut listings_left = MAX_LISTINGS;
        loop {
            let Contents { files, staged, .. } = self.list(Manner::PROMPT).await?;
            let sizes = files.iter().map(|file| file.size).chain(staged.iter().map(|it| it.1));
            let kept = Kept { files: sizes.clone().count() as u64, bytes: sizes.sum() };
            let mut earlier = std::mem::take(&mut self.bases);
            let ids = BTreeSet::from_iter(staged.iter().map(|(id, _)| *id));
            for &id in &ids {
                let load = || {
                    let taken = self.parts.local.staged.snapshot(id).ok()?.stored_ranges();
                    let part = |(file, only): (_, Vec<_>)| Needed { file, only: Some(only.into()) };
                    Some(taken.into_iter().map(part).collect())
                };
                let bases = earlier.remove(&id).or_else(load);
                self.bases.extend(bases.map(|bases| (id, bases)));
                tokio::task::consume_budget().await;
            }
            // One that is gone has committed since it was listed, unless it is damaged.
            listings_left -= 1;
            if self.bases.len() == ids.len() || listings_left == 0 {
                let whole = files.into_iter().map(|file| Needed { file, only: None });
                return Ok((kept, whole.chain(self.bases.values().flatten().cloned()).collect()));
            }
        }
    }

    async fn keep_listings(&mut self) -> anyhow::Result<Kept> {
        let parts = self.parts.clone();
        sleep(listings::start_delay(&parts)).await;
        let _one_at_a_time = parts.scopes.listing.lock().await;
        let started = Instant::now();
        let contents = self.list(listings::manner(&parts, self.owner)).await?;
        self.listing_time = started.elapsed().saturating_sub(contents.waited);
        match contents.is_cut_short {
            true => Err(anyhow::Error::msg(TooManyNames)),
            false => Ok(Kept { files: 0, bytes: 0 }),
        }
    }

    /// Also keeps the scope's folders, and those that lead to it, in the drive's view.
    async fn list(&self, manner: Manner) -> anyhow::Result<Contents> {
        let (parts, owner) = (&*self.parts, self.owner);
        let finder = Finder { parts, owner, scope: self.scope };
        let Some(Top { stat: top, mut chain, way, places }) = finder.find().await? else {
            parts.scopes.edit(owner, |followed| followed.entries = 0);
            return Ok(Contents::default());
        };
        let top_file = parts.local.peek(|drive| drive.file_id(top.node));
        // It may leave the trash.
        chain.insert(self.scope);
        parts.scopes.edit(owner, |followed| {
            followed.chain.extend(&chain);
            followed.top = top_file.unwrap_or(followed.top);
            followed.places = places;
            followed.awaits_commit = true;
        });
        let entered = Mutex::new(way);
        let entering = |folder| {
            entered.lock().insert(folder);
            parts.scopes.edit(owner, |followed| _ = followed.folders.insert(folder));
            parts.local.with_drive(|drive, _| drive.keep_folder(folder, true));
        };
        let contents = walk_as(manner, parts, top, entering).await?;

        let mut before = Vec::new();
        parts.scopes.edit(owner, |followed| {
            before.extend(std::mem::replace(&mut followed.folders, entered.into_inner()));
            before.extend(std::mem::replace(&mut followed.chain, chain));
            followed.awaits_commit = !contents.staged.is_empty();
            followed.entries = contents.entries;
        });
        let_go_of_folders(parts, before.into_iter());
        Ok(contents)
    }

    fn blocks_of(
        &self,
        files: Vec<Needed>,
        due: Due,
    ) -> impl futures::Stream<Item = anyhow::Result<(Needed, Vec<BlockId>)>> + use<> {
        let readers = self.parts.readers.clone();
        let find = move |needed: Needed| {
            let readers = readers.clone();
            async move {
                let blocks = match &needed.only {
                    Some(ranges) => readers.blocks_in(needed.file, ranges, due).await?,
                    None => readers.blocks(needed.file, due).await?,
                };
                Ok((needed, blocks))
            }
        };
        stream::iter(files).map(find).buffered(INDEXES_AT_ONCE)
    }

    async fn pin(&mut self, pins: PinOwner, new: Vec<Needed>) -> anyhow::Result<()> {
        let (parts, owner) = (self.parts.clone(), self.owner);
        let room_bytes = parts.swarm.cache().capacity_bytes();
        let mut total_bytes: u64 =
            self.done.iter().map(|(file, blocks)| stored_bytes(file, blocks)).sum();
        let (mut found, mut finding) =
            (Vec::new(), std::pin::pin!(self.blocks_of(new, Due::Pinning)));
        while let Some((file, blocks)) = finding.try_next().await? {
            total_bytes += stored_bytes(&file, &blocks);
            if total_bytes > room_bytes {
                return Err(anyhow::Error::msg(DoesNotFit { room_bytes }));
            }
            found.push((file, blocks));
        }

        let all = self
            .done
            .values()
            .chain(found.iter().map(|(_, blocks)| blocks))
            .flatten()
            .copied()
            .collect();
        let pinner = parts.clone();
        let set_pins = move |cache: &Cache| {
            let _one_at_a_time = pinner.scopes.pinning.lock();
            pinner.scopes.contains(owner).then(|| cache.set_pins(pins, all)).transpose()
        };
        super::on_disk(&parts.swarm, set_pins).await?.context("it was unpinned")?;

        // A copy that is here may be torn, or gone, or not yet on the disk.
        let mut blocks = weighted_blocks(&found);
        let mut seen = HashSet::new();
        blocks.retain(|(id, _)| seen.insert(*id));
        let total_bytes = blocks.iter().map(|(_, bytes)| bytes).sum();
        let bring = |(id, bytes)| {
            let swarm = parts.swarm.clone();
            async move {
                if !super::on_disk(&swarm, move |cache| cache.secure(id)).await? {
                    let block = swarm.fetch(id, Due::Pinning).await?;
                    let keep = move |cache: &Cache| {
                        cache.put(&block, Class::Read).and_then(|()| cache.secure(id))
                    };
                    ensure!(
                        super::on_disk(&swarm, keep).await?,
                        "this machine's disk does not keep what is written to it"
                    );
                }
                Ok(bytes)
            }
        };
        let bringing = stream::iter(blocks).map(bring).buffer_unordered(PINNED_BLOCKS_AT_ONCE);
        self.show("bringing it to this machine", total_bytes, bringing).await?;
        self.done.extend(found);
        Ok(())
    }

    async fn warm(&mut self, new: Vec<Needed>) -> anyhow::Result<()> {
        self.report("finding its blocks", 0, new.iter().map(Needed::size).sum());
        let found: Vec<_> = self.blocks_of(new, Due::Warming).try_collect().await?;
        let blocks = weighted_blocks(&found);
        let total_bytes = blocks.iter().map(|(_, bytes)| bytes).sum();
        let parts = &self.parts;
        let warm = |(id, bytes)| async move {
            parts.swarm.warm(&[id], false).await?;
            parts.scopes.automatic.count_warmed(bytes);
            Ok(bytes)
        };
        let warming = stream::iter(blocks).map(warm).buffer_unordered(WARMED_BLOCKS_AT_ONCE);
        self.show("bringing it to this office", total_bytes, warming).await?;
        let new = BTreeSet::from_iter(found.iter().flat_map(|(_, blocks)| blocks).copied());
        self.done.extend(found);
        // Its last blocks may have evicted its first.
        let counted =
            if self.unwarmed_count == 0 { Vec::from_iter(new.clone()) } else { self.blocks() };
        let swarm = &self.parts.swarm;
        let mut lacking = watching::uncopied(swarm, &counted).await;
        for _ in 0..MAX_REWARMINGS {
            let own = Vec::from_iter(lacking.iter().copied().filter(|id| new.contains(id)));
            if own.is_empty() || own.len() > new.len().div_ceil(REWARMED_DIVISOR) {
                break;
            }
            swarm.warm(&own, false).await?;
            lacking = watching::uncopied(swarm, &counted).await;
        }
        self.unwarmed_count = lacking.len();
        match self.unwarmed_count {
            0 => Ok(()),
            block_count => Err(anyhow::Error::msg(NotInOffice { block_count })),
        }
    }

    /// Runs `work`, each item of which is a number of bytes done.
    async fn show(
        &self,
        doing: &str,
        total_bytes: u64,
        work: impl futures::Stream<Item = anyhow::Result<u64>>,
    ) -> anyhow::Result<()> {
        let (mut work, mut done_bytes) = (std::pin::pin!(work), 0);
        self.report(doing, 0, total_bytes);
        while let Some(bytes) = work.try_next().await? {
            done_bytes += bytes;
            self.report(doing, done_bytes, total_bytes);
        }
        Ok(())
    }

    fn report(&self, doing: &str, done_bytes: u64, total_bytes: u64) {
        self.standing.send_modify(|s| {
            s.progress = Progress { doing: doing.into(), done_bytes, total_bytes }
        });
    }
}

/// Before compression, and leaving out holes.
fn stored_bytes(file: &Needed, blocks: &[BlockId]) -> u64 {
    file.size().min(blocks.len() as u64 * DATA_BLOCK_BYTES)
}

/// Each block with an equal share of its file's size, which is near enough for progress.
fn weighted_blocks(files: &[(Needed, Vec<BlockId>)]) -> Vec<(BlockId, u64)> {
    let weighted = files.iter().flat_map(|(file, blocks)| {
        let share = stored_bytes(file, blocks).div_ceil(blocks.len() as u64);
        blocks.iter().map(move |id| (*id, share))
    });
    weighted.collect()
}
