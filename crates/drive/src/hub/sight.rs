//! Keeps the view a tree in which every queued save can be reached, whatever the hub says of folders.
//!
//! A folder that goes out of sight while work here is in it, or whose move would close a loop with
//! another, keeps the place that it had until that is over.

use rushes_ledger::{FileId, OpId, Place, Purpose};
use rushes_programs::Shown;

use crate::state::kept_places::KeptPlace;
use crate::{Content, Drive, Saved};

impl Drive {
    pub(crate) fn shown_kept(&self, folder: FileId) -> Option<Shown> {
        let KeptPlace { place, attributes, changed_ns } = self.mirror.kept.all.get(&folder)?;
        Some(Shown {
            node: self.nodes.node(folder),
            file: folder,
            place: place.clone(),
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
                && self.place_of(it.file).as_ref() != Some(&it.place)
        });
        while let Some(at) = before.iter().position(|it| self.would_hide_work(it.file)) {
            let Shown { file, place, attributes, changed_ns, .. } = before.swap_remove(at);
            self.mirror.kept.insert(file, KeptPlace { place, attributes, changed_ns });
        }
    }

    /// A kept folder that can show where the hub has it, with the names that this alters.
    pub(crate) fn needlessly_kept(&self) -> Option<(FileId, Vec<Place>)> {
        let mut all = self.mirror.kept.all.iter();
        let (&folder, kept) = all.find(|(folder, _)| !self.would_hide_work(**folder))?;
        let on_the_hub = self.mirror.entry(folder).map(|entry| entry.place());
        Some((folder, on_the_hub.into_iter().chain([kept.place.clone()]).collect()))
    }

    /// If it showed as the hub has it.
    fn would_hide_work(&self, folder: FileId) -> bool {
        match self.mirror.entry(folder) {
            Some(entry) => self.lineage(entry.parent).contains(&folder),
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
