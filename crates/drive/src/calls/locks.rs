//! This machine's whole-file locks on the hub. The mount keeps the POSIX table within the machine.
//!
//! They pass to the next process, if programs do. Otherwise the hub lets their leases lapse.

mod guards;
mod holders;
mod inheriting;
mod names;
mod office;
mod owed;
mod sharing;
mod stand_ins;
mod turns;
mod unsaved;

use std::collections::BTreeMap;
use std::time::Duration;

use rushes_ledger::limits::{LOCK_LEASE, MAX_LISTED_IDS};
use rushes_ledger::{
    Base, Change, FileId, LockMode, LockWait, NameClaim, OpId, Outcome, Place, Position, Refusal,
    SaveKind, Spot, Submission, Verdict,
};
use rushes_programs::{Basis, Guarded, Mark, Part, Shown};

use self::holders::Holders;
use self::inheriting::Inheritance;
use self::owed::{Cause, Owed};
use super::databases::Databases;
use super::names::exists;
use crate::state::queue::{Action, Op, Turn};
use crate::state::tracked::Tracked;
use crate::{
    Content, Drive, Errno, Locker, Need, NodeId, Now, ProcessId, Reach, Saved, Stop, Task,
};

/// Several renewals can be lost before a lease lapses.
const RENEWAL_INTERVAL: Duration = LOCK_LEASE.checked_div(4).unwrap();
/// A database reader locks and unlocks for each query, so a shared lock stays on the hub for this
/// long after an unlock. That is about as long as the unlock would take to get there.
const LINGER: Duration = Duration::from_millis(20);
/// A shared lock that is older is given back at once, so that a writer elsewhere finds a gap.
const MAX_LINGERING_AGE: Duration = Duration::from_millis(250);
/// Of each kind of note about locks' names.
const MAX_CLAIMS: usize = 4096;

#[derive(Default)]
pub(crate) struct Locks {
    files: Tracked<FileId, Lock>,
    holders: Holders,
    /// Those on which a program has an exclusive lock, with the first turn under it.
    exclusive: Tracked<NodeId, Turn>,
    pub(super) databases: Databases,
    /// Lock files that a process has asked the hub for. One outlives its call only if that is killed.
    pub(super) claims: BTreeMap<Spot, Claim>,
    /// Nodes that no program has locked any more, with when their shared lock is given back.
    lingering: BTreeMap<NodeId, Duration>,
    owed: Owed,
    office: office::Office,
    turns: turns::Turns,
    inheritance: Inheritance,
    next_renewal: Option<Duration>,
    /// The last one, and when it was made.
    renewal: Option<(OpId, Duration)>,
    /// Locks and lock files whose grant has overtaken the feed, with its log index.
    pub ahead_of_feed: BTreeMap<OpId, u64>,
    pub feed_index: u64,
}

pub(super) struct Claim {
    pub process: ProcessId,
    pub version: OpId,
}

#[derive(Default)]
struct Lock {
    held: Option<LockMode>,
    asking: Option<OpId>,
    granted_by: Option<OpId>,
    granted_at: Duration,
    /// When it was last kept from a colleague, or found to be wanted by none.
    turn_began: Duration,
    asked_at: Duration,
    /// The hub has promised the lease until then at least.
    sure_until: Duration,
    /// The last renewal made since the grant. An earlier one may have reached the hub before it.
    renewed_by: Option<OpId>,
    /// The hub's answer, until the caller comes back for it.
    refusal: Option<Stop>,
    /// The lease is renewed until this is decided, since it may wait long for uploads.
    unlocking: Option<OpId>,
    /// What that gives up, unless it has been lost since.
    given_up: Option<LockMode>,
    /// The last request to make it shared.
    sharing: Option<OpId>,
    /// The last request that was made for a locked file which had been renamed over this one.
    carrying: Option<OpId>,
    /// Drawn when a colleague's version last came. They may have brought a lock of their own along,
    /// so no earlier grant covers a new lock.
    overtaken: Option<OpId>,
    /// Who opened the handles that hold it exclusively.
    takers: Vec<ProcessId>,
    /// A SQLite connection has taken it.
    is_sqlites: bool,
    /// Who the last request was made for, if a program is waiting for it.
    wait: Option<Box<LockWait>>,
    /// It is of this name, and of no file.
    name: Option<Place>,
    /// It stands in for this lock file.
    claim: Option<Box<NameClaim>>,
    /// The incarnation of the earlier process that it was last granted to.
    granted_to: Option<u64>,
    /// It is an earlier process's, and no renewal has been answered since.
    is_inherited: bool,
    /// An earlier process may have had it, and has not said.
    is_presumed: bool,
}

