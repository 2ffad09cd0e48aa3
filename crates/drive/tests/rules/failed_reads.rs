//! A failed read cuts short the replacements that its process has open.

use crate::support::*;

#[test]
fn e36_a_failed_read_cuts_short_only_its_own_processs_replacements() {
    for (is_own, flags, history) in [
        (true, OpenFlags { truncate: true, append: false }, ["v1", "unfinished:part"]),
        (false, OpenFlags { truncate: true, append: false }, ["v1", "part"]),
        (true, OpenFlags { truncate: false, append: true }, ["v1", "part"]),
    ] {
        let ((hub, mut a, _b), copier) = (pair_with_file(), process());
        let opened = a.open(&copier, "p/f", flags).unwrap();
        let reader = if is_own { copier.process } else { process().process };
        a.drive.note_failed_read(a.now(), &[reader]);
        a.put(&opened, "part");
        a.close(&copier, &opened);
        a.sync();
        assert_eq!(hub.history("p/f"), history);
        assert_eq!(a.was_told("could not read"), is_own && flags.truncate);
    }
}

/// A copy with `O_SYNC` and a program that syncs a whole save make the same calls.
#[test]
fn e36_a_replacement_that_was_synced_before_the_failure_becomes_a_side() {
    for (is_sent, is_closed) in [(false, false), (true, false), (true, true)] {
        let ((hub, mut a, mut b), writer) = (pair_with_file(), process());
        let opened = a.open_empty(&writer, "p/f").unwrap();
        a.put(&opened, "part");
        a.fsync(&opened);
        is_sent.then(|| a.sync());
        is_closed.then(|| a.flush(&writer, &opened, false));
        assert_eq!(a.drive.has_open_replacements(), !is_closed);
        a.drive.note_failed_read(a.now(), &[writer.process]);
        a.close(&writer, &opened);
        a.sync();
        b.sync();
        assert_eq!([a.peek("p/f"), b.peek("p/f")], [if is_closed { "part" } else { "v1" }; 2]);
        let history = ["v1", "part", "v1", "side:part"];
        assert_eq!(hub.history("p/f"), history[..if is_closed { 2 } else { 4 }]);
        assert_eq!(a.was_told("could not read"), !is_closed);
    }
}

#[test]
fn z101_nothing_vouches_for_the_file_until_it_is_saved_again() {
    let ((_hub, mut a, _b), task) = (pair_with_file(), process());
    let is_set_aside = |a: &mut Station| {
        let node = a.stat("p/f").unwrap().node;
        a.drive.is_set_aside(rushes_drive::Subject::Content(node))
    };
    let opened = a.open_empty(&task, "p/f").unwrap();
    a.drive.note_failed_read(a.now(), &[task.process]);
    a.put(&opened, "output");
    a.close(&task, &opened);
    a.sync();
    assert!(is_set_aside(&mut a));
    a.restart();
    assert!(is_set_aside(&mut a));
    a.write(&task, "p/f", "output");
    assert!(!is_set_aside(&mut a));
}
