//! The state as it was kept up to 01544c6b: one redb table, with a checksum after each row.

use std::path::Path;

use anyhow::{Context, Result};
use redb::{ReadableDatabase, ReadableTable, TableDefinition, TableError};

use super::{StateFile, View, folders};
use crate::replica::disk_file::DiskFile;
use crate::replica::{checksum, files, recording};

pub(in crate::replica) const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");
const CACHE_BYTES: usize = 64 << 20;

/// The state is sound, and the earlier release has work left to do on it.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct Premature(anyhow::Error);

/// Copies such a state in `dir` to today's form, and then deletes it. A failure changes nothing.
pub fn upgrade(dir: &Path) -> Result<()> {
    let (old, draft) = (files::released_state(dir), files::incoming(dir));
    if !old.try_exists()? {
        return Ok(());
    }
    // An earlier release that is run here by mistake leaves an empty one.
    if folders::named_by(&files::state(dir))?.is_none() {
        tracing::info!("copying {} to this release's format", old.display());
        StateFile::build(&draft, |new| {
            let new = copy_rows(&old, new)?;
            recording::refuse_upgrade_in_recovery(&View::of(new.clone())?).map_err(Premature)?;
            Ok(new)
        })?;
        folders::replace(&draft, &files::state(dir))?;
    }
    Ok(std::fs::remove_file(old)?)
}

fn copy_rows(old: &Path, new: StateFile) -> Result<StateFile> {
    let database = DiskFile::open(old)?.into_database(CACHE_BYTES)?;
    let table = match database.begin_read()?.open_table(ROWS) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(new),
        table => table?,
    };
    new.append(table.iter()?.map(|row| {
        let (key, stored) = row?;
        let value = checksum::verify(key.value(), stored.value());
        Ok((key.value().into(), value.with_context(|| checksum::damaged(old))?.into()))
    }))
}
