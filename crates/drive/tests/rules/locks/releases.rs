//! Each release of a lock belongs to one grant, and waits for just what it must.

use std::time::Duration;

use rushes_ledger::{Access, Action, Answer, Query};

use crate::rendering::set_aside;
use crate::support::*;

fn lock(station: &mut Station, file: &str) -> Result<NodeId, Errno> {
    let Stat { node, saved, .. } = station.stat(file).unwrap();
    let seen = Locker::Version(saved.unwrap().version);
    station.call(|drive, now| drive.lock(now, node, seen, LockMode::Exclusive)).map(|()| node)
}

fn unlock(station: &mut Station, node: NodeId) {
    station.drive.unlock(station.now(), node);
    station.run();
}

/// As [`pair_with_file`], with the empty `p/guard` beside it.
fn pair_with_guard() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    a.write(&process(), "p/guard", "");
    sync(&mut a, &mut b);
    (hub, a, b)
}

#[test]
fn l9_a_release_that_waits_for_saves_does_not_end_the_next_grant() {
    let (_hub, mut a, mut b) = pair_with_guard();
    let guard = lock(&mut a, "p/guard").unwrap();
    a.stall_uploads_from = 0;
    a.write(&process(), "p/f", "v2");
    unlock(&mut a, guard);
    // As `flock 9 9>guard` does.
    a.open_empty(&process(), "p/guard").unwrap();
    lock(&mut a, "p/guard").unwrap();
    a.stall_uploads_from = u64::MAX;
    sync(&mut a, &mut b);
    assert_eq!(lock(&mut b, "p/guard"), Err(Errno::Locked));
    unlock(&mut a, guard);
    assert!(lock(&mut b, "p/guard").is_ok());
}

#[test]
fn l9_a_release_that_arrives_after_its_workstations_restart_ends_no_later_grant() {
    let (hub, mut a, mut b) = pair_with_guard();
    let guard = lock(&mut a, "p/guard").unwrap();
    a.divert_next_batch = true;
    unlock(&mut a, guard);
    let (actor, submissions) = (rushes_format::MachineId(1).into(), a.diverted.clone());
    a.restart();
    lock(&mut a, "p/guard").unwrap();
    hub.run(rushes_ledger::Command::Submit { actor, submissions });
    assert_eq!(lock(&mut b, "p/guard"), Err(Errno::Locked));
}

#[test]
fn l9_a_release_waits_for_a_held_save_only_if_that_was_made_under_the_lock() {
    for is_under_locks in [false, true] {
        let (hub, mut a, mut b) = pair_with_guard();
        let editor = process();
        let opened = a.open_empty(&editor, "p/f").unwrap();
        let (scope, term) = (hub.entry("p/f").id, Duration::from_secs(3600));
        b.request(Change::Reserve { scope, term });
        let save = |a: &mut Station| {
            a.put(&opened, "held");
            a.close(&editor, &opened);
            a.run();
        };
        if !is_under_locks {
            save(&mut a);
        }
        let guard = lock(&mut a, "p/guard").unwrap();
        a.write(&process(), "p/bin.lck", "ann");
        a.mkdir("p/job.lock").unwrap();
        if is_under_locks {
            save(&mut a);
        }
        a.write(&process(), "p/count", "1");
        unlock(&mut a, guard);
        a.unlink("p/bin.lck").unwrap();
        a.rmdir("p/job.lock").unwrap();
        sync(&mut a, &mut b);
        assert_eq!(lock(&mut b, "p/guard").is_err(), is_under_locks);
        assert_eq!(["p/bin.lck", "p/job.lock"].map(|it| b.stat(it).is_ok()), [is_under_locks; 2]);
        assert_eq!(b.peek("p/count"), "1");
    }
}

#[test]
fn l9_a_lock_ends_when_its_holder_may_no_longer_have_it() {
    for access in [None, Some(Access::Viewer)] {
        let (hub, mut a, mut b) = pair_with_file();
        lock(&mut b, "p/f").unwrap();
        hub.manage(Action::Grant { user: "bob".into(), project: hub.entry("p").id, access });
        hub.manage(Action::SetUser { user: "bob".into(), admin: None, all_projects: Some(false) });
        hub.pass(Duration::from_secs(6));
        b.run();
        assert!(lock(&mut a, "p/f").is_ok());
        assert!(b.was_told("no longer locked"));
    }
}

