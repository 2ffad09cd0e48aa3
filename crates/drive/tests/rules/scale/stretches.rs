//! Opening files in a very wide folder without listing it.

use rushes_drive::Invalidation;
use rushes_ledger::{FileId, StretchSizes};

use crate::support::*;

const FRAMES: usize = 200;

fn frame(number: usize) -> String {
    format!("p/wide/a.{number:04}.jp2")
}

/// The second workstation has read frame 100.
fn wide_pair() -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/wide").unwrap();
    (0..FRAMES).for_each(|it| a.write(&process(), &frame(it), "v1"));
    sync(&mut a, &mut b);
    b.stretches = StretchSizes { whole_up_to: 50, entries: 32 };
    assert_eq!(b.read(&process(), &frame(100)), "v1");
    (hub, a, b)
}

#[test]
fn offline_a_stretch_shows_what_it_has_and_calls_nothing_else_missing() {
    let (_hub, _a, mut b) = wide_pair();
    b.disconnect();
    assert_eq!(b.stat("p/wide/a.0100.txt"), Err(Errno::NotFound));
    for _ in 0..2 {
        assert_eq!([b.peek(&frame(95)), b.peek(&frame(115))], ["v1"; 2]);
        assert_eq!(b.stat(&frame(5)), Err(Errno::Offline));
        assert_eq!(b.list("p/wide"), Err(Errno::Offline));
        assert_eq!(b.mkdir("p/wide/new"), Err(Errno::Offline));
        b.restart();
    }
}

#[test]
fn a_player_finds_its_next_frames_without_waiting_in_either_direction() {
    for frames in [Vec::from_iter(100..FRAMES), Vec::from_iter((50..100).rev())] {
        let (_hub, _a, mut b) = wide_pair();
        for number in frames {
            b.drive.locate(b.now(), &path(&frame(number))).unwrap();
            b.run();
        }
        b.disconnect();
        assert_eq!(b.stat(&frame(5)), Err(Errno::Offline));
    }
}

#[test]
fn a_stretch_follows_the_feed_and_is_not_trusted_after_an_absence() {
    for is_away in [false, true] {
        let (hub, mut a, mut b) = wide_pair();
        a.write(&process(), &frame(100), "v2");
        a.unlink(&frame(101)).unwrap();
        a.write(&process(), "p/wide/a.0100.txt", "new");
        a.sync();
        if is_away {
            b.restart();
            assert!(b.drive.stale_folders(FileId::ROOT).contains(&hub.entry("p/wide").id));
        }
        b.run();
        assert_eq!(b.stat(&frame(101)), Err(Errno::NotFound));
        assert_eq!([b.peek(&frame(100)), b.peek("p/wide/a.0100.txt")], ["v2", "new"]);
        assert_eq!(b.names("p/wide"), a.names("p/wide"));
    }
}

#[test]
fn an_outdated_save_in_a_stretch_is_a_conflict_whose_side_can_be_opened_by_name() {
    let (hub, mut a, mut b) = wide_pair();
    b.disconnect();
    a.write(&process(), &frame(100), "ann");
    a.sync();
    b.write(&process(), &frame(100), "bob");
    b.connect();
    sync(&mut b, &mut a);
    let mut c = third(&hub);
    c.stretches = StretchSizes { whole_up_to: 50, entries: 1 };
    let side = a.names("p/wide").into_iter().find(|it| it.contains("conflict")).unwrap();
    assert_eq!(c.peek(&format!("p/wide/{side}")), "bob");
}

#[test]
fn the_kernel_is_told_of_a_name_in_a_stretch_that_another_file_took_during_an_absence() {
    let (_hub, mut a, mut b) = wide_pair();
    let old = b.stat(&frame(100)).unwrap();
    a.unlink(&frame(100)).unwrap();
    a.sync();
    a.rename(&process(), &frame(5), &frame(100)).unwrap();
    a.sync();
    b.restart();
    b.run();
    assert_ne!(b.stat(&frame(100)).unwrap().node, old.node);
    assert!(b.invalidations.contains(&Invalidation::Name { folder: old.parent, name: old.name }));
}
