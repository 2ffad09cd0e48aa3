//! Renames and saves that arrive after their names have changed.

use crate::support::*;

#[test]
fn o145_a_rename_that_is_undone_is_told() {
    for first in ["one", ""] {
        let (_hub, mut a, mut b) = pair();
        a.write(&process(), "p/f", first);
        sync(&mut a, &mut b);
        a.disconnect();
        a.rename(&process(), "p/f", "p/approved").unwrap();
        let moves = if first.is_empty() { vec![] } else { vec!["p/one", "p/two"] };
        for to in moves {
            b.rename(&process(), "p/f", to).unwrap();
            b.sync();
            b.write(&process(), "p/f", "next");
        }
        b.write(&process(), "p/f", "filled");
        b.sync();
        a.connect();
        a.sync();
        assert!(a.was_told("was not moved"), "{first:?}");
    }
}

#[test]
fn o178_a_second_rename_to_a_backups_name_makes_no_backup_of_unread_work() {
    let (_hub, mut a, mut b) = pair_with_file();
    a.disconnect();
    a.rename(&process(), "p/f", "p/f.old").unwrap();
    b.write(&process(), "p/f", "bob");
    b.sync();
    b.disconnect();
    b.rename(&process(), "p/f", "p/f.old").unwrap();
    a.connect();
    a.sync();
    b.connect();
    sync(&mut b, &mut a);
    a.unlink("p/f.old").unwrap();
    sync(&mut a, &mut b);
    assert!(b.was_told("was deleted by someone who had not read it"));
}

#[test]
fn o157_an_edit_that_does_not_follow_a_rename_is_told() {
    for has_heard in [false, true] {
        let ((_hub, mut a, mut b), editor) = (pair(), process());
        a.write(&editor, "p/sedan.obj", "first");
        sync(&mut a, &mut b);
        b.rename(&process(), "p/sedan.obj", "p/final").unwrap();
        b.sync();
        has_heard.then(|| a.sync());
        a.disconnect();
        a.write(&editor, "p/sedan.obj", "edit");
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(a.was_told("had moved the file"), !has_heard);
    }
}

#[test]
fn o179_a_save_through_its_scratch_folder_follows_a_rename() {
    for (folder, follows) in [("p/f.sb-12345678-abcdef", true), ("p/f-versions", false)] {
        let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
        let [old, new] = ["old", "f"].map(|it| format!("{folder}/{it}"));
        a.read(&editor, "p/f");
        a.disconnect();
        b.rename(&process(), "p/f", "p/final").unwrap();
        b.sync();
        a.mkdir(folder).unwrap();
        a.write(&editor, &new, "edit");
        a.rename(&editor, "p/f", &old).unwrap();
        a.rename(&editor, &new, "p/f").unwrap();
        a.unlink_as(&editor, &old).unwrap();
        a.rmdir(folder).unwrap();
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/final"), if follows { "edit" } else { "v1" });
        assert_eq!([b.stat("p/f").is_ok(), a.was_told("had moved the file")], [!follows; 2]);
        assert!(hub.conflicts().is_empty());
    }
}

#[test]
fn o157_an_edit_that_cannot_follow_a_rename_from_a_name_that_looks_temporary_conflicts() {
    let ((hub, mut a, mut b), editor) = (pair(), process());
    a.write(&process(), "p/sedan.obj", "first");
    sync(&mut a, &mut b);
    a.read(&editor, "p/sedan.obj");
    a.disconnect();
    a.write(&editor, "p/sedan.obj", "edit");
    b.rename(&process(), "p/sedan.obj", "p/final").unwrap();
    b.sync();
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!((hub.conflicts(), b.sides("p")), (vec!["/p/sedan.obj".into()], vec!["edit".into()]));
    assert_eq!(b.peek("p/final"), "first");
}

#[test]
fn u30_saves_that_go_to_a_replaced_folder_are_told_once() {
    for is_replaced in [false, true] {
        let ((_hub, mut a, mut b), editor) = (pair(), process());
        a.mkdir("p/cut").unwrap();
        sync(&mut a, &mut b);
        a.disconnect();
        b.rename(&process(), "p/cut", "p/old").unwrap();
        is_replaced.then(|| b.mkdir("p/cut").unwrap());
        b.sync();
        ["p/cut/f", "p/cut/g"].iter().for_each(|it| a.write(&editor, it, "late"));
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(b.names("p/old"), ["f", "g"]);
        assert_eq!(a.status().notices.len(), usize::from(is_replaced));
    }
}

#[test]
fn o158_a_link_is_replaced_without_a_conflict() {
    for first in ["first", ""] {
        let (hub, mut a, mut b) = pair();
        let link = |it: &mut Station, target| {
            it.symlink("p/Cu1", target).unwrap();
            it.rename(&process(), "p/Cu1", "p/latest").unwrap();
        };
        a.write(&shell(), "p/latest", first);
        sync(&mut a, &mut b);
        link(&mut b, "take1");
        sync(&mut b, &mut a);
        if first.is_empty() {
            a.unlink("p/latest").unwrap();
            a.write(&shell(), "p/latest", "note");
        } else {
            link(&mut a, "take2");
            a.sync();
            a.write(&shell(), "p/new", "note");
            a.rename(&process(), "p/new", "p/latest").unwrap();
        }
        sync(&mut a, &mut b);
        assert!(hub.conflicts().is_empty(), "{first:?}");
        assert_eq!(b.peek("p/latest"), "note");
    }
}

