//! The files that a lock guards, and what this desk has of them that a colleague may lack.
//!
//! A lock guards its own file. A lock's name guards the files with its stem: `bin.lck` guards `bin.avb`.

use rushes_ledger::{Content, Entry, FileId, Name, NameKey, Place, Spot};

use crate::api::SeenOffline;
use crate::state::mirror::Freshness;
use crate::state::queue::Turn;
use crate::state::{next_key, spot_of};
use crate::{Drive, LockObjection};

/// The frames of a sequence begin with its stem too, and programs wait while they are passed.
const MAX_NAMES_SEARCHED: usize = 4096;

fn stem(key: &[u8]) -> &[u8] {
    key.iter().rposition(|it| *it == b'.').filter(|dot| *dot > 0).map_or(key, |dot| &key[..dot])
}

fn is_filled(entry: &Entry) -> bool {
    entry.content.blocks().is_some()
}

impl Drive {
    pub(super) fn guarded_by(&self, lock: &Place, is_of_file: bool) -> Vec<Spot> {
        let own = lock.spot();
        let mut guarded = Vec::new();
        if self.settings.is_lock(&lock.name) {
            let bare = Spot { folder: lock.folder, key: NameKey(stem(&own.key.0).into()) };
            let prefix = [&bare.key.0[..], b"."].concat();
            let start = Spot { key: NameKey(prefix.clone()), ..bare.clone() };
            let later = std::iter::successors(self.next_spot(&start), |it| self.next_spot(it));
            let alike =
                later.take_while(|it| it.key.0.starts_with(&prefix)).take(MAX_NAMES_SEARCHED);
            guarded.extend(alike.filter(|it| stem(&it.key.0) == bare.key.0));
            guarded.push(bare);
            let is_work =
                |name: Name| !(self.settings.is_lock(&name) || self.settings.is_temporary(&name));
            guarded.retain(|it| Name::new(it.key.0.clone()).is_ok_and(is_work));
        }
        guarded.extend(is_of_file.then_some(own));
        guarded
    }

    /// Whether it shows or not.
    fn next_spot(&self, after: &Spot) -> Option<Spot> {
        let keys = [
            self.mirror.next_key(after),
            self.queue.index.names.next_key(after),
            next_key(&self.drafts.by_spot, after),
        ];
        Some(Spot { folder: after.folder, key: keys.into_iter().flatten().min()?.clone() })
    }

    pub(super) fn committed_at(&self, spot: &Spot) -> Option<&Entry> {
        self.mirror.entry(self.mirror.at(spot)?)
    }

    /// A held change does not count: whoever it waits for may need the lock.
    pub(super) fn unsent_among(&self, guarded: &[Spot]) -> Option<LockObjection> {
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

    pub(super) fn seen_of(&self, guarded: &[Spot]) -> SeenOffline {
        let entries = || guarded.iter().filter_map(|it| self.committed_at(it));
        SeenOffline {
            index: self.position().index,
            versions: entries().map(|it| (it.id, it.version)).collect(),
            filled: entries()
                .filter(|it| is_filled(it))
                .map(|it| (it.id, it.name.clone()))
                .collect(),
        }
    }

    /// Why an asker would not find in `folder` what the last holder left.
    pub(super) fn guards_objection(
        &self,
        folder: FileId,
        guarded: &[Spot],
        seen: Option<&SeenOffline>,
    ) -> Option<LockObjection> {
        self.unsent_among(guarded).or_else(|| {
            let (seen, entries) = (seen?, guarded.iter().filter_map(|it| self.committed_at(it)));
            let newer = entries.filter(|it| is_filled(it)).find(|it| self.is_news(it, seen));
            newer.map(|it| LockObjection::Newer(it.name.clone())).or_else(|| {
                let mut filled = seen.filled.iter();
                let (_, name) = filled
                    .find(|(file, name)| self.has_gone(*file, spot_of(folder, name), seen))?;
                Some(LockObjection::Removed(name.clone()))
            })
        })
    }

    /// Whether the hub has said, since the asker last heard it, that the file has no content there.
    fn has_gone(&self, file: FileId, spot: Spot, seen: &SeenOffline) -> bool {
        let Some(entry) = self.mirror.entry(file) else {
            let listing = self.mirror.listings.get(&spot.folder).filter(|it| it.complete);
            return self.mirror.has_left_since(spot.folder, file, seen.index)
                || listing.is_some_and(|it| it.listed_at > seen.index);
        };
        (entry.place().spot() != spot || entry.content == Content::Empty)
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
