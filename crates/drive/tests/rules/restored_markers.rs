//! S13 after a restore: a marker still shows only after the saves made before it.

use std::time::Duration;

use crate::restored::{PATIENCE, come_back, lose, settle};
use crate::support::*;

#[test]
fn h34_a_marker_waits_for_a_save_that_awaits_a_colleagues_lost_one() {
    for does_return in [true, false] {
        let (hub, mut a, mut b) = pair_with_file();
        let backup = hub.back_up();
        b.write(&process(), "p/f", "bob");
        sync(&mut b, &mut a);
        lose(&hub, backup, [&mut a, &mut b]);
        come_back(&mut a);
        a.read(&process(), "p/f");
        a.write(&process(), "p/f", "ann");
        a.write(&process(), "p/DONE", "ok");
        for _ in 0..3 {
            hub.pass(Duration::from_secs(60));
            a.sync();
        }
        assert_eq!(hub.history("p/f"), ["v1"]);
        assert!(hub.find("p/DONE").is_none(), "the marker came first");
        match does_return {
            true => come_back(&mut b),
            false => hub.pass(2 * PATIENCE),
        }
        settle(&mut a, &mut b);
        assert!(hub.history("p/f").last().unwrap().ends_with("ann"));
        assert_eq!(hub.history("p/DONE"), ["ok"]);
    }
}

/// The feed tells only how a batch ends, so this workstation's mirror has never had `p/g`.
#[test]
fn h38_a_file_that_was_made_and_renamed_away_in_one_batch_does_not_reappear() {
    let (hub, mut a, mut b) = pair_with_file();
    let backup = hub.back_up();
    b.write(&process(), "p/f", "bob");
    sync(&mut b, &mut a);
    a.read(&process(), "p/f");
    a.disconnect();
    a.write(&process(), "p/g", "ann");
    a.rename(&process(), "p/g", "p/f").unwrap();
    hub.pass(Duration::from_secs(60));
    come_back(&mut a);
    lose(&hub, backup, [&mut a, &mut b]);
    come_back(&mut a);
    assert_eq!(hub.history("p/g"), ["ann"]);
    assert_eq!(a.names("p"), ["f"]);
    come_back(&mut b);
    settle(&mut a, &mut b);
    b.write(&process(), "p/g", "new");
    sync(&mut b, &mut a);
    assert_eq!([a.peek("p/f"), a.peek("p/g")], ["ann", "new"]);
}
