//! When each block that needs work gets its turn, and what comes of its orders.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use rushes_cache::{Class, Held, Standing};
use rushes_format::{BlockId, MachineId};
use rushes_office::{Member, Slot};

use super::super::jobs::{Job, Stage, Urgency};
use super::super::news::{Order, Outcome};
use super::super::plan::{Goal, Situation};
use super::{Directory, FILL_DELAY};

const RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// For archived blocks. An unarchived one is retried until it is safe.
const MAX_RETRIES: u8 = 2;

/// Tidying makes no copy until machines have stopped joining for this long.
const ARRIVING_TIME: Duration = Duration::from_secs(5);
/// It also waits for one part in this many of a block's age, beyond its first hours. So yesterday's
/// work waits about an hour in the morning, while its holders are switched on.
const PATIENCE_DIVISOR: u32 = 12;
const FRESH_AGE: Duration = Duration::from_secs(2 * 60 * 60);

impl Directory {
    pub fn is_working_on(&self, id: BlockId) -> bool {
        self.jobs.get(id).is_some_and(|(job, _)| job.goal > Goal::Tidy)
    }

    /// Whether a block that this leaving machine holds may yet be given a first copy elsewhere.
    /// The machine must have told of all its copies.
    pub fn is_rescuing(&mut self, machine: MachineId) -> bool {
        while let Some(&id) = self.leaving.get(&machine).and_then(BTreeSet::first) {
            if self.is_working_on(id) && self.situation(id).is_some_and(|it| it.is_exposed()) {
                return self.staying_holders().next().is_some();
            }
            self.leaving.entry(machine).or_default().remove(&id);
        }
        false
    }

    pub fn next_timeout(&self) -> Option<Duration> {
        let expiry = (!self.foreign_slots.is_empty()).then_some(self.next_expiry);
        self.jobs.next_delayed().map(|(until, _)| until).into_iter().chain(expiry).min()
    }

    pub fn poll_order(&mut self, now: Duration) -> Option<(Member, Order)> {
        self.drop_expired_slots(now);
        self.settle(now);
        while let Some((_, id)) = self.jobs.next_delayed().filter(|(until, _)| *until <= now) {
            let job = self.jobs.take(id)?;
            self.make_ready(id, job);
        }
        loop {
            let id = self.jobs.next_ready()?;
            let job = self.jobs.take(id)?;
            if let Some(until) = self.waits_until(id, &job).filter(|until| now < *until) {
                self.jobs.put(id, job, Stage::Delayed { until });
            } else if let Some(order) = self.next_order(id, &job) {
                self.jobs.put(id, job, Stage::Ordered);
                return Some(order);
            } else {
                self.finish(id, job, now);
            }
        }
    }

    pub fn handle_outcome(
        &mut self,
        machine: MachineId,
        order: &Order,
        outcome: Outcome,
        now: Duration,
    ) {
        let Order { id, length, used, .. } = *order;
        if outcome == Outcome::Leaving {
            self.handle_leaving(machine, now);
        }
        let is_awaited = self.jobs.ordered(id).is_some();
        let Some(mut job) = is_awaited.then(|| self.jobs.take(id)).flatten() else { return };
        let member = self.roster.member(machine).filter(|_| !job.passed_over.contains(&machine));
        match (outcome, member, self.records.get(id)) {
            (Outcome::Held, Some(member), Some(record)) => {
                let old = record.copy_on(machine).map(|copy| copy.standing);
                let is_new = old.is_none() && order.standing != Class::Read.into();
                self.repair_count += u64::from(job.goal == Goal::Repair && is_new);
                self.generations.entry(machine).or_insert(member.generation);
                // Its own announcement follows, but the next order must not wait for that.
                let protected = order.standing.protected || old.is_some_and(|old| old.protected);
                let held =
                    Held { standing: Standing { protected, ..order.standing }, length, used };
                self.records.set_copy(id, machine, Some(held), None);
            }
            (Outcome::Leaving, ..) => {}
            _ => {
                job.passed_over.push(machine);
                job.has_failed |= outcome != Outcome::Declined;
            }
        }
        self.make_ready(id, job);
    }

