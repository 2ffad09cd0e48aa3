//! Log entries of earlier editions must do exactly what they did in the release that wrote them.
//!
//! `released-logs.zst` holds random logs, as `random.rs` makes them, that 8cbe9d0 applied under each
//! edition, with the [`digest`] of each result. `fourth-logs.zst` holds such logs, with enrolment and
//! access too, and every row that 87b3e4c made of them. `fifth-logs.zst` holds the logs of 01544c6b's
//! own tests of the rules and of some simulator seeds, with every row. `sixth-logs.zst` holds those of
//! e083d0a1, `seventh-logs.zst` those of 990f25c7, and `eighth-logs.zst` those of 85c44137. Never
//! regenerate any.

use std::collections::BTreeSet;

use rushes_editions::{replay, upgrade};
use rushes_format::codec;

use crate::support::*;

/// An edition, each entry's time and command, and the digest.
type Log = (Rules, Vec<(Time, ByteBuf)>, String);

fn logs() -> Vec<Log> {
    let bytes = zstd::decode_all(&include_bytes!("released-logs.zst")[..]).unwrap();
    codec::decode(&bytes).unwrap()
}

fn replayed((rules, entries, _): &Log) -> Studio {
    let mut studio = Studio::new();
    studio.tables.clear();
    for ((now, command), index) in entries.iter().zip(1..) {
        replay(*rules, &mut studio.tables, index, *now, &[command]).unwrap();
    }
    studio
}

fn all_files(studio: &Studio) -> Vec<Located> {
    let (under, from) = (FileId::ROOT, Cursor::default);
    let files = |question| match studio.ask(HUB, question) {
        Ok(Answer::Files(page)) => page.items,
        other => panic!("{other:?}"),
    };
    [files(Query::Tree { under, from: from() }), files(Query::Trash { under, from: from() })]
        .concat()
}

/// Of every key and row. Rows that have gained fields count by the fields that they had.
fn digest(tables: &MemoryTables) -> String {
    fn trim(value: &mut rmpv::Value, path: &[usize], fields: usize) {
        let rmpv::Value::Array(items) = value else { return };
        match path {
            [] => items.truncate(fields),
            [usize::MAX, rest @ ..] => items.iter_mut().for_each(|it| trim(it, rest, fields)),
            [at, rest @ ..] => items.get_mut(*at).into_iter().for_each(|it| trim(it, rest, fields)),
        }
    }
    fn trim_node(node: &mut rmpv::Value) {
        let has_sides = node[0][9].as_array().is_some_and(|sides| !sides.is_empty());
        trim(node, &[0], 9 + usize::from(has_sides));
        trim(node, &[0, 9, usize::MAX], 7);
        trim(node, &[2], 4);
    }
    let mut hasher = blake3::Hasher::new();
    for (key, row) in tables {
        let mut value = rmpv::decode::read_value(&mut &row[1..]).unwrap();
        match (key[0], &mut value) {
            (b'H', value) => trim(value, &[], 3),
            (b'h', value) => trim(value, &[], 7),
            (b'c', value) => trim_node(value),
            (b'f', rmpv::Value::Map(row)) if row[0].0.as_str() == Some("Trashed") => {
                trim_node(&mut row[0].1)
            }
            _ => {}
        }
        hasher.update(format!("{key:?} {value}\n").as_bytes());
    }
    hasher.finalize().to_string()
}

#[test]
fn each_edition_leaves_the_rows_that_it_left_when_it_was_released() {
    for (number, log) in logs().iter().enumerate() {
        assert_eq!(digest(&replayed(log).tables), log.2, "log {number}, {:?}", log.0);
    }
}

#[test]
fn n1_after_the_upgrade_every_name_leads_to_its_file() {
    let mut foreign = 0;
    for log in logs() {
        let mut studio = replayed(&log);
        upgrade(&mut studio.tables);
        let files = all_files(&studio);
        let live: Vec<_> = files.iter().filter(|it| it.deleted.is_none()).collect();
        assert_eq!(live.len() as u64, studio.totals().files + studio.totals().folders);
        let trashed = studio
            .tables
            .iter()
            .filter(|(key, row)| key[0] == b'f' && row[3..].starts_with(b"Trashed"));
        assert_eq!(files.len() - live.len(), trashed.count());
        for file in live {
            let found = studio.ask(HUB, Query::Lookup(file.path.clone()));
            assert_eq!(found, Ok(Answer::File(Box::new(file.clone()))));
            foreign += usize::from(file.entry.name.as_bytes() == b"\x83A");
        }
    }
    assert!(foreign > 0);
}

/// Whether `row` is `released`, but for fields that have since been added at the end.
fn extends(row: &rmpv::Value, released: &rmpv::Value) -> bool {
    use rmpv::Value::{Array, Map};
    match (row, released) {
        (Array(row), Array(released)) => {
            row.len() >= released.len() && row.iter().zip(released).all(|(a, b)| extends(a, b))
        }
        (Map(row), Map(released)) => {
            row.len() == released.len()
                && row.iter().zip(released).all(|(a, b)| a.0 == b.0 && extends(&a.1, &b.1))
        }
        _ => row == released,
    }
}

type Rows = Vec<(ByteBuf, ByteBuf)>;

