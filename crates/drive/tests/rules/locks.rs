mod office;
mod releases;
mod removed;
mod stalled;
mod waiting;

use std::time::Duration;

use rushes_ledger::{Access, Action, Command, Reply};

use crate::support::*;

fn lock(station: &mut Station, opened: &Opened, mode: LockMode) -> Result<(), Errno> {
    station.call(|drive, now| drive.lock(now, opened.node, Locker::Draft(opened.draft), mode))
}

fn unlock(station: &mut Station, opened: &Opened) {
    station.fsync(opened);
    station.drive.unlock(station.now(), opened.node);
    station.run();
}

fn open(station: &mut Station, file: &str) -> Opened {
    station.open(&process(), file, OpenFlags::default()).unwrap()
}

#[test]
fn l8_the_hub_gives_a_lock_file_to_one_workstation() {
    let (hub, mut a, mut b) = pair_with_file();
    b.is_lagging = true;
    a.write(&process(), "p/bin.lck", "ann");
    assert_eq!(b.open_empty(&process(), "p/bin.lck"), Err(Errno::Exists));
    assert_eq!(b.peek("p/bin.lck"), "ann");
    assert!(hub.conflicts().is_empty());
}

#[test]
fn l8_a_lock_files_removal_follows_the_saves_in_its_folder() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/bin.lck", "ann");
    a.stall_uploads_from = 0;
    let editor = process();
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "v2");
    a.flush(&editor, &opened, false);
    a.unlink("p/bin.lck").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(b.names("p"), ["bin.lck", "f"]);
    a.stall_uploads_from = u64::MAX;
    a.run();
    b.run();
    assert_eq!((b.names("p"), b.peek("p/f")), (vec!["f".into()], "v2".into()));
    b.write(&process(), "p/bin.lck", "bob");
    assert!(hub.conflicts().is_empty());
}

#[test]
fn l8_gits_lock_file_becomes_a_save_of_its_target() {
    for online in [true, false] {
        let (hub, mut a, _b) = pair_with_file();
        if !online {
            a.disconnect();
        }
        for content in ["v2", "v3"] {
            let git = process();
            a.write(&git, "p/f.lock", content);
            a.rename(&git, "p/f.lock", "p/f").unwrap();
        }
        a.connect();
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", "v2", "v3"]);
        assert_eq!(a.names("p"), ["f"]);
    }
}

#[test]
fn l9_a_lock_passes_on_after_its_saves_and_not_to_an_old_version() {
    let (hub, mut a, mut b) = pair_with_file();
    let (anns, bobs) = (open(&mut a, "p/f"), open(&mut b, "p/f"));
    assert_eq!(lock(&mut a, &anns, LockMode::Shared), Ok(()));
    assert_eq!(lock(&mut b, &bobs, LockMode::Shared), Ok(()));
    assert_eq!(lock(&mut a, &anns, LockMode::Exclusive), Err(Errno::Locked));
    unlock(&mut b, &bobs);
    assert_eq!(lock(&mut a, &anns, LockMode::Exclusive), Ok(()));
    a.put(&anns, "v2");
    a.stall_uploads_from = 0;
    unlock(&mut a, &anns);
    (0..20).for_each(|_| a.sync());
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Locked));
    a.stall_uploads_from = u64::MAX;
    b.is_lagging = true;
    a.run();
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Stale));
    let reopened = open(&mut b, "p/f");
    assert_eq!(lock(&mut b, &reopened, LockMode::Exclusive), Ok(()));
    b.put(&reopened, "v3");
    unlock(&mut b, &reopened);
    assert_eq!(hub.history("p/f"), ["v1", "v2", "v3"]);
}

#[test]
fn l9_a_locks_winner_sees_what_the_last_holder_saved_beside_it() {
    let (_hub, mut a, mut b) = pair_with_file();
    let (anns, bobs) = (open(&mut a, "p/f"), open(&mut b, "p/f"));
    lock(&mut a, &anns, LockMode::Exclusive).unwrap();
    a.write(&process(), "p/count", "1");
    unlock(&mut a, &anns);
    b.is_lagging = true;
    lock(&mut b, &bobs, LockMode::Exclusive).unwrap();
    assert_eq!(b.peek("p/count"), "1");
}

