//! A SQLite database and its journals.
//!
//! A journal means something only beside the very bytes that it was written for. So it stays on
//! this workstation, the mount folds it into each save of its database, and it goes when the draft
//! that it belongs to does. Every version of a database is then whole, and needs no journal.

mod foreign;
pub(crate) mod logs;
mod prepared;
mod queued;
mod read_only;

use std::collections::BTreeMap;
use std::ops::Range;

use rushes_ledger::{Name, OpId, Place, Spot};
use rushes_programs::sqlite::JOURNAL_SUFFIXES;
use rushes_programs::{Attachment, Shown, family};

use crate::state::queue::{Action, Filling, Put};
use crate::{Caller, DraftId, Drive, Errno, HandleId, Locker, NodeId, Now, Reach, Stat, Stop};

const INDEX_SUFFIX: &[u8] = b"-shm";

/// The files that connections here have locked, until their last draft and lock have gone.
pub(crate) type Databases = BTreeMap<NodeId, Database>;

pub(crate) struct Database {
    place: Place,
    /// The draft that its journals belong to.
    draft: Option<DraftId>,
    /// The version that they amount to, for when readers outlast that draft.
    version: Option<OpId>,
    is_locked: bool,
    /// Its rollback journal, log and index, as they were at the last rename here. Its connections
    /// keep those open, whatever they or it are called.
    parts: [Option<NodeId>; 3],
    /// Its bytes came with a journal, which has yet to be taken from the hub.
    needs_shared_journal: bool,
}

/// The names that a database's journals have.
pub(crate) fn journal_places(database: &Place) -> [Option<Place>; 2] {
    JOURNAL_SUFFIXES.map(|suffix| beside(database, suffix))
}

fn beside(database: &Place, suffix: &[u8]) -> Option<Place> {
    let name = Name::new([database.name.as_bytes(), suffix].concat()).ok()?;
    Some(Place { folder: database.folder, name })
}

fn stem_of(place: &Place, suffixes: &[&[u8]]) -> Option<Spot> {
    let stem = suffixes.iter().find_map(|suffix| place.name.as_bytes().strip_suffix(*suffix))?;
    Some(Place { folder: place.folder, name: Name::new(stem).ok()? }.spot())
}

impl Drive {
    /// A connection has been granted [`Self::lock`]. Journals that were written for other bytes than
    /// its own go now, or it is refused while their connections are still at work.
    pub fn enter_database(&mut self, now: Now, node: NodeId, seen: Locker) -> Result<(), Stop> {
        let Some(shown) = self.shown_as(node).filter(|it| !it.is_local) else { return Ok(()) };
        self.require_no_missing_journal(node)?;
        self.locks.note_sqlites(shown.file);
        let (version, spot) = (shown.version(), shown.place.spot());
        let draft = match seen {
            Locker::Draft(draft) => Some(draft),
            Locker::Version(_) => None,
        };
        let known = self.locks.databases.contains_key(&node).then_some(node);
        for other in known.into_iter().chain(self.database_at(&spot)) {
            let Some(database) = self.locks.databases.get(&other) else { continue };
            let is_same = other == node
                && match database.draft.and_then(|id| self.drafts.all.get(&id)) {
                    Some(_) if draft.is_some() => draft == database.draft,
                    Some(owner) => owner.live.grown_from == version,
                    None => database.version == version,
                };
            if !is_same && database.is_locked {
                return Err(Errno::Locked.because("programs here are using an older version"));
            } else if !is_same {
                self.end_database(now, other);
            }
        }
        let draft = draft.or_else(|| self.locks.databases.get(&node)?.draft);
        let parts = self.locks.databases.get(&node).map(|it| it.parts).unwrap_or_default();
        let needs_shared_journal = self.has_shared_journal(node) && self.takes_shared_journal(node);
        let database = Database {
            place: shown.place,
            draft,
            version,
            is_locked: true,
            parts,
            needs_shared_journal,
        };
        self.locks.databases.insert(node, database);
        shown.saved.into_iter().for_each(|it| self.note_committed_database(it));
        Ok(())
    }

