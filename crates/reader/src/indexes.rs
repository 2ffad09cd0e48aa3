//! The opened index blocks that reads can find: those lately used, and all that read-ahead holds.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use rushes_format::Index;
use rushes_swarm::Recent;

use crate::QuickMap;
use crate::tree::IndexRef;

const RECENT_BYTES: usize = 8 << 20;
/// What a short index counts for. A small file's root is quick to open again.
const MIN_INDEX_BYTES: usize = 8 << 10;

#[derive(Clone)]
pub(crate) struct Indexes(Arc<Mutex<State>>);

struct State {
    recent: Recent<IndexRef, Arc<Index>>,
    /// Each with the number of its [`Holding`]s.
    held: QuickMap<IndexRef, (Arc<Index>, usize)>,
}

/// Reads find its index until it is dropped, however many others have been opened since.
pub(crate) struct Holding {
    indexes: Indexes,
    reference: IndexRef,
    pub index: Arc<Index>,
}

impl Indexes {
    pub fn new() -> Self {
        let state = State { recent: Recent::new(RECENT_BYTES), held: QuickMap::default() };
        Self(Arc::new(state.into()))
    }

    /// For a read, so it counts as a use.
    pub fn get(&self, reference: &IndexRef) -> Option<Arc<Index>> {
        let mut state = self.0.lock();
        if let Some(index) = state.recent.get(reference) {
            return Some(index.clone());
        }
        let index = state.held.get(reference)?.0.clone();
        state.remember(*reference, &index);
        Some(index)
    }

    pub fn remember(&self, reference: IndexRef, index: &Arc<Index>) {
        self.0.lock().remember(reference, index);
    }

    /// Holds an index that is open already.
    pub fn hold_open(&self, reference: IndexRef) -> Option<Holding> {
        let mut state = self.0.lock();
        let held = state.held.get(&reference).map(|(index, _)| index.clone());
        let index = held.or_else(|| state.recent.get(&reference).cloned())?;
        drop(state);
        Some(self.hold(reference, index))
    }

    pub fn hold(&self, reference: IndexRef, index: Arc<Index>) -> Holding {
        self.0.lock().held.entry(reference).or_insert_with(|| (index.clone(), 0)).1 += 1;
        Holding { indexes: self.clone(), reference, index }
    }
}

impl State {
    fn remember(&mut self, reference: IndexRef, index: &Arc<Index>) {
        let bytes = index.head.len() + index.inline.len() + 2 * size_of_val(&index.entries[..]);
        self.recent.insert(reference, index.clone(), bytes.max(MIN_INDEX_BYTES));
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        if let Entry::Occupied(mut held) = self.indexes.0.lock().held.entry(self.reference) {
            held.get_mut().1 -= 1;
            if held.get().1 == 0 {
                held.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use rushes_format::{BlockId, BlockKey, FileRef};

    use super::*;

    fn root(number: u64) -> IndexRef {
        let root = BlockId::of(&number.to_le_bytes());
        IndexRef::Root(FileRef { root, key: BlockKey([0; 32]), size: 1 << 20 })
    }

    #[test]
    fn an_index_is_found_while_anyone_holds_it_and_afterwards_only_if_it_was_read() {
        let (indexes, head) = (Indexes::new(), Bytes::from(vec![0; 1 << 20]));
        let index = Arc::new(Index { head, entries: Vec::new(), inline: Bytes::new() });
        let holdings = Vec::from_iter((0..100).map(|n| indexes.hold(root(n), index.clone())));
        let second = indexes.hold_open(root(1)).unwrap();
        assert!(indexes.get(&root(0)).is_some());
        drop(holdings);
        assert!(indexes.get(&root(0)).is_some() && indexes.get(&root(2)).is_none());
        assert!(indexes.hold_open(root(1)).is_some());
        drop(second);
        assert!(indexes.hold_open(root(1)).is_none());
    }
}
