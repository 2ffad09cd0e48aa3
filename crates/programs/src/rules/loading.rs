//! What a read does to a base. A first one, however short, sets it. After that only a *load* moves
//! it: reading half of the new version, or as much as was read of the old.

use rushes_format::codec;
use rushes_ledger::limits::bound;
use rushes_ledger::{Base, Name, OpId, Place, Purpose, Spot};

use super::bases::{Target, family};
use super::proof::Fate;
use crate::state::bases::{Extent, Memory, Origin, Owner, Record};
use crate::state::behind::Behind;
use crate::{
    BytesRead, Caller, Draft, DraftId, HandleId, Intent, Judge, Live, NodeId, Now, Reach, Readable,
    Reading, Shown, Watch,
};

/// Enough for the shells between an editor and a command that it runs.
const MAX_INFORMED: usize = 16;

impl Judge {
    /// All that a read-only open needs to ask. `None` if no read of it can matter to a save.
    pub fn open_to_read(
        &self,
        now: Now,
        caller: &Caller,
        found: Readable,
    ) -> Option<(Watch, Reading)> {
        let reading = match found {
            Readable::Version(node, version) => {
                self.opened_by(now, caller, self.reading(node, version)?)
            }
            Readable::Draft(draft) => self.reading_of_draft(draft)?,
        };
        Some((self.watch(now, caller, &reading), reading))
    }

    /// As [`Self::open_to_read`], for a version that no longer shows at the name which led to it. Its
    /// program will still save there.
    pub fn open_departed(
        &self,
        now: Now,
        caller: &Caller,
        (node, version): (NodeId, OpId),
        (folder, name): (NodeId, Name),
    ) -> Option<(Watch, Reading)> {
        let is_shared = !node.is_in_office() && !self.settings().was_local(&name);
        let place = Place { folder: self.file_of(folder).filter(|_| is_shared)?, name };
        let reading = Reading {
            node,
            place,
            version,
            is_colleagues: true,
            is_rewritten: false,
            is_reopened: false,
            is_bare: false,
        };
        Some((self.watch(now, caller, &reading), reading))
    }

    /// For a read-only open of a version.
    pub fn reading(&self, node: NodeId, version: OpId) -> Option<Reading> {
        let Shown { place, file, .. } = self.shown_as(node).filter(|it| !it.is_local)?;
        let is_colleagues = self.is_colleagues_work(&place.spot(), file, version);
        Some(Reading {
            node,
            place,
            version,
            is_colleagues,
            is_rewritten: false,
            is_reopened: false,
            is_bare: false,
        })
    }

    fn opened_by(&self, now: Now, caller: &Caller, reading: Reading) -> Reading {
        let is_reopened = caller.intent == Intent::CompareFirst && {
            let memory = self.bases.get(&reading.place.spot(), &[caller.process]);
            let own = memory.of(Owner::Process(caller.process), now);
            own.is_some_and(|it| it.origin == Origin::Copying)
        };
        Reading { is_reopened, ..reading }
    }

    pub(crate) fn is_previewer(&self, caller: &Caller) -> bool {
        caller.intent == Intent::Preview || self.settings().is_previewer(&caller.program)
    }

    pub(crate) fn intent(&self, caller: &Caller, reading: &Reading) -> Intent {
        match caller.intent {
            _ if self.is_previewer(caller) => Intent::Preview,
            Intent::CompareFirst if reading.is_reopened => Intent::Work,
            intent => intent,
        }
    }

    /// Reading a draft is reading the version that it grew from.
    pub fn reading_of_draft(&self, id: DraftId) -> Option<Reading> {
        let draft = self.drafts().all.get(&id).filter(|it| !it.is_local)?;
        let mut handles = draft.live.handles.iter().map(|it| &self.drafts().handles[it]);
        // One that was renamed over that version has none of its bytes.
        let is_rewritten = draft.live.renamer.is_some()
            || (draft.dirty && handles.any(|it| it.guarded.reach > Reach::Nothing));
        let (node, place, version) = (draft.node, draft.place.clone(), draft.live.grown_from?);
        let is_colleagues = self.is_colleagues_work(&place.spot(), draft.file, version);
        Some(Reading {
            node,
            place,
            version,
            is_colleagues,
            is_rewritten,
            is_reopened: false,
            is_bare: false,
        })
    }

