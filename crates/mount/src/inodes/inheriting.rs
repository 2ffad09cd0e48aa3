//! Recording the kernel's inodes, and taking over those that an earlier process recorded.
//!
//! Each is dormant at first. It goes on under its number once it is asked for or looked up, if its node
//! still shows what it did: a bound file or a watch has no path that the kernel could look up again.
//! Any other gives ESTALE, and its number is not used again until the kernel has forgotten it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use fuser::{FileAttr, INodeNo};
use rushes_drive::NodeId;
use rushes_ledger::limits::MAX_FOLDER_DEPTH;
use rushes_ledger::{Name, OpId};

use super::{Inode, Inodes, Shows};
use crate::takeover::{Entry, Held, Record};

/// The kernel does not say when it gives an open up, which it has mostly done after this.
const USUAL_RETRY_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Inheritance {
    record: Arc<Record>,
    /// Set while entries are being gathered, with whether any has been.
    batch: Option<bool>,
    /// Inodes that the kernel may hold, and that serve nothing.
    dormant: HashMap<INodeNo, Dormant>,
    /// Those of them that are folders which the drive has yet to come across, as a snapshot's are.
    folders: HashMap<NodeId, (INodeNo, NodeId, Name)>,
    /// Those that are files, and have no handle.
    versions: HashMap<(NodeId, OpId), INodeNo>,
    /// The last that a request has asked for.
    wanted: Option<INodeNo>,
    /// The kernel has dropped the names that led to those files.
    has_dropped_names: bool,
    /// The nodes of new inodes, until the drive is told.
    pub newly_held: Vec<NodeId>,
}

/// A dormant inode that a request needs.
pub(crate) enum Wanted {
    /// It and the dormant folders above it, topmost first, each with where it was last found.
    Folder(Vec<(NodeId, NodeId, Name)>),
    /// `at` is set while the request may have come by a name that has since changed.
    File { node: NodeId, version: OpId, at: Option<(NodeId, Name)> },
}

struct Dormant {
    node: NodeId,
    lookups: u64,
    version: Option<OpId>,
    place: Option<(NodeId, Name)>,
}

impl Inodes {
    pub fn record_in(&mut self, record: Arc<Record>) {
        self.inheritance.record = record;
    }

    /// Until [`Self::end_batch`], no reply may rely on a change.
    pub fn begin_batch(&mut self) {
        self.inheritance.batch = Some(false);
    }

    pub fn end_batch(&mut self) {
        if self.inheritance.batch.take() == Some(true) {
            self.inheritance.record.write();
        }
    }

    pub fn record(&mut self, entry: impl FnOnce() -> Entry) {
        let Inheritance { record, batch, .. } = &mut self.inheritance;
        match batch {
            Some(has_any) => {
                *has_any = true;
                record.add_later(entry);
            }
            None => record.add(entry),
        }
    }

    pub(super) fn record_lookup(&mut self, number: INodeNo) {
        let Inode { node, shows, lookups, .. } = *self.by_number[&number];
        self.record(|| Entry::Counted(number.0, node, shows == Shows::Folder, lookups));
        self.record_shown(number);
    }

    /// Call it when that may have changed.
    pub fn record_shown(&mut self, number: INodeNo) {
        let Some(inode) = self.by_number.get_mut(&number) else { return };
        let version = match inode.shows {
            Shows::Version(it) if !inode.is_set_aside && inode.former.is_none() => Some(it),
            _ => None,
        };
        if std::mem::replace(&mut inode.recorded, version) != version {
            self.record(|| Entry::Shows(number.0, version));
        }
    }

    pub fn take_newly_held(&mut self) -> impl Iterator<Item = NodeId> {
        self.inheritance.newly_held.drain(..)
    }

    pub fn record_name(&mut self, number: INodeNo, folder: NodeId, name: &Name) {
        self.record(|| Entry::Named(number.0, folder, name.clone()));
    }

