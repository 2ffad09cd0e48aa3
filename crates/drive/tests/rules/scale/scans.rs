//! What a `find` over a large tree leaves behind.

use std::time::Duration;

use crate::support::*;

/// The second workstation has used `p/work`, and then scanned forty folders of ten files.
fn after_a_scan(max_view_entries: usize) -> (Hub, Station) {
    let (hub, mut a, mut b) = pair();
    let folders = Vec::from_iter((10..50).map(|it| format!("p/tree/{it}")));
    ["p/work", "p/tree"].iter().for_each(|it| drop(a.mkdir(it)));
    for folder in &folders {
        a.mkdir(folder).unwrap();
        (0..10).for_each(|file| a.write(&process(), &format!("{folder}/{file}"), "x"));
    }
    a.sync();
    b.settings.max_view_entries = max_view_entries;
    b.restart();
    b.names("p/work");
    for folder in ["p/tree"].into_iter().chain(folders.iter().map(String::as_str)) {
        hub.pass(Duration::from_millis(10));
        b.names(folder);
        let node = b.stat(folder).unwrap().node;
        b.drive.note_folder_opened(b.now(), node);
    }
    b.run();
    (hub, b)
}

#[test]
fn a_scan_pushes_no_folder_in_use_out_of_the_view() {
    let (_hub, mut b) = after_a_scan(300);
    b.disconnect();
    assert!(b.list("p/work").is_ok());
    assert!((10..50).any(|it| b.list(&format!("p/tree/{it}")) == Err(Errno::Offline)));
}

#[test]
fn a_scanned_folder_is_not_followed_for_long_unless_a_file_in_it_is_opened() {
    let (hub, mut b) = after_a_scan(1000);
    let opened = b.stat("p/tree/48/1").unwrap().node;
    [true, false].into_iter().for_each(|is_open| b.drive.keep_file(opened, is_open));
    let is_followed = |b: &Station, folder| b.watched.contains(&hub.entry(folder).id);
    assert!(is_followed(&b, "p/tree/49"));
    hub.pass(Duration::from_secs(20 * 60));
    b.run();
    let followed = ["p/work", "p/tree/10", "p/tree/48", "p/tree/49"].map(|it| is_followed(&b, it));
    assert_eq!(followed, [true, true, true, false]);
}

#[test]
fn z23_a_full_view_keeps_the_folder_in_which_a_call_has_waited_for_a_locks_name() {
    let (hub, mut b) = after_a_scan(30);
    b.write(&process(), "p/work/claim", "bob");
    b.sync();
    let (folder, lock) = (b.stat("p/work").unwrap().node, Name::new("job.lock").unwrap());
    let (from, to) = ((folder, &Name::new("claim").unwrap()), (folder, &lock));
    b.drive.rename(b.now(), &process(), from, to, false).unwrap();
    let claim = b.drive.rename_claim(b.now(), folder, &lock).unwrap();
    while hub.find("p/work/job.lock").is_none() {
        assert!(matches!(b.drive.confirm_rename(b.now(), &claim, true), Err(Stop::Need(_))));
        b.run();
    }
    for other in 10..50 {
        hub.pass(Duration::from_secs(1));
        b.peek(&format!("p/tree/{other}/0"));
    }
    assert_eq!(b.drive.confirm_rename(b.now(), &claim, true), Ok(()));
}
