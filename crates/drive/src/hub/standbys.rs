//! The last whole version of a pinned file, kept while a colleague's next one is on its way.
//!
//! If the link goes first, the mirror returns to it, as if the news had never come. That is allowed
//! only while nothing here can know better: no program has been shown or told of what came next, and no `sync`,
//! lock or marker has vouched for it.

use rushes_format::FileRef;
use rushes_ledger::{Content, Entry, FileId, OpId, Place, Spot, Time, Update};
use rushes_rows::Table;
use serde::{Deserialize, Serialize};

use super::shown_as;
use crate::state::mirror::Freshness;
use crate::{Drive, NodeId, Now};

type IsPinned = Box<dyn Fn(FileRef) -> bool + Send + Sync>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Standby {
    whole: Entry,
    awaited: OpId,
    /// The names that going back would change: its own, and its sides'.
    #[serde(default)]
    places: Vec<Place>,
}

#[derive(Default)]
pub(crate) struct Standbys {
    pub all: Table<b'y', FileId, Standby>,
    is_pinned: Option<IsPinned>,
    /// The call in progress is no program's.
    is_private: bool,
    /// What was committed by this log index, or by this time, has been vouched for.
    vouched_index: u64,
    vouched_time: Option<Time>,
}

impl Standbys {
    fn is_pinned(&self, entry: &Entry) -> bool {
        self.is_pinned.as_ref().zip(entry.content.blocks()).is_some_and(|(ask, file)| ask(file))
    }
}

impl Drive {
    /// Until this is called, no file has a standby.
    pub fn set_pins(&mut self, is_pinned: IsPinned) {
        self.standbys.is_pinned = Some(is_pinned);
    }

    /// For looks whose answers reach no program.
    pub fn privately<R>(&mut self, look: impl FnOnce(&mut Self) -> R) -> R {
        let before = std::mem::replace(&mut self.standbys.is_private, true);
        let seen = look(self);
        self.standbys.is_private = before;
        seen
    }

    /// The contents for which an older version stands by.
    pub fn awaited_contents(&self) -> impl Iterator<Item = FileRef> {
        self.standbys.all.keys().filter_map(|it| self.mirror.entry(*it)?.content.blocks())
    }

    /// The contents that may yet come back.
    pub fn contents_standing_by(&self) -> impl Iterator<Item = FileRef> {
        self.standbys.all.values().filter_map(|it| it.whole.content.blocks())
    }

    /// What is at or under `top` is promised to programs, and can no longer go back.
    pub fn vouch_for(&mut self, top: FileId) {
        self.end_standbys(|drive, entry| top == FileId::ROOT || drive.is_under(entry.id, top));
    }

    /// These have arrived, so their files can no longer go back.
    pub fn stand_by_no_longer(&mut self, is_final: impl Fn(FileRef) -> bool) {
        self.end_standbys(|_, entry| entry.content.blocks().is_none_or(&is_final));
    }

    pub(crate) fn vouch_up_to(&mut self, index: u64) {
        self.standbys.vouched_index = index.max(self.standbys.vouched_index);
        self.vouch_for(FileId::ROOT);
    }

    pub(crate) fn note_shown(&mut self, node: NodeId) {
        if !self.standbys.is_private && !self.standbys.all.is_empty() {
            self.nodes.file(node).into_iter().for_each(|it| self.end_standby(it));
        }
    }

    pub(crate) fn note_looked_at(&mut self, spot: &Spot) {
        if !self.standbys.is_private {
            let is_here = |it: &Place| it.folder == spot.folder && it.spot() == *spot;
            let shown = self.standbys.all.iter().filter(|it| it.1.places.iter().any(is_here));
            Vec::from_iter(shown.map(|it| *it.0)).into_iter().for_each(|it| self.end_standby(it));
        }
    }

    /// The mirror's entry for `file` was `old`, and may have just changed.
    pub(super) fn review_standby(&mut self, file: FileId, old: Option<Entry>, index: u64) {
        let Some(new) = self.mirror.entry(file).filter(|it| Some(*it) != old.as_ref()) else {
            return;
        };
        if !new.is_folder()
            && let Some(marked) = self.marked_from(&new.place(), new.content == Content::Empty)
        {
            self.standbys.vouched_time = self.standbys.vouched_time.max(Some(new.committed));
            return self.end_standbys(|drive, entry| drive.is_marked(marked, entry.parent));
        }
        let is_plain = |it: &Entry| it.content.blocks().is_some() && !it.is_growing();
        let may_wait = is_plain(new)
            && new.author.machine != self.machine
            && new.sides.iter().all(|it| it.author.machine != self.machine)
            && !self.is_told_to_trees(new)
            && !self.settings.is_lock(&new.name)
            && index > self.standbys.vouched_index
            && Some(new.committed) > self.standbys.vouched_time;
        let goes_on = |old: &Entry| {
            is_plain(old) && old.place() == new.place() && old.committed <= new.committed
        };
        let (Some(old), awaited) = (old.filter(|it| may_wait && goes_on(it)), new.made_by) else {
            return self.end_standby(file);
        };
        let is_new_content = old.content != new.content;
        let places = match shown_as(&old).eq(shown_as(new)) {
            true => Vec::new(),
            false => shown_as(&old).chain(shown_as(new)).collect(),
        };
        if let Some(standby) = self.standbys.all.edit(&file) {
            standby.awaited = awaited;
            standby.places.retain(|it| !places.contains(it));
            standby.places.extend(places);
        } else if is_new_content && !old.is_conflicted() && self.standbys.is_pinned(&old) {
            self.standbys.all.insert(file, Standby { whole: old, awaited, places });
        }
    }

    /// Their folders are listed again before they are next used online.
    pub(super) fn return_to_standbys(&mut self, now: Now) {
        for file in Vec::from_iter(self.standbys.all.keys().copied()) {
            let Some(Standby { whole, awaited, places }) = self.standbys.all.remove(&file) else {
                continue;
            };
            let spot = whole.place().spot();
            let is_idle = |it: Spot| {
                self.queue.last_at(&it).is_none() && self.drafts.at(&it).next().is_none()
            };
            if self
                .mirror
                .entry(file)
                .is_some_and(|it| it.made_by == awaited && !self.is_told_to_trees(it))
                && !self.is_told_to_trees(&whole)
                && self.mirror.at(&spot).is_none_or(|it| it == file)
                && self.standbys.is_pinned(&whole)
                && places.iter().map(Place::spot).chain([spot]).all(is_idle)
                && let Some(listing) = self.mirror.listings.edit_volatile(&whole.parent)
            {
                listing.freshness = Freshness::Stale;
                listing.used.get_or_insert(now.steady);
                let index = self.mirror.entries.as_of(file).unwrap_or(0);
                self.show_updates(now, index, vec![Update::Present(whole.into())]);
                self.end_standby(file);
            }
        }
    }

    fn end_standbys(&mut self, ends: impl Fn(&Self, &Entry) -> bool) {
        let files = self.standbys.all.keys().copied();
        let ended = files.filter(|file| self.mirror.entry(*file).is_none_or(|it| ends(self, it)));
        Vec::from_iter(ended).into_iter().for_each(|it| self.end_standby(it));
    }

    fn end_standby(&mut self, file: FileId) {
        if self.standbys.all.contains_key(&file) {
            self.standbys.all.remove(&file);
            self.view_changed = true;
        }
    }
}