    /// Call it before the count is lowered. A crash may lose this, which only keeps a number in use.
    pub(super) fn record_forgetting(&mut self, number: INodeNo, lookups: u64) {
        let Inheritance { record, dormant, folders, versions, .. } = &mut self.inheritance;
        if let Some(inode) = self.by_number.get(&number) {
            let (left, is_folder) =
                (inode.lookups.saturating_sub(lookups), inode.shows == Shows::Folder);
            record.add_later(|| Entry::Counted(number.0, inode.node, is_folder, left));
        } else if let Some(inode) = dormant.get_mut(&number) {
            inode.lookups = inode.lookups.saturating_sub(lookups);
            let (node, left, version) = (inode.node, inode.lookups, inode.version);
            record.add_later(|| Entry::Counted(number.0, node, false, left));
            if left == 0 {
                dormant.remove(&number);
                if let Some(key) = version.map(|it| (node, it))
                    && versions.get(&key) == Some(&number)
                {
                    versions.remove(&key);
                }
                if folders.get(&node).is_some_and(|it| it.0 == number) {
                    folders.remove(&node);
                }
            }
        }
    }

    /// All of them are dormant at first.
    pub fn inherit(&mut self, held: &Held) {
        let open = HashSet::<u64>::from_iter(held.handles.values().map(|it| it.inode));
        for (&number, inode) in held.inodes.iter().filter(|it| *it.0 != INodeNo::ROOT.0) {
            let (node, lookups) = (inode.node, inode.lookups);
            let version = inode.version.filter(|_| !open.contains(&number));
            let place = inode.names.last().cloned();
            let dormant = Dormant { node, lookups, version, place };
            self.inheritance.dormant.insert(INodeNo(number), dormant);
            self.inheritance.versions.extend(version.map(|it| ((node, it), INodeNo(number))));
            self.next_spare_number = self.next_spare_number.max(number + 1);
            let is_live_folder = inode.is_folder && !inode.is_unlinked;
            if let Some((folder, name)) = inode.names.last().filter(|_| is_live_folder) {
                self.inheritance.folders.insert(node, (INodeNo(number), *folder, name.clone()));
            }
        }
    }

    /// The drive knows this folder, so the inode that it had, if any, serves it again.
    pub fn wake_folder(&mut self, node: NodeId, attributes: FileAttr) {
        if let Some((number, ..)) = self.inheritance.folders.remove(&node) {
            self.wake(number, Inode::new(node, Shows::Folder, attributes));
        }
    }

    /// Likewise, for a file that the drive still shows at this version.
    pub fn wake_version(&mut self, node: NodeId, version: OpId, attributes: FileAttr) {
        if let Some(number) = self.inheritance.versions.remove(&(node, version)) {
            self.wake(number, Inode::awakened(node, version, attributes));
        }
    }

    /// For a handle that goes on reading a version, or a watch. Its inode takes new opens only if it `is_plain`.
    pub fn wake_open_file(
        &mut self,
        number: INodeNo,
        (node, version): (NodeId, OpId),
        attributes: FileAttr,
        is_plain: bool,
    ) {
        let inode = Inode::awakened(node, version, attributes);
        let recorded = inode.recorded.filter(|_| is_plain);
        self.wake(
            number,
            Inode { is_set_aside: !is_plain, is_inherited: !is_plain, recorded, ..inode },
        );
    }

    /// For a dormant file whose version was not recorded, and whose pages have been dropped.
    pub fn guess_version(&mut self, number: INodeNo, node: NodeId, version: OpId) {
        let Inheritance { dormant, versions, .. } = &mut self.inheritance;
        if let Some(inode) = dormant.get_mut(&number) {
            (inode.node, inode.version) = (node, Some(version));
            versions.insert((node, version), number);
            self.record_dormant(number);
        }
    }

