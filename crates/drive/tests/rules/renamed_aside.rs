//! What was renamed away stays at its new name, and does not haunt its old one.

use crate::support::*;

#[test]
fn o61_a_file_that_is_renamed_over_an_empty_one_stays_there_when_its_name_is_refilled() {
    for aside in ["p/.f.Ab12Cd", "p/f.1"] {
        for (is_colleagues, is_emptied) in [(false, false), (true, false), (true, true)] {
            let (hub, mut a, mut b) = pair_with_file();
            let maker = if is_colleagues { &mut b } else { &mut a };
            if is_emptied {
                maker.write(&shell(), aside, "old");
            }
            maker.write(&shell(), aside, "");
            sync(&mut b, &mut a);
            a.rename(&process(), "p/f", aside).unwrap();
            a.write(&shell(), "p/f", "new");
            sync(&mut a, &mut b);
            let found = [a.peek(aside), b.peek(aside), b.peek("p/f")];
            assert_eq!(found, ["v1", "v1", "new"], "{aside} {is_colleagues} {is_emptied}");
            assert_eq!(hub.conflicts(), [""; 0]);
        }
    }
}

/// Ann has `p/f` and `p/k`, and Bob has changed her `p/f.old`.
fn beside_a_colleagues_backup() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&shell(), "p/k", "k");
    a.write(&shell(), "p/f.old", "old");
    sync(&mut a, &mut b);
    b.write(&process(), "p/f.old", "bob");
    sync(&mut b, &mut a);
    (hub, a, b)
}

#[test]
fn o61_files_are_swapped_through_a_backups_name_whose_file_was_read() {
    let (hub, mut a, mut b) = beside_a_colleagues_backup();
    a.read(&process(), "p/f.old");
    a.rename(&process(), "p/f", "p/f.old").unwrap();
    a.rename(&process(), "p/k", "p/f").unwrap();
    a.sync();
    a.rename(&process(), "p/f.old", "p/k").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(b.names("p"), ["f", "k"]);
    assert_eq!([b.peek("p/f"), b.peek("p/k")], ["k", "v1"]);
    assert_eq!(hub.conflicts(), [""; 0]);
}

#[test]
fn o61_a_backup_that_is_renamed_on_arrives_though_it_was_left_out() {
    let (hub, mut a, mut b) = beside_a_colleagues_backup();
    a.disconnect();
    a.rename(&process(), "p/f", "p/f.old").unwrap();
    a.write(&shell(), "p/f", "new");
    a.rename(&process(), "p/f.old", "p/kept").unwrap();
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!(b.names("p"), ["f", "f.old", "k", "kept"]);
    assert_eq!([b.peek("p/f"), b.peek("p/f.old"), b.peek("p/kept")], ["new", "bob", "v1"]);
    assert_eq!(hub.conflicts(), [""; 0]);
}

/// Ann renames `p/r/f` or its folder. Bob's file then comes and goes at that path, in a new folder.
fn conflicts_at_a_path_that_was_reused(is_folder: bool, author: &Caller, reads: bool) -> usize {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/r").unwrap();
    a.write(author, "p/r/f", "1");
    if reads {
        a.read(author, "p/r/f");
    }
    a.sync();
    let (from, to) = if is_folder { ("p/r", "p/old") } else { ("p/r/f", "p/g") };
    a.rename(&process(), from, to).unwrap();
    sync(&mut a, &mut b);
    if !is_folder {
        b.rmdir("p/r").unwrap();
    }
    b.mkdir("p/r").unwrap();
    b.write(&shell(), "p/r/f", "2");
    b.sync();
    b.unlink("p/r/f").unwrap();
    sync(&mut b, &mut a);
    a.write(author, "p/r/f", "3");
    a.sync();
    hub.conflicts().len()
}

