//! A project that has reached its quota refuses new writers. Those that it has go on, and so do
//! queued saves.

use rushes_ledger::{FileId, Place, Quota};

use crate::{Drive, Errno, NodeId, Now, Stop};

impl Drive {
    /// Every quota that this user may see. The feed keeps them current.
    pub fn handle_quotas(&mut self, all: impl IntoIterator<Item = (FileId, Quota)>) {
        self.quotas = all.into_iter().collect();
    }

    /// That of the project that `node` is in.
    pub fn quota_over(&self, node: NodeId) -> Option<Quota> {
        self.quota_of(self.file_id(node)?)
    }

    fn quota_of(&self, file: FileId) -> Option<Quota> {
        self.quotas.first_key_value()?;
        let [.., project, FileId::ROOT] = self.lineage(file)[..] else { return None };
        self.quotas.get(&project).copied()
    }

    /// Offline nobody could make room, or hear that some has been made, so the write is taken.
    pub(super) fn check_quota(&mut self, now: Now, place: &Place) -> Result<(), Stop> {
        let is_full = self.online && self.quota_of(place.folder).is_some_and(|it| it.is_reached());
        let reason = "its project has reached its quota; delete some files, or see `rushes usage`";
        self.refuse(now, place, is_full.then(|| (Errno::OverQuota, reason.into())))
    }
}
