//! When a save that was set aside begins to be missed, and when that ends.

use rushes_ledger::{FileId, Place, Verdict};

use crate::state::queue::{Action, Missing, Op, Turn};
use crate::{Drive, NodeId};

impl Drive {
    /// For the save `op` at `at`, which has just left the queue.
    pub(super) fn missing_save(&self, turn: Turn, op: &Op, at: &Place) -> Missing {
        let mut moves = self.queue.ops.range(turn..).filter_map(|(_, it)| match &it.action {
            Action::Move { from, to, .. } if from.version == op.id => Some((&from.at, to)),
            _ => None,
        });
        let last = moves.rfind(|(from, to)| !to.name.is_backup_of(&from.name));
        Missing::new(turn, op.file, last.map_or(at, |(_, to)| to).spot())
    }

    /// The hub has decided `op`, which was at `turn`.
    pub(super) fn make_up_for_missing_saves(&mut self, turn: Turn, op: &Op, verdict: &Verdict) {
        for kept in self.missing_saves(|it| it.is_made_up_by(turn, op)) {
            match (verdict, self.queue.missing.edit(&kept)) {
                (Verdict::Committed { .. } | Verdict::Done, _) => self.queue.forget_missing(kept),
                (Verdict::Conflict { file, .. }, Some(it)) => {
                    (it.file, it.is_contested) = (*file, true)
                }
                _ => {}
            }
        }
    }

    /// Forgets those that a person has dealt with, and follows the rest into other projects.
    pub(crate) fn review_missing_saves(&mut self) {
        for kept in self.missing_saves(|_| true) {
            let missing = &self.queue.missing[&kept];
            let is_resolved = missing.is_contested
                && self.mirror.entry(missing.file).is_none_or(|it| !it.is_conflicted());
            let Some(turn) = self.queue.kept_at(kept).filter(|_| !is_resolved) else {
                self.queue.forget_missing(kept);
                continue;
            };
            let way = self.lineage(self.queue.ops[&turn].file);
            let project = way[1..].iter().copied().rfind(|it| *it != FileId::ROOT);
            if let Some(new) = project.filter(|it| !missing.projects.contains(it))
                && let Some(missing) = self.queue.missing.edit(&kept)
            {
                missing.projects.insert(new);
            }
        }
    }

    /// A colleague may resolve one, and no program here need look at its folder again.
    pub(super) fn watch_contested_saves(&mut self) {
        let contested = self.queue.missing.values().filter(|it| it.is_contested);
        let folders = contested.filter_map(|it| Some(self.mirror.entry(it.file)?.parent));
        self.refresh(Vec::from_iter(folders));
    }

    fn missing_saves(&self, test: impl Fn(&Missing) -> bool) -> Vec<NodeId> {
        self.queue.missing.iter().filter(|(_, it)| test(it)).map(|(kept, _)| *kept).collect()
    }
}
