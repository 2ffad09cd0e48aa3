use crate::support::*;

fn assert_one_conflict(hub: &Hub, stations: [&mut Station; 2], current: &str, side: &str) {
    assert_eq!(hub.conflicts(), ["/p/f"]);
    for station in stations {
        station.sync();
        assert_eq!(station.peek("p/f"), current);
        assert_eq!(station.sides("p"), [side]);
    }
}

fn conflicted() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    b.write(&process(), "p/f", "bob");
    a.run();
    a.write(&process(), "p/f", "ann");
    sync(&mut a, &mut b);
    (hub, a, b)
}

#[test]
fn c1_two_saves_from_one_base_in_any_two_styles() {
    for (first, second) in Style::ALL.map(|a| Style::ALL.map(|b| (a, b))).concat() {
        let (hub, mut a, mut b) = pair_with_file();
        a.disconnect();
        a.save(&process(), "p/f", "ann", second).unwrap();
        b.save(&process(), "p/f", "bob", first).unwrap();
        b.sync();
        a.connect();
        sync(&mut a, &mut b);
        assert_one_conflict(&hub, [&mut a, &mut b], "bob", "ann");
        assert!(a.was_told("conflict"));
    }
}

#[test]
fn c2_c3_c4_only_the_saving_process_can_refresh_its_base() {
    for (style, rereads) in Style::ALL.map(|it| [(it, false), (it, true)]).concat() {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        b.write(&process(), "p/f", "bob");
        a.run();
        let child = Caller { ancestors: vec![editor.process], ..process() };
        a.read(if rereads { &editor } else { &child }, "p/f");
        a.save(&editor, "p/f", "ann", style).unwrap();
        if rereads {
            assert_eq!(hub.history("p/f"), ["v1", "bob", "ann"], "{style:?}");
        } else {
            assert_one_conflict(&hub, [&mut a, &mut b], "bob", "ann");
        }
    }
}

#[test]
fn c2_an_attribute_set_on_the_backup_does_not_split_the_save() {
    let (hub, mut a, mut b) = pair_with_file();
    let smbd = process();
    a.read(&process(), "p/f");
    b.write(&process(), "p/f", "bob");
    a.run();
    a.write(&smbd, "p/f.tmp", "ann");
    a.rename(&smbd, "p/f", "p/f~").unwrap();
    a.set("p/f~", rushes_ledger::AttributePatch { mode: Some(0o600), ..Default::default() })
        .unwrap();
    a.rename(&smbd, "p/f.tmp", "p/f").unwrap();
    assert_eq!(a.stat("p/f~").unwrap().attributes.mode, 0o600);
    a.unlink("p/f~").unwrap();
    a.sync();
    assert_one_conflict(&hub, [&mut a, &mut b], "bob", "ann");
}

#[test]
fn c3_a_program_that_outlives_the_workstations_process_keeps_its_base() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    a.restart();
    b.write(&process(), "p/f", "bob");
    a.read(&process(), "p/f");
    a.restart();
    a.write(&editor, "p/f", "ann");
    assert_one_conflict(&hub, [&mut a, &mut b], "bob", "ann");
}

#[test]
fn c3_a_crowd_of_readers_does_not_make_the_drive_forget_an_editor() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    b.write(&process(), "p/f", "bob");
    a.run();
    (0..2000).for_each(|_| drop(a.read(&process(), "p/f")));
    a.write(&editor, "p/f", "ann");
    assert_one_conflict(&hub, [&mut a, &mut b], "bob", "ann");
}

#[test]
fn c4_reading_through_a_read_write_handle_counts() {
    let (hub, mut a, mut b) = pair_with_file();
    b.write(&process(), "p/f", "bob");
    a.run();
    let database = process();
    let opened = a.open(&database, "p/f", OpenFlags::default()).unwrap();
    a.judge(|it, now| it.read_through(now, opened.handle));
    a.put(&opened, "ann");
    a.close(&database, &opened);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "bob", "ann"]);
}

#[test]
fn c5_the_users_read_outlasts_a_restart_and_a_thumbnailer() {
    let (hub, mut a, mut b) = pair_with_file();
    b.read(&process(), "p/f");
    a.write(&process(), "p/f", "ann");
    b.restart();
    assert_eq!(b.peek("p/f"), "ann");
    b.write(&process(), "p/f", "bob");
    assert_one_conflict(&hub, [&mut b, &mut a], "ann", "bob");
}

