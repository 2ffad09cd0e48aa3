//! A name's pattern may decide when a change is sent, and never whether it is checked or kept.

mod first_steps;

use crate::support::*;

fn resolve(hub: &Hub, station: &mut Station, file: &str) {
    let entry = hub.entry(file);
    let seen = entry.sides.iter().map(|side| side.op).collect();
    let (file, current) = (entry.id, entry.made_by);
    station.request(Change::Resolve { file, current, seen, keep: Keep::Current });
}

#[test]
fn o1_an_outdated_save_by_renaming_from_any_name_conflicts() {
    for scratch in ["cut.new", "cut.lock", "cut", "cut.edl.new", "cut.ed", "q/cut.out"] {
        for is_offline in [false, true] {
            let (hub, mut a, mut b) = pair();
            let (editor, scratch) = (process(), format!("p/{scratch}"));
            a.mkdir("p/q").unwrap();
            b.write(&process(), "p/cut.edl", "v1");
            sync(&mut b, &mut a);
            a.read(&editor, "p/cut.edl");
            if is_offline {
                a.disconnect();
            }
            b.write(&process(), "p/cut.edl", "bob");
            a.run();
            a.write(&editor, &scratch, "ann");
            a.rename(&editor, &scratch, "p/cut.edl").unwrap();
            a.write(&editor, &scratch, "");
            a.unlink_as(&editor, &scratch).unwrap();
            a.connect();
            sync(&mut a, &mut b);
            assert_eq!(hub.history("p/cut.edl"), ["v1", "bob", "side:ann"], "{scratch}");
        }
    }
}

#[test]
fn o1_a_save_by_renaming_is_its_programs_base() {
    let (hub, mut a, mut b) = pair();
    let editor = process();
    a.write(&editor, "p/scene.json", "v1");
    for content in ["v2", "stale"] {
        a.write(&editor, "p/scene.new", content);
        a.rename(&editor, "p/scene.new", "p/scene.json").unwrap();
        sync(&mut a, &mut b);
        if content == "v2" {
            b.write(&process(), "p/scene.json", "bob");
            sync(&mut b, &mut a);
        }
    }
    assert_eq!(hub.history("p/scene.json"), ["v1", "v2", "bob", "side:stale"]);
}

#[test]
fn o1_a_backup_replaces_only_an_earlier_backup_of_its_file() {
    for is_other_backup in [false, true] {
        let (hub, mut a, mut b) = pair();
        a.write(&process(), "p/cut.edl", "v1");
        let written = if is_other_backup { "p/cut.xml" } else { "p/cut.bak" };
        b.write(&process(), written, "bob");
        if is_other_backup {
            b.rename(&process(), written, "p/cut.bak").unwrap();
            b.write(&process(), written, "newer");
        }
        sync(&mut b, &mut a);
        let editor = process();
        a.rename(&editor, "p/cut.edl", "p/cut.bak").unwrap();
        a.write(&editor, "p/cut.edl", "v2");
        sync(&mut a, &mut b);
        assert_eq!(hub.history("p/cut.bak"), ["bob"]);
        assert_eq!(hub.history("p/cut.edl"), ["v1", "v2"]);
        assert!(a.was_told("left out") && hub.conflicts().is_empty());
    }
}

#[test]
fn o1_a_backup_whose_content_is_in_no_history_is_an_ordinary_save() {
    for name in ["p/Cargo.lock", "p/mix.temp.wav"] {
        let (hub, mut a, mut b) = pair();
        let (editor, backup) = (process(), format!("{name}.bak"));
        a.disconnect();
        b.write(&process(), &backup, "bob");
        b.sync();
        a.write(&editor, name, "ann");
        a.rename(&editor, name, &backup).unwrap();
        a.write(&editor, name, "");
        a.unlink_as(&editor, name).unwrap();
        a.connect();
        sync(&mut a, &mut b);
        let is_in_own = hub.find(name).is_some() && hub.history(name).contains(&"ann".into());
        assert!(is_in_own || hub.history(&backup) == ["bob", "side:ann"], "{name}");
    }
}

#[test]
fn o1_files_that_are_finished_through_a_leftover_scratch_file_all_arrive() {
    let (_hub, mut a, mut b) = pair();
    b.write(&process(), "p/out.tmp", "leftover");
    sync(&mut b, &mut a);
    a.disconnect();
    b.write(&process(), "p/out.tmp", "bob");
    b.sync();
    let takes = ["take1", "take2", "take3"];
    for take in takes {
        a.write(&shell(), "p/out.tmp", take);
        a.rename(&process(), "p/out.tmp", &format!("p/{take}.mov")).unwrap();
    }
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!(takes.map(|take| b.peek(&format!("p/{take}.mov"))), takes);
}

