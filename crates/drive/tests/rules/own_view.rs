//! The view is always a tree that shows this workstation's queued saves.

use rushes_drive::Invalidation;
use rushes_ledger::{Access, Action};

use crate::support::*;

const LARGE: &str = "a long render";

/// Both workstations have listed these folders, and Ann's large uploads do not end.
fn pair_with(folders: &[&str]) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    folders.iter().for_each(|folder| _ = b.mkdir(folder).unwrap());
    sync(&mut b, &mut a);
    folders.iter().for_each(|folder| _ = a.names(folder));
    a.stall_uploads_from = LARGE.len() as u64;
    (hub, a, b)
}

fn drain(a: &mut Station, b: &mut Station) {
    a.stall_uploads_from = u64::MAX;
    sync(a, b);
    assert_eq!(a.status().queued, 0);
}

#[test]
fn v2_crossed_moves_leave_both_folders_in_sight() {
    let (_hub, mut a, mut b) = pair_with(&["p/x", "p/y"]);
    a.write(&process(), "p/x/saved", LARGE);
    a.rename(&process(), "p/x", "p/y/x").unwrap();
    b.rename(&process(), "p/y", "p/x/y").unwrap();
    sync(&mut b, &mut a);
    for _ in 0..2 {
        assert_eq!(a.peek("p/y/x/saved"), LARGE);
        assert_eq!(a.names("p/y/x"), ["saved"]);
        a.restart();
    }
    drain(&mut a, &mut b);
    assert_eq!(a.names("p"), ["x"]);
    assert_eq!(a.names("p/x"), ["saved", "y"]);
}

#[test]
fn v2_a_refused_move_does_not_put_a_folder_inside_itself() {
    let (_hub, mut a, mut b) = pair_with(&["p/x", "p/x/y"]);
    a.disconnect();
    a.rename(&process(), "p/x/y", "p/y").unwrap();
    a.write(&process(), "p/x/saved", LARGE);
    a.rename(&process(), "p/x", "p/y/x").unwrap();
    b.write(&process(), "p/y", "taken");
    b.sync();
    a.connect();
    a.sync();
    let spare = a.names("p").into_iter().find(|it| it.starts_with("y (unsent")).unwrap();
    assert_eq!([a.peek("p/y"), a.peek(&format!("p/{spare}/x/saved"))], ["taken", LARGE]);
    drain(&mut a, &mut b);
    assert_eq!([a.peek("p/y"), a.peek("p/x/saved")], ["taken", LARGE]);
}

#[test]
fn v3_a_folder_that_comes_back_into_sight_is_listed_again() {
    for back in ["", "/inner"] {
        let (hub, mut a, mut b) = pair_with(&["q", "p/shots", "p/shots/inner"]);
        b.write(&process(), "p/shots/inner/old", "v1");
        hub.manage(Action::SetUser { user: "ann".into(), admin: None, all_projects: Some(false) });
        let (project, access) = (hub.entry("p").id, Some(Access::Editor));
        hub.manage(Action::Grant { user: "ann".into(), project, access });
        a.sync();
        assert_eq!(a.names("p/shots/inner"), ["old"]);
        b.rename(&process(), "p/shots", "q/shots").unwrap();
        b.sync();
        b.rename(&process(), "q/shots/inner/old", "q/shots/inner/new").unwrap();
        b.sync();
        b.rename(&process(), &format!("q/shots{back}"), "p/back").unwrap();
        sync(&mut b, &mut a);
        assert_eq!(a.names(if back.is_empty() { "p/back/inner" } else { "p/back" }), ["new"]);
    }
}

/// Ann keeps 40 entries at most, and each of `large` has 30.
fn pair_with_small_view(large: &[&str]) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    for folder in large {
        b.mkdir(folder).unwrap();
        (0..30).for_each(|n| b.write(&process(), &format!("{folder}/{n}"), "frame"));
    }
    b.sync();
    a.settings.max_view_entries = 40;
    a.restart();
    (hub, a, b)
}

