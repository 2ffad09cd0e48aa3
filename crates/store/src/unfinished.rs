//! The first bytes of pulls that ended early, so that another try asks only for the rest.

use hashlink::LruCache;
use parking_lot::Mutex;
use rushes_format::BlockId;

/// Blocks cross in turn, so few of a machine's are ever under way at once.
const MAX_KEPT: usize = 4;

pub(crate) struct Unfinished(Mutex<LruCache<BlockId, Vec<u8>>>);

/// What has arrived of one block. Any that is left in it when it is dropped is kept.
pub(crate) struct Prefix<'a> {
    unfinished: &'a Unfinished,
    id: BlockId,
    pub bytes: Vec<u8>,
}

impl Default for Unfinished {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_KEPT)))
    }
}

impl Unfinished {
    pub fn resume(&self, id: BlockId) -> Prefix<'_> {
        Prefix { unfinished: self, id, bytes: self.0.lock().remove(&id).unwrap_or_default() }
    }
}

impl Drop for Prefix<'_> {
    fn drop(&mut self) {
        if !self.bytes.is_empty() {
            self.unfinished.0.lock().insert(self.id, std::mem::take(&mut self.bytes));
        }
    }
}
