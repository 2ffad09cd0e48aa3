//! A rename is a move, or else the last step of a save.

use rushes_ledger::{FileId, Name, Place, Predecessor, ReservationId, SaveKind};

use super::joining::{Target, delay};
use super::names::exists;
use super::reading::not_found;
use crate::state::Slot;
use crate::state::bases::Base;
use crate::state::drafts::Attachment;
use crate::state::queue::{Action, Save};
use crate::view::{Current, same_spelling};
use crate::{Caller, Content, Drive, Errno, NodeId, Now, Saved, Stop};

/// A file being renamed.
struct Moving {
    file: FileId,
    from: Place,
    /// `None` if it has only a draft so far.
    current: Option<Current>,
    /// The hub has not heard of it and never will, as its saves have been taken out of the queue.
    is_withdrawn: bool,
    /// What it was written under, unless it is leaving that scope in good time.
    reservation: Option<ReservationId>,
    /// Set if it finishes a save at a name that was emptied too long ago to take that back.
    predecessor: Option<Predecessor>,
}

impl Drive {
    /// `replace` is false for `RENAME_NOREPLACE`.
    pub fn rename(
        &mut self,
        now: Now,
        caller: &Caller,
        from: (NodeId, &Name),
        to: (NodeId, &Name),
        replace: bool,
    ) -> Result<(), Stop> {
        let (file, from) = self.named(now, from.0, from.1)?;
        let mut to = Place { folder: self.enter(now, to.0)?, name: to.1.clone() };
        let occupant = self.changeable_occupant(&to)?;
        if occupant == Some(file) && same_spelling(&from.name, &to.name) {
            return Ok(());
        }
        let occupant = occupant.filter(|occupant| *occupant != file);
        if let Some(occupant) = occupant {
            let taken = self.place_of(occupant).ok_or_else(not_found)?;
            if !replace || !same_spelling(&taken.name, &to.name) {
                return Err(exists());
            }
            to = taken;
        }
        if self.is_folder(file) {
            return self.move_folder(now, caller, file, from, to, occupant);
        }
        if occupant.is_some_and(|occupant| self.is_folder(occupant)) {
            return Err(Errno::IsFolder.because("a file cannot replace a folder"));
        }
        // A save whose first step has succeeded must not be left with no file at all.
        if occupant.is_some() || self.joinable(now, &to).is_none() {
            self.check(now, &from, Some(file))?;
            self.check(now, &to, occupant)?;
        } else if self.is_conflicted(file) || self.unsent_creation(file).is_none() {
            self.check_source(now, &from, file)?;
        }
        self.rename_file(now, caller, file, from, to, occupant);
        Ok(())
    }

    fn check_source(&mut self, now: Now, from: &Place, file: FileId) -> Result<(), Stop> {
        match self.drafts.introducing(file) {
            Some(_) => Ok(()),
            None => self.check(now, from, Some(file)),
        }
    }

    fn move_folder(
        &mut self,
        now: Now,
        caller: &Caller,
        folder: FileId,
        from: Place,
        to: Place,
        occupant: Option<FileId>,
    ) -> Result<(), Stop> {
        if self.lineage(to.folder).contains(&folder) {
            return Err(Errno::Invalid.because("a folder cannot be moved into itself"));
        }
        self.check_folder(now, &from, Some(folder))?;
        self.check_folder(now, &to, Some(folder))?;
        if let Some(occupant) = occupant {
            self.check_removable(now, occupant, &to)?;
            self.queue_folder_removal(now, occupant, to.clone());
        }
        self.send_marks_under(now, folder);
        self.queue_successions(now, caller, folder, &to);
        self.note_departure(now, folder, &from);
        self.touch(from.folder, now.wall_ns);
        self.touch(to.folder, now.wall_ns);
        let op = self.new_op(now, folder, Action::Rename { from, to, version: None });
        self.queue.push(op);
        Ok(())
    }

