//! Saves that a crash or a killed program interrupts between their steps.

mod handover;
mod lone_writer;
mod stories;

use std::time::Duration;

use crate::support::*;

fn empty(station: &mut Station, editor: &Caller, renames: bool) {
    match renames {
        true => station.rename(editor, "p/f", "p/f.bak").unwrap(),
        false => station.unlink("p/f").unwrap(),
    }
    station.run();
}

#[test]
fn s1_a_name_that_is_refilled_after_a_restart_is_one_save() {
    for (renames, is_offline) in [(false, false), (true, false), (false, true), (true, true)] {
        let (hub, mut a, mut b) = pair_with_file();
        empty(&mut a, &process(), renames);
        if is_offline {
            a.disconnect();
        }
        for _ in 0..2 {
            hub.pass(Duration::from_millis(1900));
            a.run();
            a.restart();
        }
        a.run();
        b.run();
        assert_eq!(b.peek("p/f"), "v1");
        a.write(&process(), "p/f", "v2");
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(hub.history("p/f"), ["v1", "v2"], "{renames} {is_offline}");
        assert_eq!(b.names("p").len(), 1 + usize::from(renames));
    }
}

#[test]
fn c5_a_refill_after_a_restart_has_its_users_base() {
    for renames in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        b.write(&process(), "p/f", "bob");
        a.run();
        empty(&mut a, &shell(), renames);
        a.restart();
        a.write(&shell(), "p/f", "ann");
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", "bob", "side:ann"], "{renames}");
    }
}

#[test]
fn a_removal_that_is_not_refilled_after_a_restart_is_sent() {
    let (hub, mut a, _b) = pair_with_file();
    empty(&mut a, &process(), false);
    a.restart();
    hub.pass(Duration::from_secs(4));
    a.run();
    assert_eq!(hub.history("p/f"), ["v1", "deleted"]);
}

#[test]
fn s6_a_step_that_may_have_reached_the_hub_is_not_taken_back_after_a_restart() {
    for renames in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        empty(&mut a, &process(), renames);
        (a.is_lagging, a.lose_next_reply) = (true, true);
        a.sync();
        a.disconnect();
        a.restart();
        a.write(&process(), "p/f", "new");
        a.is_lagging = false;
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!(hub.history("p/f"), ["new"], "{renames}");
        assert!(hub.conflicts().is_empty());
    }
}

#[test]
fn s7_a_step_that_an_old_disk_still_holds_back_is_not_taken_back_once_the_hub_has_had_it() {
    for renames in [false, true] {
        let (hub, mut a, mut b) = pair_with_file();
        empty(&mut a, &process(), renames);
        let old_disk = a.disk.clone();
        a.sync();
        a.disk = old_disk;
        a.start();
        a.write(&process(), "p/f", "new");
        sync(&mut a, &mut b);
        assert_eq!(hub.history("p/f"), ["new"], "{renames}");
        assert!(hub.conflicts().is_empty());
    }
}

#[test]
fn s4_s5_the_author_of_half_a_new_file_is_told_unless_it_holds_no_work() {
    for crashes in [false, true] {
        for (name, is_told) in
            [("p/.f.Xy12zQ", true), ("p/new", true), ("p/.f.swp", false), ("p/f.lock", false)]
        {
            let (_hub, mut a, _b) = pair_with_file();
            let editor = process();
            let opened = a.open_empty(&editor, name).unwrap();
            a.put(&opened, "half");
            if crashes {
                a.restart()
            } else {
                a.kill(&editor, &opened)
            }
            assert_eq!(a.peek(name), "half");
            assert_eq!(a.was_told("may be unfinished"), is_told, "{name} {crashes}");
        }
    }
}

