//! Programs know paths. So when a file comes to one in another folder, what was known at the path
//! passes to its name there, and the guard goes on as if the folder had stayed.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::{Base, Content, FileId, Name, OpId, Place, Purpose, Spot};

use super::replaced_folders::Former;
use crate::state::bases::{Extent, Memory, Origin, Owner, PathKey, Record, has_loaded};
use crate::state::behind::Behind;
use crate::state::party::Party;
use crate::{Caller, Judge, Now, spot_of, start_of};

/// A version that those who knew its path have not seen.
#[derive(Clone, Copy)]
pub(crate) struct Missed {
    version: OpId,
    is_render: bool,
    is_link: bool,
    /// Who saved it, if that was on this workstation.
    by: Option<Party>,
}

impl Judge {
    /// Each of `arrivals` is new at its path, or has a new version.
    pub fn follow_paths(&mut self, now: Now, arrivals: impl IntoIterator<Item = FileId>) {
        let mut files = BTreeMap::<FileId, Vec<Place>>::new();
        for arrival in arrivals {
            self.follow_leads(now, arrival);
            if let Some(entry) = self.entry(arrival) {
                files.entry(entry.parent).or_default().push(entry.place());
            }
            if self.is_listed(arrival) {
                for folder in self.heirs(arrival, self.former_folders(arrival)) {
                    files
                        .entry(folder)
                        .or_default()
                        .extend(self.entries_in(folder).map(|it| it.place()));
                }
            }
        }
        for (folder, places) in files {
            let formers = self.former_folders(folder);
            for former in &formers {
                places.iter().for_each(|it| self.follow_former_link(now, former.folder, it));
            }
            if formers.iter().any(|it| self.bases.names.has_group(&it.folder)) {
                for place in places {
                    if let Some(missed) = self.colleagues_work_at(&place.spot()) {
                        self.inherit(now, &place, &formers, Some(missed), None);
                    }
                }
            }
        }
    }

    /// The caller has moved `top` to another path.
    pub fn follow_moved_folder(&mut self, now: Now, caller: &Caller, top: FileId) {
        for (folder, formers) in self.successors(top, self.former_folders(top)) {
            let mut spot = start_of(folder);
            while self.next_name(&mut spot) {
                let shown = self.shown_at(&spot).filter(|it| !it.is_folder() && !it.is_local);
                let Some(seen) = shown.filter(|it| it.has_content()).and_then(|it| it.seen())
                else {
                    continue;
                };
                let by = Some(self.bases.get(&spot, &[]).saved_by.unwrap_or(Party::of(caller)));
                let own = Missed { version: seen.version, is_render: false, is_link: false, by };
                let missed = self.colleagues_work_at(&spot).unwrap_or(own);
                self.inherit(now, &seen.at, &formers, Some(missed), Some(caller));
            }
        }
    }

    /// A program here is filling `place`.
    pub(crate) fn follow_filled_path(&mut self, now: Now, place: &Place) {
        if !self.formers_of(place).is_empty() {
            let (formers, missed) =
                (self.former_folders(place.folder), self.colleagues_work_at(&place.spot()));
            self.inherit(now, place, &formers, missed, None);
        }
    }

    /// The folders from `top` down whose paths lead to bases in former ones.
    fn heirs(&self, top: FileId, formers: Vec<Former>) -> Vec<FileId> {
        let has_bases = |former: &Former| self.has_bases_within(former.folder);
        let all = self.successors(top, formers).into_iter();
        all.filter(|(_, formers)| formers.iter().any(has_bases)).map(|it| it.0).collect()
    }

    pub(crate) fn has_bases_within(&self, top: FileId) -> bool {
        let mut tree = self.listed_tree(top).into_iter().chain([top]);
        tree.any(|it| self.bases.names.has_group(&it))
    }

