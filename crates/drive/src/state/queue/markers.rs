//! A marker says that the work beside it is finished, so it is sent only once that work is decided.
//!
//! It waits for every earlier change in its folder and one below, apart from those that are held:
//! a reservation can last for weeks. A wait for what the hub has lost ends by itself, so that counts.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::{FileId, Hold, Spot};
use serde::{Deserialize, Serialize};

use super::{Op, Queue, Turn};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Marker {
    /// Its name is one of `marker_names`.
    Listed,
    /// A new empty file, until it is filled or locked.
    Empty,
}

/// [`Queue::behind_holds`] takes a pass over the queue, so a batch finds it once, and only if asked.
pub(super) type Stuck = OnceCell<BTreeMap<Turn, Turn>>;

impl Queue {
    /// `None` if the operation at `turn` must wait. Otherwise, the marker in `batch` that it follows,
    /// which has itself waited for all before it. So many markers need only one batch.
    pub(super) fn follow_marked_work(
        &mut self,
        turn: Turn,
        batch: &BTreeSet<Turn>,
        stuck: &Stuck,
    ) -> Option<Option<Turn>> {
        let Some(folder) = self.ops[&turn].marked_folder() else { return Some(None) };
        let stuck = stuck.get_or_init(|| self.behind_holds());
        let counts = |turn: &Turn| {
            let hold = stuck.get(turn).and_then(|held| self.ops[held].progress.hold.as_ref());
            hold.is_none_or(|it| matches!(it, Hold::Awaits(_)))
        };
        let last = [&self.index.within, &self.index.one_below]
            .map(|index| index.before(&folder, turn).rev().find(counts));
        let Some(last) = last.into_iter().flatten().max() else { return Some(None) };
        if batch.contains(&last) && self.ops[&last].marked_folder() == Some(folder) {
            return Some(Some(last));
        }
        self.waiters.set(last, turn, true);
        self.waiting_markers.insert(turn);
        None
    }

    /// An operation has been held, so what is behind it no longer counts.
    pub(super) fn wake_markers(&mut self) {
        self.candidates.extend(std::mem::take(&mut self.waiting_markers));
    }

    /// An empty file that is filled or locked was only claiming its name, and must not hold that up.
    pub fn unmark(&mut self, spot: &Spot) {
        let last = self.last_at(spot);
        if let Some(turn) = last.filter(|it| self.ops[it].marker == Some(Marker::Empty))
            && let Some(op) = self.ops.edit(&turn)
        {
            op.marker = None;
            self.candidates.insert(turn);
            if matches!(op.progress.hold, Some(Hold::AfterUnsent(_))) {
                self.hasten(turn);
            }
        }
    }
}

impl Op {
    pub fn marked_folder(&self) -> Option<FileId> {
        self.marker.and(self.places().last()).map(|place| place.folder)
    }
}
