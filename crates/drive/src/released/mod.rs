//! Converts what earlier releases stored in queue formats 1 to 4. No live rule knows of them.
//!
//! The old tables have tags of their own. Their rows are deleted in the same transaction that writes
//! the new ones, so a crash leaves either all of one or all of the other.

mod bases;
mod missing;
mod queue;
mod recent;
mod rows;

use std::io;

use queue::Walk;
use rushes_ledger::Spot;
use rushes_rows::Table;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::state::queue::{Op, Turn};
use crate::{DraftId, Drive, Row, StoredRows};

impl Drive {
    /// Call it once the tables are loaded, and before they are indexed. Returns the deletions, which
    /// must leave in the first [`crate::Writes`].
    pub(crate) fn convert_released_rows(&mut self, disk: &dyn StoredRows) -> io::Result<Vec<Row>> {
        self.convert_missing_saves(disk)?;
        let mut deletions = Vec::new();
        let recent = take_table::<b'c', Turn, rows::Op>(disk, &mut deletions)?;
        let mut walk = Walk::new(&self.mirror, &recent);
        let converted = recent.into_iter().filter_map(|(turn, op)| walk.operation(turn, op));
        let mut recent = Vec::from_iter(converted);
        let later = take_table::<b'C', Turn, Op>(disk, &mut deletions)?;
        recent.extend(later.into_iter().map(|(_, op)| op));
        for op in &recent {
            self.remembrance_of(op, None, &[]).into_iter().for_each(|it| self.remember_change(it));
        }
        self.convert_commits(disk, &mut deletions)?;

        let queued = take_table::<b'q', Turn, rows::Op>(disk, &mut deletions)?;
        let mut walk = Walk::new(&self.mirror, &queued);
        for (turn, op) in queued {
            walk.operation(turn, op)
                .into_iter()
                .for_each(|op| self.queue.ops.insert(turn, op.into()));
        }
        for (id, draft) in take_table::<b'd', DraftId, rows::Draft>(disk, &mut deletions)? {
            self.drafts.all.insert(id, walk.draft(&self.settings, draft));
        }

        self.convert_bases(
            take_table::<b'b', Spot, rushes_programs::released::Memory>(disk, &mut deletions)?,
            &recent,
        );
        Ok(deletions)
    }
}

/// In key order.
fn take_table<const TAG: u8, K, V>(
    disk: &dyn StoredRows,
    deletions: &mut Vec<Row>,
) -> io::Result<Vec<(K, V)>>
where
    K: Ord + Clone + Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    let mut table = Table::<TAG, K, V>::default();
    table.load(disk)?;
    let keys = Vec::from_iter(table.keys().cloned());
    let rows =
        keys.into_iter().filter_map(|key| table.remove(&key).map(|row| (key, row))).collect();
    table.take_rows(deletions);
    Ok(rows)
}
