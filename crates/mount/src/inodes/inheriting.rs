//! Recording the kernel's inodes, and taking over those that an earlier process recorded.
//!
//! A folder goes on under its number. A file's inode may have pages, a size or a backing that nobody
//! now knows, so it serves only the handles that were open, and its number is not used again until the
//! kernel has forgotten it. Any other request for it gets ESTALE, and the kernel looks its path up again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fuser::{FileAttr, INodeNo};
use rushes_drive::NodeId;
use rushes_ledger::Name;
use rushes_ledger::limits::MAX_FOLDER_DEPTH;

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
    /// The last of those that a request has asked for.
    wanted: Option<NodeId>,
}

struct Dormant {
    node: NodeId,
    lookups: u64,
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
    }

    pub fn record_name(&mut self, number: INodeNo, folder: NodeId, name: &Name) {
        self.record(|| Entry::Named(number.0, folder, name.clone()));
    }

    /// Call it before the count is lowered. A crash may lose this, which only keeps a number in use.
    pub(super) fn record_forgetting(&mut self, number: INodeNo, lookups: u64) {
        let Inheritance { record, dormant, folders, .. } = &mut self.inheritance;
        if let Some(inode) = self.by_number.get(&number) {
            let (left, is_folder) =
                (inode.lookups.saturating_sub(lookups), inode.shows == Shows::Folder);
            record.add_later(|| Entry::Counted(number.0, inode.node, is_folder, left));
        } else if let Some(inode) = dormant.get_mut(&number) {
            inode.lookups = inode.lookups.saturating_sub(lookups);
            let (node, left) = (inode.node, inode.lookups);
            record.add_later(|| Entry::Counted(number.0, node, false, left));
            if left == 0 {
                dormant.remove(&number);
                if folders.get(&node).is_some_and(|it| it.0 == number) {
                    folders.remove(&node);
                }
            }
        }
    }

    /// All of them are dormant at first.
    pub fn inherit(&mut self, held: &Held) {
        for (&number, inode) in held.inodes.iter().filter(|it| *it.0 != INodeNo::ROOT.0) {
            let (node, lookups) = (inode.node, inode.lookups);
            self.inheritance.dormant.insert(INodeNo(number), Dormant { node, lookups });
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

    /// For a handle that goes on reading a version.
    pub fn wake_file(&mut self, number: INodeNo, node: NodeId, shows: Shows, attributes: FileAttr) {
        let inode = Inode::new(node, shows, attributes);
        self.wake(
            number,
            Inode { is_set_aside: true, is_inherited: true, has_pages: true, ..inode },
        );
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
        if let Some(Dormant { lookups, .. }) = self.inheritance.dormant.remove(&number) {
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
        let Inheritance { dormant, folders, wanted, .. } = &mut self.inheritance;
        let is_folder = |node: &NodeId| folders.get(node).is_some_and(|it| it.0 == number);
        *wanted = dormant.get(&number).map(|it| it.node).filter(is_folder);
    }

    /// The dormant folder that has just been asked for and those above it, topmost first, each with
    /// where it was last found.
    pub fn take_way_to_wanted(&mut self) -> Vec<(NodeId, NodeId, Name)> {
        let Inheritance { folders, wanted, .. } = &mut self.inheritance;
        let step = |node| folders.get(&node).map(|(_, folder, name)| (node, *folder, name.clone()));
        let way = std::iter::successors(wanted.take().and_then(step), |it| step(it.1));
        let mut way = Vec::from_iter(way.take(MAX_FOLDER_DEPTH + 2));
        way.reverse();
        way
    }
}
