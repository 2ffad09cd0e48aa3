//! Files that are on this workstation only, in a folder that someone else has deleted.
//!
//! The hub does not know of them, so nothing else keeps them. They move to the root, which nobody
//! can delete. Only caches go with their folder.

use std::collections::BTreeSet;

use rushes_ledger::{FileId, Place};

use crate::state::Slot;
use crate::state::queue::Action;
use crate::{Drive, Now};

impl Drive {
    /// The local files that are no mere caches, saved or only open so far.
    pub(super) fn irreplaceable_files(&self) -> impl Iterator<Item = (FileId, &Place)> {
        let saved = self.queue.index.local.turns().map(|turn| &self.queue.ops[&turn]);
        let saved = saved.filter_map(|op| Some((op.file, &op.save()?.place)));
        let open = self.drafts.introduced.values().filter(|file| self.is_local_file(**file));
        let open = open.filter_map(|file| Some((*file, &self.drafts.introducing(*file)?.place)));
        saved.chain(open).filter(|(_, place)| !self.settings.is_cache(&place.name))
    }

    /// A folder that no path leads to may only have moved out of sight. Listing it tells.
    pub(super) fn ask_for_cut_off_folders(&mut self) {
        let folders: BTreeSet<_> = self.irreplaceable_files().map(|(_, it)| it.folder).collect();
        for folder in folders {
            if self.online && self.lineage(folder).last() != Some(&FileId::ROOT) {
                self.ask_for(folder);
            }
        }
    }

    pub(super) fn drop_caches_in(&mut self, folder: FileId) {
        for turn in self.queue.local_files_in(folder) {
            if self.queue.ops[&turn].places().all(|place| self.settings.is_cache(&place.name)) {
                self.queue.remove(turn);
            }
        }
    }

    pub(super) fn rescue_files_in(&mut self, now: Now, folder: FileId) {
        self.drop_caches_in(folder);
        let stranded = self.irreplaceable_files().filter(|(_, place)| place.folder == folder);
        let stranded: Vec<_> = stranded.map(|(file, place)| (file, place.name.clone())).collect();
        for (file, mut name) in stranded {
            if self.occupant(&Slot::new(FileId::ROOT, &name)).is_some() {
                name = name.with_note(&format!("{:x}", self.new_local_id()));
            }
            let place = Place { folder: FileId::ROOT, name };
            self.observing(now.wall_ns, vec![place.clone()], |drive| drive.put_at(file, &place));
            let text = "is now at the top of the drive, as its folder has gone. It is still on \
                        this workstation only";
            self.tell(now, self.path_to(&place), text);
        }
    }

    fn put_at(&mut self, file: FileId, place: &Place) {
        self.move_drafts(file, file, place, None);
        if let Some((turn, _)) = self.queue.last_of(file) {
            self.queue.rewrite(turn, |op| {
                if let Action::Save(save) = &mut op.action {
                    save.place = place.clone();
                }
            });
        }
    }
}
