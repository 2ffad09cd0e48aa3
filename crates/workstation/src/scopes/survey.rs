//! Finding what is in a scope: by walking it once, and then by looking only at the names that change.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use rushes_drive::Stat;
use rushes_ledger::{FileId, Place, Spot};
use rushes_wire::Due;
use tokio::time::Instant;

use super::cut::{CutSurvey, Look, Shortfall};
use super::finding::{Finder, Top};
use super::holdings::{Holdings, Needed};
use super::walk::{Contents, Manner, SpotId, walk_as};
use super::{Owner, let_go_of_folders, relinks};
use crate::Parts;

const MAX_LOOKS: usize = 3;

pub(super) struct Survey {
    parts: Arc<Parts>,
    owner: Owner,
    scope: FileId,
    /// The scope's folders as last seen, and which had each name.
    folders: HashSet<FileId>,
    folder_names: HashMap<SpotId, Option<FileId>>,
    cut: Option<CutSurvey>,
    /// When all of it was last walked.
    pub walked_at: Instant,
}

impl Survey {
    pub fn new(parts: Arc<Parts>, owner: Owner, scope: FileId) -> Self {
        Self {
            parts,
            owner,
            scope,
            folders: HashSet::new(),
            folder_names: HashMap::new(),
            cut: None,
            walked_at: Instant::now(),
        }
    }

    /// It changes whenever the scope may have gained a folder.
    pub fn extent(&self) -> (Instant, usize) {
        (self.walked_at, self.folders.len())
    }

    pub fn shortfall(&self) -> Option<Shortfall> {
        Some(&self.cut.as_ref()?.shortfall).filter(|it| !it.is_empty()).cloned()
    }

    /// Why the last look could not tell what a cut takes from some movie.
    pub fn take_trouble(&mut self) -> Option<anyhow::Error> {
        self.cut.as_mut()?.trouble.take()
    }

    /// They then need the scope's files, and those from which its queued saves take any bytes.
    pub async fn update(&mut self, holdings: &mut Holdings) -> anyhow::Result<()> {
        for _ in 0..MAX_LOOKS {
            let (Contents { files, mut only, staged, names, .. }, changed) =
                self.look(Manner::PROMPT).await?;

            let filled = files.iter().map(|it| it.0).chain(staged.iter().map(|it| it.0));
            let (filled, mut is_whole) = (HashSet::from_iter(filled), true);
            for (spot, file) in files {
                let needed = Needed { file, only: only.remove(&spot) };
                holdings.set(spot, needed.size(), vec![needed]);
                tokio::task::consume_budget().await;
            }
            for (spot, id, size) in staged {
                // One that is gone has committed since it was listed, unless it is damaged.
                let taken = self.parts.local.staged.snapshot(id).map(|it| it.stored_ranges());
                is_whole &= taken.is_ok();
                let part = |(file, only): (_, Vec<_>)| Needed { file, only: Some(only.into()) };
                holdings.set(spot, size, taken.into_iter().flatten().map(part).collect());
                tokio::task::consume_budget().await;
            }
            for (spot, name) in names {
                holdings.set_name(spot, &name);
                tokio::task::consume_budget().await;
            }
            match changed {
                Some(spots) => (spots.iter().map(Spot::lock_id))
                    .filter(|it| !filled.contains(it))
                    .for_each(|it| holdings.remove(it)),
                None => holdings.keep_only(&filled),
            }
            if is_whole {
                break;
            }
            super::check_queue(&self.parts);
        }
        Ok(())
    }

    /// What is at and under the names that it also returns, or with none, in the whole scope.
    pub async fn look(
        &mut self,
        manner: Manner,
    ) -> anyhow::Result<(Contents, Option<BTreeSet<Spot>>)> {
        let (mut changed, mut entries, mut handles) = (None, 0, None);
        self.parts.scopes.edit(self.owner, |it| {
            (changed, entries, handles) = (it.changed.replace(BTreeSet::new()), it.entries, it.cut)
        });
        if self.cut.as_ref().map(|it| it.handles) != handles {
            self.cut = handles.map(CutSurvey::new);
        }
        if let Some(cut) = &self.cut {
            let others = changed.filter(|spots| {
                !spots.iter().any(|it| !self.folders.contains(&it.folder) || cut.depends_on(it))
            });
            changed = others.map(|_| BTreeSet::new());
        }
        let Some(tops) = changed.as_ref().and_then(|it| self.new_at(it)) else {
            return Ok((self.walk_all(manner).await?, None));
        };
        let manner = Manner { max_entries: manner.max_entries.saturating_sub(entries), ..manner };
        let (top_count, contents) = (tops.len(), self.walk(manner, tops, &[]).await?);
        self.parts.scopes.edit(self.owner, |it| it.entries += contents.entries - top_count);
        Ok((contents, changed))
    }

