//! Each client of a file server is a machine of its own, though they share a user.

use rushes_drive::BytesRead;

use crate::guard::{append, read_part};
use crate::support::*;

pub fn client(guid: u64) -> Caller {
    Caller { process: ProcessId::of_client(guid, 1), ..process() }
}

#[test]
fn o174_neither_a_copy_nor_an_append_loads_what_a_persons_other_machine_saved() {
    for (theirs, own) in Style::ALL.into_iter().flat_map(|it| Style::ALL.map(|own| (it, own))) {
        for copies in [true, false] {
            let ((hub, mut a, _b), [desktop, laptop]) = (pair_with_file(), [1, 2].map(client));
            [&desktop, &laptop].iter().for_each(|it| _ = a.read(it, "p/f"));
            a.save(&laptop, "p/f", "laptop", theirs).unwrap();
            a.sync();
            if copies {
                read_part(&mut a, &desktop, "p/f", BytesRead { is_copied: true, ..BytesRead::ALL });
            } else {
                append(&mut a, &desktop, "p/f", "+");
            }
            a.save(&desktop, "p/f", "stale", own).unwrap();
            a.sync();
            let kept = hub.text(&hub.entry("p/f").content);
            assert!(kept.starts_with("laptop"), "{theirs:?} {own:?} {copies}");
            assert!(a.sides("p").contains(&"stale".into()), "{theirs:?} {own:?} {copies}");
        }
    }
}

#[test]
fn o176_a_miss_stands_against_a_persons_other_machine() {
    for (theirs, own) in Style::ALL.into_iter().flat_map(|it| Style::ALL.map(|own| (it, own))) {
        let ((hub, mut a, _b), [desktop, laptop]) = (pair(), [1, 2].map(client));
        a.look(&desktop, "p/f").unwrap_err();
        a.save(&laptop, "p/f", "first", theirs).unwrap();
        a.sync();
        a.save(&desktop, "p/f", "second", own).unwrap();
        a.sync();
        assert_eq!(hub.text(&hub.entry("p/f").content), "first", "{theirs:?} {own:?}");
        assert!(a.sides("p").contains(&"second".into()), "{theirs:?} {own:?}");
    }
}

/// Each makes the `locks`, loads, saves and removes them. Returns the conflicts.
fn take_turns(two: [Caller; 2], locks: &[&str], style: Style, syncs: bool) -> Vec<String> {
    let (hub, mut a, _b) = pair_with_file();
    for (turn, caller) in two.iter().cycle().take(6).enumerate() {
        for lock in locks {
            a.look(caller, lock).unwrap_err();
            a.write(caller, lock, "held");
        }
        a.read(caller, "p/f");
        a.save(caller, "p/f", &turn.to_string(), style).unwrap();
        syncs.then(|| a.sync());
        if locks.iter().any(|it| a.unlink_as(caller, it) == Err(Errno::Busy)) {
            return hub.conflicts();
        }
        syncs.then(|| a.sync());
    }
    a.sync();
    assert_eq!(hub.text(&hub.entry("p/f").content), "5");
    hub.conflicts()
}

#[test]
fn a_persons_machines_that_take_turns_do_not_conflict() {
    for style in Style::ALL {
        assert_eq!(take_turns([1, 2].map(client), &["p/~$f", "p/probe"], style, true), [""; 0]);
        assert_eq!(take_turns([1, 2].map(client), &[], style, false), [""; 0]);
    }
}

#[test]
fn known_bug_o181_two_programs_that_quickly_make_and_remove_one_name_in_turn_conflict() {
    for two in [[process(), process()], [1, 2].map(client)] {
        assert_eq!(take_turns(two, &["p/probe"], Style::InPlace, false), ["/p/probe"]);
    }
}

#[test]
fn o139_a_person_is_told_if_a_new_client_replaces_their_save_unloaded() {
    for (style, loads) in Style::ALL.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let ((hub, mut a, _b), [laptop, desktop, new]) = (pair(), [1, 2, 3].map(client));
        a.write(&process(), "p/f.blend", "v1");
        a.sync();
        [&laptop, &desktop].iter().for_each(|it| _ = a.read(it, "p/f.blend"));
        a.save(&desktop, "p/f.blend", "desktop", style).unwrap();
        a.sync();
        a.read(if loads { &new } else { &desktop }, "p/f.blend");
        a.save(&new, "p/f.blend", "next", style).unwrap();
        a.sync();
        assert!(hub.conflicts().is_empty(), "{style:?}");
        assert_eq!(a.quietness(), vec![true; usize::from(!loads)], "{style:?}");
    }
}

