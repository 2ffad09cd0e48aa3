//! A marker says that the work beside it is finished, so it is sent only once that work is decided.
//!
//! It waits for every earlier change that it vouches for, apart from those that are held: a
//! reservation can last for weeks. A git branch waits for those too, as it is corrupt without them.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::{FileId, Hold, Spot};
use serde::{Deserialize, Serialize};

use super::{Op, Queue, Turn};

/// A save follows this many of a folder's latest removals of markers. Each frame can have its own.
const MAX_UNMARKINGS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Marker {
    /// Its name is one of `marker_names`.
    Listed,
    /// A new empty file, until it is filled or locked.
    Empty,
    /// A listed one in a folder of manifests, which speaks for the folder above.
    Manifest,
    /// A branch or tag of the git repository in this folder.
    Branch(FileId),
}

/// The work that a marker vouches for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Marked {
    /// In this folder, and one below.
    Near(FileId),
    Under(FileId),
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
        let Some(marked) = self.ops[&turn].marked() else { return Some(None) };
        let stuck = stuck.get_or_init(|| self.behind_holds());
        let counts = |turn: &Turn| !stuck.contains_key(turn);
        let last = match marked {
            Marked::Near(folder) => [&self.index.within, &self.index.one_below]
                .into_iter()
                .filter_map(|index| index.before(&folder, turn).rfind(counts))
                .max(),
            Marked::Under(folder) => (self.index.under.before(&folder, turn))
                .rfind(|it| self.ops[it].file != folder && counts(it)),
        };
        let Some(last) = last else { return Some(None) };
        if batch.contains(&last) && self.ops[&last].marked() == Some(marked) {
            return Some(Some(last));
        }
        self.waiters.set(last, turn, true);
        self.waiting_markers.insert(turn);
        None
    }

    /// For a branch, the latest earlier change to its repository that is held. For the removal of its
    /// lock, the branch unless that is.
    pub(super) fn before_branch(
        &self,
        turn: Turn,
        op: &Op,
        is_stuck: impl Fn(Turn) -> bool,
    ) -> Option<Turn> {
        match op.marker {
            Some(Marker::Branch(top)) => {
                self.index.under.before(&top, turn).rfind(|it| is_stuck(*it))
            }
            _ => self.turn_of(op.follows?).filter(|it| !is_stuck(*it)),
        }
    }

    /// The removals, before `turn`, of markers that would seem to vouch for what `op` puts below them.
    pub fn unmarkings_for(&self, turn: Turn, op: &Op) -> impl Iterator<Item = Turn> {
        self.possible_unmarkings_for(turn, op).filter(|it| !self.ops[it].may_be_no_marker)
    }

    /// The empty files that were removed near a new `save` are taken for its markers.
    pub fn confirm_unmarkings(&mut self, save: &Op) {
        let near = Vec::from_iter(save.places().map(|it| it.folder).chain(save.one_above.clone()));
        let doubted = self.possible_unmarkings_for(Turn::MAX, save).filter(|it| {
            let Op { may_be_no_marker, unmarks, .. } = *self.ops[it];
            may_be_no_marker && unmarks.is_some_and(|top| near.contains(&top))
        });
        for turn in Vec::from_iter(doubted) {
            self.rewrite(turn, |it| it.may_be_no_marker = false);
        }
    }

    fn possible_unmarkings_for(&self, turn: Turn, op: &Op) -> impl Iterator<Item = Turn> {
        let at = op.filling().filter(|_| !op.is_local()).map(|(at, ..)| at);
        let above = op.ancestors.iter().filter(move |_| at.is_some());
        let removals = above
            .flat_map(move |it| self.index.unmarkings.before(it, turn).rev().take(MAX_UNMARKINGS));
        removals.filter(move |it| self.ops[it].taken().is_some_and(|it| Some(&it.at) != at))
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
            if matches!(op.progress.hold, Some(Hold::AfterUnsent(_) | Hold::AfterLost(_))) {
                self.hasten(turn);
            }
        }
    }
}

impl Op {
    pub fn marked(&self) -> Option<Marked> {
        Some(self.marker?.of(self.places().last()?.folder, self.one_above.last().copied()))
    }
}

impl Marker {
    pub fn of(self, folder: FileId, parent: Option<FileId>) -> Marked {
        match self {
            Self::Empty => Marked::Near(folder),
            Self::Listed => Marked::Under(folder),
            Self::Branch(repository) => Marked::Under(repository),
            Self::Manifest => Marked::Under(parent.unwrap_or(folder)),
        }
    }
}
