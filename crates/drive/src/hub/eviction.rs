//! Forgetting folders, a few at a time: first those that only a scan has wanted, and then those used
//! longest ago. Leaves go before their parents.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_ledger::FileId;
use rushes_ledger::limits::bound;

use crate::{Drive, NodeId, Now};

/// Past this, a program that stands in a folder that was forgotten long ago finds it gone.
const MAX_EVICTED: usize = 1_000_000;
/// Well short of the 200,000 at which the hub ends a feed.
const MAX_FOLDERS: usize = 160_000;
/// A step holds the drive's lock. Each folder counts as some entries too.
const STEP_ENTRIES: usize = 8192;
const FOLDER_ENTRIES: usize = 32;
/// A second pass over a tree comes sooner than this, and tomorrow's need not find it followed.
const SCAN_LIFE: Duration = Duration::from_secs(15 * 60);

/// Longer than any call waits for a lock's name.
const CLAIM_LIFE: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Eviction {
    /// How many times each file is open. Its folder stays, so that it can be locked and looked at.
    open_files: BTreeMap<NodeId, usize>,
    /// Where a call has lately waited for a lock's name, and when. It goes by what shows there afterwards.
    claimed: BTreeMap<FileId, Duration>,
    /// The next is last. Each comes with its last use, and stays if it has had another since.
    spare: Vec<(FileId, Option<Duration>)>,
    /// They go until the view is no larger than this.
    goal: usize,
    /// Choosing takes a pass over all the folders, so it is not done again below this size.
    next_choice_size: usize,
    scan_ends: Option<Duration>,
}

impl Eviction {
    pub fn next_timer(&self) -> Option<Duration> {
        if self.spare.is_empty() { self.scan_ends } else { Some(Duration::ZERO) }
    }
}

impl Drive {
    /// A kept folder, such as a pinned one, is never forgotten.
    pub fn keep_folder(&mut self, folder: FileId, keep: bool) {
        if keep {
            self.kept_folders.insert(folder);
        } else {
            self.kept_folders.remove(&folder);
        }
    }

    /// Call it for each open of a file, and again with `is_open` false at its release.
    pub fn keep_file(&mut self, node: NodeId, is_open: bool) {
        let opens = self.eviction.open_files.entry(node).or_default();
        *opens = if is_open { *opens + 1 } else { opens.saturating_sub(1) };
        if *opens == 0 {
            self.eviction.open_files.remove(&node);
        } else if self.eviction.scan_ends.is_some()
            && let Some(folder) = self.shown_as(node).map(|it| it.place.folder)
            && let Some(listing) = self.mirror.listings.edit_volatile(&folder)
        {
            listing.is_scanned = false;
        }
    }

    pub(crate) fn keep_for_claim(&mut self, now: Now, folder: FileId) {
        let claimed = &mut self.eviction.claimed;
        if claimed.insert(folder, now.steady).is_none() && claimed.len().is_power_of_two() {
            claimed.retain(|_, at| now.steady < *at + CLAIM_LIFE);
        }
    }

    pub fn is_scanned(&self, folder: FileId) -> bool {
        self.mirror.listings.get(&folder).is_some_and(|it| it.is_scanned)
    }

    pub(super) fn note_scanned(&mut self, now: Duration, folder: FileId) {
        self.mirror.listings.edit_volatile(&folder).into_iter().for_each(|it| it.is_scanned = true);
        self.eviction.scan_ends.get_or_insert(now + SCAN_LIFE);
    }

