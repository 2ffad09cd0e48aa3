//! Listing ahead of a program that walks a tree, so that it does not wait a round trip a folder.
//!
//! A walk is seen when a folder is opened just after its parent. From then on, folders are asked
//! for in the order in which `find` would reach them, and under half as deep again as the program
//! has gone, so a file browser that counts the items in each subfolder costs nothing extra. They are
//! ordinary listings: the hub checks access, and the feed keeps them current.

use std::collections::BTreeMap;
use std::time::Duration;

use rushes_ledger::FileId;

use crate::state::mirror::Freshness;
use crate::{Drive, NodeId, Now};

/// A person takes longer than this to open a folder's subfolder.
const MAX_FIRST_STEP: Duration = Duration::from_millis(500);
/// A program that copies reads a folder's files before it goes on.
const MAX_PAUSE: Duration = Duration::from_secs(30);
const MAX_WALKS: usize = 8;
/// A walk is a scan once it has listed one part in this many of what the view may hold.
const SCAN_DIVISOR: usize = 10;
/// Each time that a walk has found this many folders, it forgets those behind the program.
const MAX_NEW_ROUTES: usize = 16_384;

/// Entries listed ahead of the program at each depth: at first, for each that it has passed, and at
/// most. With one lead for all depths, the far shallow folders would crowd out the next deep ones.
const FIRST_LEAD: usize = 4096;
const LEAD_PER_ENTRY: usize = 16;
const MAX_LEAD: usize = 8192;
const MAX_TOTAL_LEAD: usize = 65_536;

/// Nothing says how large a folder is before it is listed, so listings in flight start few.
const FIRST_IN_FLIGHT: usize = 8;
const IN_FLIGHT_PER_ARRIVAL: usize = 4;
/// A listing that someone waits for queues behind these.
const MAX_IN_FLIGHT: usize = 512;

/// From the top of a walk, each folder's rank among its siblings. Routes sort depth first.
type Route = Vec<u32>;

/// Most recently advanced last.
#[derive(Default)]
pub(crate) struct Walks(Vec<Walk>);

#[derive(Default)]
struct Walk {
    routes: BTreeMap<FileId, Route>,
    last_step: Duration,
    /// The length of the longest route that the program has taken.
    depth: usize,
    /// It has passed a folder that is deeper than that, as `find -maxdepth` does.
    keeps_to_depth: bool,
    /// By the length of their routes.
    levels: Vec<Level>,
    asked: BTreeMap<FileId, Route>,
    passed_entries: usize,
    listed_folders: usize,
    listed_entries: usize,
    /// The size of `routes` when it was last thinned.
    kept_routes: usize,
}

/// The folders at one depth.
#[derive(Default)]
struct Level {
    /// Not yet asked for.
    found: BTreeMap<Route, FileId>,
    asked: usize,
    /// The sizes of the listed folders that the program has not passed, and their sum.
    lead: BTreeMap<Route, usize>,
    lead_entries: usize,
}

impl Walks {
    /// The folder's listing will not come.
    pub(super) fn give_up(&mut self, folder: FileId) {
        self.0.iter_mut().for_each(|walk| _ = walk.stop_awaiting(folder));
    }
}

impl Drive {
    /// A program has opened the folder to list it.
    pub fn note_folder_opened(&mut self, now: Now, folder: NodeId) {
        let Some(folder) = self.nodes.file(folder).filter(|_| self.online) else { return };
        let walks = &mut self.walks.0;
        walks.retain(|walk| !walk.has_ended(now));
        let parent = self.mirror.entry(folder).map(|entry| entry.parent);
        // `find` opens a folder again each time that it comes back up, its top one too.
        let joined = walks.iter().rposition(|walk| {
            parent.is_some_and(|it| walk.has_met(it))
                || (walk.has_met(folder)
                    && walk.depth > 0
                    && now.steady < walk.last_step + MAX_FIRST_STEP)
        });
        let mut walk = match joined.map(|index| walks.remove(index)) {
            Some(walk) => self.step_into(walk, folder),
            None => Walk { routes: [(folder, Route::new())].into(), ..Walk::default() },
        };
        walk.last_step = now.steady;
        if self.walks.0.len() == MAX_WALKS {
            self.walks.0.remove(0);
        }
        self.walks.0.push(walk);
    }

    fn step_into(&mut self, mut walk: Walk, folder: FileId) -> Walk {
        if walk.listed_folders == 0
            && let Some((&top, _)) = walk.routes.first_key_value()
        {
            self.look_inside(&mut walk, top, Route::new());
        }
        if let Some(route) = walk.routes.get(&folder).cloned() {
            // It may have got there first.
            if walk.level(&route).found.remove(&route).is_some() {
                self.look_inside(&mut walk, folder, route.clone());
            }
            let first_listed = self.mirror.listings.get(&folder).and_then(|it| it.first_listed);
            if first_listed > Some(walk.last_step) && self.is_scan(&walk) {
                self.note_scanned(walk.last_step, folder);
            }
            walk.reach(&route);
            self.list_ahead(&mut walk);
        }
        walk
    }