#[test]
fn w14_removing_an_old_or_a_colleagues_lock_passes_the_held_saves_that_were_not_made_under_it() {
    for (is_own, is_under_lock) in [(true, false), (true, true), (false, false)] {
        let (hub, mut a, mut b) = pair_with_file();
        let editor = process();
        let opened = a.open_empty(&editor, "p/f").unwrap();
        let (scope, term) = (hub.entry("p/f").id, Duration::from_secs(3600));
        b.request(Change::Reserve { scope, term });
        if !is_under_lock {
            a.put(&opened, "held");
            a.close(&editor, &opened);
        }
        a.run();
        let maker = if is_own { &mut a } else { &mut b };
        maker.write(&process(), "p/bin.lck", "taken");
        maker.mkdir("p/job.lock").unwrap();
        maker.sync();
        if is_under_lock {
            a.put(&opened, "held");
            a.close(&editor, &opened);
        }
        a.restart();
        a.sync();
        a.unlink("p/bin.lck").unwrap();
        a.rmdir("p/job.lock").unwrap();
        sync(&mut a, &mut b);
        let are_left = ["p/bin.lck", "p/job.lock"].map(|it| b.stat(it).is_ok());
        assert_eq!(are_left, [is_under_lock; 2], "{is_own} {is_under_lock}");
    }
}

/// An empty file may also be a marker, whose removal has an order of its own.
#[test]
fn w14_removing_an_empty_lock_passes_a_save_that_was_held_before() {
    for is_seen in [false, true] {
        let (hub, mut a, mut b) = pair_with_guard();
        let editor = process();
        let opened = a.open_empty(&editor, "p/f").unwrap();
        b.request(Change::Reserve { scope: hub.entry("p/f").id, term: Duration::from_secs(3600) });
        a.put(&opened, "held");
        a.close(&editor, &opened);
        a.run();
        let guard = lock(&mut a, "p/guard").unwrap();
        unlock(&mut a, guard);
        a.write(&process(), "p/bin.lck", "");
        if is_seen {
            sync(&mut a, &mut b);
            assert!(b.stat("p/bin.lck").is_ok());
        }
        a.unlink("p/bin.lck").unwrap();
        // No time passes, so the removal has waited for no refill either.
        a.run();
        b.run();
        assert_eq!(b.names("p"), ["f", "guard"], "{is_seen}");
        assert!(lock(&mut b, "p/guard").is_ok());
        assert_ne!(b.peek("p/f"), "held");
    }
}

#[test]
fn w14_a_save_made_after_a_restart_is_still_made_under_an_earlier_lock() {
    let (hub, mut a, mut b) = pair_with_file();
    (0..5).for_each(|_| a.write(&process(), "p/earlier", "v1"));
    a.write(&process(), "p/bin.lck", "ann");
    a.sync();
    a.restart();
    let editor = process();
    let opened = a.open_empty(&editor, "p/f").unwrap();
    b.request(Change::Reserve { scope: hub.entry("p/f").id, term: Duration::from_secs(3600) });
    a.put(&opened, "held");
    a.close(&editor, &opened);
    a.restart();
    a.unlink("p/bin.lck").unwrap();
    sync(&mut a, &mut b);
    assert!(b.stat("p/bin.lck").is_ok());
}

#[test]
fn w9_a_refused_save_that_is_named_like_a_journal_outlasts_a_restart() {
    let (_hub, mut a, _b) = pair();
    a.divert_next_batch = true;
    a.write(&process(), "p/2026.travel-wal", "work");
    if let Change::Put(put) = &mut a.diverted[0].operation.change {
        put.content = rushes_ledger::Content::Folder;
    }
    a.answer_only_first();
    let kept = a.names("p");
    assert!(kept[0].contains("(refused"));
    a.restart();
    assert_eq!((a.names("p"), a.drive.saves_kept_here().len()), (kept, 1));
}

#[test]
fn w44_a_locks_name_is_emptied_only_after_its_saves_however_that_is_done() {
    for (name, to) in [
        ("p/d.lock", Some("p/d.gone")),
        ("p/f.lock", Some("p/f.lock.old")),
        ("p/f.lock", Some("p/gone")),
        ("p/guard", Some("p/gone")),
        ("p/guard", Some("p/guard.old")),
        ("p/guard", None),
    ] {
        let (_hub, mut a, mut b) = pair_with_guard();
        let guard = (name == "p/guard").then(|| lock(&mut a, name).unwrap());
        match name {
            "p/d.lock" => drop(a.mkdir(name).unwrap()),
            "p/f.lock" => a.write(&process(), name, ""),
            _ => {}
        }
        sync(&mut a, &mut b);
        a.stall_uploads_from = 1;
        // Its release is still to come, so it has not even been queued.
        let editor = process();
        let opened = a.open_empty(&editor, "p/f").unwrap();
        a.put(&opened, "v2");
        a.flush(&editor, &opened, false);
        match to {
            Some(to) => a.rename(&process(), name, to).unwrap(),
            None => a.unlink(name).unwrap(),
        }
        guard.inspect(|it| unlock(&mut a, *it));
        sync(&mut a, &mut b);
        assert!(b.stat(name).is_ok(), "{name} is free too soon: {to:?}");
        a.stall_uploads_from = u64::MAX;
        sync(&mut a, &mut b);
        assert!(b.stat(name).is_err(), "{name} is never free: {to:?}");
        assert_eq!(b.peek("p/f"), "v2");
    }
}

