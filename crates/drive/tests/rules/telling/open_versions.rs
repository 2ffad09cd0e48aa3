//! A version stays open until its writer has gone, and never longer.

use rushes_drive::Opened;

use crate::support::*;

/// A has synced half of `p/f`, and the hub has that.
fn synced_half() -> (Hub, Station, Station, Caller, Opened) {
    let ((hub, mut a, mut b), writer) = (pair_with_file(), process());
    let opened = a.open_empty(&writer, "p/f").unwrap();
    a.put(&opened, "half");
    a.fsync(&opened);
    sync(&mut a, &mut b);
    assert!(b.stat("p/f").unwrap().is_open && !a.stat("p/f").unwrap().is_open);
    (hub, a, b, writer, opened)
}

#[test]
fn f15_it_ends_however_its_writer_goes() {
    let endings: [fn(&mut Station, &Caller, &Opened); 6] = [
        |a, writer, opened| a.close(writer, opened),
        |a, writer, opened| a.kill(writer, opened),
        |a, _, _| a.restart(),
        |a, writer, opened| {
            a.put(opened, "all");
            a.close(writer, opened);
        },
        |a, _, opened| {
            a.put(opened, "more");
            a.restart();
        },
        |a, writer, opened| {
            a.open(&process(), "p/f", OpenFlags::default()).unwrap();
            a.close(writer, opened);
        },
    ];
    for (index, end) in endings.into_iter().enumerate() {
        let (hub, mut a, mut b, writer, opened) = synced_half();
        end(&mut a, &writer, &opened);
        sync(&mut a, &mut b);
        assert!(!b.stat("p/f").unwrap().is_open && hub.conflicts().is_empty(), "{index}");
    }
}

#[test]
fn f15_it_ends_wherever_its_file_has_gone() {
    for (is_by_colleague, to) in [(false, "p/g"), (false, "p/old"), (true, "p/g")] {
        let (hub, mut a, mut b, writer, opened) = synced_half();
        a.write(&writer, "p/old", "old");
        let mover = if is_by_colleague { &mut b } else { &mut a };
        mover.rename(&writer, "p/f", to).unwrap();
        sync(&mut b, &mut a);
        assert!(hub.entry(to).is_open(), "{to}");
        a.close(&writer, &opened);
        a.sync();
        assert!(!hub.entry(to).is_open(), "{to}");
    }
}

#[test]
fn f15_its_end_is_silent_if_a_colleague_has_saved_or_deleted_the_file() {
    for deletes in [false, true] {
        let ((hub, mut a, mut b, writer, opened), editor) = (synced_half(), process());
        b.read(&editor, "p/f");
        match deletes {
            true => b.unlink_as(&editor, "p/f").unwrap(),
            false => b.write(&editor, "p/f", "theirs"),
        }
        sync(&mut b, &mut a);
        let (history, told) = (hub.everything(), a.status().notices.len());
        a.close(&writer, &opened);
        a.sync();
        assert!(hub.everything() == history && a.status().notices.len() == told);
    }
}

#[test]
fn f15_a_save_that_has_not_left_needs_no_end_of_its_own() {
    let ((hub, mut a, _b), writer) = (pair_with_file(), process());
    a.disconnect();
    let opened = a.open_empty(&writer, "p/f").unwrap();
    a.put(&opened, "all");
    a.fsync(&opened);
    a.close(&writer, &opened);
    assert_eq!(a.status().queued, 1);
    a.connect();
    a.sync();
    assert!(!hub.entry("p/f").is_open());
}
