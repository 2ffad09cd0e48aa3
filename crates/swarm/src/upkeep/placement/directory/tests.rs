//! An office of announcers and directories, with instant messages and copies.

mod ages;

use rushes_cache::{Class, Standing};
use rushes_format::DiskId;

use super::*;
use crate::upkeep::placement::news::Listing;
use crate::upkeep::placement::{Announcer, Holdings, Order, Outcome};

const BLOCK_BYTES: u32 = 1 << 20;
const CACHE_BLOCKS: u32 = 1000;
const BEGINNING: Stamp = Stamp(1_800_000_000);

struct Machine {
    held: BTreeMap<BlockId, Held>,
    announcer: Announcer,
    directory: Directory,
    is_full: bool,
    room_blocks: u32,
}

#[derive(Default)]
struct Office {
    members: Vec<Member>,
    suspects: BTreeSet<MachineId>,
    machines: BTreeMap<MachineId, Machine>,
    now: Duration,
    copied: Vec<BlockId>,
    announced_bytes: usize,
}

const PROTECTED: Standing = Standing { class: Class::Read, protected: true };

fn ids(numbers: std::ops::Range<u32>) -> impl Iterator<Item = BlockId> {
    numbers.map(|number| BlockId::of(&number.to_le_bytes()))
}

impl Office {
    fn of(count: u64) -> Self {
        let mut office = Self::default();
        (1..=count).for_each(|number| office.start(number, 1, BTreeMap::new()));
        office.settle();
        office
    }

    fn start(&mut self, number: u64, weight: u32, held: BTreeMap<BlockId, Held>) {
        let (id, generation) = (MachineId(number), self.now.as_millis() as u64);
        let address = ([127, 0, 0, 1], 1).into();
        let me = Member {
            id,
            address,
            weight,
            disk: DiskId(number),
            generation,
            is_slow: false,
            switch: None,
        };
        let alone = Arc::new(Roster::new(vec![me]));
        let directory = Directory::new(id, alone.clone(), None, self.now);
        let machine = Machine {
            held,
            announcer: Announcer::new(id, alone),
            directory,
            is_full: false,
            room_blocks: CACHE_BLOCKS,
        };
        self.machines.insert(id, machine);
        self.members.retain(|member| member.id != id);
        self.members.push(me);
        self.publish_roster();
    }

    fn lose(&mut self, number: u64) -> BTreeMap<BlockId, Held> {
        self.members.retain(|member| member.id.0 != number);
        let lost = self.machines.remove(&MachineId(number)).unwrap();
        self.publish_roster();
        lost.held
    }

    fn publish_roster(&mut self) {
        let roster =
            Arc::new(Roster::new(self.members.clone()).with_suspects(self.suspects.clone()));
        for machine in self.machines.values_mut() {
            machine.announcer.handle_roster(roster.clone(), self.now);
            machine.directory.handle_roster(roster.clone(), self.now);
        }
    }

    fn clock(&self) -> Stamp {
        Stamp::at(BEGINNING.unix_time() + self.now)
    }

    fn set(&mut self, number: u64, id: BlockId, standing: Option<Standing>, cause: Cause) {
        self.set_held(number, id, standing.map(|standing| held(standing, self.clock())), cause);
    }

    fn set_held(&mut self, number: u64, id: BlockId, held: Option<Held>, cause: Cause) {
        let machine = self.machines.get_mut(&MachineId(number)).unwrap();
        machine.held.remove(&id);
        machine.held.extend(held.map(|held| (id, held)));
        machine.announcer.handle_change(id, cause);
    }

    fn write(&mut self, number: u64, blocks: std::ops::Range<u32>, standing: Standing) {
        ids(blocks).for_each(|id| self.set(number, id, Some(standing), Cause::Written));
        self.settle();
    }

    fn obey(&mut self, to: MachineId, order: &Order) -> Outcome {
        let old = self.machines[&to].held.get(&order.id).copied();
        if old.is_none() {
            if self.machines[&to].is_full {
                return Outcome::Declined;
            }
            if !order
                .sources
                .iter()
                .any(|source| self.machines[source].held.contains_key(&order.id))
            {
                return Outcome::Failed;
            }
            self.copied.push(order.id);
        }
        let protected = order.standing.protected || old.is_some_and(|old| old.standing.protected);
        let new = held(Standing { protected, ..order.standing }, order.used);
        self.set_held(to.0, order.id, Some(new), old.map_or(Cause::Read, |_| Cause::Routine));
        Outcome::Held
    }

