//! At a start, finds the SQLite commits that the last run had only in write-ahead logs.

use std::io;

use futures::FutureExt;
use rushes_drive::sqlite::{JournalFile, Log};
use rushes_drive::{Content, DraftId, InterruptedLog};
use rushes_staging::{Piece, Snapshot};

use crate::local::Local;

/// A log ends where its bytes are not on this disk.
struct LogFile(Snapshot);

impl JournalFile for LogFile {
    type Error = io::Error;

    fn size(&self) -> u64 {
        self.0.len()
    }

    async fn read(&self, offset: u64, len: u64) -> io::Result<Option<Vec<u8>>> {
        let mut all = Vec::new();
        for piece in self.0.read(offset, len).unwrap_or_default() {
            match piece {
                Piece::Bytes(bytes) => all.extend_from_slice(&bytes),
                Piece::Zeros(len) => all.resize(all.len() + len as usize, 0),
                Piece::Stored { .. } => return Ok(None),
            }
        }
        Ok(Some(all).filter(|it| it.len() as u64 == len))
    }
}

impl Local {
    /// Returns the databases that have such commits, each now prepared with them.
    pub fn replay_interrupted_logs(&self) -> Vec<DraftId> {
        let mut replayed = Vec::new();
        for interrupted in self.peek(|drive| drive.interrupted_logs()) {
            let Some((log, file)) = self.log_with_commits(&interrupted) else { continue };
            let whole = interrupted.base.as_ref().and_then(|base| {
                let whole = self.apply(base, &log, &file);
                whole.inspect_err(|it| tracing::error!("cannot apply a database's log: {it}")).ok()
            });
            let id = interrupted.database;
            replayed.extend(whole.is_some().then_some(id));
            self.with_drive(|drive, now| drive.prepare_logged_commits(now, id, whole));
        }
        replayed
    }

    fn log_with_commits(&self, interrupted: &InterruptedLog) -> Option<(Log, Snapshot)> {
        let draft = interrupted.draft.and_then(|it| self.staged.staging.recover(it.0).ok()?);
        let saved = interrupted.saved.as_ref().and_then(|it| self.bytes_of(it).ok());
        let files = draft.and_then(|it| it.snapshot().ok()).into_iter().chain(saved);
        let logs = files.map(LogFile).filter_map(|file| {
            let mut log = Log::default();
            log.catch_up(&file).now_or_never()?.ok()?;
            let last = log.position().filter(|it| interrupted.reach.is_passed_by(*it))?;
            Some((last.offset, (log, file.0)))
        });
        logs.max_by_key(|it| it.0).map(|it| it.1)
    }

    fn apply(
        &self,
        base: &Content,
        Log { patch, .. }: &Log,
        log: &Snapshot,
    ) -> io::Result<Content> {
        let base = self.bytes_of(base)?;
        let whole = base.patched(patch.database_bytes(), log, patch.runs(), patch.page_bytes);
        // No draft has that id.
        self.staged.record(&self.staged.staging.draft(0, &whole).into())
    }
}
