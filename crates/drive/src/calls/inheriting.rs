//! Programs know paths. So when a colleague's file comes to one in another folder, whoever knew the
//! path falls behind it there, and the guard goes on as if the folder had stayed.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::{FileId, Name, Place, Purpose, Spot};

use super::replaced_folders::Former;
use crate::state::bases::{Memory, Origin, Owner, Record};
use crate::state::behind::Behind;
use crate::state::spot_of;
use crate::{Drive, Errno, Now, Stop};

impl Drive {
    /// Each of `arrivals` is new at its path, or has a new version.
    pub(crate) fn follow_paths(&mut self, now: Now, arrivals: impl IntoIterator<Item = FileId>) {
        let mut files = BTreeMap::<FileId, Vec<FileId>>::new();
        for arrival in arrivals {
            match self.mirror.entry(arrival).filter(|it| !it.is_folder()) {
                Some(entry) => files.entry(entry.parent).or_default().push(arrival),
                None if self.mirror.listings.contains_key(&arrival) => {
                    for folder in self.heirs(arrival) {
                        let inner = self.mirror.entries_in(folder).filter(|it| !it.is_folder());
                        files.entry(folder).or_default().extend(inner.map(|it| it.id));
                    }
                }
                None => {}
            }
        }
        for (folder, files) in files {
            let mut formers = self.former_folders(folder);
            formers.retain(|it| self.bases.names.has_group(&it.folder));
            if !formers.is_empty() {
                self.bases.steps.observe(now);
                files.into_iter().for_each(|file| _ = self.inherit(now, file, &formers));
            }
        }
    }

    /// Once `top` has left its path, nothing shows which of its files were missed there.
    pub(super) fn list_heirs(&mut self, now: Now, top: FileId) -> Result<(), Stop> {
        let (mut stop, mut room) = (Ok(()), self.settings.max_view_entries / 2);
        for folder in self.heirs(top) {
            match self.visit(now, folder) {
                Err(Stop::Refused(refusal)) if refusal.errno == Errno::NotFound => {}
                visit => stop = stop.and(visit),
            }
            // Any more would push the first out of the view, and this would never end.
            let Some(left) = room.checked_sub(self.mirror.entries_in(folder).count()) else {
                break;
            };
            room = left;
        }
        stop
    }

    /// The folders from `top` down whose paths lead to bases in former ones.
    fn heirs(&self, top: FileId) -> Vec<FileId> {
        let has_bases = |former: &Former| {
            let mut tree =
                self.mirror.listed_tree(former.folder).into_iter().chain([former.folder]);
            tree.any(|it| self.bases.names.has_group(&it))
        };
        let all = self.successors(top, self.former_folders(top)).into_iter();
        all.filter(|(_, formers)| formers.iter().any(has_bases)).map(|it| it.0).collect()
    }

    fn inherit(&mut self, now: Now, file: FileId, formers: &[Former]) -> Option<()> {
        let entry = self.mirror.entry(file)?;
        (entry.author.machine != self.machine && entry.content.size() > 0).then_some(())?;
        let (place, version) = (entry.place(), entry.made_by);
        let missed_render = entry.purpose == Purpose::Render;
        // Anyone may break a lock, unless they are a program that has read it.
        let is_lock = self.place_of(place.folder).is_some_and(|it| self.settings.is_lock(&it.name));
        let (mut owners, mut known, mut misses) = (BTreeSet::new(), Vec::new(), Vec::new());
        for former in &self.uninherited(formers, &place.name, None) {
            let mut memory = self.whole_memory(&spot_of(former.folder, &place.name));
            let holds = |it: &(u32, i64)| now.wall_ns < it.1 && !is_lock;
            let own = memory.misses.iter().copied().filter(holds);
            misses.extend(own.filter(|it| !owners.contains(&Owner::User(it.0))));
            if let Some(wall_ns) = former.wall_ns.filter(|_| self.took_along(*former, &place.name))
            {
                memory.outlast_file(wall_ns);
            }
            let all = memory.records.iter().map(Behind::of);
            for behind in memory.behind.iter().copied().chain(all) {
                let record = memory.of(behind.owner, now);
                let counts = record.is_some() || memory.behind_of(behind.owner).is_some();
                let is_bound = behind.is_reader && matches!(behind.owner, Owner::Process(_));
                if owners.insert(behind.owner) && counts && (is_bound || !is_lock) {
                    known.push((record, Behind { missed_render, ..behind }));
                }
            }
        }
        (!known.is_empty() || !misses.is_empty()).then_some(())?;
        self.bases.update_all(&place.spot(), |memory| {
            memory.inherited = Some(formers[0].folder);
            for miss in misses {
                let is_new = memory.misses.iter().all(|it| it.0 != miss.0);
                if is_new && memory.of(Owner::User(miss.0), now).is_none() {
                    memory.misses.push(miss);
                }
            }
            for (record, behind) in known {
                memory.inherit(now, record, behind, behind.base() != version);
            }
        });
        Some(())
    }

    /// The former folders that still have something to say of `place`.
    pub(super) fn formers_of(&self, place: &Place) -> Vec<Former> {
        let formers = self.former_folders(place.folder);
        self.uninherited(&formers, &place.name, Some(place.folder).filter(|_| !formers.is_empty()))
    }

    /// Leaves out those whose bases at `name` have passed to `own`, or to a later one of them.
    pub(super) fn uninherited(
        &self,
        formers: &[Former],
        name: &Name,
        own: Option<FileId>,
    ) -> Vec<Former> {
        let inherited_by = |folder| self.bases.get(&spot_of(folder, name), &[]).inherited;
        let mut end = own.and_then(inherited_by);
        let counts = |it: &Former| {
            let counts = end != Some(it.folder);
            end = end.or_else(|| inherited_by(it.folder));
            counts
        };
        formers.iter().copied().take_while(counts).collect()
    }

    fn whole_memory(&mut self, spot: &Spot) -> Memory {
        let mut whole = self.bases.get(spot, &[]);
        if whole.has_spilled {
            self.bases.update_all(spot, |memory| whole = memory.clone());
        }
        whole
    }
}

impl Memory {
    /// `record` and `behind` are one owner's, from a former folder.
    fn inherit(&mut self, now: Now, record: Option<Record>, behind: Behind, is_missed: bool) {
        let own = self.of(behind.owner, now).filter(|it| it.origin != Origin::Missing);
        if own.is_some_and(|it| it.extent >= behind.had_read || it.had_read.is_some()) {
            return;
        }
        if let Some(record) = record.filter(|_| own.is_none()) {
            self.set(record);
        }
        if is_missed {
            let (is_removed_here, moved, is_copied) = (false, None, false);
            self.fall_behind(Behind { is_removed_here, moved, is_copied, ..behind });
        }
    }
}
