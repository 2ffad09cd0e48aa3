//! A file is renamed onto another while a program is rewriting it, so that only the draft moves.

use crate::guard::{behind_at, child_of};
use crate::support::*;

/// Another of Ann's programs is rewriting `p/f` when it is renamed over her `p/g`.
fn rename_in_mid_save(a: &mut Station, mover: &Caller) -> (Caller, Opened) {
    let writer = process();
    a.write(&process(), "p/g", "old");
    a.read(&writer, "p/f");
    let opened = a.open_empty(&writer, "p/f").unwrap();
    a.put(&opened, "bob, improved");
    a.rename(mover, "p/f", "p/g").unwrap();
    (writer, opened)
}

#[test]
fn o37_an_outdated_base_goes_along_with_a_file_that_is_being_rewritten() {
    for style in Style::ALL {
        let editor = process();
        let (hub, mut a, _b) = behind_at("p/f", &editor);
        let (writer, opened) = rename_in_mid_save(&mut a, &process());
        a.close(&writer, &opened);
        a.save(&editor, "p/g", "stale", style).unwrap();
        a.sync();
        assert_eq!(a.peek("p/g"), "bob, improved", "{style:?}");
        assert_eq!(hub.conflicts(), ["/p/g"], "{style:?}");
    }
}

#[test]
fn o37_a_reader_falls_behind_when_the_rewrite_is_saved_and_no_sooner() {
    for is_saved in [true, false] {
        let ((hub, mut a, _b), editor) = (pair_with_file(), process());
        a.read(&editor, "p/f");
        let (writer, opened) = rename_in_mid_save(&mut a, &editor);
        if is_saved {
            a.close(&writer, &opened);
        }
        a.save(&editor, "p/g", "ann", Style::Rsync).unwrap();
        a.sync();
        assert_eq!(hub.conflicts(), Vec::from_iter(is_saved.then_some("/p/g")));
    }
}

#[test]
fn o37_the_writer_goes_on_at_the_new_name() {
    let (hub, mut a, _b) = pair_with_file();
    let (writer, opened) = rename_in_mid_save(&mut a, &process());
    a.close(&writer, &opened);
    a.write(&writer, "p/g", "more");
    a.sync();
    assert_eq!(hub.history("p/g"), ["old", "bob, improved", "more"]);
}

#[test]
fn o37_an_outdated_writer_is_judged_whoever_renames_its_draft() {
    let editor = process();
    let (hub, mut a, _b) = behind_at("p/f", &editor);
    a.write(&process(), "p/g", "old");
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "stale");
    a.rename(&process(), "p/f", "p/g").unwrap();
    a.close(&editor, &opened);
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f"]);
    assert_eq!(a.peek("p/f"), "bob");
}

#[test]
fn o37_a_colleague_is_told_if_only_the_writers_parent_had_an_older_version() {
    let editor = process();
    let (_hub, mut a, mut b) = behind_at("p/f", &editor);
    let (child, mover) = (child_of(&editor, process()), process());
    a.write(&process(), "p/g", "old");
    a.read(&mover, "p/f");
    let opened = a.open_empty(&child, "p/f").unwrap();
    a.put(&opened, "stale");
    a.rename(&mover, "p/f", "p/g").unwrap();
    a.close(&child, &opened);
    sync(&mut a, &mut b);
    assert!(b.was_told("deleted"), "{:?}", b.status().notices);
}

#[test]
fn o38_a_slow_save_is_over_once_its_new_file_is_renamed_away() {
    let ((hub, mut a, mut b), editor, bobs) = (pair_with_file(), process(), process());
    b.read(&bobs, "p/f");
    a.unlink_as(&editor, "p/f").unwrap();
    a.sync();
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.rename(&process(), "p/f", "p/g").unwrap();
    a.close(&editor, &opened);
    b.write(&bobs, "p/f", "bob");
    sync(&mut b, &mut a);
    assert_eq!(hub.conflicts(), ["/p/f"]);
    assert_eq!(a.open_empty(&editor, "p/f").map(drop), Err(Errno::Busy));
}

#[test]
fn o37_a_rewrite_that_passes_over_a_missed_version_tells_its_author() {
    let ((_hub, mut a, mut b), editor) = (behind_at("p/g", &process()), process());
    a.write(&process(), "p/f", "v1");
    a.sync();
    a.read(&editor, "p/f");
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "half");
    a.rename(&editor, "p/f", "p/g").unwrap();
    a.rename(&editor, "p/g", "p/f").unwrap();
    sync(&mut a, &mut b);
    assert!(b.was_told("deleted"), "{:?}", b.status().notices);
}

