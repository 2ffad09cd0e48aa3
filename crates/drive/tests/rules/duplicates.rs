//! Two new files with one name and the same bytes are one file, and each is its author's work.

use rushes_ledger::{AttributePatch, VersionKind};

use crate::support::*;

/// Both have created `file`, and Bob, who is offline, has yet to send his.
fn both_create(file: &str, style: Style) -> (Hub, [(Station, Caller); 2]) {
    let (hub, mut a, mut b) = pair();
    let (ann, bob) = (process(), process());
    assert!(b.names("p").is_empty());
    b.disconnect();
    a.save(&ann, file, "same", style).unwrap();
    b.save(&bob, file, "same", style).unwrap();
    a.sync();
    (hub, [(a, ann), (b, bob)])
}

fn meet(a: &mut Station, b: &mut Station) {
    b.connect();
    sync(b, a);
}

#[test]
fn n7_they_make_one_file_however_they_were_saved() {
    for style in Style::ALL {
        let (hub, [(mut a, _), (mut b, _)]) = both_create("p/f", style);
        meet(&mut a, &mut b);
        assert_eq!([a.names("p"), b.names("p")], [["f"], ["f"]], "{style:?}");
        let kinds = Vec::from_iter(hub.everything()["/p/f"][0].1.iter().map(|it| it.kind));
        assert_eq!(kinds, [VersionKind::Saved; 2], "{style:?}");
        assert!(a.status().notices.is_empty() && b.status().notices.is_empty(), "{style:?}");
    }
}

#[test]
fn n7_an_author_who_has_seen_both_goes_on_and_the_other_then_conflicts() {
    for first in [0, 1] {
        let (hub, mut both) = both_create("p/f", Style::Truncate);
        let [(a, _), (b, _)] = &mut both;
        meet(a, b);
        both.rotate_left(first);
        let [(one, ones), (other, others)] = &mut both;
        (first == 0).then(|| one.read(ones, "p/f"));
        one.write(ones, "p/f", "first");
        sync(one, other);
        assert!(hub.conflicts().is_empty(), "{first}");
        other.write(others, "p/f", "second");
        sync(other, one);
        assert_eq!((one.peek("p/f"), one.sides("p")), ("first".into(), vec!["second".into()]));
    }
}

/// One of the two, offline, has made `change` without knowing of the other's file. Returns their
/// station first.
fn unaware(
    who: usize,
    style: Style,
    change: impl Fn(&mut Station, &Caller),
) -> (Hub, Station, Station) {
    let (hub, mut both) = both_create("p/f", style);
    both[0].0.disconnect();
    both[1].0.sync();
    change(&mut both[who].0, &both[who].1.clone());
    for (station, _) in both.iter_mut().rev() {
        station.connect();
        station.sync();
    }
    both.rotate_left(who);
    let [(mut one, _), (mut other, _)] = both;
    sync(&mut other, &mut one);
    (hub, one, other)
}

fn cases() -> impl Iterator<Item = (usize, Style)> {
    [0, 1].into_iter().flat_map(|who| Style::ALL.map(|style| (who, style)))
}

#[test]
fn y14_a_save_that_has_not_seen_the_other_file_conflicts() {
    for (who, style) in cases() {
        let (_hub, _, mut other) = unaware(who, style, |at, by| at.write(by, "p/f", "proxy"));
        let outcome = (other.peek("p/f"), other.sides("p"));
        assert_eq!(outcome, ("same".into(), vec!["proxy".into()]), "{who} {style:?}");
    }
}

#[test]
fn y14_such_a_deletion_leaves_the_file_and_is_told() {
    for (who, style) in cases() {
        let (hub, mut one, mut other) =
            unaware(who, style, |at, by| at.unlink_as(by, "p/f").unwrap());
        assert_eq!([one.peek("p/f"), other.peek("p/f")], ["same"; 2], "{who} {style:?}");
        assert!(hub.conflicts().is_empty() && one.was_told("was not deleted"), "{who} {style:?}");
    }
}

