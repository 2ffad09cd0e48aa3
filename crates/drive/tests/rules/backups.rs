//! A backup reaches the hub in the same step as the save that made it.

use std::time::Duration;

use crate::support::*;

fn assert_one_step(hub: &Hub, files: &[(&str, &str)]) {
    let log = hub.0.borrow().log.feed.clone();
    let first_shown = |(file, content): &(&str, &str)| {
        let entry = hub.entry(file);
        assert_eq!(hub.text(&entry.content), *content, "{file}");
        let news = rushes_ledger::News::File(rushes_ledger::Update::Present(entry.into()));
        log.iter().position(|(_, events)| events.iter().any(|event| event.news == news))
    };
    let steps: Vec<_> = files.iter().map(first_shown).collect();
    assert!(steps.iter().all(|step| step.is_some() && *step == steps[0]), "{steps:?}");
}

#[test]
fn s1_blenders_backup_and_new_version_are_one_step() {
    let (hub, mut a, _b) = pair_with_file();
    for [old, new] in [["v1", "v2"], ["v2", "v3"]] {
        a.save(&process(), "p/f", new, Style::Blender).unwrap();
        a.sync();
        assert_one_step(&hub, &[("p/f", new), ("p/f1", old)]);
    }
}

#[test]
fn s1_backups_that_shift_along_are_part_of_that_step() {
    let (hub, mut a, _b) = pair();
    let editor = process();
    a.write(&editor, "p/x.blend", "v2");
    a.write(&editor, "p/x.blend1", "v1");
    a.write(&editor, "p/x.blend@", "v3");
    for [from, to] in [["1", "2"], ["", "1"], ["@", ""]] {
        a.rename(&editor, &format!("p/x.blend{from}"), &format!("p/x.blend{to}")).unwrap();
        a.run();
    }
    a.sync();
    assert_one_step(&hub, &[("p/x.blend", "v3"), ("p/x.blend1", "v2"), ("p/x.blend2", "v1")]);
}

#[test]
fn s1_a_backup_waits_while_the_new_content_is_written_and_sent_and_across_a_restart() {
    let (hub, mut a, _b) = pair_with_file();
    let editor = process();
    a.rename(&editor, "p/f", "p/f.bak").unwrap();
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "a long render");
    a.sync();
    a.stall_uploads_from = 10;
    a.close(&editor, &opened);
    a.restart();
    a.sync();
    assert!(hub.find("p/f.bak").is_none());
    a.stall_uploads_from = u64::MAX;
    a.run();
    assert_one_step(&hub, &[("p/f", "a long render"), ("p/f.bak", "v1")]);
}

#[test]
fn a_backup_whose_blocks_are_out_of_reach_delays_its_save_only_briefly() {
    let (hub, mut a, _b) = pair();
    a.write(&process(), "p/f", "a long render");
    a.stall_uploads_from = 10;
    a.save(&process(), "p/f", "v2", Style::Blender).unwrap();
    assert_eq!(hub.history("p/f"), ["a long render"]);
    hub.pass(Duration::from_secs(2));
    a.run();
    assert_eq!(hub.history("p/f"), ["a long render", "v2"]);
}

#[test]
fn c13_a_backup_does_not_land_on_an_old_one_that_a_colleague_has_renamed() {
    let (hub, mut a, mut b) = pair_with_file();
    a.save(&process(), "p/f", "v2", Style::Blender).unwrap();
    a.disconnect();
    b.run();
    b.rename(&process(), "p/f1", "p/approved").unwrap();
    b.sync();
    a.save(&process(), "p/f", "v3", Style::Blender).unwrap();
    a.connect();
    a.sync();
    assert_eq!(hub.history("p/approved"), ["v1"]);
    assert_eq!(hub.history("p/f"), ["v1", "v2", "v3"]);
}

#[test]
fn s7_an_old_disk_that_repeats_a_backup_that_was_left_out_leaves_no_refused_file() {
    for is_moved in [false, true] {
        let (_hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.save(&editor, "p/f", "v2", Style::Blender).unwrap();
        sync(&mut a, &mut b);
        a.disconnect();
        match is_moved {
            true => b.rename(&process(), "p/f1", "p/approved").unwrap(),
            false => b.write(&process(), "p/f1", "bob"),
        }
        b.sync();
        a.rename(&editor, "p/f", "p/f1").unwrap();
        a.record();
        let old_disk = a.disk.clone();
        a.write(&editor, "p/f", "v3");
        a.connect();
        a.sync();
        a.disk = old_disk;
        a.start();
        sync(&mut a, &mut b);
        assert_eq!(a.names("p"), b.names("p"), "{is_moved}");
    }
}

#[test]
fn c6_making_a_backup_is_no_reason_for_a_slow_save_to_conflict_over_the_next() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    for content in ["v2", "v3"] {
        a.write(&editor, "p/f@", content);
        a.rename(&editor, "p/f", "p/f1").unwrap();
        a.rename(&editor, "p/f@", "p/f").unwrap();
    }
    sync(&mut a, &mut b);
    b.rename(&process(), "p/f", "p/f1").unwrap();
    b.write(&process(), "p/f", "v4");
    sync(&mut b, &mut a);
    a.rename(&editor, "p/f", "p/f1").unwrap();
    a.sync();
    assert_eq!(hub.conflicts(), [""; 0]);
}