    /// Runs for long enough to finish any work, and returns how many copies that made.
    fn settle(&mut self) -> usize {
        self.copied.clear();
        self.run_for_steps(150);
        self.copied.len()
    }

    fn run_for_steps(&mut self, count: usize) {
        for _ in 0..count {
            self.now += Duration::from_millis(100);
            let (now, clock) = (self.now, self.clock());
            for id in self.machines.keys().copied().collect::<Vec<_>>() {
                let Machine { held, announcer, room_blocks, .. } =
                    self.machines.get_mut(&id).unwrap();
                let holdings = Holdings {
                    held_in: |ids, limit| {
                        held.range(ids).take(limit).map(|it| (*it.0, *it.1)).collect()
                    },
                    room_bytes: u64::from(*room_blocks * BLOCK_BYTES),
                    pinned_bytes: u64::from(
                        CACHE_BLOCKS.saturating_sub(*room_blocks) * BLOCK_BYTES,
                    ),
                    clock,
                };
                for (keeper, news) in announcer.poll_announcements(holdings) {
                    let sent = rushes_format::codec::encode(&news);
                    self.announced_bytes += sent.len();
                    let news = rushes_format::codec::decode(&sent).unwrap();
                    assert!(self.directory(keeper.id).handle_announcement(id, &news, now));
                    self.machines.get_mut(&id).unwrap().announcer.handle_outcome(keeper.id, None);
                }
                while let Some((to, order)) = self.directory(id).poll_order(now) {
                    let outcome = self.obey(to.id, &order);
                    self.directory(id).handle_outcome(to.id, &order, outcome, now);
                }
            }
        }
    }

    fn directory(&mut self, id: MachineId) -> &mut Directory {
        let clock = self.clock();
        let directory = &mut self.machines.get_mut(&id).unwrap().directory;
        directory.set_clock(clock);
        directory
    }

    fn standings(&self, id: BlockId) -> Vec<Standing> {
        self.machines.values().filter_map(|machine| Some(machine.held.get(&id)?.standing)).collect()
    }

    fn assert_kept(&self, blocks: std::ops::Range<u32>, expected: usize) {
        for id in ids(blocks) {
            let kept = self.standings(id).into_iter().filter(|it| it.class > Class::Read);
            assert_eq!(kept.clone().count(), expected, "{id:?}");
            let first_count = kept.filter(|it| it.class == Class::First).count();
            assert!(first_count == 1 || expected < OFFICE_COPIES, "{id:?}");
        }
    }

    fn assert_protected(&self, blocks: std::ops::Range<u32>, expected: usize) {
        for id in ids(blocks) {
            assert_eq!(
                self.standings(id).iter().filter(|s| s.protected).count(),
                expected,
                "{id:?}"
            );
        }
    }
}

fn held(standing: Standing, used: Stamp) -> Held {
    Held { standing, length: BLOCK_BYTES, used }
}

/// Machine 100 has weight 0, so it is never a holder.
fn office_with_a_written_file(count: u64) -> Office {
    let mut office = Office::of(count);
    office.start(100, 0, BTreeMap::new());
    office.write(100, 0..200, Class::Read.into());
    office.assert_kept(0..200, 3);
    office
}

#[test]
fn losing_two_machines_again_and_again_copies_exactly_what_they_held() {
    let mut office = office_with_a_written_file(10);
    office.lose(100);
    assert_eq!(office.settle(), 0);
    for pair in [[1, 2], [3, 4], [5, 6]] {
        let lost: usize = pair.map(|number| office.lose(number).len()).iter().sum();
        assert_eq!(office.settle(), lost);
        office.assert_kept(0..200, 3);
    }
}

