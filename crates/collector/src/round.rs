//! One round, step by step.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rushes_format::BlockId;
use rushes_format::bars::{Bars, ENDED_PATH, LISTS_PATH, ObjectName, ended_path, list_number};
use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_ledger::{
    Answer, Appraisal, Collection, Keeping, Query, RoundId, RoundReport, RoundStep, Sparing,
    Tenure, Time,
};

use crate::count::{Count, Counter, Ids};
use crate::sorted::{Scratch, Set, Sorter};
use crate::survey::{self, Listing, NAME, name_of, record_of};
use crate::{REQUESTS_AT_ONCE, World, doomed};

/// An object that no version ever named stays this long. That spares a slow save a second upload,
/// and safety does not rest on it.
const ORPHAN_AGE: Duration = Duration::from_hours(7 * 24);
/// Each takes eight bytes of every store's memory.
const MAX_BARRED: usize = 16_000_000;
/// A list of this many fits in the room that a full bucket keeps back.
const MAX_BARRED_AFTER_FAILURE: usize = 50_000;
/// A name, and then its object's length.
const SIZED: usize = NAME + 8;
/// What S3 deletes in one request.
const BATCH_NAMES: usize = 1000;
/// How often in a row the offices are asked in vain for index blocks.
const MAX_FRUITLESS_WAITS: u32 = 3;

/// The state of the rounds, if any may run, and the receipts' epoch.
pub async fn collection(world: &impl World) -> Result<Option<(Collection, u64)>> {
    match world.ask_hub(Query::Collection).await? {
        Answer::Collection(all, epoch) => Ok(all.map(|all| (*all, epoch))),
        _ => bail!("the hub gave the wrong answer"),
    }
}

pub struct Round<'a, W> {
    world: &'a W,
    scratch: &'a Scratch,
    id: RoundId,
    max_barred: usize,
    report: RoundReport,
}

struct Roots {
    archived: Ids,
    unarchived: Ids,
    /// Purged before they were archived. Nothing is deleted until their indexes have been read.
    borrowed: Ids,
    expired: Ids,
}

impl<'a, W: World> Round<'a, W> {
    /// Ends whatever round `all` shows. Fails if another collector has come first.
    pub async fn open(
        world: &'a W,
        scratch: &'a Scratch,
        (all, epoch): &(Collection, u64),
    ) -> Result<Self> {
        // A hub that has lost history has forgotten some numbers, so each is taken in the bucket too.
        let taken = paths(world, LISTS_PATH).await?.iter().filter_map(|it| list_number(it)).max();
        let after = all.latest_number();
        let number = after.max(taken.unwrap_or(0)).checked_add(1).context("no number is left")?;
        world.write(&claim_path(number), Default::default()).await?;
        let id = RoundId { number, nonce: world.nonce() };
        let has_failed = all.last.as_ref().is_some_and(|it| !it.has_barred);
        let max_barred = if has_failed { MAX_BARRED_AFTER_FAILURE } else { MAX_BARRED };
        let round = Self { world, scratch, id, max_barred, report: RoundReport::default() };
        round.step(RoundStep::Open { after, epoch: *epoch }).await?;
        Ok(round)
    }

    pub fn id(&self) -> RoundId {
        self.id
    }

    /// Fails only if the hub cannot be told how it ended.
    pub async fn run(mut self) -> Result<RoundReport> {
        let mut counter = Counter::new(self.world, self.scratch);
        let live = self.collect(&mut counter).await;
        if let Err(error) = counter.keep(live.as_ref().ok()) {
            tracing::warn!(
                "the collector's next round must read this one's indexes again: {error}"
            );
        }
        self.report.indexes_read = counter.indexes_read;
        self.report.problem = live.err().map(|error| format!("{error:#}"));
        self.step(RoundStep::End(self.report.clone())).await?;
        Ok(self.report)
    }

