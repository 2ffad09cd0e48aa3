//! The guard: nobody replaces a colleague's version of a file that they knew, without having loaded it.
//!
//! An owner falls behind in [`Judge::fall_behind`], and catches up by a load (see `loading`). The
//! bases may say what they like meanwhile: [`Judge::guarded`] has the last word on every save, and
//! can turn a commit into a conflict or a notice, never the reverse.

use std::collections::BTreeSet;

use rushes_ledger::{Base, Content, Entry, FileId, OpId, Place, Purpose, Seen, Spot};

use super::bases::{Target, family};
use super::proof::Fate;
use super::renaming::unread_basis;
use crate::state::bases::{Departure, Extent, Memory, News, Origin, Owner, Record, has_loaded};
use crate::state::behind::{Behind, Guarded};
use crate::state::drafts::{Basis, Draft, Unread};
use crate::state::party::Party;
use crate::{Caller, DraftId, HandleId, Judge, Missed, Now, Reach, Shown, spot_of};

/// What is known at a path by the first of a caller's owners that knows anything there.
pub(crate) struct Knowledge {
    pub owner: Owner,
    pub record: Option<Record>,
    pub behind: Option<Behind>,
    /// An ancestor has read the file. Or its user has, and it has neither read nor saved there.
    is_for_reader: bool,
    /// The folder that it was learnt in, if another has taken its path.
    replaced: Option<FileId>,
}

impl Judge {
    /// The mirror has just learnt what `file` holds, or who contests that.
    pub fn fall_behind(&mut self, file: FileId) {
        let Some(entry) = self.entry(file).filter(|it| !it.is_folder()) else { return };
        let (spot, version) = (entry.place().spot(), entry.made_by);
        let memory = self.bases.get(&spot, &[]);
        if memory.records.is_empty() && memory.behind.is_empty() && !memory.has_spilled {
            return;
        }
        let is_missed = self.is_left_out(entry);
        let missed = (entry.author.machine != self.machine()).then(|| Missed::of(entry));
        let missed_render = entry.purpose == Purpose::Render;
        let missed_link = matches!(entry.content, Content::Symlink(_));
        let missed_empty = entry.content == Content::Empty;
        // A side that only repeats the version, as a rename away and back does, is no load of it.
        let sides = entry.sides.iter().filter(|it| it.content.as_ref() != Some(&entry.content));
        let sides = Vec::from_iter(sides.map(|side| side.op));
        let rivals = Vec::from_iter(entry.sides.iter().map(|side| side.op));
        let is_refilled = is_missed && self.last_queued_at(&spot).is_none();
        let is_shown = self.shown_at(&spot).and_then(|it| it.version()) == Some(version);
        self.bases.update(&spot, &[], |memory| {
            // No edit follows a rename once a colleague has filled the name again.
            if is_refilled
                && let Some(Departure::File { version: Some(left), .. }) = memory.departure
            {
                memory.finish_with(left);
            }
            memory.tell(
                News { version, is_missed, is_shown, missed_render, missed_link, missed_empty },
                &sides,
                &rivals,
            );
            memory.missed = missed.or(memory.missed);
            if is_missed {
                (memory.informed, memory.saved_by) = (Vec::new(), None);
            }
        });
    }

    /// `version` has just been queued. If it leaves out a colleague's, those who now know the name by
    /// it are behind already, and not only once the hub has answered.
    pub fn fall_behind_by_saving(&mut self, spot: &Spot, version: OpId) {
        let entry = self.file_at(spot).and_then(|file| self.entry(file));
        if entry.is_some_and(|it| self.is_left_out(it)) {
            self.bases.update(spot, &[], |memory| {
                let savers = memory.records.iter().filter(|it| it.origin != Origin::Missing);
                let savers = savers.map(Behind::of).filter(|it| it.knew == version);
                Vec::from_iter(savers).into_iter().for_each(|it| memory.put_behind(it));
            });
        }
    }

    /// Whether it has a colleague's content, on which nothing here is built.
    fn is_left_out(&self, entry: &Entry) -> bool {
        entry.author.machine != self.machine()
            && entry.content.size() > 0
            && !self.is_built_on_here(entry)
    }

    /// A file of this workstation's has moved to the free name `to`. The users of one workstation, as
    /// behind an SMB gateway, are each other's colleagues.
    pub(crate) fn note_move_among_users(&mut self, mover: &Caller, left: &Seen, to: &Spot) {
        let saver = self.bases.get(&left.at.spot(), &[]).saved_by.unwrap_or(Party::of(mover));
        self.bases.update(to, &family(mover), |memory| {
            memory.leave_others_behind(saver, mover, Some(left.version));
            memory.saved_by = Some(saver);
        });
    }

