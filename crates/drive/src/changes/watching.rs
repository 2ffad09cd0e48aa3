//! Keeps watched folders listed and followed, though no program uses them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_ledger::limits::bound;
use rushes_ledger::{DrivePath, FileId, Name};

use super::ShownChange;
use super::trees::Trees;
use super::untold::UntoldChanges;
use crate::state::mirror::Freshness;
use crate::{Drive, Need, NodeId, Now, Stop};

/// Few, so that a program's own listing does not wait behind them.
const MAX_ASKED_AT_ONCE: usize = 32;
/// A step holds the drive's lock.
const STEP_FOLDERS: usize = 128;

#[derive(Default)]
pub(crate) struct Watching {
    /// Those that programs watch. `None` until a mount has said.
    pub(super) folders: Option<BTreeSet<FileId>>,
    /// The very files and folders that they watch.
    pub(super) nodes: BTreeSet<NodeId>,
    pub untold: UntoldChanges,
    pub(super) trees: Trees,
    /// Folders whose first listings are news: to programs, from when their watches may have begun.
    pub(super) owed_to_programs: BTreeMap<FileId, i64>,
    /// They may not be followed.
    pub(super) unchecked: BTreeSet<FileId>,
    /// Each with the folder whose listing it waits for.
    waiting: Vec<(FileId, FileId)>,
}

impl Drive {
    /// All the files and folders that programs watch, each with the earliest time at which its watch
    /// may have begun. Returns what first listings have brought since then, and so was never told.
    /// From the first call on, every change is reported, as a watch may be newer than the last call.
    pub fn set_watched(&mut self, now: Now, all: &BTreeMap<NodeId, i64>) -> Vec<ShownChange> {
        let (mut folders, mut untold) = (BTreeSet::new(), Vec::new());
        let known = self.watching.folders.take().unwrap_or_default();
        for (node, since_ns) in all {
            let folder = self.nodes.file(*node).filter(|it| self.is_folder(*it));
            let Some(folder) = folder.or_else(|| Some(self.shown_as(*node)?.place.folder)) else {
                continue;
            };
            if !folders.insert(folder) || known.contains(&folder) {
                continue;
            }
            self.watching.unchecked.insert(folder);
            let Some(listing) = self.mirror.listings.get(&folder).filter(|it| it.complete) else {
                self.watching.owed_to_programs.insert(folder, *since_ns);
                continue;
            };
            let age = Duration::from_nanos(now.wall_ns.saturating_sub(*since_ns).max(0) as u64);
            if listing.first_listed.is_some_and(|it| it + age >= now.steady) {
                untold.extend(self.shown_by_listing(folder, *since_ns));
            }
        }
        self.watching.owed_to_programs.retain(|it, _| folders.contains(it));
        self.watching.folders = Some(folders);
        self.watching.nodes = all.keys().copied().collect();
        self.note_untold(&untold);
        untold
    }

    /// Whether some watched folders have yet to be listed.
    pub fn is_listing_watched(&self) -> bool {
        !self.watching.unchecked.is_empty() || !self.watching.waiting.is_empty()
    }

    pub fn listed_folders(&self) -> usize {
        self.mirror.listings.len()
    }

    /// Whether every change in the folder is heard of.
    pub fn is_followed(&self, folder: NodeId) -> bool {
        let listing = self.nodes.file(folder).and_then(|it| self.mirror.listings.get(&it));
        listing.is_some_and(|it| it.complete && it.freshness != Freshness::Stale)
    }

    /// `None` if it is deleted, or out of sight.
    pub fn path_of_folder(&self, folder: NodeId) -> Option<DrivePath> {
        let folder = self.nodes.file(folder)?;
        (self.lineage(folder).last() == Some(&FileId::ROOT)).then(|| self.path_of(folder))
    }

    /// Those above the folder, nearest first, each with the way down from it.
    pub fn ways_to_folder(&self, folder: NodeId) -> Vec<(NodeId, Vec<Name>)> {
        let Some((folder, path)) = self.nodes.file(folder).zip(self.path_of_folder(folder)) else {
            return Vec::new();
        };
        let above = self.lineage(folder).into_iter().skip(1).zip((0..path.0.len()).rev());
        above.map(|(it, depth)| (self.nodes.node(it), path.0[depth..].to_vec())).collect()
    }

    pub(crate) fn is_watched(&self, folder: FileId) -> bool {
        self.watching.folders.as_ref().is_some_and(|it| it.contains(&folder))
            || self.is_in_trees(folder)
    }

    /// The feed may have stopped telling of the folder.
    pub(crate) fn check_watch(&mut self, folder: FileId) {
        if self.is_watched(folder) {
            self.watching.unchecked.insert(folder);
        }
    }

    pub(crate) fn check_all_watches(&mut self) {
        self.watching.unchecked.extend(self.watching.folders.iter().flatten());
        self.check_watch(FileId::ROOT);
    }

    pub(crate) fn can_continue_watching(&self) -> bool {
        let Watching { unchecked, waiting, .. } = &self.watching;
        (self.online && !unchecked.is_empty() && waiting.len() < bound(MAX_ASKED_AT_ONCE))
            || waiting.iter().any(|(_, awaited)| !self.listings.is_asked(*awaited))
    }

    pub(crate) fn continue_watching(&mut self, now: Now) {
        let Watching { unchecked, waiting, .. } = &mut self.watching;
        let answered = waiting.extract_if(.., |(_, awaited)| !self.listings.is_asked(*awaited));
        unchecked.extend(answered.map(|(folder, _)| folder));
        for _ in 0..bound(STEP_FOLDERS) {
            if !self.online || self.watching.waiting.len() >= bound(MAX_ASKED_AT_ONCE) {
                break;
            }
            let Some(folder) = self.watching.unchecked.pop_first() else { break };
            if !self.is_folder(folder) || !self.is_watched(folder) {
                self.owe_trees_nothing(folder);
            } else if let Err(Stop::Need(Need::Listing(awaited))) = self.visit(now, folder) {
                self.watching.waiting.push((folder, awaited));
            } else if self.is_in_trees(folder) {
                self.watching.unchecked.extend(self.mirror.folders_in(folder).map(|it| it.id));
            }
        }
    }
}
