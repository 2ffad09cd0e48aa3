//! Reservations that return to a hub that has lost them, or the moves that kept them apart.

use rushes_ledger::{Answer, Cursor, News, Query};

use super::*;

#[test]
fn h32_a_lone_replica_whose_disk_went_back_keeps_reservations_apart() {
    let (hub, mut a, mut b) = pair_with_file();
    b.write(&process(), "p/g", "v1");
    sync(&mut b, &mut a);
    let disk = hub.0.borrow().log.clone();
    b.disconnect();
    let first = reserve(&hub, &mut a, "p/f", DAY);
    a.disconnect();
    hub.0.borrow_mut().log = disk;
    come_back(&mut b);
    let second = reserve(&hub, &mut b, "p/g", DAY);
    come_back(&mut a);
    let is_kept = a.drive.reservations().any(|it| it.scope == first.scope);
    assert!(second.id != first.id && is_kept, "its number was given out again");
}

#[test]
fn h31_a_scope_whose_move_was_lost_does_not_end_the_reservation_of_its_old_folder() {
    let (hub, mut a, mut b) = pair();
    ["p/d", "p/d/x"].iter().for_each(|folder| drop(a.mkdir(folder).unwrap()));
    sync(&mut a, &mut b);
    let backup = hub.back_up();
    a.rename(&process(), "p/d/x", "p/x").unwrap();
    sync(&mut a, &mut b);
    let held = [reserve(&hub, &mut b, "p/d", DAY).id, reserve(&hub, &mut a, "p/x", DAY).id];
    b.sync();
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    for station in [&a, &b] {
        assert_eq!(Vec::from_iter(station.drive.reservations().map(|it| it.id)), held);
        assert!(!station.was_told("no longer reserved"));
    }
}

#[test]
fn h31_two_reservations_that_a_lost_move_kept_apart_both_return_in_any_order() {
    for (is_in_backup, is_mover_first) in [(false, true), (true, true), (true, false)] {
        let (hub, mut a, mut b) = pair();
        ["p/d", "p/d/x"].iter().for_each(|folder| drop(a.mkdir(folder).unwrap()));
        sync(&mut a, &mut b);
        let mut backup = hub.back_up();
        let moved = reserve(&hub, &mut a, "p/d/x", DAY);
        if is_in_backup {
            backup = hub.back_up();
        }
        // The move follows this, and so waits for Bob.
        b.mkdir("p/e").unwrap();
        sync(&mut b, &mut a);
        a.rename(&process(), "p/d/x", "p/e/x").unwrap();
        sync(&mut a, &mut b);
        let held = [moved.id, reserve(&hub, &mut b, "p/d", DAY).id];
        a.sync();
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(if is_mover_first { &mut a } else { &mut b });
        come_back(if is_mover_first { &mut b } else { &mut a });
        settle(&mut a, &mut b);
        for station in [&a, &b] {
            let shown = Vec::from_iter(station.drive.reservations().map(|it| it.id));
            assert_eq!(shown, held, "{is_in_backup} {is_mover_first}");
            assert!(!station.was_told("no longer reserved"));
        }
        let all = hub.query(MachineId(1), Query::Reservations { from: Cursor::default() });
        assert!(matches!(all, Ok(Answer::Reservations(page)) if page.items.len() == 2));
    }
}

#[test]
#[should_panic(expected = "two workstations hold it")]
fn known_bug_h41_a_lost_reservation_that_only_absent_workstations_know_is_not_granted_again() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.disconnect();
    let held = reserve(&hub, &mut a, "p/f", DAY);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    let verdict = b.request(Change::Reserve { scope: held.scope, term: DAY });
    assert!(a.drive.reservations().any(|it| it.id == held.id));
    assert!(!matches!(verdict, Verdict::Reserved(_)), "two workstations hold it");
}

#[test]
fn h42_a_broken_reservation_stays_broken_after_a_restore() {
    let (hub, mut a, mut b) = pair_with_file();
    let held = reserve(&hub, &mut a, "p/f", DAY);
    let backup = hub.back_up();
    hub.manage(Action::BreakReservation(held.id));
    sync(&mut a, &mut b);
    let in_the_bucket = rushes_ledger::register(&hub.0.borrow().log.tables);
    lose(&hub, backup, [&mut a, &mut b]);
    in_the_bucket.into_iter().for_each(|page| hub.manage(Action::Heed(page)));
    [&mut a, &mut b].into_iter().for_each(come_back);
    let verdict = b.request(Change::Reserve { scope: held.scope, term: DAY });
    assert!(matches!(verdict, Verdict::Reserved(_)), "the broken reservation is back");
}

#[test]
fn h57_the_end_of_a_term_whose_extension_was_lost_does_not_end_the_extension() {
    let (hub, mut a, mut b) = pair_with_file();
    reserve(&hub, &mut a, "p/f", PATIENCE);
    let backup = hub.back_up();
    let longer = reserve(&hub, &mut a, "p/f", DAY);
    lose(&hub, backup, [&mut a, &mut b]);
    a.connect();
    a.is_lagging = true;
    hub.pass(PATIENCE);
    a.sync();
    a.is_lagging = false;
    a.sync();
    assert!(a.drive.reservations().map(|it| it.until).eq([longer.until]), "it has ended here");
    assert!(!a.was_told("no longer reserved"));
}

#[test]
fn h57_no_end_is_announced_of_a_reservation_that_the_same_entry_extends() {
    let (hub, mut a, mut b) = pair_with_file();
    reserve(&hub, &mut a, "p/f", PATIENCE);
    let backup = hub.back_up();
    reserve(&hub, &mut a, "p/f", DAY);
    lose(&hub, backup, [&mut a, &mut b]);
    a.connect();
    hub.0.borrow_mut().elapsed += PATIENCE;
    a.sync();
    let feed = hub.0.borrow().log.feed.clone();
    let mut events = feed.iter().flat_map(|(_, events)| events);
    assert!(!events.any(|it| matches!(it.news, News::ReservationEnded(_))));
}
