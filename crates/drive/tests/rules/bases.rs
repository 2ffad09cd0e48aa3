//! What counts as a base: nothing read, a miss, and reads that must not be forgotten.

use std::time::Duration;

use crate::support::*;

fn assert_ann_lost(hub: &Hub, station: &mut Station, file: &str, case: impl std::fmt::Debug) {
    station.sync();
    assert_eq!(hub.conflicts(), [format!("/{file}")], "{case:?}");
    assert_eq!(station.peek(file), "bob", "{case:?}");
    assert_eq!(hub.history(file).last().unwrap(), "side:ann", "{case:?}");
}

/// Takes a file from its name, and lets the hub hear of that.
fn empty(station: &mut Station, caller: &Caller, file: &str, renames: bool) {
    match renames {
        true => station.rename(caller, file, &format!("{file}~")).unwrap(),
        false => station.unlink_as(caller, file).unwrap(),
    }
    station.sync();
}

#[test]
fn c8_the_author_of_a_file_that_is_replaced_unread_is_told() {
    for (style, reads) in Style::ALL.map(|it| [(it, false), (it, true)]).concat() {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        if reads {
            b.read(&editor, "p/f");
        }
        b.save(&editor, "p/f", "bob", style).unwrap();
        sync(&mut b, &mut a);
        assert_eq!(hub.history("p/f"), ["v1", "bob"]);
        assert_eq!(a.status().notices.len(), usize::from(!reads), "{style:?} {reads}");
    }
}

/// Ann's program has found `p/f` missing, and Bob has created it since.
fn missed(looker: &Caller) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    assert_eq!(a.look(looker, "p/f"), Err(Errno::NotFound));
    b.write(&process(), "p/f", "bob");
    a.run();
    (hub, a, b)
}

#[test]
fn c19_a_miss_binds_its_process_for_good() {
    for style in Style::ALL {
        let editor = process();
        let (hub, mut a, _b) = missed(&editor);
        hub.pass(Duration::from_secs(3600));
        a.restart();
        a.read(&process(), "p/f");
        a.save(&editor, "p/f", "ann", style).unwrap();
        assert_ann_lost(&hub, &mut a, "p/f", style);
    }
}

#[test]
fn c19_a_miss_binds_a_slow_save() {
    for (looker, renames) in
        [process(), shell()].map(|it| [(it.clone(), false), (it, true)]).concat()
    {
        let (hub, mut a, _b) = missed(&looker);
        empty(&mut a, &looker, "p/f", renames);
        a.write(&looker, "p/f", "ann");
        assert_ann_lost(&hub, &mut a, "p/f", (&looker.program, renames));
    }
}

#[test]
fn c19_a_miss_binds_its_users_other_programs_for_ten_minutes() {
    for (seconds, last) in [(590, "side:ann"), (610, "ann")] {
        let (hub, mut a, _b) = missed(&process());
        hub.pass(Duration::from_secs(seconds));
        a.write(&process(), "p/f", "ann");
        assert_eq!(hub.history("p/f"), ["bob", last]);
    }
}

#[test]
fn c19_a_miss_ends_with_a_read_or_a_save_made_here_and_leaves_a_rename_a_move() {
    let editor = process();
    let (hub, mut a, _b) = missed(&editor);
    a.read(&editor, "p/f");
    a.write(&editor, "p/f", "ann");
    assert!(a.look(&editor, "p/g").is_err() && a.look(&editor, "p/h").is_err());
    a.write(&process(), "p/g", "other");
    a.write(&editor, "p/g", "ann");
    a.rename(&editor, "p/f", "p/h").unwrap();
    a.sync();
    assert_eq!([hub.history("p/h"), hub.history("p/g")], [["bob", "ann"], ["other", "ann"]]);
}

#[test]
fn c19_a_missing_folder_is_a_miss_of_everything_in_it() {
    let (hub, mut a, mut b) = pair();
    let editor = process();
    assert!(a.look(&editor, "p/out").is_err());
    b.mkdir("p/out").unwrap();
    b.write(&process(), "p/out/f", "bob");
    a.run();
    a.write(&editor, "p/out/f", "ann");
    assert_ann_lost(&hub, &mut a, "p/out/f", ());
}

/// Ann's editor has read a file that Bob has saved since, and another of her programs has read again.
fn outdated(file: &str) -> (Hub, Station, Station, Caller) {
    let (hub, mut a, mut b) = pair();
    let editor = process();
    b.write(&process(), file, "v1");
    sync(&mut b, &mut a);
    a.read(&editor, file);
    b.write(&process(), file, "bob");
    a.run();
    a.read(&process(), file);
    (hub, a, b, editor)
}

#[test]
fn c22_a_base_travels_with_a_rename() {
    for (style, replaces) in Style::ALL.map(|it| [(it, false), (it, true)]).concat() {
        let (hub, mut a, _b, editor) = outdated("p/f");
        if replaces {
            a.write(&editor, "p/g", "other");
        }
        a.rename(&editor, "p/f", "p/g").unwrap();
        a.save(&editor, "p/g", "ann", style).unwrap();
        assert_ann_lost(&hub, &mut a, "p/g", (style, replaces));
    }
}

