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
fn limit_e36_a_replacement_that_was_synced_before_the_failure_stays_and_its_writer_is_told() {
    for (content, is_closed) in [("part", false), ("whole", false), ("whole", true)] {
        let ((hub, mut a, _b), writer) = (pair_with_file(), process());
        let opened = a.open_empty(&writer, "p/f").unwrap();
        a.put(&opened, content);
        a.fsync(&opened);
        is_closed.then(|| a.flush(&writer, &opened, false));
        assert_eq!(a.drive.has_open_replacements(), !is_closed);
        a.drive.note_failed_read(a.now(), &[writer.process]);
        a.close(&writer, &opened);
        a.sync();
        assert_eq!(hub.history("p/f"), ["v1", content]);
        assert_eq!(a.was_told("may be unfinished"), !is_closed);
    }
}