    /// Whether work that has yet to be decided goes on from the hub's version.
    fn is_built_on_here(&self, entry: &Entry) -> bool {
        let (spot, version) = (entry.place().spot(), Some(entry.made_by));
        let mut ops = self.queued_at(&spot);
        let mut marked = self.drafts().at(&spot).filter(|(_, draft)| draft.mark.is_some());
        marked.any(|(_, draft)| draft.basis.base.version() == version)
            || ops.any(|op| {
                op.taken.is_some_and(|it| it.at.spot() == spot && Some(it.version) == version)
                    || (op.is_shown && op.base.is_some_and(|it| it.version() == version))
            })
    }

    /// Whether `version` is a save made here that can only become a side, as will any built on it.
    fn is_outdated_save(&self, by: Party, spot: &Spot, version: OpId, knew: OpId) -> bool {
        let marked = self
            .drafts()
            .at(spot)
            .filter_map(|(_, draft)| Some((draft.mark.as_ref()?.saved.version, draft.basis.base)));
        let ops = || self.queued_at(spot).rev();
        let queued = ops().filter_map(|op| Some((op.id, op.base?)));
        let entry = self.file_at(spot).and_then(|file| self.entry(file));
        let (current, mut built_on) = (entry.map(|it| it.made_by), version);
        // Another user's save at an empty name can commit on the very version that the caller knew.
        let (others, mut is_anothers) = (self.bases.get(spot, &[]).records, false);
        let others = || others.iter().filter(|it| it.is_apart_from(by));
        for (save, base) in marked.chain(queued) {
            if save == built_on && Some(save) != current {
                is_anothers |=
                    entry.is_none() && others().any(|it| it.base.version() == Some(save));
                built_on = base.version().unwrap_or(OpId::NONE);
            }
        }
        let is_moving_in = ops().any(|op| {
            op.moves_to.is_some_and(|to| to.spot() == *spot)
                && op.taken.is_some_and(|from| from.version == built_on)
        });
        // A resolve can bring a colleague's version back, and a save on that would then commit.
        let is_made_here = |entry: &Entry| {
            built_on != version
                || entry
                    .sides
                    .iter()
                    .any(|it| it.op == version && it.author.machine == self.machine())
        };
        let leaves_out_current =
            entry.is_some_and(|it| is_made_here(it) && !self.is_built_on_here(it));
        Some(built_on) != current
            && !is_moving_in
            && !is_anothers
            && (built_on == knew || leaves_out_current)
    }

    /// Whether a save on `version` carries on a side of this workstation's, open or still to come.
    pub(crate) fn is_own_side(&self, by: Party, spot: &Spot, version: OpId, knew: OpId) -> bool {
        let entry = self.file_at(spot).and_then(|file| self.entry(file));
        let mut sides = entry.iter().flat_map(|it| &it.sides);
        let is_marked = |it: &Draft| it.mark.as_ref().is_some_and(|it| it.saved.version == version);
        let is_undecided = self.queued_proof(version).is_some()
            || self.drafts().at(spot).any(|(_, draft)| is_marked(draft));
        sides.any(|it| it.op == version && it.author.machine == self.machine())
            || (is_undecided && self.is_outdated_save(by, spot, version, knew))
    }

    pub(crate) fn knowledge(&self, now: Now, caller: &Caller, place: &Place) -> Option<Knowledge> {
        let (formers, family) = (self.formers_of(place), family(caller));
        let memory_in = |folder| self.bases.get(&spot_of(folder, &place.name), &family);
        let earlier = formers.iter().map(|it| it.narrow(memory_in(it.folder)));
        let memories = Vec::from_iter([memory_in(place.folder)].into_iter().chain(earlier));
        self.deciders(caller).find_map(|owner| {
            memories.iter().enumerate().find_map(|(at, memory)| {
                let record = memory.of(owner, now);
                let mut behind = memory.behind_of(owner);
                // Every creation begins with a miss, which must not hide what its user has missed.
                let is_known =
                    record.is_some_and(|it| it.origin != Origin::Missing) || behind.is_some();
                if let (Some(behind), Some(former)) = (&mut behind, at.checked_sub(1)) {
                    behind.is_removed_here |= self.took_along(formers[former], &place.name);
                    if behind.missed_user || memory.is_saved_by_another(caller) {
                        behind.knew = OpId::NONE;
                    }
                }
                let replaced =
                    (at > 0).then(|| self.replaced_folder(&formers, &place.name)).flatten();
                let has_read = |it| memory.of(it, now).is_some_and(|it| it.has_read());
                let has_no_base = record.is_none_or(|it| it.origin == Origin::Missing);
                let is_for_reader = self.deciders(caller).any(|it| {
                    has_read(it)
                        && self.speaks_for(it, caller, memory)
                        && (has_no_base || matches!(it, Owner::Process(_)))
                });
                (is_known && self.speaks_for(owner, caller, memory)).then_some(Knowledge {
                    owner,
                    record,
                    behind,
                    is_for_reader,
                    replaced,
                })
            })
        })
    }