#[test]
fn joins_restarts_and_evictions_move_no_data() {
    let mut office = office_with_a_written_file(4);
    (5..20).for_each(|number| office.start(number, 1, BTreeMap::new()));
    assert_eq!(office.settle(), 0);
    let roster = Roster::new(office.members.clone());
    for id in ids(0..200) {
        assert_eq!(
            office.directory(roster.keeper(Slot::of(id)).unwrap().id).locator().holders(id).len(),
            4
        );
    }

    office.start(1, 1, office.machines[&MachineId(1)].held.clone());
    assert_eq!(office.settle(), 0);

    for id in ids(0..200) {
        let is_kept = |machine: &&Machine| {
            machine.held.get(&id).is_some_and(|s| s.standing.class > Class::Read)
        };
        let holder = office.machines.iter().find(|(_, machine)| is_kept(machine)).unwrap().0.0;
        office.set(holder, id, None, Cause::Routine);
    }
    assert_eq!(office.settle(), 0);
    office.assert_kept(0..200, 2);
}

#[test]
fn a_machine_that_returns_with_its_disk_leaves_spares_that_repair_uses() {
    let mut office = office_with_a_written_file(4);
    let disk = office.lose(1);
    office.settle();
    office.start(1, 1, disk);
    assert_eq!(office.settle(), 0);
    office.assert_kept(0..200, 3);
    office.lose(1);
    assert_eq!(office.settle(), 0);
    office.assert_kept(0..200, 3);
}

#[test]
fn a_damaged_copy_is_replaced_and_a_full_machine_passed_over() {
    let mut office = office_with_a_written_file(5);
    office.machines.get_mut(&MachineId(1)).unwrap().is_full = true;
    let damaged: Vec<BlockId> = office.machines[&MachineId(1)].held.keys().copied().collect();
    damaged.iter().for_each(|&id| office.set(1, id, None, Cause::Loss));
    assert_eq!(office.settle(), damaged.len());
    office.assert_kept(0..200, 3);
}

#[test]
fn a_machine_that_is_nearly_full_of_pins_is_left_with_no_first_copy() {
    let mut office = Office::of(4);
    office.machines.get_mut(&MachineId(1)).unwrap().room_blocks = 100;
    office.write(2, 0..100, Class::Read.into());
    office.write(1, 100..1800, Class::First.into());
    let cramped = office.machines.remove(&MachineId(1)).unwrap();
    assert!(cramped.held.values().all(|it| it.standing.class < Class::First));
    assert!(ids(0..1800).all(|id| office.standings(id).contains(&Class::First.into())));
}

#[test]
fn d110_so_is_one_that_has_heard_from_no_machine_with_room() {
    let mut office = Office::of(4);
    office.machines.get_mut(&MachineId(1)).unwrap().room_blocks = 3;
    office.write(1, 0..100, Class::First.into());
    office.machines.remove(&MachineId(1));
    assert!(ids(0..100).all(|id| office.standings(id).contains(&Class::First.into())));
}

#[test]
fn unarchived_blocks_stay_at_four_copies_until_a_holder_lets_go() {
    let mut office = Office::of(3);
    office.write(1, 0..100, PROTECTED);
    office.assert_protected(0..100, 3);
    (4..8).for_each(|number| office.start(number, 1, BTreeMap::new()));
    office.settle();
    office.assert_protected(0..100, 4);
    office.lose(1);
    office.lose(4);
    office.settle();
    office.assert_protected(0..100, 4);

    for id in ids(0..100) {
        let protects =
            |machine: &Machine| Some(machine.held.get(&id)?.standing).filter(|s| s.protected);
        let (holder, was) =
            office.machines.iter().find_map(|(n, m)| Some((n.0, protects(m)?))).unwrap();
        office.set(holder, id, Some(was.class.into()), Cause::Archived);
    }
    assert_eq!(office.settle(), 0);
    office.assert_protected(0..100, 3);
}

#[test]
fn a_holder_that_lets_go_before_it_has_told_of_its_copy_is_not_made_to_protect_it_again() {
    let mut office = Office::of(5);
    for id in ids(0..50) {
        (1..=4).for_each(|number| office.set(number, id, Some(PROTECTED), Cause::Read));
        office.set(1, id, Some(Class::Read.into()), Cause::Archived);
    }
    office.settle();
    office.assert_protected(0..50, 3);
}

