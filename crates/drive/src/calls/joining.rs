//! Every way of replacing what is at a name is one save of that file, based on what was read there.
//!
//! Programs replace a file in steps: they unlink it or rename it away, and then create it or rename
//! another onto it. The first step waits a moment in the queue, and the second takes it back.

use std::time::Duration;

use rushes_ledger::{FileId, Name, OpId, Place, Predecessor};

use crate::state::Slot;
use crate::state::bases::{Base, Memory, Origin, ProcessBase};
use crate::state::drafts::Attachment;
use crate::state::queue::{Action, Op, Turn};
use crate::view::same_spelling;
use crate::{Caller, Drive, Now};

/// How long a step that may be part of a larger save stays unsent.
const JOIN_WINDOW: Duration = Duration::from_secs(2);
/// How long after a start a program's first call may still be waiting to hear of the hub.
const START_ALLOWANCE: Duration = Duration::from_secs(2);

/// The file that content put at a name becomes a version of.
#[derive(Clone, Copy)]
pub(super) struct Target {
    pub file: FileId,
    /// The version that was at the name.
    pub present: OpId,
    pub base: OpId,
    /// Set if `base` is of another file, which this workstation took from the name.
    pub predecessor: Option<Predecessor>,
}

impl Drive {
    /// What the caller last read or saved at `place`; failing that, its user; failing that,
    /// `present`.
    pub(super) fn target(&self, now: Now, caller: &Caller, place: &Place, present: Base) -> Target {
        let memory = self.bases.names.get(&Slot::of(place));
        let predecessor = self.overtaken_predecessor(now, caller, place);
        let own = memory.and_then(|it| self.own_record(caller, it)).map(|record| record.base);
        let remembered = (own.or_else(|| memory?.of_user(caller.uid)))
            .or(predecessor.map(|it| Base { file: it.file, version: it.base }));
        // These come and go, and having seen an earlier one says nothing about this one.
        let is_passing =
            self.settings.is_lock(&place.name) || self.settings.is_temporary(&place.name);
        let base =
            remembered.filter(|it| !is_passing || it.file == present.file).unwrap_or(present);
        let predecessor = predecessor.filter(|it| it.file != present.file);
        Target { file: present.file, present: present.version, base: base.version, predecessor }
    }

    pub(super) fn own_record(&self, caller: &Caller, memory: &Memory) -> Option<ProcessBase> {
        memory.of_process(caller.process).filter(|_| !self.settings.is_shell(&caller.program))
    }

    /// The file that the caller loaded from this now empty name, and that someone else has deleted
    /// or moved out of sight. Saving it contests the deletion.
    pub(super) fn vanished(&self, caller: &Caller, place: &Place) -> Option<Target> {
        let record = self.bases.names.get(&Slot::of(place))?.of_process(caller.process)?;
        let (file, version) = (self.nodes.merged_into(record.base.file), record.base.version);
        let is_disposable = self.settings.is_disposable(&place.name);
        let is_known = self.mirror.entries.contains_key(&file)
            || self.queue.last_of(file).is_some()
            || self.drafts.introducing(file).is_some();
        let has_loaded = record.origin == Origin::Reading && !record.is_retired;
        (has_loaded && !is_disposable && !is_known).then_some(Target {
            file,
            present: version,
            base: version,
            predecessor: None,
        })
    }

    pub(super) fn note_save(&mut self, authors: &[Caller], uid: u32, place: &Place, base: Base) {
        let settings = &self.settings;
        self.bases.update(&Slot::of(place), |memory| {
            memory.departure = None;
            memory.set_user(uid, base);
            for author in authors {
                memory.set_user(author.uid, base);
                memory.advance(&author.ancestors, base);
                if !settings.is_shell(&author.program) {
                    memory.set_process(author.process, base, Origin::Saving);
                }
            }
        });
    }

    /// Queues an operation that empties `from`.
    pub(super) fn vacate(&mut self, now: Now, mut op: Op, from: &Place, may_be_refilled: bool) {
        let known = self.note_departure(now, op.file, from).unwrap_or_default();
        if matches!(op.action, Action::Delete { .. }) && self.settings.is_lock(&from.name) {
            // Whoever takes the lock next must find the saves that it protected.
            (op.drains, op.vacated) = (Some(from.folder), Some(known.into()));
            self.drain_folder(now, from.folder);
        } else if may_be_refilled {
            op.vacated = Some(known.into());
            delay(&mut op, now);
        }
        self.touch(from.folder, now.wall_ns);
        self.queue.push(op);
    }

    /// Gives a whole wait again to each step that the last run was still holding back.
    pub(super) fn resume_waits(&mut self, now: Now) {
        let ops = self.queue.ops.iter();
        let waiting = ops.filter(|(_, op)| op.vacated.is_some() && op.drains.is_none());
        for turn in waiting.map(|(turn, _)| *turn).collect::<Vec<_>>() {
            self.queue.rewrite(turn, |op| {
                op.progress.delayed_at = Some(now.steady);
                op.progress.not_before = Some(now.steady + START_ALLOWANCE + JOIN_WINDOW);
            });
        }
    }