#[test]
fn o159_long_names_that_differ_at_the_end_each_show_their_side() {
    let (_hub, mut a, mut b) = pair();
    a.disconnect();
    for name in [1, 2].map(|it| format!("p/{}_{it}.txt", "x".repeat(235))) {
        a.write(&process(), &name, "ann");
        b.write(&process(), &name, "bob");
    }
    b.sync();
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!(b.sides("p").len(), 2);
}

#[test]
fn o164_a_notice_from_the_feed_hides_none_of_an_absence() {
    let (_hub, mut a, mut b) = pair();
    ["p/grade", "p/other"].iter().for_each(|it| a.write(&process(), it, "work"));
    sync(&mut a, &mut b);
    let before = a.drive.last_notice();
    // The feed has started afresh, and what it missed is yet to be asked for.
    a.drive.handle_online(a.now(), false);
    b.unlink("p/other").unwrap();
    sync(&mut b, &mut a);
    assert_eq!(a.drive.last_notice(), before);
    a.connect();
    assert!(a.was_told("was deleted"));
}

/// A does `work` offline under a reservation, and returns after that has ended.
fn after_late(work: impl Fn(&mut Station)) -> (Hub, Station) {
    let (hub, mut a, _b) = pair_with_file();
    crate::reservations::reserve(&hub, &mut a, "p");
    a.disconnect();
    work(&mut a);
    hub.pass(std::time::Duration::from_secs(2 * 3600));
    a.connect();
    a.sync();
    (hub, a)
}

#[test]
fn o152_keeping_a_late_laptops_new_files_gives_them_the_names_that_it_had() {
    let takes = ["p/one", "p/three", "p/two"];
    let (hub, mut a) = after_late(|a| {
        for take in takes {
            a.write(&process(), "p/recording", take);
            a.rename(&process(), "p/recording", take).unwrap();
        }
    });
    for take in takes {
        let entry = hub.entry(take);
        let (side, file, current) = (entry.sides[0].op, entry.id, entry.made_by);
        let keep = rushes_ledger::Keep::Side(side);
        a.request(rushes_ledger::Change::Resolve { file, current, seen: vec![side], keep });
        assert_eq!(a.peek(take), take);
    }
    assert_eq!(a.names("p"), ["f", "one", "three", "two"]);
}

#[test]
fn limit_o152_a_rename_that_arrives_late_is_refused_whenever_it_was_made_and_nothing_is_lost() {
    // One made in time by a fast clock bears the same time as one made too late.
    let late = std::time::Duration::from_secs(2 * 3600);
    for is_in_time in [true, false] {
        let (hub, mut a, _b) = pair_with_file();
        a.write(&process(), "p/loose", "object");
        a.sync();
        crate::reservations::reserve(&hub, &mut a, "p");
        a.disconnect();
        if is_in_time {
            a.clock_error = late
        } else {
            hub.pass(late)
        }
        a.rename(&process(), "p/f", "p/g").unwrap();
        a.unlink("p/loose").unwrap();
        hub.pass(late);
        a.connect();
        a.sync();
        assert!(hub.find("p/g").is_none() && a.was_told("was not moved"));
        assert_eq!([a.peek("p/f"), a.peek("p/loose")], ["v1", "object"]);
        assert!(hub.entry("p/loose").is_conflicted(), "the deletion waits for a person");
    }
}

#[test]
fn o155_a_branch_shows_only_after_its_objects() {
    // A folder of references that is no repository's holds nothing back.
    for (store, is_repository) in [("p/objects", true), ("p/plates", false)] {
        let ((hub, mut a, mut b), git) = (pair(), process());
        [store, "p/refs", "p/refs/heads"].iter().for_each(|it| _ = a.mkdir(it).unwrap());
        is_repository.then(|| a.write(&git, "p/HEAD", "main"));
        let push = |a: &mut Station, tip: &str, objects| {
            a.write(&git, &format!("{store}/{tip}"), objects);
            a.write(&git, "p/refs/heads/main.lock", tip);
            a.rename(&git, "p/refs/heads/main.lock", "p/refs/heads/main").unwrap();
        };
        push(&mut a, "old", "short");
        a.sync();
        a.stall_uploads_from = 10;
        push(&mut a, "new", "a long upload");
        for _ in 0..2 {
            hub.pass(std::time::Duration::from_secs(5));
            a.run();
            b.sync();
            assert_eq!(b.peek("p/refs/heads/main"), if is_repository { "old" } else { "new" });
            assert_eq!(b.names(store), ["old"]);
            a.restart();
        }
        a.stall_uploads_from = usize::MAX as _;
        sync(&mut a, &mut b);
        assert_eq!((b.peek("p/refs/heads/main"), b.names(store).len()), ("new".into(), 2));
    }
}