    pub fn watch(&self, now: Now, caller: &Caller, reading: &Reading) -> Watch {
        let memory = self.bases.get(&reading.place.spot(), &family(caller));
        let own = memory.of(Owner::Process(caller.process), now);
        let users = memory.of(Owner::User(caller.uid), now);
        let is_anothers = reading.is_colleagues || memory.is_saved_by_another(caller);
        // Only a process's own read is proof for it, so its first must be seen.
        let is_loaded = self.has_loaded(caller, reading.version, Fate::Replaced)
            && self.own_loads(caller, reading.version).next().is_some();
        let settled = if is_anothers && !is_loaded { Watch::Casual } else { Watch::Trusting };
        match users {
            _ if self.would_move_a_base(now, caller, &memory, reading.version) => Watch::Exact,
            _ if own.is_some_and(|it| it.extent == Extent::Most) => settled,
            // Read-ahead would pass for a load, and the author would not hear of a save after a peek.
            Some(users) if users.has_caught_up => Watch::Exact,
            Some(users) if users.extent != Extent::Most || users.has_only_opened => Watch::Casual,
            Some(_) => settled,
            None => Watch::Uncached,
        }
    }

    /// Whether the caller, or an ancestor that it saves for, had the file before someone else's `version`.
    fn holds_older(&self, now: Now, caller: &Caller, shown: &Shown, version: OpId) -> bool {
        let Some(known) = self.knowledge(now, caller, &shown.place) else { return false };
        let has_missed = known.behind.is_some_and(|it| !it.is_local)
            || (self.is_colleagues_work(&shown.place.spot(), shown.file, version)
                && known.record.is_some_and(|it| it.base.version() != Some(version)));
        has_missed
            && matches!(known.owner, Owner::Process(_))
            && known.record.is_none_or(|it| it.origin != Origin::Missing)
    }

    fn would_move_a_base(&self, now: Now, caller: &Caller, memory: &Memory, to: OpId) -> bool {
        let differs = |owner| {
            memory.behind_of(owner).is_some()
                || memory.of(owner, now).is_some_and(|it| it.base.version() != Some(to))
        };
        let knows = |it: &Owner| memory.of(*it, now).is_some() || memory.behind_of(*it).is_some();
        let mut deciders = self.deciders(caller).filter(|it| self.speaks_for(*it, caller, memory));
        let is_previewer = self.is_previewer(caller);
        deciders.find(knows).is_some_and(differs)
            || (!is_previewer && differs(Owner::User(caller.uid)))
    }

    /// As [`Self::note_look`], for a read-write handle.
    pub fn note_look_through(&mut self, now: Now, id: HandleId, read: BytesRead) {
        let Some(handle) = self.drafts().handles.get(&id) else { return };
        if let Some(version) = self.drafts().all[&handle.draft].live.grown_from {
            self.note_peek(handle.opener.uid, version);
        }
        self.note_read_by_patcher(id, read);
        let handle = &self.drafts().handles[&id];
        // It has shared the draft through the saves since its open, so a look at unsaved work must not
        // count as a peek at a version that it has missed.
        let is_shared = |it: Reading| {
            it.is_rewritten && handle.guarded.opened.is_some_and(|opened| opened != it.version)
        };
        if self.reading_of_draft(handle.draft).is_some_and(is_shared) {
            return;
        }
        let (opener, draft) = (handle.opener.clone(), handle.draft);
        let Draft { dirty, live: Live { grown_from, .. }, .. } = self.drafts().all[&draft];
        let is_copier = self.settings().is_copier(&opener.program);
        let Some(handle) = self.drafts_mut().handles.get_mut(&id) else { return };
        handle.unread.take_if(|_| !is_copier);
        handle.guarded.opened = grown_from;
        // Nothing is left to read but what it wrote itself.
        let is_own = handle.guarded.reach == Reach::Whole && dirty;
        if let Some(reading) = self.reading_of_draft(draft).filter(|_| !is_own) {
            self.note_look(now, &opener, &reading, read);
        }
    }

    /// For an open whose reads nobody will see, and which [`Self::watch`] did not find `Exact`. Its
    /// program may hold all of the version from now on, but has proved nothing.
    pub fn note_unseen_read(&mut self, now: Now, by: &Caller, reading: &Reading, file_bytes: u64) {
        let all = BytesRead { bytes: file_bytes, file_bytes, is_exact: false, is_copied: false };
        self.note_look(now, by, reading, all);
    }

