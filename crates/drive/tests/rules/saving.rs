use rushes_ledger::AttributePatch;

use crate::support::*;

#[test]
fn s1_every_style_makes_one_version_and_leaves_nothing_behind() {
    for style in Style::ALL {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        for content in ["v2", "v3", "v4"] {
            a.save(&editor, "p/f", content, style).unwrap();
            assert_eq!(a.peek("p/f"), content);
            b.run();
            assert_eq!(b.peek("p/f"), content, "{style:?} did not send its save at once");
        }
        sync(&mut a, &mut b);
        assert_eq!(hub.history("p/f"), ["v1", "v2", "v3", "v4"], "{style:?}");
        if style == Style::Blender {
            assert_eq!(hub.history("p/f1").last().unwrap(), "v3");
        } else {
            assert_eq!(b.names("p"), ["f"], "{style:?}");
        }
        assert_eq!(a.names("p"), b.names("p"));
        assert!(hub.find("p/f~").is_none() && hub.find("p/f@").is_none());
        assert!(a.disk.snapshots.is_empty() && a.disk.drafts.is_empty());
    }
}

#[test]
fn s1_a_node_follows_the_rename_that_a_save_is_made_of() {
    let (_hub, mut a, _b) = pair_with_file();
    let editor = process();
    a.write(&editor, "p/f@", "v2");
    let (old, new) = (a.stat("p/f").unwrap().node, a.stat("p/f@").unwrap().node);
    a.rename(&editor, "p/f", "p/f1").unwrap();
    a.rename(&editor, "p/f@", "p/f").unwrap();
    a.sync();
    assert_eq!((a.stat("p/f1").unwrap().node, a.stat("p/f").unwrap().node), (old, new));
    assert_eq!(a.call(|drive, now| drive.stat(now, old)).unwrap().name.to_string(), "f1");
}

#[test]
fn s1_swapping_two_files_loses_neither() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/g", "other");
    a.sync();
    for (from, to) in [("p/f", "p/x"), ("p/g", "p/f"), ("p/x", "p/g")] {
        a.rename(&process(), from, to).unwrap();
        a.run();
    }
    sync(&mut a, &mut b);
    assert_eq!(b.names("p"), ["f", "g"]);
    assert_eq!([b.peek("p/f"), b.peek("p/g")], ["other", "v1"]);
    assert!(hub.conflicts().is_empty());
}

#[test]
fn s2_a_close_that_returned_survives_a_crash_before_the_release() {
    let (hub, mut a, _b) = pair_with_file();
    let editor = process();
    for file in ["p/f", "p/new"] {
        let opened = a.open_empty(&editor, file).unwrap();
        a.put(&opened, "v2");
        a.flush(&editor, &opened, false);
    }
    a.restart();
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "v2"]);
    assert_eq!(hub.history("p/new"), ["v2"]);
}

#[test]
fn s3_flushes_that_are_not_the_end_make_no_version() {
    let (hub, mut a, _b) = pair_with_file();
    let bash = shell();
    let opened = a.open_empty(&bash, "p/f").unwrap();
    a.flush(&bash, &opened, false);
    a.put(&opened, "half");
    a.flush(&process(), &opened, false);
    a.sync();
    assert_eq!(a.peek("p/f"), "v1");
    a.put(&opened, "whole");
    a.flush(&bash, &opened, false);
    a.put(&opened, "whole, and a mapped page");
    a.release(&opened);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "whole, and a mapped page"]);
}

#[test]
fn s3_a_late_release_does_not_merge_two_saves_or_hide_one() {
    let (hub, mut a, _b) = pair_with_file();
    let (first, second) = (process(), process());
    let late = a.open_empty(&first, "p/f").unwrap();
    a.put(&late, "v2");
    a.flush(&first, &late, false);
    assert_eq!(a.peek("p/f"), "v2");
    let emptied = a.open_empty(&second, "p/f").unwrap();
    a.release(&late);
    a.flush(&second, &emptied, false);
    assert!(matches!(a.drive.locate(a.now(), &path("p/f")), Err(Stop::Need(Need::Release { .. }))));
    a.release(&emptied);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "v2", ""]);
}

