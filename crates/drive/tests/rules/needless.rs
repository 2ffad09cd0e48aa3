//! Ordinary work that builds on nothing outdated does not conflict. Each has a neighbour that must.

use rushes_programs::Load;

use crate::guard::{append, child_of, lock};
use crate::support::*;

fn other_user() -> Caller {
    Caller { uid: 1001, ..process() }
}

#[test]
#[should_panic]
fn known_bug_o147_programs_of_one_user_that_only_write_take_turns() {
    for style in Style::ALL {
        let ((hub, mut a, mut b), workers) = (pair(), [process(), process()]);
        for turn in 0..4 {
            a.save(&workers[turn % 2], "p/f", &turn.to_string(), style).unwrap();
            sync(&mut a, &mut b);
        }
        assert_eq!(hub.history("p/f"), ["0", "1", "2", "3"], "{style:?}");

        // It has still missed a colleague's version, though another program has built on that.
        append(&mut b, &process(), "p/f", "+bob");
        sync(&mut b, &mut a);
        a.read(&workers[1], "p/f");
        a.write(&workers[1], "p/f", "3+bob+4");
        a.save(&workers[0], "p/f", "5", style).unwrap();
        a.sync();
        assert_eq!(hub.conflicts(), ["/p/f"], "{style:?}");
    }
}

#[test]
fn o148_a_new_log_replaces_nothing_unless_its_process_had_read_the_old() {
    for (rotation, is_reader) in
        [("mv", false), ("rm", false), ("touch", false), ("mv", true), ("rm", true)]
    {
        for pauses in [false, true] {
            let (hub, mut a, mut b) = pair();
            let logger = if is_reader { process() } else { shell() };
            append(&mut a, &logger, "p/log", "1");
            is_reader.then(|| a.read(&logger, "p/log"));
            sync(&mut a, &mut b);
            append(&mut b, &shell(), "p/log", "2");
            sync(&mut b, &mut a);
            let command = child_of(&logger, process());
            match rotation {
                "rm" => a.unlink_as(&command, "p/log").unwrap(),
                _ => a.rename(&command, "p/log", "p/monday").unwrap(),
            }
            pauses.then(|| a.sync());
            if rotation == "touch" {
                let opened = a.open(&command, "p/log", OpenFlags::default()).unwrap();
                a.close(&command, &opened);
                append(&mut a, &logger, "p/log", "3");
            } else {
                let opened = a.open(&logger, "p/log", OpenFlags::default()).unwrap();
                a.drive.note_appending(a.now(), opened.handle);
                a.put(&opened, "3");
                a.close(&logger, &opened);
            }
            sync(&mut a, &mut b);
            let expected = if is_reader { (1, "12".into()) } else { (0, "3".into()) };
            assert_eq!((hub.conflicts().len(), b.peek("p/log")), expected, "{rotation} {pauses}");
        }
    }
}

/// `flock f sh -c 'echo > f'`, where `flock` reads that many bytes.
fn take_turn(on: &mut Station, bytes: u64) {
    let (flock, stat) = (process(), on.stat("p/f").unwrap());
    on.judge(|judge, now| {
        let reading = judge.reading(stat.node, stat.saved.unwrap().version).unwrap();
        let watch = judge.watch(now, &flock, &reading);
        let mut load = Load::open(flock.clone().into(), reading, watch, 9, watch == Watch::Exact);
        load.expect_every_read();
        (bytes > 0).then(|| load.note_read(0, bytes));
        load.report(judge, now, None);
    });
    let held = on.open(&flock, "p/f", OpenFlags::default()).unwrap();
    lock(on, &held);
    on.write(&child_of(&flock, shell()), "p/f", &flock.process.pid.to_string());
    on.close(&flock, &held);
    on.drive.unlock(on.now(), held.node);
    on.sync();
}

#[test]
fn o149_opening_a_file_only_to_lock_it_is_no_read() {
    for bytes in [0, 1] {
        let (hub, mut a, mut b) = pair_with_file();
        take_turn(&mut b, bytes);
        take_turn(&mut b, 0);
        a.sync();
        take_turn(&mut a, 0);
        b.sync();
        take_turn(&mut b, 0);
        assert_eq!(hub.conflicts().len() as u64, bytes);
    }
}

#[test]
fn o150_a_patch_of_an_unread_file_may_be_followed_by_another_but_by_no_replacement() {
    let ((hub, mut a, mut b), tool) = (pair_with_file(), process());
    for (by, content) in [(&tool, "x1"), (&tool, "x2"), (&process(), "x3")] {
        b.save(by, "p/f", content, Style::InPlace).unwrap();
        sync(&mut b, &mut a);
    }
    assert_eq!(hub.history("p/f"), ["v1", "x1", "x2", "x3"]);
    assert!(a.was_told("was replaced"));
    b.write(&tool, "p/f", "all");
    b.sync();
    assert_eq!(hub.conflicts(), ["/p/f"]);
}

#[test]
fn o151_a_name_that_another_user_has_emptied_is_free_except_to_a_reader() {
    for (second, is_reader) in [(shell(), false), (process(), false), (process(), true)] {
        for is_colleagues in [false, true] {
            let ((hub, mut a, mut b), second) = (pair(), Caller { uid: 1001, ..second.clone() });
            a.look(&second, "p/f").unwrap_err();
            for content in ["v1", "v2"] {
                if is_colleagues { &mut b } else { &mut a }.write(&shell(), "p/f", content);
                sync(&mut b, &mut a);
                (is_reader && content == "v1").then(|| a.read(&second, "p/f"));
            }
            a.rename(&process(), "p/f", "p/g").unwrap();
            a.sync();
            a.write(&second, "p/f", "second");
            a.sync();
            assert_eq!(hub.conflicts().len(), usize::from(is_reader), "{second:?} {is_colleagues}");
            assert_eq!(a.peek("p/g"), "v2");
        }
    }
}