    /// What `basis` must become for a change of that `reach` to `target`, or at an empty name.
    pub(crate) fn guarded(
        &mut self,
        now: Now,
        caller: &Caller,
        place: &Place,
        target: Option<Target>,
        reach: Reach,
        basis: Basis,
    ) -> Basis {
        let Some(known) = self.knowledge(now, caller, place) else { return basis };
        let target = target.filter(|it| it.purpose != Purpose::Placeholder);
        // After an exempt save over what the name shows, nothing is left of what was missed.
        let shown = self.shown_at(&place.spot()).filter(|it| it.purpose != Purpose::Placeholder);
        let leaves_nothing = reach == Reach::Whole
            && shown.and_then(|it| it.version()) == target.map(|it| it.version);
        if let Some(target) = target
            && (self.is_turn_under_lock(caller, &known, target)
                || self.is_over_link(&known, target)
                || (reach == Reach::Whole && self.is_over_leftover(&known, place)))
        {
            let is_known = basis.base.version() == Some(target.version);
            let base = if is_known { basis.base } else { Base::Unread(target.version) };
            // The caller stays behind until its turn is saved.
            let starts_afresh = known.has_missed_colleague() && leaves_nothing;
            let basis = Basis { base, replaced: None, starts_afresh, ..basis };
            return known.told(Some(target), reach, basis);
        }
        let Some(behind) = known.behind else {
            return match target {
                Some(_) => known.told(target, reach, basis),
                None => self.told_of_refill(now, caller, &known, place, basis),
            };
        };
        if target.is_some_and(|it| it.version == behind.knew) {
            self.bases.update(&place.spot(), &family(caller), |memory| {
                memory.behind.retain(|it| !leaves_nothing || it.knew != behind.knew);
            });
            return known.told(target, reach, basis);
        }
        let is_render = basis.purpose == Purpose::Render;
        let is_exempt = match target {
            Some(it) => is_render && it.purpose == Purpose::Render,
            None => {
                let is_fresh_start = !behind.is_removed_here && basis.knows_no_file();
                // Anyone may break a lock, and take it.
                let is_lock = self.has_missed_lock(&behind, place);
                is_fresh_start || behind.is_local || is_lock || (is_render && behind.missed_render)
            }
        };
        if is_exempt {
            if leaves_nothing {
                self.start_afresh(now, caller, place);
            }
            return basis;
        }
        let Some(Target { version, .. }) = target else {
            if matches!(known.owner, Owner::User(_)) && behind.missed_link {
                let link = self.last_taken_from(&place.spot());
                self.start_afresh(now, caller, place);
                let base = link.map_or(Base::Nothing, Base::RefilledUnread);
                return Basis { base, replaced: None, ..basis };
            }
            // Long after a person has renamed a file, a new one at its name takes nothing away.
            if let (Owner::User(_), None, None, Some(moved)) =
                (known.owner, known.record, known.replaced, behind.moved)
            {
                self.start_afresh(now, caller, place);
                return Basis { base: Base::RefilledUnread(moved), replaced: None, ..basis };
            }
            // The hub may know nothing of this name, if what brought the base here was never sent.
            let inherited = || self.bases.get(&place.spot(), &[]).inherited.map(|it| it.0);
            let replaced = known.replaced.or(basis.replaced).or_else(inherited);
            return Basis { base: Base::Refilled(behind.base()), replaced, ..basis };
        };
        let (spot, knew) = (place.spot(), behind.base());
        let (is_safe, base) = match basis.base.version() {
            Some(base) if base == version => {
                // The hub may yet come back to what it knew, and a queued save has moved on from that.
                let has_moved_on = self.queued_proof(base).is_some();
                let is_side = self.is_outdated_save(Party::of(caller), &spot, base, knew);
                (is_side, if has_moved_on { OpId::NONE } else { knew })
            }
            // The hub may have that version, or come back to it, whatever the name shows now.
            Some(base) => (
                base == knew
                    || behind.is_local
                    || self.is_own_side(Party::of(caller), &spot, base, knew),
                OpId::NONE,
            ),
            None => return basis,
        };
        if is_safe {
            basis
        } else if reach == Reach::Part && behind.has_peeked {
            known.told(target, reach, basis)
        } else {
            Basis { base: Base::Edited(base), replaced: known.replaced, ..basis }
        }
    }