fn assert_has_rows(tables: &MemoryTables, rows: &Rows, number: usize) {
    let value = |row: &[u8]| rmpv::decode::read_value(&mut &row[1..]).unwrap();
    let keys: BTreeSet<_> = rows.iter().map(|(key, _)| &**key).collect();
    let odd = &keys ^ &tables.keys().collect();
    let odd: Vec<_> = odd.iter().map(|key| key.escape_ascii().to_string()).collect();
    assert!(odd.is_empty(), "log {number} adds or lacks the rows {odd:?}");
    for (row, (key, released)) in tables.values().zip(rows).filter(|(a, b)| **a != *b.1) {
        let (key, row, released) = (key.escape_ascii(), value(row), value(released));
        assert!(extends(&row, &released), "log {number}: {key} is {row}, and was {released}");
    }
}

#[test]
fn the_fourth_edition_leaves_the_rows_that_it_left_when_it_was_released() {
    let bytes = zstd::decode_all(&include_bytes!("fourth-logs.zst")[..]).unwrap();
    let logs: Vec<(Vec<(Time, ByteBuf)>, Rows)> = codec::decode(&bytes).unwrap();
    for (number, (entries, rows)) in logs.into_iter().enumerate() {
        assert_has_rows(&replayed(&(Rules::Fourth, entries, String::new())).tables, &rows, number);
    }
}

type Entries = Vec<(Time, Vec<ByteBuf>)>;

fn unpacked(logs: &[u8]) -> Vec<(Entries, Rows)> {
    codec::decode(&zstd::decode_all(logs).unwrap()).unwrap()
}

fn fifth_logs() -> Vec<(Entries, Rows)> {
    unpacked(include_bytes!("fifth-logs.zst"))
}

/// What each log of the first three editions and the fifth has left, as today's rules find it.
pub fn upgraded_tables() -> impl Iterator<Item = MemoryTables> {
    let earliest = logs().into_iter().map(|log| replayed(&log).tables);
    let raw = |(key, row): (ByteBuf, ByteBuf)| (key.into_vec(), row.into_vec());
    let fifth = fifth_logs().into_iter().map(move |it| it.1.into_iter().map(raw).collect());
    earliest.chain(fifth).map(|mut tables| {
        upgrade(&mut tables);
        tables
    })
}

fn assert_replays(rules: Rules, logs: &[(Entries, Rows)]) {
    for (number, (entries, rows)) in logs.iter().enumerate() {
        let mut tables = MemoryTables::new();
        for ((now, commands), index) in entries.iter().zip(1..) {
            replay(rules, &mut tables, index, *now, commands).unwrap();
        }
        assert_has_rows(&tables, rows, number);
    }
}

#[test]
fn the_fifth_edition_leaves_the_rows_that_it_left_when_it_was_released() {
    assert_replays(Rules::Fifth, &fifth_logs());
}

#[test]
fn the_sixth_edition_leaves_the_rows_that_it_left_when_it_was_released() {
    assert_replays(Rules::Sixth, &unpacked(include_bytes!("sixth-logs.zst")));
}

#[test]
fn the_seventh_edition_leaves_the_rows_that_it_left_when_it_was_released() {
    assert_replays(Rules::Seventh, &unpacked(include_bytes!("seventh-logs.zst")));
}

#[test]
fn the_eighth_edition_leaves_the_rows_that_it_left_when_it_was_released() {
    assert_replays(Rules::Eighth, &unpacked(include_bytes!("eighth-logs.zst")));
}

#[test]
fn the_rows_of_resending_go_after_the_upgrade_and_no_others() {
    let is_dead = |key: &Vec<u8>| match key[..] {
        [b'Z', kind, ..] => kind != b'b',
        [b'v', .., b't'] => key.len() == 26,
        _ => false,
    };
    let (_, rows) = fifth_logs()
        .into_iter()
        .max_by_key(|(_, rows)| rows.iter().filter(|it| is_dead(&it.0)).count())
        .unwrap();
    let mut tables = MemoryTables::from_iter(
        rows.into_iter().map(|(key, row)| (key.into_vec(), row.into_vec())),
    );
    let (dead, live): (Vec<_>, Vec<_>) = tables.keys().cloned().partition(is_dead);
    assert!(dead.len() > 128, "it must take more than one batch");
    let actor = members(&tables).iter().find(|it| it.revoked.is_none()).unwrap().id;
    for index in (position(&tables).index + 1..).take(tables.len() / 50) {
        let batch = Command::Submit { actor: actor.into(), submissions: Vec::new() };
        apply(&mut tables, index, Time::ZERO, &[batch]);
    }
    assert!(live.iter().all(|key| tables.contains_key(key)) && !tables.keys().any(is_dead));
}

#[test]
fn no_row_is_written_for_resending_and_a_workstation_that_tries_it_is_told_to_upgrade() {
    let mut studio = Studio::new();
    let project = studio.folder(A, FileId::ROOT, "p");
    let held = studio.reserve(A, project.id);
    studio.attempt(A, Change::Release { reservation: held.id }).unwrap();
    assert!(!studio.tables.keys().any(|key| key[0] == b'Z' || key[0] == b'v' && key.len() > 25));
    let trace = Trace {
        time: Time(1),
        first: None,
        follows: Vec::new(),
        was_late: false,
        is_out_of_order: false,
        digest: None,
        seal: None,
    };
    let waits_for = Patience::Nobody;
    let resent = Some(Resent { trace, waits_for, refused_by: None, restores: None }.into());
    let release = studio.submission(Change::Release { reservation: held.id });
    for sent in [studio.submission(Change::Recall(Vec::new())), Submission { resent, ..release }] {
        let index = position(&studio.tables).index + 1;
        let batch = Command::Submit { actor: A.into(), submissions: vec![sent] };
        let replies = apply(&mut studio.tables, index, Time::ZERO, &[batch]).replies;
        assert!(
            matches!(&replies[..], [Reply::Refused(why)] if why.to_string().contains("upgrade"))
        );
    }
}
