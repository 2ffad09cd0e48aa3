//! What a machine still has to tell each keeper about its copies.
//!
//! A keeper forgets only when its generation changes, and forgets a machine only when that
//! machine's does. So an announcement that was acknowledged is repeated only after a roster change.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rushes_cache::{Class, Held, Stamp, WORKING_SET_AGE};
use rushes_format::{BlockId, MachineId};
use rushes_office::{Member, Roster, Slot};

use super::locator::{self, Print, print};
use super::news::{Announcement, Cause, Entry, Listing};
use super::working_set::TODAY;

/// An announcement takes no further slot or page once it has this many entries.
const FULL_ANNOUNCEMENT: usize = 4096;
/// The cache is asked for this many copies at a time, since reads wait meanwhile.
const PAGE_COPIES: usize = 2048;
/// One poll begins no page after it has listed this many, which takes a few milliseconds.
const LISTED_PER_POLL: usize = 16 * PAGE_COPIES;

/// For this long after a slot changes hands, its old keeper still answers for losses in it: the
/// newcomer never heard from a holder that had just died.
pub(super) const HAND_OVER_TIME: Duration = Duration::from_secs(10);

/// A machine's cache, as it is now.
pub struct Holdings<F> {
    /// Lists the copies in a range of ids, in order, up to a limit.
    pub held_in: F,
    pub room_bytes: u64,
    pub pinned_bytes: u64,
    pub clock: Stamp,
}

#[derive(Default)]
struct Untold {
    /// The slot is to be listed from here on.
    rest: Option<(Print, Cause)>,
    blocks: BTreeMap<BlockId, Cause>,
}