#[test]
fn w44_renaming_a_locks_name_waits_for_no_held_save_that_was_not_made_under_it() {
    for maker in ["colleague", "colleague after us", "colleague, and we edit", "us, later"] {
        let (hub, mut a, mut b) = pair_with_file();
        if maker == "colleague after us" {
            a.write(&process(), "p/yarn.lock", "first");
            a.unlink("p/yarn.lock").unwrap();
            sync(&mut a, &mut b);
        }
        if maker != "us, later" {
            b.write(&process(), "p/yarn.lock", "pins");
        }
        sync(&mut b, &mut a);
        if maker == "colleague, and we edit" {
            a.write(&process(), "p/yarn.lock", "more pins");
            a.sync();
        }
        a.names("p");
        a.disconnect();
        a.write(&process(), "p/f", "held");
        b.request(Change::Reserve { scope: hub.entry("p/f").id, term: Duration::from_secs(3600) });
        a.connect();
        a.sync();
        if maker == "us, later" {
            a.write(&process(), "p/yarn.lock", "pins");
        }
        a.rename(&process(), "p/yarn.lock", "p/kept").unwrap();
        sync(&mut a, &mut b);
        assert_eq!(b.names("p"), ["f", "kept"], "{maker}");
    }
}

#[test]
fn w44_a_lock_that_is_renamed_away_waits_for_a_save_held_under_it() {
    for name in ["p/bin.lck", "p/job.lock", "p/moved.lock"] {
        let (hub, mut a, mut b) = pair_with_file();
        a.write(&process(), "p/bin.lck", "ann");
        a.mkdir("p/job.lock").unwrap();
        a.write(&process(), "p/own", "ann");
        sync(&mut a, &mut b);
        a.rename(&process(), "p/own", "p/moved.lock").unwrap();
        sync(&mut a, &mut b);
        let editor = process();
        let opened = a.open_empty(&editor, "p/f").unwrap();
        let (scope, term) = (hub.entry("p/f").id, Duration::from_secs(3600));
        b.request(Change::Reserve { scope, term });
        a.put(&opened, "held");
        a.close(&editor, &opened);
        a.rename(&process(), name, "p/gone").unwrap();
        sync(&mut a, &mut b);
        assert!(b.stat(name).is_ok(), "{name} passed on");
        hub.pass(term);
        (0..3).for_each(|_| sync(&mut a, &mut b));
        assert!(b.stat(name).is_err());
        assert_eq!(b.peek("p/f"), "held");
    }
}

/// Ann locks and saves without a pause, while Bob asks for the lock. Before each lock she waits for
/// her release as `Workstation::offer_lock` does for a call that must not block: under three seconds.
fn lets_a_colleague_in(seconds_to_commit: u32) -> bool {
    let (hub, mut a, mut b) = pair_with_guard();
    let guard = lock(&mut a, "p/guard").unwrap();
    for round in 0..10 {
        a.stall_uploads_from = 0;
        a.write(&process(), "p/f", &round.to_string());
        hub.pass(Duration::from_secs(1));
        unlock(&mut a, guard);
        assert_eq!(lock(&mut b, "p/guard"), Err(Errno::Locked));
        let file = a.drive.lock_to_offer(a.now(), guard).unwrap();
        let wanted = hub.query(rushes_format::MachineId(1), Query::WantedLock(file));
        assert_eq!(wanted, Ok(Answer::Lock(Some(LockMode::Exclusive))));
        for second in 1..=seconds_to_commit {
            hub.pass(Duration::from_secs(1));
            if second == seconds_to_commit {
                a.stall_uploads_from = u64::MAX;
            }
            a.run();
            if lock(&mut b, "p/guard").is_ok() {
                return true;
            }
            if second == 2 {
                a.drive.begin_turn(a.now(), file);
                lock(&mut a, "p/guard").unwrap();
            }
        }
        assert_eq!(hub.history("p/f").pop(), Some(round.to_string()));
    }
    false
}

#[test]
fn w62_a_busy_workstation_lets_a_waiting_colleague_in() {
    assert!(lets_a_colleague_in(1));
}

