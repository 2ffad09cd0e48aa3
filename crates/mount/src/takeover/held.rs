//! The record's entries, and what they come to. A build must read its predecessors', so only add.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsString;
use std::time::{Duration, SystemTime};

use rushes_drive::{Caller, Handover, HandoverEntry, NodeId, ProcessId};
use rushes_format::FileRef;
use rushes_ledger::{AttributePatch, FileId, Name, NameKey, OpId, Run};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::descriptors::Device;
use crate::lock_table::{Lock, LockTable, Owner};
use crate::process::has_ended;
use crate::volume::Carried;

/// Spellings that differ in case, and names that renames have left. An older one is cached no longer
/// than [`crate::volume::CACHE_TIME`].
const MAX_NAMES_PER_INODE: usize = 8;
/// Past this, `seekdir` to an early place gives EIO after a takeover.
const MAX_KEYS_PER_LISTING: usize = 1 << 16;

/// Inodes and handles go by the kernel's numbers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    Mounted(Terms),
    /// An inode, whether it is a folder, and the most lookups of it that the kernel can have counted.
    Counted(u64, NodeId, bool, u64),
    /// The folder and the name that have led to an inode.
    Named(u64, NodeId, Name),
    /// It was removed or replaced on this workstation.
    Unlinked(u64),
    Opened(u64, Box<OpenFile>),
    /// A handle reads this from now on, or else bytes that no other process could find.
    Moved(u64, Option<FileRef>),
    Listed(u64, Page),
    Released(u64),
    Locked(NodeId, Lock),
    Unlocked(NodeId, Owner, u64, u64),
    /// Whether a crash has cut its writer short, and nobody has rewritten it.
    Unfinished(NodeId, bool),
    /// Its calls were only ever meant as echoes.
    Helper(ProcessId),
    /// No change that is left unanswered has been begun, and these drafts go on.
    Drained(Vec<Carried>),
    /// A successor has begun, so no other may take those drafts up.
    Claimed,
    // Release 1 has none from here on.
    /// The version that an inode shows, unless it is a draft's or is set aside.
    Shows(u64, Option<OpId>),
    Drive(HandoverEntry),
    Writing(u64, Writing),
    Patched(Box<Patch>),
    /// The disk has those up to this number.
    PatchesSynced(u64),
    /// A crash has ended an inode's writers, which may have mapped it.
    Unmapping(u64, NodeId),
    /// What such a mapping had stored at an offset. The kernel has it no longer.
    Stored(u64, u64, ByteBuf),
    /// Its pages are dropped, and the disk has what they held.
    Unmapped(u64),
    /// The drive's last word. It comes just before `Drained`, and counts only with that.
    Parting(ByteBuf),
}

/// How far a writer has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Writing {
    /// A crash would take nothing from it.
    Saved,
    /// It has changes that are not saved.
    Changed,
    /// It has made or emptied its file, and not closed it.
    Unclosed,
    /// Both of those.
    Begun,
    /// It is a shell's, and the command that wrote last has closed it. Nobody would hear of a crash.
    LeftByCommand,
    /// As `Changed` and `Begun`, by a shell itself. That would hear of a crash only if it wrote again.
    ChangedByShell,
    BegunByShell,
}

impl Writing {
    pub fn has_unsaved_changes(self) -> bool {
        !matches!(self, Self::Saved | Self::Unclosed)
    }
}

/// A change of attributes that the disk may lack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Patch {
    pub number: u64,
    pub node: NodeId,
    pub version: Option<OpId>,
    pub patch: AttributePatch,
}

