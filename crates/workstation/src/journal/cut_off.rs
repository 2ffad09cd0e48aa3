//! Reaches the rows that a damaged upper page has cut off from their table.
//!
//! SQLite's pointer map says which pages are in use, and any of them can be read as a table's top.
//! Free pages must be left alone: they hold deleted rows, whose checksums still match.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rusqlite::Connection;

use super::pages::number;

/// Each page of the map has an entry for the pages up to its next: a kind, and a parent's number.
const FIRST_MAP_PAGE: u64 = 2;
const ENTRY_BYTES: usize = 5;
const KIND_BELOW_A_TOP: u8 = 5;

/// Every table's pages but its top. A database of the first releases has no map, and gives none.
pub(super) fn lower_pages(database: &Connection, path: &Path) -> anyhow::Result<Vec<u64>> {
    if number(database, "auto_vacuum")? == 0 {
        return Ok(Vec::new());
    }
    let (count, page_bytes) = (number(database, "page_count")?, number(database, "page_size")?);
    let (file, mut map, mut pages) = (File::open(path)?, vec![0; page_bytes as usize], Vec::new());
    for map_page in (FIRST_MAP_PAGE..count).step_by(map.len() / ENTRY_BYTES + 1) {
        if file.read_exact_at(&mut map, (map_page - 1) * page_bytes).is_err() {
            continue;
        }
        for (page, [kind, parent @ ..]) in
            (map_page + 1..=count).zip(map.as_chunks::<ENTRY_BYTES>().0)
        {
            // The map may be what is damaged.
            let has_parent = (1..=count).contains(&u32::from_be_bytes(*parent).into());
            pages.extend((*kind == KIND_BELOW_A_TOP && has_parent).then_some(page));
        }
    }
    Ok(pages)
}

/// While `read` runs, the tables of rows and snapshots both start at `page`. The file is not changed.
pub(super) fn with_top_at<T>(
    database: &Connection,
    page: u64,
    read: impl FnOnce() -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    let transaction = database.unchecked_transaction()?;
    database.execute_batch(&format!(
        "PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET rootpage = {page} WHERE name IN ('rows', 'snapshots');
         PRAGMA writable_schema = RESET"
    ))?;
    database.flush_prepared_statement_cache();
    let result = read();
    drop(transaction);
    database.execute_batch("PRAGMA writable_schema = RESET").and(result)
}
