//! What machines tell a keeper of their copies, and what it tells them to do.

use std::ops::RangeInclusive;

use rushes_cache::{Class, Held, Stamp, Standing};
use rushes_format::{BlockId, MAX_BLOCK_BYTES, MachineId};
use rushes_office::Slot;
use serde::{Deserialize, Serialize};

use super::locator::Print;

/// Two clocks are taken to differ by a multiple of this, so a message's delay changes no block's age.
const CLOCK_STEP_SECONDS: i64 = 10 * 60;

/// Why a block is announced. When two reasons meet, the later in this list stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// A listing, a change of standing or an eviction.
    Routine,
    /// It has just arrived, or been read again.
    Read,
    /// It was just written or warmed, and colleagues may want it at once.
    Written,
    /// The sender has ended its protection, which only the store's word can make it do.
    Archived,
    /// A copy was damaged or crowded out, or the slot's keeper has gone with what it knew.
    Loss,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Announcement {
    /// The sender's.
    pub generation: u64,
    /// The keeper's, as the sender knows it.
    pub keeper_generation: u64,
    pub clock: Stamp,
    /// The sender's cache, less what is pinned.
    pub room_bytes: u64,
    pub pinned_bytes: u64,
    pub listings: Vec<Listing>,
    pub copies: Vec<Entry>,
}

/// All that the sender has in a part of a slot. Those that may need upkeep have entries too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub slot: Slot,
    pub range: RangeInclusive<Print>,
    pub held: Vec<Print>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub struct Entry {
    pub id: BlockId,
    pub held: Option<Held>,
    pub cause: Cause,
}

/// With no names: the cause, then its class, whether it is protected, its length and its last use.
type Packed = (BlockId, u8, Option<(u8, bool, u32, Stamp)>);

impl From<Entry> for Packed {
    fn from(Entry { id, held, cause }: Entry) -> Self {
        let pack = |Held { standing, length, used }| {
            (standing.class as u8, standing.protected, length, used)
        };
        (id, cause as u8, held.map(pack))
    }
}

impl From<Packed> for Entry {
    fn from((id, cause, held): Packed) -> Self {
        let held = held.map(|(class, protected, length, used)| {
            let length = length.min(MAX_BLOCK_BYTES as u32);
            Held { standing: Standing { class: class.into(), protected }, length, used }
        });
        let mut causes = [Cause::Read, Cause::Written, Cause::Archived, Cause::Loss].into_iter();
        Self { id, held, cause: causes.find(|it| *it as u8 == cause).unwrap_or(Cause::Routine) }
    }
}

/// Tells a machine to hold a block, copying it over the LAN if it has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub id: BlockId,
    /// An order sets the class, and may protect. Only the store's word ever ends protection.
    pub standing: Standing,
    /// In the order to try them.
    pub sources: Vec<MachineId>,
    /// 0 if it is not known.
    pub length: u32,
    /// The block's last use anywhere in the office.
    pub used: Stamp,
    pub clock: Stamp,
}

impl Order {
    /// For a block that is being saved.
    pub fn to_protect(id: BlockId, class: Class, sources: Vec<MachineId>, clock: Stamp) -> Self {
        let standing = Standing { class, protected: true };
        Self { id, standing, sources, length: 0, used: clock, clock }
    }

    /// With its times as the holder's clock would show them.
    pub fn by_clock(self, clock: Stamp) -> Self {
        Self { used: translate(self.used, self.clock, clock), clock, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Held,
    /// The machine has no room.
    Declined,
    /// It is shutting down.
    Leaving,
    /// It did not answer, or no source gave it the block.
    Failed,
}

/// A time by the sender's clock, as the receiver's would have shown it.
pub(super) fn translate(time: Stamp, sender: Stamp, receiver: Stamp) -> Stamp {
    let ahead = i64::from(receiver.0) - i64::from(sender.0) + CLOCK_STEP_SECONDS / 2;
    let time = i64::from(time.0) + ahead - ahead.rem_euclid(CLOCK_STEP_SECONDS);
    Stamp(time.clamp(0, receiver.0.into()) as u32)
}
