//! The ledger at one log position: unsynced changes in memory, over a synced file.

use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use anyhow::Result;
use imbl::OrdMap;
use itertools::{EitherOrBoth, Itertools};
use rushes_format::codec;
use rushes_ledger::{Position, Tables, TablesMut};
use serde::{Deserialize, Serialize};

use super::file::StateFile;
use crate::replica::types::{LogId, StoredMembership};

/// The replica's own rows share the ledger's table, under a first byte that the ledger leaves free.
pub const PROGRESS_KEY: &[u8] = b"\xffprogress";
const HASH_KEY_PREFIX: &[u8] = b"\xffh";

/// Tree nodes and reference counts, for each change held in memory.
const CHANGE_OVERHEAD_BYTES: usize = 96;

/// No value means a removal. Cloning is free, so each view has its own.
pub type Changes = OrdMap<Arc<[u8]>, Option<Arc<[u8]>>>;

/// How far the rows have come, in Raft's terms.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub applied: Option<LogId>,
    pub membership: Arc<StoredMembership>,
}

/// Cheap to clone, and never changes. Reads may wait for the disk. Do not keep one for long: the
/// state file cannot reuse space while an old view exists.
#[derive(Clone)]
pub struct View {
    pub(super) recent: Changes,
    pub(super) recent_bytes: usize,
    /// Older than `recent`, and on their way into the file.
    pub(super) flushing: Changes,
    pub(super) file: StateFile,
    pub(super) position: Position,
    pub(in crate::replica) progress: Progress,
}

/// How a position that a client has seen relates to a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum History {
    Included,
    /// The view has not come that far.
    Ahead,
    /// The log has other entries up to that index: the hub was restored or overridden.
    Diverged,
}

impl View {
    pub(super) fn of(file: StateFile) -> Result<Self> {
        let progress = file.get(PROGRESS_KEY)?.map(|row| codec::decode(&row)).transpose()?;
        let mut view = Self {
            recent: Changes::new(),
            recent_bytes: 0,
            flushing: Changes::new(),
            file,
            position: Position::default(),
            progress: progress.unwrap_or_default(),
        };
        view.position = rushes_ledger::position(&view);
        Ok(view)
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn includes(&self, seen: Position) -> History {
        if seen == self.position || seen == Position::default() {
            History::Included
        } else if seen.index > self.position.index {
            History::Ahead
        } else if self
            .get(&hash_key(seen.index))
            .is_some_and(|hash| hash == seen.hash.to_be_bytes())
        {
            History::Included
        } else {
            History::Diverged
        }
    }
}

impl Tables for View {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        match self.recent.get(key).or_else(|| self.flushing.get(key)) {
            Some(change) => change.as_deref().map(<[u8]>::to_vec),
            None => or_stop(self.file.get(key)),
        }
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>) {
        let range = (Bound::Included(from), Bound::Excluded(to));
        let changes = (self.recent.range::<_, [u8]>(range))
            .merge_join_by(self.flushing.range::<_, [u8]>(range), |new, old| new.0.cmp(old.0))
            .map(|change| change.into_left());
        let stored = or_stop(self.file.range(range)).map(or_stop);
        let mut rows = changes.merge_join_by(stored, |change, row| change.0[..].cmp(&row.0));
        let _ = rows.try_for_each(|row| match row {
            EitherOrBoth::Left((key, change)) | EitherOrBoth::Both((key, change), _) => {
                change.as_ref().map_or(ControlFlow::Continue(()), |value| visit(key, value))
            }
            EitherOrBoth::Right((key, value)) => visit(&key, &value),
        });
    }
}

/// The next view, while entries are applied to it.
pub(super) struct Draft(pub View);

impl Draft {
    /// Keeps the hash of every position, so that [`View::includes`] can judge any of them.
    pub fn advance_to(&mut self, position: Position) {
        self.put(&hash_key(position.index), &position.hash.to_be_bytes());
        self.0.position = position;
    }

    fn change(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.0.recent_bytes += CHANGE_OVERHEAD_BYTES + key.len() + value.map_or(0, <[u8]>::len);
        self.0.recent.insert(key.into(), value.map(Arc::from));
    }
}

impl Tables for Draft {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>) {
        self.0.scan(from, to, visit);
    }
}

impl TablesMut for Draft {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.change(key, Some(value));
    }

    fn delete(&mut self, key: &[u8]) {
        self.change(key, None);
    }
}

fn hash_key(index: u64) -> Vec<u8> {
    [HASH_KEY_PREFIX, &index.to_be_bytes()].concat()
}

/// A replica that cannot read its state must stop, not answer differently from the others.
fn or_stop<T>(read: Result<T>) -> T {
    read.unwrap_or_else(|error| panic!("cannot read the hub's state: {error:#}"))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use rushes_ledger::MemoryTables;

    use super::*;

    fn first_rows(tables: &impl Tables, from: u8, to: u8) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut rows = Vec::new();
        tables.scan(&[0, from], &[0, to], &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            if rows.len() < 10 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        rows
    }

    #[test]
    fn three_layers_read_as_one_map() {
        let dir = tempfile::tempdir().unwrap();
        let mut draft =
            Draft(View::of(StateFile::open(&dir.path().join("state")).unwrap()).unwrap());
        let (mut model, mut random) = (MemoryTables::new(), StdRng::seed_from_u64(1));
        for step in 0..4000u32 {
            let key = [0, random.random_range(0..60)];
            if step % 50 == 0 {
                let view = &mut draft.0;
                let changes = view.flushing.iter().map(|(key, value)| (&**key, value.as_deref()));
                view.file = view.file.write(changes).unwrap();
                view.flushing = std::mem::take(&mut view.recent);
            } else if random.random_bool(0.4) {
                draft.delete(&key);
                model.delete(&key);
            } else {
                draft.put(&key, &step.to_be_bytes());
                model.put(&key, &step.to_be_bytes());
            }
            let from = random.random_range(0..60);
            let to = random.random_range(from..=60);
            assert_eq!(draft.get(&[0, from]), Tables::get(&model, &[0, from]));
            assert_eq!(first_rows(&draft, from, to), first_rows(&model, from, to));
        }
    }
}
