//! What a program reads or saves through a symlink arrives under its target's name. So when a link's
//! name comes to lead elsewhere, the bases of processes pass from the old target to the new.

use std::collections::VecDeque;

use rushes_ledger::limits::bound;
use rushes_ledger::{Content, Entry, FileId, Name, Place, Spot, Update};

use crate::state::bases::{Departure, Lead, LeadKind, LinkTarget, Memory, Origin, Owner, Record};
use crate::state::party::Party;
use crate::{Caller, Judge, Now, spot_of};

/// As many as Linux follows.
const MAX_LINKS: u32 = 40;
/// Past this, a name drops the oldest leads that only a user's bases keep.
const MAX_LEADS: usize = 256;

type Parts = VecDeque<Vec<u8>>;

impl Judge {
    /// Call it before `updates` are taken in.
    pub fn note_departing_links(&mut self, updates: &[Update]) {
        let changed = updates.iter().flat_map(|update| match update {
            Update::Present(new) => [Some(new.id), self.file_at(&new.place().spot())].map(|it| {
                let old = self.entry(it?)?;
                Some(old).filter(|it| it.content != new.content || it.place() != new.place())
            }),
            Update::Absent { file, .. } => [self.entry(*file), None],
        });
        let links = changed.flatten().map(|it| (it, self.leads_of(it)));
        let links = links.filter(|it| !it.1.is_empty()).map(|(it, leads)| (it.place(), leads));
        for (link, leads) in Vec::from_iter(links) {
            leads.into_iter().for_each(|it| self.leave_lead(&link.spot(), it));
        }
    }

    /// Passes on the bases that were waiting for something to come to the name of `file`.
    pub(crate) fn follow_leads(&mut self, now: Now, file: FileId) {
        let Some(entry) = self.entry(file) else { return };
        let (place, is_link) = (entry.place(), matches!(entry.content, Content::Symlink(_)));
        let is_colleagues = entry.author.machine != self.machine();
        let memory = self.bases.get(&place.spot(), &[]);
        let mut leads = memory.leads.clone();
        if !leads.is_empty() {
            self.bases.update(&place.spot(), &[], |memory| memory.leads.clear());
        }
        // The name may have been a file's or a folder's, and never a link's.
        let own =
            (is_colleagues && !memory.records.is_empty()).then(|| LinkTarget::File(place.spot()));
        let own = own.into_iter().chain(memory.departed_folders().map(LinkTarget::Folder));
        leads.extend(own.filter(|_| is_link).map(|from| Lead::new(from, LeadKind::Relocated)));
        self.pass_on(now, &place, self.entry(file).is_some_and(Entry::is_folder), leads);
    }

    /// The caller has put something at `place`. To this workstation's other users, a link there is a colleague's.
    pub fn follow_users_link(&mut self, now: Now, caller: &Caller, place: &Place) {
        let saved = self.shown_at(&place.spot()).and_then(|it| it.saved);
        let is_others = |it: &Record| it.is_apart_from(Party::of(caller));
        if !saved.is_some_and(|it| matches!(it.content, crate::Content::Symlink(_))) {
            return;
        }
        let mut waiting = self.bases.get(&place.spot(), &[]).leads;
        waiting.retain(|lead| match &lead.from {
            LinkTarget::File(from) => {
                self.bases.parts(from).iter().flat_map(|it| &it.records).any(is_others)
            }
            LinkTarget::Folder(_) => false,
        });
        self.pass_on(now, place, false, waiting);
        if self.bases.parts(&place.spot()).iter().flat_map(|it| &it.records).any(is_others) {
            let lead = Lead::new(LinkTarget::File(place.spot()), LeadKind::Relocated);
            self.pass_on(now, place, false, vec![lead]);
            self.bases.update_all(&place.spot(), |it| {
                it.leave_others_behind(Party::of(caller), caller, None)
            });
        }
    }