#[test]
fn c22_a_name_that_looks_temporary_keeps_its_base_in_a_slow_save() {
    for renames in [false, true] {
        let (hub, mut a, _b, editor) = outdated("p/mix.temp.wav");
        empty(&mut a, &editor, "p/mix.temp.wav", renames);
        a.write(&editor, "p/mix.temp.wav", "ann");
        assert_ann_lost(&hub, &mut a, "p/mix.temp.wav", renames);
    }
}

#[test]
fn c22_a_base_goes_with_its_path_when_a_colleague_replaces_the_folder() {
    let (hub, mut a, mut b) = pair();
    let editor = process();
    b.mkdir("p/cut").unwrap();
    b.write(&process(), "p/cut/f", "v1");
    sync(&mut b, &mut a);
    a.read(&editor, "p/cut/f");
    b.rename(&process(), "p/cut", "p/old").unwrap();
    b.mkdir("p/cut").unwrap();
    b.write(&process(), "p/cut/f", "bob");
    sync(&mut b, &mut a);
    a.write(&editor, "p/cut/f", "ann");
    assert_ann_lost(&hub, &mut a, "p/cut/f", ());
}

#[test]
fn c6_taking_turns_at_one_scratch_name_makes_no_conflict_however_slow_the_steps() {
    let (hub, a, b) = pair_with_file();
    let mut turns = [(a, process()), (b, process())];
    for turn in 0..6 {
        let (station, editor) = &mut turns[turn % 2];
        station.run();
        station.read(editor, "p/f");
        station.write(editor, "p/f@", &turn.to_string());
        station.sync();
        _ = station.unlink_as(editor, "p/f1");
        for (from, to) in [("p/f", "p/f1"), ("p/f@", "p/f")] {
            station.sync();
            station.rename(editor, from, to).unwrap();
        }
        station.sync();
        assert_eq!(hub.conflicts(), [""; 0], "{turn}");
    }
}

#[test]
fn c13_a_late_save_follows_its_folder_only_while_no_file_has_its_path() {
    for style in Style::ALL {
        let (hub, mut a, mut b) = pair();
        let editor = process();
        let make = |station: &mut Station, files: &[&str], text| {
            ["p/cut", "p/cut/media"].iter().for_each(|it| _ = station.mkdir(it).unwrap());
            files.iter().for_each(|it| station.write(&process(), it, text));
        };
        let (refilled, left_empty) = ("p/cut/media/f", "p/cut/media/g");
        make(&mut b, &[refilled, left_empty], "v1");
        sync(&mut b, &mut a);
        [refilled, left_empty].iter().for_each(|it| _ = a.read(&editor, it));
        a.disconnect();
        b.rename(&process(), "p/cut", "p/old").unwrap();
        make(&mut b, &[refilled], "bob");
        b.sync();
        for text in ["first", "ann"] {
            [refilled, left_empty].iter().for_each(|it| a.save(&editor, it, text, style).unwrap());
        }
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts(), ["/p/cut/media/f"], "{style:?}");
        for station in [&mut a, &mut b] {
            assert_eq!(station.sides("p/cut/media"), ["ann"], "{style:?}");
            let texts = [refilled, "p/old/media/f", "p/old/media/g"].map(|it| station.peek(it));
            assert_eq!(texts, ["bob", "v1", "ann"], "{style:?}");
        }
    }
}

#[test]
fn c6_a_lone_writer_who_swaps_folders_never_conflicts() {
    let (hub, mut a, _b) = pair();
    let editor = process();
    for folder in ["p/cut", "p/new"] {
        a.mkdir(folder).unwrap();
        a.write(&editor, &format!("{folder}/f"), folder);
    }
    a.disconnect();
    a.write(&editor, "p/cut/f", "archived");
    a.rename(&editor, "p/cut", "p/old").unwrap();
    a.rename(&editor, "p/new", "p/cut").unwrap();
    a.write(&editor, "p/cut/f", "v2");
    a.connect();
    a.sync();
    a.disconnect();
    a.write(&editor, "p/cut/f", "v3");
    a.connect();
    a.sync();
    assert_eq!([a.peek("p/old/f"), a.peek("p/cut/f")], ["archived", "v3"]);
    assert!(hub.conflicts().is_empty());
}

