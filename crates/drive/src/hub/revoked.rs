//! What a revoked workstation forgets.

use crate::{Drive, Now};

impl Drive {
    /// Forgets every file's key that is not in the queue or a draft. Folders stay, as unsent saves
    /// are known by their paths.
    pub fn handle_revoked(&mut self, now: Now) {
        // A page keeps the entries that have left it.
        self.mirror.entries.unpack_all();
        let files = self.mirror.entries.loose().filter(|it| !it.is_folder());
        let (files, places): (Vec<_>, _) = files.map(|entry| (entry.id, entry.place())).unzip();
        self.observing(now.wall_ns, places, |drive| {
            files.into_iter().for_each(|file| drop(drive.mirror.forget(file)));
            drive.mirror.read_only = Default::default();
        });
        self.salvage.saves.forget_all();
        self.salvage.blockless.forget_all();
    }
}
