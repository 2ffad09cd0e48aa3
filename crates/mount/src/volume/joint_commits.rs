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
use rushes_drive::{Content, NodeId, ProcessId, Stat};
use rushes_ledger::Name;
use rushes_programs::connections::SuperJournalsHere;

use super::closers::look;
use super::databases::blocking;
use super::{Handle, Volume, Writer};
use crate::body::OpenDraft;
use crate::failure::{Result, disk_errno};
use crate::foreign_commits::evidence_of;
use crate::sqlite::{JOURNAL_SUFFIXES, JournalFile, SuperJournal};

/// More than the paths of all the databases that SQLite can attach.
const MAX_LISTING_BYTES: u64 = 1 << 20;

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
        let Some(named) = named else { return Ok(()) };
        let path = journal.super_journal_path().await?.unwrap_or_default();
        let evidence = if self.databases.super_journals.held(handle.node, named).is_some() {
            look(move || evidence_of(&path)).await.unwrap_or_default()
        } else if self.reaches_another_disk(handle.opener, &path).await? {
            // That part commits if it is opened while this mount is dead, and nothing here shows that.
            Vec::new()
        } else {
            return Ok(());
        };
        let draft = &handle.writer()?.draft;
        let _saving = draft.saving.lock().await;
        let content = self.stage(draft).await?;
        self.workstation.with_drive(|drive, _| drive.prepare_commit(draft.id, content, evidence));
        Ok(())
    }

    /// A snapshot that is no save yet. Hold the draft's `saving`.
    pub(super) async fn stage(&self, draft: &OpenDraft) -> Result<Content> {
        self.workstation.make_whole(draft.id).await.map_err(disk_errno)?;
        let (id, bytes, workstation) = (draft.id, draft.bytes.clone(), self.workstation.clone());
        blocking(move || workstation.stage(id, &bytes.snapshot()?)).await
    }

    /// Whether a super-journal on the drive lists more journals than its process has here.
    async fn reaches_another_disk(&self, committer: ProcessId, path: &[u8]) -> Result<bool> {
        let mut own = self.databases.nodes();
        own.retain(|it| {
            self.connection(*it, Some(committer)).is_some_and(|it| it.opener == committer)
        });
        let name_in = |path: &[u8]| Name::new(path.rsplit(|it| *it == b'/').next()?).ok();
        let (mut here, listing) = self.locked(|locked| {
            let journals = own.iter().filter_map(|it| locked.drive.journals_of(*it)[0].take());
            let journals = Vec::from_iter(journals);
            let beside =
                |it: &Stat| locked.drive.lookup(locked.now, it.parent, &name_in(path)?).ok();
            let listing = journals.iter().find_map(beside).map(|it| self.journal(&it));
            (journals, listing)
        });
        let Some(listing) = listing.transpose()? else { return Ok(true) };
        let paths =
            listing.read(0, listing.size().min(MAX_LISTING_BYTES)).await?.unwrap_or_default();
        let mut names = paths.split(|it| *it == 0).filter_map(name_in);
        Ok(names.any(|name| here.extract_if(.., |it| it.name == name).next().is_none()))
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
        let Some(named) = SuperJournal::named(name) else {
            if name.ends_with(JOURNAL_SUFFIXES[1]) {
                self.save_before_log_goes(committer, name).await;
            }
            let removed = removal.await?;
            if name.ends_with(JOURNAL_SUFFIXES[0]) {
                self.save_unlocked_commits(committer).await?;
            }
            return Ok(removed);
        };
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
