//! Which contents are open, so that the hub can be told to keep them.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rushes_format::BlockId;

#[derive(Default)]
pub(crate) struct OpenFiles(Mutex<Vec<Weak<BlockId>>>);

impl OpenFiles {
    /// It is open until the result is dropped.
    pub fn add(&self, root: BlockId) -> Arc<BlockId> {
        let (open, mut all) = (Arc::new(root), self.0.lock());
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
            let still_open = all.len();
            all.reserve(still_open);
        }
        all.push(Arc::downgrade(&open));
        open
    }

    pub fn contains(&self, root: BlockId) -> bool {
        self.0.lock().iter().filter_map(Weak::upgrade).any(|it| *it == root)
    }
}

impl crate::Readers {
    pub fn open_roots(&self) -> Vec<BlockId> {
        self.blocks.open_files.0.lock().iter().filter_map(|it| Some(*it.upgrade()?)).collect()
    }
}
