//! Finds where a file or a folder has gone.
//!
//! After an absence each listing is stale until it is used, and the feed says nothing of it. A folder
//! that leaves a fresh listing for a stale one would show nowhere offline. So all the stale ones are
//! listed then, in the background. Files leave far more often, mostly by being deleted, so the hub is
//! asked where each is, and only that folder is listed. So are the folders that a new marker vouches
//! for, and those that have moved, since their new paths may have shown later work.
//!
//! If the link fails first, the file may have been moved or deleted, and neither can be said. So offline
//! its old name is still listed, and using that gives EIO. If that name has been filled again, the user
//! is told. A folder that has moved gives EIO until it has been listed.

use std::collections::BTreeSet;
use std::ops::RangeBounds;

use rushes_ledger::limits::bound;
use rushes_ledger::{Content, Entry, FileId, Name, NameKey, Place, Spot, Update};

use super::listings::RETRY_AFTER;
use super::sight::Way;
use crate::state::mirror::{Debt, Freshness, Listing};
use crate::state::queue::Marked;
use crate::state::spot_of;
use crate::{Drive, Now, Task};

/// Few, so that a program's own listing does not wait behind them.
const MAX_REQUESTS_AT_ONCE: usize = 8;
/// Of the folders under a marker or a move, the rest wait their turn.
const MAX_OWED_AT_ONCE: usize = 256;
/// With more files than this to ask about, every stale folder is listed instead.
const MAX_UNLOCATED: usize = 4096;

#[derive(Default)]
pub(super) struct Search {
    /// The folders that it is for, or that its files have left.
    sought: BTreeSet<FileId>,
    /// It takes in every stale folder.
    is_whole: bool,
    unasked: Vec<FileId>,
    asked: Vec<FileId>,
    unlocated: Vec<FileId>,
    locating: Vec<FileId>,
    /// The hub has left a request unanswered, so the search must be made again.
    has_gap: bool,
}

impl Search {
    pub fn awaits(&self, folder: FileId) -> bool {
        self.asked.contains(&folder)
    }
}

impl Drive {
    /// The folder has just lost its entry.
    pub(super) fn seek(&mut self, folder: FileId) {
        if self.mirror.listings.get(&folder).is_some_and(Listing::was_shown) {
            self.mirror.listings.edit(&folder).into_iter().for_each(|it| it.is_sought = true);
            self.begin_search([folder]);
        }
    }

    /// Takes up a search that the end of a connection has cut short.
    pub(super) fn resume_search(&mut self) {
        self.listings.ways.retain(|_, it| !matches!(it, Way::Unanswered));
        self.seek_kept_folders();
        let sought = self.mirror.listings.iter().filter(|(_, it)| it.is_sought);
        let owed =
            self.mirror.listings.iter().filter(|(_, it)| it.debt.is_some() || it.is_outdated);
        self.listings.search =
            Search { unasked: owed.map(|(folder, _)| *folder).collect(), ..Search::default() };
        let sought = Vec::from_iter(sought.map(|(folder, _)| *folder));
        self.listings.is_search_cut &= !sought.is_empty();
        self.begin_search(sought);
        self.continue_search();
    }

    fn begin_search(&mut self, folders: impl IntoIterator<Item = FileId>) {
        let search = &mut self.listings.search;
        search.sought.extend(folders);
        if !search.is_whole && !search.sought.is_empty() {
            let stale = self.mirror.listings.iter().filter(|(_, it)| is_stale(it));
            search.unasked = stale.map(|(folder, _)| *folder).collect();
            (search.is_whole, search.unlocated) = (true, Vec::new());
            self.continue_search();
        }
    }

    /// The files that `updates` may take from their names, unless that is a program's doing here,
    /// each with its place.
    pub(super) fn files_that_may_leave(&self, updates: &[Update]) -> Vec<(FileId, Place)> {
        let files = updates.iter().filter_map(|update| match update {
            Update::Present(entry) => self.mirror.at(&entry.place().spot()),
            Update::Absent { file, .. } => Some(*file),
        });
        let is_work = |it: &&Entry| {
            !self.settings.is_temporary(&it.name)
                && self.queue.last_at(&it.place().spot()).is_none()
        };
        let entries = files.filter_map(|file| self.mirror.entry(file)).filter(is_work);
        entries.map(|it| (it.id, it.place())).collect()
    }

