//! What a workstation asks once the hub or the bucket may have gone back.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::{BlockId, MachineId};

use super::View;
use super::stocktaking::{is_kept, roots_of};
use crate::forgetting::verdicts::verdict_of;
use crate::limits::{MAX_FORMER_IDS, MAX_LISTED_IDS};
use crate::tree::Tree;
use crate::{Cursor, FileId, Lacking, OpId, Page, Refusal, Shortfall, Tables, keys};

impl<T: Tables> View<'_, T> {
    /// One that is not archived is listed as that, and its office may be about to send it.
    pub(super) fn lacking(&self, from: &Cursor) -> Page<Lacking> {
        self.page_of(keys::SHORTFALLS, from, |version: Shortfall| {
            let is_archived = self.tables.get(&keys::unarchived(version.root)).is_none();
            (is_archived && is_kept(self.tables, version)).then_some(())?;
            let Some(stored) = self.tables.stored(version.id.0) else {
                self.caller.require_admin().ok()?;
                return Some(Lacking { version, path: None, is_current: false });
            };
            let file = self.locate(stored)?;
            let is_current = file.shows(version.root);
            Some(Lacking { version, path: Some(file.path), is_current })
        })
    }

    pub(super) fn still_kept(
        &self,
        saves: &[(OpId, BlockId)],
        formerly: &[MachineId],
    ) -> Result<Vec<(OpId, FileId)>, Refusal> {
        let (mut kept, mut roots) = (Vec::new(), BTreeMap::new());
        for &(op, root) in listed(saves)? {
            let mut senders =
                formerly.iter().take(MAX_FORMER_IDS).chain([&self.caller.author.machine]);
            let Some(file) = senders.find_map(|it| verdict_of(self.tables, *it, op)?.file()) else {
                continue;
            };
            let (seen, unseen) =
                roots.entry(file).or_insert_with(|| (BTreeSet::new(), roots_of(self.tables, file)));
            if seen.contains(&root)
                || unseen.inspect(|it| _ = seen.insert(*it)).any(|it| it == root)
            {
                kept.push((op, file));
            }
        }
        Ok(kept)
    }

    pub(super) fn strayed(
        &self,
        folders: &[(FileId, FileId)],
    ) -> Result<Vec<(FileId, FileId)>, Refusal> {
        let has_strayed = |&&(folder, project): &&(FileId, FileId)| {
            let project = self.tables.stored(project).map_or(project, |it| it.entry.id);
            self.tables.lineage(folder).ids.first().is_some_and(|it| *it != project)
        };
        Ok(listed(folders)?.iter().filter(has_strayed).copied().collect())
    }
}

fn listed<I>(items: &[I]) -> Result<&[I], Refusal> {
    let too_many = || Refusal::Invalid(format!("ask about {MAX_LISTED_IDS} at most"));
    Some(items).filter(|it| it.len() <= MAX_LISTED_IDS).ok_or_else(too_many)
}