    /// The handle's process holds a connection's lock. SQLite looks at the database afresh in each
    /// transaction, so what it writes is built on the draft, whatever it had read before.
    pub fn trust_connection(&mut self, handle: HandleId) {
        let Some(own) = self.drafts.handles.get(&handle) else { return };
        let (process, draft) = (own.opener.process, &self.drafts.all[&own.draft]);
        for id in &draft.live.handles {
            let handle = self.drafts.handles.get_mut(id).expect("its draft lists it");
            if handle.opener.process == process && !handle.unsaved.is_replacing {
                (handle.unread, handle.guarded.reach) = (None, Reach::Whole);
            }
        }
    }

    /// No program here holds a lock on it. Returns whether it has ceased to count as a database.
    pub fn leave_database(&mut self, now: Now, node: NodeId) -> bool {
        let Some(database) = self.locks.databases.get_mut(&node) else { return true };
        database.is_locked = false;
        let has_ended = database.draft.is_none_or(|id| !self.drafts.all.contains_key(&id));
        if has_ended {
            self.end_database(now, node);
        }
        has_ended
    }

    /// For each write to a draft. A database without a journal shows its commits only by a sync or an
    /// unlock, and need do neither.
    pub(super) fn note_if_unjournalled(&mut self, id: DraftId) {
        let draft = &self.drafts.all[&id];
        if !draft.may_hold_commits
            && self.draft_of_database(draft.node) == Some(id)
            && self.shown_journals(draft.node).iter().flatten().all(|it| !it.is_local)
            && !self.drafts.is_being_replaced(id)
            && let Some(draft) = self.drafts.all.edit(&id)
        {
            draft.may_hold_commits = true;
        }
    }

    /// Call it after each save of that draft.
    pub fn note_database_saved(&mut self, node: NodeId, version: Option<OpId>) {
        self.locks.databases.entry(node).and_modify(|database| database.version = version);
    }

    /// Whether the file's last save is the one that its journals amount to.
    pub fn is_journals_version(&self, stat: &Stat) -> bool {
        let version = stat.saved.as_ref().map(|saved| saved.version);
        self.locks.databases.get(&stat.node).is_some_and(|database| database.version == version)
    }

    /// The draft that a database's journals belong to, while it is open.
    pub fn draft_of_database(&self, node: NodeId) -> Option<DraftId> {
        self.locks.databases.get(&node)?.draft.filter(|id| self.drafts.all.contains_key(id))
    }

    /// The rollback journal and the write-ahead log of a file that may be a database.
    pub fn journals_of(&self, node: NodeId) -> [Option<Stat>; 2] {
        let is_its_own = |it: &Shown| !self.is_stranger_to(node, it);
        self.shown_journals(node).map(|shown| shown.filter(is_its_own).map(|it| self.stat_of(it)))
    }

    /// The open database that this is a journal of.
    pub fn database_of_journal(&self, node: NodeId) -> Option<NodeId> {
        self.database_with(node, 0..2).or_else(|| self.database_beside(node, &JOURNAL_SUFFIXES))
    }

    /// The open database that this is the `-shm` file of.
    pub fn database_of_index(&self, node: NodeId) -> Option<NodeId> {
        self.database_with(node, 2..3).or_else(|| self.database_beside(node, &[INDEX_SUFFIX]))
    }

    /// Where a file that is open to write is, if it has a journal's name.
    pub fn place_of_journal(&self, node: NodeId) -> Option<(NodeId, Name)> {
        let (_, draft) = self.drafts.of(node).next()?;
        stem_of(&draft.place, &JOURNAL_SUFFIXES)?;
        let stat = self.stat_of(self.shown_as(node)?);
        Some((stat.parent, stat.name))
    }

    /// The file that a journal with this name would belong to.
    pub fn stem_of_journal(&self, folder: NodeId, name: &Name) -> Option<Stat> {
        let place = Place { folder: self.nodes.file(folder)?, name: name.clone() };
        let stem = self.shown_at(&stem_of(&place, &JOURNAL_SUFFIXES)?)?;
        Some(stem).filter(|it| !it.is_folder() && !it.is_local).map(|it| self.stat_of(it))
    }

