//! B2: what is sent again does no more than it did the first time.

mod commands;
mod earlier;
mod reservations;
mod retimed;
mod seen;

use rushes_format::MachineId;
use rushes_ledger::{
    Action, Command, Fate, Hold, Operation, Outcome, Patience, Recollection, Reply, Resent,
    ReservationId, Time, Trace,
};

use crate::restored::{DAY, PATIENCE, come_back, lose, reserve, settle};
use crate::support::*;

/// Ann's diverted batch reaches the hub after all, and she hears no answer.
fn arrive(hub: &Hub, ann: &mut Station) {
    let submissions = std::mem::take(&mut ann.diverted);
    hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
}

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

#[test]
fn h67_a_folder_that_was_made_after_a_refused_move_stays_apart() {
    for (is_reserved, is_ann_first) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let (hub, mut a, mut b) = pair();
        a.mkdir("p/d").unwrap();
        sync(&mut a, &mut b);
        b.names("p/d");
        let backup = hub.back_up();
        b.disconnect();
        a.mkdir("p/e").unwrap();
        a.sync();
        if is_reserved {
            a.rmdir("p/e").unwrap();
            a.mkdir("p/d/s").unwrap();
            a.sync();
            reserve(&hub, &mut a, "p/d/s", DAY);
        }
        b.rename(&process(), "p/d", "p/e").unwrap();
        b.mkdir("p/d").unwrap();
        b.write(&process(), "p/d/new", "bob");
        come_back(&mut b);
        assert!(hub.find("p/d (bob)/new").is_some());
        let before = hub.everything();
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(if is_ann_first { &mut a } else { &mut b });
        come_back(if is_ann_first { &mut b } else { &mut a });
        settle(&mut a, &mut b);
        assert!(hub.everything() == before, "{is_reserved} {is_ann_first}");
    }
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
    let trace = Trace { time: Time::ZERO, ..Trace::unanswered(Vec::new()) };
    save.resent = Some(Box::new(Resent {
        trace,
        waits_for: Patience::Nobody,
        refused_by: None,
        restores: None,
    }));
    let recall = |id| Recollection::Reservation {
        id: ReservationId(id),
        scope: held.scope,
        ancestors: held.ancestors.clone(),
        granted: Time::ZERO,
        until: held.until + DAY,
        holder: MachineId(2),
        seal: None,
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
fn h5_a_save_whose_answer_was_lost_goes_again_after_a_restart() {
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

#[test]
fn h35_a_new_deletion_beside_a_lost_one_raises_no_alarm() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.write(&process(), "p/g", "bob");
    sync(&mut b, &mut a);
    a.unlink("p/g").unwrap();
    sync(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    a.unlink("p/f").unwrap();
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "deleted"]);
    come_back(&mut b);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/g"), ["bob", "deleted"]);
    assert!(!a.was_told("another order"));
}

#[test]
fn h39_a_marker_stays_behind_a_frame_that_was_overtaken_at_an_earlier_restore() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.disconnect();
    ["p/f.exr", "p/DONE"].iter().for_each(|name| a.write(&process(), name, "ann"));
    a.sync();
    b.write(&process(), "p/f.exr", "bob");
    lose(&hub, backup.clone(), [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    assert!(hub.find("p/f.exr").is_none() && hub.find("p/DONE").is_none());
    come_back(&mut b);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/DONE"), ["ann"]);
}

#[test]
fn h55_a_file_from_the_trash_gets_its_spare_name_again_in_a_folder_that_was_made_anew() {
    for (depth, is_taken) in [(1, true), (2, true), (2, false)] {
        let (hub, mut a, mut b) = pair();
        let folders = &["p/d", "p/d/e"][..depth];
        let name = format!("{}/f", folders[depth - 1]);
        folders.iter().for_each(|it| drop(a.mkdir(it).unwrap()));
        a.write(&process(), &name, "old");
        a.sync();
        let (backup, file) = (hub.back_up(), hub.entry(&name).id);
        a.unlink(&name).unwrap();
        folders.iter().rev().for_each(|it| a.rmdir(it).unwrap());
        sync(&mut a, &mut b);
        folders.iter().for_each(|it| drop(b.mkdir(it).unwrap()));
        if is_taken {
            b.write(&process(), &name, "new");
        }
        sync(&mut b, &mut a);
        a.request(Change::Restore { file, version: 1, base: None });
        let before = hub.everything();
        lose(&hub, backup, [&mut a, &mut b]);
        b.stall_uploads_from = 0;
        [&mut a, &mut b].into_iter().for_each(come_back);
        settle(&mut a, &mut b);
        b.stall_uploads_from = u64::MAX;
        settle(&mut a, &mut b);
        assert!(hub.everything() == before, "{depth} {is_taken}");
    }
}

#[test]
fn h55_a_late_save_keeps_its_place_among_the_changes_to_the_file_that_had_left_its_name() {
    for is_saver_last in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let (mut c, editor) = (third(&hub), process());
        b.read(&editor, "p/f");
        let backup = hub.back_up();
        b.disconnect();
        b.write(&editor, "p/f", "bob");
        a.rename(&process(), "p/f", "p/g").unwrap();
        sync(&mut a, &mut c);
        c.unlink("p/g").unwrap();
        c.sync();
        come_back(&mut b);
        let (file, version) = (hub.entry("p/g").id, 1);
        c.request(Change::Restore { file, version, base: None });
        let before = hub.everything();
        c.disconnect();
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(&mut a);
        come_back(if is_saver_last { &mut c } else { &mut b });
        come_back(if is_saver_last { &mut b } else { &mut c });
        settle(&mut b, &mut c);
        assert!(hub.everything() == before, "{is_saver_last}");
    }
}

