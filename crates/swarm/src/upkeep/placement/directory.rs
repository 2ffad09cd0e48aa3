//! A keeper's record of who holds the blocks of its slots, and the work of keeping them copied.
//!
//! It lives in memory, but for the list of blocks that are [owed](Directory::owed) copies: holders
//! tell a new or restarted keeper again. Only a departure or damage
//! starts a repair. An eviction never does. A join moves no archived block, but it takes up a repair
//! or a warming that ended short for want of machines.
//!
//! Repair starts when a machine is suspected: its copies stop counting, and a stand-in repairs its
//! slots. If it answers after all, the work stops. The verdict starts the same repair again, so
//! nothing depends on a suspicion having been heard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rushes_cache::{Class, Standing};
use rushes_format::{BlockId, MachineId};
use rushes_office::{Member, Roster, Slot};
use serde::{Deserialize, Serialize};

use super::announcer::{Announcement, Cause, HAND_OVER_TIME};
use super::plan::{Goal, OFFICE_COPIES, Order, Situation};

const MAX_ORDERS_AT_ONCE: usize = 24;

/// About 1 GB of memory. Blocks beyond it are still found on their slot's holders.
const MAX_BLOCKS: usize = 8_000_000;

/// How long holders take to hear of a new keeper and tell it what they have.
const RETELLING_TIME: Duration = Duration::from_millis(600);

/// A block that is being read is filled a little later: in a crowd its holders read it anyway.
const FILL_DELAY: Duration = Duration::from_secs(1);

/// An author places its own unarchived blocks. Its keeper steps in only if that has not happened.
const PLACING_TIME: Duration = Duration::from_secs(3);

const RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// For archived blocks. An unarchived one is retried until it is safe.
const MAX_RETRIES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Held,
    /// The machine has no room, or is shutting down.
    Declined,
    /// It did not answer, or no source gave it the block.
    Failed,
}

#[derive(Default)]
struct Record {
    /// Oldest first.
    copies: Vec<(MachineId, Standing)>,
    /// A holder has ended its protection, which only the store's word can make it do.
    is_archived: bool,
    /// Holders that have announced a protected copy. An order's answer may overtake older news.
    told_protected: Vec<MachineId>,
    /// It is owed three copies, by a repair or by warming, and has not had them yet.
    is_owed: bool,
}

/// Unarchived blocks first, then those that lost a copy, then fewest copies first.
type Urgency = (bool, bool, usize);

#[derive(Clone, Copy)]
enum Stage {
    Delayed { until: Duration },
    Ready(Urgency),
    Ordered,
}

struct Job {
    goal: Goal,
    stage: Stage,
    passed_over: Vec<MachineId>,
    has_failed: bool,
    retries: u8,
}

/// After any `handle_*` call and at [`Self::next_timeout`], call [`Self::poll_order`] until it
/// returns nothing, and answer each order with [`Self::handle_outcome`].
pub struct Directory {
    me: MachineId,
    generation: u64,
    roster: Arc<Roster>,
    records: BTreeMap<BlockId, Record>,
    /// The generation in which each machine announced its copies.
    generations: BTreeMap<MachineId, u64>,
    /// Slots that have just been ours, or may be about to be, and when to forget them.
    foreign_slots: BTreeMap<Slot, Duration>,
    /// No foreign slot is forgotten before then.
    next_expiry: Duration,
    /// Until then this machine has only just joined, and may not have heard from every holder.
    informed_at: Duration,
    jobs: BTreeMap<BlockId, Job>,
    delayed: BTreeSet<(Duration, BlockId)>,
    ready: BTreeSet<(Urgency, BlockId)>,
    ordered_count: usize,
    repair_count: u64,
    /// Blocks that newcomers could hold, for [`Self::poll_short`].
    short: BTreeSet<BlockId>,
    /// If not, no record is owed.
    may_owe: bool,
}

impl Directory {
    pub fn new(me: MachineId, roster: Arc<Roster>, now: Duration) -> Self {
        Self {
            me,
            generation: roster.member(me).map_or(0, |me| me.generation),
            roster,
            records: BTreeMap::new(),
            generations: BTreeMap::new(),
            foreign_slots: BTreeMap::new(),
            next_expiry: now,
            informed_at: now + RETELLING_TIME,
            jobs: BTreeMap::new(),
            delayed: BTreeSet::new(),
            ready: BTreeSet::new(),
            ordered_count: 0,
            repair_count: 0,
            short: BTreeSet::new(),
            may_owe: false,
        }
    }

