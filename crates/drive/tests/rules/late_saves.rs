//! Saves that reach the hub after their file was renamed, deleted or replaced.

use std::time::Duration;

use crate::refilling::{REFILLS, empty};
use crate::support::*;

#[test]
fn c11_a_save_of_a_file_that_was_renamed_and_deleted_is_a_conflict_where_it_was_saved() {
    for (style, has_heard) in REFILLS.map(|it| [(it, false), (it, true)]).concat() {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        a.is_lagging = !has_heard;
        empty(&mut b, &process(), true);
        b.unlink("p/f.bak").unwrap();
        sync(&mut b, &mut a);
        a.save(&editor, "p/f", "ann", style).unwrap();
        a.is_lagging = false;
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts(), ["/p/f"], "{style:?} {has_heard}");
        assert_eq!([a.peek("p/f"), b.peek("p/f")], ["ann", "ann"], "{style:?} {has_heard}");
    }
}

#[test]
fn c13_a_late_save_conflicts_with_a_slow_one_that_has_since_been_deleted_or_renamed() {
    for (keeps_backup, renames, has_heard) in [
        (false, false, false),
        (false, false, true),
        (false, true, false),
        (false, true, true),
        (true, false, false),
        (true, true, false),
    ] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        a.is_lagging = !has_heard;
        empty(&mut b, &process(), true);
        b.write(&process(), "p/f", "bob");
        if !keeps_backup {
            b.unlink("p/f.bak").unwrap();
        }
        match renames {
            true => b.rename(&process(), "p/f", "p/g").unwrap(),
            false => b.unlink("p/f").unwrap(),
        }
        sync(&mut b, &mut a);
        a.write(&editor, "p/f", "ann");
        a.is_lagging = false;
        sync(&mut a, &mut b);
        let case = format!("{keeps_backup} {renames} {has_heard}");
        // Only a save that found the name filled follows a rename.
        let file = if renames && !has_heard { "/p/g" } else { "/p/f" };
        assert_eq!(hub.conflicts(), [file], "{case}");
        assert_eq!((a.peek(file), a.sides("p")), ("bob".into(), vec!["ann".into()]), "{case}");
    }
}

#[test]
fn c8_c13_a_slow_save_of_a_file_that_was_never_read_is_based_on_the_version_that_it_moved() {
    for ann_is_first in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        if ann_is_first {
            b.disconnect()
        } else {
            a.disconnect()
        }
        a.write(&process(), "p/f", "ann");
        empty(&mut b, &shell(), true);
        b.write(&shell(), "p/f", "bob");
        if ann_is_first {
            b.connect()
        } else {
            a.connect()
        }
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts(), ["/p/f"], "{ann_is_first}");
    }
}

#[test]
fn c13_a_save_that_was_open_comes_back_where_it_was_opened_and_not_at_the_backup() {
    for refills in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "ann");
        empty(&mut b, &process(), true);
        a.run();
        a.disconnect();
        a.close(&editor, &opened);
        if refills {
            b.write(&process(), "p/f", "bob");
        }
        b.unlink(if refills { "p/f" } else { "p/f.bak" }).unwrap();
        b.sync();
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts(), ["/p/f"], "{refills}");
    }
}

#[test]
fn c11_removals_do_not_follow_a_rename_and_do_not_bury_the_edit_that_did() {
    let (hub, mut a, mut b) = pair_with_file();
    let mut c = third(&hub);
    c.names("p");
    [&mut a, &mut c].into_iter().for_each(Station::disconnect);
    empty(&mut b, &process(), true);
    b.disconnect();
    empty(&mut c, &process(), false);
    c.connect();
    c.sync();
    a.write(&process(), "p/f", "ann");
    a.connect();
    a.sync();
    b.write(&process(), "p/f", "bob");
    b.unlink("p/f.bak").unwrap();
    b.connect();
    sync(&mut b, &mut a);
    assert_eq!(hub.history("p/f"), ["ann", "side:bob"]);
    // The conflict shows Ann's edit at its own name, so the backup just goes.
    assert_eq!(hub.history("p/f.bak"), ["v1", "ann", "deleted"]);
    assert_eq!(hub.conflicts(), ["/p/f"]);
    assert_eq!(b.peek("p/f"), "ann");
}

