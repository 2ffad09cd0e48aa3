//! A marker says that the work beside it is finished, so it is sent only once that work is decided.
//!
//! It waits for every earlier change that it vouches for, apart from those that are held: a
//! reservation can last for weeks. A git branch waits for those too, as it is corrupt without them.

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

    /// The latest removal, before `turn`, of a marker that would seem to vouch for what `op` puts below it.
    pub(super) fn last_unmarking_for(
        &self,
        turn: Turn,
        op: &Op,
        is_stuck: impl Fn(Turn) -> bool,
    ) -> Option<Turn> {
        let counts = |it: &Turn| self.is_elsewhere(*it, op) && !is_stuck(*it);
        folders_filled_by(op)
            .filter_map(|it| self.index.unmarkings.before(it, turn).rfind(counts))
            .max()
    }

    /// The empty files that were removed near a new `save` are taken for its markers.
    pub fn confirm_unmarkings(&mut self, save: &Op) {
        let near = Vec::from_iter(save.places().map(|it| it.folder).chain(save.one_above.clone()));
        let tops = folders_filled_by(save).filter(|it| near.contains(it));
        let doubted = tops.flat_map(|it| self.index.doubted_unmarkings.all(it));
        for turn in Vec::from_iter(doubted.filter(|it| self.is_elsewhere(*it, save))) {
            self.rewrite(turn, |it| it.may_be_no_marker = false);
        }
    }

    /// A marker's removal stops waiting for a refill once other work follows it.
    pub fn hasten_unmarkings(&mut self, save: &Op) {
        for top in folders_filled_by(save) {
            let waiting = self.index.waiting_unmarkings.all(top);
            for turn in Vec::from_iter(waiting.filter(|it| self.is_elsewhere(*it, save))) {
                self.index.waiting_unmarkings.set(*top, turn, false);
                if self.ops[&turn].awaits_refill {
                    self.hasten(turn);
                }
            }
        }
    }

    /// Whether the removal at `turn` is of another name than the one that `save` fills.
    fn is_elsewhere(&self, turn: Turn, save: &Op) -> bool {
        let at = save.filling().map(|(at, ..)| at);
        self.ops[&turn].taken().is_some_and(|it| Some(&it.at) != at)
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

fn folders_filled_by(op: &Op) -> impl Iterator<Item = &FileId> {
    let is_filling = op.filling().is_some() && !op.is_local();
    op.ancestors.iter().filter(move |_| is_filling)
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