#[test]
fn s4_a_replacement_cut_short_is_kept_as_unfinished() {
    for (style, crash) in
        [Style::Truncate, Style::Vim, Style::Tar].map(|it| [(it, false), (it, true)]).concat()
    {
        let (hub, mut a, _b) = pair_with_file();
        let editor = process();
        match style {
            Style::Vim => a.rename(&editor, "p/f", "p/f~").unwrap(),
            Style::Tar => a.unlink("p/f").unwrap(),
            _ => {}
        }
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "ha");
        a.sync();
        if crash {
            a.restart()
        } else {
            a.kill(&editor, &opened)
        }
        a.sync();
        assert_eq!(a.peek("p/f"), "v1");
        assert!(a.was_told("unfinished"));
        a.write(&process(), "p/f", "v2");
        assert_eq!(hub.history("p/f"), ["v1", "unfinished:ha", "v2"], "{style:?} {crash}");
    }
}

#[test]
fn s4_a_scratch_file_that_a_killed_colleague_has_left_freezes_nothing() {
    for (is_new_process, is_slow) in [(false, false), (false, true), (true, false), (true, true)] {
        let (hub, mut a, mut b) = pair_with_file();
        let save = |station: &mut Station, editor: &Caller, content| {
            station.read(editor, "p/f");
            station.write(editor, "p/f@", content);
            if is_slow {
                hub.pass(std::time::Duration::from_secs(10));
                station.sync();
            }
            station.rename(editor, "p/f", "p/f1").unwrap();
            station.rename(editor, "p/f@", "p/f").unwrap();
        };
        let (editor, killed) = (process(), process());
        save(&mut a, &editor, "first");
        sync(&mut a, &mut b);
        let opened = b.open_empty(&killed, "p/f@").unwrap();
        b.put(&opened, "ha");
        b.kill(&killed, &opened);
        sync(&mut b, &mut a);
        save(&mut a, &if is_new_process { process() } else { editor }, "second");
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts(), [""; 0], "{is_new_process} {is_slow}");
        assert_eq!(b.names("p"), ["f", "f1"]);
        assert_eq!(hub.history("p/f"), ["v1", "first", "unfinished:ha", "second"]);
    }
}

#[test]
fn s4_a_killed_command_spoils_its_shells_redirection_but_a_killed_worker_spoils_nothing() {
    for (opener, expected) in [(shell(), "unfinished:v2"), (process(), "v2")] {
        let (hub, mut a, _b) = pair_with_file();
        let opened = a.open_empty(&opener, "p/f").unwrap();
        a.put(&opened, "v2");
        a.flush(&process(), &opened, true);
        a.close(&opener, &opened);
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", expected]);
    }
}

#[test]
fn s5_a_killed_writer_that_replaced_nothing_is_saved() {
    let (hub, mut a, _b) = pair_with_file();
    for file in ["p/f", "p/new"] {
        let editor = process();
        let opened = a.open(&editor, file, OpenFlags::default()).unwrap();
        a.put(&opened, "v1 and more");
        a.kill(&editor, &opened);
        a.sync();
        assert_eq!(hub.history(file).last().unwrap(), "v1 and more");
    }
}

#[test]
fn s6_a_lost_reply_makes_no_conflict() {
    for style in Style::ALL {
        let (hub, mut a, _b) = pair_with_file();
        let editor = process();
        a.lose_next_reply = true;
        a.save(&editor, "p/f", "v2", style).unwrap();
        a.save(&editor, "p/f", "v3", style).unwrap();
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", "v2", "v3"], "{style:?}");
    }
}

#[test]
fn s7_an_old_disk_repeats_its_saves_harmlessly() {
    let (hub, mut a, _b) = pair_with_file();
    a.disconnect();
    a.write(&process(), "p/f", "v2");
    let old = a.disk.clone();
    a.connect();
    a.write(&process(), "p/f", "v3");
    a.disk = old;
    a.start();
    a.sync();
    assert_eq!(a.read(&process(), "p/f"), "v3");
    a.write(&process(), "p/f", "v4");
    assert_eq!(hub.history("p/f"), ["v1", "v2", "v3", "v4"]);
}

#[test]
fn s9_a_small_save_does_not_wait_for_a_large_one() {
    let (hub, mut a, _b) = pair();
    a.stall_uploads_from = 10;
    a.mkdir("p/d").unwrap();
    a.write(&process(), "p/d/large", "a very large render");
    a.set("p/d", AttributePatch { mode: Some(0o700), ..Default::default() }).unwrap();
    a.write(&process(), "p/d/small", "note");
    assert!(hub.find("p/d/small").is_some() && hub.find("p/d/large").is_none());
    assert_eq!(a.status().changes[0].state, QueuedState::Uploading);
}

