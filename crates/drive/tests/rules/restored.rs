//! B2: a hub that has lost history gets it back from the workstations.

use std::time::Duration;

use rushes_format::MachineId;
use rushes_ledger::{Action, Position, Reservation};

use crate::support::*;

pub const PATIENCE: Duration = Duration::from_secs(10 * 60);
pub const DAY: Duration = Duration::from_secs(24 * 3600);

/// Every workstation is cut off, and the hub is restored.
pub fn lose(hub: &Hub, backup: Backup, stations: [&mut Station; 2]) {
    stations.into_iter().for_each(Station::disconnect);
    hub.restore(backup);
}

pub fn come_back(station: &mut Station) {
    station.connect();
    (0..3).for_each(|_| station.sync());
}

pub fn settle(a: &mut Station, b: &mut Station) {
    (0..6).for_each(|_| sync(a, b));
}

pub fn reserve(hub: &Hub, station: &mut Station, text: &str, term: Duration) -> Reservation {
    match station.request(Change::Reserve { scope: hub.entry(text).id, term }) {
        Verdict::Reserved(reservation) => *reservation,
        other => panic!("{other:?}"),
    }
}

fn told_of(station: &Station, text: &str) -> bool {
    station.status().notices.iter().any(|notice| notice.path == path(text))
}

/// Bob renames `p/f`, and Ann makes a new file at its name. Then the hub loses both.
fn lost_rename() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, editor) = (hub.back_up(), process());
    a.read(&editor, "p/f");
    b.rename(&process(), "p/f", "p/approved").unwrap();
    sync(&mut b, &mut a);
    assert!(a.look(&editor, "p/f").is_err());
    a.write(&editor, "p/f", "draft");
    sync(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    (hub, a, b)
}

#[test]
fn h5_a_save_waits_for_the_colleagues_rename_that_it_followed() {
    let (hub, mut a, mut b) = lost_rename();
    come_back(&mut a);
    assert_eq!((hub.history("p/f"), a.status().queued > 0), (vec!["v1".into()], true));
    come_back(&mut b);
    settle(&mut a, &mut b);
    assert_eq!([hub.history("p/approved"), hub.history("p/f")], [["v1"], ["draft"]]);
    assert!(!told_of(&a, "p/f") && !told_of(&b, "p/approved") && a.status().queued == 0);
}

#[test]
fn h5_a_change_that_has_waited_in_vain_goes_and_both_authors_are_told() {
    let (hub, mut a, mut b) = lost_rename();
    come_back(&mut a);
    hub.pass(PATIENCE / 2);
    a.sync();
    assert_eq!(a.status().held, 1);
    hub.pass(PATIENCE / 2);
    a.sync();
    assert!(a.was_told("in another order") && told_of(&a, "p/f") && a.status().queued == 0);
    come_back(&mut b);
    assert!(b.was_told("in another order") && told_of(&b, "p/approved"));
}

#[test]
fn h5_work_on_other_files_does_not_wait_for_a_workstation_that_is_away() {
    let (hub, mut a, _b) = lost_rename();
    come_back(&mut a);
    a.write(&process(), "p/other", "new");
    a.sync();
    assert_eq!(hub.history("p/other"), ["new"]);
}

#[test]
fn h5_a_new_save_waits_for_the_lost_version_that_it_was_built_on() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, editor) = (hub.back_up(), process());
    a.write(&process(), "p/f", "v2");
    sync(&mut a, &mut b);
    b.read(&editor, "p/f");
    lose(&hub, backup, [&mut a, &mut b]);
    b.write(&editor, "p/f", "v3");
    come_back(&mut b);
    come_back(&mut a);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "v2", "v3"]);
}

#[test]
fn h4_restores_and_resolves_come_back() {
    let (hub, mut a, mut b) = pair_with_file();
    b.disconnect();
    a.write(&process(), "p/g", "ann");
    b.write(&process(), "p/g", "bob");
    a.sync();
    b.connect();
    a.write(&process(), "p/f", "ruined");
    sync(&mut a, &mut b);
    let (backup, f, g) = (hub.back_up(), hub.entry("p/f"), hub.entry("p/g"));
    a.request(Change::Restore { file: f.id, version: 1, base: Some(f.made_by) });
    let (seen, keep) = (vec![g.sides[0].op], Keep::Side(g.sides[0].op));
    b.request(Change::Resolve { file: g.id, current: g.made_by, seen, keep });
    let before = hub.everything();
    b.restart();
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    assert_eq!(hub.everything(), before);
    assert_eq!(
        (a.peek("p/f"), a.peek("p/g"), hub.conflicts().len()),
        ("v1".into(), hub.text(g.sides[0].content.as_ref().unwrap()), 0)
    );
}

/// Ann makes `p/first`, and then more changes than are remembered once a backup has them.
fn many_changes() -> (Hub, Station, Backup) {
    let (hub, mut a, _b) = pair();
    let backup = hub.back_up();
    a.write(&process(), "p/first", "work");
    a.sync();
    hub.pass(DAY);
    (0..10_100).for_each(|number| drop(a.symlink(&format!("p/{number}"), "x").unwrap()));
    a.sync();
    (hub, a, backup)
}

