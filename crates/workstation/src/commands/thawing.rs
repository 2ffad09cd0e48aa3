//! `rushes restore --snapshot`: makes each name hold what it holds in the snapshot.
//!
//! A file that is still at its name, or in the trash there, gets its old version back. What has
//! been renamed within its folder gets its name back. Other empty names are filled once all that is
//! out of place has gone to the trash, from which the hub then takes their files. A file that has left
//! the snapshot's folder stays there, and its name gets a new one with the same blocks. Markers go
//! first, and come back last.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use rushes_ledger::{
    AttributePatch, Base, Case, Change, DrivePath, Entry, FileId, FrozenBody, FrozenEntry,
    FrozenFolder, Name, NameKey, OpId, Place, Put, Query, Refusal, Seen, Snapshot, Spot, Verdict,
    VersionId,
};
use tokio::sync::Semaphore;

use super::Context;
use super::history::deleted_under;
use super::restore::{is_marker, require_marked};
use crate::control::reports::Restored;
use crate::{ask, follow};

const FOLDERS_AT_ONCE: usize = 16;
const CHANGES_AT_ONCE: usize = 64;
/// A name may have to be emptied, filled, and given its mode and its spelling.
const MAX_CHANGES_TO_A_NAME: usize = 4;

struct Thaw<'a> {
    context: &'a Context<'a>,
    snapshot: u64,
    began: OpId,
    trashed: BTreeMap<FileId, Spot>,
    turns: Semaphore,
    results: Mutex<BTreeMap<DrivePath, Result<Option<u64>>>>,
    /// The files that it has at names that are empty, and that are not in the trash there.
    strays: Mutex<Vec<(Folder, Wanted)>>,
    /// The markers that the snapshot has, by folder, from the top down.
    markers: Mutex<Vec<(Folder, Wanted)>>,
}

type Wanted = BTreeMap<NameKey, FrozenEntry>;
type Present = BTreeMap<NameKey, Entry>;

/// The tree is taken a level at a time, as it may be too deep for the stack.
#[derive(Clone)]
struct Folder {
    id: FileId,
    path: DrivePath,
    /// With nothing, it is emptied.
    frozen: Option<FrozenFolder>,
    /// If it has any names, only that path is touched.
    way: Vec<Name>,
}

impl Folder {
    fn touches(&self, key: &NameKey) -> bool {
        self.way.first().is_none_or(|next| next.key_in(self.id) == *key)
    }

    /// Those that the snapshot has, or those that it lacks.
    fn subfolders(&self, present: &Present, wanted: &Wanted, are_wanted: bool) -> Vec<Self> {
        let folders = present.iter().filter(|(key, it)| it.is_folder() && self.touches(key));
        let folders = folders.filter(|(key, _)| !wanted.get(*key).is_some_and(is_abandoned));
        let folders = folders.map(|(key, entry)| Self {
            id: entry.id,
            path: below(&self.path, &entry.name),
            frozen: wanted.get(key).and_then(folder_of),
            way: self.way.get(1..).unwrap_or_default().to_vec(),
        });
        folders.filter(|it| it.frozen.is_some() == are_wanted).collect()
    }
}

/// Work on one folder, which gives folders of the next level.
type Visit<'a> = (&'a Folder, BoxFuture<'a, Result<Vec<Folder>>>);

