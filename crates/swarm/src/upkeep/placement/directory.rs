//! A keeper's knowledge of who holds the blocks of its slots, and what starts work on them.
//!
//! It lives in memory: holders tell a new or restarted keeper again. Only the working set and
//! unarchived blocks are copied. A use, a departure or damage starts that at once. An eviction does only
//! if that cache held less than its share. Any other shortfall waits, in case the missing copies return with
//! their machines.
//!
//! Repair starts when a machine is suspected: its copies stop counting, and a stand-in repairs its
//! slots. If it answers after all, the work stops. The verdict starts the same repair again, so
//! nothing depends on a suspicion having been heard.

mod orders;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rushes_cache::{Held, Stamp};
use rushes_format::{BlockId, MachineId};
use rushes_office::{Member, Roster, SLOT_COUNT, Slot};

use super::announcer::HAND_OVER_TIME;
use super::jobs::Jobs;
use super::locator::{self, Locator};
use super::news::{Announcement, Cause, Entry, translate};
use super::plan::{Goal, OFFICE_COPIES};
use super::records::{Record, Records};
use super::working_set::{Means, REPAIR_BYTES_PER_SECOND};

/// How long holders take to hear of a new keeper and tell it what they have.
const RETELLING_TIME: Duration = Duration::from_millis(600);

/// A block that is being read is filled a little later: in a crowd its holders read it anyway.
const FILL_DELAY: Duration = Duration::from_secs(1);

/// An author places its own unarchived blocks. Its keeper steps in only if that has not happened.
const PLACING_TIME: Duration = Duration::from_secs(3);

/// A machine is cramped, most often by its pins, if for its weight it has less than one part in this
/// many of the usual room.
const CRAMPED_DIVISOR: u64 = 2;

#[derive(Clone, Copy, PartialEq)]
struct Room {
    unpinned_bytes: u64,
    pinned_bytes: u64,
}

/// A keeper's part of its office's working set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    /// Those with one copy, with two, and with three or more.
    pub blocks_by_copies: [u64; OFFICE_COPIES],
    pub bytes: u64,
    /// It has all that was used within this time. `None` if the machine keeps no slot.
    pub span: Option<Duration>,
    pub repairs_waiting: u64,
    /// How many lost copies have been replaced.
    pub repair_count: u64,
    /// Some of today's work has no room for a first copy.
    pub is_overflowing: bool,
}

/// After any `handle_*` call and at [`Self::next_timeout`], call [`Self::poll_order`] until it
/// returns nothing, and answer each order with [`Self::handle_outcome`].
pub struct Directory {
    me: MachineId,
    generation: u64,
    roster: Arc<Roster>,
    records: Records,
    jobs: Jobs,
    /// The generation in which each machine announced its copies.
    generations: BTreeMap<MachineId, u64>,
    /// What each machine last said that its cache can hold.
    rooms: BTreeMap<MachineId, Room>,
    means: Means,
    /// Machines that are shutting down. Their copies can be copied, but no longer count.
    /// With each are those of its blocks that it may have to wait for.
    leaving: BTreeMap<MachineId, BTreeSet<BlockId>>,
    cramped: BTreeSet<MachineId>,
    own_slot_count: usize,
    /// Slots that have just been ours, or may be about to be, and when to forget them.
    foreign_slots: BTreeMap<Slot, Duration>,
    /// No foreign slot is forgotten before then.
    next_expiry: Duration,
    /// Until then this machine has only just joined, and may not have heard from every holder.
    informed_at: Duration,
    /// When any machine last joined.
    joined_at: Duration,
    repair_count: u64,
}

impl Directory {
    /// Call [`Self::set_clock`] next. `limit` is the operator's, in bytes a second of repair.
    pub fn new(me: MachineId, roster: Arc<Roster>, limit: Option<u64>, now: Duration) -> Self {
        let repair_bytes_per_second = REPAIR_BYTES_PER_SECOND.min(limit.unwrap_or(u64::MAX));
        let mut directory = Self {
            me,
            generation: roster.member(me).map_or(0, |me| me.generation),
            roster,
            records: Records::new(),
            jobs: Jobs::default(),
            generations: BTreeMap::new(),
            rooms: BTreeMap::new(),
            means: Means { repair_bytes_per_second, ..Means::default() },
            leaving: BTreeMap::new(),
            cramped: BTreeSet::new(),
            own_slot_count: 0,
            foreign_slots: BTreeMap::new(),
            next_expiry: now,
            informed_at: now + RETELLING_TIME,
            joined_at: now,
            repair_count: 0,
        };
        directory.track_slots(now);
        directory
    }

