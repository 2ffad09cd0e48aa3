//! Notes in the record what each system call showed its program, and what the program meant by it.
//!
//! It goes by names, as a program does, and knows nothing of the drive's bases or queue.

use std::cell::RefCell;
use std::rc::Rc;

use rushes_drive::{DraftId, Drive, HandleId, NodeId, OpenFlags, Opened};
use rushes_format::MachineId;
use rushes_ledger::{FileId, NameKey, OpId};

use super::mount::{Location, Occupant, Process, Shown};
use super::record::{
    Bytes, Contents, Grounds, Knowledge, LastSave, Record, Removal, Save, Writing, grant,
};
use super::saving::{PROMPT_REFILL, SLOWEST_REFILL};
use super::workstation::Run;
use super::{previewer, renderer};

/// From the open until `close` is called.
pub struct OpenFile {
    node: NodeId,
    draft: DraftId,
    at: Location,
    standing: Standing,
    /// It was opened to replace content, which half a save must leave alone.
    is_replacing: bool,
    writing: Writing,
    /// Its last `fsync`: the save's index, until it writes again.
    synced: Option<usize>,
}

/// What other programs here have done to an open file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    InPlace,
    Renamed,
    /// Unlinked or replaced.
    Nameless,
}

#[derive(Default)]
pub struct Draft {
    /// All that it has held, in order.
    stages: Vec<Bytes>,
    saves: Vec<Contents>,
    pub openers: u32,
    /// What the last program to truncate it knew, and the version that the name showed then.
    truncated_on: Option<(Grounds, OpId)>,
    /// The last program to write to it was killed.
    is_cut_short: bool,
}

/// Why a program renames a file.
#[derive(Clone)]
pub enum Motive {
    /// To go on working with it there.
    Move,
    /// To get it out of the way of a save.
    Backup,
    /// It is the temporary file of a save, and was written like this.
    Save(Writing),
}

fn only(bytes: &Bytes) -> Contents {
    Rc::new(RefCell::new(vec![bytes.clone()]))
}

impl Run {
    fn key(&self, drive: &Drive, at: &Location) -> Option<(MachineId, FileId, NameKey)> {
        Some((self.machine.id, drive.file_id(at.folder)?, at.name.key()))
    }

    /// The file's program has died, or does not know where the file is.
    fn note_remains(&self, drive: &Drive, file: &OpenFile) {
        let mut record = self.world.record.borrow_mut();
        if let Some(last) = self.key(drive, &file.at).and_then(|it| record.last_saves.get_mut(&it))
        {
            last.remains.extend(self.drafts.borrow()[&file.draft].stages.iter().cloned());
        }
    }

    pub fn note_crash(&self) {
        let drive = self.drive.borrow();
        self.open_files.borrow().values().for_each(|file| self.note_remains(&drive, file));
        let record = &mut *self.world.record.borrow_mut();
        // An empty file is saved only at the release, which follows `close`.
        if self.machine.disk.borrow().drafts.values().any(Vec::is_empty) {
            let is_empty = |it: &&mut Save| {
                it.machine == self.machine.id && it.contents.borrow().iter().all(Vec::is_empty)
            };
            record
                .saves
                .iter_mut()
                .rfind(is_empty)
                .into_iter()
                .for_each(|it| it.is_scrapped = true);
        }
        let is_acknowledged = |last: &LastSave| record.saves[last.index].acknowledged.is_some();
        record.last_saves.retain(|key, last| key.0 != self.machine.id || is_acknowledged(last));
    }
}

impl Process {
    fn learn(&self, drive: &Drive, at: &Location, known: Knowledge) {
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
        let known = Knowledge { follows, ..known };
        if self.caller.program != previewer::PROGRAM {
            self.run.user.borrow_mut().set(drive, at, known.clone());
            let bytes = known.contents.iter().flat_map(|it| it.borrow().clone());
            self.world
                .record
                .borrow_mut()
                .familiar
                .extend(bytes.map(|it| (self.run.machine.id, it)));
        }
        self.memory.borrow_mut().set(drive, at, known);
    }