#[test]
fn l9_a_dead_machines_lock_lapses_and_offline_locks_are_local() {
    let (hub, mut a, mut b) = pair_with_file();
    let (anns, bobs) = (open(&mut a, "p/f"), open(&mut b, "p/f"));
    lock(&mut a, &anns, LockMode::Exclusive).unwrap();
    b.disconnect();
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Ok(()));
    unlock(&mut b, &bobs);
    b.connect();
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Locked));
    hub.pass(Duration::from_secs(30));
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Ok(()));
    a.run();
    assert!(a.was_told("no longer locked"));
}

#[test]
fn l9_a_file_created_in_order_to_be_locked_is_locked_on_the_hub() {
    let (hub, mut a, mut b) = pair_with_file();
    let (anns, bobs) = (open(&mut a, "p/guard"), open(&mut b, "p/guard"));
    assert_eq!(lock(&mut a, &anns, LockMode::Exclusive), Ok(()));
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Stale));
    b.release(&bobs);
    sync(&mut a, &mut b);
    assert!(hub.conflicts().is_empty());
}

#[test]
fn l9_a_file_replaced_under_its_lock_stays_locked_until_its_last_holder_here_lets_go() {
    let (_hub, mut a, mut b) = pair_with_file();
    let (editor, old) = (process(), open(&mut a, "p/f"));
    lock(&mut a, &old, LockMode::Exclusive).unwrap();
    a.write(&editor, "p/f.tmp", "v2");
    a.rename(&editor, "p/f.tmp", "p/f").unwrap();
    let new = open(&mut a, "p/f");
    lock(&mut a, &new, LockMode::Exclusive).unwrap();
    unlock(&mut a, &old);
    sync(&mut a, &mut b);
    let bobs = open(&mut b, "p/f");
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Locked));
    unlock(&mut a, &new);
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Ok(()));
}

#[test]
fn l9_a_late_answer_about_an_earlier_lock_does_not_end_a_later_one() {
    let (hub, mut a, mut b) = pair_with_file();
    let (anns, bobs) = (open(&mut a, "p/f"), open(&mut b, "p/f"));
    lock(&mut a, &anns, LockMode::Exclusive).unwrap();
    hub.pass(Duration::from_secs(6));
    a.divert_next_batch = true;
    a.run();
    unlock(&mut a, &anns);
    let (renewal, submissions) = (a.diverted[0].operation.id, a.diverted.clone());
    let actor = rushes_format::MachineId(1).into();
    let Reply::Outcomes(lost) = hub.run(Command::Submit { actor, submissions }) else { panic!() };
    let answered_at = hub.position();
    lock(&mut a, &anns, LockMode::Exclusive).unwrap();
    a.drive.handle_outcomes(a.now(), answered_at, [renewal].into_iter().zip(lost));
    (0..20).for_each(|_| a.sync());
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Locked));
    assert!(!a.was_told("no longer locked"));
}

#[test]
fn l9_a_viewer_is_refused_an_exclusive_lock_instead_of_waiting_for_ever() {
    let (hub, _a, mut b) = pair_with_file();
    let (bobs, user) = (open(&mut b, "p/f"), || "bob".to_owned());
    let (project, access) = (hub.entry("p").id, Some(Access::Viewer));
    hub.manage(Action::Grant { user: user(), project, access });
    hub.manage(Action::SetUser { user: user(), admin: None, all_projects: Some(false) });
    b.sync();
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Forbidden));
    assert_eq!(lock(&mut b, &bobs, LockMode::Shared), Ok(()));
}

#[test]
fn s7_an_old_disk_that_repeats_a_lost_claim_leaves_no_refused_file() {
    let (_hub, mut a, mut b) = pair();
    a.names("p");
    let anns = open(&mut a, "p/db");
    a.record();
    let old_disk = a.disk.clone();
    b.write(&process(), "p/db", "bob");
    assert_eq!(lock(&mut a, &anns, LockMode::Exclusive), Err(Errno::Stale));
    a.disk = old_disk;
    a.start();
    a.sync();
    assert_eq!(a.names("p"), ["db"]);
}

