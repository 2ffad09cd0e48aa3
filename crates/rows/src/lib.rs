//! A workstation's durable maps. They write nothing: changed rows leave for the runtime to record.

mod disk_table;
mod stored;
mod table;

pub use disk_table::DiskTable;
pub use stored::{RowsInMemory, StoredRows};
pub use table::{Table, row_key};

/// One durable key and its value. `None` deletes the key.
pub type Row = (Vec<u8>, Option<Vec<u8>>);
