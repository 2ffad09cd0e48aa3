//! A link can leave its name without the hub's saying so: a program here removes it, or its folder is
//! forgotten. What was known through it must then wait at that name too. `links` passes it on.

use rushes_ledger::{Content, Entry, FileId, Spot};

use crate::Judge;

impl Judge {
    /// Call it before the hub's entry at `spot` is removed or replaced here.
    pub(crate) fn note_if_link_leaves(&mut self, spot: &Spot) {
        if self.file_at(spot).and_then(|it| self.entry(it)).is_some_and(is_link) {
            self.leads_left_at(spot).into_iter().rev().for_each(|it| self.leave_lead(spot, it));
        }
    }

    /// Call it before the folder's entries are dropped.
    pub fn note_forgotten_links(&mut self, folder: FileId) {
        let links = self.entries_in(folder).filter(|it| is_link(it)).map(|it| it.place().spot());
        Vec::from_iter(links).iter().for_each(|it| self.note_if_link_leaves(it));
    }
}

fn is_link(entry: &Entry) -> bool {
    matches!(entry.content, Content::Symlink(_))
}