    /// The machines in the roster that hold `id`, oldest copy first.
    pub fn copies(&self, id: BlockId) -> Vec<(MachineId, Standing)> {
        let copies = self.records.get(&id).into_iter().flat_map(|record| &record.copies);
        copies.filter(|(machine, _)| self.roster.member(*machine).is_some()).copied().collect()
    }

    pub fn is_working_on(&self, id: BlockId) -> bool {
        self.jobs.contains_key(&id)
    }

    pub fn job_count(&self) -> usize {
        self.jobs.len()
    }

    /// How many lost copies have been replaced.
    pub fn repair_count(&self) -> u64 {
        self.repair_count
    }

    /// How many blocks of this machine's slots have one copy, two, and three or more.
    pub fn census(&self) -> [u64; OFFICE_COPIES] {
        let mut counts = [0; OFFICE_COPIES];
        let mine = Slot::all().filter(|&slot| self.roster.rank(slot, self.me) == Some(0));
        for (_, record) in mine.flat_map(|slot| self.records.range(slot.ids())) {
            counts[record.copies.len().clamp(1, OFFICE_COPIES) - 1] += 1;
        }
        counts
    }

    pub fn next_timeout(&self) -> Option<Duration> {
        self.delayed.first().map(|(until, _)| *until)
    }

    /// Returns whether it was taken. Generations come only from the roster, so one that is ahead of
    /// that must be made again.
    pub fn handle_announcement(
        &mut self,
        from: MachineId,
        news: &Announcement,
        now: Duration,
    ) -> bool {
        let is_ahead = self.roster.member(from).is_some_and(|it| it.generation < news.generation);
        if is_ahead || news.keeper_generation != self.generation {
            return news.keeper_generation < self.generation;
        }
        self.drop_expired_slots(now);
        match self.generations.get(&from) {
            Some(&known) if known > news.generation => return true,
            Some(&known) if known < news.generation => self.forget(&[from], RETELLING_TIME, now),
            _ => {}
        }
        self.generations.insert(from, news.generation);
        let listed: BTreeSet<BlockId> = news.copies.iter().map(|copy| copy.0).collect();
        let whole_slots = BTreeSet::from_iter(&news.whole_slots);
        let known = whole_slots.into_iter().flat_map(|slot| self.records.range(slot.ids()));
        for id in known.map(|(id, _)| *id).filter(|id| !listed.contains(id)).collect::<Vec<_>>() {
            self.set_copy(id, from, None);
        }
        for &(id, standing, cause) in &news.copies {
            self.note_meaning(id, from, standing, cause);
            self.set_copy(id, from, standing);
            if let Some(record) = self.records.get_mut(&id) {
                record.told_protected.retain(|machine| *machine != from);
                record
                    .told_protected
                    .extend(standing.is_some_and(|it| it.protected).then_some(from));
            }
            let slot = Slot::of(id);
            let is_foreign = self.roster.rank(slot, self.me) != Some(0);
            if is_foreign {
                self.foreign_slots.insert(slot, now + HAND_OVER_TIME);
            }
            let (goal, delay) = match cause {
                Cause::Loss if standing.is_none() => (Goal::Repair, Duration::ZERO),
                Cause::Loss => (Goal::Repair, RETELLING_TIME),
                _ if self.stands_in(&self.roster, slot) => (Goal::Repair, RETELLING_TIME),
                // An author that placed round a silent machine leaves a spare where a third should be.
                _ if self.situation(id).is_unarchived => (Goal::Repair, PLACING_TIME),
                Cause::Written => (Goal::Fill, self.informed_at.saturating_sub(now)),
                Cause::Read => (Goal::Fill, FILL_DELAY),
                // Two machines that put one block's copies in order could each give up a different one.
                Cause::Routine if is_foreign => continue,
                Cause::Routine => (Goal::Regrade, FILL_DELAY),
            };
            self.schedule(id, goal, now + delay);
        }
        true
    }

