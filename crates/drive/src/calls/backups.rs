//! The old content that a program renames away in the middle of a save.
//!
//! The file stays at its name, so what was renamed becomes a copy. A backup goes to the hub with the
//! new version, unless its name is a temporary one, which the program is likely to delete at once.

use std::time::Duration;

use rushes_ledger::{Base, Name, OpId, Place, SaveKind, Spot};

use super::joining::delay;
use crate::state::bases::Departure;
use crate::state::queue::{Action, Put, Turn};
use crate::{Drive, Now};

/// A backup goes alone if the new content takes longer than this to write, since moves and releases
/// of the folders above it wait for it.
const MAX_WAIT_FOR_SAVE: Duration = Duration::from_secs(30);

impl Drive {
    /// Has the rename at `turn` leave its source, `original`, where it is.
    pub(super) fn leave_copy(&mut self, now: Now, turn: Turn, original: &Place) {
        self.turn_move_into_put(now, turn);
        let Some(at) = self.queue.ops[&turn].put().map(|put| put.at.clone()) else { return };
        let is_backup = self.is_backup_name(&at.name, &original.name)
            && self.queue.last_at(&at.spot()) == Some(turn);
        let is_temporary = self.settings.is_temporary(&at.name);
        self.queue.rewrite(turn, |op| {
            (op.awaits_refill, op.drains) = (false, None);
            let Action::Put(put) = &mut op.action else { return };
            put.from = None;
            let Some(base) = op.progress.base_as_backup.filter(|_| is_backup) else { return };
            (put.kind, put.base) = (Some(SaveKind::Backup), base);
            if !is_temporary {
                op.backup_of = Some(original.spot());
                op.progress.not_before = Some(now.steady + MAX_WAIT_FOR_SAVE);
            }
        });
    }

    fn turn_move_into_put(&mut self, now: Now, turn: Turn) {
        let Action::Move { from, to, is_back, .. } = self.queue.ops[&turn].action.clone() else {
            return;
        };
        let (spot, moved) = (to.spot(), self.queue.ops[&turn].file);
        let later = Vec::from_iter(self.queue.index.names.all(&spot).filter(|it| *it > turn));
        let next_save =
            later.iter().copied().find(|it| self.queue.ops[it].is_shown()).unwrap_or(Turn::MAX);
        let filling = self.shown_before(&spot, next_save).and_then(|it| it.filling());
        let Some(filling) = filling else { return };
        // Samba sets an attribute after every rename. Those are in the filling now.
        let is_patch =
            |it: &Turn| matches!(self.queue.ops[it].action, Action::SetAttributes { .. });
        let earlier = later.iter().copied().filter(|it| *it < next_save);
        for obsolete in earlier.filter(is_patch).chain([turn]).collect::<Vec<_>>() {
            self.queue.take_back(obsolete);
        }
        let (file, node) = (self.new_file_id(), filling.node);
        // A move back would have brought the newest version to its old name. A copy does not.
        let base = if is_back { Base::Refilled(from.version) } else { Base::Nothing };
        let put = Put { base, ..Put::creation(to.clone(), filling, Some(SaveKind::Ordinary)) };
        let mut op = self.new_op(now, file, Action::Put(put));
        delay(&mut op, now);
        op.progress.base_as_backup = Some(Base::Nothing);
        for turn in later {
            self.queue.rewrite(turn, |later| {
                later.file = if later.file == moved { file } else { later.file };
                match &mut later.action {
                    Action::Put(put) if put.base.version() == Some(from.version) => {
                        put.base = Base::Refilled(op.id)
                    }
                    Action::Clear(seen) if seen.version == from.version => seen.version = op.id,
                    _ => {}
                }
            });
        }
        self.replace_version(&spot, from.version, op.id);
        // An open file may have gone on to be a backup of the copy.
        if self.drafts.of(node).all(|(_, draft)| draft.place.spot() == spot) {
            self.move_drafts(node, file, &to, Some((from.version, op.id)));
        }
        self.queue.insert(turn, op.into());
    }

    /// The version that a program here last took from an empty name, while that is remembered.
    pub(super) fn last_taken_from(&self, spot: &Spot) -> Option<OpId> {
        let mut queued =
            self.queue.index.names.all(spot).filter_map(|it| self.queue.ops[&it].taken());
        match (queued.rfind(|it| it.at.spot() == *spot), self.bases.get(spot, &[]).departure) {
            (Some(taken), _) => Some(taken.version),
            (None, Some(Departure::File { version, .. })) => version,
            _ => None,
        }
    }

    /// A backup may be dropped if it collides, so a name that a person chose must not pass for one.
    pub(super) fn is_backup_name(&self, name: &Name, of: &Name) -> bool {
        self.settings.is_temporary(name) || (is_alike(name, of) && !is_same_sort(name, of))
    }

    /// Whether renaming `from` onto `to` finishes a save, as opposed to moving a file of its own.
    pub(super) fn is_scratch_for(&self, from: &Name, to: &Name) -> bool {
        extends(from, to) || (self.settings.is_temporary(from) && !extends(to, from))
    }
}

pub(super) fn is_alike(name: &Name, of: &Name) -> bool {
    let stem = |name: &Name| name.as_bytes().split(|&byte| byte == b'.').next().map(Vec::from);
    extends(name, of) || stem(name) == stem(of)
}

pub(super) fn extends(long: &Name, short: &Name) -> bool {
    let (long, short) = (long.as_bytes(), short.as_bytes());
    long.len() > short.len() && long.windows(short.len()).any(|part| part == short)
}

/// A backup gets a new ending, as in `shot.blend1` or `plan.bak`. A renumbered frame keeps its
/// extension, or has only a number for one.
fn is_same_sort(one: &Name, other: &Name) -> bool {
    fn ending(name: &Name) -> &[u8] {
        name.as_bytes().rsplit(|&byte| byte == b'.').next().unwrap_or_default()
    }
    let is_numbered = |name: &Name| match name.as_bytes().contains(&b'.') {
        true => ending(name).iter().all(u8::is_ascii_digit),
        false => name.as_bytes().last().is_some_and(u8::is_ascii_digit),
    };
    ending(one).eq_ignore_ascii_case(ending(other)) || (is_numbered(one) && is_numbered(other))
}