#[test]
fn o139_a_person_is_told_if_a_client_under_a_new_guid_replaces_their_later_save() {
    for had_read in [true, false] {
        let ((hub, mut a, _b), [laptop, desktop, new]) = (pair(), [1, 2, 3].map(client));
        a.write(&laptop, "p/f", "v1");
        a.sync();
        had_read.then(|| a.read(&laptop, "p/f"));
        a.read(&desktop, "p/f");
        a.write(&desktop, "p/f", "desktop");
        a.write(&new, "p/f", "stale");
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", "desktop", "stale"]);
        assert!(hub.conflicts().is_empty() && a.quietness() == [true]);
    }
}

/// A client has loaded `p/f`, whose fork holds `fork`.
fn with_fork(fork: Option<&str>) -> (Hub, Station, Station, Caller) {
    let ((hub, mut a, mut b), mac) = (pair_with_file(), client(1));
    fork.inspect(|it| a.write(&mac, "p/._f", it));
    sync(&mut a, &mut b);
    a.read(&mac, "p/f");
    (hub, a, b, mac)
}

fn edit_data(b: &mut Station) {
    let editor = process();
    b.read(&editor, "p/f");
    b.write(&editor, "p/f", "work");
    b.sync();
}

#[test]
fn o140_a_fork_conflicts_exactly_when_its_data_does() {
    let orders = [["p/f", "p/._f"], ["p/._f", "p/f"]];
    for (style, order) in Style::ALL.into_iter().flat_map(|it| orders.map(|order| (it, order))) {
        for (is_stale, has_heard) in [(false, true), (true, true), (true, false)] {
            let (hub, mut a, mut b, mac) = with_fork(Some("first"));
            a.disconnect();
            is_stale.then(|| edit_data(&mut b));
            has_heard.then(|| (a.connect(), a.sync()));
            order.iter().for_each(|it| a.save(&mac, it, "mine", style).unwrap());
            (!has_heard).then(|| a.connect());
            a.sync();
            let all = ["p/f", "p/._f"].map(|it| hub.entry(it));
            let all = all.map(|it| (hub.text(&it.content), it.is_conflicted()));
            let expected = if is_stale { ["work", "first"] } else { ["mine"; 2] };
            let expected = expected.map(|it| (it.to_owned(), is_stale));
            assert_eq!(all, expected, "{style:?} {order:?} {has_heard}");
        }
    }
}

#[test]
fn o140_a_stale_save_neither_adds_a_fork_nor_removes_one() {
    for fork in [None, Some("first")] {
        let (hub, mut a, mut b, mac) = with_fork(fork);
        edit_data(&mut b);
        let data = a.open_empty(&mac, "p/f").unwrap();
        match fork {
            Some(_) => a.unlink_as(&mac, "p/._f").unwrap(),
            None => a.write(&mac, "p/._f", "mine"),
        }
        a.put(&data, "mine");
        a.close(&mac, &data);
        sync(&mut a, &mut b);
        assert_eq!(b.stat("p/._f").is_ok().then(|| b.peek("p/._f")).as_deref(), fork);
        assert_eq!(hub.conflicts().len(), 2);
    }
}

#[test]
fn o140_a_fork_commits_while_its_datas_close_awaits_its_release() {
    let (hub, mut a, mut b, mac) = with_fork(Some("first"));
    edit_data(&mut b);
    a.sync();
    a.read(&mac, "p/f");
    let data = a.open_empty(&mac, "p/f").unwrap();
    a.put(&data, "mine");
    a.flush(&mac, &data, false);
    a.write(&mac, "p/._f", "mine");
    a.run();
    a.release(&data);
    a.sync();
    assert_eq!((hub.text(&hub.entry("p/._f").content), hub.conflicts()), ("mine".into(), vec![]));
}

#[test]
fn o176_so_does_a_miss_of_a_folder_that_the_other_machine_then_makes() {
    for (has_missed, has_read) in [(true, false), (true, true), (false, false)] {
        let ((hub, mut a, _b), [desktop, laptop]) = (pair(), [1, 2].map(client));
        has_missed.then(|| a.look(&desktop, "p/d").unwrap_err());
        a.look(&laptop, "p/d").unwrap_err();
        let (p, name) = (a.stat("p").unwrap().node, path("d").0.remove(0));
        a.call(|it, now| it.make_folder_as(now, Some(&laptop), p, &name, 0o755)).unwrap();
        a.write(&laptop, "p/d/f", "first");
        a.sync();
        has_read.then(|| a.read(&desktop, "p/d/f"));
        a.write(&desktop, "p/d/f", "second");
        a.sync();
        assert_eq!(hub.conflicts().len(), usize::from(has_missed && !has_read));
    }
}

