//! Tells the guard's checker what programs read, write and take away, and nothing of what they meant.

use rushes_drive::Drive;
use rushes_ledger::Spot;

use super::Motive;
use crate::checkers::guard::{Actor, Arrival, Deed, Guard};
use crate::editing::mount::{Location, Occupant, Process};
use crate::editing::record::Bytes;
use crate::editing::{previewer, renderer};

impl Process {
    /// A previewer's reads bind nobody, and nobody else comes to a private folder.
    fn tell_guard(
        &self,
        drive: &Drive,
        at: &Location,
        note: impl FnOnce(&mut Guard, Actor, &Spot),
    ) {
        let matters =
            self.caller.program != previewer::PROGRAM && !at.path.starts_with("/private/");
        if let Some(spot) = spot_of(drive, at).filter(|_| matters) {
            let by = Actor { machine: self.run.machine.id, caller: &self.caller, is_shell: false };
            note(&mut self.world.guard.borrow_mut(), by, &spot);
        }
    }

    /// Renders may replace renders, and whoever comes next may break a lock or replace a backup.
    fn is_exempt(&self, at: &Location) -> bool {
        self.caller.program == renderer::PROGRAM
            || [".lck", "~", "1"].iter().any(|ending| at.path.ends_with(ending))
    }

    pub(super) fn guard_read(&self, drive: &Drive, at: &Location, marks: &Bytes) {
        if !marks.is_empty() {
            self.tell_guard(drive, at, |guard, by, at| guard.note_read(by, at, marks, true));
        }
    }

    pub(super) fn guard_write(&self, drive: &Drive, at: &Location, marks: &Bytes) {
        if let ([first], false) = (&marks[..], self.is_exempt(at)) {
            self.tell_guard(drive, at, |guard, by, spot| {
                guard.note_deed(by, spot, Deed::Save(*first));
                // Those who only write it take turns at a scratch name, as under a lock.
                at.path.ends_with('@').then(|| guard.note_lock(by.machine, spot));
            });
        }
    }

    pub(super) fn guard_save(&self, drive: &Drive, at: &Location, marks: &Bytes) {
        if !marks.is_empty() {
            self.tell_guard(drive, at, |guard, by, spot| match at.looks_temporary() {
                true => guard.note_scratch_saved(by, spot),
                false => guard.note_saved(by, spot, marks, true),
            });
        }
    }

    /// Nobody goes on from half a new file.
    pub(super) fn guard_killed_creation(&self, drive: &Drive, at: &Location) {
        self.tell_guard(drive, at, |guard, by, at| guard.note_taken(by, at, &[]));
    }

    pub(super) fn guard_unlink(&self, drive: &Drive, at: &Location, was: &Occupant) {
        let Some(saved) = &was.saved else { return };
        let (deed, is_exempt) = (Deed::Deletion(saved.version), self.is_exempt(at));
        self.tell_guard(drive, at, |guard, by, at| {
            match is_exempt {
                true => guard.note_exempt_deed(by, at, deed),
                false => guard.note_deed(by, at, deed),
            }
            guard.note_taken(by, at, &saved.bytes);
        });
    }

    pub(super) fn guard_rename(
        &self,
        drive: &Drive,
        (from, moved): (&Location, &Occupant),
        (to, is_free): (&Location, bool),
        motive: &Motive,
    ) {
        let Some(at) = &spot_of(drive, to) else { return };
        // The last step of a save is no fresh start, though the first has emptied the name.
        let is_free = is_free && !matches!(motive, Motive::Save(_));
        let onto = Arrival { at, is_free, is_exempt: self.is_exempt(to) };
        let marks = moved.saved.as_ref().map_or(&[][..], |it| &it.bytes);
        let draft = moved.draft.as_deref().unwrap_or_default();
        // If only a rewrite moves, the version that it was to replace is deleted.
        let left = moved.saved.iter().filter(|_| moved.draft.is_some() && !self.is_exempt(from));
        self.tell_guard(drive, from, |guard, by, from| {
            left.for_each(|it| guard.note_deed(by, from, Deed::Deletion(it.version)));
            guard.note_rename(by, from, onto, marks, draft)
        });
    }
}

fn spot_of(drive: &Drive, at: &Location) -> Option<Spot> {
    Some(Spot { folder: drive.file_id(at.folder)?, key: at.name.key() })
}
