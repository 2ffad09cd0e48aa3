//! Copies the state to a new file after a purge, since free pages keep the rows that were erased.

use anyhow::Result;
use rushes_ledger::keys::LAST_PURGE;

use super::{StateFile, remove_if_present};

/// What [`LAST_PURGE`] was when the file was last copied, or that failed.
const REWRITTEN_KEY: &[u8] = b"\xffrewritten";

pub fn after_any_purge(file: StateFile) -> Result<StateFile> {
    let purge = file.get(LAST_PURGE)?;
    if purge == file.get(REWRITTEN_KEY)? {
        return Ok(file);
    }
    let draft = file.path().with_extension("rewritten");
    remove_if_present(&draft)?;
    let file = match StateFile::open(&draft).and_then(|new| new.append(file.rows_from(b"")?)) {
        Ok(new) => new.move_to(file.path())?,
        Err(error) => {
            remove_if_present(&draft)?;
            tracing::warn!(
                "free pages here keep a purged project's names until this replica is replaced: {error:#}"
            );
            file
        }
    };
    file.write([(REWRITTEN_KEY, purge.as_deref())].into_iter())
}
