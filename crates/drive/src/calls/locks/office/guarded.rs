//! The files that a lock guards, and what this desk has of them that a colleague may lack.
//!
//! A lock guards its own file. A lock's name guards the files with its stem: `bin.lck` guards `bin.avb`.
//! A file that one desk has moved is found on the other by its id.

use rushes_format::MachineId;
use rushes_ledger::{Content, Entry, FileId, Name, NameKey, Place, Spot};

use crate::api::{MovedFile, SeenOffline};
use crate::state::mirror::Freshness;
use crate::state::mirror::stems::{stem_of, with_dot};
use crate::state::queue::Turn;
use crate::state::{next_key, spot_of};
use crate::{Drive, LockObjection, LockQuestion, Now};

fn is_filled(entry: &Entry) -> bool {
    entry.content.blocks().is_some()
}

impl Drive {
    /// Call it until it returns true, before anything here is asked about that lock.
    pub(super) fn search_for_guarded(&mut self, now: Now, lock: &Place) -> bool {
        !self.settings.is_lock(&lock.name)
            || self.mirror.search_stem(now.steady, &stem_of(&lock.spot()))
    }

    /// Whether they show or not.
    pub(super) fn guarded_by(&self, lock: &Place, is_of_file: bool) -> Vec<Spot> {
        let own = lock.spot();
        let mut guarded = Vec::new();
        if self.settings.is_lock(&lock.name) {
            let (stem, at) = (stem_of(&own), |key| Spot { folder: lock.folder, key });
            let next = |it: &Spot| next_key(&self.drafts.by_spot, it).cloned().map(at);
            let prefix = with_dot(&stem);
            let open = std::iter::successors(next(&prefix), next);
            let open = open.take_while(|it| it.key.0.starts_with(&prefix.key.0));
            let mut keys = self.mirror.with_stem(&stem);
            keys.extend(open.filter(|it| stem_of(it) == stem).map(|it| it.key));
            keys.extend(self.queue.index.stems.keys_of(&stem).chain([stem.key.clone()]));
            let is_work =
                |name: Name| !(self.settings.is_lock(&name) || self.settings.is_temporary(&name));
            keys.retain(|it| Name::new(it.0.clone()).is_ok_and(is_work));
            guarded.extend(keys.into_iter().map(at));
        }
        guarded.extend(is_of_file.then_some(own));
        guarded
    }

    pub(super) fn committed_at(&self, spot: &Spot) -> Option<&Entry> {
        self.mirror.entry(self.mirror.at(spot)?)
    }

    /// A held change does not count: whoever it waits for may need the lock.
    fn unsent_among(&self, guarded: &[Spot]) -> Option<LockObjection> {
        guarded.iter().find_map(|spot| {
            let shown = self.shown_at(spot).filter(|it| it.saved.is_some());
            let shown = shown.or_else(|| self.shown_before(spot, Turn::MAX));
            let committed = self.committed_at(spot);
            let is_unsent = !shown.as_ref().is_some_and(|it| it.is_local)
                && shown.as_ref().and_then(|it| it.version()) != committed.map(|it| it.made_by);
            let objection = match shown.filter(|it| it.has_content()) {
                _ if !is_unsent => return None,
                Some(saved) => LockObjection::Unsent(saved.place.name),
                None => LockObjection::Removed(committed.filter(|it| is_filled(it))?.name.clone()),
            };
            let is_held = self.queue.last_at(spot).is_some_and(|turn| self.queue.is_stuck(turn));
            (!is_held).then_some(objection)
        })
    }

    pub(super) fn unsent_names(&self, guarded: &[Spot]) -> Vec<NameKey> {
        let is_unsent = |it: &&Spot| self.unsent_among(std::slice::from_ref(it)).is_some();
        guarded.iter().filter(is_unsent).map(|it| it.key.clone()).collect()
    }

