//! The sides that `rushes conflicts` last showed, so that a resolve covers no others.
//!
//! They are in the journal before they are shown, unless the disk is full.

use hashlink::LruCache;
use parking_lot::Mutex;
use rushes_format::codec;
use rushes_ledger::{Entry, FileId, OpId};

use crate::journal::{Claim, Journal, Table, Write};

const MAX_REMEMBERED: usize = 100_000;

/// A folder that was listed has a row too, with no sides.
pub(crate) struct ShownConflicts(Mutex<LruCache<FileId, Vec<OpId>>>);

pub(super) fn sides_of(entry: &Entry) -> (FileId, Vec<OpId>) {
    (entry.id, entry.sides.iter().map(|side| side.op).collect())
}

impl ShownConflicts {
    pub(crate) fn load(journal: &Journal) -> anyhow::Result<Self> {
        let mut all = LruCache::new_unbounded();
        for (_, value) in journal.rows(Table::ShownConflicts)? {
            let (file, sides) = codec::decode(&value)?;
            all.insert(file, sides);
        }
        Ok(Self(all.into()))
    }

    pub(super) async fn note(&self, journal: &Journal, shown: Vec<(FileId, Vec<OpId>)>) {
        {
            let (mut all, mut writes) = (self.0.lock(), Vec::new());
            for (file, sides) in shown {
                let write = row(file, Some(&sides));
                writes.extend((all.insert(file, sides.clone()) != Some(sides)).then_some(write));
            }
            while all.len() > MAX_REMEMBERED {
                writes.extend(all.remove_lru().map(|(file, _)| row(file, None)));
            }
            let bytes = writes.iter().map(Write::bytes).sum();
            if bytes > 0 && journal.headroom().allows(Claim::News { bytes }) {
                journal.append(writes);
            }
        }
        let _holds_for_this_run = journal.durable_unless_full(journal.mark()).await;
    }

    pub(super) fn forget(&self, journal: &Journal, file: FileId) {
        let mut all = self.0.lock();
        if all.remove(&file).is_some() {
            journal.append([row(file, None)]);
        }
    }

    /// `None` if it has not been listed since it was last resolved here.
    pub(super) fn sides(&self, file: FileId) -> Option<Vec<OpId>> {
        self.0.lock().peek(&file).cloned()
    }
}

fn row(file: FileId, sides: Option<&[OpId]>) -> Write {
    let value = sides.map(|sides| codec::encode(&(file, sides)));
    Write::Row { table: Table::ShownConflicts, key: file.0.into(), value }
}
