//! What a program and its user know of a name, and so have as grounds for changing it.

use rushes_drive::Drive;

use super::only;
use crate::editing::mount::{Location, Process, Shown, USERS};
use crate::editing::record::{Grounds, Knowledge, Removal, Writing};
use crate::editing::{previewer, renderer};

impl Process {
    pub(super) fn learn(&self, drive: &Drive, at: &Location, known: Knowledge) {
        // An empty file may be a placeholder, which says no more than a missing one.
        if known.contents.as_ref().is_some_and(|it| it.borrow()[0].is_empty()) {
            self.run.user.borrow_mut().set(drive, at, Knowledge::default());
            return self.note_miss(drive, at);
        }
        let record = self.world.record.borrow();
        let name = at.name.key();
        let earlier = record.removals(self.run.machine.id, &name);
        let follows = earlier.flat_map(|it| it.shown.iter().cloned()).collect();
        drop(record);
        let has_read = known.has_read || self.memory.borrow().get(drive, at).has_read;
        let known = Knowledge { follows, has_read, ..known };
        if self.caller.program != previewer::PROGRAM {
            self.inform_user(drive, at, known.clone());
        }
        self.memory.borrow_mut().set(drive, at, known);
    }

    /// Only the first user's knowledge is followed. What the second does leaves it uncertain.
    fn inform_user(&self, drive: &Drive, at: &Location, known: Knowledge) {
        let known = if self.caller.uid == USERS[0] { known } else { Knowledge::default() };
        self.run.user.borrow_mut().set(drive, at, known);
    }

    pub fn note_read(&self, drive: &Drive, at: &Location, Shown { version, bytes, .. }: &Shown) {
        self.world.record.borrow_mut().meet(self.run.machine.id, bytes);
        self.guard_read(drive, at, bytes);
        if self.caller.program != previewer::PROGRAM {
            self.run.witness(&self.caller, |owners, by| owners.note_load(by, bytes));
        }
        let known = Knowledge {
            contents: Some(only(bytes)),
            version: Some(*version),
            read_at: self.world.record.borrow().now(),
            has_read: true,
            ..Knowledge::default()
        };
        self.learn(drive, at, known);
    }

    pub fn note_miss(&self, drive: &Drive, at: &Location) {
        let missed = Some(self.world.record.borrow_mut().tick());
        let known = Knowledge { missed, ..self.memory.borrow().get(drive, at) };
        self.memory.borrow_mut().set(drive, at, known);
    }

    /// A program has looked for a file, which binds its user's other programs too.
    pub fn note_look(&self, drive: &Drive, at: &Location) {
        self.note_miss(drive, at);
        let missed = self.memory.borrow().get(drive, at).missed;
        let known = Knowledge { missed, ..self.run.user.borrow().get(drive, at) };
        self.inform_user(drive, at, known);
    }

    /// The process begins to replace `present`, the last save at a name.
    pub(super) fn begin(&self, drive: &Drive, at: &Location, present: Option<&Shown>) -> Writing {
        let mut record = self.world.record.borrow_mut();
        present.iter().for_each(|it| record.meet(self.run.machine.id, &it.bytes));
        let mut own = self.memory.borrow().get(drive, at);
        // What was removed here from a folder that has since merged with this one was never missed.
        let is_elsewhere = |it: &&Removal| {
            it.folder != at.folder && at.is(drive, &Location { folder: it.folder, ..at.clone() })
        };
        let removed = record
            .removals(self.run.machine.id, &at.name.key())
            .filter(is_elsewhere)
            .last()
            .map(|it| it.at);
        own.missed = own.missed.map(|missed| missed.max(removed.unwrap_or(missed)));
        let is_rerender = self.caller.program == renderer::PROGRAM
            && own.contents.is_none()
            && own.missed.is_none()
            && self.memory.borrow().passed(drive, at).is_none()
            && present.is_some_and(|it| record.rendered.contains(&it.bytes));
        let entitled = match is_rerender {
            true if self.memory.borrow().has_lost_misses => None,
            true => present.map(|it| it.version).filter(|it| record.renders.contains(it)),
            false => own.version.filter(|_| own.missed.is_none()),
        };
        let is_here = |folder| at.is(drive, &Location { folder, ..at.clone() });
        let must_reload = own.version.is_some()
            && record
                .removals(self.run.machine.id, &at.name.key())
                .any(|it| it.is_undone && it.at > own.read_at && is_here(it.folder));
        let user = Some(self.run.user.borrow().get(drive, at))
            .filter(|_| !is_rerender && self.caller.uid == USERS[0]);
        let Knowledge { contents: users, missed, .. } = user.unwrap_or_default();
        let uncertain = [&self.memory, &self.run.user].map(|it| it.borrow().uncertain(drive, at));
        let users_miss = missed.filter(|at| !record.has_clock_jumped(self.run.machine.id, *at));
        self.run.user.borrow_mut().set(drive, at, Knowledge::default());
        // What it has read goes along when the file is renamed here, and its own rename is a save.
        let arrivals = record.removals.iter().filter(|it| {
            it.machine == self.run.machine.id
                && it.to.as_ref() == Some(&at.name.key())
                && own.contents.is_none()
        });
        let carried = arrivals.flat_map(|removal| {
            let is_own = removal.process == self.caller.process;
            removal.shown.iter().filter(move |it| is_own || self.memory.borrow().has_had(it))
        });
        // A restored hub can put back the render that was removed to make way for this one.
        let last_removal = record.removals(self.run.machine.id, &at.name.key()).last();
        let discarded = last_removal.iter().flat_map(|it| &it.shown).filter(|it| {
            self.caller.program == renderer::PROGRAM
                && present.is_none()
                && record.rendered.contains(*it)
        });
        let carried = carried.chain(discarded).cloned().chain(uncertain.concat()).collect();
        let passed = present.and(self.memory.borrow().passed(drive, at));
        let memory = self.memory.borrow();
        let is_merged = |folder| {
            memory.folder_of(drive, at).is_some_and(|it| it != folder)
                && at.is(drive, &Location { folder, ..at.clone() })
        };
        let moves = record.removals.iter().filter(|it| {
            it.machine == self.run.machine.id
                && it.to == Some(at.name.key())
                && it.to_folder.is_some_and(is_merged)
        });
        let moved_in = moves.flat_map(|it| &it.shown).filter(|it| memory.has_had(it)).cloned();
        let merged_in = moved_in.chain(memory.saved_before_merge(drive, at)).collect();
        Writing {
            by: self.caller.process,
            name: at.name.key(),
            grounds: vec![Grounds {
                own,
                users,
                users_miss,
                carried,
                merged_in,
                passed,
                at: record.tick(),
            }],
            extends: Vec::new(),
            is_partial: false,
            is_half_new: false,
            is_coming_back: false,
            is_backup: false,
            found_none: present.is_none(),
            is_over_empty: present.is_some_and(|it| it.bytes.is_empty()),
            entitled,
            must_reload,
            reservation: None,
        }
    }
}