    /// `None` if one is outside the scope, or a folder has left it.
    fn new_at(&self, spots: &BTreeSet<Spot>) -> Option<Vec<(FileId, Stat)>> {
        let mut new = Vec::new();
        for spot in spots {
            self.folders.get(&spot.folder)?;
            let (id, stat) = self.parts.local.peek(|drive| {
                let stat = drive.stat_at(spot);
                (stat.as_ref().and_then(|it| drive.file_id(it.node)), stat)
            });
            match self.folder_names.get(&spot.lock_id()) {
                Some(known) => (*known == id).then_some(())?,
                None => new.extend(stat.map(|it| (spot.folder, it))),
            }
        }
        Some(new)
    }

    async fn walk_all(&mut self, manner: Manner) -> anyhow::Result<Contents> {
        let (parts, owner) = (&*self.parts.clone(), self.owner);
        (self.folders, self.folder_names) = Default::default();
        let finder = Finder { parts, owner, scope: self.scope };
        let Some(Top { stat: top, mut chain, mut way, places }) = finder.find().await? else {
            parts.scopes.edit(owner, |followed| followed.entries = 0);
            self.cut = self.cut.take().map(|it| CutSurvey::new(it.handles));
            return Ok(Contents::default());
        };
        let top_file = parts.local.peek(|drive| drive.file_id(top.node));
        // It may leave the trash.
        chain.insert(self.scope);
        parts.scopes.edit(owner, |followed| {
            followed.chain.extend(&chain);
            followed.top = top_file.unwrap_or(followed.top);
            followed.places = places.clone();
        });
        // A save may have come before its name was followed.
        let top = parts
            .local
            .with_drive(|drive, now| drive.privately(|it| it.stat(now, top.node)))
            .unwrap_or(top);
        // A file and its conflict's sides have one id, and so one pin.
        let rivals = parts.local.peek(|drive| drive.rivals_of(top.node));
        let tops = rivals.into_iter().chain([top]).map(|it| (FileId::ROOT, it));
        let contents = self.walk(manner, tops.collect(), &places).await?;

        self.walked_at = Instant::now();
        way.extend(&self.folders);
        let mut before = Vec::new();
        parts.scopes.edit(owner, |followed| {
            before.extend(std::mem::replace(&mut followed.folders, way));
            before.extend(std::mem::replace(&mut followed.chain, chain));
            followed.entries = contents.entries;
        });
        let_go_of_folders(parts, before.into_iter());
        Ok(contents)
    }

    /// Also keeps the folders that it enters in the drive's view.
    async fn walk(
        &mut self,
        manner: Manner,
        mut tops: Vec<(FileId, Stat)>,
        to_top: &[Place],
    ) -> anyhow::Result<Contents> {
        let (parts, owner, entered) = (&*self.parts, self.owner, Mutex::new(&mut self.folders));
        let entering = |folder| {
            entered.lock().insert(folder);
            parts.scopes.edit(owner, |followed| _ = followed.folders.insert(folder));
            parts.local.with_drive(|drive, _| drive.keep_folder(folder, true));
        };
        if let Some(cut) = &mut self.cut
            && let Some((_, timeline)) = tops.pop()
        {
            let due = match owner {
                Owner::Listings(_) => None,
                Owner::Warm(_) => Some(Due::Warming),
                _ => Some(Due::Pinning),
            };
            let relinks = &relinks::of(parts, owner, to_top.first().map(|it| &it.name));
            let look = Look { parts, manner, entering, due, relinks };
            let found = cut.look(look, timeline, to_top).await;
            parts.scopes.edit(owner, |followed| followed.lacks_media = cut.shortfall.lacks_media());
            return found;
        }
        let contents = walk_as(manner, parts, tops, entering).await?;
        for (spot, node) in &contents.folders {
            // It may have merged with another since it was entered.
            let id = parts.local.peek(|drive| drive.file_id(*node));
            self.folder_names.insert(*spot, id.filter(|it| self.folders.contains(it)));
        }
        Ok(contents)
    }
}