pub(super) async fn restore(context: &Context<'_>, snapshot: Snapshot) -> Result<Vec<Restored>> {
    let Snapshot { id, scope, mut path, .. } = snapshot;
    // What is withheld would pass for absent, and its namesake would go to the trash.
    super::snapshots::entries(context.parts, FrozenFolder::Whole(id)).await?;
    let (top, way) =
        (FrozenFolder::Inside { snapshot: id, folder: scope }, &context.path.0[path.0.len()..]);
    let mut inside = Some(top);
    for name in way {
        let case = inside.map_or(Case::Insensitive, FrozenFolder::case);
        let found = wanted_in(context, inside, case).await?.remove(&name.key_as(case));
        inside = folder_of(&found.context("it is not in that snapshot")?);
    }
    let trashed = deleted_under(context, scope).await?.into_iter();
    let trashed = trashed.map(|it| (it.entry.id, it.entry.place().spot())).collect();
    let (mut folder, mut results) = (scope, BTreeMap::new());
    if let found = ask::file(context.parts, Query::File(scope)).await?
        && found.deleted.is_some()
    {
        let revival = Change::Restore { file: scope, version: found.entry.version, base: None };
        folder = context.request(revival).await?.file().unwrap_or(scope);
        follow::catch_up(context.parts).await?;
        // It has a spare name if a file has taken its own.
        let revived = ask::file(context.parts, Query::File(folder)).await?.path;
        if revived != path {
            results.insert(revived.clone(), Ok(Some(found.entry.version)));
            path = revived;
        }
    }
    context.report("comparing it with the snapshot");
    let (turns, results) = (Semaphore::new(FOLDERS_AT_ONCE), Mutex::new(results));
    let began = context.parts.local.with_drive(|drive, _| drive.new_op_id());
    let (strays, markers) = Default::default();
    let thaw = Thaw { context, snapshot: id, began, trashed, turns, results, strays, markers };
    let mut level = vec![Folder { id: folder, path, frozen: Some(top), way: way.to_vec() }];
    while !level.is_empty() {
        level =
            thaw.each(Vec::from_iter(level.iter().map(|it| (it, thaw.folder(it).boxed())))).await;
    }
    thaw.fetch_strays().await;
    thaw.mark().await;
    let describe = |(path, result): (_, Result<_>)| {
        let version = super::of_file(result, &path, "restored")?;
        Ok(Restored { path: context.absolute(&path), version, purge: None })
    };
    super::all_or_first_error(thaw.results.into_inner().into_iter().map(describe).collect())
}

