//! Saves that the hub refused outright, or that this machine's disk has damaged. Each is kept
//! nowhere else, so it must stay within reach.

use std::collections::BTreeSet;

use rushes_ledger::{Hold, Name, Place, Purpose, SaveKind, Submission};

use super::outcomes::RETRY_HELD_AFTER;
use crate::state::queue::{Action, Filling, Op, Progress, Put, Turn};
use crate::{Content, Drive, Now, Source};

impl Drive {
    /// Ends a [`crate::Task::Publish`] that can never succeed. Its saves leave the queue, so that
    /// later ones can go, and what is left of each stays here for its author to judge.
    pub fn handle_damaged(&mut self, now: Now, source: Source, problem: &str) {
        self.queue.uploads.abandon(source);
        let why = format!("was not sent: {problem}. Check the disk, and save the work again");
        for turn in self.saves_of(source) {
            self.keep_as_damaged(now, turn, &why);
        }
    }

    /// Whether a deletion, or a save that could go, waits behind a save of `source`, or a hub that
    /// has lost one is to be sent it again.
    pub fn is_in_the_way(&self, source: Source) -> bool {
        self.saves_of(source).into_iter().any(|turn| self.is_superseded(turn))
            || !self.resent_saves_of(source).is_empty()
    }

    /// Ends a [`crate::Task::Publish`] that needs blocks which nobody has. They may yet come back,
    /// so only the saves that are in the way are set aside, and the rest are published again.
    pub fn handle_lost_blocks(&mut self, now: Now, source: Source) {
        let why = "was not sent: it was made from a file whose blocks are neither in the store nor \
                   in this office, and later changes were waiting for it";
        let (in_the_way, others): (Vec<_>, Vec<_>) =
            self.saves_of(source).into_iter().partition(|turn| self.is_superseded(*turn));
        self.queue.uploads.abandon(source);
        in_the_way.into_iter().for_each(|turn| self.keep_as_damaged(now, turn, why));
        self.set_aside_resent(now, source);
        if let Some(content) = others.first().and_then(|turn| self.queue.ops[turn].content()) {
            self.queue.uploads.start(&content.clone());
        }
    }

    /// Whether a name that the save has had is since emptied, or has content that is not waiting too.
    fn is_superseded(&self, turn: Turn) -> bool {
        let mut spots = Vec::from_iter(self.queue.ops[&turn].places().map(Place::spot));
        for (_, op) in self.queue.ops.range(turn + 1..) {
            if op.is_local() || !op.places().any(|place| spots.contains(&place.spot())) {
                continue;
            }
            match &op.action {
                Action::Move { from, to, .. } if spots.contains(&from.at.spot()) => {
                    spots.push(to.spot())
                }
                Action::Put(put) if self.queue.uploads.is_running(&put.filling.content) => {}
                _ if op.is_shown() => return true,
                _ => {}
            }
        }
        false
    }

    fn saves_of(&self, source: Source) -> Vec<Turn> {
        let is_of_source = |put: &Put| match put.filling.content {
            Content::Staged { snapshot, .. } => source == Source::Snapshot(snapshot),
            Content::Blocks(file) => matches!(source, Source::Blocks(it) if it.root == file.root),
            _ => false,
        };
        let ops = self.queue.ops.iter().filter(|(_, op)| !op.is_local());
        ops.filter(|(_, op)| op.put().is_some_and(is_of_source)).map(|(turn, _)| *turn).collect()
    }

    fn keep_as_damaged(&mut self, now: Now, turn: Turn, why: &str) {
        let op = &self.queue.ops[&turn];
        let places = op.places().cloned().chain(self.place_of(op.file)).collect();
        self.observing(now.wall_ns, places, |drive| {
            let Some(op) = drive.queue.remove(turn) else { return };
            drive.keep_here(now, turn, *op, "damaged", why);
        });
    }

