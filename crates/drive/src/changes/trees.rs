//! What `rushes changes` prints. Replaying its lines gives the hub's tree.
//!
//! The mirror takes only the end of each batch, and replies overtake the feed. So the lines are made on
//! a tree of their own, which the feed's operations change one by one. Whatever else the mirror has
//! learnt is told as a sum, once the feed has caught up.

use std::collections::{BTreeMap, BTreeSet};

use rushes_ledger::limits::bound;
use rushes_ledger::{DrivePath, Entry, FileId, Place, Update};

use super::told::{At, Told, at_of};
use super::{Change, CommittedChange, Comparison, What, compare, is_within};
use crate::state::mirror::Freshness;
use crate::{Drive, Task};

/// Past this, replies are told without waiting for the feed.
const MAX_HELD_NAMES: usize = 16_384;

#[derive(Default)]
pub(super) struct Trees {
    /// One for each `rushes changes`.
    tops: Vec<DrivePath>,
    told: Told,
    /// Folders that have arrived, and of whose entries nothing has been told. As [`Line::brought_from`].
    owed: BTreeMap<FileId, Option<DrivePath>>,
    /// Those of them that have been listed.
    listed: BTreeSet<FileId>,
    /// The log index of a reply that is ahead of the feed.
    awaited: Option<u64>,
    /// How far the feed has come.
    heard: u64,
    /// Up to this log index, a sum may have been told already.
    summed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    pub change: CommittedChange,
    /// It is only told as created, for having come along with a folder from this path.
    brought_from: Option<DrivePath>,
}

impl Line {
    pub fn is_for(&self, top: &DrivePath) -> bool {
        self.change.bears_on(top) && self.brought_from.as_ref().is_none_or(|it| !is_within(it, top))
    }
}

impl Drive {
    /// Has every commit under `top` reported as [`Task::Changed`].
    pub fn watch_tree(&mut self, top: DrivePath) {
        self.tell_trees_of_all();
        self.watching.trees.tops.push(top);
        self.watching.unchecked.insert(FileId::ROOT);
    }

    pub fn unwatch_tree(&mut self, top: &DrivePath) {
        let trees = &mut self.watching.trees;
        trees.tops.iter().position(|it| it == top).map(|it| trees.tops.swap_remove(it));
        if trees.tops.is_empty() {
            *trees = Trees::default();
        }
    }

    /// Whether it is in a watched tree or on the way to one.
    pub(super) fn is_in_trees(&self, folder: FileId) -> bool {
        self.way_in_trees(folder).is_some()
    }

    /// Whether some `rushes changes` prints what happens to it.
    pub(crate) fn is_told_to_trees(&self, entry: &Entry) -> bool {
        let tops = &self.watching.trees.tops;
        self.way_in_trees(entry.parent).is_some_and(|(_, mut path)| {
            path.0.push(entry.name.clone());
            tops.iter().any(|top| is_within(&path, top))
        })
    }

    fn way_in_trees(&self, folder: FileId) -> Option<(Vec<FileId>, DrivePath)> {
        let Trees { tops, told, .. } =
            Some(&self.watching.trees).filter(|it| !it.tops.is_empty())?;
        let (folders, names) = told.way_to(&self.mirror, folder)?.into_iter().unzip();
        let path = DrivePath(names);
        let is_near = tops.iter().any(|top| is_within(&path, top) || is_within(top, &path));
        is_near.then_some((folders, path))
    }

    /// `None` if no listener has been told what is there.
    fn told_path(&self, (folder, name): &At) -> Option<DrivePath> {
        let (above, mut path) = self.way_in_trees(*folder)?;
        path.0.push(name.clone());
        let is_owed = |it| self.watching.trees.owed.contains_key(it);
        (!above.iter().chain([folder]).any(is_owed)).then_some(path)
    }

    /// The mirror is about to change there.
    pub(super) fn hold_for_trees(&mut self, Place { folder, name }: &Place) {
        if !self.watching.trees.tops.is_empty() {
            self.watching.trees.told.hold(&self.mirror, (*folder, name.clone()));
        }
    }

    /// The mirror is about to take what the feed has yet to tell, or has just told, at this log index.
    pub(crate) fn await_turns(&mut self, index: u64) {
        let Trees { awaited, heard, .. } = &mut self.watching.trees;
        *awaited = (*awaited).max(Some(index).filter(|it| it > heard));
    }