    /// The operation that emptied `place`, if it can still be taken back.
    pub(super) fn joinable(&self, now: Now, place: &Place) -> Option<Turn> {
        let turn = self.queue.last_at(&Slot::of(place))?;
        let op = &self.queue.ops[&turn];
        let (Action::Rename { from, version: Some(_), .. }
        | Action::Delete { from, version: Some(_) }) = &op.action
        else {
            return None;
        };
        // A lock file's removal has no delay. Until it leaves, the lock is still this workstation's.
        let is_waiting =
            op.progress.not_before.map_or(op.progress.never_sent, |time| now.steady < time);
        let is_joinable = op.vacated.is_some()
            && is_waiting
            && !self.has_landed(op)
            && from.folder == place.folder
            && same_spelling(&from.name, &place.name)
            && self.later_turns(op.file, turn).all(|later| self.is_incidental(later))
            && self.current(op.file).is_some();
        is_joinable.then_some(turn)
    }

    /// An old copy of this disk can hold as waiting a rename that the hub has had since. A deletion
    /// that it has had leaves no file to join.
    fn has_landed(&self, op: &Op) -> bool {
        let on_the_hub = self.mirror.entry(op.file).map(|entry| entry.place());
        !op.progress.never_sent && on_the_hub.is_some_and(|it| op.placement() == Some(Some(&it)))
    }

    fn later_turns(&self, file: FileId, turn: Turn) -> impl Iterator<Item = Turn> {
        self.queue.index.files.all(&file).rev().take_while(move |later| *later > turn)
    }

    /// Samba sets an attribute after every rename, and that must not split a save in two.
    fn is_incidental(&self, turn: Turn) -> bool {
        matches!(self.queue.ops[&turn].action, Action::SetAttributes { .. } | Action::Request(_))
    }

    /// Takes back the operation that emptied `place`, so that its file is there to be replaced.
    pub(super) fn rejoin(&mut self, now: Now, caller: &Caller, place: &Place) -> Option<Target> {
        let turn = self.joinable(now, place)?;
        let old = self.current(self.queue.ops[&turn].file)?;
        let op = *self.queue.remove(turn)?;
        // Attributes set since then belong to the backup, and `old` has them.
        for later in self.later_turns(op.file, turn).collect::<Vec<_>>() {
            if !self.queue.ops[&later].is_request() {
                self.queue.remove(later);
            }
        }
        let (Action::Rename { version, .. } | Action::Delete { version, .. }) = op.action else {
            return None;
        };
        if let Some(memory) = op.vacated {
            self.bases.put_back(&Slot::of(place), *memory);
        }
        if let Action::Rename { to, .. } = op.action {
            self.leave_backup(now, op.file, old, &place.name, to);
        } else if let Some(backup) = op.moved_onto {
            self.turn_into_backup(now, caller, backup, op.file, &place.name);
        }
        Some(self.target(now, caller, place, Base { file: op.file, version: version? }))
    }

    /// A program whose save fails puts the old file back, and then nothing has happened.
    pub(super) fn undo_rename(&mut self, now: Now, file: FileId, place: &Place) -> bool {
        let own = self.joinable(now, place).filter(|turn| self.queue.ops[turn].file == file);
        let Some(op) = own.and_then(|turn| self.queue.remove(turn)) else { return false };
        if let Some(memory) = op.vacated {
            self.bases.put_back(&Slot::of(place), *memory);
        }
        self.touch(place.folder, now.wall_ns);
        self.move_drafts(file, file, place, None);
        true
    }

    /// Open handles follow their node to the file that it now shows.
    pub(crate) fn move_drafts(
        &mut self,
        from: FileId,
        to: FileId,
        place: &Place,
        version: Option<OpId>,
    ) {
        let moved = self.version_of(from);
        for id in self.drafts.ids_of(from) {
            self.drafts.relink(id, |draft| {
                (draft.file, draft.place) = (to, place.clone());
                // A writer that had missed the content which moved has missed its copy too.
                let is_outdated = draft.mark.is_none()
                    && draft.base.zip(moved).is_some_and(|(base, moved)| base != moved);
                if version.is_some() && !is_outdated {
                    (draft.base, draft.live.grown_from) = (version, version);
                    (draft.attachment, draft.predecessor) = (Attachment::Attached, None);
                }
            });
        }
    }

    /// Whether renaming `from` onto `to` finishes a save, as opposed to moving a file of its own.
    pub(super) fn is_scratch_for(&self, from: &Name, to: &Name) -> bool {
        let (long, short) = (from.as_bytes(), to.as_bytes());
        self.settings.is_temporary(from)
            || (long.len() > short.len() && long.windows(short.len()).any(|part| part == short))
    }

    /// The turns of a file's saves, if they are all that it consists of and none has left.
    pub(super) fn unsent_creation(&self, file: FileId) -> Option<Vec<Turn>> {
        let is_unsent_save = |turn: &Turn| {
            let op = &self.queue.ops[turn];
            op.is_local() || (op.progress.never_sent && op.save().is_some() && op.edits())
        };
        let first = self.queue.index.files.all(&file).next().filter(is_unsent_save)?;
        let turns = self.queue.index.files.all(&file);
        (self.queue.ops[&first].placement().is_some()).then_some(())?;
        turns.map(|turn| is_unsent_save(&turn).then_some(turn)).collect()
    }

    pub(crate) fn is_local_file(&self, file: FileId) -> bool {
        match self.drafts.introducing(file) {
            Some(draft) => self.settings.is_local(&draft.place.name),
            None => self.queue.last_of(file).is_some_and(|(_, op)| op.is_local()),
        }
    }
}

pub(super) fn delay(op: &mut Op, now: Now) {
    op.progress.delayed_at = Some(now.steady);
    op.progress.not_before = Some(now.steady + JOIN_WINDOW);
}

pub(super) fn is_delayed(op: &Op, now: Now) -> bool {
    op.progress.never_sent && op.progress.not_before.is_some_and(|time| now.steady < time)
}