#[test]
fn blocks_placed_past_a_silent_holder_still_end_with_three_kept_copies() {
    let mut office = Office::of(4);
    for (number, class) in [(1, Class::Kept), (2, Class::Kept), (3, Class::Read), (4, Class::Read)]
    {
        ids(0..50).for_each(|id| {
            office.set(number, id, Some(Standing { class, ..PROTECTED }), Cause::Read)
        });
    }
    assert_eq!(office.settle(), 0);
    office.assert_kept(0..50, 3);
}

#[test]
fn repair_takes_unarchived_blocks_first_then_those_with_fewest_copies() {
    let mut office = Office::of(8);
    let roster = Roster::new(office.members.clone());
    let mut kept_by_1 =
        ids(0..1000).filter(|&id| roster.rank(Slot::of(id), MachineId(1)) == Some(0));
    let [two_left, one_left, unarchived] = [(); 3].map(|()| kept_by_1.next().unwrap());
    let now = office.now;
    let directory = office.directory(MachineId(1));
    let kept = Standing::from(Class::First);
    for (id, standing, holders) in
        [(two_left, kept, 2..5), (one_left, kept, 2..4), (unarchived, PROTECTED, 2..6)]
    {
        for holder in holders {
            let news = telling(standing, [id]);
            directory.handle_announcement(MachineId(holder), &news, now);
        }
    }
    office.lose(2);
    let orders = std::iter::from_fn(|| office.directory(MachineId(1)).poll_order(now));
    assert_eq!(
        orders.map(|(_, order)| order.id).collect::<Vec<_>>(),
        [unarchived, one_left, two_left]
    );
}

#[test]
fn a_suspects_blocks_are_repaired_before_the_verdict_and_only_once() {
    let mut office = office_with_a_written_file(8);
    office.suspects.insert(MachineId(1));
    office.publish_roster();
    assert_eq!(office.settle(), office.machines[&MachineId(1)].held.len());
    office.suspects.clear();
    office.lose(1);
    assert_eq!(office.settle(), 0);
    office.assert_kept(0..200, 3);
}

#[test]
fn a_suspect_that_is_cleared_leaves_three_copies_and_costs_none_if_cleared_at_once() {
    let mut office = office_with_a_written_file(8);
    for (number, is_cleared_at_once) in [(1, true), (2, false)] {
        office.suspects.insert(MachineId(number));
        office.publish_roster();
        assert!(is_cleared_at_once || office.settle() > 0);
        office.suspects.clear();
        office.publish_roster();
        assert_eq!(office.settle(), 0);
        office.assert_kept(0..200, 3);
    }
}

#[test]
fn a_keeper_that_regains_a_slot_does_not_count_a_copy_that_went_meanwhile() {
    let mut office = office_with_a_written_file(4);
    office.start(5, 1000, BTreeMap::new());
    for id in office.machines[&MachineId(1)].held.keys().copied().collect::<Vec<_>>() {
        office.set(1, id, None, Cause::Routine);
    }
    office.run_for_steps(20);
    let roster = Roster::new(office.members.clone());
    office.lose(5);
    office.settle();
    for id in ids(0..200).filter(|&id| roster.rank(Slot::of(id), MachineId(5)) == Some(0)) {
        assert_eq!(office.standings(id).iter().filter(|it| it.class > Class::Read).count(), 3);
    }
}

fn telling(standing: Standing, ids: impl IntoIterator<Item = BlockId>) -> Announcement {
    let entry = |id| Entry { id, held: Some(held(standing, BEGINNING)), cause: Cause::Routine };
    let copies = ids.into_iter().map(entry).collect();
    Announcement { copies, clock: BEGINNING, room_bytes: 1 << 40, ..Announcement::default() }
}

#[test]
fn one_announcement_with_a_wrong_generation_does_not_end_repair() {
    for (generation, keeper_generation) in [(0, u64::MAX), (u64::MAX, 0)] {
        let mut office = Office::of(6);
        for machine in office.machines.values_mut() {
            let wrong = Announcement { generation, keeper_generation, ..telling(PROTECTED, []) };
            machine.directory.handle_announcement(MachineId(1), &wrong, office.now);
        }
        office.write(1, 0..100, PROTECTED);
        office.lose(1);
        office.settle();
        assert_eq!(ids(0..100).map(|id| office.standings(id).len()).min(), Some(4));
    }
}

