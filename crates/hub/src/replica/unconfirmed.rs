//! A lone replica that started with no store, and then finds that the bucket goes further.
//!
//! By then its log has entries that the bucket's lacks. If none of them confirmed anything to
//! anyone, it gives them up: it restarts, and takes the bucket's history as any start does.

use std::path::Path;

use anyhow::{Result, bail};
use futures::executor::block_on;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use rushes_format::{MachineId, codec};
use rushes_ledger::{Action, Change, Command, Position, Rules, knows};

use super::log_store::LogStore;
use super::types::{LogEntry, LogId};
use super::{Replica, files};

impl Replica {
    /// Whether it is the only voter of the generation of `rank`.
    pub fn is_alone_in(&self, rank: u64) -> bool {
        self.shared.log.header().rank == rank
            && self.local_view().progress.membership.voter_ids().eq([self.shared.id])
    }

    /// The stopped replica in `dir` could not reach the bucket, so it must compare again as it runs.
    pub fn postpone_catching_up(dir: &Path, id: MachineId) -> Result<()> {
        let log = LogStore::open(&files::log(dir), id.0)?;
        Ok(block_on(log.update_header(|header| header.is_short_of_bucket = false))?)
    }

    /// The bucket's history ends at `end`, in the generation of `rank`. It fails if this replica must
    /// restart to take that.
    pub async fn restart_if_short_of(&self, rank: u64, end: Position) -> Result<()> {
        let (shared, view) = (&self.shared, self.catch_up().await?);
        let is_short = self.is_alone_in(rank) && !knows(&view, end);
        drop(view);
        if let Some(opened_at) = shared.unchecked_since.filter(|_| is_short)
            && last_confirmed(&shared.log).await?.next_index() <= opened_at.min(end.index)
        {
            shared.log.update_header(|header| header.is_short_of_bucket = true).await?;
            tracing::warn!("this disk has gone back; restarting to take the bucket's history");
            let _told_twice = shared.needs_restart.set(());
            bail!("this replica is about to take the bucket's history");
        }
        Ok(())
    }
}

/// The index of the first entry that this start will write. `None` if it restarted to take the
/// bucket's history, so that one that cannot be taken costs only one restart.
pub async fn note_start(log: &LogStore) -> std::io::Result<Option<u64>> {
    if !log.header().is_short_of_bucket {
        return Ok(Some(log.last_log_id().next_index()));
    }
    log.update_header(|header| header.is_short_of_bucket = false).await.map(|()| None)
}

/// The last entry that a lone voter must keep.
pub async fn last_confirmed(log: &LogStore) -> Result<Option<LogId>> {
    let (mut log, purged) = (log.clone(), log.header().purged);
    for index in (purged.next_index()..log.last_log_id().next_index()).rev() {
        match log.try_get_log_entries(index..=index).await?.pop() {
            Some(entry) if confirms_nothing(&entry) => {}
            Some(entry) => return Ok(Some(entry.log_id)),
            None => break,
        }
    }
    Ok(log.header().purged)
}

fn confirms_nothing(entry: &LogEntry) -> bool {
    match &entry.payload {
        EntryPayload::Blank => true,
        EntryPayload::Membership(_) => false,
        EntryPayload::Normal(batch) => {
            batch.rules == Rules::LATEST
                && batch.commands.iter().all(|it| codec::decode(it).is_ok_and(is_routine))
        }
    }
}

/// What machines say of their own accord, and say again to a hub that lacks it.
fn is_routine(command: Command) -> bool {
    match command {
        Command::Submit { submissions, .. } => submissions
            .iter()
            .all(|it| matches!(it.operation.change, Change::Recall(_) | Change::RenewLocks { .. })),
        Command::Manage { action, .. } => matches!(
            action,
            Action::NoteLoss(_)
                | Action::Heed(_)
                | Action::StopAwaitingRegisters
                | Action::SetAddress(_)
                | Action::MoveIn(_)
                | Action::ClaimBucket { replace: false, .. }
                | Action::StampBucket { is_copy: false, .. }
        ),
        Command::Archived { .. } | Command::TurnTimeBack(_) => true,
        Command::Found(_) | Command::Join { .. } => false,
    }
}
