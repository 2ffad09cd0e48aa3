//! Which machines are in the office, and how they rank for each slot. Pure.
//!
//! Ranking is weighted rendezvous hashing: machines that agree on the members agree on every
//! ranking, and a join or a departure disturbs only the slots where that machine ranks high.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use rushes_format::{BlockId, DiskId, MachineId};
use serde::{Deserialize, Serialize};

use crate::Switch;

pub const SLOT_COUNT: usize = 4096;

/// How far down each slot's ranking is known: its holders, and stand-ins for full or silent ones.
pub const RANKED_COUNT: usize = 8;

/// Members are numbered with 16 bits. Any beyond this many are left out.
pub const MAX_MEMBERS: usize = 16_384;

/// A slow machine is then hardly ever a keeper, and holds copies only where the office is too small
/// to do without it.
const SLOW_SHARE_DIVISOR: f64 = 1024.0;

/// A share of all block ids: those with the same first 12 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u16")]
pub struct Slot(u16);

impl Slot {
    pub fn of(id: BlockId) -> Self {
        Self(u16::from_be_bytes([id.0[0], id.0[1]]) >> 4)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..SLOT_COUNT as u16).map(Self)
    }

    pub fn index(self) -> usize {
        usize::from(self.0)
    }

    pub fn ids(self) -> RangeInclusive<BlockId> {
        let (mut first, mut last) = ([0; 32], [0xff; 32]);
        first[..2].copy_from_slice(&(self.0 << 4).to_be_bytes());
        last[..2].copy_from_slice(&(self.0 << 4 | 0xf).to_be_bytes());
        BlockId(first)..=BlockId(last)
    }
}

/// Any number from a peer names a real slot.
impl From<u16> for Slot {
    fn from(number: u16) -> Self {
        Self(number % SLOT_COUNT as u16)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: MachineId,
    /// Its peer port (TCP) and its gossip port (UDP).
    pub address: SocketAddr,
    /// Its share of the office's copies. At 0 it keeps nothing for others.
    pub weight: u32,
    /// Stands for all the disks of its computer, so members that would be lost together have the same.
    pub disk: DiskId,
    /// Rises when it restarts, or returns after being given up for dead. Whatever others told it,
    /// or it told them, must then be told again.
    pub generation: u64,
    /// Its port is far slower than the office's others, so it keeps few slots and serves last.
    pub is_slow: bool,
    /// The switch that its operator named, if any.
    pub switch: Option<Switch>,
}

impl Member {
    /// Containers have their own networks, but may be reached at their computer's address.
    fn public_address(&self) -> Option<IpAddr> {
        let ip = self.address.ip();
        (!ip.is_loopback() && !ip.is_unspecified() && !crate::is_simulated(self.disk)).then_some(ip)
    }

    fn share(&self) -> f64 {
        f64::from(self.weight) / if self.is_slow { SLOW_SHARE_DIVISOR } else { 1.0 }
    }
}

/// The weight of a machine whose operator chose none: its cache, in units of 64 MiB.
pub fn weight_for_cache(capacity_bytes: u64) -> u32 {
    u32::try_from(capacity_bytes.div_ceil(64 << 20)).unwrap_or(u32::MAX)
}

/// Positions in `members`, best first, padded with `NOBODY`.
type Ranking = [u16; RANKED_COUNT];
const NOBODY: u16 = u16::MAX;

/// One moment's view of the office, this machine included.
#[derive(Clone, Debug)]
pub struct Roster {
    members: Vec<Member>,
    rankings: Vec<Ranking>,
    suspects: BTreeSet<MachineId>,
    far_count: usize,
    /// Members that share a computer with another, which alone keeps copies for the office.
    lodgers: BTreeMap<MachineId, MachineId>,
    /// The positions of the holders that keep copies for others.
    holders: Vec<usize>,
}

impl Roster {
    pub fn new(members: Vec<Member>) -> Self {
        let rankings = vec![[NOBODY; RANKED_COUNT]; SLOT_COUNT];
        let (suspects, lodgers, holders) = Default::default();
        Self { members: Vec::new(), rankings, suspects, far_count: 0, lodgers, holders }
            .with_members(members)
    }

