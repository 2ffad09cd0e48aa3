//! Making and deleting folders, and finding where work lands when its folder has gone.

use super::depth::too_deep;
use super::projects::is_remade_as;
use super::{Op, Step, Stop, invalid};
use crate::limits::{MAX_FOLDER_DEPTH, bound};
use crate::rows::{Rows, RowsMut};
use crate::tenure::is_purged;
use crate::tree::{Stored, Tree, project_of};
use crate::{
    Access, Attributes, Content, Cursor, Deletion, Entry, FileId, Hold, Name, NoticeKind, OpId,
    Place, Refusal, Submission, TablesMut, User, Verdict, VersionKind, keys,
};

/// How many of a kept folder's files were looked at to find whom to tell, before the ninth edition.
const MAX_AUTHORS_TOLD: usize = 64;

/// Where something put in a folder would land. Finding it changes nothing.
pub(super) struct Site {
    /// The folder itself comes last, and the root is left out.
    pub ancestors: Vec<FileId>,
    /// Those of them that are in the trash, from the top.
    pub trashed: Vec<Stored>,
}

impl Site {
    pub fn folder(&self) -> FileId {
        self.ancestors.last().copied().unwrap_or(FileId::ROOT)
    }

    fn nearest_live(&self) -> FileId {
        let live = &self.ancestors[..self.ancestors.len() - self.trashed.len()];
        live.last().copied().unwrap_or(FileId::ROOT)
    }

    pub fn is_live(&self) -> bool {
        self.trashed.is_empty()
    }

    pub fn project(&self, id: FileId, is_folder: bool) -> FileId {
        project_of(&self.ancestors, id, is_folder)
    }

    /// The project of any file here.
    pub fn file_project(&self) -> FileId {
        self.project(FileId::ROOT, false)
    }
}

