//! What a workstation asks once the hub or the bucket may have gone back.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::{BlockId, MachineId};

use super::View;
use crate::forgetting::verdicts::verdict_of;
use crate::limits::{MAX_FORMER_IDS, MAX_LISTED_IDS};
use crate::tree::Tree;
use crate::{FileId, OpId, Refusal, Tables, bucket_record, loss_noted_at};

impl<T: Tables> View<'_, T> {
    pub(super) fn setback(&self) -> u64 {
        let replaced_at = bucket_record(self.tables).replaced_at.unwrap_or(0);
        loss_noted_at(self.tables).0.wrapping_add(replaced_at)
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
                roots.entry(file).or_insert_with(|| (BTreeSet::new(), self.roots_of(file)));
            if seen.contains(&root)
                || unseen.inspect(|it| _ = seen.insert(*it)).any(|it| it == root)
            {
                kept.push((op, file));
            }
        }
        Ok(kept)
    }

    /// Of its unexpired versions, from the newest.
    fn roots_of(&self, file: FileId) -> impl Iterator<Item = BlockId> {
        let stored = self.tables.stored(file);
        let numbers = (1..=stored.as_ref().map_or(0, |it| it.history_length)).rev();
        let versions = numbers.filter_map(move |number| self.tables.version(file, number));
        let earlier = versions.filter(|it| it.expired.is_none()).filter_map(|it| it.content);
        let current = stored.filter(|it| it.is_live()).map(|it| it.entry.content);
        current.into_iter().chain(earlier).filter_map(|it| Some(it.blocks()?.root))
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