    fn rename_file(
        &mut self,
        now: Now,
        caller: &Caller,
        file: FileId,
        from: Place,
        to: Place,
        occupant: Option<FileId>,
    ) {
        if occupant.is_none() && self.undo_rename(now, file, &to) {
            self.bases.retire(&Slot::of(&from), Some(caller));
            return self.touch(from.folder, now.wall_ns);
        }
        let mut moving = self.lift(now, file, from, &to);
        let mut target = match occupant {
            Some(occupant) => self.displace(now, caller, occupant, &to),
            None => self.rejoin(now, caller, &to),
        };
        let is_save = moving.is_withdrawn || self.is_scratch_for(&moving.from.name, &to.name);
        // Making a backup is the first step of another file's save, and is no save of its own.
        let is_backup = !is_save && self.is_backup_name(&to.name, &moving.from.name);
        if let Some(current) = moving.current.as_ref().filter(|_| is_backup) {
            self.assume_read(caller, &moving.from, Base { file, version: current.saved.version });
        }
        if target.is_none() && !is_backup {
            target = self.vanished(caller, &to).filter(|_| is_save && occupant.is_none());
            moving.predecessor = self.predecessor_at(now, caller, &to);
        }
        self.touch(moving.from.folder, now.wall_ns);
        self.touch(to.folder, now.wall_ns);
        match target {
            Some(target) => self.save_onto(now, caller, moving, target, to),
            None if moving.is_withdrawn => self.create_at(now, caller, moving, to),
            None if self.settings.is_local(&to.name) => self.take_private(now, caller, moving, to),
            None => {
                let (from, saved) = (moving.from, moving.current.map(|it| it.saved));
                let version = saved.as_ref().map(|it| it.version);
                let rename = Action::Rename { from: from.clone(), to: to.clone(), version };
                let op = self.new_op(now, file, rename);
                let is_scratch = self.is_scratch_for(&from.name, &to.name);
                self.vacate(now, op, &from, !is_scratch);
                self.bases.retire(&Slot::of(&to), Some(caller));
                if let Some(Saved { version, content }) = saved.filter(|_| is_scratch) {
                    self.note_renamed_save(caller, &to, Base { file, version }, &content);
                }
                self.move_drafts(file, file, &to, None);
                // Afterwards, as a file in conflict cannot be renamed.
                if let Some(predecessor) = moving.predecessor {
                    self.queue_succession(now, file, predecessor);
                }
            }
        }
    }

    /// Takes a scratch file's saves out of the queue, if none has left. A file that a person saved
    /// under its own name keeps them, since this rename may be the start of its next save.
    fn lift(&mut self, now: Now, file: FileId, from: Place, to: &Place) -> Moving {
        self.send_marks(now, file);
        let current = self.current(file);
        let turns = self.unsent_creation(file).filter(|turns| {
            let first = &self.queue.ops[&turns[0]];
            first.is_local()
                || self.settings.is_temporary(&from.name)
                || (turns.len() == 1
                    && ((first.is_kind(SaveKind::Backup)
                        && !self.is_scratch_for(&to.name, &from.name))
                        || self.is_scratch_for(&from.name, &to.name)))
        });
        let is_withdrawn = current.is_none() || turns.is_some();
        let last = self.queue.last_of(file).filter(|(_, op)| op.save().is_some());
        let reservation = last.and_then(|(_, op)| op.reservation);
        turns.into_iter().flatten().for_each(|turn| drop(self.queue.remove(turn)));
        let reservation = reservation.filter(|id| {
            // One that seems active may have ended unheard, and a later one must not stand in.
            self.reservations.active.get(id).is_none_or(|held| {
                !self.reservations.releasing.contains(id)
                    && self.lineage(to.folder).contains(&held.scope)
            })
        });
        if is_withdrawn && current.is_some() {
            self.bases.forget_file(&Slot::of(&from), file);
        }
        Moving { file, from, current, is_withdrawn, reservation, predecessor: None }
    }

    /// Makes way for a file renamed onto `occupant`. `None` if it had no history to continue.
    fn displace(
        &mut self,
        now: Now,
        caller: &Caller,
        occupant: FileId,
        place: &Place,
    ) -> Option<Target> {
        if self.is_local_file(occupant) {
            self.remove_file(now, occupant, place);
            return None;
        }
        self.detach_drafts(now, occupant);
        let present = Base { file: occupant, version: self.version_of(occupant)? };
        Some(self.target(now, caller, place, present))
    }

