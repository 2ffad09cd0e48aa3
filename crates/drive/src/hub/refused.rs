//! Saves that the hub refused outright, or that this machine's disk has damaged. Each is kept
//! nowhere else, so it must stay within reach.

use rushes_ledger::{FileId, Place};

use crate::state::queue::{Action, Op, Progress, Turn};
use crate::{Content, Drive, Now, Source};

impl Drive {
    /// Ends a [`crate::Task::Publish`] that can never succeed. Its saves leave the queue, so that
    /// later ones can go, and what is left of each stays here for its author to judge.
    pub fn handle_damaged(&mut self, now: Now, source: Source, problem: &str) {
        self.queue.uploads.abandon(source);
        let is_damaged = |content: &Content| matches!(content, Content::Staged { snapshot, .. } if Source::Snapshot(*snapshot) == source);
        let ops = self.queue.ops.iter().filter(|(_, op)| !op.is_local());
        let damaged = ops.filter(|(_, op)| op.save().is_some_and(|save| is_damaged(&save.content)));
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
        let Action::Save(save) = &mut op.action else { return };
        let path = self.path_to(&save.place);
        let note = format!("{note}, {:x}", op.id.sequence ^ op.id.incarnation);
        save.place.name = save.place.name.with_note(&note);
        (save.base, save.kind) = (None, None);
        let text = format!("{why}. It is on this workstation only, as {}", save.place.name);
        (op.file, op.progress) = (self.new_file_id(), Progress::default());
        self.observing(now.wall_ns, op.places().cloned().collect(), |drive| drive.queue.push(op));
        self.tell(now, path, text);
        self.rescue_refused_saves(now);
    }

    /// They are the files that stay here without a name that says so.
    pub(super) fn refused_saves(&self) -> impl Iterator<Item = (Turn, &Place)> {
        let local = self.queue.index.local.turns();
        let places = local.filter_map(|turn| Some((turn, &self.queue.ops[&turn].save()?.place)));
        places.filter(|(_, place)| !self.settings.is_local(&place.name))
    }

    /// Moves those that no path leads to any more into the root, which nobody can delete.
    pub(super) fn rescue_refused_saves(&mut self, now: Now) {
        let is_cut_off = |place: &Place| self.lineage(place.folder).last() != Some(&FileId::ROOT);
        let stranded = self.refused_saves().filter(|(_, place)| is_cut_off(place));
        let stranded: Vec<_> = stranded.map(|(turn, place)| (turn, place.name.clone())).collect();
        for (turn, name) in stranded {
            let place = Place { folder: FileId::ROOT, name };
            self.observing(now.wall_ns, vec![place.clone()], |drive| {
                drive.queue.rewrite(turn, |op| {
                    if let Action::Save(save) = &mut op.action {
                        save.place = place.clone();
                    }
                });
            });
            let text = "is now at the top of the drive, as its folder has gone. It is still on \
                        this workstation only";
            self.tell(now, self.path_to(&place), text);
        }
    }
}
