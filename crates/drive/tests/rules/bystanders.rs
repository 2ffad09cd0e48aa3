//! What one program does on a workstation must not cost another its base.

use std::time::Duration;

use crate::support::*;

const FRAME: &str = "p/shot.1001.exr";

#[test]
fn c19_a_miss_outlasts_another_programs_save_there() {
    for bob_saves in [false, true] {
        let (hub, mut a, mut b) = pair();
        let editor = process();
        assert!(a.look(&editor, "p/f").is_err());
        a.write(&process(), "p/f", "script");
        sync(&mut a, &mut b);
        if bob_saves {
            b.write(&process(), "p/f", "bob");
            sync(&mut b, &mut a);
            a.read(&process(), "p/f");
        }
        a.write(&editor, "p/f", "ann");
        let last = hub.history("p/f").pop().unwrap();
        assert_eq!(last, if bob_saves { "side:ann" } else { "ann" });
    }
}

#[test]
fn c19_a_miss_holds_against_a_colleagues_file_that_is_moved_there() {
    let (hub, mut a, mut b) = pair();
    let editor = process();
    b.write(&process(), "p/g", "bob");
    sync(&mut b, &mut a);
    assert!(a.look(&editor, "p/f").is_err());
    a.rename(&process(), "p/g", "p/f").unwrap();
    a.write(&editor, "p/f", "ann");
    a.sync();
    assert_eq!(hub.history("p/f"), ["bob", "side:ann"]);
}

#[test]
fn c22_a_rename_onto_a_name_that_looks_temporary_is_no_backup() {
    let (hub, mut a, mut b) = pair();
    let (editor, mix) = (process(), "p/mix.temp.wav");
    a.write(&editor, mix, "v1");
    a.write(&editor, "p/take", "ann");
    sync(&mut a, &mut b);
    b.write(&process(), mix, "bob");
    sync(&mut b, &mut a);
    a.rename(&editor, "p/take", mix).unwrap();
    a.write(&editor, "p/take", "next");
    a.sync();
    assert_eq!(hub.history(mix), ["v1", "bob", "side:ann"]);
}

#[test]
fn c21_a_frame_that_is_claimed_just_after_its_deletion_is_a_placeholder() {
    let (hub, mut a, mut b) = pair();
    let renderer = || Caller { program: "blender".into(), ..process() };
    a.write(&renderer(), FRAME, "old");
    sync(&mut a, &mut b);
    a.unlink(FRAME).unwrap();
    let anns = renderer();
    let claim = a.open_empty(&anns, FRAME).unwrap();
    a.close(&anns, &claim);
    sync(&mut a, &mut b);
    b.write(&renderer(), FRAME, "bob");
    sync(&mut b, &mut a);
    a.write(&anns, FRAME, "ann");
    assert_eq!(hub.history(FRAME), ["old", "deleted", "", "bob", "side:ann"]);
}

#[test]
fn s2_closing_a_file_that_another_program_has_replaced_keeps_it_before_the_release() {
    let (hub, mut a, _b) = pair_with_file();
    let editor = process();
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.save(&process(), "p/f", "other", Style::Rsync).unwrap();
    a.put(&opened, "ann");
    a.flush(&editor, &opened, false);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "other", "unfinished:ann"]);
}

#[test]
fn r2_an_outdated_program_gains_no_base_from_one_that_joins_its_draft() {
    let (hub, mut a, _b) = pair_with_file();
    let (outdated, current) = (process(), process());
    a.read(&outdated, "p/f");
    a.write(&current, "p/f", "v2");
    a.rename(&outdated, "p/f", "p/f~").unwrap();
    a.sync();
    let first = a.open_empty(&outdated, "p/f").unwrap();
    a.write(&current, "p/f", "v3");
    a.put(&first, "outdated");
    a.close(&outdated, &first);
    a.sync();
    assert_eq!((a.peek("p/f"), a.sides("p")), ("v2".into(), vec!["outdated".into()]));
    assert_eq!(hub.conflicts().len(), 1);
}

#[test]
fn a_save_at_a_temporary_name_goes_without_a_trace_only_if_its_own_program_removes_it() {
    for is_own in [true, false] {
        let (hub, mut a, _b) = pair();
        let editor = process();
        a.write(&editor, "p/mix.temp.wav", "mix");
        a.unlink_as(&if is_own { editor } else { process() }, "p/mix.temp.wav").unwrap();
        a.sync();
        match is_own {
            true => assert!(hub.find("p/mix.temp.wav").is_none()),
            false => assert_eq!(hub.history("p/mix.temp.wav"), ["mix", "deleted"]),
        }
    }
}