#[test]
fn y14_such_a_rename_takes_nobodys_file() {
    for (who, style) in cases() {
        let (hub, mut one, mut other) = unaware(who, style, |at, by| {
            at.rename(by, "p/f", "p/g").unwrap();
            at.write(by, "p/g", "edited");
        });
        for station in [&mut one, &mut other] {
            assert_eq!(
                ["p/f", "p/g"].map(|it| station.peek(it)),
                ["same", "edited"],
                "{who} {style:?}"
            );
        }
        assert!(hub.conflicts().is_empty(), "{who} {style:?}");
    }
}

#[test]
fn y14_it_goes_once_both_have_deleted_it() {
    let (hub, [(mut a, ann), (mut b, bob)]) = both_create("p/f", Style::Truncate);
    a.disconnect();
    a.unlink_as(&ann, "p/f").unwrap();
    b.unlink_as(&bob, "p/f").unwrap();
    for station in [&mut b, &mut a] {
        station.connect();
        station.sync();
    }
    assert!(a.names("p").is_empty() && hub.conflicts().is_empty());
}

#[test]
fn y14_it_keeps_the_attributes_of_both_and_both_own_it() {
    let (hub, [(mut a, _), (mut b, _)]) = both_create("p/f", Style::Truncate);
    for (station, mode, name) in [(&mut a, 0o755, "user.ann"), (&mut b, 0o640, "user.bob")] {
        let xattrs = [(name.as_bytes().to_vec().into(), Some(vec![1].into()))].into();
        station
            .set("p/f", AttributePatch { mode: Some(mode), xattrs, ..Default::default() })
            .unwrap();
        station.sync();
    }
    meet(&mut a, &mut b);
    let attributes = hub.entry("p/f").attributes;
    assert_eq!((attributes.mode, attributes.xattrs.len()), (0o750, 2));
    let mut c = third(&hub);
    c.unlink("p/f").unwrap();
    c.sync();
    for station in [&mut a, &mut b] {
        station.sync();
        assert!(station.was_told("deleted by someone who had not read it"));
    }
}

#[test]
fn y14_a_file_that_was_saved_under_a_lock_or_is_spelt_otherwise_conflicts() {
    for (name, is_locked) in [("p/f", true), ("p/F", false)] {
        let ((hub, mut a, mut b), bob) = (pair(), process());
        assert!(b.names("p").is_empty());
        b.disconnect();
        a.write(&process(), "p/f", "same");
        a.sync();
        let opened = b.open_empty(&bob, name).unwrap();
        b.put(&opened, "same");
        is_locked.then(|| crate::guard::lock(&mut b, &opened));
        b.close(&bob, &opened);
        b.drive.unlock(b.now(), opened.node);
        meet(&mut a, &mut b);
        assert_eq!(hub.conflicts(), ["/p/f"], "{name}");
    }
}

#[test]
fn n7_a_duplicate_is_no_base_for_a_later_version() {
    let (hub, [(mut a, ann), (mut b, bob)]) = both_create("p/f", Style::Truncate);
    meet(&mut a, &mut b);
    b.disconnect();
    a.read(&ann, "p/f");
    for content in ["other", "same"] {
        a.write(&ann, "p/f", content);
        a.sync();
    }
    b.unlink_as(&bob, "p/f").unwrap();
    meet(&mut a, &mut b);
    assert_eq!(hub.conflicts().len(), 1);
}

#[test]
fn n7_lock_files_and_edits_still_conflict() {
    let (_hub, [(mut a, _), (mut b, _)]) = both_create("p/bin.lck", Style::Truncate);
    meet(&mut a, &mut b);
    assert_eq!(a.sides("p"), ["same"]);

    let (_hub, mut a, mut b) = pair_with_file();
    b.disconnect();
    for station in [&mut a, &mut b] {
        let editor = process();
        station.read(&editor, "p/f");
        station.write(&editor, "p/f", "same");
    }
    a.sync();
    meet(&mut a, &mut b);
    assert_eq!(a.sides("p"), ["same"]);
}

