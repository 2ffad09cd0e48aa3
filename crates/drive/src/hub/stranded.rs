//! Files that are on this workstation only, in a folder that someone else has deleted.
//!
//! The hub does not know of them, so nothing else keeps them. They move to the root, which nobody
//! can delete. Only caches go with their folder.

use std::collections::BTreeSet;

use rushes_ledger::{Entry, FileId, Name, Place, Update};
use rushes_programs::spot_of;

use crate::state::queue::Action;
use crate::state::queue::Turn;
use crate::{Drive, Now};

impl Drive {
    /// The local files that are no mere caches, saved or only open so far.
    pub(super) fn irreplaceable_files(&self) -> impl Iterator<Item = &Place> {
        let saved = self.queue.index.local.turns().filter_map(|turn| self.queue.ops[&turn].put());
        let open = self.drafts.all.values().filter(|draft| draft.is_local && draft.is_new());
        let places = saved.map(|put| &put.at).chain(open.map(|draft| &draft.place));
        places.filter(|place| !self.is_cache(&place.name))
    }

    /// A folder that no path leads to may only have moved out of sight. Listing it tells.
    pub(super) fn ask_for_cut_off_folders(&mut self) {
        let folders: BTreeSet<_> = self.irreplaceable_files().map(|place| place.folder).collect();
        for folder in folders {
            if self.online && self.lineage(folder).last() != Some(&FileId::ROOT) {
                self.ask_for(folder);
            }
        }
    }

    pub(super) fn drop_caches_in(&mut self, folder: FileId) {
        for turn in self.queue.local_files_in(folder) {
            if self.queue.ops[&turn].places().all(|place| self.is_cache(&place.name)) {
                self.queue.remove(turn);
            }
        }
    }

    /// Python goes by a source's size and time, which a colleague's new version may have kept. Its
    /// installer has removed only that machine's bytecode.
    pub(super) fn drop_outdated_bytecode(&mut self, now: Now, updates: &[Update]) {
        for update in updates {
            let Update::Present(source) = update else { continue };
            let (turns, places): (Vec<_>, _) =
                self.bytecode_outdated_by(source).into_iter().flatten().unzip();
            if !turns.is_empty() {
                self.observing(now.wall_ns, places, |drive| {
                    turns.into_iter().for_each(|turn| drop(drive.queue.remove(turn)));
                });
            }
        }
    }

    fn bytecode_outdated_by(&self, source: &Entry) -> Option<Vec<(Turn, Place)>> {
        let module = source.name.as_bytes().strip_suffix(b"py").filter(|it| it.ends_with(b"."))?;
        let known = self.mirror.entry(source.id).map(|it| (it.made_by, it.place()));
        if source.author.machine == self.machine || known == Some((source.made_by, source.place()))
        {
            return None;
        }
        let cache = self.shown_at(&spot_of(source.parent, &Name::new("__pycache__").ok()?))?;
        let files = self.queue.local_files_in(cache.file).into_iter();
        let files = files.filter_map(|it| Some((it, self.queue.ops[&it].put()?.at.clone())));
        Some(
            files
                .filter(|(_, at)| at.name.as_bytes().starts_with(module) && self.is_cache(&at.name))
                .collect(),
        )
    }

    pub(super) fn rescue_files_in(&mut self, now: Now, folder: FileId) {
        self.drop_caches_in(folder);
        let stranded = self.irreplaceable_files().filter(|place| place.folder == folder);
        for old in stranded.cloned().collect::<Vec<_>>() {
            let mut name = old.name.clone();
            if self.shown_at(&spot_of(FileId::ROOT, &name)).is_some() {
                name = name.with_note(&format!("{:x}", self.new_local_id()));
            }
            let place = Place { folder: FileId::ROOT, name };
            self.observing(now.wall_ns, vec![place.clone()], |drive| {
                drive.move_local_file(&old, &place)
            });
            let text = "is now at the top of the drive, as its folder has gone. It is still on \
                        this workstation only";
            self.tell(now, self.path_to(&place), text);
        }
    }

    fn move_local_file(&mut self, from: &Place, to: &Place) {
        if let Some(turn) = self.queue.last_at(&from.spot()) {
            self.queue.rewrite(turn, |op| {
                if let Action::Put(put) = &mut op.action {
                    put.at = to.clone();
                }
            });
        }
        for id in self.drafts.ids_at(&from.spot()) {
            self.drafts.relink(id, |draft| draft.place = to.clone());
        }
    }
}
