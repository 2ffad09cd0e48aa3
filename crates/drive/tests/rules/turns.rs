//! L10: programs that never read a file take turns at it under a lock, and bury nothing in silence.

use crate::guard::{append, behind_at, child_of, lock};
use crate::support::*;

/// Ann has added to Bob's version without reading it.
fn appended_unread(had_saved: bool) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = if had_saved { pair_with_file() } else { pair() };
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    append(&mut a, &shell(), "p/f", "+note");
    (hub, a, b)
}

/// Returns the open file, which holds `content`.
fn begin_turn(station: &mut Station, job: &Caller, is_emptied_first: bool, text: &str) -> Opened {
    let flags = OpenFlags { truncate: is_emptied_first, append: false };
    let opened = station.open(job, "p/f", flags).unwrap();
    lock(station, &opened);
    station.drive.truncated(station.now(), opened.handle, None, 0);
    station.put(&opened, text);
    opened
}

fn take_turn(station: &mut Station, is_emptied_first: bool, text: &str) {
    let job = shell();
    let opened = begin_turn(station, &job, is_emptied_first, text);
    station.close(&job, &opened);
    station.drive.unlock(station.now(), opened.node);
    station.sync();
}

#[test]
fn o33_a_turn_that_buries_an_unread_version_under_an_append_tells_its_author() {
    for (had_saved, is_emptied_first) in
        [(false, true), (false, false), (true, true), (true, false)]
    {
        let (hub, mut a, mut b) = appended_unread(had_saved);
        take_turn(&mut a, is_emptied_first, "ann");
        b.sync();
        assert!(b.was_told("had not read it"), "Bob's version went, and he was not told");

        let notices = b.status().notices;
        take_turn(&mut a, is_emptied_first, "again");
        a.write(&shell(), "p/f", "unlocked");
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts(), b.peek("p/f")), (Vec::new(), "unlocked".into()));
        assert_eq!(b.status().notices, notices);
    }
}

#[test]
fn o33_a_turn_that_is_never_saved_forgives_nobody() {
    for is_emptied_first in [true, false] {
        let (hub, mut a, mut b) = appended_unread(false);
        let job = shell();
        let opened = begin_turn(&mut a, &job, is_emptied_first, "half");
        a.kill(&job, &opened);
        a.drive.unlock(a.now(), opened.node);
        a.write(&process(), "p/f", "ann");
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts(), b.peek("p/f")), (vec!["/p/f".into()], "bob+note".into()));
    }
}

#[test]
fn o33_a_turn_that_renames_its_file_into_place_tells_the_author_too() {
    let ((hub, mut a, mut b), job) = (appended_unread(true), process());
    let held = a.open(&job, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    lock(&mut a, &held);
    a.save(&job, "p/f", "ann", Style::Rsync).unwrap();
    a.release(&held);
    a.write(&job, "p/f", "more");
    sync(&mut a, &mut b);
    assert!(b.was_told("had not read it"));
    assert_eq!((hub.conflicts(), b.peek("p/f")), (Vec::new(), "more".into()));
}

#[test]
fn o39_having_found_the_name_missing_does_not_hide_what_its_user_has_read() {
    let ((hub, mut a, mut b), job) = (pair(), process());
    a.look(&job, "p/f").unwrap_err();
    b.write(&process(), "p/f", "v1");
    sync(&mut b, &mut a);
    a.read(&process(), "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let opened = begin_turn(&mut a, &job, false, "ann");
    a.close(&job, &opened);
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "bob".into()));
}

#[test]
fn o33_a_turn_at_a_colleagues_version_forgives_nothing_until_it_is_saved() {
    let ((_hub, mut a, mut b), job) = (pair_with_file(), shell());
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let opened = begin_turn(&mut a, &job, false, "half");
    a.unlink("p/f").unwrap();
    a.close(&job, &opened);
    sync(&mut a, &mut b);
    assert!(b.was_told("deleted"), "{:?}", b.status().notices);
}

#[test]
fn l10_a_turn_at_a_colleagues_version_gives_one_notice() {
    let (_hub, mut a, mut b) = pair_with_file();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let before = b.drive.last_notice();
    take_turn(&mut a, false, "ann");
    b.sync();
    assert_eq!(b.drive.last_notice(), before.max(1) + 1);
}

#[test]
fn o39_a_child_that_appends_first_does_not_hide_what_its_parent_has_read() {
    let editor = process();
    let (hub, mut a, _b) = behind_at("p/f", &editor);
    let child = child_of(&editor, process());
    let opened = a.open(&child, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    a.put(&opened, "bob+note");
    lock(&mut a, &opened);
    a.drive.truncated(a.now(), opened.handle, None, 0);
    a.put(&opened, "ann");
    a.close(&child, &opened);
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "bob".into()));
}