#[test]
fn s4_half_a_temporary_file_is_kept_in_the_history_of_the_file_that_it_is_named_after() {
    let meant = [".f.x.Xy12zQ", "f.x@", "f.x.tmp", ".f.x.42.tmp"].map(|name| (name, true));
    let others = ["f.x-journal", "f.x~", "f.x.new", "g.tmp", ".f.go.swp", ".f.x.lock"]
        .map(|name| (name, false));
    for (name, is_kept) in meant.into_iter().chain(others) {
        for crashes in [false, true] {
            let (hub, mut a, _b) = pair_with_file();
            let (editor, temporary) = (process(), format!("p/{name}"));
            a.write(&editor, "p/f.x", "v1");
            let opened = a.open_empty(&editor, &temporary).unwrap();
            a.put(&opened, "half");
            match crashes {
                true => a.restart(),
                false => a.kill(&editor, &opened),
            }
            a.unlink(&temporary).unwrap();
            a.write(&editor, "p/f.x", "v2");
            a.sync();
            let mut expected = vec!["v1", "unfinished:half", "v2"];
            expected.retain(|item| is_kept || item.starts_with('v'));
            assert_eq!(hub.history("p/f.x"), expected, "{name} {crashes}");
            assert_eq!(hub.history("p/f"), ["v1"]);
        }
    }
}

#[test]
fn s4_half_a_new_file_does_not_replace_content_whose_removal_came_to_nothing() {
    for crashes in [false, true] {
        let (hub, mut a, mut b) = pair();
        let editor = process();
        a.mkdir("p/d").unwrap();
        a.write(&editor, "p/d/f", "whole");
        sync(&mut a, &mut b);
        a.disconnect();
        b.mkdir("p/old").unwrap();
        b.sync();
        a.rename(&editor, "p/d/f", "p/old").unwrap();
        a.sync();
        a.sync();
        let opened = a.open_empty(&editor, "p/d/f").unwrap();
        a.put(&opened, "half");
        if crashes {
            a.restart()
        } else {
            a.kill(&editor, &opened)
        }
        a.connect();
        a.sync();
        assert_eq!(hub.history("p/d/f"), ["whole", "unfinished:half"]);
        assert_eq!((a.peek("p/d/f"), hub.conflicts().len()), ("whole".into(), 0));
    }
}

#[test]
fn s7_an_old_disk_does_not_make_a_step_that_was_taken_back() {
    for first_step in ["unlink", "rename", "rename and back"] {
        let (hub, mut a, _b) = pair_with_file();
        let editor = process();
        match first_step {
            "unlink" => a.unlink_as(&editor, "p/f").unwrap(),
            _ => a.rename(&editor, "p/f", "p/f.in").unwrap(),
        }
        a.record();
        let old_disk = a.disk.clone();
        if first_step == "rename and back" {
            a.rename(&editor, "p/f.in", "p/f").unwrap();
        }
        a.open_empty(&editor, "p/f").unwrap();
        a.restart();
        a.write(&editor, "p/f", "v2");
        _ = a.unlink("p/f.in");
        a.sync();
        a.disk = old_disk;
        a.start();
        a.sync();
        a.sync();
        assert_eq!((a.names("p"), hub.conflicts().len()), (vec!["f".into()], 0), "{first_step}");
        assert_eq!(a.peek("p/f"), "v2");
    }
}

#[test]
fn whichever_row_the_disk_loses_or_brings_back_the_view_is_the_hubs_again() {
    for (number, is_lost) in (0..).flat_map(|number| [(number, true), (number, false)]) {
        let (_hub, mut a, mut b) = pair_with_file();
        a.record();
        let earlier = a.disk.rows.clone();
        b.mkdir("p/d").unwrap();
        b.write(&process(), "p/d/g", "g");
        b.rename(&process(), "p/f", "p/d/moved").unwrap();
        b.mkdir("p/f").unwrap();
        sync(&mut b, &mut a);
        let view = |it: &mut Station| ["p", "p/d", "p/f"].map(|folder| it.list(folder));
        assert_eq!(view(&mut a), view(&mut b));
        a.record();
        let Some(key) = a.disk.rows.keys().nth(number).cloned() else { return };
        match earlier.get(&key).filter(|_| !is_lost) {
            Some(value) => a.disk.rows.insert(key, value.clone()),
            None => a.disk.rows.remove(&key),
        };
        a.start();
        a.connect();
        sync(&mut b, &mut a);
        assert_eq!(view(&mut a), view(&mut b), "row {number}, {is_lost}");
    }
}