    pub(super) fn schedule(&mut self, id: BlockId, goal: Goal, at: Duration) {
        if goal > Goal::Tidy {
            self.records.forget_thinning(id..=id);
        }
        let Some(situation) = self.situation(id).filter(Situation::needs_work) else {
            return self.cancel(id);
        };
        if !is_ours(goal, &situation) {
            return;
        }
        let is_short = situation.is_short();
        if !self.leaving.is_empty() {
            for holder in self.records.locator.holders(id) {
                self.leaving.entry(holder).and_modify(|blocks| _ = blocks.insert(id));
            }
        }
        let stage = match self.jobs.get(id) {
            Some((_, Stage::Ordered)) => Stage::Ordered,
            // Delays guard copying, and room for a fast read must be made at once.
            _ if !is_short => Stage::Delayed { until: Duration::ZERO },
            // The weightier goal sets the time, since its delay is what guards its copying.
            Some((job, Stage::Delayed { until })) if job.goal == goal => {
                Stage::Delayed { until: at.min(*until) }
            }
            Some((job, _)) if job.goal >= goal => return,
            _ => Stage::Delayed { until: at },
        };
        let job = self.jobs.take(id).unwrap_or(Job::new(goal, at));
        self.jobs.put(id, Job { goal: goal.max(job.goal), ..job }, stage);
    }

    /// An order that is under way is still waited for.
    pub(super) fn cancel(&mut self, id: BlockId) {
        if self.jobs.ordered(id).is_none() {
            self.jobs.take(id);
        }
    }

    /// Copies that a block lacks, though none was seen to be lost, may return with their machines.
    fn waits_until(&self, id: BlockId, job: &Job) -> Option<Duration> {
        let it = self.situation(id).filter(|it| job.goal == Goal::Tidy && it.is_short())?;
        let age = self.records.clock.since(it.record.used);
        let patience = FILL_DELAY + age.saturating_sub(FRESH_AGE) / PATIENCE_DIVISOR;
        (!it.record.is_unarchived())
            .then(|| (job.since + patience).max(self.joined_at + ARRIVING_TIME))
    }

    fn make_ready(&mut self, id: BlockId, job: Job) {
        let Some(it) = self.situation(id) else { return };
        let is_archived = !it.record.is_unarchived();
        let count = if is_archived { it.kept().count() } else { it.protected_count() };
        let (goal, used) = (Reverse(job.goal), Reverse(it.record.used));
        let copy_count = count.try_into().unwrap_or(u8::MAX);
        let urgency = Urgency {
            is_archived,
            goal,
            has_first: !is_archived || !it.is_exposed(),
            copy_count,
            used,
        };
        self.jobs.put(id, job, Stage::Ready(urgency));
    }

    fn next_order(&self, id: BlockId, job: &Job) -> Option<(Member, Order)> {
        let it = self.situation(id).filter(|it| is_ours(job.goal, it))?;
        let (machine, standing, sources) = it.next_step(job.goal, &job.passed_over)?;
        let (length, used, clock) = (it.record.length, it.record.used, self.records.clock);
        let order = Order { id, standing, sources, length, used, clock };
        Some((*self.roster.member(machine)?, order))
    }

    /// Nothing more can be done for the block now.
    fn finish(&mut self, id: BlockId, job: Job, now: Duration) {
        let Some(it) = self.situation(id).filter(Situation::needs_work) else { return };
        let is_hindered = it.is_hindered_by_suspicion();
        let must_retry =
            it.is_short_of_protection() && (is_hindered || !job.passed_over.is_empty());
        let may_retry = (is_hindered || job.has_failed) && job.retries < MAX_RETRIES;
        self.records.set_owed(id);
        if must_retry || may_retry {
            let retries = job.retries.saturating_add(1);
            let until = now + MAX_RETRY_DELAY.min(RETRY_DELAY * retries.into());
            self.jobs.put(
                id,
                Job { retries, ..Job::new(job.goal, job.since) },
                Stage::Delayed { until },
            );
        }
    }

    fn situation(&self, id: BlockId) -> Option<Situation<'_>> {
        let record = self.records.get(id)?;
        let most = if record.is_thinned { record.copies.len().max(1) } else { usize::MAX };
        Some(Situation {
            id,
            record,
            copies_wanted: self.records.working_set.copies_wanted((record.used, id)).min(most),
            is_keeper: self.records.is_own(Slot::of(id)),
            roster: &self.roster,
            leaving: &self.leaving,
            cramped: &self.cramped,
            locator: &self.records.locator,
        })
    }
}

/// Only a slot's keeper has heard from all its holders, so nobody else tidies it.
fn is_ours(goal: Goal, situation: &Situation) -> bool {
    goal > Goal::Tidy || situation.is_keeper || situation.record.is_unarchived()
}
