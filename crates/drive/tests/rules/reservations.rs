use std::time::Duration;

use rushes_ledger::{Action, ReservationId};

use crate::support::*;

const HOUR: Duration = Duration::from_secs(3600);

pub fn reserve(hub: &Hub, station: &mut Station, scope: &str) -> ReservationId {
    match station.request(Change::Reserve { scope: hub.entry(scope).id, term: HOUR }) {
        Verdict::Reserved(reservation) => reservation.id,
        other => panic!("{other:?}"),
    }
}

#[test]
fn l2_l4_others_are_refused_in_and_above_a_scope() {
    let (hub, mut a, mut b) = pair_with_file();
    for folder in ["p/up", "p/up/scope", "p/up/scope/d", "p/bobs"] {
        a.mkdir(folder).unwrap();
    }
    a.write(&process(), "p/up/scope/f", "v1");
    reserve(&hub, &mut a, "p/up/scope");
    reserve(&hub, &mut b, "p/bobs");
    a.run();
    for style in Style::ALL {
        assert_eq!(b.save(&process(), "p/up/scope/f", "x", style), Err(Errno::Busy));
    }
    assert_eq!(b.mkdir("p/up/scope/e").err(), Some(Errno::Busy));
    assert_eq!(b.rmdir("p/up/scope/d"), Err(Errno::Busy));
    for (from, to) in [("p/up", "p/down"), ("p/f", "p/up/scope/g"), ("p/up/scope/f", "p/g")] {
        assert_eq!(b.rename(&process(), from, to), Err(Errno::Busy));
    }
    assert_eq!(a.rename(&process(), "p/up/scope", "p/bobs/scope"), Err(Errno::Busy));
    assert!(b.was_told("reserved by ann"));
    b.write(&process(), "p/up/beside", "x");
}

#[test]
fn l3_an_offline_save_is_held_and_then_judged_by_its_base() {
    for (ann_saves, expected) in
        [(false, &["v1", "bob", "bob 2"][..]), (true, &["v1", "ann", "side:bob", "side:bob 2"])]
    {
        let (hub, mut a, mut b) = pair_with_file();
        b.disconnect();
        b.write(&process(), "p/f", "bob");
        b.write(&process(), "p/f", "bob 2");
        b.write(&process(), "p/other", "bob");
        let reservation = reserve(&hub, &mut a, "p/f");
        b.connect();
        b.sync();
        assert_eq!((b.status().queued, b.status().held), (2, 2));
        assert!(b.drive.progress(FileId::ROOT, u64::MAX).unwrap_err().contains("reserved by ann"));
        assert_eq!(b.peek("p/f"), "bob 2");
        if ann_saves {
            a.write(&process(), "p/f", "ann");
        }
        a.request(Change::Release { reservation });
        b.run();
        assert_eq!(hub.history("p/f"), expected);
    }
}

#[test]
fn v18_a_save_is_not_called_held_by_a_reservation_whose_end_overtook_the_answer() {
    let (hub, mut a, mut b) = pair_with_file();
    b.divert_next_batch = true;
    b.write(&process(), "p/f", "bob");
    b.sync();
    let reservation = reserve(&hub, &mut a, "p/f");
    b.answer_only_first_after(|b| {
        a.request(Change::Release { reservation });
        b.run();
    });
    assert_eq!(b.drive.progress(FileId::ROOT, u64::MAX), Ok(false));
    b.sync();
    assert_eq!(hub.history("p/f"), ["v1", "bob"]);
}

#[test]
fn l5_a_save_that_outlives_its_reservation_is_a_conflict() {
    for style in Style::ALL {
        let (hub, mut a, _b) = pair_with_file();
        reserve(&hub, &mut a, "p");
        a.disconnect();
        a.restart();
        hub.pass(HOUR - Duration::from_secs(60));
        a.save(&process(), "p/f", "late", style).unwrap();
        assert!(a.was_told("reserved only until"));
        hub.pass(HOUR);
        a.connect();
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", "side:late"], "{style:?}");
    }
}

