//! A folder changes project only with the hub's verdict.

use std::time::Duration;

use rushes_drive::{Need, RenameClaim, Stop};
use rushes_ledger::{Access, Action, AttributePatch, Name};

use crate::salvage::lose;
use crate::support::*;

/// Both have seen `p/shots/cut` and the empty project `closed`.
fn studio() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    ["closed", "p/shots"].iter().for_each(|it| _ = a.mkdir(it).unwrap());
    a.write(&process(), "p/shots/cut", "v1");
    sync(&mut a, &mut b);
    for station in [&mut a, &mut b] {
        ["closed", "p/shots"].iter().for_each(|it| _ = station.names(it));
    }
    (hub, a, b)
}

/// As the mount begins `mv p/shots closed/shots`.
fn begin(a: &mut Station) -> RenameClaim {
    let closed = a.stat("closed").unwrap().node;
    a.rename(&process(), "p/shots", "closed/shots").unwrap();
    a.drive.rename_claim(a.now(), closed, &Name::new("shots").unwrap()).unwrap()
}

fn confirm(a: &mut Station, claim: &RenameClaim, is_patient: bool) -> Result<(), Errno> {
    a.call(|drive, now| drive.confirm_rename(now, claim, is_patient))
}

fn has_anywhere(hub: &Hub, word: &str) -> bool {
    hub.everything().keys().any(|it| it.contains(word))
}

#[test]
fn a42_a_folder_changes_project_only_while_the_hub_can_commit() {
    for is_stalled in [false, true] {
        let (_hub, mut a, _b) = studio();
        if is_stalled {
            a.stall(true)
        } else {
            a.disconnect()
        }
        for (from, to) in
            [("p/shots", "closed/shots"), ("p/shots", "shots"), ("closed", "p/closed")]
        {
            assert_eq!(a.rename(&process(), from, to), Err(Errno::Offline), "{from} to {to}");
        }
        assert_eq!(a.status().queued, 0);
        a.mkdir("p/export").unwrap();
        assert_eq!(a.rename(&process(), "p/export", "closed/delivery"), Err(Errno::Offline));
        for (from, to) in [("p/shots/cut", "closed/cut"), ("p/shots", "p/takes"), ("p", "q")] {
            a.rename(&process(), from, to).unwrap();
        }
    }
}

#[test]
fn a42_the_rename_succeeds_only_if_the_hub_has_made_it() {
    for is_overtaken in [false, true] {
        let (hub, mut a, mut b) = studio();
        if is_overtaken {
            b.rename(&process(), "p/shots", "p/takes").unwrap();
            b.sync();
        }
        let claim = begin(&mut a);
        assert_eq!(confirm(&mut a, &claim, true).err(), is_overtaken.then_some(Errno::Busy));
        assert_eq!(hub.find("closed/shots").is_some(), !is_overtaken);
        assert_eq!(a.stat("closed/shots").is_ok(), !is_overtaken);
    }
}

#[test]
fn a42_a_move_that_is_held_or_was_never_sent_fails_and_never_happens() {
    for is_held in [false, true] {
        let (hub, mut a, _b) = studio();
        let grant = |project, access| {
            hub.manage(Action::Grant { user: "ann".into(), project: hub.entry(project).id, access })
        };
        if is_held {
            hub.manage(Action::SetUser {
                user: "ann".into(),
                admin: None,
                all_projects: Some(false),
            });
            grant("p", Some(Access::Editor));
        } else {
            a.stall_uploads_from = 10;
            a.write(&process(), "p/shots/render", "a long upload");
        }
        let claim = begin(&mut a);
        a.run();
        assert_eq!(confirm(&mut a, &claim, is_held), Err(Errno::Busy));
        grant("closed", Some(Access::Editor));
        a.stall_uploads_from = u64::MAX;
        a.sync();
        assert!(a.stat("p/shots/cut").is_ok() && hub.find("closed/shots").is_none());
        assert_eq!(a.status().queued, 0);
    }
}