    /// Call it before each rename, which may part an open database from its journals.
    pub fn note_parts_of_databases(&mut self) {
        for node in Vec::from_iter(self.locks.databases.keys().copied()) {
            let [rollback, log] = self.shown_journals(node);
            let index = self.shown_part(node, 2, INDEX_SUFFIX);
            let parts = [rollback, log, index].map(|it| Some(it.filter(|it| it.is_local)?.node));
            self.locks.databases.entry(node).and_modify(|it| it.parts = parts);
        }
    }

    /// Whether it is an open database's journal, and would still look like one there.
    pub(super) fn stays_a_journal(&self, node: NodeId, to: &Place) -> bool {
        self.database_with(node, 0..2).is_some() && self.is_journal(to)
    }

    /// Whether a journal came with the file, as when both were copied onto the drive.
    pub fn has_shared_journal(&self, node: NodeId) -> bool {
        self.shown_journals(node).iter().flatten().any(|it| !it.is_local && it.saved.is_some())
    }

    /// Takes such journals from the hub, and keeps them here. Save the whole database first.
    pub fn adopt_journals(&mut self, now: Now, node: NodeId, only: Option<NodeId>) {
        let is_wanted = |it: &Shown| !it.is_local && only.is_none_or(|only| only == it.node);
        for shown in self.shown_journals(node).into_iter().flatten().filter(is_wanted) {
            self.send_marks(now, &shown.place.spot());
            let (Some(seen), Some(filling)) = (shown.seen(), Filling::of(&shown)) else { continue };
            let mut clear = self.new_op(now, shown.file, Action::Clear(seen));
            clear.drains = Some(shown.place.folder);
            let (file, put) = (self.new_file_id(), Put::creation(shown.place, filling, None));
            let copy = self.new_op(now, file, Action::Put(put));
            for id in self.drafts.ids_of(shown.node) {
                self.drafts.relink(id, |draft| {
                    (draft.is_local, draft.file, draft.live.grown_from) =
                        (true, file, Some(copy.id))
                });
            }
            self.queue.push(clear);
            self.queue.push(copy);
        }
        let has_more = self.has_shared_journal(node);
        self.locks.databases.entry(node).and_modify(|it| it.needs_shared_journal &= has_more);
    }

    /// The handle has written what no journal holds. If its file was taken for one, that becomes
    /// an ordinary new file, and what it held as a journal is never sent.
    pub fn note_not_journal(&mut self, now: Now, handle: HandleId) {
        let Some(own) = self.drafts.handles.get(&handle) else { return };
        let draft = &self.drafts.all[&own.draft];
        if !draft.is_local || draft.is_detached() || !self.is_journal(&draft.place) {
            return;
        }
        let (caller, node, place) = (own.opener.clone(), draft.node, draft.place.clone());
        self.send_marks(now, &place.spot());
        let last = self.queue.last_at(&place.spot());
        if let Some(turn) = last.filter(|it| self.queue.ops[it].is_local()) {
            self.queue.remove(turn);
        }
        let basis = self.judge_mut().basis(now, &caller, &place, None);
        for id in self.drafts.ids_of(node) {
            self.drafts.relink(id, |draft| {
                (draft.is_local, draft.basis) = (false, basis);
                draft.attachment = Attachment::Introduces { has_lost_file: false };
                let live = &mut draft.live;
                (live.grown_from, live.grew_from_content) = (None, false);
                (live.marked_by, live.emptied) = (None, None);
            });
        }
        self.note_change(now, handle);
    }

    /// Whether a file there that stays on this workstation is a database's journal.
    pub(crate) fn is_journal(&self, place: &Place) -> bool {
        stem_of(place, &JOURNAL_SUFFIXES).is_some()
            && !self.settings.is_local(&place.name)
            && !Self::is_kept_name(&place.name)
    }

