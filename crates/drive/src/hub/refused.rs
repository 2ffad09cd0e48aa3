//! Saves that the hub refused outright, or that this machine's disk has damaged. Each is kept
//! nowhere else, so it must stay within reach.

use rushes_ledger::{Name, OpId, Place, SaveKind};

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

    /// Whether a deletion, or a save that could go, waits behind a save of `source`, or that save
    /// is a recovered one, or has no bytes of its own.
    pub fn is_in_the_way(&self, source: Source) -> bool {
        self.saves_of(source).into_iter().any(|turn| self.must_not_wait(turn))
    }

    /// Ends a [`crate::Task::Publish`] that needs blocks which nobody has. They may yet come back,
    /// so only the saves that are in the way are set aside, and the rest are published again.
    pub fn handle_lost_blocks(&mut self, now: Now, source: Source) {
        let why = "was not sent: it was made from a file whose blocks are neither in the store nor \
                   in this office, and later changes were waiting for it";
        let (in_the_way, others): (Vec<_>, Vec<_>) =
            self.saves_of(source).into_iter().partition(|turn| self.must_not_wait(*turn));
        self.queue.uploads.abandon(source);
        in_the_way.into_iter().for_each(|turn| self.keep_as_damaged(now, turn, why));
        if let Some(content) = others.first().and_then(|turn| self.queue.ops[turn].content()) {
            self.queue.uploads.start(&content.clone());
        }
    }

    /// Whether `source` is queued only for renames. It may say no in the middle of a long queue.
    pub fn only_renames(&self, source: Source) -> bool {
        /// At each end, which is where the saves that are being published mostly are.
        const MAX_SEARCHED: usize = 256;
        let Source::Blocks(file) = source else { return false };
        let all = || self.queue.ops.values().filter_map(|op| op.put());
        let ends = all().take(MAX_SEARCHED).chain(all().rev().take(MAX_SEARCHED));
        let mut saves = ends.filter(|it| it.filling.content == Content::Blocks(file)).peekable();
        saves.peek().is_some() && saves.all(is_renaming)
    }

    /// The saves that wait for this to be published.
    pub fn operations_of(&self, source: Source) -> Vec<OpId> {
        self.saves_of(source).iter().map(|turn| self.queue.ops[turn].id).collect()
    }

    /// The hub has decided them already, and they can no longer be sent to hear how.
    pub fn drop_repeats(&mut self, now: Now, ops: &[OpId]) {
        for turn in Vec::from_iter(ops.iter().filter_map(|op| self.queue.turn_of(*op))) {
            self.drop_from_queue(now, turn);
        }
    }

    pub(crate) fn drop_from_queue(&mut self, now: Now, turn: Turn) {
        let op = &self.queue.ops[&turn];
        let places = op.places().cloned().chain(self.place_of(op.file));
        let places = places.chain(self.mirror.entry(op.file).map(|it| it.place())).collect();
        self.observing(now.wall_ns, places, |drive| drop(drive.queue.remove(turn)));
    }

    fn must_not_wait(&self, turn: Turn) -> bool {
        let op = &self.queue.ops[&turn];
        op.recovers.is_some() || op.put().is_some_and(is_renaming) || self.is_superseded(turn)
    }

    /// Whether a name that the save has had is since emptied, or has content that is not waiting too.
    pub(super) fn is_superseded(&self, turn: Turn) -> bool {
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
        if op.recovers.is_some() {
            return self.give_up_recovering(now, turn);
        }
        let places = op.places().cloned().chain(self.place_of(op.file)).collect();
        self.observing(now.wall_ns, places, |drive| {
            let Some(op) = drive.queue.remove(turn) else { return };
            drive.keep_here(now, turn, *op, "damaged", why);
        });
    }

    /// Whether [`Self::keep_here`] may have given a save this name.
    pub(crate) fn is_kept_name(name: &Name) -> bool {
        let name = String::from_utf8_lossy(name.as_bytes());
        name.contains(" (refused, ") || name.contains(" (damaged, ")
    }

    /// Makes a save that has left the queue a file of this workstation only, with `note` in its name.
    pub(crate) fn keep_here(&mut self, now: Now, turn: Turn, mut op: Op, note: &str, why: &str) {
        let Some(Put { at, filling, kind, .. }) = op.put().cloned() else { return };
        let missing = (kind == Some(SaveKind::Ordinary)).then(|| self.missing_save(turn, &op, &at));
        let path = self.path_to(&at);
        let note = format!("{note}, {:x}", op.id.sequence ^ op.id.incarnation);
        let at = Place { name: at.name.with_note(&note), ..at };
        let text = format!("{why}. It is on this workstation only, as {}", at.name);
        (op.file, op.backup_of, op.progress) = (self.new_file_id(), None, Progress::default());
        // The hub would answer a save under the old id with the old verdict.
        (op.id, op.reservation, op.recovers) = (self.new_op_id(), None, None);
        op.action =
            Action::Put(Put::creation(at, Filling { node: op.file.into(), ..filling }, None));
        self.observing(now.wall_ns, op.places().cloned().collect(), |drive| {
            missing.into_iter().for_each(|it| drive.queue.add_missing(op.file.into(), it));
            drive.queue.push(op);
        });
        self.tell(now, path, text);
        self.ask_for_cut_off_folders();
    }
}

/// A backup, or a rename over another file, only gives a version another name.
fn is_renaming(put: &Put) -> bool {
    matches!(put.filling.content, Content::Blocks(_))
        && (put.from.is_some() || put.backup_of.is_some())
}