    fn create_at(&mut self, now: Now, caller: &Caller, moving: Moving, place: Place) {
        let Moving { file, current, reservation, predecessor, .. } = moving;
        self.move_drafts(file, file, &place, None);
        self.set_drafts_predecessor(file, predecessor);
        let Some(Current { saved, attributes, .. }) = current else { return };
        self.bases.retire(&Slot::of(&place), Some(caller));
        let kind = (!self.settings.is_local(&place.name)).then_some(SaveKind::Ordinary);
        let base = Base { file, version: saved.version };
        self.note_renamed_save(caller, &place, base, &saved.content);
        let save = Save { predecessor, ..Save::new(None, place, saved.content, attributes, kind) };
        self.queue_save(now, file, saved.version, save, reservation);
    }

    /// To everyone else, a file that is renamed to a local name has been deleted.
    fn take_private(&mut self, now: Now, caller: &Caller, mut moving: Moving, place: Place) {
        let (shared, private) = (moving.file, self.new_file_id());
        let version = moving.current.as_ref().map(|current| current.saved.version);
        let op = self.new_op(now, shared, Action::Delete { from: moving.from.clone(), version });
        self.vacate(now, op, &moving.from, false);
        self.nodes.bind(self.nodes.node(shared), private);
        // The shared save's id may still be in the queue.
        let version = self.new_op_id();
        self.move_drafts(shared, private, &place, Some(version));
        moving.file = private;
        moving.current.iter_mut().for_each(|current| current.saved.version = version);
        self.create_at(now, caller, moving, place);
    }

    fn save_onto(&mut self, now: Now, caller: &Caller, moving: Moving, target: Target, to: Place) {
        let Moving { file, from, current, is_withdrawn, reservation, .. } = moving;
        let node = self.nodes.node(file);
        let Some(Current { saved, attributes, .. }) = current else {
            self.nodes.bind(node, target.file);
            return self.redirect_draft(file, target, &to);
        };
        let is_link = matches!(saved.content, Content::Symlink(_));
        let base = Some(if is_link { target.present } else { target.base });
        let (content, kind) = (saved.content.clone(), Some(SaveKind::Ordinary));
        let save = Save::new(base, to.clone(), content, attributes, kind);
        let save = Save { predecessor: target.predecessor, ..save };
        let mut op = self.new_op(now, target.file, Action::Save(save));
        op.reservation = reservation.or(op.reservation);
        let may_be_backup = !is_withdrawn && !self.is_scratch_for(&from.name, &to.name);
        if is_withdrawn {
            op.id = saved.version;
        } else if may_be_backup {
            op.progress.replaced = Some(target.present);
            delay(&mut op, now);
        }
        let version = op.id;
        self.queue.push_save(op);
        if !is_withdrawn {
            let delete = Action::Delete { from: from.clone(), version: Some(saved.version) };
            let mut op = self.new_op(now, file, delete);
            op.moved_onto = Some(target.file);
            self.vacate(now, op, &from, may_be_backup);
        }
        self.nodes.bind(node, target.file);
        self.move_drafts(file, target.file, &to, Some(version));
        self.note_renamed_save(caller, &to, Base { file: target.file, version }, &saved.content);
    }

    /// A file renamed over its target before it was closed: its draft is now the target's.
    fn redirect_draft(&mut self, file: FileId, target: Target, to: &Place) {
        let current = self.current(target.file);
        let reservation = self.reservation_at(target.file, to);
        for id in self.drafts.ids_of(file) {
            self.drafts.relink(id, |draft| {
                (draft.file, draft.place) = (target.file, to.clone());
                (draft.base, draft.predecessor) = (Some(target.base), target.predecessor);
                draft.reservation = reservation.or(draft.reservation);
                if let Some(current) = &current {
                    draft.attachment = Attachment::Attached;
                    draft.live.grown_from = Some(current.saved.version);
                    draft.live.replacing = current.saved.content.size() > 0;
                }
            });
        }
    }

    fn note_renamed_save(&mut self, caller: &Caller, place: &Place, base: Base, content: &Content) {
        if matches!(content, Content::Symlink(_)) {
            self.bases.take(&Slot::of(place));
        } else {
            self.note_save(std::slice::from_ref(caller), caller.uid, place, base);
        }
    }
}
