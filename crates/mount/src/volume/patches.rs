//! Changes of a temporary file's attributes. They are answered before the disk has them, as the coming
//! rename syncs them all. The record has them until then, so a crash cannot undo one under its program.

use std::sync::atomic::Ordering;

use rushes_drive::NodeId;
use rushes_ledger::AttributePatch;

use super::{Locked, Volume};
use crate::takeover::{Entry, Held, Patch};

impl Volume {
    /// Call it under the lock that made the change.
    pub(super) fn record_patch(&self, locked: &mut Locked, node: NodeId, patch: &AttributePatch) {
        let version = locked.drive.inherited(node).and_then(|it| it.saved).map(|it| it.version);
        let number = self.patches.fetch_add(1, Ordering::Relaxed) + 1;
        let patch = Patch { number, node, version, patch: patch.clone() };
        locked.inodes.record(|| Entry::Patched(patch.into()));
    }

    /// Call it after that lock.
    pub(super) fn forget_patches_once_durable(&self) {
        // Under the drive's lock, the journal has been given every change that has a number.
        let last = self.workstation.with_drive(|_, _| self.patches.load(Ordering::Relaxed));
        let record = self.record.clone();
        self.workstation.once_durable(move || record.add(|| Entry::PatchesSynced(last)));
    }

    /// The disk may have them already. Any later change of a file that is still temporary is among them.
    pub(super) fn redo_patches(&self, locked: &mut Locked, held: &Held) {
        for Patch { number, node, version, patch } in &held.patches {
            self.patches.fetch_max(*number, Ordering::Relaxed);
            let saved = locked.drive.inherited(*node).and_then(|it| it.saved);
            if locked.drive.has_temporary_name(*node)
                && saved.is_some_and(|it| Some(it.version) == *version)
                && locked.drive.redo_patch(locked.now, *node, patch).is_err()
            {
                self.mark_unfinished(*node);
            }
        }
    }
}
