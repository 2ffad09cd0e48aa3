//! Folders that are listed for a cut, with no program asking.

use std::time::Duration;

use rushes_ledger::{NameKey, StretchSizes};

use crate::support::*;

/// Ann has made three folders in `p`, of four files each, and Bob has listed only `p`.
fn with_folders() -> (Hub, Station) {
    let (hub, mut a, mut b) = pair();
    for folder in ["p/one", "p/two", "p/three"] {
        a.mkdir(folder).unwrap();
        (0..4).for_each(|it| a.write(&process(), &format!("{folder}/{it}"), "v1"));
    }
    sync(&mut a, &mut b);
    b.names("p");
    (hub, b)
}

fn list(hub: &Hub, station: &mut Station, folder: &str, around: Option<&NameKey>) -> Extent {
    let folder = hub.entry(folder).id;
    station.call(|drive, now| drive.list_unasked(now, folder, around)).unwrap()
}

#[test]
fn a_folder_that_was_listed_ahead_opens_offline_after_a_restart() {
    let (hub, mut b) = with_folders();
    assert_eq!(list(&hub, &mut b, "p/one", None), Extent { entries: 4, is_whole: true });
    b.disconnect();
    b.restart();
    assert_eq!(b.peek("p/one/3"), "v1");
    assert_eq!(b.list("p/two"), Err(Errno::Offline));
}

#[test]
fn a_very_wide_folder_is_not_listed_whole_by_a_first_look() {
    let (hub, mut b) = with_folders();
    b.stretches = StretchSizes { whole_up_to: 3, entries: 2 };
    let first = list(&hub, &mut b, "p/one", Some(&NameKey(Vec::new())));
    assert_eq!(first, Extent { entries: 2, is_whole: false });
    assert_eq!(list(&hub, &mut b, "p/one", None), Extent { entries: 4, is_whole: true });
}

#[test]
fn a_folder_that_is_no_longer_wanted_is_forgotten_unless_a_program_has_used_it() {
    let (hub, mut b) = with_folders();
    for _ in 0..2 {
        ["p/one", "p/two", "p/three"].iter().for_each(|it| _ = list(&hub, &mut b, it, None));
        b.sync();
    }
    b.names("p/two");
    for folder in ["p/one", "p/two"] {
        b.drive.let_go_if_unused(b.now(), hub.entry(folder).id);
    }
    hub.pass(Duration::from_mins(20));
    b.sync();
    b.disconnect();
    assert_eq!(["p/one", "p/two", "p/three"].map(|it| b.list(it).is_ok()), [false, true, true]);
}
