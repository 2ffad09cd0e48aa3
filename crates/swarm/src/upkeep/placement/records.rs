//! What a keeper knows of the blocks that may need upkeep: those used lately, and the unarchived.
//!
//! Every change goes through here, so that the working set and the counts follow it.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use rushes_cache::{Class, Held, Stamp, Standing, WORKING_SET_AGE};
use rushes_format::{BlockId, MachineId};
use rushes_office::{SLOT_COUNT, Slot};

use super::OFFICE_COPIES;
use super::locator::Locator;
use super::news::Cause;
use super::working_set::{Means, WorkingSet};

/// Only unarchived blocks can come near it.
const MAX_RECORDS: usize = 8_000_000;

/// Reads this close together are one use, or a long sequence would be copied again for each latecomer.
const ONE_USE_TIME: Duration = Duration::from_secs(10 * 60);

/// One that is kept for the office, or protected. Only the [`Locator`] knows of the others.
#[derive(Clone, Copy)]
pub(super) struct Copy {
    pub machine: MachineId,
    pub standing: Standing,
    pub used: Stamp,
}

#[derive(Default)]
pub(super) struct Record {
    /// Oldest first.
    pub copies: Vec<Copy>,
    /// By anyone in the office.
    pub used: Stamp,
    pub length: u32,
    /// A job has ended short, for want of machines or of room.
    pub is_owed: bool,
    /// A copy has gone for want of room. It is not made again before a use, a loss or a join.
    pub is_thinned: bool,
    is_archived: bool,
    /// The number of copies under which it is counted, or 0 if it is not.
    counted: u8,
}

impl Record {
    pub fn is_unarchived(&self) -> bool {
        !self.is_archived && self.is_protected()
    }

    pub fn is_protected(&self) -> bool {
        self.copies.iter().any(|copy| copy.standing.protected)
    }

    pub fn copy_on(&self, machine: MachineId) -> Option<&Copy> {
        self.copies.iter().find(|copy| copy.machine == machine)
    }
}

pub(super) struct Records {
    records: BTreeMap<BlockId, Record>,
    pub locator: Locator,
    pub working_set: WorkingSet,
    pub clock: Stamp,
    /// By slot. Only these are counted, or the office's total would have some blocks twice.
    is_own: Vec<bool>,
    /// Of the blocks that deserve every copy, those that have one, two, and three or more.
    pub blocks_by_copies: [u64; OFFICE_COPIES],
    pub bytes: u64,
}

impl Records {
    pub fn new() -> Self {
        let (records, locator, clock, blocks_by_copies) = Default::default();
        let (working_set, is_own) = (WorkingSet::new(), vec![false; SLOT_COUNT]);
        Self { records, locator, working_set, clock, is_own, blocks_by_copies, bytes: 0 }
    }

    pub fn get(&self, id: BlockId) -> Option<&Record> {
        self.records.get(&id)
    }

    pub fn find(
        &self,
        ids: impl RangeBounds<BlockId>,
        is_wanted: impl Fn(&Record) -> bool,
    ) -> Vec<BlockId> {
        self.records.range(ids).filter(|it| is_wanted(it.1)).map(|(id, _)| *id).collect()
    }

    pub fn is_own(&self, slot: Slot) -> bool {
        self.is_own[slot.index()]
    }

    pub fn set_own(&mut self, slot: Slot, is_own: bool) {
        self.is_own[slot.index()] = is_own;
        for id in self.find(slot.ids(), |_| true) {
            self.give_room(id);
            self.review(id);
        }
    }

    pub fn set_owed(&mut self, id: BlockId) {
        self.records.entry(id).and_modify(|record| record.is_owed = true);
    }

    pub fn forget_thinning(&mut self, ids: impl RangeBounds<BlockId>) {
        self.records.range_mut(ids).for_each(|(_, record)| record.is_thinned = false);
    }

