//! Saves that were set aside, and so will never arrive by themselves.
//!
//! A marker and the release of a lock both vouch for earlier saves. Neither may pass one of these,
//! so each waits behind the file that is kept here in its place, as if that were held.

use std::collections::BTreeSet;

use rushes_ledger::{FileId, Purpose, Spot};
use serde::{Deserialize, Serialize};

use super::{Action, Op, Queue, Turn};
use crate::NodeId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Missing {
    pub turn: Turn,
    pub file: FileId,
    pub at: Spot,
    /// Those that it has been in. Its neighbours may be moved anywhere in them, and marked there.
    pub projects: BTreeSet<FileId>,
    /// It was saved again, and that is a side of a conflict in `file`.
    pub is_contested: bool,
}

impl Missing {
    pub fn new(turn: Turn, file: FileId, at: Spot) -> Self {
        Self { turn, file, at, projects: BTreeSet::new(), is_contested: false }
    }

    /// Whether `op` gives the file or its name other content, or deletes it.
    pub fn is_made_up_by(&self, turn: Turn, op: &Op) -> bool {
        let at = match (&op.action, op.filling()) {
            (Action::Clear(seen), _) => &seen.at,
            // That brings only the version before.
            (Action::Move { .. }, _) if op.file == self.file => return false,
            (_, Some((at, _, it))) if it.purpose != Purpose::Placeholder => at,
            _ => return false,
        };
        self.turn < turn && (op.file == self.file || at.spot() == self.at)
    }
}

impl Queue {
    /// The turn of the kept file, if `op` would vouch for a save that was set aside.
    pub(super) fn missing_before(&self, turn: Turn, op: &Op) -> Option<Turn> {
        let vouches_for = |it: &Missing| {
            let is_in_project = op.ancestors.iter().any(|above| it.projects.contains(above));
            op.drains == Some(it.at.folder)
                || (is_in_project && (op.marker.is_some() || self.locked_at(op) <= it.turn))
        };
        (op.marker.is_some() || op.drains.is_some()).then_some(())?;
        let earlier = self.missing.iter().filter(|(_, it)| it.turn < turn);
        let lacking = earlier.filter(|(_, it)| vouches_for(it) && !it.is_made_up_by(turn, op));
        lacking.filter_map(|(kept, _)| self.kept_at(*kept)).next()
    }

    /// `None` once the kept file has been deleted, or given a name under which it is sent.
    pub fn kept_at(&self, kept: NodeId) -> Option<Turn> {
        self.index.nodes.last(&kept).filter(|turn| self.ops[turn].is_local())
    }

    pub fn add_missing(&mut self, kept: NodeId, missing: Missing) {
        self.missing.insert(kept, missing);
        self.wake_markers();
    }

    pub fn forget_missing(&mut self, kept: NodeId) {
        self.missing.remove(&kept);
        self.kept_at(kept).into_iter().for_each(|turn| self.wake_waiters(turn));
    }

    /// No operation before this one is held, or waits for a person.
    pub fn first_obstacle(&self) -> Option<Turn> {
        self.missing.values().map(|it| it.turn).chain(self.held.first().copied()).min()
    }
}