    async fn collect(&mut self, counter: &mut Counter<'a, W>) -> Result<Count> {
        let (mut live, unused, unheld) = self.find_unused(counter).await?;
        let (barred, is_all) = match self.write_list(&unused).await {
            Ok(written) => written,
            Err(error) => {
                self.delete_lists(|number| number == self.id.number).await?;
                return Err(error).context("cannot write the list of names to delete");
            }
        };
        self.end_earlier_lists().await?;
        self.step(RoundStep::Bar).await?;
        self.count_again(counter, &mut live).await?;
        self.sweep(&barred, &live.blocks).await?;
        ensure!(is_all, "there is more to delete than one round takes");
        self.stop_sparing(&unheld).await?;
        Ok(live)
    }

    /// The first count. Nothing rests on it, since a list may bar any name at all. Also returns the
    /// purged contents that nothing held before it, and which this round therefore deletes.
    async fn find_unused(
        &mut self,
        counter: &mut Counter<'a, W>,
    ) -> Result<(Count, Set<NAME>, Ids)> {
        let (mut roots, mut live) = (self.roots(true).await?, Count::default());
        let unheld = |from| Query::SparedRoots { which: Sparing::Ended, from };
        let unheld = survey::held(self.world, self.scratch, unheld).await?;
        roots.expired.add(unheld.clone());
        // So that the report counts them, whatever their age in the bucket.
        let spared = |from| Query::SparedRoots { which: Sparing::Held, from };
        roots.expired.add(survey::held(self.world, self.scratch, spared).await?);
        counter.extend(&mut live, roots.archived).await?;
        let (all, _) = collection(self.world).await?.context("the hub has lost its rounds")?;
        let own = all.running.filter(|it| it.id == self.id).context("the round has been ended")?;
        let young_since = Time(own.opened.0.saturating_sub(ORPHAN_AGE.as_millis() as u64));
        // Any orphan from before a purged project's deletion may be of that project.
        let young_since = young_since.max(own.purges_until.unwrap_or_default());
        let listing = survey::listing(
            self.world,
            self.scratch,
            (self.id.number, own.purges_until.is_some()),
            survey::salvageable_until(self.world, all.recovered).await?..young_since,
        )
        .await?;
        self.find_lost(&live.blocks, &listing)?;
        counter.extend(&mut live, roots.unarchived).await?;
        let held = self.held(counter).await?;

        let mut expired = Count::default();
        counter.extend(&mut expired, roots.expired).await?;
        let (mut ids, mut young) = (expired.blocks.reader()?, listing.young.reader()?);
        let (mut suspects, mut kept) = (Sorter::new(self.scratch), live.blocks.reader()?);
        while let Some(id) = ids.next()? {
            self.report.shared_blocks += u64::from(kept.has(&id)?);
            suspects.push(record_of(BlockId(id).into()))?;
            while young.has(&id)? {
                suspects.push(young.next()?.expect("it has one"))?;
            }
        }
        let mut suspects = suspects.finish()?;
        suspects.add(listing.old);
        let suspects = suspects.without(&live.blocks, self.scratch)?;
        let (mut names, mut held_ids) = (suspects.reader()?, held.reader()?);
        while let Some(id) = held_ids.next()? {
            self.report.held_blocks += u64::from(names.has(&id)?);
        }
        let unused = suspects.without(&held, self.scratch)?;
        live.blocks.add(held);
        Ok((live, unused, unheld))
    }

    async fn stop_sparing(&self, unheld: &Ids) -> Result<()> {
        let mut roots = unheld.reader()?;
        loop {
            let some = std::iter::from_fn(|| roots.next().transpose()).take(MAX_LISTED_IDS);
            let some = some.map(|id| Ok(BlockId(id?))).collect::<Result<Vec<_>>>()?;
            if some.is_empty() {
                return Ok(());
            }
            self.step(RoundStep::StopSparing(some)).await?;
        }
    }

    /// What unsent saves need. An index that is not in the bucket stops nothing, since a workstation
    /// also names contents that it has yet to send.
    async fn held(&self, counter: &mut Counter<'a, W>) -> Result<Ids> {
        let ask = |query| survey::held(self.world, self.scratch, query);
        let mut borrowed = Count::default();
        let mut roots = ask(|from| Query::BorrowedRoots { from }).await?;
        roots.add(ask(|from| Query::HeldRoots { from }).await?);
        roots.add(ask(|from| Query::SparedRoots { which: Sparing::Held, from }).await?);
        counter.extend(&mut borrowed, roots).await?;
        borrowed.blocks.add(ask(|from| Query::HeldBlocks { from }).await?);
        Ok(borrowed.blocks)
    }