#[test]
fn c5_rsync_looking_at_its_destination_does_not_make_it_the_base() {
    let (hub, mut a, mut b) = pair_with_file();
    let rsync = |ancestors| Caller { program: "rsync".into(), ancestors, ..process() };
    a.read(&rsync(vec![]), "p/f");
    b.write(&process(), "p/f", "bob");
    a.run();
    let generator = rsync(vec![]);
    let receiver = rsync(vec![generator.process]);
    a.read(&generator, "p/f");
    a.read(&receiver, "p/f");
    a.save(&receiver, "p/f", "ann", Style::Rsync).unwrap();
    assert_one_conflict(&hub, [&mut a, &mut b], "bob", "ann");
}

#[test]
fn c6_programs_in_turn_and_a_script_with_its_children_never_conflict() {
    let (hub, mut a, _b) = pair_with_file();
    let script = process();
    a.read(&script, "p/f");
    for style in Style::ALL {
        let child = Caller { ancestors: vec![shell().process, script.process], ..process() };
        a.save(&child, "p/f", "child", style).unwrap();
        a.save(&script, "p/f", "script", style).unwrap();
    }
    a.sync();
    assert!(hub.conflicts().is_empty());
    assert_eq!(hub.history("p/f").len(), 1 + 2 * Style::ALL.len());
}

#[test]
fn c6_a_script_is_remembered_through_any_number_of_children() {
    let (hub, mut a, _b) = pair_with_file();
    let script = process();
    a.read(&script, "p/f");
    for _ in 0..1000 {
        a.write(&Caller { ancestors: vec![script.process], ..process() }, "p/f", "child");
    }
    a.write(&script, "p/f", "script");
    assert!(hub.conflicts().is_empty());
}

#[test]
fn c7_a_shell_saves_on_what_its_user_last_read() {
    for (cats, expected) in [(true, "again"), (false, "side:again")] {
        let (hub, mut a, mut b) = pair_with_file();
        let bash = shell();
        a.write(&bash, "p/f", "ann");
        b.run();
        b.write(&process(), "p/f", "bob");
        a.run();
        if cats {
            a.read(&process(), "p/f");
        }
        a.write(&bash, "p/f", "again");
        assert_eq!(hub.history("p/f"), ["v1", "ann", "bob", expected]);
    }
}

#[test]
fn c8_strangers_and_appends_are_based_on_what_they_open() {
    for style in Style::ALL {
        let (hub, mut a, mut b) = pair_with_file();
        b.save(&process(), "p/f", "bob", style).unwrap();
        a.run();
        let logger = process();
        let opened = a.open(&logger, "p/f", OpenFlags { truncate: false, append: true }).unwrap();
        a.put(&opened, "bob+ann");
        a.close(&logger, &opened);
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", "bob", "bob+ann"]);
    }
}

#[test]
fn c9_five_offline_saves_are_one_side() {
    for style in Style::ALL {
        let (hub, mut a, mut b) = pair_with_file();
        a.disconnect();
        b.write(&process(), "p/f", "bob");
        let editor = process();
        for save in ["1", "2", "3", "4", "5"] {
            a.save(&editor, "p/f", save, style).unwrap();
        }
        a.restart();
        a.connect();
        a.sync();
        assert_one_conflict(&hub, [&mut a, &mut b], "bob", "5");
        let expected = ["v1", "bob", "side:1", "side:2", "side:3", "side:4", "side:5"];
        assert_eq!(hub.history("p/f"), expected, "{style:?}");
    }
}

#[test]
fn c9_a_new_file_saved_five_times_offline_has_five_versions() {
    for style in Style::ALL {
        let (hub, mut a, _b) = pair_with_file();
        a.disconnect();
        for save in ["1", "2", "3", "4", "5"] {
            a.save(&process(), "p/new", save, style).unwrap();
        }
        a.connect();
        a.sync();
        assert_eq!(hub.history("p/new"), ["1", "2", "3", "4", "5"], "{style:?}");
    }
}

#[test]
fn c10_a_conflicted_file_refuses_every_change_and_says_why() {
    let (hub, mut a, mut b) = conflicted();
    for station in [&mut a, &mut b] {
        for style in Style::ALL {
            assert_eq!(station.save(&process(), "p/f", "x", style), Err(Errno::Busy), "{style:?}");
        }
        assert!(station.was_told("open conflict"));
        let side = station.names("p").into_iter().find(|name| name.contains("conflict")).unwrap();
        assert_eq!(station.unlink(&format!("p/{side}")), Err(Errno::Forbidden));
    }
    a.write(&process(), "p/save as", "x");
    assert_eq!(hub.history("p/f"), ["v1", "bob", "side:ann"]);
}