    pub fn handle_roster(&mut self, roster: Arc<Roster>, now: Duration) {
        let old = std::mem::replace(&mut self.roster, roster.clone());
        self.begin_generation(roster.member(self.me).map_or(0, |me| me.generation));
        self.drop_expired_slots(now);
        self.track_slots(&old, now);

        let was_told_by =
            |was: &&Member| self.generations.get(&was.id).is_some_and(|&g| g <= was.generation);
        let changed = old.members().iter().filter(|was| roster.member(was.id) != Some(was));
        let (restarted, departed): (Vec<_>, Vec<_>) = changed
            .filter(was_told_by)
            .map(|was| was.id)
            .partition(|&id| roster.member(id).is_some());
        self.forget(&departed, Duration::ZERO, now);
        // It is back already, most likely with its disk.
        self.forget(&restarted, RETELLING_TIME, now);
        self.track_suspects(&old, now);

        let newcomers =
            Vec::from_iter(roster.members().iter().filter(|it| old.member(it.id).is_none()));
        for newcomer in &newcomers {
            // What it said of itself before gossip had heard of it could not be checked.
            self.generations.entry(newcomer.id).and_modify(|it| *it = newcomer.generation.min(*it));
        }
        if !newcomers.is_empty() {
            self.pass_on_debts();
            if old.members().len() == 1 {
                self.informed_at = now + RETELLING_TIME;
            }
            let unarchived = self.records.iter().filter(|(_, record)| record.is_unarchived());
            for id in unarchived.map(|(id, _)| *id).collect::<Vec<_>>() {
                self.schedule(id, Goal::Regrade, now + PLACING_TIME);
            }
        }
    }

    /// Brings a block that the office has to three copies.
    pub fn handle_warming(&mut self, id: BlockId, now: Duration) {
        self.schedule(id, Goal::Fill, now);
        self.note_debt(id);
    }

    /// Blocks to announce as a [`Cause::Loss`], because a newcomer may be their keeper by now.
    pub fn poll_short(&mut self) -> BTreeSet<BlockId> {
        std::mem::take(&mut self.short)
    }

    /// The blocks that are to get more copies when machines join. No holder knows that, so after a
    /// restart announce each as a [`Cause::Loss`].
    pub fn owed(&mut self) -> Vec<BlockId> {
        if !self.may_owe {
            return Vec::new();
        }
        let owed = self.records.iter().filter(|(_, record)| record.is_owed);
        let owed = Vec::from_iter(owed.map(|(id, _)| *id));
        self.may_owe = !owed.is_empty();
        owed
    }

    fn pass_on_debts(&mut self) {
        let owed = self.owed();
        self.short.extend(owed);
    }

    fn note_debt(&mut self, id: BlockId) {
        let is_owed = self.situation(id).kept().len() < OFFICE_COPIES;
        self.records.entry(id).and_modify(|record| record.is_owed = is_owed);
        self.may_owe |= is_owed;
    }

    pub fn poll_order(&mut self, now: Duration) -> Option<(Member, Order)> {
        while let Some(&(_, id)) = self.delayed.first().filter(|(until, _)| *until <= now) {
            self.make_ready(id);
        }
        while self.ordered_count < MAX_ORDERS_AT_ONCE {
            let &(_, id) = self.ready.first()?;
            let (job, situation) = (&self.jobs[&id], self.situation(id));
            let order = situation.next_order(job.goal, &job.passed_over);
            if let Some((member, order)) =
                order.and_then(|(to, order)| Some((*self.roster.member(to)?, order)))
            {
                self.set_stage(id, Stage::Ordered);
                self.ordered_count += 1;
                return Some((member, order));
            }
            let is_hindered = situation.is_hindered_by_suspicion();
            let must_retry =
                situation.is_short_of_protection() && (is_hindered || !job.passed_over.is_empty());
            let may_retry = (is_hindered || job.has_failed) && job.retries < MAX_RETRIES;
            self.set_stage(id, Stage::Ordered);
            let job = self.jobs.remove(&id).expect("it was ready");
            if !job.passed_over.is_empty() && !job.has_failed {
                // The office is full, and no join should start evictions all over it.
                self.records.entry(id).and_modify(|record| record.is_owed = false);
            } else if job.goal == Goal::Repair || self.records.get(&id).is_some_and(|it| it.is_owed)
            {
                self.note_debt(id);
            }
            if must_retry || may_retry {
                self.schedule(
                    id,
                    job.goal,
                    now + MAX_RETRY_DELAY.min(RETRY_DELAY * (1 + u32::from(job.retries))),
                );
                self.jobs.entry(id).and_modify(|next| next.retries = job.retries.saturating_add(1));
            }
        }
        None
    }