#[test]
fn a42_another_program_waits_for_the_verdict() {
    let (hub, mut a, _b) = studio();
    let (shots, name) = (a.stat("p/shots").unwrap().node, Name::new("new").unwrap());
    begin(&mut a);
    let early = a.drive.make_folder(a.now(), shots, &name, 0o755);
    assert!(matches!(early, Err(Stop::Need(Need::Crossing { .. }))));
    a.write(&process(), "closed/shots/frame", "1");
    assert!(hub.find("closed/shots").is_some());
}

#[test]
fn a42_with_no_verdict_the_folder_takes_no_change_even_after_a_restart() {
    for is_overtaken in [false, true] {
        let (hub, mut a, mut b) = studio();
        a.write(&process(), "closed/memo", "secret");
        a.sync();
        a.divert_next_batch = true;
        let claim = begin(&mut a);
        a.run();
        hub.pass(Duration::from_secs(10));
        assert_eq!(confirm(&mut a, &claim, false), Err(Errno::Offline));
        assert!(a.was_told("may or may not have moved"));
        for _ in 0..2 {
            let (by, private) =
                (process(), AttributePatch { mode: Some(0o700), ..Default::default() });
            let results = [
                a.open_empty(&by, "closed/shots/secret").map(drop),
                a.open_empty(&by, "closed/shots/cut").map(drop),
                a.mkdir("closed/shots/secret").map(drop),
                a.symlink("closed/shots/secret", "x").map(drop),
                a.unlink("closed/shots/cut"),
                a.rename(&by, "closed/memo", "closed/shots/secret"),
                a.rename(&by, "closed/shots", "closed/secret"),
                a.set("closed/shots", private),
            ];
            assert_eq!(results, [Err(Errno::Busy); 8]);
            assert_eq!(a.peek("closed/shots/cut"), "v1");
            a.disconnect();
            a.restart();
        }
        if is_overtaken {
            b.rename(&process(), "p/shots", "p/takes").unwrap();
            b.sync();
        }
        a.connect();
        sync(&mut a, &mut b);
        a.write(&process(), ["closed/shots/new", "p/takes/new"][usize::from(is_overtaken)], "1");
        a.sync();
        assert!(a.status().queued == 0 && !has_anywhere(&hub, "secret"));
    }
}

#[test]
fn a31_saves_that_were_queued_when_the_move_was_lost_stay_with_their_author() {
    for (moved_to, is_movers) in [("closed/shots", true), ("closed/shots", false), ("shots", true)]
    {
        let (hub, mut a, mut b) = studio();
        let backup = hub.back_up();
        a.rename(&process(), "p/shots", moved_to).unwrap();
        sync(&mut a, &mut b);
        let (author, other) = if is_movers { (&mut a, &mut b) } else { (&mut b, &mut a) };
        author.names(moved_to);
        author.disconnect();
        author.write(&process(), &format!("{moved_to}/script"), "secret");
        lose(&hub, &backup, [author, other]);
        (0..4).for_each(|_| sync(author, other));
        assert!(!has_anywhere(&hub, "script"), "{moved_to}");
        assert!(author.was_told("no longer in the project that this was meant for"));

        let names = author.names("p/shots");
        let kept = format!("p/shots/{}", names.iter().find(|it| it.starts_with("script")).unwrap());
        author.rename(&process(), &kept, "closed/script").unwrap();
        author.sync();
        assert_eq!(hub.history("closed/script"), ["secret"]);
    }
}

#[test]
fn a31_nor_do_files_in_new_folders_or_moved_files_reach_the_other_project() {
    let (hub, mut a, mut b) = studio();
    a.write(&process(), "closed/memo", "secret");
    a.sync();
    let backup = hub.back_up();
    a.rename(&process(), "p/shots", "closed/shots").unwrap();
    sync(&mut a, &mut b);
    a.disconnect();
    a.rename(&process(), "closed/memo", "closed/shots/memo").unwrap();
    a.mkdir("closed/shots/plans").unwrap();
    a.write(&process(), "closed/shots/plans/script", "secret");
    lose(&hub, &backup, [&mut a, &mut b]);
    (0..6).for_each(|_| sync(&mut a, &mut b));
    let all = hub.everything();
    let is_leak =
        |it: &&String| it.starts_with("/p/") && (it.contains("script") || it.contains("memo"));
    assert_eq!(all.keys().find(is_leak), None);
    assert!(hub.find("closed/memo").is_some() && a.was_told("was not moved"));
    assert_eq!(a.status().queued, 0);
    assert!(has_anywhere(&hub, "script") || a.drive.saves_kept_here().len() == 1);
}

