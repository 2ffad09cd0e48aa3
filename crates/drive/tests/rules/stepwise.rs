//! Which steps make one save, and that no way of taking them lets a stale one win.

use std::time::Duration;

use crate::guard::{append, child_of};
use crate::support::*;

fn create_to_append(on: &mut Station, by: &Caller, at: &str, content: &str) {
    let opened = on.open(by, at, OpenFlags { truncate: false, append: true }).unwrap();
    on.put(&opened, content);
    on.close(by, &opened);
}

/// Every choice of `N` flags.
fn choices<const N: usize>() -> impl Iterator<Item = [bool; N]> {
    (0..1 << N).map(|bits| std::array::from_fn(|it| bits >> it & 1 == 1))
}

#[test]
fn o167_a_stale_save_conflicts_by_a_numbered_name_or_an_append() {
    for case @ [is_own_edit, is_shell, reads, is_slow, is_numbered, is_put_aside] in choices() {
        // A shell is as current as its user, and one that puts a file aside is rotating it.
        if is_shell && (is_own_edit || is_put_aside) {
            continue;
        }
        let ((hub, mut a, mut b), saver) = (pair(), if is_shell { shell() } else { process() });
        a.write(&saver, "p/v1.nk", "base");
        reads.then(|| a.read(&saver, "p/v1.nk"));
        sync(&mut a, &mut b);
        let (there, sed) = (if is_own_edit { &mut a } else { &mut b }, process());
        there.read(&sed, "p/v1.nk");
        there.save(&sed, "p/v1.nk", "edit", Style::Rsync).unwrap();
        sync(&mut b, &mut a);

        is_numbered.then(|| a.write(&saver, "p/v2.nk", "stale"));
        match is_put_aside {
            true => a.rename(&saver, "p/v1.nk", "p/v0.nk").unwrap(),
            false => a.unlink_as(&saver, "p/v1.nk").unwrap(),
        }
        is_slow.then(|| a.sync());
        match is_numbered {
            true => a.rename(&saver, "p/v2.nk", "p/v1.nk").unwrap(),
            false => create_to_append(&mut a, &saver, "p/v1.nk", "stale"),
        }
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts(), ["/p/v1.nk"], "{case:?}");
    }
}

#[test]
fn o167_so_it_does_if_its_workstation_had_not_heard_of_the_edit() {
    for aside in ["p/c1.x.bak", "p/c1.x.in", "p/t.tmp", "p/c0.x"] {
        for case @ [is_ready, is_open, is_slow, is_repeated] in choices() {
            // Files that are older than the edit, and all keep a number, are a sequence.
            if is_ready && (is_open || aside == "p/c0.x") {
                continue;
            }
            let ((hub, mut a, mut b), saver) = (pair(), process());
            a.write(&saver, "p/c1.x", "base");
            is_ready.then(|| a.write(&saver, "p/c2.x", "stale"));
            sync(&mut a, &mut b);
            a.disconnect();
            hub.pass(Duration::from_secs(1));
            append(&mut b, &process(), "p/c1.x", "+bob");
            for turn in 0..=u8::from(is_repeated) {
                let new = (turn > 0 || !is_ready).then(|| a.open_empty(&saver, "p/c2.x").unwrap());
                new.iter().for_each(|it| a.put(it, "stale"));
                new.iter().filter(|_| !is_open).for_each(|it| a.close(&saver, it));
                a.rename(&saver, "p/c1.x", aside).unwrap();
                is_slow.then(|| hub.pass(Duration::from_secs(3)));
                a.rename(&saver, "p/c2.x", "p/c1.x").unwrap();
                new.iter().filter(|_| is_open).for_each(|it| a.close(&saver, it));
            }
            a.restart();
            a.connect();
            sync(&mut a, &mut b);
            assert!(hub.conflicts().contains(&"/p/c1.x".into()), "{aside} {case:?}");
            assert_eq!(b.peek("p/c1.x"), "base+bob", "{aside} {case:?}");
        }
    }
}

