//! Commands whose answers were lost, and commands on files whose changes are not back.

use std::collections::BTreeMap;

use rushes_ledger::{Actor, Version};

use super::*;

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
        arrive(&hub, &mut a);
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(&mut a);
        assert_eq!(hub.history("p/f"), ["v1", "v2"]);
    }
}

#[test]
fn h30_a_command_whose_answer_alone_was_lost_is_still_remembered() {
    let (hub, mut a, mut b, backup) = failed_restore();
    arrive(&hub, &mut a);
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
    arrive(&hub, &mut a);
    b.sync();
    reserve(&hub, &mut b, "p/f", DAY);
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "v2"]);
    assert!(a.was_told("did not take it again"));
}

#[test]
fn h30_nor_does_one_that_never_reached_the_hub() {
    let (hub, mut a, mut b, backup) = failed_restore();
    reserve(&hub, &mut b, "p/f", DAY);
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut b, &mut a].into_iter().for_each(come_back);
    settle(&mut a, &mut b);
    assert_eq!((hub.history("p/f"), a.status().queued), (vec!["v1".into(), "v2".into()], 0));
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
fn h30_a_command_that_nobody_saw_take_effect_is_not_carried_out() {
    let (hub, mut a, mut b, backup) = failed_restore();
    for _ in 0..2 {
        lose(&hub, backup.clone(), [&mut a, &mut b]);
        a.restart();
        [&mut a, &mut b].into_iter().for_each(come_back);
        assert_eq!((hub.history("p/f"), a.status().queued), (vec!["v1".into(), "v2".into()], 0));
        hub.pass(PATIENCE * 3);
        settle(&mut a, &mut b);
    }
    assert_eq!(hub.history("p/f"), ["v1", "v2"]);
}

#[test]
fn h30_a_release_that_failed_just_before_the_hub_was_lost_ends_nothing() {
    let (hub, mut a, mut b) = pair_with_file();
    let held = reserve(&hub, &mut a, "p", DAY);
    let backup = hub.back_up();
    a.sync();
    ask_in_vain(&mut a, Change::Release { reservation: held.id });
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut a, &mut b].into_iter().for_each(come_back);
    assert!(a.drive.reservations().eq([&held]) && b.drive.reservations().eq([&held]));
}

