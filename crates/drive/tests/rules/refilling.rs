//! Names that are emptied and filled again, quickly or slowly, while colleagues work there too.

use std::time::Duration;

use crate::support::*;

const REFILLS: [Style; 4] = [Style::Truncate, Style::Rsync, Style::SlowRename, Style::Blender];

/// Both have created `p/f`. The hub has made Ann's a side, and she has not had its reply.
fn created_twice() -> (Hub, Station, Station, Caller) {
    let (hub, mut a, mut b) = pair();
    let editor = process();
    a.names("p");
    b.write(&process(), "p/f", "bob");
    a.is_lagging = true;
    a.lose_next_reply = true;
    a.write(&editor, "p/f", "ann");
    a.is_lagging = false;
    a.run();
    assert_eq!(hub.history("p/f"), ["bob", "side:ann"]);
    (hub, a, b, editor)
}

#[test]
fn s1_a_save_is_not_split_by_a_file_that_its_first_step_would_uncover() {
    let (hub, mut a, mut b, editor) = created_twice();
    let entry = hub.entry("p/f");
    let (file, current, side) = (entry.id, entry.made_by, entry.sides[0].op);
    let resolve = Change::Resolve { file, current, seen: vec![side], keep: Keep::Side(side) };
    b.call(|drive, now| drive.request(now, resolve.clone())).unwrap();
    b.run();
    a.run();
    a.save(&editor, "p/f", "again", Style::Tar).unwrap();
    a.sync();
    assert_eq!(hub.history("p/f"), ["bob", "side:ann", "ann", "again"]);
}

#[test]
fn c10_a_save_whose_first_step_succeeded_is_not_refused_for_a_conflict_behind_its_file() {
    for style in [Style::Vim, Style::Blender, Style::Tar] {
        let (hub, mut a, _b, editor) = created_twice();
        assert_eq!(a.save(&editor, "p/f", "again", style), Ok(()), "{style:?}");
        a.sync();
        assert_eq!(hub.history("p/f"), ["bob", "side:ann", "side:again"], "{style:?}");
    }
}

/// Empties `p/f`, and lets the hub hear of that.
fn empty(station: &mut Station, editor: &Caller, renames: bool) {
    match renames {
        true => station.rename(editor, "p/f", "p/f.bak").unwrap(),
        false => station.unlink("p/f").unwrap(),
    }
    station.sync();
}

#[test]
fn c2_c4_a_slow_refill_conflicts_unless_its_program_has_read_the_last_version() {
    for (style, renames) in REFILLS.map(|it| [(it, false), (it, true)]).concat() {
        for rereads in [false, true] {
            let (hub, mut a, mut b) = pair_with_file();
            let editor = process();
            a.read(&editor, "p/f");
            b.write(&process(), "p/f", "bob");
            a.run();
            a.read(&if rereads { editor.clone() } else { process() }, "p/f");
            empty(&mut a, &editor, renames);
            hub.pass(Duration::from_secs(3600));
            a.restart();
            a.save(&editor, "p/f", "ann", style).unwrap();
            sync(&mut a, &mut b);
            let (current, sides) = if rereads { ("ann", vec![]) } else { ("bob", vec!["ann"]) };
            assert_eq!(b.peek("p/f"), current, "{style:?} {renames}");
            assert_eq!(b.sides("p"), sides, "{style:?} {renames}");
            assert_eq!(b.was_told("conflict"), !rereads);
        }
    }
}

#[test]
fn c13_a_slow_save_by_renaming_conflicts_with_an_edit_that_it_had_not_heard_of() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    a.disconnect();
    b.write(&process(), "p/f", "bob");
    empty(&mut a, &editor, true);
    a.write(&editor, "p/f", "ann");
    a.connect();
    a.sync();
    assert_eq!(hub.history("p/f"), ["bob", "side:ann"]);
}

#[test]
fn c5_a_users_base_outlives_a_removed_file_by_a_minute() {
    for (seconds, expected) in
        [(50, &["v1", "bob", "deleted", "bob", "side:ann"][..]), (70, &["ann"])]
    {
        let (hub, mut a, mut b) = pair_with_file();
        b.write(&process(), "p/f", "bob");
        a.run();
        empty(&mut a, &process(), false);
        hub.pass(Duration::from_secs(seconds));
        a.write(&shell(), "p/f", "ann");
        assert_eq!(hub.history("p/f"), expected);
    }
}