/// What was settled when the drive was mounted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub folder: OsString,
    pub device: Option<Device>,
    pub protocol: (u32, u32),
    /// The kernel's flags in its `INIT`.
    pub offered: u64,
    /// How many processes have served it before.
    pub generation: u64,
    /// The record says which of the hub's files each node is, and which leases are held. Release 1's does not.
    #[serde(default)]
    pub has_handover: bool,
    #[serde(default)]
    pub settings_file: Option<ByteBuf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OpenFile {
    pub inode: u64,
    pub node: NodeId,
    pub opener: ProcessId,
    pub is_writer: bool,
    pub writing: Writing,
    /// `None` if it reads a draft.
    pub version: Option<OpenVersion>,
    pub backing: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OpenVersion {
    pub id: OpId,
    pub by: Caller,
    /// `None` if it is empty, or was not in blocks yet.
    pub stored: Option<FileRef>,
    pub growing: Option<(FileId, Run)>,
    pub is_direct: bool,
    pub size: u64,
    pub st_ino: u64,
    pub mode: u16,
    pub modified: (bool, Duration),
    pub changed: (bool, Duration),
}

/// The keys that a listing may go on from, by their places in it.
pub(crate) type Page = Vec<(usize, NameKey)>;

#[derive(Clone, Debug)]
pub(crate) struct KnownInode {
    pub node: NodeId,
    pub is_folder: bool,
    pub lookups: u64,
    /// The latest is last.
    pub names: Vec<(NodeId, Name)>,
    pub is_unlinked: bool,
    pub version: Option<OpId>,
}

/// All that the kernel may hold of a mount.
#[derive(Default)]
pub(crate) struct Held {
    pub terms: Option<Terms>,
    pub inodes: HashMap<u64, KnownInode>,
    pub handles: BTreeMap<u64, OpenFile>,
    pub listings: HashMap<u64, BTreeMap<usize, NameKey>>,
    pub locks: HashMap<NodeId, LockTable>,
    pub unfinished: HashSet<NodeId>,
    pub helpers: Vec<ProcessId>,
    pub is_drained: bool,
    /// An earlier successor has failed.
    pub is_claimed: bool,
    pub carried: Vec<Carried>,
    pub parting: ByteBuf,
    pub drive: Handover,
    pub patches: Vec<Patch>,
    /// By inode.
    pub unmapping: HashMap<u64, Unmapping>,
}

/// See [`Entry::Unmapping`].
pub(crate) struct Unmapping {
    pub node: NodeId,
    pub stored: Vec<(u64, ByteBuf)>,
}

impl OpenVersion {
    /// Files can be older than 1970, which serde refuses of a `SystemTime`.
    pub fn from_time(time: SystemTime) -> (bool, Duration) {
        let since = time.duration_since(SystemTime::UNIX_EPOCH);
        since.map_or_else(|before| (false, before.duration()), |after| (true, after))
    }

    pub fn to_time((is_after, distance): (bool, Duration)) -> SystemTime {
        if is_after { SystemTime::UNIX_EPOCH + distance } else { SystemTime::UNIX_EPOCH - distance }
    }
}

impl Held {
    pub fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Mounted(terms) => self.terms = Some(terms),
            Entry::Counted(number, _, _, 0) => _ = self.inodes.remove(&number),
            Entry::Counted(number, node, is_folder, lookups) => {
                let names = Vec::new();
                let new = KnownInode {
                    node,
                    is_folder,
                    lookups,
                    names,
                    is_unlinked: false,
                    version: None,
                };
                self.inodes.entry(number).or_insert(new).lookups = lookups;
            }
            Entry::Named(number, folder, name) => {
                let Some(inode) = self.inodes.get_mut(&number) else { return };
                inode.names.retain(|it| (it.0, &it.1) != (folder, &name));
                inode.names.drain(..inode.names.len().saturating_sub(MAX_NAMES_PER_INODE - 1));
                inode.names.push((folder, name));
                inode.is_unlinked = false;
            }
            Entry::Unlinked(number) => {
                self.inodes.entry(number).and_modify(|it| it.is_unlinked = true);
            }
            Entry::Opened(handle, file) => _ = self.handles.insert(handle, *file),
            Entry::Moved(handle, file) => {
                let Some(open) = self.handles.get_mut(&handle) else { return };
                open.version = open.version.take().zip(file).map(|(version, file)| OpenVersion {
                    stored: Some(file),
                    size: file.size,
                    ..version
                });
            }
            Entry::Listed(handle, page) => {
                let keys = self.listings.entry(handle).or_default();
                if keys.len() > MAX_KEYS_PER_LISTING {
                    keys.clear();
                }
                keys.extend(page);
            }
            Entry::Released(handle) => {
                self.listings.remove(&handle);
                if let Some(open) = self.handles.remove(&handle) {
                    self.change_locks(open.node, |table| table.release_handle(handle));
                }
            }
            Entry::Locked(node, lock) => self.locks.entry(node).or_default().grant(lock),
            Entry::Unlocked(node, owner, first, last) => {
                self.change_locks(node, |table| table.unlock(owner, first, last));
            }
            Entry::Unfinished(node, true) => _ = self.unfinished.insert(node),
            Entry::Unfinished(node, false) => _ = self.unfinished.remove(&node),
            Entry::Helper(process) => self.helpers.push(process),
            Entry::Drained(carried) => (self.is_drained, self.carried) = (true, carried),
            Entry::Claimed => (self.is_claimed, self.carried) = (true, Vec::new()),
            Entry::Shows(number, version) => {
                self.inodes.entry(number).and_modify(|it| it.version = version);
            }
            Entry::Drive(entry) => self.drive.apply(entry),
            Entry::Writing(handle, writing) => {
                self.handles.entry(handle).and_modify(|it| it.writing = writing);
            }
            Entry::Patched(patch) => self.patches.push(*patch),
            Entry::PatchesSynced(last) => self.patches.retain(|it| it.number > last),
            Entry::Unmapping(inode, node) => {
                self.unmapping.entry(inode).or_insert(Unmapping { node, stored: Vec::new() });
            }
            Entry::Stored(inode, offset, data) => {
                self.unmapping.entry(inode).and_modify(|it| it.stored.push((offset, data)));
            }
            Entry::Parting(parting) => self.parting = parting,
            Entry::Unmapped(inode) => _ = self.unmapping.remove(&inode),
        }
    }

    /// Whether programs may have done anything that only a successor can keep.
    pub fn has_unsaved_work(&self) -> bool {
        self.handles.values().any(|it| it.is_writer)
            || !self.unmapping.is_empty()
            || !self.patches.is_empty()
    }

    /// What the next drive starts with.
    pub fn handover(&self) -> Handover {
        let is_lost =
            |it: &&OpenFile| it.is_writer && self.carried.iter().all(|of| of.node != it.node);
        let left = |ways: &[Writing]| {
            let lost = self.handles.values().filter(is_lost);
            lost.filter(|it| ways.contains(&it.writing)).map(|it| it.node).collect()
        };
        let mut handover = self.drive.clone();
        if self.is_drained && !self.is_claimed {
            handover.parting = self.parting.to_vec();
        }
        handover.is_release_1s = self.terms.as_ref().is_some_and(|it| !it.has_handover);
        // Nothing says how those ended, so their steps are taken back.
        handover.savers.retain(|_, it| !has_ended(*it));
        handover.left_by_commands = left(&[Writing::LeftByCommand]);
        handover.left_by_shells = left(&[Writing::ChangedByShell, Writing::BegunByShell]);
        handover
    }

    /// Forgets what the drive has said of nodes that the kernel does not hold.
    pub fn prune(&mut self) {
        let open = self.handles.values().map(|it| it.node);
        let open = open.chain(self.unmapping.values().map(|it| it.node));
        self.drive.keep_only(&self.inodes.values().map(|it| it.node).chain(open).collect());
    }

    fn change_locks(&mut self, node: NodeId, change: impl FnOnce(&mut LockTable)) {
        self.locks.get_mut(&node).map(change);
        if self.locks.get(&node).is_some_and(LockTable::is_empty) {
            self.locks.remove(&node);
        }
    }

    /// The fewest entries that come to the same.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let inodes = self.inodes.iter().flat_map(|(&number, inode)| {
            let names = inode.names.iter().map(move |it| Entry::Named(number, it.0, it.1.clone()));
            [Entry::Counted(number, inode.node, inode.is_folder, inode.lookups)]
                .into_iter()
                .chain(names)
                .chain(inode.version.map(|it| Entry::Shows(number, Some(it))))
                .chain(inode.is_unlinked.then_some(Entry::Unlinked(number)))
        });
        let locks = (self.locks.iter())
            .flat_map(|(node, table)| table.all().iter().map(|lock| Entry::Locked(*node, *lock)));
        (self.terms.iter().cloned().map(Entry::Mounted))
            .chain(inodes)
            .chain(
                self.handles.iter().map(|(number, it)| Entry::Opened(*number, it.clone().into())),
            )
            .chain(
                self.listings.iter().map(|(number, page)| {
                    Entry::Listed(*number, page.clone().into_iter().collect())
                }),
            )
            .chain(locks)
            .chain(self.unfinished.iter().map(|node| Entry::Unfinished(*node, true)))
            .chain(self.helpers.iter().copied().map(Entry::Helper))
            .chain(self.drive.entries().map(Entry::Drive))
            .chain(self.patches.iter().map(|it| Entry::Patched(it.clone().into())))
            .chain(self.unmapping.iter().flat_map(|(&inode, Unmapping { node, stored })| {
                let stored = stored.iter().map(move |it| Entry::Stored(inode, it.0, it.1.clone()));
                [Entry::Unmapping(inode, *node)].into_iter().chain(stored)
            }))
            .chain(self.is_drained.then(|| Entry::Drained(self.carried.clone())))
    }
}