#[test]
fn o167_shifting_ones_own_frames_takes_a_painted_one_along() {
    for case @ [has_heard, is_mv] in choices() {
        let ((hub, mut a, mut b), tool) = (pair(), process());
        let frame = |number: u8| format!("p/s.{number}.exr");
        (1..4).for_each(|it| a.write(&tool, &frame(it), &it.to_string()));
        sync(&mut a, &mut b);
        hub.pass(Duration::from_secs(1));
        append(&mut b, &process(), &frame(2), "+bob");
        has_heard.then(|| a.sync());
        is_mv.then(|| a.write(&tool, &frame(3), "3"));
        for it in 1..4 {
            let by = if is_mv { process() } else { tool.clone() };
            a.rename(&by, &frame(it), &frame(it - 1)).unwrap();
        }
        sync(&mut a, &mut b);
        assert!(hub.conflicts().is_empty(), "{case:?}");
        assert_eq!([0, 1, 2].map(|it| b.peek(&frame(it))), ["1", "2+bob", "3"]);
    }
}

#[test]
fn o167_a_program_that_has_only_appended_may_begin_the_next_log() {
    for case @ [is_renamed, is_slow, wrote_header] in choices() {
        let ((hub, mut a, mut b), logger) = (pair(), process());
        match wrote_header {
            true => a.write(&logger, "p/log", "0"),
            false => create_to_append(&mut a, &logger, "p/log", "0"),
        }
        append(&mut a, &logger, "p/log", "1");
        sync(&mut a, &mut b);
        append(&mut b, &shell(), "p/log", "2");
        sync(&mut b, &mut a);
        match is_renamed {
            true => a.rename(&logger, "p/log", "p/log.1").unwrap(),
            false => a.unlink_as(&logger, "p/log").unwrap(),
        }
        is_slow.then(|| a.sync());
        create_to_append(&mut a, &logger, "p/log", "3");
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts().contains(&"/p/log".into()), wrote_header, "{case:?}");
    }
}

#[test]
fn o167_a_gap_can_be_closed_in_frames_that_a_colleague_has_made_again() {
    let (hub, mut a, mut b) = pair();
    (1..4).for_each(|it| a.write(&process(), &format!("p/s.{it}.exr"), "old"));
    sync(&mut a, &mut b);
    (1..4).for_each(|it| b.write(&process(), &format!("p/s.{it}.exr"), &it.to_string()));
    sync(&mut b, &mut a);
    a.unlink("p/s.1.exr").unwrap();
    a.rename(&process(), "p/s.2.exr", "p/s.1.exr").unwrap();
    a.rename(&process(), "p/s.3.exr", "p/s.2.exr").unwrap();
    a.sync();
    assert!(hub.conflicts().is_empty());
    assert_eq!(["p/s.1.exr", "p/s.2.exr"].map(|it| hub.history(it)), [["old", "2"], ["old", "3"]]);
}

/// Where the old file goes, and whether the new one is written first.
const ASIDES: [(&str, bool); 7] = [
    ("p/backup/f_bak1.hip", false),
    ("p/f.0001.hip", false),
    ("p/f.skb", false),
    ("p/f.hip.sb-1/old", false),
    ("p/f.hip.sb-1/old", true),
    ("p/backup/f.hip", true),
    ("p/C3D4A1", true),
];

/// The program has read `p/f.hip`.
fn loaded() -> (Hub, Station, Station, Caller) {
    let ((hub, mut a, mut b), editor) = (pair(), process());
    a.write(&process(), "p/f.hip", "v1");
    a.mkdir("p/backup").unwrap();
    a.mkdir("p/f.hip.sb-1").unwrap();
    a.read(&editor, "p/f.hip");
    sync(&mut a, &mut b);
    (hub, a, b, editor)
}

