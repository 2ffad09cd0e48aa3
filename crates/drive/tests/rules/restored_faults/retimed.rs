//! A lost change that comes back at a new time does not pass for newer than those that followed it.

use rushes_ledger::AttributePatch;

use super::*;

/// What `work` sends reaches the hub, and Ann is cut off before she hears of that.
fn unanswered(hub: &Hub, ann: &mut Station, work: impl FnOnce(&mut Station)) {
    (ann.divert_next_batch, ann.is_lagging) = (true, true);
    work(ann);
    ann.sync();
    let ids = Vec::from_iter(ann.diverted.iter().map(|it| it.operation.id));
    arrive(hub, ann);
    ann.drive.handle_unanswered(ann.now(), ids);
    ann.is_lagging = false;
    ann.disconnect();
}

/// Bob saves over whatever `p/f` holds, and Cy reads that.
fn save_newer(b: &mut Station, c: &mut Station) {
    b.sync();
    b.write(&process(), "p/f", "newer");
    sync(b, c);
    assert_eq!(c.peek("p/f"), "newer");
}

fn trio() -> (Hub, Station, Station, Station) {
    let (hub, a, b) = pair_with_file();
    let mut c = third(&hub);
    c.names("p");
    (hub, a, b, c)
}

fn chmod(station: &mut Station) {
    station.set("p/f", AttributePatch { mode: Some(0o600), ..Default::default() }).unwrap();
    station.sync();
}

/// Ann is back before Bob, and Cy before or after her.
fn assert_cy_keeps_the_newer(
    hub: &Hub,
    [a, b, c]: [&mut Station; 3],
    is_cy_first: bool,
    meanwhile: impl FnOnce(&mut Station),
) {
    if is_cy_first {
        come_back(c);
    }
    come_back(a);
    meanwhile(a);
    come_back(c);
    settle(a, c);
    assert_eq!(hub.text(&hub.entry("p/f").content), "older");
    for _ in 0..2 {
        assert_eq!(c.peek("p/f"), "newer", "it went back");
        c.restart();
    }
    come_back(b);
    settle(b, c);
    assert_eq!(c.peek("p/f"), "newer");
    assert!(!c.was_told("gone back"));
    b.write(&process(), "p/f", "newest");
    sync(b, c);
    assert_eq!(c.peek("p/f"), "newest");
}

#[test]
fn h48_a_save_whose_answer_was_lost_is_not_shown_over_the_next() {
    for (is_cy_first, is_touched) in [(true, false), (false, false), (true, true), (false, true)] {
        let (hub, mut a, mut b, mut c) = trio();
        let backup = hub.back_up();
        unanswered(&hub, &mut a, |a| a.write(&process(), "p/f", "older"));
        save_newer(&mut b, &mut c);
        lose(&hub, backup, [&mut b, &mut c]);
        let meanwhile = if is_touched { chmod } else { Station::sync };
        assert_cy_keeps_the_newer(&hub, [&mut a, &mut b, &mut c], is_cy_first, meanwhile);
    }
}

#[test]
fn h48_nor_is_one_that_a_new_change_has_overtaken() {
    let (hub, mut a, mut b, mut c) = trio();
    hub.enrol(&[(4, "di")]);
    let mut d = Station::new(&hub, 4);
    d.names("p");
    let backup = hub.back_up();
    d.disconnect();
    a.write(&process(), "p/f", "older");
    a.sync();
    a.disconnect();
    save_newer(&mut b, &mut c);
    lose(&hub, backup, [&mut b, &mut c]);
    come_back(&mut d);
    chmod(&mut d);
    assert_cy_keeps_the_newer(&hub, [&mut a, &mut b, &mut c], true, Station::sync);
}

#[test]
fn h48_nor_is_a_side_that_an_unanswered_resolve_chose() {
    let (hub, mut a, mut b, mut c) = trio();
    let backup = hub.back_up();
    a.disconnect();
    a.save(&process(), "p/f", "older", Style::Vim).unwrap();
    c.write(&process(), "p/f", "cy");
    come_back(&mut a);
    let f = hub.entry("p/f");
    let (seen, keep) = (vec![f.sides[0].op], Keep::Side(f.sides[0].op));
    let resolve = Change::Resolve { file: f.id, current: f.made_by, seen, keep };
    a.divert_next_batch = true;
    a.call(|drive, now| drive.request(now, resolve.clone())).unwrap();
    a.run();
    arrive(&hub, &mut a);
    a.run();
    a.disconnect();
    save_newer(&mut b, &mut c);
    lose(&hub, backup, [&mut b, &mut c]);
    assert_cy_keeps_the_newer(&hub, [&mut a, &mut b, &mut c], true, Station::sync);
}