impl Lock {
    fn is_leased(&self) -> bool {
        self.held.is_some() || self.unlocking.is_some() || self.is_presumed
    }
}

impl Locks {
    pub fn is_held(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|lock| lock.held.is_some())
    }

    pub fn is_exclusive(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|lock| lock.held == Some(LockMode::Exclusive))
    }

    /// Whether one of these processes has locked it exclusively.
    pub fn is_exclusive_for(&self, file: FileId, family: &[ProcessId]) -> bool {
        let lock = self.files.get(&file).filter(|it| it.held == Some(LockMode::Exclusive));
        lock.is_some_and(|it| family.iter().any(|id| it.takers.contains(id)))
    }

    /// Whether one of these processes has any exclusive lock, also one that the hub has yet to hear of.
    pub fn has_taker_among(&self, family: &[ProcessId]) -> bool {
        let on_hub = self.files.values().flat_map(|it| &it.takers);
        on_hub.chain(self.owed.takers()).any(|it| family.contains(it))
    }

    pub(super) fn note_sqlites(&mut self, file: FileId) {
        self.files.entry(file).and_modify(|it| it.is_sqlites = true);
    }

    fn bind(&mut self, node: NodeId, file: FileId) {
        self.holders.bind(node, file);
    }

    fn files_of(&self, node: NodeId) -> Vec<FileId> {
        self.holders.files_of(node)
    }

    fn holders(&self, file: FileId) -> impl Iterator<Item = NodeId> {
        self.holders.of(file)
    }

    /// Adds what the hub must know of each lock besides its id.
    pub fn describe(&self, batch: &mut [Submission]) {
        for Submission {
            operation,
            carries_lock,
            reclaims_lock,
            locks_name,
            claims_name,
            waits,
            ..
        } in batch
        {
            *reclaims_lock = self.owed.remade.contains(&operation.id);
            if let Change::Lock { file, .. } = &operation.change
                && let Some(lock) = self.files.get(file)
            {
                *carries_lock = lock.carrying == Some(operation.id);
                *reclaims_lock = self.is_reclaiming(*file);
                *waits = lock.wait.clone().filter(|_| lock.asking == Some(operation.id));
                locks_name.clone_from(&lock.name);
                claims_name.clone_from(&lock.claim);
            }
        }
    }

    pub fn next_timer(&self) -> Option<Duration> {
        self.lingering.values().copied().chain(self.next_renewal).chain(self.owed.due).min()
    }

    pub fn note_feed(&mut self, index: u64) {
        self.feed_index = index;
        self.ahead_of_feed.retain(|_, granted| *granted > index);
    }

    pub(super) fn add_claim(&mut self, spot: Spot, claim: Claim) {
        self.claims.insert(spot, claim);
    }

    pub(super) fn claim_of(&self, spot: &Spot, process: ProcessId) -> Option<OpId> {
        self.claims.get(spot).filter(|claim| claim.process == process).map(|claim| claim.version)
    }
}

fn stale() -> Stop {
    Errno::Stale.because("the file has a newer version; open it again")
}

impl Drive {
    /// As [`Self::lock_for`], by whoever has that draft open.
    pub fn lock(
        &mut self,
        now: Now,
        node: NodeId,
        seen: Locker,
        mode: LockMode,
    ) -> Result<(), Stop> {
        let handles = self.drafts.handles.values().filter(|it| seen == Locker::Draft(it.draft));
        let takers = handles.map(|it| it.opener.process).collect();
        self.lock_for(now, node, seen, mode, takers)
    }

    /// Some have let go of their locks, and these are left: see [`Self::lock_for`].
    pub fn note_takers(&mut self, node: NodeId, takers: Vec<ProcessId>) {
        if let Some(lock) =
            self.locks.holders.last_of(node).and_then(|it| self.locks.files.get_mut_untracked(&it))
        {
            lock.takers = takers;
        }
    }

