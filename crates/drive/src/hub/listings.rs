//! Which folders are in the view: listing them, and listing them again after an absence.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rushes_ledger::limits::{MAX_FOLDER_DEPTH, bound};
use rushes_ledger::{Entry, FileId, NameKey, Position, Refusal, Update};

use super::seeking::Search;
use super::sight::Way;
use crate::state::mirror::{Freshness, Listing};
use crate::{Drive, Errno, Invalidation, Need, Now, Stop, Task, Wanted};

/// After a listing fails, its folder is used as it is for this long, as if offline.
pub(super) const RETRY_AFTER: Duration = Duration::from_secs(1);
/// After an absence, this many of the folders in use are listed again without being asked for.
const MAX_REFRESHED: usize = 256;

/// A listing that was under way when the feed began again is asked for again, this many times.
const MAX_OUTDATED_LISTINGS: u32 = 3;
/// A shorter listing is packed only once memory is short.
const MIN_PACKED_ENTRIES: usize = 16;

#[derive(Default)]
pub(crate) struct Listings {
    pub(super) asked: BTreeMap<FileId, Asked>,
    failed: BTreeMap<FileId, Failure>,
    /// Folders whose entries were forgotten, each with its parent. A program may be standing in one.
    pub(super) evicted: BTreeMap<FileId, FileId>,
    pub(super) search: Search,
    /// The folders that are being sought for the sake of kept ones.
    pub(super) ways: BTreeMap<FileId, Way>,
    /// The hub has left part of a search unanswered, and none has been finished since.
    pub(super) is_search_cut: bool,
    pub(super) search_again_at: Option<Duration>,
    /// No listing will come.
    pub(super) is_revoked: bool,
    /// The folder that was last found fresh, and when.
    last_visit: Option<(Duration, FileId)>,
    /// That of the listing that ended last.
    companion: Option<FileId>,
    /// News from before this log index is older than what has been shown.
    pub floor: u64,
    /// The recorded position is known to be on the disk, and to have reached this.
    pub synced_index: u64,
}

pub(super) struct Asked {
    pub at_least: u64,
    /// Only the names around this one are wanted.
    pub around: Option<NameKey>,
    /// The log index of the first page.
    begun_at: Option<u64>,
    /// The other folder of the call that waits for this one, which must not be forgotten meanwhile.
    companion: Option<FileId>,
    outdated: u32,
    /// The listing that is arriving began too early.
    is_passed_over: bool,
}

struct Failure {
    until: Duration,
    is_gone: bool,
}

impl Listings {
    pub fn is_asked(&self, folder: FileId) -> bool {
        self.asked.contains_key(&folder)
    }

    /// It is being listed, or cannot be asked for again yet.
    pub(super) fn is_awaited(&self, folder: FileId) -> bool {
        self.is_asked(folder) || self.failed.contains_key(&folder)
    }

    pub fn evicted_from(&self, folder: FileId) -> Option<FileId> {
        self.evicted.get(&folder).copied()
    }

    pub fn next_retry(&self) -> Option<Duration> {
        self.failed.values().map(|failure| failure.until).chain(self.search_again_at).min()
    }

    pub(super) fn companions(&self) -> impl Iterator<Item = FileId> {
        self.asked.values().filter_map(|it| it.companion).chain(self.companion)
    }

    pub(super) fn note_answered(&mut self, folder: FileId) {
        self.companion = self.asked.remove(&folder).and_then(|it| it.companion);
        self.failed.remove(&folder);
    }

    /// No answer will come, so a search that waits for one begins again.
    pub(super) fn forget(&mut self, folder: FileId) {
        if self.asked.remove(&folder).is_some() && self.search.awaits(folder) {
            self.search_again_at = Some(Duration::ZERO);
        }
    }
}

impl Drive {
    /// Succeeds once the folder's names are as fresh as they can be.
    pub(crate) fn visit(&mut self, now: Now, folder: FileId) -> Result<(), Stop> {
        self.visit_at(now, folder, None)
    }