#[test]
fn h48_nor_after_a_second_restore_that_its_reader_missed() {
    let (hub, mut a, mut b, mut c) = trio();
    let backup = hub.back_up();
    unanswered(&hub, &mut a, |a| a.write(&process(), "p/f", "older"));
    save_newer(&mut b, &mut c);
    lose(&hub, backup.clone(), [&mut b, &mut c]);
    come_back(&mut a);
    a.disconnect();
    hub.restore(backup);
    assert_cy_keeps_the_newer(&hub, [&mut a, &mut b, &mut c], false, Station::sync);
}

#[test]
fn h48_an_earlier_file_does_not_take_the_name_of_a_later_one() {
    let (hub, mut a, mut b, mut c) = trio();
    a.rename(&process(), "p/f", "p/first").unwrap();
    sync(&mut a, &mut b);
    let backup = hub.back_up();
    unanswered(&hub, &mut a, |a| a.write(&process(), "p/f", "older"));
    b.sync();
    b.rename(&process(), "p/f", "p/second").unwrap();
    save_newer(&mut b, &mut c);
    lose(&hub, backup, [&mut b, &mut c]);
    assert_cy_keeps_the_newer(&hub, [&mut a, &mut b, &mut c], true, Station::sync);
}

#[test]
fn h48_a_deleted_file_does_not_reappear_with_its_last_save() {
    let (hub, mut a, mut b, mut c) = trio();
    let backup = hub.back_up();
    unanswered(&hub, &mut a, |a| a.write(&process(), "p/f", "older"));
    sync(&mut b, &mut c);
    b.unlink("p/f").unwrap();
    sync(&mut b, &mut c);
    lose(&hub, backup, [&mut b, &mut c]);
    [&mut c, &mut a].into_iter().for_each(come_back);
    settle(&mut a, &mut c);
    assert!(c.names("p").is_empty(), "it is back");
    come_back(&mut b);
    a.sync();
    a.disconnect();
    a.write(&process(), "p/f", "again");
    a.restart();
    come_back(&mut a);
    settle(&mut a, &mut c);
    assert_eq!(c.peek("p/f"), "again");
}

#[test]
fn h48_a_reader_is_told_when_it_goes_back_to_such_a_save() {
    for is_given_up in [true, false] {
        let (hub, mut a, mut b, mut c) = trio();
        let backup = hub.back_up();
        unanswered(&hub, &mut a, |a| a.write(&process(), "p/f", "older"));
        save_newer(&mut b, &mut c);
        chmod(&mut c);
        lose(&hub, backup, [&mut b, &mut c]);
        [&mut c, &mut a].into_iter().for_each(come_back);
        match is_given_up {
            true => hub.manage(Action::GiveUpRecovery),
            // Its own change goes without the save that it followed.
            false => hub.pass(2 * PATIENCE),
        }
        hub.pass(PATIENCE);
        settle(&mut a, &mut c);
        assert_eq!((c.peek("p/f"), c.was_told("gone back")), ("older".into(), true));
    }
}

#[test]
fn h48_a_save_that_is_really_new_shows_though_a_lost_one_is_away() {
    let (hub, mut a, mut b, mut c) = trio();
    let backup = hub.back_up();
    unanswered(&hub, &mut a, |a| a.write(&process(), "p/f", "older"));
    save_newer(&mut b, &mut c);
    lose(&hub, backup, [&mut b, &mut c]);
    [&mut c, &mut a].into_iter().for_each(come_back);
    a.write(&process(), "p/f", "new");
    sync(&mut a, &mut c);
    assert_eq!(c.peek("p/f"), "new");
}