fn begin(hub: &Hub, on: &mut Station, by: &Caller, (aside, is_ready): (&str, bool)) {
    is_ready.then(|| on.write(by, "p/new", "v2"));
    hub.pass(Duration::from_millis(1));
    on.rename(by, "p/f.hip", aside).unwrap();
    on.run();
}

fn finish(on: &mut Station, by: &Caller, (_, is_ready): (&str, bool)) {
    match is_ready {
        true => on.rename(by, "p/new", "p/f.hip").unwrap(),
        false => on.write(by, "p/f.hip", "v2"),
    }
}

#[test]
fn o166_a_save_that_moves_its_old_file_aside_is_one_version() {
    for style @ (aside, _) in ASIDES {
        for is_deleted in [false, true] {
            let (hub, mut a, mut b, editor) = loaded();
            begin(&hub, &mut a, &editor, style);
            b.run();
            assert_eq!(b.peek("p/f.hip"), "v1");
            finish(&mut a, &editor, style);
            is_deleted.then(|| a.unlink_as(&editor, aside).unwrap());
            sync(&mut a, &mut b);
            assert_eq!(hub.history("p/f.hip"), ["v1", "v2"], "{style:?}");
            assert!(if is_deleted { b.stat(aside).is_err() } else { b.peek(aside) == "v1" });
        }
    }
}

#[test]
fn o166_if_it_is_stale_it_conflicts_only_at_the_files_name() {
    for style in ASIDES {
        for case @ [has_heard, is_deleted] in choices() {
            let (hub, mut a, mut b, editor) = loaded();
            append(&mut b, &process(), "p/f.hip", "+bob");
            has_heard.then(|| a.sync());
            begin(&hub, &mut a, &editor, style);
            finish(&mut a, &editor, style);
            is_deleted.then(|| a.unlink_as(&editor, style.0).unwrap());
            sync(&mut a, &mut b);
            assert_eq!(hub.conflicts(), ["/p/f.hip"], "{style:?} {case:?}");
            assert_eq!(b.peek("p/f.hip"), "v1+bob");
        }
    }
}

#[test]
fn o166_it_never_replaces_a_file_that_a_colleague_has_moved_away() {
    for style in ASIDES {
        for is_slow in [false, true] {
            let (hub, mut a, mut b, editor) = loaded();
            a.disconnect();
            b.rename(&process(), "p/f.hip", "p/approved").unwrap();
            b.sync();
            begin(&hub, &mut a, &editor, style);
            is_slow.then(|| hub.pass(Duration::from_secs(3)));
            finish(&mut a, &editor, style);
            a.connect();
            sync(&mut a, &mut b);
            assert_eq!([b.peek("p/approved"), b.peek("p/f.hip")], ["v1", "v2"], "{style:?}");
        }
    }
}

#[test]
fn f9_a_macs_first_step_is_not_sent_at_once() {
    for aside in ["p/.smbdeleteAAA1f4.4", "p/f.hip.sb-1a2b3c4d-XyZ123"] {
        let (hub, mut a, _b, editor) = loaded();
        a.rename(&editor, "p/f.hip", aside).unwrap();
        let node = a.stat(aside).unwrap().node;
        a.drive.send_at_once(a.now(), rushes_drive::Subject::Change(node));
        a.run();
        a.write(&editor, "p/f.hip", "v2");
        a.sync();
        assert_eq!(hub.history("p/f.hip"), ["v1", "v2"]);
    }
}

#[test]
fn limit_f9_a_first_step_to_a_lasting_name_is() {
    let (hub, mut a, _b, editor) = loaded();
    begin(&hub, &mut a, &editor, ASIDES[0]);
    let node = a.stat(ASIDES[0].0).unwrap().node;
    a.drive.send_at_once(a.now(), rushes_drive::Subject::Change(node));
    finish(&mut a, &editor, ASIDES[0]);
    a.sync();
    assert_eq!(hub.history("p/f.hip"), ["v2"]);
}

