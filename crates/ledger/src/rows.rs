//! Typed rows over the byte tables.
//!
//! Rows are the shared record format with fields by position instead of by name, which saves two
//! fifths of the database. So a field may only ever be added last, with a default.

use std::ops::ControlFlow;

use rushes_format::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_PAGE_BYTES, MAX_PAGE_ITEMS};
use crate::{ByteBuf, Cursor, Page, Position, Tables, TablesMut, Totals, keys};

/// The one row that every log entry rewrites.
#[derive(Default, Serialize, Deserialize)]
pub struct Head {
    pub position: Position,
    pub totals: Totals,
    pub last_reservation: u64,
    /// Set by the first entry of the fourth edition or a later one: see [`crate::upgrade`].
    #[serde(default)]
    pub is_upgraded: bool,
}

/// The last entry applied.
pub fn position(tables: &impl Tables) -> Position {
    tables.head().position
}

/// Log time, at the last entry applied.
pub fn time(tables: &impl Tables) -> crate::Time {
    tables.head().totals.time
}

/// The position that entry `index` led to, if it was applied lately.
pub fn position_at(tables: &impl Tables, index: u64) -> Option<Position> {
    tables.row(&keys::position(index)).map(|hash| Position { index, hash })
}

/// Whether `position` is in this hub's history.
pub fn knows(tables: &impl Tables, position: Position) -> bool {
    position == Position::default()
        || position_at(tables, position.index) == Some(position)
        || crate::forgetting::positions::is_packed(tables, position)
}

/// With its key.
pub type RawRow = (Vec<u8>, Vec<u8>);

pub trait Rows: Tables {
    fn row<R: DeserializeOwned>(&self, key: &[u8]) -> Option<R> {
        self.get(key).map(|bytes| decode(&bytes))
    }

    fn head(&self) -> Head {
        self.row(keys::HEAD).unwrap_or_default()
    }

    /// Up to `limit` rows under `prefix`, from where `from` says.
    fn rows<R: DeserializeOwned>(&self, prefix: &[u8], from: &Cursor, limit: usize) -> Page<R> {
        let mut page = Page { items: Vec::new(), next: None };
        let mut bytes = 0;
        self.scan(&[prefix, &from.0].concat(), &keys::end_of(prefix), &mut |key, row| {
            if page.items.len() == limit || bytes > MAX_PAGE_BYTES / 2 {
                page.next = Some(Cursor(ByteBuf::from(&key[prefix.len()..])));
                return ControlFlow::Break(());
            }
            bytes += row.len();
            page.items.push(decode(row));
            ControlFlow::Continue(())
        });
        page
    }

    fn page<R: DeserializeOwned>(&self, prefix: &[u8], from: &Cursor) -> Page<R> {
        self.rows(prefix, from, MAX_PAGE_ITEMS)
    }

    fn first<R: DeserializeOwned>(&self, prefix: &[u8]) -> Option<R> {
        self.rows(prefix, &Cursor::default(), 1).items.pop()
    }

    /// Up to `limit` keys and rows under `prefix`, from the key `from`.
    fn raw_rows(&self, prefix: &[u8], from: &[u8], limit: usize) -> Vec<RawRow> {
        let (end, mut rows) = (keys::end_of(prefix), Vec::new());
        self.scan(from.clamp(prefix, &end), &end, &mut |key, row| {
            if rows.len() == limit {
                return ControlFlow::Break(());
            }
            rows.push((key.to_vec(), row.to_vec()));
            ControlFlow::Continue(())
        });
        rows
    }

    /// Only for prefixes whose size has a bound of its own.
    fn all<R: DeserializeOwned>(&self, prefix: &[u8]) -> Vec<R> {
        let mut rows = Vec::new();
        self.scan(prefix, &keys::end_of(prefix), &mut |_, row| {
            rows.push(decode(row));
            ControlFlow::Continue(())
        });
        rows
    }
}

impl<T: Tables> Rows for T {}

pub trait RowsMut: TablesMut {
    fn put_row(&mut self, key: &[u8], row: &impl Serialize) {
        let mut bytes = Vec::with_capacity(256);
        bytes.push(codec::RECORD_VERSION);
        rmp_serde::encode::write(&mut bytes, row).expect("rows are plain data");
        self.put(key, &bytes);
    }
}

impl<T: TablesMut> RowsMut for T {}

pub fn decode<R: DeserializeOwned>(bytes: &[u8]) -> R {
    codec::decode(bytes).unwrap_or_else(|error| {
        panic!("this replica's database is unreadable ({error}); replace the replica")
    })
}
