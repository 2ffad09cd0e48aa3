//! Which saves to look for in the bucket, after it may have gone back.

use rushes_format::{BlockId, MachineId};
use rushes_ledger::{DrivePath, OpId};

use super::remembered::{Deed, Remembered};
use crate::{Content, Drive, Now};

/// Unlike any of the hub's.
pub(super) const UNCHECKED: u64 = u64::MAX;

impl Drive {
    pub fn has_checked_since(&self, setback: u64) -> bool {
        self.salvage.past().checked_setback == setback
    }

    /// The remembered saves that have blocks, with the ids that they may have been sent under.
    pub fn saves_to_check(&mut self) -> (Vec<(OpId, BlockId, DrivePath)>, Vec<MachineId>) {
        let root = |(_, Remembered { id, way, deed, .. })| match deed {
            Deed::Save { content: Content::Blocks(file), .. } => Some((id, file.root, way.path())),
            _ => None,
        };
        (self.salvage.saves.all().filter_map(root).collect(), self.salvage.former_ids(self.machine))
    }

    pub fn former_ids(&mut self) -> Vec<MachineId> {
        self.salvage.former_ids(self.machine)
    }

    /// The bucket has them all.
    pub fn handle_checked(&mut self, setback: u64) {
        self.salvage.edit().checked_setback = setback;
    }

    pub fn handle_lost_from_bucket(&mut self, now: Now, path: DrivePath) {
        let text = "has a save that was lost when the bucket went back: some of its blocks are \
                    neither in the store nor in this office. It comes back if they appear in either";
        self.tell(now, path, text);
    }
}
