//! Changes that watchers may not have heard yet. They reach the disk sooner than that, so the next
//! process would not find them by comparing.

use rushes_ledger::limits::bound;
use rushes_ledger::{Name, OpId};
use serde::{Deserialize, Serialize};

use super::{Change, ShownChange, What};
use crate::state::tracked::Tracked;
use crate::{Content, Drive, Handover, HandoverEntry, NodeId, Saved, Stat};

/// They are in memory twice. Past this, only a crash or a restart leaves the oldest untold.
const MAX_UNTOLD: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Untold {
    what: What<(NodeId, Name)>,
    at: (NodeId, Name),
    node: NodeId,
    is_folder: bool,
    former: Option<NodeId>,
}

#[derive(Default)]
pub(crate) struct UntoldChanges {
    all: Tracked<u64, Untold>,
    next: u64,
}

impl UntoldChanges {
    pub(super) fn add(&mut self, Change { what, at, file, former }: &ShownChange) {
        if self.all.len() >= bound(MAX_UNTOLD) {
            self.forget_before(self.next + 1 - self.all.len() as u64);
        }
        let (what, at, is_folder) = (what.clone(), at.clone(), file.is_folder());
        self.all
            .insert(self.next, Untold { what, at, node: file.node, is_folder, former: *former });
        self.next += 1;
    }

    fn forget_before(&mut self, mark: u64) {
        for number in Vec::from_iter(self.all.range(..mark).map(|it| *it.0)) {
            self.all.remove(&number);
        }
    }

    pub fn take_changes(&mut self, all: bool, entries: &mut Vec<HandoverEntry>) {
        all.then(|| self.all.touch_all());
        let changed = self.all.take_changed().into_iter();
        entries.extend(changed.map(|it| HandoverEntry::Untold(it, self.all.get(&it).cloned())));
    }

    pub fn take_over(&mut self, handover: &Handover) {
        for (number, change) in &handover.untold {
            self.all.insert(*number, change.clone());
            self.next = number + 1;
        }
    }
}

impl Drive {
    /// For [`Self::note_told`]. It covers every change that has been reported so far.
    pub fn mark_of_changes(&self) -> u64 {
        self.watching.untold.next
    }

    pub fn note_told(&mut self, mark: u64) {
        self.watching.untold.forget_before(mark);
    }

    /// Those of the last process, with each file as it is now. Some may have been told already.
    pub fn untold_changes(&self) -> Vec<ShownChange> {
        let as_now = |Untold { what, at, node, is_folder, former }: Untold| {
            let file = match what {
                What::Deleted => deleted(&at, node, is_folder),
                // If it has gone from there, a later change says so.
                _ => self.inherited_at(&at).or_else(|| self.inherited(node))?,
            };
            Some(Change { what, at, file, former })
        };
        self.watching.untold.all.values().cloned().filter_map(as_now).collect()
    }
}

fn deleted((parent, name): &(NodeId, Name), node: NodeId, is_folder: bool) -> Stat {
    let content = if is_folder { Content::Folder } else { Content::Empty };
    Stat {
        node,
        parent: *parent,
        name: name.clone(),
        saved: Some(Saved { version: OpId::NONE, content }),
        draft: None,
        attributes: Default::default(),
        changed_ns: 0,
        conflicted: false,
        growing: None,
        is_open: false,
    }
}
