//! Advisory whole-file locks between machines. They order programs; only bases protect content.

use serde::{Deserialize, Serialize};

use super::{Step, invalid};
use rushes_ledger::access::Caller;
use rushes_ledger::limits::{LOCK_LEASE, MAX_LISTED_IDS};
use rushes_ledger::rows::{Rows, RowsMut};
use rushes_ledger::tree::Tree;
use rushes_ledger::{
    Access, Audience, Author, FileId, LockMode, News, OpId, Refusal, TablesMut, Time, Verdict, keys,
};

/// A lapsed lease stays until someone else wants the lock, so a hub outage costs nobody theirs.
#[derive(Serialize, Deserialize)]
struct Lease {
    holder: Author,
    mode: LockMode,
    until: Time,
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn lock(
        &mut self,
        caller: &Caller,
        file: FileId,
        mode: LockMode,
        base: Option<OpId>,
    ) -> Result<Verdict, Refusal> {
        let access = if mode == LockMode::Exclusive { Access::Editor } else { Access::Viewer };
        let entry = self.live(caller, file, access)?.entry;
        let mut leases = self.leases(entry.id);
        leases.retain(|it| it.until > self.now() && it.holder.machine != caller.author.machine);
        if let Some(rival) = leases.iter().find(|it| it.mode.max(mode) == LockMode::Exclusive) {
            return Err(Refusal::Locked(rival.holder.clone()));
        }
        if base.is_some_and(|base| base != entry.made_by) {
            return Err(Refusal::Stale);
        }
        leases.push(Lease { holder: caller.author.clone(), mode, until: self.now() + LOCK_LEASE });
        self.tables.put_row(&keys::lock(entry.id), &leases);
        Ok(Verdict::Done)
    }

    pub(super) fn unlock(&mut self, caller: &Caller, file: FileId) -> Verdict {
        let Some(entry) = self.tables.stored(file).map(|stored| stored.entry) else {
            return Verdict::Done;
        };
        let mut leases = self.leases(entry.id);
        if let Some(own) = leases.iter().position(|it| it.holder.machine == caller.author.machine) {
            leases.remove(own);
            match leases.is_empty() {
                true => self.tables.delete(&keys::lock(entry.id)),
                false => self.tables.put_row(&keys::lock(entry.id), &leases),
            }
            let audience = Audience::Project(self.project(&entry));
            self.announce(audience, News::Unlocked(entry.id));
        }
        Verdict::Done
    }

    pub(super) fn renew_locks(
        &mut self,
        caller: &Caller,
        files: &[FileId],
    ) -> Result<Verdict, Refusal> {
        if files.len() > MAX_LISTED_IDS {
            return Err(invalid(format!("one renewal covers {MAX_LISTED_IDS} locks at most")));
        }
        let mut lost = Vec::new();
        for &file in files {
            let id = self.tables.stored(file).map_or(file, |stored| stored.entry.id);
            let mut leases = self.leases(id);
            match leases.iter_mut().find(|it| it.holder.machine == caller.author.machine) {
                Some(own) => {
                    own.until = self.now() + LOCK_LEASE;
                    self.tables.put_row(&keys::lock(id), &leases);
                }
                None => lost.push(file),
            }
        }
        Ok(Verdict::Renewed { lost })
    }

    fn leases(&self, file: FileId) -> Vec<Lease> {
        self.tables.row(&keys::lock(file)).unwrap_or_default()
    }
}