#[test]
fn v5_a_folder_that_a_program_stands_in_outlasts_eviction() {
    let large = ["p/1", "p/2", "p/3", "p/4", "p/5"];
    let (hub, mut a, mut b) = pair_with_small_view(&large);
    for folder in ["p/show", "p/show/shot", "p/show/shot/comp"] {
        b.mkdir(folder).unwrap();
    }
    b.write(&process(), "p/show/shot/comp/f", "v1");
    sync(&mut b, &mut a);
    let comp = a.stat("p/show/shot/comp").unwrap().node;
    for only_stat in [true, false] {
        for folder in large {
            hub.pass(std::time::Duration::from_secs(1));
            a.names(folder);
        }
        if only_stat {
            assert_eq!(
                a.call(|drive, now| drive.stat(now, comp)).unwrap().name.to_string(),
                "comp"
            );
        } else {
            assert_eq!(a.call(|drive, now| drive.list(now, comp, None, 9)).unwrap().len(), 1);
        }
    }
}

#[test]
fn v5_a_file_that_is_open_to_read_can_be_locked_whatever_has_been_listed_since() {
    let large = ["p/1", "p/2", "p/3", "p/4", "p/5"];
    let (hub, mut a, _b) = pair_with_small_view(&large);
    let file = a.stat("p/1/0").unwrap();
    let seen = Locker::Version(file.saved.unwrap().version);
    for is_open in [true, false] {
        a.drive.keep_file(file.node, is_open);
        for folder in &large[1..] {
            hub.pass(std::time::Duration::from_secs(1));
            a.names(folder);
        }
        let locked = a.call(|drive, now| drive.lock(now, file.node, seen, LockMode::Shared));
        assert_eq!(locked.is_ok(), is_open, "its folder is forgotten only once it is closed");
    }
}

#[test]
fn v6_a_move_between_two_large_folders_ends() {
    let (hub, mut a, _b) = pair_with_small_view(&["p/one", "p/two"]);
    (0..30).for_each(|n| a.write(&process(), &format!("p/two/more{n}"), "frame"));
    a.sync();
    a.rename(&process(), "p/one/1", "p/two/moved").unwrap();
    a.sync();
    assert_eq!(hub.history("p/two/moved"), ["frame"]);
}

#[test]
fn v7_a_save_stays_in_sight_when_a_colleague_deletes_its_folders() {
    for is_open in [false, true] {
        let (_hub, mut a, mut b) = pair_with(&["p/reel", "p/reel/shot"]);
        let editor = process();
        let opened = a.open_empty(&editor, "p/reel/shot/cut").unwrap();
        a.put(&opened, LARGE);
        if !is_open {
            a.close(&editor, &opened);
        }
        b.rmdir("p/reel/shot").unwrap();
        b.rmdir("p/reel").unwrap();
        sync(&mut b, &mut a);
        if is_open {
            a.close(&editor, &opened);
        }
        a.restart();
        assert_eq!(a.read(&editor, "p/reel/shot/cut"), LARGE);
        a.write(&editor, "p/reel/shot/cut", "more");
        a.stall_uploads_from = u64::MAX;
        a.run();
        b.run();
        assert_eq!([a.peek("p/reel/shot/cut"), b.peek("p/reel/shot/cut")], ["more", "more"]);
    }
}

#[test]
fn v7_a_deleted_folder_goes_once_nothing_here_needs_it() {
    let (_hub, mut a, mut b) = pair_with(&["p/reel"]);
    let editor = process();
    b.write(&process(), "p/reel/f", "v1");
    a.sync();
    let opened = a.open(&editor, "p/reel/f", OpenFlags { truncate: false, append: true }).unwrap();
    b.unlink("p/reel/f").unwrap();
    b.rmdir("p/reel").unwrap();
    sync(&mut b, &mut a);
    a.close(&editor, &opened);
    a.run();
    assert_eq!(a.names("p"), [""; 0]);
}

#[test]
fn v8_a_placeholder_does_not_hide_a_queued_frame() {
    let (_hub, mut a, mut b) = pair_with(&[]);
    let renderer = Caller { program: "blender".into(), ..process() };
    a.write(&renderer, "p/f.exr", "old");
    sync(&mut a, &mut b);
    a.unlink_as(&renderer, "p/f.exr").unwrap();
    let claim = a.open_empty(&renderer, "p/f.exr").unwrap();
    b.write(&process(), "p/f.exr", "redone");
    b.unlink("p/f.exr").unwrap();
    b.sync();
    b.write(&process(), "p/f.exr", "");
    sync(&mut b, &mut a);
    a.write(&process(), "p/f.exr.tmp", LARGE);
    a.rename(&process(), "p/f.exr.tmp", "p/f.exr").unwrap();
    a.close(&renderer, &claim);
    assert_eq!(a.peek("p/f.exr"), LARGE);
}

