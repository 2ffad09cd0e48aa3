//! Locks that pass from one process to the next.
//!
//! A lease is renewed, and never asked for anew: a request would wait behind its file's saves, and would
//! not show that a colleague has had the lock in between.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::{Change, FileId, LockMode, OpId};

use super::owed::Cause;
use super::{Lock, Locks, stale};
use crate::{
    CarriedLease, CarriedLock, Drive, Handover, HandoverEntry, Need, NodeId, Now, ProcessId, Stop,
};

/// No process counts this far, so a release that is numbered from here follows all that it has asked for.
const LATE_SEQUENCE: u64 = 1 << 62;

/// What is left to settle of the last process's locks.
#[derive(Default)]
pub(super) struct Inheritance {
    /// Those whose leases had gone by the first renewal, until the mount has heard.
    pub lapsed: BTreeSet<NodeId>,
}

impl Locks {
    pub(crate) fn touch_all(&mut self) {
        self.files.touch_all();
        self.holders.by_node.touch_all();
        self.exclusive.touch_all();
        self.owed.nodes.touch_all();
    }
}

impl Drive {
    pub(crate) fn take_lock_changes(&mut self, entries: &mut Vec<HandoverEntry>) {
        let Locks {
            files,
            holders,
            exclusive,
            owed,
            // A restart is refused beside a connection, and a crash ends it.
            databases: _,
            // The kernel sends the calls that wait for these again.
            claims: _,
            turns: _,
            // The mount has no lock on those, so the next process gives them back.
            lingering: _,
            // Each process meets its colleagues, and starts adrift.
            office: _,
            // It renews at once.
            next_renewal: _,
            renewal: _,
            // Its feed starts afresh.
            ahead_of_feed: _,
            feed_index: _,
            // The user has been told, and the lock is owed.
            inheritance: _,
        } = &mut self.locks;
        let (files, mut nodes) = (files.take_changed(), holders.by_node.take_changed());
        nodes.append(&mut exclusive.take_changed());
        nodes.append(&mut owed.nodes.take_changed());
        entries.extend(files.into_iter().map(|it| HandoverEntry::Leased(it, self.lease_of(it))));
        entries.extend(nodes.into_iter().map(|it| HandoverEntry::Locked(it, self.lock_of(it))));
    }

    fn lease_of(&self, file: FileId) -> Option<CarriedLease> {
        let Lock {
            held,
            unlocking,
            sharing,
            granted_by,
            granted_to,
            overtaken,
            is_sqlites,
            name,
            // The kernel sends the call that waits for it again.
            asking: _,
            refusal: _,
            carrying: _,
            // It may have left, so nothing takes the release back.
            given_up: _,
            // These are of this process's clock, or of its renewals.
            granted_at: _,
            turn_began: _,
            asked_at: _,
            sure_until: _,
            renewed_by: _,
            is_inherited: _,
            // The mount knows them.
            takers: _,
            // Those are on the disk.
            claim: _,
            // It stays owed.
            is_presumed: _,
            wait: _,
        } = self.locks.files.get(&file).filter(|_| !self.queue.stand_ins.contains_key(&file))?;
        let queued = |id: &Option<OpId>| Some(&self.queue.ops[&self.queue.turn_of((*id)?)?]);
        let (release, sharing) = (queued(unlocking), queued(sharing));
        (held.is_some() || release.is_some()).then(|| CarriedLease {
            held: *held,
            granted_to: granted_to.unwrap_or(self.incarnation()),
            is_being_shared: sharing.is_some(),
            drains: release.into_iter().chain(sharing).find_map(|it| it.drains),
            first_turn: self.queue.locked_since.get(&file).copied(),
            is_overtaken: overtaken > granted_by,
            is_sqlites: *is_sqlites,
            name: name.clone(),
        })
    }

    fn lock_of(&self, node: NodeId) -> Option<CarriedLock> {
        let (files, owed) = (self.locks.files_of(node), self.locks.owed.cause(node));
        let first_turn = self.locks.exclusive.get(&node).copied();
        (!files.is_empty() || first_turn.is_some() || owed.is_some()).then_some(CarriedLock {
            files,
            first_turn,
            owed,
        })
    }

    /// Call it before anything is queued.
    pub(crate) fn take_locks_over(&mut self, handover: &Handover) {
        // The turns of decided operations are about to be used again.
        let next_turn = self.queue.next_turn;
        for (file, lease) in &handover.leases {
            let lock = Lock {
                held: lease.held,
                granted_to: Some(lease.granted_to),
                is_inherited: true,
                overtaken: lease.is_overtaken.then(|| self.new_op_id()),
                is_sqlites: lease.is_sqlites,
                name: lease.name.clone(),
                ..Lock::default()
            };
            self.locks.files.insert(*file, lock);
            self.queue.locked_since.extend(lease.first_turn.map(|it| (*file, it.min(next_turn))));
        }
        for (node, CarriedLock { files, first_turn, owed }) in &handover.locks {
            let leased = files.iter().rev().filter(|it| handover.leases.contains_key(it));
            leased.for_each(|file| self.locks.holders.bind(*node, *file));
            first_turn.inspect(|it| _ = self.locks.exclusive.insert(*node, next_turn.min(*it)));
            owed.inspect(|cause| self.locks.owed.add(*node, *cause, &[]));
        }
    }