    /// The same as [`Self::new`], but scores only the newcomers, and the slots that lost a machine.
    pub fn with_members(&self, mut members: Vec<Member>) -> Self {
        members.sort_by_key(|member| member.id);
        members.dedup_by_key(|member| member.id);
        members.truncate(MAX_MEMBERS);
        let lodgers = lodgers(&members);
        let same_in = |list: &[Member], member: &Member| {
            let has_moved =
                lodgers.contains_key(&member.id) != self.lodgers.contains_key(&member.id);
            position(list, member.id).filter(|&at| list[at].share() == member.share() && !has_moved)
        };
        let moved_to: Vec<_> = self.members.iter().map(|old| same_in(&members, old)).collect();
        let keeps = |&at: &usize| members[at].weight > 0 && !lodgers.contains_key(&members[at].id);
        let everyone: Vec<usize> = (0..members.len()).filter(keeps).collect();
        let is_new = |&at: &usize| same_in(&self.members, &members[at]).is_none();
        let newcomers: Vec<usize> = everyone.iter().copied().filter(is_new).collect();

        let rerank = |(slot, old): (Slot, &Ranking)| {
            let mut ranking = [NOBODY; RANKED_COUNT];
            for (place, at) in positions(old).enumerate() {
                match moved_to[at] {
                    Some(at) => ranking[place] = at as u16,
                    None => return admit([NOBODY; RANKED_COUNT], &everyone, &members, slot),
                }
            }
            admit(ranking, &newcomers, &members, slot)
        };
        let rankings = Slot::all().zip(&self.rankings).map(rerank).collect();
        let holders = everyone.into_iter().filter(|&at| !crate::is_guest(members[at].disk));
        let holders = holders.collect();
        Self { members, rankings, suspects: BTreeSet::new(), far_count: 0, lodgers, holders }
    }

    pub fn with_suspects(self, suspects: BTreeSet<MachineId>) -> Self {
        Self { suspects, ..self }
    }

    pub(crate) fn with_far_count(self, far_count: usize) -> Self {
        Self { far_count, ..self }
    }

    /// How many of the office's live machines are no members here, because they are somewhere else.
    pub fn far_count(&self) -> usize {
        self.far_count
    }

    /// Members that seem to have stopped answering. They keep their ranks until the verdict.
    pub fn suspects(&self) -> &BTreeSet<MachineId> {
        &self.suspects
    }

    /// In order of id.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    pub fn member(&self, id: MachineId) -> Option<&Member> {
        position(&self.members, id).map(|at| &self.members[at])
    }

    /// The best [`RANKED_COUNT`] machines for a slot, best first. None has weight 0, and no two
    /// share a computer.
    pub fn ranked(&self, slot: Slot) -> impl Iterator<Item = &Member> + Clone {
        positions(&self.rankings[slot.index()]).map(|at| &self.members[at])
    }

    /// For an unarchived block: [`Self::ranked`], and then further holders by rank, until there are
    /// as many holders as there would be with no guests in the office.
    pub fn ranked_with_holders(&self, slot: Slot) -> impl Iterator<Item = &Member> + Clone {
        let best = &self.rankings[slot.index()];
        let mut holders = [NOBODY; RANKED_COUNT];
        if self.ranked(slot).any(|it| crate::is_guest(it.disk)) {
            holders = admit(holders, &self.holders, &self.members, slot);
        }
        let further = holders.into_iter().filter(|at| *at != NOBODY && !best.contains(at));
        self.ranked(slot).chain(further.map(|at| &self.members[usize::from(at)]))
    }