#[test]
fn a_shared_lock_outlasts_a_short_pause_between_queries_but_not_a_long_run_of_them() {
    let (hub, mut a, mut b) = pair_with_file();
    let (anns, bobs) = (open(&mut a, "p/f"), open(&mut b, "p/f"));
    let mut query = |pause: Duration| {
        assert_eq!(lock(&mut a, &anns, LockMode::Shared), Ok(()));
        a.drive.unlock_for_now(a.now(), anns.node);
        hub.pass(pause);
        a.run();
        let taken = lock(&mut b, &bobs, LockMode::Exclusive);
        unlock(&mut b, &bobs);
        taken
    };
    assert_eq!(query(Duration::from_millis(1)), Err(Errno::Locked));
    assert_eq!(query(Duration::from_millis(50)), Ok(()));
    assert!((0..30).any(|_| query(Duration::from_millis(10)).is_ok()), "a writer is starved");
}

#[test]
fn two_machines_whose_shared_locks_linger_do_not_wait_for_each_other() {
    let (hub, mut a, mut b) = pair_with_file();
    let (anns, bobs) = (open(&mut a, "p/f"), open(&mut b, "p/f"));
    for (station, opened) in [(&mut a, &anns), (&mut b, &bobs)] {
        assert_eq!(lock(station, opened, LockMode::Shared), Ok(()));
        station.drive.unlock_for_now(station.now(), opened.node);
    }
    assert_eq!(lock(&mut a, &anns, LockMode::Exclusive), Err(Errno::Locked));
    hub.pass(Duration::from_millis(1));
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Ok(()));
}

#[test]
fn w45_a_lock_that_was_taken_offline_keeps_colleagues_out_once_the_hub_is_back() {
    // One is there already, one has a queued save, and one is made in order to be locked.
    for (file, is_saved) in [("p/f", false), ("p/f", true), ("p/new", false)] {
        let (hub, mut a, mut b) = pair_with_file();
        a.disconnect();
        let anns = open(&mut a, file);
        lock(&mut a, &anns, LockMode::Exclusive).unwrap();
        lock(&mut a, &anns, LockMode::Shared).unwrap();
        if is_saved {
            a.put(&anns, "v2");
            a.fsync(&anns);
        }
        a.connect();
        (0..10).for_each(|_| sync(&mut a, &mut b));
        let bobs = open(&mut b, file);
        assert_eq!(lock(&mut b, &bobs, LockMode::Shared), Err(Errno::Locked), "{file}");
        unlock(&mut a, &anns);
        assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Ok(()));
        assert!(hub.conflicts().is_empty() && !a.was_told("locked"));
    }
}

#[test]
fn w45_its_holder_is_told_if_a_colleague_was_first_and_one_that_has_ended_is_not_asked_for() {
    for has_ended in [false, true] {
        let (_hub, mut a, mut b) = pair_with_file();
        let (anns, bobs) = (open(&mut a, "p/f"), open(&mut b, "p/f"));
        a.disconnect();
        lock(&mut a, &anns, LockMode::Exclusive).unwrap();
        lock(&mut b, &bobs, LockMode::Exclusive).unwrap();
        if has_ended {
            unlock(&mut a, &anns);
        }
        a.connect();
        (0..3).for_each(|_| sync(&mut a, &mut b));
        assert_eq!(a.was_told("is locked on this workstation only"), !has_ended);
        unlock(&mut b, &bobs);
        (0..3).for_each(|_| sync(&mut a, &mut b));
        assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Ok(()));
    }
}

#[test]
fn w45_a_new_file_that_was_written_before_it_was_locked_is_locked_once_it_is_saved() {
    let (_hub, mut a, mut b) = pair_with_file();
    let anns = open(&mut a, "p/new");
    a.put(&anns, "pid");
    lock(&mut a, &anns, LockMode::Exclusive).unwrap();
    a.fsync(&anns);
    (0..3).for_each(|_| sync(&mut a, &mut b));
    let bobs = open(&mut b, "p/new");
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Locked));
    unlock(&mut a, &anns);
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Ok(()));
}

/// Ann has written `p/new` and locked it, and has not saved it.
fn with_a_locked_draft() -> (Hub, Station, Station, Opened) {
    let (hub, mut a, b) = pair_with_file();
    let anns = open(&mut a, "p/new");
    a.put(&anns, "ann");
    lock(&mut a, &anns, LockMode::Exclusive).unwrap();
    (hub, a, b, anns)
}