#[test]
fn y14_a_save_whose_first_step_came_before_the_verdict_conflicts() {
    let (_hub, [(mut a, _), (mut b, bob)]) = both_create("p/f", Style::Truncate);
    b.unlink_as(&bob, "p/f").unwrap();
    b.connect();
    b.run();
    b.write(&bob, "p/f", "proxy");
    sync(&mut b, &mut a);
    assert_eq!((a.peek("p/f"), a.sides("p")), ("same".into(), vec!["proxy".into()]));
}

/// Bob's file is on its way to the hub, while he deletes it and makes it again.
#[test]
fn y14_making_ones_own_again_before_the_verdict_takes_nobodys_file() {
    for restarts in [false, true] {
        let (hub, [(mut a, _), (mut b, bob)]) = both_create("p/f", Style::Truncate);
        let (again, mut closed) = (process(), None);
        b.divert_next_batch = true;
        b.connect();
        b.run();
        b.unlink_as(&bob, "p/f").unwrap();
        b.answer_only_first_after(|b| {
            closed = (!restarts).then(|| b.open_empty(&again, "p/f").unwrap());
            closed.iter().for_each(|it| _ = (b.put(it, "same"), b.flush(&again, it, false)));
        });
        match &closed {
            Some(opened) => b.release(opened),
            None => {
                b.disconnect();
                b.write(&again, "p/f", "same");
                b.restart();
                b.connect();
            }
        }
        _ = b.save(&again, "p/f", "proxy", Style::Truncate);
        sync(&mut b, &mut a);
        assert_eq!((a.peek("p/f"), hub.conflicts().len()), ("same".into(), 1), "{restarts}");
    }
}

#[test]
fn y14_renaming_one_that_a_colleague_has_deleted_takes_no_later_twin() {
    let (hub, mut a, mut b) = pair();
    let (mut c, ann) = (third(&hub), process());
    assert!(c.names("p").is_empty());
    c.disconnect();
    c.write(&process(), "p/f", "same");
    a.write(&ann, "p/f", "same");
    sync(&mut a, &mut b);
    b.peek("p/f");
    [&mut a, &mut b].into_iter().for_each(Station::disconnect);
    a.rename(&ann, "p/f", "p/g").unwrap();
    b.unlink("p/f").unwrap();
    for station in [&mut c, &mut b, &mut a] {
        station.connect();
        station.sync();
    }
    c.sync();
    assert_eq!(["p/f", "p/g"].map(|it| c.peek(it)), ["same"; 2]);
}

#[test]
fn y14_two_who_make_the_same_rename_make_no_twins() {
    for is_refilled in [false, true] {
        let ((hub, mut a, mut b), [ann, bob]) = (pair_with_file(), [process(), process()]);
        b.read(&bob, "p/f");
        b.disconnect();
        a.write(&process(), "p/g", "old");
        a.rename(&ann, "p/f", "p/g").unwrap();
        is_refilled.then(|| a.write(&ann, "p/f", "next"));
        a.sync();
        b.rename(&bob, "p/f", "p/g").unwrap();
        b.write(&bob, "p/g", "edited");
        meet(&mut a, &mut b);
        assert!(!hub.conflicts().contains(&"/p/g".into()), "{is_refilled}");
        assert_eq!(a.peek("p/g"), "edited");
    }
}

#[test]
fn y14_nor_does_it_take_one_that_was_made_again() {
    let (_hub, [(mut a, ann), (mut b, bob)]) = both_create("p/f", Style::Truncate);
    a.disconnect();
    a.rename(&ann, "p/f", "p/g").unwrap();
    b.connect();
    b.sync();
    b.write(&bob, "p/f", "same");
    b.sync();
    meet(&mut b, &mut a);
    assert_eq!(["p/f", "p/g"].map(|it| b.peek(it)), ["same"; 2]);
}
