//! A rename to a backup's name, which may begin a save or be meant for good.

use rushes_ledger::OpId;

use crate::support::*;

/// A new program reads `p/f` and renames it, and the mount follows that program.
fn back_up(a: &mut Station, backup: &str) -> (Caller, OpId) {
    let (editor, folder) = (process(), a.stat("p").unwrap().node);
    a.read(&editor, "p/f");
    a.rename(&editor, "p/f", backup).unwrap();
    let step = a.drive.follow_saver(a.now(), &editor, folder, &Name::new("f").unwrap());
    (editor, step.expect("it is followed"))
}

#[test]
fn o31_a_first_step_waits_until_the_mount_has_said_what_became_of_its_program() {
    for backup in ["f1", "f.bak", "f~"] {
        for is_killed in [true, false] {
            let (hub, mut a, mut b) = pair_with_file();
            let (_, step) = back_up(&mut a, &format!("p/{backup}"));
            sync(&mut a, &mut b);
            assert_eq!(b.names("p"), ["f"]);
            a.drive.handle_end_of_saver(a.now(), step, is_killed);
            sync(&mut a, &mut b);
            assert_eq!(b.names("p"), ["f", backup][usize::from(!is_killed)..]);
            assert_eq!((a.names("p"), b.peek(&format!("p/{backup}"))), (b.names("p"), "v1".into()));
            assert!(!is_killed || hub.history("p/f") == ["v1"]);
        }
    }
}

#[test]
fn o31_a_save_that_ends_does_not_wait_for_word_of_its_program() {
    for backup in ["p/f1", "p/f.bak", "p/f~"] {
        let (hub, mut a, _b) = pair_with_file();
        let (editor, step) = back_up(&mut a, backup);
        a.write(&editor, "p/f", "v2");
        a.sync();
        assert_eq!([hub.history("p/f"), hub.history(backup)], [&["v1", "v2"][..], &["v1"]]);
        a.drive.handle_end_of_saver(a.now(), step, true);
        assert_eq!(a.peek("p/f"), "v2");
    }
}

#[test]
fn o46_a_file_does_not_come_back_once_its_backup_has_been_deleted_moved_or_changed() {
    for backup in ["p/f1", "p/f.bak", "p/f~"] {
        for (next, is_crash) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
            let (hub, mut a, mut b) = pair_with_file();
            let (editor, step) = back_up(&mut a, backup);
            match next {
                0 => a.unlink_as(&editor, backup).unwrap(),
                1 => a.rename(&editor, backup, "p/archived").unwrap(),
                _ => a.write(&editor, backup, "v2"),
            }
            match is_crash {
                true => a.restart(),
                false => a.drive.handle_end_of_saver(a.now(), step, true),
            }
            let meant = a.names("p");
            assert!(!meant.contains(&"f".into()), "the file is back: {backup} {next} {is_crash}");
            a.sync();
            sync(&mut a, &mut b);
            assert_eq!((b.names("p"), hub.conflicts()), (meant, vec![]));
        }
    }
}

#[test]
fn o46_putting_a_file_back_undoes_nothing_that_a_colleague_has_done() {
    for backup in ["p/f1", "p/f.bak"] {
        for is_deleted in [false, true] {
            let (hub, mut a, mut b) = pair_with_file();
            let (_, step) = back_up(&mut a, backup);
            match is_deleted {
                true => b.unlink("p/f").unwrap(),
                false => b.write(&process(), "p/f", "bob"),
            }
            b.sync();
            a.run();
            a.drive.handle_end_of_saver(a.now(), step, true);
            sync(&mut a, &mut b);
            assert_eq!(hub.history("p/f"), ["v1", if is_deleted { "deleted" } else { "bob" }]);
            assert_eq!((a.stat("p/f").is_err(), b.peek(backup)), (is_deleted, "v1".into()));
            assert_eq!(a.was_told("stays at its last save"), !is_deleted);
        }
    }
}

