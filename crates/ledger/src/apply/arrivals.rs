//! What a change of place means for retention, purges and snapshots.

use super::Step;
use crate::rows::{Rows, RowsMut};
use crate::sparing::seventh::{Parting, last_parting};
use crate::tenure::recent_arrival;
use crate::tree::Stored;
use crate::{Audience, FileId, News, Snapshot, TablesMut, keys};

impl<T: TablesMut> Step<'_, T> {
    /// `old` is about to be moved, deleted or restored.
    pub(super) fn note_change_of_place(&mut self, old: &Stored, new: &Stored) {
        let (old, new) = (&old.entry, &new.entry);
        if old.parent == new.parent && new.parent != FileId::ROOT {
            return;
        }
        let mut projects = vec![self.project(old), self.project(new)];
        projects.dedup();
        let (has_crossed, above) = (projects.len() > 1, self.lineage(old.parent));
        let carried = || recent_arrival(self.tables, &above, old.id, self.now());
        if let Some(arrived) = has_crossed.then(|| self.now()).or_else(carried) {
            self.tables.put_row(&keys::arrival(new.id), &arrived);
        }
        if let Some(carried) = last_parting(self.tables, &above, old.id) {
            carried.record(self.tables, new.id);
        }
        if has_crossed && projects[0] != old.id && self.rules < crate::Rules::Eighth {
            for parted in [new.id, projects[0]] {
                Parting { time: self.now() }.record(self.tables, parted);
            }
        }
        if new.is_folder()
            && (has_crossed || new.parent == FileId::ROOT)
            && self.tables.first::<Snapshot>(keys::SNAPSHOTS).is_some()
        {
            for project in projects {
                self.announce(Audience::Project(project), News::Snapshots);
            }
        }
    }
}