    /// Such a link can be made before its target, whose save may wait in the queue.
    pub(crate) fn follow_leads_to_user(&mut self, now: Now, caller: &Caller, place: &Place) {
        let memory = self.bases.get(&place.spot(), &[]);
        if !memory.leads.is_empty() && memory.is_saved_by_another(caller) {
            self.bases.update(&place.spot(), &[], |memory| memory.leads.clear());
            self.pass_on(now, place, false, memory.leads);
        }
    }

    fn pass_on(&mut self, now: Now, place: &Place, is_folder: bool, leads: Vec<Lead>) {
        for Lead { from, rest, kind } in leads {
            let parts = [place.name.as_bytes().to_vec()].into_iter().chain(rest).collect();
            let Some((to, rest)) = self.walk_links(place.folder, parts, false) else { continue };
            let is_here = to == *place && !is_folder;
            let kind = if kind == LeadKind::Here && !is_here { LeadKind::Onward } else { kind };
            match (from, self.folder_at(&to.spot(), false)) {
                (LinkTarget::File(from), None) if rest.is_empty() => {
                    self.pass_bases(now, from, &to.spot(), kind)
                }
                (LinkTarget::Folder(from), Some(to)) => self.pass_folder(now, from, to, kind),
                (from, None) => self.leave_lead(&to.spot(), Lead { from, rest: rest.into(), kind }),
                (LinkTarget::File(_), Some(_)) => {}
            }
        }
    }

    /// The folder that had the path of `place` may have had a link there.
    pub(crate) fn follow_former_link(&mut self, now: Now, former: FileId, place: &Place) {
        let leads = self.leads_left_at(&Spot { folder: former, key: place.name.key_in(former) });
        if let Some(file) = self.file_at(&place.spot()).filter(|_| !leads.is_empty()) {
            leads.into_iter().for_each(|it| self.leave_lead(&place.spot(), it));
            self.follow_leads(now, file);
        }
    }

    /// Those that wait at a former folder's name, and those of a link there.
    pub(super) fn leads_left_at(&self, spot: &Spot) -> Vec<Lead> {
        let link = self.file_at(spot).and_then(|it| self.entry(it));
        let mut leads = self.bases.get(spot, &[]).leads;
        leads.extend(link.into_iter().flat_map(|it| self.leads_of(it)));
        leads
    }

    pub(super) fn leave_lead(&mut self, at: &Spot, lead: Lead) {
        if self.has_bases_to_pass(&lead) {
            let mut leads = self.bases.get(at, &[]).leads;
            leads.retain(|it| *it != lead);
            leads.insert(0, lead);
            let oldest = leads.split_off(leads.len().min(bound(MAX_LEADS)));
            leads.extend(oldest.into_iter().filter(|it| self.has_readers(&it.from)));
            self.bases.update(at, &[], |memory| memory.leads = leads);
        }
    }

    pub(super) fn has_bases_to_pass(&self, lead: &Lead) -> bool {
        match &lead.from {
            LinkTarget::Folder(folder) => self.has_bases_within(*folder),
            LinkTarget::File(spot) if lead.kind == LeadKind::Here => {
                !self.bases.get(spot, &[]).records.is_empty()
            }
            file => self.has_readers(file),
        }
    }

    /// Whether a process that may still be running has a base there.
    fn has_readers(&self, target: &LinkTarget) -> bool {
        let has_any = |it: Memory| it.has_spilled || !it.processes().is_empty();
        match target {
            LinkTarget::File(spot) => has_any(self.bases.get(spot, &[])),
            LinkTarget::Folder(top) => (self.listed_tree(*top).into_iter().chain([*top]))
                .any(|it| self.bases.names.group(&it).into_iter().any(|it| has_any(it.1))),
        }
    }