    /// Call it for every lock that the machine's own table would grant. On `Locked`, a waiter tries
    /// again at `Invalidation::Unlocked`, and twice a second, since a lapse is not announced.
    /// `takers` opened the handles that would then hold it exclusively.
    pub fn lock_for(
        &mut self,
        now: Now,
        node: NodeId,
        seen: Locker,
        mode: LockMode,
        takers: Vec<ProcessId>,
    ) -> Result<(), Stop> {
        let asker = self.locks.turns.asker.take();
        // Two machines that each kept a shared lock would wait for each other.
        if self.locks.lingering.remove(&node).is_some() && mode == LockMode::Exclusive {
            self.unlock(now, node);
        }
        // A deadlock is its asker's alone, and that may have been interrupted.
        let last = self.locks.holders.last_of(node).and_then(|it| self.locks.files.get(&it));
        let is_same_asker = last.and_then(|it| it.wait.as_deref()) == asker.as_ref();
        let is_for_all =
            |it: &Stop| !matches!(it, Stop::Refused(it) if it.errno == Errno::Deadlock);
        if let Some(refusal) = self.take_refusal(node).filter(|it| is_same_asker || is_for_all(it))
        {
            return Err(refusal);
        }
        let Some(shown) = self.shown_as(node) else {
            // Old versions and sides never change. Any other may be in use where it has gone.
            return if self.read_only_stat(node).is_some() { Ok(()) } else { Err(stale()) };
        };
        let version = match seen {
            Locker::Version(version) => Some(version),
            Locker::Draft(draft) => self.drafts.all.get(&draft).and_then(|it| it.live.grown_from),
        };
        if version != shown.version() && !shown.is_folder() {
            return Err(stale());
        }
        self.note_flocked(&shown);
        if !shown.is_local && !self.is_locked_as(node, mode) {
            self.ask_office_for_file(now, &shown.place, shown.file)?;
        }
        if self.online && !shown.is_local {
            let answer = self.lock_on_hub(now, &shown, mode);
            self.note_asker(shown.file, asker, &answer);
            answer?;
        }
        let is_on_hub = self.online && self.locks.is_held(shown.file);
        if !shown.is_local && !is_on_hub {
            self.locks.owed.add(node, Cause::Unasked, &takers);
        }
        self.note_takers(node, takers);
        self.locks.office.inherited.remove(&node);
        if mode == LockMode::Exclusive {
            self.locks.exclusive.entry(node).or_insert(self.queue.next_turn);
            self.judge_mut().note_locked(now, &shown);
        }
        Ok(())
    }

    fn take_refusal(&mut self, node: NodeId) -> Option<Stop> {
        let asked = self.locks.holders.last_of(node)?;
        let refusal = self.locks.files.get_mut_untracked(&asked)?.refusal.take()?;
        self.forget_idle_lock(asked);
        Some(refusal)
    }

    /// Whether the hub has given this workstation that lock, which the node then shares.
    fn share_in_lock(
        &mut self,
        now: Now,
        node: NodeId,
        file: FileId,
        mode: LockMode,
    ) -> Result<bool, Stop> {
        if mode == LockMode::Exclusive {
            self.take_back_sharing(now, file);
        }
        self.await_first_renewal(file)?;
        self.take_back_unlock(now, file, mode);
        let lock = self.locks.files.get(&file);
        let (held, asking) = lock.map_or((None, None), |lock| (lock.held, lock.asking));
        let is_overtaken = lock.is_some_and(|it| it.overtaken > it.granted_by);
        if let Some(grant) =
            lock.and_then(|it| it.granted_by).filter(|it| self.awaits_decision(*it))
        {
            return Err(Need::Decision(grant).into());
        } else if held >= Some(mode) && !is_overtaken {
            self.locks.bind(node, file);
            return Ok(true);
        } else if let Some(asking) = asking {
            return Err(self.wait_to_lock(asking));
        }
        Ok(false)
    }

    fn ask_for_lock(
        &mut self,
        now: Now,
        node: NodeId,
        file: FileId,
        mode: LockMode,
        base: Option<OpId>,
    ) -> OpId {
        let held = self.locks.files.get(&file).and_then(|it| it.held);
        let mode = held.unwrap_or(mode).max(mode);
        let id = self.queue_request(now, file, Change::Lock { file, mode, base }, None);
        let lock = self.locks.files.entry(file).or_default();
        (lock.asking, lock.asked_at, lock.wait) = (Some(id), now.steady, None);
        self.locks.bind(node, file);
        id
    }