    /// The same for all the members of one computer. Count copies by this.
    pub fn host(&self, id: MachineId) -> MachineId {
        self.lodgers.get(&id).copied().unwrap_or(id)
    }

    pub fn keeps_for_others(&self, id: MachineId) -> bool {
        self.host(id) == id && self.member(id).is_some_and(|member| member.weight > 0)
    }

    /// Whether its copy of an unarchived block counts as one that outlasts the others.
    pub fn is_holder(&self, id: MachineId) -> bool {
        self.host(id) == id && self.member(id).is_some_and(|it| !crate::is_guest(it.disk))
    }

    pub fn is_slow(&self, id: MachineId) -> bool {
        self.member(id).is_some_and(|member| member.is_slow)
    }

    pub fn keeper(&self, slot: Slot) -> Option<&Member> {
        self.ranked(slot).next()
    }

    /// While a slot's keeper is suspected, the machine that would succeed it.
    pub fn stand_in(&self, slot: Slot) -> Option<&Member> {
        let is_suspected = |member: &&Member| self.suspects.contains(&member.id);
        self.keeper(slot).filter(is_suspected)?;
        self.ranked(slot).find(|member| !is_suspected(member))
    }

    /// Where a machine stands in [`Self::ranked`]; the keeper is 0.
    pub fn rank(&self, slot: Slot, id: MachineId) -> Option<usize> {
        self.ranked(slot).position(|member| member.id == id)
    }
}

