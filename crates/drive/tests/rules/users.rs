//! The users of one workstation, as behind an SMB gateway, are each other's colleagues.

use rushes_ledger::Change;

use crate::guard::{PEEK, append, child_of, lock, read_part};
use crate::support::*;

fn bob() -> Caller {
    Caller { uid: 2, ..process() }
}

#[test]
fn o98_a_file_that_another_user_has_moved_to_a_known_name_is_guarded() {
    for is_editor in [false, true] {
        let ((hub, mut a, _b), editor) = (pair_with_file(), process());
        a.read(&editor, "p/f");
        a.write(&bob(), "p/new", "bob");
        a.unlink_as(&bob(), "p/f").unwrap();
        a.sync();
        hub.pass(std::time::Duration::from_secs(if is_editor { 90 } else { 0 }));
        a.rename(&bob(), "p/new", "p/f").unwrap();
        a.sync();
        a.unlink_as(&if is_editor { editor } else { process() }, "p/f").unwrap();
        a.sync();
        assert_eq!(hub.conflicts().len(), usize::from(is_editor));
        assert!(is_editor || a.was_told("was deleted by someone"));
    }
}

#[test]
fn o98_an_append_is_no_load_of_another_users_file() {
    for loads in [false, true] {
        let (hub, mut a, _b) = pair();
        a.write(&bob(), "p/f", "bob");
        if loads {
            a.read(&process(), "p/f");
        }
        append(&mut a, &shell(), "p/f", "+note");
        a.write(&process(), "p/f", "ann");
        a.sync();
        assert_eq!(hub.conflicts().is_empty(), loads);
    }
}

#[test]
fn o98_a_restore_is_no_load_for_the_users_who_had_another_version() {
    let (hub, mut a, _b) = pair_with_file();
    a.read(&process(), "p/f");
    a.read(&bob(), "p/f");
    for text in ["bob", "slip"] {
        a.write(&bob(), "p/f", text);
        a.sync();
    }
    let entry = hub.entry("p/f");
    a.request(Change::Restore { file: entry.id, version: 2, base: Some(entry.made_by) });
    a.write(&process(), "p/f", "ann");
    a.sync();
    assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "bob".into()));
}

#[test]
fn o89_another_users_queued_save_at_an_empty_name_is_guarded() {
    for (has_read, appends) in [(true, false), (true, true), (false, false), (false, true)] {
        let ((hub, mut a, _b), editor, bob) = (pair(), process(), bob());
        a.mkdir("p/d").unwrap();
        a.write(&editor, "p/d/f", "v1");
        a.sync();
        a.disconnect();
        has_read.then(|| a.read(&bob, "p/d/f"));
        a.rename(&bob, "p/d", "p/old").unwrap();
        a.mkdir("p/d").unwrap();
        a.write(&bob, "p/d/f", "bob");
        match appends {
            true => append(&mut a, &editor, "p/d/f", "+note"),
            false => read_part(&mut a, &editor, "p/d/f", PEEK),
        }
        a.write(&editor, "p/d/f", "stale");
        a.connect();
        a.sync();
        assert_eq!(hub.conflicts(), ["/p/d/f"], "{has_read} {appends}");
    }
}

#[test]
fn o105_a_base_follows_another_users_link() {
    for case in 0..16 {
        let [is_renamed, is_offline, is_link_first, loads] =
            [1, 2, 4, 8].map(|bit| case & bit != 0);
        let ((hub, mut a, _b), editor, bob) = (pair_with_file(), process(), bob());
        a.read(&editor, "p/f");
        if is_offline {
            a.disconnect();
        }
        if !is_link_first {
            a.write(&bob, "p/z", "bob");
        }
        if is_renamed {
            a.symlink_as(&bob, "p/CuXy12zQ", "z").unwrap();
            a.rename(&bob, "p/CuXy12zQ", "p/f").unwrap();
        } else {
            a.unlink_as(&bob, "p/f").unwrap();
            a.symlink_as(&bob, "p/f", "z").unwrap();
        }
        if is_link_first {
            a.write(&bob, "p/z", "bob");
        }
        a.sync();
        if loads {
            a.read(&editor, "p/z");
        }
        a.write(&editor, "p/z", "ann");
        a.connect();
        a.sync();
        assert_eq!(hub.conflicts().is_empty(), loads, "{case}");
    }
}

