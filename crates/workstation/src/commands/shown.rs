//! The contents that `rushes conflicts` last showed, so that a resolve covers no others.
//!
//! They are in the journal before they are shown, unless the disk is full.

use hashlink::LruCache;
use parking_lot::Mutex;
use rushes_format::codec;
use rushes_ledger::{Entry, FileId, OpId};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::journal::{Claim, Journal, Table, Write};

const MAX_REMEMBERED: usize = 100_000;

/// A folder that was listed has a row too, with no contents.
pub(crate) struct ShownConflicts(Mutex<LruCache<FileId, Contents>>);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Contents {
    pub current: Option<OpId>,
    pub sides: Vec<OpId>,
}

pub(super) fn contents_of(entry: &Entry) -> (FileId, Contents) {
    let sides = entry.sides.iter().map(|side| side.op).collect();
    (entry.id, Contents { current: Some(entry.made_by), sides })
}

impl ShownConflicts {
    pub(crate) fn load(journal: &Journal) -> anyhow::Result<Self> {
        let mut all = LruCache::new_unbounded();
        for (_, value) in journal.rows(Table::ShownConflicts)? {
            let (file, contents) = read(&value)?;
            all.insert(file, contents);
        }
        Ok(Self(all.into()))
    }

    pub(super) async fn note(&self, journal: &Journal, shown: Vec<(FileId, Contents)>) {
        {
            let (mut all, mut writes) = (self.0.lock(), Vec::new());
            for (file, contents) in shown {
                let write = row(file, Some(&contents));
                writes.extend(
                    (all.insert(file, contents.clone()) != Some(contents)).then_some(write),
                );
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
    pub(super) fn get(&self, file: FileId) -> Option<Contents> {
        self.0.lock().peek(&file).cloned()
    }
}

fn row(file: FileId, contents: Option<&Contents>) -> Write {
    let value = contents.map(|contents| codec::encode(&(file, contents)));
    Write::Row { table: Table::ShownConflicts, key: file.0.into(), value }
}

/// A listing of another shape counts as one that showed nothing, so a resolve asks for a new one.
fn read(row: &[u8]) -> anyhow::Result<(FileId, Contents)> {
    let (file, IgnoredAny) = codec::decode(row)?;
    Ok(codec::decode(row).unwrap_or((file, Contents::default())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_of_sides_alone_opens_and_covers_nothing() {
        let file = FileId::new(1, 2);
        for sides in 0..4 {
            let row = codec::encode(&(file, vec![OpId { incarnation: 1, sequence: 3 }; sides]));
            assert!(read(&row).unwrap() == (file, Contents::default()));
        }
    }
}
