//! The sides that `rushes conflicts` last showed, so that a resolve covers no others.
//!
//! A restart forgets them. A conflict that was never listed counts as seen in its folder, as it is.

use hashlink::LruCache;
use parking_lot::Mutex;
use rushes_ledger::{Entry, FileId, OpId, Side};

const MAX_REMEMBERED: usize = 100_000;

pub(crate) struct ShownConflicts(Mutex<LruCache<FileId, Vec<OpId>>>);

impl Default for ShownConflicts {
    fn default() -> Self {
        Self(LruCache::new(MAX_REMEMBERED).into())
    }
}

impl ShownConflicts {
    pub(super) fn note(&self, entry: &Entry) {
        let sides = entry.sides.iter().map(|side| side.op).collect();
        self.0.lock().insert(entry.id, sides);
    }

    pub(super) fn forget(&self, file: FileId) {
        self.0.lock().remove(&file);
    }

    /// The sides that have arrived since it was shown, also in a later conflict of the same file.
    pub(super) fn unseen<'a>(&self, entry: &'a Entry) -> Vec<&'a Side> {
        let all = self.0.lock();
        let shown = all.peek(&entry.id);
        let is_unseen = |side: &&Side| shown.is_some_and(|shown| !shown.contains(&side.op));
        entry.sides.iter().filter(is_unseen).collect()
    }
}