/// The answer to a question about its first page comes before its last.
#[test]
fn h51_a_long_listing_ends_though_it_has_a_file_that_went_back() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, folder) = (hub.back_up(), hub.entry("p").id);
    a.write(&process(), "p/f", "v2");
    sync(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    hub.manage(Action::GiveUpRecovery);
    b.slow_listing = Some(folder);
    come_back(&mut b);
    for _ in 0..4 {
        b.drive.handle_page(b.now(), folder, hub.position(), vec![hub.entry("p/f")], false);
        b.sync();
        b.drive.handle_page(b.now(), folder, hub.position(), Vec::new(), true);
        b.sync();
    }
    assert_eq!(b.peek("p/f"), "v1");
}

#[test]
fn h50_a_new_file_waits_for_the_lost_change_that_had_freed_its_name() {
    for (is_moved, was_sent) in [(true, false), (true, true), (false, true)] {
        let (hub, mut a, mut b) = pair_with_file();
        let backup = hub.back_up();
        match is_moved {
            true => b.rename(&process(), "p/f", "p/g").unwrap(),
            false => b.unlink("p/f").unwrap(),
        }
        sync(&mut b, &mut a);
        let create = |a: &mut Station| a.write(&process(), "p/f", "ann");
        if was_sent {
            unanswered(&hub, &mut a, create);
        }
        lose(&hub, backup, [&mut a, &mut b]);
        if !was_sent {
            create(&mut a);
        }
        [&mut a, &mut b].into_iter().for_each(come_back);
        settle(&mut a, &mut b);
        assert_eq!((b.peek("p/f"), hub.conflicts()), ("ann".into(), vec![]), "{is_moved}");
        assert!(!b.was_told("another order") && !b.was_told("did not take it again"));
    }
}

#[test]
fn h59_a_new_file_waits_for_a_lost_one_that_had_passed_through_its_name() {
    let (hub, mut a, mut b) = pair();
    let backup = hub.back_up();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    b.rename(&process(), "p/f", "p/g").unwrap();
    sync(&mut b, &mut a);
    assert_eq!(a.names("p"), ["g"]);
    lose(&hub, backup, [&mut a, &mut b]);
    a.write(&process(), "p/f", "ann");
    [&mut a, &mut b].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert!(hub.conflicts().is_empty(), "a needless conflict");
}

#[test]
fn h59_it_waits_wherever_that_file_has_gone_and_across_a_restart() {
    for (to, is_deleted) in [("p/g", true), ("p/d/g", false), ("p/unseen/g", false)] {
        let (hub, mut a, mut b) = pair();
        ["p/d", "p/unseen"].iter().for_each(|folder| drop(b.mkdir(folder).unwrap()));
        sync(&mut b, &mut a);
        a.names("p/d");
        let backup = hub.back_up();
        b.write(&process(), "p/f", "bob");
        sync(&mut b, &mut a);
        assert_eq!(a.peek("p/f"), "bob");
        b.rename(&process(), "p/f", to).unwrap();
        sync(&mut b, &mut a);
        assert_eq!(a.peek(to), "bob");
        if is_deleted {
            b.unlink(to).unwrap();
            sync(&mut b, &mut a);
        }
        lose(&hub, backup, [&mut a, &mut b]);
        a.write(&process(), "p/f", "ann");
        a.restart();
        [&mut a, &mut b].into_iter().for_each(come_back);
        settle(&mut a, &mut b);
        assert_eq!((b.peek("p/f"), hub.conflicts()), ("ann".into(), vec![]), "{to}");
    }
}

#[test]
fn h59_it_does_not_wait_if_the_hub_still_has_the_rename() {
    let (hub, mut a, mut b) = pair_with_file();
    b.rename(&process(), "p/f", "p/g").unwrap();
    sync(&mut b, &mut a);
    let backup = hub.back_up();
    b.write(&process(), "p/g", "lost");
    sync(&mut b, &mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    a.write(&process(), "p/f", "ann");
    come_back(&mut a);
    assert_eq!(a.status().queued, 0);
}

#[test]
fn h60_a_save_that_an_old_disk_has_repeated_still_passes_a_later_reservation() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, editor) = (hub.back_up(), process());
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "ann");
    a.flush(&editor, &opened, false);
    a.record();
    let disk = a.disk.clone();
    a.release(&opened);
    sync(&mut a, &mut b);
    a.disk = disk;
    a.start();
    a.sync();
    reserve(&hub, &mut b, "p/f", DAY);
    let before = hub.entry("p/f").committed;
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "ann"]);
    assert_eq!(hub.entry("p/f").committed, before);
}