#[test]
fn c10_a_save_that_had_begun_joins_the_conflict() {
    for unlinks in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let (stale, editor) = (process(), process());
        b.read(&stale, "p/f");
        b.write(&process(), "p/f", "bob");
        a.run();
        if unlinks {
            a.unlink("p/f").unwrap()
        } else {
            a.rename(&editor, "p/f", "p/f1").unwrap()
        }
        b.write(&stale, "p/f", "stale");
        a.run();
        a.write(&editor, "p/f", "ann");
        assert_eq!(hub.history("p/f"), ["v1", "bob", "side:stale", "side:ann"]);
    }
}

#[test]
fn c11_an_edit_survives_a_delete_in_either_order() {
    for (style, delete_first) in Style::ALL.map(|it| [(it, false), (it, true)]).concat() {
        let (hub, mut a, mut b) = pair_with_file();
        a.disconnect();
        b.disconnect();
        a.save(&process(), "p/f", "ann", style).unwrap();
        b.unlink("p/f").unwrap();
        let order = if delete_first { [&mut b, &mut a] } else { [&mut a, &mut b] };
        for station in order {
            station.connect();
            station.sync();
        }
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts(), ["/p/f"], "{style:?}");
        assert_eq!([a.peek("p/f"), b.peek("p/f")], ["ann", "ann"]);
    }
}

#[test]
fn c11_a_program_that_loaded_a_file_contests_its_deletion_and_others_start_afresh() {
    for (style, has_read) in Style::ALL.map(|it| [(it, false), (it, true)]).concat() {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        a.read(&editor, "p/f");
        b.unlink("p/f").unwrap();
        sync(&mut b, &mut a);
        a.save(&if has_read { editor } else { process() }, "p/f", "ann", style).unwrap();
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts().len(), usize::from(has_read), "{style:?}");
        assert_eq!(b.peek("p/f"), "ann");
    }
}

#[test]
fn c12_a_file_survives_the_deletion_of_its_folder() {
    for delete_first in [false, true] {
        let (_hub, mut a, mut b) = pair();
        a.mkdir("p/d").unwrap();
        sync(&mut a, &mut b);
        b.names("p/d");
        a.disconnect();
        b.disconnect();
        a.rmdir("p/d").unwrap();
        b.write(&process(), "p/d/new", "bob");
        let order = if delete_first { [&mut a, &mut b] } else { [&mut b, &mut a] };
        for station in order {
            station.connect();
            station.sync();
        }
        sync(&mut a, &mut b);
        assert_eq!([a.peek("p/d/new"), b.peek("p/d/new")], ["bob", "bob"]);
        assert!(a.was_told("was kept") && b.was_told("was kept"));
    }
}

#[test]
fn c13_a_rename_and_an_edit_both_apply() {
    for style in Style::ALL {
        let (hub, mut a, mut b) = pair_with_file();
        b.disconnect();
        b.save(&process(), "p/f", "bob", style).unwrap();
        a.rename(&process(), "p/f", "p/g").unwrap();
        a.rename(&process(), "p", "q").unwrap();
        a.sync();
        b.connect();
        sync(&mut b, &mut a);
        assert!(hub.conflicts().is_empty());
        assert_eq!([a.peek("q/g"), b.peek("q/g")], ["bob", "bob"], "{style:?}");
        assert_eq!(a.names("q"), b.names("q"));
    }
}

#[test]
fn c2_a_base_outlasts_the_merging_of_its_folder() {
    for style in Style::ALL {
        let (hub, mut a, mut b) = pair();
        let editor = process();
        a.names("p");
        a.disconnect();
        a.mkdir("p/d").unwrap();
        a.write(&editor, "p/d/f", "v1");
        b.mkdir("p/d").unwrap();
        b.sync();
        a.connect();
        sync(&mut a, &mut b);
        b.write(&process(), "p/d/f", "bob");
        sync(&mut b, &mut a);
        a.save(&editor, "p/d/f", "ann", style).unwrap();
        a.sync();
        assert_eq!(hub.history("p/d/f"), ["v1", "bob", "side:ann"], "{style:?}");
    }
}