    /// Those that the hub has elsewhere.
    pub(super) fn moved_among(&self, guarded: &[Spot]) -> Vec<MovedFile> {
        let moved = |spot: &Spot| {
            let shown = self.shown_at(spot)?;
            let entry = self.mirror.entry(shown.file).filter(|it| it.place().spot() != *spot)?;
            Some(MovedFile { file: entry.id, is_saved: shown.version() != Some(entry.made_by) })
        };
        guarded.iter().filter_map(moved).collect()
    }

    pub(super) fn seen_of(&self, guarded: &[Spot]) -> SeenOffline {
        let entries = || guarded.iter().filter_map(|it| self.committed_at(it));
        let moved =
            self.moved_among(guarded).into_iter().filter_map(|it| self.mirror.entry(it.file));
        SeenOffline {
            index: self.position().index,
            versions: entries().chain(moved).map(|it| (it.id, it.version)).collect(),
            filled: entries()
                .filter(|it| is_filled(it))
                .map(|it| (it.id, it.name.clone()))
                .collect(),
        }
    }

    /// Why an asker would not find beside `lock` what the last holder left.
    pub(super) fn guards_objection(
        &self,
        lock: &Place,
        question: &LockQuestion,
    ) -> Option<LockObjection> {
        let mut guarded = self.guarded_by(lock, question.file.is_some());
        guarded.retain(|it| !question.unsent.contains(&it.key));
        self.unsent_among(&guarded).or_else(|| {
            let seen = question.seen.as_ref()?;
            let entries = guarded.iter().filter_map(|it| self.committed_at(it));
            let newer = entries.filter(|it| is_filled(it)).find(|it| self.is_news(it, seen));
            newer.map(|it| LockObjection::Newer(it.name.clone())).or_else(|| {
                let (_, name) = seen.filled.iter().find(|(file, name)| {
                    let spot = spot_of(lock.folder, name);
                    !question.unsent.contains(&spot.key) && self.has_gone(*file, spot, seen)
                })?;
                Some(LockObjection::Removed(name.clone()))
            })
        })
    }

    /// Likewise, for the files that it has moved there. It has settled their names, so only saves count.
    pub(super) fn moved_objection(
        &self,
        asker: MachineId,
        question: &LockQuestion,
    ) -> Option<LockObjection> {
        question.moved.iter().filter(|it| !it.is_saved).find_map(|moved| {
            let place = self.contested_place(asker, moved.file)?;
            let (entry, shown) = (self.mirror.entry(moved.file), self.shown_at(&place.spot()));
            let is_saved = shown.and_then(|it| it.version()) != entry.map(|it| it.made_by);
            let unsent = self.unsent_among(&[place.spot()]).filter(|_| is_saved);
            unsent.or_else(|| {
                let (entry, seen) = entry.filter(|it| is_filled(it)).zip(question.seen.as_ref())?;
                self.is_news(entry, seen).then(|| LockObjection::Newer(entry.name.clone()))
            })
        })
    }

    /// Whether the hub has said, since the asker last heard it, that the file has no content there.
    fn has_gone(&self, file: FileId, spot: Spot, seen: &SeenOffline) -> bool {
        let listing = self.mirror.listings.get(&spot.folder).filter(|it| it.complete);
        let has_lost_any = listing.is_some_and(|it| it.left_at > seen.index);
        let Some(entry) = self.mirror.entry(file) else {
            return has_lost_any
                || self.mirror.has_left_since(spot.folder, file, seen.index)
                || listing.is_some_and(|it| it.listed_at > seen.index);
        };
        let has_moved = entry.place().spot() != spot;
        (has_moved && has_lost_any)
            || (has_moved || entry.content == Content::Empty)
                && (self.is_news(entry, seen) || self.mirror.is_known_since(file, seen.index))
    }

    pub(super) fn is_news(&self, entry: &Entry, seen: &SeenOffline) -> bool {
        if let Some((_, version)) = seen.versions.iter().find(|(file, _)| *file == entry.id) {
            return entry.version > *version;
        }
        // The asker may as well have heard of its deletion.
        let listing = self.mirror.listings.get(&entry.parent);
        self.position().index > seen.index
            && (entry.author.machine == self.machine
                || listing.is_some_and(|it| it.freshness != Freshness::Stale))
    }
}