impl Thaw<'_> {
    async fn each(&self, visits: Vec<Visit<'_>>) -> Vec<Folder> {
        let (folders, work): (Vec<_>, Vec<_>) = visits.into_iter().unzip();
        let done: Vec<_> = stream::iter(work).buffered(FOLDERS_AT_ONCE).collect().boxed().await;
        let mut next = Vec::new();
        for (folder, result) in folders.into_iter().zip(done) {
            match result {
                Ok(inside) => next.extend(inside),
                Err(error) => _ = self.results.lock().insert(folder.path.clone(), Err(error)),
            }
        }
        next
    }

    /// Returns the folders in it that have still to be restored.
    async fn folder(&self, folder: &Folder) -> Result<Vec<Folder>> {
        let wanted = wanted_in(self.context, folder.frozen, folder.id.case());
        let (wanted, present) = tokio::try_join!(wanted, self.list(folder.id))?;
        let present = self.unmark(folder, present, &wanted).await?;
        let present = self.rename_back(folder, present, &wanted).await?;
        self.empty(folder.subfolders(&present, &wanted, false)).await;
        let mut markers = wanted.clone();
        markers.retain(|_, it| folder_of(it).is_none() && self.is_marker(folder, &it.name));
        let is_stray = |(key, it): &(&NameKey, &FrozenEntry)| {
            let is_empty = !present.contains_key(key) && !markers.contains_key(key);
            is_empty && matches!(it.body, FrozenBody::File(..)) && !self.is_in_trash(folder.id, it)
        };
        let strays = wanted.iter().filter(is_stray).map(|(key, it)| (key.clone(), it.clone()));
        let strays = Wanted::from_iter(strays);
        let is_due = |it: &NameKey| !markers.contains_key(it) && !strays.contains_key(it);
        let present = self.settle(folder, present, &wanted, is_due).await?;
        if !strays.is_empty() {
            self.strays.lock().push((folder.clone(), strays));
        }
        if !markers.is_empty() {
            self.markers.lock().push((folder.clone(), markers));
        }
        Ok(folder.subfolders(&present, &wanted, true))
    }

    fn is_marker(&self, folder: &Folder, name: &Name) -> bool {
        is_marker(self.context, &below(&folder.path, name))
    }

    /// Removes the markers that the snapshot lacks.
    async fn unmark(&self, folder: &Folder, present: Present, wanted: &Wanted) -> Result<Present> {
        let goes = |(key, it): &(&NameKey, &Entry)| {
            !it.is_folder() && !wanted.contains_key(key) && self.is_marker(folder, &it.name)
        };
        let going = BTreeSet::from_iter(present.iter().filter(goes).map(|it| it.0.clone()));
        self.settle(folder, present, wanted, |it| going.contains(it)).await
    }

    async fn fetch_strays(&self) {
        let all = std::mem::take(&mut *self.strays.lock());
        let visits = all.iter().map(|(folder, wanted)| {
            let fetching = async move {
                let present = self.list(folder.id).await?;
                self.settle(folder, present, wanted, |it| wanted.contains_key(it)).await?;
                Ok(Vec::new())
            };
            (folder, fetching.boxed())
        });
        self.each(Vec::from_iter(visits)).await;
    }

    async fn mark(&self) {
        let all = std::mem::take(&mut *self.markers.lock());
        let failed = Vec::from_iter(
            self.results.lock().iter().filter(|it| it.1.is_err()).map(|it| it.0.clone()),
        );
        for level in all.chunk_by(|one, next| one.0.path.0.len() == next.0.path.0.len()).rev() {
            let visits = level
                .iter()
                .map(|(folder, wanted)| (folder, self.mark_in(folder, wanted, &failed).boxed()));
            self.each(Vec::from_iter(visits)).await;
        }
    }

    async fn mark_in(
        &self,
        folder: &Folder,
        wanted: &Wanted,
        failed: &[DrivePath],
    ) -> Result<Vec<Folder>> {
        let (present, mut due) = (self.list(folder.id).await?, BTreeSet::new());
        for (key, marker) in wanted.iter().filter(|it| folder.touches(it.0)) {
            let path = below(&folder.path, &marker.name);
            match require_marked(&path, failed.iter()) {
                Err(why) if !present.contains_key(key) => {
                    _ = self.results.lock().insert(path, Err(why))
                }
                _ => _ = due.insert(key),
            }
        }
        self.settle(folder, present, wanted, |it| due.contains(it)).await.map(|_| Vec::new())
    }

    /// So that its history stays with it. One that cannot be renamed is copied, as if it had left.
    async fn rename_back(
        &self,
        folder: &Folder,
        present: Present,
        wanted: &Wanted,
    ) -> Result<Present> {
        let by_id = BTreeMap::from_iter(present.values().map(|it| (it.id, it)));
        let free =
            wanted.iter().filter(|(key, _)| folder.way.is_empty() && !present.contains_key(key));
        let renames = Vec::from_iter(free.filter_map(|(_, wanted)| {
            let entry = *by_id.get(&wanted.version?.0)?;
            let from = Seen { at: entry.place(), version: entry.made_by };
            let (path, leaving) = (below(&folder.path, &entry.name), Change::Clear(from.clone()));
            let stays = entry.is_conflicted()
                || self.is_marker(folder, &wanted.name)
                || super::restore::spare_locks(self.context, &path, &leaving).is_err();
            let change = respelling(entry, from, &wanted.name).filter(|_| !stays)?;
            let (path, version) =
                (below(&folder.path, &wanted.name), wanted.version.map(|it| it.1));
            let renaming = async move {
                if self.context.request(change).await.is_ok() {
                    self.results.lock().insert(path, Ok(version));
                }
            };
            Some(renaming.boxed())
        }));
        if renames.is_empty() {
            drop(renames);
            return Ok(present);
        }
        stream::iter(renames).buffered(CHANGES_AT_ONCE).count().boxed().await;
        follow::catch_up(self.context.parts).await?;
        self.list(folder.id).await
    }

    async fn empty(&self, mut level: Vec<Folder>) {
        let (mut levels, nothing) = (Vec::new(), &Wanted::new());
        let listings = &Mutex::new(BTreeMap::new());
        while !level.is_empty() {
            let visits = level.iter().map(|it| {
                let listed = async move {
                    let turn = self.turns.acquire().await?;
                    let present = self.list(it.id).await?;
                    drop(turn);
                    let present = self.unmark(it, present, nothing).await?;
                    let inside = it.subfolders(&present, nothing, false);
                    listings.lock().insert(it.id, present);
                    Ok(inside)
                };
                (it, listed.boxed())
            });
            let next = self.each(visits.collect()).await;
            levels.push(std::mem::replace(&mut level, next));
        }
        while let Some(level) = levels.pop() {
            let visits = Vec::from_iter(level.iter().map(|it| {
                let present = listings.lock().remove(&it.id).unwrap_or_default();
                (
                    it,
                    self.settle(it, present, nothing, |_| true)
                        .map(|done| done.map(|_| Vec::new()))
                        .boxed(),
                )
            }));
            self.each(visits).await;
        }
    }

    /// Returns what it has afterwards.
    async fn settle(
        &self,
        folder: &Folder,
        mut present: Present,
        wanted: &Wanted,
        is_due: impl Fn(&NameKey) -> bool,
    ) -> Result<Present> {
        let Folder { id, ref path, ref way, .. } = *folder;
        let names = BTreeSet::from_iter(wanted.keys().chain(present.keys()).cloned());
        let mut unsettled =
            Vec::from_iter(names.into_iter().filter(|it| folder.touches(it) && is_due(it)));
        let _turn = self.turns.acquire().await?;
        for _ in 0..MAX_CHANGES_TO_A_NAME {
            // A folder on the way need only be there.
            unsettled
                .retain(|key| way.len() < 2 || !present.get(key).is_some_and(Entry::is_folder));
            let steps = Vec::from_iter(unsettled.into_iter().map(|key| {
                let step = self.step((id, path), present.get(&key), wanted.get(&key));
                step.map(|has_changed| has_changed.then_some(key)).boxed()
            }));
            let changed: Vec<_> =
                stream::iter(steps).buffered(CHANGES_AT_ONCE).collect().boxed().await;
            unsettled = changed.into_iter().flatten().collect();
            if unsettled.is_empty() {
                break;
            }
            follow::catch_up(self.context.parts).await?;
            present = self.list(id).await?;
        }
        Ok(present)
    }

    /// Takes one name a step towards the snapshot. Returns whether that has changed it.
    async fn step(
        &self,
        (folder, path): (FileId, &DrivePath),
        present: Option<&Entry>,
        wanted: Option<&FrozenEntry>,
    ) -> bool {
        if let Some(FrozenEntry { name, .. }) = wanted.filter(|it| is_abandoned(it)) {
            let why = anyhow!("its version in the snapshot was unreadable, and has been given up");
            self.results.lock().insert(below(path, name), Err(why));
            return false;
        }
        let (name, change) = match (present, wanted) {
            (Some(entry), _) => (&entry.name, self.correction(entry, wanted)),
            (None, Some(wanted)) => (&wanted.name, self.filling(folder, wanted)),
            (None, None) => return false,
        };
        let Some(change) = change else { return false };
        let changing = async {
            // The hub would take it as one more side, in this user's name.
            ensure!(!present.is_some_and(Entry::is_conflicted), Refusal::Conflicted);
            super::restore::spare_locks(self.context, &below(path, name), &change)?;
            match self.context.request(change).await? {
                Verdict::Conflict { reason, .. } => bail!("{reason}; see `rushes conflicts`"),
                _ => Ok(wanted.and_then(|it| Some(it.version?.1))),
            }
        };
        let result = changing.await;
        let has_changed = result.is_ok();
        self.results.lock().insert(below(path, name), result);
        has_changed
    }

    fn correction(&self, entry: &Entry, wanted: Option<&FrozenEntry>) -> Option<Change> {
        let seen = Seen { at: entry.place(), version: entry.made_by };
        let Some(wanted) = wanted.filter(|it| folder_of(it).is_some() == entry.is_folder()) else {
            return Some(match entry.is_folder() {
                true => Change::DeleteFolder { folder: entry.id, since: self.began },
                false => Change::Clear(seen),
            });
        };
        let (VersionId(file, version), mode) = (wanted.version?, wanted.attributes.mode);
        let patch = AttributePatch { mode: Some(mode), ..AttributePatch::default() };
        Some(match &wanted.body {
            FrozenBody::File(_, content) if *content != entry.content => match file == entry.id {
                true => Change::Restore { file, version, base: Some(entry.made_by) },
                false => self.copy(wanted, seen.at, Base::RefilledUnread(entry.made_by))?,
            },
            _ if mode == entry.attributes.mode => respelling(entry, seen, &wanted.name)?,
            FrozenBody::File(..) => Change::SetAttributes { of: seen, patch },
            FrozenBody::Folder(_) => Change::SetFolderAttributes { folder: entry.id, patch },
            FrozenBody::Abandoned => return None,
        })
    }

    fn filling(&self, folder: FileId, wanted: &FrozenEntry) -> Option<Change> {
        let (VersionId(file, version), name) = (wanted.version?, wanted.name.clone());
        match self.is_in_trash(folder, wanted) {
            true => Some(Change::Restore { file, version, base: None }),
            false => self.copy(wanted, Place { folder, name }, Base::Nothing),
        }
    }

    /// At its own name.
    fn is_in_trash(&self, folder: FileId, wanted: &FrozenEntry) -> bool {
        let spot = Place { folder, name: wanted.name.clone() }.spot();
        wanted.version.is_some_and(|it| self.trashed.get(&it.0) == Some(&spot))
    }

    fn copy(&self, wanted: &FrozenEntry, place: Place, base: Base) -> Option<Change> {
        let new = self.context.parts.local.with_drive(|drive, _| drive.new_file_id());
        let (attributes, frozen) =
            (wanted.attributes.clone(), Some((self.snapshot, wanted.version?)));
        Some(match &wanted.body {
            FrozenBody::Folder(_) => {
                Change::MakeFolder { folder: new.with_case(place.folder.case()), place, attributes }
            }
            FrozenBody::Abandoned => return None,
            FrozenBody::File(_, content) => {
                Put { frozen, ..Put::new(new, base, place, content.clone(), attributes) }.into()
            }
        })
    }

    async fn list(&self, folder: FileId) -> Result<BTreeMap<NameKey, Entry>> {
        let all: Vec<Entry> =
            ask::pages(self.context.parts, |from| Query::List { folder, from }).await?;
        Ok(all.into_iter().map(|it| (it.key(), it)).collect())
    }
}