#[test]
fn o105_a_save_through_ones_own_link_to_another_users_file_is_announced() {
    let ((_hub, mut a, _b), editor) = (pair_with_file(), process());
    a.read(&editor, "p/f");
    a.write(&bob(), "p/z", "bob");
    a.unlink_as(&bob(), "p/f").unwrap();
    a.symlink("p/f", "z").unwrap();
    a.write(&editor, "p/z", "stale");
    assert!(a.was_told("was replaced"));
}

#[test]
fn o105_a_restore_does_not_end_the_miss_of_a_user_whose_file_it_is_not() {
    for (maker, conflicts) in [(bob(), 1), (process(), 0)] {
        let (hub, mut a, _b) = pair();
        assert!(a.look(&shell(), "p/f").is_err());
        for text in ["first", "slip"] {
            a.write(&maker, "p/f", text);
            a.sync();
        }
        let entry = hub.entry("p/f");
        a.request(Change::Restore { file: entry.id, version: 1, base: Some(entry.made_by) });
        a.write(&process(), "p/f", "ann");
        a.sync();
        assert_eq!(hub.conflicts().len(), conflicts);
    }
}

#[test]
fn o113_a_user_stays_behind_when_its_own_earlier_save_commits() {
    for way in ["deletes", "remakes the folder", "peeks"] {
        let ((hub, mut a, _b), editor, bob) = (pair(), process(), bob());
        a.mkdir("p/d").unwrap();
        a.sync();
        a.disconnect();
        a.write(&editor, "p/d/f", "ann");
        a.read(&editor, "p/d/f");
        a.read(&bob, "p/d/f");
        let opened = a.open_empty(&bob, "p/d/f").unwrap();
        a.put(&opened, "bob");
        a.flush(&bob, &opened, false);
        a.connect();
        a.run();
        a.release(&opened);
        a.sync();
        match way {
            "deletes" => a.unlink_as(&editor, "p/d/f").unwrap(),
            "peeks" => {
                read_part(&mut a, &shell(), "p/d/f", PEEK);
                append(&mut a, &shell(), "p/d/f", "+note");
                a.write(&shell(), "p/d/f", "stale");
            }
            _ => {
                a.unlink("p/d/f").unwrap();
                a.rmdir("p/d").unwrap();
                a.mkdir("p/d").unwrap();
                a.write(&editor, "p/d/f", "stale");
            }
        }
        a.sync();
        assert_eq!(hub.conflicts(), ["/p/d/f"], "{way}");
    }
}

#[test]
fn o116_a_peek_at_a_later_save_outlasts_the_commit_of_ones_own() {
    for style in [Style::InPlace, Style::Truncate] {
        let ((hub, mut a, _b), [first, second]) = (pair_with_file(), [process(), process()]);
        a.disconnect();
        a.write(&first, "p/f", "v2");
        a.stall_uploads_from = 4;
        a.write(&second, "p/f", "v3, longer");
        read_part(&mut a, &first, "p/f", PEEK);
        a.connect();
        a.run();
        assert_eq!(hub.history("p/f"), ["v1", "v2"]);
        a.save(&first, "p/f", "v4", style).unwrap();
        a.stall_uploads_from = u64::MAX;
        a.restart();
        a.sync();
        assert_eq!(hub.conflicts().is_empty(), style == Style::InPlace, "{style:?}");
        assert_eq!(hub.history("p/f")[2], "v3, longer");
    }
}

#[test]
fn o120_replacing_another_users_file_after_a_first_peek_is_announced() {
    let ((hub, mut a, _b), editor) = (pair(), process());
    a.write(&bob(), "p/f", "bob");
    read_part(&mut a, &editor, "p/f", PEEK);
    a.write(&editor, "p/f", "ann");
    a.sync();
    assert!(!hub.conflicts().is_empty() || a.was_told("was replaced"), "nobody is told");
}

#[test]
fn o121_a_link_that_another_user_has_replaced_is_guarded_before_that_commits() {
    for renames in [false, true] {
        let ((hub, mut a, _b), editor, bob) = (pair(), process(), bob());
        a.write(&editor, "p/v1", "v1");
        a.symlink("p/f", "v1").unwrap();
        a.sync();
        a.disconnect();
        (!renames).then(|| a.unlink_as(&bob, "p/f").unwrap());
        a.save(&bob, "p/f", "bob", if renames { Style::Rsync } else { Style::Truncate }).unwrap();
        a.write(&editor, "p/f", "stale");
        a.connect();
        a.sync();
        assert!(!hub.conflicts().is_empty(), "the stale save wins: {renames}");
    }
}

