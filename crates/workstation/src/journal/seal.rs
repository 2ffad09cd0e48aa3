//! One number that vouches for which rows the database has: the XOR of their checksums.
//!
//! A damaged page can lose a row, or bring an old one back, and every row that is left still
//! matches its own checksum. The seal changes in the same transaction as the rows, and is compared
//! at each start. A snapshot's record is not part of it: damage there costs only that save.

use anyhow::ensure;
use rusqlite::{Connection, Row};

use super::database::{checked, checksum, log_state};

/// What the seal should be. It fails if any page or row is damaged.
pub(super) fn of_contents(connection: &Connection) -> anyhow::Result<i64> {
    let finding: String = connection.query_row("PRAGMA integrity_check(1)", [], |it| it.get(0))?;
    ensure!(finding == "ok", "{finding}");
    let (salt, folded) = log_state(connection)?;
    let mut sum = of_log(salt, folded);
    let mut select = connection.prepare("SELECT * FROM rows")?;
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        checked(row)?;
        sum ^= row.get::<_, i64>(2)?;
    }
    let mut select = connection.prepare("SELECT id, spooled, checksum FROM snapshots")?;
    for snapshot in select.query_map([], of_stored)? {
        sum ^= snapshot?;
    }
    Ok(sum)
}

/// The log cannot be read without its salt, so a second copy is kept here, on another page.
pub(super) fn start(connection: &Connection, sum: i64) -> rusqlite::Result<()> {
    connection.execute_batch(&format!(
        "BEGIN; DROP TABLE IF EXISTS seal;
         CREATE TABLE seal AS SELECT salt, {sum} AS sum FROM log; COMMIT;"
    ))
}

pub(super) fn check(connection: &Connection, sum: i64) -> anyhow::Result<()> {
    let is_same = "SELECT sum = ? AND seal.salt = log.salt FROM seal, log";
    let is_same: bool = connection.query_row(is_same, [sum], |row| row.get(0))?;
    ensure!(is_same, "rows are missing or altered");
    Ok(())
}

pub(super) fn spare_salt(connection: &Connection) -> rusqlite::Result<u64> {
    connection.query_row("SELECT salt FROM seal", [], |row| Ok(row.get::<_, i64>(0)? as u64))
}

/// `change` is the XOR of the parts that have come and gone.
pub(super) fn add(transaction: &Connection, change: i64) -> rusqlite::Result<()> {
    let xor = "UPDATE seal SET sum = (sum | ?1) & ~(sum & ?1)";
    transaction.prepare_cached(xor)?.execute([change]).map(drop)
}

pub(super) fn of_log(salt: u64, folded: u64) -> i64 {
    checksum(b"log", [salt, folded].map(u64::to_le_bytes).as_flattened())
}

pub(super) fn of_snapshot(id: i64, spooled: bool, of_record: i64) -> i64 {
    checksum(b"snapshot", [id, spooled.into(), of_record].map(i64::to_le_bytes).as_flattened())
}

/// The same, for a row of its id, whether it is spooled, and its checksum.
pub(super) fn of_stored(row: &Row) -> rusqlite::Result<i64> {
    Ok(of_snapshot(row.get(0)?, row.get(1)?, row.get(2)?))
}