/// As git does, it looks for the file under its lock.
fn save_under_lock_file(on: &mut Station, by: &Caller, looks: bool) {
    on.write(by, "p/f.lock", "new");
    looks.then(|| on.look(by, "p/f").unwrap_err());
    on.rename(by, "p/f.lock", "p/f").unwrap();
    on.sync();
}

#[test]
fn o154_whoever_finds_a_file_missing_under_its_lock_has_seen_the_deletion() {
    for looks in [true, false] {
        let ((hub, mut a, mut b), git) = (pair_with_file(), process());
        a.read(&git, "p/f");
        b.unlink("p/f").unwrap();
        sync(&mut b, &mut a);
        save_under_lock_file(&mut a, &git, looks);
        assert_eq!((hub.conflicts().is_empty(), a.peek("p/f")), (looks, "new".into()));
    }
}

/// The seeds 910007900 and 910009845 of `crowded`.
#[test]
fn o154_the_next_holder_starts_afresh_after_one_was_killed_in_a_slow_save() {
    for is_here in [true, false] {
        let ((hub, mut a, mut b), next, killed) = (pair_with_file(), process(), other_user());
        a.read(&next, "p/f");
        let there = if is_here { &mut a } else { &mut b };
        there.read(&killed, "p/f");
        there.write(&killed, "p/f", "v2");
        there.rename(&killed, "p/f", "p/f~").unwrap();
        there.sync();
        let opened = there.open_empty(&killed, "p/f").unwrap();
        there.put(&opened, "half");
        there.kill(&killed, &opened);
        sync(&mut b, &mut a);

        a.write(&next, "p/f.lck", "");
        a.look(&next, "p/f").unwrap_err();
        a.write(&next, "p/f", "new");
        a.sync();
        assert_eq!((hub.conflicts(), a.peek("p/f")), (vec![], "new".into()));
    }
}

#[test]
fn o146_a_colleagues_leftover_scratch_file_is_replaced_with_a_notice() {
    let ((hub, mut a, mut b), ann, bob) = (pair_with_file(), process(), process());
    a.write(&ann, "p/f@", "refused");
    sync(&mut a, &mut b);
    b.write(&bob, "p/f@", "refused too");
    sync(&mut b, &mut a);
    a.save(&ann, "p/f", "ann", Style::Blender).unwrap();
    sync(&mut a, &mut b);
    assert_eq!((hub.conflicts(), b.read(&bob, "p/f")), (vec![], "ann".into()));
    assert!(b.was_told("was replaced"));
    b.save(&bob, "p/f", "bob", Style::Blender).unwrap();
    sync(&mut b, &mut a);
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec![], "bob".into()));
}

#[test]
fn o146_a_file_stays_if_the_last_rename_of_its_save_is_refused() {
    let ((hub, mut a, mut b), ann) = (pair_with_file(), process());
    a.read(&ann, "p/f");
    a.write(&ann, "p/f@", "ann");
    b.write(&process(), "p/f@", "bob");
    sync(&mut b, &mut a);
    assert_eq!(hub.conflicts(), ["/p/f@"]);
    a.rename(&ann, "p/f", "p/f1").unwrap();
    let folder = a.stat("p").unwrap().node;
    a.drive.follow_saver(a.now(), &ann, folder, &Name::new("f").unwrap()).unwrap();
    assert_eq!(a.rename(&ann, "p/f@", "p/f"), Err(Errno::Busy));
    sync(&mut a, &mut b);
    assert_eq!([a.peek("p/f"), b.peek("p/f")], ["v1"; 2]);
}

#[test]
fn o165_a_second_save_of_a_new_document_conflicts_with_its_users_append() {
    let ((hub, mut a, mut b), editor) = (pair(), process());
    a.write(&editor, "p/f", "first");
    sync(&mut a, &mut b);
    append(&mut a, &process(), "p/f", "+note");
    sync(&mut a, &mut b);
    a.write(&editor, "p/f", "second");
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f"]);
}

#[test]
fn known_bug_o168_turns_under_flock_conflict_for_the_user_who_made_the_file() {
    let (hub, mut a, mut b) = pair_with_file();
    for _ in 0..2 {
        take_turn(&mut a, 0);
        b.sync();
        hub.conflicts().is_empty().then(|| take_turn(&mut b, 0));
        a.sync();
    }
    assert_eq!(hub.conflicts(), ["/p/f"]);
}

#[test]
fn known_bug_o169_a_new_file_conflicts_after_a_moved_link_is_removed() {
    let (hub, mut a, mut b) = pair();
    b.symlink("p/link", "nowhere").unwrap();
    a.write(&process(), "p/f", "");
    sync(&mut a, &mut b);
    b.unlink("p/f").unwrap();
    b.rename(&process(), "p/link", "p/f").unwrap();
    sync(&mut b, &mut a);
    a.disconnect();
    a.rename(&process(), "p/f", "p/g").unwrap();
    a.unlink("p/g").unwrap();
    a.write(&shell(), "p/g", "new");
    a.connect();
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/g"]);
}
