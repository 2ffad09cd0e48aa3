//! Which versions each user of this workstation is known to have read.
//!
//! It goes by version and never by name, so no rename, link or refusal touches it. Forgetting one
//! can only add a notice.

use std::collections::VecDeque;
use std::sync::Arc;

use rushes_ledger::limits::bound;
use rushes_ledger::{OpId, Spot};
use rushes_rows::{DiskTable, Row, StoredRows};
use serde::{Deserialize, Serialize};

use crate::ProcessId;

/// Each version has its place in one of this many rows, which forgets its oldest load when it is full.
const ROWS: u64 = 1 << 18;
const MAX_LOADS_IN_ROW: usize = 16;
/// No user has this id. Its load marks a version as half of a file, whatever name that goes to.
pub(crate) const HALF: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Share {
    /// However little, and by whatever means.
    Peek,
    Half,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Load {
    pub version: OpId,
    pub uid: u32,
    pub share: Share,
    /// `None` if it is proof for no one process, as with a shell's.
    pub process: Option<ProcessId>,
    /// Its user had read an older version since last saving the file, and may still hold that.
    pub has_older: bool,
    /// That process has had another version of the file.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub held_another: bool,
    /// If its user's patches made that version: how many more bytes they may replace unread and untold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allowance: Option<u64>,
    /// Its process, or an ancestor, had a lock or a lock file at the time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_under_lock: bool,
}

impl Load {
    pub fn peek(version: OpId, uid: u32) -> Self {
        Self {
            version,
            uid,
            share: Share::Peek,
            process: None,
            has_older: false,
            held_another: false,
            allowance: None,
            is_under_lock: false,
        }
    }

    /// Whether `other` would prove nothing more.
    fn covers(&self, other: &Self) -> bool {
        (self.version, self.uid) == (other.version, other.uid)
            && self.share >= other.share
            && self.held_another >= other.held_another
            && self.is_under_lock >= other.is_under_lock
            && (other.process.is_none() || self.process == other.process)
    }
}

/// A lock's name that a process here has filled. A script has a command do that.
pub(crate) struct LockFile {
    pub spot: Spot,
    pub maker: ProcessId,
    pub script: Option<ProcessId>,
}

pub(crate) struct Loads {
    rows: DiskTable<b'H', u64, (), Vec<Load>>,
    /// Those under which a read may be made, latest first. A restart forgets them.
    pub lock_files: VecDeque<LockFile>,
    /// The latest changes that one Unix user has made alone, and who that was.
    pub makers: VecDeque<(OpId, u32)>,
}

impl Loads {
    pub fn new(disk: Arc<dyn StoredRows>) -> Self {
        Self { rows: DiskTable::new(disk), lock_files: VecDeque::new(), makers: VecDeque::new() }
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.rows.take_rows(out);
    }

    pub fn of(&self, version: OpId, uid: u32) -> impl Iterator<Item = Load> + use<> {
        let row = self.rows.get(&key(version)).into_iter().flatten();
        row.filter(move |it| (it.version, it.uid) == (version, uid))
    }

    pub fn add(&mut self, load: Load) {
        let mut row = self.rows.get(&key(load.version)).unwrap_or_default();
        if !row.iter().any(|it| it.covers(&load)) {
            row.retain(|it| !load.covers(it));
            row.insert(0, load);
            row.truncate(bound(MAX_LOADS_IN_ROW));
            self.rows.insert(key(load.version), row);
        }
    }

    /// What a process has read stays its user's.
    pub fn note_ended(&mut self, process: ProcessId, version: OpId) {
        let Some(mut row) = self.rows.get(&key(version)) else { return };
        let own = Vec::from_iter(row.extract_if(.., |it| it.process == Some(process)));
        self.rows.insert(key(version), row);
        own.into_iter().for_each(|it| self.add(Load { process: None, held_another: false, ..it }));
    }
}

/// Versions that were saved together get rows that are stored together.
fn key(version: OpId) -> (u64, ()) {
    (version.incarnation.wrapping_add(version.sequence) % ROWS, ())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rushes_rows::RowsInMemory;

    #[test]
    fn a_full_row_forgets_its_oldest_load_and_never_takes_one_version_for_another() {
        let mut loads = Loads::new(RowsInMemory::holding([]));
        let version = |it| OpId { incarnation: 7, sequence: it as u64 * ROWS };
        for version in (0..=MAX_LOADS_IN_ROW).map(version) {
            loads.add(Load { share: Share::All, ..Load::peek(version, 1) });
        }
        let known = (0..2 * MAX_LOADS_IN_ROW).filter(|it| loads.of(version(*it), 1).count() > 0);
        assert!(known.eq(1..=MAX_LOADS_IN_ROW));
    }
}