#[test]
fn c15_c22_bases_stay_at_the_path_that_a_folder_was_refused() {
    for has_read in [true, false] {
        let (hub, mut a, mut b) = pair();
        let editor = process();
        a.mkdir("p/d").unwrap();
        match has_read {
            true => a.write(&editor, "p/d/f", "v1"),
            false => assert!(a.look(&editor, "p/d/f").is_err()),
        }
        sync(&mut a, &mut b);
        a.disconnect();
        b.mkdir("p/e").unwrap();
        b.write(&process(), "p/e/f", "bob");
        a.rename(&editor, "p/d", "p/e").unwrap();
        a.connect();
        a.sync();
        a.write(&editor, "p/e/f", "ann");
        assert_eq!(hub.history("p/e/f"), ["bob", "side:ann"]);
    }
}

#[test]
fn a_save_that_another_program_has_moved_to_a_temporary_name_is_not_its_writers_scratch() {
    let (hub, mut a, _b) = pair();
    let editor = process();
    let opened = a.open_empty(&editor, "p/mix.wav").unwrap();
    a.rename(&process(), "p/mix.wav", "p/mix.wav~").unwrap();
    a.put(&opened, "mix");
    a.close(&editor, &opened);
    a.unlink_as(&editor, "p/mix.wav~").unwrap();
    a.sync();
    assert_eq!(hub.history("p/mix.wav~"), ["mix", "deleted"]);
}

/// The bystander acts between the two steps of a save, whose program is then killed.
fn split_a_save(bystander: impl Fn(&mut Station, &Opened)) {
    for aside in [None, Some("p/f~"), Some("p/f.old")] {
        let ((hub, mut a, mut b), editor, other) = (pair_with_file(), process(), process());
        a.write(&other, "p/log", "x");
        let log = a.open(&other, "p/log", OpenFlags { truncate: false, append: true }).unwrap();
        crate::guard::lock(&mut a, &log);
        a.read(&editor, "p/f");
        match aside {
            Some(aside) => a.rename(&editor, "p/f", aside).unwrap(),
            None => a.unlink_as(&editor, "p/f").unwrap(),
        }
        bystander(&mut a, &log);
        hub.pass(Duration::from_secs(1));
        a.run();
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "half");
        b.run();
        assert!(b.stat("p/f").is_ok(), "the name is empty: {aside:?}");
        a.kill(&editor, &opened);
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/f"), "v1", "{aside:?}");
    }
}

#[test]
fn o84_sync_does_not_cut_short_the_wait_for_a_refill() {
    split_a_save(|a, _| _ = a.drive.hurry(a.now(), FileId::ROOT));
}

#[test]
fn o84_nor_does_another_programs_unlock() {
    split_a_save(|a, log| a.drive.unlock(a.now(), log.node));
    split_a_save(|a, log| a.drive.share_lock(a.now(), log.node));
}

#[test]
fn limit_o43_the_removal_of_a_lock_file_cuts_that_wait_short_and_loses_nothing() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    a.rename(&editor, "p/f", "p/f~").unwrap();
    a.write(&process(), "p/x.lock", "x");
    a.unlink("p/x.lock").unwrap();
    hub.pass(Duration::from_secs(1));
    a.run();
    b.run();
    assert_eq!((b.stat("p/f").is_ok(), b.peek("p/f~")), (false, "v1".into()));
    a.write(&editor, "p/f", "v2");
    sync(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "deleted", "v2"]);
}

#[test]
fn o84_a_refill_is_a_replacement_however_late_unless_it_is_a_log_or_a_strangers() {
    let (editor, fill) = (process(), OpenFlags { truncate: true, append: false });
    let child = crate::guard::child_of(&editor, process());
    for (writer, flags, is_replacement) in [
        (&editor, fill, true),
        (&child, OpenFlags::default(), true),
        (&editor, OpenFlags { truncate: false, append: true }, false),
        (&process(), fill, false),
    ] {
        for (aside, is_crash) in [(None, false), (None, true), (Some("p/f.old"), false)] {
            let (hub, mut a, mut b) = pair_with_file();
            a.read(&editor, "p/f");
            match aside {
                Some(aside) => a.rename(&editor, "p/f", aside).unwrap(),
                None => a.unlink_as(&editor, "p/f").unwrap(),
            }
            a.sync();
            let opened = a.open(writer, "p/f", flags).unwrap();
            if flags.append {
                a.drive.note_appending(a.now(), opened.handle);
            }
            a.put(&opened, "half");
            if is_crash {
                a.restart()
            } else {
                a.kill(writer, &opened)
            }
            sync(&mut a, &mut b);
            assert_eq!(b.stat("p/f").is_err(), is_replacement, "{aside:?}");
            let history = hub.history(aside.unwrap_or("p/f"));
            assert_eq!(history.contains(&"unfinished:half".into()), is_replacement);
            assert!(a.was_told("unfinished"));
        }
    }
}