    /// Looks for those of them that have left.
    pub(super) fn seek_files(&mut self, mut files: Vec<(FileId, Place)>) {
        files.retain(|(file, _)| self.mirror.entry(*file).is_none());
        if files.is_empty() || !self.mirror.listings.values().any(is_stale) {
            return;
        }
        for (file, Place { folder, name }) in files {
            if let Some(listing) = self.mirror.listings.get(&folder)
                && listing.departed.len() < bound(MAX_UNLOCATED)
                && let Some(listing) = self.mirror.listings.edit(&folder)
            {
                listing.is_sought = true;
                listing.departed.insert(name.key_in(folder), name);
            }
            let search = &mut self.listings.search;
            search.sought.insert(folder);
            search.unlocated.extend((!search.is_whole).then_some(file));
        }
        match self.listings.search.unlocated.len() > bound(MAX_UNLOCATED) {
            true => self.begin_search([]),
            false => self.continue_search(),
        }
    }

    /// Those empty names of a folder whose files were still being sought when the link failed.
    pub(crate) fn unexplained_names(
        &self,
        folder: FileId,
        keys: impl RangeBounds<NameKey>,
    ) -> impl Iterator<Item = (&NameKey, &Name)> {
        let is_cut = !self.online || self.listings.is_search_cut;
        let listing = self.mirror.listings.get(&folder).filter(|_| is_cut);
        listing.map(|it| it.departed.range(keys)).into_iter().flatten().filter(move |(key, _)| {
            let spot = Spot { folder, key: (*key).clone() };
            self.queue.last_at(&spot).is_none() && self.stat_at(&spot).is_none()
        })
    }

    /// Lists what an entry, which has just come or changed, would make misleading if it stayed stale.
    pub(super) fn refresh_around(&mut self, file: FileId, has_moved: bool) {
        let Some(entry) = self.mirror.entry(file) else { return };
        let (debt, mut folders) = if !entry.is_folder() {
            match self.marked_from(&entry.place(), entry.content == Content::Empty) {
                // Its folders are only now arriving, and so count as moved.
                Some(Marked::Under(top) | Marked::Near(top))
                    if !self.mirror.listings.get(&top).is_some_and(Listing::was_shown) =>
                {
                    return;
                }
                Some(Marked::Under(top)) => (Debt::Marker(top), self.stale_folders(top)),
                Some(Marked::Near(top)) => {
                    (Debt::Marker(top), self.mirror.folders_in(top).map(|it| it.id).collect())
                }
                None => return,
            }
        } else if has_moved {
            (Debt::Move(file), self.stale_folders(file))
        } else {
            return;
        };
        folders
            .retain(|it| *it != entry.parent && self.mirror.listings.get(it).is_some_and(is_stale));
        let is_colleagues = entry.is_folder() && self.queue.index.placements.last(&file).is_none();
        for (rank, folder) in folders.into_iter().enumerate() {
            if is_colleagues && let Some(listing) = self.mirror.listings.edit(&folder) {
                listing.is_outdated = true;
            }
            let earlier =
                self.mirror.listings.edit_volatile(&folder).and_then(|it| it.debt.replace(debt));
            if rank < bound(MAX_OWED_AT_ONCE) {
                self.refresh([folder]);
            } else if earlier.is_none() {
                self.listings.search.unasked.push(folder);
                self.continue_search();
            }
        }
    }

    /// The link has failed, and the markers and moves may have been seen already.
    pub(super) fn tell_of_owed_listings(&mut self, now: Now) {
        let debts = self
            .mirror
            .listings
            .values_volatile()
            .filter_map(|it| it.debt.take().filter(|_| is_stale(it)));
        for debt in BTreeSet::from_iter(debts) {
            let (folder, text) = match debt {
                Debt::Marker(top) => (
                    top,
                    "has a new marker, but the link failed before its subfolders were brought up to date",
                ),
                Debt::Move(top) => {
                    (top, "was moved here, but the link failed before it was brought up to date")
                }
            };
            self.tell(now, self.path_of(folder), text);
        }
        self.listings.search.has_gap = true;
        self.show_cut_search(now);
    }

    /// The kernel may have kept the answers that were given while the search went on.
    fn show_cut_search(&mut self, now: Now) {
        let listings = self.mirror.listings.iter();
        let doubted = listings.filter(|(_, it)| it.is_outdated || !it.departed.is_empty());
        for folder in Vec::from_iter(doubted.map(|(folder, _)| *folder)) {
            self.invalidate_folder(folder);
            let mut names = self.mirror.listings[&folder].departed.values();
            if let Some(name) = names.find(|it| self.mirror.at(&spot_of(folder, it)).is_some()) {
                let text = "is a new file or folder. A colleague has moved or deleted the last of that \
                            name, and perhaps others here, which may show nowhere until the hub is back";
                self.tell(now, self.path_to(&Place { folder, name: name.clone() }), text);
            }
        }
    }