#[test]
fn c11_a_save_of_a_deleted_file_can_be_opened_though_its_program_knew_it_by_a_merged_id() {
    let (hub, mut a, mut b) = pair();
    let editor = process();
    a.names("p");
    a.disconnect();
    b.write(&process(), "p/f", "bob");
    a.write(&editor, "p/f", "ann");
    a.read(&editor, "p/f");
    a.connect();
    a.sync();
    let entry = hub.entry("p/f");
    let (file, current, seen) = (entry.id, entry.made_by, vec![entry.sides[0].op]);
    b.request(Change::Resolve { file, current, seen, keep: Keep::Current });
    empty(&mut b, &process(), false);
    a.run();
    a.disconnect();
    a.write(&editor, "p/f", "again");
    assert_eq!(a.save(&editor, "p/f", "and again", Style::Truncate), Ok(()));
    assert_eq!(a.peek("p/f"), "and again");
}

#[test]
fn c2_choosing_a_version_of_the_names_new_file_does_not_hide_a_save_that_a_program_missed() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    b.write(&process(), "p/f", "bob");
    a.run();
    empty(&mut a, &editor, false);
    third(&hub).write(&process(), "p/f", "cy");
    let entry = hub.entry("p/f");
    a.request(Change::Restore { file: entry.id, version: 1, base: Some(entry.made_by) });
    a.write(&editor, "p/f", "ann");
    sync(&mut a, &mut b);
    assert_eq!(b.sides("p"), ["ann", "bob"]);
}

#[test]
fn r3_a_queued_save_shows_at_its_name_though_a_colleagues_slow_save_has_put_another_file_there() {
    for is_open in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let (anns, bobs) = (process(), process());
        b.read(&bobs, "p/f");
        a.write(&anns, "p/f", "v2");
        b.run();
        a.stall_uploads_from = 0;
        let opened = a.open_empty(&anns, "p/f").unwrap();
        a.put(&opened, "queued");
        if !is_open {
            a.close(&anns, &opened);
        }
        empty(&mut b, &bobs, true);
        a.run();
        if is_open {
            a.close(&anns, &opened);
        }
        b.write(&bobs, "p/f", "bob");
        a.run();
        assert_eq!(a.peek("p/f"), "queued", "{is_open}");
        a.restart();
        assert_eq!(a.peek("p/f"), "queued", "{is_open}");
        a.stall_uploads_from = u64::MAX;
        sync(&mut a, &mut b);
        assert_eq!(hub.history("p/f"), ["v2", "side:bob", "side:queued"], "{is_open}");
        assert_eq!(a.names("p"), b.names("p"));
    }
}

/// Ann's editor has read the first `p/f`. Bob has replaced that slowly, by unlinking it.
fn replaced() -> (Hub, Station, Station, Caller) {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    a.is_lagging = true;
    b.write(&process(), "p/f", "v2");
    empty(&mut b, &process(), false);
    b.write(&process(), "p/f", "bob");
    (hub, a, b, editor)
}

fn keep_current(hub: &Hub, station: &mut Station) {
    let entry = hub.entry("p/f");
    let seen = entry.sides.iter().map(|side| side.op).collect();
    let (file, current) = (entry.id, entry.made_by);
    station.request(Change::Resolve { file, current, seen, keep: Keep::Current });
}

#[test]
fn c10_a_file_that_comes_back_is_no_longer_taken_for_the_one_that_succeeded_it() {
    let (hub, mut a, mut b, editor) = replaced();
    let mut c = third(&hub);
    let first = a.stat("p/f").unwrap().node;
    let first = a.drive.file_id(first).unwrap();
    a.write(&editor, "p/f", "ann");
    a.is_lagging = false;
    keep_current(&hub, &mut b);
    empty(&mut b, &process(), true);
    c.request(Change::Restore { file: first, version: 1, base: None });
    sync(&mut b, &mut a);
    a.write(&editor, "p/f", "again");
    assert_eq!(hub.conflicts(), ["/p/f"]);
    assert_eq!(a.save(&editor, "p/f", "and again", Style::Truncate), Err(Errno::Busy));
}

#[test]
fn c13_late_saves_follow_a_rename_and_are_judged_there() {
    let (hub, mut a, mut b, editor) = replaced();
    let mut c = third(&hub);
    c.read(&process(), "p/f");
    c.disconnect();
    c.write(&process(), "p/f", "cy");
    empty(&mut b, &process(), true);
    a.write(&editor, "p/f", "ann");
    c.connect();
    sync(&mut c, &mut b);
    assert_eq!(hub.history("p/f.bak"), ["bob", "side:ann", "side:cy"]);
    assert_eq!(b.stat("p/f"), Err(Errno::NotFound));
}

