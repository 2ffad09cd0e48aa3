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
