//! Nobody replaces a colleague's version of a file that they knew, without having loaded it.

use std::time::Duration;

use rushes_ledger::OpId;

use crate::support::*;

const APPEND: OpenFlags = OpenFlags { truncate: false, append: true };
pub const PEEK: BytesRead = BytesRead { bytes: 16, file_bytes: 4096, ..BytesRead::ALL };

/// Ann's `editor` has read `file`, and Bob has saved it since.
pub fn behind_at(file: &str, editor: &Caller) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    b.write(&process(), file, "v1");
    sync(&mut b, &mut a);
    a.read(editor, file);
    b.write(&process(), file, "bob");
    sync(&mut b, &mut a);
    (hub, a, b)
}

pub fn child_of(parent: &Caller, child: Caller) -> Caller {
    Caller { ancestors: [&[parent.process], &parent.ancestors[..]].concat(), ..child }
}

pub fn append(station: &mut Station, caller: &Caller, file: &str, text: &str) {
    let opened = station.open(caller, file, APPEND).unwrap();
    let content = station.disk.drafts[&opened.draft].clone() + text;
    station.put(&opened, &content);
    station.close(caller, &opened);
    station.sync();
}

fn version_of(station: &mut Station, file: &str) -> (NodeId, OpId) {
    let stat = station.stat(file).unwrap();
    (stat.node, stat.saved.unwrap().version)
}

pub fn read_part(station: &mut Station, caller: &Caller, file: &str, read: BytesRead) {
    let (node, version) = version_of(station, file);
    let reading = station.drive.judge().reading(node, version).unwrap();
    station.judge(|it, now| it.note_read(now, caller, &reading, read));
}

pub fn lock(station: &mut Station, opened: &Opened) {
    let (node, locker) = (opened.node, Locker::Draft(opened.draft));
    station.call(|drive, now| drive.lock(now, node, locker, LockMode::Exclusive)).unwrap();
}

#[track_caller]
fn assert_refused(hub: &Hub, station: &mut Station, file: &str, case: impl std::fmt::Debug) {
    station.sync();
    assert_eq!(hub.conflicts(), [format!("/{file}")], "{case:?}");
    assert!(station.peek(file).starts_with("bob"), "{case:?}");
    assert_eq!(hub.history(file).last().unwrap(), "side:ann", "{case:?}");
}

#[track_caller]
fn assert_committed(hub: &Hub, station: &mut Station, file: &str) {
    station.sync();
    assert_eq!((hub.conflicts(), station.peek(file)), (Vec::new(), "ann".into()));
}

#[test]
fn o2_an_append_commits_and_forgives_nobody() {
    for style in Style::ALL {
        let editor = process();
        for appender in [editor.clone(), child_of(&editor, process()), shell()] {
            let saver = if appender.program == "bash" { process() } else { editor.clone() };
            let (hub, mut a, _b) = behind_at("p/f", &editor);
            append(&mut a, &appender, "p/f", "+note");
            assert_eq!(hub.history("p/f"), ["v1", "bob", "bob+note"]);
            a.restart();
            a.save(&saver, "p/f", "ann", style).unwrap();
            assert_refused(&hub, &mut a, "p/f", (style, &appender));
        }
    }
}

#[test]
fn o2_a_childs_edit_commits_and_does_not_forgive_its_parent() {
    let editor = process();
    let (hub, mut a, _b) = behind_at("p/f", &editor);
    let sed = child_of(&editor, process());
    a.read(&sed, "p/f");
    a.save(&sed, "p/f", "bob, tidied", Style::Rsync).unwrap();
    a.sync();
    assert!(hub.conflicts().is_empty());
    a.write(&editor, "p/f", "ann");
    assert_refused(&hub, &mut a, "p/f", ());
}

#[test]
fn o2_appending_to_a_file_that_was_never_read_is_not_reading_it() {
    for is_queued in [false, true] {
        let (hub, mut a, mut b) = pair();
        b.write(&process(), "p/f", "bob");
        sync(&mut b, &mut a);
        a.stall_uploads_from = if is_queued { 0 } else { u64::MAX };
        append(&mut a, &shell(), "p/f", "+note");
        a.write(&shell(), "p/f", "ann");
        a.stall_uploads_from = u64::MAX;
        assert_refused(&hub, &mut a, "p/f", is_queued);
    }
}

