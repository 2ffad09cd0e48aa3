//! What a save is based on: what its process knew at that name, or else its user, or else what was
//! there when it began.

use std::time::Duration;

use rushes_ledger::{Base, Case, FileId, Name, OpId, Place, Purpose, Seen, Spot};

use crate::state::bases::{Departure, Extent, Memory, Moved, Origin, Owner, Record, has_loaded};
use crate::state::behind::Behind;
use crate::state::drafts::Basis;
use crate::state::party::Party;
use crate::{Caller, Draft, DraftId, Judge, NodeId, Now, ProcessId, Reach, Shown};

/// From Samba's miss of a name to its use of another spelling.
const MAX_SEARCH_FOR_TWIN: Duration = Duration::from_secs(5);
/// How long a miss binds its user's other programs.
const USERS_MISS_LIFE: Duration = Duration::from_secs(10 * 60);
/// How long after this workstation has emptied a name the user's base there still counts: time for
/// the steps of a script. Later, a person who removed a file means to start afresh.
const USERS_BASE_LIFE: Duration = Duration::from_secs(60);

/// The version that content put at a name replaces.
#[derive(Clone, Copy)]
pub struct Target {
    pub file: FileId,
    pub version: OpId,
    pub purpose: Purpose,
}

impl Target {
    pub fn of(shown: &Shown) -> Option<Self> {
        Some(Self { file: shown.file, version: shown.version()?, purpose: shown.purpose })
    }
}

impl Judge {
    /// For a save that `caller` begins now, over `target` or at an empty name.
    pub fn basis(
        &mut self,
        now: Now,
        caller: &Caller,
        place: &Place,
        target: Option<Target>,
    ) -> Basis {
        self.basis_for(now, caller, place, target, Reach::Whole)
    }

    pub(crate) fn basis_for(
        &mut self,
        now: Now,
        caller: &Caller,
        place: &Place,
        target: Option<Target>,
        reach: Reach,
    ) -> Basis {
        self.bases.steps.observe(now);
        self.note_if_lock_file(caller, place);
        self.follow_leads_to_user(now, caller, place);
        if target
            .is_some_and(|it| self.entry(it.file).is_some_and(|entry| entry.made_by == it.version))
        {
            self.note_if_link_leaves(&place.spot());
        }
        let basis = self.recalled_basis(now, caller, place, target);
        if let Some(own) = self.basis_of_publisher(caller, place, target) {
            return Basis { purpose: basis.purpose, ..own };
        }
        let basis = self.guarded(now, caller, place, target, reach, basis);
        let (Base::Refilled(version), None) = (basis.base, target) else { return basis };
        let holds_nothing = self.knowledge(now, caller, place).is_some_and(|known| {
            known.behind.is_none()
                && known.record.is_some_and(|it| !has_loaded(it.owner, it.origin))
        });
        if holds_nothing { Basis { base: Base::Vacated(version), ..basis } } else { basis }
    }

    pub fn recalled_basis(
        &self,
        now: Now,
        caller: &Caller,
        place: &Place,
        target: Option<Target>,
    ) -> Basis {
        let target = target.filter(|it| it.purpose != Purpose::Placeholder);
        let mut memory = self.bases.get(&place.spot(), &family(caller));
        // A miss says nothing about what its own party has put there since.
        memory.records.retain(|it| {
            it.origin != Origin::Missing
                || target.is_none_or(|target| it.base.version() != Some(target.version))
        });
        // Until the hub has decided a deletion, it may yet turn out to have missed something.
        if self.last_queued_at(&place.spot()).is_some_and(|it| it.is_deletion) {
            memory.note_unfinished_deletion();
        }
        let own = memory.of(Owner::Process(caller.process), now);
        let is_render = self.settings().is_render(&caller.program, &place.name)
            && own.is_none_or(|it| it.origin != Origin::Reading);
        let purpose = if is_render { Purpose::Render } else { Purpose::Edit };
        let refill = target.is_none().then_some(purpose);
        let recalled = || self.recall(now, caller, place, &memory, refill);
        let (base, replaced) = match (target, memory.departure) {
            // A render is not built on the one that it replaces, unless it found the frame missing.
            (Some(Target { version, purpose: Purpose::Render, .. }), _)
                if is_render && own.is_none_or(|it| it.origin != Origin::Missing) =>
            {
                (Base::Unread(version), None)
            }
            (Some(_), _)
                if own.is_none()
                    && self.has_missed_anothers_folder(now, caller, place, &memory) =>
            {
                (Base::Nothing, None)
            }
            (Some(Target { version, .. }), _) => match recalled() {
                Some(recalled) => recalled,
                None if self.has_missed(now, caller, place, &memory) => (Base::Nothing, None),
                None => (Base::Unread(version), None),
            },
            // Whoever creates a lock file claims to have found none.
            (None, _) if self.settings().is_lock(&place.name) => (Base::Nothing, None),
            (None, Some(left @ Departure::File { was_render: true, .. })) if is_render => {
                (left.base(now), None)
            }
            (None, departure) => match (recalled(), departure) {
                (Some((base, None)), Some(Departure::File { .. })) if base.is_unread() => {
                    (base.staying(), None)
                }
                // Having finished with a file in a former folder says nothing of the one removed here.
                (Some((Base::Nothing, Some(_))), Some(left)) => (left.base(now), None),
                (Some((base, replaced)), _) => {
                    base.version().map_or((base, None), |it| (Base::Refilled(it), replaced))
                }
                (None, _) => (departure.map_or(Base::Nothing, |left| left.base(now)), None),
            },
        };
        Basis { replaced, purpose, ..base.into() }
    }

