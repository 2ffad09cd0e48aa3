//! Bringing one scope up to date: list it, find its blocks, and pin or warm those that are new.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rushes_cache::{Cache, CacheError, Class};
use rushes_format::BlockId;
use rushes_ledger::FileId;
use rushes_wire::Due;
use tokio::sync::{broadcast, watch};
use tokio::time::{sleep, timeout, timeout_at};

use super::cut::Shortfall;
use super::failures::Failures;
use super::holdings::{Found, Holdings, Needed};
use super::survey::Survey;
use super::{Owner, PinLists, Standing, listings, watching};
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
const MAX_RECENT_PINS: usize = 2048;
/// Of a pin, or of the room beside it, one part in this many may be old versions.
const RETIRED_DIVISOR: u64 = 64;

/// A folder that is being rendered into changes many times a second.
const MIN_REST: Duration = Duration::from_millis(200);
/// Between two walks of a whole scope. It is about ten times what one takes.
const REST_PER_WALKED_NAME: Duration = Duration::from_micros(40);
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

struct Reviewer {
    parts: Arc<Parts>,
    owner: Owner,
    standing: watch::Sender<Standing>,
    survey: Survey,
    holdings: Holdings,
    /// The blocks that the office lacked when it was last asked, if they are warmed.
    unwarmed: Vec<BlockId>,
    /// And those of which it had too few copies.
    short: HashSet<BlockId>,
    /// A check has found blocks gone, or back, so the next review looks for all.
    is_in_doubt: bool,
    /// Those that have been pinned since the whole list was written. `None` if that is due.
    recent_pins: Option<Vec<BlockId>>,
    /// A pin that has outgrown the cache keeps the files that fit. One that never fitted keeps none.
    has_fitted: bool,
    /// Its lists keep what they had, since some file's next version is not yet whole.
    keeps_old_versions: bool,
    /// The last review met a full cache.
    is_short_of_room: bool,
    losses: broadcast::Receiver<BlockId>,
    checks: watching::Checks,
}

pub(super) async fn run(
    parts: Arc<Parts>,
    owner: Owner,
    scope: FileId,
    standing: watch::Sender<Standing>,
) {
    let checking = listings::check_desks(&parts, scope, &standing);
    tokio::join!(keep_reviewing(parts.clone(), owner, scope, standing.clone()), checking);
}

