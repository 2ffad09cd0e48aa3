//! Who is opening a SQLite journal. A connection that takes no lock is known by that alone.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::Errno;
use rushes_drive::{Caller, NodeId, Stat};
use rushes_ledger::Name;

use super::closers::look;
use super::{Handle, KernelName, Locked, Volume, Writer};
use crate::descriptors::has_on_dead_mount;
use crate::failure::Result;
use crate::foreign_journals::contest;
use crate::inodes::Shows;
use crate::sqlite::{self, JOURNAL_HEAD_BYTES, Journal, JournalFile};

impl Volume {
    /// For a file that has been opened to write. It may be a journal that the hub has too.
    pub(super) async fn check_if_journal(&self, handle: &Handle, caller: &Caller) -> Result<()> {
        let place = self.workstation.with_drive(|drive, _| drive.place_of_journal(handle.node));
        let Some((folder, name)) = place else { return Ok(()) };
        let newcomer = self.admit_to_journal(caller, folder, &name).await?;
        let database = self.workstation.with_drive(|it, _| it.database_of_journal(handle.node));
        if let Some(own) = database.and_then(|it| self.connection(it, Some(caller.process)))
            && own.opener == caller.process
            && !self.set_foreign_journals_aside(own.node).await?.is_empty()
        {
            return Err(Errno::ESTALE);
        }
        if let Some(it) = newcomer {
            self.adopt_unless_foreign(&it, handle.node).await?;
        }
        let database = self.workstation.with_drive(|it, _| it.database_of_journal(handle.node));
        let Some(database) = database else { return Ok(()) };
        let is_sure =
            |it: &Arc<Handle>| it.node == database && it.is_sqlites.load(Ordering::Relaxed);
        let is_guess = !self.handles.read().values().any(is_sure);
        let draft = &handle.writer()?.draft;
        let journal =
            Journal::new(draft.bytes.excerpt(0, JOURNAL_HEAD_BYTES), self.workstation.readers());
        // Only what has come from the hub can be unreadable, and the hub keeps that.
        let has_header = journal.has_header().await.unwrap_or(true);
        draft.as_journal.lock().note_open(is_guess, has_header);
        Ok(())
    }

    /// For a name that is missing, if the caller is a connection to a version or a snapshot that needs it.
    pub(super) fn blank_log_for(
        &self,
        locked: &mut Locked,
        caller: &Caller,
        folder: NodeId,
        name: &Name,
    ) -> Option<KernelName> {
        let database = locked.drive.read_only_stem(folder, name)?;
        let is_connection = |it: &Arc<Handle>| {
            it.node == database
                && it.opener == caller.process
                && it.is_sqlites.load(Ordering::Relaxed)
        };
        self.handles.read().values().any(is_connection).then_some(())?;
        let blank = locked.drive.blank_log(name)?;
        let entry = self.enter(locked, folder, name, &blank, Shows::last_save(&blank)?);
        Some(KernelName { name_time: Duration::ZERO, ..entry })
    }

    /// Call it before a connection looks for its database's journals, from a request that holds no folder.
    /// SQLite would take a name that the kernel still has for a journal that it must roll back.
    pub(super) async fn hide_foreign_journals(&self, database: NodeId) -> Result<()> {
        for Stat { parent, name, .. } in self.set_foreign_journals_aside(database).await? {
            let folder = self.inodes.lock().of_node(parent).first().copied();
            if let Some(folder) = folder {
                self.kernel().forget_name(folder, name).await;
            }
        }
        Ok(())
    }

    /// Returns those that have gone. `ESTALE` while the database may be malformed for want of one.
    async fn set_foreign_journals_aside(&self, database: NodeId) -> Result<Vec<Stat>> {
        let mut gone = Vec::new();
        for (journal, stranger) in self.strangers_beside(database) {
            let (node, stranger) = (journal.node, stranger?);
            if stranger.has_header().await? {
                let stat = self.ask(|it| {
                    it.drive.check_stranger(it.now, node)?;
                    Ok(it.drive.stat(it.now, database)?)
                });
                contest(&self.workstation, &stat.await?, (node, &stranger)).await?;
                gone.push(journal);
            }
        }
        self.ask(|it| Ok(it.drive.require_no_missing_journal(database)?)).await?;
        Ok(gone)
    }

    /// It may then be the live journal of a connection that is not known for one.
    pub(super) fn is_stranger_open(&self, database: NodeId) -> bool {
        let strangers = self.workstation.with_drive(|it, _| it.strangers_beside(database));
        strangers.iter().any(|it| it.draft.is_some())
    }

