//! The projects and paths that changes carry, so that they do not follow a colleague's move of a folder.

use std::collections::BTreeSet;

use rushes_ledger::{DrivePath, FileId, Meant, Shared, VersionId};

use super::successions::MAX_PATH_BYTES;
use crate::Drive;
use crate::state::queue::{Action, Op};

impl Drive {
    /// For an operation that is about to be queued. `None` if a folder of it has moved out of sight.
    pub(super) fn meant_by(&self, op: &Op) -> Option<Meant> {
        let project = |folder| match self.lineage(folder)[..] {
            [.., project, FileId::ROOT] | [project @ FileId::ROOT] => Some(project),
            _ => None,
        };
        let [from, to] = [op.places().next(), op.places().last()]
            .map(|place| project(place.map_or(op.file, |it| it.folder)));
        let mut meant = Meant::new(from?, to?);
        if let (Action::Move { filling, .. }, true) = (&op.action, from != to) {
            let heard = self.mirror.entry(op.file).map(|it| VersionId(it.id, it.version));
            meant.shared = Some(Shared { heard, attributes: filling.attributes.clone() }.into());
        }
        Some(meant)
    }

    /// An earlier release's queue does not name projects. The view tells them, if it is still as it was.
    pub(crate) fn find_what_was_meant(&mut self) {
        let is_as_it_was = |op: &Op| {
            let ends = op.places().map(|it| it.folder).chain([op.file]);
            let mut above = BTreeSet::from_iter(ends.flat_map(|it| self.lineage(it)));
            above.retain(|it| *it != op.file || op.ancestors.contains(it));
            op.moved_under.is_empty() && above == op.ancestors.iter().copied().collect()
        };
        let earlier =
            self.queue.ops.iter().filter(|(_, op)| op.meant.is_none() && !op.is_request());
        let found = earlier.filter(|(_, op)| is_as_it_was(op));
        let found = found.filter_map(|(turn, op)| Some((*turn, self.meant_by(op)?)));
        for (turn, meant) in Vec::from_iter(found) {
            self.queue.rewrite(turn, |op| op.meant = Some(meant));
        }
    }

    /// A queued save shows in whatever project a colleague has since moved its folder to, and may not
    /// follow it there. So a save that goes on from it is meant for the same project.
    pub(super) fn keep_with_queued_save(&self, op: &mut Op) -> Option<()> {
        let (to, ..) = op.filling().filter(|_| op.project.is_none())?;
        let from = op.taken().map_or(to, |it| &it.at);
        let last = self.queue.last_at(&from.spot()).filter(|_| from.folder == to.folder)?;
        let earlier = Some(&*self.queue.ops[&last]).filter(|it| !it.is_local())?;
        let is_known = |it: &_| earlier.ancestors.contains(it) && !earlier.moved_under.contains(it);
        let lineage = earlier.filling().map(|_| self.lineage(from.folder))?;
        let is_own_move = lineage.iter().any(|it| self.queue.index.placements.last(it).is_some());
        self.highest_folder(from.folder).filter(|it| !earlier.is_for(*it) && !is_own_move)?;
        op.meant = earlier.meant.as_ref().map(|it| Meant::new(it.to, it.to));
        op.ancestors.extend(&earlier.ancestors);
        op.ancestors.sort_unstable();
        op.ancestors.dedup();
        op.moved_under = Vec::from_iter(op.ancestors.iter().copied().filter(|it| !is_known(it)));
        op.source_path = None;
        if let Action::Put(put) = &mut op.action {
            put.path_from = earlier.put().and_then(|it| it.path_from);
            op.folder_path.clone_from(&earlier.folder_path);
        }
        Some(())
    }

    /// For an operation that is about to be queued. `None` if it is meant for its file wherever that
    /// is: it ends a save or a lock, or removes what no colleague can have seen.
    pub(super) fn source_path(&self, op: &Op) -> Option<DrivePath> {
        let (from, is_unseen) = match &op.action {
            Action::MoveFolder { from, .. } | Action::DeleteFolder { from, .. } => {
                let making = self.queue.making(op.file).map(|turn| &self.queue.ops[&turn]);
                (from, making.is_some_and(|it| it.progress.never_sent))
            }
            _ => {
                let from = &op.taken()?.at;
                (from, self.unsent_creation(&from.spot()).is_some())
            }
        };
        let is_save = op.put().is_some_and(|put| put.at.folder == from.folder);
        if is_unseen || is_save || self.queue.claimed_since.contains_key(&from.spot()) {
            return None;
        }
        let is_known = self.lineage(from.folder).last() == Some(&FileId::ROOT);
        Some(self.path_to(from)).filter(|it| is_known && it.to_bytes().len() <= MAX_PATH_BYTES)
    }
}