#[test]
fn limit_o166_a_save_that_begins_by_moving_to_an_unrelated_name_starts_a_new_history() {
    let ((hub, mut a, _b, editor), style) = (loaded(), ("p/C3D4A1", false));
    begin(&hub, &mut a, &editor, style);
    finish(&mut a, &editor, style);
    a.sync();
    assert_eq!(hub.history("p/f.hip"), ["v2"]);
}

/// Whether B sees the old `READY` once A has removed it, and replaced only the first of two files.
fn shows_old_marker(ending: &str, is_remade: bool) -> bool {
    let ((_hub, mut a, mut b), script) = (pair(), process());
    let [first, second] = [1, 2].map(|it| format!("p/s/{it}.{ending}"));
    a.mkdir("p/s").unwrap();
    for (name, text) in [(&*first, "old"), (&second, "old"), ("p/READY", "")] {
        a.write(&script, name, text);
    }
    sync(&mut a, &mut b);
    a.stall_uploads_from = 10;
    a.unlink_as(&script, "p/READY").unwrap();
    a.write(&script, &first, "new");
    a.write(&script, &second, "a long new file");
    is_remade.then(|| a.write(&script, "p/READY", ""));
    a.run();
    b.run();
    assert_eq!([b.peek(&first), b.peek(&second)], ["new", "old"]);
    b.stat("p/READY").is_ok()
}

#[test]
fn o144_an_unlisted_markers_removal_shows_before_the_frames_that_follow_it() {
    assert_eq!([false, true].map(|it| shows_old_marker("exr", it)), [false; 2]);
}

#[test]
fn o144_and_before_any_other_file() {
    assert_eq!([false, true].map(|it| shows_old_marker("json", it)), [false; 2]);
}

#[test]
fn o144_so_it_does_in_every_round_and_whatever_the_marker_once_held() {
    let ((_hub, mut a, mut b), script) = (pair(), process());
    for text in ["working", ""] {
        a.write(&script, "p/READY", text);
        sync(&mut a, &mut b);
    }
    for round in ["one", "two", "three"] {
        a.stall_uploads_from = 10;
        a.unlink_as(&script, "p/READY").unwrap();
        a.write(&script, "p/1.json", round);
        a.write(&script, "p/2.json", &format!("a long file of round {round}"));
        a.write(&script, "p/READY", "");
        a.run();
        b.run();
        assert_eq!((b.peek("p/1.json"), b.stat("p/READY").is_ok()), (round.into(), false));
        a.stall_uploads_from = usize::MAX as _;
        a.restart();
        sync(&mut a, &mut b);
        assert_eq!(b.names("p"), ["1.json", "2.json", "READY"]);
    }
}

#[test]
fn o170_renumbering_ones_own_takes_spares_the_one_that_a_colleague_has_moved() {
    for aside in [None, Some("p/t.tmp"), Some("p/t1.mov.rejected")] {
        let ((_hub, mut a, mut b), tool) = (pair(), process());
        ["p/t1.mov", "p/t2.mov"].iter().for_each(|it| a.write(&tool, it, it));
        sync(&mut a, &mut b);
        a.disconnect();
        b.rename(&process(), "p/t1.mov", "p/approved").unwrap();
        b.sync();
        match aside {
            Some(aside) => a.rename(&tool, "p/t1.mov", aside).unwrap(),
            None => a.unlink_as(&tool, "p/t1.mov").unwrap(),
        }
        a.rename(&tool, "p/t2.mov", "p/t1.mov").unwrap();
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!([b.peek("p/approved"), b.peek("p/t1.mov")], ["p/t1.mov", "p/t2.mov"]);
    }
}