    /// `read` is all that one open has asked for so far. That may include what the kernel has only
    /// read ahead, so it proves no more than a peek.
    pub fn note_look(&mut self, now: Now, caller: &Caller, reading: &Reading, read: BytesRead) {
        let Reading { version, is_rewritten, is_bare, .. } = *reading;
        let intent = self.intent(caller, reading);
        if intent == Intent::Work {
            self.note_peek(caller.uid, version);
        }
        let shown = self.shown_as(reading.node);
        let place = shown.as_ref().map_or(&reading.place, |it| &it.place).clone();
        let shown = shown.filter(|it| it.version() == Some(version));
        if shown.as_ref().is_some_and(|it| it.purpose == Purpose::Placeholder) {
            return self.note_miss(now, caller, &place);
        }
        let memory = self.bases.get(&place.spot(), &family(caller));
        if self.is_making_backup(caller, &place.name)
            && self.would_move_a_base(now, caller, &memory, version)
        {
            return;
        }
        let is_anothers = reading.is_colleagues || memory.is_saved_by_another(caller);
        if is_anothers && intent == Intent::Work && !is_bare && !memory.records.is_empty() {
            self.note_if_under_lock(caller, &place, version);
        }
        let file = shown.as_ref().map(|it| it.file);
        let copied = file.filter(|_| self.settings().is_copier(&caller.program)).map(|file| {
            // rsync looks from two processes, a parent and its child.
            let parents = memory.records.iter().find(|it| {
                let is_parent = caller.ancestors.iter().any(|id| it.owner == Owner::Process(*id));
                is_parent && it.origin == Origin::Copying
            });
            let target = Target { file, version, purpose: Purpose::Edit };
            parents.map_or_else(|| self.basis(now, caller, &place, Some(target)).base, |it| it.base)
        });
        let extent = match read {
            _ if is_rewritten => Extent::Unknown,
            _ if read.is_most() => Extent::Most,
            BytesRead { bytes, is_exact: true, .. } => Extent::Bytes(bytes),
            _ => Extent::Unknown,
        };
        let is_load = extent == Extent::Most && intent.is_for_user();
        if let Some(loaded) = is_load.then(|| self.shown_as(reading.node)).flatten() {
            self.note_load_of_original(now, caller, &loaded, version);
        }
        // An intent is a guess, and a first base can only add a conflict.
        let user = Owner::User(caller.uid);
        let is_users_first = !intent.is_for_user()
            && !self.settings().is_previewer(&caller.program)
            && (memory.of(user, now).is_none() && memory.behind_of(user).is_none())
            && self.formers_of(&place).is_empty()
            && !self.has_missed(now, caller, &place, &memory);
        let stays_outdated = read.is_copied
            && shown.as_ref().is_some_and(|it| self.holds_older(now, caller, it, version));
        let bytes = if is_rewritten { 0 } else { read.bytes };
        let seen = Seen { version, extent, bytes, is_bare, is_rewritten };
        let (owners, is_previewer) = (self.owners(caller), intent == Intent::Preview);
        self.bases.update(&place.spot(), &family(caller), |memory| {
            for owner in owners {
                match (owner, copied) {
                    (Owner::User(_), _) if !intent.is_for_user() && !is_users_first => {}
                    (Owner::Process(_), Some(earlier)) => {
                        memory.learn(caller, owner, earlier, Origin::Copying)
                    }
                    (Owner::Process(_), _) if stays_outdated => {
                        let own = memory.records.iter_mut().filter(|it| it.owner == owner);
                        own.for_each(|it| it.has_copied = read.is_most().then_some(version));
                    }
                    // An old handle's read must not take back what its program has seen since.
                    _ if shown.is_none() && memory.has_other_version(owner, version, now) => {}
                    _ => memory.note_read(now, caller, owner, seen, shown.is_some()),
                }
            }
            let own = memory.records.iter_mut().filter(|_| is_previewer);
            own.filter(|it| it.owner == Owner::Process(caller.process))
                .for_each(|it| it.is_preview = true);
            if shown.is_some() && is_load {
                memory.inform_shells(caller);
            }
        });
        let first = self.bases.get(&place.spot(), &[caller.process]).records.into_iter();
        let first =
            first.filter(|it| memory.of(it.owner, now).is_none() && it.holds_at(now.wall_ns));
        self.bases.first_reads.extend(first.map(|it| (place.spot(), it)));
        if let Some(file) = self.file_at(&place.spot()).filter(|_| shown.is_none()) {
            self.fall_behind(file);
        }
    }