#[test]
fn c14_files_of_one_name_conflict_and_folders_merge() {
    let (hub, mut a, mut b) = pair();
    for (station, who) in [(&mut a, "ann"), (&mut b, "bob")] {
        station.names("p");
        station.disconnect();
        station.write(&process(), "p/f", who);
        station.mkdir("p/d").unwrap();
        station.write(&process(), &format!("p/d/{who}"), &who.repeat(5));
    }
    let (standing_in, writer) = (b.stat("p/d").unwrap().node, process());
    let opened = b.open_empty(&writer, "p/d/open").unwrap();
    b.stall_uploads_from = 10;
    a.connect();
    a.sync();
    b.connect();
    b.sync();
    let listed = b.call(|drive, now| drive.list(now, standing_in, None, 9)).unwrap();
    assert_eq!(listed.len(), 3, "what is still queued or open must show in the merged folder");
    b.put(&opened, "x");
    b.close(&writer, &opened);
    b.stall_uploads_from = u64::MAX;
    sync(&mut b, &mut a);
    assert_eq!(a.names("p/d"), ["ann", "bob", "open"]);
    assert_one_conflict(&hub, [&mut a, &mut b], "ann", "bob");
}

#[test]
fn c15_the_second_of_two_clashing_moves_is_reported_and_its_saves_land() {
    let (hub, mut a, mut b) = pair_with_file();
    a.mkdir("p/x").unwrap();
    a.mkdir("p/y").unwrap();
    sync(&mut a, &mut b);
    assert!(b.names("p/x").is_empty() && b.names("p/y").is_empty());
    b.disconnect();
    b.rename(&process(), "p/y", "p/x/y").unwrap();
    b.write(&process(), "p/x/y/new", "bob");
    b.rename(&process(), "p/f", "p/bobs").unwrap();
    b.write(&process(), "p/bobs", "v2");
    a.rename(&process(), "p/x", "p/y/x").unwrap();
    a.rename(&process(), "p/f", "p/anns").unwrap();
    a.sync();
    b.connect();
    sync(&mut b, &mut a);
    for station in [&mut a, &mut b] {
        assert_eq!(station.names("p"), ["anns", "y"]);
        assert_eq!(station.names("p/y"), ["new", "x"]);
        assert_eq!(station.peek("p/anns"), "v2");
    }
    assert!(b.was_told("was not moved") && hub.conflicts().is_empty());
}

#[test]
fn c16_a_base_is_a_version_and_not_its_content() {
    let (hub, mut a, mut b) = pair_with_file();
    b.write(&process(), "p/f", "v2");
    b.write(&process(), "p/f", "v1");
    a.run();
    a.write(&process(), "p/f", "ann");
    assert_one_conflict(&hub, [&mut a, &mut b], "v1", "ann");
}

#[test]
fn c17_after_a_resolve_the_sides_go_and_its_author_can_save() {
    for keep_mine in [false, true] {
        let (hub, mut a, mut b) = conflicted();
        let entry = hub.entry("p/f");
        let side = entry.sides[0].op;
        let keep = if keep_mine { Keep::Side(side) } else { Keep::Current };
        a.request(Change::Resolve {
            file: entry.id,
            current: entry.made_by,
            seen: vec![side],
            keep,
        });
        // Choosing a colleague's version is not loading it: see `guard::o23_`.
        if !keep_mine {
            a.read(&process(), "p/f");
        }
        a.write(&process(), "p/f", "next");
        sync(&mut a, &mut b);
        assert!(hub.conflicts().is_empty());
        assert_eq!([a.names("p"), b.names("p")], [["f"], ["f"]]);
    }
}

#[test]
fn c18_what_was_made_and_deleted_offline_reaches_the_trash() {
    let (hub, mut a, _b) = pair_with_file();
    a.disconnect();
    a.mkdir("p/old").unwrap();
    a.write(&process(), "p/old/f", "kept");
    a.rename(&process(), "p/old", "p/older").unwrap();
    a.unlink("p/older/f").unwrap();
    a.rmdir("p/older").unwrap();
    a.connect();
    a.sync();
    assert_eq!(a.names("p"), ["f"]);
    assert_eq!(hub.history("p/older/f"), ["kept", "deleted"]);
}

#[test]
fn w63_a_side_shows_under_another_name_while_a_real_file_has_its_own() {
    let (hub, mut a, mut b) = pair_with_file();
    let mut c = third(&hub);
    c.names("p");
    c.disconnect();
    b.write(&process(), "p/f", "bob");
    a.run();
    a.write(&process(), "p/f", "ann");
    sync(&mut a, &mut b);
    let name = format!("p/{}", a.names("p")[1]);
    c.write(&process(), &name, "real");
    c.connect();
    sync(&mut c, &mut a);
    assert_eq!(a.sides("p"), ["real", "ann"]);
    a.unlink(&name).unwrap();
    assert_eq!((a.sides("p"), a.peek(&name)), (vec!["ann".into()], "ann".into()));
}