#[test]
fn c2_a_file_that_is_moved_while_it_is_open_keeps_its_writers_base() {
    for is_replacing in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        if is_replacing {
            a.write(&process(), "p/g", "other");
        }
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "ann");
        b.write(&process(), "p/f", "bob");
        a.run();
        a.rename(&process(), "p/f", "p/g").unwrap();
        a.symlink("p/f", "g").unwrap();
        a.close(&editor, &opened);
        sync(&mut a, &mut b);
        assert_eq!(hub.history("p/g").last().unwrap(), "side:ann", "{is_replacing}");
        assert_eq!(b.peek("p/g"), "bob");
    }
}

#[test]
fn what_is_written_to_a_file_after_it_went_with_a_temporary_backup_is_kept() {
    let (hub, mut a, _b) = pair_with_file();
    let logger = process();
    let opened = a.open_empty(&logger, "p/f").unwrap();
    a.save(&process(), "p/f", "v2", Style::Vim).unwrap();
    a.put(&opened, "late");
    a.close(&logger, &opened);
    a.sync();
    assert_eq!(hub.history("p/f~"), ["v1", "deleted", "unfinished:late"]);
}

#[test]
fn a_backup_does_not_conflict_with_one_that_came_and_went() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/f~", "first");
    sync(&mut a, &mut b);
    b.unlink("p/f~").unwrap();
    sync(&mut b, &mut a);
    a.write(&process(), "p/f~", "second");
    a.sync();
    a.unlink("p/f~").unwrap();
    sync(&mut a, &mut b);
    b.rename(&process(), "p/f", "p/f~").unwrap();
    b.sync();
    assert_eq!((b.peek("p/f~"), hub.conflicts().len()), ("v1".into(), 0));
}

#[test]
fn c6_a_name_whose_copy_was_removed_can_be_filled_again() {
    let (hub, _a, mut b) = pair_with_file();
    b.rename(&process(), "p/f", "p/g").unwrap();
    b.unlink("p/g").unwrap();
    b.write(&process(), "p/f", "bob");
    b.sync();
    b.write(&process(), "p/g", "new");
    b.sync();
    assert_eq!((b.peek("p/g"), hub.conflicts().len()), ("new".into(), 0));
}

