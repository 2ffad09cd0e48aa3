//! Saves that the hub refused outright. Each is kept nowhere else, so it must stay within reach.

use rushes_ledger::{FileId, Place};

use crate::state::queue::{Action, Turn};
use crate::{Drive, Now};

impl Drive {
    /// They are the files that stay here without a name that says so.
    pub(super) fn refused_saves(&self) -> impl Iterator<Item = (Turn, &Place)> {
        let local = self.queue.index.local.turns();
        let places = local.filter_map(|turn| Some((turn, &self.queue.ops[&turn].save()?.place)));
        places.filter(|(_, place)| !self.settings.is_local(&place.name))
    }

    /// Moves those that no path leads to any more into the root, which nobody can delete.
    pub(super) fn rescue_refused_saves(&mut self, now: Now) {
        let is_cut_off = |place: &Place| self.lineage(place.folder).last() != Some(&FileId::ROOT);
        let stranded = self.refused_saves().filter(|(_, place)| is_cut_off(place));
        let stranded: Vec<_> = stranded.map(|(turn, place)| (turn, place.name.clone())).collect();
        for (turn, name) in stranded {
            let place = Place { folder: FileId::ROOT, name };
            self.observing(now.wall_ns, vec![place.clone()], |drive| {
                drive.queue.rewrite(turn, |op| {
                    if let Action::Save(save) = &mut op.action {
                        save.place = place.clone();
                    }
                });
            });
            let text = "is now at the top of the drive, as its folder has gone. It is still on \
                        this workstation only";
            self.tell(now, self.path_to(&place), text);
        }
    }
}
