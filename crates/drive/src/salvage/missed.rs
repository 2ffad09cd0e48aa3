//! When a name whose change was lost begins to hold markers back, and when that ends.

use rushes_ledger::{DrivePath, FileId, Name, Purpose, Update};
use rushes_programs::spot_of;

use super::blockless::SEARCH_TIME;
use super::remembered::{Deed, Remembered, Way};
use crate::state::queue::LostName;
use crate::{Drive, Now, Stop};

impl Drive {
    /// `copy` is where what was saved there comes back.
    pub(super) fn miss_name(&mut self, now: Now, mut way: Way, copy: Option<Name>) {
        way.0.iter_mut().for_each(|it| it.folder = self.nodes.merged_into(it.folder));
        let Some(at) = way.0.last() else { return };
        let (settings, name) = (&self.settings, &at.name);
        if !(settings.is_lock(name) || settings.is_temporary(name) || settings.is_marker(name)) {
            self.queue.lost.names.insert(at.spot(), LostName { way, copy, since: now.wall() });
        }
    }

    /// The names that files were renamed to, and had not left again.
    pub(super) fn miss_renamed(&mut self, now: Now, changes: &[Remembered]) {
        let mut filled = std::collections::BTreeMap::new();
        for Remembered { way, deed, .. } in changes {
            match deed {
                Deed::Rename { from } => {
                    filled.remove(from);
                    let names = way.0.last().zip(from.0.last());
                    if !names.is_some_and(|(to, from)| to.name.is_backup_of(from)) {
                        filled.insert(way.path(), way.clone());
                    }
                    [from, &way.path()].into_iter().for_each(|it| self.guard_return(it));
                }
                Deed::Deletion => {
                    filled.remove(&way.path());
                    let is_passing =
                        |it| self.settings.is_lock(it) || self.settings.is_temporary(it);
                    if !way.0.last().is_some_and(|at| is_passing(&at.name)) {
                        self.guard_return(&way.path());
                    }
                }
                _ => {}
            }
        }
        filled.into_values().for_each(|way| self.miss_name(now, way, None));
    }

    /// A save that came by a rename had taken a file from each of two names.
    pub(super) fn guard_renamed_over(&mut self, saves: &[Remembered]) {
        for (from, way) in saves.iter().filter_map(|it| Some((it.from.as_ref()?, &it.way))) {
            [from, &way.path()].into_iter().for_each(|it| self.guard_return(it));
        }
    }

    /// Whoever made a lost save knew the version before it. So they can put the recovered file in
    /// its place, unless a colleague has saved there since.
    pub(super) fn turn_bases_back(&mut self, saves: &[Remembered]) {
        for Remembered { id, way, base, .. } in saves.iter().rev() {
            if let Some((at, base)) = way.0.last().zip(*base) {
                let spot = spot_of(self.nodes.merged_into(at.folder), &at.name);
                self.judge_mut().note_save_lost(&spot, *id, base);
            }
        }
    }

    /// The file that was taken from `path` is coming back.
    fn guard_return(&mut self, path: &DrivePath) {
        let Some((name, above)) = path.0.split_last() else { return };
        let child = |folder, name| Some(self.shown_at(&spot_of(folder, name))?.file);
        if let Some(folder) = above.iter().try_fold(FileId::ROOT, child) {
            self.judge_mut().note_move_lost(&spot_of(folder, name));
        }
    }

    /// Call it before the view takes in the feed's `updates`.
    pub(crate) fn note_refilled_names(&mut self, updates: &[Update]) {
        if self.queue.lost.names.is_empty() {
            return;
        }
        for update in updates {
            if let Update::Present(new) = update
                && new.purpose != Purpose::Placeholder
                && (self.mirror.entry(new.id))
                    .is_none_or(|old| (old.made_by, old.place()) != (new.made_by, new.place()))
            {
                self.queue.forget_lost(&new.place().spot());
            }
        }
    }

    /// Forgets those whose recovered copy a person has moved or deleted, and those of long ago.
    pub(crate) fn review_lost_names(&mut self, now: Now) {
        self.queue.lost.is_unknown = self.salvage.past().is_in_doubt;
        if !std::mem::take(&mut self.queue.lost.is_in_the_way) || self.queue.lost.is_unknown {
            return;
        }
        for spot in Vec::from_iter(self.queue.lost.names.keys().cloned()) {
            let LostName { copy, since, .. } = &self.queue.lost.names[&spot];
            let is_old = now.wall().since(*since) > SEARCH_TIME;
            let copy = copy.as_ref().map(|it| spot_of(spot.folder, it));
            let is_fresh = !matches!(self.visit(now, spot.folder), Err(Stop::Need(_)));
            if is_old || (is_fresh && copy.is_some_and(|it| self.shown_at(&it).is_none())) {
                self.queue.forget_lost(&spot);
            }
        }
    }
}