    /// A peek at the version that was taken from the path, or another program's load of it, counts
    /// for no more than never reading it.
    fn told_of_refill(
        &self,
        now: Now,
        caller: &Caller,
        known: &Knowledge,
        place: &Place,
        basis: Basis,
    ) -> Basis {
        let spot = spot_of(known.replaced.unwrap_or(place.folder), &place.name);
        match self.doubted_base(now, caller, &spot, basis.base) {
            Some(it) => Basis { base: Base::RefilledUnread(it), replaced: known.replaced, ..basis },
            None => basis,
        }
    }

    /// The version that a save on `base` takes the place of, if that was at `spot` and its program may
    /// not know it.
    pub(crate) fn doubted_base(
        &self,
        now: Now,
        by: &Caller,
        spot: &Spot,
        base: Base,
    ) -> Option<OpId> {
        let memory = self.bases.get(spot, &family(by));
        let deciders = self.deciders(by).filter(|it| self.speaks_for(*it, by, &memory));
        let mut records = deciders.filter_map(|it| memory.of(it, now));
        let record = records.find(|it| it.origin != Origin::Missing)?;
        let version = record.base.version()?;
        let is_refill = match base {
            Base::Nothing => {
                memory.departure.is_some_and(|it| it.base(now) == Base::RefilledUnread(version))
            }
            base => base == Base::Refilled(version),
        };
        // It may still hold the other, however long ago it deleted this one.
        let may_be_outdated = record.held_another
            && base == Base::Nothing
            && matches!(memory.departure, Some(Departure::File { version: Some(it), .. }) if it == version);
        (may_be_outdated || (is_refill && (record.extent != Extent::Most || record.has_caught_up)))
            .then_some(version)
    }

    /// The version that was known, if a deletion takes one that was missed; and whether it is judged
    /// by that, as the program itself had loaded it. Otherwise the colleague is only told.
    pub fn guard_deletion(&self, now: Now, caller: &Caller, seen: &Seen) -> (Option<OpId>, bool) {
        let Some(Knowledge { owner, record, behind, replaced, .. }) =
            self.knowledge(now, caller, &seen.at)
        else {
            return (None, false);
        };
        if record.is_some_and(|it| it.has_copied == Some(seen.version)) {
            return (None, false);
        }
        // It falls behind a colleague's file that is being moved here only once the hub has that.
        // And one that was renamed over this file is a version of this workstation's.
        let spot = seen.at.spot();
        let is_arriving = self.shown_at(&spot).is_some_and(|it| {
            replaced.is_none() && self.is_colleagues_work(&spot, it.file, seen.version)
        });
        let loaded = record.filter(|it| {
            is_arriving
                && has_loaded(it.owner, it.origin)
                && it.base.version() != Some(seen.version)
        });
        let Some(behind) = behind.or(loaded.as_ref().map(Behind::of)) else {
            // The user has moved it here, or its folder, and has had only a peek.
            let is_unloaded = record.is_some_and(|it| it.had_read.is_some());
            if is_unloaded && is_arriving {
                return (Some(OpId::NONE), false);
            }
            // What it knew in a former folder, or of another version, hides nothing that was missed.
            let is_other = replaced.is_some()
                || record.is_some_and(|it| it.base.version() != Some(seen.version));
            let users = self.bases.get(&spot, &[]).behind_of(Owner::User(caller.uid));
            let missed = users.filter(|it| (is_other || is_unloaded) && it.base() != seen.version);
            return (missed.map(|it| it.base()), false);
        };
        let is_lock = self.has_missed_lock(&behind, &seen.at);
        let is_missed = behind.base() != seen.version
            && (!behind.is_local || is_arriving)
            && (behind.is_reader || !is_lock);
        let has_loaded = behind.is_reader
            && behind.had_read == Extent::Most
            && owner == Owner::Process(caller.process)
            && record.is_none_or(|it| !it.is_preview);
        (is_missed.then_some(behind.base()), is_missed && has_loaded && !is_lock)
    }

