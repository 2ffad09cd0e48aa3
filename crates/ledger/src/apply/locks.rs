//! Advisory whole-file locks between machines. They order programs; only bases protect content.

use std::ops::ControlFlow;
use std::time::Duration;

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use super::{Op, Step, invalid};
use crate::access::Caller;
use crate::limits::{LOCK_LEASE, MAX_LISTED_IDS};
use crate::rows::{Rows, RowsMut, decode};
use crate::tree::{Stored, Tree};
use crate::{
    Access, Audience, Author, Entry, FileId, LockMode, News, OpId, Refusal, Tables, TablesMut,
    Time, Verdict, keys,
};

/// A waiter asks again several times in this.
const WANTED_FOR: Duration = Duration::from_secs(2);

/// A lapsed lease stays until someone else wants the lock, so a hub outage costs nobody theirs.
#[derive(Serialize, Deserialize)]
struct Lease {
    holder: Author,
    mode: LockMode,
    until: Time,
    /// The request that was last granted. The fourth edition did not record it.
    #[serde(default)]
    granted: Option<OpId>,
    /// The file's version then. Nor did it record this.
    #[serde(default)]
    version: Option<OpId>,
    /// When it last stood in another machine's way.
    #[serde(default)]
    wanted: Option<Time>,
}

/// The strongest lock that a machine other than the asker's holds on a file, as of log time.
pub(crate) fn lock_elsewhere(
    tables: &impl Tables,
    asker: &Caller,
    file: FileId,
) -> Option<LockMode> {
    let leases: Vec<Lease> = tables.row(&keys::lock(file))?;
    let now = tables.head().totals.time;
    leases.iter().filter(|it| it.binds(asker, now)).map(|it| it.mode).max()
}

/// The asker's own lock on a file, if another machine has just been refused because of it.
pub(crate) fn wanted_lock(tables: &impl Tables, asker: &Caller, file: FileId) -> Option<LockMode> {
    let leases: Vec<Lease> = tables.row(&keys::lock(file))?;
    let own = leases.into_iter().find(|it| it.is_held_by(asker))?;
    (tables.head().totals.time.since(own.wanted?) < WANTED_FOR).then_some(own.mode)
}

fn all_leases(tables: &impl Tables) -> Vec<(FileId, Vec<Lease>)> {
    let (first, last) = (keys::lock(FileId([0; 16])), keys::lock(FileId([u8::MAX; 16])));
    let mut rows = Vec::new();
    tables.scan(&first, &[&last[..], &[0]].concat(), &mut |key, row| {
        rows.extend(key.last_chunk().map(|id| (FileId(*id), decode(row))));
        ControlFlow::Continue(())
    });
    rows
}

/// The files that a machine has locked, each with the end of its lease.
pub(super) fn leases_of(tables: &impl Tables, machine: MachineId) -> Vec<(FileId, Time)> {
    let own = |(file, leases): (FileId, Vec<Lease>)| {
        Some((file, leases.iter().find(|it| it.holder.machine == machine)?.until))
    };
    all_leases(tables).into_iter().filter_map(own).collect()
}

impl Lease {
    fn is_held_by(&self, caller: &Caller) -> bool {
        self.holder.machine == caller.author.machine
    }

    fn binds(&self, caller: &Caller, now: Time) -> bool {
        self.until > now && !self.is_held_by(caller)
    }

    /// A release ends only what its own run of the workstation had asked for before it. Any other
    /// lease is left to its own release, or to lapse.
    fn is_ended_by(&self, release: OpId) -> bool {
        let is_earlier =
            |it: OpId| it.incarnation == release.incarnation && it.sequence < release.sequence;
        self.granted.is_none_or(is_earlier)
    }
}

