//! Journals written by earlier releases must still load.

use std::time::Duration;

use rushes_ledger::AttributePatch;

use crate::support::*;

/// A workstation with one of every kind of row.
fn busy_workstation() -> (Hub, Station) {
    let (hub, mut a, mut b) = pair_with_file();
    b.write(&process(), "p/f", "bob");
    a.run();
    a.write(&process(), "p/f", "ann");
    a.request(Change::Reserve { scope: hub.entry("p").id, term: Duration::from_secs(3600) });
    a.disconnect();
    a.mkdir("p/d").unwrap();
    a.write(&process(), "p/d/saved", "queued");
    a.rename(&process(), "p/d/saved", "p/d/moved").unwrap();
    a.symlink("p/link", "f").unwrap();
    a.unlink("p/link").unwrap();
    a.set("p", AttributePatch { mode: Some(0o700), ..Default::default() }).unwrap();
    let editor = process();
    let opened = a.open_empty(&editor, "p/closed").unwrap();
    a.put(&opened, "marked");
    a.flush(&editor, &opened, false);
    a.run();
    (hub, a)
}

#[test]
fn a_version_1_journal_loads_and_its_queue_commits() {
    let (hub, mut a) = busy_workstation();
    let rows = include_str!("journal-v1.txt").lines().filter_map(|line| line.split_once(' '));
    a.disk.rows =
        rows.map(|(key, value)| (hex::decode(key).unwrap(), hex::decode(value).unwrap())).collect();
    a.start();
    assert_eq!(a.sides("p"), ["ann"]);
    assert!(a.was_told("conflict") && a.drive.reservations().count() == 1);
    a.connect();
    a.sync();
    assert_eq!(hub.history("p/d/moved"), ["queued"]);
    assert_eq!(hub.history("p/closed"), ["marked"]);
    assert_eq!(hub.history("p/link"), ["f", "deleted"]);
    assert_eq!(hub.entry("p").attributes.mode, 0o700);
}

#[test]
fn a_damaged_row_is_an_error() {
    let (_hub, a) = busy_workstation();
    for (key, value) in a.disk.rows {
        let rows = [(key, value[..value.len() - 1].to_vec())];
        let rows = rushes_drive::RowsInMemory::holding(rows);
        assert!(Drive::recover(Settings::default(), rushes_format::MachineId(1), 1, rows).is_err());
    }
}