#[test]
fn o51_a_writers_lock_does_not_excuse_the_reader_that_renamed_its_draft() {
    let (editor, job) = (process(), process());
    let (hub, mut a, mut b) = pair();
    a.write(&job, "p/f", "v1");
    a.write(&job, "p/g", "old");
    a.read(&editor, "p/f");
    sync(&mut a, &mut b);
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let opened = a.open_empty(&job, "p/g").unwrap();
    a.put(&opened, "ann");
    a.rename(&editor, "p/g", "p/f").unwrap();
    lock(&mut a, &opened);
    a.close(&job, &opened);
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "bob".into()));
}

#[test]
fn o52_a_turn_at_a_copy_of_an_unloaded_version_is_a_conflict_and_later_turns_are_not() {
    let ((hub, mut a, mut b), job) = (pair(), process());
    a.write(&job, "p/f", "old");
    b.write(&process(), "p/g", "bob");
    sync(&mut b, &mut a);
    append(&mut a, &job, "p/g", "+note");
    a.rename(&job, "p/g", "p/f").unwrap();
    take_turn(&mut a, false, "ann");
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "bob+note".into()));

    crate::unloaded::resolve(&hub, &mut b, false);
    take_turn(&mut b, false, "bob's turn");
    a.sync();
    let opened = begin_turn(&mut a, &job, false, "ann's turn");
    a.close(&job, &opened);
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (Vec::new(), "ann's turn".into()));
}

#[test]
fn o33_a_turn_tells_the_author_across_a_crash_or_an_absence() {
    for fault in ["crash", "absence"] {
        let ((hub, mut a, mut b), job) = (appended_unread(true), shell());
        let opened = begin_turn(&mut a, &job, false, "ann");
        a.flush(&job, &opened, false);
        match fault {
            "crash" => a.restart(),
            _ => {
                a.disconnect();
                a.release(&opened);
                a.restart();
                a.connect();
            }
        }
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts(), b.peek("p/f")), (Vec::new(), "ann".into()), "{fault}");
        assert!(b.was_told("had not read it"), "{fault}");
    }
}

#[test]
fn l10_turns_that_append_give_no_notice_and_those_that_rewrite_one_each() {
    for rewrites in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let (anns, bobs) = (process(), process());
        for round in 0..6 {
            let (station, job) = if round % 2 == 0 { (&mut b, &bobs) } else { (&mut a, &anns) };
            station.sync();
            for again in 0..2 {
                let flags = OpenFlags { truncate: rewrites, append: !rewrites };
                let opened = station.open(job, "p/f", flags).unwrap();
                lock(station, &opened);
                station.put(&opened, &format!("{round}.{again}"));
                station.close(job, &opened);
                station.drive.unlock(station.now(), opened.node);
                station.sync();
            }
        }
        sync(&mut a, &mut b);
        let notices = [&a, &b].map(|it| it.status().notices.len());
        assert_eq!((hub.conflicts(), notices), (Vec::new(), [if rewrites { 3 } else { 0 }; 2]));
    }
}

#[test]
fn o53_an_unsaved_change_in_place_does_not_hide_what_its_user_has_read() {
    let ((hub, mut a, _b), job) = (behind_at("p/f", &process()), process());
    crate::guard::read_part(&mut a, &process(), "p/f", crate::guard::PEEK);
    let held = a.open(&job, "p/f", OpenFlags { truncate: false, append: false }).unwrap();
    a.put(&held, "bob, patched");
    lock(&mut a, &held);
    a.write(&job, "p/f", "ann");
    a.close(&job, &held);
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "bob".into()));
}

#[test]
fn o85_each_emptying_of_an_open_file_is_judged_afresh() {
    let ((hub, mut a, mut b), job) = (pair(), process());
    a.write(&job, "p/f", "v1");
    sync(&mut a, &mut b);
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let opened = begin_turn(&mut a, &job, true, "blind");
    crate::guard::read_part(&mut a, &job, "p/f", crate::guard::PEEK);
    a.drive.truncated(a.now(), opened.handle, None, 0);
    a.put(&opened, "after a peek");
    a.close(&job, &opened);
    a.drive.unlock(a.now(), opened.node);
    a.sync();
    assert_eq!((a.peek("p/f"), hub.conflicts().len()), ("bob".into(), 1));
}