    /// It follows this directory, and can be asked without it.
    pub fn locator(&self) -> Locator {
        self.records.locator.clone()
    }

    pub fn is_protected(&self, id: BlockId) -> bool {
        self.records.get(id).is_some_and(Record::is_protected)
    }

    pub fn census(&self) -> Census {
        let Records { blocks_by_copies, bytes, clock, .. } = self.records;
        Census {
            blocks_by_copies,
            bytes,
            span: (self.own_slot_count > 0).then(|| self.records.working_set.span(clock)),
            repairs_waiting: self.jobs.count() as u64,
            repair_count: self.repair_count,
            is_overflowing: self.records.working_set.is_overflowing(clock),
        }
    }

    /// The time of day gives blocks their ages. Everything else goes by `now`, which never jumps.
    pub fn set_clock(&mut self, clock: Stamp) {
        self.records.clock = clock;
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
            Some(&known) if known < news.generation => self.forget(&[from], now + RETELLING_TIME),
            _ => {}
        }
        self.generations.insert(from, news.generation);
        let room = Room { unpinned_bytes: news.room_bytes, pinned_bytes: news.pinned_bytes };
        if self.rooms.insert(from, room) != Some(room) {
            self.reckon_means();
        }
        self.take_listings(from, news, now);
        for &entry in &news.copies {
            let (theirs, ours) = (news.clock, self.records.clock);
            let held = entry.held.map(|it| Held { used: translate(it.used, theirs, ours), ..it });
            self.take_entry(from, Entry { held, ..entry }, now);
        }
        true
    }

    pub fn handle_roster(&mut self, roster: Arc<Roster>, now: Duration) {
        let old = std::mem::replace(&mut self.roster, roster.clone());
        self.begin_generation(roster.member(self.me).map_or(0, |me| me.generation));
        self.drop_expired_slots(now);
        self.leaving.retain(|&machine, _| roster.member(machine) == old.member(machine));
        self.track_slots(now);

        let was_told_by =
            |was: &&Member| self.generations.get(&was.id).is_some_and(|&g| g <= was.generation);
        let changed = old.members().iter().filter(|was| roster.member(was.id) != Some(was));
        let (restarted, departed): (Vec<_>, Vec<_>) = changed
            .filter(was_told_by)
            .map(|was| was.id)
            .partition(|&id| roster.member(id).is_some());
        self.forget(&departed, now);
        // It is back already, most likely with its disk.
        self.forget(&restarted, now + RETELLING_TIME);
        self.track_suspects(&old, now);
        self.reckon_means();

        let newcomers =
            Vec::from_iter(roster.members().iter().filter(|it| old.member(it.id).is_none()));
        for newcomer in &newcomers {
            // What it said of itself before gossip had heard of it could not be checked.
            self.generations.entry(newcomer.id).and_modify(|it| *it = newcomer.generation.min(*it));
        }
        let has_joined = |member: &Member| old.member(member.id) != Some(member);
        if roster.members().iter().any(has_joined) {
            self.joined_at = now;
            self.records.forget_thinning(..);
            if old.members().len() == 1 {
                self.informed_at = now + RETELLING_TIME;
            }
            for id in self.records.find(.., |record| record.is_owed || record.is_unarchived()) {
                // In a large office that is full, each join would have every machine asked again.
                if self.is_protected(id) || roster.ranked(Slot::of(id)).any(has_joined) {
                    self.schedule(id, Goal::Tidy, now + PLACING_TIME);
                }
            }
        }
    }

    /// Brings a block that the office has just used to the copies that it deserves.
    pub fn handle_warming(&mut self, id: BlockId, now: Duration) {
        self.settle(now);
        self.schedule(id, Goal::Fill, now);
    }

    /// The machine is shutting down, and stays only while [`Self::is_rescuing`].
    pub fn handle_leaving(&mut self, machine: MachineId, now: Duration) {
        if self.roster.member(machine).is_some() && !self.leaving.contains_key(&machine) {
            self.leaving.insert(machine, BTreeSet::new());
            self.reckon_means();
            for id in self.records.find(.., |record| record.copy_on(machine).is_some()) {
                self.schedule(id, Goal::Repair, now);
            }
        }
    }

    fn take_listings(&mut self, from: MachineId, news: &Announcement, now: Duration) {
        let entered = BTreeSet::from_iter(news.copies.iter().map(|entry| entry.id));
        let mut listed_to = BTreeMap::new();
        for listing in news.listings.iter().filter(|listing| !listing.range.is_empty()) {
            let (slot, range) = (listing.slot, listing.range.clone());
            // A message that went over the same ground again and again could take hours.
            if listed_to.get(&slot).is_some_and(|end| end >= range.start()) {
                continue;
            }
            listed_to.insert(slot, *range.end());
            self.note_slot(slot, now);
            let is_counted = |record: &Record| record.copy_on(from).is_some();
            let mut missing = self.records.find(locator::ids(slot, range.clone()), is_counted);
            missing.retain(|id| !entered.contains(id));
            for id in missing {
                self.records.set_copy(id, from, None, None);
                self.schedule(id, Goal::Tidy, now + FILL_DELAY);
            }
            self.records.locator.replace(slot, from, range, &listing.held);
        }
    }

    fn take_entry(&mut self, from: MachineId, Entry { id, held, cause }: Entry, now: Duration) {
        let known = |records: &Records| {
            records.get(id).map(|it| (it.used, it.copy_on(from).map(|copy| copy.standing))).unzip()
        };
        let (used_before, standing_before) = known(&self.records);
        // The news may have overtaken the answer to the very order that made the copy.
        if let Some(job) = self.jobs.ordered(id).filter(|_| held.is_none()) {
            job.passed_over.push(from);
            job.has_failed |= cause == Cause::Loss;
        }
        self.records.set_copy(id, from, held, Some(cause));
        self.note_slot(Slot::of(id), now);
        let (used, standing) = known(&self.records);
        let is_use = used > used_before;
        if is_use {
            self.settle(now);
        }
        let (goal, delay) = match cause {
            Cause::Loss if held.is_none() => (Goal::Repair, Duration::ZERO),
            Cause::Loss => (Goal::Repair, RETELLING_TIME),
            _ if held.is_some() && self.leaving.contains_key(&from) => {
                (Goal::Repair, RETELLING_TIME)
            }
            _ if self.stands_in(&self.roster, Slot::of(id)) => (Goal::Repair, RETELLING_TIME),
            // An author that placed round a silent machine leaves a spare where a third should be.
            _ if self.records.get(id).is_some_and(Record::is_unarchived) => {
                (Goal::Repair, PLACING_TIME)
            }
            _ if held.is_none() => return,
            Cause::Written | Cause::Archived => (Goal::Fill, self.informed_at.saturating_sub(now)),
            Cause::Read if is_use => (Goal::Fill, FILL_DELAY),
            _ if is_use || standing != standing_before => (Goal::Tidy, FILL_DELAY),
            _ => return,
        };
        self.schedule(id, goal, now + delay);
    }

    /// Moves the edges of the working set, and looks at each block that they pass.
    fn settle(&mut self, now: Duration) {
        for id in self.records.settle(self.means, self.own_slot_count as f64 / SLOT_COUNT as f64) {
            self.schedule(id, Goal::Tidy, now);
        }
    }

    /// A machine that has said nothing is taken to have a cache like those that have, for its weight,
    /// and no pins: it would have told of their blocks.
    fn reckon_means(&mut self) {
        let mut holders = Vec::from_iter(self.staying_holders());
        if holders.iter().filter(|it| !it.is_slow).count() >= OFFICE_COPIES {
            holders.retain(|it| !it.is_slow);
        }
        let told = || holders.iter().filter_map(|it| Some((*self.rooms.get(&it.id)?, it.weight)));
        let told_bytes = told().flat_map(|(it, _)| [it.unpinned_bytes, it.pinned_bytes]);
        let told_bytes = told_bytes.fold(0, u64::saturating_add);
        // If none has, they are all empty.
        let unit =
            told_bytes.checked_div(told().map(|it| u64::from(it.1)).sum()).unwrap_or(u64::MAX);
        let room = |it: &&Member| {
            let if_silent = unit.saturating_mul(it.weight.into());
            self.rooms.get(&it.id).map_or(if_silent, |it| it.unpinned_bytes)
        };
        let weight: u64 = holders.iter().map(|it| u64::from(it.weight)).sum();
        let usual = holders.iter().map(room).fold(0, u64::saturating_add) / weight.max(1);
        let is_cramped =
            |it: &&&Member| room(it) / u64::from(it.weight.max(1)) < usual / CRAMPED_DIVISOR;
        let known = holders.iter().filter(|it| self.rooms.contains_key(&it.id));
        let cramped = known.filter(is_cramped).map(|it| it.id).collect();
        let mut rooms = Vec::from_iter(holders.iter().map(room));
        rooms.sort_unstable();
        let without =
            |largest| rooms.iter().rev().skip(largest).copied().fold(0, u64::saturating_add);
        self.cramped = cramped;
        self.means = Means {
            machine_count: rooms.len(),
            caches_bytes: std::array::from_fn(without),
            ..self.means
        };
    }

    fn staying_holders(&self) -> impl Iterator<Item = &Member> {
        let members = self.roster.members().iter();
        members
            .filter(|it| self.roster.keeps_for_others(it.id) && !self.leaving.contains_key(&it.id))
    }

    /// A keeper that was given up for dead has missed news, and holders retell only what they
    /// still have. So it starts again from nothing.
    fn begin_generation(&mut self, generation: u64) {
        if generation > self.generation {
            self.generation = generation;
            Slot::all().for_each(|slot| self.forget_slot(slot));
            self.generations.clear();
        }
    }

    fn note_slot(&mut self, slot: Slot, now: Duration) {
        if !self.records.is_own(slot) {
            self.foreign_slots.insert(slot, now + HAND_OVER_TIME);
        }
    }

    /// What is left of a slot would be out of date if the slot came back.
    fn drop_expired_slots(&mut self, now: Duration) {
        if now < self.next_expiry {
            return;
        }
        let expired = self.foreign_slots.extract_if(.., |_, forget_at| *forget_at <= now);
        Vec::from_iter(expired).into_iter().for_each(|(slot, _)| self.forget_slot(slot));
        self.next_expiry = self.foreign_slots.values().copied().min().unwrap_or(now);
    }

    fn forget_slot(&mut self, slot: Slot) {
        self.records.find(slot.ids(), |_| true).into_iter().for_each(|id| self.cancel(id));
        self.records.forget_slot(slot);
    }

    fn track_slots(&mut self, now: Duration) {
        self.own_slot_count = 0;
        for slot in Slot::all() {
            let is_own = self.roster.keeper(slot).is_some_and(|keeper| keeper.id == self.me);
            self.own_slot_count += usize::from(is_own);
            if is_own == self.records.is_own(slot) {
                continue;
            }
            self.records.set_own(slot, is_own);
            self.note_slot(slot, now);
            if is_own {
                self.foreign_slots.remove(&slot);
                for id in self.records.find(slot.ids(), |_| true) {
                    self.schedule(id, Goal::Tidy, now + FILL_DELAY);
                }
            }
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
        let is_affected = |it: &Record| it.copies.iter().any(|it| changed.contains(&it.machine));
        for slot in Slot::all() {
            let (due, at) = match (self.stands_in(old, slot), self.stands_in(&roster, slot)) {
                (false, true) => (self.records.find(slot.ids(), |_| true), now + RETELLING_TIME),
                (true, false) if roster.keeper(slot) == old.keeper(slot) => {
                    self.forget_slot(slot);
                    continue;
                }
                _ if self.records.is_own(slot) => (self.records.find(slot.ids(), is_affected), now),
                _ => continue,
            };
            due.into_iter().for_each(|id| self.schedule(id, Goal::Repair, at));
        }
    }

    /// Drops these machines' copies, and repairs each block that lost one the office counted on.
    fn forget(&mut self, machines: &[MachineId], repair_at: Duration) {
        if machines.is_empty() {
            return;
        }
        self.generations.retain(|machine, _| !machines.contains(machine));
        self.rooms.retain(|machine, _| !machines.contains(machine));
        self.records.locator.forget_machines(machines);
        let lost = |record: &Record| {
            let holders = record.copies.iter().map(|copy| copy.machine);
            Vec::from_iter(holders.filter(|holder| machines.contains(holder)))
        };
        for id in self.records.find(.., |record| !lost(record).is_empty()) {
            for machine in self.records.get(id).map(lost).unwrap_or_default() {
                self.records.set_copy(id, machine, None, None);
            }
            self.schedule(id, Goal::Repair, repair_at);
        }
    }
}

#[cfg(test)]
mod tests;
