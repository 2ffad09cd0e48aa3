//! What keeps a lock with a desk that does not hold it just now.

use rushes_ledger::Change;

use super::*;

/// Each leaves `p/bin.avb` without the content that colleagues know.
const REMOVALS: [fn(&mut Station); 5] = [
    |desk| desk.rename(&process(), "p/bin.avb", "p/bin_v2.avb").unwrap(),
    |desk| {
        desk.write(&process(), "p/bin.avb", "1");
        desk.rename(&process(), "p/bin.avb", "p/bin_v2.avb").unwrap()
    },
    |desk| {
        desk.mkdir("p/old").unwrap();
        desk.rename(&process(), "p/bin.avb", "p/old/bin.avb").unwrap()
    },
    |desk| desk.write(&process(), "p/bin.avb", ""),
    |desk| desk.unlink("p/bin.avb").unwrap(),
];

fn assert_refused(office: &mut Office, desk: usize, case: impl std::fmt::Debug) {
    assert_eq!(office.create(desk, "p/bin.lck"), Err(Errno::Exists), "{case:?}");
    assert_eq!(office.flock(desk, LockMode::Exclusive).err(), Some(Errno::Locked), "{case:?}");
}

#[test]
fn w122_a_bin_stays_with_whoever_has_renamed_emptied_or_deleted_it_until_a_colleague_can_see_that()
{
    for (way, remove) in REMOVALS.into_iter().enumerate() {
        let mut office = Office::cut();
        office.create(ANN, "p/bin.lck").unwrap();
        remove(&mut office.desks[ANN]);
        office.desks[ANN].unlink("p/bin.lck").unwrap();
        office.restart(ANN);
        assert_refused(&mut office, BOB, (way, "unsent"));
        office.create(ANN, "p/bin.lck").unwrap();
        office.desks[ANN].unlink("p/bin.lck").unwrap();

        office.desks[ANN].connect();
        (0..2).for_each(|_| office.desks[ANN].sync());
        assert_refused(&mut office, BOB, (way, "committed"));

        office.desks[BOB].connect();
        office.desks[BOB].names("p");
        office.desks[BOB].disconnect();
        assert_eq!(office.create(BOB, "p/bin.lck"), Ok(()), "{way}");
    }
}

fn reserve_project(office: &mut Office, desk: usize) {
    let (scope, term) = (office.hub.entry("p").id, Duration::from_secs(600));
    office.desks[desk].request(Change::Reserve { scope, term });
}

#[test]
fn w121_a_lock_in_a_reservation_is_its_holders_until_that_runs_out() {
    let mut office = Office::new();
    reserve_project(&mut office, ANN);
    office.desks.iter_mut().for_each(Station::disconnect);
    assert_refused(&mut office, BOB, "reserved");
    assert!(office.desks[BOB].was_told("ann has reserved this on desk-1"));

    // What he saves without the lock will be held, so it does not keep her out.
    office.edit(BOB);
    office.create(ANN, "p/bin.lck").unwrap();
    office.hub.pass(Duration::from_secs(601));
    assert_eq!(office.create(BOB, "p/other.lck"), Ok(()));
}

#[test]
fn w121_a_reservation_does_not_give_a_second_holder_to_a_lock_that_was_taken_before_it() {
    let mut office = Office::new();
    office.desks[BOB].disconnect();
    office.create(BOB, "p/bin.lck").unwrap();
    office.flock(BOB, LockMode::Exclusive).unwrap();
    reserve_project(&mut office, ANN);
    assert_refused(&mut office, ANN, "held");
}

#[test]
fn w121_a_lock_that_a_program_keeps_across_a_restart_is_never_free_in_between() {
    let mut office = Office::cut();
    let node = office.flock(BOB, LockMode::Exclusive).unwrap().node;
    office.edit(ANN);
    office.restart(BOB);
    office.desks[BOB].inherit_locks(&[(node, LockMode::Exclusive)], false);
    assert_eq!(office.flock(ANN, LockMode::Exclusive).err(), Some(Errno::Locked));

    // Her save, which ignored the lock, does not take it from him.
    office.call(BOB, |drive, now| drive.confirm_inherited_lock(now, node)).unwrap();
    let bobs = office.flock(BOB, LockMode::Exclusive).unwrap();
    super::super::unlock(&mut office.desks[BOB], &bobs);
    assert!(office.flock(ANN, LockMode::Exclusive).is_ok());
}

#[test]
fn z107_a_colleague_who_is_only_asking_the_hub_takes_no_inherited_lock_away() {
    for has_lapsed in [false, true] {
        let mut office = Office::new();
        let node = office.flock(ANN, LockMode::Exclusive).unwrap().node;
        office.desks[ANN].disconnect();
        has_lapsed.then(|| office.hub.pass(Duration::from_secs(40)));
        // He is adrift for an upload, and passes her over while she restarts.
        office.desks[BOB].stall_uploads_from = 0;
        office.desks[BOB].disconnect();
        office.desks[BOB].write(&process(), "p/other", "unsent");
        office.desks[BOB].connect();
        let bobs = super::super::open(&mut office.desks[BOB], "p/bin.avb");
        let lock = |drive: &mut Drive, now| {
            drive.lock(now, bobs.node, Locker::Draft(bobs.draft), LockMode::Exclusive)
        };
        office.silent = Some(ANN);
        while let (now, drive) = (office.desks[BOB].now(), &mut office.desks[BOB].drive)
            && let Err(Stop::Need(Need::Colleagues { .. } | Need::Pause { .. })) = lock(drive, now)
        {
            office.carry_questions(BOB);
        }
        has_lapsed.then(|| office.desks[BOB].run());

        office.silent = None;
        office.desks[ANN].hand_over(&[(node, LockMode::Exclusive)]);
        office.introduce(ANN, |_| Access::Editor);
        office.call(ANN, |drive, now| drive.confirm_inherited_lock(now, node)).unwrap();
        assert_eq!(office.call(BOB, lock), Err(Errno::Locked));
    }
}

#[test]
fn y22_a_successor_knows_who_may_be_restarting_too() {
    let mut office = Office::cut();
    office.desks[BOB].drive.set_colleagues_in_reach([id(ANN)].into());
    office.desks[BOB].hand_over(&[]);
    assert_eq!(office.desks[BOB].drive.former_colleagues(), [id(ANN)].into());
    office.restart(BOB);
    assert_eq!(office.desks[BOB].drive.former_colleagues(), [].into());
}

#[test]
fn w122_a_bin_that_was_deleted_with_its_folder_stays_too() {
    let mut office = Office::new();
    office.desks[ANN].mkdir("p/reel").unwrap();
    office.desks[ANN].write(&process(), "p/reel/bin.avb", "0");
    for station in &mut office.desks {
        station.sync();
        station.names("p/reel");
        station.disconnect();
    }
    office.desks[ANN].unlink("p/reel/bin.avb").unwrap();
    office.desks[ANN].rmdir("p/reel").unwrap();
    assert_eq!(office.create(BOB, "p/reel/bin.lck"), Err(Errno::Exists));
}
