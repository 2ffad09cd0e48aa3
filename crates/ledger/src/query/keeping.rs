//! Every version's tenure, and what workstations hold, a page at a time.

use std::ops::ControlFlow;

use rushes_format::BlockId;

use super::View;
use crate::limits::MAX_PAGE_ITEMS;
use crate::rows::{Rows, decode};
use crate::tenure::{Appraiser, collection, is_purged};
use crate::tree::Tree;
use crate::{
    Access, Appraisal, ByteBuf, Cursor, FileId, Page, Purge, PurgeStage, Refusal, Retention,
    Tables, Tenure, Time, Version, VersionId, keys,
};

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
                let entry = &file.as_ref()?.entry;
                (tables.lineage(entry.parent).project_of(entry) == project).then_some(())?;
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
        let entry = self.find(file)?.entry;
        let project = self.tables.lineage(entry.parent).project_of(&entry);
        (!is_purged(self.tables, project)).then_some(project)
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

    pub(super) fn held_blocks(&self, from: &Cursor) -> Result<Page<BlockId>, Refusal> {
        self.caller.require_store()?;
        let Page { items, next } = self.tables.page::<Vec<BlockId>>(keys::HELD_BLOCKS, from);
        Ok(Page { items: items.concat(), next })
    }
}