async fn keep_reviewing(
    parts: Arc<Parts>,
    owner: Owner,
    scope: FileId,
    standing: watch::Sender<Standing>,
) {
    let mut changes = standing.subscribe();
    let mut reviewer = Reviewer {
        losses: parts.swarm.losses(),
        checks: Default::default(),
        survey: Survey::new(
            parts.clone(),
            owner,
            if let Owner::Pin(file) = owner { file } else { scope },
        ),
        holdings: Holdings::default(),
        unwarmed: Vec::new(),
        short: HashSet::new(),
        is_in_doubt: false,
        recent_pins: None,
        keeps_old_versions: false,
        is_short_of_room: false,
        has_fitted: (owner.of_pins().iter().flatten())
            .any(|it| parts.swarm.cache().pin_owners().contains(it)),
        parts,
        owner,
        standing,
    };
    loop {
        super::check_queue(&reviewer.parts);
        let (mut review, mut is_thorough) = (0, false);
        reviewer.standing.send_modify(|s| {
            (review, is_thorough) = (s.requested, std::mem::take(&mut s.is_thorough))
        });
        if is_thorough {
            (reviewer.holdings, reviewer.recent_pins) = Default::default();
            (reviewer.unwarmed, reviewer.short, reviewer.checks) = Default::default();
        }
        if is_thorough || !matches!(reviewer.standing.borrow().result, Some(Ok(_))) {
            reviewer.parts.scopes.edit(owner, |followed| followed.changed = None);
        }
        let mut reach = reviewer.parts.swarm.store().reach();
        reach.mark_unchanged();
        let extent = reviewer.survey.extent();
        let result = reviewer.review().await;
        let asks_desks =
            matches!(owner, Owner::Warm(_)) && (is_thorough || reviewer.survey.extent() != extent);
        let is_final = result.as_ref().is_err_and(|error| {
            error.is::<DoesNotFit>() || error.is::<TooManyNames>() || error.is::<NotInOffice>()
        });
        // Room comes back as other pins end, protected copies are archived, or the disk is cleared.
        let is_full = result
            .as_ref()
            .is_err_and(|it| matches!(it.downcast_ref(), Some(CacheError::Full { .. })));
        let (has_failed, does_not_fit) = (result.is_err(), is_final || is_full);
        let will_retry = result.as_ref().is_err_and(|it| !it.is::<Shortfall>()) && !is_final;
        let patience = if will_retry { RETRY_DELAY } else { Duration::MAX };
        let result = Some(result.map_err(|error| format!("{error:#}")));
        reviewer.standing.send_modify(|s| {
            s.stopped_at = will_retry.then(|| s.unfinished().unwrap_or_default());
            s.progress.total_bytes = 0;
            s.desks.requested += u64::from(asks_desks);
            (s.reviewed, s.result, s.does_not_fit) = (review, result, does_not_fit)
        });

        let (parts, walked_at) = (reviewer.parts.clone(), reviewer.survey.walked_at);
        let standing = reviewer.standing.clone();
        let watching = async {
            reviewer.watch().await;
            reviewer.is_in_doubt = true;
            standing.send_modify(|s| s.requested += 1);
            std::future::pending().await
        };
        let resting = async {
            drop(timeout(MIN_REST, changes.wait_for(|standing| standing.is_thorough)).await);
            tokio::select! {
             _ = timeout(patience, changes.wait_for(|standing| !standing.is_current())) => {}
             // After an outage the hub is often back before the store.
             Ok(()) = reach.changed(), if will_retry => {}
            }
            let mut names = 0;
            parts.scopes.edit(owner, |it| {
                names = if has_failed || it.changed.is_none() { it.entries as u32 } else { 0 }
            });
            let rested_at = walked_at + (REST_PER_WALKED_NAME * names).min(RETRY_DELAY);
            drop(timeout_at(rested_at, changes.wait_for(|standing| standing.is_thorough)).await);
        };
        tokio::select! {
            () = watching => {}
            () = resting => {}
        }
    }
}

impl Reviewer {
    /// Returns when the last review's verdict may no longer hold.
    async fn watch(&mut self) {
        let Self { parts, holdings, checks, losses, unwarmed, short, standing, .. } = self;
        let (swarm, all) = (&parts.swarm, || holdings.blocks().collect());
        let needs_any =
            |ids: HashSet<_>| !ids.is_empty() && holdings.blocks().any(|it| ids.contains(&it));
        if self.owner.is_pinning() {
            let looking = async {
                while !needs_any(watching::not_here(swarm, &checks.next(all).await).await) {}
            };
            // The cache reports each copy that it finds gone, whoever was looking.
            let hearing = async {
                while let Ok(id) = losses.recv().await {
                    // It may have been replaced already, by the last review or by a read.
                    let secure = || swarm.on_disk(move |cache| cache.secure(id));
                    if needs_any([id].into()) && !matches!(secure().await, Some(Ok(true))) {
                        break;
                    }
                }
            };
            tokio::select! {
                () = looking => {}
                () = hearing => {}
            }
        } else if unwarmed.is_empty() {
            while let some = checks.next(all).await
                && let scarce = watching::scarce(swarm, &some).await
                && !needs_any(scarce.uncopied)
            {
                some.iter().for_each(|id| _ = short.remove(id));
                short.extend(scarce.short);
                standing.send_if_modified(|it| {
                    if let Some(Ok(kept)) = &mut it.result {
                        kept.blocks_short_of_copies = short.len() as u64;
                    }
                    false
                });
            }
        } else {
            while let some = checks.next(|| unwarmed.clone()).await
                && needs_any(watching::scarce(swarm, &some).await.uncopied)
            {}
        }
    }

