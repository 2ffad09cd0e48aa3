//! Advisory whole-file locks between machines. They order programs; only bases protect content.
//!
//! A file that the hub has yet to get is locked by its name, which binds any file there.

mod claims;
mod waiters;

use std::ops::ControlFlow;
use std::time::Duration;

use rushes_format::MachineId;
use serde::{Deserialize, Serialize};

use super::{Op, Step, invalid};
use crate::access::Caller;
use crate::limits::{LOCK_LEASE, MAX_LISTED_IDS};
use crate::rows::{Rows, RowsMut, decode};
use crate::tree::Tree;
use crate::{
    Access, Audience, Author, FileId, LockMode, LockWait, News, OpId, Place, Refusal, Tables,
    TablesMut, Time, Verdict, keys,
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
    /// Set if it is of a name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    project: Option<FileId>,
    /// Set if it stands in for the lock file that this operation makes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    making: Option<OpId>,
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

/// The asker's own lock on a file, if another machine has just been refused because of it, and should have it.
pub(crate) fn wanted_lock(tables: &impl Tables, asker: &Caller, file: FileId) -> Option<LockMode> {
    let leases: Vec<Lease> = tables.row(&keys::lock(file))?;
    let own = leases.into_iter().find(|it| it.is_held_by(asker))?;
    let is_wanted =
        || own.wanted.is_some_and(|it| tables.head().totals.time.since(it) < WANTED_FOR);
    waiters::is_turn_over(tables, asker.author.machine, file)
        .unwrap_or_else(is_wanted)
        .then_some(own.mode)
}

fn all_leases(tables: &impl Tables) -> Vec<(FileId, Vec<Lease>)> {
    let (first, last) = (keys::lock(FileId([0; 16])), keys::lock(FileId([u8::MAX; 16])));
    let mut rows = Vec::new();
    tables.scan(&first, &[&last[..], &[0]].concat(), &mut |key, row| {
        let id = key.last_chunk().filter(|_| key.len() == first.len());
        rows.extend(id.map(|id| (FileId(*id), decode(row))));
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

    fn was_granted_after(&self, request: OpId) -> bool {
        self.granted.is_some_and(|it| {
            it.incarnation == request.incarnation && it.sequence > request.sequence
        })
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
        (is_carried, wait): (bool, Option<&LockWait>),
    ) -> Result<Verdict, Refusal> {
        let entry = self.live(op.caller, file, access_for(mode))?.entry;
        // Those that it passes stay, so the next must wait for both.
        let is_carried = is_carried && entry.author.machine == op.caller.author.machine;
        let version = Some(entry.made_by);
        let rivalry =
            self.require_no_rival(op, entry.id, mode, |it| !is_carried || it.version == version);
        match wait {
            Some(wait) => self.take_turn(op, (entry.id, mode), wait, rivalry)?,
            None => rivalry?,
        }
        let name = entry.place().spot().lock_id();
        self.require_no_rival(op, name, mode, |it| !is_carried && it.project.is_some())?;
        if base.is_some_and(|base| base != entry.made_by) {
            return Err(Refusal::Stale);
        }
        Ok(self.grant_lease(op, entry.id, mode, version, None))
    }

    /// A sender that `will_claim` the name is left to find a file there by that, and then to lock it.
    pub(super) fn lock_name(
        &mut self,
        op: &Op,
        id: FileId,
        at: &Place,
        mode: LockMode,
        will_claim: bool,
    ) -> Result<Verdict, Refusal> {
        if id != at.spot().lock_id() {
            return Err(invalid("the lock's id is not that of its name"));
        }
        let site = self.site(at.folder).ok();
        let site = site.filter(|it| op.caller.may(Access::Editor, it.file_project()));
        let site = site.ok_or(Refusal::Forbidden)?;
        if let Some(file) = self.occupant(&site, &at.name).filter(|it| !it.entry.is_folder()) {
            if will_claim {
                return Ok(Verdict::Done);
            }
            self.require_no_rival(op, file.entry.id, mode, |_| true)?;
        }
        self.require_no_rival(op, id, mode, |it| it.project.is_some())?;
        Ok(self.grant_lease(op, id, mode, None, Some(site.file_project())))
    }

    fn require_no_rival(
        &mut self,
        op: &Op,
        id: FileId,
        mode: LockMode,
        counts: impl Fn(&Lease) -> bool,
    ) -> Result<(), Refusal> {
        let is_rival = |it: &Lease| {
            it.binds(op.caller, self.now())
                && it.mode.max(mode) == LockMode::Exclusive
                && counts(it)
        };
        let Some(rival) = self.leases(id).into_iter().find(is_rival) else { return Ok(()) };
        self.note_wanted(op.caller, id);
        Err(Refusal::Locked(rival.holder))
    }

    fn grant_lease(
        &mut self,
        op: &Op,
        id: FileId,
        mode: LockMode,
        version: Option<OpId>,
        project: Option<FileId>,
    ) -> Verdict {
        let mut leases = self.leases(id);
        let is_later = |it: &Lease| it.is_held_by(op.caller) && it.was_granted_after(op.id);
        if self.rules >= crate::Rules::Seventh && leases.iter().any(is_later) {
            return Verdict::Refused(Refusal::Late);
        }
        leases.retain(|it| it.binds(op.caller, self.now()));
        let (holder, until) = (op.caller.author.clone(), self.now() + LOCK_LEASE);
        let (granted, wanted) = (Some(op.id), None);
        leases.push(Lease { holder, mode, until, granted, version, wanted, project, making: None });
        self.tables.put_row(&keys::lock(id), &leases);
        self.move_line_on(id, Some(op.caller.author.machine));
        Verdict::Done
    }

    fn note_wanted(&mut self, caller: &Caller, file: FileId) {
        let (mut leases, now) = (self.leases(file), self.now());
        leases.iter_mut().filter(|it| it.binds(caller, now)).for_each(|it| it.wanted = Some(now));
        self.tables.put_row(&keys::lock(file), &leases);
    }

    pub(super) fn unlock(&mut self, op: &Op, file: FileId) -> Verdict {
        self.end_lease(file, |it| it.is_held_by(op.caller) && it.is_ended_by(op.id));
        self.let_earlier_claim_lapse(op, file);
        Verdict::Done
    }

    pub(super) fn end_leases_of(&mut self, caller: &Caller) {
        for (file, _) in leases_of(self.tables, caller.author.machine) {
            self.end_lease(file, |it| it.is_held_by(caller));
        }
    }

    /// The id under which the leases of a file or a name are kept, and its project.
    fn leased_as(&mut self, file: FileId) -> Option<(FileId, FileId)> {
        match self.tables.stored(file) {
            Some(stored) => Some((stored.entry.id, self.project(&stored.entry))),
            None => Some((file, self.leases(file).last()?.project?)),
        }
    }

    fn end_lease(&mut self, file: FileId, ends: impl Fn(&Lease) -> bool) {
        let Some((id, project)) = self.leased_as(file) else { return };
        let mut leases = self.leases(id);
        if let Some(own) = leases.iter().position(ends) {
            leases.remove(own);
            match leases.is_empty() {
                true => self.tables.delete(&keys::lock(id)),
                false => self.tables.put_row(&keys::lock(id), &leases),
            }
            self.move_line_on(id, None);
            self.announce(Audience::Project(project), News::Unlocked(id));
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
        let Some((id, project)) = self.leased_as(file) else { return false };
        let mut leases = self.leases(id);
        let Some(own) = leases.iter_mut().find(|it| it.is_held_by(caller)) else { return false };
        if !caller.may(access_for(own.mode), project) {
            self.end_lease(id, |it| it.is_held_by(caller));
            return false;
        }
        own.until = self.now() + LOCK_LEASE;
        self.tables.put_row(&keys::lock(id), &leases);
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