#[test]
fn h30_a_command_that_was_taken_back_is_forgotten_though_that_answer_was_lost_too() {
    let (hub, mut a, mut b, backup) = failed_restore();
    a.lose_next_reply = true;
    come_back(&mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    assert_eq!(hub.history("p/f"), ["v1", "v2"]);
}

#[test]
fn h30_an_unanswered_command_returns_if_a_colleague_saw_it_or_followed_it() {
    for (follows, is_author_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let (hub, mut a, mut b, backup) = failed_restore();
        arrive(&hub, &mut a);
        b.sync();
        if follows {
            b.write(&process(), "p/f", "bob");
            b.sync();
        }
        let before = hub.everything();
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(if is_author_first { &mut a } else { &mut b });
        come_back(if is_author_first { &mut b } else { &mut a });
        settle(&mut a, &mut b);
        let ops = |all: BTreeMap<_, Vec<(Located, Vec<Version>)>>| {
            Vec::from_iter(
                all.into_values().flatten().flat_map(|it| it.1).map(|it| (it.number, it.op)),
            )
        };
        assert_eq!(ops(hub.everything()), ops(before));
        assert!(!b.was_told("another order") && !b.was_told("gone back"));
    }
}

/// The backup has a conflict, which Ann has since resolved. Returns how the console would resolve it.
fn lost_resolve() -> (Hub, Station, Station, impl Fn(&Hub) -> Verdict) {
    let (hub, mut a, mut b) = pair_with_file();
    b.disconnect();
    a.write(&process(), "p/f", "ann");
    b.write(&process(), "p/f", "bob");
    a.sync();
    come_back(&mut b);
    a.sync();
    let (backup, f) = (hub.back_up(), hub.entry("p/f"));
    let side = f.sides[0].op;
    let resolve =
        move |keep| Change::Resolve { file: f.id, current: f.made_by, seen: vec![side], keep };
    a.request(resolve(Keep::Current));
    a.write(&process(), "p/f", "later");
    sync(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    let in_console = move |hub: &Hub| {
        let (id, change) = ((9, hub.position().index).into(), resolve(Keep::Side(side)));
        let submissions =
            vec![Operation { id, reservation: None, made: hub.time(), change }.into()];
        let actor = Actor { machine: MachineId(100), user: Some("bob".into()) };
        match hub.run(Command::Submit { actor, submissions }) {
            Reply::Outcomes(all) => match &all[0] {
                Outcome::Decided { verdict, .. } => verdict.clone(),
                held => panic!("{held:?}"),
            },
            other => panic!("{other:?}"),
        }
    };
    (hub, a, b, in_console)
}

#[test]
fn h33_the_console_cannot_resolve_a_conflict_whose_lost_resolve_is_on_its_way() {
    let (hub, mut a, mut b, in_console) = lost_resolve();
    assert!(matches!(in_console(&hub), Verdict::Refused(_)), "before anyone is back");
    come_back(&mut b);
    hub.pass(DAY);
    assert!(matches!(in_console(&hub), Verdict::Refused(_)), "while Bob shows a later version");
    come_back(&mut a);
    assert_eq!((hub.history("p/f").pop().unwrap(), hub.conflicts().len()), ("later".into(), 0));
    assert!(!a.was_told("did not take it again"));
}

#[test]
fn h33_a_conflict_can_be_resolved_once_the_wait_is_over_or_given_up() {
    for is_given_up in [false, true] {
        let (hub, _a, mut b, in_console) = lost_resolve();
        if is_given_up {
            come_back(&mut b);
            hub.manage(Action::GiveUpRecovery);
        } else {
            hub.pass(PATIENCE);
        }
        assert!(matches!(in_console(&hub), Verdict::Committed { .. }));
    }
}

#[test]
fn h12_a_restore_that_is_sent_again_never_brings_back_other_content() {
    let (hub, mut a, mut b) = pair_with_file();
    let mut c = third(&hub);
    c.names("p");
    let backup = hub.back_up();
    // Cy's unfinished save is version 2, and Ann's save is 3.
    let editor = process();
    let opened = c.open_empty(&editor, "p/f").unwrap();
    c.put(&opened, "half");
    c.kill(&editor, &opened);
    sync(&mut c, &mut a);
    for text in ["good", "bad"] {
        a.write(&process(), "p/f", text);
        a.sync();
    }
    let f = hub.entry("p/f");
    a.request(Change::Restore { file: f.id, version: 3, base: Some(f.made_by) });
    assert_eq!(a.peek("p/f"), "good");
    lose(&hub, backup, [&mut a, &mut b]);
    hub.manage(Action::GiveUpRecovery);
    come_back(&mut a);
    assert_eq!(hub.history("p/f"), ["v1", "good", "bad", "good"]);
}

#[test]
fn h33_an_old_conflict_can_be_resolved_seconds_after_all_who_ever_saved_are_back() {
    let (hub, mut a, mut b) = pair_with_file();
    let _only_a_cache = third(&hub);
    b.disconnect();
    a.write(&process(), "p/f", "ann");
    b.write(&process(), "p/f", "bob");
    a.sync();
    come_back(&mut b);
    let (backup, f) = (hub.back_up(), hub.entry("p/f"));
    sync(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    [&mut a, &mut b].into_iter().for_each(come_back);
    let (seen, keep) = (vec![f.sides[0].op], Keep::Current);
    let resolved = a.request(Change::Resolve { file: f.id, current: f.made_by, seen, keep });
    assert_eq!(resolved, Verdict::Committed { file: f.id });
}

#[test]
fn h54_an_unanswered_resolve_returns_if_a_colleague_saw_it_delete_the_file() {
    for has_arrived in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        b.disconnect();
        a.write(&process(), "p/f", "ann");
        b.unlink("p/f").unwrap();
        a.sync();
        come_back(&mut b);
        a.sync();
        let (backup, f) = (hub.back_up(), hub.entry("p/f"));
        sync(&mut a, &mut b);
        let (seen, keep) = (vec![f.sides[0].op], Keep::Side(f.sides[0].op));
        ask_in_vain(&mut a, Change::Resolve { file: f.id, current: f.made_by, seen, keep });
        if has_arrived {
            arrive(&hub, &mut a);
        }
        b.sync();
        lose(&hub, backup, [&mut a, &mut b]);
        [&mut a, &mut b].into_iter().for_each(come_back);
        settle(&mut a, &mut b);
        assert_eq!(hub.find("p/f").unwrap().deleted.is_some(), has_arrived);
        assert_eq!(a.names("p"), b.names("p"));
    }
}

/// Ann's workstation is altered, and changes what it sends beside its operation.
#[test]
fn a21_a_restore_with_other_content_or_a_save_with_another_path_counts_from_now() {
    for (is_restore, is_altered) in [(true, true), (false, true), (true, false), (false, false)] {
        let (hub, mut a, _b) = pair_with_file();
        a.mkdir("p/d").unwrap();
        ["p/f", "p/d/f"].iter().for_each(|it| a.write(&process(), it, "v2"));
        a.sync();
        let (backup, f) = (hub.back_up(), hub.entry("p/f"));
        let restore = Change::Restore { file: f.id, version: 1, base: Some(f.made_by) };
        a.divert_next_batch = true;
        match is_restore {
            true => ask_in_vain(&mut a, restore),
            false => a.write(&process(), "p/f", "v3"),
        }
        a.sync();
        let mut sent = a.diverted.remove(0);
        let trace_of = |sent| {
            let actor = MachineId(1).into();
            match hub.run(Command::Submit { actor, submissions: vec![sent] }) {
                Reply::Outcomes(all) => match &all[0] {
                    Outcome::Decided { trace, .. } => trace.clone().unwrap(),
                    held => panic!("{held:?}"),
                },
                other => panic!("{other:?}"),
            }
        };
        let trace = trace_of(sent.clone());
        hub.restore(backup);
        let (time, restores) = (trace.time, is_altered.then(|| f.content.clone()));
        let waits_for = Patience::Nobody;
        sent.resent = Some(Resent { trace, waits_for, refused_by: None, restores }.into());
        sent.folder_path = is_altered.then(|| path("p/d"));
        assert_eq!(trace_of(sent).time > time, is_altered, "{is_restore}");
    }
}

/// Ann has seen nothing past the backup, so she never notices the loss.
#[test]
fn h71_an_unanswered_resolve_returns_though_its_author_has_lost_nothing_else() {
    for case in 0..8 {
        let [is_deletion, has_arrived, is_author_first] = [1, 2, 4].map(|bit| case & bit != 0);
        let (hub, mut a, mut b) = pair_with_file();
        b.disconnect();
        a.write(&process(), "p/f", "ann");
        if is_deletion {
            b.unlink("p/f").unwrap()
        } else {
            b.write(&process(), "p/f", "bob")
        }
        a.sync();
        come_back(&mut b);
        hub.pass(DAY);
        sync(&mut b, &mut a);
        let (backup, f) = (hub.back_up(), hub.entry("p/f"));
        let (seen, keep) = (vec![f.sides[0].op], Keep::Side(f.sides[0].op));
        ask_in_vain(&mut a, Change::Resolve { file: f.id, current: f.made_by, seen, keep });
        if has_arrived {
            arrive(&hub, &mut a);
        }
        b.sync();
        let before = (hub.history("p/f"), hub.conflicts());
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(if is_author_first { &mut a } else { &mut b });
        come_back(if is_author_first { &mut b } else { &mut a });
        for wait in [0, 2, 1] {
            hub.pass(PATIENCE * wait);
            settle(&mut a, &mut b);
            assert_eq!((hub.history("p/f"), hub.conflicts()), before, "{case}");
            assert_eq!(a.names("p"), b.names("p"));
        }
        assert!(!a.was_told("has work to get back") && !b.was_told("gone back"));
        assert_eq!(a.drive.next_timer(), None, "it is still asking");
    }
}

/// Only Bob saw Ann's resolve take effect, and then a lone replica's disk went back. Says whether
/// the resolve returns.
fn returns_to_a_lone_replica(is_author_first: bool) -> bool {
    let (hub, mut a, mut b) = pair_with_file();
    b.disconnect();
    a.write(&process(), "p/f", "ann");
    b.write(&process(), "p/f", "bob");
    a.sync();
    come_back(&mut b);
    hub.pass(DAY);
    sync(&mut b, &mut a);
    let (disk, f) = (hub.0.borrow().log.clone(), hub.entry("p/f"));
    let (seen, keep) = (vec![f.sides[0].op], Keep::Side(f.sides[0].op));
    ask_in_vain(&mut a, Change::Resolve { file: f.id, current: f.made_by, seen, keep });
    arrive(&hub, &mut a);
    b.sync();
    assert_eq!((b.peek("p/f"), hub.conflicts()), ("bob".into(), vec![]));
    let before = hub.history("p/f");
    b.disconnect();
    hub.0.borrow_mut().log = disk;
    come_back(if is_author_first { &mut a } else { &mut b });
    come_back(if is_author_first { &mut b } else { &mut a });
    for wait in [0, 2, 1] {
        hub.pass(PATIENCE * wait);
        settle(&mut a, &mut b);
    }
    hub.history("p/f") == before && hub.conflicts().is_empty()
}

#[test]
fn h71_it_returns_to_a_lone_replica_that_has_learnt_of_its_loss() {
    assert!(returns_to_a_lone_replica(false));
}

#[test]
fn h71_so_it_does_if_its_author_reaches_the_replica_first() {
    assert!(returns_to_a_lone_replica(true), "the resolve was taken back");
}

#[test]
fn h82_revoking_a_workstation_that_is_not_back_ends_the_wait_for_its_deletions() {
    for is_cy_away in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let mut c = third(&hub);
        c.write(&process(), "p/g", "cy");
        sync(&mut c, &mut a);
        b.sync();
        let backup = hub.back_up();
        b.unlink("p/f").unwrap();
        sync(&mut b, &mut a);
        c.disconnect();
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(&mut a);
        hub.manage(Action::Revoke(MachineId(2)));
        (0..3).for_each(|_| a.sync());
        // The deletion may be Cy's.
        assert_eq!(a.names("p"), ["g"]);
        if is_cy_away {
            hub.pass(PATIENCE);
        } else {
            c.write(&process(), "p/g", "again");
            come_back(&mut c);
        }
        (0..12).for_each(|_| a.sync());
        assert_eq!(a.names("p"), ["f", "g"], "{is_cy_away}");
        assert!(a.was_told("gone back"));
    }
}

#[test]
fn h83_a_lost_save_whose_blocks_are_gone_is_set_aside_in_the_end() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.write(&process(), "p/f", "its blocks are gone");
    sync(&mut a, &mut b);
    let source = rushes_drive::Source::Blocks(hub.entry("p/f").content.blocks().unwrap());
    a.write(&process(), "p/f", "next");
    a.sync();
    lose(&hub, backup, [&mut a, &mut b]);
    a.stall_uploads_from = 10;
    come_back(&mut a);
    for is_patient in [true, false] {
        assert!(a.drive.is_in_the_way(source));
        a.drive.handle_lost_blocks(a.now(), source);
        (0..3).for_each(|_| a.sync());
        assert_eq!(a.status().queued, if is_patient { 2 } else { 0 });
        hub.pass(PATIENCE);
    }
    assert_eq!(hub.history("p/f"), ["v1", "side:next"]);
    // The blocks may yet turn up, so it stays within reach.
    let kept = a.names("p").into_iter().find(|it| it.contains("damaged")).unwrap();
    a.restart();
    assert_eq!(a.peek(&format!("p/{kept}")), "its blocks are gone");
    assert!(a.was_told(&kept) && a.status().queued == 0);
}

