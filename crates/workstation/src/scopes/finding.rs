//! Where a scope is now.
//!
//! It follows its file through renames. While that is in the trash, a pin or a warm order is for
//! whatever has its name, or failing that, for wherever a rename took what last had the name.

use std::collections::HashSet;

use rushes_drive::{Errno, Stat, Stop};
use rushes_hub_api::HubError;
use rushes_ledger::{DrivePath, FileId, Place, Query, Refusal};

use super::{Owner, Pinned, record_pin};
use crate::{Parts, ask};

pub(super) struct Finder<'a> {
    pub parts: &'a Parts,
    pub owner: Owner,
    pub scope: FileId,
}

pub(super) struct Top {
    pub stat: Stat,
    /// Its id, and those of everything above it.
    pub chain: HashSet<FileId>,
    /// The folders outside it in which a change can end its standing in for the scope's own file.
    pub way: HashSet<FileId>,
    pub places: Vec<Place>,
}

impl Finder<'_> {
    pub async fn find(&self) -> anyhow::Result<Option<Top>> {
        let (mut kept, mut path) = (self.scope, DrivePath::default());
        self.parts.scopes.edit(self.owner, |it| (kept, path) = (it.scope, it.path.clone()));
        let queued = self.parts.local.peek(|drive| drive.path_in_queue(self.scope));
        for path in [&path].into_iter().chain(&queued) {
            if let Ok(top) = self.locate(path).await
                && top.chain.contains(&self.scope)
            {
                self.remember(self.scope, path);
                return Ok(Some(top));
            }
        }
        // The hub does not know yet that it has been replaced here.
        let is_queued = |place| self.parts.local.peek(|drive| !drive.queued_at(place).is_empty());
        if let Ok(top) = self.locate(&path).await
            && top.places.iter().any(is_queued)
        {
            return Ok(Some(top));
        }
        let (path, is_deleted) = match ask::file(self.parts, Query::File(self.scope)).await {
            Ok(located) => (located.path, located.deleted.is_some()),
            Err(HubError::Refused(Refusal::NotFound)) => (path, true),
            Err(error) => {
                let there = self.locate(&path).await.ok();
                let stand_in = there.filter(|_| kept != self.scope);
                return Ok(Some(stand_in.ok_or(error)?));
            }
        };
        if !is_deleted {
            self.remember(self.scope, &path);
            return self.locate(&path).await.map(Some);
        }
        // The hub moves a reservation itself.
        if let Owner::Reservation(_) = self.owner {
            self.remember(kept, &path);
            return Ok(None);
        }
        let mut way = HashSet::new();
        if let Some(top) = self.find_at(&path, &mut way).await? {
            return Ok(Some(top));
        }
        let path = ask::whereabouts(self.parts, &path).await?;
        self.remember(kept, &path);
        let top = self.find_at(&path, &mut HashSet::new()).await?;
        Ok(top.map(|top| Top { way, ..top }))
    }

    fn remember(&self, kept: FileId, path: &DrivePath) {
        self.parts.scopes.edit(self.owner, |followed| {
            if let Owner::Pin(file) = self.owner
                && (followed.scope, &followed.path) != (kept, path)
            {
                followed.scope = kept;
                record_pin(
                    self.parts,
                    file,
                    Some(Pinned { kept, path: path.clone(), cut: followed.cut }),
                );
            }
            followed.path = path.clone();
        });
    }

    /// If nothing is at `path`, a change in any folder that leads there starts another review.
    /// Those are added to `way`.
    async fn find_at(
        &self,
        path: &DrivePath,
        way: &mut HashSet<FileId>,
    ) -> anyhow::Result<Option<Top>> {
        let (parts, mut found) = (self.parts, None);
        for depth in 0..=path.0.len() {
            let top = match self.locate(&DrivePath(path.0[..depth].to_vec())).await {
                Err(error) if is_absence(&error) => return Ok(None),
                located => located?,
            };
            if let Some(file) = parts.local.peek(|drive| drive.file_id(top.stat.node)) {
                way.insert(file);
                parts.scopes.edit(self.owner, |followed| {
                    followed.folders.insert(file);
                    followed.top = file;
                });
                if depth == path.0.len() {
                    self.remember(file, path);
                }
            }
            found = Some(top);
        }
        Ok(found)
    }

    async fn locate(&self, path: &DrivePath) -> anyhow::Result<Top> {
        let located = self.parts.local.privately(|drive, now| {
            let stat = drive.locate(now, path)?;
            // Most saves make other names too, which offline needs all of even a very wide folder.
            if !stat.is_folder()
                && self.owner.is_pinning()
                && let Err(need @ Stop::Need(_)) = drive.list(now, stat.parent, None, 0)
            {
                return Err(need);
            }
            let mut chain: HashSet<_> = drive.file_id(stat.node).into_iter().collect();
            let mut places = Vec::new();
            for (depth, name) in path.0.iter().enumerate() {
                let node = drive.locate(now, &DrivePath(path.0[..depth].to_vec()))?.node;
                if let Some(folder) = drive.file_id(node) {
                    drive.keep_folder(folder, true);
                    chain.insert(folder);
                    places.push(Place { folder, name: name.clone() });
                }
            }
            Ok(Top { stat, chain, way: HashSet::new(), places })
        });
        Ok(located.await?)
    }
}

fn is_absence(error: &anyhow::Error) -> bool {
    let refusal = error.downcast_ref::<rushes_drive::Refusal>();
    refusal.is_some_and(|it| matches!(it.errno, Errno::NotFound | Errno::NotFolder))
}