#[test]
fn o121_another_users_link_is_guarded_in_a_folder_that_is_made_again() {
    let ((hub, mut a, _b), editor, bob) = (pair(), process(), bob());
    a.mkdir("p/d").unwrap();
    a.write(&bob, "p/d/f", "v1");
    a.read(&editor, "p/d/f");
    a.rename(&Caller { uid: 2, ..process() }, "p/d/f", "p/d/f2").unwrap();
    a.symlink_as(&bob, "p/d/f", "f2").unwrap();
    a.write(&bob, "p/d/f2", "bob");
    a.sync();
    ["p/d/f", "p/d/f2"]
        .iter()
        .for_each(|it| a.unlink_as(&child_of(&editor, process()), it).unwrap());
    a.rmdir("p/d").unwrap();
    a.mkdir("p/d").unwrap();
    a.write(&editor, "p/d/f", "stale");
    a.sync();
    assert!(!hub.conflicts().is_empty() || a.was_told("had not read it"), "nobody is told");
}

#[test]
fn o121_a_link_that_another_user_has_pointed_elsewhere_is_guarded_after_a_peek() {
    for is_committed in [true, false] {
        let ((hub, mut a, _b), editor, bob) = (pair(), process(), bob());
        a.write(&editor, "p/v1", "v1");
        a.symlink("p/f", "v1").unwrap();
        a.read(&editor, "p/v1");
        a.sync();
        a.disconnect();
        a.write(&bob, "p/v2", "bob");
        a.unlink_as(&bob, "p/f").unwrap();
        a.symlink_as(&bob, "p/f", "v2").unwrap();
        if is_committed {
            a.connect();
            a.sync();
        }
        read_part(&mut a, &editor, "p/v2", PEEK);
        let held = a.open(&editor, "p/v2", OpenFlags::default()).unwrap();
        lock(&mut a, &held);
        a.write(&editor, "p/v2", "stale");
        a.close(&editor, &held);
        a.drive.unlock(a.now(), held.node);
        a.connect();
        a.sync();
        let is_told = !hub.conflicts().is_empty() || a.was_told("was replaced");
        assert!(is_told, "nobody is told");
        assert_eq!(hub.conflicts(), ["/p/v2"], "the stale save wins");
    }
}

#[test]
fn o124_saving_over_another_users_unread_file_after_renaming_it_is_announced() {
    for is_one_workstation in [false, true] {
        let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
        a.read(&editor, "p/f");
        let bobs = if is_one_workstation { &mut a } else { &mut b };
        bobs.write(&bob(), "p/g", "bob");
        sync(&mut b, &mut a);
        a.rename(&editor, "p/g", "p/f").unwrap();
        a.write(&editor, "p/f", "ann");
        sync(&mut a, &mut b);
        assert_eq!(hub.history("p/f")[1], "bob");
        let is_told = !hub.conflicts().is_empty()
            || a.was_told("had not read it")
            || b.was_told("was replaced");
        assert!(is_told);
    }
}

/// As with `ffmpeg -i f new; mv new f`, or a branch that git makes and deletes.
#[test]
fn users_take_turns_at_a_name_that_each_fills_and_clears() {
    for case in 0..8 {
        let [is_renamed, is_sent, is_read] = [1, 2, 4].map(|bit| case & bit != 0);
        let (hub, mut a, _b) = pair_with_file();
        for (turn, user) in [process, bob, process, bob].into_iter().enumerate() {
            let tool = user();
            a.read(&tool, "p/f");
            a.write(&tool, "p/new", &format!("turn {turn}"));
            is_sent.then(|| a.sync());
            is_read.then(|| a.read(&user(), "p/new"));
            match is_renamed {
                true => a.rename(&user(), "p/new", "p/f").unwrap(),
                false => a.unlink_as(&user(), "p/new").unwrap(),
            }
            a.sync();
            assert!(hub.conflicts().is_empty(), "case {case}, turn {turn}");
        }
        assert_eq!(a.names("p"), ["f"]);
    }
}

#[test]
fn a_user_who_clears_a_name_gives_no_fresh_start_over_others_work_or_to_a_running_editor() {
    for is_own in [false, true] {
        let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
        a.read(&editor, "p/f");
        let (saver, desk) = (bob(), if is_own { &mut a } else { &mut b });
        desk.read(&saver, "p/f");
        desk.write(&saver, "p/f", "newer");
        sync(&mut b, &mut a);
        a.unlink_as(&bob(), "p/f").unwrap();
        a.write(&if is_own { editor } else { process() }, "p/f", "stale");
        a.sync();
        assert_eq!(hub.conflicts(), ["/p/f"], "{is_own}");
    }
}