#[test]
fn h61_a_file_that_was_only_away_is_not_hidden_after_the_next_restore() {
    let (hub, mut a, mut b, mut c) = trio();
    a.mkdir("p/d").unwrap();
    sync(&mut a, &mut b);
    c.sync();
    [&mut a, &mut b, &mut c].into_iter().for_each(|it| drop(it.names("p/d")));
    let backup = hub.back_up();
    [&mut b, &mut c].into_iter().for_each(Station::disconnect);
    b.write(&process(), "p/d/f", "bob");
    c.write(&process(), "p/d/g", "cy");
    a.rmdir("p/d").unwrap();
    a.sync();
    // Bob's file keeps the folder.
    lose(&hub, backup.clone(), [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    assert_eq!(a.names("p/d"), ["f"]);
    // Now Ann's deletion is first, and Cy's file brings the folder back without Bob's.
    lose(&hub, backup.clone(), [&mut a, &mut b]);
    let folder = hub.entry("p/d").id;
    a.slow_listing = Some(folder);
    come_back(&mut a);
    a.drive.handle_listing_failed(a.now(), folder, Some(rushes_ledger::Refusal::NotFound));
    a.slow_listing = None;
    come_back(&mut c);
    settle(&mut a, &mut c);
    assert_eq!(a.names("p/d"), ["g"]);
    c.disconnect();
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut b, &mut a, &mut c].into_iter().for_each(come_back);
    settle(&mut a, &mut c);
    settle(&mut a, &mut b);
    assert_eq!(b.names("p/d"), ["f", "g"]);
    assert_eq!(a.names("p/d"), ["f", "g"], "it is hidden");
}

#[test]
fn h62_a_file_that_will_not_come_back_goes_at_once() {
    let (hub, mut a, mut b) = pair();
    let backup = hub.back_up();
    a.write(&process(), "p/f", "ann");
    sync(&mut a, &mut b);
    assert_eq!(b.names("p"), ["f"]);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    (0..10).for_each(|_| b.sync());
    hub.manage(Action::GiveUpRecovery);
    b.sync();
    let soon = b.names("p");
    (0..21).for_each(|_| b.sync());
    assert_eq!(b.names("p"), [""; 0]);
    assert_eq!(soon, [""; 0], "it still shows the lost file");
}

#[test]
fn h62_so_does_one_whose_author_is_revoked_or_whose_save_ends_otherwise() {
    for is_revoked in [true, false] {
        let (hub, mut a, mut b, mut c) = trio();
        let backup = hub.back_up();
        a.write(&process(), "p/new", "ann");
        sync(&mut a, &mut b);
        assert_eq!(b.names("p"), ["f", "new"]);
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(&mut b);
        (0..10).for_each(|_| b.sync());
        if is_revoked {
            hub.manage(Action::Revoke(MachineId(1)));
        } else {
            c.disconnect();
            come_back(&mut c);
            c.mkdir("p/new").unwrap();
            c.sync();
            c.rmdir("p/new").unwrap();
            c.sync();
            come_back(&mut a);
        }
        b.sync();
        let soon = b.names("p");
        (0..21).for_each(|_| b.sync());
        assert_eq!(soon, b.names("p"), "{is_revoked}");
    }
}

/// Bob has seen Ann's `lost` saves. Cy had not, and has restarted with a save of his own queued.
fn shown_to_bob_after(lost: &[&str]) -> String {
    let (hub, mut a, mut b, mut c) = trio();
    let backup = hub.back_up();
    c.disconnect();
    for text in lost {
        a.write(&process(), "p/f", text);
        sync(&mut a, &mut b);
        assert_eq!(b.peek("p/f"), *text);
    }
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    c.write(&process(), "p/f", "cy");
    c.restart();
    come_back(&mut c);
    (0..5).for_each(|_| settle(&mut b, &mut c));
    assert_eq!(hub.history("p/f"), ["v1", "cy"]);
    b.peek("p/f")
}

#[test]
fn h62_a_new_save_that_was_sent_twice_shows_while_a_lost_one_is_away() {
    assert_eq!(shown_to_bob_after(&["ann"]), "cy", "a committed save does not show");
}

#[test]
#[should_panic(expected = "a committed save does not show")]
fn known_bug_h62_so_it_does_while_two_lost_ones_are_away() {
    assert_eq!(shown_to_bob_after(&["ann", "again"]), "cy", "a committed save does not show");
}

#[test]
fn h66_a_lost_change_of_mode_does_not_undo_a_newer_one() {
    let set = |station: &mut Station, mode, name: &str| {
        let xattrs = [(name.as_bytes().to_vec().into(), Some(b"1".to_vec().into()))].into();
        station.set("p/f", AttributePatch { mode: Some(mode), xattrs, modified_ns: None }).unwrap();
        station.sync();
    };
    // The second is the mode that the hub has gone back to.
    for newer in [0o600, 0o644] {
        let (hub, mut a, mut b) = pair_with_file();
        let backup = hub.back_up();
        b.disconnect();
        [0o666, 0o777].into_iter().for_each(|mode| set(&mut a, mode, "user.ann"));
        a.write(&process(), "p/f", "ann");
        a.sync();
        lose(&hub, backup.clone(), [&mut a, &mut b]);
        come_back(&mut b);
        set(&mut b, newer, "user.bob");
        for _ in 0..2 {
            [&mut a, &mut b].into_iter().for_each(come_back);
            settle(&mut a, &mut b);
            let attributes = hub.entry("p/f").attributes;
            assert_eq!((attributes.mode, attributes.xattrs.len()), (newer, 2));
            assert!(a.was_told("another order") && b.peek("p/f") == "ann");
            lose(&hub, backup.clone(), [&mut a, &mut b]);
        }
    }
}

/// The hub loses what Ann does, and Bob then makes `p/f` private. Returns its mode once she is back.
fn mode_after(lost: fn(&mut Station), is_sent_twice: bool) -> u32 {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.disconnect();
    lost(&mut a);
    a.sync();
    assert_eq!(hub.entry("p/f").attributes.mode, 0o777);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    if is_sent_twice {
        b.disconnect();
        chmod(&mut b);
        b.restart();
        come_back(&mut b);
    } else {
        chmod(&mut b);
    }
    assert_eq!(hub.entry("p/f").attributes.mode, 0o600);
    come_back(&mut a);
    settle(&mut a, &mut b);
    hub.entry("p/f").attributes.mode
}

fn open_to_all(station: &mut Station, text: &str) {
    station.set(text, AttributePatch { mode: Some(0o777), ..Default::default() }).unwrap();
}

#[test]
fn h66_a_file_that_was_made_private_stays_so() {
    assert_eq!(mode_after(|a| open_to_all(a, "p/f"), false), 0o600);
}

#[test]
fn h66_so_it_does_if_that_change_was_sent_twice() {
    assert_ne!(mode_after(|a| open_to_all(a, "p/f"), true), 0o777, "it is open to all again");
}

#[test]
fn h66_so_it_does_if_a_lost_save_brings_the_other_mode() {
    let save = |a: &mut Station| {
        let editor = process();
        a.read(&editor, "p/f");
        a.write(&editor, "p/f.tmp", "ann");
        open_to_all(a, "p/f.tmp");
        a.rename(&editor, "p/f.tmp", "p/f").unwrap();
    };
    assert_ne!(mode_after(save, false), 0o777, "it is open to all again");
}

#[test]
fn h66_and_if_it_was_a_save_that_made_it_private() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.disconnect();
    open_to_all(&mut a, "p/f");
    a.sync();
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    let (editor, private) = (process(), AttributePatch { mode: Some(0o600), ..Default::default() });
    b.read(&editor, "p/f");
    b.write(&editor, "p/f.tmp", "bob");
    b.set("p/f.tmp", private).unwrap();
    b.rename(&editor, "p/f.tmp", "p/f").unwrap();
    b.sync();
    come_back(&mut a);
    assert_eq!(hub.entry("p/f").attributes.mode, 0o600);
}

