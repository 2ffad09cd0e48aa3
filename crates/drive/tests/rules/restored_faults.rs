//! B2: what is sent again does no more than it did the first time. Also the faults that remain.

use rushes_format::MachineId;
use rushes_ledger::{
    Action, Command, Fate, Hold, Operation, Outcome, Patience, Recollection, Reply, Resent,
    ReservationId, Time, Trace,
};

use crate::restored::{DAY, PATIENCE, come_back, lose, reserve, settle};
use crate::support::*;

#[test]
fn h29_a_move_that_a_reservation_refused_is_refused_again() {
    for is_holder_first in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        a.mkdir("p/d").unwrap();
        sync(&mut a, &mut b);
        b.names("p/d");
        let backup = hub.back_up();
        b.disconnect();
        reserve(&hub, &mut a, "p/d", DAY);
        b.rename(&process(), "p/f", "p/d/f").unwrap();
        come_back(&mut b);
        assert!(hub.find("p/d/f").is_none());
        let before = hub.everything();
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(if is_holder_first { &mut a } else { &mut b });
        come_back(if is_holder_first { &mut b } else { &mut a });
        assert!(hub.find("p/d/f").is_none() && !b.was_told("another order"));
        assert_eq!(hub.everything(), before);
    }
}

/// The link fails, and the command never reaches the hub.
fn ask_in_vain(station: &mut Station, change: Change) {
    station.call(|drive, now| drive.request(now, change.clone())).unwrap();
    station.divert_next_batch = true;
    station.run();
    station.disconnect();
}

/// Ann has saved `v2`, and tried in vain to go back to `v1`. The backup is from before.
fn failed_restore() -> (Hub, Station, Station, Backup) {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/f", "v2");
    sync(&mut a, &mut b);
    let (backup, f) = (hub.back_up(), hub.entry("p/f"));
    a.sync();
    ask_in_vain(&mut a, Change::Restore { file: f.id, version: 1, base: Some(f.made_by) });
    (hub, a, b, backup)
}

#[test]
fn h30_a_command_that_failed_is_not_carried_out_by_a_later_restore() {
    for restarts in [false, true] {
        let (hub, mut a, mut b, backup) = failed_restore();
        if restarts {
            a.restart();
        }
        come_back(&mut a);
        let submissions = std::mem::take(&mut a.diverted);
        hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(&mut a);
        assert_eq!(hub.history("p/f"), ["v1", "v2"]);
    }
}