#[test]
fn c2_a_refill_is_judged_against_the_file_that_its_queued_rename_really_moved() {
    ["p/earlier", "p/f.bak", "p/f.1"].into_iter().for_each(refill_after_a_queued_rename);
}

fn refill_after_a_queued_rename(to: &str) {
    for (style, refills_first) in REFILLS.map(|it| [(it, false), (it, true)]).concat() {
        let (hub, mut a, mut b, editor) = replaced();
        a.lose_next_reply = true;
        a.write(&editor, "p/f", "ann");
        a.disconnect();
        keep_current(&hub, &mut b);
        b.write(&process(), "p/f", "unseen");
        a.rename(&editor, "p/f", to).unwrap();
        if refills_first {
            hub.pass(Duration::from_secs(3));
            a.save(&editor, "p/f", "again", style).unwrap();
        }
        // The first save's verdict comes before the rest is sent.
        a.connect();
        a.divert_next_batch = true;
        a.run();
        a.answer_only_first();
        a.sync();
        if !refills_first {
            // A backup's rename has become a conflict by now, and Blender begins with another (C10).
            let is_frozen = (to, style) == ("p/f.1", Style::Blender);
            let saved = a.save(&editor, "p/f", "again", style);
            assert_eq!(saved, if is_frozen { Err(Errno::Busy) } else { Ok(()) }, "{to} {style:?}");
            if is_frozen {
                a.rename(&editor, "p/f@", "p/f").unwrap();
            }
        }
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/f"), "unseen", "{to} {style:?} {refills_first}");
        assert_eq!(b.sides("p"), ["again"], "{to} {style:?} {refills_first}");
    }
}

#[test]
fn r3_a_queued_save_stays_at_its_name_while_its_file_is_renamed_and_deleted() {
    let (_hub, mut a, mut b) = pair_with_file();
    a.stall_uploads_from = 0;
    a.write(&process(), "p/f", "queued");
    let queued = a.stat("p/f").unwrap();
    empty(&mut b, &process(), true);
    a.run();
    assert_eq!([a.peek("p/f"), a.peek("p/f.bak")], ["queued", "v1"]);
    assert_ne!(a.stat("p/f.bak").unwrap().node, queued.node);
    b.unlink("p/f.bak").unwrap();
    sync(&mut b, &mut a);
    assert_eq!(a.stat("p/f"), Ok(queued));
}

#[test]
fn c13_an_open_file_that_a_colleague_has_moved_conflicts_with_a_new_one_at_its_name() {
    for is_committed in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let anns = process();
        let opened = a.open_empty(&anns, "p/f").unwrap();
        a.put(&opened, "late");
        b.rename(&process(), "p/f", "p/g").unwrap();
        sync(&mut b, &mut a);
        a.write(&process(), "p/f", "new");
        if is_committed {
            sync(&mut a, &mut b);
        }
        a.disconnect();
        a.close(&anns, &opened);
        assert_eq!([a.peek("p/f"), a.peek("p/g")], ["late", "v1"]);
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(hub.history("p/f"), ["new", "side:late"]);
        assert_eq!(hub.history("p/g"), ["v1"]);
    }
}

#[test]
fn r3_a_queued_save_shows_where_it_was_opened_once_the_backup_that_it_followed_is_deleted() {
    let (_hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.stall_uploads_from = 0;
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "queued");
    empty(&mut b, &process(), true);
    a.run();
    a.close(&editor, &opened);
    b.write(&process(), "p/f", "bob");
    b.unlink("p/f.bak").unwrap();
    sync(&mut b, &mut a);
    assert_eq!((a.names("p"), a.peek("p/f")), (vec!["f".into()], "queued".into()));
}

#[test]
fn r3_a_conflict_brings_back_a_save_that_was_made_at_the_name_and_followed_its_file_away() {
    for has_heard in [false, true] {
        let (hub, mut a, mut b, editor) = replaced();
        let mut c = third(&hub);
        c.read(&process(), "p/f");
        c.disconnect();
        c.write(&process(), "p/f", "cy");
        empty(&mut b, &process(), true);
        c.connect();
        c.sync();
        assert_eq!(hub.history("p/f.bak"), ["bob", "cy"]);
        a.is_lagging = !has_heard;
        a.run();
        a.write(&editor, "p/f", "ann");
        sync(&mut a, &mut c);
        // A save that found the name filled follows the rename too (C13).
        let file = if has_heard { "/p/f" } else { "/p/f.bak" };
        assert_eq!(hub.conflicts(), [file]);
        assert_eq!((c.peek(file), c.sides("p")), ("cy".into(), vec!["ann".into()]));
    }
}