    /// Whether the caller's new file there stays on this workstation. Only a connection makes a
    /// journal. One that can only read is known by its lock, and makes none beside another.
    pub(super) fn stays_here_for(&self, caller: &Caller, place: &Place) -> bool {
        let is_connection = |node: NodeId| {
            let family = family(caller);
            let mut handles = self.drafts.of(node).flat_map(|(_, draft)| &draft.live.handles);
            handles.any(|it| family.contains(&self.drafts.handles[it].opener.process))
                || (self.locks.databases[&node].is_locked
                    && self.shown_journals(node).iter().flatten().all(|it| !it.is_local))
        };
        let database = stem_of(place, &JOURNAL_SUFFIXES).and_then(|it| self.database_at(&it));
        self.has_local_name(place) || database.is_some_and(is_connection)
    }

    /// Whether a new file there may stay on this workstation.
    pub(super) fn stays_here(&self, place: &Place) -> bool {
        self.has_local_name(place)
            || stem_of(place, &JOURNAL_SUFFIXES).is_some_and(|it| self.database_at(&it).is_some())
    }

    /// At the start, as no draft goes on. Returns the names of the databases that had journals.
    pub(super) fn drop_interrupted_journals(&mut self, now: Now) -> Vec<Spot> {
        let saved = self.queue.index.local.turns().filter_map(|turn| self.queue.ops[&turn].put());
        let open = self.drafts.all.values().filter(|draft| draft.is_local);
        let places = saved.map(|put| &put.at).chain(open.map(|draft| &draft.place));
        let places = places.filter(|place| self.is_journal(place));
        let journals = places.filter_map(|it| Some((it.spot(), stem_of(it, &JOURNAL_SUFFIXES)?)));
        let (journals, databases): (Vec<_>, _) = journals.unzip();
        for journal in journals {
            if let Some(shown) = self.shown_at(&journal) {
                self.drop_journal(now, &shown);
            }
        }
        databases
    }

    fn end_database(&mut self, now: Now, node: NodeId) {
        for journal in self.shown_journals(node).into_iter().flatten() {
            self.drop_journal(now, &journal);
        }
        self.locks.databases.remove(&node);
    }

    fn drop_journal(&mut self, now: Now, journal: &Shown) {
        if journal.is_local {
            self.observing(now.wall_ns, vec![journal.place.clone()], |drive| {
                drive.remove_file(now, &Caller::default(), journal)
            });
        }
    }

    fn shown_journals(&self, node: NodeId) -> [Option<Shown>; 2] {
        [0, 1].map(|part| self.shown_part(node, part, JOURNAL_SUFFIXES[part]))
    }

    fn shown_part(&self, node: NodeId, part: usize, suffix: &[u8]) -> Option<Shown> {
        let known = self.locks.databases.get(&node);
        let renamed = known.and_then(|it| self.shown_as(it.parts[part]?));
        renamed.filter(|it| it.is_local).or_else(|| {
            let place = known.map(|it| self.place_of_database(it).clone());
            let place = place.or_else(|| Some(self.shown_as(node)?.place))?;
            self.shown_at(&beside(&place, suffix)?.spot()).filter(|it| !it.is_folder())
        })
    }

    /// Its connections go on using that name, even if a colleague has moved it.
    fn place_of_database<'a>(&'a self, database: &'a Database) -> &'a Place {
        let draft = database.draft.and_then(|id| self.drafts.all.get(&id));
        draft.map_or(&database.place, |draft| &draft.place)
    }

    fn database_at(&self, spot: &Spot) -> Option<NodeId> {
        let mut databases = self.locks.databases.iter();
        databases.find(|(_, it)| self.place_of_database(it).spot() == *spot).map(|(node, _)| *node)
    }

    fn database_with(&self, part: NodeId, among: Range<usize>) -> Option<NodeId> {
        let mut databases = self.locks.databases.iter();
        databases
            .find(|(_, it)| it.parts[among.clone()].contains(&Some(part)))
            .map(|(node, _)| *node)
    }

    fn database_beside(&self, node: NodeId, suffixes: &[&[u8]]) -> Option<NodeId> {
        let (_, draft) = self.drafts.of(node).next()?;
        self.database_at(&stem_of(&draft.place, suffixes)?)
    }
}
