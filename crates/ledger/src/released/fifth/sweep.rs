//! Deletes the rows of resending after an upgrade, a few with each batch.
//!
//! The marks go last, so a studio with none has nothing left to clear.

use std::ops::ControlFlow;

use super::keys::{self, Key};
use crate::rows::{Rows, RowsMut};
use crate::{ByteBuf, OpId, Tables, TablesMut};

const ROWS_PER_BATCH: usize = 128;

pub(super) fn clear_some(tables: &mut impl TablesMut) {
    if keys_from(tables, keys::MARKS, keys::MARKS, 1).is_empty() {
        return;
    }
    let trace = keys::trace(rushes_format::MachineId(0), OpId::NONE);
    let verdicts = &trace[..1];
    let from = tables.row::<ByteBuf>(keys::SWEPT).map_or(verdicts.into(), ByteBuf::into_vec);
    let next = keys_from(tables, verdicts, &from, ROWS_PER_BATCH);
    let is_trace = |key: &&Key| (key.len(), key.last()) == (trace.len(), trace.last());
    next.iter().filter(is_trace).for_each(|key| tables.delete(key));
    let swept = next.get(ROWS_PER_BATCH - 1).cloned();
    tables.put_row(keys::SWEPT, &ByteBuf::from(swept.clone().unwrap_or(keys::end_of(verdicts))));
    if swept.is_some() {
        return;
    }
    let kinds = keys::KINDS.iter().map(|&kind| [keys::RECOVERY, &[kind]].concat());
    let rest = kinds.flat_map(|kind| keys_from(tables, &kind, &kind, ROWS_PER_BATCH));
    Vec::from_iter(rest.take(ROWS_PER_BATCH)).iter().for_each(|key| tables.delete(key));
    if keys_from(tables, keys::MARKS, keys::MARKS, 1).is_empty() {
        tables.delete(keys::SWEPT);
    }
}

fn keys_from(tables: &impl Tables, prefix: &[u8], from: &[u8], limit: usize) -> Vec<Key> {
    let mut found = Vec::new();
    tables.scan(from, &keys::end_of(prefix), &mut |key, _| {
        found.push(key.to_vec());
        if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    found
}
