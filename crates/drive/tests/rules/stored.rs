//! Journals written by earlier releases must still load.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rushes_format::MachineId;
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

fn version_1_rows() -> BTreeMap<Vec<u8>, Vec<u8>> {
    rows_in(include_str!("journal-v1.txt"))
}

fn rows_in(text: &str) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let rows = text.lines().filter_map(|line| line.split_once(' '));
    rows.map(|(key, value)| (hex::decode(key).unwrap(), hex::decode(value).unwrap())).collect()
}

/// The journal knows the hub's files by the ids of its release, which had no unguessable half.
fn give_released_id(hub: &Hub, path: &str) {
    let id = hub.entry(path).id;
    let sorting = (id.as_u128() >> 64) as u64;
    let released = rushes_ledger::FileId::new(sorting >> 32, sorting & u64::from(u32::MAX));
    replace_in_tables(hub, &id.0, &released.0);
}

fn replace_in_tables(hub: &Hub, old: &[u8], new: &[u8]) {
    let replace = |mut bytes: Vec<u8>| {
        while let Some(at) = bytes.windows(old.len()).position(|it| it == old) {
            bytes[at..][..old.len()].copy_from_slice(new);
        }
        bytes
    };
    let tables = &mut hub.0.borrow_mut().log.tables;
    *tables =
        std::mem::take(tables).into_iter().map(|(key, row)| (replace(key), replace(row))).collect();
}

#[test]
fn a_version_1_journal_loads_and_its_queue_commits() {
    let (hub, mut a) = busy_workstation();
    ["p/f", "p"].into_iter().for_each(|path| give_released_id(&hub, path));
    // That release counted reservations from one.
    let number = a.drive.reservations().next().unwrap().id.0;
    replace_in_tables(&hub, &number.to_be_bytes(), &1u64.to_be_bytes());
    a.disk.rows = version_1_rows();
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
fn a_version_1_journal_is_converted_once_and_in_one_transaction() {
    let is_old = |key: &Vec<u8>| b"qcdb".contains(&key[0]);
    let start = |rows: &BTreeMap<_, _>| {
        let disk = RowsInMemory::holding(rows.clone());
        Drive::recover(Settings::default(), MachineId(1), 1, disk).unwrap().take_writes().rows
    };
    let mut rows = version_1_rows();
    assert!(rows.keys().any(is_old));
    for (key, value) in start(&rows) {
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(&key),
        };
    }
    assert!(!rows.keys().any(is_old));
    assert_eq!(start(&rows), []);
}

/// 01544c6b had set a save of `p/f` aside, and was holding `p/DONE`.
#[test]
fn a_marker_that_version_4_held_waits_until_its_work_is_saved_again() {
    let (_hub, mut a, mut b) = pair_with_file();
    a.disk.rows = rows_in(include_str!("set-aside-v4.txt"));
    for _ in 0..2 {
        a.start();
        a.connect();
        sync(&mut a, &mut b);
        assert_eq!((a.status().held, b.names("p")), (1, vec!["f".into()]));
    }
    a.read(&process(), "p/f");
    a.write(&process(), "p/f", "v2");
    a.sync();
    a.restart();
    a.write(&process(), "p/next.done", "");
    sync(&mut a, &mut b);
    assert_eq!(b.names("p"), ["DONE", "f", "next.done"]);
}

#[test]
fn a_damaged_row_is_an_error() {
    let (_hub, a) = busy_workstation();
    for (key, value) in a.disk.rows {
        let rows = RowsInMemory::holding([(key, value[..value.len() - 1].to_vec())]);
        let Ok(mut drive) = Drive::recover(Settings::default(), MachineId(1), 1, rows) else {
            continue;
        };
        // A base or a commit is read only when it is needed, and then the drive must not carry on without it.
        let read_all = AssertUnwindSafe(|| {
            drive.judge_mut().prune_bases(Now::default(), &mut Pruning::default());
            drive.handle_history_lost(Now::default());
            drive.questions_after_loss()
        });
        assert!(catch_unwind(read_all).is_err());
    }
}

/// Two tables under one tag would read each other's rows at the next start.
#[test]
fn every_table_has_a_tag_of_its_own() {
    let mut waiting = vec![std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("src")];
    let mut tags = std::collections::BTreeMap::new();
    while let Some(path) = waiting.pop() {
        if path.is_dir() && !path.ends_with("released") {
            waiting.extend(path.read_dir().unwrap().map(|it| it.unwrap().path()));
        } else if path.is_file() {
            for field in std::fs::read_to_string(&path).unwrap().split("Table<b'").skip(1) {
                assert_eq!(tags.insert(field.chars().next(), path.clone()), None, "{path:?}");
            }
        }
    }
    assert!(tags.len() > 10, "{tags:?}");
}

#[test]
fn h122_the_commits_of_version_4_are_converted_once_and_deleted_a_few_at_a_time() {
    let (_hub, mut a, _) = pair();
    a.disk.rows = rows_in(include_str!("set-aside-v4.txt"));
    let commit = a.disk.rows[&b"K\x01\x92\xc0\x00"[..]].clone();
    for number in 256..1256u16 {
        a.disk
            .rows
            .insert([&b"K\x01\x92\xc0\xcd"[..], &number.to_be_bytes()].concat(), commit.clone());
    }
    let count =
        |a: &Station, tags: &[u8]| a.disk.rows.keys().filter(|it| tags.contains(&it[0])).count();
    a.start();
    a.record();
    let (left, converted) = (count(&a, b"K"), count(&a, b"SO"));
    assert!(left > 500 && converted >= 1000, "{left} are left, and {converted} converted");
    for _ in 0..100 {
        a.start();
        a.record();
    }
    assert_eq!((count(&a, b"K"), count(&a, b"SO")), (0, converted));
}

#[test]
fn h122_converted_commits_are_written_in_parts_and_a_crash_between_them_changes_nothing() {
    let convert = |written_first: usize| {
        let (_hub, mut a, _) = pair();
        a.disk.rows = rows_in(include_str!("set-aside-v4.txt"));
        let commit = a.disk.rows[&b"K\x01\x92\xc0\x00"[..]].clone();
        let key = |number: u16| [&b"K\x01\x92\xc0\xcd"[..], &number.to_be_bytes()].concat();
        a.disk.rows.extend((256..12_000).map(|number| (key(number), commit.clone())));
        let (disk, machine) =
            (rushes_drive::RowsInMemory::holding(a.disk.rows.clone()), rushes_format::MachineId(1));
        let mut drive =
            rushes_drive::Drive::recover(Default::default(), machine, 99, disk).unwrap();
        let converted = drive.take_converted_changes();
        assert!(converted.len() >= 10_000 && drive.take_writes().rows.len() < 500);
        for (key, value) in converted.into_iter().take(written_first) {
            a.disk.rows.extend(value.map(|it| (key, it)));
        }
        a.start();
        a.record();
        Vec::from_iter(a.disk.rows.clone().into_iter().filter(|it| b"SOXY".contains(&it.0[0])))
    };
    assert!(convert(5000) == convert(0) && convert(usize::MAX) == convert(0));
}