    /// A filter renames a file away, opens its name to write, and reads the old content under the new
    /// name before it writes. If neither it nor whoever opened that has a base of its own, that is a load (C26).
    fn note_load_of_original(&mut self, now: Now, caller: &Caller, loaded: &Shown, read: OpId) {
        let family = family(caller);
        let handles =
            self.drafts().handles.values().filter(|it| family.contains(&it.opener.process));
        let refills = Vec::from_iter(handles.filter_map(|handle| {
            let draft = &self.drafts().all[&handle.draft];
            let moved = draft.basis.base.version().filter(|_| draft.basis.refills_own_move);
            let removed = draft.live.removed_unread.or(moved);
            let removed = removed.filter(|_| draft.live.handles.len() == 1)?;
            let original = self.shown_at(&draft.place.spot())?.saved?;
            let goes_by_user = |by: &Caller| {
                let known = self.knowledge(now, by, &draft.place);
                known.is_some_and(|it| it.owner == Owner::User(caller.uid))
            };
            // It may have opened the file before the refill made that a copy.
            let is_load = original.version == removed
                && (read == removed || loaded.version() == Some(read))
                && !draft.live.written
                && self.is_colleagues(draft.file, removed)
                && original.content == loaded.saved.as_ref()?.content
                && loaded.place.spot() != draft.place.spot()
                && !draft.live.was_renamed
                && [caller, &handle.opener].into_iter().all(goes_by_user);
            is_load.then(|| (handle.draft, draft.place.spot(), removed))
        }));
        for (id, spot, removed) in refills {
            self.drafts_mut().relink(id, |draft| {
                (draft.basis.base, draft.live.removed_unread) = (Base::Doubted(removed), None);
                draft.basis.refills_own_move = false;
            });
            self.bases.update(&spot, &[], |memory| _ = memory.catch_up(Owner::User(caller.uid)));
        }
    }

    /// Takes back one of the last run's first reads. It may
    /// have reached the journal too, or be cut short.
    pub fn recover_first_read(&mut self, bytes: &[u8]) {
        let Ok((spot, record)) = codec::decode::<(Spot, Record)>(bytes) else { return };
        let process = match record.owner {
            Owner::Process(process) => Some(process),
            Owner::User(_) => None,
        };
        let is_miss = record.origin == Origin::Missing;
        // The journal has what came after it, and so whatever became of it.
        if is_miss && self.shown_at(&spot).is_some() {
            return;
        }
        self.bases.update(&spot, process.as_slice(), |memory| match record.owner {
            Owner::User(uid) if is_miss => memory.misses.extend(Some(uid).zip(record.until_ns)),
            owner if memory.records.iter().all(|it| it.owner != owner) => memory.set(record),
            _ => {}
        });
    }

    /// Whether the caller has a file with a backup's name open, for what it reads to be copied to.
    pub(crate) fn is_making_backup(&self, caller: &Caller, of: &Name) -> bool {
        let own = self.drafts().handles.values().filter(|it| it.opener.process == caller.process);
        // vim names it after the link that it was given.
        let is_backup = |name: &Name| name.is_backup_of(of) || name.as_bytes().ends_with(b"~");
        own.map(|it| &self.drafts().all[&it.draft].place.name).any(is_backup)
    }
}

#[derive(Clone, Copy)]
struct Seen {
    version: OpId,
    extent: Extent,
    bytes: u64,
    is_bare: bool,
    is_rewritten: bool,
}

impl Memory {
    fn has_other_version(&self, owner: Owner, version: OpId, now: Now) -> bool {
        self.of(owner, now).and_then(|it| it.base.version()).is_some_and(|it| it != version)
    }