#[test]
fn h30_a_command_whose_answer_alone_was_lost_is_still_remembered() {
    let (hub, mut a, mut b, backup) = failed_restore();
    let submissions = std::mem::take(&mut a.diverted);
    hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
    come_back(&mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    assert_eq!(hub.history("p/f"), ["v1", "v2", "v1"]);
}

#[test]
fn h30_a_release_that_failed_does_not_end_the_reservation_at_a_later_restore() {
    let (hub, mut a, mut b) = pair_with_file();
    let held = reserve(&hub, &mut a, "p", DAY);
    ask_in_vain(&mut a, Change::Release { reservation: held.id });
    let backup = hub.back_up();
    come_back(&mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut a, &mut b].into_iter().for_each(come_back);
    assert!(a.drive.reservations().eq([&held]) && b.drive.reservations().eq([&held]));
}

#[test]
fn h30_a_command_that_was_never_answered_does_not_pass_a_reservation() {
    let (hub, mut a, mut b, backup) = failed_restore();
    reserve(&hub, &mut b, "p/f", DAY);
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    assert_eq!(hub.history("p/f"), ["v1", "v2"]);
    assert!(a.was_told("did not take it again"));
}

#[test]
fn l2_with_no_restore_no_claim_of_lost_history_passes_or_ends_a_reservation() {
    let (hub, mut a, mut b) = pair_with_file();
    b.disconnect();
    let held = reserve(&hub, &mut a, "p/f", DAY);
    b.write(&process(), "p/f", "bob");
    b.connect();
    b.divert_next_batch = true;
    b.sync();
    let mut save = b.diverted.remove(0);
    let trace =
        Trace { time: Time::ZERO, follows: Vec::new(), was_late: false, is_out_of_order: false };
    save.resent = Some(Box::new(Resent { trace, waits_for: Patience::Nobody, refused_by: None }));
    let recall = |id| Recollection::Reservation {
        id: ReservationId(id),
        scope: held.scope,
        ancestors: held.ancestors.clone(),
        granted: Time::ZERO,
        until: held.until + DAY,
        holder: MachineId(2),
    };
    let change = Change::Recall([held.id.0 - 1, held.id.0, held.id.0 + 1].map(recall).into());
    let recall = Operation { id: (9, 9).into(), reservation: None, made: Time::ZERO, change };
    let submissions = vec![recall.into(), save];
    let reply = hub.run(Command::Submit { actor: MachineId(2).into(), submissions });
    let Reply::Outcomes(outcomes) = reply else { panic!("{reply:?}") };
    let Outcome::Decided { verdict, .. } = &outcomes[0] else { panic!("{outcomes:?}") };
    assert_eq!(*verdict, Verdict::Recalled(vec![Fate::Over; 3]));
    assert_eq!(outcomes[1], Outcome::Held(Hold::Reserved(Box::new(held))));
}

#[test]
fn b2_a_lone_replica_whose_disk_went_back_gets_its_changes_in_order() {
    let (hub, mut a, mut b) = pair_with_file();
    let disk = hub.0.borrow().log.clone();
    b.rename(&process(), "p/f", "p/approved").unwrap();
    sync(&mut b, &mut a);
    let held = reserve(&hub, &mut a, "p", DAY);
    a.write(&process(), "p/f", "draft");
    sync(&mut a, &mut b);
    let before = hub.everything();
    [&mut a, &mut b].into_iter().for_each(Station::disconnect);
    hub.0.borrow_mut().log = disk;
    [&mut b, &mut a].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert_eq!(hub.everything(), before);
    assert!(b.drive.reservations().map(|it| it.id).eq([held.id]));
}

#[test]
#[should_panic(expected = "its number was given out again")]
fn known_bug_h32_a_lone_replica_whose_disk_went_back_keeps_reservations_apart() {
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
#[should_panic(expected = "it went back a version")]
fn known_bug_h14_a_folder_that_left_the_view_does_not_go_back() {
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
#[should_panic(expected = "the deleted file is back")]
fn known_bug_h14_a_deleted_file_stays_hidden_until_its_deleter_is_back() {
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
#[should_panic(expected = "it waits for itself")]
fn known_bug_h5_a_save_whose_answer_was_lost_goes_again_after_a_restart() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.divert_next_batch = true;
    a.write(&process(), "p/f", "v2");
    a.sync();
    let submissions = std::mem::take(&mut a.diverted);
    hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
    a.run();
    assert_eq!((hub.history("p/f").len(), a.status().queued), (2, 1));
    lose(&hub, backup, [&mut a, &mut b]);
    a.restart();
    [&mut a, &mut b].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "v2"], "it waits for itself");
}

#[test]
#[should_panic(expected = "the lost version's number")]
fn known_bug_h12_a_new_version_gets_a_new_number() {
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

/// Two batches' answers can overtake each other.
#[test]
fn h5_a_marker_does_not_wait_for_a_change_that_followed_it_and_was_answered_first() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.disconnect();
    ["one", "two"].iter().for_each(|text| a.write(&process(), "p/DONE", text));
    hub.pass(DAY);
    a.connect();
    a.divert_next_batch = true;
    a.sync();
    let submissions = std::mem::take(&mut a.diverted);
    let ids = Vec::from_iter(submissions.iter().map(|it| it.operation.id));
    let reply = hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
    let Reply::Outcomes(outcomes) = reply else { panic!("{reply:?}") };
    assert_eq!(outcomes.len(), 2);
    a.drive.handle_outcomes(a.now(), hub.position(), ids.into_iter().zip(outcomes).rev());
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    assert_eq!(a.status().queued, 0);
    assert_eq!(hub.history("p/DONE"), ["one", "two"]);
}

#[test]
fn h5_a_marker_does_not_wait_for_what_followed_a_colleagues_change_to_it() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.divert_next_batch = true;
    a.write(&process(), "p/DONE", "one");
    a.sync();
    let submissions = std::mem::take(&mut a.diverted);
    let id = submissions[0].operation.id;
    let reply = hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
    let Reply::Outcomes(outcomes) = reply else { panic!("{reply:?}") };
    b.sync();
    b.rename(&process(), "p/DONE", "p/g").unwrap();
    sync(&mut b, &mut a);
    a.write(&process(), "p/g", "two");
    a.sync();
    a.drive.handle_outcomes(a.now(), hub.position(), [id].into_iter().zip(outcomes));
    sync(&mut a, &mut b);
    let before = hub.everything();
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut a, &mut b].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert_eq!((a.status().queued, b.status().queued), (0, 0));
    assert_eq!(hub.everything(), before);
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
fn h33_a_command_is_refused_while_the_hub_lacks_changes_to_its_file() {
    let (hub, mut a, mut b) = pair_with_file();
    b.disconnect();
    a.write(&process(), "p/f", "ann");
    b.write(&process(), "p/f", "bob");
    a.sync();
    come_back(&mut b);
    a.sync();
    let (backup, f) = (hub.back_up(), hub.entry("p/f"));
    let resolve =
        |keep| Change::Resolve { file: f.id, current: f.made_by, seen: vec![f.sides[0].op], keep };
    a.request(resolve(Keep::Current));
    a.write(&process(), "p/f", "later");
    sync(&mut a, &mut b);
    let before = hub.everything();
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut b);
    assert_eq!(b.peek("p/f"), "later");
    let asked = b.call(|drive, now| drive.request(now, resolve(Keep::Side(f.sides[0].op))));
    assert_eq!(asked, Err(Errno::Busy));
    come_back(&mut a);
    settle(&mut a, &mut b);
    assert_eq!(hub.everything(), before);
    let restore = Change::Restore { file: f.id, version: 1, base: Some(hub.entry("p/f").made_by) };
    assert_eq!(b.request(restore), Verdict::Committed { file: f.id });
}

#[test]
fn h5_work_that_followed_a_deletion_goes_on_once_that_is_refused() {
    let (hub, mut a, mut b) = pair();
    let mut c = third(&hub);
    a.mkdir("p/d").unwrap();
    sync(&mut a, &mut b);
    c.sync();
    c.names("p/d");
    c.disconnect();
    assert_eq!(b.names("p"), ["d"]);
    let backup = hub.back_up();
    a.rmdir("p/d").unwrap();
    sync(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    b.mkdir("p/d").unwrap();
    b.write(&process(), "p/d/new", "bob");
    c.write(&process(), "p/d/other", "cy");
    [&mut c, &mut b, &mut a].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert!(a.was_told("did not take it again"));
    assert_eq!((b.status().queued, b.names("p/d")), (0, vec!["new".into(), "other".into()]));
}
