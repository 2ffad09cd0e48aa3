//! What a rename says of its program, and what becomes of the bases at its two names.

use rushes_ledger::{Base, Name, OpId, Place, Purpose, Renumbering, Seen, Spot};

use super::bases::{Target, family};
use crate::state::bases::{Departure, Extent, Origin, Owner, Record, has_loaded};
use crate::{Basis, Caller, DraftId, Judge, Now, Shown};

impl Judge {
    /// `source` has come to another name, as a save on `basis` unless it has only moved.
    pub fn note_arrival(
        &mut self,
        now: Now,
        caller: &Caller,
        source: &Shown,
        arrived: &Seen,
        is_move: bool,
        basis: Basis,
    ) {
        let (Some(left), to, version) = (source.seen(), &arrived.at, arrived.version) else {
            return;
        };
        let is_backup = is_backup_place(to, &left.at);
        let known = self.left_by_backup(caller, &left, arrived);
        // Whoever found the name missing has not seen a colleague's file that moves there.
        let placed = if self.is_colleagues(source.file, version) { OpId::NONE } else { version };
        match is_move {
            true => self.note_placed(now, caller, to, Some(placed)),
            false => self.note_save(now, caller, arrived, basis.purpose),
        }
        // A backup is nobody's work, so another user's may replace it without a word.
        if is_backup {
            self.bases.update(&to.spot(), &[], |memory| memory.saved_by = None);
        }
        // Renaming a file is not writing it.
        if !is_move && !self.has_written(now, caller, &left) {
            self.bases.update(&to.spot(), &[], |memory| memory.joint_save = Some(version));
        }
        if basis.starts_afresh {
            self.start_afresh(now, caller, to);
        }
        if source.purpose != Purpose::Placeholder {
            self.carry_bases(now, caller, &left, arrived, is_backup);
        }
        self.note_backup_put_back(caller, &to.spot(), known);
        if source.has_content() {
            self.note_renamed_work(now, caller, source.file, &left, arrived);
            if is_move && !is_backup && placed != OpId::NONE {
                self.note_move_among_users(caller, &left, &to.spot());
            } else if !is_move && !is_backup {
                // Another user's file is still theirs, though it has become this one's save.
                let saver = self.bases.get(&left.at.spot(), &[]).saved_by;
                self.bases.update(&to.spot(), &[], |it| it.saved_by = saver.or(it.saved_by));
            }
        }
    }

    /// `source` has become a save at another name, and no newer version goes along.
    pub fn note_saved_elsewhere(&mut self, caller: &Caller, source: &Shown, left: &Seen) {
        self.bases.update(&left.at.spot(), &[], |it| it.finish_with(left.version));
        self.free_name_for_other_users(caller, source);
    }

    pub fn has_had_most(&self, now: Now, caller: &Caller, at: &Place) -> bool {
        self.knowledge(now, caller, at)
            .and_then(|it| it.record)
            .is_some_and(|it| it.extent == Extent::Most)
    }

    /// If `source` is the version that left `to`, a program that has loaded it since knows that name's file.
    pub fn bring_load_back(&mut self, now: Now, caller: &Caller, source: &Shown, to: &Place) {
        let (owner, version) = (Owner::Process(caller.process), source.version());
        let there = self.bases.get(&source.place.spot(), &[caller.process]);
        let load = there.of(owner, now).filter(|it| {
            has_loaded(owner, it.origin)
                && it.extent == Extent::Most
                && it.base.version() == version
                && there.behind_of(owner).is_none()
        });
        let left = match self.bases.get(&to.spot(), &[]).departure {
            Some(Departure::File { version: Some(left), .. }) => left,
            _ => return,
        };
        if let Some(load) = load.filter(|_| version == Some(left)) {
            self.bases.update(&to.spot(), &[caller.process], |memory| {
                memory.catch_up(owner);
                memory.set(Record { outlasts_file: true, ..load });
            });
        }
    }

