//! Where changes are noticed: around each step that alters names, and at a folder's first listing.

use std::collections::BTreeSet;

use rushes_ledger::{Entry, FileId, Name, Place};

use super::{Change, Comparison, ShownChange, Watching, What, compare};
use crate::{Drive, Invalidation, NodeId, Stat, Task};

/// Some names as they were before a step.
#[derive(Default)]
pub(crate) struct Before {
    shown: Vec<(Place, Option<Stat>)>,
}

impl Drive {
    pub(crate) fn look_before(&mut self, places: &[Place]) -> Before {
        let mut before = Before::default();
        // Each takes its last turn, so that a marker is told after the saves that it follows.
        let mut met = BTreeSet::new();
        let places = places.iter().rev().filter(|it| met.insert((it.folder, &it.name)));
        for place in Vec::from_iter(places).into_iter().rev() {
            if self.watching.folders.is_some() {
                before.shown.push((place.clone(), self.shown_exactly_at(place)));
            }
            self.hold_for_trees(place);
        }
        before
    }

    pub(crate) fn tell_changes_since(&mut self, before: Before) {
        let shown = before.shown.into_iter().map(|(place, before)| {
            let after = self.shown_exactly_at(&place);
            ((self.nodes.node(place.folder), place.name), before, after)
        });
        let shown: Vec<Comparison<(NodeId, Name), _>> = shown.collect();
        self.tell_programs(compare(shown));
        self.tell_trees_if_due();
    }

    fn shown_exactly_at(&self, place: &Place) -> Option<Stat> {
        self.stat_at(&place.spot()).filter(|it| it.name == place.name)
    }

    pub(super) fn note_untold(&mut self, changes: &[ShownChange]) {
        let Watching { nodes, untold, .. } = &mut self.watching;
        for change in changes {
            let mut about =
                change.places().map(|it| it.0).chain(change.former).chain([change.file.node]);
            about.any(|it| nodes.contains(&it)).then(|| untold.add(change));
        }
    }

    fn tell_programs(&mut self, changes: Vec<ShownChange>) {
        self.note_untold(&changes);
        let changes = changes.into_iter().map(|it| Invalidation::Changed(it.into()));
        self.tasks.extend(changes.map(Task::Invalidate));
    }

    /// The folder has been listed whole.
    pub(crate) fn tell_of_listing(&mut self, folder: FileId) {
        if let Some(since_ns) = self.watching.owed_to_programs.remove(&folder) {
            self.tell_programs(self.shown_by_listing(folder, since_ns));
        }
        self.tell_trees_of_listing(folder);
    }

    /// A folder that was made here has become this one, whose names were hidden, or under another node.
    pub(crate) fn tell_of_merge(&mut self, folder: FileId) {
        if self.watching.nodes.contains(&self.nodes.node(folder)) {
            self.watching.folders.iter_mut().for_each(|it| _ = it.insert(folder));
            let mut entries = Vec::from_iter(self.mirror.entries_in(folder));
            entries.retain(|it| self.queue.last_at(&it.place().spot()).is_none());
            entries.sort_by_key(|it| (it.committed, it.made_by));
            self.tell_programs(self.as_created(entries));
        }
    }

    pub(super) fn shown_by_listing(&self, folder: FileId, since_ns: i64) -> Vec<ShownChange> {
        self.as_created(self.brought_by_listing(folder, since_ns))
    }

    fn as_created(&self, entries: Vec<&Entry>) -> Vec<ShownChange> {
        let shown = entries.into_iter().filter_map(|it| self.shown_exactly_at(&it.place()));
        let created = |file: Stat| {
            let at = (file.parent, file.name.clone());
            Change { what: What::Created, at, file, former: None }
        };
        shown.map(created).collect()
    }

    /// The entries committed since then that have never been news, oldest first.
    fn brought_by_listing(&self, folder: FileId, since_ns: i64) -> Vec<&Entry> {
        let all = self.mirror.entries_in(folder).filter_map(|it| self.mirror.entries.get(&it.id));
        let untold = all.filter(|it| it.is_as_first_listed() && it.changed_ns >= since_ns);
        let mut entries = Vec::from_iter(untold.map(|it| &it.entry));
        entries.sort_by_key(|it| (it.committed, it.made_by));
        entries
    }
}
