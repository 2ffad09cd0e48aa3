//! The files that a lock guards, and what this desk has of them that a colleague may lack.
//!
//! A lock guards its own file. A lock's name guards the files with its stem: `bin.lck` guards `bin.avb`.

use rushes_ledger::{Entry, Name, NameKey, Place, Spot};

use crate::api::SeenOffline;
use crate::state::mirror::Freshness;
use crate::state::next_key;
use crate::state::queue::Turn;
use crate::{Drive, LockObjection};

/// The frames of a sequence begin with its stem too, and programs wait while they are passed.
const MAX_NAMES_SEARCHED: usize = 4096;

fn stem(key: &[u8]) -> &[u8] {
    key.iter().rposition(|it| *it == b'.').filter(|dot| *dot > 0).map_or(key, |dot| &key[..dot])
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

    /// A held save does not count: whoever it waits for may need the lock.
    pub(super) fn unsent_among(&self, guarded: &[Spot]) -> Option<Name> {
        guarded.iter().find_map(|spot| {
            let shown = self.shown_at(spot).filter(|it| it.saved.is_some());
            let shown = shown.or_else(|| self.shown_before(spot, Turn::MAX))?;
            let is_unsent = shown.has_content()
                && !shown.is_local
                && shown.version() != self.committed_at(spot).map(|it| it.made_by)
                && !self.queue.last_at(spot).is_some_and(|turn| self.queue.is_stuck(turn));
            is_unsent.then_some(shown.place.name)
        })
    }

    pub(super) fn seen_of(&self, guarded: &[Spot]) -> SeenOffline {
        let entries = guarded.iter().filter_map(|it| self.committed_at(it));
        let versions = entries.map(|it| (it.id, it.version)).collect();
        SeenOffline { index: self.position().index, versions }
    }

    /// Why an asker would not find here what the last holder saved.
    pub(super) fn guards_objection(
        &self,
        guarded: &[Spot],
        seen: Option<&SeenOffline>,
    ) -> Option<LockObjection> {
        self.unsent_among(guarded).map(LockObjection::Unsent).or_else(|| {
            let entries = guarded.iter().filter_map(|it| self.committed_at(it));
            let mut with_content = entries.filter(|it| it.content.blocks().is_some());
            let newer = seen.and_then(|seen| with_content.find(|it| self.is_news(it, seen)))?;
            Some(LockObjection::Newer(newer.name.clone()))
        })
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
