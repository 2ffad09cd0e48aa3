//! Moving the rows of names that are not UTF-8 to the keys that the live rules look for.

use std::ops::ControlFlow;

use super::super::reservations::index_keys;
use super::tables::{BEFORE_NAME_BYTES, released_key};
use rushes_ledger::rows::{Rows, RowsMut, decode};
use rushes_ledger::tree::{Stored, Tree};
use rushes_ledger::{Reservation, Tables, TablesMut, keys};

pub fn is_upgraded(tables: &impl Tables) -> bool {
    tables.head().is_upgraded
}

/// Call it before each entry of the fourth edition or a later one. It acts before the first.
pub fn upgrade(tables: &mut impl TablesMut) {
    let mut head = tables.head();
    if std::mem::replace(&mut head.is_upgraded, true) {
        return;
    }
    tables.put_row(keys::HEAD, &head);
    for (key, row) in rows_with_foreign_names(tables, b"c") {
        let entry = decode::<Stored>(&row).entry;
        rekey(tables, &key, keys::child(entry.parent, &entry.name));
    }
    for (key, row) in rows_with_foreign_names(tables, b"t") {
        if let Some(Stored { entry, .. }) = tables.stored(decode(&row)) {
            rekey(tables, &key, keys::trash(entry.parent, &entry.name, entry.id));
        }
    }
    for reservation in tables.all::<Reservation>(keys::RESERVATIONS) {
        index_keys(&reservation).for_each(|key| rekey(tables, &released_key(&key), key));
    }
}

fn rows_with_foreign_names(tables: &impl Tables, letter: &[u8]) -> Vec<(keys::Key, Vec<u8>)> {
    let mut rows = Vec::new();
    tables.scan(letter, &keys::end_of(letter), &mut |key, row| {
        let mut name = key[BEFORE_NAME_BYTES..].split(|byte| *byte == 0).take(1);
        if name.any(|name| str::from_utf8(name).is_err()) {
            rows.push((key.to_vec(), row.to_vec()));
        }
        ControlFlow::Continue(())
    });
    rows
}

fn rekey(tables: &mut impl TablesMut, old: &[u8], new: keys::Key) {
    if let Some(row) = tables.get(old).filter(|_| old != new && old == released_key(&new)) {
        tables.delete(old);
        tables.put(&new, &row);
    }
}
