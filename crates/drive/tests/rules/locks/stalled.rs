//! H99: lock files while the hub answers and its bucket is away.

use std::time::Duration;

use rushes_ledger::{Action, Command, Refusal, Reply};

use crate::support::*;

const HOUR: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug)]
enum Style {
    File,
    Folder,
    Link,
}

const STYLES: [Style; 3] = [Style::File, Style::Folder, Style::Link];

fn take(station: &mut Station, style: Style, name: &str) -> Result<(), Errno> {
    let made = match style {
        Style::File => {
            let program = process();
            let opened = station.open_empty(&program, name)?;
            station.close(&program, &opened);
            return Ok(());
        }
        Style::Folder => station.mkdir(name)?,
        Style::Link => station.symlink(name, "host:1")?,
    };
    station.call(|drive, now| drive.confirm_name(now, &made))
}

fn give_back(station: &mut Station, style: Style, name: &str) {
    match style {
        Style::Folder => station.rmdir(name).unwrap(),
        _ => station.unlink(name).unwrap(),
    }
}

fn stalled_pair() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    a.stall(true);
    b.stall(true);
    (hub, a, b)
}

/// For longer than a lease.
fn wait(a: &mut Station, b: &mut Station) {
    (0..10).for_each(|_| sync(a, b));
}

#[test]
fn h99_a_lock_file_has_one_holder_and_passes_on_only_with_its_saves() {
    for style in STYLES {
        let (hub, mut a, mut b) = stalled_pair();
        for content in ["v2", "v3"] {
            take(&mut a, style, "p/x.lock").unwrap();
            wait(&mut a, &mut b);
            assert_eq!(take(&mut b, style, "p/x.lock"), Err(Errno::Exists), "{style:?}");
            a.write(&process(), "p/f", content);
            give_back(&mut a, style, "p/x.lock");
            wait(&mut a, &mut b);
            assert_eq!(take(&mut b, style, "p/X.lock"), Err(Errno::Exists), "{style:?}");
        }
        assert_eq!(b.status().queued, 0);
        take(&mut b, style, "p/other.lock").unwrap();

        a.stall(false);
        b.stall(false);
        sync(&mut a, &mut b);
        take(&mut b, style, "p/x.lock").unwrap();
        assert_eq!(b.peek("p/f"), "v3");
        assert!(hub.conflicts().is_empty());
    }
}

#[test]
fn h99_whoever_finds_the_bucket_back_first_does_not_win_a_held_lock_file() {
    for style in STYLES {
        let (hub, mut a, mut b) = stalled_pair();
        take(&mut a, style, "p/x.lock").unwrap();
        b.stall(false);
        for _ in 0..2 {
            assert_eq!(take(&mut b, style, "p/x.lock"), Err(Errno::Exists), "{style:?}");
        }
        a.stall(false);
        wait(&mut a, &mut b);
        let lock = hub.find("p/x.lock").unwrap();
        assert_eq!((&*lock.entry.author.user, lock.deleted), ("ann", None));
        assert_eq!((hub.conflicts(), b.status().queued), (vec![], 0));
    }
}

#[test]
fn h99_a_lock_file_that_the_hub_has_and_has_not_shown_is_taken() {
    for style in STYLES {
        let (_hub, mut a, mut b) = pair_with_file();
        b.is_lagging = true;
        take(&mut a, style, "p/x.lock").unwrap();
        b.stall(true);
        assert_eq!(take(&mut b, style, "p/x.lock"), Err(Errno::Exists), "{style:?}");
    }
}

#[test]
fn h99_a_dead_colleagues_lock_file_can_be_broken() {
    for style in STYLES {
        let (_hub, mut a, mut b) = pair_with_file();
        take(&mut a, style, "p/x.lock").unwrap();
        sync(&mut a, &mut b);
        b.stall(true);
        give_back(&mut b, style, "p/x.lock");
        b.sync();
        assert_eq!(take(&mut b, style, "p/x.lock"), Ok(()), "{style:?}");
    }
}

