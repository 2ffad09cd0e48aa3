//! A lock and its guard follow their file, and no search for guarded files is cut short.

use super::*;

const NEW_PATHS: [&str; 3] = ["p/final.avb", "p/new/bin.avb", "p/new/final.avb"];

fn move_bin(office: &mut Office, desk: usize, to: &str) {
    office.desks[desk].mkdir("p/new").unwrap();
    office.desks[desk].rename(&process(), "p/bin.avb", to).unwrap();
}

#[test]
fn y31_a_locked_file_has_one_holder_wherever_either_desk_moves_it() {
    for (to, mover) in NEW_PATHS.into_iter().flat_map(|it| [(it, ANN), (it, BOB)]) {
        let mut office = Office::cut();
        office.flock(ANN, LockMode::Exclusive).unwrap();
        move_bin(&mut office, mover, to);
        let path = if mover == BOB { to } else { "p/bin.avb" };
        assert_eq!(office.make_and_flock(BOB, path).err(), Some(Errno::Locked), "{to} {mover}");
    }
}

#[test]
fn y31_moving_a_file_does_not_free_the_lock_of_a_colleagues_edit() {
    for (to, is_sent) in NEW_PATHS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut office = Office::cut();
        office.take_turn_to_edit(ANN);
        if is_sent {
            office.desks[ANN].connect();
            (0..2).for_each(|_| office.desks[ANN].sync());
        }
        move_bin(&mut office, BOB, to);
        assert_eq!(office.make_and_flock(BOB, to).err(), Some(Errno::Locked), "{to} {is_sent}");
        assert_eq!(office.create(BOB, &to.replace("avb", "lck")), Err(Errno::Exists), "{to}");
        if !is_sent {
            assert_eq!(office.create(ANN, "p/bin.lck"), Ok(()));
        }
    }
}

#[test]
fn y31_a_moved_file_that_nobody_has_edited_is_free() {
    for to in NEW_PATHS {
        let mut office = Office::cut();
        move_bin(&mut office, BOB, to);
        assert_eq!(office.create(BOB, &to.replace("avb", "lck")), Ok(()));
        assert!(office.make_and_flock(BOB, to).is_ok());
    }
}

#[test]
fn y31_an_unsent_export_beside_a_bin_passes_over_no_edit_of_the_bin() {
    let mut office = Office::cut();
    office.take_turn_to_edit(ANN);
    office.desks[BOB].write(&process(), "p/bin.mov", "a movie");
    assert_eq!(office.create(BOB, "p/bin.lck"), Err(Errno::Exists));
}

#[test]
fn y31_a_lock_guards_its_file_beside_any_number_of_frames() {
    let mut office = Office::cut();
    let (render, ann) = (process(), &mut office.desks[ANN]);
    let folder = ann.stat("p").unwrap().node;
    for number in 0..4100 {
        let name = Name::new(format!("bin.{number:04}.exr")).unwrap();
        ann.drive.symlink(ann.now(), &render, folder, &name, b"frame").unwrap();
    }
    assert_eq!(office.create(BOB, "p/bin.lck"), Ok(()));
    office.desks[BOB].unlink("p/bin.lck").unwrap();
    office.take_turn_to_edit(ANN);
    assert_eq!(office.create(BOB, "p/bin.lck"), Err(Errno::Exists));
}

#[test]
fn y33_committed_frames_are_searched_in_steps_and_only_once() {
    rushes_ledger::limits::lower_bounds_to(2);
    let mut office = Office::new();
    (0..9).for_each(|it| office.desks[ANN].write(&process(), &format!("p/bin.{it}.exr"), "frame"));
    office.desks.iter_mut().for_each(Station::sync);
    [BOB, CY].into_iter().for_each(|it| office.desks[it].disconnect());
    let step = office.try_to_create(BOB, &process());
    assert!(matches!(step, Err(Stop::Need(Need::Pause { .. }))), "{step:?}");
    assert_eq!(office.create(BOB, "p/bin.lck"), Ok(()));
    office.desks[BOB].unlink("p/bin.lck").unwrap();

    office.desks[ANN].write(&process(), "p/bin.3ds", "it sorts among the frames");
    (0..2).for_each(|_| office.desks[ANN].sync());
    office.question_count = 0;
    assert_eq!(office.create(BOB, "p/bin.lck"), Err(Errno::Exists));
    assert_eq!(office.question_count, 2);
}

#[test]
fn k17_a_desk_that_has_restarted_still_knows_that_a_bin_has_gone() {
    let removals: [fn(&mut Station); 2] = [
        |desk| desk.unlink("p/bin.avb").unwrap(),
        |desk| desk.rename(&process(), "p/bin.avb", "p/bin_v2.avb").unwrap(),
    ];
    for remove in removals {
        let mut office = Office::new();
        [BOB, CY].into_iter().for_each(|it| office.desks[it].disconnect());
        remove(&mut office.desks[ANN]);
        (0..2).for_each(|_| office.desks[ANN].sync());
        office.desks[ANN].disconnect();
        office.restart(ANN);
        assert_eq!(office.create(BOB, "p/bin.lck"), Err(Errno::Exists));
    }
}