    /// What the caller or its user knows of the path, and the replaced folder if it was learnt there.
    fn recall(
        &self,
        now: Now,
        caller: &Caller,
        place: &Place,
        memory: &Memory,
        refill: Option<Purpose>,
    ) -> Option<(Base, Option<FileId>)> {
        let (formers, is_empty) = (self.formers_of(place), refill.is_some());
        self.deciders(caller).find_map(|owner| match memory.base(owner, now, is_empty) {
            Some(base) if self.speaks_for(owner, caller, memory) => Some((base, None)),
            _ => {
                let base = self.former_base(now, caller, owner, &formers, &place.name, refill)?;
                Some((base, self.replaced_folder(&formers, &place.name)))
            }
        })
    }

    /// Whether its user has found the name missing, or it or its user a folder on the way there.
    pub(crate) fn has_missed(
        &self,
        now: Now,
        caller: &Caller,
        place: &Place,
        memory: &Memory,
    ) -> bool {
        let shows_miss = |memory: &Memory| {
            let own = memory.of(Owner::Process(caller.process), now);
            own.is_some_and(|it| it.origin == Origin::Missing)
                || memory
                    .misses
                    .iter()
                    .any(|&(uid, until)| uid == caller.uid && now.wall_ns < until)
        };
        let mut above = self.lineage(place.folder).into_iter().filter_map(|it| self.place_of(it));
        shows_miss(memory)
            || above.any(|folder| shows_miss(&self.bases.get(&folder.spot(), &[caller.process])))
    }

    /// Whether it is a client that found a folder on the way missing. What its person's other machines
    /// know of the file then says nothing of it.
    fn has_missed_anothers_folder(
        &self,
        now: Now,
        caller: &Caller,
        place: &Place,
        memory: &Memory,
    ) -> bool {
        let has_missed = |folder: Place| {
            let memory = self.bases.get(&folder.spot(), &[caller.process]);
            memory
                .of(Owner::Process(caller.process), now)
                .is_some_and(|it| it.origin == Origin::Missing)
        };
        caller.process.is_client()
            && memory.saved_by != Some(Party::of(caller))
            && self
                .lineage(place.folder)
                .into_iter()
                .filter_map(|it| self.place_of(it))
                .any(has_missed)
    }

    /// Call it before a draft is saved. If that was begun unread, and its user has since read a
    /// colleague's later version, it must not commit if the hub comes back to the first.
    pub fn guard_unread_draft(&mut self, now: Now, id: DraftId) {
        let Some(draft) = self.drafts().all.get(&id).filter(|it| it.mark.is_none()) else { return };
        let (Base::Unread(begun), spot) = (draft.basis.base, draft.place.spot()) else { return };
        let later = self
            .file_at(&spot)
            .and_then(|it| self.entry(it))
            .filter(|it| it.made_by != begun && it.author.machine != self.machine());
        let Some(later) = later.filter(|_| self.last_queued_at(&spot).is_none()) else { return };
        let known = self.bases.get(&spot, &[]).of(Owner::User(draft.uid), now);
        if known.is_some_and(|it| it.has_read() && it.base.version() == Some(later.made_by)) {
            self.drafts_mut().relink(id, |it| it.basis.base = Base::Edited(OpId::NONE));
        }
    }

    /// Whether the caller is a renderer that has made a placeholder for this frame, and not filled it.
    pub fn is_filling_frame(&self, now: Now, caller: &Caller, place: &Place) -> bool {
        let own = self
            .bases
            .get(&place.spot(), &[caller.process])
            .of(Owner::Process(caller.process), now);
        self.settings().is_render(&caller.program, &place.name)
            && own.is_some_and(|it| it.has_claimed)
    }

    /// The version that the caller, or else its user, last had at that very name.
    pub fn known_version(&self, now: Now, caller: &Caller, place: &Place) -> Option<OpId> {
        let memory = self.bases.get(&place.spot(), &[caller.process]);
        let known = self.owners(caller).find_map(|owner| memory.of(owner, now))?;
        known.base.version().filter(|it| *it != OpId::NONE)
    }

    /// Whose bases may count for a caller, in order.
    pub(crate) fn deciders(&self, caller: &Caller) -> impl Iterator<Item = Owner> + use<> {
        let mut owners = Vec::from_iter(self.owners(caller));
        let user = owners.pop();
        owners.extend(caller.ancestors.iter().map(|it| Owner::Process(*it)).chain(user));
        owners.into_iter()
    }

