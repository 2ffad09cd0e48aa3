//! What a name holds. An empty name keeps its last version, so that a save there still has
//! something to be judged against.

use rushes_format::MachineId;

use super::folders::Site;
use super::{Op, Step};
use crate::limits::{MAX_HISTORY_SEARCH, bound};
use crate::rows::{Rows, RowsMut};
use crate::tree::{Departed, Stored, Tree};
use crate::{
    Access, Base, Content, Deletion, FileId, Name, OpId, Place, Purpose, Put, SaveKind, TablesMut,
    Version, keys,
};

/// What an empty name remembers.
pub(super) struct Last {
    pub version: Version,
    /// The file that an edit made at this name is for, wherever that is now.
    pub file: Stored,
    /// The file that `version` is of.
    pub origin: FileId,
    pub emptied_by: Option<MachineId>,
}

impl Last {
    /// Whether `content`, made from `base`, would bury it unseen.
    pub fn is_missed_by(&self, base: OpId, content: &Content) -> bool {
        self.version.op != base
            && self.version.purpose != Purpose::Placeholder
            && self.version.content.as_ref() != Some(content)
    }

    /// A workstation's own removal is no news to it.
    pub fn is_emptied_by(&self, op: &Op) -> bool {
        self.emptied_by == Some(op.caller.author.machine)
    }
}