    pub fn handle_outcome(&mut self, machine: MachineId, order: &Order, outcome: Outcome) {
        let id = order.id;
        let Some(job) = self.jobs.get_mut(&id).filter(|job| matches!(job.stage, Stage::Ordered))
        else {
            return;
        };
        self.ordered_count -= 1;
        let is_still_there =
            self.roster.member(machine).is_some() && !job.passed_over.contains(&machine);
        if outcome == Outcome::Held && is_still_there {
            let is_repair = job.goal == Goal::Repair;
            self.repair_count +=
                u64::from(is_repair && self.copies(id).iter().all(|copy| copy.0 != machine));
            // Its own announcement follows, but the next order must not wait for that.
            let was_protected =
                self.copies(id).iter().any(|copy| copy.0 == machine && copy.1.protected);
            let protected = order.standing.protected || was_protected;
            self.set_copy(id, machine, Some(Standing { protected, ..order.standing }));
            let generation = self.roster.member(machine).map_or(0, |member| member.generation);
            self.generations.entry(machine).or_insert(generation);
        } else {
            job.passed_over.push(machine);
            job.has_failed |= outcome != Outcome::Declined;
        }
        self.make_ready(id);
    }

    /// A keeper that was given up for dead has missed news, and holders retell only what they
    /// still have. So it starts again from nothing.
    fn begin_generation(&mut self, generation: u64) {
        if generation > self.generation {
            self.generation = generation;
            self.pass_on_debts();
            self.records.clear();
            self.generations.clear();
        }
    }

    /// What is left of a slot would be out of date if the slot came back.
    fn drop_expired_slots(&mut self, now: Duration) {
        if now < self.next_expiry {
            return;
        }
        let expired = self.foreign_slots.extract_if(.., |_, forget_at| *forget_at <= now);
        for (slot, _) in expired {
            self.records.extract_if(slot.ids(), |_, _| true).for_each(drop);
        }
        self.next_expiry = self.foreign_slots.values().copied().min().unwrap_or(now);
    }

    fn track_slots(&mut self, old: &Roster, now: Duration) {
        let is_mine =
            |roster: &Roster, slot| roster.keeper(slot).is_some_and(|keeper| keeper.id == self.me);
        for slot in Slot::all() {
            match (is_mine(old, slot), is_mine(&self.roster, slot)) {
                (true, false) => self.foreign_slots.insert(slot, now + HAND_OVER_TIME),
                (false, true) => self.foreign_slots.remove(&slot),
                _ => None,
            };
        }
    }

    fn stands_in(&self, roster: &Roster, slot: Slot) -> bool {
        roster.stand_in(slot).is_some_and(|stand_in| stand_in.id == self.me)
    }

    /// Looks again at each block of a machine that has come under suspicion, or been cleared.
    fn track_suspects(&mut self, old: &Roster, now: Duration) {
        let roster = self.roster.clone();
        let changed: BTreeSet<_> = old.suspects() ^ roster.suspects();
        if changed.is_empty() {
            return;
        }
        let mut due = Vec::new();
        for slot in Slot::all() {
            let is_keeper = roster.rank(slot, self.me) == Some(0);
            let records = self.records.range(slot.ids());
            match (self.stands_in(old, slot), self.stands_in(&roster, slot)) {
                (false, true) => due.extend(records.map(|(id, _)| (*id, RETELLING_TIME))),
                (true, false) if roster.keeper(slot) == old.keeper(slot) => {
                    self.records.extract_if(slot.ids(), |_, _| true).for_each(drop)
                }
                _ if is_keeper => {
                    let is_affected = |&(machine, standing): &(MachineId, Standing)| {
                        changed.contains(&machine) && standing != Class::Read.into()
                    };
                    let affected = records.filter(|(_, it)| it.copies.iter().any(is_affected));
                    due.extend(affected.map(|(id, _)| (*id, Duration::ZERO)));
                }
                _ => {}
            }
        }
        due.into_iter().for_each(|(id, delay)| self.schedule(id, Goal::Repair, now + delay));
    }

    /// Drops these machines' copies, and repairs each block that lost one the office counted on.
    fn forget(&mut self, machines: &[MachineId], delay: Duration, now: Duration) {
        if machines.is_empty() {
            return;
        }
        self.generations.retain(|machine, _| !machines.contains(machine));
        let mut harmed = Vec::new();
        self.records.retain(|id, record| {
            let lost = record.copies.extract_if(.., |(machine, _)| machines.contains(machine));
            if lost.filter(|(_, standing)| *standing != Class::Read.into()).count() > 0 {
                harmed.push(*id);
            }
            !record.copies.is_empty()
        });
        harmed.into_iter().for_each(|id| self.schedule(id, Goal::Repair, now + delay));
    }