    async fn roots(&self, may_expire: bool) -> Result<Roots> {
        let [mut archived, mut unarchived, mut expired] =
            [(); 3].map(|()| Sorter::new(self.scratch));
        // Before the versions, as its copy may commit meanwhile.
        let borrowed = |from| Query::SparedRoots { which: Sparing::Unarchived, from };
        let borrowed = survey::held(self.world, self.scratch, borrowed).await?;
        survey::versions(self.world, async |page: Vec<Appraisal>| {
            let goes = |it: &&Appraisal| may_expire && it.tenure == Tenure::Due;
            let due = Vec::from_iter(page.iter().filter(goes).map(|it| it.id));
            for versions in due.chunks(MAX_LISTED_IDS) {
                self.step(RoundStep::Expire(versions.into())).await?;
            }
            for version in &page {
                match version.tenure == Tenure::Expired || goes(&version) {
                    true => expired.push(version.root.0)?,
                    false if version.is_archived => archived.push(version.root.0)?,
                    false => unarchived.push(version.root.0)?,
                }
            }
            Ok(())
        })
        .await?;
        let (archived, unarchived) = (archived.finish()?, unarchived.finish()?);
        Ok(Roots { archived, unarchived, borrowed, expired: expired.finish()? })
    }

    /// All of `archived` was in the bucket before it was listed.
    fn find_lost(&mut self, archived: &Ids, listing: &Listing) -> Result<()> {
        let (mut archived, mut listed) = (archived.reader()?, listing.old.clone());
        listed.add(listing.young.clone());
        let mut listed = listed.reader()?;
        while let Some(id) = archived.next()? {
            self.report.live_blocks += 1;
            if listing.folders.contains(&id[0]) && !listed.has(&id)? {
                self.report.lost_blocks += 1;
                self.world.handle_lost(BlockId(id));
            }
        }
        self.report.objects_listed = listing.count;
        self.world.handle_progress(&self.report);
        Ok(())
    }

    /// Returns those of `unused` that the list has, and whether that is all of them.
    async fn write_list(&self, unused: &Set<NAME>) -> Result<(Set<SIZED>, bool)> {
        let (mut unused, mut barred) = (unused.reader()?, Sorter::new(self.scratch));
        // An earlier round may have deleted many, and they must not fill every list.
        let look = async |name: std::io::Result<_>| {
            let name = name?;
            anyhow::Ok(self.world.bytes_of(name_of(&name)).await?.map(|bytes| (name, bytes)))
        };
        let names = stream::iter(std::iter::from_fn(|| unused.next().transpose()));
        let (mut found, mut marks) = (names.map(look).buffered(REQUESTS_AT_ONCE), Vec::new());
        while marks.len() < self.max_barred
            && let Some(found) = found.try_next().await?
        {
            let Some((name, bytes)) = found else { continue };
            marks.push(name_of(&name).mark());
            barred.push([&name[..], &bytes.to_be_bytes()].concat().try_into().expect("it fits"))?;
        }
        let is_all = marks.len() < self.max_barred;
        marks.extend(doomed::marks(self.world).await?);
        for (path, bytes) in Bars::parts(self.id.number, &marks) {
            self.world.write(&path, bytes).await?;
        }
        Ok((barred.finish()?, is_all))
    }

    /// From now on no store vouches for anything under an earlier list. The latest ends first,
    /// since stores take up the list after it.
    async fn end_earlier_lists(&self) -> Result<()> {
        let ended = paths(self.world, ENDED_PATH).await?;
        for path in (0..self.id.number).rev().map(ended_path).filter(|it| !ended.contains(it)) {
            self.world.write(&path, Default::default()).await?;
        }
        self.delete_lists(|number| number < self.id.number).await
    }

