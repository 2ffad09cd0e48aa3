//! Times an office's repairs from its disks. Every machine follows the same sample of new blocks.
//!
//! Only copies kept for the office count. One is lost from just before its workstation leaves, and
//! gained at the end of the listing that sees it, so a repair may seem one listing longer than it was.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use parking_lot::Mutex;
use rushes_cache::Class;
use rushes_cache::inspection::copies_in;

use super::desk::Desk;
use super::record::{Cause, Clock, CopyChange};
use crate::studio::aged;

const COPIES: i32 = 3;
const LISTING_SECONDS: f32 = 0.5;
const BLOCKS_PER_SAMPLE: u64 = 64;

pub struct Copies {
    clock: Clock,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    away: BTreeSet<String>,
    kept: HashMap<String, BTreeSet<u64>>,
    changes: Vec<CopyChange>,
}

impl State {
    fn set(&mut self, desk: &str, blocks: BTreeSet<u64>, time: f32, loss: Cause) {
        let old = self.kept.entry(desk.to_owned()).or_default();
        self.changes.extend(old.difference(&blocks).map(|id| CopyChange(time, *id, loss)));
        self.changes.extend(blocks.difference(old).map(|id| CopyChange(time, *id, Cause::Gained)));
        *old = blocks;
    }
}

impl Copies {
    pub fn new(clock: Clock) -> Copies {
        Copies { clock, state: Mutex::default() }
    }

    pub fn watch(&self, desks: &[Desk], linger: f32) {
        self.clock.sleep_until(0.0);
        while self.clock.now() < self.clock.end() + linger {
            let began = self.clock.now();
            for desk in desks {
                let kept = copies_in(&desk.data().join("cache")).into_iter().filter(|copy| {
                    copy.held.standing != Class::Read.into()
                        && u64::from(copy.held.length) != aged::BLOCK_BYTES
                });
                let ids =
                    kept.filter_map(|it| it.id.0.last_chunk().copied().map(u64::from_le_bytes));
                let sample = ids.filter(|id| id.is_multiple_of(BLOCKS_PER_SAMPLE)).collect();
                let mut state = self.state.lock();
                if !state.away.contains(&desk.name) {
                    state.set(&desk.name, sample, self.clock.now(), Cause::Dropped);
                }
            }
            self.clock.sleep_until(began + LISTING_SECONDS);
        }
    }

    /// Returns the time.
    pub fn handle_departure(&self, desk: &str) -> f32 {
        let (mut state, now) = (self.state.lock(), self.clock.now());
        state.away.insert(desk.to_owned());
        state.set(desk, BTreeSet::new(), now, Cause::Departed);
        now
    }

    pub fn handle_return(&self, desk: &str) {
        self.state.lock().away.remove(desk);
    }

    pub fn into_changes(self) -> Vec<CopyChange> {
        self.state.into_inner().changes
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct Repairs {
    pub blocks: usize,
    /// From a block's first copy to its third.
    pub first_seconds: Vec<f32>,
    /// From a departure that left two copies, until there were three.
    pub seconds: Vec<f32>,
    pub never_repaired: usize,
    pub lost_every_copy: usize,
    pub short_at_the_end: usize,
}

/// From the changes of all one office's machines.
pub fn repairs(mut changes: Vec<CopyChange>) -> Repairs {
    #[derive(Default)]
    struct Block {
        copies: i32,
        new_since: Option<f32>,
        short_since: Option<f32>,
    }
    changes.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (mut blocks, mut repairs) = (BTreeMap::new(), Repairs::default());
    for CopyChange(time, id, cause) in changes {
        let block = blocks.entry(id).or_insert(Block { new_since: Some(time), ..Block::default() });
        block.copies += if cause == Cause::Gained { 1 } else { -1 };
        if block.copies >= COPIES {
            repairs.first_seconds.extend(block.new_since.take().map(|since| time - since));
            repairs.seconds.extend(block.short_since.take().map(|since| time - since));
        } else if cause == Cause::Departed {
            block.short_since = block.short_since.or((block.copies == COPIES - 1).then_some(time));
            repairs.lost_every_copy += usize::from(block.copies == 0);
        }
    }
    Repairs {
        blocks: blocks.len(),
        never_repaired: blocks.values().filter(|block| block.short_since.is_some()).count(),
        short_at_the_end: blocks.values().filter(|block| block.copies < COPIES).count(),
        ..repairs
    }
}

#[cfg(test)]
mod tests {
    use super::Cause::*;
    use super::*;

    #[test]
    fn a_repair_counts_from_the_first_departure_that_leaves_a_block_short() {
        let made = [(1.0, Gained), (2.0, Gained), (3.0, Gained), (4.0, Gained), (5.0, Departed)];
        let mended = [(10.0, Departed), (11.0, Departed), (12.0, Gained), (14.0, Gained)];
        let story = made.into_iter().chain(mended).chain([(20.0, Departed)]);
        let found = repairs(story.rev().map(|(time, cause)| CopyChange(time, 7, cause)).collect());
        assert_eq!((found.first_seconds, found.seconds), (vec![2.0], vec![4.0]));
        assert_eq!((found.never_repaired, found.lost_every_copy), (1, 0));
    }
}