/// Ann's program reads `p/f` and renames it for good, while Bob edits it.
fn assert_that_both_apply(program: &str, name: &str) {
    for is_edit_first in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let (ann, bob) = (Caller { program: program.into(), ..process() }, process());
        a.read(&ann, "p/f");
        b.read(&bob, "p/f");
        a.rename(&ann, "p/f", name).unwrap();
        b.write(&bob, "p/f", "bob");
        if is_edit_first {
            b.run();
        }
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts(), [""; 0], "the edit conflicts");
        assert_eq!(hub.history(name), ["v1", "bob"]);
        assert!(b.stat("p/f").is_err());
    }
}

#[test]
fn o44_a_rename_for_good_takes_the_history_and_a_colleagues_edit_along() {
    for name in ["p/f.bak", "p/f.old", "p/f.orig", "p/f.prev", "p/f.backup"] {
        assert_that_both_apply("editor", name);
    }
}

#[test]
fn o44_a_file_managers_preview_does_not_make_its_rename_a_save() {
    assert_that_both_apply("nautilus", "p/f2");
}

#[test]
#[should_panic(expected = "the edit conflicts")]
fn known_bug_o44_a_readers_rename_to_a_numbered_name_is_taken_for_a_save() {
    assert_that_both_apply("editor", "p/f2");
}

/// The history at `p/f` after a save that leaves it empty for three seconds.
fn history_after_slow_save(has_scratch: bool) -> Vec<String> {
    let (hub, mut a, _b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    if has_scratch {
        a.write(&editor, "p/f.tmp", "v2");
    }
    a.rename(&editor, "p/f", "p/f.bak").unwrap();
    a.sync();
    match has_scratch {
        true => a.rename(&editor, "p/f.tmp", "p/f").unwrap(),
        false => a.write(&editor, "p/f", "v2"),
    }
    a.sync();
    hub.history("p/f")
}

#[test]
fn o44_a_slow_save_whose_new_content_was_ready_keeps_its_history() {
    assert_eq!(history_after_slow_save(true), ["v1", "deleted", "v2"]);
}

#[test]
#[should_panic(expected = "the history has left")]
fn known_bug_o44_a_slow_save_that_begins_with_its_rename_is_taken_for_a_move() {
    assert_eq!(history_after_slow_save(false)[0], "v1", "the history has left");
}

/// Bob saves as vim does, and Ann's workstation hears of his backup before he removes it.
fn save_past(a: &mut Station, b: &mut Station, content: &str, reader: Option<&Caller>) {
    let bob = process();
    b.read(&bob, "p/f");
    b.rename(&bob, "p/f", "p/f~").unwrap();
    b.write(&bob, "p/f", content);
    sync(b, a);
    if let Some(reader) = reader {
        a.read(reader, "p/f~");
    }
    b.unlink_as(&bob, "p/f~").unwrap();
    sync(b, a);
}

#[test]
fn o28_a_program_that_has_missed_a_colleagues_backup_still_removes_its_own() {
    for (was_outdated, is_written_to) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let (hub, mut a, mut b) = pair_with_file();
        let (editor, other) = (process(), process());
        a.read(&editor, "p/f");
        // It comes to know the backup's name by reading there, or as its outdated base moves there.
        save_past(&mut a, &mut b, "v2", (!was_outdated).then_some(&editor));
        if was_outdated {
            a.save(&editor, "p/f", "outdated", Style::Vim).unwrap();
            a.sync();
            super::resolve(&hub, &mut a, "p/f");
            b.sync();
        }
        save_past(&mut a, &mut b, "v3", None);

        a.read(&editor, "p/f");
        a.read(&other, "p/f");
        let late = a.open(&other, "p/f", OpenFlags { truncate: false, append: false }).unwrap();
        a.rename(&editor, "p/f", "p/f~").unwrap();
        a.write(&editor, "p/f", "v4");
        if is_written_to {
            a.put(&late, "in place");
        }
        a.close(&other, &late);
        a.unlink_as(&editor, "p/f~").unwrap();
        a.sync();
        assert_eq!((hub.conflicts(), a.names("p")), (vec![], vec!["f".into()]), "{was_outdated}");
    }
}
