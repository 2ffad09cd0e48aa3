//! What a workstation has seen does not go back, and its number is not given to something else.

use super::*;

/// Bob has read Ann's `v2` of `p/d/f`, and the backup has only `v1`.
fn seen_since_the_backup() -> (Hub, Station, Station, Backup) {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/d").unwrap();
    a.write(&process(), "p/d/f", "v1");
    a.sync();
    let backup = hub.back_up();
    a.write(&process(), "p/d/f", "v2");
    sync(&mut a, &mut b);
    assert_eq!(b.read(&process(), "p/d/f"), "v2");
    (hub, a, b, backup)
}

#[test]
fn h14_a_folder_that_left_the_view_does_not_go_back() {
    let (hub, mut a, mut b, backup) = seen_since_the_backup();
    a.mkdir("p/e").unwrap();
    (0..40).for_each(|number| drop(a.symlink(&format!("p/e/{number}"), "x").unwrap()));
    b.settings.max_view_entries = 20;
    b.restart();
    sync(&mut a, &mut b);
    b.names("p/e");
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    assert!(b.stat("p/d/f").is_err() || b.peek("p/d/f") == "v2", "it went back a version");
}

#[test]
fn h14_a_deleted_file_stays_hidden_until_its_deleter_is_back() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.unlink("p/f").unwrap();
    sync(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    assert!(b.names("p").is_empty());
    hub.pass(PATIENCE * 3);
    (0..2).for_each(|_| b.sync());
    assert!(b.names("p").is_empty(), "the deleted file is back");
}

#[test]
fn h12_a_new_version_gets_a_new_number() {
    let (hub, mut a, mut b, backup) = seen_since_the_backup();
    let lost = hub.entry("p/d/f").version;
    lose(&hub, backup, [&mut a, &mut b]);
    hub.manage(Action::GiveUpRecovery);
    come_back(&mut b);
    let editor = process();
    b.read(&editor, "p/d/f");
    b.write(&editor, "p/d/f", "bob");
    b.sync();
    assert_eq!(hub.history("p/d/f"), ["v1", "bob"]);
    assert_ne!(hub.entry("p/d/f").version, lost, "it has the lost version's number");
}

/// Fills Bob's view, so that it forgets `p/d`.
fn crowd_out(a: &mut Station, b: &mut Station, folder: &str) {
    a.mkdir(folder).unwrap();
    (0..40).for_each(|number| drop(a.symlink(&format!("{folder}/{number}"), "x").unwrap()));
    b.settings.max_view_entries = 20;
    b.restart();
    sync(a, b);
    b.names(folder);
    b.record();
}

#[test]
fn h14_a_folder_that_left_the_view_shows_lost_files_until_their_author_is_back() {
    let (hub, mut a, mut b, backup) = seen_since_the_backup();
    a.mkdir("p/d/new").unwrap();
    a.write(&process(), "p/d/new/g", "v1");
    sync(&mut a, &mut b);
    assert_eq!(b.peek("p/d/new/g"), "v1");
    ["p/e", "p/ee"].iter().for_each(|folder| crowd_out(&mut a, &mut b, folder));
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    for _ in 0..2 {
        assert_eq!([b.peek("p/d/f"), b.peek("p/d/new/g")], ["v2", "v1"]);
        // It leaves the view again, while it is awaited.
        ["p/e", "p/ee"].iter().for_each(|folder| assert_eq!(b.names(folder).len(), 40));
        b.restart();
    }
    come_back(&mut a);
    a.write(&process(), "p/d/f", "v3");
    a.unlink("p/d/new/g").unwrap();
    settle(&mut a, &mut b);
    assert_eq!((b.peek("p/d/f"), b.names("p/d/new").len()), ("v3".into(), 0));
}

#[test]
fn h14_a_folder_that_left_the_view_shows_what_changed_meanwhile_and_was_not_lost() {
    let (hub, mut a, mut b, _) = seen_since_the_backup();
    crowd_out(&mut a, &mut b, "p/e");
    a.rename(&process(), "p/d/f", "p/d/g").unwrap();
    a.write(&process(), "p/d/g", "v3");
    a.sync();
    let backup = hub.back_up();
    b.sync();
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    assert_eq!((b.names("p/d"), b.peek("p/d/g")), (vec!["g".into()], "v3".into()));
}

#[test]
fn h14_a_hidden_file_is_named_and_is_shown_once_an_admin_gives_up() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.unlink("p/f").unwrap();
    sync(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    hub.pass(DAY);
    (0..2).for_each(|_| b.sync());
    assert!(b.names("p").is_empty() && b.was_told("rushes admin give-up"));
    hub.manage(Action::GiveUpRecovery);
    hub.pass(PATIENCE);
    (0..2).for_each(|_| b.sync());
    assert_eq!(b.names("p"), ["f"]);
}

#[test]
#[should_panic(expected = "the lost version's number")]
fn known_bug_h12_a_number_that_only_an_absent_workstation_saw_is_not_used_again() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.disconnect();
    a.write(&process(), "p/f", "v2");
    a.sync();
    let lost = hub.entry("p/f").version;
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    b.write(&process(), "p/f", "bob");
    b.sync();
    assert_ne!(hub.entry("p/f").version, lost, "it has the lost version's number");
}