#[test]
fn o14_saves_under_a_name_that_looks_temporary_survive_its_rename() {
    for is_slow in [true, false] {
        let (hub, mut a, _b) = pair();
        let mixer = process();
        a.disconnect();
        for mix in ["one", "two", "three"] {
            a.write(&mixer, "p/reel.temp.wav", mix);
            if is_slow {
                a.sync();
            }
        }
        let renamer = if is_slow { mixer } else { process() };
        a.rename(&renamer, "p/reel.temp.wav", "p/reel.wav").unwrap();
        a.connect();
        a.sync();
        assert_eq!(hub.history("p/reel.wav"), ["one", "two", "three"]);
    }
}

#[test]
fn o28_a_temporary_backup_that_was_left_out_or_replaced_is_removed_without_a_conflict() {
    let (hub, mut a, mut b) = pair_with_file();
    let (ann, bob) = (process(), process());
    b.read(&bob, "p/f");
    b.disconnect();
    b.rename(&bob, "p/f", "p/f~").unwrap();
    b.write(&bob, "p/f", "first");
    b.save(&bob, "p/f", "second", Style::Vim).unwrap();
    a.rename(&ann, "p/f", "p/f~").unwrap();
    a.write(&ann, "p/f", "ann");
    a.sync();
    b.connect();
    sync(&mut b, &mut a);
    assert_eq!(hub.conflicts(), ["/p/f"]);
}

#[test]
fn o28_slow_saves_leave_no_conflict_at_the_backups_name() {
    for has_backup in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        if has_backup {
            a.save(&process(), "p/f", "v2", Style::Blender).unwrap();
            sync(&mut a, &mut b);
        }
        for (station, content) in [(&mut a, "ann"), (&mut b, "bob")] {
            let editor = process();
            station.disconnect();
            station.read(&editor, "p/f");
            station.write(&editor, "p/f@", content);
            station.rename(&editor, "p/f", "p/f1").unwrap();
            station.sync();
            station.rename(&editor, "p/f@", "p/f").unwrap();
        }
        for station in [&mut a, &mut b] {
            station.connect();
            station.sync();
        }
        assert_eq!(hub.conflicts(), ["/p/f"], "{has_backup}");
        resolve(&hub, &mut a, "p/f");
        a.save(&process(), "p/f", "next", Style::Blender).unwrap();
        a.sync();
        assert_eq!(hub.conflicts(), [""; 0]);
    }
}

#[test]
fn o1_a_file_with_a_locks_name_that_is_deleted_unsent_is_in_the_trash_and_disturbs_no_lock() {
    for (is_writers, is_taken) in [(false, false), (true, false), (true, true)] {
        let (hub, mut a, mut b) = pair_with_file();
        let writer = process();
        a.disconnect();
        a.write(&writer, "p/cut.lock", "notes");
        a.write(&writer, "p/cut.lock", "picture lock notes");
        a.unlink_as(&if is_writers { writer } else { process() }, "p/cut.lock").unwrap();
        a.restart();
        assert_eq!(a.names("p"), ["f"]);
        if is_taken {
            b.write(&process(), "p/cut.lock", "bob");
        }
        a.connect();
        sync(&mut a, &mut b);
        let all = hub.everything().remove("/p/cut.lock").expect("the save is in no history");
        let trashed = all.iter().filter(|(file, _)| file.deleted.is_some());
        let contents = trashed.flat_map(|(_, history)| history).flat_map(|it| &it.content);
        assert_eq!(
            Vec::from_iter(contents.map(|it| hub.text(it))),
            ["notes", "picture lock notes"]
        );
        assert_eq!(a.stat("p/cut.lock").is_ok(), is_taken);
        assert!(hub.conflicts().is_empty() && a.status().notices.is_empty());
    }
}

#[test]
fn o28_a_slow_backup_that_took_a_colleagues_save_goes_only_if_the_conflict_shows_that() {
    for is_refilled in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        a.disconnect();
        b.write(&process(), "p/f", "bob");
        b.sync();
        a.rename(&editor, "p/f", "p/f~").unwrap();
        a.sync();
        if is_refilled {
            a.write(&editor, "p/f", "ann");
        }
        a.unlink_as(&editor, "p/f~").unwrap();
        a.connect();
        sync(&mut a, &mut b);
        if is_refilled {
            assert_eq!(hub.conflicts(), ["/p/f"]);
            assert_eq!((b.peek("p/f"), b.sides("p")), ("bob".into(), vec!["ann".into()]));
        } else {
            assert_eq!((hub.conflicts(), b.names("p")), (vec!["/p/f".into()], vec!["f".into()]));
            assert_eq!(hub.history("p/f"), ["v1", "bob", "side:deleted"]);
        }
    }
}

/// Ann, offline, has renamed `p/f` to `backup` as the first step of a slow save.
fn begin_slow_save(a: &mut Station, backup: &str) -> Caller {
    let editor = process();
    a.read(&editor, "p/f");
    a.disconnect();
    a.rename(&editor, "p/f", backup).unwrap();
    a.sync();
    editor
}

