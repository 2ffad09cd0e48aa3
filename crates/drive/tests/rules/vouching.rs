//! What an `fsync` waits for, on a machine that waits for the hub.

use rushes_drive::{Delivery, Subject};

use crate::support::*;

#[test]
fn y1_it_waits_for_a_move_to_a_backups_name_and_for_the_rename_of_a_folder_above() {
    for (from, to, file) in [("p/d/f", "p/d/f.old", "p/d/f.old"), ("p/d", "p/e", "p/e/f")] {
        let (hub, mut a, _b) = pair();
        a.mkdir("p/d").unwrap();
        a.write(&process(), "p/d/f", "v1");
        a.sync();
        a.disconnect();
        a.rename(&process(), from, to).unwrap();
        let node = a.stat(file).unwrap().node;
        let ops = a.drive.send_at_once(a.now(), Subject::Content(node));
        assert_eq!(ops.len(), 1, "{to}");
        a.connect();
        a.sync();
        assert_eq!(a.drive.delivery_of(ops[0]), Delivery::Recorded);
        assert_eq!(hub.history(file), ["v1"]);
    }
}