#[test]
fn c6_a_slow_refill_never_conflicts_with_its_own_workstations_saves() {
    let (hub, mut a, _b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    empty(&mut a, &editor, true);
    a.write(&process(), "p/f.bak", "edited");
    a.write(&editor, "p/f", "new");
    assert_eq!(hub.history("p/f"), ["new"]);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Swap {
    RenameAwayAndOnto,
    RemoveAndRenameOnto,
    RenameAwayAndMake,
    RemoveAndMake,
}

const BUNDLE: [&str; 2] = ["index", "media/clip"];

fn make_bundle(station: &mut Station, editor: &Caller, folder: &str, content: &str) {
    station.mkdir(folder).unwrap();
    station.mkdir(&format!("{folder}/media")).unwrap();
    BUNDLE.iter().for_each(|file| station.write(editor, &format!("{folder}/{file}"), content));
}

fn remove_bundle(station: &mut Station, folder: &str) {
    BUNDLE.iter().for_each(|file| station.unlink(&format!("{folder}/{file}")).unwrap());
    station.rmdir(&format!("{folder}/media")).unwrap();
    station.rmdir(folder).unwrap();
}

#[test]
fn c2_c4_replacing_a_folder_conflicts_over_just_the_files_that_its_program_had_not_seen() {
    use Swap::*;
    for swap in [RenameAwayAndOnto, RemoveAndRenameOnto, RenameAwayAndMake, RemoveAndMake] {
        for rereads in [false, true] {
            let (hub, mut a, mut b) = pair();
            let editor = process();
            make_bundle(&mut b, &process(), "p/cut", "v1");
            sync(&mut b, &mut a);
            BUNDLE.iter().for_each(|file| drop(a.read(&editor, &format!("p/cut/{file}"))));
            b.write(&process(), "p/cut/media/clip", "bob");
            a.run();
            a.read(&if rereads { editor.clone() } else { process() }, "p/cut/media/clip");

            let renames_away = matches!(swap, RenameAwayAndOnto | RenameAwayAndMake);
            match renames_away {
                true => a.rename(&editor, "p/cut", "p/cut.old").unwrap(),
                false => remove_bundle(&mut a, "p/cut"),
            }
            if matches!(swap, RenameAwayAndMake | RemoveAndMake) {
                make_bundle(&mut a, &editor, "p/cut", "ann");
            } else {
                make_bundle(&mut a, &editor, "p/cut.new", "ann");
                a.rename(&editor, "p/cut.new", "p/cut").unwrap();
            }
            if renames_away {
                remove_bundle(&mut a, "p/cut.old");
            }
            sync(&mut a, &mut b);

            let (current, sides) = if rereads { ("ann", vec![]) } else { ("bob", vec!["ann"]) };
            assert_eq!(hub.conflicts().len(), sides.len(), "{swap:?}");
            assert_eq!([b.peek("p/cut/index"), b.peek("p/cut/media/clip")], ["ann", current]);
            assert_eq!(b.sides("p/cut/media"), sides, "{swap:?}");
        }
    }
}

#[test]
fn c13_a_save_that_arrives_after_a_slow_refill_conflicts_at_its_name_and_spares_the_backup() {
    for (style, is_open) in REFILLS.map(|it| [(it, false), (it, true)]).concat() {
        let (hub, mut a, mut b) = pair_with_file();
        let (anns, bobs) = (process(), process());
        a.read(&anns, "p/f");
        let opened = b.open_empty(&bobs, "p/f").unwrap();
        b.put(&opened, "bob");
        if !is_open {
            b.disconnect();
            b.close(&bobs, &opened);
            b.save(&bobs, "p/f", "bob", style).unwrap();
        }
        empty(&mut a, &anns, true);
        a.save(&anns, "p/f", "ann", style).unwrap();
        if is_open {
            b.run();
            b.close(&bobs, &opened);
        }
        b.connect();
        sync(&mut b, &mut a);
        assert_eq!(hub.history("p/f.bak"), ["v1"], "{style:?} {is_open}");
        assert_eq!([b.peek("p/f"), b.peek("p/f.bak")], ["ann", "v1"]);
        assert_eq!(b.sides("p"), ["bob"], "{style:?} {is_open}");

        b.read(&bobs, "p/f.bak");
        b.write(&bobs, "p/f.bak", "meant for the backup");
        assert_eq!(hub.history("p/f.bak"), ["v1", "meant for the backup"]);
    }
}

#[test]
fn c9_removing_a_backup_whose_rename_was_refused_leaves_the_file_alone() {
    for (saves_again, waits) in [(false, false), (false, true), (true, false), (true, true)] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.disconnect();
        b.write(&process(), "p/f", "bob");
        a.write(&editor, "p/f", "1");
        a.rename(&editor, "p/f", "p/f~").unwrap();
        a.sync();
        a.write(&editor, "p/f", "2");
        a.unlink("p/f~").unwrap();
        if saves_again {
            a.save(&editor, "p/f", "3", Style::Vim).unwrap();
        }
        if waits {
            a.sync();
            a.restart();
        }
        a.connect();
        a.run();
        assert_eq!(a.peek("p/f"), "bob", "{saves_again} {waits}");
        a.sync();
        let all = ["v1", "bob", "side:1", "side:2", "side:3"];
        assert_eq!(hub.history("p/f"), all[..4 + usize::from(saves_again)], "{waits}");
    }
}

#[test]
fn c10_a_file_that_two_people_refilled_slowly_is_busy_and_not_gone() {
    let (_hub, mut a, mut b) = pair_with_file();
    let editor = process();
    b.read(&editor, "p/f");
    b.disconnect();
    a.read(&editor, "p/f");
    empty(&mut a, &editor, false);
    a.write(&editor, "p/f", "ann");
    a.sync();
    b.write(&editor, "p/f", "edit");
    empty(&mut b, &editor, false);
    b.write(&editor, "p/f", "bob");
    b.connect();
    sync(&mut a, &mut b);
    assert_eq!(b.peek("p/f"), "ann");
    assert_eq!(b.save(&editor, "p/f", "again", Style::Truncate), Err(Errno::Busy));
}

#[test]
fn r3_a_conflict_at_an_empty_name_brings_back_the_last_file_that_had_it() {
    let ways = [(true, true), (true, false), (false, false)];
    for (style, (ann_removes, renames)) in REFILLS.map(|it| ways.map(|way| (it, way))).concat() {
        let (_hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        b.write(&process(), "p/f", "old");
        a.run();
        empty(if ann_removes { &mut a } else { &mut b }, &process(), false);
        sync(&mut a, &mut b);
        b.write(&process(), "p/f", "new");
        b.sync();
        empty(&mut b, &process(), renames);
        sync(&mut a, &mut b);
        a.save(&editor, "p/f", "ann", style).unwrap();
        sync(&mut a, &mut b);
        let sides = if ann_removes { &["ann", "old"][..] } else { &["ann"] };
        assert_eq!(b.peek("p/f"), "new", "{style:?} {ann_removes} {renames}");
        assert_eq!(b.sides("p"), sides, "{style:?} {ann_removes} {renames}");
    }
}

#[test]
fn c2_an_unseen_save_joins_the_conflict_when_a_third_workstation_takes_the_name_first() {
    for (style, renames) in REFILLS.map(|it| [(it, false), (it, true)]).concat() {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        b.write(&process(), "p/f", "bob");
        a.run();
        empty(&mut a, &editor, renames);
        a.is_lagging = true;
        third(&hub).write(&process(), "p/f", "cy");
        a.save(&editor, "p/f", "ann", style).unwrap();
        a.is_lagging = false;
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/f"), "cy", "{style:?} {renames}");
        assert_eq!(b.sides("p"), ["ann", "bob"], "{style:?} {renames}");
        assert!(a.was_told("conflict") && b.was_told("conflict"), "{style:?} {renames}");
    }
}

#[test]
fn c2_an_unseen_save_joins_the_conflict_when_a_refill_replaces_a_third_workstations_file() {
    for style in Style::ALL {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        b.write(&process(), "p/f", "bob");
        a.run();
        empty(&mut a, &editor, true);
        third(&hub).write(&process(), "p/f", "cy");
        a.run();
        a.save(&editor, "p/f", "ann", style).unwrap();
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/f"), "cy", "{style:?}");
        assert_eq!(b.sides("p"), ["ann", "bob"], "{style:?}");
        assert_eq!(b.peek("p/f.bak"), "bob", "{style:?}");
    }
}

#[test]
fn c13_a_late_save_finds_its_name_when_a_third_workstation_took_that_first() {
    for (style, has_heard) in REFILLS.map(|it| [(it, false), (it, true)]).concat() {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        b.disconnect();
        b.write(&process(), "p/f", "bob");
        empty(&mut a, &editor, true);
        a.is_lagging = !has_heard;
        third(&hub).write(&process(), "p/f", "cy");
        a.run();
        a.save(&editor, "p/f", "ann", style).unwrap();
        a.is_lagging = false;
        b.connect();
        sync(&mut a, &mut b);
        assert_eq!(hub.history("p/f.bak"), ["v1"], "{style:?} {has_heard}");
        assert_eq!(b.sides("p"), ["ann", "bob"], "{style:?} {has_heard}");
    }
}

#[test]
fn c2_moving_any_file_onto_a_name_that_was_emptied_here_is_a_refill() {
    let (_hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    a.write(&editor, "p/output", "ann");
    b.write(&process(), "p/f", "bob");
    a.run();
    empty(&mut a, &editor, false);
    a.rename(&editor, "p/output", "p/f").unwrap();
    sync(&mut a, &mut b);
    assert_eq!((b.peek("p/f"), b.sides("p")), ("bob".into(), vec!["ann".into()]));
}

#[test]
fn c2_replacing_a_folder_conflicts_with_a_slow_save_in_it_that_it_had_not_heard_of() {
    for renames_onto in [false, true] {
        let (_hub, mut a, mut b) = pair();
        let editor = process();
        make_bundle(&mut b, &process(), "p/cut", "v1");
        sync(&mut b, &mut a);
        BUNDLE.iter().for_each(|file| drop(a.read(&editor, &format!("p/cut/{file}"))));
        a.disconnect();
        b.unlink("p/cut/index").unwrap();
        b.sync();
        b.write(&process(), "p/cut/index", "bob");
        a.rename(&editor, "p/cut", "p/cut.old").unwrap();
        make_bundle(&mut a, &editor, if renames_onto { "p/cut.new" } else { "p/cut" }, "ann");
        if renames_onto {
            a.rename(&editor, "p/cut.new", "p/cut").unwrap();
        }
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/cut/index"), "bob", "{renames_onto}");
        assert_eq!(b.sides("p/cut"), ["ann"], "{renames_onto}");
    }
}

#[test]
fn c2_a_new_file_that_leaves_a_name_unsaved_does_not_erase_what_was_read_there() {
    for (renames, is_own) in [(false, false), (false, true), (true, false), (true, true)] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        let other = if is_own { editor.clone() } else { process() };
        a.read(&editor, "p/f");
        empty(&mut b, &process(), false);
        a.run();
        a.open_empty(&other, "p/f").unwrap();
        b.write(&process(), "p/f", "bob");
        a.run();
        match renames {
            true => a.rename(&other, "p/f", "p/f~").unwrap(),
            false => a.unlink("p/f").unwrap(),
        }
        a.write(&editor, "p/f", "ann");
        assert_eq!(hub.history("p/f"), ["v1", "deleted", "bob", "side:ann"], "{renames} {is_own}");
    }
}

#[test]
fn c2_a_refill_that_is_given_up_leaves_the_next_one_to_be_judged() {
    for (closes, renames) in [(false, false), (false, true), (true, false)] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        b.write(&process(), "p/f", "bob");
        a.run();
        empty(&mut a, &editor, false);
        let opened = a.open_empty(&editor, "p/f").unwrap();
        if closes {
            a.close(&editor, &opened);
        }
        match renames {
            true => a.rename(&editor, "p/f", "p/f~").unwrap(),
            false => a.unlink("p/f").unwrap(),
        }
        a.write(&editor, "p/f", "ann");
        assert_eq!(hub.conflicts(), ["/p/f"], "{closes} {renames}");
        assert_eq!(a.peek("p/f"), "bob", "{closes} {renames}");
    }
}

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
    assert_eq!(hub.history("p/f.bak"), ["v1", "ann", "side:deleted"]);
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
    for (style, refills_first) in REFILLS.map(|it| [(it, false), (it, true)]).concat() {
        let (hub, mut a, mut b, editor) = replaced();
        a.lose_next_reply = true;
        a.write(&editor, "p/f", "ann");
        a.disconnect();
        keep_current(&hub, &mut b);
        b.write(&process(), "p/f", "unseen");
        a.rename(&editor, "p/f", "p/f.bak").unwrap();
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
            a.save(&editor, "p/f", "again", style).unwrap();
        }
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/f"), "unseen", "{style:?} {refills_first}");
        assert_eq!(b.sides("p"), ["again"], "{style:?} {refills_first}");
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