#[test]
fn h39_a_folder_whose_unanswered_deletion_is_refused_the_second_time_is_shown() {
    let (hub, mut a, mut b) = pair();
    let mut c = third(&hub);
    a.mkdir("p/d").unwrap();
    sync(&mut a, &mut b);
    c.names("p/d");
    c.disconnect();
    c.write(&process(), "p/d/new", "cy");
    assert_eq!(b.names("p"), ["d"]);
    let backup = hub.back_up();
    (a.divert_next_batch, a.is_lagging) = (true, true);
    a.rmdir("p/d").unwrap();
    a.sync();
    arrive(&hub, &mut a);
    b.sync();
    assert!(b.names("p").is_empty());
    lose(&hub, backup, [&mut a, &mut b]);
    a.restart();
    [&mut c, &mut b].into_iter().for_each(come_back);
    // Bob's questions are now far apart.
    (0..15).for_each(|_| b.sync());
    come_back(&mut a);
    (0..2).for_each(|_| b.sync());
    assert_eq!(b.names("p"), ["d"]);
}

#[test]
fn h39_a_file_that_is_back_outlasts_a_listing_from_before_that() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, folder) = (hub.back_up(), hub.entry("p").id);
    a.write(&process(), "p/g", "v1");
    sync(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    b.slow_listing = Some(folder);
    b.restart();
    let node = b.stat("p").unwrap().node;
    assert!(matches!(b.drive.list(b.now(), node, None, 9), Err(Stop::Need(_))));
    b.run();
    let (listed_at, entries) = (hub.position(), vec![hub.entry("p/f")]);
    come_back(&mut a);
    hub.pass(PATIENCE / 2);
    b.sync();
    b.drive.handle_page(b.now(), folder, listed_at, entries, true);
    b.disconnect();
    assert_eq!(b.names("p"), ["f", "g"]);
}

#[test]
fn h14_no_deletion_is_forgotten_that_no_backup_has() {
    let (hub, mut a, mut b) = pair_with_file();
    a.mkdir("p/d").unwrap();
    let frames = || (0..66_000).map(|number| format!("p/d/{number}"));
    frames().for_each(|frame| drop(a.symlink(&frame, "x").unwrap()));
    sync(&mut a, &mut b);
    assert_eq!((b.names("p").len(), b.names("p/d").len()), (2, frames().count()));
    let backup = hub.back_up();
    a.unlink("p/f").unwrap();
    sync(&mut a, &mut b);
    frames().for_each(|frame| a.unlink(&frame).unwrap());
    sync(&mut a, &mut b);
    let later = hub.position();
    while b.drive.handle_backed_up(backup.position()) {}
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    assert_eq!(b.names("p"), ["d"], "the deleted file is back");

    assert!(b.drive.remembers_much());
    while b.drive.handle_backed_up(later) {}
    assert!(!b.drive.remembers_much());
}

#[test]
fn h45_a_hub_restored_under_a_slow_clock_raises_no_alarm() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    hub.pass(DAY);
    a.write(&process(), "p/f", "v2");
    sync(&mut a, &mut b);
    [&mut a, &mut b].into_iter().for_each(Station::disconnect);
    hub.0.borrow_mut().elapsed -= DAY;
    hub.restore(backup);
    [&mut a, &mut b].into_iter().for_each(Station::restart);
    [&mut b, &mut a].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert_eq!((hub.history("p/f").len(), b.peek("p/f")), (2, "v2".into()));
    assert!(!a.was_told("gone back") && !b.was_told("gone back"), "a false alarm");
}

#[test]
fn h74_a_file_that_moves_while_it_is_awaited_shows_though_the_feed_is_behind() {
    let (hub, mut a, mut b) = pair_with_file();
    a.mkdir("p/d").unwrap();
    sync(&mut a, &mut b);
    let backup = hub.back_up();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    assert_eq!((a.peek("p/f"), a.names("p/d")), ("bob".into(), vec![]));
    come_back(&mut b);
    b.rename(&process(), "p/f", "p/d/f").unwrap();
    b.sync();
    // Her next question is due, and is answered before she reads the feed.
    hub.pass(PATIENCE / 2);
    settle(&mut a, &mut b);
    assert_eq!([a.names("p"), a.names("p/d")], [["d"], ["f"]]);
}

#[test]
fn h76_a_save_in_a_lost_folder_that_its_workstation_has_deleted_is_sent() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.mkdir("p/d").unwrap();
    a.sync();
    a.names("p/d");
    // The deletion is decided before the folder is listed again.
    a.slow_listing = Some(hub.entry("p/d").id);
    lose(&hub, backup, [&mut a, &mut b]);
    let writer = process();
    let opened = a.open_empty(&writer, "p/new").unwrap();
    a.put(&opened, "half");
    a.rename(&process(), "p/new", "p/d/f").unwrap();
    a.unlink("p/d/f").unwrap();
    a.rmdir("p/d").unwrap();
    [&mut a, &mut b].into_iter().for_each(come_back);
    a.slow_listing = None;
    a.put(&opened, "whole");
    a.close(&writer, &opened);
    settle(&mut a, &mut b);
    assert_eq!(a.status().queued, 0);
}
