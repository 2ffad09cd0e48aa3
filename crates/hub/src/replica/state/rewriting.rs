//! Copies the state after a purge, since tables that are not merged yet keep the rows that were erased.

use anyhow::Result;
use rushes_ledger::keys::LAST_PURGE;

use super::StateFile;

/// What [`LAST_PURGE`] was when the file was last copied, or that failed.
const REWRITTEN_KEY: &[u8] = b"\xffrewritten";

pub fn after_any_purge(file: StateFile) -> Result<StateFile> {
    let purge = file.get(LAST_PURGE)?;
    if purge == file.get(REWRITTEN_KEY)? {
        return Ok(file);
    }
    let draft = file.path().with_extension("rewritten");
    let file = match StateFile::build(&draft, |new| new.append(file.rows(..))) {
        Ok(new) => new.replace(&file)?,
        Err(error) => {
            tracing::warn!(
                "old tables here keep a purged project's names until this replica is replaced: {error:#}"
            );
            file
        }
    };
    file.write([(REWRITTEN_KEY, purge.as_deref())].into_iter())
}