#[test]
fn l5_only_files_opened_before_the_end_was_known_conflict() {
    let (hub, mut a, _b) = pair_with_file();
    a.write(&process(), "p/g", "v1");
    let reservation = reserve(&hub, &mut a, "p");
    let editor = process();
    let opened = a.open_empty(&editor, "p/f").unwrap();
    hub.manage(Action::BreakReservation(reservation));
    a.run();
    a.put(&opened, "late");
    a.close(&editor, &opened);
    a.write(&process(), "p/g", "v2");
    assert_eq!(hub.conflicts(), ["/p/f"]);
}

#[test]
fn l6_a_release_waits_for_the_scopes_saves_and_spares_open_files() {
    let (hub, mut a, _b) = pair_with_file();
    let reservation = reserve(&hub, &mut a, "p");
    let editor = process();
    let opened = a.open_empty(&editor, "p/f").unwrap();
    a.stall_uploads_from = 0;
    a.write(&process(), "p/slow", "render");
    a.call(|drive, now| drive.request(now, Change::Release { reservation })).unwrap();
    a.sync();
    assert_eq!(a.drive.reservations().count(), 1);
    a.stall_uploads_from = u64::MAX;
    a.sync();
    assert_eq!(a.drive.reservations().count(), 0);
    a.put(&opened, "v2");
    a.close(&editor, &opened);
    a.sync();
    assert!(hub.conflicts().is_empty() && hub.find("p/slow").is_some());
}

#[test]
fn a_scope_that_moves_to_a_hidden_project_frees_its_old_place_until_it_comes_back() {
    let (hub, mut a, mut b) = pair_with_file();
    let (user, project) = (String::from("bob"), hub.entry("p").id);
    let access = Some(rushes_ledger::Access::Editor);
    hub.manage(Action::Grant { user: user.clone(), project, access });
    hub.manage(Action::SetUser { user, admin: None, all_projects: Some(false) });
    a.mkdir("hidden").unwrap();
    reserve(&hub, &mut a, "p/f");
    b.run();
    a.rename(&process(), "p/f", "hidden/f").unwrap();
    sync(&mut a, &mut b);
    assert_eq!([a.drive.reservations().count(), b.drive.reservations().count()], [1, 0]);
    b.write(&process(), "p/f", "bob");

    a.rename(&process(), "hidden/f", "p/g").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(b.open_empty(&process(), "p/g"), Err(Errno::Busy));
}

#[test]
fn a_viewer_is_refused_at_open() {
    let (hub, _a, mut b) = pair_with_file();
    let (user, project) = (String::from("bob"), hub.entry("p").id);
    hub.manage(Action::Grant {
        user: user.clone(),
        project,
        access: Some(rushes_ledger::Access::Viewer),
    });
    hub.manage(Action::SetUser { user, admin: None, all_projects: Some(false) });
    b.run();
    assert_eq!(b.peek("p/f"), "v1");
    for file in ["p/f", "p/new", "top"] {
        assert_eq!(b.open_empty(&process(), file), Err(Errno::Forbidden));
    }
    assert_eq!(b.mkdir("q").err(), Some(Errno::Forbidden));
}

#[test]
fn a_reservation_stays_with_a_name_that_is_refilled_and_not_with_the_inode() {
    let (hub, mut a, _b) = pair_with_file();
    let editor = process();
    reserve(&hub, &mut a, "p/f");
    a.rename(&editor, "p/f", "p/f.copy").unwrap();
    a.write(&editor, "p/f", "v2");
    let opened = ["p/f", "p/f.copy"].map(|file| a.open_empty(&editor, file).unwrap());
    hub.pass(2 * HOUR);
    for opened in &opened {
        a.put(opened, "late");
        a.close(&editor, opened);
    }
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "v2", "side:late"]);
    assert_eq!(hub.history("p/f.copy"), ["v1", "late"]);
}