#[test]
fn h99_a_lock_file_holds_in_a_folder_that_both_have_just_made_and_across_a_restart() {
    for style in STYLES {
        let (_hub, mut a, mut b) = stalled_pair();
        a.mkdir("p/locks").unwrap();
        b.mkdir("p/locks").unwrap();
        take(&mut a, style, "p/locks/x.lock").unwrap();
        a.restart();
        wait(&mut a, &mut b);
        for is_stalled in [true, false] {
            b.stall(is_stalled);
            assert_eq!(take(&mut b, style, "p/locks/x.lock"), Err(Errno::Exists), "{style:?}");
        }
    }
}

#[test]
fn h99_a_losers_request_that_arrives_late_leaves_no_lock() {
    let (hub, mut a, mut b) = pair_with_file();
    b.divert_next_batch = true;
    let made = b.mkdir("p/x.lock").unwrap();
    b.run();
    a.stall(true);
    b.stall(true);
    take(&mut a, Style::Folder, "p/x.lock").unwrap();
    assert_eq!(b.call(|drive, now| drive.confirm_name(now, &made)), Err(Errno::Exists));
    give_back(&mut a, Style::Folder, "p/x.lock");
    a.stall(false);
    a.sync();
    b.answer_only_first();
    assert!(hub.find("p/x.lock").unwrap().deleted.is_some());
}

#[test]
fn h99_a_lock_file_keeps_its_one_holder_while_that_is_cut_off() {
    for style in STYLES {
        let (hub, mut a, mut b) = stalled_pair();
        take(&mut a, style, "p/x.lock").unwrap();
        a.disconnect();
        hub.pass(HOUR);
        for is_stalled in [true, false] {
            b.stall(is_stalled);
            wait(&mut a, &mut b);
            assert_eq!(take(&mut b, style, "p/x.lock"), Err(Errno::Exists), "{style:?}");
        }
        assert!(a.stat("p/x.lock").is_ok());
        give_back(&mut a, style, "p/x.lock");
        a.stall(false);
        a.connect();
        wait(&mut a, &mut b);
        assert_eq!((take(&mut b, style, "p/x.lock"), hub.conflicts()), (Ok(()), vec![]));
    }
}

#[test]
fn h99_a_name_is_free_again_whenever_its_holder_restarts_or_misses_an_answer() {
    for (style, step) in STYLES.into_iter().flat_map(|it| (0..3).map(move |step| (it, step))) {
        let (_hub, mut a, mut b) = stalled_pair();
        take(&mut a, style, "p/x.lock").unwrap();
        if step == 0 {
            a.restart();
        }
        a.disconnect();
        give_back(&mut a, style, "p/x.lock");
        a.stall(false);
        a.divert_next_batch = step == 2;
        a.connect();
        if step > 0 {
            a.run();
            a.restart();
        }
        wait(&mut a, &mut b);
        assert_eq!(take(&mut b, style, "p/x.lock"), Ok(()), "{style:?}, {step}");
    }
}

#[test]
fn h99_an_absent_holders_name_can_be_freed() {
    for revokes in [false, true] {
        let (hub, mut a, mut b) = stalled_pair();
        a.mkdir("p/new").unwrap();
        take(&mut a, Style::File, "p/new/x.lock").unwrap();
        let (holder, action) =
            (hub.entry("p").author.machine, Action::BreakClaim(path("p/new/x.lock")));
        let early = hub.run(Command::Manage { actor: holder.into(), action: action.clone() });
        assert!(matches!(early, Reply::Refused(Refusal::Locked(_))), "{early:?}");
        a.disconnect();
        hub.pass(HOUR);
        hub.manage(if revokes { Action::Revoke(holder) } else { action });
        b.stall(false);
        b.mkdir("p/new").unwrap();
        assert_eq!(take(&mut b, Style::File, "p/new/x.lock"), Ok(()));
    }
}
