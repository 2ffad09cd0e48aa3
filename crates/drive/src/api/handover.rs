//! What a drive has only in memory, and what programs that outlive its process rely on.
//!
//! It leaves as [`HandoverEntry`]s, ahead of the [`crate::Writes`], and comes back as a [`Handover`]. It need
//! not outlast a power cut, as no program does. A build must read its predecessors', so only add.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use rushes_format::{FileRef, MachineId};
use rushes_ledger::{FileId, LockMode, OpId, Place, Run};
use serde::{Deserialize, Serialize};

use crate::changes::Untold;
use crate::{NodeId, ProcessId};

/// It must have them in safety when it returns.
pub type KeepHandover = Box<dyn FnMut(Vec<HandoverEntry>) + Send>;

/// `None` takes the last one for that key back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HandoverEntry {
    /// The node that shows a file, if that is not its own.
    Bound(FileId, Option<NodeId>),
    /// The folder that the hub has merged one into.
    Merged(FileId, Option<FileId>),
    Leased(FileId, Option<CarriedLease>),
    Locked(NodeId, Option<CarriedLock>),
    /// The longest version of a run that is being followed, and the file of that.
    Followed(FileId, Run, Option<(FileRef, FileId)>),
    /// The first step of a save, and the process that is being followed for it.
    Saver(OpId, Option<ProcessId>),
    /// Whether a colleague is in reach.
    InReach(MachineId, bool),
    /// The first removal of a process's run in a folder, or in any folder that has none of its own.
    Swept(Option<FileId>, ProcessId, Option<OpId>),
    /// By its number.
    Untold(u64, Option<Untold>),
}

/// A lease that the hub has granted, and has not been seen to end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CarriedLease {
    /// `None` if its release is queued.
    pub(crate) held: Option<LockMode>,
    /// The incarnation of the process that it was granted to.
    pub(crate) granted_to: u64,
    /// A request to make it shared is queued.
    pub(crate) is_being_shared: bool,
    /// The folder whose saves that request or the release waits for.
    pub(crate) drains: Option<FileId>,
    pub(crate) first_turn: Option<u64>,
    pub(crate) is_overtaken: bool,
    pub(crate) is_sqlites: bool,
    pub(crate) name: Option<Place>,
}

/// A node that programs have locked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CarriedLock {
    /// The leases that it shares in, the latest first.
    pub(crate) files: Vec<FileId>,
    /// Set if it is exclusive.
    pub(crate) first_turn: Option<u64>,
    pub(crate) owed: Option<OwedBecause>,
}

/// Why the hub does not know of a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum OwedBecause {
    /// The hub was out of reach, or the file was new and unsaved.
    Unasked,
    /// A rename that is a save has made the node another file.
    Renamed,
    /// The hub has lost the lease, and the user has been told.
    Lost,
}

/// What the entries come to.
#[derive(Clone, Debug, Default)]
pub struct Handover {
    pub(crate) bound: BTreeMap<FileId, NodeId>,
    /// Each with its place in the order of merges.
    merged: BTreeMap<FileId, (u64, FileId)>,
    merges: u64,
    pub(crate) leases: BTreeMap<FileId, CarriedLease>,
    pub(crate) locks: BTreeMap<NodeId, CarriedLock>,
    pub(crate) followed: BTreeMap<(FileId, Run), (FileRef, FileId)>,
    pub savers: BTreeMap<OpId, ProcessId>,
    pub(crate) in_reach: BTreeSet<MachineId>,
    pub(crate) sweeps: BTreeMap<(Option<FileId>, ProcessId), OpId>,
    pub(crate) untold: BTreeMap<u64, Untold>,
    /// From [`crate::Drive::parting`], if the last process has made way for this very one.
    pub parting: Vec<u8>,
    /// That has no entries at all.
    pub is_release_1s: bool,
    /// No new node may be numbered as these are.
    pub(crate) spares_in_use: Vec<NodeId>,
    /// Files that a command had written and closed, while its shell still had them. No entry says so.
    pub left_by_commands: Vec<NodeId>,
    /// Likewise, those that a shell had written itself.
    pub left_by_shells: Vec<NodeId>,
}

impl Handover {
    pub fn apply(&mut self, entry: HandoverEntry) {
        fn set<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
            match value {
                Some(value) => map.insert(key, value),
                None => map.remove(&key),
            };
        }
        match entry {
            HandoverEntry::Bound(file, node) => set(&mut self.bound, file, node),
            HandoverEntry::Merged(from, into) => {
                self.merges += 1;
                set(&mut self.merged, from, into.map(|it| (self.merges, it)));
            }
            HandoverEntry::Leased(file, lease) => set(&mut self.leases, file, lease),
            HandoverEntry::Locked(node, lock) => set(&mut self.locks, node, lock),
            HandoverEntry::Followed(file, run, it) => set(&mut self.followed, (file, run), it),
            HandoverEntry::Saver(step, process) => set(&mut self.savers, step, process),
            HandoverEntry::InReach(colleague, true) => _ = self.in_reach.insert(colleague),
            HandoverEntry::InReach(colleague, false) => _ = self.in_reach.remove(&colleague),
            HandoverEntry::Swept(folder, by, since) => set(&mut self.sweeps, (folder, by), since),
            HandoverEntry::Untold(number, change) => set(&mut self.untold, number, change),
        }
    }

    /// Drops the bindings that concern none of the nodes which the kernel holds, so that a million
    /// saves make no takeover slow. [`crate::Drive::note_held`] brings one back.
    pub fn keep_only(&mut self, held: &HashSet<NodeId>) {
        self.bound.retain(|file, node| held.contains(node) || held.contains(&(*file).into()));
        self.spares_in_use =
            held.iter().copied().filter(|it| crate::state::nodes::is_spare(*it)).collect();
    }

    /// The fewest entries that come to the same.
    pub fn entries(&self) -> impl Iterator<Item = HandoverEntry> {
        use HandoverEntry::*;
        let Self {
            bound,
            merged: _,
            merges: _,
            leases,
            locks,
            followed,
            savers,
            in_reach,
            sweeps,
            untold,
            parting: _,
            is_release_1s: _,
            spares_in_use: _,
            left_by_commands: _,
            left_by_shells: _,
        } = self;
        (bound.iter().map(|(file, node)| Bound(*file, Some(*node))))
            .chain(self.merges().map(|(from, into)| Merged(from, Some(into))))
            .chain(leases.iter().map(|(file, it)| Leased(*file, Some(it.clone()))))
            .chain(locks.iter().map(|(node, it)| Locked(*node, Some(it.clone()))))
            .chain(followed.iter().map(|((file, run), it)| Followed(*file, *run, Some(*it))))
            .chain(savers.iter().map(|(step, process)| Saver(*step, Some(*process))))
            .chain(in_reach.iter().map(|it| InReach(*it, true)))
            .chain(sweeps.iter().map(|((folder, by), since)| Swept(*folder, *by, Some(*since))))
            .chain(untold.iter().map(|(number, it)| Untold(*number, Some(it.clone()))))
    }

    /// In their order.
    pub(crate) fn merges(&self) -> impl Iterator<Item = (FileId, FileId)> {
        let mut all = Vec::from_iter(self.merged.iter().map(|(from, it)| (it.0, *from, it.1)));
        all.sort_unstable();
        all.into_iter().map(|(_, from, into)| (from, into))
    }
}
