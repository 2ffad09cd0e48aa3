//! Who is opening a SQLite journal. A connection that takes no lock is known by that alone.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::Errno;
use rushes_drive::{Caller, NodeId, Stat};
use rushes_ledger::Name;

use super::closers::look;
use super::{Handle, Volume, Writer};
use crate::descriptors::has_on_dead_mount;
use crate::failure::Result;
use crate::sqlite;

impl Volume {
    /// For a file that has been opened to write. It may be a journal that the hub has too.
    pub(super) async fn check_if_journal(&self, handle: &Handle, caller: &Caller) -> Result<()> {
        let place = self.workstation.with_drive(|drive, _| drive.place_of_journal(handle.node));
        let Some((folder, name)) = place else { return Ok(()) };
        match self.admit_to_journal(caller, folder, &name).await? {
            Some(it)
                if self.workstation.with_drive(|drive, _| drive.has_shared_journal(it.node)) =>
            {
                for journal in self.journals(it.node) {
                    if let Some(journal) = journal?
                        && journal.is_foreign().await?
                    {
                        return Ok(());
                    }
                }
                self.adopt_journals(&it).await
            }
            _ => Ok(()),
        }
    }

    /// Any program can read as SQLite does, so what it writes has the last word.
    pub(super) fn check_journal_write(&self, writer: &Writer, offset: u64, data: &[u8]) {
        if sqlite::is_foreign_to_journals(offset, data) {
            self.workstation.with_drive(|drive, now| drive.note_not_journal(now, writer.id));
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
        own.retain(|it| {
            it.is_sqlites.load(Ordering::Relaxed)
                || it.writer().is_ok_and(|it| it.remains.lock().may_be_sqlites)
        });
        let is_known = own.iter().any(|it| self.is_connection(it));
        let Some(handle) = own.pop().filter(|_| !is_known) else { return Ok(None) };
        self.ask(|locked| self.enter_database_unlocked(locked, &handle)).await?;
        Ok(Some(handle))
    }
}
