//! Changes in a project that has been purged, which the hub holds for ever.
//!
//! A save stays in the queue, with its folders, until its author deletes or replaces it. The rest go.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_ledger::{Hold, Place, Refusal};

use crate::state::queue::{Action, Op, Turn};
use crate::{Drive, Now};

/// How long a folder stays once it is empty, as `rm -r` fails if one goes before its `rmdir`.
const EMPTIED_FOLDER_STAYS: Duration = Duration::from_secs(5);

/// When each emptied folder is to go.
pub(crate) type Emptied = BTreeMap<Turn, Duration>;

impl Drive {
    pub(crate) fn next_purged_timer(&self) -> Option<Duration> {
        self.emptied_in_purged.values().min().copied()
    }

    /// What waits in a folder that is held never reaches the hub, so it is judged here too.
    pub(crate) fn drop_needless_in_purged(&mut self, now: Now) {
        let mut turns = BTreeSet::new();
        for turn in self.queue.held_by(|hold| *hold == Hold::Purged) {
            let op = &self.queue.ops[&turn];
            turns.insert(turn);
            if matches!(op.action, Action::MakeFolder { .. }) {
                turns.extend(self.queue.index.under.all(&op.file));
            }
        }
        let emptied = std::mem::take(&mut self.emptied_in_purged);
        loop {
            let count = turns.len();
            turns.retain(|turn| !self.drop_if_needless(now, *turn, &emptied));
            if turns.len() == count {
                return;
            }
        }
    }

    /// The hub tells of a refused move, but not if it has purged or forgotten what was to be moved.
    pub(super) fn tell_if_moved_from_nowhere(&mut self, now: Now, op: &Op, refusal: &Refusal) {
        if let (Action::MoveFolder { to, .. }, Refusal::NotFound)
        | (Action::Move { to, .. }, Refusal::Moved) = (&op.action, refusal)
        {
            let text = "was not moved here, as the hub no longer has it where it was";
            self.tell(now, self.path_to(to), text.to_owned());
        }
    }

    fn drop_if_needless(&mut self, now: Now, turn: Turn, emptied: &Emptied) -> bool {
        let Some(op) = self.queue.ops.get(&turn).filter(|it| self.is_needless(turn, it)) else {
            return false;
        };
        let due = emptied.get(&turn).copied().unwrap_or(now.steady + EMPTIED_FOLDER_STAYS);
        if self.makes_shown_folder(op) && now.steady < due {
            self.emptied_in_purged.insert(turn, due);
            return false;
        }
        if matches!(op.action, Action::Move { .. } | Action::MoveFolder { .. })
            && let Some(path) = op.places().last().map(|it| self.path_to(it))
        {
            self.note_refused(op.id);
            self.tell(now, path, "was not moved here, as a project has been purged".to_owned());
        }
        self.drop_from_queue(now, turn);
        true
    }

    fn makes_shown_folder(&self, op: &Op) -> bool {
        let deletes = |it| matches!(self.queue.ops[&it].action, Action::DeleteFolder { .. });
        matches!(op.action, Action::MakeFolder { .. })
            && !self.queue.index.under.all(&op.file).any(deletes)
    }

    fn is_needless(&self, turn: Turn, op: &Op) -> bool {
        let index = &self.queue.index;
        let is_first_at = |it: &Place| index.names.before(&it.spot(), turn).next().is_none();
        match op.action {
            _ if op.progress.in_flight || op.is_local() || op.is_request() => false,
            Action::Put(_) => self.is_superseded(turn),
            Action::MakeFolder { .. } => {
                index.under.all(&op.file).all(|it| self.queue.ops[&it].file == op.file)
            }
            // Otherwise what it has deleted or renamed would show again.
            _ => op.places().all(is_first_at) && self.queue.making(op.file).is_none(),
        }
    }
}