/// After any `handle_*` call, call [`Self::poll_announcements`], and answer each with
/// [`Self::handle_outcome`].
pub struct Announcer {
    me: MachineId,
    roster: Arc<Roster>,
    untold: BTreeMap<Slot, Untold>,
    /// Slots whose keeper is suspected. Its stand-in is told once, and the keeper still hears all.
    untold_to_stand_ins: BTreeMap<Slot, Untold>,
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
            untold_to_stand_ins: BTreeMap::new(),
            ever_told: BTreeSet::new(),
            displaced: Vec::new(),
            awaited: BTreeSet::new(),
        };
        announcer.handle_refresh();
        announcer
    }

    /// Those that may be counting on this machine.
    pub fn keepers(&self) -> BTreeSet<MachineId> {
        self.ever_told.iter().filter_map(|&slot| Some(self.roster.keeper(slot)?.id)).collect()
    }

    /// Whether its keepers have heard all that it has to tell.
    pub fn is_done(&self) -> bool {
        self.untold.is_empty() && self.awaited.is_empty()
    }

    pub fn handle_change(&mut self, id: BlockId, cause: Cause) {
        let untold = self.untold.entry(Slot::of(id)).or_default().blocks.entry(id).or_insert(cause);
        *untold = cause.max(*untold);
    }

    /// Tells everything again.
    pub fn handle_refresh(&mut self) {
        Slot::all().for_each(|slot| self.retell(slot, 0, Cause::Routine));
    }

    pub fn handle_roster(&mut self, roster: Arc<Roster>, now: Duration) {
        let old = std::mem::replace(&mut self.roster, roster.clone());
        if old.member(self.me) != roster.member(self.me) {
            self.handle_refresh();
        }
        self.displaced.retain(|(_, _, since)| now < *since + HAND_OVER_TIME);
        for slot in Slot::all().filter(|&slot| old.keeper(slot) != roster.keeper(slot)) {
            self.retell(slot, 0, Cause::Routine);
            let was = old.keeper(slot).filter(|was| was.id != self.me);
            self.displaced.extend(was.map(|was| (slot, *was, now)));
        }
        for slot in Slot::all().filter(|&slot| old.stand_in(slot) != roster.stand_in(slot)) {
            self.untold_to_stand_ins.entry(slot).or_default().rest = Some((0, Cause::Routine));
        }
        // A newcomer may take a slot from a keeper that is dead already, but not yet found so.
        let gone = self.displaced.extract_if(.., |(_, was, _)| roster.member(was.id) != Some(was));
        for (slot, _, _) in gone.collect::<Vec<_>>() {
            self.retell(slot, 0, Cause::Loss);
        }
    }

    pub fn poll_announcements(
        &mut self,
        holdings: Holdings<impl Fn(RangeInclusive<BlockId>, usize) -> Vec<(BlockId, Held)>>,
    ) -> Vec<(Member, Announcement)> {
        let generation = self.roster.member(self.me).map_or(0, |me| me.generation);
        let mut outgoing: BTreeMap<MachineId, (Member, Announcement)> = BTreeMap::new();
        let mut listed_count = 0;
        // Says whether the slot is still untold.
        let mut tell = |keeper: Option<&Member>, slot, untold: &mut Untold| {
            let Some(keeper) = keeper else { return false };
            if self.awaited.contains(&keeper.id) {
                return true;
            }
            let (_, news) = outgoing.entry(keeper.id).or_insert((*keeper, Announcement::default()));
            while news.copies.len() < FULL_ANNOUNCEMENT {
                if let Some((id, cause)) = untold.blocks.pop_first() {
                    let held = (holdings.held_in)(id..=id, 1).pop().map(|(_, held)| held);
                    news.copies.push(Entry { id, held, cause });
                } else if let Some((from, cause)) = untold.rest
                    && listed_count < LISTED_PER_POLL
                {
                    let (listing, entries) = holdings.page(slot, from, cause);
                    untold.rest = listing.range.end().checked_add(1).map(|next| (next, cause));
                    // Saying of every empty slot that it is would cost a connection to every keeper.
                    if listing.held.is_empty() && !self.ever_told.contains(&slot) {
                        break;
                    }
                    listed_count += listing.held.len();
                    news.listings.push(listing);
                    news.copies.extend(entries);
                } else {
                    break;
                }
                self.ever_told.insert(slot);
            }
            untold.rest.is_some() || !untold.blocks.is_empty()
        };
        let roster = &self.roster;
        self.untold_to_stand_ins.retain(|&slot, untold| tell(roster.stand_in(slot), slot, untold));
        self.untold.retain(|&slot, untold| tell(roster.keeper(slot), slot, untold));
        outgoing.retain(|_, (_, news)| !news.listings.is_empty() || !news.copies.is_empty());
        for (keeper, news) in outgoing.values_mut() {
            (news.generation, news.keeper_generation) = (generation, keeper.generation);
            (news.clock, news.room_bytes) = (holdings.clock, holdings.room_bytes);
            news.pinned_bytes = holdings.pinned_bytes;
            self.awaited.insert(keeper.id);
        }
        outgoing.into_values().collect()
    }

    /// `undelivered` is the announcement, if the keeper did not acknowledge it.
    pub fn handle_outcome(&mut self, keeper: MachineId, undelivered: Option<Announcement>) {
        self.awaited.remove(&keeper);
        if let Some(Announcement { listings, copies, .. }) = undelivered {
            listings.iter().for_each(|it| self.retell(it.slot, *it.range.start(), Cause::Routine));
            copies.iter().for_each(|entry| self.handle_change(entry.id, entry.cause));
        }
    }

    fn retell(&mut self, slot: Slot, from: Print, cause: Cause) {
        let rest = self.untold.entry(slot).or_default().rest.get_or_insert((from, cause));
        *rest = (from.min(rest.0), cause.max(rest.1));
    }
}

impl<F: Fn(RangeInclusive<BlockId>, usize) -> Vec<(BlockId, Held)>> Holdings<F> {
    fn page(&self, slot: Slot, from: Print, cause: Cause) -> (Listing, Vec<Entry>) {
        let mut copies = (self.held_in)(locator::ids(slot, from..=Print::MAX), PAGE_COPIES);
        let cut = copies.get(PAGE_COPIES - 1).map(|(id, _)| print(*id));
        if let Some(last) = cut {
            copies.retain(|(id, _)| print(*id) < last);
            copies.extend((self.held_in)(locator::ids(slot, last..=last), usize::MAX));
        }
        let mut held = Vec::from_iter(copies.iter().map(|(id, _)| print(*id)));
        held.dedup();
        copies.retain(|(_, Held { standing, used, .. })| {
            let age = if standing.class > Class::Read { WORKING_SET_AGE } else { TODAY };
            standing.protected || self.clock.since(*used) <= age
        });
        let entries = copies.into_iter().map(|(id, held)| Entry { id, held: Some(held), cause });
        (Listing { slot, range: from..=cut.unwrap_or(Print::MAX), held }, entries.collect())
    }
}