#[test]
fn o2_more_news_of_the_version_that_was_appended_to_is_no_load() {
    let (hub, mut a, mut b) = pair();
    b.write(&process(), "p/f", "v1");
    let mut c = third(&hub);
    let outdated = process();
    sync(&mut b, &mut c);
    c.read(&outdated, "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    a.stall_uploads_from = 0;
    append(&mut a, &shell(), "p/f", "+note");
    c.write(&outdated, "p/f", "cy");
    sync(&mut c, &mut a);
    keep_current(&hub, &mut c);
    a.sync();
    a.stall_uploads_from = u64::MAX;
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (Vec::new(), "bob+note".into()));
    a.write(&shell(), "p/f", "ann");
    assert_refused(&hub, &mut a, "p/f", ());
}

#[test]
fn o2_a_program_takes_on_what_its_user_has_missed_by_appending() {
    let (hub, mut a, _b) = behind_at("p/f", &process());
    let script = process();
    append(&mut a, &script, "p/f", "+note");
    a.write(&script, "p/f", "ann");
    assert_refused(&hub, &mut a, "p/f", ());
}

#[test]
fn o2_what_was_missed_outlasts_a_rename_and_a_crowd_of_readers() {
    let editor = process();
    let (hub, mut a, mut b) = pair_with_file();
    a.read(&editor, "p/f");
    (0..200).for_each(|_| _ = a.read(&process(), "p/f"));
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    append(&mut a, &editor, "p/f", "+note");
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.sync();
    a.write(&editor, "p/g", "ann");
    assert_refused(&hub, &mut a, "p/g", ());
}

#[test]
fn o3_a_lock_is_no_read_whoever_takes_it() {
    for is_own in [true, false] {
        let editor = process();
        let (hub, mut a, _b) = behind_at("p/f", &editor);
        let opened = a.open(&editor, "p/f", OpenFlags::default()).unwrap();
        let other = a.open(&process(), "p/f", OpenFlags::default()).unwrap();
        lock(&mut a, if is_own { &opened } else { &other });
        a.put(&opened, "ann");
        a.close(&editor, &opened);
        a.release(&other);
        assert_refused(&hub, &mut a, "p/f", is_own);
    }
}

#[test]
fn l10_writers_that_never_read_take_turns_under_a_lock() {
    let (hub, a, b) = pair_with_file();
    let mut stations = [a, b];
    for turn in 0..6 {
        let (station, job) = (&mut stations[turn % 2], shell());
        station.sync();
        let opened = station.open_empty(&job, "p/f").unwrap();
        lock(station, &opened);
        station.put(&opened, &turn.to_string());
        station.close(&job, &opened);
        station.drive.unlock(station.now(), opened.node);
        station.sync();
    }
    assert_eq!(hub.history("p/f"), ["v1", "0", "1", "2", "3", "4", "5"]);
}

#[test]
fn l10_a_lock_is_a_turn_only_for_the_program_that_took_it_and_its_children() {
    for is_child in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        b.write(&process(), "p/f", "bob");
        sync(&mut b, &mut a);
        let holder = process();
        let held = a.open(&holder, "p/f", APPEND).unwrap();
        lock(&mut a, &held);
        a.write(&if is_child { child_of(&holder, shell()) } else { shell() }, "p/f", "ann");
        a.release(&held);
        match is_child {
            true => assert_committed(&hub, &mut a, "p/f"),
            false => assert_refused(&hub, &mut a, "p/f", ()),
        }
    }
}

#[test]
fn l10_a_file_that_was_made_to_be_locked_can_be_written_through_another_open() {
    for was_known in [false, true] {
        let (hub, mut a, _b) = pair();
        if was_known {
            a.write(&process(), "p/f", "old");
            a.read(&process(), "p/f");
            a.unlink("p/f").unwrap();
            a.sync();
            hub.pass(Duration::from_secs(3600));
        }
        let flock = process();
        a.look(&flock, "p/f").unwrap_err();
        let held = a.open(&flock, "p/f", APPEND).unwrap();
        lock(&mut a, &held);
        a.write(&child_of(&flock, shell()), "p/f", "ann");
        a.release(&held);
        assert_committed(&hub, &mut a, "p/f");
    }
}