#[test]
fn h2_nothing_is_forgotten_that_no_backup_has() {
    let (hub, mut a, backup) = many_changes();
    while a.drive.handle_backed_up(backup.position()) {}
    a.restart();
    hub.restore(backup);
    come_back(&mut a);
    assert_eq!(hub.history("p/first"), ["work"]);
    assert!(hub.find("p/10099").is_some() && !a.was_told("cannot be sent again"));
}

#[test]
fn h2_an_earlier_backup_than_the_one_that_let_changes_be_forgotten_is_reported() {
    let (hub, mut a, backup) = many_changes();
    while a.drive.handle_backed_up(Position { index: u64::MAX, hash: 0 }) {}
    assert!(!a.drive.remembers_much());
    hub.restore(backup);
    come_back(&mut a);
    assert!(a.was_told("cannot be sent again"));
}

#[test]
fn h11_a_reservation_returns_with_its_number_and_its_end_and_a_released_one_does_not() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/old", "v1");
    a.sync();
    let (old, editor) = (reserve(&hub, &mut a, "p/old", DAY), process());
    let backup = hub.back_up();
    a.request(Change::Release { reservation: old.id });
    b.sync();
    b.write(&process(), "p/old", "bob");
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    let new = reserve(&hub, &mut a, "p/f", DAY);
    a.read(&editor, "p/f");
    a.write(&editor, "p/f", "ann");
    sync(&mut a, &mut b);
    let before = hub.everything();
    lose(&hub, backup, [&mut a, &mut b]);
    a.write(&editor, "p/f", "offline");
    come_back(&mut a);
    come_back(&mut b);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "bob", "ann", "offline"]);
    assert_eq!(hub.everything()["/p/old"], before["/p/old"]);
    for station in [&a, &b] {
        let held = Vec::from_iter(station.drive.reservations().map(|it| (it.id, it.until)));
        assert_eq!(held, [(new.id, new.until)]);
    }
    assert!(!a.was_told("no longer reserved"));
}

#[test]
fn h11_a_lost_reservation_is_honoured_by_those_who_saw_it_until_it_ends() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, scope) = (hub.back_up(), hub.entry("p").id);
    reserve(&hub, &mut a, "p/f", DAY);
    b.sync();
    lose(&hub, backup, [&mut a, &mut b]);
    b.write(&process(), "p/f", "offline");
    come_back(&mut b);
    b.restart();
    hub.pass(DAY / 2);
    b.sync();
    let reserving = b.call(|drive, now| drive.request(now, Change::Reserve { scope, term: DAY }));
    assert_eq!((reserving, hub.history("p/f")), (Err(Errno::Busy), vec!["v1".into()]));
    hub.pass(DAY / 2);
    (0..2).for_each(|_| b.sync());
    assert_eq!(hub.history("p/f"), ["v1", "offline"]);
}

#[test]
fn h11_h12_a_scope_that_nobody_knew_of_gets_a_new_number_and_its_first_holder_is_told() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.disconnect();
    let first = reserve(&hub, &mut a, "p/f", DAY);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    let second = reserve(&hub, &mut b, "p", DAY);
    come_back(&mut a);
    assert!(second.id > first.id && a.was_told("no longer reserved"));
    assert_eq!(Vec::from_iter(a.drive.reservations()), [&second]);
}

#[test]
fn h13_own_old_changes_are_never_shown_again() {
    let (hub, mut a, mut b) = pair_with_file();
    b.write(&process(), "p/f", "v2");
    sync(&mut b, &mut a);
    let backup = hub.back_up();
    a.write(&process(), "p/lost", "one");
    a.sync();
    a.write(&process(), "p/lost", "two");
    a.sync();
    lose(&hub, backup, [&mut a, &mut b]);
    a.stall_uploads_from = 0;
    come_back(&mut a);
    assert_eq!([a.peek("p/f"), a.peek("p/lost")], ["v2", "two"]);
}

/// Bob has seen Ann's save, new folder and deletion, and only he is back.
fn lost_author() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/gone", "v1");
    a.sync();
    let backup = hub.back_up();
    a.write(&process(), "p/f", "v2");
    a.unlink("p/gone").unwrap();
    a.mkdir("p/d").unwrap();
    a.write(&process(), "p/d/new", "v1");
    sync(&mut a, &mut b);
    assert_eq!(b.peek("p/d/new"), "v1");
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    (hub, a, b)
}

#[test]
fn h14_a_reader_keeps_what_it_has_seen_until_the_author_is_back() {
    let (_hub, mut a, mut b) = lost_author();
    for _ in 0..2 {
        assert_eq!(b.names("p"), ["d", "f"]);
        assert_eq!([b.peek("p/f"), b.peek("p/d/new")], ["v2", "v1"]);
        b.restart();
        b.sync();
    }
    come_back(&mut a);
    a.write(&process(), "p/f", "v3");
    a.unlink("p/d/new").unwrap();
    settle(&mut a, &mut b);
    assert_eq!((b.peek("p/f"), b.names("p/d").len()), ("v3".into(), 0));
}