    pub(super) fn evict_folders(&mut self, in_use: FileId) {
        let is_for_scan = self.is_scanned(in_use);
        let (size, limit) = (self.view_size(), self.settings.max_view_entries);
        let eviction = &mut self.eviction;
        if eviction.spare.is_empty() && size > limit.max(eviction.next_choice_size) {
            let all = self.mirror.listings.iter().map(|(id, it)| (!it.is_scanned, it.used, *id));
            let all = all.filter(|(is_used, _, id)| *id != in_use && !(*is_used && is_for_scan));
            let mut all = Vec::from_iter(all);
            all.sort_unstable_by_key(|it| Reverse(*it));
            // If it lost its start, a scan that is repeated would find nothing. It needs its latest too.
            let (scanned, mut latest) = (all.partition_point(|(is_used, ..)| *is_used), 0);
            let passed = all[scanned..].iter().position(|(.., id)| {
                latest += 1 + self.mirror.entries.count_in(*id);
                latest > limit / 10
            });
            passed.inspect(|it| all[scanned + it + 1..].reverse());
            eviction.spare = all.into_iter().map(|(_, used, id)| (id, used)).collect();
            eviction.goal = limit - limit / 10;
        }
        self.evict_some(in_use);
    }

    pub(crate) fn continue_eviction(&mut self, now: Now) {
        let eviction = &mut self.eviction;
        if eviction.spare.is_empty() && eviction.scan_ends.is_some_and(|it| it <= now.steady) {
            let scanned = self.mirror.listings.iter().filter(|(_, it)| it.is_scanned);
            eviction.scan_ends = scanned.clone().next().map(|_| now.steady + SCAN_LIFE / 4);
            let old =
                scanned.filter(|(_, it)| it.used.unwrap_or_default() + SCAN_LIFE <= now.steady);
            (eviction.spare, eviction.goal) = (old.map(|(id, it)| (*id, it.used)).collect(), 0);
        }
        self.evict_some(FileId::ROOT);
    }

    fn evict_some(&mut self, in_use: FileId) {
        if self.eviction.spare.is_empty() {
            return;
        }
        let (needed, mut work) = (self.needed_folders(), 0);
        while work < STEP_ENTRIES
            && self.view_size() > self.eviction.goal
            && let Some((folder, used)) = self.eviction.spare.pop()
        {
            work += FOLDER_ENTRIES;
            let listings = &self.mirror.listings;
            let is_spare = listings.get(&folder).is_some_and(|it| it.used == used)
                && !(folder == in_use || needed.contains(&folder))
                && !(self.kept_folders.contains(&folder) || self.listings.is_asked(folder))
                && self.queue.index.under.last(&folder).is_none()
                && !self.is_watched(folder)
                && !self.mirror.folders_in(folder).any(|it| listings.contains_key(&it.id));
            if is_spare {
                work += self.mirror.entries.count_in(folder);
                self.evict(folder);
            }
        }
        if self.view_size() <= self.eviction.goal {
            self.eviction.spare = Vec::new();
        }
        self.eviction.next_choice_size = self.view_size() + self.settings.max_view_entries / 10;
    }

    /// In entries. A view with [`MAX_FOLDERS`] is full, however few they hold.
    fn view_size(&self) -> usize {
        let folders = self.mirror.listings.len();
        self.mirror.size().max(folders.saturating_mul(self.settings.max_view_entries) / MAX_FOLDERS)
    }

    fn needed_folders(&self) -> BTreeSet<FileId> {
        let written = self.drafts.all.values().map(|draft| draft.place.folder);
        let read = self.eviction.open_files.keys().filter_map(|node| self.shown_as(*node));
        let open = written.chain(read.map(|it| it.place.folder));
        let local = self.irreplaceable_files().map(|place| place.folder);
        self.listings
            .companions()
            .chain(open)
            .chain(local)
            .chain(self.eviction.claimed.keys().copied())
            .chain([FileId::ROOT])
            .collect()
    }

    fn evict(&mut self, folder: FileId) {
        self.listings.evicted.extend(self.mirror.folders_in(folder).map(|it| (it.id, folder)));
        while self.listings.evicted.len() > bound(MAX_EVICTED) {
            self.listings.evicted.pop_first();
        }
        self.leave_folder(folder);
        self.invalidate_folder(folder);
    }
}