#[test]
fn o4_truncating_ends_an_appenders_exemption() {
    for (size, appends_first) in [(0, false), (1, false), (0, true)] {
        let editor = process();
        let (hub, mut a, _b) = behind_at("p/f", &editor);
        let opened = a.open(&editor, "p/f", APPEND).unwrap();
        if appends_first {
            a.put(&opened, "bob+note");
            a.fsync(&opened);
            a.sync();
        }
        a.drive.truncated(a.now(), opened.handle, Some(editor.process), size);
        a.put(&opened, "ann");
        a.close(&editor, &opened);
        assert_refused(&hub, &mut a, "p/f", (size, appends_first));
    }
}

#[test]
fn o5_a_peek_is_no_load() {
    for style in Style::ALL.into_iter().filter(|it| *it != Style::InPlace) {
        let editor = process();
        let (hub, mut a, _b) = behind_at("p/f", &editor);
        read_part(&mut a, &editor, "p/f", PEEK);
        a.save(&editor, "p/f", "ann", style).unwrap();
        assert_refused(&hub, &mut a, "p/f", style);
    }
}

#[test]
fn o5_a_peek_does_not_lower_how_much_makes_a_load() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    b.write(&process(), "p/f", "bob");
    b.sync();
    a.disconnect();
    a.write(&process(), "p/f", "outdated");
    read_part(&mut a, &editor, "p/f", PEEK);
    a.connect();
    sync(&mut a, &mut b);
    keep_current(&hub, &mut b);
    a.sync();
    read_part(&mut a, &editor, "p/f", PEEK);
    a.write(&editor, "p/f", "ann");
    assert_refused(&hub, &mut a, "p/f", ());
}

#[test]
fn o5_half_of_the_file_is_a_load_and_so_is_as_much_as_was_read_before() {
    for (first, second) in [(BytesRead::ALL, BytesRead { bytes: 2048, ..PEEK }), (PEEK, PEEK)] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        read_part(&mut b, &editor, "p/f", first);
        a.write(&process(), "p/f", "v2");
        sync(&mut a, &mut b);
        read_part(&mut b, &editor, "p/f", second);
        b.write(&editor, "p/f", "ann");
        assert_committed(&hub, &mut b, "p/f");
    }
}

#[test]
fn o5_a_peek_is_enough_for_a_change_to_a_part_and_for_no_more() {
    for is_whole in [false, true] {
        let database = process();
        let (hub, mut a, b) = behind_at("p/f", &database);
        let opened = a.open(&database, "p/f", OpenFlags::default()).unwrap();
        a.judge(|it, now| it.note_read_through(now, opened.handle, PEEK));
        a.put(&opened, "a");
        if is_whole {
            a.judge(|it, now| it.guard_change(now, opened.handle, Reach::Whole));
        }
        a.put(&opened, "ann");
        a.close(&database, &opened);
        match is_whole {
            true => assert_refused(&hub, &mut a, "p/f", ()),
            false => assert_committed(&hub, &mut a, "p/f"),
        }
        assert!(!b.was_told("replaced"));
    }
}

#[test]
fn o6_a_read_through_a_handle_of_a_replaced_file_sets_a_base() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    let opened = a.open(&editor, "p/f", OpenFlags::default()).unwrap();
    a.save(&process(), "p/f", "v2", Style::Rsync).unwrap();
    a.judge(|it, now| it.read_through(now, opened.handle));
    a.close(&editor, &opened);
    sync(&mut a, &mut b);
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    a.read(&process(), "p/f");
    a.write(&editor, "p/f", "ann");
    assert_refused(&hub, &mut a, "p/f", ());
}

#[test]
fn o7_a_child_saves_on_its_parents_base() {
    for (style, child) in Style::ALL.map(|it| [(it, process()), (it, shell())]).concat() {
        let editor = process();
        let (hub, mut a, _b) = behind_at("p/f", &editor);
        a.read(&process(), "p/f");
        let child = child_of(&child_of(&editor, shell()), child);
        a.save(&child, "p/f", "ann", style).unwrap();
        assert_refused(&hub, &mut a, "p/f", (style, child));
    }
}

