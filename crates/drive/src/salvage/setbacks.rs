//! Which saves to look for in the bucket, after it may have gone back.

use rushes_format::{BlockId, MachineId};
use rushes_ledger::{DrivePath, OpId, Place};

use super::remembered::{Deed, Remembered, Way};
use crate::{Content, Drive, Now};

/// Unlike any of the hub's.
pub(super) const UNCHECKED: u64 = u64::MAX;

impl Drive {
    /// Every save that is queued or decided has, or will have, a lower number.
    pub fn saves_so_far(&self) -> u64 {
        self.salvage.saves.next_number() + self.queue.ops.len() as u64
    }

    /// Visits the next few remembered saves that have blocks, from the number `first`, and returns where
    /// to go on. Each comes with its number.
    pub fn visit_stored_saves(
        &self,
        first: u64,
        mut visit: impl FnMut(u64, (OpId, BlockId), &[Place]),
    ) -> Option<u64> {
        let page = self.salvage.saves.page(first);
        for (((), number), Remembered { id, way, deed, .. }) in &page {
            if let Deed::Save { content: Content::Blocks(file), .. } = deed {
                visit(*number, (*id, file.root), &way.0);
            }
        }
        page.last().map(|(((), number), _)| number + 1)
    }

    /// Where a save was made, and where that folder is now. `None` if its file has left that name.
    pub fn paths_of_save(&self, way: &[Place]) -> Option<[DrivePath; 2]> {
        let at = way.last()?;
        let is_listed = self.mirror.listings.contains_key(&at.folder);
        let has_left = is_listed && self.mirror.at(&at.spot()).is_none();
        (!has_left).then(|| [Way(way.into()).path(), self.queued_path(at)])
    }

    pub fn has_checked_since(&self, setback: u64) -> bool {
        self.salvage.past().checked_setback == setback
    }

    /// The remembered saves that have blocks.
    pub fn saves_to_check(&self) -> Vec<(OpId, BlockId, DrivePath)> {
        let root = |(_, Remembered { id, way, deed, .. })| match deed {
            Deed::Save { content: Content::Blocks(file), .. } => Some((id, file.root, way.path())),
            _ => None,
        };
        self.salvage.saves.all().filter_map(root).collect()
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