#[test]
fn s12_attributes_ride_with_an_unsent_save_and_outlast_its_commit() {
    let (hub, mut a, mut b) = pair_with_file();
    let rsync = process();
    a.write(&rsync, "p/.f.Xy12zQ", "v2");
    let xattrs = [(b"user.a".to_vec().into(), Some(b"1".to_vec().into()))].into();
    a.set(
        "p/.f.Xy12zQ",
        AttributePatch { mode: Some(0o600), modified_ns: Some(7), xattrs, ends_growth: false },
    )
    .unwrap();
    a.rename(&rsync, "p/.f.Xy12zQ", "p/f").unwrap();
    let queued = a.stat("p/f").unwrap();
    assert_eq!(a.status().queued, 1);
    a.invalidations.clear();
    sync(&mut a, &mut b);
    let committed = a.stat("p/f").unwrap();
    assert_eq!(
        (&queued.attributes, queued.changed_ns),
        (&committed.attributes, committed.changed_ns)
    );
    assert_eq!(a.invalidations, []);
    assert_eq!(b.stat("p/f").unwrap().attributes, queued.attributes);
    assert_eq!((queued.attributes.mode, queued.attributes.modified_ns), (0o600, 7));
    assert_eq!(hub.history("p/f"), ["v1", "v2"]);
}

#[test]
fn r2_writers_share_a_draft_while_its_base_is_the_newest() {
    let (_hub, mut a, mut b) = pair_with_file();
    let writer = process();
    let first = a.open_empty(&writer, "p/f").unwrap();
    a.put(&first, "draft");
    assert_eq!([a.read(&writer, "p/f"), a.peek("p/f")], ["draft", "v1"]);
    assert_eq!(a.open(&process(), "p/f", OpenFlags::default()).unwrap().draft, first.draft);
    b.write(&process(), "p/f", "v2");
    a.run();
    assert_ne!(a.open(&process(), "p/f", OpenFlags::default()).unwrap().draft, first.draft);

    let new = a.open_empty(&writer, "p/new").unwrap();
    a.put(&new, "growing");
    sync(&mut a, &mut b);
    assert_eq!(a.peek("p/new"), "growing");
    assert_eq!(b.names("p"), ["f"]);
}

#[test]
fn a_file_renamed_over_its_target_before_it_is_closed_is_one_save() {
    let (hub, mut a, _b) = pair_with_file();
    let editor = process();
    let opened = a.open_empty(&editor, "p/scratch").unwrap();
    a.put(&opened, "v");
    a.rename(&editor, "p/scratch", "p/f").unwrap();
    a.put(&opened, "v2");
    a.close(&editor, &opened);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "v2"]);
    assert!(hub.find("p/scratch").is_none());
}

#[test]
fn writes_to_an_unlinked_file_go_to_history_and_bring_nothing_back() {
    let (hub, mut a, _b) = pair_with_file();
    let writer = process();
    for file in ["p/f", "p/anonymous"] {
        let opened = a.open(&writer, file, OpenFlags::default()).unwrap();
        a.unlink_as(&writer, file).unwrap();
        a.put(&opened, "late");
        a.close(&writer, &opened);
    }
    a.sync();
    assert!(a.names("p").is_empty() && hub.find("p/anonymous").is_none());
    assert_eq!(hub.history("p/f"), ["v1", "deleted", "unfinished:late"]);
}

#[test]
fn an_open_new_file_that_another_program_replaces_is_kept() {
    for style in [Style::Rsync, Style::Vim, Style::Blender, Style::Tar] {
        let (hub, mut a, _b) = pair();
        let writer = process();
        let opened = a.open_empty(&writer, "p/f").unwrap();
        a.put(&opened, "first");
        a.save(&process(), "p/f", "second", style).unwrap();
        a.close(&writer, &opened);
        a.sync();
        assert_eq!(a.peek("p/f"), "second", "{style:?}");
        match style {
            Style::Vim => assert_eq!(hub.history("p/f~"), ["unfinished:first", "deleted"]),
            Style::Blender => assert_eq!(hub.history("p/f1"), ["first"]),
            _ => assert_eq!(hub.history("p/f"), ["second", "unfinished:first"], "{style:?}"),
        }
    }
}