    /// Puts back the markers of `batch` that would vouch for a save that was set aside, and whatever
    /// follows them.
    pub(super) fn hold_untrue_markers(&mut self, now: Now, batch: &mut Vec<Submission>) {
        let mut withheld = BTreeSet::new();
        batch.retain(|Submission { operation, after, .. }| {
            let turn = self.queue.turn_of(operation.id).expect("it was just taken");
            let unsent = self.queue.ops[&turn].marked_folder().and_then(|folder| {
                let is_near = |(it, _): &(Place, Turn)| {
                    self.is_marked_from(folder, self.nodes.merged_into(it.folder))
                };
                let mut kept = self.queue.index.missing.turns().map(|it| &self.queue.ops[&it]);
                kept.find(|it| it.missing_at.iter().any(is_near))?.put()
            });
            let hold = unsent.map(|it| Hold::AfterUnsent(self.queued_path(&it.at)));
            if hold.is_none() && after.iter().all(|it| !withheld.contains(it)) {
                return true;
            }
            let retry = hold.as_ref().map(|_| now.steady + RETRY_HELD_AFTER);
            self.queue.put_back(turn, hold, retry);
            withheld.insert(operation.id);
            false
        });
    }

    /// `op`, which was at `turn`, has taken effect. If it fills or deletes a name that lacks an earlier
    /// save, markers in that folder need not wait for that any more.
    pub(super) fn make_up_for_missing_saves(&mut self, turn: Turn, op: &Op) {
        let (at, source) = match (&op.action, op.filling()) {
            (Action::Clear(seen), _) => (&seen.at, None),
            (_, Some((at, _, it))) if it.purpose != Purpose::Placeholder => (at, op.taken()),
            _ => return,
        };
        for kept in Vec::from_iter(self.queue.index.missing.turns()) {
            let names = &self.queue.ops[&kept].missing_at;
            let is_in = |(it, since): &(Place, Turn), of: &Place| {
                *since < turn && self.nodes.merged_into(it.folder) == of.folder
            };
            let lacks_it = |place: &Place| {
                names.iter().any(|it| is_in(it, place) && it.0.name.key() == place.name.key())
            };
            // A rename from such a name brings only the version before.
            if lacks_it(at) && source.is_none_or(|it| !lacks_it(&it.at)) {
                let rest = names.iter().filter(|it| !is_in(it, at)).cloned().collect();
                self.queue.rewrite(kept, |it| it.missing_at = rest);
            }
        }
    }

    /// What `op` must remember, as it moves the file that was set aside at `from`. Its neighbours are
    /// likely to be moving too.
    pub(crate) fn carry_missing_save(&self, from: &Place, op: &mut Op) {
        let last = self.queue.last_at(&from.spot()).map(|turn| &self.queue.ops[&turn]);
        let (Some(last), Some(folder)) = (last, op.put().map(|it| it.at.folder)) else { return };
        let beside = last
            .missing_at
            .iter()
            .filter(|(it, _)| it.folder == from.folder && folder != from.folder);
        let moved = beside.map(|(it, _)| (Place { folder, ..it.clone() }, self.queue.next_turn));
        op.missing_at = last.missing_at.iter().cloned().chain(moved).collect();
    }

    /// Whether [`Self::keep_here`] may have given a save this name.
    pub(crate) fn is_kept_name(name: &Name) -> bool {
        let name = String::from_utf8_lossy(name.as_bytes());
        name.contains(" (refused, ") || name.contains(" (damaged, ")
    }

    /// Makes a save that has left the queue a file of this workstation only, with `note` in its name.
    pub(crate) fn keep_here(&mut self, now: Now, turn: Turn, mut op: Op, note: &str, why: &str) {
        let Action::Put(Put { at, filling, kind, .. }) = op.action else { return };
        if kind == Some(SaveKind::Ordinary) {
            let moves = self.queue.ops.range(turn..).filter_map(|(turn, it)| match &it.action {
                Action::Move { from, to, .. } if from.version == op.id => Some((to.clone(), *turn)),
                _ => None,
            });
            op.missing_at = [(at.clone(), turn)].into_iter().chain(moves).collect();
        }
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