#[test]
fn o62_a_colleagues_file_that_came_and_went_conflicts_only_with_a_reader() {
    for is_folder in [true, false] {
        assert_eq!(conflicts_at_a_path_that_was_reused(is_folder, &shell(), false), 0);
        assert_eq!(conflicts_at_a_path_that_was_reused(is_folder, &process(), true), 1);
    }
}

#[test]
fn o62_nor_with_one_who_renamed_a_file_unread() {
    let (hub, mut a, mut b) = pair_with_file();
    b.rename(&process(), "p/f", "p/g").unwrap();
    sync(&mut b, &mut a);
    a.write(&shell(), "p/f", "2");
    a.sync();
    a.unlink("p/f").unwrap();
    a.sync();
    b.write(&shell(), "p/f", "3");
    sync(&mut b, &mut a);
    assert_eq!((a.peek("p/f"), hub.conflicts().len()), ("3".into(), 0));
}

#[test]
fn o61_a_peek_does_not_let_a_backup_replace_a_colleagues_work() {
    let (hub, mut a, mut b) = pair_with_file();
    b.write(&process(), "p/f.old", "bob");
    sync(&mut b, &mut a);
    crate::guard::read_part(&mut a, &process(), "p/f.old", crate::guard::PEEK);
    a.rename(&process(), "p/f", "p/f.old").unwrap();
    a.write(&shell(), "p/f", "new");
    sync(&mut a, &mut b);
    assert_eq!(hub.history("p/f.old"), ["bob"]);
    assert!(a.was_told("left out"));
}

#[test]
fn o69_an_empty_file_keeps_its_mode_in_place_of_a_colleagues_placeholder() {
    let (hub, mut a, mut b) = pair();
    b.write(&process(), "p/f", "");
    sync(&mut b, &mut a);
    a.unlink("p/f").unwrap();
    let (maker, folder, name) = (process(), a.stat("p").unwrap().node, Name::new("f").unwrap());
    let opened = a.call(|drive, now| drive.create(now, &maker, folder, &name, 0o600)).unwrap();
    a.disk.drafts.insert(opened.draft, String::new());
    a.close(&maker, &opened);
    a.sync();
    assert_eq!(hub.entry("p/f").attributes.mode, 0o600, "it has the placeholder's mode");
}

#[test]
fn o69_a_marker_that_is_removed_made_and_removed_stays_away() {
    for (is_online, aside) in [(true, None), (false, None), (false, Some("p/was"))] {
        let (hub, mut a, mut b) = pair();
        b.write(&process(), "p/DONE", "");
        sync(&mut b, &mut a);
        if !is_online {
            a.disconnect();
        }
        match aside {
            Some(aside) => a.rename(&process(), "p/DONE", aside).unwrap(),
            None => a.unlink("p/DONE").unwrap(),
        }
        let maker = process();
        let opened = a.open_empty(&maker, "p/DONE").unwrap();
        a.close(&maker, &opened);
        a.unlink("p/DONE").unwrap();
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(b.names("p"), Vec::from_iter(aside.map(|_| "was")), "{is_online} {aside:?}");
        assert_eq!(hub.conflicts(), [""; 0]);
    }
}

#[test]
fn o74_a_removed_symlink_does_not_show_while_the_file_that_took_its_name_is_open() {
    for way in ["unlink", "p/h", "p/f.old", "p/f.tmp"] {
        for (is_colleagues, is_online) in [(false, true), (false, false), (true, true)] {
            let (hub, mut a, mut b) = pair();
            let maker = if is_colleagues { &mut b } else { &mut a };
            maker.symlink("p/f", "g").unwrap();
            maker.sync();
            sync(&mut a, &mut b);
            a.stat("p/f").unwrap();
            if !is_online {
                a.disconnect();
            }
            match way {
                "unlink" => a.unlink("p/f").unwrap(),
                aside => a.rename(&process(), "p/f", aside).unwrap(),
            }
            let writer = shell();
            let opened = a.open_empty(&writer, "p/f").unwrap();
            assert_eq!(a.stat("p/f").unwrap().saved, None, "the link is back: {way}");
            a.put(&opened, "new");
            a.close(&writer, &opened);
            if !is_online {
                a.connect();
            }
            sync(&mut a, &mut b);
            assert_eq!((b.peek("p/f"), hub.conflicts().len()), ("new".into(), 0), "{way}");
            assert!(way == "unlink" || b.peek(way) == "g");
        }
    }
}

