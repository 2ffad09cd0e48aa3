//! A folder that takes another's path takes over the bases in it, as programs know only paths.

use std::collections::BTreeSet;

use rushes_ledger::limits::bound;
use rushes_ledger::{Base, DrivePath, FileId, Name, OpId, Place, Purpose, Spot};

use super::bases::family;
use crate::state::bases::{Departure, Memory, Owner, PathKey};
use crate::state::drafts::Basis;
use crate::{Caller, Judge, Now, ProcessId, Shown, spot_of, start_of};

/// How many former folders a name tells apart. What was known in earlier ones is kept together, in
/// an *attic*: a folder that never existed, and that counts as the earliest to have had the name.
const MAX_FORMERS: usize = 32;

/// A folder that had a path before.
#[derive(Clone, Copy)]
pub(crate) struct Former {
    pub folder: FileId,
    /// When it lost the path. `None` if that was a colleague's doing.
    pub wall_ns: Option<i64>,
    /// The process here that renamed it, or a folder above it.
    pub mover: Option<ProcessId>,
    /// Set by [`Judge::uninherited`].
    pub path: Option<PathKey>,
}

/// A file that comes to the path of one in the `replaced` folder.
pub struct Succession {
    pub shown: Shown,
    pub replaced: FileId,
    pub base: OpId,
    /// The version that it takes the place of, if its program may not know that.
    pub doubted: Option<OpId>,
}

impl Former {
    /// The part of one of its names' `memory` that is about the path.
    pub fn narrow(&self, mut memory: Memory) -> Memory {
        let counts = |at: Option<PathKey>| at.zip(self.path).is_none_or(|(at, path)| at == path);
        memory.records.retain(|it| counts(it.inherited_at));
        memory.behind.retain(|it| counts(it.inherited_at));
        memory
    }
}

impl Judge {
    pub fn note_folder_left(&mut self, spot: &Spot, folder: FileId, wall_ns: Option<i64>) {
        self.note_departure(spot, folder, wall_ns, None);
    }

    pub fn note_folder_renamed(&mut self, now: Now, by: &Caller, spot: &Spot, folder: FileId) {
        self.note_departure(spot, folder, Some(now.wall_ns), Some(by.process));
    }

    fn note_departure(
        &mut self,
        spot: &Spot,
        folder: FileId,
        wall_ns: Option<i64>,
        mover: Option<ProcessId>,
    ) {
        let (mut dropped, max_formers) = (Vec::new(), bound(MAX_FORMERS));
        self.bases.update(spot, &[], |memory| {
            let is_same = |it: &Departure| former(*it).is_some_and(|it| it.folder == folder);
            // The hub's news of a change made here must not pass for a colleague's.
            if wall_ns.is_some() || !memory.departure.as_ref().is_some_and(is_same) {
                let last = memory.departure.replace(Departure::Folder { folder, wall_ns, mover });
                memory.earlier.splice(..0, last.filter(|it| former(*it).is_some()));
                memory.earlier.retain(|it| !is_same(it));
                dropped = memory.earlier.split_off(memory.earlier.len().min(max_formers));
            }
        });
        let dropped = dropped.into_iter().filter_map(former);
        let mut next = Vec::from_iter(dropped.map(|it| (it, spot.clone(), spot.clone())));
        let mut seen = BTreeSet::new();
        while let Some((former, from, to)) = next.pop() {
            if seen.insert((from, former.folder)) && self.has_bases_within(former.folder) {
                next.extend(self.put_in_attic(&to, former));
            }
        }
    }

    /// Copies what was known in a former folder of `at` to that name's attic. Returns the folders that
    /// have been inside it, latest first, each with its name there and in the attic.
    fn put_in_attic(&mut self, at: &Spot, former: Former) -> Vec<(Former, Spot, Spot)> {
        let attic = at.lock_id().with_case(former.folder.case());
        self.bases.update(at, &[], |memory| {
            let departure = Departure::Folder { folder: attic, wall_ns: None, mover: None };
            memory.earlier.retain(|it| *it != departure);
            memory.earlier.push(departure);
        });
        if former.folder == attic {
            return Vec::new();
        }
        let known = self.bases.names.group(&former.folder).into_iter().map(|it| it.0);
        let leading = self.entries_in(former.folder).filter(|it| it.content.blocks().is_none());
        let mut inner = Vec::new();
        for key in BTreeSet::from_iter(known.chain(leading.map(|it| it.key()))) {
            let [from, to] = [former.folder, attic].map(|folder| Spot { folder, key: key.clone() });
            let shown = self.shown_at(&from);
            for mut part in self.bases.parts(&from) {
                former.wall_ns.filter(|_| shown.is_some()).inspect(|it| part.outlast_file(*it));
                self.bases.update(&to, &part.processes(), |memory| {
                    memory.take_bases(&part);
                    memory.misses.extend(part.misses);
                    memory.saved_by = part.saved_by.or(memory.saved_by);
                });
            }
            self.leads_left_at(&from).into_iter().rev().for_each(|it| self.leave_lead(&to, it));
            let there =
                shown.filter(|it| it.is_folder()).map(|it| Former { folder: it.file, ..former });
            inner.extend(
                there
                    .into_iter()
                    .chain(self.departed(&from))
                    .map(|it| (it, from.clone(), to.clone())),
            );
        }
        inner
    }