    /// `cause` is `None` unless the holder has announced this itself.
    pub fn set_copy(
        &mut self,
        id: BlockId,
        machine: MachineId,
        held: Option<Held>,
        cause: Option<Cause>,
    ) {
        self.locator.set(id, machine, held.is_some());
        held.inspect(|held| self.note_use(id, held, cause));
        let Some(record) = self.records.get_mut(&id) else { return };
        let place = record.copies.iter().position(|copy| copy.machine == machine);
        // It may have been protected again since it was let go.
        record.is_archived |=
            cause == Some(Cause::Archived) && held.is_none_or(|held| !held.standing.protected);
        let new = held.filter(|held| held.standing != Class::Read.into());
        let new = new.map(|Held { standing, used, .. }| Copy { machine, standing, used });
        match (place, new) {
            (Some(at), Some(new)) => record.copies[at] = new,
            (Some(at), None) => {
                record.copies.remove(at);
                record.is_thinned |= match held {
                    Some(_) => self.working_set.copies_wanted((record.used, id)) < OFFICE_COPIES,
                    // An eviction may share a batch, and so a cause, with the copy's arrival.
                    None => cause.is_some_and(|cause| cause != Cause::Loss),
                };
            }
            (None, new) => record.copies.extend(new),
        }
        self.review(id);
    }

    pub fn forget_slot(&mut self, slot: Slot) {
        self.locator.forget_slot(slot);
        self.records.range_mut(slot.ids()).for_each(|(_, record)| record.copies.clear());
        self.find(slot.ids(), |_| true).into_iter().for_each(|id| self.review(id));
    }

    /// Returns the blocks that may now deserve more copies, or fewer.
    pub fn settle(&mut self, means: Means, share: f64) -> Vec<BlockId> {
        let passed = self.working_set.settle(means, share, self.clock);
        passed.iter().for_each(|&id| self.review(id));
        passed
    }

    fn note_use(&mut self, id: BlockId, held: &Held, cause: Option<Cause>) {
        let matters = held.standing.protected || self.clock.since(held.used) <= WORKING_SET_AGE;
        let is_news = match self.records.get(&id) {
            Some(record) if matches!(cause, Some(Cause::Written | Cause::Archived)) => {
                record.used < held.used
            }
            Some(record) => held.used.since(record.used) > ONE_USE_TIME,
            None => matters && self.records.len() < MAX_RECORDS,
        };
        if is_news {
            let record = self.records.entry(id).or_default();
            self.working_set.remove((record.used, id));
            (record.used, record.length) = (held.used, held.length);
            self.give_room(id);
        }
    }

    /// A block of another keeper's slot takes none, and is judged by the ages of this one's.
    fn give_room(&mut self, id: BlockId) {
        let Record { used, length, .. } = self.records[&id];
        self.working_set.remove((used, id));
        self.working_set.insert((used, id), if self.is_own(Slot::of(id)) { length } else { 0 });
    }

    /// Counts a record afresh, and drops it if nothing more will be done for it.
    fn review(&mut self, id: BlockId) {
        let Some(record) = self.records.get_mut(&id) else { return };
        if let Some(column) = std::mem::take(&mut record.counted).checked_sub(1) {
            self.blocks_by_copies[usize::from(column)] -= 1;
            self.bytes -= u64::from(record.length);
        }
        let key = (record.used, id);
        let is_held = !record.copies.is_empty() || !self.locator.holders(id).is_empty();
        if !is_held || !record.is_protected() && !self.working_set.remembers(key) {
            self.working_set.remove(key);
            self.records.remove(&id);
        } else if self.is_own[Slot::of(id).index()]
            && self.working_set.copies_wanted(key) == OFFICE_COPIES
        {
            record.counted = record.copies.len().clamp(1, OFFICE_COPIES) as u8;
            self.blocks_by_copies[usize::from(record.counted) - 1] += 1;
            self.bytes += u64::from(record.length);
        }
    }
}