    /// A rename has taken `draft` away, and deleted the version that it was to replace. That is judged
    /// by the renamer or by one of the draft's writers, whichever has missed most.
    pub fn guard_writers_deletion(
        &self,
        now: Now,
        draft: DraftId,
        seen: &Seen,
        renamers: (Option<OpId>, bool),
    ) -> (Option<OpId>, bool) {
        let writers = self.drafts().all[&draft].live.authors.iter();
        let judged = writers.map(|it| self.guard_deletion(now, it, seen)).chain([renamers]);
        judged.max_by_key(|(base, is_outdated)| (*is_outdated, base.is_some())).unwrap_or(renamers)
    }

    /// `left` is being taken from its name. A draft that it hid, and whose writers had found no file
    /// there, must still conflict as it would have with `left`.
    pub(crate) fn guard_hidden_drafts(&mut self, now: Now, left: &Shown) {
        for id in self.drafts().ids_at(&left.place.spot()) {
            let draft = &self.drafts().all[&id];
            if draft.node == left.node || draft.basis.base != Base::Nothing {
                continue;
            }
            let is_render = draft.basis.purpose == Purpose::Render;
            let writers = draft.live.authors.iter();
            let mut missed = writers.filter_map(|it| self.knowledge(now, it, &left.place)?.behind);
            if missed.any(|it| !(it.is_local || (is_render && it.missed_render))) {
                self.drafts_mut().relink(id, |it| it.basis.base = Base::Refilled(OpId::NONE));
            }
        }
    }

    /// A file with content may only be named like a lock, as `Cargo.lock` is. Real locks may hold
    /// their holder's name, so one that has only ever written there is not held to that.
    fn has_missed_lock(&self, behind: &Behind, place: &Place) -> bool {
        (behind.missed_empty || behind.missed_link || !behind.is_reader)
            && self.settings().is_lock(&place.name)
    }

    /// Nobody reads a lock in order to replace it. But whoever has read a file at such a name is held
    /// to that.
    pub fn lock_file_basis(
        &mut self,
        now: Now,
        caller: &Caller,
        place: &Place,
        target: Option<Target>,
    ) -> Basis {
        let known = self.knowledge(now, caller, place).filter(Knowledge::is_reader);
        match known.and_then(|it| it.behind) {
            Some(_) => self.guarded(now, caller, place, target, Reach::Whole, unread_basis(target)),
            None => {
                self.start_afresh(now, caller, place);
                unread_basis(target)
            }
        }
    }

    /// Writers that take turns under an exclusive lock, and never read the file, build on nothing.
    fn is_turn_under_lock(&self, caller: &Caller, known: &Knowledge, target: Target) -> bool {
        self.is_locked_by(target.file, &family(caller))
            && (!known.is_reader() || known.record.is_some_and(|it| it.has_only_opened))
            && !known.is_for_reader
            && known.behind.is_none_or(|it| it.is_local || !it.is_copied)
    }

    /// Nobody can load a link, so a program with no base of its own replaces a colleague's unread.
    fn is_over_link(&self, known: &Knowledge, target: Target) -> bool {
        let entry = self.entry(target.file);
        matches!(known.owner, Owner::User(_))
            && (self.is_colleagues(target.file, target.version)
                || known.behind.is_some_and(|it| it.missed_link))
            && entry.is_some_and(|it| {
                it.made_by == target.version && matches!(it.content, Content::Symlink(_))
            })
    }

    /// A save of the draft is being queued. If it buries what its writers had missed, that is over.
    pub fn finish_turn(&mut self, id: DraftId) {
        let draft = &self.drafts().all[&id];
        if draft.basis.starts_afresh {
            let (spot, savers, own) = (draft.place.spot(), draft.live.saved_by.clone(), draft.uid);
            self.bases.update(&spot, &savers, |memory| {
                memory.behind.retain(|it| match it.owner {
                    Owner::User(uid) => uid != own,
                    Owner::Process(process) => it.is_reader || !savers.contains(&process),
                });
            });
        }
    }

