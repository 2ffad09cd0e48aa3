//! Losing access holds a queued change. It never drops or strands one.

use rushes_ledger::{Access, Action, AttributePatch};

use crate::support::*;

fn grant(hub: &Hub, project: &str, access: Option<Access>) {
    hub.manage(Action::Grant { user: "ann".into(), project: hub.entry(project).id, access });
}

/// Ann may write in `p` only, has seen `p/shots/one/cut`, and is offline.
fn with_closed_project() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    for folder in ["archive", "p/shots", "p/shots/one"] {
        b.mkdir(folder).unwrap();
    }
    b.write(&process(), "p/shots/one/cut", "v1");
    b.sync();
    hub.manage(Action::SetUser { user: "ann".into(), admin: None, all_projects: Some(false) });
    grant(&hub, "p", Some(Access::Editor));
    a.sync();
    a.read(&process(), "p/shots/one/cut");
    a.disconnect();
    (hub, a, b)
}

#[test]
fn a9_work_stays_in_its_project_when_its_file_or_folder_has_left_for_a_closed_one() {
    for moved in ["p/shots/one/cut", "p/shots/one", "p/shots"] {
        let (hub, mut a, mut b) = with_closed_project();
        a.write(&process(), "p/shots/one/cut", "v2");
        a.write(&process(), "p/shots/one/cut", "v3");
        a.mkdir("p/shots/one/sub").unwrap();
        a.write(&process(), "p/shots/one/sub/new", "new");
        a.rename(&process(), "p/shots/one/cut", "p/shots/one/final").unwrap();
        a.sync();
        b.rename(&process(), moved, "archive/it").unwrap();
        b.sync();
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(a.status().queued, 0, "{moved}");
        assert_eq!(hub.history("p/shots/one/final"), ["v2", "v3"], "{moved}");
        assert_eq!([a.peek("p/shots/one/final"), b.peek("p/shots/one/sub/new")], ["v3", "new"]);
        assert_eq!(hub.history(&"p/shots/one/cut".replace(moved, "archive/it")), ["v1"]);
        assert!(a.was_told("where you may not write"));
    }
}

#[test]
fn a9_work_from_a_project_that_was_lost_does_not_go_where_its_folder_once_was() {
    let (hub, mut a, mut b) = with_closed_project();
    b.rename(&process(), "p/shots", "archive/shots").unwrap();
    b.sync();
    grant(&hub, "archive", Some(Access::Editor));
    a.connect();
    a.read(&process(), "archive/shots/one/cut");
    a.disconnect();
    a.write(&process(), "archive/shots/one/cut", "secret");
    grant(&hub, "archive", None);
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!((a.status().held, b.names("p").len()), (1, 0));
}

#[test]
fn a10_every_kind_of_change_waits_for_access_to_return() {
    for left in [None, Some(Access::Viewer)] {
        let (hub, mut a, mut b) = with_closed_project();
        a.connect();
        for name in ["p/gone", "p/script"] {
            a.write(&process(), name, "text");
        }
        for folder in ["p/empty", "p/reel"] {
            a.mkdir(folder).unwrap();
        }
        a.sync();
        a.disconnect();
        a.rename(&process(), "p/shots/one/cut", "p/shots/one/approved").unwrap();
        a.unlink("p/gone").unwrap();
        a.rmdir("p/empty").unwrap();
        a.rename(&process(), "p/reel", "p/reel2").unwrap();
        a.set("p/script", AttributePatch { mode: Some(0o755), ..Default::default() }).unwrap();
        a.sync();
        a.write(&process(), "p/shots/one/cut", "experiment");
        grant(&hub, "p", left);
        a.connect();
        a.sync();
        assert_eq!(a.status().held, 6);
        grant(&hub, "p", Some(Access::Editor));
        sync(&mut a, &mut b);
        assert_eq!(b.names("p"), ["reel2", "script", "shots"]);
        assert_eq!(
            [b.peek("p/shots/one/approved"), b.peek("p/shots/one/cut")],
            ["v1", "experiment"]
        );
        assert_eq!(hub.entry("p/script").attributes.mode, 0o755);
    }
}

#[test]
fn a10_a_save_by_renaming_from_a_lost_project_commits_and_leaves_its_source() {
    let (hub, mut a, mut b) = with_closed_project();
    b.write(&process(), "archive/work", "work");
    grant(&hub, "archive", Some(Access::Editor));
    a.connect();
    a.read(&process(), "archive/work");
    a.disconnect();
    a.rename(&process(), "archive/work", "p/shots/one/cut").unwrap();
    grant(&hub, "archive", Some(Access::Viewer));
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!([b.peek("p/shots/one/cut"), a.peek("archive/work")], ["work", "work"]);
    assert!(a.was_told("was copied here and not moved"));
}

