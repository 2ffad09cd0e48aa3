//! Copies the state after a purge, since tables that are not merged yet keep the rows that were erased.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use rushes_ledger::Tables;
use rushes_ledger::keys::LAST_PURGE;

use super::{StateFile, View};

/// What [`LAST_PURGE`] was when the file was last copied.
const REWRITTEN_KEY: &[u8] = b"\xffrewritten";
/// In which [`RETRY_INTERVAL`] since 1970 that last failed.
const FAILED_KEY: &[u8] = b"\xffrewriting failed";
/// Each attempt may fill the disk.
const RETRY_INTERVAL: Duration = Duration::from_hours(1);

impl View {
    pub fn has_purged_rows(&self) -> bool {
        self.get(LAST_PURGE) != self.get(REWRITTEN_KEY)
    }
}

pub fn after_any_purge(file: StateFile) -> Result<StateFile> {
    let purge = file.get(LAST_PURGE)?;
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / RETRY_INTERVAL.as_secs();
    let now = now.to_be_bytes();
    if purge == file.get(REWRITTEN_KEY)? || file.get(FAILED_KEY)?.as_deref() == Some(&now) {
        return Ok(file);
    }
    let draft = file.path().with_extension("rewritten");
    match StateFile::build(&draft, |new| new.append(file.rows(..))) {
        Ok(new) => new.replace(&file)?.write([(REWRITTEN_KEY, purge.as_deref())].into_iter()),
        Err(error) => {
            tracing::warn!("old tables here still have a purged project's names: {error:#}");
            file.write([(FAILED_KEY, Some(&now[..]))].into_iter())
        }
    }
}