    /// Tells the operations of one position of the feed, each with what it changed. Call it before the
    /// mirror takes them, and [`Self::end_turns`] afterwards.
    pub(crate) fn tell_turns<'a>(
        &mut self,
        index: u64,
        turns: impl Iterator<Item = &'a Vec<Update>>,
    ) {
        self.await_turns(index);
        if self.watching.trees.tops.is_empty() || index <= self.watching.trees.summed {
            return;
        }
        for updates in turns {
            let mut listings = updates.iter().map(|it| self.mirror.listings.get(&it.folder()));
            if listings.all(|it| it.is_some_and(|it| it.complete && it.listed_at < index)) {
                self.tell_trees(self.names_changed_by(updates));
            }
        }
    }

    pub(crate) fn end_turns(&mut self, index: u64) {
        self.watching.trees.heard = index;
        self.watching.trees.awaited.take_if(|it| *it <= index);
        self.watching.trees.told.forget_agreements(&self.mirror);
        self.tell_trees_if_due();
    }

    fn names_changed_by(&self, updates: &[Update]) -> Vec<Comparison<At, Entry>> {
        let (told, mirror) = (&self.watching.trees.told, &self.mirror);
        let mut after = BTreeMap::new();
        for (order, update) in updates.iter().enumerate() {
            if let Some(left) = told.place_of(mirror, update.file())
                && !matches!(update, Update::Absent { folder, .. } if *folder != left.0)
            {
                after.entry(left).or_insert((order, None));
            }
            if let Update::Present(entry) = update {
                after.insert(at_of(entry), (order, Some(&**entry).filter(|it| it.has_version())));
            }
        }
        let mut after = Vec::from_iter(after);
        after.sort_by_key(|(_, (order, _))| *order);
        let with_before = |(at, (_, new)): (At, (_, Option<&Entry>))| {
            (at.clone(), told.at(mirror, &at).cloned(), new.cloned())
        };
        after.into_iter().map(with_before).collect()
    }

    pub(super) fn tell_trees_if_due(&mut self) {
        let Trees { told, awaited, .. } = &self.watching.trees;
        if awaited.is_none() || told.held_names() == 0 {
            self.tell_sum();
        } else if told.held_names() > bound(MAX_HELD_NAMES) {
            self.tell_trees_of_all();
        }
    }

    /// Without waiting for the feed, which may never tell of it.
    pub(crate) fn tell_trees_of_all(&mut self) {
        let trees = &mut self.watching.trees;
        (trees.awaited, trees.summed) = (None, self.standing.position.index);
        trees.heard = trees.heard.min(trees.summed);
        self.tell_sum();
    }

    fn tell_sum(&mut self) {
        self.tell_trees(self.watching.trees.told.differences(&self.mirror));
        self.watching.trees.told = Told::default();
        while let Some(folder) = self.watching.trees.listed.pop_first() {
            if let Some(brought_from) = self.watching.trees.owed.remove(&folder) {
                self.tell_contents(folder, brought_from);
            }
        }
    }

    /// Each change has the paths that those before it have left.
    fn tell_trees(&mut self, names: Vec<Comparison<At, Entry>>) {
        let ends = Vec::from_iter(names.iter().map(|(at, _, after)| (at.clone(), after.clone())));
        for change in compare(names) {
            let from = change.source().and_then(|it| self.told_path(it));
            change.source().inspect(|it| self.watching.trees.told.set((*it).clone(), None));
            let to = self.told_path(&change.at);
            let Change { what, at, file, former } = change;
            self.watching.trees.told.set(at, (what != What::Deleted).then(|| file.clone()));
            let (what, at, former) = match (what, from, to) {
                (_, None, None) => continue,
                (_, Some(from), None) => (What::Deleted, from, Some(file.id.into())),
                (_, Some(from), Some(to)) => (What::RenamedFrom(from), to, former),
                (What::Deleted, _, Some(to)) => (What::Deleted, to, former),
                (What::Attributes, _, Some(to)) => (What::Attributes, to, former),
                (.., Some(to)) if former.is_some() => (What::Saved, to, former),
                (.., Some(to)) => (What::Created, to, former),
            };
            let change = Change { what, at, file, former };
            let (folder, from) = (change.file.id, change.source().cloned());
            let arrives =
                change.file.is_folder() && (change.what == What::Created || from.is_some());
            if self.tell_line(Line { change, brought_from: None }) && arrives {
                self.watching.unchecked.insert(folder);
                self.tell_contents(folder, from);
            }
        }
        ends.into_iter().for_each(|(at, entry)| self.watching.trees.told.set(at, entry));
    }

    /// Returns whether anybody listens for it.
    fn tell_line(&mut self, line: Line) -> bool {
        let is_wanted = self.watching.trees.tops.iter().any(|top| line.is_for(top));
        self.tasks.extend(is_wanted.then(|| Task::Changed(line.into())));
        is_wanted
    }

    /// Everything under a folder that has arrived, for those who have not known it.
    fn tell_contents(&mut self, top: FileId, brought_from: Option<DrivePath>) {
        let knows_it = |top| brought_from.as_ref().is_some_and(|it| is_within(it, top));
        if self.watching.trees.tops.iter().all(knows_it) {
            return;
        }
        let mut next = self.entries_to_tell(top, &brought_from);
        while let Some(file) = next.pop() {
            let Some(at) = self.told_path(&at_of(&file)) else { continue };
            let folder = file.is_folder().then_some(file.id);
            let change = Change { what: What::Created, at, file, former: None };
            if self.tell_line(Line { change, brought_from: brought_from.clone() })
                && let Some(folder) = folder
            {
                next.extend(self.entries_to_tell(folder, &brought_from));
            }
        }
    }

    /// Newest first. If they are not known yet, they are owed.
    fn entries_to_tell(&mut self, folder: FileId, brought_from: &Option<DrivePath>) -> Vec<Entry> {
        let Trees { told, owed, .. } = &mut self.watching.trees;
        let listing = self.mirror.listings.get(&folder);
        if let Some(earlier) = owed.get_mut(&folder) {
            earlier.take_if(|_| brought_from.is_none());
        } else if listing.is_some_and(|it| it.complete && it.freshness != Freshness::Stale) {
            return told.entries_in(&self.mirror, folder).into_iter().rev().collect();
        } else {
            owed.insert(folder, brought_from.clone());
            self.watching.unchecked.insert(folder);
        }
        Vec::new()
    }

    /// The folder has been listed whole.
    pub(super) fn tell_trees_of_listing(&mut self, folder: FileId) {
        if self.watching.trees.owed.contains_key(&folder) {
            self.watching.trees.listed.insert(folder);
        }
        // The feed says nothing of what a folder had before its listing.
        match self.watching.trees.told.differs_in(&self.mirror, folder) {
            true => self.tell_trees_of_all(),
            false => self.tell_trees_if_due(),
        }
    }

    pub(super) fn owe_trees_nothing(&mut self, folder: FileId) {
        self.watching.trees.owed.remove(&folder);
    }
}
