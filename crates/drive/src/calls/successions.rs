//! Folders that move to a path which another has had.

use rushes_ledger::{DrivePath, FileId, Place};
use rushes_programs::Succession;

use crate::state::queue::{Action, Op};
use crate::{Drive, Errno, Now, Stop};

/// No system call takes a longer path.
pub(super) const MAX_PATH_BYTES: usize = 4096;

impl Drive {
    /// A folder's path from the root, or from the nearest folder whose move is queued here: a save
    /// can overtake that.
    pub(super) fn settled_path(&self, folder: FileId) -> Option<(FileId, DrivePath)> {
        let is_moving = |folder: &FileId| {
            let mut turns = self.queue.index.placements.all(folder);
            turns.any(|turn| matches!(self.queue.ops[&turn].action, Action::MoveFolder { .. }))
        };
        let lineage = self.lineage(folder);
        let start = lineage.iter().position(|it| *it == FileId::ROOT || is_moving(it))?;
        let below = lineage[..start].iter().rev().filter_map(|it| self.position_of(*it));
        let path = DrivePath(below.map(|(_, name)| name.clone()).collect());
        (path.to_bytes().len() <= MAX_PATH_BYTES).then_some((lineage[start], path))
    }

    /// Once `top` has left its path, nothing shows which of its files were missed there. And those that
    /// it takes to `to` must not pass for a colleague's doing.
    pub(super) fn list_heirs(&mut self, now: Now, top: FileId, to: &Place) -> Result<(), Stop> {
        let (mut stop, mut room) = (Ok(()), self.settings.max_view_entries / 2);
        for (folder, is_needed) in self.judge().heirs_of_move(top, to) {
            match self.visit(now, folder) {
                Err(Stop::Refused(refusal)) if refusal.errno == Errno::NotFound || !is_needed => {}
                visit => stop = stop.and(visit),
            }
            // Any more would push the first out of the view, and this would never end.
            let Some(left) = room.checked_sub(self.mirror.entries_in(folder).count()) else {
                break;
            };
            room = left;
        }
        stop
    }

    /// Has the hub judge each file of a folder that moves against the one that had its path. The move
    /// waits for that, so nobody sees an outdated file there. If it is to another `project`, it comes first.
    pub(super) fn queue_successions(
        &mut self,
        now: Now,
        all: Vec<Succession>,
        project: Option<FileId>,
    ) {
        for Succession { shown, replaced, base, doubted } in all {
            let op =
                self.new_op(now, shown.file, Action::Succeed { at: shown.place, replaced, base });
            self.queue.push(Op { outdated_base: doubted, project, ..op });
        }
    }
}