#[test]
fn s4_a_save_that_is_cut_short_does_not_replace_a_file_that_has_moved_out_of_sight() {
    for crashes in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        b.mkdir("p/d").unwrap();
        b.rename(&process(), "p/f", "p/d/f").unwrap();
        sync(&mut b, &mut a);
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "half");
        if crashes {
            a.restart()
        } else {
            a.kill(&editor, &opened)
        }
        a.sync();
        assert_eq!(hub.history("p/d/f"), ["v1", "unfinished:half"], "{crashes}");
    }
}

#[test]
fn r1_a_verdict_for_an_earlier_id_does_not_merge_a_live_file_into_another() {
    let (hub, mut a, mut b, editor) = replaced();
    a.disconnect();
    a.write(&editor, "p/f", "1");
    a.write(&editor, "p/f", "2");
    a.connect();
    a.divert_next_batch = true;
    a.run();
    let second = a.diverted[1].clone();
    a.answer_only_first();
    keep_current(&hub, &mut b);
    empty(&mut b, &process(), true);
    b.write(&process(), "p/f", "third");
    a.disconnect();
    a.connect();
    a.divert_next_batch = true;
    a.names("p");
    // The copy that was on its way arrives, and still names the first file.
    a.diverted = vec![second];
    a.answer_only_first();
    let node = a.stat("p/f.bak").unwrap().node;
    assert_eq!(a.drive.file_id(node), Some(hub.entry("p/f.bak").id));
}

#[test]
fn c2_a_refill_that_replaces_a_new_file_that_was_never_saved_is_still_judged() {
    for style in [Style::Rsync, Style::SlowRename] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        b.write(&process(), "p/f", "bob");
        a.run();
        empty(&mut a, &editor, true);
        a.open_empty(&process(), "p/f").unwrap();
        a.save(&editor, "p/f", "ann", style).unwrap();
        a.sync();
        assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "bob".into()));
    }
}

#[test]
fn c13_a_file_made_at_a_name_that_was_emptied_here_never_follows_a_colleagues_rename() {
    for renames in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        b.disconnect();
        empty(&mut b, &process(), renames);
        b.write(&process(), "p/f", "bob");
        a.rename(&process(), "p/f", "p/archived").unwrap();
        a.sync();
        b.connect();
        b.sync();
        assert_eq!(hub.history("p/archived"), ["v1"], "{renames}");
        assert_eq!(b.peek("p/f"), "bob", "{renames}");
    }
}

#[test]
fn c13_a_scratch_file_that_is_written_over_unread_does_not_follow_a_colleagues_rename() {
    let (hub, mut a, mut b) = pair();
    a.write(&process(), "p/f@", "ann");
    sync(&mut a, &mut b);
    b.names("p");
    b.disconnect();
    b.write(&process(), "p/f@", "bob");
    a.rename(&process(), "p/f@", "p/f").unwrap();
    a.sync();
    b.connect();
    b.sync();
    assert_eq!(hub.history("p/f"), ["ann"]);
    assert_eq!(b.peek("p/f@"), "bob");
}

#[test]
fn a_slow_save_shows_what_it_removed_however_often_others_have_emptied_the_name() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    // Its own unlink would be a conflict at once.
    a.unlink_as(&crate::guard::child_of(&editor, process()), "p/f").unwrap();
    a.sync();
    let mut c = third(&hub);
    for _ in 0..=rushes_ledger::limits::MAX_REMOVALS {
        c.write(&process(), "p/f", "cy");
        c.unlink("p/f").unwrap();
        c.sync();
    }
    a.write(&editor, "p/f", "ann");
    assert_eq!(a.sides("p"), ["ann", "bob"]);
}

#[test]
fn o34_a_refill_conflicts_with_what_a_colleague_has_saved_or_deleted_however_slow_it_is() {
    let ways = [(false, false), (true, false), (true, true)];
    for ((is_slow, has_heard), has_saved) in
        ways.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        a.disconnect();
        if has_saved {
            b.write(&process(), "p/f", "bob");
        }
        b.unlink("p/f").unwrap();
        b.sync();
        a.unlink_as(&editor, "p/f").unwrap();
        if has_heard {
            a.connect();
        }
        if is_slow {
            a.sync();
        }
        a.write(&editor, "p/f", "ann");
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts(), ["/p/f"], "{is_slow} {has_heard} {has_saved}");
    }
}