#[test]
fn o84_its_name_can_be_opened_while_a_late_refill_that_was_cut_short_is_still_open() {
    let ((hub, mut a, _b), editor) = (pair_with_file(), process());
    a.unlink_as(&editor, "p/f").unwrap();
    a.sync();
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.flush(&editor, &opened, true);
    a.write(&process(), "p/f", "next");
    a.release(&opened);
    a.sync();
    assert_eq!(hub.history("p/f").last().unwrap(), "next");
}

/// A program that has no lock empties `p/f`, and another then releases `p/L`. After half a second
/// `next` happens. Returns what the next holder finds, and how many tenths of a second it waits.
fn hand_over(aside: Option<&str>, next: impl Fn(&mut Station, &Caller)) -> (Option<String>, u32) {
    let ((hub, mut a, mut b), holder, mover) = (pair_with_file(), process(), process());
    let append = || OpenFlags { truncate: false, append: true };
    a.write(&holder, "p/L", "x");
    sync(&mut a, &mut b);
    let held = a.open(&holder, "p/L", append()).unwrap();
    crate::guard::lock(&mut a, &held);
    match aside {
        Some(aside) => a.rename(&mover, "p/f", aside).unwrap(),
        None => a.unlink_as(&mover, "p/f").unwrap(),
    }
    a.drive.unlock(a.now(), held.node);
    hub.pass(Duration::from_millis(500));
    a.run();
    next(&mut a, &mover);
    let wanted = b.open(&process(), "p/L", append()).unwrap();
    let (node, seen) = (wanted.node, Locker::Draft(wanted.draft));
    for tenths in 0..100 {
        a.run();
        if b.call(|drive, now| drive.lock(now, node, seen, LockMode::Exclusive)).is_ok() {
            return (b.stat("p/f").is_ok().then(|| b.peek("p/f")), tenths);
        }
        hub.pass(Duration::from_millis(100));
    }
    panic!("the lock never passed on");
}

#[test]
fn o84_a_release_waits_for_a_bystanders_step_which_only_its_own_refill_takes_back() {
    for aside in [None, Some("p/taken"), Some("p/f.in"), Some("p/f~"), Some("p/f.old")] {
        assert_eq!(hand_over(aside, |_, _| {}), (None, 15), "{aside:?}");
        let by_another = |a: &mut Station, _: &Caller| _ = a.open_empty(&process(), "p/f").unwrap();
        assert_eq!(hand_over(aside, by_another), (None, 0), "{aside:?}");
        let begun = |a: &mut Station, it: &Caller| _ = a.open_empty(it, "p/f").unwrap();
        let left = (aside != Some("p/taken")).then_some("v1");
        assert!(
            matches!(hand_over(aside, begun), (it, 0..=1) if it.as_deref() == left),
            "{aside:?}"
        );
    }
}

#[test]
fn o84_a_databases_lock_does_not_wait_for_a_bystanders_step() {
    let ((hub, mut a, mut b), sqlite) = (pair_with_file(), process());
    a.write(&sqlite, "p/db", "x");
    sync(&mut a, &mut b);
    a.unlink_as(&process(), "p/f").unwrap();
    let held = a.open(&sqlite, "p/db", OpenFlags::default()).unwrap();
    crate::guard::lock(&mut a, &held);
    a.drive.enter_database(a.now(), held.node, Locker::Draft(held.draft)).unwrap();
    a.drive.leave_database(a.now(), held.node);
    a.drive.unlock(a.now(), held.node);
    hub.pass(Duration::from_millis(200));
    a.run();
    let next = b.open(&process(), "p/db", OpenFlags::default()).unwrap();
    crate::guard::lock(&mut b, &next);
    assert_eq!(b.names("p"), ["db"]);
}

#[test]
fn o84_a_scripts_lock_passes_on_at_once_and_without_the_file_that_it_removed() {
    let ((hub, mut a, mut b), flock) = (pair_with_file(), process());
    a.write(&flock, "p/L", "x");
    let held = a.open(&flock, "p/L", OpenFlags { truncate: false, append: true }).unwrap();
    crate::guard::lock(&mut a, &held);
    a.rename(&crate::guard::child_of(&flock, process()), "p/f", "p/taken").unwrap();
    a.drive.unlock(a.now(), held.node);
    hub.pass(Duration::from_millis(200));
    a.run();
    a.open_empty(&process(), "p/f").unwrap();
    a.run();
    b.run();
    assert_eq!(b.names("p"), ["L", "taken"]);
}