#[test]
fn h14_a_reader_goes_back_and_is_told_once_nobody_can_bring_the_rest() {
    for action in [Action::GiveUpRecovery, Action::Revoke(MachineId(1))] {
        let (hub, _a, mut b) = lost_author();
        hub.pass(PATIENCE * 3);
        b.sync();
        assert!(b.peek("p/f") == "v2" && b.was_told("rushes admin give-up"));
        hub.manage(action);
        hub.pass(PATIENCE);
        (0..2).for_each(|_| b.sync());
        assert_eq!((b.names("p"), b.peek("p/f")), (vec!["f".into(), "gone".into()], "v1".into()));
        assert!(b.was_told("gone back in time") && told_of(&b, "p/f") && told_of(&b, "p/gone"));
    }
}

#[test]
fn h15_a_save_in_a_folder_that_never_returns_makes_that_folder_and_no_project() {
    let (hub, mut a, mut b) = pair();
    let backup = hub.back_up();
    a.mkdir("p/d").unwrap();
    a.mkdir("p/d/e").unwrap();
    sync(&mut a, &mut b);
    b.write(&process(), "p/d/e/notes", "bob");
    sync(&mut b, &mut a);
    a.unlink("p/d/e/notes").unwrap();
    ["p/d/e", "p/d"].iter().for_each(|folder| a.rmdir(folder).unwrap());
    sync(&mut a, &mut b);
    b.restart();
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    hub.pass(PATIENCE);
    (0..4).for_each(|_| b.sync());
    assert_eq!((hub.history("p/d/e/notes"), b.names("")), (vec!["bob".into()], vec!["p".into()]));
    assert_eq!(b.status().queued, 0);
}

#[test]
fn h16_old_notices_are_not_announced_again_and_new_ones_are() {
    let (hub, mut a, mut b) = pair();
    let mut conflict = |a: &mut Station, name| {
        b.connect();
        b.names("p");
        b.disconnect();
        a.write(&process(), name, "ann");
        b.write(&process(), name, "bob");
        a.sync();
        b.connect();
        (0..3).for_each(|_| b.sync());
        sync(a, &mut b);
    };
    conflict(&mut a, "p/kept");
    let backup = hub.back_up();
    conflict(&mut a, "p/lost");
    hub.restore(backup);
    come_back(&mut a);
    conflict(&mut a, "p/new");
    let paths = Vec::from_iter(a.status().notices.iter().map(|it| it.path.clone()));
    assert_eq!(paths, ["p/kept", "p/lost", "", "p/new"].map(path));
}

#[test]
fn h4_a_restore_whose_answer_was_lost_comes_back_too() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/f", "ruined");
    a.sync();
    let (backup, f) = (hub.back_up(), hub.entry("p/f"));
    let restore = Change::Restore { file: f.id, version: 1, base: Some(f.made_by) };
    a.call(|drive, now| drive.request(now, restore.clone())).unwrap();
    a.lose_next_reply = true;
    a.run();
    a.disconnect();
    a.restart();
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    assert_eq!(hub.history("p/f"), ["v1", "ruined", "v1"]);
}

#[test]
fn h14_a_file_that_one_restore_lost_is_shown_when_a_later_one_has_it() {
    let (hub, mut a, mut b) = pair_with_file();
    let earlier = hub.back_up();
    a.write(&process(), "p/g", "v1");
    sync(&mut a, &mut b);
    let later = hub.back_up();
    lose(&hub, earlier, [&mut a, &mut b]);
    hub.manage(Action::GiveUpRecovery);
    come_back(&mut b);
    assert_eq!(b.names("p"), ["f"]);
    lose(&hub, later, [&mut a, &mut b]);
    come_back(&mut b);
    assert_eq!(b.names("p"), ["f", "g"]);
}

#[test]
fn h12_a_save_after_the_end_of_a_reservation_granted_since_the_restore_is_a_conflict() {
    let (hub, mut a, mut b) = pair_with_file();
    let (backup, editor) = (hub.back_up(), process());
    let first = reserve(&hub, &mut a, "p", DAY);
    a.request(Change::Release { reservation: first.id });
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    let second = reserve(&hub, &mut a, "p", PATIENCE);
    assert!(second.id > first.id && a.drive.reservations().eq([&second]));
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "late");
    hub.pass(PATIENCE);
    a.run();
    a.close(&editor, &opened);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "side:late"]);
}

#[test]
fn h13_a_file_that_came_and_went_in_one_batch_does_not_take_its_successors_name() {
    let (hub, mut a, mut b) = pair();
    let backup = hub.back_up();
    a.names("p");
    a.disconnect();
    a.write(&process(), "p/f", "one");
    a.write(&process(), "p/f", "two");
    a.write(&process(), "p/f", "three");
    a.unlink("p/f").unwrap();
    a.sync();
    a.write(&process(), "p/f", "a longer one");
    a.sync();
    come_back(&mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    // Its last steps then wait, behind a save that has no receipt.
    a.stall_uploads_from = 4;
    come_back(&mut a);
    assert_eq!(a.peek("p/f"), "a longer one");
}
