//! The working set: what is copied when caches hold more than the office has used lately.

use std::ops::Range;

use super::*;

const HOUR: Duration = Duration::from_secs(60 * 60);

impl Office {
    fn wait(&mut self, time: Duration) -> usize {
        self.now += time;
        self.settle()
    }

    /// A laptop writes the blocks, and leaves.
    fn deliver(&mut self, blocks: Range<u32>) {
        self.start(100, 0, BTreeMap::new());
        self.write(100, blocks, Class::Read.into());
        self.lose(100);
        self.settle();
    }

    fn shut_down(&mut self, number: u64) -> BTreeMap<BlockId, Held> {
        for machine in self.machines.values_mut() {
            machine.directory.handle_leaving(MachineId(number), self.now);
        }
        self.settle();
        let disk = self.lose(number);
        self.settle();
        disk
    }

    fn census(&self) -> [u64; OFFICE_COPIES] {
        let counts = || self.machines.values().map(|it| it.directory.census().blocks_by_copies);
        std::array::from_fn(|column| counts().map(|counts| counts[column]).sum())
    }
}

#[test]
fn only_what_was_used_lately_is_repaired_and_a_copy_keeps_its_age() {
    let mut office = Office::of(6);
    office.deliver(0..200);
    office.wait(100 * HOUR);
    office.deliver(200..300);
    let used = office.clock();
    assert_eq!((office.census(), office.wait(30 * HOUR)), ([0, 0, 300], 0));
    let lost = office.lose(1);
    assert_eq!(office.settle(), ids(200..300).filter(|id| lost.contains_key(id)).count());
    office.assert_kept(200..300, 3);
    assert_eq!(office.census(), [0, 0, 100]);
    assert!(office.machines.values().flat_map(|it| it.held.values()).all(|it| it.used <= used));
}

#[test]
fn one_desks_reading_its_own_copy_keeps_the_offices_copies_young() {
    let mut office = office_with_a_written_file(6);
    office.wait(100 * HOUR);
    ids(0..50).for_each(|id| office.set(100, id, Some(Class::Read.into()), Cause::Read));
    assert_eq!(office.settle(), 0);
    office.lose(100);
    office.wait(100 * HOUR);
    let lost = office.lose(1);
    assert_eq!(office.settle(), ids(0..50).filter(|id| lost.contains_key(id)).count());
}

#[test]
fn a_day_that_does_not_fit_three_times_has_fewer_copies_and_the_morning_makes_none() {
    let mut office = Office::of(8);
    for hour in 0..6 {
        office.deliver(hour * 250..(hour + 1) * 250);
        office.wait(HOUR);
    }
    let disks = Vec::from_iter((4..=8).map(|number| (number, office.shut_down(number))));
    office.assert_kept(0..500, 1);
    let newest = ids(1250..1500).map(|id| office.standings(id).len());
    assert!(newest.filter(|count| *count == 3).count() > 240);

    office.wait(14 * HOUR);
    for (number, disk) in disks {
        office.start(number, 1, disk);
        assert_eq!(office.settle() + office.wait(HOUR / 10), 0);
    }
    assert_eq!(office.wait(2 * HOUR), 0);
    office.assert_kept(0..1500, 3);
}

#[test]
fn an_old_cache_is_announced_in_a_few_bytes_a_block_and_each_can_be_found() {
    const COUNT: u32 = 100_000;
    let in_few_slots = |mut id: BlockId| {
        id.0[0] = 0;
        id
    };
    let (mut office, copy) =
        (Office::of(2), held(Class::Kept.into(), BEGINNING.before(1000 * HOUR)));
    office.start(3, 0, ids(0..COUNT).map(|id| (in_few_slots(id), copy)).collect());
    assert_eq!(office.settle(), 0);
    assert!(office.announced_bytes < 6 * COUNT as usize, "{}", office.announced_bytes);
    let roster = Roster::new(office.members.clone());
    let mut is_found = |id: &BlockId| {
        let keeper = office.directory(roster.keeper(Slot::of(*id)).unwrap().id);
        assert!(keeper.records.get(*id).is_none());
        keeper.locator().holders(*id) == [MachineId(3)]
    };
    assert!(ids(0..COUNT).map(in_few_slots).all(|id| is_found(&id)));
    assert!(ids(COUNT..2 * COUNT).map(in_few_slots).filter(is_found).count() < 5);
}
