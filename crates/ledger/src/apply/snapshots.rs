//! Taking and dropping snapshots. One may have a million rows, so the leader adds and removes
//! them a batch at a time: see [`crate::chores`].

use super::{Step, invalid};
use crate::access::Caller;
use crate::limits::{MAX_LISTED_IDS, MAX_SNAPSHOTS};
use crate::rows::{Rows, RowsMut};
use crate::tenure::{is_frozen, is_purged, project_of_snapshot};
use crate::tree::{Stored, Tree};
use crate::{
    Access, Audience, Cursor, FileId, FrozenRow, Name, News, Put, Refusal, Rules, Snapshot,
    SnapshotState, SnapshotStep, TablesMut, Time, VersionId, keys,
};

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn snapshot(
        &mut self,
        caller: &Caller,
        id: u64,
        step: &SnapshotStep,
    ) -> Result<(), Refusal> {
        match (self.tables.row::<Snapshot>(&keys::snapshot(id)), step) {
            (None, SnapshotStep::Take { scope, name }) => self.order(caller, id, *scope, name),
            (Some(_), SnapshotStep::Take { .. }) | (None, SnapshotStep::Drop) => Ok(()),
            (None, _) => Err(Refusal::Stale),
            (Some(snapshot), SnapshotStep::Fill { view, rows, is_last }) => {
                self.require_hub(caller)?;
                self.fill(snapshot, *view, rows, *is_last)
            }
            (Some(snapshot), SnapshotStep::Abandon(seen)) if snapshot.state != *seen => {
                Err(Refusal::Stale)
            }
            (Some(snapshot), SnapshotStep::Drop | SnapshotStep::Abandon(_)) => {
                let is_own = snapshot.by.user == caller.author.user;
                caller.require(
                    if is_own { Access::Editor } else { Access::Admin },
                    self.project_of_snapshot(&snapshot),
                )?;
                let detail = format!("{}: {}", snapshot.path, snapshot.name);
                self.audit_path(&caller.author, "drop-snapshot", detail, snapshot.scope);
                self.set_state(snapshot, SnapshotState::Dropped);
                Ok(())
            }
            (Some(snapshot), SnapshotStep::Clear) => {
                self.require_hub(caller)?;
                (snapshot.state == SnapshotState::Dropped)
                    .then(|| self.clear_rows(&snapshot))
                    .ok_or(Refusal::Stale)
            }
        }
    }

    pub(super) fn project_of_snapshot(&self, snapshot: &Snapshot) -> FileId {
        project_of_snapshot(self.tables, self.rules, snapshot)
    }

    fn order(
        &mut self,
        caller: &Caller,
        id: u64,
        scope: FileId,
        name: &Name,
    ) -> Result<(), Refusal> {
        let folder = (scope != FileId::ROOT).then(|| self.live(caller, scope, Access::Editor));
        let Some(entry) = folder.transpose()?.map(|it| it.entry).filter(|it| it.is_folder()) else {
            return Err(invalid("a snapshot is of a project, or of a folder in one"));
        };
        let (project, all) = (self.project(&entry), self.tables.all::<Snapshot>(keys::SNAPSHOTS));
        let mut others = all.iter().filter(|it| it.state != SnapshotState::Dropped);
        // One that has been moved away may come back.
        let is_near = |it: &Snapshot| [it.project, self.project_of_snapshot(it)].contains(&project);
        if others.any(|it| it.name.key() == name.key() && is_near(it)) {
            return Err(invalid("the project has a snapshot of that name; choose another"));
        }
        if all.len() >= MAX_SNAPSHOTS {
            return Err(invalid(format!("a studio has {MAX_SNAPSHOTS} snapshots at most")));
        }
        let snapshot = Snapshot {
            id,
            name: name.clone(),
            project,
            scope: entry.id,
            path: self.path(&entry),
            by: caller.author.clone(),
            time: self.now(),
            state: SnapshotState::Ordered,
        };
        self.audit_path(
            &caller.author,
            "snapshot",
            format!("{}: {name}", snapshot.path),
            snapshot.scope,
        );
        self.set_state(snapshot, SnapshotState::Ordered);
        Ok(())
    }

    /// No version of the view can have expired, since each is kept for a week after it is replaced.
    fn fill(
        &mut self,
        snapshot: Snapshot,
        (index, time): (u64, Time),
        rows: &[FrozenRow],
        is_last: bool,
    ) -> Result<(), Refusal> {
        let filling = SnapshotState::Filling(index);
        if ![SnapshotState::Ordered, filling].contains(&snapshot.state) {
            return Err(Refusal::Stale);
        }
        for row in rows {
            self.tables.put_row(&keys::frozen(snapshot.id, row.folder, &row.name), row);
            self.tables.put_row(&keys::freezer(row.version, snapshot.id), &snapshot.id);
        }
        let state = if is_last { SnapshotState::Ready } else { filling };
        self.set_state(Snapshot { time, ..snapshot }, state);
        Ok(())
    }

    /// The file of the version that `put` restores, if it is in the trash of the snapshot's folder.
    /// It comes back itself, with its history, under whatever name it was deleted.
    pub(super) fn frozen_in_trash(&self, caller: &Caller, put: &Put) -> Option<Stored> {
        let (id, VersionId(file, _)) = put.frozen.filter(|_| self.rules >= Rules::Ninth)?;
        let scope = self.tables.row::<Snapshot>(&keys::snapshot(id))?.scope;
        let stored = self.tables.stored(file).filter(|it| it.entry.id == file && !it.is_live())?;
        let is_inside = self.tables.lineage(stored.entry.parent).ids.contains(&scope);
        (is_inside && stored.merged_into.is_none() && self.is_from_snapshot(caller, put))
            .then_some(stored)
    }

    /// Whether the content is in a snapshot that the caller may see, and so has not expired.
    pub(super) fn is_from_snapshot(&self, caller: &Caller, put: &Put) -> bool {
        let Some((id, version @ VersionId(file, number))) = put.frozen else { return false };
        let snapshot = self.tables.row::<Snapshot>(&keys::snapshot(id));
        let item = self.tables.version(file, number).filter(|it| it.expired.is_none());
        snapshot.is_some_and(|it| {
            caller.may(Access::Viewer, self.project_of_snapshot(&it))
                && match self.rules >= Rules::Ninth {
                    true => caller.sees_frozen(self.tables, &it, file),
                    false => [it.project]
                        .iter()
                        .chain(self.tables.lineage(file).ids.first())
                        .any(|it| caller.may(Access::Viewer, *it)),
                }
        }) && self.tables.get(&keys::freezer(version, id)).is_some()
            && item.is_some_and(|it| it.content.as_ref() == Some(&put.content))
    }

    pub(super) fn set_state(&mut self, snapshot: Snapshot, state: SnapshotState) {
        if matches!(state, SnapshotState::Ready | SnapshotState::Dropped) {
            self.announce(Audience::Project(self.project_of_snapshot(&snapshot)), News::Snapshots);
        }
        match state {
            SnapshotState::Ready => self.tables.delete(&keys::unready(snapshot.id)),
            _ => self.tables.put_row(&keys::unready(snapshot.id), &snapshot.id),
        }
        self.tables.put_row(&keys::snapshot(snapshot.id), &Snapshot { state, ..snapshot });
    }

    fn clear_rows(&mut self, snapshot: &Snapshot) {
        let (id, project) = (snapshot.id, self.project_of_snapshot(snapshot));
        let owner = if is_purged(self.tables, project) { project } else { FileId::new(0, id) };
        let page = self.tables.rows(&keys::frozen_rows(id), &Cursor::default(), MAX_LISTED_IDS);
        for FrozenRow { folder, name, version: version @ VersionId(file, number), .. } in page.items
        {
            self.tables.delete(&keys::frozen(id, folder, &name));
            self.tables.delete(&keys::freezer(version, id));
            let stored = self.tables.stored(file);
            let is_old =
                stored.as_ref().is_some_and(|it| !(it.is_live() && it.entry.shows(number)));
            if is_old && self.rules >= Rules::Seventh {
                self.tables.put_row(&keys::thawed(version), &self.now());
            }
            // Its file has been purged, and it was left only for snapshots of other projects.
            if stored.is_none() && !is_frozen(self.tables, version) {
                self.erase_version(owner, version);
            }
        }
        if page.next.is_none() {
            self.tables.delete(&keys::snapshot(id));
            self.tables.delete(&keys::unready(id));
        }
    }
}
