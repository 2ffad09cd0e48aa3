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