    /// Call it once the drafts are recovered, so that the releases follow their saves.
    pub fn resume_leases(&mut self, now: Now, handover: &Handover) {
        for (&file, lease) in &handover.leases {
            if lease.held.is_none() {
                self.queue_release(now, file, lease.drains);
            } else if lease.is_being_shared {
                let change = Change::Lock { file, mode: LockMode::Shared, base: None };
                let id = self.queue_request(now, file, change, lease.drains);
                self.locks.files.entry(file).or_default().sharing = Some(id);
            }
        }
        self.renew_locks(now);
    }

    /// The hub ends a lease only for a later request of the process that it was granted to.
    pub(super) fn id_of_release(&mut self, file: FileId) -> Option<OpId> {
        let lock = self.locks.files.get(&file)?;
        // That would have it granted to this process first.
        let mut requests = self.queue.index.files.all(&file).map(|it| &self.queue.ops[&it]);
        let incarnation = lock.granted_to.filter(|_| !requests.any(|it| it.is_lease()))?;
        drop(requests);
        Some(OpId { incarnation, sequence: LATE_SEQUENCE + self.new_local_id() })
    }

    /// These are all the nodes that programs have locked, each with how, and who has it exclusively.
    /// With `leases_are_known` false, the last process has not said which of them it had on the hub.
    pub fn inherit_locks(
        &mut self,
        now: Now,
        locked: BTreeMap<NodeId, (LockMode, Vec<ProcessId>)>,
        leases_are_known: bool,
    ) {
        let Locks { holders, exclusive, owed, .. } = &self.locks;
        let known = holders.by_node.keys().chain(exclusive.keys()).chain(owed.nodes.keys());
        for node in BTreeSet::from_iter(known.copied().filter(|it| !locked.contains_key(it))) {
            self.unlock(now, node);
        }
        for (node, (mode, takers)) in locked {
            if !leases_are_known {
                self.presume_lease(node);
            }
            let covers = |it: &Lock| it.held >= Some(mode);
            let lease = self.locks.holders.last_of(node).and_then(|it| self.locks.files.get(&it));
            let cause = self.locks.owed.cause(node);
            let cause = cause.or((!lease.is_some_and(covers)).then_some(Cause::Unasked));
            cause.inspect(|it| self.locks.owed.add(node, *it, &takers));
            self.note_takers(node, takers);
            if mode == LockMode::Exclusive {
                // If that is not known, every queued change may have been made under it.
                self.locks.exclusive.entry(node).or_insert(0);
                self.locks.office.inherited.insert(node);
            }
        }
        self.resume_drift();
        self.renew_locks(now);
    }

    /// It is renewed in case the hub has it, for as long as the request for it may wait.
    fn presume_lease(&mut self, node: NodeId) {
        let id = match self.shown_as(node) {
            Some(shown) if shown.is_local => None,
            Some(shown) if shown.saved.is_none() => {
                let id = shown.place.spot().lock_id();
                self.locks.files.entry(id).or_default().name = Some(shown.place);
                Some(id)
            }
            Some(shown) => Some(shown.file),
            None => self.nodes.file(node),
        };
        if let Some(id) = id {
            self.locks.files.entry(id).or_default().is_presumed = true;
            self.locks.holders.bind(node, id);
        }
    }

    /// Refuses if a colleague has been given an inherited lock between the two processes. If the hub is
    /// away, only the office is asked.
    pub fn confirm_inherited_lock(&mut self, now: Now, node: NodeId) -> Result<(), Stop> {
        if self.locks.office.inherited.contains(&node)
            && let Some(shown) = self.shown_as(node).filter(|it| !it.is_local)
        {
            self.ask_office_for_file(now, &shown.place, shown.file)?;
        }
        self.locks.office.inherited.remove(&node);
        for file in self.locks.files_of(node) {
            self.await_first_renewal(file)?;
        }
        if self.locks.inheritance.lapsed.remove(&node) { Err(stale()) } else { Ok(()) }
    }

    pub(super) fn await_first_renewal(&self, file: FileId) -> Result<(), Need> {
        let lock = self.locks.files.get(&file).filter(|it| it.is_inherited);
        match lock.and_then(|it| it.renewed_by).filter(|it| self.awaits_decision(*it)) {
            Some(renewal) => Err(Need::Decision(renewal)),
            None => Ok(()),
        }
    }
}
