//! Folds SQLite journals that wait in the queue as ordinary files into their databases.

use std::time::Duration;

use fuser::Errno;
use rushes_drive::{DraftId, Stat};
use rushes_workstation::Workstation;

use crate::failure::{Result, disk_errno};
use crate::sqlite::{Journal, JournalFile, Log, compare_journals};

/// For each journal's bytes that are not on this disk. The start waits for no network.
const MAX_WAIT_FOR_BLOCKS: Duration = Duration::from_secs(2);
/// That of bytes which were never open.
const NO_DRAFT: DraftId = DraftId(0);

pub(crate) async fn fold_queued_journals(workstation: &Workstation) {
    for database in workstation.with_drive(|drive, _| drive.files_with_queued_journals()) {
        if let Err(errno) = fold(workstation, &database).await {
            tracing::warn!(name = %database.name, ?errno, "cannot read what may be a database's journal");
        }
    }
}

async fn fold(workstation: &Workstation, database: &Stat) -> Result<()> {
    let reader_of = |stat| Journal::saved(workstation, stat);
    // Without the database's pages, times alone must do.
    soon(compare_journals(workstation, database.node)).await.ok();
    let [rollback, ahead] = workstation.with_drive(|drive, _| drive.journals_of(database.node));
    let (pages, mut log) = (reader_of(database)?, Log::default());
    let (journal, patch) = match (&rollback, &ahead) {
        (Some(it), _) if soon(reader_of(it)?.open_transaction()).await?.is_some() => {
            (it, reader_of(it)?.rollback().await?)
        }
        (_, Some(it)) if soon(reader_of(it)?.is_log()).await? => {
            if log.catch_up(&reader_of(it)?).await?.is_none() {
                return Ok(());
            }
            (it, log.patch)
        }
        _ => return Ok(()),
    };
    let source = reader_of(journal)?;
    // A version that changes nothing could only make a needless conflict.
    let whole = match soon(patch.is_in(&pages, &source)).await {
        Ok(true) => None,
        _ => Some(workstation.stage(NO_DRAFT, &source.apply(&patch, &pages.bytes))),
    };
    let whole = whole.transpose().map_err(disk_errno)?;
    workstation.with_drive(|drive, now| {
        drive.fold_queued_journal(now, database.node, journal.node, whole)
    });
    workstation.durable().await.map_err(disk_errno)
}

async fn soon<T>(read: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(MAX_WAIT_FOR_BLOCKS, read).await.unwrap_or(Err(Errno::EIO))
}