#[test]
fn a_rotated_log_keeps_its_writer() {
    let (hub, mut a, _b) = pair_with_file();
    let daemon = process();
    let opened = a.open(&daemon, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
    a.rename(&process(), "p/f", "p/f.1").unwrap();
    a.write(&process(), "p/f", "fresh");
    a.put(&opened, "v1, last line");
    a.close(&daemon, &opened);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "fresh"]);
    assert_eq!(hub.history("p/f.1"), ["v1", "v1, last line"]);
}

#[test]
fn a_file_that_is_renamed_away_and_back_is_unchanged() {
    let (hub, mut a, _b) = pair_with_file();
    a.rename(&process(), "p/f", "p/g").unwrap();
    a.rename(&process(), "p/g", "p/f").unwrap();
    assert_eq!(a.peek("p/f"), "v1");
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1"]);
}

#[test]
fn a_save_follows_a_queued_backup_that_was_unlinked() {
    let (hub, mut a, _b) = pair_with_file();
    a.write(&process(), "p/f1", "old backup");
    a.sync();
    a.rename(&process(), "p/f", "p/f1").unwrap();
    a.write(&process(), "p/f", "v2");
    a.unlink("p/f1").unwrap();
    a.write(&process(), "p/f1", "mine");
    a.sync();
    assert!(hub.conflicts().is_empty());
    assert_eq!(a.peek("p/f1"), "mine");
}

#[test]
fn a_file_moved_to_a_name_of_its_own_is_no_backup_and_is_never_dropped() {
    let (hub, mut a, mut b) = pair_with_file();
    a.disconnect();
    a.rename(&process(), "p/f", "p/keep").unwrap();
    a.write(&process(), "p/f", "v2");
    b.write(&process(), "p/keep", "bob");
    b.sync();
    a.connect();
    a.sync();
    assert_eq!(a.sides("p"), ["v1"]);
    assert_eq!(hub.conflicts().len(), 1);
}

#[test]
fn a_program_does_not_overwrite_the_successor_of_the_file_that_it_loaded() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    a.unlink("p/f").unwrap();
    sync(&mut a, &mut b);
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    a.write(&editor, "p/f", "stale");
    a.sync();
    assert_eq!((a.peek("p/f"), hub.conflicts().len()), ("bob".into(), 1));
}

#[test]
fn a_renumbered_frame_is_no_backup_and_is_never_dropped() {
    for (from, to) in [
        ("p/shot.1001.exr", "p/shot.1002.exr"),
        ("p/1.exr", "p/11.exr"),
        ("p/scan.0001", "p/scan.0002"),
        ("p/frame1", "p/frame10"),
        ("p/shot.exr", "shot.exr"),
    ] {
        let (hub, mut a, mut b) = pair();
        a.write(&process(), from, "frame");
        sync(&mut a, &mut b);
        a.disconnect();
        a.rename(&process(), from, to).unwrap();
        a.write(&process(), from, "next");
        b.write(&process(), to, "bob");
        b.sync();
        a.connect();
        a.sync();
        assert_eq!(hub.history(to), ["bob", "side:frame"], "{to}");
    }
}

/// What the file holds after it is emptied and closed, and the workstation crashes before the release.
/// What the file then holds, and whether its user is told that the emptying was undone.
fn emptied_before_a_crash(hold: Hold) -> (String, bool) {
    let (_hub, mut a, _b) = pair_with_file();
    let editor = process();
    let opened = a.open_empty(&editor, "p/f").unwrap();
    let flush = Flush { hold, ..flush_by(editor.process, false) };
    let ticket = a.drive.flush(a.now(), opened.handle, flush);
    a.snapshot(ticket);
    a.restart();
    a.sync();
    (a.peek("p/f"), a.was_told("has its content again"))
}

#[test]
fn w33_an_emptying_survives_a_crash_once_its_close_is_known_to_be_the_last() {
    assert_eq!(emptied_before_a_crash(Hold::Nothing), ("".into(), false));
}