    /// With a key, only that name need be.
    pub(crate) fn visit_at(
        &mut self,
        now: Now,
        folder: FileId,
        key: Option<&NameKey>,
    ) -> Result<(), Stop> {
        if self.queue.making(folder).is_some() && !self.mirror.listings.contains_key(&folder) {
            return Ok(());
        }
        self.find_again(now, folder)?;
        let listing = self.mirror.listings.edit_volatile(&folder).filter(|it| it.complete);
        let freshness = listing.map(|listing| {
            listing.used = Some(now.steady);
            listing.freshness
        });
        let freshness = freshness.or_else(|| self.visit_stretch(now, folder, key?));
        let failure = self.listings.failed.get(&folder).filter(|it| now.steady < it.until);
        match (freshness, failure) {
            (Some(Freshness::Followed | Freshness::Young), _) => {
                self.listings.last_visit = Some((now.steady, folder));
                Ok(())
            }
            (_, None) if self.online => {
                self.ask_around(folder, key.filter(|_| self.may_list_in_part(folder)));
                if let Some((_, other)) = self.listings.last_visit.filter(|it| it.0 == now.steady) {
                    self.listings.asked.entry(folder).and_modify(|it| it.companion = Some(other));
                }
                Err(Need::Listing(folder).into())
            }
            (Some(_), _) if self.mirror.listings[&folder].is_outdated => Err(Errno::Offline.because(
                "a colleague has moved this folder here, and the hub cannot be asked what it holds",
            )),
            (Some(_), _) => Ok(()),
            (None, _) if self.queue.making(folder).is_some() => Ok(()),
            (None, _) if let Some(why) = self.revocation() => Err(Errno::Offline.because(why)),
            (None, Some(Failure { is_gone: true, .. })) => {
                Err(Errno::NotFound.because(Refusal::NotFound.to_string()))
            }
            (None, _) => Err(Errno::Offline.because(
                "the hub cannot be reached, and this folder was never opened here; pin it next time",
            )),
        }
    }

    /// Lists the way down to a folder whose entry has been forgotten.
    pub(crate) fn find_again(&mut self, now: Now, folder: FileId) -> Result<(), Stop> {
        let way = std::iter::successors(Some(folder), |it| self.listings.evicted_from(*it));
        let way = Vec::from_iter(way.take(MAX_FOLDER_DEPTH + 2));
        for pair in way.windows(2).rev() {
            self.visit(now, pair[1])?;
            // If it has been moved or deleted meanwhile, only its own listing can tell.
            if !self.mirror.listings.contains_key(&pair[0]) {
                self.mirror.listings.insert(pair[0], Listing::default());
            }
            self.listings.evicted.remove(&pair[0]);
        }
        Ok(())
    }

    /// A folder has lost its entry, and may now be in a project of which the feed says nothing.
    pub(super) fn note_cut_off(&mut self, top: FileId) {
        for folder in self.mirror.listed_tree(top) {
            if let Some(listing) = self.mirror.listings.edit_volatile(&folder) {
                (listing.freshness, listing.was_cut_off) = (Freshness::Stale, true);
            }
            self.invalidate_folder(folder);
        }
    }

    /// The hub has told of a folder. What was known of it while it was out of sight no longer holds.
    pub(super) fn note_if_back(&mut self, top: FileId) {
        self.listings.evicted.remove(&top);
        let was_gone = self.listings.failed.get(&top).is_some_and(|it| it.is_gone);
        let was_cut_off = self.mirror.listings.get(&top).is_some_and(|it| it.was_cut_off);
        if (was_gone || was_cut_off) && self.mirror.is_in_sight(top) {
            for folder in self.mirror.listed_tree(top).into_iter().chain([top]) {
                if let Some(listing) = self.mirror.listings.edit_volatile(&folder) {
                    (listing.freshness, listing.was_cut_off) = (Freshness::Stale, false);
                }
                self.listings.failed.remove(&folder);
                self.invalidate_folder(folder);
            }
        }
    }

    pub(crate) fn ask_for(&mut self, folder: FileId) {
        self.ask_around(folder, None);
    }

    pub(super) fn ask_around(&mut self, folder: FileId, key: Option<&NameKey>) {
        if let Some(asked) = self.listings.asked.get_mut(&folder) {
            asked.around.take_if(|_| key.is_none());
        } else {
            let asked = Asked {
                at_least: self.standing.position.index,
                around: key.cloned(),
                begun_at: None,
                companion: None,
                outdated: 0,
                is_passed_over: false,
            };
            self.listings.asked.insert(folder, asked);
            self.tasks.push_back(Task::List(Wanted { folder, around: key.cloned() }));
            // The feed can overtake the first page, and its news needs somewhere to go.
            if !self.mirror.listings.contains_key(&folder) {
                self.mirror.listings.insert(folder, Listing::default());
            }
        }
    }