/// Each member that shares a computer with a heavier one, and the heaviest there.
fn lodgers(members: &[Member]) -> BTreeMap<MachineId, MachineId> {
    let mut heaviest_first = Vec::from_iter(members);
    heaviest_first.sort_by_key(|member| Reverse(member.weight));
    let (mut by_disk, mut by_address, mut lodgers) =
        (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for member in heaviest_first {
        let at_address = member.public_address().and_then(|ip| by_address.get(&ip).copied());
        let host = *by_disk.entry(member.disk).or_insert(at_address.unwrap_or(member.id));
        by_address.extend(member.public_address().map(|ip| (ip, host)));
        lodgers.extend((host != member.id).then_some((member.id, host)));
    }
    lodgers
}

fn position(members: &[Member], id: MachineId) -> Option<usize> {
    members.binary_search_by_key(&id, |member| member.id).ok()
}

fn positions(ranking: &Ranking) -> impl Iterator<Item = usize> + Clone {
    ranking.iter().take_while(|&&at| at != NOBODY).map(|&at| usize::from(at))
}

/// Inserts each candidate that beats the last of the ranking.
fn admit(ranking: Ranking, candidates: &[usize], members: &[Member], slot: Slot) -> Ranking {
    if candidates.is_empty() {
        return ranking;
    }
    let key =
        |at: u16| members.get(usize::from(at)).map_or((f64::INFINITY, at), |m| (wait(m, slot), at));
    let mut worst = key(ranking[RANKED_COUNT - 1]);
    let mut keys = None;
    for &candidate in candidates {
        let candidate_key = key(candidate as u16);
        if candidate_key < worst {
            let keys = keys.get_or_insert_with(|| ranking.map(key));
            let place = keys.iter().filter(|&&key| key < candidate_key).count();
            keys[place..].rotate_right(1);
            keys[place] = candidate_key;
            worst = keys[RANKED_COUNT - 1];
        }
    }
    keys.map_or(ranking, |keys| keys.map(|(_, at)| at))
}

/// An exponential draw whose rate is the weight, so the chance of the shortest follows the weight.
/// Every release must compute the same, or an office in mid-upgrade has two keepers for a slot.
fn wait(member: &Member, slot: Slot) -> f64 {
    let bits = split_mix(split_mix(member.id.0) ^ u64::from(slot.0));
    let uniform = ((bits >> 11) + 1) as f64 / (1u64 << 53) as f64;
    -uniform.ln() / member.share()
}

pub(crate) fn split_mix(seed: u64) -> u64 {
    let bits = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn member(number: u64, weight: u32) -> Member {
        let address = SocketAddr::from(([127, 0, 0, 1], number as u16));
        let (id, disk) = (MachineId(number), DiskId(number));
        Member { id, address, weight, disk, generation: 1, is_slow: false, switch: None }
    }

    #[test]
    fn members_of_one_computer_rank_as_one_as_they_come_and_go() {
        let mut members = Vec::from_iter((0..7).map(|number| member(number, 1)));
        (members[1].disk, members[2].disk, members[2].weight) = (DiskId(0), DiskId(0), 2);
        members[3].address = "10.0.0.3:1".parse().unwrap();
        members[4].address = "10.0.0.3:2".parse().unwrap();
        let ranked = |roster: &Roster| {
            let all = Slot::all().flat_map(|slot| roster.ranked(slot).map(|member| member.id.0));
            Vec::from_iter(BTreeSet::from_iter(all))
        };
        let all = Roster::new(members.clone());
        assert_eq!((ranked(&all), all.host(MachineId(1))), (vec![2, 3, 5, 6], MachineId(2)));
        let fewer = all.with_members([&members[..2], &members[4..]].concat());
        assert_eq!(ranked(&fewer), [0, 4, 5, 6]);
        assert_eq!(ranked(&fewer.with_members(members)), [2, 3, 5, 6]);
    }

    #[test]
    fn only_the_labs_names_make_separate_computers_of_one_address() {
        let holders = |prefix: &str| {
            let named = |number| {
                let address = SocketAddr::from(([10, 0, 0, 1], number as u16));
                let disk = crate::host_disks(Some(&format!("{prefix}{number}")), address.ip());
                Member { address, disk, ..member(number, 1) }
            };
            let roster = Roster::new((0..3).map(named).collect());
            (0..3).filter(|&number| roster.is_holder(MachineId(number))).count()
        };
        assert_eq!([holders("simulated-"), holders(crate::SIMULATED_PREFIX)], [1, 3]);
    }

    fn slots_kept(roster: &Roster, number: u64) -> usize {
        Slot::all().filter(|&slot| roster.rank(slot, MachineId(number)) == Some(0)).count()
    }

    #[test]
    fn a_slots_ids_are_exactly_those_that_pick_it() {
        for slot in Slot::all() {
            assert_eq!([*slot.ids().start(), *slot.ids().end()].map(Slot::of), [slot; 2]);
        }
    }

    #[test]
    fn shares_follow_weights() {
        let roster = Roster::new(vec![member(1, 0), member(2, 10), member(3, 10), member(4, 60)]);
        assert!(Slot::all().all(|slot| roster.ranked(slot).count() == 3));
        for (number, expected) in [(1, 0), (2, 512), (3, 512), (4, 3072)] {
            assert!(slots_kept(&roster, number).abs_diff(expected) < 80, "machine {number}");
        }
    }

    #[test]
    fn rankings_stay_the_same_from_release_to_release() {
        let roster = Roster::new((1..=20).map(|number| member(number, number as u32)).collect());
        let ranked: Vec<u64> = roster.ranked(Slot::from(77)).map(|member| member.id.0).collect();
        assert_eq!(ranked, [15, 12, 16, 13, 10, 19, 18, 20]);
    }

    #[test]
    fn a_roster_kept_through_churn_equals_one_made_afresh() {
        let mut roster = Roster::new(Vec::new());
        for step in 0..120 {
            let dice = split_mix(step);
            let mut members = roster.members().to_vec();
            members.retain(|member| member.id.0 != dice % 30 && member.id.0 != (dice >> 8) % 30);
            members.push(member(dice % 30, (dice >> 16) as u32 % 4));
            roster = roster.with_members(members.clone());
            assert!(roster.rankings == Roster::new(members).rankings, "step {step}");
        }
    }
}