    /// The caller has just been granted an exclusive lock, perhaps on a file that it emptied first.
    pub fn note_locked(&mut self, now: Now, locked: &Shown) {
        let Some(target) = Target::of(locked) else { return };
        for id in self.drafts().ids_of(locked.node) {
            let draft = &self.drafts().all[&id];
            let handles = draft.live.handles.iter().map(|it| &self.drafts().handles[it].opener);
            let writers = Vec::from_iter(handles.chain(&draft.live.authors).cloned());
            let is_blind = |it: &Caller| {
                let known = self.knowledge(now, it, &locked.place);
                known.is_none_or(|known| self.is_turn_under_lock(it, &known, target))
            };
            if draft.live.grown_from == Some(target.version)
                && draft.basis.base.version() != Some(target.version)
                && draft.mark.is_none()
                // Its base is then the renamer's, which may have read the file.
                && !draft.live.was_renamed
                && writers.iter().all(is_blind)
            {
                let replacers = writers.iter().filter(|_| self.drafts().is_being_replaced(id));
                let mut known = replacers.filter_map(|it| self.knowledge(now, it, &locked.place));
                let starts_afresh = known.any(|it| it.has_missed_colleague());
                let basis = Basis { starts_afresh, ..Base::Unread(target.version).into() };
                self.drafts_mut().relink(id, |it| it.basis = basis);
            }
        }
    }

    /// What the caller had missed at that name is not what it is about to replace.
    pub(crate) fn start_afresh(&mut self, now: Now, caller: &Caller, place: &Place) {
        self.follow_filled_path(now, place);
        let owners = self.deciders(caller);
        self.bases.update(&place.spot(), &family(caller), |memory| {
            owners.for_each(|owner| _ = memory.catch_up(owner));
        });
    }

    /// Call it before telling of a change that reaches further than the handle's flags imply: a
    /// write at an offset by an appender, or the one by which most of the file has been replaced unread.
    pub fn guard_change(&mut self, now: Now, id: HandleId, reach: Reach) {
        self.note_reach(id, reach);
        let Some(handle) =
            self.drafts_mut().handles.get_mut(&id).filter(|it| it.guarded.reach < reach)
        else {
            return;
        };
        handle.guarded.reach = reach;
        let draft = handle.draft;
        let (opener, Guarded { opened, appends, .. }, unread) =
            (handle.opener.clone(), handle.guarded, handle.unread);
        let draft = &self.drafts().all[&draft];
        if draft.is_local {
            return;
        }
        let (place, file, node) = (draft.place.clone(), draft.file, draft.node);
        let colleagues = draft.live.colleagues.filter(|it| opened == Some(*it));
        let has_anothers_base = draft.basis.base.version() != draft.live.grown_from
            && draft.live.authors.iter().any(|it| it.process != opener.process);
        let Some(version) = draft.live.grown_from else {
            // Replacing another program's unsaved new file is making one.
            // If that is a refill, the version that it may replace can yet come back.
            let is_anothers_refill = matches!(draft.basis.base, Base::RefilledUnread(_))
                && draft.live.authors.iter().any(|it| it.process != opener.process);
            let basis = (reach == Reach::Whole).then(|| self.basis(now, &opener, &place, None));
            let differs = |it: &Basis| {
                !it.knows_no_file() || (is_anothers_refill && it.base == Base::Nothing)
            };
            if let Some(basis) = basis.filter(differs) {
                self.set_unread(id, Unread { basis, current: None });
            }
            return;
        };
        let shown = self.shown_as(node).filter(|it| it.version() == Some(version));
        let purpose = shown.as_ref().map_or(Purpose::Edit, |it| it.purpose);
        let target = Some(Target { file, version, purpose });
        // It was outdated at its open, but has since been given the lock, and builds on nothing.
        let is_late_turn = unread.is_some_and(|it| it.current.is_none())
            && (self.knowledge(now, &opener, &place).zip(target))
                .is_some_and(|(known, target)| self.is_turn_under_lock(&opener, &known, target));
        let basis = if (opened == Some(version) || is_late_turn) && shown.is_some() {
            self.basis_for(now, &opener, &place, target, reach)
        } else if shown.is_none()
            && let Some(Unread { basis, .. }) = unread.filter(|it| it.basis.base.is_unread())
            && (self.knowledge(now, &opener, &place).and_then(|it| it.record)).is_some_and(|it| {
                it.origin == Origin::Reading && it.base.version() != Some(version)
            })
        {
            // It has come to know the name by another version, and the hub may yet return to this one.
            Basis { base: Base::Edited(OpId::NONE), ..basis }
        } else if opened == Some(version) && appends {
            // Nothing was asked at the open, and the hub may yet be left with that version.
            let basis = self.basis_for(now, &opener, &place, target, reach);
            let is_known = basis.base.version() == Some(version);
            Basis { base: if is_known { basis.base } else { Base::Edited(OpId::NONE) }, ..basis }
        } else if appends
            && reach == Reach::Whole
            && self.shown_at(&place.spot()).is_none_or(|it| it.node != node)
            && colleagues.is_some_and(|it| !self.has_loaded(&opener, it, Fate::Replaced))
        {
            // The file has left the name, and a fresh start there forgets who had missed its version.
            Base::Edited(OpId::NONE).into()
        } else {
            // Another save has come since the open, so what was known then is all that can be asked.
            let present = Basis::from(Base::Edited(version));
            let purpose = unread.map_or(Purpose::Edit, |it| it.basis.purpose);
            let basis = Basis { purpose, ..present };
            let guarded = self.guarded(now, &opener, &place, target, reach, basis);
            if guarded.base.version() == Some(version) && !guarded.starts_afresh {
                // The base from its open may be a version that it has only peeked at.
                let behind = self.knowledge(now, &opener, &place).and_then(|it| it.behind);
                let is_unloaded = |base| behind.is_some_and(|it| !it.is_local && it.base() != base);
                let other = unread.and_then(|it| it.basis.base.version());
                if reach < Reach::Whole {
                    return;
                } else if other.is_some_and(|it| it != version && is_unloaded(it)) {
                    Basis { base: Base::Edited(OpId::NONE), ..guarded }
                } else if unread.is_none() && has_anothers_base {
                    guarded
                } else {
                    return;
                }
            } else {
                guarded
            }
        };
        let is_current = basis.base.version() == Some(version)
            || (purpose == Purpose::Placeholder && basis.knows_no_file());
        self.set_unread(id, Unread { basis, current: is_current.then_some(version) });
    }