#[test]
fn o140_a_stale_save_in_steps_leaves_the_colleagues_version_its_fork() {
    for (by_renames, is_stale) in [(false, true), (true, true), (false, false), (true, false)] {
        let (hub, mut a, mut b, mac) = with_fork(Some("first"));
        is_stale.then(|| edit_data(&mut b));
        if by_renames {
            a.write(&mac, "p/new.tmp", "mine");
            for (from, to) in [("f", "old.tmp"), ("._f", "._old.tmp"), ("new.tmp", "f")] {
                a.rename(&mac, &format!("p/{from}"), &format!("p/{to}")).unwrap();
            }
            ["p/._old.tmp", "p/old.tmp"].iter().for_each(|it| a.unlink_as(&mac, it).unwrap());
        } else {
            ["p/._f", "p/f"].iter().for_each(|it| a.unlink_as(&mac, it).unwrap());
            a.write(&mac, "p/f", "mine");
        }
        sync(&mut a, &mut b);
        let fork = b.stat("p/._f").is_ok().then(|| b.peek("p/._f"));
        let (mut conflicts, expected) = (hub.conflicts(), ["/p/._f", "/p/f"]);
        conflicts.sort();
        assert_eq!(fork.as_deref(), is_stale.then_some("first"), "{by_renames} {is_stale}");
        assert_eq!(conflicts, expected[..if is_stale { 2 } else { 0 }], "{by_renames} {is_stale}");
    }
}

#[test]
fn o140_a_save_that_is_cut_short_leaves_the_last_with_its_fork() {
    for change in ["deleted first", "deleted", "replaced"] {
        let (hub, mut a, mut b, mac) = with_fork(Some("first"));
        if change == "deleted first" {
            ["p/._f", "p/f"].iter().for_each(|it| a.unlink_as(&mac, it).unwrap());
        }
        let data = a.open_empty(&mac, "p/f").unwrap();
        a.put(&data, "half");
        (change == "deleted").then(|| a.unlink_as(&mac, "p/._f").unwrap());
        (change == "replaced").then(|| a.write(&mac, "p/._f", "second"));
        a.sync();
        a.kill(&mac, &data);
        sync(&mut a, &mut b);
        for station in [&mut a, &mut b] {
            assert_eq!(["p/f", "p/._f"].map(|it| station.peek(it)), ["v1", "first"], "{change}");
        }
        ["p/f", "p/._f"].iter().for_each(|it| a.write(&mac, it, "again"));
        a.sync();
        assert!(hub.conflicts().is_empty(), "{change}");
    }
}

#[test]
fn o140_a_fork_that_is_finished_before_its_data_conflicts_with_that() {
    let (hub, mut a, mut b, mac) = with_fork(Some("first"));
    let data = a.open_empty(&mac, "p/f").unwrap();
    a.put(&data, "mine");
    a.write(&mac, "p/._f", "mine");
    a.sync();
    edit_data(&mut b);
    a.close(&mac, &data);
    sync(&mut a, &mut b);
    assert_eq!((b.peek("p/._f"), hub.conflicts().len()), ("first".into(), 2));
}

#[test]
fn o140_half_of_a_fork_is_no_version() {
    let (_hub, mut a, mut b, mac) = with_fork(Some("first"));
    let fork = a.open(&mac, "p/._f", OpenFlags::default()).unwrap();
    a.drive.truncated(a.now(), fork.handle, Some(mac.process), 2);
    a.put(&fork, "half");
    a.kill(&mac, &fork);
    sync(&mut a, &mut b);
    assert_eq!(b.peek("p/._f"), "first");
}

#[test]
fn z131_a_fork_waits_for_its_data_across_a_crash_or_a_restart() {
    for is_crash in [true, false] {
        let (hub, mut a, mut b, mac) = with_fork(Some("first"));
        let data = a.open_empty(&mac, "p/f").unwrap();
        a.put(&data, "mine");
        a.write(&mac, "p/._f", "second");
        if is_crash {
            a.restart()
        } else {
            a.hand_over(&[])
        }
        sync(&mut a, &mut b);
        assert_eq!(["p/f", "p/._f"].map(|it| b.peek(it)), ["v1", "first"], "{is_crash}");
        assert!(hub.conflicts().is_empty());
    }
}
