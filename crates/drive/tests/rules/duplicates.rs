//! Two new files with one name and the same bytes are one.

use rushes_ledger::VersionKind;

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
fn n7_they_make_one_version_however_they_were_saved() {
    for style in Style::ALL {
        let (hub, [(mut a, _), (mut b, _)]) = both_create("p/f", style);
        meet(&mut a, &mut b);
        assert_eq!([a.names("p"), b.names("p")], [["f"], ["f"]], "{style:?}");
        let kinds = Vec::from_iter(hub.everything()["/p/f"][0].1.iter().map(|it| it.kind));
        assert_eq!(kinds, [VersionKind::Saved, VersionKind::Yielded], "{style:?}");
        assert!(a.status().notices.is_empty() && b.status().notices.is_empty(), "{style:?}");
    }
}

#[test]
fn n7_either_author_may_go_on_and_the_other_then_conflicts() {
    for first in [0, 1] {
        let (hub, mut both) = both_create("p/f", Style::Truncate);
        let [(a, _), (b, _)] = &mut both;
        meet(a, b);
        both.rotate_left(first);
        let [(one, ones), (other, others)] = &mut both;
        one.write(ones, "p/f", "first");
        sync(one, other);
        assert!(hub.conflicts().is_empty(), "{first}");
        other.write(others, "p/f", "second");
        sync(other, one);
        assert_eq!((one.peek("p/f"), one.sides("p")), ("first".into(), vec!["second".into()]));
    }
}

#[test]
fn n7_what_was_queued_behind_a_duplicate_applies_to_the_file() {
    let (hub, [(mut a, _), (mut b, bob)]) = both_create("p/f", Style::Truncate);
    b.rename(&bob, "p/f", "p/g").unwrap();
    b.write(&bob, "p/g", "edited");
    meet(&mut a, &mut b);
    assert_eq!((a.names("p"), a.peek("p/g")), (vec!["g".into()], "edited".into()));
    assert!(hub.conflicts().is_empty());

    let (_hub, [(mut a, _), (mut b, bob)]) = both_create("p/f", Style::Truncate);
    b.unlink_as(&bob, "p/f").unwrap();
    meet(&mut a, &mut b);
    assert!(a.names("p").is_empty() && a.was_told("deleted by someone who had not read it"));
}

#[test]
fn n7_a_duplicate_is_no_base_for_a_later_version() {
    let (hub, [(mut a, ann), (mut b, bob)]) = both_create("p/f", Style::Truncate);
    meet(&mut a, &mut b);
    b.disconnect();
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