/// The hub takes two spellings for one name, but programs find a file only by its own.
fn respelling(entry: &Entry, from: Seen, name: &Name) -> Option<Change> {
    let to = Place { folder: entry.parent, name: name.clone() };
    (entry.name.as_bytes() != name.as_bytes()).then(|| match entry.is_folder() {
        true => Change::MoveFolder { folder: entry.id, from: from.at, to },
        false => Change::Move { from, to, is_render: false },
    })
}

/// `case` is that of the folder which is to have them.
async fn wanted_in(
    context: &Context<'_>,
    folder: Option<FrozenFolder>,
    case: Case,
) -> Result<Wanted> {
    let Some(folder) = folder else { return Ok(Wanted::new()) };
    let all = super::snapshots::entries(context.parts, folder).await?;
    let count = all.len();
    let wanted = Wanted::from_iter(all.into_iter().map(|it| (it.name.key_as(case), it)));
    ensure!(wanted.len() == count, "it had names that differ only in letter case; copy from it");
    Ok(wanted)
}

fn folder_of(entry: &FrozenEntry) -> Option<FrozenFolder> {
    match entry.body {
        FrozenBody::Folder(folder) => Some(folder),
        FrozenBody::File(..) | FrozenBody::Abandoned => None,
    }
}

fn is_abandoned(entry: &FrozenEntry) -> bool {
    entry.body == FrozenBody::Abandoned
}

fn below(path: &DrivePath, name: &Name) -> DrivePath {
    DrivePath(path.0.iter().chain([name]).cloned().collect())
}