#[test]
fn o170_a_logger_rotates_a_shared_log_again_and_again() {
    let ((hub, mut a, mut b), logger) = (pair(), process());
    create_to_append(&mut a, &logger, "p/log", "ann");
    for turn in 1..4 {
        sync(&mut a, &mut b);
        append(&mut b, &shell(), "p/log", "bob");
        sync(&mut b, &mut a);
        a.rename(&logger, "p/log", &format!("p/log.{turn}")).unwrap();
        let by = if turn == 2 { child_of(&logger, shell()) } else { logger.clone() };
        create_to_append(&mut a, &by, "p/log", "ann");
        a.sync();
        assert!(hub.conflicts().is_empty(), "{turn}");
    }
}

/// Whether B is told, having moved `p/f.hip` offline while a program on A archived and replaced it.
fn is_late_mover_told(has_read: bool) -> bool {
    let (hub, mut a, mut b, editor) = loaded();
    let by = if has_read { editor } else { process() };
    b.names("p");
    b.disconnect();
    b.rename(&process(), "p/f.hip", "p/approved").unwrap();
    begin(&hub, &mut a, &by, ASIDES[0]);
    finish(&mut a, &by, ASIDES[0]);
    a.sync();
    b.connect();
    b.sync();
    b.was_told(if has_read { "newer version than the one that you moved" } else { "was not moved" })
}

#[test]
fn o171_a_late_move_does_not_take_the_export_that_replaced_an_archived_one() {
    assert!(is_late_mover_told(false));
}

#[test]
fn o171_if_that_was_a_save_the_mover_is_told_what_went_along() {
    assert!(is_late_mover_told(true));
}

#[test]
fn o171_many_such_moves_give_one_notice_and_those_of_what_was_shown_give_none() {
    for has_heard in [false, true] {
        let ((_hub, mut a, mut b), script) = (pair(), shell());
        let names = ["p/a", "p/b", "p/c"];
        names.iter().for_each(|it| a.write(&process(), it, "v1"));
        sync(&mut a, &mut b);
        b.names("p");
        b.disconnect();
        names.iter().for_each(|it| a.write(&process(), it, "v2"));
        if has_heard {
            b.connect();
            b.sync();
        }
        for name in names {
            b.rename(&child_of(&script, process()), name, &format!("{name}-ok")).unwrap();
        }
        b.connect();
        b.sync();
        assert_eq!(b.peek("p/c-ok"), "v2");
        assert_eq!(b.status().notices.len(), usize::from(!has_heard));
    }
}

#[test]
fn o166_a_program_may_keep_its_own_last_save_under_any_name_beside_it() {
    let ((hub, mut a, _b), editor) = (pair(), process());
    a.write(&editor, "p/f", "v1");
    a.sync();
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.write(&editor, "p/f", "v2");
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "v2"]);
}

#[test]
fn limit_o167_a_save_that_was_ready_before_the_edit_passes_for_a_renumbering() {
    let ((hub, mut a, mut b), saver) = (pair(), process());
    ["p/v1.nk", "p/v2.nk"].iter().for_each(|it| a.write(&saver, it, "ann"));
    sync(&mut a, &mut b);
    hub.pass(Duration::from_secs(1));
    append(&mut b, &process(), "p/v1.nk", "+bob");
    sync(&mut b, &mut a);
    a.rename(&saver, "p/v1.nk", "p/v0.nk").unwrap();
    a.rename(&saver, "p/v2.nk", "p/v1.nk").unwrap();
    sync(&mut a, &mut b);
    assert_eq!([b.peek("p/v0.nk"), b.peek("p/v1.nk")], ["ann+bob", "ann"]);
}

#[test]
fn known_bug_o175_emptying_a_colleagues_unread_log_conflicts_after_an_append_to_it() {
    let (hub, _a, mut b) = pair_with_file();
    append(&mut b, &shell(), "p/f", "+bob");
    b.write(&shell(), "p/f", "");
    b.sync();
    assert_eq!(hub.conflicts(), ["/p/f"]);
}
