//! A data folder that holds another user's work. `join` refuses to make one, but earlier releases did.
//!
//! That work stays, both queued and remembered, and the folder does not mount for anyone else. In an
//! export its projects are withheld.

use std::collections::BTreeSet;

use rushes_ledger::{DrivePath, FileId, Place, User, is_same_label};

use crate::state::mirror::Listing;
use crate::state::queue::Op;
use crate::state::start_of;
use crate::{Drive, NodeId, Now, Stat};

impl Drive {
    /// Another user than `user` whose work is here, and would be sent as theirs.
    pub fn other_user(&self, user: &str) -> Option<String> {
        // Release 1 mounted such a folder, which may have both users' work by now.
        if self.withheld.values().any(|it| is_same_label(it, user)) {
            return None;
        }
        let mut changes = self.queue.ops.values().filter(|it| !it.is_request()).peekable();
        let has_work = changes.peek().is_some()
            || !self.drafts.all.is_empty()
            || self.salvage.saves.all().next().is_some();
        let last = self.standing.rights.as_ref().map(|it| &it.name);
        let last = last.filter(|it| has_work && !is_same_label(it, user));
        let withheld = |op: &Op| self.withheld.get(&self.project_of_save(op, op.put()?.at.folder));
        last.or_else(|| changes.find_map(|it| withheld(it))).cloned()
    }

    /// Call it before anything is shown or exported.
    pub fn handle_user(&mut self, now: Now, user: &str) {
        let last = self.standing.rights.as_ref().map(|it| it.name.clone());
        let Some(last) = last.filter(|it| !is_same_label(it, user)) else { return };
        self.forget_files(now);
        for project in self.known_projects() {
            if !self.withheld.contains_key(&project) {
                self.withheld.insert(project, last.clone());
            }
        }
        self.mirror.listings.insert(FileId::ROOT, Listing::default());
        self.standing.rights = Some(User { name: user.into(), ..User::default() });
        self.record_standing();
        self.review_withheld();
    }

    /// A notice has only a path, so it shows only if a project in sight has its first name.
    pub(crate) fn may_be_last_users(&self, path: &DrivePath) -> bool {
        let Some(name) = path.0.first().filter(|_| !self.withheld.is_empty()) else { return false };
        let project = self.mirror.at(&Place { folder: FileId::ROOT, name: name.clone() }.spot());
        project.is_none_or(|it| self.withheld.contains_key(&it))
    }

    pub(super) fn review_withheld(&mut self) {
        let Some(user) = &self.standing.rights else { return };
        let open = self.withheld.iter().filter(|(project, owner)| {
            user.access(**project).is_some() || is_same_label(owner, &user.name)
        });
        for project in Vec::from_iter(open.map(|(project, _)| *project)) {
            self.withheld.remove(&project);
        }
    }

    /// Nothing in a project can be reached but through the root.
    pub(crate) fn is_withheld(&self, stat: &Stat) -> bool {
        if stat.parent != NodeId::ROOT {
            return false;
        }
        let project =
            if stat.is_folder() { self.nodes.file(stat.node) } else { Some(FileId::ROOT) };
        project.is_some_and(|it| self.withheld.contains_key(&it))
    }

    /// If the way up is not known, the highest folder on it stands for the project.
    pub(crate) fn project_of_save(&self, op: &Op, folder: FileId) -> FileId {
        op.recovers.as_ref().map_or_else(|| self.project_of(folder), |way| way.project())
    }

    fn project_of(&self, folder: FileId) -> FileId {
        self.highest_folder(folder).unwrap_or(FileId::ROOT)
    }

    fn known_projects(&self) -> BTreeSet<FileId> {
        let mut spot = start_of(FileId::ROOT);
        let top = std::iter::from_fn(|| self.next_stat(&mut spot)).filter(Stat::is_folder);
        let mut all = BTreeSet::from_iter(top.filter_map(|it| self.nodes.file(it.node)));
        for op in self.queue.ops.values() {
            all.extend(op.filling().map(|(at, ..)| self.project_of_save(op, at.folder)));
            all.extend(op.put().map(|put| self.project_of_save(op, put.at.folder)));
        }
        all.extend(self.drafts.all.values().map(|it| self.project_of(it.place.folder)));
        all.extend(self.salvage.saves.all().map(|(_, it)| it.way.project()));
        all.extend(self.salvage.blockless.all().map(|(_, it)| it.way.project()));
        all
    }
}