    async fn review(&mut self) -> anyhow::Result<Kept> {
        anyhow::ensure!(!self.parts.readers.refuses_all(), "this workstation is revoked");
        self.report("listing it", 0, 0);
        if let Owner::Listings(_) = self.owner {
            return self.keep_listings().await;
        }
        self.survey.update(&mut self.holdings).await?;
        if std::mem::take(&mut self.is_in_doubt) {
            self.look_for_all().await;
        }
        let mut new = self.holdings.unmet();
        // Small files come first. Those of about one size, as frames are, stay in order.
        new.sort_by_key(|it| it.size().checked_ilog(16));
        match self.owner.of_pins() {
            Some(lists) => self.pin(lists, new).await?,
            None => self.warm(new).await?,
        }
        self.survey.take_trouble().map_or(Ok(()), Err)?;
        let kept = Kept { blocks_short_of_copies: self.short.len() as u64, ..self.holdings.kept() };
        self.survey.shortfall().map_or(Ok(kept), |it| Err(anyhow::Error::msg(it)))
    }

    async fn look_for_all(&mut self) {
        let (swarm, blocks) = (&self.parts.swarm, &self.holdings.distinct_blocks());
        self.checks = Default::default();
        if self.owner.is_pinning() {
            let gone = watching::not_here(swarm, blocks).await;
            self.holdings.doubt(|id| gone.contains(id));
        } else {
            // Nothing is pulled again for this: orders that do not fit would evict each other for ever.
            let scarce = watching::scarce(swarm, blocks).await;
            (self.unwarmed, self.short) = (Vec::from_iter(scarce.uncopied), scarce.short);
        }
    }

    async fn keep_listings(&mut self) -> anyhow::Result<Kept> {
        let parts = self.parts.clone();
        sleep(listings::start_delay(&parts)).await;
        let _one_at_a_time = parts.scopes.listing.lock().await;
        let (contents, _) = self.survey.look(listings::manner(&parts, self.owner)).await?;
        match contents.is_cut_short {
            true => Err(anyhow::Error::msg(TooManyNames)),
            false => Ok(Kept::default()),
        }
    }

    fn blocks_of(
        &self,
        files: Vec<Arc<Needed>>,
        due: Due,
    ) -> impl futures::Stream<Item = (Arc<Needed>, anyhow::Result<Vec<BlockId>>)> + use<> {
        let readers = self.parts.readers.clone();
        let find = move |needed: Arc<Needed>| {
            let readers = readers.clone();
            async move {
                let blocks = match &needed.only {
                    Some(ranges) => readers.blocks_in(needed.file, ranges, due).await,
                    None => readers.blocks(needed.file, due).await,
                };
                (needed, blocks.map_err(Into::into))
            }
        };
        stream::iter(files).map(find).buffered(INDEXES_AT_ONCE)
    }

