//! A project's settings: letter case, and links.

use super::folders::Site;
use super::{Op, Step, invalid};
use crate::access::Caller;
use crate::rows::{Rows, RowsMut};
use crate::tree::{Stored, Tree};
use crate::{
    Access, Attributes, Case, FileId, Links, Name, OpId, Place, ProjectChange, Refusal, Rules,
    TablesMut, User, keys,
};

/// The names at the top of the drive that show history, snapshots and colleagues' desks.
const DRIVES_OWN_NAMES: [&str; 3] = [".rushes-versions", ".rushes-snapshots", ".rushes-office"];

fn step_of_making(project: FileId, sequence: u64) -> OpId {
    OpId { incarnation: project.as_u128() as u64, sequence }
}

/// Whether `old` was deleted only so that it could be made again as `new`, with another case.
pub(super) fn is_remade_as(old: &Stored, new: FileId) -> bool {
    old.deleted.as_ref().is_some_and(|it| it.op == step_of_making(new, 1))
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn require_own_name(&self, folder: FileId, name: &Name) -> Result<(), Refusal> {
        let is_drives = || DRIVES_OWN_NAMES.iter().any(|it| it.as_bytes() == name.key().0);
        match self.rules >= Rules::Ninth && folder == FileId::ROOT && is_drives() {
            true => Err(invalid(format!("the name {name} belongs to the drive; choose another"))),
            false => Ok(()),
        }
    }

    /// Whether `folder` would be in a project of another case than its own.
    pub(super) fn has_other_case(&self, site: &Site, folder: FileId) -> bool {
        self.rules >= Rules::Ninth
            && site.ancestors.first().is_some_and(|it| it.case() != folder.case())
    }

    pub(super) fn unused_folder_id(&self, mut id: FileId, case: Case) -> FileId {
        loop {
            id = self.unused_id(id.with_case(case));
            if id.case() == case {
                return id;
            }
            let hash = blake3::hash(&id.0);
            id = FileId(*hash.as_bytes().first_chunk().expect("a hash is longer than an id"));
        }
    }

    pub(super) fn set_project(
        &mut self,
        caller: &Caller,
        change: &ProjectChange,
    ) -> Result<(), Refusal> {
        let old = self.tables.child(FileId::ROOT, &change.name);
        let is_hidden = |it: &Stored| !caller.may(Access::Viewer, it.entry.id);
        match &old {
            Some(old) if self.rules >= Rules::Ninth && is_hidden(old) => caller.require_admin()?,
            Some(old) if old.entry.is_folder() => caller.require(Access::Admin, old.entry.id)?,
            Some(_) => caller.require_admin().and(Err(Refusal::NameTaken))?,
            None => caller.require_admin()?,
        }
        self.require_own_name(FileId::ROOT, &change.name)?;
        let mut project = match old {
            Some(old) if change.case.is_none_or(|case| case == old.entry.id.case()) => old,
            old => self.make_project(caller, change, old)?,
        };
        if let Some(links) = change.links.filter(|it| *it != Links::of(&project.entry.attributes)) {
            let old = project.clone();
            project.entry.attributes.patch(&links.patch());
            // A change of the folder's mode starts from this row.
            let (id, number) = (project.entry.id, project.entry.version);
            if let Some(mut item) = self.tables.version(id, number) {
                item.attributes.patch(&links.patch());
                self.tables.put_row(&keys::history(id, number), &item);
            }
            self.store(Some(&old), &project);
            let detail = format!(": links {links:?}").to_lowercase();
            self.audit_file(&caller.author, "project", detail, Some(project.entry.id));
        }
        Ok(())
    }

    /// Its case is part of its id, so `old` goes to the trash. Work that is on its way there lands
    /// in the new project, as in any folder that has been made again.
    fn make_project(
        &mut self,
        caller: &Caller,
        change: &ProjectChange,
        old: Option<Stored>,
    ) -> Result<Stored, Refusal> {
        let case = change.case.unwrap_or(Case::Insensitive);
        let id = change.new_id.with_case(case);
        if id == FileId::ROOT || self.tables.stored(id).is_some() {
            return Err(Refusal::Stale);
        }
        let former = old.as_ref().map(|it| it.entry.id);
        if former.is_some_and(|it| self.tables.first::<Stored>(&keys::children(it)).is_some()) {
            return Err(invalid("letter case is chosen while a project is empty, and it is not"));
        }
        let inside = former.map(|it| self.reservations_within(it)).unwrap_or_default();
        let at_name = self.vacated_reservation(FileId::ROOT, &change.name);
        if let Some(reservation) = inside.into_iter().chain(at_name).next() {
            return Err(Refusal::Reserved(Box::new(reservation)));
        }

        let op = |sequence| Op {
            id: step_of_making(id, sequence),
            caller,
            is_late: false,
            is_stale_fork: false,
            may_be_duplicate: false,
            made: self.now(),
        };
        let (deletion, making) = (op(1), op(2));
        let modified_ns = (self.now().0 as i64).saturating_mul(1_000_000);
        let (name, attributes) = match &old {
            Some(old) => (&old.entry.name, old.entry.attributes.clone()),
            None => (&change.name, Attributes { mode: 0o755, modified_ns, ..Default::default() }),
        };
        old.iter().for_each(|old| self.trash(&deletion, old, Some(deletion.id)));
        let top = Site { ancestors: Vec::new(), trashed: Vec::new() };
        let place = Place { folder: FileId::ROOT, name: name.clone() };
        let mut project = self.add_folder(&making, &top, id, place, &attributes);
        if let Some(old) = old {
            self.hand_over(&old, &mut project);
        }
        let detail = format!(": made case-{case:?}").to_lowercase();
        self.audit_file(&caller.author, "project", detail, Some(id));
        Ok(project)
    }

    /// Its maker, members, retention and quota.
    fn hand_over(&mut self, old: &Stored, new: &mut Stored) {
        let (from, to, made) = (old.entry.id, new.entry.id, new.clone());
        new.entry.author = old.entry.author.clone();
        self.store(Some(&made), new);
        for mut user in self.tables.all::<User>(keys::USERS) {
            if let Some(&access) = user.projects.get(&from) {
                // The former has their trash and their snapshots, and their queued work names it.
                if self.rules < Rules::Ninth {
                    user.projects.remove(&from);
                }
                user.projects.insert(to, access);
                self.put_user(user);
            }
        }
        if let Some(policy) = self.tables.row::<crate::Policy>(&keys::policy(from)) {
            self.tables.put_row(&keys::policy(to), &policy);
        }
        self.copy_quota(from, to);
    }

    /// A folder keeps its case for life, so it stays among projects that have the same.
    pub(super) fn require_same_case(&mut self, moved: &Stored, to: &Site) -> Result<(), Refusal> {
        let (folder, from) = (moved.entry.id, self.project(&moved.entry));
        let into = to.ancestors.first().filter(|it| **it != from);
        match into.is_some_and(|it| it.case() != from.case() || it.case() != folder.case()) {
            true => Err(invalid("only one of the two projects is case-sensitive; copy it instead")),
            false => Ok(()),
        }
    }
}
