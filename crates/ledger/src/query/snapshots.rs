//! The snapshots that an asker may see, and what is in them.

use std::collections::BTreeMap;

use super::View;
use crate::access::Caller;
use crate::rows::Rows;
use crate::tenure::project_of_snapshot;
use crate::tree::{Stored, Tree};
use crate::{
    Access, Attributes, Cursor, FileId, FrozenBody, FrozenEntry, FrozenFolder, FrozenRow, Name,
    Page, Refusal, Rules, Snapshot, SnapshotState, Tables, Time, User, VersionId, keys,
};

impl Caller {
    /// For one who sees the snapshot. Its move to another project opens only what went there too.
    pub(crate) fn sees_frozen(
        &self,
        tables: &impl Tables,
        snapshot: &Snapshot,
        file: FileId,
    ) -> bool {
        self.may(Access::Viewer, snapshot.project)
            || tables
                .stored(file)
                .is_some_and(|it| self.sees(tables, &tables.lineage(it.entry.parent), &it))
    }
}

impl<T: Tables> View<'_, T> {
    /// As [`Caller::sees_frozen`]. A name that its file no longer has may have stayed behind too.
    fn sees_row(&self, snapshot: &Snapshot, row: &FrozenRow) -> bool {
        let has_name =
            || self.tables.stored(row.version.0).is_some_and(|it| it.entry.name == row.name);
        self.caller.sees_frozen(self.tables, snapshot, row.version.0)
            && (self.caller.may(Access::Viewer, snapshot.project) || has_name())
    }

    pub(super) fn snapshots(&self, from: &Cursor) -> Page<Snapshot> {
        self.page_of(keys::SNAPSHOTS, from, |snapshot: Snapshot| {
            let path = self.find(snapshot.scope).map_or(snapshot.path.clone(), |it| it.path);
            let (project, name) = (self.home_of(&snapshot), self.name_of_snapshot(&snapshot));
            self.sees_snapshot(&snapshot).then_some(Snapshot { path, project, name, ..snapshot })
        })
    }

    fn home_of(&self, snapshot: &Snapshot) -> FileId {
        project_of_snapshot(self.tables, Rules::LATEST, snapshot)
    }

    /// One that has come from another project gives way to a namesake.
    fn name_of_snapshot(&self, snapshot: &Snapshot) -> Name {
        let (Snapshot { id, name, .. }, home) = (snapshot, self.home_of(snapshot));
        let is_namesake = |it: &Snapshot| {
            it.id != *id
                && it.state != SnapshotState::Dropped
                && it.name.key() == name.key()
                && self.home_of(it) == home
        };
        match home != snapshot.project && self.tables.all(keys::SNAPSHOTS).iter().any(is_namesake) {
            true => name.with_note(&format!("moved, {:x}", id % (1 << 24))),
            false => name.clone(),
        }
    }

    fn sees_snapshot(&self, snapshot: &Snapshot) -> bool {
        snapshot.state != SnapshotState::Dropped
            && self.caller.may(Access::Viewer, self.home_of(snapshot))
    }

    pub(super) fn frozen(
        &self,
        folder: FrozenFolder,
        from: &Cursor,
    ) -> Result<Page<FrozenEntry>, Refusal> {
        let is_shown = |it: &Snapshot| it.state == SnapshotState::Ready && self.sees_snapshot(it);
        Ok(match folder {
            FrozenFolder::Top => {
                let all = self.tables.all(keys::SNAPSHOTS).into_iter().filter(is_shown);
                let all = all.map(|it| Snapshot { project: self.home_of(&it), ..it });
                let projects = BTreeMap::from_iter(all.map(|it| (it.project, it)));
                let entry = |it: Snapshot| {
                    folder_entry(
                        self.name_of_project(&it),
                        it.time,
                        FrozenFolder::Project(it.project),
                    )
                };
                Page { items: projects.into_values().map(entry).collect(), next: None }
            }
            FrozenFolder::Project(project) => self.snapshots(from).filter_map(|it| {
                let inside = FrozenFolder::Inside { snapshot: it.id, folder: it.scope };
                (is_shown(&it) && it.project == project)
                    .then(|| folder_entry(it.name, it.time, inside))
            }),
            FrozenFolder::Whole(snapshot) => self.require_whole_snapshot(snapshot, from)?,
            FrozenFolder::Inside { snapshot, folder } => {
                let whole = self
                    .tables
                    .row(&keys::snapshot(snapshot))
                    .filter(is_shown)
                    .ok_or(Refusal::NotFound)?;
                self.page_of(&keys::frozen_in(snapshot, folder), from, |row: FrozenRow| {
                    let is_seen = self.sees_row(&whole, &row);
                    self.thaw(snapshot, row).filter(|_| is_seen)
                })
            }
        })
    }

    /// A page with no items, unless it comes to an entry that the asker may not see, or that a restore
    /// would bring to new readers.
    fn require_whole_snapshot(
        &self,
        snapshot: u64,
        from: &Cursor,
    ) -> Result<Page<FrozenEntry>, Refusal> {
        let whole = self.tables.row(&keys::snapshot(snapshot)).filter(|it| self.sees_snapshot(it));
        let whole: Snapshot = whole.ok_or(Refusal::NotFound)?;
        let home = self.home_of(&whole);
        let is_new = |it: &User| it.access(home).is_some() && it.access(whole.project).is_none();
        let is_member = self.caller.may(Access::Viewer, whole.project);
        if is_member && (home == whole.project || !self.tables.all(keys::USERS).iter().any(is_new))
        {
            return Ok(Page { items: Vec::new(), next: None });
        }
        let withheld = self.page_of(&keys::frozen_rows(snapshot), from, |row: FrozenRow| {
            let is_here = |it: Stored| {
                let above = self.tables.lineage(it.entry.parent);
                it.entry.name == row.name
                    && [above.project_of(&it.entry), self.tables.project_of_stored(&it)]
                        == [home; 2]
            };
            (!self.tables.stored(row.version.0).is_some_and(is_here)).then_some(())
        });
        let why = match is_member {
            true => {
                "part of that snapshot, or a name in it, stayed in a project with other members when its \
                     folder moved; copy what they may have from its folder instead"
            }
            false => {
                "part of that snapshot, or a name in it, stayed in a project that you may not see; \
                      copy from its folder instead"
            }
        };
        match withheld.items[..] {
            [] => Ok(Page { items: Vec::new(), next: withheld.next }),
            _ => Err(Refusal::Invalid(why.into())),
        }
    }

    /// One that has been deleted or moved may have lost its name to another.
    fn name_of_project(&self, snapshot: &Snapshot) -> Name {
        match self.tables.stored(snapshot.project) {
            Some(it) if it.is_live() && it.entry.parent == FileId::ROOT => it.entry.name,
            gone => {
                let name = gone.map_or_else(|| snapshot.path.0[0].clone(), |it| it.entry.name);
                let digest = blake3::hash(&snapshot.project.0).to_hex();
                name.with_note(&format!("gone, {}", &digest[..6]))
            }
        }
    }

    fn thaw(&self, snapshot: u64, row: FrozenRow) -> Option<FrozenEntry> {
        let FrozenRow { name, version: VersionId(file, number), mode, modified_ns, .. } = row;
        let body = if row.is_folder {
            FrozenBody::Folder(FrozenFolder::Inside { snapshot, folder: file })
        } else {
            match self.tables.version(file, number).filter(|it| it.expired.is_none()) {
                Some(version) => FrozenBody::File(version.op, version.content?),
                None => FrozenBody::Abandoned,
            }
        };
        let attributes = Attributes { mode, modified_ns, ..Attributes::default() };
        Some(FrozenEntry { name, attributes, body, version: Some(row.version) })
    }
}

fn folder_entry(name: Name, time: Time, folder: FrozenFolder) -> FrozenEntry {
    let modified_ns = time.timestamp().as_nanosecond().try_into().unwrap_or(i64::MAX);
    let attributes = Attributes { mode: 0o755, modified_ns, ..Attributes::default() };
    FrozenEntry { name, attributes, body: FrozenBody::Folder(folder), version: None }
}
