//! What taking a folder out of the trash brings back, for the command and the console alike.

use std::collections::BTreeSet;

use rushes_ledger::{Cursor, Located, Position, Query, Refusal, deleted_with, require_whole};

use crate::{HubClient, HubError};

pub struct Undeleting<'a> {
    pub hub: &'a HubClient,
    pub seen: Position,
    /// They are all in memory meanwhile.
    pub max_files: usize,
}

impl Undeleting<'_> {
    /// All that is still in the trash of the last deletion of `it`, parents first.
    pub async fn plan(&self, it: Located) -> Result<Vec<Located>, HubError> {
        if !it.entry.is_folder() {
            return Ok(Vec::from_iter(it.deleted.is_some().then_some(it)));
        }
        let under = it.entry.id;
        let (mut all, taken) = match it.deleted {
            Some(_) => self.in_trash(it).await?,
            None => self.left_behind(it).await?,
        };
        if all.iter().any(|it| !taken.contains(&it.entry.id)) {
            require_whole(&all, &self.ask(|from| Query::Incomplete { under, from }).await?)?;
        }
        all.retain(|it| !taken.contains(&it.entry.id));
        Ok(all)
    }

    /// A folder whose name another has taken stays in the trash, and only gives that one its files.
    async fn in_trash(&self, folder: Located) -> Result<Deleted, HubError> {
        let under = folder.entry.id;
        let mut below = self.ask(|from| Query::Trash { under, from }).await?;
        below.sort_by_key(deleted_at);
        let all = deleted_with(folder, below);
        let mut twinned = BTreeSet::new();
        for it in all.iter().filter(|it| it.entry.is_folder()) {
            let may_have_one = it.entry.id == under || twinned.contains(&it.entry.parent);
            if may_have_one && self.has_twin(it).await? {
                twinned.insert(it.entry.id);
            }
        }
        Ok((all, twinned))
    }

    /// Whether a live folder has the path of this deleted one.
    pub async fn has_twin(&self, folder: &Located) -> Result<bool, HubError> {
        match self.ask(|_| Query::Occupants(folder.path.clone())).await {
            Err(HubError::Refused(Refusal::NotFound)) => Ok(false),
            all => Ok(all?.iter().any(|it| it.deleted.is_none() && it.entry.is_folder())),
        }
    }

    /// For a folder that has come back in part, or that a colleague's file kept from going.
    async fn left_behind(&self, live: Located) -> Result<Deleted, HubError> {
        let under = live.entry.id;
        let mut revived = self.ask(|from| Query::Revived { under, from }).await?;
        let Some(folder) = revived.extract_if(.., |it| it.entry.id == under).next() else {
            return Ok(Deleted::default());
        };
        let mut all = self.ask(|from| Query::LastInTrash { under, from }).await?;
        all.sort_by_key(deleted_at);
        let later = all.split_off(all.partition_point(|it| deleted_at(it) <= deleted_at(&folder)));
        let inside = self.ask(|from| Query::Tree { under, from }).await?;
        let paths =
            BTreeSet::from_iter(inside.iter().chain(&later).chain([&live]).map(|it| &it.path));
        all.extend(revived);
        let all = deleted_with(folder, all);
        let taken =
            all.iter().filter(|it| paths.contains(&it.path)).map(|it| it.entry.id).collect();
        Ok((all, taken))
    }

    async fn ask(&self, query: impl Fn(Cursor) -> Query) -> Result<Vec<Located>, HubError> {
        let all = self.hub.query_pages_after(self.seen, self.max_files + 1, query).await?;
        if all.len() > self.max_files { Err(HubError::TooLarge) } else { Ok(all) }
    }
}

/// The parts of one deletion, and those of them that have no place to come back to.
type Deleted = (Vec<Located>, BTreeSet<rushes_ledger::FileId>);

fn deleted_at(it: &Located) -> Option<rushes_ledger::Time> {
    it.deleted.as_ref().map(|it| it.committed)
}