#[test]
fn l2_a_scope_that_its_holder_deletes_and_later_makes_again_stays_reserved() {
    let (hub, mut a, mut b) = pair_with_file();
    reserve(&hub, &mut a, "p/f");
    a.unlink("p/f").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(b.open_empty(&process(), "p/f"), Err(Errno::Busy));
    assert_eq!(b.mkdir("p/f").err(), Some(Errno::Busy));
    a.write(&process(), "p/f", "again");
    sync(&mut a, &mut b);
    assert_eq!(b.open_empty(&process(), "p/f"), Err(Errno::Busy));
}

/// Ann has saved the new file `p/new` twice under a reservation that ended before she was back.
fn created_late(style: Style) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    let editor = process();
    a.names("p");
    reserve(&hub, &mut a, "p");
    a.disconnect();
    for content in ["early", "late"] {
        a.save(&editor, "p/new", content, style).unwrap();
    }
    hub.pass(2 * HOUR);
    a.connect();
    sync(&mut a, &mut b);
    (hub, a, b)
}

#[test]
fn l5_a_file_created_too_late_is_a_conflict_and_no_version() {
    for style in Style::ALL {
        let (hub, mut a, mut b) = created_late(style);
        assert_eq!(hub.history("p/new"), ["side:early", "side:late"], "{style:?}");
        assert_eq!(hub.conflicts(), ["/p/new"], "{style:?}");
        for station in [&mut a, &mut b] {
            assert_eq!(station.stat("p/new").err(), Some(Errno::NotFound));
            assert_eq!(station.sides("p"), ["late"]);
            assert_eq!(station.save(&process(), "p/new", "x", style), Err(Errno::Busy));
        }
    }
}

#[test]
fn l5_resolving_a_late_creation_makes_the_file_or_frees_its_name() {
    for keeps_it in [false, true] {
        let (hub, mut a, mut b) = created_late(Style::Truncate);
        let entry = hub.entry("p/new");
        let (file, current, side) = (entry.id, entry.made_by, entry.sides[0].op);
        let keep = if keeps_it { Keep::Side(side) } else { Keep::Current };
        b.request(Change::Resolve { file, current, seen: vec![side], keep });
        a.run();
        assert_eq!(hub.history("p/new")[2], if keeps_it { "late" } else { "deleted" });
        assert_eq!(a.names("p").len(), usize::from(keeps_it));
        a.write(&process(), "p/new", "next");
        assert!(hub.conflicts().is_empty());
    }
}

#[test]
fn l5_a_later_reservation_does_not_cover_a_temporary_file_written_under_an_ended_one() {
    let (hub, mut a, _b) = pair_with_file();
    let editor = process();
    reserve(&hub, &mut a, "p");
    a.is_lagging = true;
    hub.pass(2 * HOUR);
    a.write(&editor, "p/f.tmp", "late");
    let again = Change::Reserve { scope: hub.entry("p").id, term: HOUR };
    a.call(|drive, now| drive.request(now, again.clone())).unwrap();
    a.run();
    a.rename(&editor, "p/f.tmp", "p/f").unwrap();
    a.run();
    assert_eq!(hub.history("p/f"), ["v1", "side:late"]);
}

#[test]
fn l5_a_writer_that_joins_a_draft_from_outside_the_scope_is_under_the_reservation() {
    let (hub, mut a, _b) = pair_with_file();
    let reservation = reserve(&hub, &mut a, "p/f");
    let editor = process();
    let temporary = a.open_empty(&editor, "p/f.tmp").unwrap();
    a.put(&temporary, "v2");
    a.flush(&editor, &temporary, false);
    a.rename(&editor, "p/f.tmp", "p/f").unwrap();
    let opened = a.open(&editor, "p/f", OpenFlags { append: true, truncate: false }).unwrap();
    a.release(&temporary);
    a.run();
    hub.manage(Action::BreakReservation(reservation));
    a.run();
    a.put(&opened, "late");
    a.close(&editor, &opened);
    a.sync();
    assert_eq!(hub.history("p/f"), ["v1", "v2", "side:late"]);
}

#[test]
fn w50_a_scope_follows_a_rename_over_another_file() {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/g", "other");
    a.sync();
    reserve(&hub, &mut a, "p/f");
    a.rename(&process(), "p/f", "p/g").unwrap();
    sync(&mut a, &mut b);
    assert_eq!(b.save(&process(), "p/g", "bob", Style::Truncate), Err(Errno::Busy));
    b.write(&process(), "p/f", "bob");
}