    /// Current bases do not go along to a backup's name. These stayed, if the file is moving back from one.
    fn left_by_backup(&self, caller: &Caller, left: &Seen, back: &Seen) -> Vec<Record> {
        if !is_backup_place(&left.at, &back.at) {
            return Vec::new();
        }
        let mut records = self.bases.get(&back.at.spot(), &family(caller)).records;
        records.retain(|it| it.origin != Origin::Missing && it.base == Base::Edited(back.version));
        records
    }

    fn note_backup_put_back(&mut self, caller: &Caller, spot: &Spot, known: Vec<Record>) {
        for record in known {
            self.bases.update(spot, &family(caller), |memory| {
                let mut readers = memory.records.iter().filter(|it| it.origin == Origin::Reading);
                if readers.all(|it| it.owner != record.owner) {
                    let outlasts_file = has_loaded(record.owner, record.origin);
                    memory.set(Record { until_ns: None, outlasts_file, ..record });
                }
            });
        }
    }

    /// In `tool f new; mv new f` it is the tool that saves. If `mv` has no base of its own, the
    /// tool's counts before their user's, however little it has read.
    pub fn basis_of_writer(
        &self,
        now: Now,
        caller: &Caller,
        source: &Shown,
        to: &Place,
        target: Option<Target>,
    ) -> Option<Basis> {
        let version = target?.version;
        let known = self.knowledge(now, caller, to).filter(|it| it.behind.is_some())?;
        let [there, here] = [&source.place, to].map(|it| self.bases.get(&it.spot(), &[]));
        let has_made_source = |it: &Record| {
            let read = here.of(it.owner, now).filter(|it| it.origin == Origin::Reading);
            (it.origin, it.uid) == (Origin::Saving, Some(caller.uid))
                && it.base.version() == source.version()
                && there.joint_save != source.version()
                && read.is_some_and(|it| it.base == Base::Edited(version) && !it.is_preview)
                && here.behind_of(it.owner).is_none()
        };
        (known.owner == Owner::User(caller.uid) && there.records.iter().any(has_made_source))
            .then(|| Base::Doubted(version).into())
    }

    /// The draft that a rename is meant for, if the file's last save is only what that began on: an
    /// empty file, as `mkstemp` leaves, a scratch file's old content, or a checkpoint. That must not
    /// replace another.
    pub fn unfinished_draft(
        &self,
        caller: &Caller,
        source: &Shown,
        replaces: bool,
    ) -> Option<DraftId> {
        let [id] = self.drafts().ids_of(source.node)[..] else { return None };
        let crate::Draft { live, is_growing, .. } = &self.drafts().all[&id];
        let mut handles = live.handles.iter().map(|it| &self.drafts().handles[it]);
        let is_filling = handles.any(|it| match source.has_content() {
            true if *is_growing => replaces && it.unsaved.change > it.unsaved.synced,
            // One that has been crossed began before another replacement, which may be the last save.
            true => replaces && it.unsaved.is_replacing && it.aside.is_none(),
            false if it.unsaved.is_written => true,
            false => replaces && (it.is_filling || it.is_open_in(&family(caller))),
        });
        let is_current = source.saved.is_some() && live.grown_from == source.version();
        (is_filling && is_current && !source.is_local && live.tickets == 0).then_some(id)
    }

    /// Whether the process itself has read or saved the file, as `mv` and a file manager have not.
    pub fn has_had(&self, now: Now, caller: &Caller, at: &Place) -> bool {
        let memory = self.bases.get(&at.spot(), &[caller.process]);
        memory
            .of(Owner::Process(caller.process), now)
            .is_some_and(|it| it.origin != Origin::Missing && !it.is_preview)
    }

    /// Whether the process itself made that version, and has not read the file.
    pub fn has_written(&self, now: Now, caller: &Caller, file: &Seen) -> bool {
        let memory = self.bases.get(&file.at.spot(), &[caller.process]);
        let own = memory.of(Owner::Process(caller.process), now);
        own.is_some_and(|it| it.origin == Origin::Saving && it.base.version() == Some(file.version))
    }

