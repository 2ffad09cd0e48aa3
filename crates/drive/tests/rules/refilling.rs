//! Names that are emptied and filled again, quickly or slowly, while colleagues work there too.

use std::time::Duration;

use crate::support::*;

pub const REFILLS: [Style; 4] = [Style::Truncate, Style::Rsync, Style::SlowRename, Style::Blender];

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
pub fn empty(station: &mut Station, editor: &Caller, renames: bool) {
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
    assert_eq!((hub.entry("p/f").sides.len(), a.sides("p")), (1, vec!["ann".into()]));
}

#[test]
fn c5_a_users_base_outlives_a_version_that_was_removed_unread() {
    let expected = ["v1", "bob", "deleted", "bob", "side:ann"];
    for seconds in [50, 70, 700_000] {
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
fn c2_unlinking_an_unsent_file_unread_leaves_the_program_outdated() {
    // Only an empty save of another program's is withdrawn.
    for (unread, kept) in [("", &[][..]), ("2", &["1", "2"])] {
        let (hub, mut a, _b) = pair();
        let (file, first, second) = ("p/mix.temp.wav", process(), process());
        a.names("p");
        a.disconnect();
        a.write(&first, file, "1");
        a.write(&second, file, unread);
        a.unlink_as(&first, file).unwrap();
        a.write(&second, file, "3");
        a.write(&first, file, "4");
        a.connect();
        a.sync();
        assert_eq!(hub.history(file), [kept, &["3", "side:4"]].concat());
    }
}

#[test]
fn c2_truncating_a_refill_whose_file_a_colleague_has_moved_does_not_borrow_its_base() {
    for has_read in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let (script, editor) = (process(), process());
        a.write(&script, "p/f", "v2");
        a.read(&editor, "p/f");
        a.write(&editor, "p/f", "v3");
        if has_read {
            a.read(&script, "p/f");
        }
        sync(&mut a, &mut b);
        // Bob's wait runs out during Ann's.
        b.rename(&process(), "p/f", "p/g").unwrap();
        hub.pass(Duration::from_millis(1500));
        a.rename(&editor, "p/f", "p/f~").unwrap();
        hub.pass(Duration::from_secs(1));
        b.run();
        a.run();
        let refill = a.open_empty(&editor, "p/f").unwrap();
        a.write(&script, "p/f", "script");
        a.close(&editor, &refill);
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/g"), "v3");
        let kept = if has_read { vec![b.peek("p/f")] } else { b.sides("p") };
        assert_eq!(kept, ["script"]);
        assert_eq!(hub.conflicts().len(), usize::from(!has_read));
    }
}

/// With `is_kept`, each result gets a new name. With `is_away`, neither sees the other's scratch file.
fn take_turns_through_a_scratch_name(is_kept: bool, is_away: bool) {
    let (hub, a, b) = pair_with_file();
    let job = process();
    let mut stations = [(a, None), (b, Some(job))];
    for turn in 0..6 {
        let (station, job) = &mut stations[turn % 2];
        let target = if is_kept { format!("p/take{turn}") } else { "p/f".into() };
        if is_away {
            station.connect();
        }
        station.sync();
        station.read(&job.clone().unwrap_or_else(process), "p/f");
        station.write(&job.clone().unwrap_or_else(shell), "p/out", &turn.to_string());
        station.sync();
        assert!(hub.conflicts().is_empty(), "the scratch name is in conflict in turn {turn}");
        station.rename(&job.clone().unwrap_or_else(process), "p/out", &target).unwrap();
        station.sync();
        if is_away {
            station.disconnect();
        }
    }
}

#[test]
fn o35_people_take_quick_turns_through_one_plain_scratch_name() {
    for (is_kept, is_away) in [(false, false), (false, true), (true, false)] {
        take_turns_through_a_scratch_name(is_kept, is_away);
    }
}

#[test]
fn o35_turns_that_move_a_scratch_file_to_new_names_do_not_conflict_after_an_absence() {
    take_turns_through_a_scratch_name(true, true);
}

#[test]
fn w61_what_was_removed_here_is_still_read_only_if_its_remover_is_refilling_the_name() {
    for is_one_save in [false, true] {
        let (_hub, mut a, mut b) = pair_with_file();
        let (writer, other) = (process(), process());
        a.unlink_as(if is_one_save { &writer } else { &other }, "p/f").unwrap();
        let opened = a.open_empty(&writer, "p/f").unwrap();
        a.put(&opened, "new");
        sync(&mut a, &mut b);
        assert_eq!([a.peek("p/f"), b.peek("p/f")], [if is_one_save { "v1" } else { "new" }, "v1"]);
        a.fsync(&opened);
        a.put(&opened, "newer");
        assert_eq!(a.peek("p/f"), "new");
    }
}

#[test]
fn w68_a_new_file_does_not_take_the_mode_that_was_set_here_on_the_one_it_replaces() {
    let names = ["f", "g.lock"].into_iter();
    for (name, is_feed_first) in names.flat_map(|name| [(name, false), (name, true)]) {
        let ((hub, mut a, _b), text) = (pair(), format!("p/{name}"));
        a.write(&process(), &text, "old");
        a.sync();
        let (maker, usual) = (process(), hub.entry(&text).attributes.mode);
        a.disconnect();
        a.set(&text, rushes_ledger::AttributePatch { mode: Some(0o777), ..Default::default() })
            .unwrap();
        a.unlink_as(&maker, &text).unwrap();
        let opened = a.open_empty(&maker, &text).unwrap();
        a.put(&opened, "new");
        a.lose_next_reply = is_feed_first;
        a.connect();
        a.run();
        a.close(&maker, &opened);
        a.sync();
        assert_eq!(hub.entry(&text).attributes.mode, usual, "{name} {is_feed_first}");
    }
}
