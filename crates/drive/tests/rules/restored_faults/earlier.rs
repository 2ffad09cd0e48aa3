//! Changes that were made under an earlier enrolment, or by an earlier release.

use std::time::Duration;

use super::*;

/// Ann's data folder, joined again as another machine.
fn rejoined(hub: &Hub, mut ann: Station) -> Station {
    ann.record();
    hub.manage(Action::Revoke(MachineId(1)));
    hub.enrol(&[(3, "ann-2")]);
    let mut new = Station::new(hub, 3);
    new.disk = ann.disk;
    new.start();
    new
}

#[test]
fn h52_a_data_folder_that_joined_again_repeats_nothing_after_a_restore() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/f", "v2");
    a.write(&process(), "p/gone", "v1");
    sync(&mut a, &mut b);
    b.unlink("p/gone").unwrap();
    sync(&mut b, &mut a);
    let mut a = rejoined(&hub, a);
    let backup = hub.back_up();
    a.write(&process(), "p/last", "v1");
    sync(&mut a, &mut b);
    let before = hub.everything();
    for _ in 0..2 {
        lose(&hub, backup.clone(), [&mut a, &mut b]);
        [&mut a, &mut b].into_iter().for_each(come_back);
        settle(&mut a, &mut b);
        assert_eq!(hub.everything(), before);
        assert!(!a.was_told("another order") && a.status().queued == 0);
    }
}

#[test]
fn h52_nor_a_save_whose_answer_was_lost() {
    let (hub, mut a, _b) = pair_with_file();
    a.divert_next_batch = true;
    a.write(&process(), "p/f", "v2");
    a.sync();
    arrive(&hub, &mut a);
    let mut a = rejoined(&hub, a);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "v2"]);
    assert_eq!((a.peek("p/f"), a.status().queued), ("v2".into(), 0));
}

#[test]
fn h52_what_the_hub_lost_of_its_earlier_changes_comes_back() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    for text in ["v2", "v3"] {
        a.write(&process(), "p/f", text);
        a.sync();
    }
    lose(&hub, backup, [&mut a, &mut b]);
    let mut a = rejoined(&hub, a);
    [&mut a, &mut b].into_iter().for_each(come_back);
    assert_eq!(hub.history("p/f"), ["v1", "v2", "v3"]);
}

/// Has the workstation remember what `work` sends with no trace, as an earlier release did.
fn untraced(hub: &Hub, machine: u64, station: &mut Station, work: impl FnOnce(&mut Station)) {
    station.disconnect();
    work(station);
    hub.pass(Duration::from_secs(60));
    station.divert_next_batch = true;
    station.connect();
    station.run();
    let submissions = std::mem::take(&mut station.diverted);
    let ids = Vec::from_iter(submissions.iter().map(|it| it.operation.id));
    let reply = hub.run(Command::Submit { actor: MachineId(machine).into(), submissions });
    let Reply::Outcomes(mut outcomes) = reply else { panic!("{reply:?}") };
    for outcome in &mut outcomes {
        let Outcome::Decided { trace, .. } = outcome else { panic!("{outcome:?}") };
        *trace = None;
    }
    station.drive.handle_outcomes(station.now(), hub.position(), ids.into_iter().zip(outcomes));
    station.sync();
}

/// Bob has changed three of Ann's saves, the hub has lost it all, and only he is back.
fn lost_from_before_an_upgrade() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    untraced(&hub, 1, &mut a, |a| {
        ["p/f", "p/deleted", "p/renamed"].iter().for_each(|it| a.write(&process(), it, "ann"))
    });
    b.sync();
    untraced(&hub, 2, &mut b, |b| {
        b.peek("p/deleted");
        b.unlink("p/deleted").unwrap();
        b.rename(&process(), "p/renamed", "p/g").unwrap();
        let editor = process();
        b.read(&editor, "p/f");
        b.write(&editor, "p/f", "bob");
    });
    a.sync();
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    (hub, a, b)
}

#[test]
fn h53_a_change_with_no_trace_waits_for_the_version_that_it_names() {
    let (hub, mut a, mut b) = lost_from_before_an_upgrade();
    come_back(&mut a);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/deleted"), ["ann", "deleted"]);
    assert_eq!(hub.history("p/f"), ["v1", "ann", "bob"]);
    assert_eq!([a.names("p"), b.names("p")], [["f", "g"]; 2]);
    assert!(!b.was_told("another order"));
}

#[test]
fn h53_its_author_is_told_if_it_has_waited_in_vain() {
    let (hub, _a, mut b) = lost_from_before_an_upgrade();
    hub.pass(PATIENCE);
    (0..3).for_each(|_| b.sync());
    assert!(b.was_told("another order") && b.status().queued == 0);
}

/// An earlier release did not note the last change at each name.
fn forget_marks(hub: &Hub) {
    hub.0.borrow_mut().log.tables.retain(|key, _| !key.starts_with(b"Zn"));
}

