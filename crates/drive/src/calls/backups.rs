//! The old content that a program renames away in the middle of a save.
//!
//! The file's id stays with its name, so the backup is a new file. It goes to the hub with the new
//! version, unless its name is a temporary one, which the program is likely to delete at once.

use std::time::Duration;

use rushes_ledger::{FileId, Name, Place, SaveKind};

use super::joining::delay;
use crate::state::Slot;
use crate::state::queue::{Action, Op, Save};
use crate::view::Current;
use crate::{Caller, Drive, Now};

/// A backup goes alone if the new content takes longer than this to write, since moves and releases
/// of the folders above it wait for it.
const MAX_WAIT_FOR_SAVE: Duration = Duration::from_secs(30);

impl Drive {
    /// What a program took for `file` under a new name becomes a new file with the old content.
    pub(super) fn leave_backup(
        &mut self,
        now: Now,
        file: FileId,
        old: Current,
        from: &Name,
        place: Place,
    ) {
        let backup = self.new_file_id();
        let is_backup = self.is_backup_name(&place.name, from);
        let kind = if is_backup { SaveKind::Backup } else { SaveKind::Ordinary };
        let kind = (!self.settings.is_local(&place.name)).then_some(kind);
        let save = Save::new(None, place.clone(), old.saved.content, old.attributes, kind);
        let mut op = self.new_op(now, backup, Action::Save(save));
        let version = op.id;
        if kind.is_some() {
            delay(&mut op, now);
            if is_backup && !self.settings.is_temporary(&place.name) {
                await_save(&mut op, now, file);
            }
        }
        self.queue.push(op);
        self.bases.retire(&Slot::of(&place), None);
        self.nodes.bind(self.nodes.node(file), backup);
        self.move_drafts(file, backup, &place, Some(version));
    }

    /// The save that a rename onto `backup` made turns out to be the first half of a save of `file`.
    pub(super) fn turn_into_backup(
        &mut self,
        now: Now,
        caller: &Caller,
        backup: FileId,
        file: FileId,
        of: &Name,
    ) {
        let place = self.place_of(backup);
        let Some(place) = place.filter(|it| self.is_backup_name(&it.name, of)) else { return };
        let is_temporary = self.settings.is_temporary(&place.name);
        // Making a backup is not working on it, so it leaves no base for the next one to miss.
        self.bases.retire(&Slot::of(&place), Some(caller));
        let last = self.queue.last_of(backup);
        let Some((turn, _)) = last.filter(|(_, op)| op.progress.never_sent) else { return };
        self.queue.rewrite(turn, |op| {
            if let (Action::Save(save), Some(replaced)) = (&mut op.action, op.progress.replaced) {
                (save.kind, save.base) = (Some(SaveKind::Backup), Some(replaced));
                if !is_temporary {
                    await_save(op, now, file);
                }
            }
        });
    }

    /// A backup may be dropped if it collides, so a name that a person chose must not pass for one.
    pub(super) fn is_backup_name(&self, name: &Name, of: &Name) -> bool {
        let stem = |name: &Name| name.as_bytes().split(|&byte| byte == b'.').next().map(Vec::from);
        let is_alike = self.is_scratch_for(name, of) || stem(name) == stem(of);
        self.settings.is_temporary(name) || (is_alike && !is_same_sort(name, of))
    }
}

fn await_save(backup: &mut Op, now: Now, file: FileId) {
    backup.backup_of = Some(file);
    backup.progress.not_before = Some(now.steady + MAX_WAIT_FOR_SAVE);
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