#[test]
fn o7_a_shell_that_has_run_cat_and_a_previewers_child_save_for_nobody_else() {
    let editor = process();
    let (hub, mut a, _b) = behind_at("p/f", &editor);
    let terminal = child_of(&editor, shell());
    a.read(&child_of(&terminal, process()), "p/f");
    a.write(&terminal, "p/f", "ann");
    assert_committed(&hub, &mut a, "p/f");

    let browser = Caller { program: "nautilus".into(), ..process() };
    let (hub, mut a, _b) = behind_at("p/f", &browser);
    a.write(&child_of(&browser, process()), "p/f", "ann");
    assert_committed(&hub, &mut a, "p/f");
}

#[test]
fn o8_a_file_with_a_locks_name_is_guarded_for_whoever_has_read_it() {
    for style in Style::ALL {
        let cargo = process();
        let (hub, mut a, _b) = behind_at("p/Cargo.lock", &cargo);
        a.save(&cargo, "p/Cargo.lock", "ann", style).unwrap();
        assert_refused(&hub, &mut a, "p/Cargo.lock", style);
    }
}

#[test]
fn o8_a_lock_that_a_colleague_has_held_or_left_can_be_taken() {
    for is_left in [false, true] {
        let (hub, mut a, mut b) = pair();
        let editor = process();
        a.write(&editor, "p/f.lck", "first");
        a.unlink_as(&editor, "p/f.lck").unwrap();
        sync(&mut a, &mut b);
        b.write(&process(), "p/f.lck", "bob");
        sync(&mut b, &mut a);
        if is_left { &mut a } else { &mut b }.unlink("p/f.lck").unwrap();
        b.run();
        a.write(&editor, "p/f.lck", "ann");
        assert_committed(&hub, &mut a, "p/f.lck");
    }
}

#[test]
fn o9_a_folder_that_is_copied_back_conflicts_however_slowly() {
    for is_moved in [false, true] {
        let (hub, mut a, mut b) = pair();
        a.mkdir("p/cut").unwrap();
        a.write(&process(), "p/cut/f", "v1");
        sync(&mut a, &mut b);
        b.write(&process(), "p/cut/f", "bob");
        sync(&mut b, &mut a);
        match is_moved {
            true => a.rename(&process(), "p/cut", "p/old").unwrap(),
            false => a.unlink("p/cut/f").and_then(|()| a.rmdir("p/cut")).unwrap(),
        }
        a.mkdir("p/cut").unwrap();
        a.sync();
        hub.pass(Duration::from_secs(3600));
        a.write(&process(), "p/cut/f", "ann");
        assert_refused(&hub, &mut a, "p/cut/f", is_moved);
    }
}

#[test]
fn o9_a_new_file_long_after_a_rename_commits_and_takes_nothing_away() {
    let (hub, mut a, mut b) = behind_at("p/log", &process());
    a.rename(&process(), "p/log", "p/yesterday").unwrap();
    a.sync();
    hub.pass(Duration::from_secs(3600));
    a.write(&shell(), "p/log", "ann");
    assert_committed(&hub, &mut a, "p/log");
    b.sync();
    assert_eq!(b.status().notices, []);
    a.unlink("p/yesterday").unwrap();
    sync(&mut a, &mut b);
    assert!(b.was_told("had not read it"));
}

#[test]
fn o11_copying_a_version_to_its_backup_is_no_load() {
    for backup in ["p/f~", "p/f.bak"] {
        let vim = process();
        let (hub, mut a, _b) = behind_at("p/f", &vim);
        let copy = a.open_empty(&vim, backup).unwrap();
        let text = a.read(&vim, "p/f");
        a.put(&copy, &text);
        a.close(&vim, &copy);
        a.write(&vim, "p/f", "ann");
        assert_refused(&hub, &mut a, "p/f", backup);
    }
}

#[test]
fn o17_two_users_of_one_workstation_who_create_one_name_conflict() {
    for is_one_process in [true, false] {
        let (hub, mut a, _b) = pair();
        let user = |uid| Caller { uid, ..process() };
        let (ann, bob) = (user(1), user(2));
        [&ann, &bob].into_iter().for_each(|it| _ = a.look(it, "p/f").unwrap_err());
        a.write(&bob, "p/f", "bob");
        a.sync();
        a.write(&if is_one_process { ann } else { user(1) }, "p/f", "ann");
        assert_refused(&hub, &mut a, "p/f", is_one_process);
    }
}

