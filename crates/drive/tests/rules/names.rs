use crate::support::*;

#[test]
fn n1_composition_does_not_tell_files_apart() {
    let (hub, mut a, _b) = pair();
    a.write(&process(), "p/Caf\u{e9}", "v1");
    for style in [Style::Truncate, Style::Rsync, Style::Tar] {
        a.save(&process(), "p/Cafe\u{301}", "again", style).unwrap();
    }
    assert_eq!(a.names("p"), ["Caf\u{e9}"]);
    assert_eq!(hub.history("p/Caf\u{e9}").len(), 4);
}

#[test]
fn n2_a_name_in_another_case_is_taken_but_can_be_renamed_to() {
    let (_hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/g", "other");
    assert_eq!(a.open_empty(&process(), "p/F"), Err(Errno::Exists));
    assert_eq!(a.mkdir("p/F").err(), Some(Errno::Exists));
    assert_eq!(a.rename(&process(), "p/g", "p/F"), Err(Errno::Exists));
    assert_eq!(a.unlink("p/F"), Err(Errno::NotFound));
    a.rename(&process(), "p/f", "p/F").unwrap();
    sync(&mut a, &mut b);
    assert_eq!([a.names("p"), b.names("p")], [["F", "g"], ["F", "g"]]);
}

#[test]
fn n4_local_files_survive_a_restart_and_leave_only_when_renamed() {
    let (hub, mut a, mut b) = pair();
    for style in Style::ALL {
        a.save(&process(), "p/.DS_Store", "ann", style).unwrap();
        b.write(&process(), "p/.DS_Store", "bob");
    }
    a.restart();
    sync(&mut a, &mut b);
    assert_eq!([a.peek("p/.DS_Store"), b.peek("p/.DS_Store")], ["ann", "bob"]);
    assert!(hub.find("p/.DS_Store").is_none() && a.status().queued == 0);
    assert_eq!(b.disk.snapshots.len(), 1);
    a.rename(&process(), "p/.DS_Store", "p/shared").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(b.peek("p/shared"), "ann");
}

#[test]
fn n5_two_people_can_repoint_a_symlink_in_turn() {
    let (hub, mut a, mut b) = pair();
    a.symlink("p/latest", "v1").unwrap();
    sync(&mut a, &mut b);
    b.unlink("p/latest").unwrap();
    b.symlink("p/latest", "v2").unwrap();
    sync(&mut b, &mut a);
    a.symlink("p/CuXy12zQ", "v3").unwrap();
    a.rename(&process(), "p/CuXy12zQ", "p/latest").unwrap();
    a.sync();
    assert_eq!(hub.history("p/latest"), ["v1", "v2", "v3"]);
}

#[test]
fn folders_follow_posix() {
    let (_hub, mut a, mut b) = pair_with_file();
    for folder in ["p/a", "p/a/b", "p/empty"] {
        a.mkdir(folder).unwrap();
    }
    for (from, to, errno) in [
        ("p/a", "p/a/b/c", Errno::Invalid),
        ("p/empty", "p/a", Errno::NotEmpty),
        ("p/a", "p/f", Errno::NotFolder),
        ("p/f", "p/a", Errno::IsFolder),
    ] {
        assert_eq!(a.rename(&process(), from, to), Err(errno));
    }
    assert_eq!((a.rmdir("p/a"), a.unlink("p/a")), (Err(Errno::NotEmpty), Err(Errno::IsFolder)));
    a.rename(&process(), "p/a", "p/empty").unwrap();
    a.rename(&process(), "p/empty/b", "p/b").unwrap();
    a.rename(&process(), "p/empty", "p/b/a").unwrap();
    sync(&mut a, &mut b);
    assert_eq!((b.names("p"), b.names("p/b")), (vec!["b".into(), "f".into()], vec!["a".into()]));
}

#[test]
fn a_refused_save_outlives_its_folder() {
    for is_away in [false, true] {
        let (hub, mut a, mut b) = pair();
        a.mkdir("p/d").unwrap();
        a.mkdir("p/d/e").unwrap();
        sync(&mut a, &mut b);
        a.write(&process(), "p/d/e/.DS_Store", "icons");
        a.divert_next_batch = true;
        a.write(&process(), "p/d/e/f", "work");
        let verdict = Verdict::Refused(rushes_ledger::Refusal::NameTaken);
        let outcome = rushes_ledger::Outcome::Decided { verdict, updates: Vec::new() };
        a.drive.handle_outcomes(a.now(), hub.position(), [(a.diverted[0].operation.id, outcome)]);
        let name = a.names("p/d/e").pop().unwrap();
        assert!(name.starts_with("f (refused"));
        if is_away {
            a.disconnect();
            a.restart();
        }
        b.rmdir("p/d/e").unwrap();
        b.rmdir("p/d").unwrap();
        b.sync();
        if is_away {
            a.connect();
        }
        a.sync();
        assert!(a.names("p").is_empty() && a.was_told("top of the drive"));
        a.restart();
        assert_eq!(a.names(""), [&name, "p"]);
        assert_eq!(a.peek(&name), "work");
    }
}

#[test]
fn n4_a_swap_file_outlives_a_colleagues_deletion_of_its_folder_and_a_cache_does_not() {
    for (is_away, is_open) in [(false, false), (false, true), (true, false), (true, true)] {
        let (_hub, mut a, mut b) = pair();
        let vim = process();
        a.mkdir("p/d").unwrap();
        a.write(&vim, "p/d/f", "v1");
        a.write(&vim, ".f.swp", "another file's");
        a.write(&process(), "p/d/.DS_Store", "icons");
        let swap = a.open_empty(&vim, "p/d/.f.swp").unwrap();
        a.put(&swap, "unsaved work");
        if !is_open {
            a.close(&vim, &swap);
        }
        if is_away {
            a.disconnect();
        }
        b.unlink("p/d/f").unwrap();
        b.rmdir("p/d").unwrap();
        b.sync();
        if is_away {
            a.connect();
        }
        a.sync();
        assert!(a.was_told("top of the drive"), "{is_away} {is_open}");
        a.restart();
        let [rescued, other, _] = &a.names("")[..] else { panic!("{:?}", a.names("")) };
        assert_eq!([a.peek(rescued), a.peek(other)], ["unsaved work", "another file's"]);
        assert_eq!(a.disk.snapshots.len(), 2);
    }
}

#[test]
fn n4_a_swap_file_stays_in_a_folder_that_a_colleague_moves_out_of_sight() {
    let (_hub, mut a, mut b) = pair();
    a.mkdir("p/d").unwrap();
    a.write(&process(), "p/d/.f.swp", "unsaved work");
    b.mkdir("q").unwrap();
    b.rename(&process(), "p/d", "q/d").unwrap();
    sync(&mut b, &mut a);
    assert_eq!(a.peek("q/d/.f.swp"), "unsaved work");
}

#[test]
fn c12_an_old_answer_that_a_folder_is_gone_does_not_hide_it_once_it_is_back() {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/d").unwrap();
    a.run();
    a.disconnect();
    b.rmdir("p/d").unwrap();
    b.run();
    a.write(&process(), "p/d/f", "ann");
    a.connect();
    // The folder's listing is asked for now, and answered only after the save has revived it.
    let folder = hub.entry("p/d").id;
    a.slow_listing = Some(folder);
    a.run();
    a.slow_listing = None;
    a.drive.handle_listing_failed(a.now(), folder, Some(rushes_ledger::Refusal::NotFound));
    assert_eq!(a.peek("p/d/f"), "ann");
}

#[test]
fn a3_a_new_id_sorts_after_the_last_and_cannot_be_worked_out_from_what_colleagues_see() {
    let ids = |secret: u128| {
        let (settings, disk) =
            (rushes_drive::Settings::default(), rushes_drive::RowsInMemory::holding([]));
        let mut drive = rushes_drive::Drive::recover(
            settings,
            rushes_format::MachineId(1),
            secret << 64 | 7,
            disk,
        )
        .unwrap();
        [(); 3].map(|()| drive.new_file_id().as_u128())
    };
    let [first, second, third] = ids(1);
    assert!(first < second && second < third && second - first != third - second);
    assert!(ids(2).iter().all(|id| ![first, second, third].contains(id)));
}