#[test]
fn w45_its_name_is_locked_until_then_and_passes_on_after_its_save() {
    for (name, text) in [("p/new", None), ("p/NEW", Some("bob"))] {
        let (hub, mut a, mut b, anns) = with_a_locked_draft();
        let bobs = open(&mut b, name);
        text.inspect(|it| b.put(&bobs, it));
        (0..10).for_each(|_| sync(&mut a, &mut b));
        assert_eq!(lock(&mut b, &bobs, LockMode::Shared), Err(Errno::Locked));
        a.stall_uploads_from = 0;
        unlock(&mut a, &anns);
        assert_eq!(lock(&mut b, &bobs, LockMode::Shared), Err(Errno::Locked));
        a.stall_uploads_from = u64::MAX;
        a.sync();
        let mut c = third(&hub);
        let cys = open(&mut c, "p/new");
        assert_eq!(lock(&mut c, &cys, LockMode::Exclusive), Ok(()));
        assert_eq!(hub.history("p/new"), ["ann"]);
    }
}

#[test]
fn w45_that_binds_a_colleagues_file_there_and_ends_when_the_new_one_leaves() {
    for is_renamed in [false, true] {
        let (_hub, mut a, mut b, _anns) = with_a_locked_draft();
        b.write(&process(), "p/new", "");
        let bobs = open(&mut b, "p/new");
        assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Locked));
        match is_renamed {
            true => a.rename(&process(), "p/new", "p/next").unwrap(),
            false => a.unlink("p/new").unwrap(),
        }
        sync(&mut a, &mut b);
        assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Ok(()));
        let next = open(&mut b, "p/next");
        assert_eq!(lock(&mut b, &next, LockMode::Exclusive).is_err(), is_renamed);
    }
}

#[test]
fn w45_locking_a_new_file_that_has_been_written_shows_colleagues_no_empty_one() {
    let (_hub, mut a, mut b) = pair_with_file();
    let anns = open(&mut a, "p/DONE");
    a.put(&anns, "ann");
    assert_eq!(lock(&mut a, &anns, LockMode::Exclusive), Ok(()));
    sync(&mut a, &mut b);
    assert_eq!(b.names("p"), ["f"]);
}

#[test]
fn w45_a_lock_does_not_excuse_a_reader_who_has_written_a_deleted_file_again() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    b.write(&process(), "p/f", "v2");
    b.unlink("p/f").unwrap();
    sync(&mut b, &mut a);
    let anns = a.open_empty(&editor, "p/f").unwrap();
    a.put(&anns, "v1, edited");
    assert_eq!(lock(&mut a, &anns, LockMode::Exclusive), Ok(()));
    a.close(&editor, &anns);
    sync(&mut a, &mut b);
    assert_eq!((hub.conflicts().len(), b.peek("p/f")), (1, "v2".into()));
}

#[test]
fn w49_a_lock_on_what_a_locked_file_has_replaced_lets_no_other_program_in() {
    for mode in [LockMode::Shared, LockMode::Exclusive] {
        let (_hub, mut a, mut b) = pair_with_file();
        let (editor, old) = (process(), open(&mut b, "p/f"));
        lock(&mut b, &old, mode).unwrap();
        a.write(&editor, "p/new", "ann");
        let anns = open(&mut a, "p/new");
        lock(&mut a, &anns, LockMode::Exclusive).unwrap();
        a.rename(&editor, "p/new", "p/f").unwrap();
        (0..3).for_each(|_| sync(&mut a, &mut b));
        let new = open(&mut b, "p/f");
        assert_eq!(lock(&mut b, &new, LockMode::Shared), Err(Errno::Locked));
        assert!(!a.was_told("locked"));
        unlock(&mut a, &anns);
        assert_eq!(lock(&mut b, &new, LockMode::Shared), Ok(()));
        // Asking again has made it no weaker.
        let next = open(&mut a, "p/f");
        assert_eq!(lock(&mut a, &next, LockMode::Shared).is_ok(), mode == LockMode::Shared);
    }
}

