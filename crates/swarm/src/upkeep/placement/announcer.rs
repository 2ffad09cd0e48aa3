//! What a machine still has to tell each keeper about its copies.
//!
//! A keeper forgets only when its generation changes, and forgets a machine only when that
//! machine's does. So an announcement that was acknowledged is repeated only after a roster change.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rushes_cache::Standing;
use rushes_format::{BlockId, MachineId};
use rushes_office::{Member, Roster, Slot};
use serde::{Deserialize, Serialize};

/// An announcement takes no further slot once it has this many entries.
const FULL_ANNOUNCEMENT: usize = 4096;

/// For this long after a slot changes hands, its old keeper still answers for losses in it: the
/// newcomer never heard from a holder that had just died.
pub(super) const HAND_OVER_TIME: Duration = Duration::from_secs(10);

/// Why a block is announced. When two reasons meet, the later in this list stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// A listing, a change of standing or an eviction: never a reason to copy an archived block.
    Routine,
    /// It was just read, so it is in the working set.
    Read,
    /// It was just written or warmed, and colleagues may want it at once.
    Written,
    /// A copy was damaged, or the slot's keeper has gone with what it knew.
    Loss,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    /// The sender's.
    pub generation: u64,
    /// The keeper's, as the sender knows it.
    pub keeper_generation: u64,
    /// Slots of which `copies` lists all that the sender has.
    pub whole_slots: Vec<Slot>,
    pub copies: Vec<(BlockId, Option<Standing>, Cause)>,
}

#[derive(Default)]
struct Untold {
    whole: Option<Cause>,
    blocks: BTreeMap<BlockId, Cause>,
}

/// After any `handle_*` call, call [`Self::poll_announcements`], and answer each with
/// [`Self::handle_outcome`].
pub struct Announcer {
    me: MachineId,
    roster: Arc<Roster>,
    untold: BTreeMap<Slot, Untold>,
    /// Slots whose keeper is suspected. Its stand-in is told once, and the keeper still hears all.
    untold_to_stand_ins: BTreeSet<Slot>,
    /// Slots in which this machine has had a copy. An earlier keeper may still count it.
    ever_told: BTreeSet<Slot>,
    /// Keepers that lately lost a slot to a newcomer, and when.
    displaced: Vec<(Slot, Member, Duration)>,
    /// One announcement at a time goes to each keeper, so they arrive in order.
    awaited: BTreeSet<MachineId>,
}

impl Announcer {
    pub fn new(me: MachineId, roster: Arc<Roster>) -> Self {
        let mut announcer = Self {
            me,
            roster,
            untold: BTreeMap::new(),
            untold_to_stand_ins: BTreeSet::new(),
            ever_told: BTreeSet::new(),
            displaced: Vec::new(),
            awaited: BTreeSet::new(),
        };
        announcer.handle_refresh();
        announcer
    }

    pub fn handle_change(&mut self, id: BlockId, cause: Cause) {
        let untold = self.untold.entry(Slot::of(id)).or_default().blocks.entry(id).or_insert(cause);
        *untold = cause.max(*untold);
    }

    /// Tells everything again.
    pub fn handle_refresh(&mut self) {
        Slot::all().for_each(|slot| self.retell(slot, Cause::Routine));
    }

    pub fn handle_roster(&mut self, roster: Arc<Roster>, now: Duration) {
        let old = std::mem::replace(&mut self.roster, roster.clone());
        if old.member(self.me) != roster.member(self.me) {
            self.handle_refresh();
        }
        self.displaced.retain(|(_, _, since)| now < *since + HAND_OVER_TIME);
        for slot in Slot::all().filter(|&slot| old.keeper(slot) != roster.keeper(slot)) {
            self.retell(slot, Cause::Routine);
            let was = old.keeper(slot).filter(|was| was.id != self.me);
            self.displaced.extend(was.map(|was| (slot, *was, now)));
        }
        let has_new_stand_in = |&slot: &Slot| old.stand_in(slot) != roster.stand_in(slot);
        self.untold_to_stand_ins.extend(Slot::all().filter(has_new_stand_in));
        // A newcomer may take a slot from a keeper that is dead already, but not yet found so.
        let gone = self.displaced.extract_if(.., |(_, was, _)| roster.member(was.id) != Some(was));
        for (slot, _, _) in gone.collect::<Vec<_>>() {
            self.retell(slot, Cause::Loss);
        }
    }