    fn lock_on_hub(&mut self, now: Now, shown: &Shown, mode: LockMode) -> Result<(), Stop> {
        let (node, file, spot) = (shown.node, shown.file, shown.place.spot());
        if shown.saved.is_none() {
            self.lock_name(now, shown, mode)?;
        }
        if self.share_in_lock(now, node, file, mode)? {
            self.leave_names(now, node, None);
            return Ok(());
        }
        self.send_marks(now, &spot);
        self.announce_if_blank(now, node);
        let Some(version) = self.shown_as(node).and_then(|it| it.version()) else { return Ok(()) };
        self.queue.hurry(|op| op.file == file);
        self.queue.unmark(&spot);
        // Locks go by id, and only the hub can say which one a new file gets. One that is held
        // already must not leave a gap, so it tries the likely id.
        let is_carried = self.locks.owed.is_renamed(node);
        let is_unknown = self.mirror.entry(file).is_none() && !is_carried;
        if let Some(turn) = self.queue.last_at(&spot).filter(|_| is_unknown) {
            return Err(self.wait_to_lock(self.queue.ops[&turn].id));
        }
        self.locks.turns.await_promise(now, file)?;
        let id = self.ask_for_lock(now, node, file, mode, (!shown.is_folder()).then_some(version));
        self.locks.files.entry(file).or_default().carrying = is_carried.then_some(id);
        Err(Need::Decision(id).into())
    }

    /// Until its release has left, a lock is still this workstation's. That may be long, as it
    /// waits for the store.
    fn take_back_unlock(&mut self, now: Now, file: FileId, mode: LockMode) {
        let Some(lock) = self.locks.files.get_mut(&file) else { return };
        let unsent = lock.unlocking.and_then(|id| self.queue.turn_of(id));
        let unsent = unsent.filter(|turn| self.queue.ops[turn].progress.never_sent);
        let is_ours = lock.given_up >= Some(mode) && now.steady < lock.sure_until;
        if let Some(turn) = unsent.filter(|_| is_ours && lock.asking.is_none()) {
            self.queue.remove(turn);
            (lock.held, lock.unlocking) = (lock.given_up.take(), None);
        }
    }

    /// Whether [`Self::lock`] is waiting for more than the hub's answer.
    pub fn lock_awaits_saves(&self, node: NodeId) -> bool {
        let Some(shown) = self.shown_as(node) else { return false };
        let mut turns = self.queue.index.files.all(&shown.file);
        turns.any(|turn| !self.queue.ops[&turn].progress.in_flight)
    }

    /// The file to ask the hub about, for whether another machine has locked it.
    pub fn lockable(&self, node: NodeId) -> Option<FileId> {
        self.shown_as(node).filter(|it| self.online && !it.is_local).map(|it| it.file)
    }

    /// Has the hub read its clock, which it does only when it is sent something.
    pub fn prompt_hub(&mut self, now: Now) -> Need {
        let (renewal, nobody) = (Change::RenewLocks { files: Vec::new() }, self.new_file_id());
        Need::Decision(self.queue_request(now, nobody, renewal, None))
    }

    fn wait_to_lock(&self, op: OpId) -> Stop {
        match self.awaits_decision(op) {
            true => Need::Decision(op).into(),
            false => Errno::Locked.because("the hub is holding its saves; see `rushes status`"),
        }
    }

    /// A lock's winner waits for the feed, or it would not see what the last holder saved.
    pub(crate) fn await_feed(&mut self, grant: OpId, at: Position) {
        self.vouch_up_to(at.index);
        if self.online && self.locks.feed_index < at.index {
            self.locks.ahead_of_feed.insert(grant, at.index);
            self.tasks.push_back(Task::CatchUp(at));
        }
    }