#[test]
#[should_panic(expected = "Bob is still waiting")]
fn known_bug_w62_so_it_does_if_its_saves_are_slow_to_commit() {
    assert!(lets_a_colleague_in(3), "Bob is still waiting");
}

#[test]
fn o114_a_lock_does_not_pass_on_until_a_save_that_was_set_aside_is_made_again() {
    for file in ["p/f", "p/elsewhere/f"] {
        let (_hub, mut a, mut b) = pair_with_guard();
        a.mkdir("p/elsewhere").unwrap();
        let guard = lock(&mut a, "p/guard").unwrap();
        a.stall_uploads_from = 10;
        a.write(&process(), file, "v2, which is damaged");
        set_aside(&mut a, file);
        unlock(&mut a, guard);
        sync(&mut a, &mut b);
        assert_eq!(lock(&mut b, "p/guard"), Err(Errno::Locked));
        let [waiting] = &a.status().changes[..] else { panic!("only the release waits") };
        assert_eq!((waiting.action, &waiting.path), ("unlock", &path("p/guard")));
        assert!(matches!(&waiting.state, QueuedState::Held(why) if why.contains("f (damaged, ")));

        let guard = lock(&mut a, "p/guard").unwrap();
        let editor = process();
        if a.stat(file).is_ok() {
            a.read(&editor, file);
        }
        a.write(&editor, file, "v2");
        unlock(&mut a, guard);
        sync(&mut a, &mut b);
        lock(&mut b, "p/guard").unwrap();
        assert_eq!(b.peek(file), "v2");
    }
}

#[test]
fn o114_a_lock_file_stays_until_the_kept_file_is_deleted_and_a_later_lock_elsewhere_is_free() {
    let (_hub, mut a, mut b) = pair_with_file();
    a.mkdir("p/other").unwrap();
    a.write(&process(), "p/f.lck", "");
    a.stall_uploads_from = 10;
    a.write(&process(), "p/f", "v2, which is damaged");
    set_aside(&mut a, "p/f");
    a.write(&process(), "p/other/g.lck", "");
    ["p/f.lck", "p/other/g.lck"].into_iter().for_each(|it| a.unlink(it).unwrap());
    a.restart();
    sync(&mut a, &mut b);
    assert_eq!(["p/f.lck", "p/other/g.lck"].map(|it| b.stat(it).is_ok()), [true, false]);
    let kept = a.names("p").into_iter().find(|it| it.contains("(damaged, ")).unwrap();
    a.unlink(&format!("p/{kept}")).unwrap();
    sync(&mut a, &mut b);
    assert!(b.stat("p/f.lck").is_err());
}

/// What Bob reads once he has the lock under which Ann made a save that is now held.
fn next_holder_reads(is_locked_offline: bool) -> Option<String> {
    let (hub, mut a, mut b) = pair_with_guard();
    let early = (!is_locked_offline).then(|| lock(&mut a, "p/guard").unwrap());
    a.disconnect();
    b.request(Change::Reserve { scope: hub.entry("p/f").id, term: Duration::from_secs(3600) });
    let guard = early.unwrap_or_else(|| lock(&mut a, "p/guard").unwrap());
    a.write(&process(), "p/f", "held");
    a.connect();
    for _ in 0..3 {
        hub.pass(Duration::from_secs(3));
        sync(&mut a, &mut b);
    }
    assert_eq!((a.status().held, lock(&mut b, "p/guard")), (1, Err(Errno::Locked)));
    unlock(&mut a, guard);
    sync(&mut a, &mut b);
    lock(&mut b, "p/guard").ok().map(|_| b.peek("p/f"))
}

#[test]
fn w81_a_lock_that_was_taken_offline_waits_for_a_save_held_under_it() {
    assert_eq!(next_holder_reads(false), None);
    assert_ne!(
        next_holder_reads(true).unwrap_or_default(),
        "v1",
        "the next holder finds the old version"
    );
}

#[test]
fn a_grant_that_waited_for_the_bucket_until_it_lapsed_makes_no_second_holder() {
    let (hub, mut a, mut b) = pair_with_file();
    let Stat { node, saved, .. } = a.stat("p/f").unwrap();
    a.divert_next_batch = true;
    let seen = Locker::Version(saved.unwrap().version);
    a.drive.lock(a.now(), node, seen, LockMode::Exclusive).unwrap_err();
    a.run();
    let actor = rushes_format::MachineId(1).into();
    hub.run(rushes_ledger::Command::Submit { actor, submissions: a.diverted.clone() });
    hub.pass(rushes_ledger::limits::LOCK_LEASE * 2);
    lock(&mut b, "p/f").unwrap();
    a.answer_only_first();
    assert_eq!(lock(&mut a, "p/f"), Err(Errno::Locked));
}