    async fn delete_lists(&self, goes: impl Fn(u64) -> bool) -> Result<()> {
        let own_claim = claim_path(self.id.number);
        let all = paths(self.world, LISTS_PATH).await?.into_iter().filter(|it| *it != own_claim);
        let old = Vec::from_iter(all.filter(|it| list_number(it).is_some_and(&goes)));
        self.world.delete(&old).await.context("the bucket would not delete anything")
    }

    /// The count that deleting rests on. It begins after the bar, and nothing expires meanwhile.
    async fn count_again(&mut self, counter: &mut Counter<'a, W>, live: &mut Count) -> Result<()> {
        live.blocks.add(self.held(counter).await?);
        let Roots { archived: mut roots, unarchived, borrowed, .. } = self.roots(false).await?;
        roots.add(unarchived);
        roots.add(borrowed);
        counter.extend(live, roots).await?;
        let mut fruitless = 0;
        while !live.unreadable.is_empty() {
            let mut reader = live.unreadable.reader()?;
            let ids = std::iter::from_fn(|| reader.next().transpose()).take(MAX_LISTED_IDS);
            let ids = ids.map(|id| Ok(BlockId(id?))).collect::<Result<Vec<_>>>()?;
            if fruitless == MAX_FRUITLESS_WAITS {
                self.name_unreadable(counter, &ids).await?;
                bail!("the index of some versions is not in the bucket, so nothing was deleted");
            }
            self.world.wait_for(ids).await;
            let read_before = counter.indexes_read;
            counter.extend(live, Ids::default()).await?;
            fruitless = if counter.indexes_read == read_before { fruitless + 1 } else { 0 };
        }
        Ok(())
    }

    async fn name_unreadable(&mut self, counter: &Counter<'a, W>, ids: &[BlockId]) -> Result<()> {
        let (above, named) = (counter.with_ancestors(ids)?, &mut self.report.unreadable);
        survey::versions(self.world, async |page: Vec<Appraisal>| {
            let is_hit = |it: &&Appraisal| it.tenure != Tenure::Expired && above.contains(&it.root);
            named.extend(page.iter().filter(is_hit).map(|it| it.id));
            named.truncate(MAX_LISTED_IDS);
            Ok(())
        })
        .await
    }

    async fn sweep(&mut self, barred: &Set<SIZED>, live: &Ids) -> Result<()> {
        let mut dead = barred.without(live, self.scratch)?.reader()?;
        for batch in 0.. {
            let names = std::iter::from_fn(|| dead.next().transpose()).take(BATCH_NAMES);
            let names = names.collect::<Result<Vec<_>, _>>()?;
            if names.is_empty() {
                break;
            }
            self.delete(batch, names).await?;
        }
        Ok(())
    }

    async fn delete(&mut self, batch: u64, objects: Vec<[u8; SIZED]>) -> Result<()> {
        let world = self.world;
        let objects = objects.iter().filter_map(|it| it.first_chunk().zip(it.last_chunk()));
        let objects = objects.map(|(name, bytes)| (name_of(name), u64::from_be_bytes(*bytes)));
        // No list bars a spare that was written under it, or under a later one.
        let (names, bytes): (Vec<_>, Vec<_>) =
            objects.filter(|(name, _)| name.spare < self.id.number).unzip();
        let record = [doomed::record(world, (self.id.number, batch), &names).await?];
        let leave = self.step(RoundStep::Sweep).await;
        if leave.is_ok() {
            let paths = Vec::from_iter(names.iter().map(ObjectName::to_string));
            world.delete(&paths).await.context("the bucket would not delete some blocks")?;
            self.report.deleted_objects += names.len() as u64;
            self.report.deleted_bytes += bytes.iter().sum::<u64>();
            world.handle_progress(&self.report);
        }
        leave.and(world.delete(&record).await)
    }

    async fn step(&self, step: RoundStep) -> Result<()> {
        self.world.tell_hub(Keeping::Collect { round: self.id, step }).await
    }
}

fn claim_path(number: u64) -> String {
    format!("{LISTS_PATH}/{number}/opened")
}

async fn paths(world: &impl World, folder: &str) -> Result<BTreeSet<String>> {
    world.list(folder.into()).map_ok(|(path, _)| path).try_collect().await
}