#[test]
fn w50_a_scope_does_not_follow_a_backup_or_enter_another_scope() {
    for to in ["p/f.bak", "p/g"] {
        let (hub, mut a, mut b) = pair_with_file();
        a.write(&process(), to, "other");
        a.write(&process(), "p/g", "other");
        a.sync();
        reserve(&hub, &mut a, "p/f");
        reserve(&hub, &mut a, "p/g");
        a.rename(&process(), "p/f", to).unwrap();
        sync(&mut a, &mut b);
        for file in ["p/f", "p/g"] {
            assert_eq!(b.save(&process(), file, "bob", Style::Truncate), Err(Errno::Busy));
        }
    }
}

#[test]
fn w53_an_extension_does_not_wait_for_an_upload() {
    for is_deleted_first in [false, true] {
        let (hub, mut a, _b) = pair_with_file();
        let reservation = reserve(&hub, &mut a, "p/f");
        if is_deleted_first {
            a.unlink("p/f").unwrap();
            a.sync();
        }
        a.stall_uploads_from = 10;
        a.write(&process(), "p/f", "a long render");
        let node = a.stat("p/f").unwrap().node;
        let scope = a.drive.own_scope_at(a.drive.file_id(node).unwrap()).unwrap();
        let verdict = a.request(Change::Reserve { scope, term: 3 * HOUR });
        assert!(matches!(verdict, Verdict::Reserved(it) if it.id == reservation));
        hub.pass(2 * HOUR);
        a.stall_uploads_from = u64::MAX;
        a.sync();
        assert_eq!(hub.history("p/f").last().unwrap(), "a long render");
    }
}

#[test]
fn h41_an_absent_holders_lost_reservation_is_not_granted_again_until_it_knows() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    let reserve = Change::Reserve { scope: hub.entry("p").id, term: Duration::from_secs(3600) };
    let Verdict::Reserved(held) = a.request(reserve.clone()) else { panic!("it is free") };
    [&mut a, &mut b].into_iter().for_each(|it| it.disconnect());
    hub.restore_and_wait_for_reports(backup);
    b.connect();
    let report = |a: &Station, b: &Station| {
        let machines = [1, 2].map(rushes_format::MachineId);
        let reports = machines.into_iter().zip([a, b].map(|it| it.drive.position()));
        hub.manage(rushes_ledger::Action::NoteReports(reports.collect()));
    };
    report(&a, &b);
    assert!(a.drive.reservations().any(|it| it.id == held.id));
    let Verdict::Refused(refusal) = b.request(reserve.clone()) else { panic!("it is held twice") };
    assert!(refusal.to_string().contains("allow-reservations"), "{refusal}");

    a.connect();
    report(&a, &b);
    assert!(a.drive.reservations().next().is_none() && a.was_told("reservation"));
    assert!(matches!(b.request(reserve), Verdict::Reserved(_)));
}

#[test]
fn a30_a_request_that_was_given_up_changes_nothing_after_a_later_one() {
    for (is_release, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (hub, mut a, mut b) = pair_with_file();
        let (reservation, scope) = (reserve(&hub, &mut a, "p"), hub.entry("p").id);
        let mut changes = [Change::Reserve { scope, term: HOUR }, Change::Release { reservation }];
        changes.rotate_left(is_release.into());
        let [late, last] = changes;
        a.divert_next_batch = true;
        a.call(|drive, now| drive.request(now, late.clone())).unwrap();
        a.run();
        let submissions = std::mem::take(&mut a.diverted);
        a.disconnect();
        if restarts {
            a.restart();
        }
        a.connect();
        a.request(last);
        let actor = hub.entry("p").author.machine.into();
        hub.run(rushes_ledger::Command::Submit { actor, submissions });
        let rivals = b.request(Change::Reserve { scope, term: HOUR });
        assert_eq!(matches!(rivals, Verdict::Refused(_)), is_release, "{late:?}, {restarts}");
    }
}