    /// Latest first.
    pub(crate) fn former_folders(&self, folder: FileId) -> Vec<Former> {
        self.lineage(folder).into_iter().rev().fold(Vec::new(), |above, folder| {
            self.place_of(folder).map_or(Vec::new(), |at| self.formers_at(&above, &at, folder))
        })
    }

    /// Those that `folder` would have at `to`.
    pub(crate) fn formers_if_at(&self, folder: FileId, to: &Place) -> Vec<Former> {
        self.formers_at(&self.former_folders(to.folder), to, folder)
    }

    /// The folders other than `own` that left `place`, or had that name in a former folder `above`.
    fn formers_at(&self, above: &[Former], place: &Place, own: FileId) -> Vec<Former> {
        let all = self.departed(&place.spot()).chain(self.formers_within(above, &place.name));
        let mut seen = BTreeSet::from([own]);
        all.filter(|it| seen.insert(it.folder)).collect()
    }

    fn formers_within(&self, above: &[Former], name: &Name) -> impl Iterator<Item = Former> {
        above.iter().flat_map(|above| {
            let spot = spot_of(above.folder, name);
            let there = self.shown_at(&spot).filter(|it| it.is_folder());
            let there = there.map(|it| Former { folder: it.file, ..*above });
            there.into_iter().chain(self.departed(&spot))
        })
    }

    fn departed(&self, spot: &Spot) -> impl Iterator<Item = Former> + use<> {
        let memory = self.bases.get(spot, &[]);
        memory.departure.into_iter().chain(memory.earlier).filter_map(former)
    }

    /// The former folder in which the hub is to check a base at `name`. That is the latest, unless
    /// someone is behind in an earlier one and the name has not been used since.
    pub(crate) fn replaced_folder(&self, formers: &[Former], name: &Name) -> Option<FileId> {
        let spots = || formers.iter().map(|it| spot_of(it.folder, name));
        let has_missed = |spot: &Spot| !self.bases.get(spot, &[]).behind.is_empty();
        let was_used = |spot: &Spot| {
            has_missed(spot)
                || self.shown_at(spot).is_some()
                || self.bases.get(spot, &[]).departure.is_some()
        };
        let looks_back = formers.len() > 1 && spots().any(|it| has_missed(&it));
        spots().find(|it| !looks_back || was_used(it)).map(|it| it.folder)
    }

    /// `refill` is the purpose of the new content, if the name is empty.
    pub(crate) fn former_base(
        &self,
        now: Now,
        caller: &Caller,
        owner: Owner,
        formers: &[Former],
        name: &Name,
        refill: Option<Purpose>,
    ) -> Option<Base> {
        formers.iter().find_map(|former| {
            let spot = spot_of(former.folder, name);
            let mut memory = former.narrow(match owner {
                Owner::Process(process) => self.bases.get(&spot, &[process]),
                Owner::User(_) => self.bases.get(&spot, &[]),
            });
            // Once a colleague has emptied the path, a user who had missed nothing starts afresh.
            let is_over = formers[0].wall_ns.is_none()
                && refill.is_some()
                && matches!(owner, Owner::User(_))
                && memory.behind_of(owner).is_none();
            // A file that went with a folder that was moved here has left its path like any other.
            if let Some(wall_ns) =
                former.wall_ns.filter(|_| !is_over && self.took_along(*former, name))
            {
                memory.outlast_file(wall_ns);
            }
            let base = match memory.behind_of(owner).filter(|it| it.is_removed_here).zip(refill) {
                Some((behind, Purpose::Render)) if behind.missed_render => Some(Base::Nothing),
                Some((behind, _)) if behind.missed_user || memory.is_saved_by_another(caller) => {
                    Some(Base::Edited(OpId::NONE))
                }
                Some((behind, _)) => Some(Base::Edited(behind.knew)),
                None => memory.base(owner, now, refill.is_some()),
            };
            base.filter(|_| self.speaks_for(owner, caller, &memory))
        })
    }

    /// Whether a file of that name went with a folder that was moved here.
    pub(crate) fn took_along(&self, former: Former, name: &Name) -> bool {
        former.wall_ns.is_some() && self.shown_at(&spot_of(former.folder, name)).is_some()
    }