#[test]
fn o30_a_refused_save_commits_once_it_is_renamed() {
    let (hub, mut a, _b) = pair();
    a.divert_next_batch = true;
    a.write(&process(), "p/f", "work");
    // The hub refuses no ordinary save, so this one is spoilt on its way there.
    if let Change::Put(put) = &mut a.diverted[0].operation.change {
        put.content = rushes_ledger::Content::Folder;
    }
    a.answer_only_first();
    let refused = format!("p/{}", a.names("p")[0]);
    assert!(refused.contains("(refused"));
    a.rename(&process(), &refused, "p/rescued").unwrap();
    a.sync();
    assert_eq!(hub.history("p/rescued"), ["work"]);
}

#[test]
fn a9_what_is_done_to_a_folder_in_a_closed_project_neither_shows_nor_holds_a_save() {
    for to in ["archive/shots/secret title", "archive/secret title"] {
        let (_hub, mut a, mut b) = with_closed_project();
        a.write(&process(), "p/shots/one/cut", "v2");
        b.rename(&process(), "p/shots", "archive/shots").unwrap();
        b.rename(&process(), "archive/shots/one", to).unwrap();
        b.rename(&process(), to, &format!("{to} 2")).unwrap();
        b.sync();
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!((a.status().queued, b.names("p/shots")), (0, vec!["one".into()]), "{to}");
        assert_eq!(a.peek("p/shots/one/cut"), "v2");
    }
}

#[test]
fn a9_work_stays_in_its_project_if_an_earlier_release_moved_its_folder_to_a_closed_one() {
    let (hub, mut a, mut b) = with_closed_project();
    a.write(&process(), "p/shots/one/cut", "v2");
    a.mkdir("p/shots/one/sub").unwrap();
    a.write(&process(), "p/shots/one/sub/new", "new");
    a.rename(&process(), "p/shots/one/cut", "p/shots/one/final").unwrap();
    b.rename(&process(), "p/shots", "archive/secret title").unwrap();
    b.sync();
    // Earlier releases did not record where a folder had been.
    hub.0.borrow_mut().log.tables.retain(|key, _| key[0] != b'x');
    a.connect();
    sync(&mut a, &mut b);
    assert!(a.status().queued == 0, "the save is held");
    let [kept] = &b.names("p")[..] else { panic!("{:?}", b.names("p")) };
    assert!(kept.starts_with("moved folder") && a.was_told("where you may not write"));
    let (cut, new) = (format!("p/{kept}/final"), format!("p/{kept}/sub/new"));
    assert_eq!([a.peek(&cut), b.peek(&new)], ["v2", "new"]);
    assert_eq!(hub.history("archive/secret title/one/cut"), ["v1"]);
}

#[test]
fn a13_renaming_or_deleting_a_colleagues_project_fails_at_once() {
    let (_hub, mut a, mut b) = pair();
    a.mkdir("anns").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(b.rename(&process(), "anns", "taken"), Err(Errno::Forbidden));
    assert_eq!(b.rmdir("anns"), Err(Errno::Forbidden));

    b.disconnect();
    b.mkdir("new").unwrap();
    b.rename(&process(), "new", "bobs").unwrap();
    b.mkdir("bobs/reel").unwrap();
    b.connect();
    b.sync();
    b.rename(&process(), "bobs/reel", "reel").unwrap();
    a.rmdir("anns").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(a.names(""), ["bobs", "p", "reel"]);
}

#[test]
fn a23_an_editor_is_told_of_a_change_to_a_project_that_is_no_longer_theirs_to_make() {
    let (hub, mut a, mut b) = with_closed_project();
    b.mkdir("empty").unwrap();
    b.sync();
    let grant_both = |access| ["p", "empty"].map(|project| grant(&hub, project, Some(access)));
    grant_both(Access::Admin);
    a.connect();
    a.sync();
    a.names("empty");
    a.disconnect();
    a.rename(&process(), "p", "renamed").unwrap();
    a.write(&process(), "renamed/shots/one/cut", "v2");
    a.rmdir("empty").unwrap();
    grant_both(Access::Editor);
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!(a.status().queued, 0);
    assert_eq!(a.names(""), ["empty", "p"]);
    assert!(a.was_told("was not moved") && a.was_told("was not changed, as the hub"));
    assert_eq!(b.peek("p/shots/one/cut"), "v2");
}