    /// A file that was created in order to be locked must exist on the hub first.
    fn announce_if_blank(&mut self, now: Now, node: NodeId) {
        let blank = self.drafts.of(node).find(|(_, it)| it.is_new() && !it.live.written);
        let Some((id, draft)) = blank else { return };
        let (modified_ns, changes) = (draft.attributes.modified_ns, draft.live.changes);
        let (place, creators) = (draft.place.clone(), draft.live.authors.clone());
        let is_outdated =
            !draft.basis.knows_no_file() && self.judge().has_outdated_reader(now, draft);
        if draft.basis.base != Base::Nothing {
            self.drafts.relink(id, |it| {
                it.basis = Basis { purpose: it.basis.purpose, ..Base::Nothing.into() }
            });
        }
        let Some(version) = self.take_save_id(id, changes) else { return };
        if is_outdated {
            // It has the name and the lock. But what it writes is checked, as at any file.
            let guarded = Guarded { opened: Some(version), appends: false, reach: Reach::Nothing };
            for handle in self.drafts.all[&id].live.handles.clone() {
                self.drafts.handles.entry(handle).and_modify(|it| it.guarded = guarded);
            }
        } else {
            creators.iter().for_each(|it| self.judge_mut().note_claimed(now, it, &place, version));
        }
        self.judge_mut().settle(id, Part::Whole, None, changes);
        let mark = Mark::edit(Saved { version, content: Content::Empty }, modified_ns);
        self.queue_draft(now, id, mark, SaveKind::Exclusive);
        self.attach(id, version);
        if let Some(draft) = self.drafts.all.edit_volatile(&id) {
            draft.live.grown_from = Some(version);
        }
    }

    /// As [`Self::unlock`], by a program that keeps the file open and so may lock it again.
    pub fn unlock_for_now(&mut self, now: Now, node: NodeId) {
        self.locks.owed.remove(node);
        self.locks.exclusive.remove(&node);
        let lock = self.locks.holders.last_of(node).and_then(|file| self.locks.files.get(&file));
        let may_linger = lock.is_some_and(|lock| {
            (lock.held, lock.asking) == (Some(LockMode::Shared), None)
                && now.steady < lock.granted_at + MAX_LINGERING_AGE
        });
        match may_linger {
            true => _ = self.locks.lingering.insert(node, now.steady + LINGER),
            false => self.unlock(now, node),
        }
    }

    pub(crate) fn give_back_lingering_locks(&mut self, now: Now, due_by: Duration) {
        let due = self.locks.lingering.iter().filter(|(_, until)| **until <= due_by);
        for node in due.map(|(node, _)| *node).collect::<Vec<_>>() {
            self.unlock(now, node);
        }
    }

    pub(crate) fn run_lock_timers(&mut self, now: Now) {
        self.give_back_lingering_locks(now, now.steady);
        if self.locks.owed.due.is_some_and(|time| time <= now.steady) {
            self.ask_for_owed_locks(now);
        }
        if self.locks.next_renewal.is_some_and(|time| time <= now.steady) {
            self.renew_locks(now);
        }
    }

    /// This machine's last lock on the file has gone, or a waiter has given up.
    pub fn unlock(&mut self, now: Now, node: NodeId) {
        self.locks.lingering.remove(&node);
        self.locks.owed.remove(node);
        for id in self.drafts.ids_of(node) {
            self.send_mark(now, id);
        }
        let files = self.locks.files_of(node);
        files.iter().for_each(|file| self.locks.holders.unbind(node, *file));
        self.locks.inheritance.lapsed.remove(&node);
        self.locks.office.inherited.remove(&node);
        self.locks.exclusive.remove(&node);
        for file in files {
            let is_wanted = self.locks.holders(file).next().is_some();
            match is_wanted {
                true => self.share_if_unwanted(now, file),
                false => self.give_up_lock(now, file),
            }
        }
    }

    fn give_up_lock(&mut self, now: Now, file: FileId) {
        let Some(lock) = self.locks.files.get_mut(&file) else { return };
        let (held, asking) = (lock.held.take(), lock.asking.take());
        let is_sqlites = lock.is_sqlites;
        lock.refusal = None;
        let is_presumed = std::mem::take(&mut lock.is_presumed);
        if held.is_some() || asking.is_some() || is_presumed {
            self.confirm_removal(file);
            // The next holder must find everything that was saved under the lock.
            let folder = self.place_of_lock(file).map(|it| it.folder);
            let drains = folder.filter(|_| held == Some(LockMode::Exclusive) || is_presumed);
            match drains {
                // A colleague's query would fail, where another program's lock would wait.
                Some(folder) if is_sqlites => self.drain_folder(now, folder),
                Some(folder) => self.drain_for_release(now, folder),
                None => {}
            }
            // An answer that is still to come may change what the hub has.
            self.queue_release(now, file, drains).given_up = held.filter(|_| asking.is_none());
        }
        self.forget_idle_lock(file);
    }