    /// Whether the base of one of those does. A child saves for an ancestor that has had the file.
    /// A shell is more likely a person's, so it does only if that one is behind.
    pub(crate) fn speaks_for(&self, owner: Owner, caller: &Caller, memory: &Memory) -> bool {
        if !matches!(owner, Owner::Process(it) if it != caller.process) {
            return true;
        }
        let record = memory.records.iter().find(|it| it.owner == owner);
        let has_had_file = record.is_none_or(|it| it.origin != Origin::Missing && !it.is_preview);
        has_had_file
            && (!self.settings().is_shell(&caller.program)
                || (memory.behind_of(owner).is_some()
                    && !memory.informed.contains(&caller.process)))
    }

    /// Whose bases a caller's reads and saves set.
    pub(crate) fn owners(&self, caller: &Caller) -> impl Iterator<Item = Owner> + use<> {
        let is_shell = self.settings().is_shell(&caller.program);
        let own = (!is_shell).then_some(Owner::Process(caller.process));
        own.into_iter().chain([Owner::User(caller.uid)])
    }

    /// Call it when a program's `lookup` has found nothing: that is the base of its next save there.
    pub fn note_missing(&mut self, now: Now, caller: &Caller, folder: NodeId, name: &Name) {
        let Some(folder) = self.file_of(folder) else { return };
        let place = Place { folder, name: name.clone() };
        if self.shown_at(&place.spot()).is_none() {
            self.note_miss_under_lock(now, caller, &place);
            self.note_miss(now, caller, &place);
        }
    }

    /// Samba looks for a missing name in any case, and gives its client the file that it finds.
    pub fn stands_in_for_twin(&self, now: Now, caller: &Caller, place: &Place) -> bool {
        if !caller.process.is_client() || place.folder.case() != Case::Sensitive {
            return false;
        }
        let since_ns = after(now.wall_ns, USERS_MISS_LIFE - MAX_SEARCH_FOR_TWIN);
        self.bases.names.group(&place.folder).into_iter().any(|(key, memory)| {
            memory.misses.iter().any(|&(uid, until_ns)| uid == caller.uid && until_ns > since_ns)
                && key != place.key()
                && Name::new(&key.0[..]).is_ok_and(|it| it.key() == place.name.key())
                && self.shown_at(&Spot { folder: place.folder, key }).is_none()
        })
    }

    /// A miss never replaces a base, as every creation begins with one.
    pub(crate) fn note_miss(&mut self, now: Now, caller: &Caller, place: &Place) {
        if self.settings().is_lock(&place.name) || self.settings().is_local(&place.name) {
            return;
        }
        self.bases.steps.observe(now);
        let owners = self.owners(caller);
        let (is_previewer, mut begun) = (self.is_previewer(caller), Vec::new());
        self.bases.update(&place.spot(), &[caller.process], |memory| {
            for owner in owners {
                let miss = Record::by(caller, owner, Base::Nothing, Origin::Missing);
                match owner {
                    Owner::User(uid) if !is_previewer => {
                        let holds = |it: &(u32, i64)| it.0 == uid && now.wall_ns < it.1;
                        let is_new = !memory.misses.iter().any(holds);
                        memory.note_users_miss(uid, now);
                        let until_ns = memory.misses.last().map(|it| it.1);
                        begun.extend(is_new.then_some(Record { until_ns, ..miss }));
                    }
                    Owner::Process(_) if memory.of(owner, now).is_none() => {
                        begun.push(miss);
                        memory.set(miss);
                    }
                    _ => {}
                }
            }
        });
        self.bases.first_reads.extend(begun.into_iter().map(|it| (place.spot(), it)));
    }

    /// A child's save counts as its ancestors', if they have a base there.
    pub(crate) fn note_save(&mut self, now: Now, author: &Caller, saved: &Seen, purpose: Purpose) {
        if purpose == Purpose::Placeholder {
            self.note_miss(now, author, &saved.at);
            return self.bases.update(&saved.at.spot(), &[author.process], |memory| {
                let Some(own) = memory.of(Owner::Process(author.process), now) else { return };
                // The version that its miss had become has given way to the placeholder.
                let is_miss =
                    own.origin == Origin::Missing && (!own.outlasts_file || own.base.is_unread());
                let base = if is_miss { Base::Nothing } else { own.base };
                memory.set(Record { base, has_claimed: true, ..own });
            });
        }
        let (owners, base, family) =
            (self.owners(author), Base::Edited(saved.version), family(author));
        self.follow_filled_path(now, &saved.at);
        self.bases.update(&saved.at.spot(), &family, |memory| {
            memory.leave_others_behind(Party::of(author), author, None);
            memory.note_filled_for(Some(saved.version), Some(Party::of(author)));
            memory.saved_by = Some(Party::of(author));
            let is_saver = |it: Owner| matches!(it, Owner::Process(it) if family.contains(&it));
            memory.behind.retain(|it| !(it.is_local && is_saver(it.owner)));
            // Another user's save may become a side, and leave current what this one has moved on from.
            let is_own = |it: Owner| is_saver(it) || it == Owner::User(author.uid);
            let savers = memory.behind.iter_mut().filter(|it| it.missed_user && is_own(it.owner));
            savers.for_each(|it| it.is_unloaded = true);
            let ancestors = author.ancestors.iter().map(|id| Owner::Process(*id));
            // One that only waited for a colleague's file must not hold its children to having missed it.
            let has_base = |owner: &Owner| {
                let is_behind = memory.behind_of(*owner).is_some();
                memory.of(*owner, now).is_some_and(|it| it.origin != Origin::Missing || !is_behind)
            };
            let ancestors: Vec<_> = ancestors.filter(has_base).collect();
            owners.chain(ancestors).for_each(|it| memory.learn(author, it, base, Origin::Saving));
        });
    }