#[test]
fn r3_a_copy_that_goes_back_to_its_files_old_name_is_judged_there() {
    let (_hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    a.disconnect();
    b.write(&process(), "p/f", "bob");
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.sync();
    a.rename(&editor, "p/g", "p/f").unwrap();
    a.write(&editor, "p/g", "ann");
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!([b.peek("p/f"), b.peek("p/g")], ["bob", "bob"]);
}

#[test]
fn r3_such_a_copy_is_judged_even_if_the_first_move_has_been_decided() {
    let (_hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    a.disconnect();
    b.write(&process(), "p/f", "bob");
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.sync();
    a.rename(&editor, "p/g", "p/f").unwrap();
    a.connect();
    a.run();
    a.write(&editor, "p/g", "ann");
    sync(&mut a, &mut b);
    assert_eq!([b.peek("p/f"), b.peek("p/g")], ["bob", "bob"]);
}

#[test]
fn an_open_file_stays_at_its_backups_name_when_its_first_name_is_refilled() {
    let (_hub, mut a, _b) = pair_with_file();
    let (writer, editor) = (process(), process());
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.write(&editor, "p/g", "v2");
    let opened = a.open_empty(&writer, "p/g").unwrap();
    a.put(&opened, "late");
    a.rename(&editor, "p/g", "p/g.bak").unwrap();
    a.write(&editor, "p/g", "new");
    a.write(&editor, "p/f", "other");
    a.close(&writer, &opened);
    a.sync();
    assert_eq!([a.peek("p/f"), a.peek("p/g"), a.peek("p/g.bak")], ["other", "new", "late"]);
}

#[test]
fn c6_a_copy_can_go_back_to_a_name_that_another_file_has_had_since() {
    let (hub, mut a, mut b) = pair_with_file();
    a.disconnect();
    a.rename(&process(), "p/f", "p/g").unwrap();
    a.sync();
    a.write(&process(), "p/f", "between");
    a.unlink("p/f").unwrap();
    a.sync();
    a.rename(&process(), "p/g", "p/f").unwrap();
    a.write(&process(), "p/g", "ann");
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!([b.peek("p/f"), b.peek("p/g")], ["v1", "ann"]);
    assert_eq!(hub.conflicts().len(), 0);
}

#[test]
fn o41_a_name_that_only_looks_temporary_does_not_replace_a_colleagues_like_it() {
    let (hub, mut a, mut b) = pair_with_file();
    for (station, text) in [(&mut b, "bob"), (&mut a, "ann")] {
        station.disconnect();
        station.write(&process(), "p/f", text);
        station.rename(&process(), "p/f", "p/mix.temp.wav").unwrap();
        station.write(&process(), "p/f", "next");
    }
    [&mut b, &mut a].into_iter().for_each(Station::connect);
    sync(&mut b, &mut a);
    assert_eq!(hub.history("p/mix.temp.wav"), ["bob"]);
}

#[test]
fn limit_o43_a_slow_save_shows_its_file_missing_only_once_the_wait_is_over() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    a.rename(&editor, "p/f", "p/f~").unwrap();
    let is_there = [1, 2].map(|seconds| {
        hub.pass(Duration::from_secs(seconds));
        a.run();
        b.run();
        b.stat("p/f").is_ok()
    });
    assert_eq!((is_there, b.peek("p/f~")), ([true, false], "v1".into()));
}

#[test]
fn o44_an_edit_follows_a_rename_to_a_backups_name_that_is_never_refilled() {
    let (hub, mut a, mut b) = pair_with_file();
    let (renamer, editor) = (process(), process());
    a.read(&renamer, "p/f");
    b.read(&editor, "p/f");
    b.disconnect();
    b.write(&editor, "p/f", "bob");
    a.rename(&renamer, "p/f", "p/f.old").unwrap();
    a.sync();
    b.connect();
    sync(&mut b, &mut a);
    assert!(hub.conflicts().is_empty(), "the edit is in conflict");
    assert_eq!(a.peek("p/f.old"), "bob");
}

/// Blender's save, with `kept` backups.
fn save_with_backups(station: &mut Station, blender: &Caller, kept: usize, content: &str) {
    station.write(blender, "p/s.blend@", content);
    let name =
        |n: usize| format!("p/s.blend{}", if n == 0 { String::new() } else { n.to_string() });
    let shifts = (0..kept).rev().map(|n| (name(n), name(n + 1)));
    for (from, to) in shifts.chain([("p/s.blend@".into(), name(0))]) {
        if station.look(blender, &from).is_ok() {
            if station.look(blender, &to).is_ok() {
                station.unlink_as(blender, &to).unwrap();
            }
            station.rename(blender, &from, &to).unwrap();
        }
    }
}

#[test]
fn o87_backups_shift_along_as_on_a_local_disk_however_many_saves_a_turn_has() {
    for (kept, turns, is_prompt) in (1..5).flat_map(|kept| {
        (0..81).flat_map(move |turns| [false, true].map(|is_prompt| (kept, turns, is_prompt)))
    }) {
        let ((hub, mut a, mut b), mut saved) = (pair(), 0);
        let turns = [1, 3, 9, 27].map(|digit| turns / digit % 3 + 1);
        for saves in turns {
            let blender = process();
            if saved > 0 {
                a.read(&blender, "p/s.blend");
            }
            if !is_prompt {
                a.stall_uploads_from = 0;
            }
            for _ in 0..saves {
                saved += 1;
                save_with_backups(&mut a, &blender, kept, &saved.to_string());
                a.run();
            }
            a.stall_uploads_from = u64::MAX;
            sync(&mut a, &mut b);
            let found = b.names("p").into_iter().map(|it| b.peek(&format!("p/{it}")));
            let wanted = (1..=saved).rev().take(kept + 1).map(|it| it.to_string());
            let case = format!("{kept} {turns:?} {is_prompt}");
            assert_eq!(Vec::from_iter(found), Vec::from_iter(wanted), "{case}");
            assert_eq!(hub.conflicts(), [""; 0], "{case}");
            std::mem::swap(&mut a, &mut b);
        }
    }
}

#[test]
#[should_panic(expected = "the backup's name is frozen")]
fn known_bug_o81_an_outdated_writer_conflicts_at_its_files_name_and_not_at_the_backups() {
    let ((hub, mut a, _b), writer, vim) = (pair_with_file(), process(), process());
    a.read(&writer, "p/f");
    a.write(&process(), "p/f", "v2");
    a.read(&vim, "p/f");
    let opened = a.open_empty(&writer, "p/f").unwrap();
    a.put(&opened, "outdated");
    a.rename(&vim, "p/f", "p/f~").unwrap();
    a.write(&vim, "p/f", "vim");
    a.close(&writer, &opened);
    _ = a.unlink_as(&vim, "p/f~");
    a.sync();
    assert!(!hub.conflicts().contains(&"/p/f~".into()), "the backup's name is frozen");
}