#[test]
fn h66_and_if_it_was_deleted_and_made_again() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.disconnect();
    open_to_all(&mut a, "p/f");
    a.sync();
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    b.unlink("p/f").unwrap();
    settle(&mut b, &mut a);
    b.write(&process(), "p/f", "bob");
    b.sync();
    let made = hub.entry("p/f").attributes.mode;
    come_back(&mut a);
    assert_eq!(hub.entry("p/f").attributes.mode, made);
}

#[test]
fn h66_a_change_that_had_no_answer_gives_way_to_one_that_followed_it() {
    for (is_saved_between, is_overtaken) in [(false, false), (true, false), (false, true)] {
        let (hub, mut a, mut b, mut c) = trio();
        let backup = hub.back_up();
        c.disconnect();
        unanswered(&hub, &mut a, |a| open_to_all(a, "p/f"));
        b.sync();
        if is_saved_between {
            b.write(&process(), "p/f", "bob");
            b.sync();
        }
        chmod(&mut b);
        lose(&hub, backup.clone(), [&mut b, &mut c]);
        for _ in 0..2 {
            [&mut a, &mut c].into_iter().for_each(come_back);
            if is_overtaken {
                c.write(&process(), "p/f", "cy");
                c.sync();
            }
            [&mut b, &mut c].into_iter().for_each(come_back);
            settle(&mut a, &mut b);
            assert_eq!(
                hub.entry("p/f").attributes.mode,
                0o600,
                "{is_saved_between} {is_overtaken}"
            );
            c.disconnect();
            lose(&hub, backup.clone(), [&mut a, &mut b]);
        }
    }
}