    /// The caller has put something there that it has not written, so what it knew no longer applies.
    pub fn note_placed(&mut self, now: Now, caller: &Caller, place: &Place, version: Option<OpId>) {
        if version.is_some() {
            self.follow_filled_path(now, place);
        }
        self.note_if_lock_file(caller, place);
        let (spot, family) = (&place.spot(), family(caller));
        let replaces_nothing = self
            .file_at(spot)
            .and_then(|it| self.entry(it))
            .is_none_or(|it| it.content.size() == 0);
        self.bases.update(spot, &family, |memory| {
            let is_others = |owner| match owner {
                Owner::Process(process) => !family.contains(&process),
                Owner::User(uid) => uid != caller.uid,
            };
            // A name that a colleague has emptied is a fresh start, but not for others who had its file.
            memory.behind.retain(|it| {
                it.is_removed_here
                    || !replaces_nothing
                    || (is_others(it.owner) && it.knew != OpId::NONE)
            });
            memory.note_placed_by(version, Party::of(caller));
            memory.records.retain(|record| is_others(record.owner));
        });
    }

    /// As [`Self::note_placed`], for an empty file that a colleague's may yet beat to the name. A user
    /// who knew the name must still know it then.
    pub fn note_claimed(&mut self, now: Now, caller: &Caller, at: &Place, version: OpId) {
        let user = Owner::User(caller.uid);
        let known = self.bases.get(&at.spot(), &[]).of(user, now);
        self.note_placed(now, caller, at, Some(version));
        if known.is_some() {
            let claim = Record::new(user, Base::Edited(version), Origin::Saving);
            self.bases.update(&at.spot(), &[], |memory| memory.set(claim));
        }
    }

    /// Bases go along with a rename, and stay at the old name too. `arrived` is what `left` has
    /// become. Nobody works on a backup, so only outdated bases go to one.
    pub(crate) fn carry_bases(
        &mut self,
        now: Now,
        caller: &Caller,
        left: &Seen,
        arrived: &Seen,
        is_backup: bool,
    ) {
        let family = family(caller);
        let mut source = self.bases.get(&left.at.spot(), &family);
        let missers = source.misses.iter().filter(|it| now.wall_ns < it.1 && !is_backup);
        let missers = Vec::from_iter(missers.map(|it| Owner::User(it.0)));
        source.bind_misses(now.wall_ns);
        // Nothing else would put them behind, if the file becomes this workstation's save.
        for miss in source.records.clone().iter().filter(|it| missers.contains(&it.owner)) {
            if miss.origin == Origin::Missing && arrived.version != left.version {
                source.put_behind(Behind::of(miss));
            }
        }
        let is_current = |record: &Record| record.base.version() == Some(left.version);
        let callers: Vec<_> = self.owners(caller).collect();
        let outdated =
            callers.iter().find_map(|it| source.of(*it, now)).filter(|it| !is_current(it));
        self.bases.update(&arrived.at.spot(), &family, |memory| {
            let readers = memory.records.iter().filter(|_| !is_backup).map(Behind::of);
            let readers = Vec::from_iter(readers.filter(|it| it.is_reader));
            for record in source.records.iter().filter(|it| !(is_backup && is_current(it))) {
                if callers.contains(&record.owner) || memory.of(record.owner, now).is_none() {
                    let current = Base::Edited(arrived.version);
                    let base = if is_current(record) { current } else { record.base };
                    memory.learn(caller, record.owner, base, record.origin);
                    // A move saves nothing, so a peek stays a peek.
                    if arrived.version == left.version {
                        memory.read_as_little_as(record);
                    }
                }
            }
            // Nobody has read a backup, whose name programs clear as they please.
            for carried in &source.behind {
                let behind = match readers.iter().find(|it| it.owner == carried.owner) {
                    Some(own) if callers.contains(&own.owner) => {
                        Behind { had_read: carried.had_read.max(own.had_read), ..*carried }
                    }
                    // Its base stays the file that it had read here.
                    Some(own) => Behind { is_local: carried.is_local, ..*own },
                    None => Behind { is_reader: carried.is_reader && !is_backup, ..*carried },
                };
                let is_save = arrived.version != left.version;
                let is_copied = behind.is_copied || is_save;
                // A peek at the source says nothing of how much was had of the file that it is saved as.
                let had_read = if is_save { Extent::Most } else { behind.had_read };
                memory.put_behind(Behind { is_copied, had_read, ..behind });
            }
            // It may be its user's, which its own save by renaming must not hide.
            if let Some(outdated) = outdated {
                memory.learn(caller, callers[0], outdated.base, outdated.origin);
                let behind = memory.behind_of(outdated.owner);
                behind.inspect(|it| memory.put_behind(Behind { owner: callers[0], ..*it }));
            }
        });
    }

