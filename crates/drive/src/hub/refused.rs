//! Saves that the hub refused outright, or that this machine's disk has damaged. Each is kept
//! nowhere else, so it must stay within reach.

use rushes_ledger::Place;

use crate::state::queue::{Action, Filling, Op, Progress, Put};
use crate::{Content, Drive, Now, Source};

impl Drive {
    /// Ends a [`crate::Task::Publish`] that can never succeed. Its saves leave the queue, so that
    /// later ones can go, and what is left of each stays here for its author to judge.
    pub fn handle_damaged(&mut self, now: Now, source: Source, problem: &str) {
        self.queue.uploads.abandon(source);
        let is_damaged = |content: &Content| matches!(content, Content::Staged { snapshot, .. } if Source::Snapshot(*snapshot) == source);
        let ops = self.queue.ops.iter().filter(|(_, op)| !op.is_local());
        let damaged =
            ops.filter(|(_, op)| op.put().is_some_and(|put| is_damaged(&put.filling.content)));
        for turn in damaged.map(|(turn, _)| *turn).collect::<Vec<_>>() {
            let op = &self.queue.ops[&turn];
            let places = op.places().cloned().chain(self.place_of(op.file)).collect();
            self.observing(now.wall_ns, places, |drive| {
                let Some(op) = drive.queue.remove(turn) else { return };
                let why =
                    format!("was not sent: {problem}. Check the disk, and save the work again");
                drive.keep_here(now, *op, "damaged", &why);
            });
        }
    }

    /// Makes a save that has left the queue a file of this workstation only, with `note` in its name.
    pub(super) fn keep_here(&mut self, now: Now, mut op: Op, note: &str, why: &str) {
        let Action::Put(Put { at, filling, .. }) = op.action else { return };
        let path = self.path_to(&at);
        let note = format!("{note}, {:x}", op.id.sequence ^ op.id.incarnation);
        let at = Place { name: at.name.with_note(&note), ..at };
        let text = format!("{why}. It is on this workstation only, as {}", at.name);
        (op.file, op.backup_of, op.progress) = (self.new_file_id(), None, Progress::default());
        // The hub would answer a save under the old id with the old verdict.
        (op.id, op.reservation) = (self.new_op_id(), None);
        op.action =
            Action::Put(Put::creation(at, Filling { node: op.file.into(), ..filling }, None));
        self.observing(now.wall_ns, op.places().cloned().collect(), |drive| drive.queue.push(op));
        self.tell(now, path, text);
        self.ask_for_cut_off_folders();
    }
}