#[test]
fn h87_a_lost_folder_whose_place_is_forgotten_is_made_again_in_its_project() {
    let (hub, mut a, mut b) = pair();
    let backup = hub.back_up();
    b.mkdir("p/d").unwrap();
    sync(&mut b, &mut a);
    a.stall_uploads_from = 0;
    a.write(&process(), "p/d/work", "ann");
    a.sync();
    a.unlink("p/d/work").unwrap();
    a.rmdir("p/d").unwrap();
    a.sync();
    b.rmdir("p/d").unwrap();
    sync(&mut b, &mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    a.stall_uploads_from = u64::MAX;
    come_back(&mut a);
    hub.pass(2 * PATIENCE);
    come_back(&mut a);
    assert_eq!(a.status().queued, 0);
    let paths = Vec::from_iter(hub.everything().into_keys());
    assert!(paths.iter().any(|it| it.ends_with("/work")), "{paths:?}");
    assert!(paths.iter().all(|it| it.starts_with("/p")), "{paths:?}");
}

#[test]
fn h83_its_marker_is_set_aside_with_it() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.write(&process(), "p/f", "its blocks are gone");
    sync(&mut a, &mut b);
    let source = rushes_drive::Source::Blocks(hub.entry("p/f").content.blocks().unwrap());
    a.write(&process(), "p/DONE", "");
    a.write(&process(), "p/other", "sound");
    settle(&mut a, &mut b);
    lose(&hub, backup, [&mut a, &mut b]);
    a.stall_uploads_from = 10;
    come_back(&mut a);
    hub.pass(PATIENCE);
    a.drive.handle_lost_blocks(a.now(), source);
    (0..6).for_each(|_| a.sync());
    assert!(hub.find("p/DONE").is_none(), "it vouches for a frame that is not there");
    assert_eq!((hub.history("p/other"), a.status().queued), (vec!["sound".into()], 0));
    assert!(a.was_told("DONE (damaged"));
}