    /// Programs have been using a folder that was made here, so it stays usable offline, though its
    /// first listing may never come. Online they wait for that only if others may have filled it.
    pub(super) fn adopt_folder(&mut self, now: Now, folder: FileId, is_merged: bool) {
        is_merged.then(|| self.tell_of_merge(folder));
        let is_empty = !is_merged && !self.mirror.listings.contains_key(&folder);
        if !self.mirror.listings.contains_key(&folder) {
            self.mirror.listings.insert(folder, Listing::default());
        }
        if !self.mirror.listings[&folder].complete
            && let Some(listing) = self.mirror.listings.edit(&folder)
        {
            (listing.complete, listing.used) = (true, Some(now.steady));
            if self.online {
                listing.freshness = if is_empty { Freshness::Young } else { Freshness::Stale };
                self.ask_for(folder);
            }
        }
    }

    /// One page of a listing. A listing that was not asked for is ignored.
    pub fn handle_page(
        &mut self,
        now: Now,
        folder: FileId,
        position: Position,
        entries: Vec<Entry>,
        last: bool,
    ) {
        let Some(asked) = self.listings.asked.get_mut(&folder) else { return };
        if position.index < asked.at_least.max(self.mirror.trusted_from) || asked.is_passed_over {
            asked.is_passed_over = !last;
            if !last {
                return;
            } else if asked.begun_at.is_none() && asked.outdated < MAX_OUTDATED_LISTINGS {
                asked.outdated += 1;
                return self.tasks.push_back(Task::List(folder.into()));
            }
            return self.handle_listing_failed(now, folder, None);
        }
        let begun_at = *asked.begun_at.get_or_insert(position.index);
        // Only a whole listing says what is absent, and this one may yet fail.
        if last && let Some(listing) = self.mirror.listings.edit_volatile(&folder) {
            listing.listed_at = begun_at;
        }
        self.take_listed(now, folder, position, entries);
        if last {
            let gone = self.mirror.unconfirmed(folder, begun_at).into_iter();
            let gone = gone.map(|file| Update::Absent { folder, file }).collect();
            self.show_updates(now, begun_at, gone);
            self.finish_listing(now, folder);
        }
    }

    pub(super) fn take_listed(
        &mut self,
        now: Now,
        folder: FileId,
        position: Position,
        entries: Vec<Entry>,
    ) {
        self.reach(position);
        let Listing { complete: was_shown, is_partial, .. } = self.mirror.listings[&folder];
        let is_long = !was_shown && entries.len() >= MIN_PACKED_ENTRIES;
        let first = entries.first().filter(|_| is_long).map(|it| it.place().spot());
        let mut arrivals = Vec::new();
        for entry in entries {
            // A stretch may have shown another file at that name.
            let is_news =
                || was_shown || is_partial && self.mirror.at(&entry.place().spot()).is_some();
            if self.mirror.entry(entry.id).map_or_else(is_news, |known| *known != entry) {
                self.show_updates(now, position.index, vec![Update::Present(Box::new(entry))]);
            } else {
                let file = entry.id;
                arrivals.extend(self.learn_entry(entry, position.index, None).then_some(file));
            }
        }
        self.judge_mut().follow_paths(now, arrivals);
        first.inspect(|it| self.mirror.entries.pack_from(it));
        // A crash that loses a first listing shows nothing older, if it spares the position.
        self.view_changed |=
            was_shown || !self.is_scanned(folder) || position.index > self.listings.synced_index;
    }

    /// The feed has reached `position`. Returns whether it is not yet known to be on the disk.
    pub fn record_position(&mut self, position: Position) -> bool {
        let is_new = position.index > self.listings.synced_index;
        if is_new {
            self.reach(position);
            self.record_standing();
        }
        is_new
    }

    pub fn handle_position_synced(&mut self, position: Position) {
        self.listings.synced_index = position.index;
    }

    fn finish_listing(&mut self, now: Now, folder: FileId) {
        let listings = &mut self.mirror.listings;
        let is_first = listings.get(&folder).is_some_and(|listing| !listing.complete);
        let is_changed = is_first || listings.get(&folder).is_some_and(|it| it.is_outdated);
        let listing =
            if is_changed { listings.edit(&folder) } else { listings.edit_volatile(&folder) };
        if let Some(listing) = listing {
            (listing.complete, listing.freshness) = (true, Freshness::Followed);
            (listing.is_partial, listing.stretches, listing.debt) = Default::default();
            listing.is_outdated = false;
            listing.used.get_or_insert(now.steady);
            listing.first_listed = listing.first_listed.or(is_first.then_some(now.steady));
        }
        self.listings.note_answered(folder);
        self.tell_of_listing(folder);
        self.continue_walks(folder);
        self.note_searched(now, folder, true);
        self.release_kept_places(now.wall_ns);
        self.evict_folders(folder);
    }