    /// Only the draft of `left` goes to `to`, where it has `base`. The programs that had the file go
    /// along: those that had its last save stand where the draft does, and the rest stay outdated.
    pub fn carry_readers(&mut self, caller: &Caller, left: &Shown, to: &Spot, base: Base) {
        let family = family(caller);
        let source = self.bases.get(&left.place.spot(), &family);
        let readers = source.records.iter().filter(|it| {
            matches!(it.owner, Owner::Process(_))
                && matches!(it.origin, Origin::Reading | Origin::Saving)
        });
        let current = if base == Base::Nothing { Base::Edited(OpId::NONE) } else { base };
        self.bases.update(to, &family, |memory| {
            for reader in readers {
                let own = memory.records.iter().find(|it| it.owner == reader.owner).copied();
                let is_current = reader.base.version() == left.version();
                if own.is_none() || reader.owner == Owner::Process(caller.process) {
                    let base = if is_current { current } else { reader.base };
                    // How little it read of the source says nothing of the file at this name.
                    let had_read = Some(Extent::Most).filter(|it| *it > reader.extent);
                    let has_read = own.is_some_and(|it| it.origin == Origin::Reading);
                    let origin = if has_read { Origin::Reading } else { reader.origin };
                    memory.set(Record { base, had_read, origin, ..*reader });
                }
                source.behind_of(reader.owner).into_iter().for_each(|it| memory.put_behind(it));
            }
        });
    }

    /// `is_finished` says that the file was deleted, or was the scratch file of a save. Any other
    /// rename may be the first half of a save at the name that it empties.
    pub fn note_emptied(&mut self, now: Now, caller: &Caller, left: &Shown, is_finished: bool) {
        let Some(version) = left.version().filter(|_| left.purpose != Purpose::Placeholder) else {
            return;
        };
        self.bases.steps.observe(now);
        self.note_if_link_leaves(&left.place.spot());
        let is_colleagues = self.is_colleagues_work(&left.place.spot(), left.file, version);
        let family = family(caller);
        let is_link =
            left.saved.as_ref().is_some_and(|it| matches!(it.content, crate::Content::Symlink(_)));
        let is_callers = |it: &&mut Record| match it.owner {
            Owner::Process(process) => family.contains(&process),
            Owner::User(_) => true,
        };
        self.bases.update(&left.place.spot(), &family, |memory| {
            // Nobody can load a link, so whoever removes one has missed nothing by it.
            memory.misses.retain(|(uid, _)| !is_link || *uid != caller.uid);
            memory.outlast_file(now.wall_ns);
            memory.free_others_who_missed(caller);
            let is_behind = memory.behind_of(Owner::User(caller.uid)).is_some();
            // A miss is a base too, if it came before the move.
            let has_base = memory.of(Owner::Process(caller.process), now).is_some();
            let moved = Moved { by: caller.process, node: left.node, version };
            memory.moved = (is_behind && !has_base).then_some(moved);
            memory.behind.iter_mut().for_each(|it| it.moved = (!is_finished).then_some(version));
            if is_colleagues {
                memory.mark_unread(version);
            }
            // Whoever removes the very version that they had may simply start a new file.
            for record in memory.records.iter_mut().filter(|it| is_finished && is_callers(it)) {
                record.outlasts_file = record.base != Base::Edited(version);
            }
            let version = (is_colleagues || !is_finished).then_some(version);
            let (wall_ns, was_render) = (now.wall_ns, left.purpose == Purpose::Render);
            let is_needed = version.is_some() || !memory.records.is_empty();
            memory.departure =
                is_needed.then_some(Departure::File { wall_ns, version, was_render });
        });
        if is_finished {
            self.free_name_for_other_users(caller, left);
        }
        self.guard_hidden_drafts(now, left);
    }

    /// A user is done with a file of their own. To the others that is a colleague's deletion, after
    /// which only a process that had the file is held to it, or a client that has read it.
    pub(crate) fn free_name_for_other_users(&mut self, caller: &Caller, left: &Shown) {
        let spot = left.place.spot();
        if left.version().is_some_and(|it| !self.is_colleagues_work(&spot, left.file, it)) {
            self.bases.update(&spot, &[], |memory| {
                if memory.saved_by.map(Party::uid) == Some(caller.uid) {
                    let writers = memory.records.iter().filter(|it| {
                        it.owner.is_client()
                            && it.origin == Origin::Saving
                            && it.is_apart_from(Party::of(caller))
                    });
                    let writers = Vec::from_iter(writers.map(|it| it.owner));
                    let is_other = |owner| {
                        writers.contains(&owner)
                            || matches!(owner, Owner::User(uid) if uid != caller.uid)
                    };
                    let records = memory.records.iter_mut().filter(|it| is_other(it.owner));
                    records.for_each(|it| it.outlasts_file = false);
                    let behind = memory.behind.iter_mut().filter(|it| is_other(it.owner));
                    behind.for_each(|it| it.is_removed_here = false);
                }
            });
        }
    }

