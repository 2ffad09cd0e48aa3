//! Who has each block of a keeper's slots, in four bytes a copy.
//!
//! It is all that a read needs of the directory, so it has a lock of its own, which is held only
//! briefly. About one block in 6,000 of the largest office shares its print with another. A reader
//! is then named a machine that lacks it, and asks again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use rushes_format::{BlockId, MachineId};
use rushes_office::Slot;

/// 256 MiB. Copies beyond it are still found on their slot's holders.
const MAX_COPIES: usize = 1 << 26;
/// A full list grows by one part in this many.
const GROWTH_DIVISOR: usize = 8;

/// The 32 bits of an id that follow its slot.
pub type Print = u32;
/// Of an id's first 64.
const BITS_AFTER_PRINT: u32 = 20;

fn head(id: BlockId) -> u64 {
    u64::from_be_bytes(*id.0.first_chunk().expect("an id is longer"))
}

pub fn print(id: BlockId) -> Print {
    (head(id) >> BITS_AFTER_PRINT) as Print
}

/// The ids of a slot that have these prints.
pub fn ids(slot: Slot, prints: RangeInclusive<Print>) -> RangeInclusive<BlockId> {
    let with = |mut id: BlockId, new: Print| {
        let head = head(id) ^ u64::from(print(id) ^ new) << BITS_AFTER_PRINT;
        id.0[..8].copy_from_slice(&head.to_be_bytes());
        id
    };
    with(*slot.ids().start(), *prints.start())..=with(*slot.ids().end(), *prints.end())
}

/// Cheap to clone.
#[derive(Clone, Default)]
pub struct Locator(Arc<Mutex<Lists>>);

#[derive(Default)]
struct Lists {
    /// Each in order, with no repeats.
    prints: BTreeMap<(Slot, MachineId), Vec<Print>>,
    copy_count: usize,
}

fn whole(slot: Slot) -> RangeInclusive<(Slot, MachineId)> {
    (slot, MachineId(0))..=(slot, MachineId(u64::MAX))
}

impl Locator {
    pub fn holders(&self, id: BlockId) -> Vec<MachineId> {
        let lists = self.0.lock();
        let lists = lists.prints.range(whole(Slot::of(id)));
        lists.filter(|it| it.1.binary_search(&print(id)).is_ok()).map(|it| it.0.1).collect()
    }

    pub(super) fn set(&self, id: BlockId, machine: MachineId, has_it: bool) {
        let held = has_it.then_some(print(id));
        self.replace(Slot::of(id), machine, print(id)..=print(id), held.as_slice());
    }

    /// Of the prints in `range`, the machine has those that are `held` and no others.
    pub(super) fn replace(
        &self,
        slot: Slot,
        machine: MachineId,
        range: RangeInclusive<Print>,
        held: &[Print],
    ) {
        let is_sound = held.is_sorted_by(|a, b| a < b) && held.iter().all(|it| range.contains(it));
        if range.is_empty() || !is_sound {
            return;
        }
        let Lists { prints, copy_count } = &mut *self.0.lock();
        let list = prints.entry((slot, machine)).or_default();
        let old = list.partition_point(|it| it < range.start())
            ..list.partition_point(|it| it <= range.end());
        *copy_count -= old.len();
        let held = &held[..held.len().min(MAX_COPIES - *copy_count)];
        *copy_count += held.len();
        let growth = held.len().saturating_sub(old.len());
        if list.len() + growth > list.capacity() {
            list.reserve_exact(growth.max(list.len() / GROWTH_DIVISOR));
        }
        list.splice(old, held.iter().copied());
        if list.is_empty() {
            prints.remove(&(slot, machine));
        }
    }

    pub(super) fn forget_slot(&self, slot: Slot) {
        self.forget_in(slot, |_| true);
    }

    pub(super) fn forget_machines(&self, machines: &[MachineId]) {
        Slot::all().for_each(|slot| self.forget_in(slot, |machine| machines.contains(machine)));
    }

    fn forget_in(&self, slot: Slot, is_gone: impl Fn(&MachineId) -> bool) {
        let Lists { prints, copy_count } = &mut *self.0.lock();
        let gone = prints.extract_if(whole(slot), |(_, machine), _| is_gone(machine));
        *copy_count -= gone.map(|(_, list)| list.len()).sum::<usize>();
    }
}