    pub(crate) fn colleagues_work_at(&self, spot: &Spot) -> Option<Missed> {
        let entry = self.entry(self.file_at(spot)?)?;
        (entry.author.machine != self.machine() && entry.content.size() > 0).then(|| Missed {
            version: entry.made_by,
            is_render: entry.purpose == Purpose::Render,
            is_link: matches!(entry.content, Content::Symlink(_)),
            by: None,
        })
    }

    /// What a party at this workstation has saved there.
    pub(crate) fn neighbours_work_at(&self, spot: &Spot) -> Option<Missed> {
        let by = Some(self.bases.get(spot, &[]).saved_by?);
        let version = self.shown_at(spot).filter(|it| it.has_content())?.version()?;
        Some(Missed { version, is_render: false, is_link: false, by })
    }

    fn inherit(
        &mut self,
        now: Now,
        place: &Place,
        formers: &[Former],
        missed: Option<Missed>,
        mover: Option<&Caller>,
    ) {
        self.bases.steps.observe(now);
        // Anyone may break a lock, unless they are a program that has read it.
        let is_lock =
            self.place_of(place.folder).is_some_and(|it| self.settings().is_lock(&it.name));
        let (mut known, mut owners, mut was_used) = (Memory::default(), BTreeSet::new(), false);
        let path = PathKey::of(&self.path_of(place.folder));
        let parts =
            self.uninherited(formers, &place.name, path, None).into_iter().flat_map(|former| {
                let parts = self.bases.parts(&spot_of(former.folder, &place.name));
                parts.into_iter().map(move |it| (former, former.narrow(it)))
            });
        for (former, mut memory) in parts {
            let spot = spot_of(former.folder, &place.name);
            was_used |= memory != Memory::default() || self.shown_at(&spot).is_some();
            let misses = memory.misses.iter().filter(|it| now.wall_ns < it.1 && !is_lock);
            known.misses.extend(misses.filter(|it| !owners.contains(&Owner::User(it.0))));
            if let Some(wall_ns) = former.wall_ns.filter(|_| self.took_along(former, &place.name)) {
                memory.outlast_file(wall_ns);
            }
            let all = memory.behind.iter().copied().chain(memory.records.iter().map(Behind::of));
            for Behind { owner, is_reader, .. } in all {
                let is_bound = !is_lock || (is_reader && matches!(owner, Owner::Process(_)));
                if owners.insert(owner) && is_bound {
                    known.records.extend(memory.of(owner, now));
                    known.behind.extend(memory.behind_of(owner));
                }
            }
        }
        // Whoever moves a folder has missed nothing by that, and as with a file, it counts as a peek.
        if let Some((mover, Missed { version, by, .. })) = mover.zip(missed) {
            let movers = self.deciders(mover).filter(|it| known.behind_of(*it).is_none());
            // A program may still hold the old content, which must not replace a colleague's.
            let users = self.bases.get(&place.spot(), &[]).behind_of(Owner::User(mover.uid));
            let is_own = by == Some(Party::of(mover)) && users.is_none();
            let is_spared = |it: &Owner| is_own || matches!(it, Owner::User(_));
            let movers = Vec::from_iter(movers.filter(is_spared));
            let has_file =
                |it: &&mut Record| it.origin != Origin::Missing && movers.contains(&it.owner);
            for record in known.records.iter_mut().filter(has_file) {
                if record.base != Base::Edited(version) {
                    record.had_read = record.had_read.or(Some(record.extent));
                    (record.base, record.extent) = (Base::Edited(version), Extent::Unknown);
                }
                record.until_ns = None;
            }
        }
        known.records.iter_mut().for_each(|it| it.inherited_at = Some(path));
        known.behind.iter_mut().for_each(|it| it.inherited_at = Some(path));
        for known in known.in_parts().into_iter().filter(|_| was_used) {
            self.bases.update(&place.spot(), &known.processes(), |memory| {
                memory.inherited = Some((formers[0].folder, path));
                memory.inherit(now, &known, missed);
            });
        }
    }