    /// The caller has put a backup at `spot`, and may remove that whatever it had read there before.
    pub fn note_backup_made(&mut self, caller: &Caller, spot: &Spot) {
        let own = Owner::Process(caller.process);
        self.bases.update(spot, &[caller.process], |memory| {
            let read = |it: &&mut Record| it.owner == own && it.origin == Origin::Reading;
            memory.records.iter_mut().filter(read).for_each(|it| it.origin = Origin::Saving);
            memory.behind.iter_mut().for_each(|it| it.is_reader &= it.owner != own);
        });
    }

    /// The version that a program here last took from an empty name, while that is remembered.
    pub fn last_taken_from(&self, spot: &Spot) -> Option<OpId> {
        let mut queued = self.queued_at(spot).filter_map(|it| it.taken);
        match (queued.rfind(|it| it.at.spot() == *spot), self.bases.get(spot, &[]).departure) {
            (Some(taken), _) => Some(taken.version),
            (None, Some(Departure::File { version, .. })) => version,
            _ => None,
        }
    }

    /// Whether `source` is only given another number, and is no new version of what was at the
    /// empty name `to`. It may be a stale save if a version that the caller missed was just discarded there.
    pub fn is_renumbering(&self, now: Now, caller: &Caller, source: &Shown, to: &Place) -> bool {
        let is_unsaved =
            || source.saved.is_none() || self.unfinished_draft(caller, source, false).is_some();
        if !differ_in_numbers(&source.place, to) || is_unsaved() {
            return false;
        }
        let is_colleagues = |it| self.is_colleagues_work(&source.place.spot(), source.file, it);
        let discarded = self.emptier_of(&to.spot()).filter(|it| !it.has_kept_file);
        let is_stale =
            discarded.zip(self.knowledge(now, caller, to)).is_some_and(|(last, known)| {
                let had = known.record.filter(|it| it.origin != Origin::Missing && !it.is_preview);
                known.behind.is_some() || had.is_some_and(|it| it.base.version() != last.had[0])
            });
        !is_stale || source.version().is_some_and(is_colleagues)
    }

    /// What the hub must check of such a move, as only it knows what `to` last held.
    pub fn renumbering(
        &self,
        now: Now,
        caller: &Caller,
        source: &Shown,
        to: &Place,
    ) -> Option<Renumbering> {
        let has_kept_file = self.emptier_of(&to.spot())?.has_kept_file;
        let (known, version) = (self.knowledge(now, caller, to)?, source.version()?);
        let had = known.record.filter(|it| it.origin != Origin::Missing && !it.is_preview);
        let base = known.behind.map(|it| it.knew).or(had.and_then(|it| it.base.version()))?;
        // A person who gives each file a lasting name is sorting them.
        let is_sorting = has_kept_file && matches!(known.owner, Owner::User(_));
        let is_own = source.has_content()
            && !self.is_colleagues_work(&source.place.spot(), source.file, version);
        (is_own && !is_sorting && base != version).then_some(Renumbering { base, has_kept_file })
    }

    /// Whether renaming `from` onto `to` finishes a save, as opposed to moving a file of its own.
    pub fn is_scratch_for(&self, from: &Name, to: &Name) -> bool {
        extends(from, to) || (self.settings().is_temporary(from) && !extends(to, from))
    }
}

pub fn is_backup_place(place: &Place, of: &Place) -> bool {
    place.folder == of.folder && place.name.is_backup_of(&of.name)
}

/// Whether two names of one folder differ only in their numbers.
pub fn differ_in_numbers(from: &Place, to: &Place) -> bool {
    let [old, new] = [from, to].map(|it| {
        let runs = it.name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
        runs.map(|run| Some(run).filter(|it| !it[0].is_ascii_digit()))
    });
    from.folder == to.folder && old.eq(new) && !is_backup_place(to, from)
}

pub fn extends(long: &Name, short: &Name) -> bool {
    let (long, short) = (long.as_bytes(), short.as_bytes());
    long.len() > short.len() && long.windows(short.len()).any(|part| part == short)
}

/// For links and lock files, which nobody reads in order to replace them.
pub fn unread_basis(target: Option<Target>) -> Basis {
    target.map_or(Base::Nothing, |it| Base::Unread(it.version)).into()
}