    /// A save has renamed its scratch file onto its target. The next will write over whatever a killed
    /// program has left at that name, and a conflict there would freeze every save in that style.
    pub fn forget_scratch(&mut self, caller: &Caller, spot: &Spot) {
        let family = family(caller);
        self.bases.update(spot, &family, |memory| {
            memory.records.retain(|record| match record.owner {
                Owner::Process(it) => !family.contains(&it) || record.origin == Origin::Reading,
                Owner::User(uid) => uid != caller.uid || record.origin == Origin::Reading,
            });
            memory.misses.retain(|(uid, _)| *uid != caller.uid);
        });
    }

    pub fn is_colleagues(&self, file: FileId, version: OpId) -> bool {
        let entry = self.entry(file).filter(|it| it.made_by == version);
        entry.is_some_and(|it| it.author.machine != self.machine())
    }

    /// Undoes [`Self::note_emptied`]: `version` is back. A process's miss since is as if this
    /// workstation had filled the name, so it counts only against a colleague's later version.
    pub fn note_taken_back(&mut self, caller: &Caller, spot: &Spot, version: OpId) {
        let family = family(caller);
        self.bases.update(spot, &family, |memory| {
            (memory.departure, memory.misses) = (None, Vec::new());
            memory.behind.iter_mut().for_each(|it| it.is_removed_here = false);
            for record in &mut memory.records {
                if record.base == Base::Nothing {
                    record.base = Base::Edited(version);
                }
                record.outlasts_file = has_loaded(record.owner, record.origin);
                record.until_ns = None;
            }
        });
    }

    /// The hub will know `old` as `new`, a copy, at that name.
    pub fn replace_version(&mut self, spot: &Spot, old: OpId, new: OpId) {
        self.bases.update(spot, &[], |memory| {
            let records = memory.records.iter_mut().filter(|it| it.base.version() == Some(old));
            records.for_each(|record| record.base = Base::Edited(new));
            memory.behind.iter_mut().filter(|it| it.knew == old).for_each(|it| it.knew = new);
            memory.behind.iter_mut().for_each(|it| it.is_copied = true);
            if let Some(Departure::File { version: Some(version), .. }) = &mut memory.departure
                && *version == old
            {
                *version = new;
            }
        });
    }

    /// The hub will never hear of `versions` at that name, which has been emptied. A caller that
    /// had the last of them, and is finished, has a miss again. Any other process keeps its base,
    /// and so does another user who has read one, as if they had been sent.
    pub fn note_withdrawn(
        &mut self,
        now: Now,
        (caller, is_finished): (&Caller, bool),
        spot: &Spot,
        versions: &[OpId],
    ) {
        let family = if is_finished { family(caller) } else { Vec::new() };
        self.bases.update(spot, &family, |memory| {
            let had_one =
                |it: &mut Record| it.base.version().is_some_and(|it| versions.contains(&it));
            for record in memory.records.extract_if(.., had_one).collect::<Vec<_>>() {
                let is_last = record.base.version() == versions.last().copied();
                match record.owner {
                    Owner::User(uid) if uid != caller.uid && record.origin == Origin::Reading => {
                        let until_ns = Some(after(now.wall_ns, USERS_BASE_LIFE));
                        memory.set(Record { outlasts_file: false, until_ns, ..record });
                        memory.note_users_miss(uid, now);
                    }
                    Owner::User(uid) => memory.note_users_miss(uid, now),
                    Owner::Process(it)
                        if record.origin != Origin::Missing
                            && !(is_last && family.contains(&it)) =>
                    {
                        memory.set(Record { outlasts_file: false, ..record })
                    }
                    owner => memory.set(Record::new(owner, Base::Nothing, Origin::Missing)),
                }
            }
        });
    }

    /// A deletion made here has become a side, or found the file gone. So a colleague was first, and
    /// its program has not finished with the file.
    pub fn note_deletion_contested(&mut self, spot: &Spot) {
        self.bases.update(spot, &[], Memory::note_unfinished_deletion);
    }

    /// The hub has refused to move a file to `spot`. Those who knew it there have seen no colleague remove it.
    pub fn note_move_refused(&mut self, now: Now, spot: &Spot) {
        if self.file_at(spot).is_none() {
            self.bases.update(spot, &[], |memory| memory.outlast_file(now.wall_ns));
        }
    }

