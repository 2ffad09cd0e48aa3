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