    /// The former folders that still have something to say of `place`.
    pub(crate) fn formers_of(&self, place: &Place) -> Vec<Former> {
        let formers = self.former_folders(place.folder);
        if formers.is_empty() {
            return formers;
        }
        let path = PathKey::of(&self.path_of(place.folder));
        self.uninherited(&formers, &place.name, path, Some(place.folder))
    }

    /// Leaves out those whose bases at `name` have passed to `own`, or to a later one of them.
    pub(crate) fn uninherited(
        &self,
        formers: &[Former],
        name: &Name,
        path: PathKey,
        own: Option<FileId>,
    ) -> Vec<Former> {
        let inherited_by = |folder| {
            let (source, at) = self.bases.get(&spot_of(folder, name), &[]).inherited?;
            (at == path).then_some(source)
        };
        let mut end = own.and_then(inherited_by);
        let counts = |it: &&Former| {
            let counts = end != Some(it.folder);
            end = end.or_else(|| inherited_by(it.folder));
            counts
        };
        formers.iter().take_while(counts).map(|it| Former { path: Some(path), ..*it }).collect()
    }

    /// Those of a folder that is to move, each with whether it is one at the path that it leaves.
    pub fn heirs_of_move(&self, top: FileId, to: &Place) -> Vec<(FileId, bool)> {
        let leaving = self.heirs(top, self.former_folders(top)).into_iter().map(|it| (it, true));
        let arriving =
            self.heirs(top, self.formers_if_at(top, to)).into_iter().map(|it| (it, false));
        leaving.chain(arriving).collect()
    }
}

impl Memory {
    /// Takes over `known`, except for owners that know as much here.
    pub(crate) fn inherit(&mut self, now: Now, known: &Memory, missed: Option<Missed>) {
        let saver = missed.and_then(|it| it.by);
        for &(uid, until_ns) in &known.misses {
            if saver.is_none_or(|it| it.uid() != uid)
                && self.misses.iter().all(|it| it.0 != uid)
                && self.of(Owner::User(uid), now).is_none()
            {
                self.misses.push((uid, until_ns));
            }
        }
        let current = known.records.iter().filter(|it| known.behind_of(it.owner).is_none());
        for behind in known.behind.iter().copied().chain(current.map(Behind::of)) {
            let record = known.of(behind.owner, now);
            let own = self.of(behind.owner, now).filter(|it| it.origin != Origin::Missing);
            let missed = missed
                .filter(|_| saver.is_none_or(|by| record.is_some_and(|it| it.is_apart_from(by))));
            if missed.is_some_and(|it| it.version != behind.base()) {
                self.widen(behind.owner, behind.inherited_at);
            }
            // What a program read at this folder's earlier path is not what it has open from this one.
            let holds_former = missed.is_some()
                && behind.inherited_at.is_some()
                && record.is_some_and(|it| has_loaded(it.owner, it.origin));
            if !holds_former
                && own.is_some_and(|it| it.extent >= behind.had_read || it.had_read.is_some())
            {
                continue;
            }
            record.filter(|_| own.is_none()).into_iter().for_each(|it| self.set(it));
            match missed {
                Some(missed) if missed.version == behind.base() => {}
                Some(missed) => self.fall_behind(Behind {
                    missed_render: missed.is_render,
                    missed_link: missed.is_link,
                    missed_user: behind.missed_user || saver.is_some(),
                    is_removed_here: false,
                    moved: None,
                    is_copied: false,
                    ..behind
                }),
                None => {
                    known.behind_of(behind.owner).into_iter().for_each(|it| self.put_behind(it))
                }
            }
        }
    }

    /// The owner has missed this file at `path`. If it had inherited a base at another, that now counts for
    /// every path that the folder has had, as its own would.
    fn widen(&mut self, owner: Owner, path: Option<PathKey>) {
        let records = self.records.iter_mut().map(|it| (it.owner, &mut it.inherited_at));
        let behind = self.behind.iter_mut().map(|it| (it.owner, &mut it.inherited_at));
        for (_, at) in records.chain(behind).filter(|it| it.0 == owner) {
            at.take_if(|at| path.is_some_and(|path| path != *at));
        }
    }
}