#[test]
fn v10_a_listing_from_before_the_feed_began_again_is_asked_for_again() {
    let (hub, mut a, mut b) = pair();
    b.mkdir("p/d").unwrap();
    b.write(&process(), "p/d/f", "v1");
    let outdated = hub.position();
    b.write(&process(), "p/g", "v1");
    a.sync();
    let (folder, node) = (hub.entry("p/d").id, a.stat("p/d").unwrap().node);
    a.slow_listing = Some(folder);
    assert!(matches!(a.drive.list(a.now(), node, None, 9), Err(Stop::Need(_))));
    a.run();
    a.slow_listing = None;
    a.drive.handle_page(a.now(), folder, outdated, Vec::new(), true);
    assert_eq!(a.names("p/d"), ["f"]);
}

#[test]
fn v11_a_folder_that_moved_during_an_absence_shows_at_its_new_place_offline() {
    for (is_while_away, is_interrupted) in [(true, false), (false, false), (true, true)] {
        let (hub, mut a, mut b) = pair_with(&["p/x", "p/x/d", "p/y"]);
        a.write(&process(), "p/x/d/f", "v1");
        sync(&mut a, &mut b);
        a.disconnect();
        if is_while_away {
            b.rename(&process(), "p/x/d", "p/y/d").unwrap();
            b.sync();
        }
        a.restart();
        a.connect();
        a.slow_listing = is_interrupted.then(|| hub.entry("p/y").id);
        a.names("p/x");
        if !is_while_away {
            b.rename(&process(), "p/x/d", "p/y/d").unwrap();
            b.sync();
        }
        if a.slow_listing.take().is_some() {
            a.restart();
        }
        a.sync();
        a.disconnect();
        assert!(a.stat("p/y/d/f").is_ok(), "the folder shows nowhere");
        assert_eq!(a.names("p/x"), [""; 0]);
    }
}

/// Bob moves `p/x/f` to `p/y/f`, and Ann's workstation learns only that it has left.
fn miss_a_move(is_while_away: bool, is_refilled: bool) -> (Hub, Station) {
    let (hub, mut a, mut b) = pair_with(&["p/x", "p/y", "p/z"]);
    a.write(&process(), "p/x/f", "v1");
    sync(&mut a, &mut b);
    a.disconnect();
    a.restart();
    if !is_while_away {
        a.connect();
        a.names("p/x");
    }
    b.rename(&process(), "p/x/f", "p/y/f").unwrap();
    b.sync();
    if is_refilled {
        b.write(&process(), "p/x/f", "new");
    }
    b.write(&process(), "p/z/unseen", "v1");
    if is_while_away {
        a.connect();
    }
    (hub, a)
}

#[test]
fn v11_a_single_file_that_moved_during_an_absence_shows_at_its_new_place_offline() {
    for case in 0..8 {
        let [is_while_away, is_refilled, is_interrupted] = [1, 2, 4].map(|bit| case & bit != 0);
        let (hub, mut a) = miss_a_move(is_while_away, is_refilled);
        a.slow_listing = is_interrupted.then(|| hub.entry("p/y").id);
        a.names("p/x");
        a.run();
        if a.slow_listing.take().is_some() {
            a.restart();
        }
        a.sync();
        a.disconnect();
        assert!(a.stat("p/y/f").is_ok(), "the file shows nowhere in case {case}");
        assert!(is_interrupted || a.names("p/z").is_empty(), "the whole view was listed");
    }
}

#[test]
fn v11_a_file_is_listed_at_its_old_name_if_the_link_fails_while_it_is_sought() {
    let (hub, mut a) = miss_a_move(true, false);
    a.slow_listing = Some(hub.entry("p/y").id);
    assert_eq!(a.names("p/x"), [""; 0]);
    a.disconnect();
    ["p/x/e", "p/x/g"].iter().for_each(|it| a.write(&process(), it, "ann"));
    for _ in 0..2 {
        assert_eq!(a.names("p/x"), ["e", "f", "g"]);
        assert_eq!(a.stat("p/x/f").err(), Some(Errno::Offline));
        a.restart();
    }
    a.slow_listing = None;
    a.connect();
    a.sync();
    a.disconnect();
    assert_eq!(a.names("p/x"), ["e", "g"]);
    assert_eq!(a.peek("p/y/f"), "v1");
}