    /// `top`, if it has `formers`, and each folder in view below it that then has some too.
    pub(crate) fn successors(
        &self,
        top: FileId,
        formers: Vec<Former>,
    ) -> Vec<(FileId, Vec<Former>)> {
        let (mut next, mut seen, mut found) = (vec![(top, formers)], BTreeSet::new(), Vec::new());
        while let Some((folder, formers)) = next.pop() {
            if formers.is_empty() || !seen.insert(folder) {
                continue;
            }
            let mut spot = start_of(folder);
            while self.next_name(&mut spot) {
                let inner = self.shown_at(&spot).filter(|it| !it.is_local && it.is_folder());
                next.extend(inner.map(|inner| {
                    let others = self.formers_within(&formers, &inner.place.name);
                    (inner.file, others.filter(|it| it.folder != inner.file).collect())
                }));
            }
            found.push((folder, formers));
        }
        found
    }

    /// The files in `folder`, which is about to move to `to`, that replace one known at their path.
    /// Those that are only drafts are given that base instead.
    pub fn successions(
        &mut self,
        now: Now,
        caller: &Caller,
        folder: FileId,
        to: &Place,
    ) -> Vec<Succession> {
        let mut found = Vec::new();
        let (top, depth) = (
            [self.path_of(to.folder).0, vec![to.name.clone()]].concat(),
            self.path_of(folder).0.len(),
        );
        // What was known at the path has passed to it already, if it was the last to leave.
        let is_back = self.departed(&to.spot()).next().is_some_and(|it| it.folder == folder);
        for (folder, formers) in self.successors(folder, self.formers_if_at(folder, to)) {
            let below = self.path_of(folder).0.into_iter().skip(depth);
            let path = PathKey::of(&DrivePath(top.iter().cloned().chain(below).collect()));
            let mut spot = start_of(folder);
            while self.next_name(&mut spot) {
                let shown = self.shown_at(&spot).filter(|it| !it.is_local && !it.is_folder());
                let Some(shown) = shown else { continue };
                let name = &shown.place.name;
                let formers = self.uninherited(&formers, name, path, is_back.then_some(folder));
                let moved = self.published_over(caller, &formers, name);
                let base = moved.map(Base::RefilledUnread);
                let base = base.or_else(|| self.succession_base(now, caller, &formers, &shown));
                let base = base.filter(|_| !self.settings().is_lock(name));
                let replaced = moved.map(|_| formers[0].folder);
                let replaced = replaced.or_else(|| self.replaced_folder(&formers, name));
                let Some((base, replaced)) = base.zip(replaced) else { continue };
                let doubted = moved.or_else(|| {
                    self.doubted_base(now, caller, &spot_of(replaced, name), base.staying())
                });
                let Some(base) = base.version().or(doubted) else { continue };
                if shown.saved.is_some() {
                    found.push(Succession { shown, replaced, base, doubted });
                    continue;
                }
                for id in self.drafts().ids_of(shown.node) {
                    let base = doubted.map_or(Base::Refilled(base), Base::RefilledUnread);
                    let replaced = Some(replaced);
                    self.drafts_mut()
                        .relink(id, |it| it.basis = Basis { base, replaced, ..it.basis });
                }
            }
        }
        found
    }

    /// A program that only brings back the version that it had, and has missed nobody's work but its own
    /// user's, is judged by what that user knows.
    fn succession_base(
        &self,
        now: Now,
        caller: &Caller,
        formers: &[Former],
        arriving: &Shown,
    ) -> Option<Base> {
        let (name, refill) = (&arriving.place.name, Some(arriving.purpose));
        let base_of = |owner| self.former_base(now, caller, owner, formers, name, refill);
        let (owner, base) = self.deciders(caller).find_map(|it| Some(it).zip(base_of(it)))?;
        let has_missed = |former: &Former| {
            let memory = self.bases.get(&spot_of(former.folder, name), &family(caller));
            memory.behind_of(owner).is_some_and(|it| !it.is_local)
                || memory.is_saved_by_another(caller)
                || memory.copy.is_some()
        };
        let is_back = arriving.version().is_some_and(|it| base == Base::Edited(it))
            && !formers.iter().any(has_missed);
        let users = is_back.then(|| base_of(Owner::User(caller.uid))).flatten();
        users.filter(|it| it.version().is_some()).or(Some(base))
    }
}

fn former(departure: Departure) -> Option<Former> {
    match departure {
        Departure::Folder { folder, wall_ns, mover } => {
            Some(Former { folder, wall_ns, mover, path: None })
        }
        Departure::File { .. } => None,
    }
}
