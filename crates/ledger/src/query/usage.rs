//! How much a file or folder holds.

use std::ops::ControlFlow;

use super::View;
use crate::limits::MAX_LISTED_IDS;
use crate::rows::{Rows, decode};
use crate::tally::{Tally, census};
use crate::tree::Tree;
use crate::{
    Access, ByteBuf, Cursor, FileId, FolderUsage, Growth, Page, Refusal, Tables, Time, Usage,
    UsageReport, keys,
};

impl<T: Tables> View<'_, T> {
    pub(super) fn usage(&self, id: FileId) -> Result<UsageReport, Refusal> {
        let (tables, id) = (self.tables, self.start(id)?);
        let growth = || {
            let mut growth: Growth<_> = tables.row(&keys::growth(id)).unwrap_or_default();
            let Tally { changed, usage, .. } = Tally::of(tables, FileId::ROOT, id);
            if changed > Time::ZERO {
                growth.record(changed, usage);
            }
            growth
        };
        let mut changed = Time::ZERO;
        let (usage, quota, growth) = match tables.stored(id) {
            Some(stored) => {
                let entry = &stored.entry;
                let tally = Tally::of(tables, entry.parent, id);
                let usage = if entry.is_folder() { tally.usage } else { stored.usage() };
                changed = tally.changed;
                let project = tables.lineage(entry.parent).project_of(entry);
                let growth = if project == id { growth() } else { Growth::default() };
                (usage, Tally::of(tables, FileId::ROOT, project).quota(), growth)
            }
            None if self.caller.user.may_create_projects() => {
                (Tally::of(tables, id, id).usage, None, growth())
            }
            None => (self.usage_in_sight(), None, Growth::default()),
        };
        Ok(UsageReport { usage, changed, quota, growth, is_complete: census(tables).is_none() })
    }

    /// The top of the drive, for someone who sees only some projects.
    fn usage_in_sight(&self) -> Usage {
        let mut loose_files = Tally::of(self.tables, FileId::ROOT, FileId::ROOT).usage;
        let (mut usage, mut next) = (Usage::default(), Some(Cursor::default()));
        while let Some(from) = next {
            let page = self.tallies_in(FileId::ROOT, &from);
            page.items.iter().for_each(|(_, tally)| loose_files += -tally.usage);
            next = page.next;
        }
        for &project in self.caller.user.projects.keys() {
            usage += match self.tables.stored(project) {
                _ if project == FileId::ROOT => Usage { folders: 0, ..loose_files },
                Some(it) if it.entry.parent == FileId::ROOT && it.entry.id == project => {
                    it.usage() + Tally::of(self.tables, FileId::ROOT, project).usage
                }
                _ => continue,
            };
        }
        usage
    }

    pub(super) fn subfolders(
        &self,
        folder: FileId,
        from: &Cursor,
    ) -> Result<Page<FolderUsage>, Refusal> {
        let folder = self.start(folder)?;
        Ok(self.tallies_in(folder, from).filter_map(|(id, tally)| {
            let stored = self.tables.stored(id).filter(|_| self.sees(id))?;
            let quota = tally.quota().filter(|_| folder == FileId::ROOT);
            let (is_deleted, name) = (!stored.is_live(), stored.entry.name);
            let (created, Tally { usage, changed, .. }) = (stored.entry.committed, tally);
            Some(FolderUsage { id, name, is_deleted, created, usage, changed, quota })
        }))
    }

    /// For a folder in one that the asker sees.
    pub(super) fn sees_in(&self, parent: FileId, folder: FileId) -> bool {
        parent != FileId::ROOT || self.caller.may(Access::Viewer, folder)
    }

    /// Those of the folders in it, whoever may see them.
    pub(super) fn tallies_in(&self, folder: FileId, from: &Cursor) -> Page<(FileId, Tally)> {
        let (prefix, mut page) = (keys::tallies_in(folder), Page { items: Vec::new(), next: None });
        let start = [&prefix, &from.0[..]].concat();
        self.tables.scan(&start, &keys::end_of(&prefix), &mut |key, row| {
            let id = FileId(*key.last_chunk().expect("it ends in an id"));
            if page.items.len() == MAX_LISTED_IDS {
                page.next = Some(Cursor(ByteBuf::from(id.0)));
                return ControlFlow::Break(());
            }
            page.items.extend((id != FileId::ROOT).then(|| (id, decode(row))));
            ControlFlow::Continue(())
        });
        page
    }
}