    fn set_unread(&mut self, id: HandleId, unread: Unread) {
        self.drafts_mut().handles.entry(id).and_modify(|it| it.unread = Some(unread));
    }

    /// A crash forgets who wrote a draft, and a frame that anyone may have painted must not come back
    /// as a render, nor two users' work as one's. Returns whether the open must wait for the disk.
    pub fn note_opener(&mut self, id: DraftId) -> bool {
        let draft = &self.drafts().all[&id];
        let openers = draft.live.handles.iter().map(|it| &self.drafts().handles[it].opener);
        let other_uid = openers.clone().map(|it| it.uid).find(|it| *it != draft.uid);
        let other_uid = draft.other_uid.or(other_uid);
        let renders = openers
            .chain(&draft.live.authors)
            .map(|it| self.settings().is_render(&it.program, &draft.place.name));
        let facts = (draft.may_be_painted || BTreeSet::from_iter(renders).len() > 1, other_uid);
        let is_news = facts != (draft.may_be_painted, draft.other_uid);
        if is_news {
            self.drafts_mut().relink(id, |it| (it.may_be_painted, it.other_uid) = facts);
        }
        is_news
    }

    /// For a write, or a change of size that leaves `size` bytes.
    pub fn guard_write(&mut self, now: Now, id: HandleId, size: Option<u64>) {
        let Some(handle) = self.drafts().handles.get(&id) else { return };
        let cuts = |size| {
            let shown = self.shown_as(self.drafts().all[&handle.draft].node);
            shown.and_then(|it| it.saved).is_none_or(|it| size < it.content.size())
        };
        if size == Some(0) {
            // Each emptying begins a replacement, and its writer may have fallen behind since the last.
            self.drafts_mut().handles.entry(id).and_modify(|it| it.guarded.reach = Reach::Nothing);
            self.guard_change(now, id, Reach::Whole);
        } else {
            let authors = &self.drafts().all[&handle.draft].live.authors;
            let is_first = authors.iter().all(|it| it.process != handle.opener.process);
            if !handle.guarded.appends || size.is_some_and(cuts) {
                self.guard_change(now, id, Reach::Part);
            }
            self.guard_kept_bytes(id);
            if is_first {
                self.note_built_on_unloaded(now, id);
            }
        }
    }

    /// A change in place keeps bytes of the version that its draft grew from. So it must not commit
    /// on another that its writer knows, and that the hub has or may yet choose.
    fn guard_kept_bytes(&mut self, id: HandleId) {
        let Some(handle) = self.drafts().handles.get(&id) else { return };
        let Some(Unread { mut basis, current: None }) = handle.unread else { return };
        let draft = &self.drafts().all[&handle.draft];
        let known = basis.base.version().filter(|it| draft.live.grown_from != Some(*it));
        let entry = self.file_at(&draft.place.spot()).and_then(|it| self.entry(it));
        let may_commit = entry.zip(known).is_some_and(|(entry, known)| {
            entry.made_by == known || entry.sides.iter().any(|side| side.op == known)
        });
        if may_commit && draft.live.grew_from_content {
            basis.base = Base::Edited(OpId::NONE);
            self.set_unread(id, Unread { basis, current: None });
        }
    }

