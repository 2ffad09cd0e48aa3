//! The saves that only this workstation has, and the paths that people know them by.

use std::collections::BTreeMap;

use rushes_ledger::{Attributes, DrivePath, FileId, Name, Place, SaveKind};

use crate::state::queue::Op;
use crate::{Content, Drive};

pub struct UnsentSave {
    /// Where the drive shows it, or else where it was saved.
    pub path: DrivePath,
    pub content: Content,
    pub attributes: Attributes,
    /// What it is, unless the drive shows it at its path.
    pub note: Option<&'static str>,
    /// The earlier user whose it is, if today's may not read it.
    pub withheld_for: Option<String>,
}

impl Drive {
    /// Those that wait for the hub, those that were refused or damaged, and local work. Oldest first.
    pub fn unsent_saves(&self) -> Vec<UnsentSave> {
        let is_shown = |place: &Place, version| {
            self.shown_at(&place.spot()).is_some_and(|it| it.version() == Some(version))
        };
        let fillings = self.queue.ops.values().filter_map(|op| op.filling());
        let shown = fillings.filter(|(place, version, _)| is_shown(place, *version));
        let shown = BTreeMap::from_iter(shown.map(|(place, version, _)| (version, place)));
        let describe = |op: &Op| {
            let (put, place) = (op.put()?, shown.get(&op.id).copied());
            let note = match op.is_kind(SaveKind::Unfinished) {
                true => Some("unfinished save"),
                false => place.is_none().then_some("earlier save"),
            };
            let at = place.unwrap_or(&put.at);
            Some(UnsentSave {
                path: self.queued_path(at),
                withheld_for: self.withheld.get(&self.project_of_save(op, at.folder)).cloned(),
                content: put.filling.content.clone(),
                attributes: put.filling.attributes.clone(),
                note,
            })
        };
        let ops = self
            .queue
            .ops
            .values()
            .filter(|op| !op.is_local() || self.is_kept_here(op) || self.is_local_work(op));
        ops.filter_map(|op| describe(op)).collect()
    }

    /// The saves that were refused or damaged, and that their author has not yet dealt with.
    pub fn saves_kept_here(&self) -> Vec<DrivePath> {
        let local = self.queue.index.local.turns().map(|turn| &self.queue.ops[&turn]);
        let kept = local.filter(|op| self.is_kept_here(op)).filter_map(|op| op.put());
        kept.map(|put| self.queued_path(&put.at)).collect()
    }

    /// How many files stay here for their names, and may hold somebody's work, as a swap file may.
    pub fn count_local_work(&self) -> usize {
        self.queue.index.local.turns().filter(|it| self.is_local_work(&self.queue.ops[it])).count()
    }

    /// Every file that stays here for its name, caches too. A card's hash list may name one.
    pub fn files_never_sent(&self) -> Vec<DrivePath> {
        let local = self.queue.index.local.turns().filter_map(|turn| self.queue.ops[&turn].put());
        let named = local.filter(|put| self.has_stayed_for(&put.at.name));
        named.map(|put| self.queued_path(&put.at)).collect()
    }

    fn is_local_work(&self, op: &Op) -> bool {
        let name = op.put().filter(|_| op.is_local()).map(|put| &put.at.name);
        name.is_some_and(|it| self.has_stayed_for(it) && !self.is_cache(it))
    }

    /// Whether a local file is so for its name, and not as a save that was refused or damaged.
    fn has_stayed_for(&self, name: &Name) -> bool {
        self.settings.is_local(name) || (self.settings.was_local(name) && !Self::is_kept_name(name))
    }

    /// Whether a local file holds nobody's work.
    pub(crate) fn is_cache(&self, name: &Name) -> bool {
        self.has_stayed_for(name) && self.settings.is_cache(name)
    }

    fn is_kept_here(&self, op: &Op) -> bool {
        let is_work = |at: &Place| !self.has_stayed_for(&at.name) && !self.is_journal(at);
        op.is_local() && op.put().is_some_and(|put| is_work(&put.at))
    }

    /// As [`Self::path_to`], also in a folder that has since gone or left this user's sight. Two
    /// places never get one path for want of their folders' names.
    pub(crate) fn queued_path(&self, place: &Place) -> DrivePath {
        let (lineage, mut path) = (self.lineage(place.folder), self.path_to(place));
        let Some(&top) = lineage.last().filter(|top| **top != FileId::ROOT) else { return path };
        let mut here = self.queue.index.names.all(&place.spot());
        if let Some(way) = here.find_map(|turn| self.queue.ops[&turn].recovers.as_ref()) {
            return way.path_beside(&place.name);
        }
        for (height, folder) in lineage.iter().enumerate() {
            let is_in_it = |op: &&Op| op.put().is_some_and(|put| put.at.folder == *folder);
            let ops = self.queue.index.within.all(folder).map(|turn| &*self.queue.ops[&turn]);
            if let Some(above) = ops.filter(is_in_it).find_map(|op| op.folder_path.as_ref()) {
                let below = &path.0[path.0.len().saturating_sub(height + 1)..];
                return DrivePath([&above.0, below].concat());
            }
        }
        let unknown = format!("unknown folder {:032x}", u128::from_be_bytes(top.0));
        path.0.insert(0, Name::new(unknown).expect("a valid name"));
        path
    }
}