    /// `held` lists this machine's copies in a range of ids, as they are now.
    pub fn poll_announcements(
        &mut self,
        held: impl Fn(RangeInclusive<BlockId>) -> Vec<(BlockId, Standing)>,
    ) -> Vec<(Member, Announcement)> {
        let generation = self.roster.member(self.me).map_or(0, |me| me.generation);
        let mut outgoing: BTreeMap<MachineId, (Member, Announcement)> = BTreeMap::new();
        // Says whether the slot is still untold.
        let mut tell = |keeper: Option<&Member>, slot, untold: &mut Untold| {
            let Some(keeper) = keeper else { return false };
            let is_full =
                |(_, so_far): &(Member, Announcement)| so_far.copies.len() >= FULL_ANNOUNCEMENT;
            if self.awaited.contains(&keeper.id) || outgoing.get(&keeper.id).is_some_and(is_full) {
                return true;
            }
            let copies = untold.entries(slot, &held);
            // Saying of every empty slot that it is would cost a connection to every keeper.
            if !copies.is_empty() || self.ever_told.contains(&slot) {
                self.ever_told.insert(slot);
                let empty = Announcement {
                    generation,
                    keeper_generation: keeper.generation,
                    whole_slots: Vec::new(),
                    copies: Vec::new(),
                };
                let (_, announcement) = outgoing.entry(keeper.id).or_insert((*keeper, empty));
                announcement.whole_slots.extend(untold.whole.map(|_| slot));
                announcement.copies.extend(copies);
            }
            false
        };
        self.untold.retain(|&slot, untold| tell(self.roster.keeper(slot), slot, untold));
        self.untold_to_stand_ins.retain(|&slot| {
            let mut listing = Untold { whole: Some(Cause::Routine), ..Untold::default() };
            tell(self.roster.stand_in(slot), slot, &mut listing)
        });
        self.awaited.extend(outgoing.keys());
        outgoing.into_values().collect()
    }

    /// `undelivered` is the announcement, if the keeper did not acknowledge it.
    pub fn handle_outcome(&mut self, keeper: MachineId, undelivered: Option<Announcement>) {
        self.awaited.remove(&keeper);
        if let Some(Announcement { whole_slots, copies, .. }) = undelivered {
            whole_slots.into_iter().for_each(|slot| self.retell(slot, Cause::Routine));
            copies.into_iter().for_each(|(id, _, cause)| self.handle_change(id, cause));
        }
    }

    fn retell(&mut self, slot: Slot, cause: Cause) {
        let whole = &mut self.untold.entry(slot).or_default().whole;
        *whole = Some(cause).max(*whole);
    }
}

impl Untold {
    fn entries(
        &mut self,
        slot: Slot,
        held: impl Fn(RangeInclusive<BlockId>) -> Vec<(BlockId, Standing)>,
    ) -> Vec<(BlockId, Option<Standing>, Cause)> {
        let mut entries = Vec::new();
        if let Some(for_all) = self.whole {
            for (id, standing) in held(slot.ids()) {
                let cause = self.blocks.remove(&id).map_or(for_all, |own| own.max(for_all));
                entries.push((id, Some(standing), cause));
            }
        }
        let standing = |id| held(id..=id).pop().map(|(_, standing)| standing);
        entries.extend(self.blocks.iter().map(|(&id, &cause)| (id, standing(id), cause)));
        entries
    }
}