#[test]
fn o19_a_first_read_that_missed_the_journal_is_recovered() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    b.read(&editor, "p/f");
    let lost = b.drive.take_writes();
    b.start();
    lost.first_reads.iter().for_each(|it| b.drive.judge_mut().recover_first_read(it));
    a.write(&process(), "p/f", "bob");
    sync(&mut a, &mut b);
    b.write(&editor, "p/f", "ann");
    assert_refused(&hub, &mut b, "p/f", ());
}

#[test]
fn o19_a_frame_that_was_painted_just_before_a_crash_is_no_render() {
    let (hub, mut a, _b) = pair();
    let renderer = Caller { program: "blender".into(), ..process() };
    let frame = a.open_empty(&renderer, "p/f.exr").unwrap();
    a.put(&frame, "half");
    let painted = a.open(&process(), "p/f.exr", APPEND).unwrap();
    a.record();
    a.put(&painted, "half, painted");
    a.start();
    a.sync();
    assert_eq!(hub.history("p/f.exr"), ["half, painted"]);
    assert_eq!(hub.entry("p/f.exr").purpose, rushes_ledger::Purpose::Edit);
}

fn keep_current(hub: &Hub, station: &mut Station) {
    let entry = hub.entry("p/f");
    let seen = entry.sides.iter().map(|it| it.op).collect();
    let (file, current) = (entry.id, entry.made_by);
    station.request(Change::Resolve { file, current, seen, keep: Keep::Current });
}

#[test]
fn o23_choosing_a_colleagues_version_is_not_loading_it() {
    let (hub, mut a, _b) = behind_at("p/f", &process());
    a.write(&process(), "p/f", "ann");
    keep_current(&hub, &mut a);
    a.write(&process(), "p/f", "ann");
    assert_refused(&hub, &mut a, "p/f", ());
}

#[test]
fn o23_a_user_who_chose_a_version_still_knows_the_file() {
    for is_restore in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        b.read(&process(), "p/f");
        a.write(&process(), "p/f", "v2");
        a.sync();
        if is_restore {
            let entry = hub.entry("p/f");
            a.request(Change::Restore { file: entry.id, version: 1, base: Some(entry.made_by) });
        } else {
            b.write(&process(), "p/f", "outdated");
            sync(&mut b, &mut a);
            keep_current(&hub, &mut a);
        }
        sync(&mut a, &mut b);
        let editor = process();
        b.read(&editor, "p/f");
        b.write(&editor, "p/f", "bob");
        sync(&mut b, &mut a);
        a.write(&shell(), "p/f", "ann");
        assert_refused(&hub, &mut a, "p/f", is_restore);
    }
}

#[test]
fn o36_a_patch_to_a_rejected_side_does_not_commit_on_its_writers_base() {
    for writes_first in [false, true] {
        let (outdated, patcher) = (process(), process());
        let (hub, mut a, mut b) = behind_at("p/f", &outdated);
        a.read(&patcher, "p/f");
        a.disconnect();
        a.write(&outdated, "p/f", "an");
        let opened = a.open(&patcher, "p/f", OpenFlags::default()).unwrap();
        if writes_first {
            a.put(&opened, "ann");
        }
        a.connect();
        sync(&mut a, &mut b);
        keep_current(&hub, &mut b);
        a.sync();
        a.put(&opened, "ann");
        a.close(&patcher, &opened);
        assert_refused(&hub, &mut a, "p/f", writes_first);
    }
}

#[test]
fn o23_a_program_whose_deletion_was_contested_keeps_its_base() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    a.unlink_as(&editor, "p/f").unwrap();
    b.write(&process(), "p/f", "bob");
    sync(&mut a, &mut b);
    keep_current(&hub, &mut b);
    b.unlink("p/f").unwrap();
    sync(&mut b, &mut a);
    a.write(&editor, "p/f", "ann");
    a.sync();
    assert_eq!(hub.history("p/f").last().unwrap(), "side:ann");
}