impl<T: TablesMut> Step<'_, T> {
    /// Work for a purged project stays with its author.
    pub(super) fn site(&mut self, folder: FileId) -> Result<Site, Stop> {
        let site = self.find_site(folder)?;
        let has_gone = !site.is_live() || site.folder() != folder;
        if has_gone && self.is_in_purged(folder) { Err(Hold::Purged.into()) } else { Ok(site) }
    }

    pub(super) fn is_in_purged(&self, file: FileId) -> bool {
        self.tables
            .lineage(file)
            .ids
            .first()
            .is_some_and(|project| is_purged(self.tables, *project))
    }

    /// The name must have been given by someone who may see every project, and bring no new reader.
    pub(super) fn gives_way(&self, project: &Stored, namesake: &Stored) -> bool {
        let id = namesake.entry.id;
        !self.has_former_place(id)
            && (is_remade_as(project, id) || !self.would_expose(project.entry.id, id))
    }

    /// A trashed folder whose name has gone to a new folder gives way to that one.
    fn find_site(&mut self, folder: FileId) -> Result<Site, Stop> {
        let (mut anchor, mut gone) = (folder, Vec::new());
        while anchor != FileId::ROOT {
            let stored = self.tables.stored(anchor).ok_or(Hold::UnknownFolder(anchor))?;
            if !stored.entry.is_folder() {
                return Err(invalid("its parent is not a folder").into());
            }
            if stored.is_live() {
                anchor = stored.entry.id;
                break;
            }
            anchor = stored.entry.parent;
            gone.push(stored);
        }
        while let Some(heir) =
            gone.last().and_then(|top| self.tables.child(anchor, &top.entry.name))
            && heir.entry.is_folder()
            && (anchor != FileId::ROOT || gone.last().is_some_and(|it| self.gives_way(it, &heir)))
        {
            anchor = heir.entry.id;
            gone.pop();
        }
        gone.reverse();
        let mut ancestors = self.lineage(anchor).ids.clone();
        ancestors.extend(gone.iter().map(|stored| stored.entry.id));
        Ok(Site { ancestors, trashed: gone })
    }

    /// The site of a stored file's own folder, which always exists.
    pub(super) fn site_of(&mut self, stored: &Stored) -> Site {
        if stored.is_live() {
            let ancestors = self.lineage(stored.entry.parent).ids.clone();
            return Site { ancestors, trashed: Vec::new() };
        }
        self.find_site(stored.entry.parent)
            .unwrap_or_else(|_| unreachable!("a folder outlasts what was in it"))
    }

    pub(super) fn occupant(&self, site: &Site, name: &Name) -> Option<Stored> {
        self.tables.child(site.folder(), name)
    }

    /// Brings the site's folders back from the trash, and tells this author and their deleters.
    pub(super) fn revive(&mut self, op: &Op, site: &Site) -> FileId {
        let mut folder = site.nearest_live();
        for old in &site.trashed {
            let stored = self.revive_folder(op, site, folder, old);
            folder = stored.entry.id;
            if let Some(deletion) = &old.deleted {
                let users = [&*op.caller.author.user, &deletion.author.user];
                self.notify(&op.caller.author, &users, &stored.entry, NoticeKind::FolderKept);
            }
        }
        folder
    }

    /// As [`Step::revive`], for someone who asked for it.
    pub(super) fn revive_quietly(&mut self, op: &Op, site: &Site) -> FileId {
        let revive = |above, old| self.revive_folder(op, site, above, old).entry.id;
        site.trashed.iter().fold(site.nearest_live(), revive)
    }

    fn revive_folder(&mut self, op: &Op, site: &Site, above: FileId, old: &Stored) -> Stored {
        let mut stored = self.as_revived_in(old, site.file_project());
        if above != FileId::ROOT && self.has_other_case(site, old.entry.id) {
            let live = Site { ancestors: self.lineage(above).ids.clone(), trashed: Vec::new() };
            let Entry { id, attributes, .. } = &stored.entry;
            let new = self.add_folder(op, &live, *id, stored.entry.place(), attributes);
            self.revived.push(new.entry.id);
            return new;
        }
        old.deleted.iter().for_each(|it| self.note_outlived(old.entry.id, it));
        let kind = VersionKind::Restored(old.entry.version);
        let item = self.item(op, kind, Some(Content::Folder), &stored.entry.attributes);
        self.add_version(&mut stored, item);
        self.settle(op, Some(old), &mut stored, above);
        self.revived.push(stored.entry.id);
        stored
    }

    /// So that a restore of the folder can still find what went with it.
    fn note_outlived(&mut self, folder: FileId, deletion: &Deletion) {
        if self.rules >= crate::Rules::Seventh {
            self.tables.put_row(&keys::undone_deletion(folder), deletion);
        }
    }

    pub(super) fn make_folder(
        &mut self,
        op: &Op,
        id: FileId,
        place: &Place,
        attributes: &Attributes,
        sent: &Submission,
    ) -> Result<Verdict, Stop> {
        if id == FileId::ROOT || !attributes.is_within_limits() {
            return Err(invalid("the folder's id or attributes are not allowed").into());
        }
        let site = self.site(place.folder)?;
        if let Some(known) = self.tables.stored(id) {
            // Whatever is queued behind it would land there, so no outsider may have chosen where.
            let meant = site.project(known.entry.id, true);
            let maker = self.tables.version(id, 1).map(|first| keys::user(&first.author.user));
            let maker = maker.and_then(|key| self.tables.row::<User>(&key));
            let is_as_meant = self.project(&known.entry) == meant
                || maker.is_some_and(|maker| maker.access(meant).is_some());
            return match is_as_meant && op.caller.may(Access::Editor, meant) {
                true => Ok(Verdict::Committed { file: known.entry.id }),
                false => Err(Hold::Forbidden.into()),
            };
        }
        let may_only_merge = site.ancestors.is_empty() && !op.caller.user.may_create_projects();
        let is_own =
            |it: Stored| it.entry.is_folder() && op.caller.may(Access::Editor, it.entry.id);
        let is_allowed = match site.ancestors.first() {
            Some(&project) => op.caller.may(Access::Editor, project),
            // A lost project's members make it again, which they may once someone else has.
            None if may_only_merge => {
                !self.is_fifth() && self.occupant(&site, &place.name).is_some_and(is_own)
            }
            None => true,
        };
        if !is_allowed {
            return Err(Hold::Forbidden.into());
        }
        self.require_own_name(site.folder(), &place.name)?;
        if site.ancestors.len() >= MAX_FOLDER_DEPTH {
            return Err(too_deep().into());
        }
        self.require_unreserved_name(op.caller, &site.ancestors, id, &place.name)
            .map_err(Hold::Reserved)?;

        // A program's new project has no members yet, unlike one that the hub has lost.
        let is_new_project = site.ancestors.is_empty() && !may_only_merge && sent.meant.is_some();
        if let Some(twin) = self.occupant(&site, &place.name).filter(|it| it.entry.is_folder())
            && !(is_new_project && self.would_expose(id, twin.entry.id))
            && (may_only_merge || !self.succeeds_unmoved(op, &twin.entry, id))
        {
            self.alias(id, twin.entry.id);
            self.tables.put_row(&keys::merged_by(id), &op.caller.author.user);
            return Ok(Verdict::Committed { file: twin.entry.id });
        }
        let file = self.add_folder(op, &site, id, place.clone(), attributes).entry.id;
        if file != id {
            self.alias(id, file);
        }
        Ok(Verdict::Committed { file })
    }

    /// It gets another id if `id` has the case that its project used to have.
    pub(super) fn add_folder(
        &mut self,
        op: &Op,
        site: &Site,
        id: FileId,
        place: Place,
        attributes: &Attributes,
    ) -> Stored {
        let folder = self.revive(op, site);
        let id = match self.has_other_case(site, id) {
            true => self.unused_folder_id(id, site.file_project().case()),
            false => id,
        };
        let mut stored = self.blank(op, id, place);
        let item = self.item(op, VersionKind::Saved, Some(Content::Folder), attributes);
        self.add_version(&mut stored, item);
        self.settle(op, None, &mut stored, folder);
        stored
    }

    /// A recursive delete arrives as one delete for each thing that its author saw, so anything
    /// still inside is news to them.
    pub(super) fn delete_folder(
        &mut self,
        op: &Op,
        id: FileId,
        since: OpId,
        sent: &Submission,
    ) -> Result<Verdict, Stop> {
        let stored =
            self.tables.stored(id).filter(|it| it.entry.is_folder()).ok_or(Refusal::NotFound)?;
        op.caller.require(Access::Editor, self.project(&stored.entry))?;
        if !stored.is_live() {
            return Ok(Verdict::Committed { file: stored.entry.id });
        }
        self.require_unreserved_file(op.caller, &stored.entry).map_err(Hold::Reserved)?;
        if self.spares(op, sent, &stored, None) {
            return Ok(Verdict::Done);
        }
        self.trash_folder(op, &stored, Some(since))
    }

    /// Each once, in the order of their files.
    fn authors_in(&self, folder: FileId) -> Vec<String> {
        let (mut authors, mut next) = (Vec::new(), Some(Cursor::default()));
        while let Some(from) = next {
            let page =
                self.tables.rows::<Stored>(&keys::children(folder), &from, bound(MAX_AUTHORS_TOLD));
            for user in page.items.into_iter().map(|it| it.entry.author.user) {
                if !authors.contains(&user) {
                    authors.push(user);
                }
            }
            next = page.next.filter(|_| self.rules >= crate::Rules::Ninth);
        }
        authors
    }

    pub(super) fn trash_folder(
        &mut self,
        op: &Op,
        stored: &Stored,
        since: Option<OpId>,
    ) -> Result<Verdict, Stop> {
        let (id, author) = (stored.entry.id, &op.caller.author);
        self.require_project_control(op, stored)?;
        self.require_nothing_reserved_below(op.caller, id)?;
        let authors = self.authors_in(id);
        if !authors.is_empty() {
            let users = Vec::from_iter(authors.iter().chain([&author.user]).map(|it| &**it));
            self.notify(author, &users, &stored.entry, NoticeKind::FolderKept);
            if since.is_some() {
                let (version, author, committed) =
                    (stored.history_length, author.clone(), self.op_time());
                self.note_outlived(id, &Deletion { op: op.id, version, author, committed, since });
            }
            return Err(Refusal::NotEmpty.into());
        }
        self.trash(op, stored, since);
        Ok(Verdict::Committed { file: id })
    }

    /// Renaming or deleting a project takes more than editing it.
    pub(super) fn require_project_control(&self, op: &Op, stored: &Stored) -> Result<(), Refusal> {
        let is_project = stored.entry.parent == FileId::ROOT && stored.entry.is_folder();
        if is_project && !op.caller.user.controls(&stored.entry) {
            op.caller.require(Access::Admin, stored.entry.id)?;
        }
        Ok(())
    }
}