    /// The hub has not answered, though the link has not failed yet.
    fn note_gap(&mut self, now: Now) {
        self.listings.search.has_gap = true;
        self.listings.search_again_at.get_or_insert(now.steady + RETRY_AFTER);
        if !std::mem::replace(&mut self.listings.is_search_cut, true) && self.online {
            self.show_cut_search(now);
        }
    }

    /// The folders at or under `top` that would show an earlier state offline.
    pub fn stale_folders(&self, top: FileId) -> Vec<FileId> {
        let tree = self.mirror.listed_tree(top).into_iter();
        tree.filter(|it| is_stale(&self.mirror.listings[it])).collect()
    }

    /// Likewise, with those to which no path leads for now: their entries come back with them.
    pub fn all_stale_folders(&self) -> Vec<FileId> {
        let stale = self.mirror.listings.iter().filter(|(_, it)| is_stale(it)).map(|(id, _)| *id);
        stale.filter(|it| !self.mirror.is_deserted(*it)).collect()
    }

    /// Lists those that are still stale.
    pub fn refresh(&mut self, folders: impl IntoIterator<Item = FileId>) {
        for folder in folders {
            if self.online && self.mirror.listings.get(&folder).is_some_and(is_stale) {
                self.ask_for(folder);
            }
        }
    }

    /// Answers [`Task::Locate`] with the file's folder. `None` if it is deleted or out of sight.
    pub fn handle_located(&mut self, file: FileId, folder: Option<FileId>) {
        self.follow_way(file, folder);
        self.end_locating(file, folder);
    }

    fn end_locating(&mut self, file: FileId, folder: Option<FileId>) {
        if let Some(folder) = folder.filter(|_| self.online && self.has_followers(file)) {
            self.ask_for(folder);
        }
        let search = &mut self.listings.search;
        if search.locating.extract_if(.., |it| *it == file).count() > 0 {
            search.unasked.extend(folder);
            // A folder that is new here may be in any stale one, which would say that it is not there.
            if folder.is_some_and(|it| !self.mirror.is_in_sight(it)) {
                self.begin_search([]);
            }
            self.continue_search();
        }
    }

    /// The hub has not answered [`Task::Locate`].
    pub fn handle_unlocated(&mut self, now: Now, file: FileId) {
        if self.listings.search.locating.contains(&file) {
            self.note_gap(now);
        }
        if let Some(step) = self.listings.ways.get_mut(&file) {
            *step = Way::Unanswered;
            self.listings.search_again_at.get_or_insert(now.steady + RETRY_AFTER);
        }
        self.end_locating(file, None);
    }

    /// The listing of `folder` has ended.
    pub(super) fn note_searched(&mut self, now: Now, folder: FileId, is_answered: bool) {
        if !is_answered && self.listings.search.awaits(folder) {
            self.note_gap(now);
        }
        self.continue_search();
    }

    fn continue_search(&mut self) {
        let mut search = std::mem::take(&mut self.listings.search);
        search.asked.retain(|it| self.listings.is_asked(*it));
        while self.online
            && search.asked.len() < bound(MAX_REQUESTS_AT_ONCE)
            && let Some(folder) = search.unasked.pop()
        {
            if self.mirror.listings.get(&folder).is_some_and(is_stale) {
                self.ask_for(folder);
                search.asked.push(folder);
            }
        }
        while self.online
            && search.locating.len() < bound(MAX_REQUESTS_AT_ONCE)
            && let Some(file) = search.unlocated.pop()
        {
            self.tasks.push_back(Task::Locate(file));
            search.locating.push(file);
        }
        let Search { unasked, asked, unlocated, locating, .. } = &search;
        if [unasked, asked, unlocated, locating].iter().any(|it| !it.is_empty()) {
            self.listings.search = search;
        } else if !search.has_gap {
            let was_cut = search.is_whole && std::mem::take(&mut self.listings.is_search_cut);
            for folder in search.sought {
                if let Some(listing) = self.mirror.listings.edit(&folder) {
                    (listing.is_sought, listing.departed) = Default::default();
                }
                if was_cut {
                    self.invalidate_folder(folder);
                }
            }
        }
    }
}

fn is_stale(listing: &Listing) -> bool {
    listing.was_shown() && listing.freshness == Freshness::Stale
}