#[test]
fn o32_a_step_of_the_clock_does_not_end_a_miss() {
    for restarts in [false, true] {
        let (hub, mut a, mut b) = pair();
        a.look(&process(), "p/f").unwrap_err();
        b.write(&process(), "p/f", "bob");
        sync(&mut b, &mut a);
        a.clock_error = Duration::from_secs(3600);
        a.run();
        if restarts {
            a.restart();
        }
        a.write(&process(), "p/f", "ann");
        assert_refused(&hub, &mut a, "p/f", restarts);
    }
}

#[test]
fn c9_saves_on_top_of_an_outdated_one_are_one_side() {
    let editor = process();
    let (_hub, mut a, _b) = behind_at("p/f", &editor);
    a.disconnect();
    ["one", "two", "ann"].into_iter().for_each(|text| a.write(&editor, "p/f", text));
    a.connect();
    a.sync();
    assert_eq!(a.sides("p"), ["ann"]);
}

#[test]
fn o39_a_peek_at_a_file_that_is_renamed_here_does_not_hide_a_load_of_this_one() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.write(&process(), "p/g", "g1");
    read_part(&mut a, &editor, "p/g", PEEK);
    a.read(&editor, "p/f");
    sync(&mut a, &mut b);
    b.write(&process(), "p/g", "g2");
    sync(&mut b, &mut a);
    a.rename(&process(), "p/g", "p/f").unwrap();
    sync(&mut a, &mut b);
    b.read(&process(), "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    assert_eq!(hub.history("p/f"), ["v1", "g2", "bob"]);
    a.unlink_as(&editor, "p/f").unwrap();
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f"]);
}

#[test]
fn o39_a_reader_keeps_its_base_when_a_file_that_it_has_missed_fails_to_replace_this_one() {
    let editor = process();
    let (hub, mut a, mut b) = behind_at("p/g", &editor);
    b.write(&process(), "p/f", "v1");
    sync(&mut b, &mut a);
    let mover = process();
    a.read(&mover, "p/f");
    b.write(&process(), "p/f", "v2");
    sync(&mut b, &mut a);
    a.read(&editor, "p/f");
    a.rename(&mover, "p/g", "p/f").unwrap();
    a.sync();
    let entry = hub.entry("p/f");
    let (file, current, seen) = (entry.id, entry.made_by, vec![entry.sides[0].op]);
    a.request(Change::Resolve { file, current, seen, keep: Keep::Current });
    a.write(&editor, "p/f", "ann");
    assert_committed(&hub, &mut a, "p/f");
}

#[test]
fn o104_deleting_a_colleagues_file_that_was_renamed_over_a_known_one_is_announced() {
    for case in 0..16 {
        let [is_child, is_editor, is_sent, loads] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
        a.read(&editor, "p/f");
        b.write(&process(), "p/n", "bob");
        sync(&mut b, &mut a);
        let mover = if is_child { child_of(&editor, process()) } else { process() };
        a.rename(&mover, "p/n", "p/f").unwrap();
        if is_sent {
            a.sync();
        }
        if loads {
            a.read(&editor, "p/f");
        }
        a.unlink_as(&if is_editor { editor } else { process() }, "p/f").unwrap();
        sync(&mut a, &mut b);
        let is_conflict = is_editor && !is_child && !loads;
        assert_eq!(hub.conflicts().len(), usize::from(is_conflict), "{case}");
        assert!(is_conflict || b.was_told("deleted") != loads, "{case}");
    }
}

/// Ann's user has read the file. Bob saves it, and another of her programs removes it and makes it again.
fn put_back_slowly(name: &str, bobs: &str) -> Vec<String> {
    let ((hub, mut a, mut b), tar) = (pair(), process());
    a.write(&process(), name, "v1");
    a.read(&process(), name);
    sync(&mut a, &mut b);
    b.write(&process(), name, bobs);
    sync(&mut b, &mut a);
    a.unlink_as(&tar, name).unwrap();
    a.sync();
    a.write(&tar, name, "ann");
    sync(&mut a, &mut b);
    hub.conflicts()
}

#[test]
fn o8_only_an_empty_file_at_a_locks_name_may_be_removed_unloaded_and_made_again() {
    assert_eq!(put_back_slowly("p/Cargo.lock", "bob"), ["/p/Cargo.lock"]);
    assert_eq!(put_back_slowly("p/job.lock", ""), [""; 0]);
}
