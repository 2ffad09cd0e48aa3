//! A later change never assumes that a refused one happened.

use std::time::Duration;

use rushes_ledger::Action;

use crate::support::*;

/// `p/cut/index` holds `v1`, and both workstations have seen it.
fn pair_with_folder() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    b.mkdir("p/cut").unwrap();
    b.write(&process(), "p/cut/index", "v1");
    sync(&mut b, &mut a);
    a.read(&process(), "p/cut/index");
    (hub, a, b)
}

#[test]
fn o12_a_new_folder_does_not_merge_with_the_one_that_was_not_moved() {
    let (hub, mut a, mut b) = pair_with_folder();
    a.disconnect();
    a.rename(&process(), "p/cut", "p/old").unwrap();
    a.mkdir("p/cut").unwrap();
    a.write(&process(), "p/cut/index", "fresh");
    b.mkdir("p/old").unwrap();
    b.sync();
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!([b.peek("p/cut/index"), b.peek("p/cut (ann)/index")], ["v1", "fresh"]);
    assert!(a.was_told("was not moved") && a.was_told("its own was taken"));
    assert_eq!((a.names("p"), hub.conflicts().len()), (b.names("p"), 0));
}

#[test]
fn o12_a_new_file_does_not_replace_the_one_that_was_not_moved() {
    let (hub, mut a, mut b) = pair_with_file();
    let editor = process();
    a.read(&editor, "p/f");
    a.disconnect();
    a.rename(&editor, "p/f", "p/approved").unwrap();
    a.sync();
    a.write(&editor, "p/f", "experiment");
    b.mkdir("p/approved").unwrap();
    b.sync();
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!(hub.history("p/f"), ["v1", "side:experiment"]);
}

#[test]
fn o13_a_save_in_the_old_folder_does_not_displace_one_in_the_new() {
    let (hub, mut a, _b) = pair_with_folder();
    let editor = process();
    a.write(&editor, "p/cut/index", "v2");
    a.rename(&editor, "p/cut", "p/old").unwrap();
    a.mkdir("p/cut").unwrap();
    a.sync();
    a.stall_uploads_from = 10;
    a.write(&editor, "p/cut/index", "a long render");
    a.write(&editor, "p/old/index", "touched");
    a.sync();
    a.stall_uploads_from = u64::MAX;
    a.sync();
    assert_eq!([a.peek("p/cut/index"), a.peek("p/old/index")], ["a long render", "touched"]);
    assert_eq!(hub.conflicts(), [""; 0]);
}

#[test]
fn o22_a_rename_that_a_colleague_has_made_too_brings_no_old_content_back() {
    let (hub, mut a, mut b) = pair_with_file();
    a.rename(&process(), "p/f", "p/g").unwrap();
    b.write(&process(), "p/f", "bob");
    b.rename(&process(), "p/f", "p/g").unwrap();
    b.rename(&process(), "p/g", "p/h").unwrap();
    b.drive.end_waits();
    hub.pass(Duration::from_millis(200));
    b.run();
    a.run();
    assert_eq!(a.names("p"), ["g", "h"]);
    a.rename(&process(), "p/g", "p/h").unwrap();
    sync(&mut a, &mut b);
    assert_eq!((a.names("p"), a.peek("p/h")), (vec!["h".into()], "bob".into()));
    assert_eq!(hub.conflicts(), [""; 0]);
}

#[test]
fn o25_a_rename_that_outlasts_its_reservation_is_refused() {
    let (hub, mut a, mut b) = pair_with_folder();
    a.mkdir("p/cut/reel").unwrap();
    a.write(&process(), "p/new", "late");
    a.sync();
    let (scope, term) = (hub.entry("p/cut").id, Duration::from_secs(3600));
    let Verdict::Reserved(held) = a.request(Change::Reserve { scope, term }) else { panic!() };
    a.disconnect();
    hub.manage(Action::BreakReservation(held.id));
    for [from, to] in [["new", "cut/new"], ["cut/index", "cut/x"], ["cut/reel", "cut/y"]] {
        a.rename(&process(), &format!("p/{from}"), &format!("p/{to}")).unwrap();
    }
    a.sync();
    a.connect();
    sync(&mut a, &mut b);
    assert_eq!(b.names("p/cut"), ["index", "reel"]);
    assert_eq!(a.peek("p/new"), "late");
    assert!(a.was_told("was not moved: it arrived after its reservation had ended"));
}

#[test]
fn o24_a_folder_that_merged_does_not_take_a_colleagues_files_along() {
    for is_shared in [true, false] {
        let (_hub, mut a, mut b) = pair();
        a.mkdir("p/q").unwrap();
        sync(&mut a, &mut b);
        a.names("p/q");
        a.disconnect();
        a.mkdir("p/export").unwrap();
        a.write(&process(), "p/export/mine", "ann");
        a.rename(&process(), "p/export", "p/q/delivery").unwrap();
        b.mkdir("p/export").unwrap();
        if is_shared {
            b.write(&process(), "p/export/internal", "bob");
        }
        b.sync();
        a.connect();
        sync(&mut a, &mut b);
        match is_shared {
            true => assert_eq!(b.names("p/export"), ["internal", "mine"]),
            false => assert_eq!(b.names("p/q/delivery"), ["mine"]),
        }
        assert_eq!(a.was_told("was not moved"), is_shared);
    }
}

#[test]
fn o12_a_save_that_follows_the_news_of_a_refused_move_is_no_conflict() {
    let styles = [Style::Vim, Style::Blender, Style::Tar, Style::Truncate];
    for (file, style) in
        ["p/cut", "p/mix.temp.wav"].into_iter().flat_map(|it| styles.map(|style| (it, style)))
    {
        let (hub, mut a, mut b) = pair();
        a.write(&process(), file, "v1");
        sync(&mut a, &mut b);
        a.disconnect();
        a.rename(&process(), file, "p/approved").unwrap();
        b.mkdir("p/approved").unwrap();
        b.sync();
        a.connect();
        sync(&mut a, &mut b);
        let editor = process();
        assert_eq!(a.read(&editor, file), "v1");
        a.save(&editor, file, "v2", style).unwrap();
        sync(&mut a, &mut b);
        assert_eq!(hub.history(file), ["v1", "v2"], "{file}, {style:?}");
    }
}