    /// A person here has restored the file, or resolved its conflict. A program with the file loaded
    /// knows nothing of that, and choosing a colleague's version is not loading it. Otherwise the
    /// person knows what they chose, though among several users it is not known who that was.
    /// One that `is_unlisted` was restored into a folder that this workstation does not show yet.
    pub fn note_chosen(&mut self, spot: &Spot, version: OpId, is_unlisted: bool) {
        let chosen = self.file_at(spot).and_then(|file| self.entry(file));
        // The answer may come after later saves.
        if chosen.is_some_and(|it| it.author.machine != self.machine() || it.made_by != version) {
            return;
        }
        let shown = self.shown_at(spot).filter(|it| it.purpose != Purpose::Placeholder);
        let shown = shown.and_then(|it| it.version()).or(is_unlisted.then_some(version));
        self.bases.update(spot, &[], |memory| {
            let users = memory.records.iter().filter(|it| matches!(it.owner, Owner::User(_)));
            let users = Vec::from_iter(users.copied());
            // The others have missed what was chosen, as they would on another workstation.
            let (knew, others): (Vec<Record>, Vec<Record>) = users
                .iter()
                .partition(|it| users.len() == 1 || shown.is_none() || it.base.version() == shown);
            let is_other = |owner| others.iter().any(|it| it.owner == owner);
            let stays = |owner| matches!(owner, Owner::Process(_)) || is_other(owner);
            memory.records.retain(|it| stays(it.owner));
            memory.behind.retain(|it| stays(it.owner));
            for other in others.iter().map(Behind::of) {
                memory.fall_behind(Behind { missed_user: true, ..other });
            }
            for (user, version) in knew.iter().flat_map(|it| Some(it).zip(shown)) {
                memory.set(Record::new(user.owner, Base::Edited(version), user.origin));
            }
            let saver = memory.saved_by;
            memory.misses.retain(|(uid, _)| saver.is_some_and(|it| it.uid() != *uid));
        });
    }

    /// The version that is shown, if it is the process's own base.
    pub fn own_read_of(
        &self,
        now: Now,
        caller: &Caller,
        place: &Place,
        shown: Option<&Shown>,
    ) -> Option<OpId> {
        let memory = self.bases.get(&place.spot(), &[caller.process]);
        let known = memory.of(Owner::Process(caller.process), now)?.base.version();
        known.filter(|known| shown.and_then(Shown::version) == Some(*known))
    }

    /// Whether a program that made the draft, or its user, has read a file at its name that a colleague
    /// has since changed or removed. Otherwise it is taking a turn under a lock, which builds on nothing.
    pub fn has_outdated_reader(&self, now: Now, draft: &Draft) -> bool {
        draft.live.authors.iter().any(|author| {
            let memory = self.bases.get(&draft.place.spot(), &family(author));
            let is_removed_here = matches!(memory.departure, Some(Departure::File { .. }));
            self.deciders(author).any(|owner| {
                let has_read = memory.of(owner, now).is_some_and(|it| it.origin == Origin::Reading);
                (has_read && !is_removed_here)
                    || memory.behind_of(owner).is_some_and(|it| it.is_reader)
            })
        })
    }

    pub fn note_folder_made(&mut self, maker: Option<&Caller>, place: &Place) {
        maker.inspect(|it| self.note_if_lock_file(it, place));
        self.bases.update(&place.spot(), &[], |memory| match maker {
            Some(maker) => memory.note_placed_by(None, Party::of(maker)),
            None => memory.note_filled(None),
        });
    }

    /// The mark `version` is being taken back, and those who had it are on `base` again.
    pub fn note_unmarked(&mut self, spot: &Spot, version: OpId, base: Base) {
        self.bases.update(spot, &[], |memory| {
            let records = memory.records.iter_mut().filter(|it| it.base.version() == Some(version));
            records.for_each(|record| record.base = base);
            memory.behind.retain(|it| it.knew != version);
        });
    }
}

impl Memory {
    pub(crate) fn of(&self, owner: Owner, now: Now) -> Option<Record> {
        let record = self.records.iter().find(|record| record.owner == owner);
        record.copied().filter(|record| record.holds_at(now.wall_ns))
    }

    /// The hub takes the parties at a workstation for one author, and would let that save be replaced.
    pub(crate) fn is_saved_by_another(&self, caller: &Caller) -> bool {
        self.saved_by.is_some_and(|it| it != Party::of(caller))
    }

    /// `None` if the owner knows nothing that counts.
    pub(crate) fn base(&self, owner: Owner, now: Now, is_empty: bool) -> Option<Base> {
        match self.of(owner, now)? {
            record if !is_empty => Some(record.base),
            Record { base: Base::Nothing, .. } => None,
            record => Some(if record.outlasts_file { record.base } else { Base::Nothing }),
        }
    }

    /// As [`Self::note_filled_for`]. Other parties have still seen nothing in a folder that they missed.
    fn note_placed_by(&mut self, version: Option<OpId>, by: Party) {
        let stands = |it: &mut Record| {
            version.is_none() && it.origin == Origin::Missing && it.is_apart_from(by)
        };
        let misses = Vec::from_iter(self.records.extract_if(.., stands));
        self.note_filled_for(version, Some(by));
        self.records.splice(..0, misses);
    }

    fn note_unfinished_deletion(&mut self) {
        for record in &mut self.records {
            record.outlasts_file |= has_loaded(record.owner, record.origin);
        }
    }

    /// `version` has been renamed away here, and no colleague's save can go along any more. Those who
    /// had it, and do not hold its content, may start a new file.
    pub(crate) fn finish_with(&mut self, version: OpId) {
        let had_it = self.records.iter_mut().filter(|it| it.base == Base::Edited(version));
        had_it.for_each(|it| it.outlasts_file &= has_loaded(it.owner, it.origin));
    }