    async fn pin(&mut self, lists: PinLists, new: Vec<Arc<Needed>>) -> anyhow::Result<()> {
        let parts = self.parts.clone();
        let room_bytes = parts.swarm.cache().capacity_bytes();
        let mut total_bytes = self.holdings.met_bytes;
        let (mut found, mut finding) =
            (Vec::new(), std::pin::pin!(self.blocks_of(new, Due::Pinning)));
        let (mut failures, too_large) =
            (Failures::default(), || anyhow::Error::msg(DoesNotFit { room_bytes }));
        let mut has_outgrown = false;
        while let Some((file, blocks)) = finding.next().await {
            match blocks {
                Ok(blocks) if total_bytes + file.stored_bytes(&blocks) > room_bytes => {
                    has_outgrown = true;
                    break;
                }
                Ok(blocks) => {
                    total_bytes += file.stored_bytes(&blocks);
                    found.push((file, blocks));
                }
                Err(error) => failures.add(file, error),
            }
        }
        if has_outgrown && !self.has_fitted {
            return Err(too_large());
        }
        self.has_fitted = true;

        let spare_bytes = room_bytes.saturating_sub(total_bytes);
        self.write_pins(lists, &found, spare_bytes).await?;

        // A copy that is here may be torn, or gone, or not yet on the disk.
        let bring = |id, _| {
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
                Ok(())
            }
        };
        let doing = "bringing it to this machine";
        let met = self.meet(doing, found, PINNED_BLOCKS_AT_ONCE, &mut failures, bring).await;
        self.holdings.note_met(met);
        self.is_short_of_room = failures.is_out_of_room;
        self.note_arrivals();
        if self.keeps_old_versions {
            // The old versions give way at once, and their successors are tried again.
            if failures.is_out_of_room {
                self.standing.send_modify(|it| it.requested += 1);
            }
            if failures.is_out_of_room || !self.awaits_a_version() {
                self.write_pins(lists, &[], spare_bytes).await?;
            }
        }
        failures.into_result(&self.holdings)?;
        if has_outgrown { Err(too_large()) } else { Ok(()) }
    }

    /// Whether a file's last whole version stands by for one that is not yet in place.
    fn awaits_a_version(&mut self) -> bool {
        let awaited: HashSet<_> = self.parts.local.peek(|it| it.awaited_contents().collect());
        !awaited.is_empty() && self.holdings.unmet().iter().any(|it| awaited.contains(&it.file))
    }

    fn note_arrivals(&self) {
        let awaited: HashSet<_> = self.parts.local.peek(|it| it.awaited_contents().collect());
        if !awaited.is_empty() {
            let here: HashSet<_> =
                self.holdings.met_files().filter(|it| awaited.contains(it)).collect();
            self.parts
                .local
                .with_drive(|drive, _| drive.stand_by_no_longer(|it| here.contains(&it)));
        }
    }

    /// Writing the whole list costs as much as the pin is large. So new blocks go in a short one, and
    /// those that are no longer needed stay pinned for a while, if they take little room.
    async fn write_pins(
        &mut self,
        [whole_list, short_list]: PinLists,
        found: &[Found],
        spare_bytes: u64,
    ) -> anyhow::Result<()> {
        let Holdings { met_bytes, retired_bytes, .. } = self.holdings;
        self.keeps_old_versions = !self.is_short_of_room && self.awaits_a_version();
        let is_due = retired_bytes > met_bytes.min(spare_bytes) / RETIRED_DIVISOR;
        self.recent_pins.take_if(|_| is_due && !self.keeps_old_versions);
        if found.is_empty() && self.recent_pins.is_some() {
            return Ok(());
        }
        let new = found.iter().flat_map(|(_, blocks)| blocks).copied();
        let recent = self.recent_pins.take().map(|it| it.into_iter().chain(new.clone()).collect());
        let recent = recent.filter(|it: &Vec<_>| it.len() <= MAX_RECENT_PINS);
        let mut all: Option<Vec<_>> =
            recent.is_none().then(|| self.holdings.blocks().chain(new).collect());
        let (parts, owner, recent) = (self.parts.clone(), self.owner, recent.unwrap_or_default());
        let (keeps_old, short) = (self.keeps_old_versions, recent.clone());
        if all.is_some() {
            // After a restart, how much of the old lists is retired is not known.
            self.holdings.retired_bytes =
                if keeps_old { parts.swarm.cache().capacity_bytes() } else { 0 };
        }
        let set_pins = move |cache: &Cache| {
            let _one_at_a_time = parts.scopes.pinning.lock();
            if let Some(all) = all.as_mut().filter(|_| keeps_old) {
                all.extend([whole_list, short_list].into_iter().flat_map(|it| cache.pins_of(it)));
                all.sort_unstable();
                all.dedup();
            }
            let lists = [all.map(|it| (whole_list, it)), Some((short_list, short))];
            let set = || lists.into_iter().flatten().try_for_each(|it| cache.set_pins(it.0, it.1));
            parts.scopes.contains(owner).then(set).transpose()
        };
        super::on_disk(&self.parts.swarm, set_pins).await?.context("it was unpinned")?;
        self.recent_pins = Some(recent);
        Ok(())
    }

    async fn warm(&mut self, new: Vec<Arc<Needed>>) -> anyhow::Result<()> {
        self.report("finding its blocks", 0, new.iter().map(|it| it.size()).sum());
        let (mut found, mut failures) = (Vec::new(), Failures::default());
        let mut finding = std::pin::pin!(self.blocks_of(new, Due::Warming));
        while let Some((file, blocks)) = finding.next().await {
            match blocks {
                Ok(blocks) => found.push((file, blocks)),
                Err(error) => failures.add(file, error),
            }
        }
        let parts = &self.parts;
        let warm = |id, bytes| async move {
            parts.swarm.warm(&[id], false).await?;
            parts.scopes.automatic.count_warmed(bytes);
            Ok(())
        };
        let doing = "bringing it to this office";
        let found = self.meet(doing, found, WARMED_BLOCKS_AT_ONCE, &mut failures, warm).await;
        let new = BTreeSet::from_iter(found.iter().flat_map(|(_, blocks)| blocks).copied());
        self.holdings.note_met(found);
        // Its last blocks may have evicted its first.
        let counted = match self.unwarmed.is_empty() {
            true => Vec::from_iter(new.clone()),
            false => self.holdings.distinct_blocks(),
        };
        let swarm = &self.parts.swarm;
        let mut scarce = watching::counted(swarm, &counted).await;
        for _ in 0..MAX_REWARMINGS {
            let own = Vec::from_iter(scarce.uncopied.iter().copied().filter(|id| new.contains(id)));
            if own.is_empty() || own.len() > new.len().div_ceil(REWARMED_DIVISOR) {
                break;
            }
            // Whatever this fails to bring is counted as lacking.
            let _ = swarm.warm(&own, false).await;
            scarce = watching::counted(swarm, &counted).await;
        }
        if !self.short.is_empty() {
            self.short = self.holdings.blocks().filter(|id| self.short.contains(id)).collect();
            counted.iter().for_each(|id| _ = self.short.remove(id));
        }
        self.short.extend(scarce.short);
        let lacking = Vec::from_iter(scarce.uncopied);
        if lacking.is_empty() != self.unwarmed.is_empty() {
            self.checks = Default::default();
        }
        self.unwarmed = lacking;
        failures.into_result(&self.holdings)?;
        match self.unwarmed.len() {
            0 => Ok(()),
            block_count => Err(anyhow::Error::msg(NotInOffice { block_count })),
        }
    }

    /// Brings each file's blocks until one of them fails, and returns the files that had no failure.
    /// `bring` is also given the block's share of its file's size.
    async fn meet<F: Future<Output = anyhow::Result<()>>>(
        &self,
        doing: &str,
        mut found: Vec<Found>,
        at_once: usize,
        failures: &mut Failures,
        bring: impl Fn(BlockId, u64) -> F,
    ) -> Vec<Found> {
        let blocks = weighted_blocks(&found);
        let (total_bytes, mut done_bytes) = (blocks.iter().map(|it| it.2).sum(), 0);
        let (failures, brought) = (&Mutex::new(failures), &Mutex::new(HashSet::new()));
        let (files, bring) = (&found, &bring);
        let step = |(place, id, bytes): (usize, _, _)| async move {
            let file = &files[place].0;
            if failures.lock().is_out_of_room {
                failures.lock().pass_over(file.clone());
            }
            if failures.lock().contains(file) {
                return 0;
            }
            let is_brought = brought.lock().contains(&id);
            if !is_brought && let Err(error) = bring(id, bytes).await {
                failures.lock().add(file.clone(), error);
                return 0;
            }
            brought.lock().insert(id);
            bytes
        };
        let mut work = stream::iter(blocks).map(step).buffer_unordered(at_once);
        self.report(doing, 0, total_bytes);
        while let Some(bytes) = work.next().await {
            done_bytes += bytes;
            self.report(doing, done_bytes, total_bytes);
            tokio::task::consume_budget().await;
        }
        drop(work);
        found.retain(|it| !failures.lock().contains(&it.0));
        found
    }

    fn report(&self, doing: &str, done_bytes: u64, total_bytes: u64) {
        self.standing.send_modify(|s| {
            s.progress = Progress { doing: doing.into(), done_bytes, total_bytes }
        });
    }
}

/// Each block with its file's place, and an equal share of its size, which is near enough for progress.
fn weighted_blocks(files: &[Found]) -> Vec<(usize, BlockId, u64)> {
    let weighted = files.iter().enumerate().flat_map(|(place, (file, blocks))| {
        let share = file.stored_bytes(blocks).div_ceil(blocks.len() as u64);
        blocks.iter().map(move |id| (place, *id, share))
    });
    weighted.collect()
}