    fn strangers_beside(&self, database: NodeId) -> Vec<(Stat, Result<Journal<'_>>)> {
        self.locked(|locked| {
            let strangers = locked.drive.strangers_beside(database);
            strangers.iter().map(|it| (it.clone(), self.journal(it))).collect()
        })
    }

    /// For a connection that has been granted a lock, and has found journals on the hub.
    pub(super) async fn meet_shared_journals(&self, database: &Handle) -> Result<()> {
        self.hide_foreign_journals(database.node).await?;
        let has_any = self.workstation.with_drive(|it, _| it.has_shared_journal(database.node));
        if has_any && database.writer.is_some() {
            self.adopt_journals(database, None).await?;
        }
        Ok(())
    }

    async fn adopt_unless_foreign(&self, database: &Handle, opened: NodeId) -> Result<()> {
        if !self.workstation.with_drive(|drive, _| drive.has_shared_journal(database.node)) {
            return Ok(());
        }
        let strangers = self.strangers_beside(database.node).into_iter().map(|it| it.1.map(Some));
        for journal in Vec::from_iter(strangers.chain(self.journals(database.node))) {
            if let Some(journal) = journal?
                && journal.is_foreign().await?
            {
                return Ok(());
            }
        }
        let is_guess = !database.is_sqlites.load(Ordering::Relaxed);
        self.adopt_journals(database, is_guess.then_some(opened)).await
    }

    pub(super) fn check_journal_write(&self, writer: &Writer, offset: u64, data: &[u8]) {
        if writer.draft.as_journal.lock().is_belied_by_write(offset, data) {
            self.workstation.with_drive(|drive, now| drive.note_not_journal(now, writer.id));
        }
    }

    pub(super) fn check_journal_close(&self, writer: &Writer) {
        if writer.draft.as_journal.lock().is_belied_by_close() {
            self.workstation.with_drive(|drive, now| drive.note_not_journal(now, writer.id));
        }
    }

    /// Before the release of a handle. A database's journals go with its last, even open ones.
    pub(super) fn check_open_journals(&self, node: NodeId) {
        if self.may_be_database(node) && self.writers_of(node).is_empty() {
            let journals = self.workstation.with_drive(|drive, _| drive.journals_of(node));
            for handle in journals.iter().flatten().flat_map(|it| self.writers_of(it.node)) {
                handle.writer.iter().for_each(|it| self.check_journal_close(it));
            }
        }
    }

    /// Call it before a name is created. Returns the caller's handle of its
    /// database, if that has only now been found to be one.
    pub(super) async fn admit_to_journal(
        &self,
        caller: &Caller,
        folder: NodeId,
        name: &Name,
    ) -> Result<Option<Arc<Handle>>> {
        self.databases.super_journals.here.lock().note_creation(name.as_bytes());
        let stem = self.workstation.with_drive(|drive, _| drive.stem_of_journal(folder, name));
        let Some(Stat { node, name: stem, .. }) = stem else { return Ok(None) };
        let mut own = self.writers_of(node);
        own.retain(|it| it.opener == caller.process);
        if own.is_empty() {
            // Its lock ended with the last run, and it would write over a later connection's journal.
            let pid = caller.process.pid;
            let is_stranded = look(move || has_on_dead_mount(pid, stem.as_bytes())).await;
            return if is_stranded { Err(Errno::ENOTCONN) } else { Ok(None) };
        }
        own.retain(|it| it.may_be_connection());
        let is_known = own.iter().any(|it| self.is_connection(it));
        let Some(handle) = own.pop().filter(|_| !is_known) else { return Ok(None) };
        self.ask(|locked| self.enter_database_unlocked(locked, &handle)).await?;
        Ok(Some(handle))
    }
}

impl Handle {
    fn may_be_connection(&self) -> bool {
        let Some(writer) = &self.writer else { return false };
        // Before Linux 6.6 the page cache hides its first read, so only its open can tell.
        let has_hidden_reads = self.direct_reads.get().is_none();
        let has_whole_pages =
            writer.draft.bytes.len().is_multiple_of(sqlite::MIN_PAGE_BYTES.into());
        self.is_sqlites.load(Ordering::Relaxed)
            || writer.remains.lock().may_be_sqlites
            || (has_hidden_reads && writer.is_opened_as_database && has_whole_pages)
    }
}