    fn pass_folder(&mut self, now: Now, from: FileId, to: FileId, kind: LeadKind) {
        let (mut next, mut seen) = (vec![(from, to)], std::collections::BTreeSet::new());
        while let Some((from, to)) = next.pop() {
            if from == to || !seen.insert(from) {
                continue;
            }
            let inner = self.entries_in(from).filter(|it| it.is_folder());
            let known = self.bases.names.group(&from).into_iter().map(|it| it.0);
            for key in Vec::from_iter(inner.map(|it| it.key()).chain(known)) {
                let [from, to] = [from, to].map(|folder| Spot { folder, key: key.clone() });
                for from in self.folders_ever_at(&from).into_iter().rev() {
                    match self.folder_at(&to, false) {
                        Some(to) => next.push((from, to)),
                        None => self.leave_lead(&to, Lead::new(LinkTarget::Folder(from), kind)),
                    }
                }
                if self.folder_at(&from, true).is_none() {
                    self.pass_bases(now, from.clone(), &to, kind);
                    self.pass_leads(now, &from, &to);
                }
            }
        }
    }

    /// Bases that are still waiting at `from`, as its folder was never listed, go on like those that came.
    fn pass_leads(&mut self, now: Now, from: &Spot, to: &Spot) {
        let leads = self.bases.get(from, &[]).leads;
        match self.shown_at(to).filter(|_| !leads.is_empty()) {
            Some(shown) => {
                // They are away meanwhile, since links can lead in a circle.
                self.bases.update(from, &[], |memory| memory.leads.clear());
                self.pass_on(now, &shown.place, shown.is_folder(), leads.clone());
                leads.into_iter().rev().for_each(|it| self.leave_lead(from, it));
            }
            None => leads.into_iter().rev().for_each(|it| self.leave_lead(to, it)),
        }
    }

    fn pass_bases(&mut self, now: Now, from: Spot, to: &Spot, kind: LeadKind) {
        if from == *to {
            return;
        }
        // Whose file that will be decides what passes.
        if self.shown_at(to).is_none_or(|it| !it.has_content()) {
            return self.leave_lead(to, Lead::new(LinkTarget::File(from), kind));
        }
        for known in self.bases.parts(&from) {
            self.pass_part(now, known, to, kind);
        }
    }

    fn pass_part(&mut self, now: Now, mut known: Memory, to: &Spot, kind: LeadKind) {
        let missed = self.colleagues_work_at(to);
        let with_users = kind == LeadKind::Here && missed.is_some();
        // A program that publishes version after version must not conflict with its user's work.
        let is_own = missed.is_none();
        let saver = self.bases.get(to, &[]).saved_by;
        known.records.retain(|it| {
            !is_own
                || saver.is_some_and(|saver| it.is_apart_from(saver) || it.user().is_none())
                || (kind == LeadKind::Relocated
                    && known.behind.iter().any(|behind| behind.owner == it.owner))
        });
        known.misses.clear();
        known.records.retain(|it| {
            (with_users || matches!(it.owner, Owner::Process(_)))
                && matches!(it.origin, Origin::Reading | Origin::Saving)
                && it.until_ns.is_none()
                && !it.is_preview
        });
        known.behind.retain(|it| known.records.iter().any(|record| record.owner == it.owner));
        if !known.records.is_empty() {
            let missed = missed.or_else(|| self.neighbours_work_at(to));
            self.bases.update(to, &known.processes(), |memory| memory.inherit(now, &known, missed));
        }
    }