fn access_for(mode: LockMode) -> Access {
    if mode == LockMode::Exclusive { Access::Editor } else { Access::Viewer }
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn lock(
        &mut self,
        op: &Op,
        file: FileId,
        mode: LockMode,
        base: Option<OpId>,
        is_carried: bool,
    ) -> Result<Verdict, Refusal> {
        let entry = self.live(op.caller, file, access_for(mode))?.entry;
        let mut leases = self.leases(entry.id);
        leases.retain(|it| it.binds(op.caller, self.now()));
        // Those that it passes stay, so the next must wait for both.
        let is_carried = is_carried && entry.author.machine == op.caller.author.machine;
        let mut rivals =
            leases.iter().filter(|it| !is_carried || it.version == Some(entry.made_by));
        if let Some(rival) = rivals.find(|it| it.mode.max(mode) == LockMode::Exclusive) {
            self.note_wanted(op.caller, entry.id);
            return Err(Refusal::Locked(rival.holder.clone()));
        }
        if base.is_some_and(|base| base != entry.made_by) {
            return Err(Refusal::Stale);
        }
        let (holder, until) = (op.caller.author.clone(), self.now() + LOCK_LEASE);
        leases.push(Lease {
            holder,
            mode,
            until,
            granted: Some(op.id),
            version: Some(entry.made_by),
            wanted: None,
        });
        self.tables.put_row(&keys::lock(entry.id), &leases);
        Ok(Verdict::Done)
    }

    fn note_wanted(&mut self, caller: &Caller, file: FileId) {
        let (mut leases, now) = (self.leases(file), self.now());
        leases.iter_mut().filter(|it| it.binds(caller, now)).for_each(|it| it.wanted = Some(now));
        self.tables.put_row(&keys::lock(file), &leases);
    }

    pub(super) fn unlock(&mut self, op: &Op, file: FileId) -> Verdict {
        if let Some(stored) = self.tables.stored(file) {
            self.end_lease(&stored.entry, |it| it.is_held_by(op.caller) && it.is_ended_by(op.id));
        }
        Verdict::Done
    }

    pub(super) fn end_leases_of(&mut self, caller: &Caller) {
        for (file, _) in leases_of(self.tables, caller.author.machine) {
            if let Some(stored) = self.tables.stored(file) {
                self.end_lease(&stored.entry, |it| it.is_held_by(caller));
            }
        }
    }

    fn end_lease(&mut self, entry: &Entry, ends: impl Fn(&Lease) -> bool) {
        let mut leases = self.leases(entry.id);
        if let Some(own) = leases.iter().position(ends) {
            leases.remove(own);
            match leases.is_empty() {
                true => self.tables.delete(&keys::lock(entry.id)),
                false => self.tables.put_row(&keys::lock(entry.id), &leases),
            }
            let audience = Audience::Project(self.project(entry));
            self.announce(audience, News::Unlocked(entry.id));
        }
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
            if !self.renew(caller, file) {
                lost.push(file);
            }
        }
        Ok(Verdict::Renewed { lost })
    }

    /// A lease lasts only while its holder could be granted it.
    fn renew(&mut self, caller: &Caller, file: FileId) -> bool {
        let Some(Stored { entry, .. }) = self.tables.stored(file) else { return false };
        let mut leases = self.leases(entry.id);
        let Some(own) = leases.iter_mut().find(|it| it.is_held_by(caller)) else { return false };
        if !caller.may(access_for(own.mode), self.project(&entry)) {
            self.end_lease(&entry, |it| it.is_held_by(caller));
            return false;
        }
        own.until = self.now() + LOCK_LEASE;
        self.tables.put_row(&keys::lock(entry.id), &leases);
        true
    }

    /// Once log time has been turned back, a dead machine's locks must still lapse.
    pub(super) fn shorten_leases(&mut self) {
        let latest = self.now() + LOCK_LEASE;
        for (file, mut leases) in all_leases(self.tables) {
            leases.iter_mut().for_each(|lease| lease.until = lease.until.min(latest));
            self.tables.put_row(&keys::lock(file), &leases);
        }
    }

    fn leases(&self, file: FileId) -> Vec<Lease> {
        self.tables.row(&keys::lock(file)).unwrap_or_default()
    }
}
