//! Every version's tenure, and what workstations hold, a page at a time.

use std::ops::ControlFlow;
use std::time::Duration;

use rushes_format::BlockId;

use super::View;
use crate::forgetting::lifetimes::had_forgotten_files_since;
use crate::limits::MAX_PAGE_ITEMS;
use crate::rows::{Rows, decode};
use crate::tenure::{Appraiser, collection, is_purged};
use crate::tree::{Stored, Tree};
use crate::{
    Access, Appraisal, ByteBuf, Cursor, FileId, Located, Page, Purge, PurgeStage, Refusal,
    Retention, Tables, Tenure, Time, Version, VersionId, keys,
};

/// Where nothing says whether a file went with its folder, it did if it was deleted within this.
const LONGEST_DELETION: Duration = Duration::from_hours(1);

impl<T: Tables> View<'_, T> {
    pub(super) fn appraisals(
        &self,
        trial: Option<(FileId, Retention)>,
        from: &Cursor,
    ) -> Result<Page<Appraisal>, Refusal> {
        match trial {
            Some((project, _)) => self.caller.require(Access::Admin, project)?,
            None => self.caller.require_store()?,
        }
        let (tables, appraiser) = (self.tables, Appraiser::new(self.tables, crate::Rules::LATEST));
        let collected = collection(tables).map_or(0, |it| it.collected_round);
        Ok(self.all_versions(from).filter_map(|(id, version)| {
            let blocks = version.content.as_ref()?.blocks()?;
            if version.expired.is_some_and(|round| round <= collected) {
                return None;
            }
            let file = tables.stored(id);
            if let Some((project, _)) = trial {
                (tables.keeper_of(file.as_ref()?) == project).then_some(())?;
            }
            let tenure = match file {
                _ if version.expired.is_some() => Tenure::Expired,
                Some(file) => {
                    appraiser.tenure(tables, (&file, &version, blocks.root), trial.map(|it| it.1))
                }
                None => Tenure::Kept,
            };
            let id = VersionId(id, version.number);
            let is_archived = tables.get(&keys::unarchived(blocks.root)).is_none();
            Some(Appraisal { id, root: blocks.root, size: blocks.size, is_archived, tenure })
        }))
    }

    /// By file id, which nothing changes, so no rename can hide a version between two pages.
    fn all_versions(&self, from: &Cursor) -> Page<(FileId, Version)> {
        let mut page = Page { items: Vec::new(), next: None };
        let (start, end) = ([keys::HISTORIES, &from.0].concat(), keys::end_of(keys::HISTORIES));
        self.tables.scan(&start, &end, &mut |key, row| {
            let rest = &key[keys::HISTORIES.len()..];
            if page.items.len() == MAX_PAGE_ITEMS {
                page.next = Some(Cursor(ByteBuf::from(rest)));
                return ControlFlow::Break(());
            }
            page.items.push((FileId(*rest.first_chunk().expect("it has an id")), decode(row)));
            ControlFlow::Continue(())
        });
        page
    }

    pub(super) fn project_of(&self, VersionId(file, number): VersionId) -> Option<FileId> {
        self.tables.version(file, number).filter(|it| it.expired.is_none())?;
        let project = self.tables.keeper_of(&self.tables.stored(self.find(file)?.entry.id)?);
        (!is_purged(self.tables, project)).then_some(project)
    }

    pub(super) fn files_by_id(
        &self,
        under: FileId,
        from: &Cursor,
    ) -> Result<Page<Located>, Refusal> {
        let (under, tables) = (self.start(under)?, self.tables);
        let (mut budget, mut page) =
            (super::walk::Budget::default(), Page { items: Vec::new(), next: None });
        let mut start = [keys::HISTORIES, &from.0].concat();
        while let Some((key, _)) = tables.raw_rows(keys::HISTORIES, &start, 1).pop() {
            let id = FileId(*key[keys::HISTORIES.len()..].first_chunk().expect("it has an id"));
            if !budget.spend_row() {
                page.next = Some(Cursor(ByteBuf::from(id.0)));
                break;
            }
            let is_under = under == FileId::ROOT || tables.lineage(id).ids.contains(&under);
            let file = self.find(id).filter(|it| is_under && !it.entry.is_folder());
            page.items.extend(file.inspect(|it| budget.spend_bytes(it)));
            start = keys::end_of(&keys::histories(id));
        }
        Ok(page)
    }

    pub(super) fn incomplete(
        &self,
        under: FileId,
        from: &Cursor,
    ) -> Result<Page<Located>, Refusal> {
        let lacking = |stored: Stored| {
            let stored = self.as_last_deleted(stored)?;
            let (id, deleted) = (stored.entry.id, stored.deleted.as_ref()?);
            if stored.entry.is_folder() {
                let is_lacking =
                    had_forgotten_files_since(self.tables, id, deleted.committed, LONGEST_DELETION);
                return is_lacking.then(|| self.locate(stored))?;
            }
            let folder =
                (!self.is_in_trash(&stored)).then(|| self.tables.stored(stored.entry.parent))??;
            let folder = self.locate(self.as_last_deleted(folder)?)?;
            let above = folder.deleted.as_ref().filter(|it| !it.is_before(deleted))?;
            let is_near = above.committed.since(deleted.committed) <= LONGEST_DELETION;
            (above.covers(deleted) && (above.since.is_some() || is_near)).then_some(folder)
        };
        let mut page = self.in_and_over_trash(under, from, lacking)?;
        page.items.dedup_by_key(|it| it.entry.id);
        Ok(page)
    }

    pub(super) fn purges(&self) -> Result<Vec<Purge>, Refusal> {
        self.caller.require_admin()?;
        let mut all = self.tables.all::<Purge>(keys::PURGES);
        all.retain(|it| !matches!(it.stage, PurgeStage::Done(_)));
        // The next round records that.
        all.iter_mut()
            .filter(|it| it.is_overtaken(self.tables))
            .for_each(|it| it.due = Time::NEVER);
        Ok(all)
    }

    pub(super) fn held(&self, prefix: &[u8], from: &Cursor) -> Result<Page<BlockId>, Refusal> {
        self.caller.require_store()?;
        let Page { items, next } = self.tables.page::<Vec<BlockId>>(prefix, from);
        Ok(Page { items: items.concat(), next })
    }
}
