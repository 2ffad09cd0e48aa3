//! What a revoked workstation forgets.

use std::collections::BTreeSet;

use rushes_ledger::FileId;

use crate::state::mirror::Listing;
use crate::state::start_of;
use crate::{Drive, Errno, Now, Stop};

impl Drive {
    /// Forgets every file's key that is not in the queue or a draft.
    pub fn handle_revoked(&mut self, now: Now) {
        self.forget_files(now);
        self.listings.is_revoked = true;
        self.salvage.saves.forget_all();
        self.salvage.blockless.forget_all();
    }

    /// A program may still save into a forgotten folder, which then lists its unsent files.
    pub(crate) fn require_unforgotten(&self, folder: FileId) -> Result<(), Stop> {
        let mut spot = start_of(folder);
        let is_forgotten = self.listings.is_revoked
            && self.queue.making(folder).is_none()
            && self.mirror.listings.get(&folder).is_none_or(|it| !it.complete)
            && std::iter::from_fn(|| self.next_stat(&mut spot)).all(|it| it.is_folder());
        match is_forgotten {
            true => Err(Errno::Offline.because("this workstation is revoked")),
            false => Ok(()),
        }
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