    /// An append, or a change to a part, gives its writer a base that holds content it never loaded.
    fn note_built_on_unloaded(&mut self, now: Now, id: HandleId) {
        let Some(handle) = self.drafts().handles.get(&id) else { return };
        let (writer, draft) = (handle.opener.clone(), &self.drafts().all[&handle.draft]);
        let Some(version) = draft.live.grown_from.filter(|_| handle.guarded.reach < Reach::Whole)
        else {
            return;
        };
        let (place, known) = (draft.place.clone(), self.knowledge(now, &writer, &draft.place));
        let missed_user = self.bases.get(&place.spot(), &[]).is_saved_by_another(&writer);
        let is_colleagues = draft.live.grew_from_content
            && (draft.live.colleagues == Some(version)
                || self.is_colleagues_work(&place.spot(), draft.file, version)
                || missed_user);
        let id = handle.draft;
        if let Some(draft) = self.drafts_mut().all.edit_volatile(&id).filter(|_| is_colleagues) {
            draft.live.anothers = Some(version);
        }
        let behind = match known.map(|it| (it.behind, it.record)) {
            Some((Some(behind), _)) => behind,
            _ if !is_colleagues => return,
            _ => {
                // It has missed no other version, so it may go on changing parts.
                let has_peeked = true;
                let record =
                    Record::new(Owner::User(writer.uid), Base::Edited(version), Origin::Saving);
                Behind { has_peeked, missed_user, is_unloaded: true, ..Behind::of(&record) }
            }
        };
        let owners = self.owners(&writer);
        self.bases.update(&place.spot(), &family(&writer), |memory| {
            // The save will move the bases of its ancestors too.
            let ancestors = writer.ancestors.iter().map(|it| Owner::Process(*it));
            let ancestors = ancestors.filter(|it| memory.of(*it, now).is_some());
            for owner in Vec::from_iter(owners.chain(ancestors)) {
                // A miss becomes a base when a file is moved to its name.
                let has_loaded = memory.of(owner, now).is_some_and(|it| {
                    it.origin != Origin::Missing
                        && it.extent == Extent::Most
                        && it.base.version() == Some(version)
                });
                if !has_loaded && !behind.is_local {
                    // How little another had read does not make its own peek a load.
                    let had_read =
                        if owner == behind.owner { behind.had_read } else { Extent::Most };
                    // Nor does adding to this version make it forget another that it holds.
                    let is_reader = memory.of(owner, now).is_some_and(|it| {
                        it.origin == Origin::Reading && it.base.version() != Some(version)
                    });
                    memory.put_behind(Behind { owner, is_reader, had_read, ..behind });
                }
            }
        });
    }
}

impl Memory {
    /// `caller` has put `author`'s work here. Those that `have` that version have missed nothing.
    pub(crate) fn leave_others_behind(
        &mut self,
        author: Party,
        caller: &Caller,
        have: Option<OpId>,
    ) {
        let family = family(caller);
        let is_others = |it: &&Record| {
            it.is_apart_from(author)
                && !matches!(it.owner, Owner::Process(it) if family.contains(&it))
        };
        let others = self.records.iter().filter(is_others).map(Behind::of);
        for other in Vec::from_iter(others.filter(|it| Some(it.knew) != have)) {
            self.fall_behind(Behind { missed_user: true, ..other });
        }
    }
}

impl Knowledge {
    fn has_missed_colleague(&self) -> bool {
        self.behind.is_some_and(|it| !it.is_local)
    }

    pub(crate) fn is_reader(&self) -> bool {
        self.behind.is_some_and(|it| it.is_reader)
            || self.record.is_some_and(|it| it.origin == Origin::Reading)
    }

    /// Where the calls cannot show that the saver knew what it replaces, its author is told.
    fn told(&self, target: Option<Target>, reach: Reach, basis: Basis) -> Basis {
        let is_users = matches!(self.owner, Owner::User(_));
        let is_doubtful = self.record.is_some_and(|it| {
            it.has_caught_up || (it.extent != Extent::Most && (is_users || reach == Reach::Whole))
        });
        match basis.base {
            Base::Edited(it)
                if is_doubtful && target.is_some_and(|target| target.version == it) =>
            {
                Basis { base: Base::Doubted(it), ..basis }
            }
            _ => basis,
        }
    }
}