impl<T: TablesMut> Step<'_, T> {
    /// To a file's changes, a name that a folder has taken is empty.
    pub(super) fn file_at(&self, site: &Site, name: &Name) -> Option<Stored> {
        self.occupant(site, name).filter(|stored| !stored.entry.is_folder())
    }

    /// `site` is that of `at`'s folder, which may have merged, or been deleted and made again.
    pub(super) fn last_at(&self, site: &Site, at: &Place) -> Option<Last> {
        self.last_in(site.folder(), &at.name).or_else(|| self.last_in(at.folder, &at.name))
    }

    pub(super) fn last_in(&self, folder: FileId, name: &Name) -> Option<Last> {
        self.last_by(self.tables.departed(folder, name)?, name)
    }

    pub(super) fn last_by(&self, row: Departed, name: &Name) -> Option<Last> {
        let Departed { file, version, emptied_by, leads_to, checkpoint } = row;
        let stored = self.tables.stored(leads_to.unwrap_or(file))?;
        // The third edition did not record who emptied a name, but a deletion has its author.
        let is_named = || stored.entry.key() == name.key_in(stored.entry.parent);
        let deleter = stored.deleted.as_ref().filter(|_| is_named());
        let emptied_by = emptied_by.or(deleter.map(|it| it.author.machine));
        let version =
            self.tables.version(file, version).or_else(|| self.forgotten_version(file, version))?;
        let version = Version { op: checkpoint.unwrap_or(version.op), ..version };
        Some(Last { version, file: stored, origin: file, emptied_by })
    }

    /// For a version that has been forgotten: one that has expired, and is nobody's base.
    fn forgotten_version(&self, file: FileId, number: u64) -> Option<Version> {
        let (op, purpose) = (OpId { sequence: u64::MAX, ..OpId::NONE }, Purpose::Edit);
        let first =
            self.tables.first(&keys::histories(file)).filter(|_| number > 0 && !self.is_fifth())?;
        Some(Version { number, op, purpose, expired: Some(0), ..first })
    }

    /// How the name's file was deleted, even if a placeholder has since taken over its history.
    pub(super) fn deletion_of(&self, last: &Last) -> Option<Deletion> {
        if last.file.entry.purpose != Purpose::Placeholder || !last.file.is_live() {
            return last.file.deleted.clone();
        }
        let mut history =
            self.tables.history_backwards(&last.file).filter(|it| it.kind.took_effect());
        let Version { op, number: version, author, committed, content, .. } =
            history.find(|it| it.purpose != Purpose::Placeholder)?;
        content.is_none().then_some(Deletion { op, version, author, committed, since: None })
    }

    /// A colleague's deletion that `put` contests. A file that has come back from the trash in
    /// another folder has left no trace of that at its old name, where it still counts as deleted.
    pub(super) fn deletion_unseen(&self, op: &Op, last: &Last, put: &Put) -> Option<Deletion> {
        let entry = &last.file.entry;
        let project = match self.rules >= crate::Rules::Ninth {
            true => self.tables.project_of_stored(&last.file),
            false => self.tables.lineage(entry.parent).project_of(entry),
        };
        if last.is_emptied_by(op) || !op.caller.may(Access::Viewer, project) {
            return None;
        }
        self.deletion_of(last).or_else(|| {
            (put.base.version() == Some(last.version.op)).then_some(())?;
            let Version { op, number: version, author, committed, content, .. } =
                (last.version.number + 1..=self.tables.stored(last.origin)?.history_length)
                    .take(bound(MAX_HISTORY_SEARCH))
                    .filter_map(|number| self.tables.version(last.origin, number))
                    .find(|it| it.kind.took_effect())?;
            let has_emptied_name = content.is_none() && last.emptied_by == Some(author.machine);
            has_emptied_name.then_some(Deletion { op, version, author, committed, since: None })
        })
    }

    /// `put` on no base, if a colleague had taken its base from the name, and that has come back.
    /// Its program found no file, and so has chosen to replace nothing.
    pub(super) fn as_rival_of_returned(&self, op: &Op, site: &Site, put: &Put) -> Option<Put> {
        let is_creation = put.kind == SaveKind::Ordinary && !put.base.may_follow();
        let base = put.base.version().filter(|_| is_creation && !put.is_cut_short)?;
        self.file_at(site, &put.at.name).filter(|it| it.entry.made_by == base)?;
        let last = self.last_at(site, &put.at).filter(|it| it.version.op == base)?;
        let is_colleagues_doing = last.emptied_by.is_some() && !last.is_emptied_by(op);
        is_colleagues_doing.then(|| Put { base: Base::Nothing, ..put.clone() })
    }

    /// The file that has, or last had, the name, and its version that `seen` made.
    pub(super) fn find_seen(
        &self,
        site: &Site,
        at: &Place,
        seen: OpId,
    ) -> Option<(Stored, Version)> {
        let holding = |stored: Stored| {
            let grown = || {
                let entry = Some(&stored.entry).filter(|it| it.has_grown_from(seen))?;
                self.tables.version(entry.id, entry.version)
            };
            // Not finding it would pass for a lost race.
            let older = || {
                let end = stored.history_length.saturating_sub(bound(MAX_HISTORY_SEARCH) as u64);
                let numbers = (1..=end).rev().take_while(|_| self.rules >= crate::Rules::Ninth);
                let mut versions =
                    numbers.filter_map(|it| self.tables.version(stored.entry.id, it));
                versions.find(|it| it.op == seen && it.content.is_some())
            };
            let version =
                self.tables.version_made_by(&stored, seen).or_else(grown).or_else(older)?;
            Some((stored, version))
        };
        let present = self.file_at(site, &at.name).and_then(holding);
        present.or_else(|| holding(self.last_at(site, at)?.file))
    }

    /// The file is about to leave its name, by a move or a deletion.
    pub(super) fn vacate(&mut self, op: &Op, stored: &Stored) {
        let (entry, emptied_by) = (&stored.entry, Some(op.caller.author.machine));
        let row = Departed { emptied_by, ..Departed::of(entry) };
        match entry.purpose {
            // Removing a placeholder does not make an earlier deletion one's own.
            Purpose::Placeholder => {
                let earlier = self.tables.departed(entry.parent, &entry.name);
                let emptied_by = earlier.and_then(|it| it.emptied_by).or(emptied_by);
                self.lead(&entry.place(), Departed { emptied_by, ..row })
            }
            _ if entry.has_version() => {
                self.leave(&entry.place(), row);
                self.note_removal(op, stored);
            }
            _ => {}
        }
    }

    /// Leads edits made at `at` to the row's file. If the name has a last version, it keeps it.
    pub(super) fn lead(&mut self, at: &Place, row: Departed) {
        let earlier = self.tables.departed(at.folder, &at.name);
        let &Departed { file, version, checkpoint, .. } = earlier.as_ref().unwrap_or(&row);
        self.leave(at, Departed { file, version, checkpoint, leads_to: Some(row.file), ..row });
    }

    pub(super) fn leave(&mut self, at: &Place, mut row: Departed) {
        if self.rules >= crate::Rules::Seventh
            && let Some(Stored { entry, .. }) = self.tables.stored(row.file)
            && (entry.is_growing() && entry.version == row.version)
        {
            row.checkpoint.get_or_insert(entry.made_by);
        }
        self.tables.put_row(&keys::departed(at.folder, &at.name), &row);
    }

    pub(super) fn is_at(&mut self, stored: &Stored, site: &Site, name: &Name) -> bool {
        name.key_in(site.folder()) == stored.entry.name.key_in(site.folder())
            && site.folder() == self.site_of(stored).folder()
    }
}
