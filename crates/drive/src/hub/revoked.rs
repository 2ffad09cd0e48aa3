//! What a revoked workstation forgets. It takes no new change, and still saves the files that are open.

use std::collections::BTreeSet;

use crate::state::mirror::Listing;
use crate::{Drive, Now};

impl Drive {
    /// Forgets every file's key that is not in the queue or a draft.
    pub fn handle_revoked(&mut self, now: Now) {
        self.forget_files(now);
        self.listings.is_revoked = true;
        self.salvage.saves.forget_all();
        self.salvage.blockless.forget_all();
    }

    pub fn is_revoked(&self) -> bool {
        self.listings.is_revoked
    }

    /// Why nothing new may be changed, and nothing that is forgotten can be shown.
    pub(crate) fn revocation(&self) -> Option<&'static str> {
        self.listings.is_revoked.then_some("this workstation is revoked; save elsewhere")
    }

    /// Folders stay, as unsent saves are known by their paths, but count as never listed.
    pub(super) fn forget_files(&mut self, now: Now) {
        // A page keeps the entries that have left it.
        self.mirror.entries.unpack_all();
        let files = self.mirror.entries.loose().filter(|it| !it.is_folder());
        let (files, places): (Vec<_>, Vec<_>) =
            files.map(|entry| (entry.id, entry.place())).unzip();
        let emptied = BTreeSet::from_iter(places.iter().map(|it| it.folder));
        self.observing(now.wall_ns, places, |drive| {
            files.into_iter().for_each(|file| drop(drive.mirror.forget(file)));
            drive.mirror.read_only = Default::default();
        });
        emptied.into_iter().for_each(|it| self.mirror.listings.insert(it, Listing::default()));
    }
}