#[test]
fn o37_renaming_ones_own_rewrite_over_a_loaded_version_troubles_nobody() {
    for style in Style::ALL {
        let ((hub, mut a, mut b), editor) = (pair(), process());
        ["p/f", "p/g"].iter().for_each(|it| b.write(&process(), it, "bob"));
        sync(&mut b, &mut a);
        ["p/f", "p/g"].iter().for_each(|it| _ = a.read(&editor, it));
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "merged");
        a.rename(&editor, "p/f", "p/g").unwrap();
        a.close(&editor, &opened);
        a.restart();
        ["p/f", "p/g"].iter().for_each(|it| a.save(&editor, it, "ann", style).unwrap());
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts(), b.status().notices), (Vec::new(), Vec::new()), "{style:?}");
    }
}

#[test]
fn o38_a_slow_save_survives_a_restart_and_a_save_beside_it_and_ends_with_its_own() {
    let ((hub, mut a, mut b), editor, bobs) = (pair_with_file(), process(), process());
    b.read(&bobs, "p/f");
    a.unlink_as(&editor, "p/f").unwrap();
    a.sync();
    b.write(&bobs, "p/f", "bob");
    sync(&mut b, &mut a);
    a.write(&editor, "p/other", "x");
    a.restart();
    a.write(&editor, "p/f", "ann");
    a.sync();
    assert_eq!(hub.history("p/f").last().unwrap(), "side:ann");
    assert_eq!(a.open_empty(&editor, "p/f").map(drop), Err(Errno::Busy));
}

/// As when one scene is open twice, and both programs save through `f@`.
#[test]
fn w42_a_save_that_crossed_anothers_at_a_scratch_name_is_renamed_into_place() {
    for is_killed in [true, false] {
        let ((hub, mut a, _b), slow, quick) = (pair_with_file(), process(), process());
        a.write(&process(), "p/f@", "left over");
        a.sync();
        let first = a.open_empty(&slow, "p/f@").unwrap();
        a.put(&first, "slow");
        let second = a.open(&quick, "p/f@", OpenFlags { truncate: false, append: false }).unwrap();
        for (aside, start) in
            a.drive.judge_mut().route_change(second.handle, Touch::Emptying).copies
        {
            let Start::Draft(from) = start else { panic!("{start:?}") };
            a.disk.drafts.insert(aside, a.disk.drafts[&from].clone());
        }
        a.drive.truncate_at_open(a.now(), second.handle);
        a.put(&second, "quick");
        a.close(&quick, &second);
        a.rename(&quick, "p/f@", "p/f").unwrap();
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", "quick"]);
        a.flush(&slow, &first, is_killed);
        a.release(&first);
        a.sync();
        assert_eq!(a.peek("p/f"), "quick");
        assert_eq!(hub.history("p/f").contains(&"slow".into()), !is_killed);
        assert_eq!((hub.conflicts(), a.names("p")), (Vec::new(), vec!["f".into()]));
    }
}

#[test]
fn o60_renaming_an_open_file_away_and_back_gives_it_no_base_on_a_colleagues_save() {
    for away in ["p/g", "p/f~", "p/f.bak"] {
        let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
        a.read(&editor, "p/f");
        let opened = a.open(&editor, "p/f", OpenFlags { truncate: false, append: false }).unwrap();
        a.put(&opened, "ann");
        a.rename(&process(), "p/f", away).unwrap();
        b.write(&process(), "p/f", "bob");
        a.run();
        a.rename(&process(), away, "p/f").unwrap();
        a.close(&editor, &opened);
        a.sync();
        assert_eq!((hub.conflicts(), a.peek("p/f")), (vec!["/p/f".into()], "bob".into()), "{away}");
    }
}

#[test]
fn o82_a_glance_at_the_rewrite_does_not_undo_a_load_of_the_file_that_it_replaces() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    a.write(&process(), "p/k", "old");
    let opened = a.open_empty(&editor, "p/k").unwrap();
    a.put(&opened, "new");
    let reading = a.drive.judge().reading_of_draft(opened.draft).unwrap();
    a.judge(|it, now| it.note_read(now, &editor, &reading, BytesRead::ALL));
    a.read(&editor, "p/f");
    a.rename(&editor, "p/k", "p/f").unwrap();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    a.unlink_as(&editor, "p/f").unwrap();
    a.sync();
    assert_eq!(hub.conflicts(), ["/p/f"]);
}

#[test]
fn o83_a_program_that_only_saved_the_file_keeps_its_base_at_the_new_name() {
    let ((hub, mut a, _b), editor) = (pair(), process());
    a.write(&editor, "p/f", "first");
    let (writer, opened) = rename_in_mid_save(&mut a, &process());
    a.close(&writer, &opened);
    a.write(&editor, "p/g", "stale");
    a.sync();
    assert_eq!((a.peek("p/g"), hub.conflicts()), ("bob, improved".into(), vec!["/p/g".into()]));
}