#[test]
fn o28_a_backups_deletion_that_overtakes_its_save_conflicts_at_the_files_own_name() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = begin_slow_save(&mut a, "p/f~");
    b.write(&process(), "p/f", "bob");
    a.stall_uploads_from = 0;
    a.write(&editor, "p/f", "ann");
    a.unlink_as(&editor, "p/f~").unwrap();
    a.connect();
    a.sync();
    a.stall_uploads_from = u64::MAX;
    sync(&mut a, &mut b);
    assert_eq!(hub.conflicts(), ["/p/f"]);
    assert_eq!((b.peek("p/f"), b.sides("p")), ("bob".into(), vec!["ann".into()]));
    assert!(b.stat("p/f~").is_err());
}

#[test]
fn o28_edits_made_during_a_slow_save_conflict_at_their_own_name() {
    let (hub, mut a, mut b) = pair_with_file();
    let mut c = third(&hub);
    let editor = begin_slow_save(&mut a, "p/f~");
    for (station, content) in [(&mut b, "bob"), (&mut c, "cy")] {
        station.read(&process(), "p/f");
        station.disconnect();
        station.write(&process(), "p/f", content);
    }
    for station in [&mut a, &mut b, &mut c] {
        station.connect();
        station.run();
        assert!(!hub.conflicts().contains(&"/p/f~".into()));
    }
    a.write(&editor, "p/f", "ann");
    a.unlink_as(&editor, "p/f~").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(hub.conflicts(), ["/p/f"]);
    assert_eq!((b.peek("p/f"), b.sides("p")), ("bob".into(), vec!["ann".into(), "cy".into()]));
}

#[test]
fn o28_a_slow_save_leaves_the_history_at_its_name_and_a_plain_rename_takes_it_along() {
    for (backup, is_editors) in [("p/f~", true), ("p/f~", false), ("p/f1", true), ("p/f1", false)] {
        let (hub, mut a, _b) = pair_with_file();
        let editor = process();
        a.write(&editor, "p/f", "v2");
        a.rename(&if is_editors { editor.clone() } else { process() }, "p/f", backup).unwrap();
        a.sync();
        a.write(&editor, "p/f", "v3");
        a.sync();
        let histories = [hub.history("p/f"), hub.history(backup)];
        match is_editors || backup == "p/f~" {
            true => assert_eq!(histories, [&["v1", "v2", "deleted", "v3"][..], &["v2"]]),
            false => assert_eq!(histories, [&["v3"][..], &["v1", "v2"]]),
        }
    }
}

#[test]
fn o31_a_save_that_ends_after_its_first_step_leaves_the_last_save() {
    for (is_crash, is_killed) in [(false, true), (true, true), (false, false), (true, false)] {
        let (hub, mut a, mut b) = pair_with_file();
        let (editor, folder) = (process(), a.stat("p").unwrap().node);
        a.read(&editor, "p/f");
        a.rename(&editor, "p/f", "p/f1").unwrap();
        let step = a.drive.follow_saver(a.now(), &editor, folder, &Name::new("f").unwrap());
        if !(is_crash && is_killed) {
            a.drive.handle_end_of_saver(a.now(), step.unwrap(), is_killed);
        }
        if is_crash {
            a.restart();
            a.sync();
        }
        assert_eq!(a.names("p"), ["f", "f1"][usize::from(!is_killed)..]);
        sync(&mut a, &mut b);
        assert_eq!((b.names("p"), b.peek("p/f1")), (a.names("p"), "v1".into()));
        assert_eq!(hub.history("p/f") == ["v1"], is_killed);
        assert_eq!(a.was_told("stays at its last save"), is_killed);
    }
}

#[test]
fn o42_backups_that_are_made_by_copying_replace_each_other_and_nothing_else() {
    for (is_slow, is_copy) in [(false, true), (true, true), (false, false), (true, false)] {
        let (hub, a, b) = pair_with_file();
        let mut stations = [a, b];
        for turn in 0..3 {
            let (station, editor) = (&mut stations[turn % 2], process());
            station.sync();
            let old = station.read(&editor, "p/f");
            if turn > 0 {
                station.unlink_as(&editor, "p/f~").unwrap();
            }
            if is_slow {
                station.sync();
            }
            station.write(&editor, "p/f~", if is_copy || turn != 1 { &old } else { "work" });
            station.write(&editor, "p/f", &format!("turn {turn}"));
            station.sync();
        }
        assert_eq!(hub.conflicts(), ["/p/f~"][..usize::from(!is_copy)], "{is_slow}");
    }
}

#[test]
fn o28_what_a_slow_backup_took_unread_is_no_side_once_an_edit_has_built_on_it() {
    let (hub, mut a, mut b) = pair_with_file();
    let (ann, bob) = (process(), process());
    a.read(&ann, "p/f");
    b.write(&bob, "p/f", "v2");
    let late = b.open_empty(&bob, "p/f").unwrap();
    b.put(&late, "v3");
    a.run();
    a.rename(&ann, "p/f", "p/f~").unwrap();
    a.sync();
    b.close(&bob, &late);
    b.sync();
    a.write(&ann, "p/f", "ann");
    sync(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "v2", "deleted", "v3", "side:ann"]);
}