#[test]
fn a23_whoever_moves_a_colleagues_folder_to_the_top_can_move_it_back() {
    for is_sent in [false, true] {
        let (_hub, mut a, mut b) = pair();
        a.mkdir("p/reel").unwrap();
        sync(&mut a, &mut b);
        b.names("p");
        b.rename(&process(), "p/reel", "reel").unwrap();
        if is_sent {
            b.sync();
        }
        b.rename(&process(), "reel", "p/back").unwrap();
        sync(&mut a, &mut b);
        assert_eq!(a.names("p"), ["back"]);
    }
}

#[test]
fn t33_work_that_was_queued_offline_survives_going_past_the_depth_limit() {
    go_past_the_depth_limit(false);
}

#[test]
fn t52_and_so_it_does_after_a_restart_that_has_not_heard_of_the_move() {
    go_past_the_depth_limit(true);
}

fn go_past_the_depth_limit(is_restarted: bool) {
    let (hub, mut a, mut b) = pair();
    let mut deep = String::from("p/deep");
    for folder in ["p/above", "p/above/two", "p/old", "p/old/reel", "p/old/reel/one", &deep] {
        a.mkdir(folder).unwrap();
    }
    for _ in 4..rushes_ledger::limits::MAX_FOLDER_DEPTH {
        deep += "/d";
        a.mkdir(&deep).unwrap();
    }
    sync(&mut a, &mut b);
    a.write(&process(), "p/old/reel/one/cut", "v1");
    a.sync();
    a.disconnect();
    a.rename(&process(), "p/old/reel", &format!("{deep}/reel")).unwrap();
    a.write(&process(), &format!("{deep}/reel/one/cut"), "v2");
    a.rmdir("p/old").unwrap();
    a.mkdir(&format!("{deep}/new")).unwrap();
    a.write(&process(), &format!("{deep}/new/take"), "take");
    b.rename(&process(), "p/deep", "p/above/two/deep").unwrap();
    b.sync();
    if is_restarted {
        a.restart();
        a.slow_listing = Some(hub.entry("p").id);
    }
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!(b.peek("p/old/reel/one/cut"), "v2");
    assert!(a.was_told("was not moved"));
    sync(&mut a, &mut b);
    assert_eq!(a.status().queued, 0, "the save is stranded");
    let recovered = b.names("p").into_iter().find(|it| it.starts_with("recovered")).unwrap();
    assert_eq!(b.peek(&format!("p/{recovered}/take")), "take");
}

#[test]
fn b4_work_in_a_lost_project_is_held_until_its_author_has_access_again() {
    let (hub, mut a, mut b) = with_closed_project();
    let backup = hub.back_up();
    let open_project = |b: &mut Station| {
        b.mkdir("new").unwrap();
        b.sync();
        grant(&hub, "new", Some(Access::Editor));
    };
    open_project(&mut b);
    a.connect();
    a.mkdir("new/shot").unwrap();
    a.write(&process(), "new/shot/cut", "committed");
    a.sync();
    a.disconnect();
    a.write(&process(), "new/shot/notes", "queued");
    crate::salvage::lose(&hub, &backup, [&mut a, &mut b]);
    (0..5).for_each(|_| a.sync());
    assert_eq!((a.status().queued, a.status().held), (4, 4));
    assert!(a.drive.progress(FileId::ROOT, u64::MAX).unwrap_err().contains("ask an administrator"));
    open_project(&mut b);
    (0..5).for_each(|_| sync(&mut a, &mut b));
    assert_eq!((a.status().queued, b.names("new/shot").len()), (0, 2));
}

#[test]
fn a33_a_listing_from_before_rights_that_a_query_brought_early_is_not_trusted() {
    let (hub, mut a, _) = with_closed_project();
    a.connect();
    let rights = hub.query(rushes_format::MachineId(1), rushes_ledger::Query::Rights);
    let Ok(rushes_ledger::Answer::Rights(mut early)) = rights else { panic!("{rights:?}") };
    early.projects.insert(hub.entry("archive").id, Access::Editor);
    a.drive.handle_rights(early);
    assert_eq!(a.names(""), ["p"]);
    grant(&hub, "archive", Some(Access::Editor));
    a.sync();
    assert_eq!(a.names(""), ["archive", "p"]);
}