#[test]
fn h64_a_change_after_the_upgrade_waits_for_one_from_before_it() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/gone", "v1");
    sync(&mut a, &mut b);
    forget_marks(&hub);
    let backup = hub.back_up();
    untraced(&hub, 1, &mut a, |a| {
        ["p/f", "p/deleted", "p/renamed"].iter().for_each(|it| a.write(&process(), it, "ann"));
        a.unlink("p/gone").unwrap();
    });
    forget_marks(&hub);
    b.sync();
    b.peek("p/deleted");
    b.unlink("p/deleted").unwrap();
    b.rename(&process(), "p/renamed", "p/g").unwrap();
    b.peek("p/f");
    ["p/f", "p/gone"].iter().for_each(|it| b.write(&process(), it, "bob"));
    settle(&mut b, &mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "ann", "bob"]);
    assert_eq!([a.names("p"), b.names("p")], [["f", "g", "gone"]; 2]);
    assert_eq!((a.peek("p/gone"), hub.conflicts()), ("bob".into(), vec![]));
}

#[test]
fn h64_so_does_a_change_to_a_folder_and_only_for_so_long() {
    for is_back in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        ["p/emptied", "p/old"].iter().for_each(|it| _ = a.mkdir(it).unwrap());
        a.write(&process(), "p/emptied/f", "v1");
        sync(&mut a, &mut b);
        forget_marks(&hub);
        let backup = hub.back_up();
        untraced(&hub, 1, &mut a, |a| {
            a.mkdir("p/new").unwrap();
            a.unlink("p/emptied/f").unwrap();
            a.rmdir("p/old").unwrap();
        });
        forget_marks(&hub);
        b.sync();
        b.rmdir("p/emptied").unwrap();
        b.rename(&process(), "p/new", "p/old").unwrap();
        b.write(&process(), "p/free", "bob");
        settle(&mut b, &mut a);
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(&mut b);
        assert_eq!(hub.history("p/free"), ["bob"]);
        if is_back {
            come_back(&mut a);
            settle(&mut a, &mut b);
            assert_eq!([a.names("p"), b.names("p")], [["f", "free", "old"]; 2]);
        } else {
            hub.pass(PATIENCE);
            come_back(&mut b);
        }
        assert_eq!((b.was_told("did not take it again"), b.status().queued), (!is_back, 0));
    }
}

#[test]
fn h65_a_change_from_before_the_upgrade_passes_a_reservation_that_came_after_it() {
    for is_from_before in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        if is_from_before {
            forget_marks(&hub);
        }
        let backup = hub.back_up();
        untraced(&hub, 1, &mut a, |a| a.write(&process(), "p/f", "ann"));
        b.sync();
        reserve(&hub, &mut b, "p", DAY);
        lose(&hub, backup, [&mut a, &mut b]);
        [&mut b, &mut a].into_iter().for_each(come_back);
        settle(&mut a, &mut b);
        // Nothing proves the claim, so a hub that cannot have lost such changes does not take it.
        assert_eq!(hub.history("p/f") == ["v1", "ann"], is_from_before);
    }
}