#[test]
fn w49_a_lock_that_is_renamed_over_a_colleagues_before_its_save_is_granted_with_that() {
    for is_prompt in [false, true] {
        let (_hub, mut a, mut b) = pair_with_file();
        let (editor, old) = (process(), open(&mut b, "p/f"));
        lock(&mut b, &old, LockMode::Exclusive).unwrap();
        let anns = a.open_empty(&editor, "p/new").unwrap();
        lock(&mut a, &anns, LockMode::Exclusive).unwrap();
        a.put(&anns, "ann");
        a.rename(&editor, "p/new", "p/f").unwrap();
        if !is_prompt {
            (0..3).for_each(|_| sync(&mut a, &mut b));
        }
        a.fsync(&anns);
        (0..3).for_each(|_| sync(&mut a, &mut b));
        unlock(&mut b, &old);
        let new = open(&mut b, "p/f");
        assert_eq!(lock(&mut b, &new, LockMode::Exclusive), Err(Errno::Locked), "{is_prompt}");
        unlock(&mut a, &anns);
        assert_eq!(lock(&mut b, &new, LockMode::Exclusive), Ok(()));
    }
}

#[test]
fn w49_saving_a_file_that_a_colleague_has_locked_gives_no_way_past_their_lock() {
    for is_renamed in [false, true] {
        let (_hub, mut a, mut b) = pair_with_file();
        let (editor, bobs) = (process(), open(&mut b, "p/f"));
        lock(&mut b, &bobs, LockMode::Exclusive).unwrap();
        a.write(&editor, if is_renamed { "p/new" } else { "p/f" }, "ann");
        if is_renamed {
            a.rename(&editor, "p/new", "p/f").unwrap();
        }
        let anns = open(&mut a, "p/f");
        assert_eq!(lock(&mut a, &anns, LockMode::Shared), Err(Errno::Locked));
    }
}

#[test]
fn w56_a_lock_whose_grant_the_hub_has_lost_is_taken_again() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    let (anns, bobs) = (open(&mut a, "p/f"), open(&mut b, "p/f"));
    lock(&mut a, &anns, LockMode::Exclusive).unwrap();
    [&mut a, &mut b].into_iter().for_each(Station::disconnect);
    hub.restore(backup);
    [&mut a, &mut b].into_iter().for_each(Station::connect);
    (0..3).for_each(|_| sync(&mut a, &mut b));
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Locked));
    assert!(a.was_told("no longer locked"));
    unlock(&mut a, &anns);
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Ok(()));
}

#[test]
fn w32_a_backup_is_locked_from_the_step_that_shows_it() {
    let (hub, mut a, mut b) = pair_with_file();
    let anns = open(&mut a, "p/f");
    lock(&mut a, &anns, LockMode::Exclusive).unwrap();
    a.rename(&process(), "p/f", "p/f.old").unwrap();
    a.write(&process(), "p/f", "new");
    a.run();
    b.run();
    assert_eq!(hub.history("p/f"), ["v1", "new"]);
    let bobs = [open(&mut b, "p/f.old"), open(&mut b, "p/f")];
    bobs.iter().for_each(|it| assert_eq!(lock(&mut b, it, LockMode::Shared), Err(Errno::Locked)));
    unlock(&mut a, &anns);
    bobs.iter().for_each(|it| assert_eq!(lock(&mut b, it, LockMode::Exclusive), Ok(())));
}

#[test]
fn w56_a_holder_asks_for_its_lock_back_for_as_long_as_a_restored_hub_withholds_it() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, anns) = (hub.back_up(), open(&mut a, "p/f"));
    lock(&mut a, &anns, LockMode::Exclusive).unwrap();
    hub.restore(backup);
    a.connect();
    let mut held_count = 0;
    for _ in 0..8 {
        a.divert_next_batch = true;
        a.run();
        match a.diverted.first().map(|it| &it.operation) {
            Some(&rushes_ledger::Operation { id, change: Change::Lock { .. }, .. }) => {
                let held = rushes_ledger::Outcome::Held(rushes_ledger::Hold::Behind(id));
                a.diverted.clear();
                a.drive.handle_outcomes(a.now(), hub.position(), [(id, held)]);
                held_count += 1;
            }
            Some(_) => a.answer_only_first(),
            None => {}
        }
        hub.pass(Duration::from_secs(1));
    }
    a.divert_next_batch = false;
    a.sync();
    b.connect();
    let bobs = open(&mut b, "p/f");
    assert_eq!(lock(&mut b, &bobs, LockMode::Exclusive), Err(Errno::Locked));
    assert!(held_count > 1);
}