#[test]
fn v11_a_sought_file_whose_name_was_refilled_is_told_of_if_the_link_fails() {
    let (hub, mut a) = miss_a_move(true, true);
    a.slow_listing = Some(hub.entry("p/y").id);
    a.names("p/x");
    a.disconnect();
    assert!(a.stat("p/x/f").is_ok());
    assert!(a.was_told("may show nowhere"));
}

#[test]
fn v11_a_moved_folder_keeps_its_old_name_while_the_hub_is_there_and_does_not_answer() {
    for is_offline in [false, true] {
        let (hub, mut a, mut b) = pair_with(&["p/x", "p/y", "p/x/d"]);
        a.disconnect();
        b.rename(&process(), "p/x/d", "p/y/d").unwrap();
        b.sync();
        a.restart();
        a.connect();
        let (x, y) = (a.stat("p/x").unwrap().node, hub.entry("p/y").id);
        a.slow_listing = Some(y);
        assert_eq!(a.names("p/x"), [""; 0]);
        a.run();
        a.invalidations.clear();
        if is_offline {
            a.disconnect()
        } else {
            a.drive.handle_listing_failed(a.now(), y, None)
        }
        a.run();
        assert!(a.invalidations.contains(&Invalidation::Folder(x)), "the kernel keeps its answers");
        assert_eq!([a.names("p/x"), a.names("p/y")], [vec!["d"], vec![]]);
        a.slow_listing = None;
        is_offline.then(|| a.connect());
        a.sync();
        assert_eq!(a.names("p/x"), [""; 0]);
        a.disconnect();
        assert_eq!(a.names("p/y"), ["d"]);
    }
}

#[test]
fn editing_820110735_a_search_ends_though_the_last_listing_that_it_waits_for_is_given_up() {
    for cause in ["its folder is deleted", "rights change"] {
        let (hub, mut a, mut b) = pair_with(&["p/x", "p/y", "p/y/inner", "p/x/d"]);
        a.write(&process(), "p/x/d/f", "v1");
        sync(&mut a, &mut b);
        a.disconnect();
        b.rename(&process(), "p/x/d", "p/y/d").unwrap();
        b.sync();
        a.restart();
        a.connect();
        let inner = hub.entry("p/y/inner").id;
        a.slow_listing = Some(inner);
        a.names("p/x");
        a.run();
        a.drive.handle_listing_failed(a.now(), inner, None);
        a.sync();
        assert_eq!(a.names("p/x"), ["d"]);
        a.slow_listing = None;
        if cause == "rights change" {
            let (user, admin) = ("ann".into(), Some(true));
            hub.manage(rushes_ledger::Action::SetUser { user, admin, all_projects: None });
        } else {
            b.rmdir("p/y/inner").unwrap();
        }
        sync(&mut b, &mut a);
        assert_eq!(a.names("p/x"), [""; 0], "{cause}");
    }
}

#[test]
fn v11_a_file_that_moved_to_a_new_folder_in_a_stale_one_is_not_called_missing() {
    let (_hub, mut a, mut b) = pair_with(&["p/x", "p/y"]);
    a.write(&process(), "p/x/f", "v1");
    sync(&mut a, &mut b);
    a.disconnect();
    b.mkdir("p/y/new").unwrap();
    b.rename(&process(), "p/x/f", "p/y/new/f").unwrap();
    b.sync();
    a.restart();
    a.connect();
    a.names("p/x");
    a.sync();
    a.disconnect();
    assert_eq!(a.names("p/y"), ["new"]);
    assert_eq!(a.stat("p/y/new/f").err(), Some(Errno::Offline));
}

#[test]
fn v16_a_stale_folder_that_was_moved_here_can_still_be_used_offline() {
    let (hub, mut a, _b) = pair_with(&["p/staging", "p/staging/sound"]);
    a.restart();
    a.names("p");
    a.slow_listing = Some(hub.entry("p/staging/sound").id);
    a.rename(&process(), "p/staging", "p/delivery").unwrap();
    a.sync();
    a.disconnect();
    assert_eq!(a.list("p/delivery/sound"), Ok(vec![]));
}

