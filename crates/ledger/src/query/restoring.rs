//! What a restore has to change.

use std::time::Duration;

use super::View;
use super::walk::{Reach, walk};
use crate::forgetting::lifetimes::had_forgotten_files;
use crate::rows::Rows;
use crate::tenure::is_purged;
use crate::tree::{Stored, Tree};
use crate::{
    Change, Cursor, DrivePath, FileId, Located, OpId, Page, Refusal, RestoreStep, Seen, Tables,
    Time, Version, keys,
};

impl<T: Tables> View<'_, T> {
    pub(super) fn revived(&self, under: FileId, from: &Cursor) -> Result<Page<Located>, Refusal> {
        self.in_and_over_trash(under, from, |it| {
            self.locate(self.as_last_deleted(Some(it).filter(Stored::is_live)?)?)
        })
    }

    /// Visits a folder, and then what [`Reach::Trash`] does under it.
    pub(super) fn in_and_over_trash(
        &self,
        under: FileId,
        from: &Cursor,
        visit: impl Fn(Stored) -> Option<Located>,
    ) -> Result<Page<Located>, Refusal> {
        let under = self.start(under)?;
        let mut page = walk(self, under, Reach::Trash, from, &visit)?;
        page.items.extend(self.tables.stored(under).filter(|_| from.0.is_empty()).and_then(visit));
        Ok(page)
    }

    pub(super) fn as_last_deleted(&self, it: Stored) -> Option<Stored> {
        let deletion =
            it.deleted.or_else(|| self.tables.row(&keys::undone_deletion(it.entry.id)))?;
        Some(Stored { deleted: Some(deletion), ..it })
    }

    pub(super) fn restore_plan(
        &self,
        under: FileId,
        at: Time,
        lag: Duration,
        from: &Cursor,
    ) -> Result<Page<RestoreStep>, Refusal> {
        let under = self.start(under)?;
        let has_forgotten =
            |id: &FileId| had_forgotten_files(self.tables, *id, at) && self.sees(*id);
        let mut forgetful = Some(under).filter(has_forgotten);
        let mut page = walk(self, under, Reach::Both, from, |stored| {
            let folder = stored.entry.is_folder().then_some(stored.entry.id);
            forgetful = forgetful.or(folder.filter(has_forgotten));
            self.restore_step(stored, at, lag)
        })?;
        if let Some(path) = forgetful.map(|it| DrivePath(self.tables.lineage(it).names)) {
            return Err(Refusal::Invalid(format!("files that {path} had then have expired")));
        }
        if from.0.is_empty() {
            let own =
                self.tables.stored(under).and_then(|stored| self.restore_step(stored, at, lag));
            page.items.splice(..0, own);
        }
        let has_expired = |step: &&RestoreStep| {
            matches!(step.change, Change::Restore { file, version, .. }
                if self.tables.version(file, version).is_some_and(|it| it.expired.is_some()))
        };
        match page.items.iter().find(has_expired) {
            Some(RestoreStep { path, .. }) => Err(Refusal::Invalid(format!(
                "the version that {path} had then has expired; see `rushes history`"
            ))),
            None => Ok(page),
        }
    }

    fn restore_step(&self, stored: Stored, at: Time, lag: Duration) -> Option<RestoreStep> {
        (!is_purged(self.tables, stored.entry.id)).then_some(())?;
        let then = self
            .version_at(&stored, at, lag)
            .filter(|it| it.content.is_some() || it.expired.is_some());
        let (file, base) = (stored.entry.id, stored.is_live().then_some(stored.entry.made_by));
        let change = match then {
            Some(then)
                if !stored.is_live()
                    || then.expired.is_some()
                    || then.content.as_ref() != Some(&stored.entry.content) =>
            {
                Change::Restore { file, version: then.number, base }
            }
            None if stored.is_live() && !stored.entry.is_folder() => {
                Change::Clear(Seen { at: stored.entry.place(), version: stored.entry.made_by })
            }
            // Deleting a project takes other rights, and is never a side effect.
            None if stored.is_live() && stored.entry.parent != FileId::ROOT => {
                Change::DeleteFolder { folder: file, since: OpId::NONE }
            }
            _ => return None,
        };
        Some(RestoreStep { path: self.locate(stored)?.path, change })
    }

    /// From the newest, since a wrong clock may have dated an earlier version in the future.
    fn version_at(&self, stored: &Stored, at: Time, lag: Duration) -> Option<Version> {
        let version = |number| self.tables.version(stored.entry.id, number);
        let mut newest_first = (1..=stored.history_length).rev().filter_map(version);
        // A recording that was growing then counts whole, as its checkpoints are not kept.
        let began = |it: &Version| {
            self.tables.row::<Time>(&keys::began(crate::VersionId(stored.entry.id, it.number)))
        };
        newest_first.find(|it| {
            it.was_shown_at(at, self.caller.author.machine, lag)
                || began(it).is_some_and(|it| it <= at)
        })
    }
}
