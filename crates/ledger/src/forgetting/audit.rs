//! The audit forgets everyday changes together with their versions and files. All else stays in it.

use crate::rows::{RowsMut, decode};
use crate::{AuditRecord, FileId, Needless, Tables, TablesMut, Time, keys};

/// The change that `file` had at `time` has been forgotten, or with [`Time::NEVER`] the whole file.
pub fn note(tables: &mut impl TablesMut, file: FileId, time: Time) {
    tables.put_row(&keys::audit_note(file, time), &(file, time));
}

pub fn as_needless(note: &[u8]) -> Needless {
    let (file, time) = decode(note);
    Needless::Note(file, time)
}

pub fn search(tables: &impl Tables, row: &[u8]) -> Option<Needless> {
    let AuditRecord { number, time, action, file, .. } = decode(row);
    let times = match &*action {
        "save" | "delete" => &[Time::NEVER, time][..],
        "rename" | "attributes" => &[Time::NEVER],
        _ => &[],
    };
    let note = times.iter().find_map(|time| tables.get(&keys::audit_note(file?, *time)));
    note.map(|_| Needless::Audit(number))
}

pub fn forget(tables: &mut impl TablesMut, number: u64) {
    let key = keys::audit(number);
    if tables.get(&key).is_some_and(|row| search(tables, &row).is_some()) {
        tables.delete(&key);
    }
}