#[test]
fn h58_a_late_save_in_a_folder_that_was_made_anew_goes_with_its_later_move() {
    for (depth, moved) in [(1, "p/d"), (2, "p/d"), (2, "p/d/e")] {
        let (hub, mut a, mut b) = pair();
        let folders = &["p/d", "p/d/e"][..depth];
        folders.iter().for_each(|it| drop(a.mkdir(it).unwrap()));
        sync(&mut a, &mut b);
        b.names(folders[depth - 1]);
        let backup = hub.back_up();
        b.disconnect();
        folders.iter().rev().for_each(|it| a.rmdir(it).unwrap());
        a.sync();
        folders.iter().for_each(|it| drop(a.mkdir(it).unwrap()));
        a.sync();
        b.write(&process(), &format!("{}/f", folders[depth - 1]), "bob");
        come_back(&mut b);
        a.sync();
        a.rename(&process(), moved, "p/z").unwrap();
        sync(&mut a, &mut b);
        let before = hub.everything();
        lose(&hub, backup, [&mut a, &mut b]);
        [&mut a, &mut b].into_iter().for_each(come_back);
        settle(&mut a, &mut b);
        assert!(hub.everything() == before, "{depth} {moved}");
        assert!(!a.was_told("another order") && !b.was_told("another order"));
    }
}

/// Two restores can decide two changes in both orders, and a crash can lose one of the new traces.
#[test]
fn h56_changes_whose_traces_follow_each_other_go_once_the_wait_is_over() {
    let (hub, mut a, mut b) = pair();
    let backup = hub.back_up();
    a.names("p");
    a.disconnect();
    ["p/f", "p/g"].iter().for_each(|it| a.write(&process(), it, "ann"));
    a.divert_next_batch = true;
    come_back(&mut a);
    let submissions = std::mem::take(&mut a.diverted);
    let ids = Vec::from_iter(submissions.iter().map(|it| it.operation.id));
    let reply = hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
    let Reply::Outcomes(mut outcomes) = reply else { panic!("{reply:?}") };
    for (outcome, &op) in outcomes.iter_mut().zip(ids.iter().rev()) {
        let Outcome::Decided { trace: Some(trace), .. } = outcome else { panic!("{outcome:?}") };
        trace.follows.push((MachineId(1), op).into());
    }
    a.drive.handle_outcomes(a.now(), hub.position(), ids.into_iter().zip(outcomes));
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    assert!(a.drive.next_timer().is_some());
    hub.pass(PATIENCE);
    (0..3).for_each(|_| a.sync());
    assert_eq!(a.status().queued, 0, "they wait for each other");
    assert_eq!([hub.history("p/f"), hub.history("p/g")], [["ann"]; 2]);
}

#[test]
fn h56_a_marker_does_not_wait_for_an_earlier_save_that_has_since_followed_it() {
    let (hub, mut a, mut b) = pair();
    let backup = hub.back_up();
    for name in ["p/f", "p/DONE"] {
        a.write(&process(), name, "ann");
        a.sync();
    }
    let marker = hub.entry("p/DONE").made_by;
    lose(&hub, backup.clone(), [&mut a, &mut b]);
    a.stall_uploads_from = 0;
    come_back(&mut a);
    a.stall_uploads_from = u64::MAX;
    a.run();
    hub.pass(std::time::Duration::from_millis(100));
    a.divert_next_batch = true;
    a.run();
    let submissions = std::mem::take(&mut a.diverted);
    let ids = Vec::from_iter(submissions.iter().map(|it| it.operation.id));
    assert_eq!(ids[1..], [marker]);
    let reply = hub.run(Command::Submit { actor: MachineId(1).into(), submissions });
    let Reply::Outcomes(mut outcomes) = reply else { panic!("{reply:?}") };
    let Outcome::Decided { trace: Some(trace), .. } = &mut outcomes[0] else { panic!() };
    trace.time = hub.time();
    trace.follows.push((MachineId(1), marker).into());
    a.drive.handle_outcomes(a.now(), hub.position(), ids.into_iter().zip(outcomes));
    assert_eq!(a.status().queued, 0);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    assert_eq!(a.status().queued, 0, "they wait for each other");
}
