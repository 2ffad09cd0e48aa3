//! Applies SQLite journals that are ordinary files to their databases, with no connection's help.

use std::time::Duration;

use fuser::Errno;
use rushes_drive::{Content, DraftId, NodeId, Stat};
use rushes_workstation::Workstation;

use crate::failure::{Result, disk_errno};
use crate::sqlite::{Journal, JournalFile, Patch};

/// For each journal's bytes that are not on this disk. The start waits for no network.
const MAX_WAIT_FOR_BLOCKS: Duration = Duration::from_secs(2);
/// That of bytes which were never open.
const NO_DRAFT: DraftId = DraftId(0);

/// At the start, for those that wait in the queue.
pub(crate) async fn fold_queued_journals(workstation: &Workstation) {
    for database in workstation.with_drive(|drive, _| drive.files_with_queued_journals()) {
        if let Err(errno) = fold(workstation, &database).await {
            tracing::warn!(name = %database.name, ?errno, "cannot read what may be a database's journal");
        }
    }
}

async fn fold(workstation: &Workstation, database: &Stat) -> Result<()> {
    let (own, strangers) = workstation
        .with_drive(|it, _| (it.journals_of(database.node), it.strangers_beside(database.node)));
    for journal in own.iter().flatten().chain(&strangers) {
        let source = Journal::saved(workstation, journal)?;
        let Some(patch) = soon(source.patch()).await? else { continue };
        let is_in = soon(patch.is_in(&Journal::saved(workstation, database)?, &source)).await;
        let whole = stage_unless(is_in == Ok(true), workstation, database, &source, &patch)?;
        if strangers.iter().any(|it| it.node == journal.node) {
            // No connection is there to be refused.
            set_aside(workstation, database, journal.node, whole).ok();
            continue;
        }
        workstation.with_drive(|drive, now| {
            drive.fold_queued_journal(now, database.node, journal.node, whole)
        });
        break;
    }
    workstation.durable().await.map_err(disk_errno)
}

/// For a journal that its database does not take. `ESTALE` if the database may be malformed without it.
pub(crate) async fn contest(
    workstation: &Workstation,
    database: &Stat,
    (journal, source): (NodeId, &Journal<'_>),
) -> Result<()> {
    let whole = match source.patch().await? {
        Some(patch) => {
            let is_in = patch.is_in(&Journal::saved(workstation, database)?, source).await;
            stage_unless(is_in == Ok(true), workstation, database, source, &patch)?
        }
        None => None,
    };
    let answer = set_aside(workstation, database, journal, whole);
    workstation.durable().await.map_err(disk_errno).and(answer)
}

/// A version that changes nothing could only make a needless conflict.
fn stage_unless(
    changes_nothing: bool,
    workstation: &Workstation,
    database: &Stat,
    journal: &Journal<'_>,
    patch: &Patch,
) -> Result<Option<Content>> {
    if changes_nothing {
        return Ok(None);
    }
    let whole = journal.apply(patch, &Journal::saved(workstation, database)?.bytes);
    workstation.stage(NO_DRAFT, &whole).map(Some).map_err(disk_errno)
}

fn set_aside(
    workstation: &Workstation,
    database: &Stat,
    journal: NodeId,
    whole: Option<Content>,
) -> Result<()> {
    let applied = database.saved.as_ref().map(|it| it.version).zip(whole);
    let nodes = [database.node, journal];
    let answer = workstation.with_drive(|drive, now| drive.set_journal_aside(now, nodes, applied));
    answer.map_err(|_| Errno::ESTALE)
}

async fn soon<T>(read: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(MAX_WAIT_FOR_BLOCKS, read).await.unwrap_or(Err(Errno::EIO))
}