#[test]
fn w4_w60_a_doubtful_close_is_told_of_if_it_can_no_longer_be_taken_back() {
    for (hold, is_crash) in
        [(Hold::Provisional, true), (Hold::Doubtful, false), (Hold::Nothing, true)]
    {
        let ((_hub, mut a, _b), editor) = (pair_with_file(), process());
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "half");
        let flush = Flush { hold, ..flush_by(editor.process, false) };
        let ticket = a.drive.flush(a.now(), opened.handle, flush);
        a.snapshot(ticket);
        if is_crash {
            a.restart();
        } else {
            a.drive.hurry(a.now(), FileId::ROOT);
            a.kill(&editor, &opened);
        }
        assert_eq!(a.was_told("may be unfinished"), hold != Hold::Nothing, "{hold:?}");
    }
}

#[test]
fn w120_an_ephemeral_workstation_sends_a_close_that_it_cannot_judge() {
    for is_ephemeral in [false, true] {
        for is_jobs in [false, true] {
            let (_hub, mut a, mut b) = pair_with_file();
            a.settings.is_ephemeral = is_ephemeral;
            a.restart();
            let (shell, job) = (Caller { program: "bash".into(), ..process() }, process());
            a.read(&shell, "p/f");
            let opened = a.open_empty(&shell, "p/f").unwrap();
            let flush = |by: &Caller, hold| Flush { hold, ..flush_by(by.process, false) };
            let last = if is_jobs {
                assert!(
                    a.drive.flush(a.now(), opened.handle, flush(&shell, Hold::Doubtful)).is_none()
                );
                a.put(&opened, "all");
                a.drive.wrote(a.now(), opened.handle, Some(job.process));
                flush(&job, Hold::Nothing)
            } else {
                a.put(&opened, "all");
                flush(&shell, Hold::Doubtful)
            };
            let ticket = a.drive.flush(a.now(), opened.handle, last);
            a.snapshot(ticket);
            a.drive.send_at_once(a.now(), rushes_drive::Subject::Change(opened.node));
            a.run();
            b.run();
            assert_eq!(b.peek("p/f"), if is_ephemeral { "all" } else { "v1" }, "{is_jobs}");
        }
    }
}

/// A replacement is closed, and the mount crashes before it knows whether that was its end.
#[test]
fn w4_w60_a_close_that_a_crash_leaves_in_doubt_is_a_conflict_and_not_the_version() {
    let after_a_crash = |holds: &[Hold]| {
        let ((_hub, mut a, _b), editor) = (pair_with_file(), process());
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "half or all");
        for &hold in holds {
            let flush = Flush { hold, ..flush_by(editor.process, false) };
            let ticket = a.drive.flush(a.now(), opened.handle, flush);
            a.snapshot(ticket);
        }
        a.restart();
        a.sync();
        (a.peek("p/f"), a.sides("p"))
    };
    for hold in [Hold::Provisional, Hold::Doubtful] {
        assert_eq!(after_a_crash(&[hold]), ("v1".into(), vec!["half or all".into()]));
    }
    assert_eq!(after_a_crash(&[Hold::Doubtful, Hold::Nothing]), ("half or all".into(), vec![]));
}

#[test]
fn w60_a_sync_waits_from_the_moment_of_a_doubted_save_until_its_own_release() {
    let ((_hub, mut a, _b), samba) = (pair_with_file(), process());
    let opened = a.open_empty(&samba, "p/f").unwrap();
    a.put(&opened, "half");
    let other = a.open(&process(), "p/f", OpenFlags::default()).unwrap();
    let now = a.now();
    a.drive.judge_mut().doubt_ending(now, opened.handle, std::time::Duration::from_secs(9));
    let flush = Flush { hold: Hold::Provisional, ..flush_by(samba.process, false) };
    let mut ticket = a.drive.flush(now, opened.handle, flush);
    for handle in [other.handle, opened.handle] {
        a.snapshot(ticket);
        assert_eq!(a.drive.late_saves_under(now, FileId::ROOT).len(), 1);
        ticket = a.drive.release(now, handle);
    }
    assert!(a.drive.late_saves_under(now, FileId::ROOT).is_empty());
}