    /// Gets everything that has been saved directly in `folder` moving.
    pub(super) fn drain_folder(&mut self, now: Now, folder: FileId) {
        self.send_marks_in(now, folder);
        self.queue.hurry(|op| op.places().any(|place| place.folder == folder));
    }

    /// Likewise, but a name that was not emptied under a lock keeps its wait. A lock file's removal
    /// cannot allow that: the next one here takes it back, whoever is waiting.
    fn drain_for_release(&mut self, now: Now, folder: FileId) {
        self.send_marks_in(now, folder);
        self.queue.hurry_for_release(folder);
    }

    fn send_marks_in(&mut self, now: Now, folder: FileId) {
        let marked = self.drafts.all.iter().filter(|(_, it)| it.mark.is_some());
        let marked = marked.filter(|(_, draft)| draft.place.folder == folder).map(|(id, _)| *id);
        for id in marked.collect::<Vec<_>>() {
            self.send_mark(now, id);
        }
    }

    pub(crate) fn queue_request(
        &mut self,
        now: Now,
        file: FileId,
        change: Change,
        drains: Option<FileId>,
    ) -> OpId {
        let op = self.new_request(now, file, change, drains);
        let id = op.id;
        self.queue.push(op);
        id
    }

    fn new_request(
        &mut self,
        now: Now,
        file: FileId,
        change: Change,
        drains: Option<FileId>,
    ) -> Op {
        let ancestors = drains.map(|folder| self.lineage(folder)).unwrap_or_default();
        Op { drains, ancestors, ..self.new_op(now, file, Action::Request(change)) }
    }

    fn queue_release(&mut self, now: Now, file: FileId, drains: Option<FileId>) -> &mut Lock {
        let op = self.new_request(now, file, Change::Unlock { file }, drains);
        let id = self.id_of_release(file).unwrap_or(op.id);
        self.queue.push(Op { id, ..op });
        let lock = self.locks.files.entry(file).or_default();
        lock.unlocking = Some(id);
        lock
    }

    pub fn wants_lease(&self, file: FileId) -> bool {
        self.locks.files.get(&file).is_some_and(Lock::is_leased)
    }

    pub(crate) fn renew_locks(&mut self, now: Now) {
        let leased = self.locks.files.iter().filter(|(_, it)| it.is_leased());
        let leased: Vec<_> = leased.map(|(file, _)| *file).collect();
        self.locks.next_renewal = (!leased.is_empty()).then(|| now.steady + RENEWAL_INTERVAL);
        if self.online && self.locks.renewal.and_then(|(id, _)| self.queue.turn_of(id)).is_none() {
            for files in leased.chunks(MAX_LISTED_IDS) {
                let (renewal, nobody) =
                    (Change::RenewLocks { files: files.to_vec() }, self.new_file_id());
                let id = self.queue_request(now, nobody, renewal, None);
                self.locks.renewal = Some((id, now.steady));
                for file in files {
                    let lock = self.locks.files.get_mut_untracked(file).expect("it is leased");
                    lock.renewed_by = Some(id);
                }
            }
        }
    }

