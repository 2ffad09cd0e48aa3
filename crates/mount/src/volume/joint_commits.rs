//! A SQLite transaction over several databases. It commits when its super-journal is removed, which
//! lies beside the main database, on the drive or not.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::sync::Arc;

use fuser::FileHandle;
use parking_lot::Mutex;
use rushes_drive::{NodeId, ProcessId};
use rushes_programs::connections::SuperJournalsHere;

use super::closers::look;
use super::databases::blocking;
use super::{Handle, Volume, Writer};
use crate::failure::Result;
use crate::foreign_commits::evidence_of;
use crate::sqlite::{JournalFile, SuperJournal};

#[derive(Default)]
pub(super) struct SuperJournals {
    pub here: Mutex<SuperJournalsHere>,
    /// Each open database's last one on another disk. It is held open, as its path may mean nothing
    /// once its program has gone, and a wrong "missing" would publish half a transaction.
    elsewhere: Mutex<HashMap<NodeId, (SuperJournal, Arc<File>)>>,
}

impl SuperJournals {
    pub fn forget(&self, database: NodeId) {
        self.elsewhere.lock().remove(&database);
    }

    /// False if in doubt.
    pub async fn is_removed(&self, database: NodeId, named: SuperJournal) -> bool {
        match self.held(database, named) {
            Some(file) => look(move || file.metadata().is_ok_and(|it| it.nlink() == 0)).await,
            None => self.here.lock().is_removed(named),
        }
    }

    fn held(&self, database: NodeId, named: SuperJournal) -> Option<Arc<File>> {
        self.elsewhere.lock().get(&database).filter(|it| it.0 == named).map(|it| it.1.clone())
    }

    fn is_known(&self, database: NodeId, named: SuperJournal) -> bool {
        self.here.lock().is_known(named) || self.held(database, named).is_some()
    }
}

impl Volume {
    /// For a database's `fsync` in mid-transaction. Returns whether that transaction has a
    /// super-journal whose removal will be noticed.
    pub(super) async fn follow_super_journal(&self, handle: &Handle) -> Result<bool> {
        let Some(journal) = self.rollback_journal(handle.node)? else { return Ok(false) };
        let Some(named) = journal.super_journal().await? else { return Ok(false) };
        let all = &self.databases.super_journals;
        if all.is_known(handle.node, named) {
            return Ok(true);
        }
        let Some(path) = journal.super_journal_path().await? else { return Ok(false) };
        let path = [format!("/proc/{}/root", handle.opener.pid).into_bytes(), path].concat();
        let open = move || {
            let flags = libc::O_PATH | libc::O_NOFOLLOW;
            File::options().read(true).custom_flags(flags).open(OsStr::from_bytes(&path)).ok()
        };
        let Some(file) = look(open).await else { return Ok(false) };
        all.elsewhere.lock().insert(handle.node, (named, file.into()));
        Ok(true)
    }

    /// After that. A commit on another disk does not wait for this mount, so a crash must not lose what
    /// the `fsync` has confirmed.
    pub(super) async fn prepare_commit(&self, handle: &Handle) -> Result<()> {
        let Some(journal) = self.rollback_journal(handle.node)? else { return Ok(()) };
        let named = journal.super_journal().await?;
        if named.and_then(|it| self.databases.super_journals.held(handle.node, it)).is_none() {
            return Ok(());
        }
        let path = journal.super_journal_path().await?;
        let evidence = look(move || evidence_of(&path?)).await.unwrap_or_default();
        let (draft, workstation) = (handle.writer()?.draft.clone(), self.workstation.clone());
        let _saving = draft.saving.lock().await;
        let (id, bytes) = (draft.id, draft.bytes.clone());
        let content = blocking(move || workstation.stage(id, &bytes.snapshot()?)).await?;
        self.workstation.with_drive(|drive, _| drive.prepare_commit(id, content, evidence));
        Ok(())
    }

    /// For a write that may have named one. With `synchronous=OFF` no `fsync` follows.
    pub async fn follow_named_super_journal(&self, journal: FileHandle) {
        let Ok(journal) = self.handle(journal) else { return };
        let database = self.workstation.with_drive(|it, _| it.database_of_journal(journal.node));
        if let Some(handle) = database.and_then(|it| self.connection(it, Some(journal.opener))) {
            // The transaction is then undone if its program is killed.
            self.follow_super_journal(&handle).await.ok();
        }
    }

    /// Runs `removal`, which unlinks `name`. If that commits a transaction, its databases are saved
    /// in one step, before any of them can be saved alone.
    pub(super) async fn commit_by<T>(
        &self,
        committer: ProcessId,
        name: &[u8],
        removal: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some(named) = SuperJournal::named(name) else { return removal.await };
        let mut connections = Vec::new();
        for node in self.databases.nodes() {
            if self.super_journal_of(node).await == Some(named) {
                connections.extend(self.connection(node, Some(committer)));
            }
        }
        // In the order of their nodes, as any other such commit takes them.
        let mut turns = Vec::new();
        for writer in connections.iter().filter_map(|it| it.writer.as_ref()) {
            turns.push(writer.draft.saving.lock().await);
        }
        let removed = removal.await?;
        self.save_together(&connections).await;
        drop(turns);
        self.durable().await.map(|()| removed)
    }

    /// For the `close` of what may be a journal. That is the first sign of a commit whose
    /// super-journal is on another disk, if its connection takes no lock.
    pub(super) async fn save_commit_made_elsewhere(
        &self,
        node: NodeId,
        writer: &Writer,
    ) -> Result<()> {
        if !writer.draft.as_journal.lock().has_name {
            return Ok(());
        }
        let all = &self.databases.super_journals;
        if let Some(database) = self.workstation.with_drive(|it, _| it.database_of_journal(node))
            && let Some(named) = self.super_journal_of(database).await
            && all.held(database, named).is_some()
            && all.is_removed(database, named).await
        {
            self.save_commits(database, Some(writer.opener.process)).await?;
        }
        Ok(())
    }

    async fn super_journal_of(&self, database: NodeId) -> Option<SuperJournal> {
        self.rollback_journal(database).ok()??.super_journal().await.ok()?
    }
}
