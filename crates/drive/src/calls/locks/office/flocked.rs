//! Empty files such as `job.lock`, which programs make only in order to `flock` them, and never delete.
//!
//! Such a name is no lock. Each desk may make its own while the hub is away, the locks on them exclude each
//! other, and the hub then takes them for one file.

use rushes_ledger::Spot;
use rushes_ledger::limits::bound;
use rushes_programs::Shown;

use super::Drift;
use crate::Drive;
use crate::calls::locks::MAX_CLAIMS;

impl Drive {
    /// Call it whenever a program tries to lock the file.
    pub(in crate::calls::locks) fn note_flocked(&mut self, shown: &Shown) {
        let spot = shown.place.spot();
        if self.locks.office.drift != Drift::Over
            && self.settings.is_lock(&shown.place.name)
            && self.flocked.len() < bound(MAX_CLAIMS)
            && !self.flocked.contains_key(&spot)
        {
            self.flocked.insert(spot, ());
        }
    }

    pub(crate) fn is_only_flocked(&self, spot: &Spot) -> bool {
        self.flocked.contains_key(spot)
            && self.shown_at(spot).is_some_and(|it| !it.has_content() && !it.is_folder())
            && self.drafts.at(spot).all(|(_, it)| !it.live.written)
    }

    pub(super) fn forget_flocked(&mut self) {
        Vec::from_iter(self.flocked.keys().cloned())
            .iter()
            .for_each(|it| _ = self.flocked.remove(it));
    }
}