    /// What a change to a machine's copy says beyond the copy itself.
    fn note_meaning(
        &mut self,
        id: BlockId,
        machine: MachineId,
        new: Option<Standing>,
        cause: Cause,
    ) {
        // A protected copy that was damaged and then fetched again was not let go.
        if let Some(record) = self.records.get_mut(&id).filter(|_| cause == Cause::Routine) {
            let was_protected =
                record.copies.iter().any(|copy| copy.0 == machine && copy.1.protected)
                    && record.told_protected.contains(&machine);
            record.is_archived |= was_protected && new.is_some_and(|new| !new.protected);
        }
        // The news may have overtaken the answer to the very order that made the copy.
        if let Some(job) = self.jobs.get_mut(&id).filter(|_| new.is_none())
            && matches!(job.stage, Stage::Ordered)
        {
            job.passed_over.push(machine);
            job.has_failed |= cause == Cause::Loss;
        }
    }

    fn set_copy(&mut self, id: BlockId, machine: MachineId, standing: Option<Standing>) {
        if !self.records.contains_key(&id)
            && (standing.is_none() || self.records.len() >= MAX_BLOCKS)
        {
            return;
        }
        let record = self.records.entry(id).or_default();
        match (record.copies.iter_mut().find(|copy| copy.0 == machine), standing) {
            (Some((_, old)), Some(new)) => *old = new,
            (None, Some(new)) => record.copies.push((machine, new)),
            (_, None) => record.copies.retain(|copy| copy.0 != machine),
        }
        if record.copies.is_empty() {
            self.records.remove(&id);
        }
    }

    fn schedule(&mut self, id: BlockId, goal: Goal, at: Duration) {
        // The slot may pass to a newcomer, or this machine stop, before the repair has ended.
        if goal == Goal::Repair {
            self.note_debt(id);
        }
        if let Some(job) = self.jobs.get_mut(&id) {
            // The more far-reaching goal sets the time, since its delay is what guards its copying.
            let is_raised = goal > job.goal;
            let is_as_high = goal >= job.goal;
            job.goal = job.goal.max(goal);
            match job.stage {
                Stage::Delayed { until } if is_raised || is_as_high && at < until => {}
                Stage::Ready(_) if is_raised => {}
                _ => return,
            }
        } else if self.situation(id).next_order(goal, &[]).is_some() || goal == Goal::Repair {
            let passed_over = Vec::new();
            let job =
                Job { goal, stage: Stage::Ordered, passed_over, has_failed: false, retries: 0 };
            self.jobs.insert(id, job);
        } else {
            return;
        }
        self.set_stage(id, Stage::Delayed { until: at });
    }

    fn make_ready(&mut self, id: BlockId) {
        let situation = self.situation(id);
        let is_archived = !situation.is_unarchived;
        let count = if is_archived { situation.copies.len() } else { situation.protected_count() };
        self.set_stage(id, Stage::Ready((is_archived, self.jobs[&id].goal != Goal::Repair, count)));
    }

    /// Keeps `delayed` and `ready` in step with the job.
    fn set_stage(&mut self, id: BlockId, stage: Stage) {
        let job = self.jobs.get_mut(&id).expect("only jobs have stages");
        match std::mem::replace(&mut job.stage, stage) {
            Stage::Delayed { until } => self.delayed.remove(&(until, id)),
            Stage::Ready(urgency) => self.ready.remove(&(urgency, id)),
            Stage::Ordered => false,
        };
        match stage {
            Stage::Delayed { until } => self.delayed.insert((until, id)),
            Stage::Ready(urgency) => self.ready.insert((urgency, id)),
            Stage::Ordered => false,
        };
    }

    fn situation(&self, id: BlockId) -> Situation<'_> {
        let is_unarchived = self.records.get(&id).is_some_and(Record::is_unarchived);
        let mut copies = self.copies(id);
        copies.retain(|(machine, _)| !self.roster.suspects().contains(machine));
        Situation { id, copies, is_unarchived, roster: &self.roster }
    }
}

impl Record {
    fn is_unarchived(&self) -> bool {
        !self.is_archived && self.copies.iter().any(|(_, standing)| standing.protected)
    }
}

#[cfg(test)]
mod tests;