#[test]
#[should_panic(expected = "it is open to all again")]
fn known_bug_h66_a_change_that_was_sent_twice_outlasts_a_second_restore() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.disconnect();
    open_to_all(&mut a, "p/f");
    a.sync();
    lose(&hub, backup.clone(), [&mut a, &mut b]);
    chmod(&mut b);
    b.restart();
    [&mut b, &mut a].into_iter().for_each(come_back);
    assert_eq!(hub.entry("p/f").attributes.mode, 0o600);
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    assert_eq!(hub.entry("p/f").attributes.mode, 0o600, "it is open to all again");
}

/// Ann saves over Bob's save, and the hub loses it all. The trace of her last save leads nowhere, as
/// when the last change at its name was one whose answer was lost.
fn history_with_a_broken_trace() -> Vec<String> {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let editor = process();
    a.read(&editor, "p/f");
    a.write(&editor, "p/f", "first");
    a.sync();
    a.divert_next_batch = true;
    a.write(&editor, "p/f", "second");
    a.sync();
    let submissions = std::mem::take(&mut a.diverted);
    let id = submissions[0].operation.id;
    let reply = hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
    let Reply::Outcomes(mut outcomes) = reply else { panic!("{reply:?}") };
    let Outcome::Decided { trace: Some(trace), .. } = &mut outcomes[0] else { panic!("no trace") };
    trace.follows.clear();
    a.drive.handle_outcomes(a.now(), hub.position(), [id].into_iter().zip(outcomes));
    lose(&hub, backup, [&mut a, &mut b]);
    a.connect();
    for _ in 0..100 {
        hub.pass(PATIENCE / 6000);
        a.run();
    }
    come_back(&mut b);
    settle(&mut a, &mut b);
    hub.history("p/f")
}

#[test]
fn h73_a_save_waits_for_its_own_base_though_its_trace_does_not_lead_there() {
    assert_eq!(history_with_a_broken_trace(), ["v1", "bob", "first", "second"]);
}

#[test]
fn h73_so_it_does_for_a_base_that_is_a_colleagues() {
    let (hub, mut a, mut b, mut c) = trio();
    let backup = hub.back_up();
    a.is_lagging = true;
    b.write(&process(), "p/f", "bob");
    b.sync();
    // Ann has not seen Bob's save, so nothing keeps this behind it.
    unanswered(&hub, &mut a, chmod);
    c.sync();
    let editor = process();
    c.read(&editor, "p/f");
    c.write(&editor, "p/f", "cy");
    c.sync();
    assert_eq!(hub.entry("p/f").attributes.mode, 0o600);
    lose(&hub, backup, [&mut b, &mut c]);
    come_back(&mut a);
    assert_eq!(hub.entry("p/f").attributes.mode, 0o600);
    [&mut c, &mut b].into_iter().for_each(come_back);
    settle(&mut b, &mut c);
    assert_eq!(hub.history("p/f"), ["v1", "bob", "cy"], "it passed its base");
}
