//! A folder with work in it shows where the hub has it, and hides no other.

use crate::support::*;

/// Ann is writing a log in `p/cache`, and has never listed `p/old`.
fn with_open_log() -> (Hub, Station, Station, Opened) {
    let (hub, mut a, mut b) = pair();
    ["p/cache", "p/old", "p/old/deep"].iter().for_each(|it| _ = b.mkdir(it).unwrap());
    b.write(&process(), "p/cache/sim", "old");
    sync(&mut b, &mut a);
    let log = a.open_empty(&process(), "p/cache/log").unwrap();
    a.put(&log, "started");
    (hub, a, b, log)
}

#[test]
fn y5_a_folder_with_an_open_file_shows_where_a_colleague_has_moved_it() {
    let (hub, mut a, mut b, log) = with_open_log();
    b.rename(&process(), "p/cache", "p/old/deep/cache").unwrap();
    sync(&mut b, &mut a);
    assert_eq!(a.names("p"), ["old"]);
    assert_eq!(a.names("p/old/deep/cache"), ["log", "sim"]);
    a.close(&process(), &log);
    a.sync();
    assert_eq!(hub.history("p/old/deep/cache/log"), ["started"]);
}

#[test]
fn y5_a_folder_that_has_gone_gives_its_name_to_the_next_and_its_work_still_lands() {
    let (hub, mut a, mut b, log) = with_open_log();
    b.unlink("p/cache/sim").unwrap();
    b.rmdir("p/cache").unwrap();
    sync(&mut b, &mut a);
    b.mkdir("p/cache").unwrap();
    b.write(&process(), "p/cache/sim", "new");
    sync(&mut b, &mut a);
    assert_eq!(a.peek("p/cache/sim"), "new");
    let spare = a.names("p").into_iter().find(|it| it.starts_with("cache (unsent")).unwrap();
    assert_eq!(a.names(&format!("p/{spare}")), ["log"]);
    a.close(&process(), &log);
    a.sync();
    assert_eq!(hub.history("p/cache/log"), ["started"]);
    assert_eq!(a.names("p"), ["cache", "old"]);
}

#[test]
fn y5_it_takes_no_new_name_until_the_hub_has_said_where_it_is() {
    for is_answered in [false, true] {
        let (hub, mut a, mut b, _log) = with_open_log();
        let (folder, file) = (hub.entry("p").id, hub.entry("p/cache").id);
        b.unlink("p/cache/sim").unwrap();
        b.rmdir("p/cache").unwrap();
        b.sync();
        let news = rushes_ledger::News::File(rushes_ledger::Update::Absent { folder, file });
        a.drive.handle_news(a.now(), hub.position(), [news]);
        is_answered.then(|| a.run());
        a.disconnect();
        a.record();
        a.restart();
        assert_eq!(a.mkdir("p/cache/new").err(), (!is_answered).then_some(Errno::Offline));
    }
}

#[test]
fn y5_nor_does_one_that_is_kept_out_of_a_loop_of_moves_hide_the_next() {
    let (hub, mut a, mut b) = pair();
    ["p/x", "p/y"].iter().for_each(|it| _ = b.mkdir(it).unwrap());
    sync(&mut b, &mut a);
    a.stall_uploads_from = 1;
    a.write(&process(), "p/x/saved", "work");
    a.rename(&process(), "p/x", "p/y/x").unwrap();
    b.rename(&process(), "p/y", "p/x/y").unwrap();
    b.mkdir("p/y").unwrap();
    b.write(&process(), "p/y/sim", "new");
    sync(&mut b, &mut a);
    assert_eq!(a.names("p/y"), ["sim"]);
    let spare = a.names("p").into_iter().find(|it| it.starts_with("y (unsent")).unwrap();
    assert_eq!(a.peek(&format!("p/{spare}/x/saved")), "work");
    a.stall_uploads_from = u64::MAX;
    a.sync();
    assert_eq!(hub.history("p/x/saved"), ["work"]);
    assert_eq!(a.names("p"), ["x", "y"]);
}