#[test]
fn w57_a_line_that_is_appended_while_a_crossed_replacement_is_saved_is_still_kept_aside() {
    let (_hub, mut a, _b) = pair_with_file();
    let [first, second, appender] = [(); 3].map(|()| process());
    let crossed = a.open_empty(&first, "p/f").unwrap();
    a.put(&crossed, "first");
    let crossing = a.open(&second, "p/f", OpenFlags::default()).unwrap();
    let (aside, _) = a.drive.judge_mut().route_change(crossing.handle, Touch::Emptying).copies[0];
    a.disk.drafts.insert(aside, "first".into());
    a.drive.truncate_at_open(a.now(), crossing.handle);
    let log = a.open(&appender, "p/f", OpenFlags { append: true, truncate: false }).unwrap();

    let saving = a.drive.flush(a.now(), crossed.handle, flush_by(first.process, false));
    let ground = a.drive.judge_mut().route_change(log.handle, Touch::Adding).also.unwrap();
    a.put(&log, "line");
    a.snapshot(saving);
    _ = a.drive.judge_mut().route_change(crossing.handle, Touch::Overwriting);
    a.put(&crossing, "second");
    let ticket = a.drive.flush(a.now(), log.handle, flush_by(appender.process, false));
    assert_eq!(ticket.map(|it| it.draft), Some(ground), "the line has been written over");
}

#[test]
fn limit_w4_a_killed_writers_half_can_be_the_file_as_on_a_local_disk_but_it_is_told_and_undoable() {
    let local = std::env::temp_dir().join(format!("rushes-w4-{}", std::process::id()));
    let script = "echo v1 > $0; exec 3> $0; printf half >&3; kill -9 $$";
    std::process::Command::new("sh").args(["-c", script]).arg(&local).status().unwrap();
    assert_eq!(std::fs::read_to_string(&local).unwrap(), "half");
    std::fs::remove_file(local).unwrap();

    for is_by_sync in [true, false] {
        let ((hub, mut a, _b), editor) = (pair_with_file(), process());
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "half");
        let flush = Flush { hold: Hold::Doubtful, ..flush_by(editor.process, false) };
        let ticket = a.drive.flush(a.now(), opened.handle, flush);
        a.snapshot(ticket);
        if is_by_sync {
            a.drive.hurry(a.now(), FileId::ROOT);
        } else {
            let other = a.open(&process(), "p/f", OpenFlags::default()).unwrap();
            a.put(&other, "half and more");
        }
        a.kill(&editor, &opened);
        a.sync();
        assert!(a.peek("p/f").starts_with("half") && a.sides("p").is_empty());
        assert!(a.was_told("may be unfinished") && hub.history("p/f")[0] == "v1");
    }
}

#[test]
fn w33_its_user_is_told_if_a_crash_undoes_one_whose_close_was_in_doubt() {
    // A shell closes a duplicate before its command writes.
    assert_eq!(emptied_before_a_crash(Hold::Doubtful), ("v1".into(), true));
}

#[test]
fn z25_half_of_a_killed_programs_new_file_is_renamed_over_no_other() {
    for wait in ["open", "queued", "restarted"] {
        let ((_hub, mut a, mut b), tool, mv) = (pair_with_file(), process(), process());
        let opened = a.open_empty(&tool, "p/f.tmp").unwrap();
        a.put(&opened, "half");
        a.flush(&tool, &opened, true);
        (wait != "open").then(|| a.release(&opened));
        (wait == "restarted").then(|| (a.sync(), a.restart()));
        assert_eq!(a.rename(&mv, "p/f.tmp", "p/f"), Err(Errno::Forbidden), "{wait}");
        (wait == "open").then(|| a.release(&opened));
        a.rename(&mv, "p/f.tmp", "p/kept").unwrap();
        assert_eq!(a.rename(&mv, "p/kept", "p/f"), Err(Errno::Forbidden), "{wait}");
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/f"), "v1");
        a.write(&process(), "p/kept", "whole");
        a.rename(&mv, "p/kept", "p/f").unwrap();
    }
}

#[test]
fn z203_but_it_may_take_a_name_whose_file_has_moved_on() {
    let ((_hub, mut a, mut b), job) = (pair(), process());
    a.write(&process(), "p/job.1.log", "first");
    let opened = a.open_empty(&job, "p/job.log").unwrap();
    a.put(&opened, "second");
    a.kill(&job, &opened);
    a.sync();
    a.rename(&process(), "p/job.1.log", "p/job.2.log").unwrap();
    a.rename(&process(), "p/job.log", "p/job.1.log").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(["p/job.1.log", "p/job.2.log"].map(|it| b.peek(it)), ["second", "first"]);
}