    /// `outcome` is `None` if the request was dropped on going offline.
    pub(crate) fn lock_answered(
        &mut self,
        now: Now,
        id: OpId,
        change: &Change,
        outcome: Option<&Outcome>,
    ) {
        let verdict = match outcome {
            Some(Outcome::Decided { verdict, .. }) => Some(verdict),
            _ => None,
        };
        if let (Some(Verdict::Renewed { lost }), Change::RenewLocks { files }) = (verdict, change) {
            lost.iter().for_each(|file| self.lose_lock(now, *file, id));
            // Those that are renewed together are made at one moment.
            let made = self.locks.renewal.map(|(_, made)| made).unwrap_or_default();
            for file in files {
                let lock = self.locks.files.get_mut_untracked(file);
                if let Some(lock) = lock.filter(|it| it.renewed_by == Some(id)) {
                    (lock.sure_until, lock.is_inherited) = (made + LOCK_LEASE, false);
                }
            }
            return;
        }
        let (Change::Lock { file, .. } | Change::Unlock { file }) = change else { return };
        // A program that locked it offline has had it for longer than the hub knows.
        let taken = self.locks.holders(*file).filter_map(|it| self.locks.exclusive.get(&it));
        let since = taken.min().copied().unwrap_or(self.queue.next_turn);
        let is_withheld = matches!(change, Change::Lock { .. })
            && self.locks.note_reclaims_outcome(now, *file, outcome);
        verdict.inspect(|it| self.locks.turns.note_verdict(now, *file, it));
        let Some(lock) = self.locks.files.get_mut(file) else { return };
        lock.unlocking.take_if(|unlocking| *unlocking == id);
        if let (Some(Verdict::Done), Change::Lock { .. }) = (verdict, change) {
            (lock.granted_to, lock.is_inherited) = (None, false);
        }
        if let (Some(_), Change::Lock { mode, .. }) = (lock.asking.take_if(|it| *it == id), change)
        {
            match verdict {
                Some(Verdict::Refused(Refusal::Stale | Refusal::NotFound)) => {
                    lock.refusal = Some(stale())
                }
                Some(Verdict::Refused(why @ Refusal::Forbidden)) => {
                    lock.refusal = Some(Errno::Forbidden.because(why.to_string()))
                }
                Some(Verdict::Refused(Refusal::Promised)) => {}
                Some(Verdict::Refused(why @ Refusal::Deadlock)) => {
                    lock.refusal = Some(Errno::Deadlock.because(why.to_string()))
                }
                Some(Verdict::Refused(Refusal::NameTaken)) => lock.refusal = Some(exists()),
                Some(Verdict::Refused(why)) => {
                    lock.refusal = Some(Errno::Locked.because(why.to_string()))
                }
                // Its answer may have waited for the bucket, with nobody renewing it. It is asked for again.
                Some(_) if now.steady >= lock.asked_at + LOCK_LEASE / 2 => {}
                Some(_) => {
                    if *mode == LockMode::Exclusive && lock.held != Some(*mode) {
                        self.queue.locked_since.insert(*file, since);
                    }
                    (lock.held, lock.granted_by, lock.renewed_by) = (Some(*mode), Some(id), None);
                    (lock.granted_at, lock.sure_until) = (now.steady, lock.asked_at + LOCK_LEASE);
                    (lock.refusal, lock.is_presumed) = (None, false);
                    self.locks.next_renewal.get_or_insert(now.steady + RENEWAL_INTERVAL);
                }
                None if outcome.is_some() && !is_withheld => {
                    lock.refusal = Some(Errno::Locked.because("the hub is holding changes to it"));
                }
                None => {}
            }
        }
        self.forget_idle_lock(*file);
        if let (Change::Unlock { .. }, Some(_)) = (change, verdict) {
            self.forget_stand_in(*file);
        }
    }

    fn lose_lock(&mut self, now: Now, file: FileId, renewal: OpId) {
        let lock = self.locks.files.get_mut(&file).filter(|it| it.renewed_by == Some(renewal));
        let Some(lock) = lock else { return };
        lock.given_up = None;
        let was_held = lock.held.take().is_some() | std::mem::take(&mut lock.is_presumed);
        self.locks.owed.lost.extend(was_held.then_some((file, Duration::ZERO)));
        // A name's holder is still owed its lock, so that is asked for again anyway.
        if was_held && lock.name.is_none() {
            let lapsed = self.locks.holders.of(file).filter(|_| lock.is_inherited);
            self.locks.inheritance.lapsed.extend(lapsed);
            // A colleague may have had a turn meanwhile, so nobody is taking one under it now.
            for node in Vec::from_iter(self.locks.holders(file)) {
                if !self.locks.lingering.contains_key(&node) {
                    self.locks.owed.add(node, Cause::Lost, &[]);
                }
            }
            self.forget_idle_lock(file);
            let text = "was no longer locked at the hub: the lock had lapsed or been lost, or the \
                        right to it was withdrawn. It is locked again only if it is still free";
            self.tell(now, self.path_of(file), text);
        }
    }

    fn forget_idle_lock(&mut self, file: FileId) {
        let is_idle = |lock: &Lock| {
            let Lock { held, asking, refusal, unlocking, is_presumed, .. } = lock;
            held.is_none()
                && asking.is_none()
                && refusal.is_none()
                && unlocking.is_none()
                && !is_presumed
        };
        if self.locks.files.get(&file).is_some_and(is_idle) {
            self.locks.files.remove(&file);
            self.queue.locked_since.remove(&file);
            for node in Vec::from_iter(self.locks.holders(file)) {
                self.locks.holders.unbind(node, file);
            }
        }
    }
}