#[test]
#[should_panic(expected = "it is not in the trash")]
fn known_bug_t55_an_empty_file_that_was_made_and_deleted_offline_can_be_restored() {
    let (hub, mut a, _b) = pair();
    a.disconnect();
    a.write(&process(), "p/__init__.py", "");
    hub.pass(DAY);
    a.unlink("p/__init__.py").unwrap();
    come_back(&mut a);
    assert!(hub.everything().contains_key("/p/__init__.py"), "it is not in the trash");
}

#[test]
#[should_panic(expected = "a needless conflict")]
fn known_bug_h83_a_sound_save_over_one_whose_blocks_are_gone_commits() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.write(&process(), "p/f", "its blocks are gone");
    sync(&mut a, &mut b);
    let source = rushes_drive::Source::Blocks(hub.entry("p/f").content.blocks().unwrap());
    a.write(&process(), "p/f", "next");
    a.sync();
    lose(&hub, backup, [&mut a, &mut b]);
    a.stall_uploads_from = 10;
    come_back(&mut a);
    hub.pass(PATIENCE);
    a.drive.handle_lost_blocks(a.now(), source);
    (0..3).for_each(|_| a.sync());
    assert!(hub.conflicts().is_empty(), "a needless conflict");
}

#[test]
fn o112_a_new_marker_waits_for_a_lost_save_that_was_set_aside() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    a.write(&process(), "p/f", "its blocks are gone");
    sync(&mut a, &mut b);
    let source = rushes_drive::Source::Blocks(hub.entry("p/f").content.blocks().unwrap());
    lose(&hub, backup, [&mut a, &mut b]);
    a.stall_uploads_from = 10;
    come_back(&mut a);
    hub.pass(PATIENCE);
    a.drive.handle_lost_blocks(a.now(), source);
    (0..3).for_each(|_| a.sync());
    assert!(a.was_told("f (damaged"));
    assert_eq!(hub.history("p/f"), ["v1"]);
    a.write(&process(), "p/DONE", "");
    (0..3).for_each(|_| a.sync());
    assert!(hub.find("p/DONE").is_none(), "the marker vouches for the old frame");
    let remains = a.names("p").into_iter().find(|it| it.contains("(damaged, ")).unwrap();
    a.unlink(&format!("p/{remains}")).unwrap();
    a.sync();
    assert!(hub.find("p/DONE").is_some());
}