#[test]
fn a_save_that_follows_a_colleagues_rename_is_still_its_users() {
    for loads in [false, true] {
        let ((hub, mut a, mut b), editor) = (pair_with_file(), bob());
        a.names("p");
        a.disconnect();
        a.write(&process(), "p/f", "ann");
        b.rename(&process(), "p/f", "p/g").unwrap();
        b.sync();
        a.connect();
        a.sync();
        loads.then(|| a.read(&editor, "p/g"));
        append(&mut a, &editor, "p/g", "+note");
        a.write(&editor, "p/g", "bob");
        a.sync();
        assert_eq!(a.peek("p/g"), if loads { "bob" } else { "ann+note" });
        assert_eq!(hub.conflicts().is_empty(), loads);
    }
}

#[test]
fn an_append_does_not_let_the_reader_of_another_file_at_that_name_delete_it() {
    let ((hub, mut a, mut b), editor) = (pair(), process());
    b.write(&process(), "p/f.tmp", "bob");
    hub.pass(std::time::Duration::from_secs(3));
    a.write(&process(), "p/f.tmp", "ann");
    b.run();
    a.run();
    assert_eq!(a.read(&editor, "p/f.tmp"), "ann");
    a.rename(&process(), "p/f.tmp", "p/f").unwrap();
    a.sync();
    append(&mut a, &editor, "p/f.tmp", "+note");
    a.read(&child_of(&editor, process()), "p/f.tmp");
    a.unlink_as(&editor, "p/f.tmp").unwrap();
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f.tmp"]);
}

#[test]
fn a_renamers_load_does_not_speak_for_the_user_who_removed_a_file_and_wrote_its_successor() {
    let ((_hub, mut a, mut b), editor) = (pair(), process());
    b.write(&process(), "p/f", "colleague's");
    sync(&mut b, &mut a);
    a.read(&editor, "p/f");
    a.unlink_as(&bob(), "p/f").unwrap();
    a.write(&bob(), "p/f.tmp", "bob");
    a.rename(&editor, "p/f.tmp", "p/f").unwrap();
    sync(&mut a, &mut b);
    assert!(b.was_told("replaced"));
}

#[test]
fn another_users_removal_counts_against_a_save_that_reaches_the_name_meanwhile() {
    let (_hub, mut a, mut b) = pair_with_file();
    let writer = shell();
    let opened = a.open_empty(&writer, "p/f").unwrap();
    a.put(&opened, "ann");
    b.rename(&process(), "p/f", "p/g").unwrap();
    sync(&mut b, &mut a);
    a.divert_next_batch = true;
    a.close(&writer, &opened);
    a.run();
    a.write(&shell(), "p/f", "ann again");
    a.answer_only_first();
    a.unlink_as(&bob(), "p/g").unwrap();
    a.run();
    a.write(&shell(), "p/g", "afresh");
    a.sync();
    assert!(a.was_told("replaced"), "{:?}", a.status().notices);
}

#[test]
fn k1_content_is_compared_with_another_users_save_and_never_with_ones_own() {
    for (style, is_bobs) in Style::ALL.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let ((_hub, mut a, _b), ann, bob) = (pair_with_file(), process(), bob());
        [&ann, &bob].iter().for_each(|it| drop(a.read(it, "p/f")));
        a.save(if is_bobs { &bob } else { &ann }, "p/f", "edited", style).unwrap();
        a.sync();
        a.read(&ann, "p/f");
        a.divert_next_batch = true;
        a.write(&ann, "p/f", "undone");
        a.run();
        assert_eq!(a.drive.replacement(&a.diverted[0], &[]).is_some(), is_bobs, "{style:?}");
    }
}

#[test]
fn o146_z164_content_makes_no_conflict_at_a_scratch_name_unless_that_was_read() {
    for is_read in [false, true] {
        let ((_hub, mut a, mut b), ann) = (pair_with_file(), process());
        a.write(&ann, "p/f@", "refused");
        sync(&mut a, &mut b);
        b.write(&process(), "p/f@", "refused too");
        sync(&mut b, &mut a);
        is_read.then(|| a.read(&process(), "p/f@"));
        a.divert_next_batch = true;
        a.write(&process(), "p/f@", "refused");
        a.sync();
        let replacement = a.drive.replacement(&a.diverted[0], &[]);
        assert_eq!(replacement.is_some_and(|it| !it.is_exempt), is_read);
    }
}