    /// What was known through `link`: at its target, or waiting on the way there.
    fn leads_of(&self, link: &Entry) -> Vec<Lead> {
        let Content::Symlink(path) = &link.content else { return Vec::new() };
        let (folder, parts) = self.begin_link(link.parent, path);
        let Some((place, rest)) = self.walk_links(folder, parts, true) else { return Vec::new() };
        let (spot, rest) = (place.spot(), Vec::from(rest));
        let waiting =
            self.bases.get(&spot, &[]).leads.into_iter().filter_map(|it| {
                Some(Lead { rest: it.rest.strip_prefix(&rest[..])?.to_vec(), ..it })
            });
        // A folder that was never listed here has not taken over from those that had its path.
        let formers = self.formers_of(&place).into_iter().map(|it| spot_of(it.folder, &place.name));
        let mut spots = Vec::from_iter([spot].into_iter().chain(formers));
        for name in rest.iter().filter_map(|it| Name::new(&it[..]).ok()) {
            spots = spots
                .iter()
                .flat_map(|it| self.folders_ever_at(it))
                .map(|it| spot_of(it, &name))
                .collect();
        }
        let targets = spots.into_iter().flat_map(|spot| {
            let folders = self.folders_ever_at(&spot).into_iter().map(LinkTarget::Folder);
            self.folder_at(&spot, true)
                .is_none()
                .then_some(LinkTarget::File(spot))
                .into_iter()
                .chain(folders)
        });
        waiting.chain(targets.rev().map(|it| Lead::new(it, LeadKind::Here))).collect()
    }

    /// Latest first.
    fn folders_ever_at(&self, spot: &Spot) -> Vec<FileId> {
        self.folder_at(spot, false)
            .into_iter()
            .chain(self.bases.get(spot, &[]).departed_folders())
            .collect()
    }

    /// With `is_past`, an empty name has the folder that last left it.
    fn folder_at(&self, spot: &Spot, is_past: bool) -> Option<FileId> {
        match self.shown_at(spot) {
            Some(shown) => shown.is_folder().then_some(shown.file),
            None => is_past.then(|| self.bases.get(spot, &[]).departed_folders().next())?,
        }
    }

    /// The drive does not know where it is mounted, so an absolute path begins at the first project.
    fn begin_link(&self, folder: FileId, path: &[u8]) -> (FileId, Parts) {
        let parts = path.split(|it| *it == b'/').filter(|it| !matches!(*it, b"" | b"."));
        if !path.starts_with(b"/") {
            return (folder, parts.map(Vec::from).collect());
        }
        let is_project =
            |name: Name| self.shown_at(&Spot { folder: FileId::ROOT, key: name.key() }).is_some();
        let parts = parts.skip_while(|it| !Name::new(*it).is_ok_and(is_project));
        (FileId::ROOT, parts.map(Vec::from).collect())
    }

    /// Goes as far as the view leads, and returns what is left.
    fn walk_links(
        &self,
        mut folder: FileId,
        mut parts: Parts,
        is_past: bool,
    ) -> Option<(Place, Parts)> {
        let mut links = MAX_LINKS;
        loop {
            let part = parts.pop_front()?;
            if part == b".." {
                folder = self.place_of(folder)?.folder;
                continue;
            }
            let place = Place { folder, name: Name::new(part).ok()? };
            let saved = self.shown_at(&place.spot()).and_then(|it| it.saved);
            if let Some(crate::Content::Symlink(path)) = saved.map(|it| it.content) {
                links = links.checked_sub(1)?;
                let (start, mut first) = self.begin_link(folder, &path);
                (!first.is_empty() || start == folder).then_some(())?;
                first.append(&mut parts);
                (folder, parts) = (start, first);
                continue;
            }
            match self.folder_at(&place.spot(), is_past).filter(|_| !parts.is_empty()) {
                Some(inner) => folder = inner,
                None => return Some((place, parts)),
            }
        }
    }
}

impl Lead {
    fn new(from: LinkTarget, kind: LeadKind) -> Self {
        Self { from, rest: Vec::new(), kind }
    }
}

impl Memory {
    /// Latest first.
    fn departed_folders(&self) -> impl Iterator<Item = FileId> {
        self.departure.iter().chain(&self.earlier).filter_map(|it| match it {
            Departure::Folder { folder, .. } => Some(*folder),
            Departure::File { .. } => None,
        })
    }
}