#[test]
fn a31_nor_does_a_file_that_was_open_or_one_whose_folder_had_been_in_the_project_before() {
    for case in 0..8 {
        let [was_there_before, is_open, is_restarted] = [1, 2, 4].map(|bit| case & bit != 0);
        let ((hub, mut a, mut b), editor) = (studio(), process());
        for (from, to) in [("p/shots", "closed/shots"), ("closed/shots", "p/shots")] {
            was_there_before.then(|| b.rename(&process(), from, to).unwrap());
            sync(&mut b, &mut a);
        }
        let backup = hub.back_up();
        b.rename(&process(), "p/shots", "closed/shots").unwrap();
        sync(&mut b, &mut a);
        a.names("closed/shots");
        a.disconnect();
        let opened = a.open_empty(&editor, "closed/shots/script").unwrap();
        a.put(&opened, "secret");
        (!is_open).then(|| a.close(&editor, &opened));
        a.stall_uploads_from = 1;
        lose(&hub, &backup, [&mut a, &mut b]);
        sync(&mut a, &mut b);
        assert!(a.stat("p/shots").is_ok());
        a.stall_uploads_from = u64::MAX;
        if is_restarted {
            a.restart();
        } else if is_open {
            a.fsync(&opened);
            a.sync();
            a.put(&opened, "more secrets");
            a.close(&editor, &opened);
        }
        (0..4).for_each(|_| sync(&mut a, &mut b));
        assert!(!has_anywhere(&hub, "script"), "{case}");
        assert!(a.was_told("no longer in the project that this was meant for"), "{case}");
        a.write(&editor, "p/shots/notes", "for everyone");
        a.sync();
        assert_eq!(hub.history("p/shots/notes"), ["for everyone"]);
    }
}

#[test]
fn a42_a_move_that_fails_leaves_the_folder_in_its_way_and_one_that_commits_replaces_it() {
    for is_stuck in [false, true] {
        let (hub, mut a, _b) = studio();
        a.mkdir("closed/shots").unwrap();
        a.sync();
        if is_stuck {
            a.stall_uploads_from = 10;
            a.write(&process(), "p/shots/render", "a long upload");
        }
        let claim = begin(&mut a);
        a.run();
        assert_eq!(confirm(&mut a, &claim, false).is_err(), is_stuck);
        a.stall_uploads_from = u64::MAX;
        a.sync();
        assert!(hub.entry("closed/shots").is_folder());
        assert_eq!(a.names("closed/shots").is_empty(), is_stuck);
    }
}

#[test]
fn a42_what_is_written_under_the_new_path_of_a_refused_move_stays_out_of_the_old_project() {
    let ((hub, mut a, mut b), editor) = (studio(), process());
    let opened = a.open_empty(&editor, "p/shots/script").unwrap();
    let (shots, name) = (a.stat("p/shots").unwrap().node, Name::new("ending").unwrap());
    a.divert_next_batch = true;
    let claim = begin(&mut a);
    a.run();
    assert_eq!(confirm(&mut a, &claim, false), Err(Errno::Offline));
    a.put(&opened, "secret");
    let is_refused = |a: &mut Station| {
        matches!(a.drive.make_folder(a.now(), shots, &name, 0o755), Err(Stop::Refused(_)))
    };
    assert!(is_refused(&mut a));
    b.rename(&process(), "p/shots", "p/takes").unwrap();
    b.sync();
    a.disconnect();
    let unanswered = Vec::from_iter(a.diverted.iter().map(|it| it.operation.id));
    a.drive.handle_unanswered(a.now(), unanswered);
    a.connect();
    a.sync();
    a.close(&editor, &opened);
    a.sync();
    assert!(!has_anywhere(&hub, "script") && a.drive.saves_kept_here().len() == 1);
}