    /// A process that has once read the file stays a reader, and a miss does not undo its having had it.
    pub(crate) fn learn(&mut self, caller: &Caller, owner: Owner, base: Base, origin: Origin) {
        let old = self.records.iter().find(|it| it.owner == owner);
        let is_reader = old.is_some_and(|it| it.origin == Origin::Reading);
        let is_preview = old.is_some_and(|it| it.is_preview);
        let has_only_opened = origin != Origin::Reading && old.is_some_and(|it| it.has_only_opened);
        let has_only_read_back =
            origin != Origin::Reading && old.is_some_and(|it| it.has_only_read_back);
        let is_own_save = (origin == Origin::Saving && owner == Owner::User(caller.uid))
            || old.is_some_and(|it| it.is_own_save && it.base == base);
        let origin = match old {
            Some(old) if is_reader || origin == Origin::Missing => old.origin,
            _ => origin,
        };
        self.set(Record {
            is_preview,
            is_own_save,
            has_only_opened,
            has_only_read_back,
            ..Record::by(caller, owner, base, origin)
        });
    }

    fn read_as_little_as(&mut self, old: &Record) {
        for record in self.records.iter_mut().filter(|it| it.owner == old.owner) {
            (record.extent, record.had_read) = (old.extent, old.had_read);
            (record.has_caught_up, record.has_older) = (old.has_caught_up, old.has_older);
            (record.most_held, record.has_reread) = (old.most_held, old.has_reread);
            record.held_another = old.held_another;
            record.is_own_save |= old.is_own_save;
        }
    }

    fn note_users_miss(&mut self, uid: u32, now: Now) {
        // Rounded, so that a program that polls does not write a row each time.
        const SECOND_NS: i64 = 1_000_000_000;
        self.misses.retain(|(user, _)| *user != uid);
        self.misses.push((uid, after(now.wall_ns - now.wall_ns % SECOND_NS, USERS_MISS_LIFE)));
    }

    /// The file that was missed has come. A miss becomes a base that matches no version, so that it
    /// is outdated even where no file is left to conflict with.
    fn bind_misses(&mut self, wall_ns: i64) {
        self.records.retain(|record| record.holds_at(wall_ns));
        for (uid, until_ns) in std::mem::take(&mut self.misses) {
            if wall_ns < until_ns && self.records.iter().all(|it| it.owner != Owner::User(uid)) {
                self.set(Record::new(Owner::User(uid), Base::Nothing, Origin::Missing));
            }
        }
        let misses = self.records.iter_mut().filter(|record| record.base == Base::Nothing);
        misses.for_each(|record| record.base = Base::Edited(OpId::NONE));
    }

    /// A miss becomes a base when its file is put back, but that is no read of `version`. If no user
    /// has a base there either, its author must hear of a save that replaces it.
    fn mark_unread(&mut self, version: OpId) {
        if self.records.iter().all(|it| matches!(it.owner, Owner::Process(_))) {
            let is_miss =
                |it: &&mut Record| it.origin == Origin::Missing && it.base == Base::Edited(version);
            self.records.iter_mut().filter(is_miss).for_each(|it| it.base = Base::Unread(version));
        }
    }

    /// To another party a removal is a colleague's, so one who has never had the file may make one.
    fn free_others_who_missed(&mut self, remover: &Caller) {
        let is_other =
            |it: &&mut Record| it.origin == Origin::Missing && it.is_apart_from(Party::of(remover));
        for record in self.records.iter_mut().filter(is_other) {
            record.outlasts_file = false;
            let behind = self.behind.iter_mut().filter(|it| it.owner == record.owner);
            behind.for_each(|it| it.is_removed_here = false);
        }
    }

    /// This workstation has taken the file from its path, which may be the first half of a save.
    pub(crate) fn outlast_file(&mut self, wall_ns: i64) {
        self.bind_misses(wall_ns);
        self.behind.iter_mut().for_each(|it| it.is_removed_here = true);
        for record in &mut self.records {
            record.outlasts_file = true;
            if let Owner::User(_) = record.owner {
                record.until_ns = Some(after(wall_ns, USERS_BASE_LIFE));
            }
        }
    }
}

impl Departure {
    /// For a program that knows nothing of the name: its save began when the file was taken away.
    pub(crate) fn base(self, now: Now) -> Base {
        match self {
            Self::File { version: Some(version), .. } if !self.has_expired(now) => {
                Base::RefilledUnread(version)
            }
            _ => Base::Nothing,
        }
    }

    /// Whether it can no longer be the first half of a save by someone who has no record there.
    pub(crate) fn has_expired(&self, now: Now) -> bool {
        matches!(*self, Self::File { wall_ns, .. } if after(wall_ns, USERS_BASE_LIFE) <= now.wall_ns)
    }
}

fn after(wall_ns: i64, life: Duration) -> i64 {
    wall_ns.saturating_add(life.as_nanos() as i64)
}

pub fn family(caller: &Caller) -> Vec<ProcessId> {
    [&[caller.process], &caller.ancestors[..]].concat()
}