#[test]
fn c22_a_base_outlasts_the_replacement_of_a_folder_that_a_scan_had_pushed_out_of_view() {
    for replaced in ["p/cut", "p/cut/media"] {
        let (hub, mut a, mut b) = pair();
        let (editor, file) = (process(), "p/cut/media/f");
        let others = Vec::from_iter((0..30).map(|it| format!("q/{it}")));
        ["p/cut", "p/cut/media", "q"].iter().for_each(|it| _ = b.mkdir(it).unwrap());
        others.iter().for_each(|it| _ = b.mkdir(it).unwrap());
        b.write(&process(), file, "v1");
        a.settings.max_view_entries = 20;
        a.restart();
        a.read(&editor, file);
        for folder in &others {
            hub.pass(std::time::Duration::from_secs(1));
            a.names(folder);
        }
        b.rename(&process(), replaced, "p/old").unwrap();
        ["p/cut", "p/cut/media"].iter().for_each(|it| _ = b.mkdir(it));
        b.write(&process(), file, "bob");
        sync(&mut b, &mut a);
        a.write(&editor, file, "ann");
        assert_eq!(hub.history(file), ["bob", "side:ann"], "{replaced}");
    }
}

#[test]
fn c13_a_save_that_commits_at_its_path_is_the_last_version_in_its_old_folder_too() {
    let (hub, mut a, mut b) = pair();
    let (outdated, editor) = (process(), process());
    b.mkdir("p/cut").unwrap();
    b.write(&outdated, "p/cut/f", "v1");
    b.write(&process(), "p/cut/f", "v2");
    sync(&mut b, &mut a);
    a.read(&editor, "p/cut/f");
    a.disconnect();
    b.rename(&process(), "p/cut", "p/old").unwrap();
    b.mkdir("p/cut").unwrap();
    b.rename(&process(), "p/old/f", "p/cut/f").unwrap();
    b.sync();
    a.write(&editor, "p/cut/f", "ann");
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!(hub.history("p/cut/f"), ["v1", "v2", "ann"]);
    b.write(&outdated, "p/old/f", "outdated");
    assert_eq!((b.peek("p/old/f"), b.sides("p/old")), ("ann".into(), vec!["outdated".into()]));
}

#[test]
fn c4_a_miss_in_a_new_folder_does_not_replace_a_base_in_the_one_that_it_merges_with() {
    let (hub, mut a, mut b) = pair();
    let editor = process();
    a.mkdir("p/old").unwrap();
    a.write(&process(), "p/old/f", "v1");
    sync(&mut a, &mut b);
    a.disconnect();
    b.rename(&process(), "p/old", "p/new").unwrap();
    b.sync();
    a.mkdir("p/new").unwrap();
    a.look(&editor, "p/new/f").unwrap_err();
    a.read(&editor, "p/old/f");
    a.connect();
    a.sync();
    a.write(&editor, "p/new/f", "v2");
    assert_eq!(hub.history("p/new/f"), ["v1", "v2"]);
}

#[test]
fn c6_a_folder_that_comes_back_inside_a_new_one_does_not_succeed_itself() {
    let (hub, mut a, mut b) = pair();
    let editor = process();
    a.mkdir("p/old").unwrap();
    a.mkdir("p/old/in").unwrap();
    a.write(&process(), "p/old/in/f", "gone");
    a.unlink("p/old/in/f").unwrap();
    a.sync();
    b.write(&editor, "p/old/in/f", "bob");
    b.mkdir("p/new").unwrap();
    b.rename(&editor, "p/old/in", "p/new/in").unwrap();
    b.rename(&editor, "p/old", "p/older").unwrap();
    b.rename(&editor, "p/new", "p/old").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(hub.history("p/old/in/f"), ["bob"]);
}

#[test]
fn c8_renaming_a_file_away_and_back_is_not_reading_it() {
    for (renames, user_reads) in [(false, false), (true, false), (false, true), (true, true)] {
        let (hub, mut a, mut b) = pair_with_file();
        let script = process();
        if user_reads {
            b.read(&process(), "p/f");
        }
        b.rename(&script, "p/f", "p/g").unwrap();
        b.rename(&script, "p/g", "p/f").unwrap();
        empty(&mut b, &script, "p/f", renames);
        b.write(&script, "p/f", "bob");
        sync(&mut b, &mut a);
        assert_eq!(a.peek("p/f"), "bob");
        assert!(hub.conflicts().is_empty());
        assert_eq!(a.status().notices.len(), usize::from(!user_reads), "{renames} {user_reads}");
    }
}

#[test]
fn z21_a_version_that_is_opened_after_it_has_left_its_name_is_a_base_there() {
    let ((hub, mut a, mut b), editor) = (pair_with_file(), process());
    let (folder, found) = (a.stat("p").unwrap().node, a.stat("p/f").unwrap());
    b.unlink("p/f").unwrap();
    sync(&mut b, &mut a);
    a.judge(|it, now| {
        let version = (found.node, found.saved.unwrap().version);
        let (_, reading) = it.open_departed(now, &editor, version, (folder, found.name)).unwrap();
        it.note_read(now, &editor, &reading, rushes_drive::BytesRead::ALL);
    });
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    a.write(&editor, "p/f", "stale");
    sync(&mut a, &mut b);
    assert_eq!((hub.conflicts(), b.peek("p/f")), (vec!["/p/f".into()], "bob".into()));
}