    /// `refusal` is `None` if the hub did not answer.
    pub fn handle_listing_failed(&mut self, now: Now, folder: FileId, refusal: Option<Refusal>) {
        let Some(asked) = self.listings.asked.remove(&folder) else { return };
        let is_gone = matches!(refusal, Some(Refusal::NotFound | Refusal::Forbidden));
        // A refusal names no position, and a save may have brought the folder back since.
        if is_gone && self.mirror.is_known_since(folder, asked.at_least) {
            return self.ask_for(folder);
        }
        self.listings.failed.insert(folder, Failure { until: now.steady + RETRY_AFTER, is_gone });
        self.walks.give_up(folder);
        self.note_searched(now, folder, refusal.is_some());
        if is_gone {
            let index = self.standing.position.index;
            let files = self.mirror.unconfirmed(folder, u64::MAX).into_iter();
            self.show_updates(
                now,
                index,
                files.map(|file| Update::Absent { folder, file }).collect(),
            );
            // What is queued here brings the folder back, and must be seen until then.
            if !self.has_work_in(folder) {
                self.rescue_files_in(now, folder);
                return self.leave_folder(folder);
            }
        }
        if let Some(listing) = self.mirror.listings.edit_volatile(&folder) {
            listing.freshness = Freshness::Stale;
        }
    }

    /// The kernel keeps what a folder showed while its listing had failed, so it would never ask.
    pub(crate) fn end_failures(&mut self, now: Now) {
        let over = self.listings.failed.extract_if(.., |_, failure| failure.until <= now.steady);
        for (folder, _) in over.collect::<Vec<_>>() {
            self.invalidate_folder(folder);
        }
        if self.listings.search_again_at.take_if(|it| *it <= now.steady).is_some() && self.online {
            self.resume_search();
        }
    }

    pub(crate) fn show_updates(&mut self, now: Now, index: u64, updates: Vec<Update>) {
        let places = self.places_of(&updates);
        let leaving = self.files_that_may_leave(&updates);
        self.judge_mut().note_departing_readers(&updates);
        self.drop_outdated_bytecode(now, &updates);
        self.observing(now.wall_ns, places, |drive| drive.apply_updates(now, index, updates));
        self.seek_files(leaving);
        self.mirror.forget_old_absences(self.locks.feed_index);
    }

    pub(super) fn abandon_listings(&mut self) {
        self.listings.failed.clear();
        self.listings.ways.clear();
        self.walks = Default::default();
        for folder in Vec::from_iter(self.listings.asked.keys().copied()) {
            self.listings.forget(folder);
            if let Some(listing) = self.mirror.listings.edit_volatile(&folder) {
                listing.freshness = Freshness::Stale;
            }
        }
    }

    /// Changes may have been missed, so every folder is listed again before its next use.
    pub(super) fn distrust_folders(&mut self) {
        self.abandon_listings();
        self.mirror.listings.values_volatile().for_each(|it| it.freshness = Freshness::Stale);
        self.refresh_used_folders();
    }

    /// The feed says nothing of a stale folder, and programs may have been shown it as it was.
    pub(super) fn refresh_used_folders(&mut self) {
        self.watch_contested_saves();
        self.check_all_watches();
        let listings =
            self.mirror.listings.iter().filter(|(_, it)| it.freshness == Freshness::Stale);
        let mut used: Vec<_> =
            listings.filter_map(|(id, it)| Some((Reverse(it.used?), *id))).collect();
        used.sort_unstable();
        // The kernel answers for these from its own cache, so it would never ask.
        for (rank, (_, folder)) in used.into_iter().enumerate() {
            if rank < bound(MAX_REFRESHED) {
                self.ask_for(folder);
            } else {
                self.invalidate_folder(folder);
            }
        }
    }

    pub(super) fn invalidate_folder(&mut self, folder: FileId) {
        self.check_watch(folder);
        self.tasks
            .extend(self.nodes.all_of(folder).map(Invalidation::Folder).map(Task::Invalidate));
    }
}