    fn record_dormant(&mut self, number: INodeNo) {
        let Dormant { node, lookups, version, .. } = self.inheritance.dormant[&number];
        self.inheritance.newly_held.push(node);
        self.record(|| Entry::Counted(number.0, node, false, 0));
        self.record(|| Entry::Counted(number.0, node, false, lookups));
        self.record(|| Entry::Shows(number.0, version));
    }

    pub fn note_names_dropped(&mut self) {
        self.inheritance.has_dropped_names = true;
    }

    /// The dormant inodes that `/proc` shows by these numbers, each with its node and version.
    pub fn dormant_watched(&self, numbers: &BTreeSet<u64>) -> Vec<(INodeNo, NodeId, Option<OpId>)> {
        let dormant = self.inheritance.dormant.iter().take_while(|_| !numbers.is_empty());
        let is_shown = |(at, it): &(&INodeNo, &Dormant)| {
            numbers.contains(&at.0) || numbers.contains(&it.node.inode_number())
        };
        dormant.filter(is_shown).map(|(at, it)| (*at, it.node, it.version)).collect()
    }

    pub fn is_dormant(&self, number: INodeNo) -> bool {
        self.inheritance.dormant.contains_key(&number)
    }

    pub fn wake_draft(
        &mut self,
        number: INodeNo,
        node: NodeId,
        shows: Shows,
        attributes: FileAttr,
    ) {
        self.wake(number, Inode { has_pages: true, ..Inode::new(node, shows, attributes) });
    }

    /// Whether an open has just been refused, or a handle is waiting for its second attempt.
    pub fn awaits_second_attempt(&self) -> bool {
        self.retries.values().any(|it| {
            it.since.elapsed() < USUAL_RETRY_WAIT
                || it.begun.as_ref().is_some_and(|it| !it.claim.is_closed())
        })
    }

    fn wake(&mut self, number: INodeNo, inode: Inode) {
        if let Some(Dormant { node, lookups, version, .. }) =
            self.inheritance.dormant.remove(&number)
        {
            if let Some(key) = version.map(|it| (node, it))
                && self.inheritance.versions.get(&key) == Some(&number)
            {
                self.inheritance.versions.remove(&key);
            }
            self.by_node.entry(inode.node).or_default().push(number);
            self.by_number.insert(number, Box::new(Inode { lookups, ..inode }));
        }
    }

    /// Whether an open must be led to another inode.
    pub fn is_inherited(&self, number: INodeNo) -> bool {
        self.inheritance.dormant.contains_key(&number)
            || self.by_number.get(&number).is_some_and(|it| it.is_inherited)
    }

    pub(super) fn note_wanted(&mut self, number: INodeNo) {
        self.inheritance.wanted = Some(number);
    }

    /// The inode that has just been asked for, if it is dormant and may be woken.
    pub fn take_wanted(&mut self) -> Option<Wanted> {
        let Inheritance { dormant, folders, versions, wanted, has_dropped_names, .. } =
            &mut self.inheritance;
        let number = wanted.take()?;
        let Dormant { node, version, ref place, .. } = *dormant.get(&number)?;
        if let Some(version) = version {
            versions.insert((node, version), number);
            let at = place.clone().filter(|_| !*has_dropped_names);
            return Some(Wanted::File { node, version, at });
        }
        folders.get(&node).filter(|it| it.0 == number)?;
        let step = |node| folders.get(&node).map(|(_, folder, name)| (node, *folder, name.clone()));
        let way = std::iter::successors(step(node), |it| step(it.1));
        let mut way = Vec::from_iter(way.take(MAX_FOLDER_DEPTH + 2));
        way.reverse();
        Some(Wanted::Folder(way))
    }
}

impl Inode {
    /// Whatever may have happened to it under the last process is taken to have happened.
    fn awakened(node: NodeId, version: OpId, attributes: FileAttr) -> Self {
        Self {
            has_pages: true,
            may_end_elsewhere: true,
            has_been_echoed: true,
            recorded: Some(version),
            ..Self::new(node, Shows::Version(version), attributes)
        }
    }
}