#[test]
fn o78_a_symlinks_backup_leaves_a_colleagues_unread_file() {
    for is_online in [true, false] {
        let (hub, mut a, mut b) = pair();
        a.symlink("p/f", "g").unwrap();
        sync(&mut a, &mut b);
        b.write(&process(), "p/f.old", "bob");
        sync(&mut b, &mut a);
        if !is_online {
            a.disconnect();
        }
        let cp = process();
        a.rename(&cp, "p/f", "p/f.old").unwrap();
        let opened = a.open_empty(&cp, "p/f").unwrap();
        assert_eq!(a.stat("p/f").unwrap().saved, None, "the link is back");
        a.put(&opened, "new");
        a.close(&cp, &opened);
        if !is_online {
            a.connect();
        }
        sync(&mut a, &mut b);
        assert_eq!([b.peek("p/f"), b.peek("p/f.old"), a.peek("p/f.old")], ["new", "bob", "bob"]);
        assert_eq!(hub.conflicts(), [""; 0]);
    }
}

#[test]
fn o101_a_file_that_is_renamed_away_loaded_and_renamed_back_is_only_moved() {
    for case in 0..8 {
        let [is_colleagues, is_offline, loads] = [1, 2, 4].map(|bit| case & bit != 0);
        let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
        a.write(&editor, "p/f", "v2");
        sync(&mut a, &mut b);
        if is_colleagues {
            b.write(&process(), "p/f", "v1");
        } else {
            let f = hub.entry("p/f");
            a.request(Change::Restore { file: f.id, version: 1, base: Some(f.made_by) });
        }
        sync(&mut b, &mut a);
        if is_offline {
            a.disconnect();
        }
        a.rename(&editor, "p/f", "p/g").unwrap();
        a.sync();
        if loads {
            a.read(&editor, "p/g");
        }
        a.rename(&editor, "p/g", "p/f").unwrap();
        a.write(&editor, "p/f", "v3");
        a.connect();
        sync(&mut a, &mut b);
        if loads {
            assert_eq!(hub.history("p/f"), ["v1", "v2", "v1", "v3"], "{case}");
        }
        assert_eq!(hub.conflicts().is_empty(), loads, "{case}");
    }
}

#[test]
#[should_panic(expected = "it conflicts with itself")]
fn known_bug_o101_so_is_one_that_an_outdated_program_has_not_loaded() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    for (from, to) in [("p/f", "p/g"), ("p/g", "p/f")] {
        a.rename(&editor, from, to).unwrap();
        a.sync();
    }
    assert!(hub.conflicts().is_empty(), "it conflicts with itself");
}

#[test]
fn o115_a_file_that_is_moved_to_a_backups_name_and_back_is_still_known() {
    for (is_mover, is_editor, seconds) in
        [(true, true, 0), (true, false, 0), (false, false, 0), (true, true, 90)]
    {
        let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
        a.read(&editor, "p/f");
        let mover = if is_mover { crate::guard::child_of(&editor, process()) } else { process() };
        a.rename(&mover, "p/f", "p/f.old").unwrap();
        a.sync();
        hub.pass(std::time::Duration::from_secs(seconds));
        a.rename(&mover, "p/f.old", "p/f").unwrap();
        sync(&mut a, &mut b);
        b.read(&process(), "p/f");
        b.write(&process(), "p/f", "bob");
        sync(&mut b, &mut a);
        a.write(&if is_editor { editor } else { shell() }, "p/f", "stale");
        a.sync();
        assert_eq!(hub.conflicts(), ["/p/f"], "{is_mover} {is_editor} {seconds}");
    }
}
