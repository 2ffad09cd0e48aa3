//! Queued changes in a project where their sender may not write.
//!
//! If the sender has lost access, they are held until it returns. If a colleague has moved their
//! folder there, no access is coming, so they land in a folder of the same name where it was. So they
//! do if that project has a reader whom the one that they were meant for has not.

use std::borrow::Cow;

use super::folders::Site;
use super::gate::Known;
use super::projects::is_remade_as;
use super::sources::part_of_work;
use super::waiting::{places, subject};
use super::{Op, Step, Stop};
use crate::limits::{MAX_FOLDER_DEPTH, bound};
use crate::rows::{Rows, RowsMut};
use crate::tree::{Stored, Tree};
use crate::{
    Access, Attributes, Change, Entry, FileId, Hold, Name, NoticeKind, Place, Refusal, SaveKind,
    Seen, Submission, TablesMut, Verdict, Version, keys,
};

/// Past this, a folder keeps only its last place in each folder that it has left. Earlier editions kept none.
const MAX_FORMER_PLACES: usize = 16;

/// Where a folder was, as the sender knew it: a place, and the names below that.
struct Former {
    place: Place,
    below: Vec<Name>,
}

impl<T: TablesMut> Step<'_, T> {
    /// `folder` has just moved from `from` to another project, or is one that its own admin has renamed.
    pub(super) fn note_former_place(&mut self, folder: FileId, from: Place) {
        let key = keys::former_places(folder);
        let mut places: Vec<Place> = self.tables.row(&key).unwrap_or_default();
        places.insert(0, from);
        let older = places.split_off(places.len().min(bound(MAX_FORMER_PLACES)));
        for place in older.into_iter().filter(|_| self.rules >= crate::Rules::Ninth) {
            if places.iter().all(|it| it.folder != place.folder) {
                places.push(place);
            }
        }
        self.tables.put_row(&key, &places);
    }

    /// `folder` is about to move. If it came with a folder from another project, those who knew it
    /// there must be shown no later name.
    pub(super) fn note_place_on_arrival(&mut self, folder: &Entry) {
        let above = self.lineage(folder.parent);
        let Some(&project) = above.ids.first() else { return };
        let has_moved = |id: FileId| self.place_on_arrival(id, project).is_some();
        if !has_moved(folder.id)
            && above.ids.iter().any(|&id| self.has_former_place(id) || has_moved(id))
        {
            self.tables.put_row(&keys::place_on_arrival(folder.id), &(project, folder.place()));
        }
    }

    pub(super) fn place_on_arrival(&self, folder: FileId, project: FileId) -> Option<Place> {
        let row: (FileId, Place) = self.tables.row(&keys::place_on_arrival(folder))?;
        (row.0 == project).then_some(row.1)
    }

    /// The latest first.
    pub(super) fn former_places(&self, folder: FileId) -> Vec<Place> {
        self.tables.row(&keys::former_places(folder)).unwrap_or_default()
    }

    pub(super) fn has_former_place(&self, folder: FileId) -> bool {
        self.tables.get(&keys::former_places(folder)).is_some()
    }

    /// Whether `seen`, a version of the file that has or had the name `at`, is any business of the
    /// sender's. Operations' ids can be guessed, and the file may have left for a closed project.
    pub(super) fn may_have_seen(
        &mut self,
        op: &Op,
        site: &Site,
        at: &Place,
        file: &Stored,
        seen: &Version,
    ) -> bool {
        op.caller.may(Access::Viewer, self.project(&file.entry))
            || (self.last_at(site, at)).is_some_and(|last| {
                last.origin == file.entry.id && seen.number <= last.version.number
            })
    }

    /// A deleted project's folders lead into the one that has its name now, with their trash and
    /// what their names last held. Only an editor of both may go that way.
    fn require_own_projects(&mut self, op: &Op, change: &Change) -> Result<(), Hold> {
        let access =
            if self.rules >= crate::Rules::Ninth { Access::Editor } else { Access::Viewer };
        for folder in places(change).map(|it| it.folder) {
            if let Some(&project) = self.lineage(folder).ids.first()
                && !op.caller.may(access, project)
                && self.may_write_in(op, folder)
                && !self.has_only_changed_case(project)
            {
                return Err(Hold::Forbidden);
            }
        }
        Ok(())
    }

    /// Earlier editions took its members' rights away with that.
    fn has_only_changed_case(&mut self, project: FileId) -> bool {
        let new = self.site(project).ok().filter(|_| self.rules >= crate::Rules::Ninth);
        let old = self.tables.stored(project);
        old.zip(new).is_some_and(|(old, new)| is_remade_as(&old, new.file_project()))
    }

    /// The sender's own move of a folder into another project may be held, refused or lost, and a
    /// colleague's may be lost. What it put there afterwards was for that project, and lands in no other.
    fn require_meant_project(&mut self, op: &Op, sent: &Submission) -> Result<(), Stop> {
        let into = match &sent.operation.change {
            _ if self.rules < crate::Rules::Seventh => return Ok(()),
            Change::Put(put) if put.kind != SaveKind::Exclusive => put.at.folder,
            Change::MakeFolder { place: to, .. }
            | Change::Move { to, .. }
            | Change::MoveFolder { to, .. } => to.folder,
            _ => return Ok(()),
        };
        if let Some(meant) = sent.project.filter(|_| self.rules >= crate::Rules::Eighth)
            && self.may_write_in(op, into)
            && !self.leads_to_known(into, &[meant])
        {
            return Err(match self.may_write_in(op, meant) {
                true => self.refuse_as_strayed(op, sent),
                false => Hold::Forbidden.into(),
            });
        }
        let (lineage, known) = (self.lineage(into), &sent.ancestors);
        if lineage.ids.first().is_none_or(|it| known.contains(it)) {
            return Ok(());
        }
        // That project has been moved into another, and this one stands in for it.
        if let Some(meant) = &sent.meant
            && self.lineage(meant.to).ids.len() > 1
            && self.former_places(meant.to).iter().any(|it| it.folder == FileId::ROOT)
            && !self.would_expose(meant.to, lineage.ids[0])
        {
            return Ok(());
        }
        // A colleague may have moved it here from that project.
        let mut left = Vec::new();
        for &id in &lineage.ids {
            let places = self.former_places(id);
            for place in places {
                // The folder that it left may itself have moved since.
                if place.folder != FileId::ROOT && known.contains(&place.folder) {
                    return Ok(());
                }
                left.extend(self.lineage(place.folder).ids.first().copied());
            }
        }
        // A path from the root shows that the sender knew a project, even one that is none any more.
        let mut has_strayed = sent.folder_path.is_some()
            && sent.path_from.is_none()
            && !lineage.ids.iter().any(|it| self.has_former_place(*it));
        for id in known.iter().filter(|it| **it != FileId::ROOT && !left.contains(it)) {
            if self.lineage(*id).ids[..] == [*id] {
                if !self.may_write_in(op, *id) {
                    return Err(Hold::Forbidden.into());
                }
                has_strayed = true;
            }
        }
        if self.rules < crate::Rules::Eighth
            || !has_strayed
            // It came with a folder that a colleague moved here, and has left that since.
            || lineage.ids.iter().any(|it| self.place_on_arrival(*it, lineage.ids[0]).is_some())
            // It goes to a stand-in, in the project that the sender knew.
            || !self.may_write_in(op, into)
            || self.leads_to_known(into, known)
        {
            return Ok(());
        }
        Err(self.refuse_as_strayed(op, sent))
    }

    fn refuse_as_strayed(&mut self, op: &Op, sent: &Submission) -> Stop {
        let why = "its folder is no longer in the project that this was meant for";
        let refusal = Refusal::Invalid(why.into());
        let moved = match &sent.operation.change {
            Change::Move { from, .. } => self.source(from),
            Change::MoveFolder { folder, .. } => self.tables.stored(*folder),
            _ => None,
        };
        if let Some(moved) =
            moved.filter(|it| op.caller.may(Access::Viewer, self.project(&it.entry)))
        {
            self.tell_sender(op, &moved, NoticeKind::NotMoved(refusal.clone()));
        }
        refusal.into()
    }

    /// Whether work for `folder` lands where work for one of the `known` projects does. A project may
    /// have merged with its namesake, or given way to it.
    pub(super) fn leads_to_known(&mut self, folder: FileId, known: &[FileId]) -> bool {
        let Ok(site) = self.site(folder) else { return true };
        known.iter().any(|id| self.site(*id).is_ok_and(|it| it.ancestors == [site.file_project()]))
    }

    /// The change to judge, if it is not the one that was sent. A command is refused by its own rule.
    pub(super) fn within_rights(
        &mut self,
        op: &Op,
        submission: &Submission,
    ) -> Result<Option<Change>, Stop> {
        let (sent, known) = (&submission.operation.change, &submission.ancestors[..]);
        self.require_own_projects(op, sent)?;
        self.require_true_folders(sent, known)?;
        self.require_meant_project(op, submission)?;
        let is_claim = matches!(sent, Change::Put(put) if put.kind == SaveKind::Exclusive);
        if known.is_empty() || is_claim {
            return Ok(None);
        }
        if self.is_allowed(op, sent) {
            let change = self.as_kept_in_project(op, submission);
            if let Err(Stop::Refused(refusal @ Refusal::Moved)) = &change {
                self.tell_by_known_path(op, submission, refusal);
            }
            return change;
        }
        let change = self.as_left_behind(op, sent, Known::ends(submission));
        if let Err(Stop::Refused(refusal)) = &change {
            self.tell_by_known_path(op, submission, refusal);
        }
        change.map(Some)
    }

    /// For a change that its sender may make, if its folder has gone to where others would read it.
    fn as_kept_in_project(
        &mut self,
        op: &Op,
        submission: &Submission,
    ) -> Result<Option<Change>, Stop> {
        if self.rules < crate::Rules::Ninth {
            return Ok(None);
        }
        let sent = &submission.operation.change;
        let ([known, above_into], into) = (Known::ends(submission), folders_of(sent).last());
        let folders = &*self.known_as_they_are(folders_of(sent), known);
        let known = Known { folders, ..known };
        let folders = &*self.known_as_they_are(into.into_iter(), above_into);
        let above_into = Known { folders, ..above_into };
        let start = folders_of(sent).next().map(|it| (it, known));
        let mut ends = start.into_iter().chain(into.map(|it| (it, above_into)));
        let Some((left, known_above)) = ends.find(|it| self.has_left_for_others(op, it.0, it.1))
        else {
            return Ok(self.as_back_from_detour(op, sent));
        };
        // Its project is none any more, and the sender may make no other.
        let was_project =
            |id: &FileId| self.former_places(*id).iter().any(|it| it.folder == FileId::ROOT);
        if known_above.projects().iter().any(was_project)
            && !op.caller.user.may_create_projects()
            && self
                .former(op, left, known_above)
                .ok()
                .is_none_or(|it| it.place.folder == FileId::ROOT)
        {
            return Err(self.refuse_as_strayed(op, submission));
        }
        let mut change = sent.clone();
        // What has landed in a stand-in is found there. What went along takes no name or value from here.
        let to = match &mut change {
            Change::Put(put) => {
                put.from.take_if(|it| self.find_source(op, it, known).is_err());
                Some(&mut put.at)
            }
            Change::MakeFolder { place, .. } => Some(place),
            Change::Move { from, to, .. } => {
                self.find_source(op, from, known).map_err(|_| Refusal::Moved)?;
                Some(to)
            }
            Change::MoveFolder { folder, from, to }
                if !self.has_left_for_others(op, *folder, known) =>
            {
                from.folder = self.stand_in(op, from.folder, known)?;
                Some(to)
            }
            Change::MoveFolder { .. } => return Err(Refusal::Moved.into()),
            Change::SetFolderAttributes { patch, .. } if !patch.xattrs.is_empty() => {
                return Err(Refusal::Moved.into());
            }
            Change::SetAttributes { of, patch } => {
                if self.find_source(op, of, known).is_err() && !patch.xattrs.is_empty() {
                    return Err(Refusal::Moved.into());
                }
                None
            }
            Change::Clear(seen) => {
                _ = self.find_source(op, seen, known);
                None
            }
            _ => None,
        };
        if let Some(to) = to {
            to.folder = self.stand_in(op, to.folder, above_into)?;
        }
        Ok(Some(change))
    }

    /// For an earlier release's change: the folders that were known, without the project that `folders`
    /// are in now if the sender knew that as a folder of another.
    fn known_as_they_are<'k>(
        &mut self,
        folders: impl Iterator<Item = FileId>,
        Known { folders: known, project }: Known<'k>,
    ) -> Cow<'k, [FileId]> {
        if project.is_some() {
            return known.into();
        }
        let mut projects = Vec::from_iter(folders.map(|it| self.lineage(it).ids.first().copied()));
        projects.dedup();
        let was_folder = |it: &Place| it.folder != FileId::ROOT && known.contains(&it.folder);
        match projects[..] {
            [Some(project)]
                if self.former_places(project).iter().any(was_folder)
                    && self.knows_another_project(project, known) =>
            {
                known.iter().copied().filter(|it| *it != project).collect()
            }
            _ => known.into(),
        }
    }

    fn knows_another_project(&mut self, project: FileId, known: &[FileId]) -> bool {
        known.iter().any(|&id| self.lineage(id).ids.first().is_some_and(|it| *it != project))
    }

    /// What the sender deleted or renamed is out of its sight, so only its own path may be named.
    pub(super) fn tell_by_known_path(&mut self, op: &Op, sent: &Submission, refusal: &Refusal) {
        let kind = match &sent.operation.change {
            _ if self.rules < crate::Rules::Ninth => return,
            Change::Clear(_) | Change::DeleteFolder { .. } => NoticeKind::NotDeleted,
            Change::Move { .. } | Change::MoveFolder { .. } => {
                NoticeKind::NotMoved(refusal.clone())
            }
            _ => return,
        };
        if let Some(path) = sent.source_path.clone() {
            let (by, part) = (&op.caller.author, part_of_work(op, sent, &kind));
            let part = (kind == NoticeKind::NotDeleted).then_some(part);
            let project = sent.meant.as_ref().map(|it| it.from).filter(|it| *it != FileId::ROOT);
            self.add_notice(by, &by.user, (FileId::ROOT, path, project), kind, part);
        }
    }

    /// For a change in a folder where its sender may not write.
    fn as_left_behind(
        &mut self,
        op: &Op,
        sent: &Change,
        [known, into]: [Known; 2],
    ) -> Result<Change, Stop> {
        let mut change = sent.clone();
        match &mut change {
            Change::Put(put) => {
                put.at.folder = self.stand_in(op, put.at.folder, into)?;
                if let Some(mut from) = put.from.take() {
                    put.from = self.find_source(op, &mut from, known).is_ok().then_some(from);
                }
            }
            Change::MakeFolder { place, .. } => {
                place.folder = self.stand_in(op, place.folder, into)?
            }
            Change::Move { from, to, .. } => {
                self.find_source(op, from, known)?;
                to.folder = self.stand_in(op, to.folder, into)?;
            }
            Change::Clear(seen) | Change::SetAttributes { of: seen, .. } => {
                self.find_source(op, seen, known)?
            }
            Change::MoveFolder { folder, to, .. } if self.may_write_in(op, *folder) => {
                to.folder = self.stand_in(op, to.folder, into)?;
            }
            Change::MoveFolder { folder, .. }
            | Change::DeleteFolder { folder, .. }
            | Change::SetFolderAttributes { folder, .. }
            | Change::Succeed { at: Place { folder, .. }, .. } => {
                self.former(op, *folder, known)?;
                return Err(Refusal::Moved.into());
            }
            _ => {}
        }
        Ok(change)
    }

    /// A save that was to remove its source has left it, as the sender may no longer change that.
    pub(super) fn tell_if_source_kept(&mut self, op: &Op, changes: [&Change; 2], to: &Verdict) {
        let [Change::Put(sent), Change::Put(judged)] = changes else { return };
        let Some(from) = sent.from.as_ref().filter(|_| judged.from.is_none()) else { return };
        if let Some(source) = self.source(from) {
            self.note_unmoved(op, &source.entry, Some(from.version));
        }
        if let Some(stored) = to.file().and_then(|file| self.tables.stored(file)) {
            self.tell_sender(op, &stored, NoticeKind::SourceKept);
        }
    }

    pub(super) fn tell_sender(&mut self, op: &Op, about: &Stored, kind: NoticeKind) {
        self.notify(&op.caller.author, &[&op.caller.author.user], &about.entry, kind);
    }

    /// Whoever may still write there has lost no access, so a change to the project itself is left to
    /// its own rule, which refuses it. Nobody would think of granting the right that it waited for.
    fn is_allowed(&mut self, op: &Op, change: &Change) -> bool {
        if matches!(change, Change::MakeFolder { place, .. } if place.folder == FileId::ROOT) {
            return true;
        }
        let is_of_folder = subject(change).is_some();
        let folders = places(change).map(|it| it.folder);
        let folders = folders.filter(|it| !is_of_folder || *it != FileId::ROOT);
        folders.chain(subject(change)).all(|it| self.may_write_in(op, it))
    }

    /// An unknown folder is left to the change's own rule.
    pub(super) fn may_write_in(&mut self, op: &Op, folder: FileId) -> bool {
        self.site(folder).ok().is_none_or(|site| op.caller.may(Access::Editor, site.file_project()))
    }

    fn takes_work(&mut self, op: &Op, folder: FileId, known: Known) -> bool {
        self.may_write_in(op, folder) && !self.has_left_for_others(op, folder, known)
    }

    /// Where the sender knew `folder`. It is held unless that was in another project, its own still.
    fn former(&mut self, op: &Op, folder: FileId, known: Known) -> Result<Former, Hold> {
        let lineage = self.lineage(folder);
        let project = lineage.ids.first().filter(|it| !known.has_project(**it));
        let (mut project, &last) =
            project.copied().zip(lineage.ids.last()).ok_or(Hold::Forbidden)?;
        let (mut id, mut below) = (last, Vec::new());
        for _ in 0..MAX_FOLDER_DEPTH {
            let places = self.former_places(id);
            let mut places = places.into_iter().filter(|it| known.has_folder(it.folder));
            if let Some(place) = places.find(|it| self.may_write_in(op, it.folder)) {
                if !self.has_left_for_others(op, place.folder, known) {
                    return Ok(Former { place, below });
                }
                // The folder that it was in has gone too.
                below.insert(0, place.name);
                (id, project) = (place.folder, self.lineage(place.folder).ids[0]);
                continue;
            }
            let first = self.place_on_arrival(id, project).filter(|it| known.has_folder(it.folder));
            let place = first.or_else(|| Some(self.tables.stored(id)?.entry.place()));
            let Some(Place { folder, name }) = place.filter(|_| id != project) else { break };
            below.splice(..0, known.has_folder(id).then_some(name));
            id = folder;
        }
        self.unrecorded_place(op, last, known).ok_or(Hold::Forbidden)
    }

    /// For a move that left no record: in the deepest folder that is still where the sender may write.
    /// The name that `folder` has now may be the closed project's secret.
    fn unrecorded_place(&mut self, op: &Op, folder: FileId, known: Known) -> Option<Former> {
        let depth = |&id: &FileId| {
            let lineage = self.lineage(id);
            let is_open = known.has_project(*lineage.ids.first()?) && self.may_write_in(op, id);
            is_open.then_some((lineage.ids.len(), id))
        };
        let (_, above) = known.folders.iter().filter_map(depth).max()?;
        let name = Name::new(format!("moved folder {}", &blake3::hash(&folder.0).to_hex()[..8]));
        Some(Former { place: Place { folder: above, name: name.ok()? }, below: Vec::new() })
    }

    /// The folder that takes the sender's work for `folder`. It is made if need be.
    fn stand_in(&mut self, op: &Op, folder: FileId, known: Known) -> Result<FileId, Stop> {
        if folder == FileId::ROOT || self.takes_work(op, folder, known) {
            return Ok(folder);
        }
        if self.rules >= crate::Rules::Ninth && self.purged_among(known).is_some() {
            return Err(Hold::Purged.into());
        }
        let former = self.former(op, folder, known)?;
        self.make_way(op, folder, former, true)
    }

    /// Where `deleted` comes back, if its folder has since gone to a project with other readers: at
    /// the path that it had in its own.
    pub(super) fn stand_in_for_deleted(&mut self, op: &Op, deleted: &Stored) -> Result<Site, Stop> {
        let (own, present) = (self.tables.project_of_stored(deleted), self.project(&deleted.entry));
        let (mut id, mut below) = (deleted.entry.parent, Vec::new());
        let mut former = None;
        while former.is_none() && id != FileId::ROOT && below.len() < MAX_FOLDER_DEPTH {
            let is_own =
                |it: &Place| self.tables.lineage(it.folder).ids.first().unwrap_or(&id) == &own;
            former = self.former_places(id).into_iter().find(is_own);
            let place = self
                .place_on_arrival(id, present)
                .or_else(|| Some(self.tables.stored(id)?.entry.place()));
            let Some(Place { folder, name }) = place.filter(|_| former.is_none()) else { break };
            below.insert(0, name);
            id = folder;
        }
        // Its way is not on record, and the names that it has now may be the other project's secret.
        let former = former.map(|place| Former { place, below }).or_else(|| {
            self.unrecorded_place(
                op,
                deleted.entry.parent,
                Known { folders: &[own], project: None },
            )
        });
        let former = former
            .filter(|it| it.place.folder != FileId::ROOT || op.caller.user.may_create_projects());
        let folder =
            self.make_way(op, deleted.entry.parent, former.ok_or(Refusal::Forbidden)?, false)?;
        self.site(folder)
    }

    /// Finds or makes the folders that stand in for `folder`.
    fn make_way(
        &mut self,
        op: &Op,
        folder: FileId,
        former: Former,
        is_told: bool,
    ) -> Result<FileId, Stop> {
        let Former { place, below } = former;
        [place.name].into_iter().chain(below).try_fold(place.folder, |above, name| {
            let site = self.site(above)?;
            // A project that has taken the name may be anybody's.
            let is_shared =
                |it: &Stored| above == FileId::ROOT && self.would_expose(folder, it.entry.id);
            let is_taken = |it: Stored| !it.entry.is_folder() || is_shared(&it);
            let name = match self.occupant(&site, &name).is_some_and(is_taken) {
                true => name.with_note(&op.caller.author.user),
                false => name,
            };
            if let Some(there) = self.occupant(&site, &name).filter(|it| it.entry.is_folder()) {
                return Ok(there.entry.id);
            }
            let id = self.unused_id(folder).with_case(above.case());
            self.require_unreserved_name(op.caller, &site.ancestors, id, &name)
                .map_err(Hold::Reserved)?;
            let attributes = Attributes { mode: 0o755, ..Attributes::default() };
            let made = self.add_folder(op, &site, id, Place { folder: above, name }, &attributes);
            self.revived.push(made.entry.id);
            if is_told {
                self.tell_sender(op, &made, NoticeKind::NotFollowed);
            }
            Ok(made.entry.id)
        })
    }

    /// Has `seen` lead to where that version has landed. The rest of its folder is out of reach.
    fn find_source(&mut self, op: &Op, seen: &mut Seen, known: Known) -> Result<(), Stop> {
        if self.takes_work(op, seen.at.folder, known) {
            return Ok(());
        }
        let Former { place, below } = self.former(op, seen.at.folder, known)?;
        let child = |folder, name: &Name| Some(self.tables.child(folder, name)?.entry.id);
        let folder = [&place.name].into_iter().chain(&below).try_fold(place.folder, child);
        let file = folder.and_then(|folder| self.tables.child(folder, &seen.at.name));
        let file = file.filter(|it| self.tables.version_made_by(it, seen.version).is_some());
        seen.at.folder = file.ok_or(Refusal::NotFound)?.entry.parent;
        Ok(())
    }
}

/// Those whose names or attributes it changes.
fn folders_of(change: &Change) -> impl Iterator<Item = FileId> {
    let own = subject(change).filter(|_| matches!(change, Change::SetFolderAttributes { .. }));
    places(change).map(|it| it.folder).chain(own)
}