#[test]
fn v16_a_replaced_folder_gives_eio_if_the_link_fails_before_its_listing() {
    let (hub, mut a, mut b) = pair_with(&["p/delivery", "p/staging"]);
    a.restart();
    a.names("p");
    a.slow_listing = Some(hub.entry("p/staging").id);
    b.write(&process(), "p/staging/reel", "new");
    b.rename(&process(), "p/delivery", "p/old").unwrap();
    b.rename(&process(), "p/staging", "p/delivery").unwrap();
    sync(&mut b, &mut a);
    a.disconnect();
    for _ in 0..2 {
        assert_eq!(a.list("p/delivery"), Err(Errno::Offline));
        assert_eq!(a.stat("p/delivery/reel").err(), Some(Errno::Offline));
        a.restart();
    }
    a.slow_listing = None;
    a.connect();
    a.sync();
    a.disconnect();
    a.restart();
    assert_eq!(a.peek("p/delivery/reel"), "new");
}

#[test]
fn v11_and_a_marker_that_is_ahead_of_its_frames_then_is_told_of() {
    for is_cut_off in [false, true] {
        let (hub, mut a, mut b) = pair_with(&["p/frames"]);
        a.restart();
        a.names("p");
        a.slow_listing = is_cut_off.then(|| hub.entry("p/frames").id);
        b.write(&process(), "p/frames/1.exr", "frame");
        b.write(&process(), "p/DONE", "");
        sync(&mut b, &mut a);
        a.disconnect();
        assert_eq!(a.names("p/frames").is_empty(), is_cut_off);
        assert_eq!(a.was_told("has a new marker"), is_cut_off);
    }
}

#[test]
fn v12_a_folder_made_here_stays_usable_offline_after_it_has_merged() {
    for is_restarted in [false, true] {
        let (hub, mut a, mut b) = pair();
        a.disconnect();
        a.mkdir("p/d").unwrap();
        a.write(&process(), "p/d/sent", "ann");
        a.write(&process(), "p/d/queued", LARGE);
        b.mkdir("p/d").unwrap();
        b.write(&process(), "p/d/both", "bob");
        b.sync();
        a.stall_uploads_from = LARGE.len() as u64;
        a.slow_listing = Some(hub.entry("p/d").id);
        a.connect();
        a.run();
        a.disconnect();
        if is_restarted {
            a.restart();
        }
        assert!(hub.find("p/d/sent").is_some() && hub.find("p/d/queued").is_none());
        assert_eq!(a.stat("p/d/queued").err(), None, "its own save is out of reach");
        assert_eq!(a.names("p/d"), ["queued", "sent"]);
        a.write(&process(), "p/d/both", "ann");
        (a.stall_uploads_from, a.slow_listing) = (u64::MAX, None);
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!((hub.conflicts(), a.peek("p/d/both")), (vec!["/p/d/both".into()], "bob".into()));
        assert_eq!(a.names("p/d"), b.names("p/d"));
    }
}

#[test]
fn v12_online_a_merged_folder_shows_the_colleagues_files_at_once() {
    let (_hub, mut a, mut b) = pair();
    a.disconnect();
    a.mkdir("p/d").unwrap();
    b.mkdir("p/d").unwrap();
    b.write(&process(), "p/d/f", "bob");
    b.sync();
    a.connect();
    a.run();
    assert_eq!(a.names("p/d"), ["f"]);
}

#[test]
fn v13_a_marker_that_came_during_an_absence_brings_the_folders_beside_it() {
    for (marker, is_while_away) in [("p/DONE", true), ("p/DONE", false), ("p/ready", true)] {
        let (_hub, mut a, mut b) = pair_with(&["p/out"]);
        a.write(&process(), "p/out/f.exr", "old");
        sync(&mut a, &mut b);
        a.restart();
        if !is_while_away {
            a.names("p");
        }
        b.read(&process(), "p/out/f.exr");
        b.write(&process(), "p/out/f.exr", "new");
        b.write(&process(), marker, "");
        b.sync();
        a.run();
        a.stat(marker).unwrap();
        a.disconnect();
        assert_eq!(a.peek("p/out/f.exr"), "new", "{marker}");
    }
}
