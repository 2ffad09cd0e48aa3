//! An old position shrinks to half of its hash.
//!
//! It cannot go altogether. A disk that is put back from a backup may show any position, and only the
//! hash tells whether the hub has lost history since.

use super::{Horizon, numbers_in};
use crate::rows::{Rows, RowsMut};
use crate::{ByteBuf, Needless, Position, Tables, TablesMut, keys, position_at};

pub const GROUP: u64 = 256;

fn fingerprint(position: Position) -> [u8; 4] {
    (position.hash as u32).to_le_bytes()
}

pub fn is_packed(tables: &impl Tables, position: Position) -> bool {
    let group = tables.row::<ByteBuf>(&keys::packed_positions(position.index / GROUP));
    let at = (position.index % GROUP) as usize;
    group.is_some_and(|it| it.as_chunks().0.get(at) == Some(&fingerprint(position)))
}

/// Finds a group by its last row.
pub(super) fn search(key: &[u8], horizon: Horizon) -> Option<Needless> {
    let [index] = numbers_in(key)?;
    (index % GROUP == GROUP - 1 && index < horizon.index).then_some(Needless::Positions(index))
}

pub(super) fn pack(tables: &mut impl TablesMut, last: u64, horizon: Horizon) {
    if search(&keys::position(last), horizon).and(position_at(tables, last)).is_none() {
        return;
    }
    let mut group = Vec::new();
    for index in last - (GROUP - 1)..=last {
        group.extend(fingerprint(position_at(tables, index).unwrap_or_default()));
        tables.delete(&keys::position(index));
    }
    tables.put_row(&keys::packed_positions(last / GROUP), &ByteBuf::from(group));
}
