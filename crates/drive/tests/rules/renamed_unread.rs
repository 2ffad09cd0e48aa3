//! Renaming a colleague's file over another makes a version here, and is no load of it.

use std::time::Duration;

use crate::guard::{PEEK, append, behind_at, read_part};
use crate::support::*;

/// Ann has `p/f` and `p/g`, and Bob has made `p/k`.
fn beside_bobs_file() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    a.write(&shell(), "p/f", "ann");
    a.write(&shell(), "p/g", "ann's other");
    b.write(&process(), "p/k", "bob");
    b.sync();
    sync(&mut a, &mut b);
    (hub, a, b)
}

#[test]
fn o70_its_author_is_told_when_it_is_replaced_unloaded() {
    let routes: [&[&str]; 3] = [&["p/f"], &["p/g", "p/f"], &["p/g", "p/free"]];
    for (style, route) in Style::ALL.into_iter().flat_map(|it| routes.map(|route| (it, route))) {
        for (is_mover, has_peeked, is_online) in
            [(false, false, true), (true, false, false), (true, true, true)]
        {
            // A peek is enough for its own program's change to a part.
            if is_mover && style == Style::InPlace {
                continue;
            }
            let ((hub, mut a, mut b), mover, mut at) = (beside_bobs_file(), process(), "p/k");
            if has_peeked {
                read_part(&mut a, &mover, at, PEEK);
            }
            if !is_online {
                a.disconnect();
            }
            for to in route {
                a.rename(&mover, std::mem::replace(&mut at, to), to).unwrap();
            }
            a.sync();
            a.restart();
            a.save(&if is_mover { mover } else { process() }, at, "new", style).unwrap();
            a.connect();
            hub.pass(Duration::from_secs(10));
            sync(&mut a, &mut b);
            let case = format!("{style:?} {route:?} {is_mover} {has_peeked} {is_online}");
            assert_eq!((b.peek(at), hub.conflicts().len()), ("new".into(), 0), "{case}");
            assert!(b.was_told("replaced"), "nobody is told: {case}");
        }
    }
}

#[test]
fn o70_nobody_is_told_once_it_has_been_loaded() {
    for (style, read_at) in Style::ALL.into_iter().flat_map(|it| [(it, "p/k"), (it, "p/f")]) {
        let ((hub, mut a, mut b), editor) = (beside_bobs_file(), process());
        if read_at == "p/k" {
            a.read(&editor, read_at);
        }
        a.rename(&process(), "p/k", "p/f").unwrap();
        if read_at == "p/f" {
            a.read(&editor, read_at);
        }
        a.save(&editor, "p/f", "new", style).unwrap();
        sync(&mut a, &mut b);
        assert_eq!((b.peek("p/f"), hub.conflicts().len()), ("new".into(), 0), "{style:?}");
        assert!(b.status().notices.is_empty(), "{style:?} {read_at}");
    }
}

#[test]
fn o70_an_append_to_it_is_no_load_either() {
    for is_deleted in [false, true] {
        let ((hub, mut a, mut b), script) = (beside_bobs_file(), process());
        a.rename(&process(), "p/k", "p/f").unwrap();
        append(&mut a, &script, "p/f", "+note");
        match is_deleted {
            true => a.unlink_as(&script, "p/f").unwrap(),
            false => a.write(&script, "p/f", "new"),
        }
        sync(&mut a, &mut b);
        assert_eq!(hub.conflicts().is_empty(), is_deleted);
        assert!(!is_deleted || b.was_told("deleted"));
    }
}

#[test]
fn o86_a_renamer_that_takes_over_its_users_base_is_as_far_behind() {
    for route in [&["p/f.tmp", "p/f"][..], &["p/g"]] {
        let ((hub, mut a, _b), mover, mut at) = (behind_at("p/f", &shell()), process(), "p/f");
        a.write(&shell(), "p/g", "old");
        for to in route {
            a.rename(&mover, std::mem::replace(&mut at, to), to).unwrap();
        }
        append(&mut a, &shell(), at, "+note");
        append(&mut a, &mover, at, "+more");
        a.write(&mover, at, "ann");
        a.sync();
        assert_eq!((a.peek(at), hub.conflicts().len()), ("bob+note+more".into(), 1), "{route:?}");
    }
}
