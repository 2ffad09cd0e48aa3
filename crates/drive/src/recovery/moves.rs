//! The last file that was seen to be moved from each name. If the hub loses both its coming and its
//! going, nothing else says that a new file there must wait.

use std::collections::BTreeMap;
use std::io;

use rushes_ledger::{Age, Entry, FileId, Place, Spot};
use serde::{Deserialize, Serialize};

use crate::state::table::Table;
use crate::{Row, StoredRows};

/// Kept even when the newest backup has them, as an earlier one may be restored.
const MIN_KEPT: usize = 10_000;
/// A step holds the drive's lock, so it must be too short for playback to notice.
const MOVES_PER_STEP: usize = 1024;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Move {
    pub file: FileId,
    /// When it was first seen elsewhere.
    pub age: Age,
    /// A log index that includes its leaving.
    pub left_by: u64,
}

#[derive(Default)]
pub(super) struct Moves {
    /// Each with its number in the order.
    by_name: Table<b'N', Spot, (u64, Move)>,
    order: BTreeMap<u64, Spot>,
}

impl Moves {
    pub fn load(disk: &dyn StoredRows) -> io::Result<Self> {
        let mut moves = Self::default();
        moves.by_name.load(disk)?;
        moves.order = moves.by_name.iter().map(|(spot, it)| (it.0, spot.clone())).collect();
        Ok(moves)
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.by_name.take_rows(out);
    }

    pub fn last_from(&self, spot: &Spot) -> Option<Move> {
        self.by_name.get(spot).map(|it| it.1)
    }

    /// The file that is now `entry` was last seen at `from`, before the log index `left_by`.
    pub fn note(&mut self, from: &Place, left_by: u64, entry: &Entry) {
        if (from.folder, &from.name) == (entry.parent, &entry.name) {
            return;
        }
        let (from, moved) = (from.spot(), Move { file: entry.id, age: entry.age(), left_by });
        if let Some((number, _)) = self.by_name.get(&from) {
            self.order.remove(number);
        }
        let number = self.order.last_key_value().map_or(0, |(last, _)| last + 1);
        self.order.insert(number, from.clone());
        self.by_name.insert(from, (number, moved));
    }

    pub fn is_large(&self) -> bool {
        self.order.len() > MIN_KEPT
    }

    /// Returns whether there were any to forget.
    pub fn forget_some(&mut self, covered: u64) -> bool {
        let before = self.order.len();
        while self.is_large()
            && before - self.order.len() < MOVES_PER_STEP
            && let Some(oldest) = self.order.first_entry()
            && self.by_name[oldest.get()].1.left_by <= covered
        {
            self.by_name.remove(&oldest.remove());
        }
        self.order.len() < before
    }
}