    pub fn note_read(&self, drive: &Drive, at: &Location, Shown { version, bytes, .. }: &Shown) {
        self.world.record.borrow_mut().meet(self.run.machine.id, bytes);
        let known = Knowledge {
            contents: Some(only(bytes)),
            version: Some(*version),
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
        self.run.user.borrow_mut().set(drive, at, known);
    }

    /// The content that the process has unlinked or made a backup of, as a save's first step.
    fn just_removed(&self, record: &Record, at: &Location) -> Option<Shown> {
        let (machine, name) = (self.run.machine.id, at.name.key());
        let removal = record.removals(machine, &name).last().filter(|it| {
            it.process == self.caller.process
                && it.folder == at.folder
                && it.to.as_ref().is_none_or(|to| *to != name && to.0.starts_with(&name.0))
                && self.world.now() - it.time < SLOWEST_REFILL
                && !record.has_clock_jumped(machine, it.at)
        })?;
        let bytes = removal.shown.first().filter(|it| !it.is_empty())?.clone();
        Some(Shown { version: removal.version?, bytes })
    }

    /// Renaming the file back then leaves both names as if nothing had happened.
    fn was_just_renamed(&self, from: &Location, to: &Location) -> bool {
        let record = self.world.record.borrow();
        record.removals(self.run.machine.id, &from.name.key()).last().is_some_and(|it| {
            it.folder == from.folder
                && it.to == Some(to.name.key())
                && it.name != to.name.key()
                && self.world.now() - it.time < SLOWEST_REFILL
        })
    }

    /// The process begins to replace `present`, the last save at a name.
    fn begin(&self, drive: &Drive, at: &Location, present: Option<&Shown>) -> Writing {
        let mut record = self.world.record.borrow_mut();
        present.iter().for_each(|it| record.meet(self.run.machine.id, &it.bytes));
        let own = self.memory.borrow().get(drive, at);
        let is_rerender = self.caller.program == renderer::PROGRAM
            && own.contents.is_none()
            && own.missed.is_none()
            && present.is_some_and(|it| record.rendered.contains(&it.bytes));
        let entitled = match is_rerender {
            true => present.map(|it| it.version).filter(|it| record.renders.contains(it)),
            false => own.version.filter(|_| own.missed.is_none()),
        };
        let user = Some(self.run.user.borrow().get(drive, at)).filter(|_| !is_rerender);
        let Knowledge { contents: users, missed, .. } = user.unwrap_or_default();
        let uncertain = [&self.memory, &self.run.user].map(|it| it.borrow().uncertain(drive, at));
        let users_miss = missed.filter(|at| !record.has_clock_jumped(self.run.machine.id, *at));
        self.run.user.borrow_mut().set(drive, at, Knowledge::default());
        let is_unread =
            |it: &&Shown| !record.familiar.contains(&(self.run.machine.id, it.bytes.clone()));
        // A second render is announced once for its folder.
        let is_rerendered = |it: &&Shown| {
            self.caller.program == renderer::PROGRAM && record.rendered.contains(&it.bytes)
        };
        let removed = self
            .just_removed(&record, at)
            .filter(|_| own.contents.is_none() && own.missed.is_none());
        let unread = present.or(removed.as_ref()).filter(is_unread).filter(|it| !is_rerendered(it));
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
        Writing {
            unread: unread.map(|it| it.version),
            name: at.name.key(),
            grounds: vec![Grounds { own, users, users_miss, carried, at: record.tick() }],
            extends: Vec::new(),
            is_partial: false,
            is_half_new: false,
            is_over_empty: present.is_some_and(|it| it.bytes.is_empty()),
            entitled,
            reservation: None,
        }
    }

    /// The hub may be asked for a lock file before the open returns.
    pub fn note_claim(&self, at: &Location) {
        let claim = Writing { is_partial: true, ..self.begin(&self.run.drive.borrow(), at, None) };
        let key = (self.run.machine.id, Bytes::new());
        self.world.record.borrow_mut().writings.entry(key).or_default().push(claim);
    }

    pub fn note_open(
        &self,
        drive: &Drive,
        at: &Location,
        present: Option<&Shown>,
        flags: OpenFlags,
        &Opened { node, draft, handle, .. }: &Opened,
    ) {
        let mut writing = self.begin(drive, at, present);
        if !flags.truncate {
            // It extends what is there, whatever it once read.
            let contents = present.map(|it| only(&it.bytes));
            writing.grounds[0].own = Knowledge { contents, ..Knowledge::default() };
            (writing.grounds[0].users, writing.grounds[0].users_miss) = (None, None);
            writing.grounds[0].carried.clear();
            (writing.entitled, writing.unread) = (present.map(|it| it.version), None);
        }
        let scopes = [at.folder, node].map(|node| drive.file_id(node));
        let held = drive.reservations().filter(|it| {
            it.holder.machine == self.run.machine.id && scopes.contains(&Some(it.scope))
        });
        writing.reservation = held.map(grant).max();
        let mut drafts = self.run.drafts.borrow_mut();
        let shared = drafts.entry(draft).or_default();
        shared.openers += 1;
        if flags.truncate {
            shared.truncated_on = present.map(|it| (writing.grounds[0].clone(), it.version));
        }
        drop(drafts);
        let record = self.world.record.borrow();
        let is_just_emptied = record
            .removals(self.run.machine.id, &at.name.key())
            .filter(|it| at.is(drive, &Location { folder: it.folder, ..at.clone() }))
            .last()
            .is_some_and(|it| it.version.is_some() && self.world.now() - it.time < PROMPT_REFILL);
        drop(record);
        writing.is_half_new = present.is_none();
        let is_replacing = flags.truncate && (present.is_some() || is_just_emptied);
        let file = OpenFile {
            node,
            draft,
            at: at.clone(),
            standing: Standing::InPlace,
            is_replacing,
            writing,
            synced: None,
        };
        self.run.open_files.borrow_mut().insert(handle, file);
        self.note_write(handle, false);
    }

    /// Returns the record of what the draft holds now.
    pub fn note_write(&self, handle: HandleId, is_complete: bool) -> Writing {
        let mut files = self.run.open_files.borrow_mut();
        let file = files.get_mut(&handle).expect("it is open");
        file.synced = None;
        self.note_stage(file, is_complete)
    }

    fn note_stage(&self, file: &OpenFile, is_complete: bool) -> Writing {
        let (machine, mut drafts) = (self.run.machine.id, self.run.drafts.borrow_mut());
        let bytes = self.run.machine.disk.borrow().drafts[&file.draft].clone();
        let draft = drafts.get_mut(&file.draft).expect("it was noted at the open");
        // It only adds to a later truncator's save, if it had the newest version and so could share.
        let truncator = draft.truncated_on.iter().filter(|(it, newest)| {
            it.at > file.writing.grounds[0].at && file.writing.entitled == Some(*newest)
        });
        let writing = Writing {
            grounds: file
                .writing
                .grounds
                .iter()
                .chain(truncator.map(|it| &it.0))
                .cloned()
                .collect(),
            extends: draft.stages.clone(),
            is_partial: !is_complete && file.is_replacing,
            is_half_new: !is_complete && file.writing.is_half_new,
            entitled: file.writing.entitled.filter(|_| draft.openers == 1),
            unread: file.writing.unread.filter(|_| draft.openers == 1),
            ..file.writing.clone()
        };
        if draft.stages.last() != Some(&bytes) {
            draft.stages.push(bytes.clone());
            draft.is_cut_short = false;
            draft.saves.iter().for_each(|save| save.borrow_mut().push(bytes.clone()));
        }
        let mut record = self.world.record.borrow_mut();
        record.meet(machine, &bytes);
        if self.caller.program == renderer::PROGRAM {
            record.rendered.insert(bytes.clone());
        }
        record.writings.entry((machine, bytes)).or_default().push(writing.clone());
        writing
    }

    /// Follows an `fsync` or a `close`. Returns the save's index.
    pub fn note_flush(&self, drive: &Drive, handle: HandleId, shown: Option<&Shown>) -> usize {
        self.note_stage(&self.run.open_files.borrow()[&handle], true);
        let (mut files, mut drafts) =
            (self.run.open_files.borrow_mut(), self.run.drafts.borrow_mut());
        let file = files.get_mut(&handle).expect("it is open");
        let draft = drafts.get_mut(&file.draft).expect("it was noted at the open");
        // A `close` with nothing written since the `fsync` is no second save.
        if let Some(save) = file.synced {
            return save;
        }
        file.synced = Some(self.world.record.borrow().saves.len());
        let contents = only(draft.stages.last().expect("so was its first stage"));
        draft.saves.push(contents.clone());
        let standing = if draft.is_cut_short { Standing::Nameless } else { file.standing };
        if standing == Standing::Renamed
            && let Some(key) = self.run.key(drive, &file.at)
        {
            // This save takes the place of its draft's last, under a version that is not known here.
            let record = &mut *self.world.record.borrow_mut();
            let is_of_draft = |last: &LastSave| {
                draft.saves.iter().any(|it| Rc::ptr_eq(it, &record.saves[last.index].contents))
            };
            if record.last_saves.get(&key).is_some_and(is_of_draft) {
                record.last_saves.remove(&key);
            }
        }
        let is_shared = draft.openers > 1;
        drop(drafts);
        if standing != Standing::InPlace {
            // What it knows is no longer certain, unless it wrote alone, and to no name at all.
            // A miss may have been only a step of this save.
            let has_missed = self.memory.borrow().get(drive, &file.at).missed.is_some();
            let was_renamed = file.writing.grounds.len() > 1;
            if file.standing != Standing::Nameless || was_renamed || is_shared || has_missed {
                self.memory.borrow_mut().doubt_all();
            }
            if standing == Standing::Renamed {
                self.memory.borrow_mut().add_uncertain(&file.at, &contents);
                self.run.user.borrow_mut().add_uncertain(&file.at, &contents);
            }
            self.run.note_remains(drive, file);
        }
        let shown = shown.filter(|_| standing == Standing::InPlace);
        self.note_save(drive, &file.at, contents, shown, standing)
    }

    fn note_save(
        &self,
        drive: &Drive,
        at: &Location,
        contents: Contents,
        shown: Option<&Shown>,
        standing: Standing,
    ) -> usize {
        if standing == Standing::InPlace {
            let known = Knowledge { contents: Some(contents.clone()), ..Knowledge::default() };
            self.learn(drive, at, known);
        }
        let mut record = self.world.record.borrow_mut();
        let (machine, index) = (self.run.machine.id, record.saves.len());
        let is_spoilt = standing == Standing::Nameless;
        let (acknowledged, is_scrapped) = (None, false);
        record.saves.push(Save {
            machine,
            at: at.clone(),
            contents,
            acknowledged,
            is_spoilt,
            is_scrapped,
        });
        let last = shown.map(|it| LastSave {
            index,
            name: at.name.clone(),
            version: it.version,
            remains: Vec::new(),
        });
        match (self.run.key(drive, at), last) {
            (Some(key), Some(last)) => _ = record.last_saves.insert(key, last),
            // The name cannot be looked up just now, so the version is not known.
            (Some(key), None) if standing == Standing::InPlace => {
                _ = record.last_saves.remove(&key)
            }
            _ => {}
        }
        index
    }

    pub fn note_answer(&self, save: usize) {
        let mut record = self.world.record.borrow_mut();
        record.saves[save].acknowledged = Some(record.tick());
        self.world.count("saves acknowledged");
    }

    pub fn note_close(&self, drive: &Drive, handle: HandleId, killed: bool) -> Standing {
        let file = self.run.open_files.borrow_mut().remove(&handle).expect("it is open");
        if killed {
            self.run.drafts.borrow_mut().entry(file.draft).or_default().is_cut_short = true;
            self.run.note_remains(drive, &file);
            self.run.user.borrow_mut().set(drive, &file.at, Knowledge::default());
        }
        file.standing
    }

    /// The file at a name, if any, has lost it. Returns the handles that had it open.
    fn note_loss(&self, drive: &Drive, at: &Location, node: Option<NodeId>) -> Vec<HandleId> {
        let mut record = self.world.record.borrow_mut();
        self.run.key(drive, at).and_then(|key| record.last_saves.remove(&key));
        self.run.user.borrow_mut().set(drive, at, Knowledge::default());
        let is_scrap = |it: &&mut Save| {
            it.machine == self.run.machine.id
                && (at.looks_temporary() || it.contents.borrow().iter().all(Vec::is_empty))
                && it.at.is(drive, at)
        };
        record.saves.iter_mut().filter(is_scrap).for_each(|it| it.is_scrapped = true);
        let mut files = self.run.open_files.borrow_mut();
        let files = files.iter_mut().filter(|(_, file)| {
            file.standing != Standing::Nameless
                && (Some(file.node) == node || file.at.is(drive, at))
        });
        let orphan = |(handle, file): (&HandleId, &mut OpenFile)| {
            file.standing = Standing::Nameless;
            *handle
        };
        files.map(orphan).collect()
    }

    /// Returns the removal's index.
    fn note_removal(
        &self,
        drive: &Drive,
        from: &Location,
        was: &Occupant,
        to: Option<&Location>,
    ) -> usize {
        let mut known = self.memory.borrow().get(drive, from);
        if let (Some(contents), Some(saved), None) = (&known.contents, &was.saved, known.missed)
            && !contents.borrow().contains(&saved.bytes)
        {
            known.removed_unread = Some(saved.bytes.clone());
            self.memory.borrow_mut().set(drive, from, known);
        }
        let (machine, mut record) = (self.run.machine.id, self.world.record.borrow_mut());
        let saved = was.saved.iter().map(|it| it.bytes.clone());
        let shown: Vec<_> = saved.chain(was.draft.clone()).collect();
        shown.iter().for_each(|bytes| record.meet(machine, bytes));
        record.vacated.extend(shown.first().map(|bytes| (from.path.clone(), bytes.clone())));
        let (version, time) = (was.saved.as_ref().map(|it| it.version), self.world.now());
        let (process, at) = (self.caller.process, record.tick());
        let (name, to) = (from.name.key(), to.map(|it| it.name.key()));
        record.removals.push(Removal {
            machine,
            folder: from.folder,
            process,
            at,
            name,
            shown,
            version,
            time,
            to,
            refilled: None,
        });
        record.removals.len() - 1
    }

    pub fn note_unlink(&self, drive: &Drive, at: &Location, was: &Occupant) -> usize {
        self.note_loss(drive, at, Some(was.node));
        // Whoever removes the very version that they know has nothing more to learn there.
        let known = self.memory.borrow().get(drive, at).contents;
        if known
            .zip(was.saved.as_ref())
            .is_some_and(|(known, it)| known.borrow().contains(&it.bytes))
        {
            self.note_miss(drive, at);
        }
        self.note_removal(drive, at, was, None)
    }

    /// Returns the removal's index, and the save's if it is one.
    pub fn note_rename(
        &self,
        drive: &Drive,
        (from, moved): (&Location, &Occupant),
        (to, replaced): (&Location, Option<&Occupant>),
        arrived: Option<&Shown>,
        motive: &Motive,
    ) -> (usize, Option<usize>) {
        let is_undoing = self.was_just_renamed(to, from);
        let removal = self.note_removal(drive, from, moved, Some(to));
        if let Some(saved) = moved.saved.as_ref().filter(|_| is_undoing) {
            let visit = (self.run.machine.id, from.name.key(), saved.bytes.clone());
            self.world.record.borrow_mut().renamed_back.insert(visit);
        }
        if is_undoing && self.memory.borrow().get(drive, from).contents.is_some() {
            self.note_miss(drive, from);
        }
        if from.is(drive, to) {
            let mut record = self.world.record.borrow_mut();
            let last = self.run.key(drive, to).and_then(|key| record.last_saves.get_mut(&key));
            last.into_iter().for_each(|it| it.name = to.name.clone());
            return (removal, None);
        }
        let mut writing = self.begin(drive, to, replaced.and_then(|it| it.saved.as_ref()));
        let known = self.memory.borrow().get(drive, from);
        match motive {
            Motive::Save(written) => writing.reservation = written.reservation,
            // The file that arrives may be newer than the one that was seen.
            Motive::Move => writing.entitled = None,
            Motive::Backup => {
                let Grounds { own, users, users_miss, .. } = &mut writing.grounds[0];
                (*own, *users, *users_miss) = Default::default();
                (writing.entitled, writing.unread) = (None, None);
            }
        }
        self.note_loss(drive, to, replaced.map(|it| it.node));
        for handle in self.note_loss(drive, from, Some(moved.node)) {
            let mut files = self.run.open_files.borrow_mut();
            let file = files.get_mut(&handle).expect("it is open");
            if file.node == moved.node {
                (file.at, file.standing) = (to.clone(), Standing::Renamed);
                (file.writing.name, file.writing.entitled) = (to.name.key(), None);
                file.writing.reservation = None;
                file.writing.grounds.extend(writing.grounds.iter().cloned());
                self.note_stage(file, false);
            }
        }
        let mut record = self.world.record.borrow_mut();
        for bytes in record.removals[removal].shown.clone() {
            record.writings.entry((self.run.machine.id, bytes)).or_default().push(writing.clone());
        }
        let earlier = record
            .removals(self.run.machine.id, &to.name.key())
            .flat_map(|it| it.shown.clone())
            .collect();
        let is_of_another = !is_undoing
            && known.missed.is_some()
            && record.was_renamed_back(self.run.machine.id, &from.name.key(), &known)
            && known.contents.iter().zip(&moved.saved).all(|(a, b)| !a.borrow().contains(&b.bytes));
        drop(record);
        let travelling = match motive {
            // A new file that has never been saved is not the one that it read. Nor is one that
            // came after it had renamed its own file back.
            Motive::Move if moved.saved.is_some() && !is_of_another => {
                Knowledge { contents: known.contents, follows: earlier, ..Knowledge::default() }
            }
            _ => Knowledge::default(),
        };
        self.memory.borrow_mut().set(drive, to, travelling);
        if let Motive::Save(_) = motive {
            // It is finished with its scratch file, and has not looked there since.
            self.memory.borrow_mut().set(drive, from, Knowledge::default());
        }
        // The draft outlasts `close` by a moment, and matters only if someone has changed it since.
        let is_whole = |it: &&Shown| moved.draft.as_ref().is_none_or(|draft| *draft == it.bytes);
        let saved =
            moved.saved.as_ref().filter(|it| matches!(motive, Motive::Save(_)) && is_whole(it));
        let save =
            |it: &Shown| self.note_save(drive, to, only(&it.bytes), arrived, Standing::InPlace);
        (removal, saved.map(save))
    }
}