#[test]
#[should_panic(expected = "the marker vouches for the old frame")]
fn known_bug_o112_so_does_a_much_later_lost_one_after_a_restart() {
    for restarts in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        let backup = hub.back_up();
        a.write(&process(), "p/f", "its blocks are gone");
        sync(&mut a, &mut b);
        let source = rushes_drive::Source::Blocks(hub.entry("p/f").content.blocks().unwrap());
        // These wait for that save, and are more than are sent again at once.
        for step in 0..4200 {
            a.set(
                "p/f",
                rushes_ledger::AttributePatch {
                    mode: Some(0o600 + step % 2),
                    ..Default::default()
                },
            )
            .unwrap();
            a.sync();
        }
        a.write(&process(), "p/DONE", "");
        a.sync();
        lose(&hub, backup, [&mut a, &mut b]);
        a.stall_uploads_from = 10;
        come_back(&mut a);
        hub.pass(PATIENCE);
        a.drive.handle_lost_blocks(a.now(), source);
        if restarts {
            a.record();
            a.restart();
        }
        for _ in 0..3 {
            hub.pass(2 * PATIENCE);
            (0..6).for_each(|_| a.sync());
        }
        assert!(a.was_told("f (damaged"));
        assert_eq!((hub.history("p/f"), a.status().queued), (vec!["v1".into()], 0));
        let is_sent = hub.find("p/DONE").is_some();
        assert!(!(is_sent && restarts), "the marker vouches for the old frame");
        assert!(!is_sent);
    }
}

#[test]
#[should_panic(expected = "it still shows what the hub lacks")]
fn known_bug_h88_a_lost_save_that_was_set_aside_no_longer_shows() {
    for gives_up in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        let backup = hub.back_up();
        a.write(&process(), "p/f", "its blocks are gone");
        a.write(&process(), "p/DONE", "");
        settle(&mut a, &mut b);
        let source = rushes_drive::Source::Blocks(hub.entry("p/f").content.blocks().unwrap());
        lose(&hub, backup, [&mut a, &mut b]);
        a.stall_uploads_from = 10;
        come_back(&mut a);
        come_back(&mut b);
        hub.pass(PATIENCE);
        a.drive.handle_lost_blocks(a.now(), source);
        settle(&mut a, &mut b);
        assert!(a.was_told("DONE (damaged") && hub.find("p/DONE").is_none());
        if gives_up {
            hub.manage(rushes_ledger::Action::GiveUpRecovery);
        }
        hub.pass(DAY);
        settle(&mut a, &mut b);
        let is_stale = b.stat("p/DONE").is_ok() || b.peek("p/f") != "v1";
        assert!(!is_stale || gives_up, "it still shows what the hub lacks");
        assert!(!is_stale);
    }
}