    /// The folder's listing has arrived.
    pub(super) fn continue_walks(&mut self, folder: FileId) {
        let mut walks = std::mem::take(&mut self.walks);
        for walk in &mut walks.0 {
            if let Some(route) = walk.stop_awaiting(folder) {
                self.look_inside(walk, folder, route);
                self.list_ahead(walk);
            }
        }
        self.walks = walks;
    }

    fn is_scan(&self, walk: &Walk) -> bool {
        walk.listed_entries > self.settings.max_view_entries / SCAN_DIVISOR
    }

    fn list_ahead(&mut self, walk: &mut Walk) {
        while let Some((route, folder)) = walk.take_next() {
            let listing = self.mirror.listings.get(&folder);
            if listing.is_some_and(|it| it.complete && it.freshness != Freshness::Stale) {
                self.look_inside(walk, folder, route);
            } else if self.mirror.entries.contains_key(&folder) {
                let is_new = listing.is_none();
                self.ask_for(folder);
                if is_new && self.is_scan(walk) {
                    self.note_scanned(walk.last_step, folder);
                }
                walk.stop_awaiting(folder);
                walk.level(&route).asked += 1;
                walk.asked.insert(folder, route);
            }
        }
    }

    fn look_inside(&self, walk: &mut Walk, folder: FileId, route: Route) {
        let size = 1 + self.mirror.entries.count_in(folder);
        for (entry, rank) in self.mirror.folders_in(folder).zip(0..) {
            walk.add(entry.id, [&route[..], &[rank]].concat());
        }
        walk.listed_folders += 1;
        walk.listed_entries += size;
        let level = walk.level(&route);
        level.lead_entries += size;
        level.lead_entries -= level.lead.insert(route, size).unwrap_or(0);
    }
}

impl Walk {
    fn has_met(&self, folder: FileId) -> bool {
        self.routes.contains_key(&folder)
    }

    fn has_ended(&self, now: Now) -> bool {
        now.steady > self.last_step + if self.depth == 0 { MAX_FIRST_STEP } else { MAX_PAUSE }
    }

    fn level(&mut self, route: &Route) -> &mut Level {
        self.levels.resize_with(self.levels.len().max(route.len() + 1), Level::default);
        &mut self.levels[route.len()]
    }

    fn add(&mut self, folder: FileId, route: Route) {
        self.level(&route).found.insert(route.clone(), folder);
        self.routes.insert(folder, route);
    }

    fn stop_awaiting(&mut self, folder: FileId) -> Option<Route> {
        self.asked.remove(&folder).inspect(|route| self.level(route).asked -= 1)
    }

    /// What lies before `route` is behind the program, whether it went there or not.
    fn reach(&mut self, route: &Route) {
        self.keeps_to_depth &= route.len() <= self.depth;
        self.depth = self.depth.max(route.len());
        for (depth, level) in self.levels.iter_mut().enumerate() {
            while let Some(first) = level.lead.first_entry().filter(|it| it.key() <= route) {
                let size = first.remove();
                level.lead_entries -= size;
                self.passed_entries += size;
                self.keeps_to_depth |= depth > self.depth;
            }
        }
        if self.routes.len() > self.kept_routes + MAX_NEW_ROUTES {
            self.routes.retain(|_, it| *it > *route || route.starts_with(it));
            self.levels.iter_mut().for_each(|level| level.found = level.found.split_off(route));
            self.kept_routes = self.routes.len();
        }
    }

    /// The folder that the program will reach first, of those that there is room for.
    fn take_next(&mut self) -> Option<(Route, FileId)> {
        let lead_entries: usize = self.levels.iter().map(|level| level.lead_entries).sum();
        let in_flight = FIRST_IN_FLIGHT + IN_FLIGHT_PER_ARRIVAL * self.listed_folders;
        if self.asked.len() >= in_flight.min(MAX_IN_FLIGHT) || lead_entries >= MAX_TOTAL_LEAD {
            return None;
        }
        let mean_size = (lead_entries + self.passed_entries) / self.listed_folders.max(1);
        let lead = MAX_LEAD.min(FIRST_LEAD + LEAD_PER_ENTRY * self.passed_entries);
        let depth =
            self.depth + if self.keeps_to_depth { 0 } else { self.depth.saturating_sub(1) / 2 };
        let levels = self.levels.iter_mut().take(depth + 1);
        let with_room = levels.filter(|it| it.lead_entries + it.asked * mean_size < lead);
        let firsts = with_room.filter_map(|level| level.found.first_entry());
        Some(firsts.min_by(|a, b| a.key().cmp(b.key()))?.remove_entry())
    }
}
