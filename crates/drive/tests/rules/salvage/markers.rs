//! H90: a marker does not show while frames that it vouches for are lost.

use super::lose;
use crate::support::*;

/// Two frames in `p/out` have been lost, and `DONE` was written before that was known, or after.
fn lost_render(is_queued: bool, has_blocks: bool) -> (Hub, Station, Station) {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/out").unwrap();
    a.mkdir("p/other").unwrap();
    a.sync();
    let (backup, job) = (hub.back_up(), process());
    for frame in ["p/out/1.exr", "p/out/2.exr"] {
        a.write(&job, frame, "frame");
    }
    a.sync();
    a.disconnect();
    if is_queued {
        a.write(&job, "p/DONE", "done");
    }
    let lost = (!has_blocks).then(|| hub.seal("frame").root);
    hub.0.borrow_mut().lost_blocks.extend(lost);
    lose(&hub, &backup, [&mut a, &mut b]);
    sync(&mut a, &mut b);
    a.restart();
    if !is_queued {
        a.write(&job, "p/DONE", "done");
    }
    (hub, a, b)
}

fn shows(a: &mut Station, b: &mut Station, marker: &str) -> bool {
    (0..3).for_each(|_| sync(a, b));
    b.stat(marker).is_ok()
}

#[test]
fn h90_a_marker_waits_until_its_recovered_frames_are_moved_into_place() {
    for (is_queued, is_away) in [(true, false), (false, false), (true, true)] {
        let (_hub, mut a, mut b) = lost_render(is_queued, true);
        a.write(&process(), "p/other/DONE", "done");
        assert!(shows(&mut a, &mut b, "p/other/DONE"));
        for (index, copy) in b.names("p/out").into_iter().enumerate() {
            assert!(!shows(&mut a, &mut b, "p/DONE"), "the marker shows without its frame");
            let frame = format!("p/out/{}.exr", index + 1);
            let state = &a.status().changes[0].state;
            assert!(matches!(state, QueuedState::Held(why) if why.contains(&frame)), "{state:?}");
            if is_away {
                a.disconnect();
            }
            b.rename(&process(), &format!("p/out/{copy}"), &frame).unwrap();
            b.sync();
            if is_away {
                a.connect();
            }
        }
        assert!(shows(&mut a, &mut b, "p/DONE"));
    }
}

#[test]
fn h90_a_marker_waits_until_frames_with_no_blocks_are_rendered_again() {
    let (_hub, mut a, mut b) = lost_render(true, false);
    a.write(&process(), "p/out/1.exr", "again");
    assert!(!shows(&mut a, &mut b, "p/DONE"));
    b.write(&process(), "p/out/2.exr", "again");
    assert!(shows(&mut a, &mut b, "p/DONE"));
}

#[test]
fn h90_a_marker_waits_for_a_lost_rename_of_its_frames() {
    let (hub, mut a, mut b) = pair();
    a.mkdir("p/wip").unwrap();
    a.write(&process(), "p/wip/1.exr", "frame");
    a.sync();
    let backup = hub.back_up();
    a.rename(&process(), "p/wip", "p/v1").unwrap();
    a.sync();
    lose(&hub, &backup, [&mut a, &mut b]);
    a.write(&process(), "p/DONE", "done");
    assert!(!shows(&mut a, &mut b, "p/DONE"));
    a.rename(&process(), "p/wip", "p/v1").unwrap();
    assert!(shows(&mut a, &mut b, "p/DONE"));
}