    fn note_read(&mut self, now: Now, caller: &Caller, owner: Owner, seen: Seen, is_shown: bool) {
        let old = self.of(owner, now);
        // A client that is new here may have come back under another name, with all that its user had.
        // And reading back an outdated rewrite shows nothing of the version that its user has missed.
        if (owner.is_client() || (seen.is_rewritten && !is_shown))
            && old.is_none()
            && let Some(users) = self.behind_of(Owner::User(caller.uid))
        {
            self.put_behind(Behind { owner, ..users });
        }
        let has_only_read_back = self.is_only_reading_back(now, caller, owner, seen.version);
        let is_behind = self.behind_of(owner).is_some();
        let is_same = old.is_some_and(|it| it.base.version() == Some(seen.version));
        let needed = self.behind_of(owner).or(old.as_ref().map(Behind::of)).map(|it| it.had_read);
        let is_load = seen.extent == Extent::Most
            || matches!(needed, Some(Extent::Bytes(bytes)) if seen.bytes >= bytes.max(1));
        let mut has_caught_up = old.is_some_and(|it| is_same && it.has_caught_up);
        if is_load && is_shown {
            has_caught_up |= self.catch_up(owner) && matches!(owner, Owner::User(_));
        } else if is_behind || (old.is_some() && !is_same) {
            // A peek moves the base, which is enough for a change to a part, and leaves the guard to
            // refuse any other. A user is not held back by a version that was saved here.
            if let Some(old) = old.filter(|_| matches!(owner, Owner::Process(_))) {
                self.put_behind(Behind { is_local: true, ..Behind::of(&old) });
            }
            self.behind.iter_mut().filter(|it| it.owner == owner).for_each(|it| {
                it.has_peeked = is_shown;
            });
            if self.behind_of(owner).is_none() {
                return;
            }
        }
        let extent = old.filter(|_| is_same).map_or(seen.extent, |it| it.extent.max(seen.extent));
        let record = Record::by(caller, owner, Base::Edited(seen.version), Origin::Reading);
        let had_read = needed.filter(|it| *it > extent && !is_load);
        let has_copied = old.and_then(|it| it.has_copied).filter(|_| !is_load);
        let has_older = match old {
            _ if owner != Owner::User(caller.uid) && !owner.is_client() => false,
            Some(old) if is_same => old.has_older,
            Some(old) => !old.is_own_save && old.origin != Origin::Missing,
            None => is_behind,
        };
        let has_only_opened = seen.is_bare
            && !old
                .map_or(self.behind_of(owner).is_some_and(|it| it.is_reader), |it| it.has_read());
        let has_file = is_shown && (is_load || extent == Extent::Most);
        let first_move = old.and_then(|it| it.first_move).filter(|_| !has_file);
        let mut record = Record { has_only_opened, has_only_read_back, first_move, ..record };
        if let Owner::Process(_) = owner {
            let unrecorded = if is_behind { Extent::Most } else { Extent::NOTHING };
            let held = old.map_or(unrecorded, |it| it.held());
            record.most_held = if seen.is_bare { held } else { held.max(seen.extent) };
            record.held_another = match old {
                Some(old) if is_same => old.held_another,
                _ => held > Extent::NOTHING,
            };
            record.has_reread = old.is_some_and(|it| is_same && it.has_reread)
                || matches!(held, Extent::Bytes(bytes) if seen.bytes >= bytes);
        }
        self.set(Record { extent, had_read, has_caught_up, has_older, has_copied, ..record });
    }

    /// Whether the caller wrote `version`, and `owner` has read nothing there except in that way.
    fn is_only_reading_back(&self, now: Now, caller: &Caller, owner: Owner, version: OpId) -> bool {
        let is_author = self.of(Owner::Process(caller.process), now).is_some_and(|it| {
            it.base == Base::Edited(version)
                && ((it.origin == Origin::Saving && !it.has_only_appended) || it.has_only_read_back)
        });
        let mut known =
            self.of(owner, now).map(|it| Behind::of(&it)).into_iter().chain(self.behind_of(owner));
        // Then it may have only added to what it had missed.
        let is_behind = self.behind_of(Owner::Process(caller.process)).is_some();
        is_author
            && !is_behind
            && !caller.process.is_client()
            && !known.any(|it| it.has_read_others())
    }

    /// A shell that has run a command to load the file does not save for the program that started it.
    fn inform_shells(&mut self, reader: &Caller) {
        let is_behind = |it: &_| self.behind_of(Owner::Process(*it)).is_some();
        let Some(end) = reader.ancestors.iter().position(is_behind) else { return };
        self.informed.retain(|it| !reader.ancestors[..end].contains(it));
        self.informed.splice(..0, reader.ancestors[..end].iter().copied());
        self.informed.truncate(bound(MAX_INFORMED));
    }
}