#[test]
fn limit_h42_a_lost_grant_looks_like_one_that_was_withdrawn_unheard_so_it_is_not_given_back() {
    let [kept, withdrawn] = [false, true].map(|is_withdrawn| {
        let (hub, mut a, mut b) = with_closed_project();
        b.mkdir("granted").unwrap();
        b.sync();
        let backup = hub.back_up();
        grant(&hub, "granted", Some(Access::Editor));
        a.connect();
        a.sync();
        assert!(a.stat("granted").is_ok());
        [&mut a, &mut b].into_iter().for_each(|it| it.disconnect());
        if is_withdrawn {
            grant(&hub, "granted", None);
        }
        let survivors = (a.drive.position().index, b.drive.position().index, a.names(""));
        crate::salvage::lose(&hub, &backup, [&mut a, &mut b]);
        sync(&mut a, &mut b);
        assert!(a.stat("granted").is_err() && a.was_told("has gone back in time"));
        grant(&hub, "granted", Some(Access::Editor));
        a.sync();
        assert!(a.stat("granted").is_ok());
        survivors
    });
    assert_eq!(kept, withdrawn);
}

/// Ann has moved `p/shots` into the closed project and worked there offline. The hub has lost the move.
fn with_work_behind_a_move() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = with_closed_project();
    grant(&hub, "archive", Some(Access::Editor));
    let backup = hub.back_up();
    a.connect();
    a.sync();
    a.names("archive");
    a.names("p/shots/one");
    a.rename(&process(), "p/shots", "archive/shots").unwrap();
    a.sync();
    a.disconnect();
    a.write(&process(), "archive/shots/one/secret", "secret");
    a.write(&process(), "archive/shots/one/cut", "v2");
    a.mkdir("archive/shots/one/plans").unwrap();
    crate::salvage::lose(&hub, &backup, [&mut b]);
    (hub, a, b)
}

#[test]
fn a42_work_for_a_closed_project_waits_with_the_move_that_took_its_folder_there() {
    let (hub, mut a, mut b) = with_work_behind_a_move();
    grant(&hub, "archive", None);
    a.connect();
    (0..3).for_each(|_| sync(&mut a, &mut b));
    assert_eq!(b.names("p/shots/one"), ["cut"]);
    assert_eq!(b.peek("p/shots/one/cut"), "v1");
    b.rename(&process(), "p/shots", "archive/shots").unwrap();
    b.sync();
    grant(&hub, "archive", Some(Access::Editor));
    (0..3).for_each(|_| sync(&mut a, &mut b));
    assert_eq!(b.names("archive/shots/one"), ["cut", "plans", "secret"]);
    assert_eq!(a.status().queued, 0);
}

#[test]
fn a42_but_work_follows_a_colleagues_move_though_the_old_parent_has_moved_too() {
    let ((hub, mut a, mut b), mover) = (with_closed_project(), process());
    b.mkdir("series").unwrap();
    b.sync();
    grant(&hub, "series", Some(Access::Editor));
    a.write(&process(), "p/shots/one/new", "work");
    b.rename(&mover, "p/shots/one", "series/one").unwrap();
    b.rename(&mover, "p/shots", "archive/shots").unwrap();
    b.sync();
    grant(&hub, "p", None);
    a.connect();
    (0..3).for_each(|_| sync(&mut a, &mut b));
    assert_eq!(b.names("series/one"), ["cut", "new"]);
}

#[test]
fn a42_a31_nor_does_it_follow_its_folder_if_she_has_both_projects() {
    let (_hub, mut a, mut b) = with_work_behind_a_move();
    b.rename(&process(), "p/shots", "p/takes").unwrap();
    b.sync();
    a.connect();
    (0..3).for_each(|_| sync(&mut a, &mut b));
    assert_eq!(
        (b.names("p/takes/one"), b.peek("p/takes/one/cut")),
        (vec!["cut".into()], "v1".into())
    );
    assert_eq!(a.drive.saves_kept_here().len(), 2);
}

#[test]
fn h134_a_data_folder_that_has_changed_user_shows_no_notice_of_the_last_users_projects() {
    let (_hub, mut a, mut b) = pair();
    for (station, text) in [(&mut a, "ann"), (&mut b, "bob")] {
        station.names("p");
        station.disconnect();
        station.write(&process(), "p/secret", text);
    }
    for station in [&mut b, &mut a] {
        station.connect();
        station.sync();
    }
    assert!(a.was_told("has a conflict"));
    a.disconnect();
    a.drive.handle_user(a.now(), "eve");
    assert!(!a.was_told("has a conflict"));
}