#[test]
fn an_announcement_that_repeats_a_slot_costs_little_memory() {
    let peak_mib = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    };
    let mut office = Office::of(2);
    let directory = &mut office.machines.get_mut(&MachineId(1)).unwrap().directory;
    let in_first_slot = ids(0..1000).map(|mut id| {
        id.0[..2].fill(0);
        id
    });
    directory.handle_announcement(MachineId(2), &telling(PROTECTED, in_first_slot), office.now);
    let whole = Listing { slot: Slot::from(0), range: 0..=u32::MAX, held: Vec::new() };
    let (listings, before) = (vec![whole; 20_000], peak_mib());
    let repeats = Announcement { listings, ..telling(PROTECTED, []) };
    directory.handle_announcement(MachineId(2), &repeats, office.now);
    assert!(peak_mib() - before < 64, "one message took {} MiB", peak_mib() - before);
}

#[test]
fn a_repair_that_ended_short_is_taken_up_as_machines_join_one_by_one() {
    let mut office = Office::of(3);
    office.write(1, 0..100, Class::Kept.into());
    office.lose(2);
    office.lose(3);
    for number in 4..=6 {
        office.settle();
        office.start(number, 1, BTreeMap::new());
    }
    office.settle();
    office.assert_kept(0..100, 3);
}

#[test]
fn older_news_that_an_orders_answer_has_overtaken_does_not_pass_for_archiving() {
    let mut office = Office::of(6);
    office.write(1, 0..1, PROTECTED);
    let id = ids(0..1).next().unwrap();
    let keeper = Roster::new(office.members.clone()).keeper(Slot::of(id)).unwrap().id;
    let (now, latecomer) = (office.now, MachineId(7));
    let directory = office.directory(keeper);
    directory.records.set_copy(id, latecomer, Some(held(PROTECTED, BEGINNING)), None);
    directory.handle_announcement(latecomer, &telling(Class::Read.into(), [id]), now);
    assert!(directory.records.get(id).unwrap().is_unarchived());
}

#[test]
fn unarchived_copies_are_counted_by_computer() {
    let mut office = Office::of(7);
    office.members[..3].iter_mut().for_each(|member| member.disk = DiskId(1));
    office.publish_roster();
    office.write(2, 0..100, PROTECTED);
    for number in 1..=4 {
        office.machines.remove(&MachineId(number));
    }
    assert_eq!(ids(0..100).map(|id| office.standings(id).len()).min(), Some(2));
}

#[test]
fn a_repair_that_ended_short_is_taken_up_after_its_keeper_has_restarted() {
    let mut office = Office::of(3);
    office.write(1, 0..100, Class::Kept.into());
    office.lose(2);
    office.lose(3);
    office.settle();
    office.start(1, 1, office.machines[&MachineId(1)].held.clone());
    // The first comes before the keeper has tried the repairs again.
    office.run_for_steps(1);
    for number in 4..=6 {
        office.start(number, 1, BTreeMap::new());
        office.settle();
    }
    let fewest = ids(0..100).map(|id| office.standings(id).len()).min();
    assert_eq!(fewest, Some(3), "copies are still short");
}

#[test]
fn unarchived_copies_on_virtual_machines_of_unknown_computers_are_not_counted() {
    let mut office = Office::of(8);
    office.members[..4].iter_mut().for_each(|it| it.disk = rushes_office::guest(it.disk));
    office.publish_roster();
    office.write(1, 0..100, PROTECTED);
    for number in 1..=5 {
        office.machines.remove(&MachineId(number));
    }
    assert_eq!(ids(0..100).map(|id| office.standings(id).len()).min(), Some(3));
}

#[test]
fn y2_nor_do_any_number_of_them_keep_the_lasting_machines_from_holding_those() {
    let mut office = Office::of(40);
    office.members[7..].iter_mut().for_each(|it| it.disk = rushes_office::guest(it.disk));
    office.publish_roster();
    office.write(1, 0..100, PROTECTED);
    office.machines.retain(|id, _| id.0 <= 7);
    let protected = |id| {
        office
            .machines
            .values()
            .filter(move |it| it.held.get(&id).is_some_and(|it| it.standing.protected))
            .count()
    };
    assert_eq!(ids(0..100).map(protected).min(), Some(4));
}
