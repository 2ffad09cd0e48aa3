//! Keeps the view a tree in which every queued save can be reached, whatever the hub says of folders.
//!
//! A folder that goes out of sight while work here is in it, or whose move would close a loop with
//! another, keeps the place that it had until that is over. The hub is asked where it has gone, and the
//! way there is listed. If it is deleted, hidden or in a loop, it stays, and gives its name up to any newcomer.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;

use rushes_ledger::{FileId, OpId, Place, Purpose};
use rushes_programs::Shown;

use crate::state::kept_places::KeptPlace;
use crate::{Content, Drive, Saved, Task};

/// How far the search has come for a folder on the way to a kept one.
pub(super) enum Way {
    Asked,
    Unanswered,
    /// That folder is being listed.
    In(FileId),
    Ends,
}

impl Drive {
    pub(crate) fn shown_kept(&self, folder: FileId) -> Option<Shown> {
        let kept @ KeptPlace { attributes, changed_ns, .. } = self.mirror.kept.all.get(&folder)?;
        Some(Shown {
            node: self.nodes.node(folder),
            file: folder,
            place: kept.shown_place(),
            saved: Some(Saved { version: OpId::NONE, content: Content::Folder }),
            attributes: attributes.clone(),
            purpose: Purpose::Edit,
            changed_ns: *changed_ns,
            is_local: false,
        })
    }

    /// `before` are the folders that a change may have moved, as they showed. That was a tree.
    pub(crate) fn keep_in_sight(&mut self, mut before: Vec<Shown>) {
        before.retain(|it| {
            self.queue.index.placements.last(&it.file).is_none()
                && self.nodes.merged_into(it.file) == it.file
                && !self.mirror.kept.all.contains_key(&it.file)
                && self.place_of(it.file).as_ref() != Some(&it.place)
        });
        while let Some(at) = before.iter().position(|it| self.would_hide_work(it.file)) {
            let Shown { file, place, attributes, changed_ns, .. } = before.swap_remove(at);
            let kept =
                KeptPlace { place, attributes, changed_ns, spare_name: None, is_gone: false };
            self.mirror.kept.insert(file, kept);
        }
    }

    /// A kept folder that can show where the hub has it, with the names that this alters.
    pub(crate) fn needlessly_kept(&self) -> Option<(FileId, Vec<Place>)> {
        let mut all = self.mirror.kept.all.iter();
        let (&folder, kept) = all.find(|(folder, _)| !self.would_hide_work(**folder))?;
        let on_the_hub = self.mirror.entry(folder).map(|entry| entry.place());
        Some((folder, on_the_hub.into_iter().chain([kept.shown_place()]).collect()))
    }

    /// A kept folder that hides what the hub has at its name, as it should be kept from now on.
    pub(crate) fn kept_in_the_way(&self) -> Option<(FileId, KeptPlace)> {
        let shows_elsewhere = |it: &FileId| {
            self.mirror.kept.all.contains_key(it) || self.queue.index.placements.last(it).is_some()
        };
        let (&folder, kept) = self.mirror.kept.all.iter().find(|(folder, kept)| {
            kept.spare_name.is_none()
                && self.queue.index.placements.last(folder).is_none()
                && self.mirror.at(&kept.place.spot()).is_some_and(|it| !shows_elsewhere(&it))
        })?;
        let note = format!("unsent, {}", &blake3::hash(&folder.0).to_hex()[..6]);
        Some((
            folder,
            KeptPlace { spare_name: Some(kept.place.name.with_note(&note)), ..kept.clone() },
        ))
    }

    /// The highest folder that is known on the hub's way down to `folder`, unless that is the root.
    fn end_of_way_to(&self, folder: FileId) -> Option<FileId> {
        let way = self.mirror.entry(folder).map(|it| self.lineage(it.parent));
        let top = way.and_then(|it| it.last().copied()).unwrap_or(folder);
        (top != FileId::ROOT && self.mirror.entry(top).is_none()).then_some(top)
    }

    /// Asks for the next step of the way to each kept folder.
    pub(crate) fn seek_kept_folders(&mut self) {
        let kept = self.mirror.kept.all.keys().filter(|_| self.online);
        let tops = BTreeSet::from_iter(kept.filter_map(|it| self.end_of_way_to(*it)));
        let listings = &mut self.listings;
        let mut ways = std::mem::take(&mut listings.ways);
        ways.retain(|top, step| {
            tops.contains(top) && !matches!(step, Way::In(folder) if !listings.is_awaited(*folder))
        });
        for top in tops {
            if let Entry::Vacant(step) = ways.entry(top) {
                step.insert(Way::Asked);
                self.tasks.push_back(Task::Locate(top));
            }
        }
        self.listings.ways = ways;
    }

    /// The hub has said which folder `top` is in, if any that this user may see.
    pub(super) fn follow_way(&mut self, top: FileId, folder: Option<FileId>) {
        let Some(step) = self.listings.ways.get_mut(&top) else { return };
        *step = folder.map_or(Way::Ends, Way::In);
        if let Some(folder) = folder {
            return self.ask_for(folder);
        }
        let kept = self.mirror.kept.all.keys().copied();
        for folder in Vec::from_iter(kept.filter(|it| self.end_of_way_to(*it) == Some(top))) {
            self.mirror.kept.all.edit(&folder).into_iter().for_each(|it| it.is_gone = true);
        }
    }

    /// Whether `folder` is under one that may be in any project, and the hub cannot be asked which.
    pub(crate) fn is_astray(&self, folder: FileId) -> bool {
        let is_astray = |id: FileId| {
            let kept = self.mirror.kept.all.get(&id).filter(|it| !it.is_gone);
            kept.and_then(|_| self.end_of_way_to(id)).is_some_and(|top| {
                !self.online || matches!(self.listings.ways.get(&top), Some(Way::Unanswered))
            })
        };
        !self.mirror.kept.all.is_empty() && self.lineage(folder).into_iter().any(is_astray)
    }

    /// If it showed as the hub has it.
    fn would_hide_work(&self, folder: FileId) -> bool {
        match self.mirror.entry(folder) {
            Some(entry) => {
                let way = self.lineage(entry.parent);
                way.contains(&folder)
                    || (way.last() != Some(&FileId::ROOT) && self.has_work_in(folder))
            }
            None => self.has_work_in(folder),
        }
    }

    /// Whether a change that is bound for the hub is queued, or being written, anywhere below.
    pub(super) fn has_work_in(&self, folder: FileId) -> bool {
        let mut drafts = self.drafts.all.values().filter(|it| !it.is_local && !it.is_detached());
        self.queue.index.under.last(&folder).is_some()
            || drafts.any(|draft| self.lineage(draft.place.folder).contains(&folder))
    }
}