#[test]
fn y4_a_file_that_a_move_to_another_project_has_outdated_conflicts_only_once_it_is_there() {
    for is_stuck in [false, true] {
        let ((hub, mut a, mut b), editor) = (studio(), process());
        b.mkdir("closed/shots").unwrap();
        b.write(&process(), "closed/shots/cut", "first");
        sync(&mut b, &mut a);
        a.read(&editor, "closed/shots/cut");
        b.write(&process(), "closed/shots/cut", "secret");
        sync(&mut b, &mut a);
        if is_stuck {
            a.stall_uploads_from = 10;
            a.write(&process(), "p/shots/render", "a long upload");
        }
        a.rename(&editor, "closed/shots", "closed/old").unwrap();
        a.rename(&editor, "p/shots", "closed/shots").unwrap();
        let (closed, name) = (a.stat("closed").unwrap().node, Name::new("shots").unwrap());
        let claim = a.drive.rename_claim(a.now(), closed, &name).unwrap();
        a.run();
        assert_eq!(confirm(&mut a, &claim, !is_stuck).is_err(), is_stuck);
        a.stall_uploads_from = u64::MAX;
        sync(&mut a, &mut b);
        match is_stuck {
            true => assert!(hub.history("p/shots/cut") == ["v1"] && !b.was_told("replaced")),
            false => assert_eq!(hub.conflicts(), ["/closed/shots/cut"]),
        }
    }
}

#[test]
fn y4_a_sync_of_the_project_that_a_folder_has_gone_to_does_not_send_its_queued_work_there() {
    let (hub, mut a, mut b) = studio();
    let (project, access) = (hub.entry("closed").id, Some(Access::Viewer));
    hub.manage(Action::Grant { user: "client".into(), project, access });
    a.stall_uploads_from = 1;
    a.write(&process(), "p/shots/fees", "secret");
    b.rename(&process(), "p/shots", "closed/shots").unwrap();
    b.sync();
    a.run();
    a.drive.note_moved_under(project);
    a.stall_uploads_from = u64::MAX;
    a.sync();
    assert_eq!(hub.history("p/shots/fees"), ["secret"]);
}

#[test]
fn z85_a_save_during_a_move_does_not_overtake_it() {
    let ((hub, mut a, _b), editor) = (studio(), process());
    let opened = a.open_empty(&editor, "p/shots/frame").unwrap();
    a.put(&opened, "pixels");
    a.stall_uploads_from = 10;
    a.write(&process(), "p/shots/render", "a long upload");
    let claim = begin(&mut a);
    a.close(&editor, &opened);
    a.run();
    a.stall_uploads_from = u64::MAX;
    assert_eq!(confirm(&mut a, &claim, true), Ok(()));
    a.sync();
    assert_eq!(a.names("closed/shots"), ["cut", "frame", "render"]);
    assert!(hub.find("closed/shots/frame").is_some());
}

#[test]
fn y40_nor_does_one_that_an_early_release_has_queued_behind_it() {
    let (hub, mut a, _b) = studio();
    a.stall_uploads_from = 10;
    a.write(&process(), "p/shots/render", "a long upload");
    begin(&mut a);
    a.disconnect();
    a.record();
    // That release had no such field.
    let field = b"changes_project";
    for row in a.disk.rows.values_mut() {
        row.windows(field.len())
            .position(|it| it == field)
            .into_iter()
            .for_each(|at| row[at] = b'_');
    }
    a.start();
    a.write(&process(), "closed/shots/new", "later");
    a.connect();
    a.run();
    a.stall_uploads_from = u64::MAX;
    a.sync();
    assert_eq!(a.names("closed/shots"), ["cut", "new", "render"]);
    assert!(hub.find("closed/shots/new").is_some());
}
