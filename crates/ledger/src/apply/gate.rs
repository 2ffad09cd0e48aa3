//! Content enters another project only when a member moves or copies that very content there.
//!
//! What a name remembers travels with its folder, and a path can lead into any project. So neither
//! is evidence of a project, and each rule that goes by one asks here before it uses what it found.

use super::conflicts::shown_again;
use super::{Op, Step};
use crate::rows::{Rows, RowsMut};
use crate::tree::{Stored, Tree};
use crate::{Attributes, Entry, FileId, Rules, Submission, TablesMut, User, Version, keys};

/// What a change's sender knew of one of its ends.
#[derive(Clone, Copy)]
pub(super) struct Known<'a> {
    /// Those above either end.
    pub folders: &'a [FileId],
    /// An earlier release's change does not say, so it is any of the folders that is or was one.
    pub project: Option<FileId>,
}

impl<'a> Known<'a> {
    /// Where it starts, and where it ends.
    pub fn ends(sent: &'a Submission) -> [Self; 2] {
        let (folders, meant) = (&sent.ancestors[..], sent.meant.as_ref());
        [meant.map(|it| it.from), meant.map(|it| it.to)].map(|project| Self { folders, project })
    }

    pub fn has_folder(self, folder: FileId) -> bool {
        self.folders.contains(&folder)
    }

    pub fn projects(&self) -> &[FileId] {
        self.project.as_ref().map_or(self.folders, std::slice::from_ref)
    }

    pub fn has_project(self, project: FileId) -> bool {
        self.projects().contains(&project)
    }
}

impl<T: TablesMut> Step<'_, T> {
    /// Whether a change in `project` may take from the history of `file`, or add to it.
    pub(super) fn belongs_to(&self, file: &Stored, project: FileId) -> bool {
        self.rules < Rules::Ninth || self.tables.project_of_stored(file) == project
    }

    /// The only way for a version of the file `origin` into another file, which is in `project`.
    pub(super) fn bring(&self, origin: FileId, item: Version, project: FileId) -> Option<Version> {
        let is_admitted = self.rules < Rules::Ninth
            || self.tables.stored(origin).is_some_and(|it| self.belongs_to(&it, project));
        is_admitted.then(|| shown_again(item))
    }

    /// Whether work that was meant for the project `from` would get a new reader in `to`. It follows
    /// a colleague's rename only if not.
    pub(super) fn would_expose(&self, from: FileId, to: FileId) -> bool {
        !self.new_readers(from, to).is_empty()
    }

    fn new_readers(&self, from: FileId, to: FileId) -> Vec<User> {
        let differ = self.rules >= Rules::Ninth && from != to;
        let mut users: Vec<User> = if differ { self.tables.all(keys::USERS) } else { Vec::new() };
        users.retain(|it| it.access(to).is_some() && it.access(from).is_none());
        users
    }

    /// The same, for work in `folder` whose sender knew that to be elsewhere.
    pub(super) fn has_left_for_others(&mut self, op: &Op, folder: FileId, known: Known) -> bool {
        let Some(&to) = self.lineage(folder).ids.first() else { return false };
        // A whole project may have been moved into another.
        let is_project = |id: FileId| {
            self.tables.lineage(id).ids == [id]
                || self.former_places(id).iter().any(|it| it.folder == FileId::ROOT)
        };
        !known.has_project(to)
            && known.projects().iter().any(|&from| {
                (known.project.is_some() || is_project(from))
                    && self.new_readers(from, to).iter().any(|it| it.name != op.caller.user.name)
            })
            && self.may_write_in(op, folder)
            && !self.leads_to_known(folder, known.projects())
    }

    /// The deleted folder `old`, as it may come back in `project`. If it was deleted in another, that is
    /// under the name that it took there, and without what it was given there.
    pub(super) fn as_revived_in(&mut self, old: &Stored, project: FileId) -> Stored {
        let (mut stored, id) = (old.clone(), old.entry.id);
        let own = self.tables.project_of_stored(old);
        if old.entry.parent == FileId::ROOT || !self.would_expose(own, project) {
            return stored;
        }
        let mut places = self.former_places(id).into_iter();
        let place = places.find(|it| self.lineage(it.folder).ids.first() == Some(&project));
        if let Some(place) = place.or_else(|| self.place_on_arrival(id, own)) {
            stored.entry.name = place.name;
        }
        let bare = |it: &Attributes| Attributes { xattrs: Default::default(), ..it.clone() };
        stored.entry.attributes = bare(&old.entry.attributes);
        for item in Vec::from_iter(self.tables.history_backwards(old)) {
            let item = Version { attributes: bare(&item.attributes), ..item };
            self.tables.put_row(&keys::history(id, item.number), &item);
        }
        stored
    }

    /// `new` as it is to be stored, if it is going to the trash.
    pub(super) fn as_deleted_here(&mut self, old: Option<&Stored>, new: &Stored) -> Option<Stored> {
        (self.rules >= Rules::Ninth && !new.is_live() && new.deleted_in.is_none()).then_some(())?;
        let project = match old.filter(|it| !it.is_live()) {
            Some(old) => self.tables.project_of_stored(old),
            None => self.project(&new.entry),
        };
        Some(Stored { deleted_in: Some(project), ..new.clone() })
    }

    /// A folder that becomes a project may have been one before. Its members of that time keep no more
    /// than they have in the project that it leaves.
    pub(super) fn end_old_grants(&mut self, old: &Entry, new: &Entry) {
        let is_promoted = new.is_folder() && new.parent == FileId::ROOT && old.parent != new.parent;
        if self.rules < Rules::Ninth || !is_promoted {
            return;
        }
        let from = self.project(old);
        for mut user in self.tables.all::<User>(keys::USERS) {
            if let Some(granted) = user.projects.remove(&new.id) {
                user.projects.extend(user.access(from).map(|it| (new.id, it.min(granted))));
                self.put_user(user);
            }
        }
    }

    /// A folder is about to move. What earlier editions deleted in it does not name its project.
    pub(super) fn note_first_project(&mut self, old: &Entry, new: &Entry) {
        if self.rules >= Rules::Ninth && old.parent != new.parent {
            let [before, after] = [old, new].map(|it| {
                let way = [&self.lineage(it.parent).ids[..], &[it.id]].concat();
                self.tables.first_project(&way).unwrap_or(way[0])
            });
            if before != after {
                self.tables.put_row(&keys::first_project(old.id), &before);
            }
        }
    }
}