/// Before the upgrade a file comes to `p/g`, new or by a rename, and is deleted or renamed away.
fn assert_a_new_file_waits_for_it(is_new: bool, is_deleted: bool) {
    let (hub, mut a, mut b) = pair_with_file();
    forget_marks(&hub);
    let backup = hub.back_up();
    untraced(&hub, 1, &mut a, |a| match is_new {
        true => a.write(&process(), "p/g", "ann"),
        false => a.rename(&process(), "p/f", "p/g").unwrap(),
    });
    untraced(&hub, 1, &mut a, |a| match is_deleted {
        true => a.unlink("p/g").unwrap(),
        false => a.rename(&process(), "p/g", "p/h").unwrap(),
    });
    forget_marks(&hub);
    b.sync();
    b.write(&process(), "p/g", "bob");
    settle(&mut b, &mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert_eq!(a.peek("p/g"), "bob");
    assert!(hub.conflicts().is_empty(), "a needless conflict");
}

#[test]
fn h64_a_new_file_waits_for_one_that_came_and_went_before_the_upgrade() {
    for (is_new, is_deleted) in [(true, true), (true, false), (false, true)] {
        assert_a_new_file_waits_for_it(is_new, is_deleted);
    }
}

#[test]
#[should_panic(expected = "a needless conflict")]
fn known_bug_h64_so_it_does_for_one_that_came_and_went_by_renames() {
    assert_a_new_file_waits_for_it(false, false);
}

#[test]
fn h65_a_change_from_before_the_upgrade_passes_a_reservation_after_a_second_restore() {
    let (hub, mut a, mut b) = pair_with_file();
    forget_marks(&hub);
    let backup = hub.back_up();
    untraced(&hub, 1, &mut a, |a| a.write(&process(), "p/f", "ann"));
    b.sync();
    let held = reserve(&hub, &mut b, "p", DAY);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    // This leaves a mark, so the next backup does not look like an earlier release's.
    b.write(&process(), "p/g", "bob");
    b.sync();
    assert_eq!(hub.history("p/g"), ["bob"]);
    lose(&hub, hub.back_up(), [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    hub.pass(PATIENCE * 3);
    settle(&mut a, &mut b);
    assert!(a.drive.reservations().map(|it| it.id).eq([held.id]));
    let found = (hub.history("p/f"), a.status().held);
    assert_eq!(found, (vec!["v1".into(), "ann".into()], 0), "the reservation holds the save");
}

#[test]
fn h77_a_save_that_was_queued_at_the_upgrade_does_not_wait_for_the_file_that_it_replaces() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/f.tmp", "v1");
    settle(&mut a, &mut b);
    hub.pass(DAY);
    settle(&mut a, &mut b);
    forget_marks(&hub);
    let backup = hub.back_up();
    a.peek("p/f.tmp");
    a.write(&process(), "p/f.tmp", "v2");
    settle(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    a.connect();
    for _ in 0..8 {
        let mut submissions = a.drive.poll_batch(a.now());
        // An earlier release did not note these.
        submissions.iter_mut().for_each(|it| it.attributes_seen = None);
        let ids = Vec::from_iter(submissions.iter().map(|it| it.operation.id));
        let reply = hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
        let Reply::Outcomes(outcomes) = reply else { panic!("{reply:?}") };
        let awaits = |it: &Outcome| matches!(it, Outcome::Held(rushes_ledger::Hold::Awaits(_)));
        assert!(!outcomes.iter().any(awaits), "{outcomes:?}");
        a.drive.handle_outcomes(a.now(), hub.position(), ids.into_iter().zip(outcomes));
        hub.pass(Duration::from_secs(3));
        a.drive.handle_timer(a.now());
    }
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f.tmp"), ["v1", "v2"]);
}

/// Ann goes back to `v1` with a command, which an earlier release did not remember. Bob saves over
/// that, the hub loses both, and both are back.
fn built_on_an_earlier_releases_restore() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/f", "v2");
    sync(&mut a, &mut b);
    forget_marks(&hub);
    let (backup, f) = (hub.back_up(), hub.entry("p/f"));
    let id = rushes_ledger::OpId { sequence: f.made_by.sequence + 1, ..f.made_by };
    let change = Change::Restore { file: f.id, version: 1, base: Some(f.made_by) };
    let restore = Operation { id, reservation: None, made: Time::ZERO, change };
    hub.run(Command::Submit { actor: MachineId(1).into(), submissions: vec![restore.into()] });
    untraced(&hub, 1, &mut a, |a| a.write(&process(), "p/later", "ann"));
    b.sync();
    let editor = process();
    assert_eq!(b.read(&editor, "p/f"), "v1");
    untraced(&hub, 2, &mut b, |b| b.write(&editor, "p/f", "bob"));
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut a, &mut b].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    (hub, a, b)
}

#[test]
fn h78_a_save_that_was_built_on_an_earlier_releases_restore_is_kept_in_the_end() {
    let (hub, mut a, mut b) = built_on_an_earlier_releases_restore();
    hub.pass(PATIENCE);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "v2", "side:bob"]);
    assert!(b.was_told("another order") && b.status().queued == 0);
}

#[test]
#[should_panic(expected = "it waits for what nobody remembers")]
fn known_bug_h78_it_does_not_wait_once_everyone_is_back() {
    let (_hub, _a, b) = built_on_an_earlier_releases_restore();
    assert_eq!(b.status().queued, 0, "it waits for what nobody remembers");
}

#[test]
fn h78_a_save_is_waited_for_though_a_later_id_of_its_workstation_is_back() {
    let (hub, mut a, mut b) = pair_with_file();
    forget_marks(&hub);
    let (backup, editor) = (hub.back_up(), process());
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.put(&opened, "a long export");
    untraced(&hub, 1, &mut a, |a| a.write(&process(), "p/g", "ann"));
    untraced(&hub, 1, &mut a, |a| {
        a.flush(&editor, &opened, false);
        a.release(&opened);
    });
    b.sync();
    b.read(&editor, "p/f");
    untraced(&hub, 2, &mut b, |b| b.write(&editor, "p/f", "bob"));
    lose(&hub, backup, [&mut a, &mut b]);
    a.stall_uploads_from = 10;
    [&mut a, &mut b].into_iter().for_each(come_back);
    a.stall_uploads_from = u64::MAX;
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "a long export", "bob"]);
}

#[test]
fn h66_a_mode_that_was_set_after_the_upgrade_outlasts_the_files_creation_before_it() {
    let (hub, mut a, mut b) = pair_with_file();
    forget_marks(&hub);
    let backup = hub.back_up();
    untraced(&hub, 1, &mut a, |a| a.write(&process(), "p/g", "ann"));
    forget_marks(&hub);
    // Nor did it keep traces.
    hub.0.borrow_mut().log.tables.retain(|key, _| !(key[0] == b'v' && key.len() == 26));
    b.sync();
    let private = rushes_ledger::AttributePatch { mode: Some(0o600), ..Default::default() };
    b.set("p/g", private).unwrap();
    settle(&mut b, &mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut a, &mut b].into_iter().for_each(come_back);
    assert_eq!(hub.entry("p/g").attributes.mode, 0o600);
}
